//! The instructions that have not ended yet.

use crate::paid_ids;
use crate::records::{WorkingKey, WorkingValue};
use crate::step::Step;
use crate::{Event, Failure, Instruction, PaymentId, Recipient, Refusal, SentPayment, Terms};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_ledger::Beneficiary;
use std::collections::{BTreeMap, BTreeSet};

/// The largest number of instructions that can be pending at once: two payrolls of the largest size.
pub const MAX_PENDING_PAYMENTS: usize = 20_000;
/// The largest number of calls that can wait for one payment.
const MAX_CALL_COUNT: usize = 64;
/// An unnamed payment that is older than this may be unrelated to an equal instruction.
const REPETITION_PERIOD_MS: u64 = 86_400_000;

/// One demand of the caller to pay an instruction.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Call {
    pub instruction: Instruction,
    /// The id under which the caller expects the result. It differs in the repetition of an unnamed payment.
    result_id: PaymentId,
    /// Whether the caller has given the payment a name, so that the ledger must compare its caller key too.
    is_named: bool,
    /// Whether it comes from [`crate::Input::PayBatch`].
    is_row: bool,
    /// The block time after which no attempt pays it. If it is `None`, the next witness sets it, as for a row.
    #[borsh(skip)]
    expiry_ms: Option<u64>,
    /// Whether a command has asked for it since the wallet was loaded.
    #[borsh(skip)]
    is_commanded: bool,
}

impl Call {
    /// Creates a call that the wallet takes over from its records.
    pub fn new(instruction: Instruction) -> Self {
        let is_named =
            instruction.get_request().is_none_or(|request| PaymentId::from_request(request) != instruction.id);
        Self { result_id: instruction.id, is_named, is_row: false, expiry_ms: None, is_commanded: false, instruction }
    }

    /// Creates the call of a command.
    pub fn for_command(instruction: Instruction, is_row: bool, expiry_ms: Option<u64>) -> Self {
        Self { is_row, expiry_ms, is_commanded: true, ..Self::new(instruction) }
    }
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct PendingPayment {
    /// The call whose instruction the attempts pay. It has the lifetime of all calls.
    pub call: Call,
    /// The later calls that share a key with an earlier one.
    joined_calls: Vec<Call>,
    /// The number of its command, and its index in that command.
    order: (u64, u32),
    /// Once set, no further attempt pays it.
    failure: Option<Failure>,
}

impl PendingPayment {
    pub fn with_expiry(mut self, expiry_ms: Option<u64>) -> Self {
        self.call.expiry_ms = expiry_ms;
        self
    }

    fn write_record(&self, step: &mut Step) {
        step.write_working(WorkingValue::Payment(self.clone().into(), self.call.expiry_ms));
    }

    fn list_calls(&self) -> impl Iterator<Item = &Call> {
        [&self.call].into_iter().chain(&self.joined_calls)
    }

    /// A joined request that has only the payment's name is not paid by it, so it adds no request key.
    fn list_keys(&self) -> impl Iterator<Item = [u8; 8]> {
        let id = self.call.instruction.id;
        self.list_calls().map(|call| call.instruction.id.get_caller_key()).chain([id.get_request_key()])
    }
}

/// The pending payments. One that a chain's attempt holds is in neither `waiting` nor `failing`.
#[derive(Default)]
pub(crate) struct Payments {
    pending: BTreeMap<PaymentId, PendingPayment>,
    /// The request keys and the caller keys of `pending`.
    keys: BTreeSet<([u8; 8], PaymentId)>,
    waiting: BTreeMap<(u64, u32), PaymentId>,
    /// These end unpaid after the next scan, unless it finds that another copy has paid them.
    failing: BTreeSet<PaymentId>,
    /// The unnamed payments whose result the user may not have seen.
    unacknowledged: BTreeMap<PaymentId, Terms>,
    /// By caller key, each alias that the ledger lacks, and the calls whose results wait for it.
    unrecorded_aliases: BTreeMap<[u8; 8], (PaymentId, Vec<Call>)>,
    /// The calls whose alias has been recorded or lost in this step.
    resumed_calls: Vec<Call>,
    /// The sum of the payments without a failure.
    total: u128,
    /// The forgotten rows whose records the next step deletes.
    forgotten_ids: Vec<PaymentId>,
    next_command_number: u64,
}

impl Payments {
    pub fn get_total(&self) -> u128 {
        self.total
    }

