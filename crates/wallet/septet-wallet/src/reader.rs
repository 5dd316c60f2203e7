//! Reads a wallet without its lock and without the network.

use crate::directory::{Directory, NETWORK_FILE_NAME};
use crate::records::{Records, Write};
use crate::state::DriverState;
use crate::{Profile, Result, Status, WalletError, import};
use anyhow::Context as _;
use septet_account::{Event, HistoryEntry, Input, Settings, Table};
use septet_config::files;
use std::{convert::Infallible, ops::Deref, path::Path, sync::Arc};

/// A wallet as of its last saved step, even while another process uses it.
pub struct WalletReader {
    profile: Profile,
    directory: Directory,
    /// The content of the wallet file, if an earlier version has written it.
    file_records: Option<Vec<Write>>,
}

impl Deref for WalletReader {
    type Target = Profile;

    fn deref(&self) -> &Profile {
        &self.profile
    }
}

pub(crate) fn list_history(records: &Records) -> Result<Vec<HistoryEntry>> {
    let values = records.list_records(Table::History)?;
    let entries = values.iter().map(|(_, bytes)| HistoryEntry::from_bytes(bytes));
    Ok(entries.collect::<Result<_, _>>().context("cannot decode the wallet's history")?)
}

impl WalletReader {
    /// Decrypts the seed of the wallet in `directory`.
    pub fn open(directory: &Path, passphrase: &str) -> Result<Self> {
        let directory = Directory::find(directory)?;
        let (seed, file_records) = directory.read_seed(passphrase)?;
        let network_file = Arc::new(files::read_json(&directory.path.join(NETWORK_FILE_NAME))?);
        Ok(Self { profile: Profile::new(seed, network_file)?, directory, file_records })
    }

    fn open_records(&self) -> Result<Records> {
        let mut records = Records::default();
        match &self.file_records {
            Some(writes) => records.write_records(writes.clone())?,
            None => records = self.directory.open_reader(&self.profile)?,
        }
        import::preview_records(&self.profile, records)
    }

    /// Returns whether the wallet has seen its registration.
    pub fn is_registered(&self) -> Result<bool> {
        let records = self.open_records()?;
        let account = DriverState::read(&records)?.load_account(&self.profile, Settings::default(), &records)?;
        Ok(account.is_some_and(|account| account.is_started()))
    }

    /// Returns the balance.
    pub fn read_status(&self) -> Result<Status> {
        Ok(self.read_valid_records()?.1)
    }

    /// Returns the account's committed operations, oldest first.
    pub fn list_history(&self) -> Result<Vec<HistoryEntry>> {
        list_history(&self.read_valid_records()?.0)
    }

    /// Fails if the network file has a restart that the wallet has not applied, and that has lost some of its history.
    fn read_valid_records(&self) -> Result<(Records, Status)> {
        let records = self.open_records()?;
        let state = DriverState::read(&records)?;
        let account = state.load_account(&self.profile, Settings::default(), &records)?;
        let status = Status::new(&state, account.as_ref());
        let committees = self.profile.network_file.verify_committees().map_err(WalletError::from_invalid_input)?;
        let restarts = septet_wallet_network::list_restarts(&committees);
        if let Some(account) =
            account.filter(|account| restarts.iter().any(|restart| restart.number > account.get_restart_count()))
        {
            let inputs = restarts.into_iter().map(Input::ApplyRestart).collect();
            let step = account.handle_inputs(inputs, 0, rand::random(), &records)?;
            let Ok((_, output)) = step.save(|_, _| Ok::<_, Infallible>(()));
            if output.events.iter().any(|event| matches!(event, Event::Lost(_))) {
                return Err(WalletError::LostBlocks);
            }
        }
        Ok((records, status))
    }
}
