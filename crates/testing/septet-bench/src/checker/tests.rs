//! Each test seeds one kind of violation into a correct run.

use super::*;
use crate::{
    banks::FaultLog,
    history::{
        OrderRecord, PayeeKind, PaymentKind, PaymentRecord, ProofSource, QuorumChange, Reception, Response, Submission,
        WalletBalance, WalletHistory, WholePayment,
    },
};
use jubjub::{AffinePoint, Fr};
use septet_crypto::{
    AccountId, Amount, Digest, EscrowPlaintext, FreezeRoot, LedgerId, Month, NoteCommitment, NoteRoot, Nullifier,
    OrderId, Signature, TracingTag, get_escrow_generator, hash_value,
};
use septet_ledger::{Height, merkle_log::Frontier, *};
use septet_proof::{AccountTransition, SweepTransition};

const BANKS: [BankId; 7] = BankId::ALL;
const LEDGER_ID: LedgerId = LedgerId(Digest([1; 32]));
const SIGNATURE: Signature = Signature([2; 64]);
const SECOND_US: u64 = 1_000_000;

fn get_account(number: u8) -> AccountId {
    AccountId(crate::random::truncate_to_field(hash_value("test", &number).0))
}

/// A ledger that all banks hold, and the history that produced it.
#[derive(Default)]
struct Scenario {
    rows: Vec<LedgerRow>,
    history: History,
    faulty_banks: BTreeSet<BankId>,
    corrupting_banks: BTreeSet<BankId>,
    /// The number of ledger entries from earlier runs.
    earlier_entry_count: u64,
    is_within_capacity: bool,
    /// The default is 60.
    deadline_s: Option<u64>,
}

impl Scenario {
    /// Returns a correct run. Account 1 is frozen at its end, by order 0. Order 1 reveals payment 0.
    fn new() -> Self {
        Self::with_dealers(&BANKS[..5])
    }

    fn with_dealers(dealers: &[BankId]) -> Self {
        let mut scenario = Self::default();
        let deposit = Deposit { deposit_id: Digest::default(), account_id: get_account(1), amount: Amount(100) };
        let dealings =
            dealers.iter().map(|bank| (*bank, BankAction::Deal { epoch: Default::default(), dealing: vec![] }));
        for (bank, action) in dealings.chain([(BANKS[0], BankAction::Deposit(deposit))]) {
            scenario.commit_operation(Operation::Bank(SignedAction { bank, action, signature: SIGNATURE }));
        }
        let target = scenario.commit_payment(1, |_| {});
        scenario.commit_order(OrderAction::Freeze { accounts: [get_account(1)].into() });
        let recipients = Recipients { banks: BANKS.into(), court_key: None };
        scenario.commit_order(OrderAction::Reveal(Disclosure { target_count: 1, chunk_digests: vec![], recipients }));
        scenario.commit_payment(3, |_| {});
        let history = &mut scenario.history;
        history.orders[1].targets = vec![target];
        history.orders[1].revealed_rows = vec![(target, history.payments[0].plaintext)];
        history.wallets.balances = vec![create_balance(1, 90)];
        let payment = WholePayment::new(Some(PayeeKind::Shop), history.payments[0].plaintext, 0);
        history.wallets.payments = vec![WholePayment { sequence: Some(target), ..payment }];
        history.quorum_changes = vec![QuorumChange { time_us: 0, has_quorum: Some(true) }];
        scenario
    }

    fn commit_operation(&mut self, operation: Operation) -> Sequence {
        let index = self.rows.len() as u64;
        self.rows.push((
            LedgerEntry { sequence: Sequence(index), time_ms: index, operation_hash: operation.compute_hash() },
            operation,
        ));
        let mut frontier = Frontier::default();
        self.rows.iter().for_each(|(entry, _)| frontier.append(entry.compute_hash(), |_, _, _| {}));
        self.history.end_us += SECOND_US;
        self.history.checkpoints.push(Checkpoint {
            ledger_id: LEDGER_ID,
            height: Height(index),
            time_ms: index,
            previous_hash: Digest::default(),
            entry_count: index + 1,
            ledger_root: frontier.compute_root(),
            history_root: Digest::default(),
            anchor: Anchor { time_ms: 0, root: NoteRoot(0.into()), note_count: 0 },
            note_count: 0,
            freeze_root: FreezeRoot(0.into()),
            parameters_hash: Digest::default(),
            committee_epoch: Default::default(),
        });
        Sequence(index)
    }