    pub fn get_instruction(&self, id: PaymentId) -> Option<&Instruction> {
        self.pending.get(&id).map(|payment| &payment.call.instruction)
    }

    pub fn list_instructions(&self) -> impl Iterator<Item = &Instruction> {
        self.pending.values().map(|payment| &payment.call.instruction)
    }

    /// Lists the ids that become aliases once their payments commit.
    pub fn list_pending_aliases(&self) -> impl Iterator<Item = PaymentId> {
        self.pending.iter().flat_map(|(id, payment)| {
            let ids = payment.joined_calls.iter().filter(|call| call.is_named).map(|call| call.instruction.id);
            ids.filter(move |alias| alias.is_alias_of(*id))
        })
    }

    pub fn is_named(&self, id: PaymentId) -> bool {
        self.pending.get(&id).is_some_and(|payment| payment.call.is_named)
    }

    /// Lists the pending payments that have `key`.
    pub fn list_by_key(&self, key: [u8; 8]) -> impl Iterator<Item = PaymentId> {
        self.keys.range((key, PaymentId([0; 16]))..=(key, PaymentId([u8::MAX; 16]))).map(|&(_, id)| id)
    }

    /// Returns the id of the pending payment that has either key of `id`, or whose result is expected under `id`.
    pub fn resolve_id(&self, id: PaymentId) -> Option<PaymentId> {
        let is_repetition = |other: &PaymentId| {
            self.pending.get(other).is_some_and(|payment| payment.list_calls().any(|call| call.result_id == id))
        };
        let find_repetition = || self.unacknowledged.keys().copied().find(is_repetition);
        id.to_keys().into_iter().flat_map(|key| self.list_by_key(key)).next().or_else(find_repetition)
    }

    pub fn get_next_waiting(&self) -> Option<&Instruction> {
        self.get_instruction(*self.waiting.values().next()?)
    }

    pub fn count_pending(&self) -> usize {
        self.pending.len()
    }

    pub fn count_waiting(&self) -> usize {
        self.waiting.len()
    }

    pub fn list_failing(&self) -> &BTreeSet<PaymentId> {
        &self.failing
    }

    pub fn load_payment(&mut self, payment: PendingPayment) {
        let Instruction { id, amount, .. } = payment.call.instruction;
        self.next_command_number = self.next_command_number.max(payment.order.0 + 1);
        self.total += payment.failure.map_or(amount.into(), |_| 0);
        self.keys.extend(payment.list_keys().map(|key| (key, id)));
        self.pending.insert(id, payment);
        self.release_payment(id);
    }

    /// Gives each loaded payment without an expiry the one that `get_expiry_ms` returns.
    pub fn fill_expiries(&mut self, get_expiry_ms: impl Fn(PaymentId) -> u64) {
        self.pending.iter_mut().for_each(|(&id, payment)| _ = payment.call.expiry_ms.get_or_insert(get_expiry_ms(id)));
    }

    /// Lets the payment expire at block time `expiry_ms`, unless its lifetime has started.
    pub fn start_lifetime(&mut self, step: &mut Step, id: PaymentId, expiry_ms: u64) {
        if let Some(payment) = self.pending.get_mut(&id).filter(|payment| payment.call.expiry_ms.is_none()) {
            payment.call.expiry_ms = Some(expiry_ms);
            payment.write_record(step);
        }
    }

    pub fn is_expired(&self, id: PaymentId, time_ms: u64) -> bool {
        self.pending.get(&id).and_then(|payment| payment.call.expiry_ms).is_some_and(|expiry_ms| time_ms > expiry_ms)
    }

    /// Returns whether a payment waits that no command has asked for since the wallet was loaded.
    pub fn has_resumed_payment(&self) -> bool {
        self.waiting.values().any(|id| !self.pending[id].call.is_commanded)
    }

    /// Lets each payment that no command has asked for since the wallet was loaded expire by `get_max_expiry_ms`.
    pub fn expire_resumed_payments(&mut self, step: &mut Step, get_max_expiry_ms: impl Fn(PaymentId) -> u64) {
        for (&id, payment) in self.pending.iter_mut().filter(|(_, payment)| !payment.call.is_commanded) {
            let max_expiry_ms = get_max_expiry_ms(id);
            if payment.call.expiry_ms.is_none_or(|expiry_ms| expiry_ms > max_expiry_ms) {
                payment.call.expiry_ms = Some(max_expiry_ms);
                payment.write_record(step);
            }
        }
    }

