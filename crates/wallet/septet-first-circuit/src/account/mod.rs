//! A wallet's keys and knowledge, without any network access.

mod assembly;
mod discovery;
mod ids;
mod lost_blocks;
#[cfg(test)]
mod tests;

pub use assembly::Prover;
pub(crate) use assembly::{PaymentContext, UnprovedPayment};
pub(crate) use discovery::{REQUEST_GAP_LIMIT, compute_watch_deadline};

use crate::keys::FirstCircuitKeys;
use crate::planner::SpendableNote;
use crate::state::{Identity, Paths, State};
use crate::{Destination, Event, HistoryEntry, Instruction, PaymentId, Result, Transfer, WalletError, storage};
use septet_account::Keys;
use septet_crypto::{AccountKey, Address, BankId, EscrowKeystream, FieldElement, Nullifier};
use septet_ledger::{Genesis, NetworkFile, PaymentReference, ReturnClaim, WithdrawalClaim};
use septet_wallet_network::is_outdated;
use std::{path::Path, sync::Arc};

pub(crate) const NETWORK_FILE_NAME: &str = "network.json";

/// Amounts in minor units.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Balance {
    /// What the wallet can spend.
    pub available: u128,
    /// What it has sent without a certificate yet. The amount either commits or becomes available again.
    pub pending: u128,
}

/// A wallet as of its last sync or payment.
pub struct Account {
    pub(crate) network: Arc<NetworkFile>,
    pub(crate) identity: Identity,
    pub(crate) keys: Keys,
    pub(crate) state: State,
    restore_count: u64,
    /// In a batch, whether the user has confirmed that it repeats no payment of version 0.1.0.
    pub(crate) is_batch_confirmed: Option<bool>,
}

impl Account {
    pub(crate) fn new(network: NetworkFile, (identity, state): (Identity, State)) -> Result<Self> {
        let (actual, expected) = (network.genesis.get_ledger_id(), identity.ledger_id);
        if actual != expected {
            return Err(WalletError::InvalidInput(format!(
                "{NETWORK_FILE_NAME} is of ledger {actual}, expected {expected}"
            )));
        }
        let mut account = Self {
            network: Arc::new(network),
            keys: Keys::derive(&identity.seed, identity.home_bank),
            identity,
            state,
            restore_count: 0,
            is_batch_confirmed: None,
        };
        account.compare_with_restarts().map(|()| account)
    }

    /// Reads the wallet in `directory`, even while another process uses it.
    pub fn read(directory: &Path, passphrase: &str) -> Result<Self> {
        let content = storage::read_content(directory, passphrase)?;
        Self::new(septet_config::files::read_json(&directory.join(NETWORK_FILE_NAME))?, content)
    }

    /// Returns the ledger's genesis.
    pub fn get_genesis(&self) -> &Genesis {
        &self.network.genesis
    }

    /// Returns the home bank's name in the newest committee of the network file.
    pub fn find_home_bank_name(&self) -> Result<String> {
        let committees = self.network.verify_committees().map_err(WalletError::from_invalid_input)?;
        Ok(committees.get_newest().get_bank(self.get_home_bank()).name.clone())
    }

    /// Returns the words from which anyone can restore and spend the account.
    pub fn expose_seed_phrase(&self) -> &str {
        &self.identity.seed_phrase
    }

    /// Returns the bank that registers the account.
    pub fn get_home_bank(&self) -> BankId {
        self.identity.home_bank
    }

    /// Returns the value that the home bank needs for registration.
    pub fn get_account_key(&self) -> AccountKey {
        self.keys.get_spending_key().derive_account_key()
    }

    /// Returns the account's permanent address.
    pub fn get_address(&self) -> Address {
        self.keys.get_address()
    }

    /// Returns whether the wallet has seen its registration.
    pub fn is_registered(&self) -> bool {
        self.state.notes.values().any(|note| note.is_registered)
    }

