//! `septet order propose`.

use std::path::PathBuf;

use anyhow::{Context as _, Result, ensure};
use clap::Args;
use septet_console::{
    ConsoleClient, ErrorCode,
    model::{
        MAX_DOCUMENT_BYTES, ORDER_KINDS, OrderPreview, OrderRecord, OrderRequest, OrderStatus, Overlap, Period, Person,
        Repetition, RowReport, SearchOutcome, has_rows,
    },
    time::parse_time,
};
use septet_crypto::{BankId, OrderId};
use septet_ledger::OrderKind;
use septet_table::{MAX_FILE_BYTES, read_bounded_file};

use super::holds::{RowOptions, TermOptions, format_summary};
use crate::{commands::console_access::create_enum_parser, output::Output};

#[derive(Args)]
pub struct ProposeOptions {
    /// What the order does
    #[arg(value_parser = create_enum_parser(ORDER_KINDS))]
    kind: OrderKind,
    /// Payment references (reveal), accounts (freeze, identify, statement, balances), the id of one freeze order
    /// (unfreeze), or debtors' accounts, each with the whole --amount (hold, lift_hold, seize)
    #[arg(
        required_unless_present_any = ["targets_file", "accounts_of", "name", "date_of_birth", "identity_number"],
        conflicts_with_all = ["targets_file", "accounts_of"]
    )]
    targets: Vec<String>,
    /// Read the targets from a text, CSV or XLSX file, or the rows of a hold, lift or seizure from CSV, XLSX or JSON
    #[arg(long, value_name = "FILE")]
    targets_file: Option<PathBuf>,
    /// Use the accounts that this find_person order has found, if they are those of one person
    #[arg(long, value_name = "ORDER_ID", conflicts_with = "targets_file")]
    accounts_of: Option<OrderId>,
    /// The name of the person of a find_person order
    #[arg(long)]
    name: Option<String>,
    /// That person's date of birth, which a name needs
    #[arg(long, value_name = "DATE")]
    date_of_birth: Option<String>,
    /// That person's identity number, instead of the name or in addition to it
    #[arg(long)]
    identity_number: Option<String>,
    /// The heading or letter of the column to read if several contain targets, or "all"
    #[arg(long)]
    column: Option<String>,
    /// The issuing court
    #[arg(long)]
    court: String,
    /// The court's number for the case
    #[arg(long)]
    case_number: String,
    /// The provision under which the court acts
    #[arg(long)]
    legal_basis: String,
    /// The court's document, which the other banks read before they approve
    #[arg(long, value_name = "FILE")]
    document: PathBuf,
    /// When the court expects the order to be executed, such as "2027-01-31 17:00" (local) or 2027-01-31T16:00Z
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    deadline: u64,
    /// When the order was served on the bank [default: now]
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    served: Option<u64>,
    /// When approvals stop counting, within 90 days [default: 14 days after the deadline or now, whichever is later]
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    approval_deadline: Option<u64>,
    /// The first day of a statement's period, such as 2027-01-01, in the local time zone
    #[arg(long, value_name = "DATE", requires = "last_day", required_if_eq("kind", "statement"))]
    first_day: Option<String>,
    /// The last day of that period, which is included
    #[arg(long, value_name = "DATE", requires = "first_day")]
    last_day: Option<String>,
    /// The banks that may read the result, such as 1,2,3; at least three unless the court has a key
    #[arg(long, value_name = "BANKS", value_delimiter = ',')]
    recipients: Vec<BankId>,
    /// The court's public key, if the court receives the result directly
    #[arg(long)]
    court_key: Option<String>,
    #[command(flatten)]
    row: RowOptions,
    #[command(flatten)]
    terms: TermOptions,
    /// Propose the valid targets although other rows are invalid
    #[arg(long)]
    exclude_invalid_rows: bool,
    /// Propose the targets although the list is ambiguous. A freeze holds whole balances, whatever amounts it names
    #[arg(long)]
    accept_ambiguities: bool,
    /// Also freeze or hold accounts that no bank has registered, instead of reporting them as mistyped
    #[arg(long)]
    allow_unregistered: bool,
    /// Execute the instruction of this earlier order once more, instead of returning that order
    #[arg(long, value_name = "ORDER_ID")]
    repeats: Option<OrderId>,
    /// Print the preview with the first 100 valid targets, and store nothing
    #[arg(long)]
    dry_run: bool,
}

impl ProposeOptions {
    pub async fn propose_order(mut self, client: &ConsoleClient, output: Output) -> Result<()> {
        if let Some(order_id) = self.accounts_of {
            let result = client.get_person_accounts(order_id).await?;
            ensure!(
                result.outcome == SearchOutcome::OnePerson && result.gaps.is_empty(),
                "--accounts-of needs one matching person, no possible match and the complete answers of seven banks; \
                 read `septet order result {order_id}`, and name the accounts yourself"
            );
            self.targets = result.accounts.iter().map(|found| found.account.to_string()).collect();
        }
        let is_dry_run = self.dry_run;
        submit_request(client, self.read_request()?, is_dry_run, output).await
    }