    /// Forgets the rows of batches that no saved attempt holds, unless one has ended with a failure to report.
    pub fn forget_unstarted_rows(&mut self) {
        let is_unstarted = |id: &PaymentId| {
            let payment = &self.pending[id];
            payment.list_calls().all(|call| call.is_row)
                && payment.failure.is_none_or(|failure| failure == Failure::InsufficientFunds)
        };
        self.forgotten_ids = self.waiting.values().chain(&self.failing).copied().filter(is_unstarted).collect();
        self.forgotten_ids.clone().into_iter().for_each(|id| drop(self.unload_payment(id)));
    }

    pub fn delete_forgotten_rows(&mut self, step: &mut Step) {
        self.forgotten_ids.drain(..).for_each(|id| step.delete_working(WorkingKey::Payment(id)));
    }

    pub fn load_unacknowledged(&mut self, id: PaymentId, terms: Terms) {
        self.unacknowledged.insert(id, terms);
    }

    pub fn add_unacknowledged(&mut self, step: &mut Step, id: PaymentId, terms: Terms) {
        step.write_working(WorkingValue::Unacknowledged(id, terms.clone()));
        self.load_unacknowledged(id, terms);
    }

    pub fn acknowledge_payment(&mut self, step: &mut Step, id: PaymentId) {
        if self.unacknowledged.remove(&id).is_some() {
            step.delete_working(WorkingKey::Unacknowledged(id));
        }
    }

    /// Returns the id of the unacknowledged payment that the unnamed `instruction` repeats, or else its own.
    pub fn resolve_unnamed_id(&self, instruction: &Instruction) -> PaymentId {
        let terms = instruction.to_terms();
        self.unacknowledged.iter().find(|(_, other)| **other == terms).map_or(instruction.id, |(&id, _)| id)
    }

    /// Queues a call with a random id, under the id of an equal one that the user has not acknowledged.
    pub fn queue_unnamed(&mut self, step: &mut Step, call: Call, limits: &CallLimits) {
        let (id, terms) = (self.resolve_unnamed_id(&call.instruction), call.instruction.to_terms());
        let call = Call { instruction: Instruction { id, ..call.instruction }, is_named: false, ..call };
        if self.queue_calls(step, vec![call], limits) {
            self.add_unacknowledged(step, id, terms);
        }
    }

    /// Queues the new ones among `calls`, which the funds must cover together with all pending payments. Returns whether
    /// all are valid.
    pub fn queue_calls(&mut self, step: &mut Step, calls: Vec<Call>, limits: &CallLimits) -> bool {
        let (mut keys, mut new_count, mut total) = (BTreeSet::new(), 0, 0);
        for call @ Call { instruction, result_id, .. } in &calls {
            let sent = paid_ids::find_payment(step, instruction.id);
            let pending = self.resolve_id(instruction.id).filter(|_| sent.is_none()).map(|id| &self.pending[&id]);
            let known_terms =
                sent.map(|sent| sent.terms).or(pending.map(|payment| payment.call.instruction.to_terms()));
            let is_repeated = instruction.id.to_keys().iter().any(|key| keys.contains(key));
            keys.extend(instruction.id.to_keys());
            let refusal = match &known_terms {
                _ if is_repeated => Some(Refusal::RepeatedId),
                Some(terms) if *terms != instruction.to_terms() => Some(Refusal::IdConflict),
                Some(_) => pending
                    .filter(|payment| payment.joined_calls.len() >= MAX_CALL_COUNT)
                    .map(|_| Refusal::TooManyCalls),
                None if self.pending.len() + new_count >= MAX_PENDING_PAYMENTS => Some(Refusal::TooManyPayments),
                None => check_call(call, limits).err(),
            };
            if let Some(refusal) = refusal {
                self.name_paid_calls(step, &calls);
                step.report_event(Event::Refused(*result_id, refusal));
                return false;
            }
            if known_terms.is_none() {
                (new_count, total) = (new_count + 1, total + u128::from(instruction.amount));
            }
        }
        let failure = (self.total + total > limits.funds).then_some(Failure::InsufficientFunds);
        let command_number = self.next_command_number;
        // The requests that expire first are paid first.
        let mut calls = calls;
        calls.sort_by_key(|call| call.instruction.get_expiry_ms());
        for (index, call) in (0..).zip(calls) {
            self.add_call(step, call, (command_number, index), failure);
        }
        true
    }

