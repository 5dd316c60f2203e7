//! Checks on the matrices that the declared inputs determine every other variable, so that a prover has no other choice.

use super::account::synthesize_account;
use super::builder::Builder;
use super::payment::synthesize_payment;
use super::transition::synthesize_sweep;
use super::values::{AccountValues, InputValues, PathValues, TransitionValues, WitnessValues};
use super::{LinearCombination, curve::EDWARDS_D};
use crate::{AccountInputs, Instance, PublicInputs, SWEEP_NOTE_COUNT, SweepInputs};
use ff::{Field, PrimeField};
use septet_crypto::Scalar;
use std::collections::{BTreeMap, BTreeSet};

type Row = [LinearCombination; 3];

/// What a row does, given the variables that earlier rows determine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum RowKind {
    /// Restricts a variable to 0 and 1.
    Bit,
    /// Determines one variable of `c`.
    Product,
    /// Determines the bits of a value. Their weighted sum cannot wrap.
    Decomposition,
    /// Determines `a = 1 / b`.
    Inverse,
    /// Determines `a = c / (1 + d * x)` or `a = c / (1 - d * x)`. The addition law is complete, so neither is `0 / 0`.
    EdwardsQuotient,
    /// Is `x * z = 0` for a bit `z`, and determines `z` together with the next row, which inverts `x + z`.
    ZeroTest,
    /// Restricts variables that are already determined.
    Assertion,
}

type RowCounts = [(RowKind, usize); 7];

const PAYMENT_ROW_COUNTS: RowCounts = [
    // Three flags, the three paths' positions, r, four amounts and two distances.
    (RowKind::Bit, 3 + 2 * (21 + 21 + 14) + 252 + 4 * 64 + 2 * 247),
    (RowKind::Product, 22_357),
    (RowKind::Decomposition, 4 + 2),
    (RowKind::Inverse, 1),
    // R takes 125 additions. S takes 2 for its table and 3 for each further window.
    (RowKind::EdwardsQuotient, 2 * (125 + 2 + 3 * 125)),
    (RowKind::ZeroTest, 0),
    // One per level of each path, input 0's flag, input 1's root, the balance and output 1's flag.
    (RowKind::Assertion, 21 + 21 + 14 + 4),
];

/// The widths of a state's packed fields.
const STATE_BITS: usize = 64 + 48 + 48 + 16 + 6;
/// `a`, `r`, both states, the source's position, `is_first`, the elapsed months and their zero test.
const TRANSITION_BITS: usize = 2 * 252 + 2 * STATE_BITS + 42 + 1 + 16 + 1;
/// The amount, the position and two flags.
const NOTE_BITS: usize = 64 + 42 + 2;
/// One per level, the root, and the amount and position of a dummy.
const NOTE_ASSERTIONS: usize = 21 + 3;
/// One per level of the source's path, its root and the subaccount.
const TRANSITION_ASSERTIONS: usize = 21 + 2;
/// Two tables, the sum of the first column, and three additions for each further one.
const EXPANDED_ADDITIONS: usize = 2 + 1 + 3 * 62;

const ACCOUNT_ROW_COUNTS: RowCounts = [
    // The output's amount, `is_held`, two distances, the leaf's position, two zero tests, the margin and two public flags.
    (RowKind::Bit, TRANSITION_BITS + NOTE_BITS + 64 + 1 + 2 * 247 + 28 + 2 + 64 + 2),
    (RowKind::Product, 27_504),
    // Both states, the elapsed months, two amounts, two distances and the margin.
    (RowKind::Decomposition, 2 * 5 + 1 + 2 + 2 + 1),
    (RowKind::Inverse, 3),
    // R and A have a fixed base, S a variable one, and T and U an expanded one.
    (RowKind::EdwardsQuotient, 2 * (2 * 125 + (2 + 3 * 125) + 2 * EXPANDED_ADDITIONS)),
    (RowKind::ZeroTest, 3),
    // The hold's owner, the leaf's levels and root, a held subaccount, a public output and the opening.
    (RowKind::Assertion, TRANSITION_ASSERTIONS + NOTE_ASSERTIONS + 1 + 14 + 1 + 2 + 2 + 4),
];

const SWEEP_ROW_COUNTS: RowCounts = [
    (RowKind::Bit, TRANSITION_BITS + 16 * NOTE_BITS),
    (RowKind::Product, 122_784),
    (RowKind::Decomposition, 2 * 5 + 1 + 16),
    // The zero test, and each pair of nullifiers.
    (RowKind::Inverse, 1 + 16 * 15 / 2),
    (RowKind::EdwardsQuotient, 2 * (125 + 2 * EXPANDED_ADDITIONS)),
    (RowKind::ZeroTest, 1),
    // The first input is no dummy.
    (RowKind::Assertion, TRANSITION_ASSERTIONS + 16 * NOTE_ASSERTIONS + 1),
];