    /// Commits a payment of 10 from account `sender` to account 2.
    fn commit_payment(&mut self, sender: u8, edit_body: impl FnOnce(&mut AccountBody)) -> Sequence {
        let mut body = create_body(self.history.payments.len() as u64);
        edit_body(&mut body);
        let plaintext = EscrowPlaintext { sender: get_account(sender), recipient: get_account(2), amount: Amount(10) };
        let mut record =
            PaymentRecord::new(PaymentKind::Valid, ProofSource::Real, plaintext, ProvenBody::Account(&body));
        let mut submission = Submission::new(Some(BANKS[0]), body.compute_hash(), self.history.end_us);
        let sequence = self.commit_operation(Operation::Account(body.into()));
        (submission.response, submission.received_us) = (Response::Certified(sequence), submission.sent_us + 1);
        record.submissions.push(submission);
        self.history.payments.push(record);
        sequence
    }

    fn commit_order(&mut self, action: OrderAction) -> OrderId {
        let case = CaseReference { court: "Court".into(), case_number: self.rows.len().to_string() };
        let content = Order {
            ledger_id: LEDGER_ID,
            proposer: BANKS[0],
            case,
            document_hash: Digest::default(),
            details_hash: Digest::default(),
            approval_deadline_ms: 0,
            action,
        };
        let (order_id, record) = (content.compute_id(), OrderRecord::new(content.get_kind(), &BANKS[..5], 0));
        let approvals = BANKS[..5].iter().map(|bank| (*bank, SIGNATURE)).collect();
        let sequences = [(BANKS[0], self.commit_operation(Operation::Order(Approved { content, approvals })))].into();
        self.history.orders.push(OrderRecord { order_id: Some(order_id), completed_us: Some(1), sequences, ..record });
        order_id
    }

    /// Adds bank 7's `response` to another submission of payment 0.
    fn add_response(&mut self, response: Response) {
        let submissions = &mut self.history.payments[0].submissions;
        submissions.push(Submission { bank: Some(BANKS[6]), response, ..submissions[0].clone() });
    }

    /// Adds a valid payment that ends with `response`, and then a minute in which other payments commit.
    fn add_unsettled_payment(&mut self, response: Response) -> &mut PaymentRecord {
        let (body, arrival_us, index) = (create_body(99), self.history.end_us, self.history.payments.len());
        let record = PaymentRecord::new(
            PaymentKind::Valid,
            ProofSource::Real,
            self.history.payments[1].plaintext,
            ProvenBody::Account(&body),
        );
        let submission = Submission { response, ..Submission::new(Some(BANKS[6]), body.compute_hash(), arrival_us) };
        self.history.payments.push(PaymentRecord { arrival_us, submissions: vec![submission], ..record });
        self.commit_payment(3, |_| {});
        self.history.end_us += 60 * SECOND_US;
        &mut self.history.payments[index]
    }

    /// Applies a fault log of the endurance workload. The run starts at Unix time 1,000 s.
    fn apply_fault_log(&mut self, process_exits: &str, periods: &[(u32, u32, &str)]) -> anyhow::Result<f64> {
        let format_period = |(start, end, faults): &(u32, u32, &str)| {
            format!("[[period]]\nstart_unix_s = {start}\nend_unix_s = {end}\n{faults}\n")
        };
        let text =
            format!("process_exits = [{process_exits}]\n{}", String::from_iter(periods.iter().map(format_period)));
        let workload = include_str!("../../../../../workloads/endurance.toml").parse().unwrap();
        self.history.epoch_unix_us = 1_000 * SECOND_US;
        text.parse::<FaultLog>()?.annotate_history(&mut self.history, &workload)
    }

    /// Returns the broken rules if `edit_ledger` changes the ledger of bank 1.
    fn list_broken_rules(self, edit_ledger: impl FnOnce(&mut Vec<LedgerRow>)) -> Vec<Rule> {
        self.list_violations(edit_ledger).iter().map(|violation| violation.rule).collect()
    }