    fn read_request(self) -> Result<OrderRequest> {
        let targets = match &self.targets_file {
            Some(path) => read_bounded_file(path, MAX_FILE_BYTES).context("invalid --targets-file")?,
            None if has_rows(self.kind) => self.row.to_list(&self.targets)?,
            None => self.targets.join("\n").into(),
        };
        ensure!(has_rows(self.kind) || self.row.is_empty(), "only a hold, a lift_hold or a seize order has an amount");
        let [name, date_of_birth, identity_number] =
            [self.name, self.date_of_birth, self.identity_number].map(Option::unwrap_or_default);
        Ok(OrderRequest {
            person: Some(Person { name, date_of_birth, identity_number }).filter(|person| *person != Person::default()),
            kind: self.kind,
            court: self.court,
            case_number: self.case_number,
            legal_basis: self.legal_basis,
            served_ms: self.served,
            deadline_ms: self.deadline,
            approval_deadline_ms: self.approval_deadline,
            document_name: self.document.file_name().unwrap_or_default().to_string_lossy().into_owned(),
            document: read_bounded_file(&self.document, MAX_DOCUMENT_BYTES).context("invalid --document")?,
            targets,
            column: self.column,
            exclude_invalid_rows: self.exclude_invalid_rows,
            accept_ambiguities: self.accept_ambiguities,
            allow_unregistered: self.allow_unregistered,
            is_urgent: self.terms.urgent,
            court_account: self.terms.court_account,
            repeats: self.repeats,
            period: self
                .first_day
                .zip(self.last_day)
                .map(|(first, last)| Period::from_days(&first, &last))
                .transpose()?,
            recipient_banks: self.recipients.into_iter().collect(),
            court_key: self.court_key.map(|key| key.parse()).transpose().context("invalid --court-key")?,
        })
    }
}

/// Prints the preview of `request`, and stores it as a draft unless the preview has objections.
pub async fn submit_request(
    client: &ConsoleClient,
    request: OrderRequest,
    is_dry_run: bool,
    output: Output,
) -> Result<()> {
    let progress = output.start_progress("Checking the targets", None);
    let preview = client.preview_order(&request).await?;
    let refusal = find_refusal(&request, &preview);
    let result = if refusal.is_none() && !is_dry_run { Some(client.propose_order(&request).await) } else { None };
    progress.finish_and_clear();
    if let (Some(Err(_)), Some(repetition)) = (&result, &preview.repetition) {
        output.print_notice(format_repetition(repetition));
    }
    let order = result.transpose()?;

    let mut text = format_preview(&preview);
    if let Some(summary) = &preview.rows {
        text += &format_summary(summary, &client.get_profile().await?.currency);
    } else if is_dry_run {
        text.extend(preview.first_targets.iter().map(|row| format!("Valid {}: {}\n", row.location, row.target)));
    }
    if let Some(repetition) = &preview.repetition {
        text += &format_repetition(repetition);
    } else if let Some(order) = &order {
        text += &format!(
            "Stored a draft. A checker sends it to the other banks with:\n  septet order approve {}",
            order.order_id
        );
    }
    output.print(&serde_json::json!({ "order": order, "preview": preview }), text)?;
    refusal.map_or(Ok(()), |message| Err(ErrorCode::InvalidTargets.with_message(message).into()))
}

fn format_repetition(Repetition { order, last_order_id, .. }: &Repetition) -> String {
    let OrderRecord { order_id, proposer, status, .. } = order;
    let mut text =
        format!("Nothing is stored: bank {proposer} has entered this as order {order_id}, whose status is {status}.");
    if *status == OrderStatus::Draft {
        text += &format!(" A checker sends it to the other banks with:\n  septet order approve {order_id}");
    } else if order.batch_key.is_none() && order.kind != OrderKind::Unfreeze {
        text += &format!("\nOnly if the court wants it to be executed once more, add --repeats {last_order_id}");
    }
    text
}

/// Returns why the console would not store `request`.
fn find_refusal(request: &OrderRequest, preview: &OrderPreview) -> Option<&'static str> {
    if preview.target_count == 0 {
        Some("the list has no valid target")
    } else if !preview.invalid_rows.is_empty() && !request.exclude_invalid_rows {
        Some("nothing was proposed; correct the invalid rows, or pass --exclude-invalid-rows")
    } else if preview.ambiguities.is_empty() || request.accept_ambiguities {
        None
    } else if request.kind == OrderKind::Freeze {
        Some(
            "nothing was proposed, because the list is ambiguous; a freeze cannot be limited to an amount, which \
             needs `order propose hold`; pass \
             --accept-ambiguities only if the court orders the whole balance of each valid account to be frozen",
        )
    } else {
        Some(
            "nothing was proposed, because the list is ambiguous; pass --accept-ambiguities if its targets are correct",
        )
    }
}

fn format_preview(preview: &OrderPreview) -> String {
    let mut text = format!("Valid targets: {} (list hash {})\n", preview.target_count, preview.targets_hash);
    if preview.unregistered_count > 0 {
        text += &format!("Unregistered accounts: {}\n", preview.unregistered_count);
    }
    for (label, rows) in [
        ("Skipped", &preview.skipped_rows),
        ("Duplicate", &preview.duplicate_rows),
        ("Invalid", &preview.invalid_rows),
        ("Ambiguous", &preview.ambiguities),
    ] {
        text.extend(
            rows.iter().map(|RowReport { location, text, cause }| format!("{label} {location} {text:?}: {cause}\n")),
        );
    }
    if preview.overlaps.total_count > 0 {
        text += &format!("Overlapping orders: {}\n", preview.overlaps.total_count);
    }
    for Overlap { order, shared_target_count, has_same_document } in &preview.overlaps.items {
        let note = if *has_same_document { ", same document" } else { "" };
        text += &format!(
            "  {} {} {}, shared targets: {shared_target_count}{note}\n",
            order.order_id, order.kind, order.status
        );
    }
    text
}
