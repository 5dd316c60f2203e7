//! `septet key status`.

use crate::output::Output;
use anyhow::Result;
use septet_config::BankDirectory;
use septet_crypto::BankId;
use septet_escrow::EncryptionKey;
use septet_evidence::fetch_key_state;
use septet_ledger::{Role, view::KeyState};
use septet_process::BankConnection;
use serde_json::json;
use std::fmt::Write;

/// Asks the bank's validator, and verifies the answer.
pub fn read_key_state(directory: &BankDirectory) -> Result<KeyState> {
    let fetch = async |connection: BankConnection| fetch_key_state(&connection.validator, &directory.committees).await;
    Ok(BankConnection::run(directory, Role::Custodian, fetch)?.key_state)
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
    let state = read_key_state(directory)?;
    let (current, open) = (state.get_current(), state.open.as_ref().map(|open| &open.generation));
    let files = directory.secrets.list_decryption_keys()?;
    let mut text = describe_epochs(&state)?;
    let mut required_keys = Vec::new();
    let mut unused_paths: Vec<_> = files.iter().map(|file| &file.path).collect();
    for (purpose, description, key) in list_required_keys(&state, directory.get_bank()) {
        let path = files.iter().find(|file| file.key.get_encryption_key() == key).map(|file| &file.path);
        let location = path.map_or("MISSING; run `septet key restore`".into(), |path| path.display().to_string());
        writeln!(text, "Decryption key of {description}: {location}")?;
        required_keys.push(json!({ "purpose": purpose, "path": path }));
        unused_paths.retain(|&other| Some(other) != path);
    }
    for path in &unused_paths {
        writeln!(text, "Decryption key that is not in use: {}", path.display())?;
    }
    let value = json!({
        "key_set": current.map(|current| &current.key_set),
        "open_epoch": open.map(|open| json!({ "epoch": open.get_context().epoch, "dealers": open.get_dealers() })),
        "bad_dealers": state.bad_dealers,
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
