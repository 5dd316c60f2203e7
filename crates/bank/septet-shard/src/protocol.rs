//! The link protocol between a validator and its shard machines.

use anyhow::Result;
use septet_config::SecretStore;
use septet_crypto::{SigningKey, hash_value};
use septet_link::{Priority, Protocol};
use septet_store::{ShardRequest, ShardResponse};
use std::path::Path;
use zeroize::Zeroizing;

pub struct ShardProtocol;

impl Protocol for ShardProtocol {
    const NAME: &'static str = "septet/shard/v1";
    const MAX_MESSAGE_SIZE: usize = 2 << 20;
    /// Each call takes a thread of the machine.
    const MAX_CALLS_IN_FLIGHT: usize = 256;

    type Request = ShardRequest;
    type Response = ShardResponse;

    fn get_priority(request: &ShardRequest) -> Priority {
        if request.is_bulk_transfer() { Priority::CatchUp } else { Priority::Urgent }
    }
}

/// The keys of both ends. They derive from a secret that only one bank has, and so outlast changes of the committee.
pub struct LinkKeys {
    pub validator: SigningKey,
    pub machine: SigningKey,
}

impl LinkKeys {
    pub fn read_file(path: &Path) -> Result<Self> {
        let seed = SecretStore::read_seed_file(path)?;
        let derive_key = |domain| SigningKey::from_seed(&Zeroizing::new(hash_value(domain, &*seed).0));
        Ok(Self {
            validator: derive_key("septet/shard-validator-key/v1"),
            machine: derive_key("septet/shard-machine-key/v1"),
        })
    }
}
