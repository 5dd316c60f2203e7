//! Dishonest witnesses of the account and sweep circuits, built from bare field elements. Passing these tests does not
//! prove soundness.

use super::account::synthesize_account;
use super::builder::{Builder, split_bits};
use super::tests::{forge_path, hash_scalars, list_free_variables};
use super::transition::synthesize_sweep;
use super::values::{AccountValues, PathValues, TransitionValues};
use super::wire::Terms;
use super::*;
use crate::sample::build_note_tree;
use crate::{Instance, generate_sample_account_operation, generate_sample_sweep};
use Statement::*;
use ff::{Field, PrimeField};
use septet_crypto::poseidon::Domain;
use septet_crypto::{DUMMY_POSITION, NoteCommitment, NotePath};
use std::sync::LazyLock;

// Indexes of public inputs in both circuits.
const ANCHOR: usize = 0;
const MONTH: usize = 2;
// Indexes of public inputs in the account circuit.
const PUBLIC_AMOUNT: usize = 24;
const FREEZE_ROOT: usize = 25;
const IS_PUBLIC: usize = 26;
const IS_OPENING: usize = 28;

/// One of the two circuits.
struct Subject {
    system: ConstraintSystem,
    /// Each public input that follows from the witness, with the statement that computes it and its row.
    claims: Vec<(usize, Statement, usize)>,
}

impl Subject {
    /// `claim_groups` are the statements of the inputs after the shared ones, each with its number of inputs.
    fn new(circuit: Circuit, claim_groups: &[(Option<Statement>, usize)]) -> Self {
        let shared = [StateNullifier, StateCommitment, TracingTag, EphemeralKey, EphemeralKey, BalanceCiphertext];
        let others = claim_groups.iter().flat_map(|&(statement, count)| vec![statement; count]);
        let system = (circuit.synthesize_system)();
        let find_row =
            |input: usize| system.rows.iter().position(|row| row[2].0 == [(input + 1, Scalar::ONE)]).unwrap();
        let claims = (shared.map(Some).into_iter().chain(others).zip(11..))
            .filter_map(|(statement, input)| Some((input, statement?, find_row(input))))
            .collect();
        Self { system, claims }
    }
}

static ACCOUNT: LazyLock<Subject> = LazyLock::new(|| {
    let claim_groups = [
        (Some(Nullifier), 1),
        (Some(PositionCiphertext), 1),
        (Some(IdNullifier), 1),
        (Some(OutputCommitment), 1),
        (Some(EscrowCiphertext), 3),
        (None, 3),
        (Some(PublicAccount), 1),
        (None, 1),
        (Some(TracingPoint), 2),
    ];
    Subject::new(Circuit::ACCOUNT, &claim_groups)
});

static SWEEP: LazyLock<Subject> =
    LazyLock::new(|| Subject::new(Circuit::SWEEP, &[(Some(Nullifier), 16), (Some(PositionCiphertext), 3)]));

fn compute_power_of_two(exponent: u32) -> Scalar {
    Scalar::from_u128(1 << exponent)
}

/// A witness and public inputs that need not agree. A sweep uses only `values.transition`.
#[derive(Clone)]
struct Forgery {
    is_sweep: bool,
    inputs: Vec<Scalar>,
    values: AccountValues,
}

impl Forgery {
    /// Pays 120 and withdraws 5, from a balance of 1,000 and a note of 50.
    fn from_honest_payment() -> Self {
        let (inputs, witness) = generate_sample_account_operation(&mut rand::rng());
        Self::new(false, inputs.list_scalars(), AccountValues::new(&witness, inputs.transition.state_nullifier))
    }

    fn from_honest_sweep() -> Self {
        let (inputs, witness) = generate_sample_sweep(&mut rand::rng());
        let mut values = AccountValues::default();
        values.transition = TransitionValues::new(&witness, inputs.transition.state_nullifier);
        Self::new(true, inputs.list_scalars(), values)
    }

    fn new(is_sweep: bool, inputs: Vec<Scalar>, values: AccountValues) -> Self {
        let mut forgery = Self { is_sweep, inputs, values };
        forgery.change_tree(|values| values.source.balance = Scalar::from(1000));
        forgery.derive_claims(None);
        forgery
    }

