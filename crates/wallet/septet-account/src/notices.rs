//! Looks for the payments that have a notice and no receipt, until their anchors have expired.
//!
//! Anyone can write notices, so their number and the rate of the lookups are bounded.

use crate::receiving::list_requests_by_name;
use crate::records::{IndexKey, WorkingKey, WorkingValue};
use crate::scan::Poll;
use crate::step::Step;
use crate::{Account, Answer, Event, Notice, Request, RequestId};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{NoteCommitment, Nullifier};
use std::collections::{BTreeMap, BTreeSet};

/// A payer has this long after its anchor to deliver the receipt, in which case no bank is asked.
const RECEIPT_TIMEOUT_MS: u64 = 15_000;
/// The least time between two lookups, and between a notice's arrival and its lookup.
const LOOKUP_INTERVAL_MS: u64 = 1_000;
const MAX_LOOKUP_NULLIFIERS: usize = 64;
/// An anchor that is this far ahead of an honest bank's time does not exist.
const MAX_ANCHOR_LEAD_MS: u64 = 600_000;
/// Beyond this number of notices, a new one must name a stored request.
const MAX_UNREQUESTED_NOTICES: usize = 256;
/// The same for a wallet that sweeps. It is a shop's, which stores its requests elsewhere.
const MAX_SHOP_NOTICES: usize = MAX_NOTICES;
const MAX_NOTICES: usize = 4_096;
/// The payer of one request cannot use the room of the others.
const MAX_NOTICES_PER_REQUEST: usize = 8;

/// What a lookup needs of a notice.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct AnnouncedPayment {
    commitment: NoteCommitment,
    nullifier: Nullifier,
    anchor_time_ms: u64,
    expiry_ms: u64,
    /// The payment's output has at least this position.
    pub min_position: u64,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct PendingNotice {
    payment: AnnouncedPayment,
    /// The name of the stored request that it pays.
    request_name: Option<[u8; 16]>,
    due_time_ms: u64,
    lookup_count: u32,
}

/// An [`AnnouncedPayment`] of version 0.4.0.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct AnnouncedPaymentV1(NoteCommitment, Nullifier, u64, u64);

impl From<AnnouncedPaymentV1> for AnnouncedPayment {
    fn from(AnnouncedPaymentV1(commitment, nullifier, anchor_time_ms, expiry_ms): AnnouncedPaymentV1) -> Self {
        Self { commitment, nullifier, anchor_time_ms, expiry_ms, min_position: 0 }
    }
}

/// A [`PendingNotice`] of version 0.4.0.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct PendingNoticeV1(AnnouncedPaymentV1, Option<[u8; 16]>, u64, u32);

impl From<PendingNoticeV1> for PendingNotice {
    fn from(PendingNoticeV1(payment, request_name, due_time_ms, lookup_count): PendingNoticeV1) -> Self {
        Self { payment: payment.into(), request_name, due_time_ms, lookup_count }
    }
}

impl PendingNotice {
    pub fn get_commitment(&self) -> NoteCommitment {
        self.payment.commitment
    }
}

#[derive(Default)]
pub(crate) struct Notices {
    notices: BTreeMap<[u8; 32], PendingNotice>,
    by_due_time: BTreeSet<(u64, [u8; 32])>,
    by_request: BTreeSet<([u8; 16], [u8; 32])>,
    by_nullifier: BTreeSet<([u8; 32], [u8; 32])>,
    /// The notices in the running lookup.
    running: Vec<AnnouncedPayment>,
    poll: Poll,
    /// No lookup starts before this time, which the first step with a notice chooses.
    start_time_ms: Option<u64>,
    /// The time to which a sync has advanced the lookups. It waits for them even if `max_delay_ms` falls meanwhile.
    advanced_time_ms: u64,
}

fn get_key(commitment: NoteCommitment) -> [u8; 32] {
    *commitment.0.as_bytes()
}

impl Notices {
    pub fn list_payments(&self) -> impl Iterator<Item = AnnouncedPayment> {
        self.notices.values().map(|notice| notice.payment)
    }

