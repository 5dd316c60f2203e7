//! `septet key status`.

use crate::output::Output;
use anyhow::Result;
use septet_config::BankDirectory;
use septet_crypto::BankId;
use septet_escrow::EncryptionKey;
use septet_evidence::fetch_month_keys;
use septet_ledger::{
    Role, compute_month, format_month,
    view::{CertifiedMonthKeys, KeyState},
};
use septet_process::BankConnection;
use serde_json::{Value, json};
use std::fmt::Write;

/// Asks the bank's validator, and verifies the answer.
pub fn read_keys(directory: &BankDirectory) -> Result<CertifiedMonthKeys> {
    let fetch = async |connection: BankConnection| fetch_month_keys(&connection.validator, &directory.committees).await;
    BankConnection::run(directory, Role::Custodian, fetch)
}

/// Lists the public halves of the decryption keys that `bank` needs, each with its purpose as a code and in words.
pub fn list_required_keys(
    state: &KeyState,
    bank: BankId,
) -> impl Iterator<Item = (&'static str, &'static str, EncryptionKey)> {
    let (current, open) = (state.get_current(), state.open.as_ref().map(|open| &open.generation));
    let epochs = [
        ("current_epoch", "the current epoch", current.map(|current| &current.context.encryption_keys)),
        ("open_epoch", "the open epoch", open.map(|open| &open.get_context().encryption_keys)),
        ("next_resharing", "the next resharing", Some(&state.encryption_keys)),
    ];
    epochs
        .into_iter()
        .filter_map(move |(purpose, description, keys)| Some((purpose, description, keys?[bank.to_index()])))
}

pub fn print_status(directory: &BankDirectory, output: Output) -> Result<()> {
    let certified = read_keys(directory)?;
    let state = &certified.epochs.key_state;
    let (current, open) = (state.get_current(), state.open.as_ref().map(|open| &open.generation));
    let files = directory.secrets.list_decryption_keys()?;
    let mut text = describe_epochs(state)?;
    let month_keys = describe_month_keys(&certified, &mut text)?;
    let mut required_keys = Vec::new();
    for (purpose, description, key) in list_required_keys(state, directory.get_bank()) {
        let path = files.iter().find(|file| file.key.get_encryption_key() == key).map(|file| &file.path);
        let location = path.map_or("MISSING; run `septet key restore`".into(), |path| path.display().to_string());
        writeln!(text, "Decryption key of {description}: {location}")?;
        required_keys.push(json!({ "purpose": purpose, "path": path }));
    }
    // A key that awaits a resharing is unused too, so the backups of the key before it are still needed.
    let current_key = current.map(|current| current.context.encryption_keys[directory.get_bank().to_index()]);
    let unused_files = files.iter().filter(|file| current_key.is_some_and(|key| key != file.key.get_encryption_key()));
    let unused_paths = Vec::from_iter(unused_files.map(|file| &file.path));
    for path in &unused_paths {
        writeln!(text, "Decryption key that is not in use: {}", path.display())?;
    }
    if open.is_none() && current_key.is_some_and(|key| key != state.encryption_keys[directory.get_bank().to_index()]) {
        writeln!(text, "This bank's key replacement needs a further resharing. Keep the earlier backups until then.")?;
    }
    let value = json!({
        "key_set": current.map(|current| &current.key_set),
        "open_epoch": open.map(|open| json!({ "epoch": open.get_context().epoch, "dealers": open.get_dealers() })),
        "bad_dealers": state.bad_dealers,
        "month_keys": month_keys,
        "decryption_keys": required_keys,
        "unused_decryption_keys": unused_paths,
    });
    output.print(&value, text)
}

fn describe_epochs(state: &KeyState) -> Result<String> {
    let mut text = match state.get_current() {
        Some(current) => {
            format!("Escrow key {:.32}, key epoch {}\n", current.key_set.public_key, current.key_set.epoch)
        }
        None => "Key generation is not complete.\n".into(),
    };
    if let Some(open) = &state.open {
        let dealers = Vec::from_iter(open.generation.get_dealers().into_iter().map(|bank| bank.get()));
        writeln!(
            text,
            "Epoch {} needs five dealings, and has those of banks {dealers:?}.",
            open.generation.get_context().epoch
        )?;
    }
    for dealer in &state.bad_dealers {
        writeln!(text, "Bank {} signed an invalid dealing in epoch {}.", dealer.bank, dealer.epoch)?;
    }
    Ok(text)
}

/// Appends the state of the monthly keys to `text`, and returns it as JSON.
fn describe_month_keys(
    CertifiedMonthKeys { month_keys, epochs }: &CertifiedMonthKeys,
    text: &mut String,
) -> Result<Value> {
    let (checkpoint, schedule) = (&epochs.status.certified_checkpoint.checkpoint, &month_keys.schedule);
    let months = Vec::from_iter(schedule.get_months().iter().map(|scheduled| format_month(scheduled.month)));
    let month_in_use = schedule.find_month_key(checkpoint.anchor.time_ms).map(|(month, _)| format_month(month));
    let remaining_count = schedule.count_remaining_keys(checkpoint.time_ms);
    let reshare_count = month_keys.count_keys_to_reshare(&epochs.key_state);
    let open = month_keys.find_open_sharing(&epochs.key_state, checkpoint.time_ms);
    let open = open
        .filter(|_| epochs.month_keys_hash.is_some())
        .map(|(month, open)| (format_month(month), open.generation.get_dealers()));
    match (months.first(), months.last()) {
        (Some(first), Some(last)) => writeln!(text, "Monthly keys: {}, from {first} to {last}", months.len())?,
        _ => writeln!(text, "There is no monthly key. Custodians generate them from rule version 4.")?,
    }
    if let Some(month) = month_in_use.as_ref().filter(|_| remaining_count == 0) {
        let current_month = format_month(compute_month(checkpoint.time_ms));
        writeln!(text, "The key of {current_month} is LATE, so operations still use that of {month}.")?;
    }
    if reshare_count > 0 {
        writeln!(text, "Monthly keys that the open epoch must reshare before the escrow key: {reshare_count}")?;
    }
    if let Some((month, dealers)) = &open {
        let dealers = Vec::from_iter(dealers.iter().map(|bank| bank.get()));
        writeln!(text, "The key of {month} needs five dealings, and has those of banks {dealers:?}.")?;
    }
    Ok(json!({
        "months": months,
        "month_in_use": month_in_use,
        "remaining_count": remaining_count,
        "reshare_count": reshare_count,
        "open_month": open.map(|(month, dealers)| json!({ "month": month, "dealers": dealers })),
    }))
}
