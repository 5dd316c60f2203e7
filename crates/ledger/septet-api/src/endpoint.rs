//! The endpoints, from which the server's routes, the client's URLs and the OpenAPI document are derived.

use std::{fmt::Display, str::FromStr};

use septet_crypto::{AccountId, FREEZE_TREE_CAPACITY};

use crate::{ApiError, ErrorCode};

/// The media type of Borsh bodies.
pub const BINARY_MEDIA_TYPE: &str = "application/octet-stream";
/// The media type of errors and of readable responses.
pub const JSON_MEDIA_TYPE: &str = "application/json";

const MAX_RESPONSE_BYTES: usize = 4 << 20;
/// A shard is never split, and one shard can hold every frozen account with its slot.
const MAX_EXCERPT_BYTES: usize = MAX_RESPONSE_BYTES + FREEZE_TREE_CAPACITY * size_of::<(AccountId, u32)>();
const MAX_PROVING_KEY_BYTES: usize = septet_proof::ProvingKey::MAX_ENCODED_SIZE;

/// One path of the API.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Endpoint {
    /// The OpenAPI operation id.
    pub name: &'static str,
    /// The path, with parameters in braces.
    pub path: &'static str,
    /// The media type of a response with status 200.
    pub media_type: &'static str,
    /// The size of the largest response body that a client accepts.
    pub max_response_bytes: usize,
    /// The content of a response with status 200.
    pub description: &'static str,
}

impl Endpoint {
    /// Lists the names of the path parameters in order.
    pub fn list_parameters(&self) -> impl Iterator<Item = &'static str> + use<> {
        self.path.split('/').filter_map(|segment| segment.strip_prefix('{')?.strip_suffix('}'))
    }

    /// Parses the parameter `name` of a URL `path` that matches the endpoint.
    pub fn parse_parameter<T: FromStr<Err: Display>>(&self, path: &str, name: &str) -> Result<T, ApiError> {
        let values = path.strip_prefix(self.get_prefix()).unwrap_or_default().split('/');
        let (_, value) = self.list_parameters().zip(values).find(|(key, _)| *key == name).unwrap_or_default();
        value.parse().map_err(|error| ApiError::new(ErrorCode::InvalidQuery, format!("path parameter {name}: {error}")))
    }

    /// Returns the path up to its parameters, which are always its last segments.
    pub fn get_prefix(&self) -> &'static str {
        self.path.split_once('{').map_or(self.path, |(prefix, _)| prefix)
    }
}

macro_rules! define_endpoints {
    ($($constant:ident = $name:literal, $path:literal, $media_type:ident, $max_bytes:ident,
        $description:literal;)*) => {
        $(#[doc = $description]
        pub const $constant: Endpoint = Endpoint {
            name: $name,
            path: $path,
            media_type: $media_type,
            max_response_bytes: $max_bytes,
            description: $description,
        };)*

        /// Every endpoint. [`PAYMENTS`] and [`READS`] take POST, and the others take GET.
        pub const ALL: &[Endpoint] = &[$($constant,)*];
    };
}