    fn get_subject(&self) -> &'static Subject {
        if self.is_sweep { &SWEEP } else { &ACCOUNT }
    }

    fn synthesize<T: Terms>(&self) -> Builder<T> {
        if self.is_sweep {
            synthesize_sweep(&self.inputs, &self.values.transition)
        } else {
            synthesize_account(&self.inputs, &self.values)
        }
    }

    /// Gives every claim but `kept_input` the value that the circuit computes. The position pads depend on the claimed
    /// `R`, which takes a second pass.
    fn derive_claims(&mut self, kept_input: Option<usize>) {
        for _ in 0..2 {
            let assignment = self.synthesize::<()>().assignment;
            for &(input, _, row) in self.get_subject().claims.iter().filter(|claim| Some(claim.0) != kept_input) {
                self.inputs[input] = assignment.a[row] * assignment.b[row];
            }
        }
    }

    fn derive_sender(&self) -> Scalar {
        let values = &self.values.transition;
        let account_key = hash_scalars(Domain::AccountKey, [values.spending_key, Scalar::ZERO]);
        hash_scalars(Domain::AccountId, [account_key, values.home_bank])
    }

    fn commit_source(&self) -> Scalar {
        let TransitionValues { source, tracing_secret_bits, .. } = &self.values.transition;
        let secret = tracing_secret_bits.0.iter().rfold(Scalar::ZERO, |sum, bit| sum.double() + bit);
        let fields = [(source.balance, 0), (source.counter, 64), (source.index, 112), (source.month, 160)];
        let packed = (fields.into_iter().chain([(source.subaccount, 176)]))
            .map(|(field, offset)| field * Scalar::from(2).pow_vartime([offset]))
            .sum();
        hash_scalars(Domain::StateCommitment, [self.derive_sender(), secret, packed, source.blinding])
    }

    fn commit_note(&self, index: usize) -> Scalar {
        let input = &self.values.transition.notes[index].input;
        hash_scalars(Domain::NoteCommitment, [self.derive_sender(), input.amount, input.is_registered, input.blinding])
    }

    /// Returns the leaves of the source state and of the notes.
    fn list_leaves(&self) -> Vec<Scalar> {
        let notes = (0..self.values.transition.notes.len()).map(|index| self.commit_note(index));
        [self.commit_source()].into_iter().chain(notes).collect()
    }

    fn set_leaves(&mut self, leaves: &[Scalar]) {
        let (anchor, paths) =
            build_note_tree(&leaves.iter().map(|&leaf| NoteCommitment::from(leaf)).collect::<Vec<_>>());
        self.inputs[ANCHOR] = anchor.0.to_scalar();
        self.values.transition.source_path = (&paths[0]).into();
        for (note, path) in self.values.transition.notes.iter_mut().zip(&paths[1..]) {
            note.input.path = path.into();
        }
    }

    /// Changes the source state or the notes, and puts them under a new anchor, whatever they are.
    fn change_tree(&mut self, apply_change: impl FnOnce(&mut TransitionValues)) {
        apply_change(&mut self.values.transition);
        self.set_leaves(&self.list_leaves());
    }

    /// Like [`Self::change_tree`], in a subaccount's first operation, so that no field of the source reaches the new state.
    fn change_unused_source(&mut self, apply_change: impl FnOnce(&mut TransitionValues)) {
        self.start_subaccount(5);
        self.change_tree(apply_change);
    }

    /// Gives the leaf at `index` of [`Self::list_leaves`] to another account.
    fn use_foreign_leaf(&mut self, index: usize) {
        let (mut leaves, mut other) = (self.list_leaves(), self.clone());
        other.values.transition.home_bank += Scalar::ONE;
        leaves[index] = other.list_leaves()[index];
        self.set_leaves(&leaves);
    }

    fn forge_source_path(&mut self) {
        self.values.transition.source_path = forge_path(Domain::NoteNode, self.commit_source());
    }

    /// Starts `subaccount` with a first note of 1,050, so that the total stays the same.
    fn start_subaccount(&mut self, subaccount: u64) {
        self.change_tree(|values| {
            (values.is_first, values.subaccount) = (Scalar::ONE, subaccount.into());
            values.notes[0].input.amount = Scalar::from(1050);
        });
    }

    fn use_dummy_note(&mut self, amount: u64, position: u64) {
        self.set_dummy_note(self.values.transition.notes.len() - 1, amount, position);
    }

    fn set_dummy_note(&mut self, index: usize, amount: u64, position: u64) {
        self.values.transition.notes[index].input.amount = amount.into();
        let path = NotePath::create_dummy(Domain::NoteNode, self.commit_note(index).into(), position);
        let note = &mut self.values.transition.notes[index];
        (note.is_dummy, note.input.path) = (Scalar::ONE, PathValues::from(&path));
    }

    /// Makes the leaf of `domain` and `leaf_inputs` the only one under the freeze root.
    fn set_freeze_leaf(&mut self, domain: Domain, leaf_inputs: [Scalar; 2]) {
        self.values.is_held = u64::from(domain == Domain::HoldLeaf).into();
        self.values.freeze_leaf_inputs = leaf_inputs;
        self.values.freeze_path = forge_path(Domain::FreezeNode, hash_scalars(domain, leaf_inputs));
        self.inputs[FREEZE_ROOT] = hash_scalars(Domain::FreezeNode, *self.values.freeze_path.levels.last().unwrap());
    }

    fn set_hold(&mut self, floor: u64) {
        self.set_freeze_leaf(Domain::HoldLeaf, [self.derive_sender(), floor.into()]);
    }

    fn set_outflow(&mut self, is_to_self: bool, amount: u64, public_amount: u64) {
        self.values.recipient = self.derive_sender() + Scalar::from(u64::from(!is_to_self));
        (self.values.amount, self.inputs[PUBLIC_AMOUNT]) = (amount.into(), public_amount.into());
    }

    fn make_burn(&mut self, amount: u64) {
        (self.inputs[IS_PUBLIC], self.inputs[FREEZE_ROOT]) = (Scalar::ONE, Scalar::ZERO);
        self.set_outflow(true, 0, amount);
    }

    fn make_opening(&mut self) {
        self.make_burn(0);
        self.start_subaccount(0);
        self.inputs[IS_OPENING] = Scalar::ONE;
        self.forge_source_path();
    }

    fn find_violations(&self) -> BTreeSet<Statement> {
        self.synthesize::<()>().assignment.find_violations()
    }

    /// Returns the row whose removal would let this witness pass with the claims that it computes, if there is one.
    fn find_only_violated_row(&self) -> Option<usize> {
        let Assignment { a, b, c, .. } = &self.synthesize::<()>().assignment;
        let is_claim = |row| self.get_subject().claims.iter().any(|claim| claim.2 == row);
        let mut rows = (0..c.len()).filter(|&row| a[row] * b[row] != c[row] && !is_claim(row));
        rows.next().filter(|_| rows.next().is_none())
    }
}