    /// Returns whether the account was frozen at the last sync or payment.
    pub fn is_frozen(&self) -> bool {
        self.state.freeze_view.as_ref().is_some_and(|view| view.gap.is_none())
    }

    /// Returns the number of unspent notes.
    pub fn get_note_count(&self) -> usize {
        self.state.notes.len()
    }

    /// Returns the balance.
    pub fn get_balance(&self) -> Balance {
        let total: u128 = self.state.notes.values().map(|note| note.amount).sum();
        let transfers = self.state.pending.iter().map(|pending| &pending.instruction.transfer);
        let outgoing: u128 = transfers.filter(|transfer| transfer.is_outgoing()).map(|transfer| transfer.amount).sum();
        let discarded: u128 = self.list_discarded_transfers().map(|transfer| transfer.amount).sum();
        let pending: u128 = self.list_pending().map(|transfer| transfer.amount).sum();
        Balance { available: (total - outgoing).saturating_sub(discarded), pending: pending + discarded }
    }

    /// Returns the ledger time of the last sync, in Unix milliseconds. The balance may lack what has arrived since.
    pub fn get_synced_time_ms(&self) -> Option<u64> {
        self.state.synced_time_ms
    }

    /// Returns whether the last sync reached a checkpoint that is at most 30 seconds old by the local clock.
    pub fn is_current(&self) -> bool {
        !self.is_restoring() && self.state.synced_time_ms.is_some_and(|time_ms| !is_outdated(time_ms))
    }

    /// Returns whether a restore or a full sync has yet to finish. Until then the balance can be too high or too low.
    pub fn is_restoring(&self) -> bool {
        self.state.is_restoring || self.has_lost_blocks()
    }

    /// Returns how many restores have started since the wallet was opened. Each trace of another copy starts one.
    pub fn get_restore_count(&self) -> u64 {
        self.restore_count
    }

    /// Returns the number of outputs that the restore did not scan. Unless it is zero, the balance can lack a payment
    /// to the bare address that no earlier copy of the wallet had recorded.
    pub fn count_unrestored_outputs(&self) -> u64 {
        self.state.restored_note_count.min(self.state.synced_note_count).saturating_sub(self.state.scanned_note_count)
    }

    /// Returns the number of outputs among which the balance can lack a payment to the bare address.
    pub fn count_unscanned_outputs(&self) -> u64 {
        self.state.synced_note_count.saturating_sub(self.state.scanned_note_count)
    }

    /// Returns the part of the balance that a restore finds only by a scan, until
    /// [`Wallet::record_untagged_notes`](crate::Wallet::record_untagged_notes) succeeds.
    pub fn get_unrecorded_amount(&self) -> u128 {
        // A recovery from lost blocks keeps the positions until it has found their notes again.
        let notes = self.state.unrecorded_positions.iter().filter_map(|position| self.state.notes.get(position));
        notes.map(|note| note.amount).sum()
    }

    /// Returns the outgoing payments that have no certificate yet.
    pub fn list_pending(&self) -> impl Iterator<Item = &Transfer> {
        self.list_pending_instructions().map(Instruction::transfer)
    }

    /// Returns the instructions of [`Self::list_pending`].
    pub fn list_pending_instructions(&self) -> impl Iterator<Item = &Instruction> {
        let uncommitted = self.state.pending.iter().filter(|pending| !pending.is_committed);
        uncommitted.map(|pending| &pending.instruction).filter(|instruction| instruction.transfer.is_outgoing())
    }

    /// Returns the account's committed operations, oldest first, without merges and splits.
    pub fn list_history(&self) -> impl DoubleEndedIterator<Item = &HistoryEntry> + ExactSizeIterator {
        self.state.history.values()
    }