    /// Records the names of the paid calls of a refused command, because its caller counts those as paid.
    fn name_paid_calls(&mut self, step: &mut Step, calls: &[Call]) {
        let mut call_counts = BTreeMap::<_, usize>::new();
        calls.iter().for_each(|call| *call_counts.entry(call.instruction.id.get_request_key()).or_default() += 1);
        // A request that occurs twice must not take two names.
        for call in calls.iter().filter(|call| call_counts[&call.instruction.id.get_request_key()] == 1) {
            let sent = paid_ids::find_payment(step, call.instruction.id);
            if let Some(sent) = sent.filter(|sent| sent.terms == call.instruction.to_terms()) {
                self.name_payment(step, call, &sent);
            }
        }
    }

    /// Makes the id of `call` an alias of `sent`, if it is a new name of that request.
    fn name_payment(&mut self, step: &mut Step, call: &Call, sent: &SentPayment) {
        let id = call.instruction.id;
        let is_new_name = !paid_ids::has_caller_key(step, id.get_caller_key());
        if call.is_named && id.is_alias_of(sent.id) && paid_ids::add_alias(step, id) && is_new_name {
            self.add_unrecorded_alias(step, id);
        }
    }

    /// Answers `call` if it is paid, and otherwise joins it to a pending payment or makes it one.
    fn add_call(&mut self, step: &mut Step, call: Call, order: (u64, u32), failure: Option<Failure>) {
        if let Some(sent) = paid_ids::find_payment(step, call.instruction.id) {
            return self.report_payment(step, &call, sent);
        }
        let Some(id) = self.resolve_id(call.instruction.id) else {
            return self.save_payment(step, PendingPayment { call, joined_calls: Vec::new(), order, failure });
        };
        let is_failing = self.failing.contains(&id);
        let payment = self.pending.get_mut(&id).expect("a resolved id is pending");
        // A repeated command starts a new lifetime, and the expiry or the freeze of an earlier one does not end it.
        // One with a reissued request has the same terms, but does not ask for the payment of the first request.
        let is_repetition = call.instruction.recipient == payment.call.instruction.recipient;
        if is_repetition {
            payment.call.expiry_ms = payment.call.expiry_ms.zip(call.expiry_ms).map(|(old, new)| old.max(new));
            payment.call.is_commanded |= call.is_commanded;
        }
        let is_outdated = matches!(payment.failure, Some(Failure::AnchorExpired | Failure::Frozen));
        let is_renewed = is_repetition && is_failing && is_outdated && call.is_commanded;
        if payment.list_calls().all(|other| other.result_id != call.result_id) {
            self.keys.insert((call.instruction.id.get_caller_key(), id));
            payment.joined_calls.push(call);
        }
        payment.write_record(step);
        if is_renewed && let Some(payment) = self.unload_payment(id) {
            self.save_payment(step, PendingPayment { order, failure, ..payment });
        }
    }

    fn report_payment(&mut self, step: &mut Step, call: &Call, sent: SentPayment) {
        let (id, is_old) = (call.instruction.id, sent.time_ms.saturating_add(REPETITION_PERIOD_MS) <= step.time_ms);
        if call.instruction.to_terms() != sent.terms {
            return step.report_event(Event::Failed(call.result_id, Failure::IdConflict));
        }
        if call.result_id != id && is_old {
            return step.report_event(Event::Failed(call.result_id, Failure::PossibleDuplicate(sent.reference)));
        }
        self.name_payment(step, call, &sent);
        // A restore would pay the name again until the ledger has it, which a freeze delays.
        match self.unrecorded_aliases.get_mut(&id.get_caller_key()) {
            Some((_, calls)) if calls.iter().any(|other| other.result_id == call.result_id) => {}
            Some((_, calls)) if calls.len() < MAX_CALL_COUNT => calls.push(call.clone()),
            Some(_) => step.report_event(Event::Refused(call.result_id, Refusal::TooManyCalls)),
            None => step.report_event(Event::Paid(call.result_id, sent)),
        }
    }

    pub fn list_unrecorded_aliases(&self) -> impl ExactSizeIterator<Item = PaymentId> {
        self.unrecorded_aliases.values().map(|&(alias, _)| alias)
    }

