//! `septet wallet pay --batch`.

mod ambiguity;
mod amount;
mod payroll;
mod row_ids;
#[cfg(test)]
mod tests;

use self::payroll::Payroll;
use super::report::{BalanceReport, HistoryRow};
use super::{Context, create_input_error, receipt};
use crate::output::CodedError;
use anyhow::Result;
use septet_first_circuit::{Account, Event, Instruction, WalletError};
use septet_table::{RowLocation, Table};
use serde_json::json;
use std::path::Path;

/// Adds the row and `summary` to `error`. If the batch `is_partly_paid`, no code may mean that nothing was started.
fn describe_error(
    error: WalletError,
    locations: &[RowLocation],
    summary: String,
    is_partly_paid: bool,
) -> anyhow::Error {
    let description = match error {
        WalletError::IdConflict { index } => {
            format!("{summary}; {} differs from what this batch paid (a new batch needs a new --id)", locations[index])
        }
        WalletError::ExpiredRequest { index }
        | WalletError::RequestRequired { index }
        | WalletError::PossibleDuplicate { index, .. } => format!("{summary}; {}", locations[index]),
        _ => summary,
    };
    if is_partly_paid && (error.is_refusal() || matches!(error, WalletError::IdConflict { .. })) {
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
    let mut wallet = context.open_wallet()?;
    let currency = &wallet.get_genesis().currency;
    let payroll = Payroll::read(&table, currency, batch_name).map_err(create_input_error)?;
    payroll.check_total(expected_total, currency).map_err(create_input_error)?;
    let Payroll { instructions, locations, skipped_rows, .. } = payroll;

    wallet.set_batch_confirmation(confirms_new_payments);
    wallet.set_receipt_delivery(receipt_directory.is_some());
    let progress = context.show_progress(&mut wallet, "Paying");
    let generate_instructions = |account: &Account| {
        let mut instructions = instructions.clone();
        row_ids::match_paid_rows(account, &mut instructions, batch_name);
        instructions
    };
    let result = wallet.pay_generated_batch(&generate_instructions).await;
    let instructions = wallet.resolve_ids(&generate_instructions(&wallet));
    drop(progress);
    // A changed row has the id of a payment with other terms.
    let find_entry = |row: &Instruction| {
        wallet.find_payment(&row.transfer().id).filter(|entry| entry.event == Event::Sent(row.transfer().clone()))
    };
    let entries: Vec<_> = instructions.iter().filter_map(find_entry).cloned().collect();
    let summary = format!("{} of {} rows are paid", entries.len(), instructions.len());
    let paid_count = match result {
        Ok(paid_count) => paid_count,
        Err(error) => {
            let new_rows: Vec<_> =
                instructions.into_iter().filter(|row| wallet.is_newly_paid(&row.transfer().id)).collect();
            // The repeated command writes any receipt that fails here.
            receipt::write_receipts(context, &mut wallet, receipt_directory, &new_rows).await.ok();
            // `id_conflict` already says that an earlier run has paid.
            let is_partly_paid = !new_rows.is_empty() || error.is_refusal() && !entries.is_empty();
            return Err(describe_error(error, &locations, summary, is_partly_paid));
        }
    };
    let receipts = receipt::write_receipts(context, &mut wallet, receipt_directory, &instructions).await;
    let receipts = receipts.map_err(|error| receipt::create_receipt_error(&summary, &error))?;

    let rows: Vec<_> = entries.iter().map(|entry| HistoryRow::new(&wallet, entry)).collect();
    let (previous_count, balance) = (rows.len() - paid_count, BalanceReport::new(&wallet));
    let hint = if previous_count > 0 { " To pay those again, use a new --id and new requests." } else { "" };
    let lines: String = rows.iter().map(HistoryRow::to_string).collect();
    let notices: String = skipped_rows.iter().map(|row| format!("Skipped {row}\n")).collect();
    let text = format!(
        "{lines}{notices}{receipts}Rows paid now: {paid_count}. Rows paid earlier: {previous_count}.{hint}\n{balance}"
    );
    let skipped_rows: Vec<_> = (skipped_rows.iter())
        .map(|row| json!({ "location": row.location.to_string(), "text": row.text, "cause": row.cause }))
        .collect();
    context.output.print(&json!({ "paid_count": paid_count, "already_paid_count": previous_count, "payments": rows, "skipped_rows": skipped_rows, "balance": balance, "required_receipts": receipts }), text)?;
    Ok(wallet.clear_due_receipts()?)
}
