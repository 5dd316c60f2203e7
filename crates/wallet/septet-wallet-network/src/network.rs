//! One wallet's access to the network.

use crate::delivery::Outbox;
use crate::lookups::OutputQueue;
use crate::mail::PageRuns;
use crate::public_notes::PublicSearch;
use crate::records::{Key, Records};
use crate::shared::SavedVersions;
use crate::witness::ContextCache;
use crate::{NetworkError, RecordChange, Result, SharedNetwork};
use parking_lot::{Mutex, MutexGuard};
use septet_account::{Answer, Keys, Request, RestartCutoff};
use septet_ledger::CommitteeChain;
use septet_mailbox::FreezeView;
use septet_mailbox_client::SharedTiles;
use std::sync::{Arc, atomic::AtomicBool};

pub(crate) struct WalletState {
    pub keys: Arc<Keys>,
    records: Mutex<Records>,
    saved_versions: Mutex<SavedVersions>,
    pub context_cache: ContextCache,
    /// See [`Network::take_witness_read`].
    pub witness_read: Mutex<Option<(tokio::time::Instant, Vec<u64>)>>,
    pub tiles: Arc<SharedTiles>,
    pub freeze_view: Mutex<Option<Arc<FreezeView>>>,
    /// Held while the freeze view is updated.
    pub freeze_lock: tokio::sync::Mutex<()>,
    pub outbox: Mutex<Outbox>,
    /// Whether the process has listened for mail, so that its reads mark no moment.
    pub is_listening: AtomicBool,
    pub output_queue: OutputQueue,
    pub page_runs: Mutex<PageRuns>,
    pub public_search: Mutex<Option<Box<PublicSearch>>>,
}

/// The network as one account uses it. Clones share everything, and an idle one holds no task, timer or socket.
#[derive(Clone)]
pub struct Network {
    pub(crate) shared: SharedNetwork,
    pub(crate) state: Arc<WalletState>,
}

/// Returns the restarts of `committees` in the form that the core takes.
pub fn list_restarts(committees: &CommitteeChain) -> Vec<RestartCutoff> {
    // A restart can replace earlier ones, so its index would not increase. Its time does.
    committees.list_restarts().map(|restart| RestartCutoff::new((restart.time_ms / 1_000) as u32, restart)).collect()
}

impl Network {
    /// Continues from `records`, which are the keys and values of all earlier [`Self::take_changes`].
    pub fn new(shared: SharedNetwork, keys: Arc<Keys>, records: impl IntoIterator<Item = (Vec<u8>, Vec<u8>)>) -> Self {
        let records = Records::load(records);
        shared.load_records(&records);
        let state = WalletState {
            keys,
            freeze_view: records.get_value(&Key::FreezeView).map(Arc::new).into(),
            records: records.into(),
            saved_versions: Mutex::default(),
            context_cache: ContextCache::default(),
            witness_read: Mutex::default(),
            tiles: Arc::default(),
            freeze_lock: Default::default(),
            outbox: Mutex::default(),
            is_listening: AtomicBool::default(),
            output_queue: OutputQueue::default(),
            page_runs: Mutex::default(),
            public_search: Mutex::default(),
        };
        Self { shared, state: state.into() }
    }

    /// Returns the part that depends on no account.
    pub fn get_shared(&self) -> &SharedNetwork {
        &self.shared
    }

    /// Returns the time of the newest known restart, or 0.
    pub fn get_restart_time_ms(&self) -> u64 {
        self.shared.get_committees().get_restart_time_ms()
    }

