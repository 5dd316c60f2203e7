//! Verification of a committed order, and of its approvals, from the genesis alone.

use anyhow::{Context, Result, bail, ensure};
use septet_crypto::{AccountId, BANK_COUNT, BankId, OrderId, PublicKey};
use septet_escrow::{EncryptionKey, ResultPublicKey};
use septet_ledger::view::{ProvenEntries, ProvenEntry};
use septet_ledger::{
    ApprovedOrder, BankDescriptor, Committee, CommitteeChain, Disclosure, Genesis, LedgerEntry, Member, Operation,
    OrderAction, ResolutionAction, StatementScope,
};
use std::collections::BTreeMap;

/// Checks that the ledger of `committees` committed every one of `proven.entries`.
pub(crate) fn verify_entries(committees: &CommitteeChain, proven: &ProvenEntries) -> Result<()> {
    proven.certified_checkpoint.verify(committees)?;
    let checkpoint = &proven.certified_checkpoint.checkpoint;
    Ok(proven.entries.iter().try_for_each(|entry| entry.verify_inclusion(checkpoint))?)
}

/// The replaceable keys, derived from the genesis through resolutions with five valid approvals each.
///
/// Even five stolen consensus keys cannot add a key of the thief's choice. They can conceal a resolution, and so keep
/// a replaced key in use.
#[derive(Clone, Debug)]
pub struct ApprovedKeys {
    /// The approval keys by the first block time, in Unix milliseconds, at which they count.
    approval_keys_by_time: BTreeMap<u64, [PublicKey; BANK_COUNT]>,
    /// The receivers of the dealings of each key epoch, indexed by epoch.
    pub encryption_keys_by_epoch: Vec<[EncryptionKey; BANK_COUNT]>,
    /// The committee after the last resolution.
    pub committee: Committee,
}

impl ApprovedKeys {
    /// Applies `resolutions` in the given order. It checks their approvals and not their certificates.
    pub fn derive(genesis: &Genesis, resolutions: &[ProvenEntry]) -> Result<Self> {
        let mut approval_keys = genesis.founding_banks.each_ref().map(|bank| bank.approval_key);
        let mut encryption_keys = genesis.founding_banks.each_ref().map(|bank| bank.encryption_key);
        let mut keys = Self {
            approval_keys_by_time: [(0, approval_keys)].into(),
            encryption_keys_by_epoch: vec![encryption_keys],
            committee: Committee::from_genesis(genesis),
        };
        for ProvenEntry { entry, operation, .. } in resolutions {
            let sequence = entry.sequence;
            let Operation::Resolution(resolution) = operation else { bail!("entry {sequence} is not a resolution") };
            resolution
                .verify_approvals(keys.get_approval_keys(entry))
                .with_context(|| format!("resolution {sequence} is not approved"))?;
            ensure!(
                resolution.content.ledger_id == genesis.get_ledger_id(),
                "resolution {sequence} is of another ledger"
            );
            match resolution.content.action {
                ResolutionAction::ReplaceMember(ref replacement) => {
                    let index = replacement.bank.to_index();
                    approval_keys[index] = replacement.keys.approval_key.unwrap_or(approval_keys[index]);
                    encryption_keys[index] = replacement.keys.encryption_key.unwrap_or(encryption_keys[index]);
                    keys.approval_keys_by_time.insert(entry.time_ms.saturating_add(1), approval_keys);
                    keys.encryption_keys_by_epoch.extend(replacement.keys.needs_resharing().then_some(encryption_keys));
                    keys.committee = keys.committee.replace_member(replacement).context("too many replacements")?;
                }
                ResolutionAction::ReplaceApprovalKey { bank, approval_key } => {
                    approval_keys[bank.to_index()] = approval_key;
                    keys.approval_keys_by_time.insert(entry.time_ms.saturating_add(1), approval_keys);
                }
                ResolutionAction::ReplaceEncryptionKey { bank, encryption_key, .. } => {
                    encryption_keys[bank.to_index()] = encryption_key;
                }
                ResolutionAction::Reshare => keys.encryption_keys_by_epoch.push(encryption_keys),
                ResolutionAction::SetIssuanceLimit { .. }
                | ResolutionAction::AddCircuit { .. }
                | ResolutionAction::OpenCeremony { .. }
                | ResolutionAction::RetireCircuit { .. }
                | ResolutionAction::SetDirectory(_)
                | ResolutionAction::ActivateRules { .. }
                | ResolutionAction::RegisterCourtKey { .. }
                | ResolutionAction::RemoveCourtKey { .. } => {}
            }
        }
        Ok(keys)
    }

    /// Returns the keys against which execution checked `entry`: those at the start of its block. Block times increase
    /// strictly, so a time identifies a block.
    fn get_approval_keys(&self, entry: &LedgerEntry) -> &[PublicKey; BANK_COUNT] {
        self.approval_keys_by_time.range(..=entry.time_ms).next_back().expect("the genesis keys have time 0").1
    }
}

