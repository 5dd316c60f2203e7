//! Takes an attempt from its witness to its submission, and retries or abandons it.
//!
//! Every doubt has one remedy: look the attempt's nullifiers up, and then prove again under a new anchor.

use crate::PaymentId;
use crate::assembly::{Assembly, Draft, Purpose, assemble_operation};
use crate::chains::{Action, Attempt, Head, Phase, Proving, SecondDelay, list_subaccounts};
use crate::step::{MAX_RETRY_DELAY_MS, Step};
use crate::{Account, Answer, Failure, Request, RequestId, Witness};
use crate::{Instruction, Recipient, settlement::MAX_WITHDRAWAL_DELAY_MS};
use septet_crypto::{FreezeWitness, HeldAmounts, Note, Nullifier, Subaccount};

/// An attempt remembers this many of its submissions. The commit of an earlier one only causes a scan.
const MAX_REMEMBERED_SUBMISSIONS: usize = 8;

fn get_attempt(account: &mut Account, subaccount: Subaccount) -> &mut Attempt {
    account.chains[subaccount].attempt.as_mut().expect("the subaccount has an attempt")
}

fn get_note(account: &Account, position: u64) -> Note {
    account.notes.get_note(position).expect("a spent note leaves its attempt").note
}

pub(crate) fn derive_note_nullifier(account: &Account, position: u64) -> Nullifier {
    account.identity.keys.spending_key.derive_nullifier(&get_note(account, position).commit(), position)
}

/// Starts an attempt in an idle subaccount, at a random time after the last event to which banks could link it.
pub(crate) fn start_attempt(
    account: &mut Account,
    step: &mut Step,
    subaccount: Subaccount,
    (action, payment): (Action, Option<PaymentId>),
    positions: Vec<u64>,
) {
    let max_delay_ms = get_max_delay_ms(account, &positions);
    positions.iter().for_each(|&position| account.notes.reserve_note(position));
    payment.inspect(|&id| account.payments.reserve_payment(id));
    let chain = &mut account.chains[subaccount];
    let get_time_ms =
        |head: Head| if action == Action::Gather { head.gathering_start_ms } else { head.settlement_time_ms };
    let event_time_ms = account.progress.access_time_ms.max(chain.head.map_or(0, get_time_ms));
    let phase = Phase::Waiting { due_time_ms: step.draw_start_time(event_time_ms, max_delay_ms) };
    let second_delay = SecondDelay::Unneeded;
    chain.attempt =
        Some(Attempt { action, payment, positions, submissions: None, phase, failure_count: 0, second_delay });
}

/// Returns the longest delay of an attempt with the notes at `positions`. A shop's sweep has none.
fn get_max_delay_ms(account: &Account, positions: &[u64]) -> u32 {
    if positions.len() > 1 && account.settings.can_sweep { 0 } else { account.settings.max_delay_ms }
}

/// Concurrent attempts share their anchor and the nodes that were read, so the read concerns all of them.
///
/// An attempt that needs a path of `read_positions` delays again however often it has. The wallet keeps the nodes, and a
/// path gains new ones at intervals that grow fourfold, so that ends after about two rounds.
pub(crate) fn record_witness_read(account: &mut Account, time_ms: u64, read_positions: &[u64]) {
    account.progress.access_time_ms = account.progress.access_time_ms.max(time_ms);
    for subaccount in list_subaccounts() {
        let Some(attempt) = &mut account.chains[subaccount].attempt else { continue };
        let is_reader = match attempt.phase {
            Phase::Fetching { source, .. } => {
                let mut positions = attempt.positions.iter().copied().chain(source.map(|head| head.position));
                positions.any(|position| read_positions.contains(&position))
            }
            _ => false,
        };
        if is_reader || attempt.second_delay == SecondDelay::Unneeded {
            attempt.second_delay = SecondDelay::Required;
        }
    }
}

