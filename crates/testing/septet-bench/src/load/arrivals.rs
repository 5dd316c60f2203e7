//! Prepares payments ahead of their arrival.

use super::{Generator, real_proofs::RealProver};
use crate::{
    base_state,
    history::{PaymentKind, ProofSource, get_id_nullifier, get_input_nullifiers},
    progress::start_progress,
    random::derive_rng,
    simulator::Draft,
    workload::{ScheduledPayment, Workload},
};
use anyhow::Result;
use itertools::Itertools;
use rand::{Rng, RngExt};
use rayon::prelude::*;
use septet_crypto::EscrowPlaintext;
use septet_ledger::ProvenOperation;
use serde::{Deserialize, Serialize};
use std::{sync::Arc, time::Duration};
use tokio::{
    sync::mpsc,
    task::{JoinHandle, spawn_blocking},
    time::sleep,
};

/// Arrivals that are prepared in parallel and queued together.
const CHUNK_SIZE: usize = 4_096;
/// Arrivals that one thread prepares from one random generator.
const GROUP_SIZE: usize = 64;
/// About four million arrivals, or 2.5 GB. A longer run prepares the rest while it runs.
const MAX_QUEUED_CHUNKS: usize = 1_024;

/// One generator's part in a run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Assignment {
    pub workload: Workload,
    pub proof_source: ProofSource,
    /// How long a simulated wallet takes to prove.
    pub proving_time: Duration,
    /// The round trip that an emulated link adds to the hosts' addresses in the service directory.
    pub host_round_trip: Duration,
    /// Status queries per second, over all generators.
    pub status_query_rate: u32,
    /// This generator sends every `generator_count`-th payment, starting at `generator_index`.
    pub generator_index: usize,
    pub generator_count: usize,
    /// The ledger's length before the run, which gives repeated runs on one ledger distinct nullifiers.
    pub first_sequence: Option<u64>,
}

#[expect(clippy::large_enum_variant, reason = "most runs have only the larger variant")]
pub(super) enum Content {
    Simulated(Draft),
    Real(EscrowPlaintext, Box<ProvenOperation>),
}

/// A scheduled payment with its prepared companions.
pub(super) struct Arrival {
    pub schedule: ScheduledPayment,
    pub content: Content,
    pub companions: Vec<(PaymentKind, Draft)>,
}

/// A bounded queue of arrivals that background threads fill.
pub(super) struct ArrivalQueue {
    pub(super) arrival_count: usize,
    chunks: mpsc::Receiver<Vec<Arrival>>,
    current_chunk: std::vec::IntoIter<Arrival>,
    producer: JoinHandle<Result<()>>,
}

impl ArrivalQueue {
    /// Prepares this generator's scheduled payments until all are ready or the queue is full.
    pub async fn fill(generator: Arc<Generator>) -> Result<Self> {
        let arrival_count = list_assigned_payments(&generator.assignment).count();
        let prover = match generator.assignment.proof_source {
            ProofSource::Real => Some(RealProver::new(&generator).await?),
            ProofSource::Simulated => None,
        };
        let queue = Self::start(arrival_count, move |sender| {
            let payments = list_assigned_payments(&generator.assignment);
            Producer { generator: &generator, prover, purpose: "scheduled", sender }.produce_chunks(payments)
        });
        let progress =
            start_progress("Preparing payments", Some(arrival_count.min(CHUNK_SIZE * MAX_QUEUED_CHUNKS) as u64));
        while queue.chunks.capacity() > 0 && !queue.producer.is_finished() {
            sleep(Duration::from_millis(20)).await;
            progress.set_position(arrival_count.min(queue.chunks.len() * CHUNK_SIZE) as u64);
        }
        Ok(queue)
    }

    pub(super) fn for_preloaded_payments(generator: Arc<Generator>) -> Self {
        Self::start(generator.assignment.workload.preloaded_payment_count as usize, move |sender| {
            let payments = (0..).zip(generator.assignment.workload.schedule_preloaded_payments());
            Producer { generator: &generator, prover: None, purpose: "preloaded", sender }.produce_chunks(payments)
        })
    }

    fn start(
        arrival_count: usize,
        produce: impl FnOnce(mpsc::Sender<Vec<Arrival>>) -> Result<()> + Send + 'static,
    ) -> Self {
        let (sender, chunks) = mpsc::channel(MAX_QUEUED_CHUNKS);
        Self { arrival_count, chunks, current_chunk: Default::default(), producer: spawn_blocking(|| produce(sender)) }
    }

