//! What a wallet needs to receive many payments: requests in bulk, merges in parallel, and a monitor for new payments.

use super::{SyncOptions, Wallet};
use crate::account::{REQUEST_GAP_LIMIT, compute_watch_deadline};
use crate::planner::SpendableNote;
use crate::state::{Identity, Requests, State, Watch};
use crate::storage::Storage;
use crate::{
    Account, Destination, HistoryEntry, Instruction, Memo, PaymentRequest, RequestFingerprint, Result, WalletError,
};
use septet_crypto::Amount;
use septet_ledger::BlockPosition;
use std::cmp::Reverse;
use std::{ops::Range, time::Duration};
use zeroize::Zeroizing;

const MAX_PARALLEL_MERGES: usize = 32;

/// A request whose tag the wallet watches. Its holder may set the amount and the memo, and move the expiry earlier.
#[derive(Clone, Debug)]
pub struct ReservedRequest {
    /// The request's number in its wallet.
    pub index: u32,
    /// A note position that no payment of the request precedes.
    pub start_position: u64,
    /// The request, without an amount or a memo.
    pub request: PaymentRequest,
}

/// A history entry, with the fingerprint of the request that it pays if the payer gave one.
pub type FingerprintedEntry = (HistoryEntry, Option<RequestFingerprint>);

/// One payment to the wallet itself. A split leaves two flagged notes, so that the next round can have more merges.
#[derive(Debug, PartialEq, Eq)]
struct Merge {
    inputs: (u64, Option<u64>),
    is_split: bool,
}

/// Plans at least one and at most `max_count` parallel merges, unless no note is flagged. The largest notes go first.
fn plan_merges(mut notes: Vec<SpendableNote>, max_count: usize) -> Vec<Merge> {
    notes.sort_by_key(|note| Reverse(note.amount));
    let (flagged, unflagged): (Vec<_>, Vec<_>) = notes.into_iter().partition(|note| note.is_registered);
    let merge_count = flagged.len().min(unflagged.len()).min(max_count);
    let split_count = (unflagged.len() - merge_count).min(max_count).saturating_sub(flagged.len());
    let mut merges: Vec<_> = (0..merge_count)
        .map(|index| Merge {
            inputs: (flagged[index].position, Some(unflagged[index].position)),
            is_split: index < split_count,
        })
        .collect();
    if merges.is_empty() {
        let pairs = flagged.chunks(2).filter(|pair| pair.len() == flagged.len().min(2)).take(max_count);
        let to_inputs = |pair: &[SpendableNote]| (pair[0].position, pair.get(1).map(|note| note.position));
        merges.extend(pairs.map(|pair| Merge { inputs: to_inputs(pair), is_split: false }));
    }
    merges
}

impl Account {
    /// Returns the number of merges after which one note holds the whole balance.
    pub fn count_unmerged_notes(&self) -> usize {
        self.get_note_count().saturating_sub(1)
    }

    /// Returns how many received notes a payment of `amount` must merge, or `None` if the balance is too low.
    pub fn count_required_merges(&self, amount: u128) -> Option<usize> {
        let (flagged, mut unflagged): (Vec<_>, Vec<_>) =
            self.list_spendable_notes().into_iter().partition(|note| note.is_registered);
        unflagged.sort_by_key(|note| Reverse(note.amount));
        let mut total: u128 = flagged.iter().map(|note| note.amount).sum();
        let insufficient_notes = unflagged.iter().take_while(|note| {
            let is_needed = total < amount;
            total += u128::from(note.amount);
            is_needed
        });
        let count = insufficient_notes.count();
        (total >= amount).then_some(count)
    }

    /// Returns the number of request indexes whose payments a wallet restored from the seed would find.
    pub fn count_restorable_requests(&self) -> u32 {
        self.state.requests.recorded_count + REQUEST_GAP_LIMIT
    }

    /// Derives a key from the seed for a program's own files. Each `purpose` gives an unrelated key.
    pub fn derive_file_key(&self, purpose: &str) -> Zeroizing<[u8; 32]> {
        self.keys.derive_file_key(purpose)
    }

    /// Attaches the fingerprint to `entry`, if it is a received payment that has one.
    pub fn attach_fingerprint(&self, entry: &HistoryEntry) -> FingerprintedEntry {
        (entry.clone(), self.state.received_fingerprints.get(&entry.reference.sequence).copied())
    }

    /// Returns the number of request indexes that the ledger shows as issued, and that no other copy will issue.
    pub fn count_recorded_requests(&self) -> u32 {
        self.state.requests.recorded_count
    }

    fn advance_request_deadline(&mut self, index: u32, expiry_seconds: u64) {
        let deadline_ms = compute_watch_deadline(expiry_seconds * 1000, Duration::ZERO);
        self.state.requests.deadlines_ms.entry(index).and_modify(|old_ms| *old_ms = deadline_ms.min(*old_ms));
    }
}

