//! Registration, payment requests and receipts.

use super::change::POLL_INTERVAL;
use super::context::get_clock_time_ms;
use super::{SyncOptions, Wallet};
use crate::keys::FirstCircuitKeys;
use crate::note_encryption::decrypt_request_payment;
use crate::{
    Destination, Event, HistoryEntry, Instruction, MAX_REQUEST_LIFETIME, Memo, PaymentRequest, Receipt, Result,
    Transfer, WalletError,
};
use septet_account::{Keys, NoteContent};
use septet_crypto::Amount;
use septet_ledger::PaymentReference;
use std::time::{Duration, Instant};

/// The part of a request's grace period that a local clock may use up by being ahead.
const MAX_CLOCK_LEAD: Duration = Duration::from_hours(24);

/// A merge is repeated if it expired, or if a payment of another copy of the wallet superseded it.
const MAX_MERGE_ATTEMPTS: usize = 3;

/// Returns `clock_time_ms`, unless it precedes `ledger_time_ms`, the last known ledger time, or could make the request
/// payable after a restored wallet has stopped looking for it.
fn check_issue_time(clock_time_ms: u64, ledger_time_ms: u64, lifetime: Duration) -> Option<u64> {
    let max_lead_ms = (MAX_REQUEST_LIFETIME + MAX_CLOCK_LEAD - lifetime).as_millis() as u64;
    (ledger_time_ms..=ledger_time_ms + max_lead_ms).contains(&clock_time_ms).then_some(clock_time_ms)
}

impl Wallet {
    /// Syncs until the home bank's registration is on the ledger, and then downloads the proving key.
    pub async fn wait_for_registration(&mut self, timeout: Duration) -> Result<()> {
        let start = Instant::now();
        self.sync_deposits().await?;
        while !self.is_registered() {
            if start.elapsed() >= timeout {
                return Err(WalletError::NotRegistered(self.get_home_bank()));
            }
            tokio::time::sleep((start.elapsed() / 10).clamp(POLL_INTERVAL, 20 * POLL_INTERVAL)).await;
            self.sync_deposits().await?;
        }
        // A download just before the first payment would mark that payment as a new wallet's.
        if self.get_proving_key_hash().is_some() {
            self.load_proving_key().await?;
        }
        self.save_state()
    }

    /// Creates a request that can be paid for `lifetime`, while the wallet is offline.
    ///
    /// It needs no bank, except after 64 requests of which the ledger shows nothing. The wallet then syncs and, if that
    /// does not help, records its count in a payment to itself, so that a restore finds payments after any gap. It also
    /// asks for the ledger time if the local clock is far from that of the last sync.
    ///
    /// Sync first if the directory may be an old copy, which can otherwise repeat the tag of a paid request.
    pub async fn create_request(
        &mut self,
        amount: Option<Amount>,
        memo: Memo,
        lifetime: Duration,
    ) -> Result<PaymentRequest> {
        self.create_request_from_index(0, amount, memo, lifetime).await
    }

    /// Like [`Self::create_request`], for a wallet whose shop may have issued the indexes below `min_index`. The wallet's
    /// file shows only which ones the shop has reserved.
    pub async fn create_request_from_index(
        &mut self,
        min_index: u32,
        amount: Option<Amount>,
        memo: Memo,
        lifetime: Duration,
    ) -> Result<PaymentRequest> {
        if amount == Some(Amount::ZERO) {
            return Err(WalletError::from_invalid_input("the amount is zero"));
        }
        if lifetime.is_zero() || lifetime > MAX_REQUEST_LIFETIME {
            return Err(WalletError::from_invalid_input(
                "the lifetime of a request must be above zero and at most 90 days",
            ));
        }
        let index = self.select_request_index(min_index).await?;
        let clock_time_ms = get_clock_time_ms();
        let time_ms = match check_issue_time(clock_time_ms, self.get_ledger_time_ms(), lifetime) {
            Some(time_ms) => time_ms,
            None => {
                self.open_session().await;
                let status = self.banks.fetch_status(self.state.height, false).await;
                self.close_session();
                status?.certified_checkpoint.checkpoint.time_ms
            }
        };
        let request = self.account.issue_request(index, amount, memo, time_ms, lifetime);
        self.account.state.issued_requests.insert(index, request.clone());
        self.save_state()?;
        Ok(request)
    }

