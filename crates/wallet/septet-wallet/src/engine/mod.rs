//! The one loop that changes a wallet: it takes all commands and answers that have arrived, runs a step of the core,
//! saves it with one write, and only then starts the step's requests and replies to the commands.
//!
//! The loop's task exists only while a command, a request or a timer of the core is outstanding.

mod requests;
mod step;

pub(crate) use step::{Draft, Outcome, Store};

use crate::directory::Directory;
use crate::prover::LocalProver;
use crate::{FeedCursor, Options, Profile, Result, Status, WalletError};
use parking_lot::Mutex;
use requests::{Completion, RunningRequests};
use septet_account::PaymentId;
use septet_wallet_network::Network;
use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, SystemTime};
use tokio::sync::{Notify, Semaphore, oneshot, watch};
use tokio::time::{Instant, sleep_until};

/// Further callers wait until a step has taken the queued commands.
const MAX_QUEUED_COMMANDS: usize = 1_024;

/// Receives the result of the save.
type Reply = Box<dyn FnOnce(Result<()>) + Send>;

struct Command {
    /// The core names a payment's events by its id, so two commands with one id need separate steps.
    ids: Vec<PaymentId>,
    prepare: Box<dyn FnOnce(&mut Draft<'_>) -> Reply + Send>,
}

#[derive(Default)]
struct Queue {
    commands: VecDeque<Command>,
    is_loop_running: bool,
}

/// What callers can wait for. It describes the last saved step.
#[derive(Clone, Default)]
pub(crate) struct Activity {
    pub feed_end: FeedCursor,
    /// The number of scans that the core has completed.
    pub sync_count: u64,
    /// The number of failures after which waiting callers give up. The core itself retries without end.
    pub failure_count: u64,
    /// The last of them, until an operation commits or a scan ends.
    pub last_failure: Option<WalletError>,
    pub attempt_count: usize,
    pub is_revoking: bool,
    pub has_due_reads: bool,
    /// The number of receipts that are on their way to a payee's hosts.
    pub delivery_count: usize,
    /// The number of those that wait for the end of a random delay.
    pub delayed_receipt_count: usize,
    /// The last failure of such a receipt.
    pub delivery_failure: Option<WalletError>,
    /// Why the wallet takes no more steps.
    pub stop_cause: Option<WalletError>,
}

/// The state of a long operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Progress {
    /// What the wallet is doing, such as "Paying".
    pub activity: &'static str,
    /// The number of finished steps.
    pub completed: u64,
    /// The number of steps.
    pub total: u64,
}

/// A receiver of [`Progress`] reports.
pub type ProgressHandler = Arc<dyn Fn(Progress) + Send + Sync>;

pub(crate) struct Engine {
    pub profile: Profile,
    pub network: Network,
    pub options: Options,
    /// `None` for a wallet in memory.
    pub directory: Option<Directory>,
    pub status: watch::Sender<Status>,
    pub activity: watch::Sender<Activity>,
    pub progress_handler: Mutex<Option<ProgressHandler>>,
    /// Only one import runs at a time.
    pub import_lock: Arc<tokio::sync::Mutex<()>>,
    local_prover: LocalProver,
    /// `None` once the wallet is closed.
    store: Mutex<Option<Store>>,
    queue: Mutex<Queue>,
    queue_permits: Semaphore,
    queue_signal: Notify,
    /// An instant and its Unix time, from which the core's clock advances even if the system's goes back.
    clock_origin: (Instant, u64),
}

impl Engine {
    pub fn new(
        profile: Profile,
        network: Network,
        options: Options,
        directory: Option<Directory>,
        store: Store,
    ) -> Self {
        let key_directory = directory.as_ref().map(|directory| directory.path.clone());
        let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Self {
            local_prover: LocalProver::new(network.get_shared().clone(), key_directory),
            status: watch::Sender::new(store.get_status()),
            activity: watch::Sender::new(Activity { feed_end: store.state.feed_end, ..Activity::default() }),
            profile,
            network,
            options,
            directory,
            progress_handler: Mutex::default(),
            import_lock: Arc::default(),
            store: Mutex::new(Some(store)),
            queue: Mutex::default(),
            queue_permits: Semaphore::new(MAX_QUEUED_COMMANDS),
            queue_signal: Notify::new(),
            clock_origin: (Instant::now(), unix_time.as_millis() as u64),
        }
    }