/// A description, the only statement that the change violates if any, and the change. All claims are then recomputed.
type Case = (&'static str, Option<Statement>, fn(&mut Forgery));

const TRANSITION_CASES: &[Case] = &[
    ("no change", None, |_| {}),
    ("dummy note", None, |forgery| forgery.use_dummy_note(0, DUMMY_POSITION)),
    ("flagged note", None, |forgery| forgery.change_tree(|values| values.notes[0].input.is_registered = Scalar::ONE)),
    ("last subaccount", None, |forgery| forgery.start_subaccount(63)),
    ("last month", None, |forgery| forgery.inputs[MONTH] = Scalar::from(65_535)),
    ("invented balance", Some(StateExists), |forgery| {
        forgery.values.transition.source.balance += Scalar::ONE;
        forgery.forge_source_path();
    }),
    ("invented counter", Some(StateExists), |forgery| forgery.values.transition.source.counter += Scalar::ONE),
    ("skipped tag index", Some(StateExists), |forgery| forgery.values.transition.source.index += Scalar::ONE),
    ("earlier source month", Some(StateExists), |forgery| forgery.values.transition.source.month -= Scalar::ONE),
    ("another account's state", Some(StateExists), |forgery| forgery.use_foreign_leaf(0)),
    ("another tracing secret", Some(StateExists), |forgery| {
        forgery.values.transition.tracing_secret_bits.0 = split_bits(&[1; 32]);
    }),
    ("non-binary digits of the tracing secret", Some(StateExists), |forgery| {
        let bits = &mut forgery.values.transition.tracing_secret_bits.0;
        bits[0] += Scalar::from(4);
        bits[2] -= Scalar::ONE;
    }),
    ("subaccount of an unopened account", Some(StateExists), |forgery| {
        forgery.start_subaccount(5);
        forgery.forge_source_path();
    }),
    ("subaccount with another tracing secret", Some(StateExists), |forgery| {
        forgery.start_subaccount(5);
        forgery.values.transition.tracing_secret_bits.0 = split_bits(&[1; 32]);
    }),
    ("counter moved into the balance", Some(SourceRange), |forgery| {
        forgery.values.transition.source.counter -= Scalar::ONE;
        forgery.values.transition.source.balance += compute_power_of_two(64);
        forgery.start_subaccount(5);
    }),
    ("oversized source counter", Some(SourceRange), |forgery| {
        forgery.change_unused_source(|values| values.source.counter = compute_power_of_two(48));
    }),
    ("oversized source index", Some(SourceRange), |forgery| {
        forgery.change_unused_source(|values| values.source.index = compute_power_of_two(48));
    }),
    ("negative source month", Some(SourceRange), |forgery| {
        forgery.change_unused_source(|values| values.source.month = -Scalar::ONE);
    }),
    ("oversized source subaccount", Some(SourceRange), |forgery| {
        forgery.change_unused_source(|values| values.source.subaccount = Scalar::from(64));
    }),
    ("balance copied to another subaccount", Some(SameSubaccount), |forgery| {
        forgery.values.transition.subaccount = Scalar::ONE;
    }),
    ("non-binary is_first that doubles the balance", Some(SameSubaccount), |forgery| {
        forgery.values.transition.is_first = -Scalar::ONE;
    }),
    ("earlier month", Some(MonthOrder), |forgery| forgery.inputs[MONTH] -= Scalar::ONE),
    ("negative note", Some(AmountRange), |forgery| {
        forgery.change_tree(|values| values.notes[0].input.amount = -Scalar::ONE);
    }),
    ("invented note", Some(InputExists), |forgery| {
        forgery.values.transition.notes[0].input.path = forge_path(Domain::NoteNode, forgery.commit_note(0));
    }),
    ("another account's note", Some(InputExists), |forgery| forgery.use_foreign_leaf(1)),
    ("position of a sibling", Some(InputExists), |forgery| {
        forgery.values.transition.notes[0].input.path.position_bits[20][1] = Scalar::ONE;
    }),
    ("non-binary flag", Some(InputExists), |forgery| {
        forgery.change_tree(|values| values.notes[0].input.is_registered = Scalar::from(2));
    }),
    ("dummy with an amount", Some(DummyNote), |forgery| forgery.use_dummy_note(1, DUMMY_POSITION)),
    ("dummy at another payment's position", Some(DummyNote), |forgery| forgery.use_dummy_note(0, 7)),
    ("subaccount 64", Some(NewStateRange), |forgery| forgery.start_subaccount(64)),
    ("month 65,536", Some(NewStateRange), |forgery| forgery.inputs[MONTH] = compute_power_of_two(16)),
    ("counter overflow", Some(NewStateRange), |forgery| {
        forgery.change_tree(|values| values.source.counter = compute_power_of_two(48) - Scalar::ONE);
    }),
    ("index overflow", Some(NewStateRange), |forgery| {
        forgery.change_tree(|values| values.source.index = compute_power_of_two(48) - Scalar::ONE);
    }),
    ("balance overflow", Some(NewStateRange), |forgery| {
        forgery.change_tree(|values| values.notes[0].input.amount = u64::MAX.into());
    }),
    ("non-binary digit of r", Some(EphemeralKey), |forgery| {
        forgery.values.transition.escrow_randomness_bits.0[0] = Scalar::from(2);
    }),
];

const SWEEP_CASES: &[Case] = &[
    ("one note", None, |forgery| (1..16).for_each(|index| forgery.set_dummy_note(index, 0, DUMMY_POSITION))),
    ("no note", Some(FirstNote), |forgery| (0..16).for_each(|index| forgery.set_dummy_note(index, 0, DUMMY_POSITION))),
    ("one note as the first and the last input", Some(DistinctInputs), |forgery| {
        forgery.values.transition.notes[15] = forgery.values.transition.notes[0].clone();
    }),
    ("invented last note", Some(InputExists), |forgery| {
        forgery.values.transition.notes[15].input.amount += Scalar::ONE
    }),
];

/// The sender has 1,050 before the outflow, and 925 after the default one.
const ACCOUNT_CASES: &[Case] = &[
    ("whole balance", None, |forgery| forgery.set_outflow(false, 1000, 50)),
    ("excess payment", Some(NewStateRange), |forgery| forgery.set_outflow(false, 1001, 50)),
    ("excess withdrawal", Some(NewStateRange), |forgery| forgery.set_outflow(false, 1000, 51)),
    ("excess burn", Some(NewStateRange), |forgery| forgery.make_burn(1051)),
    ("negative payment", Some(AmountRange), |forgery| forgery.values.amount = -Scalar::ONE),
    ("source balance spent in a first operation", Some(NewStateRange), |forgery| {
        (forgery.values.transition.is_first, forgery.values.transition.subaccount) = (Scalar::ONE, Scalar::ONE);
    }),
    // Freezes.
    ("gap of one id", None, |forgery| forgery.set_freeze_leaf(Domain::FreezeGap, [forgery.derive_sender(); 2])),
    ("gap below the sender", Some(SenderInGap), |forgery| {
        forgery.set_freeze_leaf(Domain::FreezeGap, [forgery.derive_sender() - Scalar::ONE; 2]);
    }),
    ("gap above the sender", Some(SenderInGap), |forgery| {
        forgery.set_freeze_leaf(Domain::FreezeGap, [forgery.derive_sender() + Scalar::ONE; 2]);
    }),
    ("empty gap", Some(SenderInGap), |forgery| {
        forgery.set_freeze_leaf(Domain::FreezeGap, [forgery.derive_sender() + Scalar::ONE, forgery.derive_sender()]);
    }),
    ("widened gap", Some(FreezeLeafExists), |forgery| forgery.values.freeze_leaf_inputs[1] += Scalar::ONE),
    ("another freeze root", Some(FreezeLeafExists), |forgery| forgery.inputs[FREEZE_ROOT] += Scalar::ONE),
    // Holds.
    ("payment down to the floor", None, |forgery| forgery.set_hold(925)),
    ("payment below the floor", Some(Floor), |forgery| forgery.set_hold(926)),
    ("withdrawal below the floor", Some(Floor), |forgery| {
        forgery.set_hold(1050);
        forgery.set_outflow(true, 0, 1);
    }),
    ("self-payment below the floor", Some(Floor), |forgery| {
        forgery.set_hold(1050);
        forgery.set_outflow(true, 1, 0);
    }),
    ("absorption below the largest floor", None, |forgery| {
        forgery.set_hold(u64::MAX);
        forgery.set_outflow(true, 0, 0);
    }),
    ("payment below the largest floor", Some(Floor), |forgery| forgery.set_hold(u64::MAX)),
    ("lowered floor", Some(FreezeLeafExists), |forgery| {
        forgery.set_hold(926);
        forgery.values.freeze_leaf_inputs[1] -= Scalar::ONE;
    }),
    ("gap used as a hold", Some(FreezeLeafExists), |forgery| {
        forgery.set_freeze_leaf(Domain::FreezeGap, [forgery.derive_sender(), Scalar::ZERO]);
        forgery.values.is_held = Scalar::ONE;
    }),
    ("hold used as a gap", Some(FreezeLeafExists), |forgery| {
        forgery.set_freeze_leaf(Domain::HoldLeaf, [forgery.derive_sender(); 2]);
        forgery.values.is_held = Scalar::ZERO;
    }),
    ("another account's hold", Some(HoldOwner), |forgery| {
        forgery.set_freeze_leaf(Domain::HoldLeaf, [forgery.derive_sender() - Scalar::ONE, Scalar::ZERO]);
    }),
    // The domain 6 + 3 * is_held is that of a note if `is_held` is -1.
    ("non-binary is_held that selects another domain", Some(HoldOwner), |forgery| {
        forgery.set_freeze_leaf(Domain::NoteCommitment, [forgery.derive_sender(); 2]);
        forgery.set_outflow(true, 0, 0);
        forgery.values.is_held = -Scalar::ONE;
    }),
    ("self-payment from a held subaccount", None, |forgery| {
        forgery.start_subaccount(5);
        forgery.set_hold(u64::MAX);
        forgery.set_outflow(true, 1050, 0);
    }),
    ("payment from a held subaccount", Some(HeldSubaccount), |forgery| {
        forgery.start_subaccount(5);
        forgery.set_hold(0);
        forgery.set_outflow(false, 1, 0);
    }),
    ("withdrawal from a held subaccount", Some(HeldSubaccount), |forgery| {
        forgery.start_subaccount(5);
        forgery.set_hold(0);
        forgery.set_outflow(true, 0, 1);
    }),
    // Public operations.
    ("burn of the whole balance", None, |forgery| forgery.make_burn(1050)),
    ("burn with an amount in its output", Some(PublicOutput), |forgery| {
        forgery.make_burn(1);
        forgery.values.amount = Scalar::ONE;
    }),
    ("burn with another recipient", Some(PublicOutput), |forgery| {
        forgery.make_burn(1);
        forgery.set_outflow(false, 0, 1);
    }),
    ("burn from an invented state", Some(StateExists), |forgery| {
        forgery.make_burn(1);
        forgery.forge_source_path();
    }),
    ("non-binary is_public", Some(PublicAccount), |forgery| {
        forgery.set_outflow(true, 0, 0);
        forgery.inputs[IS_PUBLIC] = Scalar::from(2);
    }),
    ("opening", None, Forgery::make_opening),
    ("opening with an invented balance", Some(Opening), |forgery| {
        forgery.make_opening();
        forgery.values.transition.is_first = Scalar::ZERO;
    }),
    ("opening with an invented note", Some(InputExists), |forgery| {
        forgery.make_opening();
        forgery.values.transition.notes[0].input.path = forge_path(Domain::NoteNode, forgery.commit_note(0));
    }),
    ("opening of another subaccount", Some(Opening), |forgery| {
        forgery.make_opening();
        forgery.values.transition.subaccount = Scalar::ONE;
    }),
    ("opening with a withdrawal", Some(Opening), |forgery| {
        forgery.make_opening();
        forgery.inputs[PUBLIC_AMOUNT] = Scalar::ONE;
    }),
    ("private opening", Some(Opening), |forgery| {
        forgery.make_opening();
        forgery.inputs[IS_PUBLIC] = Scalar::ZERO;
        forgery.set_hold(0);
    }),
    ("non-binary is_dummy", Some(InputExists), |forgery| {
        forgery.make_opening();
        forgery.use_dummy_note(0, DUMMY_POSITION);
        let note = &mut forgery.values.transition.notes[0];
        note.is_dummy = Scalar::from(2);
        forgery.inputs[ANCHOR] = hash_scalars(Domain::NoteNode, *note.input.path.levels.last().unwrap());
    }),
    ("non-binary is_opening", Some(Opening), |forgery| {
        forgery.make_opening();
        forgery.change_tree(|_| {});
        forgery.inputs[IS_OPENING] = Scalar::from(2);
    }),
];

/// Runs `cases` and a false value of each claim. Every statement of the circuit must be the only violation of one.
fn check_cases(honest: &Forgery, cases: &[Case]) {
    let mut untested: BTreeSet<_> = honest.synthesize::<()>().assignment.sections.iter().map(|run| run.1).collect();
    for (description, statement, apply_change) in TRANSITION_CASES.iter().chain(cases) {
        let mut forgery = honest.clone();
        apply_change(&mut forgery);
        forgery.derive_claims(None);
        assert_eq!(forgery.find_violations(), BTreeSet::from_iter(*statement), "{description}");
        untested.retain(|other| Some(*other) != *statement);
    }
    for &(input, statement, _) in &honest.get_subject().claims {
        let mut forgery = honest.clone();
        forgery.inputs[input] += Scalar::ONE;
        forgery.derive_claims(Some(input));
        assert_eq!(forgery.find_violations(), [statement].into(), "public input {input}");
        untested.remove(&statement);
    }
    // With one note, `DistinctInputs` has no constraint.
    assert_eq!(untested, BTreeSet::from_iter((!honest.is_sweep).then_some(DistinctInputs)));
}

#[test]
fn rejects_inconsistent_account_witness() {
    check_cases(&Forgery::from_honest_payment(), ACCOUNT_CASES);
}

#[test]
fn rejects_inconsistent_sweep_witness() {
    check_cases(&Forgery::from_honest_sweep(), SWEEP_CASES);
}

/// Returns three forgeries for each height of the path that `get_path` selects in `honest`. Each is `dishonest`, whose
/// path leads from `leaf` to another root, and joins the honest path at that height: with the honest position bits, or
/// with a non-binary low or high bit that interpolates between two children.
fn splice_paths<const DEPTH: usize>(
    (honest, dishonest): (&Forgery, &Forgery),
    (domain, leaf): (Domain, Scalar),
    get_path: fn(&mut Forgery) -> &mut PathValues<DEPTH>,
) -> Vec<Forgery> {
    let (honest_path, forged_path) = (get_path(&mut honest.clone()).clone(), forge_path::<DEPTH>(domain, leaf));
    let mut forgeries = Vec::new();
    for height in 0..DEPTH {
        let node = height.checked_sub(1).map_or(leaf, |below| hash_scalars(domain, forged_path.levels[below]));
        let mut path = honest_path.clone();
        path.levels[..height].copy_from_slice(&forged_path.levels[..height]);
        path.position_bits[..height].copy_from_slice(&forged_path.position_bits[..height]);
        let children = path.levels[height];
        let interpolate = |index: usize| (node - children[0]) * (children[index] - children[0]).invert().unwrap();
        for bits in [path.position_bits[height], [interpolate(1), Scalar::ZERO], [Scalar::ZERO, interpolate(2)]] {
            path.position_bits[height] = bits;
            let mut forgery = dishonest.clone();
            *get_path(&mut forgery) = path.clone();
            forgeries.push(forgery);
        }
    }
    forgeries
}

/// Returns a forgery for each row of the three paths, and for each digit of `a` and `r`.
fn forge_paths_and_digits(honest: &Forgery) -> Vec<Forgery> {
    let mut honest = honest.clone();
    honest.set_hold(925);
    let mut dishonest = [(); 3].map(|()| honest.clone());
    dishonest[0].values.transition.source.balance += Scalar::ONE;
    dishonest[1].values.transition.notes[0].input.amount += Scalar::ONE;
    dishonest[2].values.freeze_leaf_inputs[1] = Scalar::ZERO;
    let [state, note, hold] = &dishonest;
    let hold_leaf = hash_scalars(Domain::HoldLeaf, hold.values.freeze_leaf_inputs);
    let mut forgeries = [
        splice_paths((&honest, state), (Domain::NoteNode, state.commit_source()), |forgery| {
            &mut forgery.values.transition.source_path
        }),
        splice_paths((&honest, note), (Domain::NoteNode, note.commit_note(0)), |forgery| {
            &mut forgery.values.transition.notes[0].input.path
        }),
        splice_paths((&honest, hold), (Domain::FreezeNode, hold_leaf), |forgery| &mut forgery.values.freeze_path),
    ]
    .concat();

    // An opening's source is in no tree, so any `a` serves.
    honest.make_opening();
    for index in 0..honest.values.transition.tracing_secret_bits.0.len() {
        let [mut secret, mut randomness] = [(); 2].map(|()| honest.clone());
        secret.values.transition.tracing_secret_bits.0[index] = Scalar::from(2);
        secret.forge_source_path();
        randomness.values.transition.escrow_randomness_bits.0[index] = Scalar::from(2);
        forgeries.extend([secret, randomness]);
    }
    forgeries
}

/// A mutation test: without any one of these rows, one of the dishonest witnesses would satisfy the circuit.
#[test]
fn needs_each_restricting_row_of_the_account_circuit() {
    let honest = Forgery::from_honest_payment();
    let mut forgeries = forge_paths_and_digits(&honest);
    for (_, _, apply_change) in TRANSITION_CASES.iter().chain(ACCOUNT_CASES) {
        let mut forgery = honest.clone();
        apply_change(&mut forgery);
        forgeries.push(forgery);
    }
    let mut rows = uniqueness_tests::list_restricting_account_rows();
    // The assertions, the range checks, the digits of `a` and `r`, the position bits and six flags.
    assert_eq!(rows.len(), 71 + 16 + 2 * 252 + 2 * (21 + 21 + 14) + 6);
    for row in forgeries.iter().filter_map(Forgery::find_only_violated_row) {
        rows.remove(&row);
    }
    let sections = honest.synthesize::<()>().assignment.sections.clone();
    let describe_row = |row| (row, sections.iter().rfind(|section| section.0 <= row).unwrap().1);
    assert_eq!(Vec::from_iter(rows.into_iter().map(describe_row)), []);
}

#[test]
fn rejects_opening_with_another_account_or_tracing_point() {
    let mut opening = Forgery::from_honest_payment();
    opening.make_opening();
    opening.derive_claims(None);
    for &(input, statement, _) in ACCOUNT.claims.iter().filter(|claim| claim.0 > IS_PUBLIC) {
        for value in [Scalar::ZERO, -opening.inputs[input]] {
            let mut forgery = opening.clone();
            forgery.inputs[input] = value;
            assert_eq!(forgery.find_violations(), [statement].into(), "public input {input}");
        }
    }
}

#[test]
fn rejects_false_result_of_comparison_with_zero() {
    let mut builder = Builder::<LinearCombination>::new(0);
    let wire = builder.allocate_variable(Scalar::ZERO);
    builder.compare_with_zero(&wire);
    for (value, is_zero) in [0, 3].into_iter().flat_map(|value| [0, 1, 2].map(|is_zero| (value, is_zero))) {
        let inverse = Scalar::from(value + is_zero).invert().unwrap_or(Scalar::ONE);
        let variables = [Scalar::ONE, value.into(), is_zero.into(), inverse];
        let is_satisfied = builder.rows.iter().all(|row| tests::is_row_satisfied(row, &variables));
        assert_eq!(is_satisfied, is_zero == u64::from(value == 0), "value {value}, is_zero {is_zero}");
    }
}

#[test]
fn constrains_every_variable_except_the_binding_with_the_same_rows_for_every_witness() {
    for honest in [Forgery::from_honest_payment(), Forgery::from_honest_sweep()] {
        let builder = honest.synthesize::<LinearCombination>();
        assert!(builder.rows == honest.get_subject().system.rows);
        assert_eq!(list_free_variables(&builder), [honest.inputs.len(); 2]);
    }
}

/// `names_each_circuit_by_the_hash_of_its_matrices` fixes every coefficient.
#[test]
fn fits_the_evaluation_domains() {
    let get_sizes = |system: &ConstraintSystem| {
        (system.input_variable_count, system.rows.len(), system.variable_count, system.get_domain_size())
    };
    assert_eq!(
        [&ACCOUNT, &SWEEP].map(|subject| get_sizes(&subject.system)),
        [(34, 31_332, 31_465, 1 << 15), (38, 127_041, 128_050, 1 << 17)]
    );
}
