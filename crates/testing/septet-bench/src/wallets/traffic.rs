//! The scheduled payments and syncs of a [`Population`], each made with the calls of the wallet's own command.

use super::Population;
use crate::{
    history::{PayeeKind, SyncRecord, WholePayment},
    load::list_assigned_payments,
    random::derive_rng,
};
use rand::{Rng, RngExt, distr::weighted::WeightedIndex};
use rand_distr::{Exp1, Zipf};
use septet_crypto::{Amount, EscrowPlaintext};
use septet_wallet::{Instruction, Memo, PaymentId, SyncOptions, WalletError};
use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};
use tokio::time::sleep_until;
use tokio_util::task::TaskTracker;

const REQUEST_LIFETIME: Duration = Duration::from_secs(900);
const VALIDATED: &str = "the workload is validated";

impl Population {
    /// Makes each payment and sync at its time after `start_us`, and waits until all have ended.
    pub async fn send_load(self: &Arc<Self>, start_us: u64) {
        let (initial_connections, initial_requests) = self.read_traffic();
        let tasks = TaskTracker::new();
        self.recorder.set_measuring(true);
        tokio::join!(self.start_payments(start_us, &tasks), self.start_syncs(start_us, &tasks));
        tasks.close();
        tasks.wait().await;
        self.recorder.set_measuring(false);
        let (connections, mut requests) = self.read_traffic();
        initial_requests.into_iter().for_each(|(kind, initial)| *requests.entry(kind).or_default() -= initial);
        let history = &mut *self.recorder.history.lock();
        (history.connections, history.requests) = (connections, requests);
        history.connections.iter_mut().zip(initial_connections).for_each(|(total, initial)| *total -= initial);
    }

    async fn wait_for_time(&self, time_us: u64) {
        if time_us > self.recorder.read_time_us() {
            sleep_until(self.recorder.generator.client.clock.to_instant(time_us)).await;
        }
    }

    /// Returns a wallet of one of the groups that sync alike, which `groups` selects.
    fn draw_person(&self, groups: &WeightedIndex<f64>, rng: &mut impl Rng) -> usize {
        let indexes = self.size.list_sync_groups().nth(rng.sample(groups)).expect("each group has a weight");
        rng.random_range(indexes)
    }

    async fn start_payments(self: &Arc<Self>, start_us: u64, tasks: &TaskTracker) {
        let (assignment, activity) = (&self.recorder.generator.assignment, &self.activity);
        let mut rng = derive_rng(assignment.workload.seed, "payees", assignment.generator_index as u64);
        let groups = WeightedIndex::new(activity.list_group_fractions()).expect(VALIDATED);
        let shop_ranks =
            Zipf::new(self.size.shops.len() as f64, assignment.workload.traffic.payee_zipf_exponent).expect(VALIDATED);
        let (mut rows, mut time_us) = (Vec::new(), start_us);
        for (_, payment) in list_assigned_payments(assignment) {
            time_us = start_us + payment.arrival_us;
            self.wait_for_time(time_us).await;
            let choice: f64 = rng.random();
            if choice < activity.payroll_fraction {
                rows.push((self.draw_person(&groups, &mut rng), payment.amount));
                if rows.len() == activity.payroll_row_count as usize {
                    self.start_payroll(std::mem::take(&mut rows), time_us, tasks);
                }
                continue;
            }
            let payer = self.idle_persons.take_wallet().await;
            let (kind, payee) = if choice < activity.payroll_fraction + activity.shop_fraction {
                (PayeeKind::Shop, self.size.shops.start + rng.sample(shop_ranks) as usize - 1)
            } else {
                let mut payees = std::iter::repeat_with(|| self.draw_person(&groups, &mut rng));
                (PayeeKind::Person, payees.find(|payee| *payee != payer).expect("the iterator is endless"))
            };
            let task = self.clone().make_payment(payer, (kind, payee), payment.amount, time_us);
            tasks.spawn_on(task, self.residents[payer].runtime);
        }
        if !rows.is_empty() {
            self.start_payroll(rows, time_us, tasks);
        }
    }

    fn start_payroll(self: &Arc<Self>, rows: Vec<(usize, Amount)>, start_us: u64, tasks: &TaskTracker) {
        let (population, inner_tasks) = (self.clone(), tasks.clone());
        tasks.spawn(async move {
            let employer = population.idle_employers.take_wallet().await;
            let runtime = population.residents[employer].runtime;
            inner_tasks.spawn_on(population.pay_payroll(employer, rows, start_us), runtime);
        });
    }

    fn create_record(
        &self,
        payer: usize,
        (kind, payee): (PayeeKind, usize),
        amount: Amount,
        start_us: u64,
    ) -> WholePayment {
        let [sender, recipient] = [payer, payee].map(|index| self.residents[index].account);
        WholePayment::new(Some(kind), EscrowPlaintext { sender, recipient, amount }, start_us)
    }

    fn create_instruction(&self, payee: usize, amount: Amount) -> Instruction {
        Instruction::for_address(
            &self.residents[payee].wallet.get_address(),
            amount,
            Memo::default(),
            PaymentId::generate(),
        )
    }

