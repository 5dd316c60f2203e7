//! The text form of orders, and `septet order verify`.

use std::path::PathBuf;

use anyhow::{Context as _, Result};
use clap::Args;
use septet_console::{
    model::{COURT_KEY_WARNING, OrderDetail, OrderRecord, OrderReview, Page},
    time::{format_time, format_time_with_seconds},
};
use septet_crypto::BankId;
use septet_ledger::{CommitteeChain, LedgerEntry, OrderKind, WithChanges, view::CommittedOrder};
use septet_table::read_bounded_file;

use crate::commands::audit::{GenesisOption, describe_network};
use crate::{
    commands::console_access::{format_page, format_table, sanitize_cell},
    output::Output,
};

/// The certificate of the largest freeze has about 3.2 MB.
const MAX_CERTIFICATE_BYTES: usize = 8 << 20;

fn format_banks<'a>(banks: impl IntoIterator<Item = &'a BankId>) -> String {
    banks.into_iter().map(ToString::to_string).collect::<Vec<_>>().join(", ")
}

fn format_optional(value: Option<impl ToString>) -> String {
    value.map(|value| value.to_string()).unwrap_or_default()
}

/// Lists the fields that have a value.
fn format_fields(fields: &[(&str, String)]) -> String {
    fields
        .iter()
        .filter(|(_, value)| !value.is_empty())
        .map(|(label, value)| format!("{label:19}{}\n", sanitize_cell(value)))
        .collect()
}

fn get_sequence_label(kind: OrderKind) -> &'static str {
    match kind {
        OrderKind::Freeze => "Cutoff",
        _ => "Sequence number",
    }
}

pub fn format_queue(page: &Page<OrderRecord>) -> String {
    format_page(page, ["ORDER", "KIND", "STATUS", "APPROVALS", "TARGETS", "DEADLINE", "PROPOSER", "CASE"], |order| {
        let OrderRecord { order_id, kind, status, approval_count, target_count, deadline_ms, case_number, .. } = order;
        let cells: [&dyn ToString; _] = [
            order_id,
            kind,
            status,
            approval_count,
            target_count,
            &format_time(*deadline_ms),
            &order.proposer,
            case_number,
        ];
        cells.map(ToString::to_string)
    })
}

pub fn format_detail(OrderDetail { order, banks, progress }: &OrderDetail) -> String {
    let recipients = order.recipients.as_ref();
    let fields = format_fields(&[
        ("Order", order.order_id.to_string()),
        ("Kind", order.kind.to_string()),
        ("Status", order.status.to_string()),
        ("Case", format!("{}, {}", order.case_number, order.court)),
        ("Legal basis", order.legal_basis.clone()),
        ("Proposer", format!("bank {}", order.proposer)),
        ("Served", format_time(order.served_ms)),
        ("Deadline", format_time(order.deadline_ms)),
        ("Approval deadline", format_time(order.approval_deadline_ms)),
        ("Document", format_optional(order.document_name.as_ref())),
        ("Document SHA-256", order.document_hash.to_string()),
        ("Targets", order.target_count.to_string()),
        ("Person", format_optional(order.person.as_ref())),
        ("Period", format_optional(order.period)),
        ("Excluded rows", format_optional(Some(order.excluded_row_count).filter(|&count| count > 0))),
        ("Target error", format_optional(order.target_error.as_ref())),
        ("Recipient banks", format_banks(recipients.iter().flat_map(|recipients| &recipients.banks))),
        ("Court key", format_optional(recipients.and_then(|recipients| recipients.court_key))),
        ("Batch signed by", format_optional(order.batch_key)),
        ("Lifts", format_optional(order.lifts)),
        ("Lifted by", format_optional(order.lifted_by)),
        (
            "Executes again",
            format_optional(order.repeats.map(|order_id| format!("the instruction of order {order_id}"))),
        ),
        ("Maker", format_optional(order.maker.as_ref())),
        ("Checker", format_optional(order.checker.as_ref())),
        ("Withdrawal reason", format_optional(order.withdrawal_reason.as_ref())),
        ("Ledger rejection", format_optional(order.ledger_rejection.as_ref())),
        (get_sequence_label(order.kind), format_optional(order.sequence)),
        ("Committed", format_optional(order.committed_ms.map(format_time_with_seconds))),
        ("No result", format_optional(progress.as_ref().and_then(|progress| progress.failure.as_ref()))),
        ("Decrypted rows", format_optional(progress.as_ref().map(|progress| progress.row_count))),
    ]);
    let rows = banks.iter().map(|bank| {
        let blame = bank.blame_sequence.zip(bank.blamed_name.as_ref());
        let blame = blame.map(|(sequence, name)| format!("{name} is named for bad shares in ledger entry {sequence}"));
        let note = bank.reason.iter().cloned().chain(blame).collect::<Vec<_>>().join("; ");
        [bank.bank.to_string(), bank.name.clone(), format_optional(bank.decision), format_optional(bank.shares), note]
    });
    format!("{fields}\n{}", format_table(["BANK", "NAME", "DECISION", "SHARES", "NOTE"], rows))
}