    fn list_violations(self, edit_ledger: impl FnOnce(&mut Vec<LedgerRow>)) -> Vec<Violation> {
        let assumptions = Assumptions {
            blamable_banks: &self.faulty_banks | &self.corrupting_banks,
            faulty_banks: self.faulty_banks,
            first_recorded_sequence: Some(Sequence(self.earlier_entry_count)),
            payment_deadline: Duration::from_secs(self.deadline_s.unwrap_or(60)),
            stall_timeout: Duration::from_secs(30),
            is_within_capacity: self.is_within_capacity,
        };
        let (histories, mut first_pages) = ([self.history], BANKS.map(|bank| (bank, self.rows.clone())));
        edit_ledger(&mut first_pages[0].1);
        let second_pages = first_pages.each_mut().map(|(bank, rows)| (*bank, rows.split_off(4).into()));
        let mut checker = Checker::new(&histories, &assumptions);
        checker.check_pages(&first_pages.map(|(bank, rows)| (bank, rows.into())));
        checker.check_pages(&second_pages);
        checker.finish()
    }
}

fn create_balance(account_number: u8, shown: u64) -> WalletBalance {
    WalletBalance { account: get_account(account_number), preloaded: Amount::ZERO, shown: Amount(shown) }
}

fn create_body(index: u64) -> AccountBody {
    let ephemeral_key = AffinePoint::from(get_escrow_generator() * Fr::from(index + 1)).try_into().unwrap();
    let output = OutputNote {
        commitment: NoteCommitment(0.into()),
        tag: NoteTag([0; 16]),
        ciphertext: NoteCiphertext([0; NOTE_CIPHERTEXT_SIZE]),
    };
    let [state_nullifier, note_nullifier, id_nullifier] =
        [0, 1, 2].map(|offset| Nullifier((3 * index + offset).into()));
    AccountBody {
        header: TransitionHeader {
            ledger_id: LEDGER_ID,
            circuit_version: 1,
            anchor_time_ms: 0,
            anchor: NoteRoot(0.into()),
            month: Month(0),
        },
        transition: AccountTransition {
            state_nullifier,
            state_commitment: NoteCommitment(0.into()),
            tracing_tag: TracingTag(index.into()),
            ephemeral_key,
            balance_ciphertext: 0.into(),
            note_nullifiers: [note_nullifier],
            position_ciphertext: [0.into()],
        },
        state_ciphertext: StateCiphertext([0; STATE_CIPHERTEXT_SIZE]),
        id_nullifier,
        output,
        escrow_ciphertext: [0.into(); 3],
        kind: AccountKind::Private { freeze_root: FreezeRoot(0.into()), withdrawal: None },
    }
}

#[track_caller]
fn assert_breaks(expected: &[Rule], seed_violation: impl FnOnce(&mut Scenario)) {
    let mut scenario = Scenario::new();
    seed_violation(&mut scenario);
    assert_eq!(scenario.list_broken_rules(|_| {}), expected);
}

#[track_caller]
fn assert_payment_breaks(expected: Rule, edit_body: impl FnOnce(&mut AccountBody)) {
    assert_breaks(&[expected], |run| _ = run.commit_payment(3, edit_body));
}

#[test]
fn accepts_a_correct_run_and_the_lies_of_a_faulty_bank() {
    assert_breaks(&[], |_| {});
    assert_breaks(&[], |run| {
        run.faulty_banks.insert(BANKS[6]);
        run.add_response(Response::Invalid("false certificate".into()));
        run.add_response(Response::Rejected("spent_nullifier".into()));
    });
}

#[test]
fn keeps_evidence_against_each_bank_after_many_violations_of_another() {
    let mut run = Scenario::new();
    for response in [Response::Invalid("four signatures".into()), Response::Rejected("invalid_proof".into())] {
        (0..21).for_each(|_| run.add_response(response.clone()));
        run.history.payments[0].submissions.last_mut().unwrap().bank = Some(BANKS[2]);
    }
    let violations = run.list_violations(|_| {});
    assert_eq!(violations.len(), 2);
    for Violation { occurrence_count, evidence, .. } in violations {
        assert_eq!((occurrence_count, evidence.len()), (21, 11));
        assert!(evidence[10].contains("Submission { bank: Some(BankId(3))"), "{evidence:?}");
    }
}

