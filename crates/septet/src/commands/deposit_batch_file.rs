//! Reads the file of `septet customer deposit-batch`.

use std::path::Path;

use anyhow::{Context as _, Result};
use septet_console::{
    ErrorCode,
    model::{DepositBatch, DepositRequest},
    parse_account,
};
use serde::Deserialize;
use serde_json::Value;

const MAX_REPORTED_ROWS: usize = 20;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct UncheckedBatch {
    deposits: Vec<Value>,
}

/// Decodes UTF-8, or the UTF-16 with a byte order mark that Windows PowerShell writes.
fn decode_text(bytes: &[u8]) -> Option<String> {
    let read_unit = match bytes {
        [0xff, 0xfe, ..] => u16::from_le_bytes,
        [0xfe, 0xff, ..] => u16::from_be_bytes,
        _ => return String::from_utf8(bytes.to_vec()).ok(),
    };
    let (units, []) = bytes.as_chunks() else { return None };
    char::decode_utf16(units.iter().copied().map(read_unit)).collect::<Result<_, _>>().ok()
}

fn parse_deposit(mut deposit: Value) -> Result<DepositRequest, String> {
    if let Some(Value::String(account)) = deposit.get_mut("account_id") {
        *account = parse_account(account)?.to_string();
    }
    serde_json::from_value(deposit).map_err(|error| error.to_string())
}

fn parse_deposit_batch(bytes: &[u8]) -> Result<DepositBatch, String> {
    let text = decode_text(bytes).ok_or("its encoding is neither UTF-8 nor UTF-16")?;
    let batch: UncheckedBatch = serde_json::from_str(text.trim_start_matches('\u{feff}'))
        .map_err(|error| format!("it is not JSON such as {{\"deposits\": [...]}}: {error}"))?;
    let (mut deposits, mut causes) = (Vec::new(), Vec::new());
    for (number, deposit) in (1..).zip(batch.deposits) {
        match parse_deposit(deposit) {
            Ok(deposit) => deposits.push(deposit),
            Err(cause) => causes.push(format!("deposit {number}: {cause}")),
        }
    }
    let (invalid_count, count) = (causes.len(), causes.len() + deposits.len());
    if invalid_count > 0 {
        causes.truncate(MAX_REPORTED_ROWS);
        return Err(format!("{invalid_count} of {count} deposits are invalid: {}", causes.join("; ")));
    }
    Ok(DepositBatch { deposits })
}

pub(super) fn read_deposit_batch(path: &Path) -> Result<DepositBatch> {
    let bytes = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    parse_deposit_batch(&bytes).map_err(|cause| {
        ErrorCode::InvalidInput
            .with_message(format_args!("nothing of {} was credited, because {cause}", path.display()))
            .into()
    })
}
