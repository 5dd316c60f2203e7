//! What a wallet leaves at its hosts when it deletes its messages: all that a scan cannot restore from the seed.
//!
//! Apart from the opening, a snapshot only names ledger data, which a wallet then reads.
//! An old one therefore costs reads, and credits nothing twice.

use crate::account::ReadState;
use crate::jobs::{Job, JobId};
use crate::notes::PositionUse;
use crate::notices::{AnnouncedPayment, AnnouncedPaymentV1, watch_payment};
use crate::opening::{Opening, settle_opening};
use crate::receiving::Reception;
use crate::records::IndexKey;
use crate::step::Step;
use crate::{Account, Event, PaymentId, paid_ids, scan};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::encoding::{decode_versioned, encode_versioned};
use septet_crypto::{Amount, DecodeError};
use septet_ledger::Sequence;

const SNAPSHOT_VERSION: u8 = 2;
const ANNOUNCED_PAYMENT_BYTES: usize = 88;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Snapshot {
    /// The positions of the unabsorbed notes.
    positions: Vec<u64>,
    /// The received payments whose position is not known yet.
    sequences: Vec<Sequence>,
    announced_payments: Vec<AnnouncedPayment>,
    /// The lowest `min_position` of the notices that did not fit, or `u64::MAX`.
    gap_start: u64,
    /// The number of the last restart of the ledger that the notices' positions and `gap_start` reflect.
    restart_count: u32,
    /// The aliases and the markers that the ledger lacks, as it does during a freeze.
    aliases: Vec<PaymentId>,
    opening: Option<Opening>,
}

impl Snapshot {
    fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        if bytes.first() != Some(&1) {
            return decode_versioned(SNAPSHOT_VERSION, bytes);
        }
        let (positions, sequences, payments, has_gap, aliases): (_, _, Vec<AnnouncedPaymentV1>, bool, _) =
            decode_versioned(1, bytes)?;
        let announced_payments = payments.into_iter().map(Into::into).collect();
        let gap_start = if has_gap { 0 } else { u64::MAX };
        Ok(Self { positions, sequences, announced_payments, gap_start, restart_count: 0, aliases, opening: None })
    }
}

impl Account {
    /// Returns the snapshot with which the driver acknowledges all messages that it has passed to the core.
    ///
    /// `None` means that it would exceed `max_bytes`. The messages must then stay until more notes are absorbed.
    pub fn create_snapshot(&self, max_bytes: usize) -> Option<Vec<u8>> {
        let mut snapshot = Snapshot {
            positions: self.notes.list_positions(0).take(max_bytes).collect(),
            sequences: Vec::new(),
            announced_payments: Vec::new(),
            gap_start: if self.progress.may_lack_payments { 0 } else { u64::MAX },
            restart_count: self.progress.restart_count,
            aliases: Vec::new(),
            opening: self.opening.clone(),
        };
        for id in self.jobs.list_reads().take(max_bytes) {
            match id {
                JobId::ReadOutput(position) => snapshot.positions.push(position),
                JobId::LocateOutput(sequence) => snapshot.sequences.push(sequence),
                JobId::StoreReceipt(_) => {}
            }
        }
        // A flood of notices must not keep the mailbox full.
        let free_bytes = max_bytes.checked_sub(encode_versioned(SNAPSHOT_VERSION, &snapshot).len())?;
        // Aliases get at most half of the rest, so that they leave room for notices.
        snapshot.aliases.extend(self.payments.list_unrecorded_aliases().take(free_bytes / 2 / size_of::<PaymentId>()));
        let free_bytes = free_bytes - size_of_val(snapshot.aliases.as_slice());
        let mut payments = self.notices.list_payments();
        snapshot.announced_payments.extend(payments.by_ref().take(free_bytes / ANNOUNCED_PAYMENT_BYTES));
        snapshot.gap_start = payments.map(|payment| payment.min_position).fold(snapshot.gap_start, u64::min);
        Some(encode_versioned(SNAPSHOT_VERSION, &snapshot))
    }
}

pub(crate) fn merge_snapshot(account: &mut Account, step: &mut Step, bytes: &[u8]) {
    let Ok(snapshot) = Snapshot::decode(bytes) else { return step.report_event(Event::FoundGap { min_position: 0 }) };
    let max_position = if snapshot.restart_count == account.progress.restart_count { u64::MAX } else { 0 };
    if snapshot.gap_start != u64::MAX {
        step.report_event(Event::FoundGap { min_position: snapshot.gap_start.min(max_position) });
    }
    // Any other wallet has the opening, or only watches for payments and must start no scan.
    if account.read_state == ReadState::Paused && snapshot.restart_count == account.progress.restart_count {
        snapshot.opening.into_iter().for_each(|opening| settle_opening(account, step, opening));
    }
    for position in snapshot.positions {
        if PositionUse::read(step, position).note.is_none() {
            account.jobs.add_job(step, Job::ReadOutput(position));
        }
    }
    for sequence in snapshot.sequences {
        if step.read_index::<Reception>(IndexKey::Reception(sequence)).is_none() {
            let (receipt, excluded_positions) = Default::default();
            account
                .jobs
                .add_job(step, Job::LocateOutput { sequence, amount: Amount::ZERO, receipt, excluded_positions });
        }
    }
    for mut payment in snapshot.announced_payments {
        payment.min_position = payment.min_position.min(max_position);
        watch_payment(account, step, payment, None);
    }
    snapshot.aliases.into_iter().for_each(|alias| merge_alias(account, step, alias));
}

/// Takes over an alias unless its name is in use here. A scan must find its payment before the wallet records it.
fn merge_alias(account: &mut Account, step: &mut Step, alias: PaymentId) {
    let name = alias.get_caller_key();
    if !paid_ids::has_caller_key(step, name) && account.payments.list_by_key(name).next().is_none() {
        paid_ids::add_alias(step, alias);
        account.payments.add_unrecorded_alias(step, alias);
        scan::mark_behind(account);
    }
}