#[test]
fn detects_violations_of_p1() {
    let spent = create_body(0).transition.state_nullifier;
    assert_payment_breaks(Rule::DoubleSpend, |body| body.transition.state_nullifier = spent);
    assert_payment_breaks(Rule::DoubleSpend, |body| body.transition.note_nullifiers = [spent]);
    assert_payment_breaks(Rule::DoubleSpend, |body| body.id_nullifier = create_body(0).id_nullifier);
    assert_payment_breaks(Rule::DoubleSpend, |body| {
        body.transition.note_nullifiers = [body.transition.state_nullifier]
    });
    assert_breaks(&[Rule::DoubleSpend], |run| run.history.payments[1].kind = PaymentKind::PreloadedNullifier);
    assert_breaks(&[Rule::InvalidResponse], |run| run.add_response(Response::Invalid("four signatures".into())));
    assert_breaks(&[Rule::LostPayment], |run| run.add_response(Response::Certified(Sequence(99))));
    assert_breaks(&[Rule::LostPayment, Rule::IncompleteLedger], |run| _ = run.rows.pop());
    assert_eq!(Scenario::new().list_broken_rules(|rows| _ = rows.pop()), [Rule::IncompleteLedger]);
}

#[test]
fn detects_a_note_that_another_circuit_has_spent() {
    let AccountBody { header, transition, state_ciphertext, output, .. } = create_body(7);
    let AccountTransition { state_nullifier, state_commitment, tracing_tag, ephemeral_key, .. } = transition;
    for (nullifier, expected) in
        [(100, &[Rule::UnsubmittedPayment][..]), (1, &[Rule::DoubleSpend, Rule::UnsubmittedPayment])]
    {
        let nullifier = Nullifier(nullifier.into());
        let payment = PaymentBody {
            ledger_id: LEDGER_ID,
            circuit_version: 1,
            anchor_time_ms: 0,
            anchor: header.anchor,
            freeze_root: FreezeRoot(0.into()),
            nullifiers: [state_nullifier, nullifier],
            outputs: [output; 2],
            escrow: create_body(7).get_escrow(),
            withdrawal: None,
        };
        let mut note_nullifiers = std::array::from_fn(|index| Nullifier((200 + index as u64).into()));
        note_nullifiers[15] = nullifier;
        let transition = SweepTransition {
            state_nullifier,
            state_commitment,
            tracing_tag,
            ephemeral_key,
            balance_ciphertext: 0.into(),
            note_nullifiers,
            position_ciphertext: [0.into(); 3],
        };
        let sweep = SweepBody { header, transition, state_ciphertext };
        for operation in [Operation::Payment(payment), Operation::Sweep(sweep.into())] {
            assert_breaks(expected, |run| _ = run.commit_operation(operation));
        }
    }
}

#[test]
fn detects_violations_of_p2() {
    assert_eq!(Scenario::new().list_broken_rules(|rows| rows.swap(0, 1)), [Rule::DivergentLedgers]);
    assert_breaks(&[Rule::MalformedLedger], |run| run.rows[9].1 = Operation::Account(create_body(9).into()));
    assert_breaks(&[Rule::CheckpointMismatch], |run| run.rows[9].0.time_ms += 1);
    assert_breaks(&[Rule::ConflictingCheckpoints], |run| run.history.checkpoints[3].height = Height(2));
    assert_breaks(&[Rule::RealTimeOrder], |run| {
        let submission = &mut run.history.payments[1].submissions[0];
        (submission.sent_us, submission.received_us) = (0, 1);
    });
    assert_breaks(&[Rule::CutoffMismatch], |run| _ = run.history.orders[0].sequences.insert(BANKS[1], Sequence(8)));
}

#[test]
fn dates_a_proof_with_several_records_from_its_first_submission() {
    // Payment 1 is sent in second 9, and the next one is acknowledged in second 10.
    for (first_sent_s, expected) in [(9, &[][..]), (11, &[Rule::RealTimeOrder])] {
        assert_breaks(expected, |run| {
            run.commit_payment(3, |_| {});
            let original = run.history.payments.remove(1);
            for (kind, sent_s) in [(PaymentKind::Frozen, first_sent_s), (PaymentKind::Valid, 12)] {
                let (sent_us, received_us) = (sent_s * SECOND_US, sent_s * SECOND_US + 1);
                let submissions = vec![Submission { sent_us, received_us, ..original.submissions[0].clone() }];
                run.history.payments.push(PaymentRecord { kind, submissions, ..original.clone() });
            }
        });
    }
}