impl Wallet {
    /// Reserves `count` requests that can be paid for `lifetime` after the last sync.
    ///
    /// Give one to a payer only when its index is below [`Account::count_recorded_requests`], and no restore has
    /// started since. Any later payment, such as one of [`Self::merge_notes`], raises that count above all of them.
    pub fn reserve_requests(&mut self, count: usize, lifetime: Duration) -> Result<Vec<ReservedRequest>> {
        let issued_count = self.state.requests.issued_count;
        self.reserve_indexes(issued_count..issued_count + count as u32, lifetime)
    }

    /// Frees the indexes that [`Self::reserve_requests`] returned before an interruption, so that it reserves them again
    /// instead of watching further ones. The caller must hold none of them.
    ///
    /// No copy of the wallet issues an index beyond [`Account::count_restorable_requests`]. It does nothing while a
    /// pending payment or a restore may raise that count.
    pub fn discard_unrecorded_reservations(&mut self) {
        let (first_index, state) = (self.count_restorable_requests(), &mut self.account.state);
        if state.is_restoring || !state.pending.is_empty() {
            return;
        }
        for index in first_index..state.requests.issued_count {
            state.requests.deadlines_ms.remove(&index);
            state.watches.remove(&Watch::Request(index));
        }
        state.requests.issued_count = state.requests.issued_count.min(first_index);
    }

    /// Reserves the indexes from `min_index` that a restore finds without a record, which a frozen account cannot make.
    /// It skips this copy's own requests. Another copy may have issued the others, with other nonces.
    pub fn reserve_unrecorded_requests(&mut self, min_index: u32, lifetime: Duration) -> Result<Vec<ReservedRequest>> {
        self.reserve_indexes(min_index.max(self.count_recorded_requests())..self.count_restorable_requests(), lifetime)
    }

    fn reserve_indexes(&mut self, indexes: Range<u32>, lifetime: Duration) -> Result<Vec<ReservedRequest>> {
        if self.state.is_restoring || lifetime > crate::MAX_REQUEST_LIFETIME {
            return Err(WalletError::from_invalid_input("the restore is incomplete, or the lifetime exceeds 90 days"));
        }
        let time_ms = self.get_ledger_time_ms();
        let indexes = Vec::from_iter(indexes.filter(|index| !self.state.issued_requests.contains_key(index)));
        let reserve_request = |index| ReservedRequest {
            index,
            start_position: self.account.state.synced_note_count,
            request: self.account.issue_request(index, None, Memo::default(), time_ms, lifetime),
        };
        let requests = indexes.into_iter().map(reserve_request).collect();
        self.save_state().map(|()| requests)
    }

    /// Notes that the reserved request `index` was issued with `expiry_seconds`, so that it is watched no longer than
    /// any other request with that expiry.
    pub fn set_request_expiry(&mut self, index: u32, expiry_seconds: u64) {
        // Another copy may have issued an unrecorded index with a later expiry, and this may be that copy.
        if index < self.count_recorded_requests() && !self.state.issued_requests.contains_key(&index) {
            self.account.advance_request_deadline(index, expiry_seconds);
        }
    }

    /// Stops watching the reserved `indexes`, which no payer has received, after the next sync.
    pub fn cancel_requests(&mut self, indexes: impl IntoIterator<Item = u32>) -> Result<()> {
        indexes.into_iter().for_each(|index| self.set_request_expiry(index, 0));
        self.save_state()
    }

    /// Spends every flagged note in payments to the wallet itself. Unless [`Account::get_restore_count`] changes
    /// meanwhile, the wallet then knows all payments of other copies, and none that is in flight can commit.
    pub async fn fence_other_copies(&mut self) -> Result<()> {
        let mut positions = Vec::new();
        self.run_merges(|notes| {
            positions.extend(notes.iter().filter(|note| note.is_registered).map(|note| note.position));
            positions.chunks(2).map(|pair| Merge { inputs: (pair[0], pair.get(1).copied()), is_split: false }).collect()
        })
        .await?;
        if positions.iter().any(|position| self.state.notes.contains_key(position)) {
            return Err(WalletError::Unavailable("a merge expired or was superseded".to_owned()));
        }
        Ok(())
    }

    /// Makes one round of parallel payments to the wallet itself, which has at least one payment. Repeated rounds
    /// leave one note.
    pub async fn merge_notes(&mut self) -> Result<()> {
        let max_count = (2 * rayon::current_num_threads()).min(MAX_PARALLEL_MERGES);
        self.run_merges(|notes| plan_merges(notes, max_count)).await
    }

    async fn run_merges(&mut self, plan_round: impl FnOnce(Vec<SpendableNote>) -> Vec<Merge>) -> Result<()> {
        self.finish_pending_payments().await?;
        let to_instruction = |Merge { inputs, is_split }| {
            (
                Instruction::for_self(if is_split { Destination::Split } else { Destination::Merge }, Amount::ZERO),
                inputs,
            )
        };
        let merges = plan_round(self.list_spendable_notes());
        if merges.is_empty() {
            return Err(WalletError::NotRegistered(self.get_home_bank()));
        }
        self.prove_payments(merges.into_iter().map(to_instruction).collect()).await?;
        self.finish_pending_payments().await
    }

