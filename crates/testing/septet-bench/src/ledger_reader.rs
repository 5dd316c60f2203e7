//! Streams each honest bank's ledger from its validator into the checker.

use crate::{
    banks::successors::open_current_operator,
    checker::{Assumptions, Checker, LedgerRow, Violation, count_certified_entries},
    history::History,
    progress::start_progress,
};
use anyhow::{Context, Result};
use commonware_runtime::Supervisor;
use futures::{StreamExt as _, future::join_all, stream};
use septet_crypto::BankId;
use septet_devnet::Devnet;
use septet_ledger::{
    ProvenOperation, Role, Sequence,
    view::{HashEntries, ListEntries, RESULT_SIZE_TARGET, TypedQuery},
};
use septet_link::TokioContext;
use septet_messages::validator::ValidatorClient;
use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};
use tokio::time::{Instant, sleep};

/// A page of payments fits in one result.
const PAGE_SIZE: u64 = (RESULT_SIZE_TARGET / ProvenOperation::MAX_WIRE_SIZE) as u64;
const CONCURRENT_PAGE_COUNT: usize = 14;
const QUERY_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Checks `histories` against the ledgers of the honest banks, up to the newest checkpoint that a client verified.
///
/// A bank may take `catch_up_timeout` to serve each page. This function blocks, and runs its own runtime.
pub fn check_histories(
    devnet: &Devnet,
    histories: &[History],
    assumptions: &Assumptions,
    catch_up_timeout: Duration,
) -> Result<Vec<Violation>> {
    let entry_count = count_certified_entries(histories);
    let progress = start_progress("Checking the ledgers", Some(entry_count));
    let mut violations = None;
    septet_link::run_process(tempfile::tempdir()?.path(), BankId::ALL.len(), async |context| {
        let honest_banks = BankId::ALL.into_iter().filter(|bank| !assumptions.faulty_banks.contains(bank));
        let readers: Arc<[_]> =
            honest_banks.map(|bank| Reader::new(&context, devnet, bank, catch_up_timeout)).collect::<Result<_>>()?;
        let starts = (0..entry_count).step_by(PAGE_SIZE as usize);
        let download =
            |start: u64| tokio::spawn(read_pages(readers.clone(), start..entry_count.min(start + PAGE_SIZE)));
        let mut downloads = stream::iter(starts).map(download).buffered(CONCURRENT_PAGE_COUNT);
        let mut checker = Checker::new(histories, assumptions);
        while let Some(pages) = downloads.next().await {
            checker.check_pages(&pages?);
            progress.inc(PAGE_SIZE);
        }
        violations = Some(checker.finish());
        Ok(())
    })?;
    violations.context("the check was interrupted")
}

/// Returns each bank's rows with `sequences`. One bank in turn sends them, and any other only if its hash of them differs.
async fn read_pages(readers: Arc<[Reader]>, sequences: Range<u64>) -> Vec<(BankId, Arc<[LedgerRow]>)> {
    let source = &readers[(sequences.start / PAGE_SIZE) as usize % readers.len()];
    let source_rows: Arc<[_]> = source.read_rows(sequences.clone()).await.into();
    let query = create_query(&sequences);
    let is_complete = source_rows.len() == query.max_count as usize;
    let entries: Vec<_> = source_rows.iter().map(|(entry, _)| *entry).collect();
    let expected_hash = HashEntries::compute_hash(&entries);
    let read_page = async |reader: &Reader| {
        let has_equal_rows = reader.bank == source.bank
            || (is_complete && reader.run_query(HashEntries(query)).await == Some(expected_hash));
        (
            reader.bank,
            if has_equal_rows { source_rows.clone() } else { reader.read_rows(sequences.clone()).await.into() },
        )
    };
    join_all(readers.iter().map(read_page).collect::<Vec<_>>()).await
}

fn create_query(sequences: &Range<u64>) -> ListEntries {
    ListEntries { first_sequence: Sequence(sequences.start), max_count: (sequences.end - sequences.start) as u32 }
}

struct Reader {
    bank: BankId,
    client: ValidatorClient,
    timeout: Duration,
    /// A bank that has once exceeded `timeout` is not asked again.
    has_timed_out: AtomicBool,
}

impl Reader {
    /// Connects as the bank's console, because the wallet API does not serve orders.
    fn new(context: &TokioContext, devnet: &Devnet, bank: BankId, timeout: Duration) -> Result<Self> {
        let directory = open_current_operator(&devnet.path, bank)?;
        let client = ValidatorClient::new(
            context.child("validator_client"),
            directory.read_signing_key(Role::Console)?,
            directory.config.get_addresses(bank).validator,
            directory.get_committee().get_bank(bank).consensus_key,
        );
        Ok(Self { bank, client, timeout, has_timed_out: false.into() })
    }

    async fn run_query<Q: TypedQuery>(&self, query: Q) -> Option<Q::Output> {
        if self.has_timed_out.load(Ordering::Relaxed) {
            return None;
        }
        self.client.run_query(query, QUERY_TIMEOUT).await.ok()
    }

    /// Returns fewer rows than `sequences` has if the bank does not serve them in time.
    async fn read_rows(&self, mut sequences: Range<u64>) -> Vec<LedgerRow> {
        let deadline = Instant::now() + self.timeout;
        let mut rows = Vec::new();
        while !sequences.is_empty() && !self.has_timed_out.load(Ordering::Relaxed) {
            match self.run_query(create_query(&sequences)).await {
                Some(page) if !page.is_empty() => {
                    sequences.start += page.len() as u64;
                    rows.extend(page);
                }
                _ if Instant::now() < deadline => sleep(RETRY_INTERVAL).await,
                _ => self.has_timed_out.store(true, Ordering::Relaxed),
            }
        }
        rows
    }
}