#[test]
fn applies_the_cutoff_of_a_retired_circuit() {
    let retire_circuit = |run: &mut Scenario| {
        let action = ResolutionAction::RetireCircuit { circuit_version: 1 };
        let content = Resolution { ledger_id: LEDGER_ID, approval_deadline_ms: 0, action };
        let approvals = BANKS[..5].iter().map(|bank| (*bank, SIGNATURE)).collect();
        run.commit_operation(Operation::Resolution(Approved { content, approvals }));
    };
    for (circuit_version, expected) in [(1, &[Rule::RetiredCircuitAccepted][..]), (2, &[])] {
        assert_breaks(expected, |run| {
            retire_circuit(run);
            run.commit_payment(3, |body| body.header.circuit_version = circuit_version);
        });
    }
    assert_breaks(&[Rule::WrongRejection], |run| {
        retire_circuit(run);
        run.add_response(Response::Rejected("retired_circuit".into()));
    });
}

#[test]
fn lifts_overlapping_freezes_one_at_a_time() {
    for (lifted_count, expected) in [(0, &[Rule::PaymentAfterFreeze][..]), (1, &[Rule::PaymentAfterFreeze]), (2, &[])] {
        assert_breaks(expected, |run| {
            let freeze_ids =
                [(); 2].map(|()| run.commit_order(OrderAction::Freeze { accounts: [get_account(3)].into() }));
            for &freeze_order_id in &freeze_ids[..lifted_count] {
                run.commit_order(OrderAction::Unfreeze { freeze_order_id });
            }
            run.commit_payment(3, |_| {});
        });
    }
}

#[test]
fn detects_violations_of_p3() {
    assert_breaks(&[Rule::UnapprovedOrder], |run| _ = run.history.orders[1].approving_banks.pop_last());
    assert_breaks(&[Rule::UnapprovedOrder], |run| _ = run.history.orders.pop());
    assert_breaks(&[Rule::UnauthorizedReveal], |run| {
        let (order_id, record) = (Some(OrderId(Digest::default())), run.history.orders[1].clone());
        run.history.orders.push(OrderRecord { order_id, sequences: Default::default(), ..record });
    });
    assert_breaks(&[Rule::UnauthorizedReveal], |run| {
        run.history.orders[1].revealed_rows.push((Sequence(9), run.history.payments[1].plaintext));
    });
    assert_breaks(&[Rule::WrongReveal], |run| run.history.orders[1].revealed_rows[0].1.amount.0 += 1);
    assert_breaks(&[Rule::WrongReveal], |run| run.history.orders[1].revealed_rows.clear());
    assert_breaks(&[Rule::HonestBankBlamed], |run| _ = run.history.orders[1].blamed_banks.insert(BANKS[6]));
    assert_breaks(&[Rule::BadSharesNotBlamed], |run| _ = run.history.orders[1].corrupting_banks.insert(BANKS[6]));
}

#[test]
fn detects_violations_of_p4() {
    for code in ["spent_nullifier", "repeated_id", "invalid_proof", "wrong_ledger"] {
        assert_breaks(&[Rule::WrongRejection], |run| run.add_response(Response::Rejected(code.into())));
    }
    for (has_quorum, expected) in [(true, &[Rule::UnsettledPayment, Rule::Stall][..]), (false, &[])] {
        assert_breaks(expected, |run| {
            run.history.payments[1].submissions[0].response = Response::Abandoned;
            run.history.quorum_changes.push(QuorumChange { time_us: run.history.end_us, has_quorum: Some(has_quorum) });
            run.history.end_us += 30 * SECOND_US;
        });
    }
    assert_breaks(&[Rule::CommitWithoutQuorum], |run| run.history.quorum_changes[0].has_quorum = Some(false));
    assert_breaks(&[Rule::UnfinishedOrder], |run| run.history.orders[0].last_error = Some("timeout".into()));
    assert_breaks(&[Rule::WalletFailure], |run| run.history.wallet_failures.push("timeout".into()));
    assert_breaks(&[Rule::ProcessExit], |run| run.history.process_exits.push("panic".into()));
}

#[test]
fn detects_violations_of_p5() {
    assert_payment_breaks(Rule::PlaintextOnLedger, |body| body.escrow_ciphertext[2] = 10.into());
    assert_payment_breaks(Rule::PlaintextOnLedger, |body| {
        body.output.ciphertext.0[5..37].copy_from_slice(get_account(2).0.as_bytes());
    });
    assert_payment_breaks(Rule::RepeatedEphemeralKey, |body| {
        body.transition.ephemeral_key = create_body(0).transition.ephemeral_key
    });
    assert_payment_breaks(Rule::RepeatedTracingTag, |body| body.transition.tracing_tag = TracingTag(0.into()));
    let dealers = [0, 1, 2, 3, 3].map(|index| BANKS[index]);
    assert_eq!(Scenario::with_dealers(&dealers).list_broken_rules(|_| {}), [Rule::TooFewDealers]);
}

