//! A bank may lag, but it never answers from a state older than one from which it has already answered.

use super::{
    Assumptions,
    violation::{Violations, require},
};
use crate::history::{History, Response, Submission};
use septet_crypto::BankId;
use septet_ledger::{LedgerEntry, Sequence};

#[derive(Default)]
pub struct AnchorChecker {
    /// The time and the first sequence number of each block with an entry, in ascending order.
    blocks: Vec<(u64, Sequence)>,
}

impl AnchorChecker {
    pub fn record_entry(&mut self, entry: &LedgerEntry) {
        if self.blocks.last().is_none_or(|(time_ms, _)| *time_ms < entry.time_ms) {
            self.blocks.push((entry.time_ms, entry.sequence));
        }
    }

    pub fn finish(self, histories: &[History], assumptions: &Assumptions, violations: &mut Violations) {
        for history in histories {
            for bank in BankId::ALL.into_iter().filter(|bank| !assumptions.faulty_banks.contains(bank)) {
                self.check_bank(history, bank, violations);
            }
        }
    }

    /// A bank that returned the certificate of an entry has every anchor up to that entry's time.
    fn check_bank(&self, history: &History, bank: BankId, violations: &mut Violations) {
        let mut certificates = None;
        for (anchor_time_ms, submission) in list_unknown_anchors(history, bank) {
            let certificates = certificates.get_or_insert_with(|| list_highest_certificates(history, bank));
            let earlier_count = certificates.partition_point(|(received_us, _)| *received_us < submission.sent_us);
            let anchor_block = self.blocks.get(self.blocks.partition_point(|(time_ms, _)| *time_ms < anchor_time_ms));
            if let Some(((_, highest), (_, first))) = certificates[..earlier_count].last().zip(anchor_block) {
                require!(violations, highest < first, StaleAnswer, "{submission:?} after the certificate of {highest}");
            }
        }
    }
}

/// Lists the anchor's time and the submission of each `unknown_anchor` with which `bank` answered a first proof.
fn list_unknown_anchors(history: &History, bank: BankId) -> impl Iterator<Item = (u64, &Submission)> {
    history.payments.iter().flat_map(move |record| {
        let is_selected = move |submission: &&Submission| {
            matches!(&submission.response, Response::Rejected(code) if **code == *"unknown_anchor")
                && submission.bank == Some(bank)
                && submission.body_hash == record.submissions[0].body_hash
        };
        record.submissions.iter().filter(is_selected).map(|submission| (record.anchor_time_ms, submission))
    })
}

/// Lists, in time order, each time at which `bank` returned a certificate and its highest sequence number until then.
fn list_highest_certificates(history: &History, bank: BankId) -> Vec<(u64, Sequence)> {
    let submissions = history.payments.iter().flat_map(|record| &record.submissions);
    let mut certificates = Vec::from_iter(submissions.filter_map(|submission| match submission.response {
        Response::Certified(sequence) if submission.bank == Some(bank) => Some((submission.received_us, sequence)),
        _ => None,
    }));
    certificates.sort_unstable();
    let mut highest = Sequence(0);
    for (_, sequence) in &mut certificates {
        highest = highest.max(*sequence);
        *sequence = highest;
    }
    certificates
}