    /// Returns an index whose payments a restore would find.
    async fn select_request_index(&mut self, min_index: u32) -> Result<u32> {
        self.account.skip_request_indexes(min_index);
        while !self.can_issue_request() || self.state.is_restoring {
            self.sync_unacknowledged(SyncOptions::default()).await?;
            if self.can_issue_request() {
                break;
            }
            if (self.is_frozen() || !self.is_registered())
                && let Some(index) = self.find_skipped_request_index(min_index)
            {
                return Ok(index);
            }
            self.merge_note(None).await?;
        }
        Ok(self.state.requests.issued_count)
    }

    /// Waits for a payment of `request`, which the wallet has just created, and returns it once five banks have certified it.
    ///
    /// The future needs no open wallet, and has no timeout. The next sync adds the payment to the balance.
    pub fn wait_for_payment(&self, request: &PaymentRequest) -> Result<impl Future<Output = HistoryEntry> + use<>> {
        let (session, tag, start) = (self.open_concurrent_session(), request.tag, self.state.paths.note_count);
        let (keys, min_amount) =
            (Keys::derive(&self.identity.seed, self.identity.home_bank), request.amount.unwrap_or(Amount(1)));
        let request = request.clone();
        Ok(async move {
            let open_output = |output: &_| {
                decrypt_request_payment(&keys, output, &request).filter(|(note, _)| note.amount >= min_amount)
            };
            let banks = session.await;
            let (reference, time_ms, (note, memo)) = tokio::select! {
                (payment, content) = banks.wait_for_tag(request.get_lookup_tag(), open_output) => {
                    (payment.certificate.entry.to_reference(), payment.certificate.entry.time_ms, content)
                }
                (entry, content) = banks.poll_directories(request.get_lookup_tag(), start, open_output) => {
                    (entry.reference, entry.time_ms, content)
                }
            };
            HistoryEntry { reference, time_ms, event: Event::Received { amount: note.amount, memo, tag } }
        })
    }

    /// Creates the receipt of a payment that this wallet made to an account.
    pub async fn create_receipt(&mut self, reference: PaymentReference) -> Result<Receipt> {
        let entry = self.state.history.get(&(reference.sequence, false)).filter(|entry| entry.reference == reference);
        let Some(&Event::Sent(Transfer { id, destination: Destination::Account { .. }, .. })) =
            entry.map(|entry| &entry.event)
        else {
            return Err(WalletError::InvalidInput(format!(
                "{reference} is not a payment from this wallet to an account"
            )));
        };
        self.locate_change().await?;
        let payment = match self.recent_payments.get(&id) {
            Some(payment) => payment.clone(),
            None => self.fetch_payment(reference).await?,
        };
        if self.state.parameters.is_none() {
            self.open_session().await;
            self.update_status(0).await?;
            self.close_session();
        }
        let (sent, escrow_key) = (&self.state.sent[&id], self.get_escrow_key());
        let (Some(change_position), Some(escrow_key)) = (sent.change_position, escrow_key) else {
            return Err(WalletError::Unavailable(format!("the banks do not list the outputs of {reference}")));
        };
        let shared_point = self.keys.derive_escrow_randomness(&sent.salt).derive_shared_point(&escrow_key);
        Ok(Receipt {
            committee_changes: self.get_committees().get_links_before(payment.certificate.get_checkpoint()).to_vec(),
            operation: septet_ledger::Operation::Payment(payment.body),
            certificate: payment.certificate,
            shared_point,
            position: change_position + 1,
        })
    }

