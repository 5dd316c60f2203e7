//! Chooses the payments of the next round, which run in parallel.
//!
//! A payment has two inputs, of which the first must have the registration flag, so the number of flagged notes limits
//! parallelism. A plan depends only on the notes and the outstanding amounts, so resuming needs no saved plan.
//!
//! Every round that pays spends the oldest flagged note. An older copy of the wallet therefore selects a spent note, and
//! learns of the newer payments from the rejection before it can repeat one.

use septet_crypto::Amount;
use std::cmp::Reverse;

/// Largest number of payments in one round.
const MAX_PARALLEL_PAYMENTS: usize = 32;
/// A split takes one round, so it saves time only for a note that funds at least this many payments.
const MIN_PAYMENTS_PER_SPLIT: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct SpendableNote {
    pub position: u64,
    pub amount: Amount,
    pub is_registered: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Action {
    /// Pays the outstanding amount with this index.
    Pay(usize),
    /// Moves this amount to a second flagged note.
    Split(Amount),
    Merge,
}

/// One payment, with the positions of its inputs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Step {
    pub inputs: (u64, Option<u64>),
    pub action: Action,
}

impl Step {
    pub fn has_input(&self, position: u64) -> bool {
        self.inputs.0 == position || self.inputs.1 == Some(position)
    }
}

pub(crate) struct Round {
    pub steps: Vec<Step>,
    /// The number of payments from this round to the end, not counting later splits.
    pub remaining_count: usize,
}

/// Plans a round toward paying all `amounts`, or returns `None` if the notes do not suffice.
pub(crate) fn plan_round(mut notes: Vec<SpendableNote>, amounts: &[Amount]) -> Option<Round> {
    notes.sort_by_key(|note| Reverse(note.amount));
    let oldest = *notes.iter().filter(|note| note.is_registered).min_by_key(|note| note.position)?;
    let flagged_index = notes.iter().position(|note| note.is_registered)?;
    notes[..=flagged_index].rotate_right(1);

    let mut shortfall: u128 = amounts.iter().copied().sum();
    let covers_shortfall = |note: &SpendableNote| {
        shortfall = shortfall.saturating_sub(note.amount.into());
        shortfall == 0
    };
    let (required, spare) = notes.split_at(notes.iter().position(covers_shortfall)? + 1);

    let steps = match amounts {
        [amount] => plan_single_payment(oldest, &notes, *amount).into_iter().collect(),
        _ if required.iter().all(|note| note.is_registered) => {
            include_input(plan_distribution(&notes, amounts), oldest.position)
        }
        _ => Vec::new(),
    };
    let remaining_count = amounts.len() + required.len().saturating_sub(amounts.len() + 1);
    Some(Round { steps: if steps.is_empty() { plan_merges(required, spare) } else { steps }, remaining_count })
}

/// Adds the smallest sufficient note to `first`, even if none is needed, so that paying reduces fragmentation.
fn plan_single_payment(first: SpendableNote, notes: &[SpendableNote], amount: Amount) -> Option<Step> {
    let shortfall = amount.checked_sub(first.amount).unwrap_or_default();
    let sufficient = notes.iter().filter(|note| note.position != first.position && note.amount >= shortfall);
    let second = sufficient.min_by_key(|note| note.amount).map(|note| note.position);
    (shortfall == Amount::ZERO || second.is_some())
        .then_some(Step { inputs: (first.position, second), action: Action::Pay(0) })
}

/// Makes nonempty `steps` spend the flagged note at `position`.
fn include_input(mut steps: Vec<Step>, position: u64) -> Vec<Step> {
    if steps.is_empty() || steps.iter().any(|step| step.has_input(position)) {
        return steps;
    }
    steps.truncate(MAX_PARALLEL_PAYMENTS - 1);
    steps.push(Step { inputs: (position, None), action: Action::Merge });
    steps
}

