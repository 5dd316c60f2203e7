//! Chains of account operations and sweeps, built as a wallet builds them, on a model of the ledger.

use ff::Field;
use rand::rng;
use septet_crypto::poseidon::Domain;
use septet_crypto::*;
use septet_proof::circuit::{Circuit, Relation, Statement, synthesize_assignment};
use septet_proof::*;
use std::collections::{BTreeMap, BTreeSet};

/// What the ledger keeps of one transition for a court.
struct TracedOperation {
    ephemeral_key: EscrowPoint,
    balance_ciphertext: FieldElement,
    position_ciphertext: Vec<FieldElement>,
}

/// One account on a ledger that checks the circuit's constraints and the nullifiers.
struct Model {
    spending_key: SpendingKey,
    tracing_secret: TracingSecret,
    account: AccountId,
    escrow_key: EscrowPoint,
    month: Month,
    month_secrets: BTreeMap<Month, EscrowRandomness>,
    leaves: Vec<NoteCommitment>,
    nullifiers: BTreeSet<Nullifier>,
    operations: BTreeMap<TracingTag, TracedOperation>,
    /// The latest state of each subaccount, with its position.
    states: BTreeMap<u8, (AccountState, u64)>,
}

impl Model {
    fn new() -> Self {
        let spending_key = SpendingKey::generate(&mut rng());
        let account = AccountId::derive(&spending_key.derive_account_key(), BankId::ALL[2]);
        Self {
            spending_key,
            tracing_secret: TracingSecret::generate(&mut rng()),
            account,
            escrow_key: EscrowRandomness::generate(&mut rng()).derive_ephemeral_key(),
            month: Month(684),
            month_secrets: [684, 685].map(|month| (Month(month), EscrowRandomness::generate(&mut rng()))).into(),
            leaves: vec![Note::for_registration(account).commit()],
            nullifiers: BTreeSet::new(),
            operations: BTreeMap::new(),
            states: BTreeMap::new(),
        }
    }

    /// Returns a model whose opening has absorbed a deposit of `amount`.
    fn open_account(amount: u64) -> Self {
        let mut model = Self::new();
        let deposit = model.deposit_amount(amount);
        model.submit_operation(&model.build_operation(0, Some(deposit), AccountAction::Opening)).unwrap();
        model
    }

    fn deposit_amount(&mut self, amount: u64) -> (Note, u64) {
        let note = Note::for_deposit(self.account, Amount(amount));
        self.leaves.push(note.commit());
        (note, self.leaves.len() as u64 - 1)
    }

    fn get_context(&self) -> LedgerContext {
        let mut frontier = NoteFrontier::default();
        frontier.append(&self.leaves);
        LedgerContext {
            anchor: frontier.compute_root(),
            escrow_key: self.escrow_key,
            month: self.month,
            month_key: MonthKey::new(self.month_secrets[&self.month].derive_ephemeral_key()),
        }
    }

    fn compute_path(&self, position: u64) -> NotePath {
        let mut tree = PartialNoteTree::default();
        let tile = TileId { level: 0, index: 0, width: self.leaves.len().try_into().unwrap() };
        tree.insert_tile(tile, self.leaves.iter().map(|leaf| leaf.0).collect());
        tree.compute_paths(&[position], self.leaves.len() as u64).unwrap().remove(0)
    }

    fn build_transition<const COUNT: usize>(&self, subaccount: u8, notes: &[(Note, u64)]) -> TransitionWitness<COUNT> {
        let prove_state = |&(state, position)| ProvenState { state, path: self.compute_path(position) };
        let source = match (self.states.get(&subaccount), self.states.get(&0)) {
            (Some(latest), _) => StateSource::Latest(prove_state(latest)),
            (None, Some(main)) => StateSource::NewSubaccount(subaccount.try_into().unwrap(), prove_state(main)),
            (None, None) => StateSource::Opening,
        };
        TransitionWitness {
            spending_key: self.spending_key.clone(),
            home_bank: BankId::ALL[2],
            tracing_secret: self.tracing_secret.clone(),
            source,
            notes: std::array::from_fn(|index| {
                notes.get(index).map(|&(note, position)| SpentNote { note, path: self.compute_path(position) })
            }),
            state_blinding: Scalar::random(&mut rng()).into(),
            escrow_randomness: EscrowRandomness::generate(&mut rng()),
        }
    }

    fn build_operation(&self, subaccount: u8, note: Option<(Note, u64)>, action: AccountAction) -> AccountWitness {
        AccountWitness { transition: self.build_transition(subaccount, note.as_slice()), action }
    }

