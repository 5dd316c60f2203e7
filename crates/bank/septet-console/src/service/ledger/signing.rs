//! Signs this bank's actions with its approval key, and finds them on the ledger.

use std::time::Duration;

use septet_crypto::{BANK_COUNT, BankId, Digest, PublicKey, Signature, SigningKey};
use septet_ledger::{
    BankAction, LedgerEntry, Operation, SignedAction,
    view::{FindOperations, OperationStatus},
};

use super::Ledger;
use crate::{Result, error::require};

pub(crate) const SUBMIT_TIMEOUT: Duration = Duration::from_secs(30);
/// Exceeds the number of operations that can be in flight while the approval key is replaced.
const MAX_SUBMITTED_HASHES: usize = 4096;

impl Ledger {
    pub fn get_approval_key(&self, bank: BankId) -> Option<PublicKey> {
        Some(self.approval_keys.lock().as_ref()?[bank.to_index()])
    }

    /// Reads the approval key for each use, so that a replaced key needs no restart.
    pub fn read_approval_key(&self) -> Result<SigningKey> {
        let key = self.directory.secrets.read_approval_key()?;
        let is_current = self.get_approval_key(self.bank) == Some(key.get_public_key());
        require!(is_current, Conflict, "the bank's approval key file does not match its approval key on the ledger");
        Ok(key)
    }

    pub fn sign_action(&self, action: BankAction) -> Result<Operation> {
        let mut signed_action = SignedAction { bank: self.bank, action, signature: Signature([0; 64]) };
        let digest = signed_action.compute_signed_digest(&self.genesis.get_ledger_id());
        signed_action.signature = self.read_approval_key()?.sign_with_salt(&digest, &self.signature_salt);
        Ok(Operation::Bank(signed_action))
    }

    /// Returns whether `entry` has `action` with this process's signature.
    ///
    /// The ledger answers every submission of one action with the same entry, so only this tells which console was first.
    pub fn is_own_entry(&self, action: BankAction, entry: &LedgerEntry) -> Result<bool> {
        let is_recent = self.submitted_hashes.lock().contains(&entry.operation_hash);
        Ok(is_recent || self.sign_action(action)?.compute_hash() == entry.operation_hash)
    }

    pub fn record_submission(&self, operation_hash: Digest) {
        let mut hashes = self.submitted_hashes.lock();
        if !hashes.contains(&operation_hash) {
            hashes.truncate(MAX_SUBMITTED_HASHES - 1);
            hashes.push_front(operation_hash);
        }
    }

    /// Returns the entry of `action` in this bank's ledger.
    pub async fn find_action_entry(&self, action: &BankAction) -> Result<Option<LedgerEntry>> {
        let operation_id = action.compute_id(&self.genesis.get_ledger_id(), self.bank);
        Ok(match self.query_ledger(FindOperations(vec![operation_id])).await?.pop() {
            Some(OperationStatus::Committed(certificate)) => Some(certificate.entry),
            _ => None,
        })
    }

    /// Returns the banks' approval keys in the newest checkpoint that this console has seen.
    pub fn get_approval_keys(&self) -> Option<[PublicKey; BANK_COUNT]> {
        *self.approval_keys.lock()
    }
}