define_endpoints! {
    PAYMENTS = "submit_payment", "/v1/payments", BINARY_MEDIA_TYPE, MAX_RESPONSE_BYTES,
        "`CommitCertificate`: the proof that the submitted payment is committed, now or by an earlier submission.";
    READS = "read_privately", "/v1/reads", BINARY_MEDIA_TYPE, MAX_EXCERPT_BYTES,
        "`ReadResponse`: one bank's part of reads that no two banks can tell apart.";
    TAG = "wait_for_tag", "/v1/tags/{tag}", BINARY_MEDIA_TYPE, MAX_RESPONSE_BYTES,
        "`Vec<CommittedOperation>`: the recent operations with this tag's last 13 bytes, or none after 10 seconds.";
    NULLIFIER = "find_payment", "/v1/nullifiers/{nullifier}", BINARY_MEDIA_TYPE, MAX_RESPONSE_BYTES,
        "`NullifierStatus`: the payment that spent the nullifier, with its certificate, if there is one.";
    OPERATION = "get_operation", "/v1/operations/{sequence}", BINARY_MEDIA_TYPE, MAX_RESPONSE_BYTES,
        "`Option<CommittedOperation>`: the payment, registration or deposit with this sequence number.";
    STATUS = "get_status", "/v1/status", BINARY_MEDIA_TYPE, MAX_RESPONSE_BYTES,
        "`LedgerStatus`: the newest certified checkpoint and the public parameters.";
    PARAMETERS = "get_parameters", "/v1/parameters/{hash}", BINARY_MEDIA_TYPE, MAX_RESPONSE_BYTES,
        "`ProvingParameters`: the circuits, the escrow key and the monthly keys of a recent `parameters_hash`.";
    COMMITTEES = "get_committee_changes", "/v1/committees/{first_epoch}", BINARY_MEDIA_TYPE, MAX_RESPONSE_BYTES,
        "`Vec<ChainLink>`: the restarts and the ends of up to 128 committee epochs, starting with `first_epoch`.";
    TILE = "get_tile", "/v1/tiles/{level}/{index}/{width}", BINARY_MEDIA_TYPE, MAX_RESPONSE_BYTES,
        "`Vec<FieldElement>`: the first `width` nodes of an immutable tile of the note tree.";
    BUCKET = "get_bucket", "/v1/buckets/{prefix_bits}/{prefix}/{start}/{end}", BINARY_MEDIA_TYPE,
        MAX_RESPONSE_BYTES,
        "`Bucket`: the notes from position `start` to before `end` whose bucket key starts with the prefix.";
    FREEZE_CHANGES = "get_freeze_update", "/v1/freeze-list/changes/{since_version}", BINARY_MEDIA_TYPE,
        MAX_RESPONSE_BYTES,
        "`FreezeUpdate`: the freeze list's shard roots and its changes after `since_version`.";
    FREEZE_LOG = "list_freeze_changes", "/v1/freeze-list/log/{since_version}", BINARY_MEDIA_TYPE, MAX_RESPONSE_BYTES,
        "`Option<Vec<FreezeChange>>`: up to 8,192 changes of the freeze list after `since_version`, if the bank has them.";
    FREEZE_SHARDS = "get_freeze_excerpt", "/v1/freeze-list/shards/{first_shard}/{shard_count}",
        BINARY_MEDIA_TYPE, MAX_EXCERPT_BYTES, "`FreezeExcerpt`: the accounts of consecutive shards of the freeze list.";
    DIRECTORY = "get_directory", "/v1/directory", BINARY_MEDIA_TYPE, MAX_RESPONSE_BYTES,
        "`Option<CommittedOperation>`: the newest resolution that has set the relays, the hosts and the gateway keys.";
    PROVING_KEY = "get_proving_key", "/v1/proving-keys/{hash}", BINARY_MEDIA_TYPE, MAX_PROVING_KEY_BYTES,
        "The proving key file with this hash.";
    PROVING_KEY_PART = "get_proving_key_part", "/v1/proving-key-parts/{hash}/{offset}/{size}", BINARY_MEDIA_TYPE,
        MAX_EXCERPT_BYTES, "`(u64, Vec<u8>)`: the size of that file, and up to `size` bytes from `offset`, at most 1 MiB.";
    CHECKPOINT = "get_checkpoint", "/v1/checkpoint", JSON_MEDIA_TYPE, MAX_RESPONSE_BYTES,
        "The newest certified checkpoint in readable form.";
    GENESIS = "get_genesis", "/v1/genesis", JSON_MEDIA_TYPE, MAX_RESPONSE_BYTES,
        "The genesis file. Compare its ledger id with one from a trusted source.";
    OPENAPI = "get_openapi_document", "/v1/openapi.json", JSON_MEDIA_TYPE, MAX_RESPONSE_BYTES,
        "The OpenAPI document of this API.";
}
