//! The rule that replaces a member of the committee, from rule version 2.

use super::{LedgerState, state::require};
use crate::{
    ApprovedResolution, BankDescriptor, CertifiedCheckpoint, CommitCertificate, Committee, CommitteeChange,
    CommitteeEpoch, Genesis, Height, KeyId, LedgerEntry, MemberReplacement, Operation, Rejection, Resolution,
    RuleVersion,
    merkle_log::{count_nodes, get_post_order_index},
};
use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::MontgomeryPoint;
use septet_crypto::{BankId, Digest, encode};
use septet_escrow::ResultPublicKey;
use std::{collections::BTreeSet, convert::Infallible, sync::Arc};

/// A [`CommitteeChange`] without its checkpoint's signatures, which differ between banks.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
struct EpochEnd {
    height: Height,
    resolution: ApprovedResolution,
    entry: LedgerEntry,
    /// Until the block ends, only the left siblings, top down.
    path: Vec<Digest>,
}

/// The replacements that the ledger has accepted.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Membership {
    /// The committee of the next block, unless it is that of genesis.
    committee: Option<Committee>,
    epoch_ends: Vec<EpochEnd>,
    /// The keys of every member before each of its changes, so that a stolen key never returns.
    former_keys: BTreeSet<KeyId>,
}

impl LedgerState {
    /// Returns the committee of the next block.
    pub fn get_committee<'a>(&'a self, genesis: &'a Genesis) -> &'a Committee {
        self.extension.membership.committee.as_ref().unwrap_or(genesis.get_first_committee())
    }

    /// Returns the epoch of the next block.
    pub fn get_next_epoch(&self) -> CommitteeEpoch {
        self.extension.membership.committee.as_ref().map(Committee::get_epoch).unwrap_or_default()
    }

    /// Returns whether the last block replaced a member, and so is the last of its epoch.
    pub fn is_epoch_ended(&self) -> bool {
        self.get_next_epoch() != self.checkpoint.committee_epoch
    }

    /// Returns the change that `certified` proves, if it is this ledger's last checkpoint of an epoch.
    pub fn build_committee_change(&self, certified: &CertifiedCheckpoint) -> Option<CommitteeChange> {
        let checkpoint = &certified.checkpoint;
        let end = self.extension.membership.epoch_ends.get(usize::from(checkpoint.committee_epoch.0))?;
        (end.height == checkpoint.height).then(|| CommitteeChange {
            resolution: end.resolution.clone(),
            certificate: CommitCertificate {
                entry: end.entry,
                path: end.path.clone(),
                certified_checkpoint: certified.clone(),
            },
        })
    }

    /// Returns the current name and keys of `bank`.
    pub fn get_descriptor(&self, genesis: &Genesis, bank: BankId) -> BankDescriptor {
        let approval_key = self.parameters.approval_keys[bank.to_index()];
        let encryption_key = self.keys.encryption_keys[bank.to_index()];
        self.get_committee(genesis).get_bank(bank).to_descriptor(approval_key, encryption_key)
    }

    /// Lists the keys that banks have or had. Of those that rule version 1 replaced, the state holds the keys of
    /// genesis and the encryption keys that received a share.
    pub(super) fn list_bank_keys(&self, genesis: &Genesis) -> BTreeSet<KeyId> {
        let current = BankId::ALL.map(|bank| self.get_descriptor(genesis, bank));
        let receivers = self.keys.completed.iter().flat_map(|epoch| &epoch.context.encryption_keys);
        let mut keys = self.extension.membership.former_keys.clone();
        keys.extend(current.iter().chain(&genesis.founding_banks).flat_map(BankDescriptor::list_key_ids));
        keys.extend(receivers.map(KeyId::new));
        keys
    }

    fn list_used_keys(&self, genesis: &Genesis) -> BTreeSet<KeyId> {
        self.list_bank_keys(genesis).into_iter().chain(self.extension.court_keys.list_key_ids()).collect()
    }

    /// From rule version 3, checks that `key` has the encoding that key generation gives. X25519 ignores bit 255,
    /// reduces the coordinate and clears the cofactor, so a key that was in use has other encodings with other ids.
    pub(super) fn check_result_key(&self, key: &ResultPublicKey) -> Result<(), Rejection> {
        let bytes = encode(key).try_into().expect("an X25519 key has 32 bytes");
        let is_canonical = MontgomeryPoint(bytes)
            .to_edwards(0)
            .is_some_and(|point| point.is_torsion_free() && point.to_montgomery().to_bytes() == bytes);
        require(is_canonical || self.get_rule_version() < RuleVersion::V3, Rejection::NonCanonicalKey)
    }

    /// From rule version 3, checks that `key` names `bank`, which therefore has not copied it from another's proposal.
    fn check_key_owner(&self, bank: BankId, key: KeyId) -> Result<(), Rejection> {
        require(key.get_owner() == Some(bank) || self.get_rule_version() < RuleVersion::V3, Rejection::ForeignKey)
    }