/// Assigns each amount to a flagged note that can fund it. Each note then pays one amount, or splits to share its load.
fn plan_distribution(notes: &[SpendableNote], amounts: &[Amount]) -> Vec<Step> {
    let flagged_notes = notes.iter().filter(|note| note.is_registered);
    let mut assignments: Vec<_> = flagged_notes.map(|note| (*note, Vec::new())).collect();
    let mut indexes: Vec<_> = (0..amounts.len()).collect();
    indexes.sort_by_key(|&index| Reverse(amounts[index]));
    for index in indexes {
        let (note, assigned) = assignments.iter_mut().max_by_key(|(note, _)| note.amount).expect("a note is flagged");
        if let Some(remainder) = note.amount.checked_sub(amounts[index]) {
            note.amount = remainder;
            assigned.push(index);
        }
    }

    let split_count = MAX_PARALLEL_PAYMENTS.saturating_sub(assignments.len());
    assignments.sort_by_key(|(_, assigned)| Reverse(assigned.len()));
    let (active, idle) = assignments.split_at(assignments.partition_point(|(_, assigned)| !assigned.is_empty()));
    let mut idle_positions = idle.iter().map(|(note, _)| note.position);
    let mut steps = Vec::new();
    for (surplus, assigned) in active.iter().take(MAX_PARALLEL_PAYMENTS) {
        steps.push(if steps.len() < split_count && assigned.len() >= MIN_PAYMENTS_PER_SPLIT {
            let half: u64 = assigned.iter().step_by(2).map(|&index| amounts[index].0).sum();
            Step { inputs: (surplus.position, None), action: Action::Split(Amount(half + surplus.amount.0 / 2)) }
        } else {
            Step { inputs: (surplus.position, idle_positions.next()), action: Action::Pay(assigned[0]) }
        });
    }
    steps
}

/// Merges each unflagged required note into a flagged note, and the remaining flagged required notes in pairs. While
/// unflagged notes outnumber flagged ones, a merge also creates an empty flagged note, which doubles the next round.
fn plan_merges(required: &[SpendableNote], spare: &[SpendableNote]) -> Vec<Step> {
    let list_positions = |notes: &[SpendableNote], is_registered| -> Vec<u64> {
        notes.iter().filter(|note| note.is_registered == is_registered).map(|note| note.position).collect()
    };
    let (flagged, unflagged) = (list_positions(required, true), list_positions(required, false));
    let first_inputs = [flagged.clone(), list_positions(spare, true)].concat();
    let next_round_size = unflagged.len().saturating_sub(first_inputs.len()).min(MAX_PARALLEL_PAYMENTS);
    let split_count = next_round_size.saturating_sub(first_inputs.len());

    let (flagged_pairs, _) = flagged[unflagged.len().min(flagged.len())..].as_chunks();
    let pairs = first_inputs.iter().zip(&unflagged).chain(flagged_pairs.iter().map(|[first, second]| (first, second)));
    let create_step = |(index, (&first, &second))| Step {
        inputs: (first, Some(second)),
        action: if index < split_count { Action::Split(Amount::ZERO) } else { Action::Merge },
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
            let oldest = notes.iter().find(|(_, (_, is_registered))| *is_registered).map(|(&position, _)| position);
            let spends_oldest = steps.iter().any(|step| Some(step.inputs.0) == oldest || step.inputs.1 == oldest);
            assert!(spends_oldest || !steps.iter().any(|step| matches!(step.action, Action::Pay(_))));
            for Step { inputs, action } in steps {
                let (first_amount, is_registered) = notes.remove(&inputs.0).unwrap();
                assert!(is_registered);
                let total = first_amount + inputs.1.map_or(0, |position| notes.remove(&position).unwrap().0);
                let outputs = match action {
                    Action::Pay(index) => {
                        assert_ne!(amounts[index], 0, "amount {index} is paid twice");
                        vec![total.checked_sub(std::mem::take(&mut amounts[index])).unwrap()]
                    }
                    Action::Split(Amount(amount)) => vec![total.checked_sub(amount).unwrap(), amount],
                    Action::Merge => vec![total],
                };
                notes.extend(positions.by_ref().zip(outputs.into_iter().map(|amount| (amount, true))));
            }
            amounts.retain(|&amount| amount != 0);
        }
        Some((round_count, payment_count))
    }

    #[test]
    fn pays_from_two_notes_at_once() {
        assert_eq!(simulate_rounds(vec![(0, true), (5, false), (9, false)], vec![9]), Some((1, 1)));
        assert_eq!(simulate_rounds(vec![(9, false)], vec![9]), None);
    }

    #[test]
    fn merges_and_distributes_in_few_rounds() {
        let counts = simulate_rounds([vec![(0, true)], vec![(1, false); 1000]].concat(), vec![1000]).unwrap();
        assert!(counts.0 <= 42 && counts.1 <= 1031, "{counts:?}");
        let salaries: Vec<u64> = (0..1000).map(|index| 2000 + index * 7919 % 5000).collect();
        for balance in [salaries.iter().sum(), 1 << 40] {
            let counts = simulate_rounds(vec![(balance, true)], salaries.clone()).unwrap();
            assert!(counts.0 <= 48 && counts.1 <= 1070, "{counts:?}");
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
