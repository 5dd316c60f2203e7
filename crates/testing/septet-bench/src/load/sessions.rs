//! Simulated payers, payees and syncing wallets, each with a new session of the shipped wallet.

use super::{
    Generator, Timeouts,
    arrivals::{Arrival, Content},
    wallet_reads::WalletKnowledge,
};
use crate::{
    client::{AccessNetwork, LedgerClient},
    history::{PaymentKind, SessionHistory, SessionRecord, SyncRecord},
    random::derive_rng,
    simulator::derive_request_tag,
    workload::WalletActivity,
};
use anyhow::{Result, ensure};
use futures::future::{Either, select};
use parking_lot::Mutex;
use rand::{RngExt as _, seq::IndexedRandom as _};
use rand_distr::Exp1;
use septet_first_circuit::{Banks, ConnectionSettings, RequestTag};
use septet_ledger::NetworkFile;
use std::{collections::BTreeSet, pin::pin, sync::Arc, time::Duration};
use tokio::time::{sleep_until, timeout_at};
use tokio_util::task::TaskTracker;

/// The wallets of one kind, whose traffic is counted together.
struct WalletClass {
    network: Arc<AccessNetwork>,
    banks: Banks,
}

impl WalletClass {
    fn new(network_file: &Arc<NetworkFile>, client: &LedgerClient) -> Result<Self> {
        let network = AccessNetwork::new(client.round_trip, client.failure.clone());
        let settings = ConnectionSettings { allow_direct_connection: true, ..ConnectionSettings::default() };
        Ok(Self { banks: Banks::with_dialer(network_file.clone(), settings, network.clone())?, network })
    }

    fn start_session(&self) -> Banks {
        self.banks.isolate_connections()
    }
}

/// What the sessions of one generator share.
pub(super) struct Sessions {
    activity: WalletActivity,
    knowledge: WalletKnowledge,
    payers: WalletClass,
    payees: WalletClass,
    syncs: WalletClass,
    /// The tags of the settled payments, each with the ledger's note count after it, for syncs to find.
    paid_tags: Mutex<Vec<(u64, RequestTag)>>,
    history: Mutex<SessionHistory>,
}

impl Sessions {
    pub async fn new(network: &NetworkFile, client: &LedgerClient, activity: WalletActivity) -> Result<Self> {
        let network = Arc::new(network.clone());
        let create_class = || WalletClass::new(&network, client);
        Ok(Self {
            knowledge: WalletKnowledge::fetch(&create_class()?.banks, activity.notes_per_sync).await?,
            activity,
            payers: create_class()?,
            payees: create_class()?,
            syncs: create_class()?,
            paid_tags: Mutex::default(),
            history: Mutex::default(),
        })
    }

    pub fn take_history(&self) -> SessionHistory {
        SessionHistory {
            payer_traffic: self.payers.network.get_traffic(),
            payee_traffic: self.payees.network.get_traffic(),
            sync_traffic: self.syncs.network.get_traffic(),
            ..std::mem::take(&mut self.history.lock())
        }
    }

    /// Draws tags of payments among the last `notes_per_sync` of `note_count` notes.
    fn draw_paid_tags(&self, note_count: u64) -> BTreeSet<RequestTag> {
        let paid_tags = self.paid_tags.lock();
        // A payment's note count is an upper bound, so the older half of the range leaves a margin.
        let oldest_count = note_count.saturating_sub(self.activity.notes_per_sync / 2);
        let [start, end] =
            [oldest_count, note_count].map(|limit| paid_tags.partition_point(|(count, _)| *count < limit));
        let count = self.activity.paid_requests_per_sync as usize;
        paid_tags[start..end].sample(&mut rand::rng(), count).map(|(_, tag)| *tag).collect()
    }

    fn record_failure(&self, step: &str, error: &anyhow::Error) {
        let failures = &mut self.history.lock().failures;
        failures.entry(step.to_owned()).or_insert_with(|| (0, format!("{error:#}"))).0 += 1;
    }
}

impl Generator {
    fn get_sessions(&self) -> &Sessions {
        self.sessions.as_ref().expect("the workload has a [wallets] table")
    }

    /// Runs the payee of `arrival` from its scheduled time, and the payer from `payee_lead_ms` later.
    pub(super) async fn run_payment_sessions(self: Arc<Self>, arrival: Arrival, timeouts: Timeouts) {
        let (sessions, clock) = (self.get_sessions(), self.client.clock);
        let tag = match &arrival.content {
            Content::Simulated(draft) => draft.derive_request_tag(),
            Content::Real(_, payment) => derive_request_tag(&payment.get_body().list_outputs()[1].commitment),
        };
        let start_us = arrival.schedule.arrival_us + (sessions.activity.payee_lead_ms * 1e3) as u64;
        let payee = pin!(async {
            sessions.payees.start_session().wait_for_tag(tag, |_| Some(())).await;
            clock.read_us()
        });
        let payer = pin!(self.run_payer_session(arrival, start_us, timeouts));
        let (record, detection_us) = match select(payee, payer).await {
            Either::Left((detection_us, payer)) => (payer.await, Some(detection_us)),
            Either::Right((record @ Some(SessionRecord { certificate_us: Some(time_us), .. }), payee)) => {
                (record, timeout_at(clock.to_instant(time_us) + timeouts.deadline, payee).await.ok())
            }
            Either::Right((record, _)) => (record, None),
        };
        let Some(record) = record else { return };
        sessions.history.lock().payments.push(SessionRecord { detection_us, ..record });
        if record.certificate_us.is_some() {
            let mut paid_tags = sessions.paid_tags.lock();
            paid_tags.push((self.client.get_newest_checkpoint().note_count, tag));
        }
    }

