//! Terms, in each of which one bank proposes every block, and the suspension of leaders whose terms fail.

use septet_crypto::{BANK_COUNT, BankId, MAX_FAULTY_BANKS};
use septet_messages::validator::{Block, Round, Suspension, View};

/// Number of views in a term. A nullification covers the rest of its term, so a change needs a new epoch.
pub const TERM_LENGTH: u64 = 256;
/// A validator votes for blocks up to this many views beyond the child of the highest notarized block.
pub const OPTIMISTIC_VIEW_COUNT: u64 = 8;
const SUSPENSION_DURATION_MS: u64 = 600_000;

/// The index of a term in its epoch. Term 0 has only view 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Term(u64);

impl Term {
    pub fn from_view(view: View) -> Self {
        Self(view.0.div_ceil(TERM_LENGTH))
    }

    pub fn get_leader(self) -> BankId {
        BankId::ALL[(self.0.saturating_sub(1) % BANK_COUNT as u64) as usize]
    }

    /// Returns the first view of the next term.
    pub fn get_end_view(self) -> View {
        View(self.0.saturating_mul(TERM_LENGTH).saturating_add(1))
    }

    /// Returns the number of terms by which this one follows `other`, or 0.
    pub fn count_terms_after(self, other: Self) -> u64 {
        self.0.saturating_sub(other.0)
    }
}

pub fn is_term_start(view: View) -> bool {
    Term::from_view(view) != Term::from_view(view.saturating_sub(1))
}

fn is_active(suspension: &Suspension, time_ms: u64) -> bool {
    time_ms < suspension.start_time_ms.saturating_add(SUSPENSION_DURATION_MS)
}

/// Returns whether `block` suspends `bank` at `time_ms`.
pub fn is_suspended(block: &Block, bank: BankId, time_ms: u64) -> bool {
    block.get_suspensions().iter().any(|suspension| suspension.bank == bank && is_active(suspension, time_ms))
}

/// Returns the suspensions of a child of `parent` that is proposed in `round` with `time_ms`.
///
/// A term has failed if the child skips a view of it, unless `parent` ends that term or suspends its leader. The two
/// leaders whose terms failed last are suspended.
pub fn compute_suspensions(parent: &Block, round: Round, time_ms: u64) -> Vec<Suspension> {
    // The banks start an epoch at different times, so the terms before its first block do not count.
    let Some(Round { view, .. }) = parent.get_round().filter(|parent_round| parent_round.epoch == round.epoch) else {
        return Vec::new();
    };
    let first_skipped_view = if parent.is_last_of_term() { Term::from_view(view).get_end_view() } else { view + 1 };
    let mut suspensions = parent.get_suspensions().to_vec();
    suspensions.retain(|suspension| is_active(suspension, time_ms));
    let end_index = Term::from_view(round.view).0;
    // Every leader has a term among the last seven, so earlier ones change nothing.
    let first_index = Term::from_view(first_skipped_view).0.max(end_index.saturating_sub(BANK_COUNT as u64));
    let leaders = (first_index..end_index).map(|index| Term(index).get_leader());
    for bank in leaders.filter(|&bank| !is_suspended(parent, bank, time_ms)) {
        suspensions.push(Suspension { bank, start_time_ms: time_ms });
    }
    suspensions.split_off(suspensions.len().saturating_sub(MAX_FAULTY_BANKS))
}

#[cfg(test)]
mod tests {
    use septet_crypto::Digest;
    use septet_ledger::Height;
    use septet_messages::validator::{BlockFormat, RestartEpoch};

    use super::*;

    fn create_block(round: Round, suspensions: Vec<Suspension>, is_last_of_term: bool) -> Block {
        let format = BlockFormat::V2 { round, suspensions, is_last_of_term };
        Block { format, height: Height(1), parent: Digest::default(), time_ms: 0, nonces: vec![], batches: vec![] }
    }

    /// Returns the first round of the term with `term_index`.
    fn get_first_round(term_index: u64) -> Round {
        Round { epoch: RestartEpoch(0), view: Term(term_index - 1).get_end_view() }
    }

    fn list_bank_numbers(suspensions: &[Suspension]) -> Vec<u8> {
        suspensions.iter().map(|suspension| suspension.bank.get()).collect()
    }

    #[test]
    fn suspends_only_leaders_whose_terms_failed() {
        let last_round = Round { view: View(TERM_LENGTH), ..get_first_round(1) };
        for (parent_round, is_last_of_term, round, expected) in [
            (get_first_round(1), false, Round { view: View(2), ..last_round }, vec![]),
            (last_round, false, get_first_round(2), vec![]),
            (get_first_round(1), true, get_first_round(2), vec![]),
            (get_first_round(1), false, get_first_round(2), vec![1]),
            (get_first_round(1), true, get_first_round(3), vec![2]),
            (last_round, false, get_first_round(700_005), vec![3, 4]),
            (get_first_round(5), false, Round { epoch: RestartEpoch(1), ..get_first_round(7) }, vec![]),
        ] {
            let parent = create_block(parent_round, Vec::new(), is_last_of_term);
            assert_eq!(list_bank_numbers(&compute_suspensions(&parent, round, 1)), expected, "{parent:?}, {round:?}");
        }
    }

    #[test]
    fn replaces_the_older_suspension_and_extends_none() {
        let suspensions = compute_suspensions(&create_block(get_first_round(1), vec![], false), get_first_round(3), 0);
        let parent = create_block(get_first_round(7), suspensions.clone(), true);
        assert_eq!(compute_suspensions(&parent, get_first_round(10), 5), suspensions);
        assert_eq!(list_bank_numbers(&compute_suspensions(&parent, get_first_round(11), 5)), [2, 3]);
        assert_eq!(compute_suspensions(&parent, get_first_round(8), SUSPENSION_DURATION_MS), []);
    }
}
