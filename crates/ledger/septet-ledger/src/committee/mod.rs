//! The seven banks' keys in one epoch, and the changes and restarts that lead from genesis to the present.

mod chain;
mod endpoints;
mod export;
mod link;
mod position;
mod replacement;
mod restart;

pub use chain::{CommitteeChain, CommitteeChange, CommitteeSource, CurrentCommittee};
pub use endpoints::Endpoints;
pub use export::WithChanges;
pub use link::ChainLink;
pub use position::BlockPosition;
pub use replacement::{MemberReplacement, NewKeys};
pub use restart::{CertifiedRestart, Restart};

use crate::{BankDescriptor, Genesis, Role};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{BANK_COUNT, BankId, LedgerId, PublicKey};
use septet_escrow::{EncryptionKey, ResultPublicKey};
use serde::{Deserialize, Serialize};
use std::{fmt, sync::Arc};

/// The number of member replacements before a block. Genesis defines epoch 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct CommitteeEpoch(pub u16);

impl fmt::Display for CommitteeEpoch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// A bank in one epoch.
///
/// Rule version 1 replaces approval and encryption keys within an epoch, so these two are not here but in
/// [`PublicParameters`](crate::view::PublicParameters) and [`KeyState`](crate::view::KeyState).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Member {
    /// The bank's number.
    pub bank: BankId,
    /// The name that consoles and reports show.
    pub name: String,
    /// The validator's key: votes, checkpoints and connections.
    pub consensus_key: PublicKey,
    /// The workers' key: batches, acknowledgements and connections.
    pub worker_key: PublicKey,
    /// The custodian's key: dealings, share chunks and connections.
    pub custodian_key: PublicKey,
    /// The console's key: connections, proposals and the audit log.
    pub console_key: PublicKey,
    /// The key to which custodians encrypt decryption shares for this bank.
    pub result_key: ResultPublicKey,
    /// The epoch that the bank's last replacement started, or 0.
    pub first_epoch: CommitteeEpoch,
    /// The addresses from the last replacement that named any. Without one, those of the founding files apply.
    pub endpoints: Option<Endpoints>,
}

impl Member {
    /// Returns the bank of `descriptor` as a genesis lists it.
    pub fn from_founder(descriptor: &BankDescriptor) -> Self {
        let BankDescriptor { bank, consensus_key, worker_key, custodian_key, console_key, result_key, .. } =
            *descriptor;
        Self {
            bank,
            name: descriptor.name.clone(),
            consensus_key,
            worker_key,
            custodian_key,
            console_key,
            result_key,
            first_epoch: CommitteeEpoch(0),
            endpoints: None,
        }
    }

    fn apply_replacement(&mut self, replacement: &MemberReplacement, first_epoch: CommitteeEpoch) {
        let MemberReplacement { name, keys, endpoints, .. } = replacement;
        *self = Self {
            bank: self.bank,
            name: name.as_ref().unwrap_or(&self.name).clone(),
            consensus_key: keys.consensus_key.unwrap_or(self.consensus_key),
            worker_key: keys.worker_key.unwrap_or(self.worker_key),
            custodian_key: keys.custodian_key.unwrap_or(self.custodian_key),
            console_key: keys.console_key.unwrap_or(self.console_key),
            result_key: keys.result_key.unwrap_or(self.result_key),
            first_epoch,
            endpoints: endpoints.clone().or(self.endpoints.take()),
        };
    }

    /// Returns the member's descriptor, given its other two keys.
    pub fn to_descriptor(&self, approval_key: PublicKey, encryption_key: EncryptionKey) -> BankDescriptor {
        let Self { bank, consensus_key, worker_key, custodian_key, console_key, result_key, .. } = *self;
        let name = self.name.clone();
        BankDescriptor {
            bank,
            name,
            consensus_key,
            worker_key,
            custodian_key,
            console_key,
            approval_key,
            encryption_key,
            result_key,
        }
    }

    /// Returns the key with which the process of `role` authenticates its connections.
    pub fn get_link_key(&self, role: Role) -> &PublicKey {
        match role {
            Role::Validator => &self.consensus_key,
            Role::Worker => &self.worker_key,
            Role::Custodian => &self.custodian_key,
            Role::Console => &self.console_key,
        }
    }
}

/// The members of one epoch. Clones share them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Committee {
    ledger_id: LedgerId,
    epoch: CommitteeEpoch,
    members: Arc<[Member; BANK_COUNT]>,
}

impl Committee {
    pub(crate) fn new(ledger_id: LedgerId, descriptors: &[BankDescriptor; BANK_COUNT]) -> Self {
        Self {
            ledger_id,
            epoch: CommitteeEpoch(0),
            members: Arc::new(descriptors.each_ref().map(Member::from_founder)),
        }
    }

    /// Returns the committee of epoch 0, whose keys may have been replaced since.
    pub fn from_genesis(genesis: &Genesis) -> Self {
        genesis.get_first_committee().clone()
    }

    /// Returns the committee's ledger.
    pub fn get_ledger_id(&self) -> LedgerId {
        self.ledger_id
    }

    /// Returns the committee's epoch.
    pub fn get_epoch(&self) -> CommitteeEpoch {
        self.epoch
    }

    /// Returns the member with the number `bank`.
    pub fn get_bank(&self, bank: BankId) -> &Member {
        &self.members[bank.to_index()]
    }

    /// Returns the members in ascending order.
    pub fn get_members(&self) -> &[Member; BANK_COUNT] {
        &self.members
    }

    /// Returns the banks' result keys, in order.
    pub fn list_result_keys(&self) -> [ResultPublicKey; BANK_COUNT] {
        self.get_members().each_ref().map(|member| member.result_key)
    }

    /// Returns the process that authenticates its connections with `key`.
    pub fn identify_key(&self, key: &PublicKey) -> Option<(BankId, Role)> {
        let mut processes = BankId::ALL.into_iter().flat_map(|bank| Role::ALL.map(|role| (bank, role)));
        processes.find(|(bank, role)| self.get_bank(*bank).get_link_key(*role) == key)
    }

    /// Returns the committee that follows `replacement`, or `None` if this epoch is the last possible one.
    pub fn replace_member(&self, replacement: &MemberReplacement) -> Option<Self> {
        let epoch = CommitteeEpoch(self.epoch.0.checked_add(1)?);
        let mut members = (*self.members).clone();
        members[replacement.bank.to_index()].apply_replacement(replacement, epoch);
        Some(Self { ledger_id: self.ledger_id, epoch, members: Arc::new(members) })
    }
}