/// Returns whether the attempt must discard its witness, whose anchor banks could link to a read, and wait for another.
fn start_second_delay(account: &mut Account, step: &mut Step, subaccount: Subaccount) -> bool {
    let attempt = account.chains[subaccount].attempt.as_ref().expect("the subaccount has an attempt");
    let max_delay_ms = get_max_delay_ms(account, &attempt.positions);
    if attempt.second_delay != SecondDelay::Required || max_delay_ms == 0 {
        return false;
    }
    let due_time_ms = step.draw_start_time(account.progress.access_time_ms, max_delay_ms);
    let attempt = get_attempt(account, subaccount);
    (attempt.phase, attempt.second_delay) = (Phase::Waiting { due_time_ms }, SecondDelay::Started);
    true
}

/// Removes the subaccount's attempt, if it has one. It must never have been submitted, or its state must be spent.
pub(crate) fn end_attempt(account: &mut Account, step: &mut Step, subaccount: Subaccount) {
    if let Some(attempt) = account.chains[subaccount].attempt.take() {
        for position in attempt.positions {
            account.notes.release_note(step, position, attempt.submissions.is_some());
        }
        attempt.payment.inspect(|&id| account.payments.release_payment(id));
    }
    account.chains.save_chain(step, subaccount);
}

/// Gives up the attempt's action. If banks have seen it, an operation that pays nothing consumes its state and notes.
pub(crate) fn abandon_attempt(account: &mut Account, step: &mut Step, subaccount: Subaccount) {
    let attempt = get_attempt(account, subaccount);
    if attempt.submissions.is_none() {
        return end_attempt(account, step, subaccount);
    }
    if attempt.action != Action::Open {
        attempt.action = Action::Absorb;
    }
    attempt.phase = Phase::Waiting { due_time_ms: step.time_ms };
    account.chains.save_chain(step, subaccount);
}

/// Abandons an attempt whose payment no submission can make any more.
pub(crate) fn detach_payment(account: &mut Account, step: &mut Step, subaccount: Subaccount) {
    get_attempt(account, subaccount).payment.take().inspect(|&id| account.payments.release_payment(id));
    abandon_attempt(account, step, subaccount);
}

/// Abandons an attempt whose note another operation has spent.
pub(crate) fn remove_note(account: &mut Account, step: &mut Step, subaccount: Subaccount, position: u64) {
    get_attempt(account, subaccount).positions.retain(|&other| other != position);
    abandon_attempt(account, step, subaccount);
}

pub(crate) fn start_due_requests(account: &mut Account, step: &mut Step) {
    if account.progress.is_behind {
        return account.chains.suspend_attempts();
    }
    // The first operation of any other subaccount shows a state of subaccount 0, which a restart can have lost.
    let is_opened = account.chains[Subaccount::MAIN].head.is_some();
    for subaccount in list_subaccounts().filter(|&subaccount| is_opened || subaccount == Subaccount::MAIN) {
        if let Some(Attempt { phase: phase @ Phase::Suspended, .. }) = &mut account.chains[subaccount].attempt {
            *phase = Phase::Waiting { due_time_ms: step.draw_start_time(step.time_ms, account.settings.max_delay_ms) };
        }
        if let Some(Attempt { phase: Phase::Waiting { due_time_ms }, submissions, .. }) =
            &account.chains[subaccount].attempt
            && step.poll_time(*due_time_ms)
        {
            match submissions {
                Some(_) => request_check(account, step, subaccount),
                None => request_witness(account, step, subaccount),
            }
        }
    }
}

