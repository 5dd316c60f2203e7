//! The requests of a host's API, independent of any HTTP library.

use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{DecodeError, FieldElement, FreezeExcerpt, FreezeUpdate, encoding};
use septet_ledger::{DirectoryProof, view::ProvingParameters};

use crate::{
    ContextResponse, Cursor, FORMAT_VERSION, GetContext, GetFreezeChanges, GetFreezeShards, GetParameters,
    GetPublicNoteFilter, GetTile, MailboxId, OwnerRequest, Page, PublicNoteFilter, SealedSnapshot,
};

/// The longest wait of a read. A relay gives up after 18 s.
pub const MAX_WAIT_MS: u32 = 15_000;

/// Every response has this header with the version of the newest service directory that the host can prove.
pub const DIRECTORY_VERSION_HEADER: &str = "septet-directory-version";

/// The body of a POST request to a host.
pub trait HostRequest: BorshSerialize + BorshDeserialize + Send + Sync + 'static {
    /// The request's path.
    const PATH: &'static str;
    /// The body of a response with status 200.
    type Response: BorshSerialize + BorshDeserialize + Send;

    /// Returns the request's body.
    fn to_bytes(&self) -> Vec<u8> {
        encoding::encode_versioned(FORMAT_VERSION, self)
    }

    /// Decodes the output of [`Self::to_bytes`].
    fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        encoding::decode_versioned(FORMAT_VERSION, bytes)
    }

    /// Returns the body of `response`.
    fn encode_response(response: &Self::Response) -> Vec<u8> {
        encoding::encode_versioned(FORMAT_VERSION, response)
    }

    /// Decodes the output of [`Self::encode_response`].
    fn decode_response(bytes: &[u8]) -> Result<Self::Response, DecodeError> {
        encoding::decode_versioned(FORMAT_VERSION, bytes)
    }
}

/// Appends a message to a mailbox. Anyone may send it, and the empty response is the same for a repetition.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WriteMessage {
    /// The mailbox.
    pub mailbox_id: MailboxId,
    /// The bytes of a [`SealedMessage`](crate::SealedMessage).
    pub message: Vec<u8>,
}

/// Asks for the directory of [`DIRECTORY_VERSION_HEADER`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GetDirectory;

/// What only the owner of a mailbox may do.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum OwnerCommand {
    /// Returns the messages after `cursor`. If there is none, the host waits up to `wait_ms` for one.
    Read { cursor: Cursor, wait_ms: u32 },
    /// Stores `snapshot` and deletes the messages before `acknowledged`, atomically.
    Update { snapshot: Option<SealedSnapshot>, acknowledged: Option<Cursor> },
    /// Returns the stored snapshot.
    ReadSnapshot,
}

/// The response to the [`OwnerCommand`] with the same index.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum OwnerResponse {
    /// The messages.
    Page(Page),
    /// The update is durable.
    Updated,
    /// The snapshot, if the host has one.
    Snapshot(Option<SealedSnapshot>),
}

macro_rules! define_requests {
    ($($request:ty = $path:literal -> $response:ty;)*) => {
        $(impl HostRequest for $request {
            const PATH: &'static str = $path;
            type Response = $response;
        })*
    };
}

define_requests! {
    WriteMessage = "/v1/messages" -> ();
    OwnerRequest = "/v1/mailbox" -> OwnerResponse;
    GetContext = "/v1/context" -> ContextResponse;
    GetDirectory = "/v1/directory" -> Option<DirectoryProof>;
    GetParameters = "/v1/parameters" -> ProvingParameters;
    GetTile = "/v1/tile" -> Vec<FieldElement>;
    GetFreezeChanges = "/v1/freeze-changes" -> FreezeUpdate;
    GetFreezeShards = "/v1/freeze-shards" -> FreezeExcerpt;
    GetPublicNoteFilter = "/v1/public-notes" -> PublicNoteFilter;
}