    /// Returns the records, without the positions that they had before the newest known restart.
    pub(crate) fn lock_records(&self) -> MutexGuard<'_, Records> {
        let (restart_time_ms, mut records) = (self.get_restart_time_ms(), self.state.records.lock());
        if records.get_value(&Key::RestartTime).unwrap_or(0u64) != restart_time_ms {
            records.delete_values(Key::has_positions);
            records.set_value(Key::RestartTime, &restart_time_ms);
        }
        records
    }

    /// Returns the result of `read`, which starts again if the wallet learns of a restart meanwhile.
    pub(crate) async fn read_consistently<T, F: Future<Output = Result<T>>>(&self, read: impl Fn() -> F) -> Result<T> {
        loop {
            let restart_time_ms = self.get_restart_time_ms();
            let result = read().await;
            if self.get_restart_time_ms() == restart_time_ms {
                return result;
            }
            // The interrupted read may have stored positions of the lost blocks.
            self.lock_records().delete_values(Key::has_positions);
        }
    }

    /// Returns the records that have changed since the last call.
    pub fn take_changes(&self) -> Vec<RecordChange> {
        let mut records = self.lock_records();
        self.shared.update_records(&mut records, &mut self.state.saved_versions.lock());
        records.take_changes()
    }

    /// Returns all known restarts. The core must get the new ones before any result of this network.
    pub fn list_restarts(&self) -> Vec<RestartCutoff> {
        list_restarts(&self.shared.get_committees())
    }

    /// Answers any request of the core except a proof or an import. The core gets [`Answer::Failed`] for an error.
    pub async fn answer_request(&self, request: Request) -> Result<Answer> {
        let convert_output =
            |delivery: Option<_>| delivery.map_or(Answer::Absent, |found| Answer::Output(Box::new(found)));
        match request {
            Request::FetchWitness { positions, is_sweep } => {
                let witness = Box::pin(self.read_consistently(|| self.fetch_witness(&positions, is_sweep))).await?;
                Ok(Answer::Witness(witness.into()))
            }
            Request::StoreNotice(notice) => Box::pin(self.store_notice(&notice)).await.map(|()| Answer::Stored),
            Request::StoreReceipt { sequence, payee, receipt } => {
                Box::pin(self.store_receipt(sequence, &payee, &receipt)).await.map(|()| Answer::Stored)
            }
            Request::Submit(body, proof) => match Box::pin(self.submit_operation(body, proof)).await {
                Ok(operation) => Ok(Answer::Committed(operation.into())),
                Err(NetworkError::Rejected(_)) => Ok(Answer::Rejected),
                Err(error) => Err(error),
            },
            Request::FindSubmitted(nullifiers) => {
                Box::pin(self.read_consistently(|| self.find_submitted(&nullifiers))).await
            }
            Request::FindStates(nullifiers) => Box::pin(self.read_consistently(|| self.find_states(&nullifiers))).await,
            Request::FindNotices { nullifiers, min_position } => {
                let restart_time_ms = self.get_restart_time_ms();
                // A restart can reassign positions.
                let get_start = || if self.get_restart_time_ms() == restart_time_ms { min_position } else { 0 };
                Box::pin(self.read_consistently(|| self.find_notices(&nullifiers, get_start()))).await
            }
            Request::FindFreeze { since_version } => Box::pin(self.find_freeze(since_version)).await,
            Request::ReadOutput(position) => {
                Box::pin(self.read_consistently(|| self.read_output(position))).await.map(convert_output)
            }
            Request::LocateOutput { sequence, receipt, excluded_positions } => {
                let locate = || self.locate_receipt(sequence, &receipt, &excluded_positions);
                Box::pin(self.read_consistently(locate)).await.map(convert_output)
            }
            Request::Prove(_) | Request::ImportFirstCircuit => {
                Err(NetworkError::from_invalid_input("the network makes no proofs and no imports"))
            }
        }
    }
}

/// A driver runs these futures as tasks of a runtime with several threads. This fails to compile if one cannot.
#[expect(dead_code)]
fn require_send(network: &Network, request: Request, listener: &mut crate::MailListener) -> impl Send {
    let requests = (network.answer_request(request), network.prefetch_witness(), network.complete_paths(&[], &[]));
    let mail =
        (network.read_mail(), listener.wait_for_mail(), network.store_snapshot(&|_| None, false), network.scan_gaps());
    let searches = (network.find_public_notes(true), network.find_request_payments(&[]), network.scan_outputs(0));
    (requests, mail, searches, network.wait_for_registration(), network.retry_deliveries())
}