    fn build_transfer(&self, id: Option<u8>, recipient: AccountId, amount: u64) -> Box<Transfer> {
        Box::new(Transfer {
            id: id.map(|byte| PaymentId([byte; 16])),
            recipient,
            amount: Amount(amount),
            withdrawal_amount: Amount::ZERO,
            freeze_witness: FreezeWitness::Gap(FreezeTree::default().find_gap(&self.account).unwrap()),
        })
    }

    fn build_payment(&self, subaccount: u8, note: Option<(Note, u64)>, id: Option<u8>, amount: u64) -> AccountWitness {
        let transfer = self.build_transfer(id, AccountId(9.into()), amount);
        self.build_operation(subaccount, note, AccountAction::Transfer(transfer))
    }

    /// Returns the output with its position, or the index of the first spent nullifier: state, note or id.
    fn submit_operation(&mut self, witness: &AccountWitness) -> Result<(Note, u64), usize> {
        let AccountEffects { inputs, new_state, output } = witness.compute_effects(&self.get_context()).unwrap();
        assert_eq!(synthesize_assignment(&inputs, witness).err(), None);
        self.apply_transition(&inputs.transition, &[inputs.id_nullifier], new_state)?;
        self.leaves.push(inputs.output_commitment);
        Ok((output, self.leaves.len() as u64 - 1))
    }

    fn submit_sweep(&mut self, subaccount: u8, notes: &[(Note, u64)]) -> Result<(), usize> {
        let witness: SweepWitness = self.build_transition(subaccount, notes);
        let (inputs, new_state) = witness.compute_effects(&self.get_context()).unwrap();
        assert_eq!(synthesize_assignment(&inputs, &witness).err(), None);
        self.apply_transition(&inputs.transition, &[], new_state)
    }

    fn apply_transition<const NOTE_COUNT: usize, const ELEMENT_COUNT: usize>(
        &mut self,
        transition: &TransitionInputs<NOTE_COUNT, ELEMENT_COUNT>,
        id_nullifiers: &[Nullifier],
        new_state: AccountState,
    ) -> Result<(), usize> {
        let nullifiers = [&[transition.state_nullifier][..], &transition.note_nullifiers, id_nullifiers].concat();
        if let Some(index) = nullifiers.iter().position(|nullifier| self.nullifiers.contains(nullifier)) {
            return Err(index);
        }
        self.nullifiers.extend(nullifiers);
        let operation = TracedOperation {
            ephemeral_key: transition.ephemeral_key,
            balance_ciphertext: transition.balance_ciphertext,
            position_ciphertext: transition.position_ciphertext.to_vec(),
        };
        assert!(self.operations.insert(transition.tracing_tag, operation).is_none());
        self.states.insert(new_state.subaccount.get(), (new_state, self.leaves.len() as u64));
        self.leaves.push(transition.state_commitment);
        Ok(())
    }

    /// Returns the subaccount, the absorbed positions and the new balance of each operation in `month`, from that
    /// month's secret and `tracing_point` alone.
    fn trace_month(&self, tracing_point: &EscrowPoint, month: Month) -> Vec<(u8, Vec<u64>, u64)> {
        let key =
            TracingKey::derive(&self.month_secrets[&month].derive_shared_point(tracing_point), self.account, month);
        let mut rows = Vec::new();
        for number in 0..Subaccount::COUNT {
            let tags = (0..).map(|index| key.derive_tag(number.try_into().unwrap(), index));
            for operation @ TracedOperation { ephemeral_key, .. } in tags.map_while(|tag| self.operations.get(&tag)) {
                let positions = match operation.position_ciphertext[..] {
                    [element] => key.decrypt_positions::<1, 1>(ephemeral_key, &[element]).unwrap().to_vec(),
                    ref all => key.decrypt_positions::<16, 3>(ephemeral_key, all.try_into().unwrap()).unwrap().to_vec(),
                };
                let balance_point = self.month_secrets[&month].derive_shared_point(ephemeral_key);
                let balance = key.decrypt_balance(&balance_point, operation.balance_ciphertext).unwrap();
                rows.push((number, positions.into_iter().flatten().collect(), balance.0));
            }
        }
        rows
    }
}