    /// Returns whether a command has found the payment of `receipt` without reporting it, and nothing shows that another
    /// copy of the wallet has received it. Its import then counts as its report.
    pub fn is_unreported_receipt(&self, receipt: &Receipt) -> bool {
        let sequence = receipt.certificate.entry.to_reference().sequence;
        let is_unspent_request_payment = || {
            self.state.notes.contains_key(&receipt.position)
                && receipt.get_output().is_ok_and(|output| self.find_request(&output.tag).is_some())
        };
        self.state.unreported_entries.contains(&(sequence, true))
            && (self.state.first_seen_entries.contains(&sequence) || is_unspent_request_payment())
    }

    /// Credits the payment of `receipt`, once. A restore finds it without a scan only after [`Self::merge_note`].
    pub async fn import_receipt(&mut self, receipt: &Receipt) -> Result<HistoryEntry> {
        let note = receipt.verify_output(&self.get_committees())?.1;
        if note.owner != self.keys.get_address().account_id {
            return Err(WalletError::from_invalid_input("the receipt is of a payment to another account"));
        }
        let (checkpoint, reference) =
            (&receipt.certificate.certified_checkpoint.checkpoint, receipt.certificate.entry.to_reference());
        self.open_session().await;
        let (mut anchor, position) = (self.start_sync().await?.anchor, receipt.position);
        // That read may have shown a restart which has lost the payment.
        receipt.verify_output(&self.get_committees())?;
        if self.state.height < checkpoint.height {
            self.account.state.height = checkpoint.height;
            anchor = self.start_sync().await?.anchor;
        }
        self.close_session();
        if position < checkpoint.note_count && position >= anchor.note_count {
            return Err(WalletError::Unavailable("the ledger does not advance".to_owned()));
        }
        let entries = self.fetch_notes(&anchor, (position < anchor.note_count).then_some(position), None).await?;
        let output = receipt.get_output()?;
        let entry = entries
            .iter()
            .find(|entry| (entry.position, entry.reference, entry.output) == (position, reference, output));
        let entry = entry
            .ok_or_else(|| WalletError::from_invalid_input("invalid receipt: its output is at another position"))?;
        // The receipt opens the note even if the payer's ciphertext does not.
        match self.keys.decrypt_payment(&entry.output) {
            Some(_) => self.account.apply_scanned_entries(&[*entry]),
            None => self.account.credit_payment(entry, (note, NoteContent::default())),
        }
        self.account.mark_entry_reported((reference.sequence, true));
        self.save_state()?;
        Ok(self.state.history[&(reference.sequence, true)].clone())
    }

    /// Pays the wallet itself, and merges the note at `position` into the change. The change records that note and the
    /// number of issued requests, both of which the seed alone then restores. A spent note needs no merge.
    pub async fn merge_note(&mut self, position: Option<u64>) -> Result<()> {
        for attempt_count in 0.. {
            self.finish_pending_payments().await?;
            let is_merged = |position| self.state.notes.get(&position).is_none_or(|note| note.is_registered);
            if position.map_or(attempt_count > 0, is_merged) {
                break;
            }
            if attempt_count == MAX_MERGE_ATTEMPTS {
                return Err(WalletError::Unavailable(format!("{attempt_count} merges expired or were superseded")));
            }
            let funded =
                (Instruction::for_self(Destination::Merge, Amount::ZERO), (self.find_flagged_note()?, position));
            self.prove_payments(vec![funded]).await?;
        }
        self.save_state()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn trusts_only_a_clock_that_keeps_the_request_restorable() {
        const DAY_MS: u64 = 86_400_000;
        let is_trusted = |(clock_day, lifetime_days): (u64, u64)| {
            check_issue_time(clock_day * DAY_MS, 1_000 * DAY_MS, Duration::from_hours(24 * lifetime_days)).is_some()
        };
        assert_eq!([(1_000, 90), (1_001, 90), (1_061, 30)].map(is_trusted), [true; 3]);
        assert_eq!([(999, 30), (1_002, 90), (1_062, 30)].map(is_trusted), [false; 3]);
    }
}