/// An order that discloses something, and whose commit certificate and five approvals have been checked.
#[derive(Clone, Debug)]
pub struct VerifiedOrder {
    pub(crate) committees: CommitteeChain,
    order_id: OrderId,
    order: ApprovedOrder,
    entry: LedgerEntry,
    traced_accounts: Vec<AccountId>,
}

impl VerifiedOrder {
    /// Verifies `proof`: the replacements of approval keys that precede the order, and then a reveal or identify order.
    pub fn verify(committees: &CommitteeChain, proof: &ProvenEntries) -> Result<Self> {
        let verified = Self::verify_any_kind(committees, proof)?;
        let (content, kind) = (&verified.order.content, verified.order.content.get_kind());
        ensure!(content.get_disclosure().is_some(), "the order's kind is {kind}, expected reveal or identify");
        Ok(verified)
    }

    /// Like [`Self::verify`], and also admits the orders that trace accounts.
    pub fn verify_any_kind(committees: &CommitteeChain, proof: &ProvenEntries) -> Result<Self> {
        let verified = Self::verify_commit(committees, proof)?;
        let (content, kind) = (&verified.order.content, verified.order.content.get_kind());
        ensure!(
            content.get_disclosure().is_some() || !verified.traced_accounts.is_empty(),
            "an order of kind {kind} discloses nothing"
        );
        Ok(verified)
    }

    /// Verifies the commit and the approvals of an order, whatever it does.
    pub(crate) fn verify_commit(committees: &CommitteeChain, proof: &ProvenEntries) -> Result<Self> {
        let genesis = committees.get_genesis();
        verify_entries(committees, proof).context("the order is not committed")?;
        let is_ascending = proof.entries.is_sorted_by(|left, right| left.entry.sequence < right.entry.sequence);
        ensure!(is_ascending, "the entries of the order proof are not in ledger order");
        let Some((ProvenEntry { entry, operation: Operation::Order(order), .. }, resolutions)) =
            proof.entries.split_last()
        else {
            bail!("the last entry of the order proof is not an order");
        };
        let keys = ApprovedKeys::derive(genesis, resolutions)?;
        order.verify_approvals(keys.get_approval_keys(entry)).context("the order is not approved")?;
        ensure!(order.content.ledger_id == genesis.get_ledger_id(), "the order is of another ledger");
        order.content.validate()?;
        Ok(Self {
            traced_accounts: order.content.list_traced_accounts().into_iter().flatten().collect(),
            committees: committees.clone(),
            order_id: order.content.compute_id(),
            order: order.clone(),
            entry: *entry,
        })
    }

    /// Returns the committees against which the order was verified.
    pub fn get_committees(&self) -> &CommitteeChain {
        &self.committees
    }

    /// Returns the order's id.
    pub fn get_id(&self) -> OrderId {
        self.order_id
    }

    /// Returns the order's content and approvals.
    pub fn get_order(&self) -> &ApprovedOrder {
        &self.order
    }

    /// Returns the entry that committed the order.
    pub fn get_entry(&self) -> &LedgerEntry {
        &self.entry
    }

    /// Returns the accounts that the order traces, in ascending order.
    pub fn get_traced_accounts(&self) -> &[AccountId] {
        &self.traced_accounts
    }

    /// Returns the accounts and the period of a statement order.
    pub fn get_statement_scope(&self) -> Option<&StatementScope> {
        if let OrderAction::Statement(scope) = &self.order.content.action { Some(scope) } else { None }
    }

    /// Returns the chunk digests and recipients of the result of [`Self::verify`].
    pub(crate) fn get_disclosure(&self) -> &Disclosure {
        self.order.content.get_disclosure().expect("verification admits only reveal and identify orders")
    }

    /// Lists one kind of key of `bank`, oldest first. A key that was replaced before the order counts for nothing.
    pub(crate) fn list_keys<K: PartialEq>(&self, bank: BankId, get_key: impl Fn(&Member) -> K) -> Vec<K> {
        self.committees.list_keys_since(bank, self.entry.time_ms, get_key)
    }

    pub(crate) fn check_recipient(&self, key: &ResultPublicKey) -> Result<()> {
        let recipients = &self.get_disclosure().recipients;
        let bank_keys = recipients.banks.iter().flat_map(|&bank| self.list_keys(bank, |member| member.result_key));
        let is_recipient = bank_keys.chain(recipients.court_key).any(|recipient| recipient == *key);
        ensure!(is_recipient, "the key {key} is not a recipient of order {}", self.order_id);
        Ok(())
    }

    /// Returns the number of chunks.
    pub(crate) fn count_chunks(&self) -> u32 {
        self.get_disclosure().chunk_digests.len() as u32
    }
}

/// Returns whether a new operator has taken over `bank` in the block at `time_ms` or later. Only a successor replaces
/// all seven keys at once. An order's recipient is the operator of its time, so a successor reads no earlier result.
pub fn has_successor_since(committees: &CommitteeChain, bank: BankId, time_ms: u64) -> bool {
    committees.list_replacements(bank).any(|(replacement_time_ms, replacement)| {
        replacement_time_ms >= time_ms && replacement.keys.list_ids().count() == BankDescriptor::KEY_NAMES.len()
    })
}