/// Lists what a reviewer must know of the ledger and of other orders.
pub fn format_review(order: &OrderRecord, review: &OrderReview) -> String {
    let court_key_note = match &review.court_key_error {
        Some(error) => error,
        None if review.is_court_key_registered => "registered for this court",
        None if order.get_court_key().is_some() && order.is_open() => COURT_KEY_WARNING,
        None => "",
    };
    let revocation_note = match review.revocation_sequence {
        Some(sequence) => format!("final, in ledger entry {sequence}"),
        None => format_optional(
            review.needs_revocation.then_some("not in the ledger, so five approvals can still commit the order"),
        ),
    };
    let format_count = |count: usize| format_optional((count > 0).then_some(count));
    let fields = format_fields(&[
        ("Court key check", court_key_note.into()),
        (
            "Seizure check",
            format_optional(
                review.seizure_error.as_deref().or(review.is_seizure_confirmed.then_some("confirmed by this bank")),
            ),
        ),
        ("Withdrawal", revocation_note),
        ("Ledger error", format_optional(review.ledger_error.as_ref())),
        ("Not registered", format_count(review.unregistered_count)),
        ("In other freezes", format_count(review.still_frozen_count)),
    ]);
    let ambiguities = review.ambiguities.iter().map(|ambiguity| ("Accepted ambiguity", ambiguity.clone()));
    let fields = fields + &format_fields(&Vec::from_iter(ambiguities));
    if review.overlaps.total_count == 0 {
        return fields;
    }
    let header = ["OVERLAPPING ORDER", "KIND", "STATUS", "COMMON TARGETS", "SAME DOCUMENT", "CASE"];
    let overlaps = format_page(&review.overlaps, header, |overlap| {
        let OrderRecord { order_id, kind, status, case_number, .. } = &overlap.order;
        let cells: [&dyn ToString; _] =
            [order_id, kind, status, &overlap.shared_target_count, &overlap.has_same_document, case_number];
        cells.map(ToString::to_string)
    });
    fields + &overlaps
}

#[derive(Args)]
pub struct VerifyOptions {
    /// The file from `septet order download ORDER_ID certificate` or from the console
    certificate: PathBuf,
    #[command(flatten)]
    genesis: GenesisOption,
}

impl VerifyOptions {
    pub fn verify_certificate(self, output: Output) -> Result<()> {
        let describe_failure = || format!("{} is not a valid order certificate", self.certificate.display());
        let bytes = read_bounded_file(&self.certificate, MAX_CERTIFICATE_BYTES + CommitteeChain::MAX_BYTES)?;
        let WithChanges::<CommittedOrder> { value: committed, changes } =
            WithChanges::from_bytes(&bytes).with_context(describe_failure)?;
        let committees = self.genesis.read_committees()?.to_extended(&changes).with_context(describe_failure)?;
        committed.verify(&committees).with_context(describe_failure)?;

        let (order, approvers) = (&committed.order.content, committed.order.approvals.list_banks());
        let (order_id, LedgerEntry { sequence, time_ms, .. }) = (order.compute_id(), committed.certificate.entry);
        let fields = format_fields(&[
            ("Order", order_id.to_string()),
            ("Kind", order.get_kind().to_string()),
            ("Case", format!("{}, {}", order.case.case_number, order.case.court)),
            ("Document SHA-256", order.document_hash.to_string()),
            ("Targets", order.count_targets().to_string()),
            ("Approving banks", format_banks(&approvers)),
            (get_sequence_label(order.get_kind()), sequence.to_string()),
            ("Committed", format_time_with_seconds(time_ms)),
        ]);
        let genesis = committees.get_genesis();
        let report = serde_json::json!({
            "order_id": order_id, "order": order, "approvers": approvers, "sequence": sequence, "time_ms": time_ms,
            "is_test_network": genesis.test_network.is_some(),
        });
        output.print(&report, format_args!("The certificate is valid.{}\n{fields}", describe_network(genesis)))
    }
}
