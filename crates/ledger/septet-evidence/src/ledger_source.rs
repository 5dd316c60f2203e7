//! The reads of a bank's own ledger that consoles and custodians share.

use anyhow::{Context, Result, ensure};
use septet_crypto::{Digest, OrderId};
use septet_ledger::view::{
    CertifiedKeyState, CertifiedMonthKeys, FindRegistrations, GetCommitteeChanges, GetEntries, GetKeyState,
    GetMonthKeys, GetOrder, GetStatus, ListResolutions, ProvenEntries, ProvenEntry, ReferenceError, ResolveReferences,
    TypedQuery,
};
use septet_ledger::{
    Approved, CommitteeChain, CommitteeSource, DisclosureTarget, Operation, ResolutionAction, Sequence, TargetLabel,
};
use septet_messages::validator::ValidatorClient;
use std::time::Duration;

const QUERY_TIMEOUT: Duration = Duration::from_secs(30);
/// A saturated validator reads its archive at a low priority, so a larger page could exceed [`QUERY_TIMEOUT`].
const TARGET_PAGE_SIZE: usize = 4_096;

/// Something that answers ledger queries, normally the bank's validator.
pub trait LedgerSource: Send + Sync {
    /// Makes one attempt to answer `query`. The answer is not verified.
    fn query<Q: TypedQuery + Send>(&self, query: Q) -> impl Future<Output = Result<Q::Output>> + Send;
}

impl LedgerSource for ValidatorClient {
    async fn query<Q: TypedQuery + Send>(&self, query: Q) -> Result<Q::Output> {
        Ok(self.run_query(query, QUERY_TIMEOUT).await?)
    }
}

/// A validator that tells no other bank what it is asked, and so fails if it lacks the history.
pub struct PrivateLedger<'a>(pub &'a ValidatorClient);

impl LedgerSource for PrivateLedger<'_> {
    async fn query<Q: TypedQuery + Send>(&self, query: Q) -> Result<Q::Output> {
        Ok(self.0.run_private_query(query, QUERY_TIMEOUT).await?)
    }
}

/// The reason why a label names nothing that an order can decrypt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TargetError {
    /// The payment reference is unknown or mistyped.
    #[error(transparent)]
    Reference(#[from] ReferenceError),
    /// The account has no identity record.
    #[error("the ledger has no registration of this account")]
    NotRegistered,
}

/// Looks up the ciphertext of each of `labels`, and returns one result per label.
pub async fn resolve_targets(
    ledger: &impl LedgerSource,
    labels: &[TargetLabel],
) -> Result<Vec<Result<DisclosureTarget, TargetError>>> {
    let mut targets = Vec::with_capacity(labels.len());
    for page in labels.chunks(TARGET_PAGE_SIZE) {
        let (references, accounts) = split_labels(page);
        let mut payments = ledger.query(references).await?.into_iter();
        let mut accounts = ledger.query(accounts).await?.into_iter();
        for &label in page {
            let result = match label {
                TargetLabel::Payment(_) => payments.next().map(|result| Ok(result?)),
                TargetLabel::Account(_) => {
                    accounts.next().map(|registration| Ok(registration.ok_or(TargetError::NotRegistered)?.1))
                }
            };
            let result = result.context("the validator's answer has too few items")?;
            targets.push(result.map(|ephemeral_key| DisclosureTarget { label, ephemeral_key }));
        }
    }
    Ok(targets)
}

fn split_labels(labels: &[TargetLabel]) -> (ResolveReferences, FindRegistrations) {
    let (mut references, mut accounts) = (Vec::new(), Vec::new());
    for label in labels {
        match *label {
            TargetLabel::Payment(reference) => references.push(reference),
            TargetLabel::Account(account) => accounts.push(account),
        }
    }
    (ResolveReferences(references), FindRegistrations(accounts))
}

/// Fetches the entries of one chunk's `labels`, which are all of one kind.
pub(crate) async fn fetch_target_entries(ledger: &impl LedgerSource, labels: &[TargetLabel]) -> Result<ProvenEntries> {
    let (references, accounts) = split_labels(labels);
    let mut sequences: Vec<_> = references.0.iter().map(|reference| reference.sequence).collect();
    if !accounts.0.is_empty() {
        sequences.extend(ledger.query(accounts).await?.iter().flatten().map(|(sequence, _)| sequence));
    }
    fetch_entries(ledger, sequences).await
}

