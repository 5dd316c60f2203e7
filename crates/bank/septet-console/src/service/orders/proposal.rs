//! The rules for a proposal, which hold for the orders of this bank and of the others.

use std::collections::BTreeSet;

use septet_crypto::{AccountId, Digest};
use septet_evidence::holds::list_order_rows;
use septet_ledger::{
    Disclosure, DisclosureTarget, MAX_CASE_TEXT_BYTES, Order, OrderAction, OrderKind, Recipients, TargetLabel,
};
use septet_messages::console::Proposal;
use sha2::{Digest as _, Sha256};
use tokio::task::block_in_place;

use crate::{
    ErrorCode, Result,
    error::require,
    service::{normalize_text, persons::normalize_person},
    time::{DAY_MS, MAX_TIME_MS, get_ledger_time_ms},
};

pub(crate) const MAX_APPROVAL_PERIOD_DAYS: u64 = 90;
const MAX_LEGAL_BASIS_BYTES: usize = 1000;
const MAX_DOCUMENT_NAME_BYTES: usize = 255;
/// A proposal describes this many ambiguities, and a further line counts the others.
pub(crate) const MAX_DESCRIBED_AMBIGUITIES: usize = 50;
pub(crate) const MAX_AMBIGUITY_BYTES: usize = 2000;
pub(crate) fn hash_document(document: &[u8]) -> Digest {
    block_in_place(|| Digest(Sha256::digest(document).into()))
}

/// Normalizes the texts of `proposal` and checks its times and its person. It applies to other banks' proposals too.
pub(crate) fn normalize_proposal(proposal: &mut Proposal) -> Result<()> {
    let Proposal { order, details, person } = proposal;
    if let OrderAction::FindPerson { commitment, .. } = order.action {
        let salted = person.as_ref().filter(|salted| salted.compute_commitment() == commitment);
        let salted =
            salted.ok_or_else(|| ErrorCode::InvalidInput.with_message("the order commits to another person"))?;
        require!(
            normalize_person(&salted.person)? == salted.person,
            InvalidInput,
            "the order's person is not normalized"
        );
    }
    for (field, text, max_bytes) in [
        ("the court", &mut order.case.court, MAX_CASE_TEXT_BYTES),
        ("the case number", &mut order.case.case_number, MAX_CASE_TEXT_BYTES),
        ("the legal basis", &mut details.legal_basis, MAX_LEGAL_BASIS_BYTES),
        ("the document's name", &mut details.document_name, MAX_DOCUMENT_NAME_BYTES),
    ] {
        *text = normalize_text(field, text, max_bytes)?;
    }
    let ambiguities = &mut details.list_report.ambiguities;
    require!(
        ambiguities.len() <= MAX_DESCRIBED_AMBIGUITIES + 1,
        InvalidInput,
        "the proposal describes {} ambiguities, and the limit is {MAX_DESCRIBED_AMBIGUITIES}",
        ambiguities.len()
    );
    for text in ambiguities {
        *text = normalize_text("an ambiguity", text, MAX_AMBIGUITY_BYTES)?;
    }
    require!(details.served_ms <= details.deadline_ms, InvalidInput, "the deadline is before the time of service");
    require!(details.deadline_ms <= MAX_TIME_MS, InvalidInput, "the deadline is after the year 9998");
    Ok(())
}

/// Limits the time for which a faulty bank can withhold approvals. The extra minute allows for different clocks.
pub(crate) fn check_approval_deadline(approval_deadline_ms: u64) -> Result<()> {
    require!(
        approval_deadline_ms <= get_ledger_time_ms() + MAX_APPROVAL_PERIOD_DAYS * DAY_MS + 60_000,
        InvalidInput,
        "the order's approval period ends more than {MAX_APPROVAL_PERIOD_DAYS} days from now"
    );
    Ok(())
}

pub(crate) fn select_accounts(labels: &[TargetLabel]) -> impl Iterator<Item = AccountId> {
    labels.iter().filter_map(|label| match label {
        TargetLabel::Account(account_id) => Some(*account_id),
        TargetLabel::Payment(_) => None,
    })
}

/// Returns the action of a freeze, balance, reveal or identify order. Only the last two use `resolved_targets`.
pub(crate) fn build_action(
    kind: OrderKind,
    labels: &[TargetLabel],
    resolved_targets: &[DisclosureTarget],
    recipients: Recipients,
) -> OrderAction {
    tokio::task::block_in_place(|| match kind {
        OrderKind::Reveal => OrderAction::Reveal(Disclosure::new(resolved_targets, recipients)),
        OrderKind::Identify => OrderAction::Identify(Disclosure::new(resolved_targets, recipients)),
        OrderKind::Balances => OrderAction::Balances { accounts: select_accounts(labels).collect() },
        _ => OrderAction::Freeze { accounts: select_accounts(labels).collect() },
    })
}

/// Returns the distinct accounts of the rows of `order`, sorted.
pub(super) fn list_row_targets(order: &Order) -> Vec<TargetLabel> {
    let accounts = BTreeSet::from_iter(list_order_rows(order).into_iter().filter_map(|(row, _)| row.account));
    accounts.into_iter().map(TargetLabel::Account).collect()
}