#[test]
fn traces_every_kind_of_operation_by_account_and_month() {
    let mut model = Model::new();
    let opening = model.build_operation(0, Some((Note::for_registration(model.account), 0)), AccountAction::Opening);
    let mode = opening.compute_effects(&model.get_context()).unwrap().inputs.mode;
    let AccountMode::Opening { tracing_point, .. } = mode else { panic!("mode is {mode:?}") };
    model.submit_operation(&opening).unwrap();
    let deposits = [100, 7, 7, 20].map(|amount| model.deposit_amount(amount));
    model.submit_operation(&model.build_payment(0, Some(deposits[0]), Some(1), 30)).unwrap();
    model.submit_sweep(63, &deposits[1..3]).unwrap();
    model.submit_operation(&model.build_payment(5, Some(deposits[3]), Some(2), 1)).unwrap();

    model.month = Month(685);
    let self_payment = AccountAction::Transfer(model.build_transfer(None, model.account, 14));
    let own_note = model.submit_operation(&model.build_operation(63, None, self_payment)).unwrap();
    model.submit_sweep(0, &[own_note]).unwrap();
    model.submit_operation(&model.build_operation(0, None, AccountAction::Burn(Amount(80)))).unwrap();

    let expected = [(0, vec![0], 0), (0, vec![3], 70), (5, vec![6], 19), (63, vec![4, 5], 14)];
    assert_eq!(model.trace_month(&tracing_point, Month(684)), expected);
    let expected = [(0, vec![own_note.1], 84), (0, vec![], 4), (63, vec![], 0)];
    assert_eq!(model.trace_month(&tracing_point, Month(685)), expected);
}

#[test]
fn repeats_a_nullifier_for_each_second_use_of_a_state_note_or_id() {
    let mut model = Model::open_account(100);
    let deposit = model.deposit_amount(50);
    let old_states = model.states.clone();
    model.submit_operation(&model.build_payment(1, Some(deposit), Some(1), 10)).unwrap();
    model.submit_operation(&model.build_payment(0, None, None, 10)).unwrap();

    assert_eq!(model.submit_operation(&model.build_payment(0, Some(deposit), None, 10)), Err(1));
    assert_eq!(model.submit_sweep(0, &[deposit]), Err(1));
    assert_eq!(model.submit_operation(&model.build_payment(0, None, Some(1), 20)), Err(2));
    let first_circuit_nullifier = model.spending_key.derive_nullifier(&deposit.0.commit(), deposit.1);
    assert!(model.nullifiers.contains(&first_circuit_nullifier));

    let mut second_start = model.build_payment(2, None, None, 0);
    let StateSource::NewSubaccount(subaccount, _) = &mut second_start.transition.source else { panic!("not new") };
    *subaccount = Subaccount::MAIN;
    assert_eq!(model.submit_operation(&second_start), Err(0));

    model.states = old_states;
    model.month = Month(685);
    let unspent_note = model.deposit_amount(1);
    for subaccount in [0, 1] {
        assert_eq!(model.submit_operation(&model.build_payment(subaccount, None, Some(2), 0)), Err(0));
        assert_eq!(model.submit_sweep(subaccount, &[unspent_note]), Err(0));
    }
    model.states.clear();
    model.tracing_secret = TracingSecret::generate(&mut rng());
    assert_eq!(model.submit_operation(&model.build_operation(0, None, AccountAction::Opening)), Err(0));
}

#[test]
fn keeps_the_nullifiers_and_changes_the_ciphertexts_in_a_retry() {
    let model = Model::open_account(100);
    let [first, second] =
        [(); 2].map(|()| model.build_payment(0, None, None, 10).compute_effects(&model.get_context()).unwrap().inputs);
    let list_stable = |inputs: &AccountInputs| {
        let transition = &inputs.transition;
        (transition.state_nullifier, transition.note_nullifiers, inputs.id_nullifier, transition.tracing_tag)
    };
    assert_eq!(list_stable(&first), list_stable(&second));
    assert_ne!(first.transition.balance_ciphertext, second.transition.balance_ciphertext);
    assert_ne!(first.transition.position_ciphertext, second.transition.position_ciphertext);
}

#[test]
fn pays_from_a_held_account_down_to_its_floor() {
    let model = Model::open_account(100);
    let (account, floor) = (model.account, Amount(60));
    let path = MerklePath::create_dummy(Domain::FreezeNode, HoldWitness::compute_leaf(account, floor), 77);
    for (amount, expected) in [(40, None), (41, Some(Statement::Floor))] {
        let mut transfer = model.build_transfer(None, AccountId(9.into()), amount);
        transfer.freeze_witness = FreezeWitness::Hold(HoldWitness { account, floor, path: path.clone() });
        let witness = model.build_operation(0, None, AccountAction::Transfer(transfer));
        let inputs = witness.compute_effects(&model.get_context()).unwrap().inputs;
        assert_eq!(synthesize_assignment(&inputs, &witness).err(), expected);
    }
}