    pub fn is_waiting_for(&self, request: RequestId) -> bool {
        self.poll.is_waiting_for(request)
    }

    /// Returns whether a lookup is due at `time_ms`, apart from the delay that hides it.
    pub fn has_due_lookup(&self, time_ms: u64, max_delay_ms: u32) -> bool {
        let horizon_ms = (time_ms + LOOKUP_INTERVAL_MS + u64::from(max_delay_ms)).max(self.advanced_time_ms);
        self.by_due_time.first().is_some_and(|&(due_time_ms, _)| due_time_ms <= horizon_ms)
    }

    pub fn load_notice(&mut self, notice: PendingNotice) {
        let key = get_key(notice.payment.commitment);
        self.by_due_time.insert((notice.due_time_ms, key));
        self.by_request.extend(notice.request_name.map(|name| (name, key)));
        self.by_nullifier.insert((*notice.payment.nullifier.0.as_bytes(), key));
        self.notices.insert(key, notice);
    }

    fn save_notice(&mut self, step: &mut Step, notice: PendingNotice) {
        step.write_working(WorkingValue::Notice(notice));
        self.load_notice(notice);
    }

    pub fn remove_notice(&mut self, step: &mut Step, commitment: NoteCommitment) -> Option<PendingNotice> {
        let key = get_key(commitment);
        let notice = self.notices.remove(&key)?;
        self.by_due_time.remove(&(notice.due_time_ms, key));
        notice.request_name.map(|name| self.by_request.remove(&(name, key)));
        self.by_nullifier.remove(&(*notice.payment.nullifier.0.as_bytes(), key));
        step.delete_working(WorkingKey::Notice(commitment));
        Some(notice)
    }

    /// Removes the notices with the spent `nullifier`.
    pub fn remove_attempts(&mut self, step: &mut Step, nullifier: &Nullifier) {
        let bytes = *nullifier.0.as_bytes();
        while let Some((_, key)) = self.by_nullifier.range((bytes, [0; 32])..=(bytes, [u8::MAX; 32])).next() {
            self.remove_notice(step, self.notices[key].payment.commitment);
        }
    }

    /// Makes all notices due within `max_delay_ms`. The running lookup may precede a commit, so it postpones none.
    pub fn advance_lookups(&mut self, step: &mut Step, max_delay_ms: u32) {
        let due_time_ms = step.time_ms + step.generate_number(max_delay_ms);
        self.notices.values_mut().for_each(|notice| notice.due_time_ms = notice.due_time_ms.min(due_time_ms));
        self.by_due_time = self.notices.iter().map(|(&key, notice)| (notice.due_time_ms, key)).collect();
        self.advanced_time_ms = due_time_ms;
        self.running.clear();
    }

    /// Starts all lookups again after a restart of the ledger, which can reassign positions and voids the running one.
    pub fn restart_lookups(&mut self, step: &mut Step) {
        self.poll = Poll::default();
        for notice in self.notices.values_mut() {
            notice.payment.min_position = 0;
            step.write_working(WorkingValue::Notice(*notice));
        }
    }
}

pub(crate) fn receive_notice(
    account: &mut Account,
    step: &mut Step,
    notice: &Notice,
    expiry_ms: u64,
    min_position: u64,
) {
    let Notice { note, nullifier, anchor_time_ms, request_name, .. } = *notice;
    if note.owner != account.identity.keys.address.account_id || note.amount.0 == 0 || note.is_registered {
        return;
    }
    let request_name = request_name.filter(|&name| {
        let notice_count = account.notices.by_request.range((name.0, [0; 32])..=(name.0, [u8::MAX; 32])).count();
        notice_count < MAX_NOTICES_PER_REQUEST
            && list_requests_by_name(step, name).iter().any(|request| request.tag == name)
    });
    let payment = AnnouncedPayment { commitment: note.commit(), nullifier, anchor_time_ms, expiry_ms, min_position };
    watch_payment(account, step, payment, request_name.map(|name| name.0));
}

