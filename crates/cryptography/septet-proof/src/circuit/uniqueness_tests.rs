//! Checks on the matrices that the declared inputs determine every other variable, so that a prover has no other choice.

use super::payment::synthesize_payment;
use super::values::WitnessValues;
use super::{INPUT_VARIABLE_COUNT, LinearCombination, curve::EDWARDS_D};
use crate::PublicInputs;
use ff::{Field, PrimeField};
use septet_crypto::Scalar;
use std::collections::{BTreeMap, BTreeSet};

type Row = [LinearCombination; 3];

/// The constant 1, `withdrawal_amount`, `PK` and the binding. The other public inputs must follow from the witness.
const FREE_PUBLIC_VARIABLES: [usize; 5] = [0, 7, 8, 9, 15];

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
    /// Restricts variables that are already determined.
    Assertion,
}

const EXPECTED_ROW_COUNTS: [(RowKind, usize); 6] = [
    // Three flags, the three paths' positions, r, four amounts and two distances.
    (RowKind::Bit, 3 + 2 * (21 + 21 + 14) + 252 + 4 * 64 + 2 * 247),
    (RowKind::Product, 22_357),
    (RowKind::Decomposition, 4 + 2),
    (RowKind::Inverse, 1),
    // R takes 125 additions. S takes 2 for its table and 3 for each further window.
    (RowKind::EdwardsQuotient, 2 * (125 + 2 + 3 * 125)),
    // One per level of each path, input 0's flag, input 1's root, the balance and output 1's flag.
    (RowKind::Assertion, 21 + 21 + 14 + 4),
];

struct Circuit {
    /// All rows except the final `input * 0 = 0`.
    rows: Vec<Row>,
    /// Whether each variable is a field of [`WitnessValues`] or in [`FREE_PUBLIC_VARIABLES`].
    is_declared: Vec<bool>,
}

impl Circuit {
    /// Finds the variables of [`WitnessValues`] by giving each field a random value.
    fn synthesize() -> Self {
        let mut values = WitnessValues::default();
        let mut markers = BTreeSet::new();
        for field in list_fields(&mut values) {
            *field = Scalar::random(&mut rand::rng());
            markers.insert(field.to_repr());
        }
        let mut builder = synthesize_payment([Scalar::ZERO; PublicInputs::COUNT], &values);
        builder.rows.truncate(builder.rows.len() - INPUT_VARIABLE_COUNT);
        let is_declared = (builder.assignment.variables.iter().enumerate())
            .map(|(index, value)| FREE_PUBLIC_VARIABLES.contains(&index) || markers.remove(&value.to_repr()))
            .collect();
        assert!(markers.is_empty(), "a field of the witness has no variable");
        Self { rows: builder.rows, is_declared }
    }

    /// Classifies all rows but `removed_row` in order, or returns a variable that no rule determines.
    fn classify_rows(&self, removed_row: Option<usize>) -> Result<Vec<RowKind>, usize> {
        let mut is_determined = self.is_declared.clone();
        let mut bits = BTreeSet::new();
        let mut kinds = Vec::new();
        for (_, row) in self.rows.iter().enumerate().filter(|(index, _)| Some(*index) != removed_row) {
            let unknowns = row.each_ref().map(|combination| {
                combination.0.iter().map(|term| term.0).filter(|&index| !is_determined[index]).collect::<Vec<_>>()
            });
            let kind =
                classify_row(row, unknowns.each_ref().map(Vec::len), &bits).ok_or_else(|| unknowns.concat()[0])?;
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

fn list_fields(values: &mut WitnessValues) -> Vec<&mut Scalar> {
    let mut fields = vec![&mut values.spending_key, &mut values.home_bank, &mut values.recipient, &mut values.amount];
    fields.extend([&mut values.change_amount, &mut values.change_blinding, &mut values.is_output_registered]);
    fields.extend(values.gap_bounds.iter_mut().chain(&mut values.escrow_randomness_bits.0));
    fields.extend(values.gap_path.position_bits.as_flattened_mut());
    fields.extend(values.gap_path.levels.as_flattened_mut());
    for input in &mut values.inputs {
        fields.extend([&mut input.amount, &mut input.is_registered, &mut input.blinding]);
        fields.extend(input.path.position_bits.as_flattened_mut());
        fields.extend(input.path.levels.as_flattened_mut());
    }
    fields
}

fn classify_row([a, b, c]: &Row, unknown_counts: [usize; 3], bits: &BTreeSet<usize>) -> Option<RowKind> {
    let one = (0, Scalar::ONE);
    let is_binary_sum = || {
        let weights = std::iter::successors(Some(Scalar::ONE), |weight| Some(weight.double()));
        a.0.len() <= Scalar::CAPACITY as usize
            && a.0.iter().zip(weights).all(|((index, factor), weight)| bits.contains(index) && *factor == weight)
    };
    match (unknown_counts, &b.0[..]) {
        (_, &[(_, factor)]) if factor == Scalar::ONE && a == b && b == c => Some(RowKind::Bit),
        ([0, 0, 0], _) => Some(RowKind::Assertion),
        ([0, 0, 1], _) => Some(RowKind::Product),
        ([1, 0, 0], _) if c.0 == [one] => Some(RowKind::Inverse),
        ([1, 0, 0], &[constant, (_, factor)]) if constant == one && factor.square() == EDWARDS_D.square() => {
            Some(RowKind::EdwardsQuotient)
        }
        ([_, 0, 0], _) if b.0 == [one] && is_binary_sum() => Some(RowKind::Decomposition),
        _ => None,
    }
}

fn count_rows(kinds: Vec<RowKind>) -> [(RowKind, usize); 6] {
    EXPECTED_ROW_COUNTS.map(|(kind, _)| (kind, kinds.iter().filter(|&&other| other == kind).count()))
}

#[test]
fn determines_every_variable_from_the_declared_inputs() {
    assert_eq!(Circuit::synthesize().classify_rows(None).map(count_rows), Ok(EXPECTED_ROW_COUNTS));
}

#[test]
fn finds_an_undetermined_variable_after_removing_a_row() {
    let circuit = Circuit::synthesize();
    let kinds = circuit.classify_rows(None).unwrap();
    let mut last_rows: BTreeMap<_, _> = kinds.into_iter().zip(0..).collect();
    // Declared bits and assertions determine nothing, so only `EXPECTED_ROW_COUNTS` detects their removal.
    last_rows.insert(RowKind::Bit, last_rows[&RowKind::Decomposition] - 1);
    last_rows.remove(&RowKind::Assertion);
    for (kind, row) in last_rows {
        assert!(circuit.classify_rows(Some(row)).is_err(), "{kind:?} row {row}");
    }
}
