//! The snapshot in this bank's own archive, which spares the peers and the links between banks most of an install.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use anyhow::Result;
use septet_ledger::{Checkpoint, Height};
use septet_link::{Environment, run_blocking, run_with_timeout};
use septet_store::{ArchivedSnapshot, ImportError, Install, InstallTask, Store};

use super::block_times::{check_last_block, fetch_block_time};
use crate::{Services, background::run_in_background};

/// An archive that takes longer to show its snapshot is not used.
const OPEN_TIMEOUT: Duration = Duration::from_secs(3);
/// After this many tasks have met a failure or a false answer, the peers supply the rest.
const MAX_FAILURE_COUNT: usize = 16;

pub(super) struct ArchiveSource {
    snapshot: Arc<ArchivedSnapshot>,
    failure_count: AtomicUsize,
}

/// A store that has half of the entries reads less from its peers, which send only the keys that it lacks.
pub(super) fn lacks_most_entries(store: &Store, checkpoint: &Checkpoint) -> bool {
    store.should_install(checkpoint) && store.get_checkpoint().entry_count < checkpoint.entry_count / 2
}

impl ArchiveSource {
    /// Returns `None` if the archive has no snapshot, or is unreachable.
    pub async fn open<E: Environment>(context: &E, services: &Services<E>) -> Option<Self> {
        let storage = services.config.archive.as_ref()?.storage.clone();
        let ledger_id = services.config.get_genesis().get_ledger_id();
        let open_snapshot = run_blocking(context, move || ArchivedSnapshot::open(storage, &ledger_id));
        let snapshot = Arc::new(run_with_timeout(context, OPEN_TIMEOUT, open_snapshot).await??);
        Some(Self { snapshot, failure_count: 0.into() })
    }

    pub fn get_height(&self) -> Height {
        self.snapshot.get_certified().id.checkpoint.height
    }

    /// Starts to install the snapshot, if it is authentic, the peers have its block, and `store` lacks most of it.
    pub async fn start_install<E: Environment>(
        &self,
        context: &E,
        services: &Services<E>,
        mut store: Store,
    ) -> Result<(Option<Install>, Store)> {
        let snapshot = self.snapshot.clone();
        let checkpoint = snapshot.get_certified().id.checkpoint;
        if !lacks_most_entries(&store, &checkpoint) {
            return Ok((None, store));
        }
        // An archive can outlast the blocks that an all-bank restart loses.
        if fetch_block_time(context, services, checkpoint.height).await != Some(checkpoint.time_ms) {
            tracing::warn!(height = %checkpoint.height, "not installing the archived snapshot, because fewer than three other banks serve its block");
            return Ok((None, store));
        }
        check_last_block(context, services, store.get_checkpoint()).await;
        let start_install = move |store: &mut Store| {
            let frame = snapshot.read_description()?;
            Ok(store.start_install(snapshot.get_certified().clone(), &frame)?)
        };
        let (result, store) = run_blocking(context, move || (start_install(&mut store), store)).await;
        Ok((self.tolerate_archive_error(result)?, store))
    }

    /// Imports the archive's answers until `task` is complete or one is unusable. Peers can continue from there.
    pub async fn run_task(&self, context: &impl Environment, mut task: InstallTask) -> Result<InstallTask> {
        while self.failure_count.load(Ordering::Relaxed) < MAX_FAILURE_COUNT
            && let Some(query) = task.get_query()
        {
            let snapshot = self.snapshot.clone();
            let import_answer = move |task: &mut InstallTask| Ok(task.import_answer(&snapshot.answer_query(&query)?)?);
            let result;
            (result, task) = run_in_background(context, move || (import_answer(&mut task), task)).await;
            if self.tolerate_archive_error(result)?.is_none() {
                break;
            }
        }
        task.discard_unverified_answers();
        Ok(task)
    }

    /// Fails only if the store has failed.
    fn tolerate_archive_error<T>(&self, result: Result<T>) -> Result<Option<T>> {
        match result {
            Err(error)
                if matches!(
                    error.downcast_ref(),
                    Some(ImportError::Store(septet_store::StoreError::ShardUnavailable { .. }))
                ) =>
            {
                Ok(None)
            }
            Err(error) if !matches!(error.downcast_ref(), Some(ImportError::Store(_))) => {
                self.failure_count.fetch_add(1, Ordering::Relaxed);
                tracing::warn!(%error, "cannot use a part of the archived snapshot, so the other banks supply it");
                Ok(None)
            }
            result => result.map(Some),
        }
    }
}
