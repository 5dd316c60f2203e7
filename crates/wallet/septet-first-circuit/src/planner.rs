//! Chooses the next round: one outgoing payment, or merges that run in parallel.
//!
//! A payment has two inputs, of which the first must have the registration flag. A plan depends only on the notes and
//! the outstanding amounts, so resuming needs no saved plan.
//!
//! An outgoing payment spends all flagged notes. The first payment of any other copy of the wallet that this copy does
//! not know, whether committed or in flight, therefore shares a nullifier with it.

use septet_crypto::Amount;
use std::cmp::Reverse;

/// Largest number of payments in one round.
const MAX_PARALLEL_PAYMENTS: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct SpendableNote {
    pub position: u64,
    pub amount: Amount,
    pub is_registered: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Action {
    /// Pays the first outstanding amount.
    Pay,
    /// Merges, and creates an empty flagged note.
    Split,
    Merge,
}

/// One payment, with the positions of its inputs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Step {
    pub inputs: (u64, Option<u64>),
    pub action: Action,
}

pub(crate) struct Round {
    pub steps: Vec<Step>,
    /// The number of payments from this round to the end, not counting later splits.
    pub remaining_count: usize,
}

/// Plans a round toward paying the nonempty `amounts` in order, or returns `None` if the notes do not cover all.
pub(crate) fn plan_round(mut notes: Vec<SpendableNote>, amounts: &[Amount]) -> Option<Round> {
    notes.sort_by_key(|note| Reverse((note.is_registered, note.amount)));
    let (flagged, unflagged) = notes.split_at(notes.partition_point(|note| note.is_registered));
    if flagged.is_empty() {
        return None;
    }
    let mut shortfall: u128 = amounts.iter().copied().sum();
    let covers_shortfall = |note: &SpendableNote| {
        shortfall = shortfall.saturating_sub(note.amount.into());
        shortfall == 0
    };
    let required_count = flagged.len().max(notes.iter().position(covers_shortfall)? + 1);
    let steps = match select_inputs(flagged, unflagged, amounts[0]) {
        Some(inputs) => vec![Step { inputs, action: Action::Pay }],
        None => plan_merges(flagged, &unflagged[..required_count - flagged.len()]),
    };
    Some(Round { steps, remaining_count: amounts.len() + required_count.saturating_sub(2) })
}

/// Selects inputs that include all `flagged` notes and cover `amount`. Beside a single flagged note it adds the
/// smallest sufficient note, even if none is needed, so that paying reduces fragmentation.
fn select_inputs(flagged: &[SpendableNote], unflagged: &[SpendableNote], amount: Amount) -> Option<(u64, Option<u64>)> {
    let shortfall = amount.checked_sub(flagged[0].amount).unwrap_or_default();
    let candidates = match flagged.len() {
        1 => unflagged,
        2 => &flagged[1..],
        _ => return None,
    };
    let second = candidates.iter().filter(|note| note.amount >= shortfall).min_by_key(|note| note.amount);
    (shortfall == Amount::ZERO || second.is_some()).then_some((flagged[0].position, second.map(|note| note.position)))
}

/// Merges each `unflagged` note into a `flagged` note, and the remaining flagged notes in pairs. While unflagged notes
/// outnumber flagged ones, a merge also creates an empty flagged note, which doubles the next round.
fn plan_merges(flagged: &[SpendableNote], unflagged: &[SpendableNote]) -> Vec<Step> {
    let next_round_size = unflagged.len().saturating_sub(flagged.len()).min(MAX_PARALLEL_PAYMENTS);
    let split_count = next_round_size.saturating_sub(flagged.len());

    let (flagged_pairs, _) = flagged[unflagged.len().min(flagged.len())..].as_chunks();
    let pairs = flagged.iter().zip(unflagged).chain(flagged_pairs.iter().map(|[first, second]| (first, second)));
    let create_step = |(index, (first, second)): (_, (&SpendableNote, &SpendableNote))| Step {
        inputs: (first.position, Some(second.position)),
        action: if index < split_count { Action::Split } else { Action::Merge },
    };
    pairs.take(MAX_PARALLEL_PAYMENTS).enumerate().map(create_step).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::{collection::vec, prelude::*};
    use std::collections::BTreeMap;

    /// Executes plans under the circuit's rules until all is paid. Returns the numbers of rounds and payments.
    fn simulate_rounds(notes: Vec<(u64, bool)>, mut amounts: Vec<u64>) -> Option<(usize, usize)> {
        let mut positions = 0..;
        let mut notes: BTreeMap<u64, _> = positions.by_ref().zip(notes).collect();
        let (mut round_count, mut payment_count) = (0, 0);
        while !amounts.is_empty() {
            let spendable = notes.iter().map(|(&position, &(amount, is_registered))| SpendableNote {
                position,
                amount: Amount(amount),
                is_registered,
            });
            let steps = plan_round(spendable.collect(), &Vec::from_iter(amounts.iter().copied().map(Amount)))?.steps;
            assert!((1..=MAX_PARALLEL_PAYMENTS).contains(&steps.len()) && round_count < 1000);
            (round_count, payment_count) = (round_count + 1, payment_count + steps.len());
            assert!(steps.len() == 1 || steps.iter().all(|step| step.action != Action::Pay));
            for Step { inputs, action } in steps {
                let (first_amount, is_registered) = notes.remove(&inputs.0).unwrap();
                assert!(is_registered);
                let total = first_amount + inputs.1.map_or(0, |position| notes.remove(&position).unwrap().0);
                let outputs = match action {
                    Action::Pay => {
                        assert!(notes.values().all(|(_, is_registered)| !is_registered), "a flagged note is unspent");
                        vec![total.checked_sub(amounts.remove(0)).unwrap()]
                    }
                    Action::Split => vec![total, 0],
                    Action::Merge => vec![total],
                };
                notes.extend(positions.by_ref().zip(outputs.into_iter().map(|amount| (amount, true))));
            }
        }
        Some((round_count, payment_count))
    }

    #[test]
    fn pays_from_two_notes_at_once() {
        assert_eq!(simulate_rounds(vec![(0, true), (5, false), (9, false)], vec![9]), Some((1, 1)));
        assert_eq!(simulate_rounds(vec![(9, false)], vec![9]), None);
    }

    #[test]
    fn merges_in_few_rounds_and_pays_in_sequence() {
        let counts = simulate_rounds([vec![(0, true)], vec![(1, false); 1000]].concat(), vec![1000]).unwrap();
        assert!(counts.0 <= 42 && counts.1 <= 1031, "{counts:?}");
        let salaries: Vec<u64> = (0..1000).map(|index| 2000 + index * 7919 % 5000).collect();
        for balance in [salaries.iter().sum(), 1 << 40] {
            assert_eq!(simulate_rounds(vec![(balance, true)], salaries.clone()), Some((1000, 1000)));
        }
    }

    proptest! {
        #[test]
        fn pays_everything_that_the_balance_covers(mut notes in vec((0..1000u64, any::<bool>()), 1..80), amounts in vec(1..3000u64, 1..40)) {
            notes[0].1 = true;
            let is_covered = notes.iter().map(|note| note.0).sum::<u64>() >= amounts.iter().sum();
            prop_assert_eq!(simulate_rounds(notes, amounts).is_some(), is_covered);
        }
    }
}