    /// Returns what the paying bank needs to pay out `entry`, if it is a withdrawal.
    pub fn get_withdrawal_claim(&self, entry: &HistoryEntry) -> Option<WithdrawalClaim> {
        let Event::Sent(Transfer { id, destination: Destination::Withdrawal { beneficiary, .. }, .. }) = &entry.event
        else {
            return None;
        };
        let blinding = self.keys.derive_beneficiary_blinding(&self.state.sent.get(id)?.salt);
        Some(WithdrawalClaim { reference: entry.reference, beneficiary: beneficiary.to_string(), blinding })
    }

    /// Returns what the paying bank needs to return the withdrawal `reference` to this account.
    pub fn create_return_claim(&self, reference: PaymentReference) -> Result<ReturnClaim> {
        let entry = self.state.history.get(&(reference.sequence, false)).filter(|entry| entry.reference == reference);
        let Some(Event::Sent(Transfer { id, destination: Destination::Withdrawal { .. }, .. })) =
            entry.map(|entry| &entry.event)
        else {
            return Err(WalletError::InvalidInput(format!("{reference} is not a withdrawal of this wallet")));
        };
        let escrow_key = self.state.parameters.as_ref().and_then(|parameters| parameters.escrow_key);
        let (Some(sent), Some(escrow_key)) = (self.state.sent.get(id), escrow_key) else {
            return Err(WalletError::Unavailable(format!("the wallet must sync before it can prove {reference}")));
        };
        let shared_point = self.keys.derive_escrow_randomness(&sent.salt).derive_shared_point(&escrow_key);
        let blinding = EscrowKeystream::derive(&shared_point.to_affine()).get_output_blinding();
        Ok(ReturnClaim { reference, account_id: self.keys.get_address().account_id, blinding })
    }

    /// Returns the committed or pending transfer with `id`.
    pub(crate) fn find_transfer(&self, id: &PaymentId) -> Option<&Transfer> {
        match self.find_payment(id) {
            Some(HistoryEntry { event: Event::Sent(transfer), .. }) => Some(transfer),
            _ => self.list_pending().find(|transfer| transfer.id == *id),
        }
    }

    /// Returns the latest ledger time that the wallet has recorded.
    pub(crate) fn get_ledger_time_ms(&self) -> u64 {
        let history_time_ms = self.list_history().next_back().map(|entry| entry.time_ms);
        self.state.synced_time_ms.max(history_time_ms).unwrap_or_default()
    }

    fn derive_nullifier(&self, position: u64) -> Nullifier {
        self.keys.get_spending_key().derive_nullifier(&self.state.notes[&position].commit(), position)
    }

    /// Returns whether the note at `position` is the registration or a deposit.
    pub(crate) fn is_public_note(&self, position: u64) -> bool {
        self.state.notes[&position].blinding == FieldElement::ZERO
    }

    /// Returns the positions of the unspent notes whose paths are incomplete.
    pub(crate) fn list_notes_without_path(&self) -> impl Iterator<Item = u64> {
        let Paths { tree, note_count } = &self.state.paths;
        self.state.notes.keys().copied().filter(|&position| !tree.has_path(position, *note_count))
    }

    /// Discards the nodes that no unspent note needs.
    pub(crate) fn prune_paths(&mut self) {
        let positions: Vec<_> = self.state.notes.keys().copied().collect();
        self.state.paths.tree = self.state.paths.tree.extract_paths(&positions, self.state.paths.note_count);
    }

    /// Returns the position of a note that can be input 0 of a new payment.
    pub(crate) fn find_flagged_note(&self) -> Result<u64> {
        let note = self.list_spendable_notes().into_iter().find(|note| note.is_registered);
        note.map(|note| note.position).ok_or(WalletError::NotRegistered(self.get_home_bank()))
    }

    /// Returns the notes that no pending payment spends.
    pub(crate) fn list_spendable_notes(&self) -> Vec<SpendableNote> {
        let notes = self.state.notes.iter();
        let notes =
            notes.filter(|(position, _)| !self.state.pending.iter().any(|pending| pending.has_input(**position)));
        notes
            .map(|(&position, note)| SpendableNote { position, amount: note.amount, is_registered: note.is_registered })
            .collect()
    }
}
