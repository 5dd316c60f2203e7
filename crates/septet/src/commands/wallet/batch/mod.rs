//! `septet wallet pay --batch`.

mod ambiguity;
mod payroll;
mod readings;
#[cfg(test)]
mod tests;

use self::payroll::Payroll;
use super::report::{BalanceReport, HistoryRow};
use super::{Context, create_input_error, pay, receipt};
use crate::output::CodedError;
use anyhow::Result;
use septet_table::{RowLocation, Table};
use septet_wallet::{BatchError, BatchReport, HistoryEntry, Options, WalletError};
use serde_json::json;
use std::path::Path;

/// Adds the row and `summary` to `error`. If the batch `is_partly_paid`, no code may mean that nothing was started.
fn describe_error(
    BatchError { row_index, error }: BatchError,
    locations: &[RowLocation],
    summary: String,
    is_partly_paid: bool,
) -> anyhow::Error {
    let description = match (row_index.map(|index| &locations[index]), &error) {
        (Some(location), WalletError::IdConflict) => {
            format!("{summary}; {location} differs from what this batch paid (a new batch needs a new --id)")
        }
        (Some(location), _) => format!("{summary}; {location}"),
        (None, _) => summary,
    };
    if is_partly_paid && !error.is_pending() {
        let message = format!("{description}: {error}. Repeat the batch with the same --id to pay the other rows");
        return CodedError { code: "partly_paid".to_owned(), message }.into();
    }
    anyhow::Error::new(error).context(description)
}

pub(super) async fn pay_file(
    context: &Context,
    path: &Path,
    batch_name: &str,
    expected_total: Option<&str>,
    receipt_directory: Option<&Path>,
    confirms_new_payments: bool,
) -> Result<()> {
    let table = Table::read_file(path)?;
    let wallet = &context.open_wallet(Options::for_batch())?;
    let currency = &wallet.get_genesis().currency;
    let payroll = Payroll::read(&table, currency).map_err(create_input_error)?;
    payroll.check_total(expected_total, currency).map_err(create_input_error)?;
    let Payroll { instructions, locations, skipped_rows, .. } = payroll;

    let progress = context.show_progress(wallet, "Paying");
    let BatchReport { rows, is_checked, error } =
        wallet.pay_batch(batch_name, instructions, confirms_new_payments).await;
    drop(progress);
    let payments: Vec<_> = rows.iter().flatten().collect();
    let new_payments: Vec<_> = payments.iter().copied().filter(|paid| !paid.was_already_paid).collect();
    let summary = match payments.len() {
        paid_count if is_checked => format!("{paid_count} of {} rows are paid", rows.len()),
        0 => "this command has started no row".to_owned(),
        paid_count => format!("at least {paid_count} of {} rows are paid", rows.len()),
    };
    if let Some(error) = error {
        // The repeated command writes any receipt that fails here.
        // Those of earlier payments need the banks, which a pending payment has not reached.
        let selected = if error.error.is_pending() { &new_payments } else { &payments };
        receipt::write_receipts(context, wallet, receipt_directory, selected).await.ok();
        pay::finish_payments(context, wallet, is_checked && new_payments.len() < payments.len()).await;
        wallet.close().ok();
        // `id_conflict` already says that an earlier run has paid.
        let is_partly_paid = !new_payments.is_empty() || !payments.is_empty() && error.error != WalletError::IdConflict;
        return Err(describe_error(error, &locations, summary, is_partly_paid));
    }
    let receipts = receipt::write_receipts(context, wallet, receipt_directory, &payments).await;
    receipts.map_err(|error| receipt::create_receipt_error(&summary, &error))?;

    let rows: Vec<_> = payments.iter().map(|paid| HistoryRow::from_sent(wallet, &paid.payment)).collect();
    let (paid_count, previous_count) = (new_payments.len(), payments.len() - new_payments.len());
    let balance = BalanceReport::new(wallet, wallet.get_status());
    let hint = if previous_count > 0 { " To pay those again, use a new --id and new requests." } else { "" };
    let lines: String = rows.iter().map(HistoryRow::to_string).collect();
    let notices: String = skipped_rows.iter().map(|row| format!("Skipped {row}\n")).collect();
    let text =
        format!("{lines}{notices}Rows paid now: {paid_count}. Rows paid earlier: {previous_count}.{hint}\n{balance}");
    let skipped_rows: Vec<_> = (skipped_rows.iter())
        .map(|row| json!({ "location": row.location.to_string(), "text": row.text, "cause": row.cause }))
        .collect();
    let value = json!({
        "paid_count": paid_count,
        "already_paid_count": previous_count,
        "payments": rows,
        "skipped_rows": skipped_rows,
        "balance": balance,
        "required_receipts": [],
    });
    context.output.print(&value, text)?;
    let entries: Vec<_> = payments.iter().map(|paid| HistoryEntry::Sent(paid.payment.clone())).collect();
    wallet.mark_entries_reported(&entries).await?;
    pay::finish_payments(context, wallet, new_payments.len() < payments.len()).await;
    Ok(wallet.close()?)
}