    pub fn get_time_ms(&self) -> u64 {
        self.to_time_ms(Instant::now())
    }

    fn to_time_ms(&self, instant: Instant) -> u64 {
        self.clock_origin.1 + instant.duration_since(self.clock_origin.0).as_millis() as u64
    }

    /// Returns the longest random delay, which is 0 on a quiet ledger.
    pub fn get_max_delay_ms(&self) -> u32 {
        if self.network.get_shared().is_ledger_quiet() { 0 } else { self.options.settings.max_delay_ms }
    }

    pub fn report_progress(&self, activity: &'static str, completed: u64, total: u64) {
        let handler = self.progress_handler.lock().clone();
        handler.inspect(|handler| handler(Progress { activity, completed, total }));
    }

    /// Waits for a running step, whose commands get its failure before the wallet stops.
    pub fn is_stopped(&self) -> bool {
        self.store.lock().is_none()
    }

    fn get_stop_cause(&self) -> WalletError {
        let cause = self.activity.borrow().stop_cause.clone();
        cause.unwrap_or_else(|| WalletError::Storage("the wallet is closed".to_owned()))
    }

    /// Runs `task` where it may wait for the disk.
    async fn run_with_store<T: Send + 'static>(self: &Arc<Self>, task: impl FnOnce(&Self) -> T + Send + 'static) -> T {
        if self.directory.is_none() {
            return task(self);
        }
        let engine = self.clone();
        crate::run_blocking(move || task(&engine)).await
    }

    /// Returns the result of `query` on the saved state.
    pub async fn read_store<T: Send + 'static>(
        self: &Arc<Self>,
        query: impl FnOnce(&Store) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.run_with_store(|engine| query(engine.store.lock().as_ref().ok_or_else(|| engine.get_stop_cause())?)).await
    }

    /// Calls `prepare` at the start of the next step, and returns its result once that step is saved.
    pub async fn run_command<T: Send + 'static>(
        self: &Arc<Self>,
        ids: Vec<PaymentId>,
        prepare: impl FnOnce(&mut Draft<'_>) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let _permit = self.queue_permits.acquire().await.expect("the semaphore is never closed");
        let (sender, receiver) = oneshot::channel();
        let prepare = Box::new(|draft: &mut Draft<'_>| -> Reply {
            let result = prepare(draft);
            Box::new(|save_result| drop(sender.send(save_result.and(result))))
        });
        let was_loop_running = {
            let mut queue = self.queue.lock();
            queue.commands.push_back(Command { ids, prepare });
            std::mem::replace(&mut queue.is_loop_running, true)
        };
        if was_loop_running {
            self.queue_signal.notify_one();
        } else {
            tokio::spawn(self.clone().run_loop());
        }
        receiver.await.unwrap_or_else(|_| Err(self.get_stop_cause()))
    }

    /// Returns the number that [`Self::wait_for_failure`] takes to ignore earlier failures.
    pub fn get_failure_count(&self) -> u64 {
        self.activity.borrow().failure_count
    }

    /// Returns when the wallet has stopped, or has had more than `failure_count` failures.
    pub async fn wait_for_failure(&self, failure_count: u64) -> WalletError {
        let mut receiver = self.activity.subscribe();
        let find_failure = |activity: &Activity| {
            let failure = activity.last_failure.clone().filter(|_| activity.failure_count > failure_count);
            activity.stop_cause.clone().or(failure)
        };
        let activity = receiver.wait_for(|activity| find_failure(activity).is_some()).await;
        find_failure(&activity.expect("the engine has the sender")).expect("the wait has found it")
    }

    /// Returns when `condition` holds after a step, or with the first failure beyond `failure_count`.
    pub async fn wait_until(&self, failure_count: u64, condition: impl Fn(&Activity, &Status) -> bool) -> Result<()> {
        let mut receiver = self.activity.subscribe();
        let wait = async { receiver.wait_for(|activity| condition(activity, &self.status.borrow())).await.map(drop) };
        tokio::select! {
            biased;
            _ = wait => Ok(()),
            error = self.wait_for_failure(failure_count) => Err(error),
        }
    }

    /// Like [`Self::wait_until`], for a `condition` that only reads fulfil. A freeze stops no read, so it is no failure.
    pub async fn wait_for_reads(&self, mut failure_count: u64, condition: impl Fn(&Activity) -> bool) -> Result<()> {
        loop {
            match self.wait_until(failure_count, |activity, _| condition(activity)).await {
                Err(WalletError::Frozen) => failure_count = self.get_failure_count(),
                result => return result,
            }
        }
    }

    /// Waits for a running step, saves what the network layer has learned since, and releases the files and the lock.
    pub fn close(&self) -> Result<()> {
        let mut store = self.store.lock();
        let result = store.take().map_or(Ok(()), |mut store| store.save_network_changes(self));
        self.record_stop(self.get_stop_cause());
        result
    }

    /// Closes the wallet, and deletes its seed file and its records.
    pub fn delete_wallet(&self) -> Result<()> {
        let store = self.store.lock().take().ok_or_else(|| self.get_stop_cause())?;
        self.record_stop(self.get_stop_cause());
        let Some((directory, lock)) = self.directory.as_ref().zip(store.into_lock()) else { return Ok(()) };
        directory.delete_wallet(&lock)
    }

    fn record_stop(&self, cause: WalletError) {
        self.activity.send_modify(|activity| _ = activity.stop_cause.get_or_insert(cause));
        self.queue_signal.notify_one();
    }

    fn take_commands(&self) -> Vec<Command> {
        let (queue, mut ids) = (&mut self.queue.lock().commands, BTreeSet::new());
        let mut has_new_ids = |command: &mut Command| {
            let is_disjoint = !command.ids.iter().any(|id| ids.contains(id));
            ids.extend(command.ids.iter().copied());
            is_disjoint
        };
        std::iter::from_fn(|| queue.pop_front_if(&mut has_new_ids)).collect()
    }

    async fn run_loop(self: Arc<Self>) {
        let (mut running, mut completions) = (RunningRequests::default(), Vec::<Completion>::new());
        loop {
            let (commands, answers) = (self.take_commands(), std::mem::take(&mut completions));
            let running_counts = running.count_requests();
            let run_step = move |engine: &Self| {
                let mut store = engine.store.lock();
                let result = store.as_mut()?.run_step(engine, commands, answers, running_counts);
                // Nobody knows what a failed write has stored, so only a new process may continue.
                result.map_err(|error| (*store = None, engine.record_stop(error))).ok()
            };
            let mut wake_time = None;
            match self.run_with_store(run_step).await {
                Some((requests, wake_time_ms)) => {
                    requests.into_iter().for_each(|(id, request)| running.start_request(&self, id, request));
                    let (origin, origin_ms) = self.clock_origin;
                    let to_instant = |time_ms: u64| origin + Duration::from_millis(time_ms.saturating_sub(origin_ms));
                    wake_time = wake_time_ms.map(to_instant);
                }
                None => running = RunningRequests::default(),
            }
            {
                let mut queue = self.queue.lock();
                if !queue.commands.is_empty() {
                    running.collect_completions(&mut completions);
                    continue;
                }
                if running.is_empty() && wake_time.is_none() {
                    queue.is_loop_running = false;
                    return;
                }
            }
            tokio::select! {
                () = self.queue_signal.notified() => {}
                Some(completion) = running.wait_for_completion() => completions.push(completion),
                () = sleep_until(wake_time.unwrap_or_else(Instant::now)), if wake_time.is_some() => {}
            }
            running.collect_completions(&mut completions);
        }
    }
}