    /// Returns the next arrival. It must not be called again after it has returned `None`.
    pub(super) async fn take_next(&mut self) -> Result<Option<Arrival>> {
        if self.current_chunk.len() == 0 {
            match self.chunks.recv().await {
                Some(chunk) => self.current_chunk = chunk.into_iter(),
                None => (&mut self.producer).await??,
            }
        }
        Ok(self.current_chunk.next())
    }
}

/// Lists the scheduled payments of one generator, each with its index among those of all generators.
pub fn list_assigned_payments(assignment: &Assignment) -> impl Iterator<Item = (u64, ScheduledPayment)> {
    let payments = (0..).zip(assignment.workload.schedule_payments());
    payments.skip(assignment.generator_index).step_by(assignment.generator_count)
}

struct Producer<'a> {
    generator: &'a Generator,
    prover: Option<RealProver>,
    purpose: &'static str,
    sender: mpsc::Sender<Vec<Arrival>>,
}

impl Producer<'_> {
    fn produce_chunks(&self, payments: impl Iterator<Item = (u64, ScheduledPayment)>) -> Result<()> {
        for chunk in &payments.chunks(CHUNK_SIZE) {
            let chunk: Vec<_> = chunk.collect();
            let groups = chunk.par_chunks(GROUP_SIZE).map(|group| self.prepare_group(group));
            self.sender.blocking_send(groups.collect::<Result<Vec<_>>>()?.into_iter().concat())?;
        }
        Ok(())
    }

    fn prepare_group(&self, group: &[(u64, ScheduledPayment)]) -> Result<Vec<Arrival>> {
        let Generator { assignment, drafter, .. } = self.generator;
        let purpose = format!("{} payments after {:?}", self.purpose, assignment.first_sequence);
        let mut rng = derive_rng(assignment.workload.seed, &purpose, group[0].0);
        let plaintexts: Vec<_> = group.iter().map(|(_, schedule)| get_plaintext(schedule)).collect();
        let contents: Vec<_> = match &self.prover {
            None => drafter.draft_payments(&plaintexts, &mut rng).into_iter().map(Content::Simulated).collect(),
            Some(prover) => {
                let payments = group.iter().zip(&plaintexts);
                payments
                    .map(|((index, _), plaintext)| prover.prove_payment(drafter, *index, plaintext, &mut rng))
                    .try_collect()?
            }
        };
        let arrivals = group.iter().zip(contents).map(|(&(_, schedule), content)| Arrival {
            companions: self.draft_companions(&schedule, &content, &mut rng),
            schedule,
            content,
        });
        Ok(arrivals.collect())
    }

    fn draft_companions(
        &self,
        schedule: &ScheduledPayment,
        content: &Content,
        rng: &mut impl Rng,
    ) -> Vec<(PaymentKind, Draft)> {
        let draft_payment =
            |rng: &mut _| self.generator.drafter.draft_payments(&[get_plaintext(schedule)], rng).remove(0);
        let mut companions = Vec::new();
        if schedule.companions.has_double_spend {
            let preloaded_count = self.generator.assignment.workload.preloaded_nullifier_count;
            // A payment of the first circuit has no id that another could repeat.
            let has_ids = self.generator.view.get_newest_state(&get_plaintext(schedule).sender).0.month.is_some();
            let (nullifiers, id_nullifier) = match content {
                Content::Simulated(draft) => (draft.nullifiers, has_ids.then_some(draft.id_nullifier)),
                Content::Real(_, payment) => {
                    (get_input_nullifiers(payment.get_body()), get_id_nullifier(payment.get_body()))
                }
            };
            let (mut draft, mut kind) = (draft_payment(rng), PaymentKind::Conflicting);
            if preloaded_count > 0 && rng.random() {
                kind = PaymentKind::PreloadedNullifier;
                draft.nullifiers[rng.random_range(0..2)] =
                    base_state::get_nullifier(rng.random_range(0..preloaded_count));
            } else if let Some(id_nullifier) = id_nullifier.filter(|_| rng.random_ratio(1, 3)) {
                draft.id_nullifier = id_nullifier;
            } else {
                draft.nullifiers[rng.random_range(0..2)] = nullifiers[rng.random_range(0..2)];
            }
            companions.push((kind, draft));
        }
        if schedule.companions.has_invalid_proof {
            let mut draft = draft_payment(rng);
            draft.invalidate_proof();
            companions.push((PaymentKind::InvalidProof, draft));
        }
        companions.shrink_to_fit();
        companions
    }
}

fn get_plaintext(schedule: &ScheduledPayment) -> EscrowPlaintext {
    let [sender, recipient] = [schedule.payer_index, schedule.payee_index].map(base_state::get_account);
    EscrowPlaintext { sender, recipient, amount: schedule.amount }
}