    /// Runs `replace_key`, which gives `bank` the key `new_key` within the epoch. From rule version 2, that key must
    /// never have been in use, and the one that it replaces never returns.
    pub(super) fn replace_single_key(
        &mut self,
        genesis: &Genesis,
        (bank, new_key): (BankId, KeyId),
        replace_key: impl FnOnce(&mut Self) -> Result<(), Rejection>,
    ) -> Result<(), Rejection> {
        if self.get_rule_version() < RuleVersion::V2 {
            return replace_key(self);
        }
        require(!self.list_used_keys(genesis).contains(&new_key), Rejection::KeyInUse)?;
        self.check_key_owner(bank, new_key)?;
        let previous = self.get_descriptor(genesis, bank);
        replace_key(self)?;
        Arc::make_mut(&mut self.extension.membership).former_keys.extend(previous.list_key_ids());
        Ok(())
    }

    /// Applies `replacement`, the action of `resolution`, as the next entry.
    pub(super) fn replace_member(
        &mut self,
        genesis: &Genesis,
        resolution: &ApprovedResolution,
        replacement: &MemberReplacement,
    ) -> Result<(), Rejection> {
        let MemberReplacement { bank, keys, .. } = replacement;
        let previous = self.get_descriptor(genesis, *bank);
        let committee = self.get_committee(genesis);
        let deadline_ms = resolution.content.approval_deadline_ms;
        require(replacement.is_valid(), Rejection::InvalidMember)?;
        require(replacement.verify_possession(&self.checkpoint.ledger_id, deadline_ms), Rejection::InvalidPossession)?;
        require(replacement.replaced_epoch == committee.get_bank(*bank).first_epoch, Rejection::StaleMember)?;
        let mut used_keys = self.list_used_keys(genesis);
        require(keys.list_ids().all(|(_, id)| used_keys.insert(id)), Rejection::KeyInUse)?;
        let index = bank.to_index();
        let is_superseded = (keys.approval_key.is_some() && deadline_ms < self.min_approval_key_deadlines_ms[index])
            || (keys.encryption_key.is_some() && deadline_ms < self.min_encryption_key_deadlines_ms[index]);
        require(!is_superseded, Rejection::StaleMember)?;
        require(!self.is_epoch_ended(), Rejection::EpochEnded)?;
        keys.result_key.iter().try_for_each(|key| self.check_result_key(key))?;
        keys.list_ids().try_for_each(|(_, key)| self.check_key_owner(*bank, key))?;
        if self.get_rule_version() >= RuleVersion::V3 && keys.encryption_key.is_some() {
            // A successor has no share to deal. Three of them in one key epoch would leave four dealers.
            require(!self.keys.has_new_receiver(*bank), Rejection::ResharingOpen)?;
        }
        let successor = committee.replace_member(replacement).ok_or(Rejection::InvalidResolution)?;

        // The holder of the old keys may have withheld an approved resolution that replaces one key. It has chosen that
        // resolution's deadline, so only block time bounds it.
        let min_deadline_ms = self.checkpoint.time_ms + Resolution::APPROVAL_PERIOD_MS;
        let raise_deadline = |deadline_ms: &mut u64| *deadline_ms = min_deadline_ms.max(*deadline_ms);
        if keys.needs_resharing() {
            require(self.keys.get_current().is_some(), Rejection::KeyNotReady)?;
            self.update_keys(|key_state| {
                key_state.encryption_keys[index] = keys.encryption_key.unwrap_or(previous.encryption_key);
                key_state.start_resharing()
            })?;
            raise_deadline(&mut self.min_encryption_key_deadlines_ms[index]);
        }
        if keys.approval_key.is_some() || keys.console_key.is_some() {
            raise_deadline(&mut self.min_approval_key_deadlines_ms[index]);
        }
        if let Some(approval_key) = keys.approval_key {
            Arc::make_mut(&mut self.parameters).approval_keys[index] = approval_key;
            self.blame_resume_times_ms[index] = 0;
        }
        let operation_hash = Operation::Resolution(resolution.clone()).compute_hash();
        let end = EpochEnd {
            height: self.checkpoint.height,
            resolution: resolution.clone(),
            entry: LedgerEntry { sequence: self.get_next_sequence(), time_ms: self.checkpoint.time_ms, operation_hash },
            path: self.ledger.list_nodes().map(|(_, _, node)| node).collect(),
        };
        let membership = Arc::make_mut(&mut self.extension.membership);
        membership.committee = Some(successor);
        membership.epoch_ends.push(end);
        membership.former_keys.extend(previous.list_key_ids());
        Ok(())
    }

    /// If the block has ended its epoch, completes the replacement's path from `block_nodes`, the nodes that the block
    /// added to the ledger's Merkle log.
    pub(super) fn complete_epoch_end(&mut self, block_nodes: &[Digest]) {
        if !self.is_epoch_ended() {
            return;
        }
        let membership = Arc::make_mut(&mut self.extension.membership);
        let end = membership.epoch_ends.last_mut().expect("every epoch but the first follows a replacement");
        let first_node_index = count_nodes(self.ledger.get_leaf_count()) - block_nodes.len() as u64;
        let mut left_siblings = std::mem::take(&mut end.path);
        let get_sibling = |level, index: u64| -> Result<_, Infallible> {
            Ok(if index.is_multiple_of(2) {
                left_siblings.pop().expect("the frontier before a leaf consists of its left siblings")
            } else {
                block_nodes[(get_post_order_index(level, index) - first_node_index) as usize]
            })
        };
        let Ok(path) = self.ledger.to_path_builder().build_path(end.entry.sequence.0, get_sibling);
        end.path = path;
    }
}