/// Fetches all entries `sequences` with their inclusion paths under one checkpoint, in as many answers as they need.
pub async fn fetch_entries(ledger: &impl LedgerSource, sequences: Vec<Sequence>) -> Result<ProvenEntries> {
    let (mut entries, mut first_checkpoint) = (Vec::with_capacity(sequences.len()), None);
    loop {
        let page = &sequences[entries.len()..sequences.len().min(entries.len() + TARGET_PAGE_SIZE)];
        let query = GetEntries { sequences: page.to_vec(), certified_checkpoint: first_checkpoint.clone() };
        let proven = ledger.query(query).await?;
        let entry_count = proven.entries.len();
        ensure!(
            (page.len().min(1)..=page.len()).contains(&entry_count),
            "the validator returned {entry_count} entries for {} sequences",
            page.len()
        );
        entries.extend(proven.entries);
        let certified_checkpoint = first_checkpoint.get_or_insert(Box::new(proven.certified_checkpoint));
        if entries.len() == sequences.len() {
            return Ok(ProvenEntries { certified_checkpoint: (**certified_checkpoint).clone(), entries });
        }
    }
}

/// Fetches every committed resolution, for [`crate::ApprovedKeys::derive`].
pub async fn fetch_resolutions(ledger: &impl LedgerSource) -> Result<Vec<ProvenEntry>> {
    Ok(fetch_entries(ledger, ledger.query(ListResolutions).await?).await?.entries)
}

/// Fetches the input of [`crate::VerifiedOrder::verify`], or `None` if the ledger has not committed the order.
pub async fn fetch_order_proof(ledger: &impl LedgerSource, order_id: OrderId) -> Result<Option<ProvenEntries>> {
    let Some(order) = ledger.query(GetOrder(order_id)).await? else { return Ok(None) };
    let order_sequence = order.certificate.entry.sequence;
    let replacements = fetch_resolutions(ledger).await?.into_iter().filter(|proven| {
        let Operation::Resolution(Approved { content, .. }) = &proven.operation else { return false };
        matches!(content.action, ResolutionAction::ReplaceApprovalKey { .. })
            || content.get_replacement().is_some_and(|replacement| replacement.keys.approval_key.is_some())
    });
    let sequences = replacements.map(|proven| proven.entry.sequence).filter(|sequence| *sequence < order_sequence);
    let sequences = sequences.chain([order_sequence]).collect();
    fetch_entries(ledger, sequences).await.map(Some)
}

/// Extends `committees` with all changes and restarts that `ledger` has.
pub async fn update_committees(ledger: &impl LedgerSource, committees: &mut CommitteeChain) -> Result<()> {
    loop {
        let first_epoch = committees.get_newest().get_epoch();
        if !committees.extend(ledger.query(GetCommitteeChanges { first_epoch }).await?)? {
            return Ok(());
        }
    }
}

/// Fetches and verifies the key state.
pub async fn fetch_key_state(
    ledger: &impl LedgerSource,
    committees: &(impl CommitteeSource + Sync),
) -> Result<CertifiedKeyState> {
    let certified = ledger.query(GetKeyState).await?;
    certified.verify(committees).context("the validator's key state is not certified")?;
    Ok(certified)
}

/// Fetches and verifies the key state together with the monthly keys.
pub async fn fetch_month_keys(
    ledger: &impl LedgerSource,
    committees: &(impl CommitteeSource + Sync),
) -> Result<CertifiedMonthKeys> {
    let certified = ledger.query(GetMonthKeys).await?;
    certified.verify(committees).context("the validator's key state is not certified")?;
    Ok(certified)
}

/// Fetches and verifies the key state, unless its hash is still `known_hash`.
pub(crate) async fn fetch_key_state_update(
    ledger: &impl LedgerSource,
    committees: &(impl CommitteeSource + Sync),
    known_hash: Digest,
) -> Result<Option<CertifiedKeyState>> {
    if ledger.query(GetStatus).await?.parameters.key_state_hash == known_hash {
        return Ok(None);
    }
    fetch_key_state(ledger, committees).await.map(Some)
}