/// Applies the answer that the attempt waits for. If that had consumed its state, the attempt would have ended.
pub(crate) fn advance_attempt(
    account: &mut Account,
    step: &mut Step,
    subaccount: Subaccount,
    request: RequestId,
    answer: Answer,
) {
    let is_behind = account.progress.is_behind;
    let attempt = get_attempt(account, subaccount);
    match (std::mem::take(&mut attempt.phase), answer) {
        (Phase::Checking(_), Answer::Operations { time_ms, .. }) if !is_behind => {
            let is_expired = attempt.submissions.as_ref().is_some_and(|submissions| time_ms > submissions.expiry_ms);
            let unchecked = attempt.submissions.as_ref().filter(|other| is_expired && !other.is_attributable);
            if let Some(since_version) = unchecked.and_then(|submissions| submissions.freeze_version) {
                let request = account.request_ids.add_request(step, Request::FindFreeze { since_version });
                get_attempt(account, subaccount).phase = Phase::Checking(request);
                return;
            }
            if let Some(id) = attempt.payment.filter(|_| is_expired) {
                // A repeated command has started a new lifetime, in which another attempt pays it.
                if account.payments.is_expired(id, time_ms) {
                    account.payments.fail_payment(step, id, Failure::AnchorExpired);
                }
                detach_payment(account, step, subaccount);
            }
            request_witness(account, step, subaccount);
        }
        // A freeze can have begun and ended while the wallet fetched no witness.
        (Phase::Checking(_), Answer::Freeze { was_frozen }) => {
            if let Some(submissions) = &mut attempt.submissions {
                (submissions.is_attributable, submissions.freeze_version) = (was_frozen, None);
            }
            account.chains.save_chain(step, subaccount);
        }
        (Phase::Fetching { source, .. }, Answer::Witness(witness)) => {
            if check_witness(account, step, subaccount, &witness) && !start_second_delay(account, step, subaccount) {
                request_proof(account, step, subaccount, source, &witness);
            }
        }
        (Phase::Proving(mut proving), _) if proving.notice_request == Some(request) => {
            proving.notice_request = None;
            submit_when_ready(account, step, subaccount, proving);
        }
        (Phase::Proving(mut proving), Answer::Proof(proof)) => {
            proving.proof = Some(proof);
            submit_when_ready(account, step, subaccount, proving);
        }
        (Phase::Submitting(_), Answer::Rejected) => {
            attempt.payment.inspect(|&id| account.payments.fail_payment(step, id, Failure::Rejected));
            abandon_attempt(account, step, subaccount);
            delay_attempt(account, step, subaccount);
        }
        _ => delay_attempt(account, step, subaccount),
    }
}

fn delay_attempt(account: &mut Account, step: &mut Step, subaccount: Subaccount) {
    let attempt = get_attempt(account, subaccount);
    attempt.phase = Phase::Waiting { due_time_ms: step.schedule_retry(&mut attempt.failure_count, MAX_RETRY_DELAY_MS) };
}

/// Returns the id whose caller key the attempt spends. An attempt with a note has no input left for that.
fn get_name(account: &Account, attempt: &Attempt) -> Option<PaymentId> {
    match attempt.action {
        Action::RecordAlias(alias) => Some(alias),
        Action::Pay => attempt.payment.filter(|&id| attempt.positions.is_empty() && account.payments.is_named(id)),
        _ => None,
    }
}

fn request_check(account: &mut Account, step: &mut Step, subaccount: Subaccount) {
    let (identity, chain) = (&account.identity, &account.chains[subaccount]);
    let attempt = chain.attempt.as_ref().expect("the subaccount has an attempt");
    let mut nullifiers = vec![identity.derive_state_nullifier(subaccount, chain.get_counter())];
    nullifiers.extend(attempt.positions.iter().map(|&position| derive_note_nullifier(account, position)));
    nullifiers.extend(attempt.payment.map(|id| identity.derive_id_nullifier(id.to_ledger_id())));
    let name_note = get_name(account, attempt).map(|id| identity.create_name_note(id));
    nullifiers.extend(
        name_note.map(|input| identity.keys.spending_key.derive_nullifier(&input.note.commit(), input.path.position)),
    );
    let request = account.request_ids.add_request(step, Request::FindSubmitted(nullifiers));
    get_attempt(account, subaccount).phase = Phase::Checking(request);
}