    /// Creates a monitor that has its own connections, and continues the last sync's lookups of requests.
    ///
    /// It fails with [`WalletError::LostBlocks`] if the ledger has lost blocks that it has read, or those of
    /// `previous_position`, which is from [`RequestMonitor::get_position`].
    pub fn create_monitor(&self, previous_position: Option<BlockPosition>) -> Result<RequestMonitor> {
        // A recovery after a later restart has restored every payment up to that position.
        let is_unchecked = |position: &BlockPosition| position.restart_time_ms >= self.state.recovery.restart_time_ms;
        self.banks.add_position(previous_position.filter(is_unchecked).unwrap_or_default());
        self.banks.require_kept_blocks()?;
        let Identity { seed, ledger_id, home_bank, .. } = self.identity;
        let identity = Identity { seed_phrase: String::new(), seed, ledger_id, home_bank };
        let State { height, synced_note_count, synced_time_ms, ref requests, .. } = self.state;
        let watches = requests.deadlines_ms.keys().map(|&index| (Watch::Request(index), synced_note_count)).collect();
        // The monitor takes its deadlines from its caller, so no payment may count as the record of an index.
        let requests = Requests { deadlines_ms: requests.deadlines_ms.clone(), recorded_count: u32::MAX, ..*requests };
        // Without it, the monitor would download shards of a long freeze list, which show bits of the account id.
        let freeze_view = self.state.freeze_view.clone();
        let state =
            State { height, synced_note_count, synced_time_ms, requests, watches, freeze_view, ..State::default() };
        let account = Account::new((*self.network).clone(), (identity, state))?;
        let directory = &self.storage.directory;
        let wallet = Self::from_parts(account, Storage::create_volatile(directory), self.banks.isolate_connections());
        Ok(RequestMonitor { wallet: Self { needs_paths: false, ..wallet } })
    }
}

/// Finds the payments of chosen requests while the wallet is busy. It keeps no notes and writes no file, so its cost
/// does not depend on the wallet's history. The wallet finds the same payments in its own next sync.
pub struct RequestMonitor {
    wallet: Wallet,
}

impl RequestMonitor {
    /// Watches the request `index`, which expires at `expiry_seconds`, from `start_position`.
    pub fn watch_request(&mut self, index: u32, start_position: u64, expiry_seconds: u64) {
        let state = &mut self.wallet.account.state;
        state.requests.issued_count = state.requests.issued_count.max(index + 1);
        state.requests.deadlines_ms.insert(index, compute_watch_deadline(expiry_seconds * 1000, Duration::ZERO));
        state.watches.insert(Watch::Request(index), start_position);
    }

    /// Like [`Wallet::set_request_expiry`].
    pub fn set_request_expiry(&mut self, index: u32, expiry_seconds: u64) {
        self.wallet.account.advance_request_deadline(index, expiry_seconds);
    }

    /// Waits up to `timeout` for the ledger to have notes that [`Self::fetch_payments`] has not covered.
    pub async fn wait_for_notes(&mut self, timeout: Duration) -> Result<()> {
        self.wallet.wait_for_notes(timeout).await.map(drop)
    }

    /// Returns the newest block that the monitor has seen. Store it with the payments that it has returned.
    pub fn get_position(&self) -> BlockPosition {
        self.wallet.banks.get_position()
    }

    /// Returns the payments since the last call in ledger order, and the ledger time up to which they are complete.
    pub async fn fetch_payments(&mut self) -> Result<(Vec<FingerprintedEntry>, u64)> {
        let result = self.wallet.update_notes(SyncOptions { max_scan_count: Some(0) }).await;
        // The connections may have broken silently.
        result.inspect_err(|_| drop(self.wallet.take_session()))?;
        let time_ms = self.wallet.get_ledger_time_ms();
        let entries = self.wallet.list_history().map(|entry| self.wallet.attach_fingerprint(entry)).collect();
        let state = &mut self.wallet.account.state;
        state.notes.clear();
        state.history.clear();
        state.received_fingerprints.clear();
        state.unreported_entries.clear();
        state.first_seen_entries.clear();
        Ok((entries, time_ms))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merges_any_number_of_notes_in_few_rounds() {
        for (received_count, max_round_count) in [(0, 1), (1, 1), (16, 8), (1000, 42)] {
            let create_note = |position, is_registered| SpendableNote { position, amount: Amount(1), is_registered };
            let mut notes: Vec<_> = (0..=received_count).map(|position| create_note(position, position == 0)).collect();
            let mut positions = received_count + 1..;
            let rounds = (1..=max_round_count).find(|_| {
                let merges = plan_merges(notes.clone(), MAX_PARALLEL_MERGES);
                assert!((1..=MAX_PARALLEL_MERGES).contains(&merges.len()));
                for Merge { inputs, is_split } in merges {
                    let mut spend_note =
                        |position| notes.remove(notes.iter().position(|note| note.position == position).unwrap());
                    assert!(spend_note(inputs.0).is_registered);
                    inputs.1.map(spend_note);
                    let outputs = positions.by_ref().take(1 + usize::from(is_split));
                    notes.extend(outputs.map(|position| create_note(position, true)));
                }
                notes.len() == 1
            });
            assert!(rounds.is_some(), "{} of {received_count} notes remain", notes.len());
        }
    }
}