#[test]
fn detects_created_and_lost_money() {
    let withdrawal = Withdrawal {
        amount: 101.try_into().unwrap(),
        paying_bank: BANKS[0],
        beneficiary_commitment: Digest::default(),
    };
    assert_payment_breaks(Rule::NegativeSupply, |body| {
        body.kind = AccountKind::Private { freeze_root: FreezeRoot(0.into()), withdrawal: Some(withdrawal) };
    });
    assert_breaks(&[Rule::WrongBalance], |run| run.history.wallets.balances[0].shown.0 += 1);
    assert_breaks(&[Rule::WrongBalance], |run| run.history.wallets.balances[0].preloaded.0 += 1);
    assert_breaks(&[Rule::InvalidProofAccepted], |run| run.history.payments[1].kind = PaymentKind::InvalidProof);
    assert_breaks(&[Rule::UnsubmittedPayment], |run| _ = run.history.payments.pop());
}

/// Like [`assert_breaks`], in a run in which account 2 has reported its payments 6 and 9.
#[track_caller]
fn assert_delivery_breaks(expected: &[Rule], seed_violation: impl FnOnce(&mut WalletHistory)) {
    assert_breaks(expected, |run| {
        let (wallets, account) = (&mut run.history.wallets, get_account(2));
        wallets.balances.push(create_balance(2, 20));
        wallets.receptions =
            [6, 9].map(|index| Reception { account, sequence: Sequence(index), amount: Amount(10), time_us: 0 }).into();
        seed_violation(wallets);
    });
}

#[test]
fn detects_violations_of_p6() {
    let misdelivery = &[Rule::UndeliveredPayment, Rule::FalseDelivery];
    assert_delivery_breaks(&[], |_| {});
    assert_delivery_breaks(&[Rule::UndeliveredPayment], |wallets| _ = wallets.receptions.pop());
    assert_delivery_breaks(&[Rule::RepeatedDelivery], |wallets| wallets.receptions.push(wallets.receptions[0]));
    assert_delivery_breaks(misdelivery, |wallets| wallets.receptions[0].amount.0 += 1);
    assert_delivery_breaks(misdelivery, |wallets| wallets.receptions[0].account = get_account(1));
    // Entry 7 is an order, and the ledger has no entry 99.
    for index in [7, 99] {
        assert_delivery_breaks(&[Rule::FalseDelivery], |wallets| {
            wallets.receptions.push(Reception { sequence: Sequence(index), ..wallets.receptions[0] });
        });
    }
    for (is_frozen, has_quorum, expected) in
        [(false, Some(true), &[Rule::FailedPayment][..]), (true, Some(true), &[]), (false, None, &[])]
    {
        assert_breaks(expected, |run| {
            (run.is_within_capacity, run.deadline_s, run.history.quorum_changes[0].has_quorum) =
                (true, Some(5), has_quorum);
            let payments = &mut run.history.wallets.payments;
            payments.push(WholePayment { sequence: None, is_frozen, ..payments[0] });
        });
    }
}

/// The payment starts at 0 s with a deadline of 5 s, and the quorum is unknown for `gap_ms` from 1 s on.
#[test]
fn detects_a_failed_or_late_whole_payment_across_the_injection_of_a_fault() {
    for (payee_kind, has_failed, end_s, gap_ms, expected) in [
        (PayeeKind::Employee, true, 8, 20, &[Rule::FailedPayment][..]),
        (PayeeKind::Employee, true, 8, 3_000, &[]),
        (PayeeKind::Shop, false, 15, 20, &[Rule::LatePayment]),
        (PayeeKind::Shop, false, 15, 3_000, &[]),
        (PayeeKind::Shop, false, 13, 20, &[]),
        (PayeeKind::Employee, false, 15, 20, &[]),
    ] {
        assert_breaks(expected, |run| {
            (run.is_within_capacity, run.deadline_s, run.history.end_us) = (true, Some(5), 20 * SECOND_US);
            let changes = [(0, Some(true)), (SECOND_US, None), (SECOND_US + gap_ms * 1_000, Some(true))];
            run.history.quorum_changes =
                changes.map(|(time_us, has_quorum)| QuorumChange { time_us, has_quorum }).into();
            let (payments, end_us) = (&mut run.history.wallets.payments, Some(end_s * SECOND_US));
            let payment = WholePayment { payee_kind: Some(payee_kind), ..payments[0] };
            match has_failed {
                true => payments.push(WholePayment { sequence: None, failure_us: end_us, ..payment }),
                false => payments[0] = WholePayment { end_us, ..payment },
            }
        });
    }
}

