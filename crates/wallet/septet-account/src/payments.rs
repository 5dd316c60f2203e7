//! The instructions that have not ended yet, and the ids that are paid.

use crate::records::{IndexKey, WorkingKey, WorkingValue};
use crate::step::Step;
use crate::{Event, Failure, HistoryEntry, Instruction, Payee, Refusal, SentPayment};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::PaymentId;
use septet_ledger::Beneficiary;
use std::collections::{BTreeMap, BTreeSet};

/// The largest number of instructions that can be pending at once: two payrolls of the largest size.
pub const MAX_PENDING_PAYMENTS: usize = 20_000;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct PendingPayment {
    pub instruction: Instruction,
    /// The number of its command, and its index in that command.
    order: (u64, u32),
    /// Once set, no further attempt pays it.
    failure: Option<Failure>,
}

/// The pending payments. One that a chain's attempt holds is in neither `waiting` nor `failing`.
#[derive(Default)]
pub(crate) struct Payments {
    pending: BTreeMap<PaymentId, PendingPayment>,
    waiting: BTreeMap<(u64, u32), PaymentId>,
    /// These end unpaid after the next scan, unless it finds that another copy has paid them.
    failing: BTreeSet<PaymentId>,
    /// The sum of the payments without a failure.
    total: u128,
    next_command_number: u64,
}

impl Payments {
    pub fn get_total(&self) -> u128 {
        self.total
    }

    pub fn get_instruction(&self, id: PaymentId) -> Option<&Instruction> {
        self.pending.get(&id).map(|payment| &payment.instruction)
    }

    pub fn get_next_waiting(&self) -> Option<&Instruction> {
        self.get_instruction(*self.waiting.values().next()?)
    }

    pub fn count_waiting(&self) -> usize {
        self.waiting.len()
    }

    pub fn list_failing(&self) -> &BTreeSet<PaymentId> {
        &self.failing
    }

    pub fn load_payment(&mut self, payment: PendingPayment) {
        let id = payment.instruction.id;
        self.next_command_number = self.next_command_number.max(payment.order.0 + 1);
        self.total += payment.failure.map_or(payment.instruction.amount.into(), |_| 0);
        self.pending.insert(id, payment);
        self.release_payment(id);
    }

    /// Queues the new ones among `instructions`, which `funds` must cover together with all pending payments.
    pub fn queue_instructions(&mut self, step: &mut Step, instructions: Vec<Instruction>, funds: u128) {
        let (mut ids, mut paid, mut unpaid) = (BTreeSet::new(), Vec::new(), Vec::new());
        for instruction in instructions {
            let id = instruction.id;
            let sent: Option<SentPayment> = step.read_index(IndexKey::PaidId(id));
            let known_terms =
                sent.as_ref().map(|sent| sent.terms.clone()).or(self.get_instruction(id).map(Instruction::to_terms));
            let refusal = match &known_terms {
                _ if !ids.insert(id) => Some(Refusal::RepeatedId),
                Some(terms) => (*terms != instruction.to_terms()).then_some(Refusal::IdConflict),
                None if self.pending.len() + unpaid.len() >= MAX_PENDING_PAYMENTS => Some(Refusal::TooManyPayments),
                None => check_instruction(&instruction).err(),
            };
            if let Some(refusal) = refusal {
                return step.report_event(Event::Refused(id, refusal));
            }
            paid.extend(sent);
            unpaid.extend(known_terms.is_none().then_some(instruction));
        }
        step.output.events.extend(paid.into_iter().map(Event::Paid));
        let total: u128 = unpaid.iter().map(|instruction| instruction.amount).sum();
        let failure = (self.total + total > funds).then_some(Failure::InsufficientFunds);
        let command_number = self.next_command_number;
        for (index, instruction) in (0..).zip(unpaid) {
            self.save_payment(step, PendingPayment { instruction, order: (command_number, index), failure });
        }
    }

    /// Makes a lost payment pending again, for an attempt to hold. Returns `None` if its id is pending already.
    pub fn add_lost_payment(&mut self, step: &mut Step, instruction: Instruction) -> Option<PaymentId> {
        let id = Some(instruction.id).filter(|id| !self.pending.contains_key(id))?;
        let order = (self.next_command_number, 0);
        self.save_payment(step, PendingPayment { instruction, order, failure: Some(Failure::Lost) });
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
            self.total -= u128::from(payment.instruction.amount);
        } else if failure != Failure::Cancelled {
            return;
        }
        payment.failure = Some(failure);
        step.write_working(WorkingValue::Payment(payment.clone()));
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
        for payment in ids.iter().filter_map(|&id| self.remove_payment(step, id)).collect::<Vec<_>>() {
            match payment.failure.expect("a failing payment keeps its failure") {
                Failure::InsufficientFunds => unfunded_commands.entry(payment.order.0).or_default().push(payment),
                failure => step.report_event(Event::Failed(payment.instruction.id, failure)),
            }
        }
        for payments in unfunded_commands.into_values() {
            let is_covered =
                self.total + payments.iter().map(|payment| payment.instruction.amount).sum::<u128>() <= funds;
            for payment in payments {
                if is_covered {
                    self.save_payment(step, PendingPayment { failure: None, ..payment });
                } else {
                    step.report_event(Event::Failed(payment.instruction.id, Failure::InsufficientFunds));
                }
            }
        }
    }

    /// Records that an id is paid, and returns the pending instruction that this has fulfilled.
    pub fn record_sent_payment(&mut self, step: &mut Step, sent: SentPayment) -> Option<Instruction> {
        if step.read_index::<SentPayment>(IndexKey::PaidId(sent.id)).is_none() {
            step.write_index(IndexKey::PaidId(sent.id), &sent);
            step.append_history(HistoryEntry::Sent(sent.clone()));
        }
        let instruction = self.remove_payment(step, sent.id)?.instruction;
        let is_same = instruction.to_terms() == sent.terms;
        step.report_event(if is_same { Event::Paid(sent) } else { Event::Failed(sent.id, Failure::IdConflict) });
        is_same.then_some(instruction)
    }

    fn save_payment(&mut self, step: &mut Step, payment: PendingPayment) {
        step.write_working(WorkingValue::Payment(payment.clone()));
        self.load_payment(payment);
    }

    fn remove_payment(&mut self, step: &mut Step, id: PaymentId) -> Option<PendingPayment> {
        self.reserve_payment(id);
        let payment = self.pending.remove(&id)?;
        self.total -= payment.failure.map_or(payment.instruction.amount.into(), |_| 0);
        step.delete_working(WorkingKey::Payment(id));
        Some(payment)
    }
}

fn check_instruction(instruction: &Instruction) -> Result<(), Refusal> {
    if instruction.amount.0 == 0 {
        return Err(Refusal::ZeroAmount);
    }
    if let Payee::Withdrawal { beneficiary, .. } = &instruction.payee {
        beneficiary.as_str().parse::<Beneficiary>().map_err(Refusal::InvalidBeneficiary)?;
    }
    Ok(())
}