pub(crate) fn watch_payment(
    account: &mut Account,
    step: &mut Step,
    payment: AnnouncedPayment,
    request_name: Option<[u8; 16]>,
) {
    let notices = &mut account.notices;
    if step.read_index::<()>(IndexKey::Commitment(payment.commitment)).is_some() {
        return;
    }
    if let Some(notice) = notices.notices.get_mut(&get_key(payment.commitment)) {
        if payment.min_position < notice.payment.min_position {
            notice.payment.min_position = payment.min_position;
            step.write_working(WorkingValue::Notice(*notice));
        }
        return;
    }
    let max_unrequested_count = if account.settings.can_sweep { MAX_SHOP_NOTICES } else { MAX_UNREQUESTED_NOTICES };
    let unrequested_count = notices.notices.len() - notices.by_request.len();
    if notices.notices.len() >= MAX_NOTICES || (request_name.is_none() && unrequested_count >= max_unrequested_count) {
        return step.report_event(Event::FoundGap { min_position: payment.min_position });
    }
    let timeout_ms = payment.anchor_time_ms.min(step.time_ms) + RECEIPT_TIMEOUT_MS;
    let due_time_ms =
        timeout_ms.max(step.time_ms + LOOKUP_INTERVAL_MS) + step.generate_number(account.settings.max_delay_ms);
    notices.start_time_ms.get_or_insert(step.time_ms);
    notices.save_notice(step, PendingNotice { payment, request_name, due_time_ms, lookup_count: 0 });
}

pub(crate) fn start_due_lookup(account: &mut Account, step: &mut Step) {
    let Account { notices, request_ids, settings, .. } = account;
    let Some(&(first_due_time_ms, _)) = notices.by_due_time.first() else { return };
    // The start of a process often coincides with a payment, so a saved notice that is overdue waits a random time.
    let start_time_ms =
        *notices.start_time_ms.get_or_insert_with(|| step.time_ms + step.generate_number(settings.max_delay_ms));
    if notices.poll.is_due(step) && step.poll_time(first_due_time_ms.max(start_time_ms)) {
        let due = notices.by_due_time.iter().take_while(|&&(due_time_ms, _)| due_time_ms <= step.time_ms);
        notices.running = due.take(MAX_LOOKUP_NULLIFIERS).map(|(_, key)| notices.notices[key].payment).collect();
        let nullifiers = notices.running.iter().map(|payment| payment.nullifier).collect();
        let min_position = notices.running.iter().map(|payment| payment.min_position).min().unwrap_or_default();
        notices.poll.request = Some(request_ids.add_request(step, Request::FindNotices { nullifiers, min_position }));
        notices.start_time_ms = Some(step.time_ms + LOOKUP_INTERVAL_MS);
    }
}

/// Ends or postpones the notices of a lookup, after the outputs in its answer have been credited.
pub(crate) fn finish_lookup(account: &mut Account, step: &mut Step, answer: &Answer) {
    account.progress.access_time_ms = step.time_ms;
    let (notices, keys) = (&mut account.notices, &account.identity.keys);
    notices.poll.finish_request(step, matches!(answer, Answer::Spends { .. }));
    let &Answer::Spends { ref outputs, time_ms } = answer else { return };
    for payment in std::mem::take(&mut notices.running) {
        let Some(notice) = notices.remove_notice(step, payment.commitment) else { continue };
        // An output of another account can be that of a stranger's operation, whose nullifier has the same prefix.
        let is_paid = outputs.iter().any(|(nullifier, delivery)| {
            *nullifier == payment.nullifier && keys.decrypt_note(&delivery.output).is_some()
        });
        if !is_paid && time_ms <= payment.expiry_ms && payment.anchor_time_ms <= time_ms + MAX_ANCHOR_LEAD_MS {
            let interval_ms = (RECEIPT_TIMEOUT_MS << notice.lookup_count.min(16)).min(payment.expiry_ms - time_ms);
            let due_time_ms = step.time_ms
                + interval_ms.max(RECEIPT_TIMEOUT_MS)
                + step.generate_number(account.settings.max_delay_ms);
            let lookup_count = notice.lookup_count.saturating_add(1);
            notices.save_notice(step, PendingNotice { due_time_ms, lookup_count, ..notice });
        }
    }
}