#[test]
fn detects_a_payment_that_differs_from_its_instruction() {
    assert_delivery_breaks(&[Rule::WrongPayment], |wallets| wallets.payments.clear());
    assert_delivery_breaks(&[Rule::WrongPayment], |wallets| wallets.payments[0].plaintext.amount.0 += 1);
    assert_delivery_breaks(&[Rule::WrongPayment], |wallets| wallets.payments.push(wallets.payments[0]));
    assert_delivery_breaks(&[Rule::WrongPayment], |wallets| wallets.payments[0].sequence = Some(Sequence(99)));
    // A payment that its payer reported as pending may commit.
    assert_delivery_breaks(&[], |wallets| wallets.payments[0].sequence = None);
}

#[test]
fn accepts_a_stale_freeze_root_only_if_the_ledger_has_a_freeze() {
    assert_breaks(&[], |run| {
        run.earlier_entry_count = 9;
        run.history.orders.clear();
        run.add_response(Response::Rejected("stale_freeze_root".into()));
    });
    assert_breaks(&[Rule::WrongRejection], |run| {
        let cutoff = run.history.orders[0].sequences[&BANKS[0]].0 as usize;
        run.rows.truncate(cutoff);
        run.history.checkpoints.truncate(cutoff);
        run.history.payments.truncate(1);
        run.history.orders.truncate(1);
        run.history.orders[0].sequences.clear();
        run.add_response(Response::Rejected("stale_freeze_root".into()));
    });
}

#[test]
fn accepts_an_unknown_anchor_only_from_a_bank_that_may_lag() {
    // Bank 1 returned the certificate of entry 6, whose time is 6 ms, 1 us after second 6.
    for (bank, sent_s, anchor_time_ms, expected) in [
        (BANKS[0], 7, 6, &[Rule::StaleAnswer][..]),
        (BANKS[0], 7, 7, &[]),
        (BANKS[0], 6, 6, &[]),
        (BANKS[1], 7, 6, &[]),
    ] {
        assert_breaks(expected, |run| {
            let record = &mut run.history.payments[1];
            let submission = Submission::new(Some(bank), record.submissions[0].body_hash, sent_s * SECOND_US);
            record.submissions.push(Submission { response: Response::Rejected("unknown_anchor".into()), ..submission });
            record.anchor_time_ms = anchor_time_ms;
        });
    }
}

#[test]
fn requires_a_cause_for_a_valid_payment_without_a_certificate() {
    for response in [Response::Rejected("unknown_anchor".into()), Response::Refused("overloaded".into())] {
        assert_breaks(&[Rule::UnsettledPayment], |run| _ = run.add_unsettled_payment(response));
    }
    assert_breaks(&[], |run| {
        run.add_unsettled_payment(Response::Refused("overloaded".into())).submissions[0].received_us += 31 * SECOND_US;
    });
    assert_breaks(&[], |run| run.add_unsettled_payment(Response::Abandoned).nullifiers[1] = Nullifier(0.into()));
    for (code, expected) in [("repeated_id", &[][..]), ("spent_nullifier", &[Rule::WrongRejection])] {
        assert_breaks(expected, |run| {
            run.add_unsettled_payment(Response::Rejected(code.into())).id_nullifier = Some(create_body(0).id_nullifier);
        });
    }
    assert_breaks(&[], |run| {
        let time_us = run.add_unsettled_payment(Response::Abandoned).arrival_us + 29 * SECOND_US;
        run.history.quorum_changes.push(QuorumChange { time_us, has_quorum: None });
    });
}

#[test]
fn reports_a_missed_short_deadline_without_overload() {
    assert_breaks(&[Rule::UnsettledPayment], |run| {
        run.deadline_s = Some(10);
        let time_us = run.add_unsettled_payment(Response::Abandoned).arrival_us + 10 * SECOND_US;
        run.history.quorum_changes.push(QuorumChange { time_us, has_quorum: None });
    });
}