/// The ledger's context, `public_amount`, `freeze_root`, `is_public`, `is_opening` and `PK.v`.
const ACCOUNT_FREE_INPUTS: [usize; 16] = [1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 25, 26, 27, 29, 32];

struct Circuit {
    /// All rows except the final `input * 0 = 0`.
    rows: Vec<Row>,
    /// Whether each variable is a field of the witness, or a public input that need not follow from the witness.
    is_declared: Vec<bool>,
}

impl Circuit {
    /// Returns each circuit with its expected row counts.
    fn synthesize_all() -> [(Self, RowCounts); 3] {
        // `withdrawal_amount` and `PK`.
        let free_inputs = [7, 8, 9];
        let payment = Self::synthesize::<PublicInputs, _>(
            &free_inputs,
            WitnessValues::default(),
            list_payment_fields,
            synthesize_payment,
        );
        let sweep = Self::synthesize::<SweepInputs, _>(
            &ACCOUNT_FREE_INPUTS[..11],
            TransitionValues::create_blank(SWEEP_NOTE_COUNT),
            list_transition_fields,
            synthesize_sweep,
        );
        [(payment, PAYMENT_ROW_COUNTS), (Self::synthesize_account(), ACCOUNT_ROW_COUNTS), (sweep, SWEEP_ROW_COUNTS)]
    }

    fn synthesize_account() -> Self {
        let values = AccountValues::create_blank();
        Self::synthesize::<AccountInputs, _>(&ACCOUNT_FREE_INPUTS, values, list_account_fields, synthesize_account)
    }

    /// Finds the variables of `values` by giving each field a random value. The constant 1 and the binding are free
    /// besides the variables at `free_inputs`.
    fn synthesize<I: Instance, V>(
        free_inputs: &[usize],
        mut values: V,
        list_fields: fn(&mut V) -> Vec<&mut Scalar>,
        synthesize: fn(&[Scalar], &V) -> Builder<LinearCombination>,
    ) -> Self {
        let mut markers = BTreeSet::new();
        for field in list_fields(&mut values) {
            *field = Scalar::random(&mut rand::rng());
            markers.insert(field.to_repr());
        }
        let mut builder = synthesize(&vec![Scalar::ZERO; I::COUNT], &values);
        builder.rows.truncate(builder.rows.len() - (I::COUNT + 1));
        let is_free = |index| [0, I::COUNT].contains(&index) || free_inputs.contains(&index);
        let is_declared = (builder.assignment.variables.iter().enumerate())
            .map(|(index, value)| is_free(index) || markers.remove(&value.to_repr()))
            .collect();
        assert!(markers.is_empty(), "a field of the witness has no variable");
        Self { rows: builder.rows, is_declared }
    }

    /// Classifies all rows but `removed_row` in order, or returns a variable that no rule determines.
    fn classify_rows(&self, removed_row: Option<usize>) -> Result<Vec<RowKind>, usize> {
        let mut is_determined = self.is_declared.clone();
        let mut bits = BTreeSet::new();
        let mut kinds = Vec::new();
        let mut rows = self.rows.iter().enumerate().filter(|(index, _)| Some(*index) != removed_row).peekable();
        while let Some((_, row)) = rows.next() {
            let next_row = rows.peek().map(|next| next.1);
            let unknowns = row.each_ref().map(|combination| {
                combination.0.iter().map(|term| term.0).filter(|&index| !is_determined[index]).collect::<Vec<_>>()
            });
            let kind = classify_row(row, next_row, unknowns.each_ref().map(Vec::len), &bits)
                .ok_or_else(|| unknowns.concat()[0])?;
            if kind == RowKind::Bit {
                bits.insert(row[0].0[0].0);
            } else {
                unknowns.into_iter().flatten().for_each(|index| is_determined[index] = true);
            }
            kinds.push(kind);
        }
        is_determined.iter().position(|is_determined| !is_determined).map_or(Ok(kinds), Err)
    }
}

/// Returns the rows of the account circuit that restrict the declared inputs. Every other row computes a variable.
pub(super) fn list_restricting_account_rows() -> BTreeSet<usize> {
    let circuit = Circuit::synthesize_account();
    let kinds = circuit.classify_rows(None).unwrap();
    let is_restricting = |&row: &usize| match kinds[row] {
        RowKind::Assertion | RowKind::Decomposition => true,
        RowKind::Bit => circuit.is_declared[circuit.rows[row][0].0[0].0],
        RowKind::Product | RowKind::Inverse | RowKind::EdwardsQuotient | RowKind::ZeroTest => false,
    };
    (0..kinds.len()).filter(is_restricting).collect()
}