    /// Returns the unrecorded alias with the caller key of `id`.
    pub fn get_unrecorded_alias(&self, id: PaymentId) -> Option<PaymentId> {
        self.unrecorded_aliases.get(&id.get_caller_key()).map(|&(alias, _)| alias)
    }

    pub fn load_unrecorded_alias(&mut self, alias: PaymentId) {
        self.unrecorded_aliases.insert(alias.get_caller_key(), (alias, Vec::new()));
    }

    pub fn add_unrecorded_alias(&mut self, step: &mut Step, alias: PaymentId) {
        if self.get_unrecorded_alias(alias).is_none() {
            step.write_working(WorkingValue::UnrecordedAlias(alias));
            self.load_unrecorded_alias(alias);
        }
    }

    pub fn remove_unrecorded_alias(&mut self, step: &mut Step, alias: PaymentId) {
        self.resumed_calls
            .extend(self.unrecorded_aliases.remove(&alias.get_caller_key()).unzip().1.into_iter().flatten());
        step.delete_working(WorkingKey::UnrecordedAlias(alias));
    }

    /// Repeats the calls that have waited for an alias. Those whose payment a restart has lost become pending.
    pub fn resume_alias_calls(&mut self, step: &mut Step) {
        for call in std::mem::take(&mut self.resumed_calls) {
            self.add_call(step, call, (self.next_command_number, 0), None);
        }
    }

    /// Makes a lost payment pending again, for an attempt to hold. Returns `None` if its id is pending already.
    pub fn add_lost_payment(&mut self, step: &mut Step, instruction: Instruction) -> Option<PaymentId> {
        let id = Some(instruction.id).filter(|id| !self.pending.contains_key(id))?;
        let (call, order) = (Call::new(instruction), (self.next_command_number, 0));
        self.save_payment(step, PendingPayment { call, joined_calls: Vec::new(), order, failure: Some(Failure::Lost) });
        self.reserve_payment(id);
        Some(id)
    }

    /// Gives a payment to an attempt.
    pub fn reserve_payment(&mut self, id: PaymentId) {
        if let Some(payment) = self.pending.get(&id) {
            self.waiting.remove(&payment.order);
            self.failing.remove(&id);
        }
    }

    /// Takes a payment back from an attempt that can no longer commit.
    pub fn release_payment(&mut self, id: PaymentId) {
        match self.pending.get(&id) {
            Some(PendingPayment { failure: None, order, .. }) => _ = self.waiting.insert(*order, id),
            Some(_) => _ = self.failing.insert(id),
            None => {}
        }
    }

    /// Lets a payment end unpaid once no attempt holds it. The first cause stays, unless a later one is a cancellation.
    pub fn fail_payment(&mut self, step: &mut Step, id: PaymentId, failure: Failure) {
        let Some(payment) = self.pending.get_mut(&id) else { return };
        if payment.failure.is_none() {
            self.total -= u128::from(payment.call.instruction.amount);
        } else if failure != Failure::Cancelled {
            return;
        }
        payment.failure = Some(failure);
        payment.write_record(step);
        if self.waiting.remove(&payment.order).is_some() {
            self.failing.insert(id);
        }
    }

    pub fn fail_waiting_payments(&mut self, step: &mut Step, failure: Failure) {
        for id in self.waiting.values().copied().collect::<Vec<_>>() {
            self.fail_payment(step, id, failure);
        }
    }

    /// Ends the payments that were failing when a scan began. The scan may have raised `funds` or found some rows paid,
    /// so the rest of a command that lacked funds is queued again if it is covered now.
    pub fn end_failing_payments(&mut self, step: &mut Step, ids: &BTreeSet<PaymentId>, funds: u128) {
        let mut unfunded_commands = BTreeMap::<u64, Vec<PendingPayment>>::new();
        for id in ids.intersection(&self.failing).copied().collect::<Vec<_>>() {
            let payment = self.remove_payment(step, id).expect("a failing payment is pending");
            match payment.failure.expect("a failing payment keeps its failure") {
                Failure::InsufficientFunds => unfunded_commands.entry(payment.order.0).or_default().push(payment),
                failure => self.report_failure(step, &payment, failure),
            }
        }
        for payments in unfunded_commands.into_values() {
            let is_covered =
                self.total + payments.iter().map(|payment| payment.call.instruction.amount).sum::<u128>() <= funds;
            for payment in payments {
                if is_covered {
                    self.save_payment(step, PendingPayment { failure: None, ..payment });
                } else {
                    self.report_failure(step, &payment, Failure::InsufficientFunds);
                }
            }
        }
    }

