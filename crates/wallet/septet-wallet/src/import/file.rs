//! Converts the wallet file of an earlier version, without the network.

use super::{create_inputs, read_importer, write_importer};
use crate::profile::Seed;
use crate::records::{Partition, Records, Write};
use crate::state::DriverState;
use crate::{Profile, Result, WalletError};
use septet_account::{Account, Keys, Settings};
use septet_crypto::DecodeError;
use septet_first_circuit::{Importer, WalletFile};

/// Returns the seed in the `plaintext` of a file with `version`, and the records that replace the rest of that file.
pub(crate) fn decode_earlier_file(version: u8, plaintext: &[u8]) -> Result<(Seed, Vec<Write>), DecodeError> {
    let file = WalletFile::decode(version, plaintext)?;
    let state =
        DriverState { is_frozen: file.is_frozen, synced_time_ms: file.synced_time_ms, ..DriverState::default() };
    let mut writes = vec![state.to_write(), write_importer(&file.importer)];
    let write_key = |key| (Partition::REPORTED_ENTRIES, septet_crypto::encode(key), Some(Vec::new()));
    writes.extend(file.reported_entries.iter().map(write_key));
    let WalletFile { seed_phrase, seed, ledger_id, home_bank, .. } = &file;
    let seed = Seed { phrase: seed_phrase.to_string(), bytes: **seed, ledger_id: *ledger_id, home_bank: *home_bank };
    Ok((seed, writes))
}

/// Returns `records`. If they have a wallet file that no sync has imported, it returns that file's balance and history
/// instead, in memory.
pub(crate) fn preview_records(profile: &Profile, records: Records) -> Result<Records> {
    let state = DriverState::read(&records)?;
    let importer = if state.escrow_key.is_none() { read_importer(&records, profile.get_genesis())? } else { None };
    let Some(importer) = importer.filter(Importer::has_file_state) else { return Ok(records) };
    let result = importer.preview_result(&profile.keys, profile.get_genesis());
    let state =
        DriverState { escrow_key: Some(result.ledger.escrow_key), is_complete: !importer.is_restoring(), ..state };
    let account = Account::load(Keys::clone(&profile.keys), result.ledger, Settings::default(), [[0u8; 0]; 0])?;
    let (mut preview, mut writes) = (Records::default(), vec![state.to_write()]);
    let step = account.handle_inputs(create_inputs(result, false).collect(), 0, rand::random(), &preview)?;
    step.save(|changes, _| {
        writes.extend(changes.iter().map(|change| (change.table.into(), change.key.clone(), change.value.clone())));
        Ok::<_, WalletError>(())
    })?;
    preview.write_records(writes)?;
    Ok(preview)
}