fn request_witness(account: &mut Account, step: &mut Step, subaccount: Subaccount) {
    let source = account.chains[subaccount].head.or(account.chains[Subaccount::MAIN].head);
    let mut positions = get_attempt(account, subaccount).positions.clone();
    let is_sweep = get_attempt(account, subaccount).is_sweep();
    positions.extend(source.map(|head| head.position));
    let request = account.request_ids.add_request(step, Request::FetchWitness { positions, is_sweep });
    get_attempt(account, subaccount).phase = Phase::Fetching { request, source };
}

/// Returns whether the attempt may be proved under `witness`, and otherwise abandons or delays it.
fn check_witness(account: &mut Account, step: &mut Step, subaccount: Subaccount, witness: &Witness) -> bool {
    let Attempt { action, payment, positions, submissions, .. } = get_attempt(account, subaccount).clone();
    if action == Action::Open || get_attempt(account, subaccount).is_sweep() {
        return true;
    }
    account.frozen_time_ms = witness.freeze_witness.is_none().then_some(witness.anchor.time_ms);
    let Some(freeze_witness) = &witness.freeze_witness else {
        if let Some(submissions) = &mut get_attempt(account, subaccount).submissions
            && !std::mem::replace(&mut submissions.is_attributable, true)
        {
            account.chains.save_chain(step, subaccount);
        }
        // A submitted payment could commit after an unfreeze, so it stays pending until its anchor expires.
        if submissions.is_none() && matches!(action, Action::Pay | Action::Gather | Action::Move(_) | Action::Burn(_)) {
            end_attempt(account, step, subaccount);
        } else {
            delay_attempt(account, step, subaccount);
        }
        account.payments.fail_waiting_payments(step, Failure::Frozen);
        return false;
    };
    let floor = if let FreezeWitness::Hold(hold) = freeze_witness { Some(hold.floor) } else { None };
    let amounts = floor.map(|floor| HeldAmounts { floor, seized: witness.seized });
    if !account.progress.holds.update_amounts(amounts, witness.anchor.time_ms) {
        delay_attempt(account, step, subaccount);
        return false;
    }
    account.floor = floor;

    payment.inspect(|&id| account.payments.start_lifetime(step, id, witness.anchor_expiry_ms));
    let instruction = payment.filter(|_| action == Action::Pay).and_then(|id| account.payments.get_instruction(id));
    let outflow = match action {
        Action::Move(amount) => amount.into(),
        _ => instruction.map_or(0, |instruction| u128::from(instruction.amount)),
    };
    let absorbed: u128 = positions.iter().map(|&position| get_note(account, position).amount).sum();
    let is_blocked = account.floor.is_some_and(|floor| match subaccount {
        Subaccount::MAIN => {
            outflow > 0 && account.chains[subaccount].get_balance() + absorbed < outflow + u128::from(floor)
        }
        _ => action == Action::Pay,
    });
    let failure = instruction.filter(|_| submissions.is_none()).and_then(|instruction| {
        Some((instruction.id, check_start(account, instruction, witness.anchor.time_ms).err()?))
    });
    let expired = instruction.filter(|instruction| account.payments.is_expired(instruction.id, witness.anchor.time_ms));
    let failure = expired.map(|instruction| (instruction.id, Failure::AnchorExpired)).or(failure);
    failure.inspect(|&(id, failure)| account.payments.fail_payment(step, id, failure));
    // Banks see a hold interrupt an attempt, as they see a freeze.
    if is_blocked && let Some(submissions) = &mut get_attempt(account, subaccount).submissions {
        submissions.is_attributable = true;
    }
    let is_excess_burn = matches!(action, Action::Burn(amount) if amount > witness.seized);
    if is_blocked || is_excess_burn || failure.is_some() {
        abandon_attempt(account, step, subaccount);
        return false;
    }
    true
}