#[test]
fn accepts_no_overload_within_the_declared_capacity() {
    for (is_within_capacity, deadline_s, quorum_s, expected) in [
        (false, 10, 10, &[][..]),
        (true, 10, 10, &[Rule::UnsettledPayment]),
        (true, 10, 9, &[]),
        (false, 60, 30, &[]),
        (true, 60, 30, &[Rule::UnsettledPayment]),
    ] {
        assert_breaks(expected, |run| {
            (run.is_within_capacity, run.deadline_s) = (is_within_capacity, Some(deadline_s));
            let record = run.add_unsettled_payment(Response::Refused("overloaded".into()));
            record.submissions[0].received_us += 8 * SECOND_US;
            let time_us = record.arrival_us + quorum_s * SECOND_US;
            run.history.quorum_changes.push(QuorumChange { time_us, has_quorum: None });
        });
    }
}

#[test]
fn checks_the_answers_of_a_bank_that_only_corrupts_shares() {
    assert_breaks(&[Rule::InvalidResponse], |run| {
        run.corrupting_banks.insert(BANKS[6]);
        run.history.orders[1].blamed_banks.insert(BANKS[6]);
        run.add_response(Response::Invalid("false certificate".into()));
    });
}

#[test]
fn requires_records_from_the_start_of_the_run() {
    for (earlier_entry_count, expected) in [(9, &[Rule::UnsubmittedPayment][..]), (10, &[])] {
        assert_breaks(expected, |run| {
            run.earlier_entry_count = earlier_entry_count;
            run.history.payments.pop();
        });
    }
}

#[test]
fn derives_the_quorum_from_a_fault_log() {
    // Payment 1 is sent and certified in second 1,009.
    for (end_s, faults, expected) in [
        (1_010, "stopped_banks = [1, 2, 3]", &[Rule::CommitWithoutQuorum][..]),
        (1_010, "stopped_banks = [3]\ngroups = [[1, 2], [3, 4, 5, 6, 7]]", &[Rule::CommitWithoutQuorum]),
        (1_010, "stopped_banks = [1, 2]\ndegraded_banks = [3]", &[]),
        (1_009, "stopped_banks = [1, 2, 3]", &[]),
    ] {
        assert_breaks(expected, |run| _ = run.apply_fault_log("", &[(1_008, end_s, faults)]).unwrap());
    }
    // A stall spans adjacent periods with a quorum, but no interval whose faults are unknown.
    for (start_s, faults, expected) in [
        (1_025, "stopped_banks = [1, 2]", &[Rule::Stall][..]),
        (1_026, "stopped_banks = [1, 2]", &[]),
        (1_025, "stopped_banks = [1, 2]\ndegraded_banks = [3]", &[]),
    ] {
        assert_breaks(expected, |run| {
            run.history.payments[1].submissions[0].response = Response::Refused("overloaded".into());
            run.history.payments[1].submissions[0].received_us = 40 * SECOND_US;
            run.history.end_us = 40 * SECOND_US;
            run.apply_fault_log("", &[(1_005, 1_025, ""), (start_s, 1_040, faults)]).unwrap();
        });
    }
}

#[test]
fn takes_process_exits_and_fault_free_reveals_from_a_fault_log() {
    assert_breaks(&[Rule::ProcessExit], |run| _ = run.apply_fault_log("'panic'", &[(1_001, 1_010, "")]).unwrap());
    assert_breaks(&[Rule::BadSharesNotBlamed], |run| _ = run.apply_fault_log("", &[(999, 1_010, "")]).unwrap());
    assert_breaks(&[], |run| _ = run.apply_fault_log("", &[(999, 1_010, "stopped_banks = [2]")]).unwrap());
}

#[test]
fn refuses_a_fault_log_that_is_inconsistent_or_of_another_run() {
    assert_eq!(Scenario::new().apply_fault_log("", &[(900, 1_002, ""), (1_007, 1_100, "")]).unwrap(), 0.5);
    for (periods, expected) in [
        (&[(1, 999, "")][..], "overlaps the run, from Unix time 1000 to 1010"),
        (&[(1_000, 1_005, ""), (1_004, 1_010, "")], "start_unix_s is 1004, expected at least 1005"),
        (&[(1_005, 1_005, "")], "end_unix_s is 1005"),
        (&[(1_000, 1_005, "groups = [[1, 2], [2, 3]]")], "lists a bank twice"),
        (&[(1_000, 1_005, "banks = [1]")], "unknown field `banks`"),
    ] {
        let message = Scenario::new().apply_fault_log("", periods).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}