    /// Does what `wallet pay` does from `start_us`. Returns `None` if the payer is frozen or loses a double spend.
    async fn run_payer_session(
        &self,
        mut arrival: Arrival,
        start_us: u64,
        timeouts: Timeouts,
    ) -> Option<SessionRecord> {
        let (sessions, clock) = (self.get_sessions(), self.client.clock);
        sleep_until(clock.to_instant(start_us)).await;
        let banks = sessions.payers.start_session();
        let mut record = SessionRecord { start_us, ..SessionRecord::default() };
        let read = sessions.knowledge.read_before_payment(&banks);
        let anchor = match run_until(clock.to_instant(start_us) + timeouts.deadline, read).await {
            Ok(anchor) => anchor,
            Err(error) => {
                sessions.record_failure("before_payment", &error);
                self.record_unsubmitted_payment(arrival);
                return Some(record);
            }
        };
        let context_us = *record.context_us.insert(clock.read_us());
        arrival.schedule.arrival_us = context_us + self.assignment.proving_time.as_micros() as u64;
        sleep_until(clock.to_instant(arrival.schedule.arrival_us)).await;

        let (payments, certificate) = self.settle_in_session(arrival, anchor, &banks, timeouts).await;
        let acknowledgement = payments[0].find_acknowledgement().map(|(first, _)| first.received_us).zip(certificate);
        let is_excluded = payments[0].kind != PaymentKind::Valid
            || payments[1..].iter().any(|companion| companion.find_acknowledgement().is_some());
        self.records.lock().extend(payments);
        if let Some((certificate_us, certificate)) = acknowledgement {
            record.certificate_us = Some(certificate_us);
            let read = sessions.knowledge.read_after_payment(&banks, &certificate, &anchor);
            match run_until(clock.to_instant(certificate_us) + timeouts.deadline, read).await {
                Ok(()) => record.end_us = Some(clock.read_us()),
                Err(error) => sessions.record_failure("after_payment", &error),
            }
        }
        (!is_excluded).then_some(record)
    }

    /// Starts this generator's share of the syncs as a Poisson process from `start_us`, and waits for them.
    pub(super) async fn send_syncs(self: Arc<Self>, start_us: u64) {
        let (Some(sessions), assignment) = (&self.sessions, &self.assignment) else { return };
        let rate_per_s = sessions.activity.sync_rate_per_s / assignment.generator_count as f64;
        let mut rng = derive_rng(assignment.workload.seed, "syncs", assignment.generator_index as u64);
        let (syncs, mut time_s) = (TaskTracker::new(), 0.0);
        loop {
            time_s += rng.sample::<f64, _>(Exp1) / rate_per_s;
            if time_s >= assignment.workload.get_duration().as_secs_f64() {
                break;
            }
            let arrival_us = start_us + Duration::from_secs_f64(time_s).as_micros() as u64;
            sleep_until(self.client.clock.to_instant(arrival_us)).await;
            syncs.spawn(self.clone().run_sync_session(arrival_us));
        }
        syncs.close();
        syncs.wait().await;
    }

    async fn run_sync_session(self: Arc<Self>, start_us: u64) {
        let (sessions, clock) = (self.get_sessions(), self.client.clock);
        let note_count = self.client.get_newest_checkpoint().anchor.note_count;
        let mut tags = sessions.draw_paid_tags(note_count.saturating_sub(self.get_notes_per_second()));
        let expected_count = tags.len();
        tags.extend((0..sessions.activity.unpaid_requests_per_sync).map(|_| RequestTag::from_secret(&rand::random())));
        let sync = async {
            let count = sessions.knowledge.sync_wallet(&sessions.syncs.start_session(), &tags).await?;
            ensure!(count == expected_count, "the sync found {count} payments, expected {expected_count}");
            Ok(clock.read_us())
        };
        let result = run_until(clock.to_instant(start_us) + self.get_timeouts().deadline, sync).await;
        let end_us = result.inspect_err(|error| sessions.record_failure("sync", error)).ok();
        sessions.history.lock().syncs.push(SyncRecord { start_us, end_us });
    }

    /// Returns the notes of one second at the highest rate. A sync's banks may lag behind the generator by that much.
    fn get_notes_per_second(&self) -> u64 {
        let phases = self.assignment.workload.phases.iter();
        2 * phases.map(|phase| phase.rate_per_s.max(phase.end_rate_per_s.unwrap_or(0.0)) as u64).max().unwrap_or(0)
    }
}

async fn run_until<T>(deadline: tokio::time::Instant, future: impl Future<Output = Result<T>>) -> Result<T> {
    timeout_at(deadline, future).await?
}