/// Checks that the first attempt at `instruction` may start at block time `time_ms`.
fn check_start(account: &Account, instruction: &Instruction, time_ms: u64) -> Result<(), Failure> {
    if time_ms >= instruction.get_expiry_ms() {
        return Err(Failure::Expired);
    }
    let is_attributable = |attempt: &Attempt| {
        attempt.action != Action::Pay && attempt.submissions.as_ref().is_some_and(|other| other.is_attributable)
    };
    let remaining_ms = match account.chains.find_attempt(is_attributable) {
        Some(_) => MAX_WITHDRAWAL_DELAY_MS.into(),
        None => account.progress.withdrawal_time_ms.saturating_sub(time_ms),
    };
    match instruction.recipient {
        Recipient::Withdrawal { allows_linking: false, .. } if remaining_ms > 0 => {
            Err(Failure::LinkableWithdrawal { remaining_ms })
        }
        _ => Ok(()),
    }
}

fn request_proof(
    account: &mut Account,
    step: &mut Step,
    subaccount: Subaccount,
    source: Option<Head>,
    witness: &Witness,
) {
    let attempt = account.chains[subaccount].attempt.as_ref().expect("the subaccount has an attempt");
    let purpose = match attempt.action {
        Action::Open => Purpose::Opening,
        Action::Absorb | Action::Gather | Action::Sweep => Purpose::Absorption,
        Action::Move(amount) => Purpose::Move(amount),
        Action::RecordAlias(alias) => Purpose::Alias(alias),
        Action::Burn(amount) => Purpose::Burn(amount),
        Action::Pay => {
            let instruction = attempt.payment.and_then(|id| account.payments.get_instruction(id));
            Purpose::Payment(instruction.expect("an attempt stops paying when its payment ends"))
        }
    };
    let notes = attempt.positions.iter().map(|&position| get_note(account, position)).collect();
    let draft = Draft {
        subaccount,
        source: source.map(|head| head.state),
        notes,
        is_sweep: attempt.is_sweep(),
        name: get_name(account, attempt),
        is_parallel: account.progress.is_parallel || account.settings.subaccount_count > 1,
        purpose,
        entropy: step.generate_bytes(),
    };
    let Some(Assembly { body, task, notice }) = assemble_operation(&account.identity, &draft, witness) else {
        return delay_attempt(account, step, subaccount);
    };
    let (anchor_expiry_ms, freeze_version) = (witness.anchor_expiry_ms, witness.freeze_version);
    let proof_request = account.request_ids.add_request(step, Request::Prove(task));
    let notice_request =
        notice.map(|notice| account.request_ids.add_request(step, Request::StoreNotice(notice.into())));
    let proving = Proving { body, anchor_expiry_ms, freeze_version, proof_request, proof: None, notice_request };
    if notice_request.is_some() {
        record_submission(account, step, subaccount, &proving);
    }
    get_attempt(account, subaccount).phase = Phase::Proving(proving.into());
}

/// Saves the attempt with the body of `proving` among its submissions, unless that has happened.
fn record_submission(account: &mut Account, step: &mut Step, subaccount: Subaccount, proving: &Proving) {
    let Proving { ref body, anchor_expiry_ms, freeze_version, .. } = *proving;
    let submissions = get_attempt(account, subaccount).submissions.get_or_insert_default();
    if submissions.state_commitments.first() != Some(&body.get_state_commitment()) {
        submissions.expiry_ms = submissions.expiry_ms.max(anchor_expiry_ms);
        submissions.freeze_version = submissions.freeze_version.or(freeze_version);
        submissions.state_commitments.insert(0, body.get_state_commitment());
        submissions.state_commitments.truncate(MAX_REMEMBERED_SUBMISSIONS);
        account.chains.save_chain(step, subaccount);
    }
}

/// This is the only source of [`Request::Submit`], and the attempt is saved by the end of its step.
fn submit_when_ready(account: &mut Account, step: &mut Step, subaccount: Subaccount, proving: Box<Proving>) {
    let (Some(proof), None) = (proving.proof, proving.notice_request) else {
        get_attempt(account, subaccount).phase = Phase::Proving(proving);
        return;
    };
    record_submission(account, step, subaccount, &proving);
    let request = account.request_ids.add_request(step, Request::Submit(proving.body, proof));
    get_attempt(account, subaccount).phase = Phase::Submitting(request);
}