fn list_path_fields<const DEPTH: usize>(path: &mut PathValues<DEPTH>) -> impl Iterator<Item = &mut Scalar> {
    path.position_bits.as_flattened_mut().iter_mut().chain(path.levels.as_flattened_mut())
}

fn list_input_fields(input: &mut InputValues) -> impl Iterator<Item = &mut Scalar> {
    list_path_fields(&mut input.path).chain([&mut input.amount, &mut input.is_registered, &mut input.blinding])
}

fn list_payment_fields(values: &mut WitnessValues) -> Vec<&mut Scalar> {
    let mut fields = vec![&mut values.spending_key, &mut values.home_bank, &mut values.recipient, &mut values.amount];
    fields.extend([&mut values.change_amount, &mut values.change_blinding, &mut values.is_output_registered]);
    fields.extend(values.gap_bounds.iter_mut().chain(&mut values.escrow_randomness_bits.0));
    fields.extend(list_path_fields(&mut values.gap_path));
    fields.extend(values.inputs.iter_mut().flat_map(list_input_fields));
    fields
}

fn list_transition_fields(values: &mut TransitionValues) -> Vec<&mut Scalar> {
    let source = &mut values.source;
    let mut fields = vec![&mut source.subaccount, &mut source.balance, &mut source.counter, &mut source.month];
    fields.extend([&mut source.index, &mut source.blinding, &mut values.spending_key, &mut values.home_bank]);
    fields.extend([&mut values.is_first, &mut values.subaccount, &mut values.state_blinding]);
    fields.extend(values.tracing_secret_bits.0.iter_mut().chain(&mut values.escrow_randomness_bits.0));
    fields.extend(list_path_fields(&mut values.source_path));
    fields.extend(
        values.notes.iter_mut().flat_map(|note| list_input_fields(&mut note.input).chain([&mut note.is_dummy])),
    );
    fields
}

fn list_account_fields(values: &mut AccountValues) -> Vec<&mut Scalar> {
    let mut fields = list_transition_fields(&mut values.transition);
    fields.extend([&mut values.id, &mut values.recipient, &mut values.amount, &mut values.is_held]);
    fields.extend(list_path_fields(&mut values.freeze_path).chain(&mut values.freeze_leaf_inputs));
    fields
}

fn classify_row(
    [a, b, c]: &Row,
    next_row: Option<&Row>,
    unknown_counts: [usize; 3],
    bits: &BTreeSet<usize>,
) -> Option<RowKind> {
    let one = (0, Scalar::ONE);
    let is_binary_sum = || {
        let weights = std::iter::successors(Some(Scalar::ONE), |weight| Some(weight.double()));
        a.0.len() <= Scalar::CAPACITY as usize
            && a.0.iter().zip(weights).all(|((index, factor), weight)| bits.contains(index) && *factor == weight)
    };
    let is_sum_inverted = || next_row.is_some_and(|next| next[1].0 == [&a.0[..], &b.0].concat() && next[2].0 == [one]);
    match (unknown_counts, &b.0[..]) {
        (_, &[(_, factor)]) if factor == Scalar::ONE && a == b && b == c => Some(RowKind::Bit),
        ([0, 0, 0], _) => Some(RowKind::Assertion),
        ([0, 0, 1], _) => Some(RowKind::Product),
        ([1, 0, 0], _) if c.0 == [one] => Some(RowKind::Inverse),
        ([1, 0, 0], &[constant, (_, factor)]) if constant == one && factor.square() == EDWARDS_D.square() => {
            Some(RowKind::EdwardsQuotient)
        }
        ([_, 0, 0], _) if b.0 == [one] && is_binary_sum() => Some(RowKind::Decomposition),
        ([0, 1, 0], &[(index, _)]) if bits.contains(&index) && c.0.is_empty() && is_sum_inverted() => {
            Some(RowKind::ZeroTest)
        }
        _ => None,
    }
}

#[test]
fn determines_every_variable_from_the_declared_inputs() {
    for (circuit, expected) in Circuit::synthesize_all() {
        let kinds = circuit.classify_rows(None).unwrap();
        assert_eq!(expected.map(|(kind, _)| (kind, kinds.iter().filter(|&&other| other == kind).count())), expected);
    }
}

#[test]
fn finds_an_undetermined_variable_after_removing_a_row() {
    for (circuit, _) in Circuit::synthesize_all() {
        let kinds = circuit.classify_rows(None).unwrap();
        let mut last_rows: BTreeMap<_, _> = kinds.into_iter().zip(0..).collect();
        // Declared bits and assertions determine nothing, so only the expected row counts detect their removal.
        last_rows.insert(RowKind::Bit, last_rows[&RowKind::Decomposition] - 1);
        last_rows.remove(&RowKind::Assertion);
        for (kind, row) in last_rows {
            assert!(circuit.classify_rows(Some(row)).is_err(), "{kind:?} row {row}");
        }
    }
}
