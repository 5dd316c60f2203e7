//! `septet wallet pay --batch`.

mod amount;
mod payroll;
#[cfg(test)]
mod tests;

use self::payroll::Payroll;
use super::report::{BalanceReport, HistoryRow};
use super::{Context, create_input_error, receipt};
use anyhow::Result;
use septet_table::Table;
use septet_wallet::WalletError;
use serde_json::json;
use std::path::Path;

pub(super) async fn pay_file(
    context: &Context,
    path: &Path,
    batch_name: &str,
    receipt_directory: Option<&Path>,
) -> Result<()> {
    let table = Table::read_file(path)?;
    let mut wallet = context.open_wallet()?;
    let Payroll { instructions, locations, skipped_rows } =
        Payroll::read(&table, &wallet.get_genesis().currency, batch_name).map_err(create_input_error)?;

    wallet.set_receipt_delivery(receipt_directory.is_some());
    let progress = context.show_progress(&mut wallet, "Paying");
    let result = wallet.pay_batch(&instructions).await;
    drop(progress);
    let ids: Vec<_> = wallet.resolve_ids(&instructions).iter().map(|instruction| instruction.transfer().id).collect();
    let entries: Vec<_> = ids.iter().filter_map(|id| wallet.find_payment(id)).cloned().collect();
    let paid_count = result.map_err(|error| {
        let description = match error {
            WalletError::IdConflict { index } => {
                format!("{} differs from what this batch paid (a new batch needs a new --id)", locations[index])
            }
            WalletError::ExpiredRequest { index } | WalletError::RequestRequired { index } => {
                locations[index].to_string()
            }
            _ => format!("{} of {} rows are paid", entries.len(), ids.len()),
        };
        anyhow::Error::new(error).context(description)
    })?;
    if let Some(directory) = receipt_directory {
        let references: Vec<_> = entries.iter().map(|entry| entry.reference).collect();
        receipt::write_receipts(context, &mut wallet, directory, &references).await?;
    }

    let rows: Vec<_> = entries.iter().map(|entry| HistoryRow::new(&wallet, entry)).collect();
    let (previous_count, balance) = (rows.len() - paid_count, BalanceReport::new(&wallet));
    let hint = if previous_count > 0 { " To pay those again, use a new --id and new requests." } else { "" };
    let lines: String = rows.iter().map(HistoryRow::to_string).collect();
    let notices: String = skipped_rows.iter().map(|row| format!("Skipped {row}\n")).collect();
    let text =
        format!("{lines}{notices}Rows paid now: {paid_count}. Rows paid earlier: {previous_count}.{hint}\n{balance}");
    let skipped_rows: Vec<_> = (skipped_rows.iter())
        .map(|row| json!({ "location": row.location.to_string(), "text": row.text, "cause": row.cause }))
        .collect();
    context.output.print(&json!({ "paid_count": paid_count, "already_paid_count": previous_count, "payments": rows, "skipped_rows": skipped_rows, "balance": balance }), text)
}