#[test]
fn names_the_cause_of_a_witness_without_public_inputs() {
    let mut model = Model::open_account(100);
    let deposit = model.deposit_amount(u64::MAX);
    let mut transfer = model.build_transfer(None, model.account, 0);
    let FreezeWitness::Gap(gap) = &mut transfer.freeze_witness else { panic!("not a gap") };
    gap.bounds[1] = FieldElement::ZERO;
    let cases = [
        (model.build_payment(0, None, None, 101), WitnessError::InsufficientBalance { available: 100, outflow: 101 }),
        (model.build_payment(0, Some(deposit), None, 99), WitnessError::BalanceOverflow(1 << 64)),
        (model.build_operation(0, None, AccountAction::Opening), WitnessError::InconsistentOpening),
        (Model::new().build_payment(0, None, None, 0), WitnessError::InconsistentOpening),
        (model.build_operation(0, None, AccountAction::Transfer(transfer)), WitnessError::InconsistentFreezePath),
    ];
    for (witness, expected) in cases {
        assert_eq!(witness.compute_effects(&model.get_context()).err(), Some(expected));
    }
    let sweep: SweepWitness = Model::new().build_transition(0, &[]);
    assert_eq!(sweep.compute_effects(&model.get_context()).err(), Some(WitnessError::InconsistentOpening));
}

/// Public inputs as bare elements.
struct RawInstance(Vec<FieldElement>);

impl Instance for RawInstance {
    const COUNT: usize = 0;

    fn list_elements(&self) -> Vec<FieldElement> {
        self.0.clone()
    }
}

/// Proves with decoded keys, and checks that the proof is valid for `inputs` and for no other value of any input.
fn check_round_trip<W: Relation>(inputs: &W::Inputs, witness: &W) -> ProvingKey {
    let Circuit { hash, synthesize_system } = W::CIRCUIT;
    let bytes = generate_circuit_test_parameters(&synthesize_system(), &Trapdoor::generate(&mut rng())).to_bytes();
    let key = ProvingKey::from_bytes(&bytes, &ProvingKey::hash_bytes(&bytes)).unwrap();
    let verifying_key: VerifyingKey = decode(&encode(key.verifying_key())).unwrap();
    assert_eq!((verifying_key.get_circuit_hash(), verifying_key.get_input_count()), (hash, W::Inputs::COUNT));

    assert_eq!(VerifyingKey::read_input_count(&encode(&verifying_key)), Some(W::Inputs::COUNT));

    let (elements, proof) = (inputs.list_elements(), prove(&key, inputs, witness, &mut rng()).unwrap());
    let mut items = vec![(RawInstance(elements.clone()), proof), (RawInstance(elements[1..].to_vec()), proof)];
    for index in 0..elements.len() {
        let mut changed = elements.clone();
        changed[index] = (changed[index].to_scalar() + Scalar::ONE).into();
        items.push((RawInstance(changed), proof));
    }
    assert_eq!(find_invalid_proofs(&verifying_key, &items, &mut rng()), Vec::from_iter(1..items.len()));
    key
}

#[test]
fn proves_and_verifies_each_mode_of_account_operation() {
    let (inputs, witness) = generate_sample_account_operation(&mut rng());
    let key = check_round_trip(&inputs, &witness);

    let public_operations =
        [(Model::new(), AccountAction::Opening), (Model::open_account(9), AccountAction::Burn(Amount(9)))];
    let items = public_operations.map(|(model, action)| {
        let witness = model.build_operation(0, None, action);
        let inputs = witness.compute_effects(&model.get_context()).unwrap().inputs;
        let proof = prove(&key, &inputs, &witness, &mut rng()).unwrap();
        (inputs, proof)
    });
    assert!(verify_batch(key.verifying_key(), &items, &mut rng()));

    let (inputs, witness) = generate_sample_payment(&mut rng());
    assert!(matches!(prove(&key, &inputs, &witness, &mut rng()), Err(ProveError::KeyMismatch)));
}

#[test]
fn proves_and_verifies_a_sweep() {
    let (inputs, witness) = generate_sample_sweep(&mut rng());
    check_round_trip(&inputs, &witness);
}