    fn report_failure(&mut self, step: &mut Step, payment: &PendingPayment, failure: Failure) {
        if payment.call.is_commanded && !matches!(failure, Failure::AnchorExpired | Failure::Lost) {
            self.acknowledge_payment(step, payment.call.instruction.id);
        } else {
            // Until the user has seen this failure, a repetition takes the same id, which shows that it is outdated.
            step.report_event(Event::Abandoned(payment.call.instruction.clone().into(), failure));
        }
        for call in payment.list_calls() {
            // No attempt has checked another request, so its command must queue it again, as after an expiry.
            let is_untried = call.instruction.recipient != payment.call.instruction.recipient
                && matches!(failure, Failure::Expired | Failure::Frozen);
            step.report_event(Event::Failed(call.result_id, if is_untried { Failure::AnchorExpired } else { failure }));
        }
    }

    /// Answers the joined calls that another payment has paid. The payment `id` itself stays pending.
    pub fn finish_joined_calls(&mut self, step: &mut Step, id: PaymentId) {
        let Some(payment) = self.pending.get_mut(&id) else { return };
        payment.list_keys().for_each(|key| _ = self.keys.remove(&(key, id)));
        let is_paid = |call: &mut Call| paid_ids::find_payment(step, call.instruction.id).is_some();
        let paid: Vec<_> = payment.joined_calls.extract_if(.., is_paid).collect();
        self.keys.extend(payment.list_keys().map(|key| (key, id)));
        payment.write_record(step);
        paid.into_iter().for_each(|call| self.add_call(step, call, (self.next_command_number, 0), None));
    }

    /// Ends a payment that no attempt holds, and of which a key is now paid. A call without such a key is queued again.
    pub fn finish_payment(&mut self, step: &mut Step, id: PaymentId) {
        let Some(PendingPayment { call, joined_calls, failure, .. }) = self.remove_payment(step, id) else { return };
        let Call { expiry_ms, is_commanded, .. } = call;
        let calls = [call].into_iter().chain(joined_calls).map(|call| Call { expiry_ms, is_commanded, ..call });
        let (paid, unpaid): (Vec<_>, Vec<_>) =
            calls.partition(|call| paid_ids::find_payment(step, call.instruction.id).is_some());
        // The paid calls come first, because their aliases can pay the others.
        for call in paid.into_iter().chain(unpaid) {
            self.add_call(step, call, (self.next_command_number, 0), failure);
        }
    }

    fn save_payment(&mut self, step: &mut Step, payment: PendingPayment) {
        payment.write_record(step);
        self.load_payment(payment);
    }

    fn remove_payment(&mut self, step: &mut Step, id: PaymentId) -> Option<PendingPayment> {
        self.unload_payment(id).inspect(|_| step.delete_working(WorkingKey::Payment(id)))
    }

    fn unload_payment(&mut self, id: PaymentId) -> Option<PendingPayment> {
        self.reserve_payment(id);
        let payment = self.pending.remove(&id)?;
        self.total -= payment.failure.map_or(payment.call.instruction.amount.into(), |_| 0);
        payment.list_keys().for_each(|key| _ = self.keys.remove(&(key, id)));
        Some(payment)
    }
}

/// What a new call is checked against.
pub(crate) struct CallLimits {
    pub ledger_prefix: [u8; 4],
    pub funds: u128,
    /// The latest block time that the wallet knows.
    pub time_ms: u64,
}

fn check_call(Call { instruction, is_row, .. }: &Call, limits: &CallLimits) -> Result<(), Refusal> {
    match &instruction.recipient {
        _ if instruction.amount.0 == 0 => Err(Refusal::ZeroAmount),
        Recipient::Request(request) if request.ledger_prefix != limits.ledger_prefix => Err(Refusal::WrongLedger),
        // A batch follows a scan. A single call fails only after one, since another copy may have paid its request.
        _ if *is_row && limits.time_ms >= instruction.get_expiry_ms() => Err(Refusal::Expired),
        Recipient::Withdrawal { beneficiary, .. } => {
            beneficiary.as_str().parse::<Beneficiary>().map(drop).map_err(Refusal::InvalidBeneficiary)
        }
        _ => Ok(()),
    }
}
