//! The hash-chained log of officers' actions, and its verification.

use rayon::prelude::*;
use septet_crypto::{BankId, Digest, PublicKey, Signature, hash_value};
use septet_ledger::{CommitteeChain, Genesis, LedgerEntry};
use serde::{Deserialize, Serialize};

use crate::time::format_time_with_seconds;

/// The action of the entry that a console writes when its log lacks an entry that an anchor fixes.
pub const MISSING_ENTRIES_ACTION: &str = "detect_missing_entries";
/// The action of a start that follows a crash, or a reset to the snapshot of a running machine.
pub const UNCLEAN_START_ACTION: &str = "start_console_after_unclean_stop";
/// The action of the last entry of every export.
pub const EXPORT_LOG_ACTION: &str = "export_audit_log";

/// One action of an officer.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AuditEntry {
    /// The entry's number, from 1.
    pub number: u64,
    /// The time of the action.
    pub time_ms: u64,
    /// The officer's username.
    pub officer: String,
    /// What was done, such as `sign_in` or `export_result`.
    pub action: String,
    /// The order, account or officer concerned, if any.
    pub subject: String,
    /// Further parameters of the action.
    pub detail: String,
    /// The hash of the previous entry's hash and of the fields above.
    pub hash: Digest,
    /// The signature of `hash` by the bank's console key, so that access to the database cannot rewrite the chain.
    pub signature: Signature,
}

impl AuditEntry {
    pub(crate) fn compute_hash(&self, previous_hash: &Digest) -> Digest {
        let Self { number, time_ms, officer, action, subject, detail, .. } = self;
        hash_value("septet/audit-entry/v1", &(previous_hash, number, time_ms, officer, action, subject, detail))
    }
}

/// The first entry at which a log fails verification.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("entry {0} of the audit log is missing, was changed, or is not signed by this bank's console")]
pub struct BrokenChain(pub u64);

/// The end of a log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct AuditHead {
    /// Number of entries.
    pub entry_count: u64,
    /// The hash of the last entry.
    pub hash: Digest,
}

impl AuditHead {
    /// Returns the head of the empty log of `bank`.
    pub fn new(genesis: &Genesis, bank: BankId) -> Self {
        Self { entry_count: 0, hash: hash_value("septet/audit-log/v1", &(genesis.get_ledger_id(), bank)) }
    }

    /// Lists the console keys that `bank` has had, oldest first.
    pub fn list_console_keys(committees: &CommitteeChain, bank: BankId) -> Vec<PublicKey> {
        let mut keys =
            Vec::from_iter(committees.get_committees().iter().map(|committee| committee.get_bank(bank).console_key));
        keys.dedup();
        keys
    }

    /// Verifies that `entries` continue the log, and advances the head past them.
    ///
    /// `console_keys` are the bank's, oldest first. An entry removes the keys that precede its signer's.
    pub fn verify_entries(
        &mut self,
        console_keys: &mut Vec<PublicKey>,
        entries: &[AuditEntry],
    ) -> Result<(), BrokenChain> {
        let find_signer =
            |entry: &AuditEntry| console_keys.iter().copied().find(|key| key.verify(&entry.hash, &entry.signature));
        let signers: Vec<_> = entries.par_iter().map(find_signer).collect();
        for (entry, signer) in entries.iter().zip(signers) {
            let number = self.entry_count + 1;
            if entry.number != number || entry.hash != entry.compute_hash(&self.hash) {
                return Err(BrokenChain(number));
            }
            let key_index = console_keys.iter().position(|key| Some(*key) == signer).ok_or(BrokenChain(number))?;
            console_keys.drain(..key_index);
            *self = Self { entry_count: number, hash: entry.hash };
        }
        Ok(())
    }
}

/// The end that a log had when an anchor fixed it on the ledger.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct AnchoredHead {
    /// The end of the log.
    pub head: AuditHead,
    /// The anchor's entry in the ledger.
    pub entry: LedgerEntry,
}

impl std::fmt::Display for AnchoredHead {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let time = format_time_with_seconds(self.entry.time_ms);
        write!(formatter, "the ledger fixed the first {} entries at {time}", self.head.entry_count)
    }
}

/// The result of checking a console's log, all of whose entries are unchanged, in order and signed.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct AuditVerification {
    /// The end of the log.
    pub head: AuditHead,
    /// The newest anchor, if the ledger has one and the log has its entry.
    pub anchor: Option<AnchoredHead>,
    /// An entry for each time that final entries were removed, or lost in a restore.
    pub gaps: Vec<AuditEntry>,
}
