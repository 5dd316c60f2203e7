//! The request to replace a bank's keys, name or addresses.

use super::{CommitteeEpoch, Endpoints};
use crate::{BankDescriptor, KeyId};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{BankId, Digest, LedgerId, PublicKey, Signature, SigningKey, hash_value};
use septet_escrow::{EncryptionKey, ResultPublicKey};
use serde::{Deserialize, Serialize};

/// The keys that change, with the names of [`BankDescriptor`]. `None` keeps a key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewKeys {
    /// The validator's key.
    pub consensus_key: Option<PublicKey>,
    /// The workers' key.
    pub worker_key: Option<PublicKey>,
    /// The custodian's key.
    pub custodian_key: Option<PublicKey>,
    /// The console's key.
    pub console_key: Option<PublicKey>,
    /// The key for approvals and bank actions.
    pub approval_key: Option<PublicKey>,
    /// The key to which dealers encrypt the bank's share. It contains its own proof of possession.
    pub encryption_key: Option<EncryptionKey>,
    /// The key to which custodians encrypt decryption shares. It only decrypts, so it needs no proof of possession.
    pub result_key: Option<ResultPublicKey>,
}

impl NewKeys {
    /// Lists the field name and the id of each new key.
    pub fn list_ids(&self) -> impl Iterator<Item = (&'static str, KeyId)> {
        let signing_ids = self.get_signing_keys().map(|key| key.as_ref().map(KeyId::new));
        let other_ids = [self.encryption_key.as_ref().map(KeyId::new), self.result_key.as_ref().map(KeyId::new)];
        let ids = signing_ids.into_iter().chain(other_ids);
        BankDescriptor::KEY_NAMES.into_iter().zip(ids).filter_map(|(name, id)| Some((name, id?)))
    }

    /// Returns whether the change starts a resharing: the holder of a custodian's old keys may have the bank's share,
    /// or may have wasted its dealing in an open key epoch.
    pub fn needs_resharing(&self) -> bool {
        self.custodian_key.is_some() || self.encryption_key.is_some()
    }

    fn get_signing_keys(&self) -> [Option<PublicKey>; 5] {
        [self.consensus_key, self.worker_key, self.custodian_key, self.console_key, self.approval_key]
    }
}

/// Replaces all seven keys.
impl From<&BankDescriptor> for NewKeys {
    fn from(descriptor: &BankDescriptor) -> Self {
        Self {
            consensus_key: Some(descriptor.consensus_key),
            worker_key: Some(descriptor.worker_key),
            custodian_key: Some(descriptor.custodian_key),
            console_key: Some(descriptor.console_key),
            approval_key: Some(descriptor.approval_key),
            encryption_key: Some(descriptor.encryption_key),
            result_key: Some(descriptor.result_key),
        }
    }
}

/// A change of one bank's entry in the committee. It needs none of the bank's old keys.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MemberReplacement {
    /// The bank's number, which never changes.
    pub bank: BankId,
    /// The [`first_epoch`](super::Member::first_epoch) of the entry that it replaces. A replacement that was approved
    /// and withheld therefore cannot undo a later one.
    pub replaced_epoch: CommitteeEpoch,
    /// The bank's new name, or `None` to keep it.
    pub name: Option<String>,
    /// The bank's new keys.
    pub keys: NewKeys,
    /// The bank's new addresses, or `None` to keep them.
    pub endpoints: Option<Endpoints>,
    /// One signature by each new signing key, in the order of the fields of `keys`.
    pub possession_proofs: Vec<Signature>,
}

impl MemberReplacement {
    /// Returns an unsigned replacement that keeps the name and the addresses.
    pub fn new(bank: BankId, replaced_epoch: CommitteeEpoch, keys: NewKeys) -> Self {
        Self { bank, replaced_epoch, name: None, keys, endpoints: None, possession_proofs: Vec::new() }
    }

    /// Adds the proofs for a resolution with `ledger_id` and `approval_deadline_ms`. `secrets` may be in any order.
    #[must_use]
    pub fn sign(self, ledger_id: &LedgerId, approval_deadline_ms: u64, secrets: &[SigningKey]) -> Self {
        let digest = self.compute_possession_digest(ledger_id, approval_deadline_ms);
        let find_secret = |key| secrets.iter().find(|secret| secret.get_public_key() == key);
        let signers = self.keys.get_signing_keys().into_iter().flatten().filter_map(find_secret);
        Self { possession_proofs: signers.map(|secret| secret.sign(&digest)).collect(), ..self }
    }

    /// Returns whether every new signing key has signed all other fields of the resolution.
    #[must_use]
    pub fn verify_possession(&self, ledger_id: &LedgerId, approval_deadline_ms: u64) -> bool {
        let digest = self.compute_possession_digest(ledger_id, approval_deadline_ms);
        let keys = Vec::from_iter(self.keys.get_signing_keys().into_iter().flatten());
        keys.len() == self.possession_proofs.len()
            && keys.iter().zip(&self.possession_proofs).all(|(key, proof)| key.verify(&digest, proof))
    }

    /// Returns whether it changes anything, and the name and the addresses are within their limits.
    pub fn is_valid(&self) -> bool {
        (self.name.is_some() || self.endpoints.is_some() || self.keys != NewKeys::default())
            && self.name.as_deref().is_none_or(BankDescriptor::is_valid_name)
            && self.endpoints.as_ref().is_none_or(Endpoints::is_valid)
    }

    fn compute_possession_digest(&self, ledger_id: &LedgerId, approval_deadline_ms: u64) -> Digest {
        let Self { bank, replaced_epoch, name, keys, endpoints, possession_proofs: _ } = self;
        let content = (ledger_id, approval_deadline_ms, bank, replaced_epoch, name, keys, endpoints);
        hash_value("septet/member-replacement/v1", &content)
    }
}