    /// Returns whether `error` is that of a frozen payer, and otherwise records it as a failure of `step`.
    fn record_error(&self, step: &str, error: &WalletError) -> bool {
        let is_frozen = matches!(error, WalletError::Frozen | WalletError::FrozenWhilePending);
        if !is_frozen {
            self.recorder.record_failure(step, error);
        }
        is_frozen
    }

    /// Does what `wallet pay` does, after a shop has issued the request.
    async fn make_payment(
        self: Arc<Self>,
        payer_index: usize,
        payee: (PayeeKind, usize),
        amount: Amount,
        start_us: u64,
    ) {
        let (payer, mut record) =
            (&self.residents[payer_index], self.create_record(payer_index, payee, amount, start_us));
        let pay = async {
            let instruction = match payee {
                (PayeeKind::Shop, shop) => {
                    let request =
                        self.residents[shop].wallet.create_request(Some(amount), Memo::default(), REQUEST_LIFETIME);
                    Instruction::for_request(&request.await?, None).expect("the request has an amount")
                }
                (_, person) => self.create_instruction(person, amount),
            };
            record.call_us = Some(self.recorder.read_time_us());
            if instruction.get_request().is_some() {
                return payer.wallet.pay(instruction).await;
            }
            let paid = payer.wallet.pay_unnamed(instruction).await?;
            payer.wallet.acknowledge_payment(paid.payment.id).await.map(|()| paid)
        };
        match pay.await {
            Ok(paid) => {
                record.context_us = Some(payer.prover.start_us.load(Ordering::Relaxed));
                (record.sequence, record.end_us) =
                    (Some(paid.payment.reference.sequence), Some(self.recorder.read_time_us()));
                payer.finish_payments().await;
            }
            Err(error) => {
                record.failure_us = Some(self.recorder.read_time_us());
                record.is_frozen = self.record_error("pay", &error);
            }
        }
        self.recorder.history.lock().payments.push(record);
        self.idle_persons.return_wallet(payer_index);
    }

    /// Does what `wallet pay --batch` does.
    async fn pay_payroll(self: Arc<Self>, employer: usize, rows: Vec<(usize, Amount)>, start_us: u64) {
        let (wallet, call_us) = (&self.residents[employer].wallet, Some(self.recorder.read_time_us()));
        let instructions = rows.iter().map(|&(payee, amount)| self.create_instruction(payee, amount)).collect();
        let report = wallet.pay_batch(&format!("payroll-{}", rand::random::<u64>()), instructions, false).await;
        let end_us = self.recorder.read_time_us();
        let is_frozen = report.error.is_some_and(|error| self.record_error("payroll", &error.error));
        let records = rows.into_iter().zip(report.rows).map(|((payee, amount), paid)| WholePayment {
            call_us,
            sequence: paid.as_ref().map(|paid| paid.payment.reference.sequence),
            end_us: paid.is_some().then_some(end_us),
            failure_us: paid.is_none().then_some(end_us),
            is_frozen: is_frozen && paid.is_none(),
            ..self.create_record(employer, (PayeeKind::Employee, payee), amount, start_us)
        });
        self.recorder.history.lock().payments.extend(records);
        self.residents[employer].finish_payments().await;
        self.idle_employers.return_wallet(employer);
    }

    /// Starts this generator's share of the syncs as a Poisson process.
    async fn start_syncs(self: &Arc<Self>, start_us: u64, tasks: &TaskTracker) {
        let assignment = &self.recorder.generator.assignment;
        let rate_per_s = self.activity.sync_rate_per_s / assignment.generator_count as f64;
        let mut rng = derive_rng(assignment.workload.seed, "syncs", assignment.generator_index as u64);
        let (groups, mut time_s) = (WeightedIndex::new(self.activity.list_sync_weights()).expect(VALIDATED), 0.0);
        loop {
            time_s += rng.sample::<f64, _>(Exp1) / rate_per_s;
            if time_s >= assignment.workload.get_duration().as_secs_f64() {
                return;
            }
            let time_us = start_us + (time_s * 1e6) as u64;
            self.wait_for_time(time_us).await;
            let index = match self.draw_person(&groups, &mut rng) {
                index if self.size.persons.contains(&index) => self.idle_persons.take_wallet().await,
                absent_index => absent_index,
            };
            tasks.spawn_on(self.clone().sync_wallet(index, time_us), self.residents[index].runtime);
        }
    }

    /// Does what `wallet sync` does. The record ends when the balance is current.
    async fn sync_wallet(self: Arc<Self>, index: usize, start_us: u64) {
        let (resident, is_payer) = (&self.residents[index], self.size.persons.contains(&index));
        let mut record = SyncRecord { start_us, end_us: None, follows_absence: !is_payer };
        let sync = async {
            resident.wallet.update_balance(SyncOptions::default()).await?;
            record.end_us = Some(self.recorder.read_time_us());
            resident.record_receptions(&self.recorder, false).await?;
            resident.wallet.complete_pending_work().await
        };
        if let Err(error) = sync.await {
            self.record_error("sync", &error);
        }
        self.recorder.history.lock().syncs.push(record);
        if is_payer {
            self.idle_persons.return_wallet(index);
        }
    }
}
