//! Streams each honest bank's ledger from its validator into the checker.

use crate::{
    checker::{Assumptions, Checker, LedgerRow, Violation, count_certified_entries},
    history::History,
    progress::start_progress,
};
use anyhow::{Context, Result};
use commonware_runtime::Supervisor;
use futures::future::try_join_all;
use septet_crypto::BankId;
use septet_devnet::Devnet;
use septet_ledger::{Role, Sequence, view::ListEntries};
use septet_link::TokioContext;
use septet_messages::validator::ValidatorClient;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const PAGE_SIZE: u64 = 4_096;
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
        let mut readers: Vec<_> =
            honest_banks.map(|bank| Reader::new(&context, devnet, bank, catch_up_timeout)).collect::<Result<_>>()?;
        let (mut checker, mut pages) = (Checker::new(histories, assumptions), Vec::new());
        for start in (0..entry_count).step_by(PAGE_SIZE as usize) {
            let end = entry_count.min(start + PAGE_SIZE);
            let downloads: Vec<_> = readers.into_iter().map(|reader| tokio::spawn(reader.read_until(end))).collect();
            checker.check_pages(&pages);
            let results = try_join_all(downloads).await?.into_iter();
            (pages, readers) = results.map(|(reader, rows)| ((reader.bank, rows), reader)).unzip();
            progress.set_position(end);
        }
        checker.check_pages(&pages);
        violations = Some(checker.finish());
        Ok(())
    })?;
    violations.context("the check was interrupted")
}

struct Reader {
    bank: BankId,
    /// `None` after a timeout.
    client: Option<ValidatorClient>,
    next_sequence: u64,
    timeout: Duration,
}

impl Reader {
    /// Connects as the bank's console, because the wallet API does not serve orders.
    fn new(context: &TokioContext, devnet: &Devnet, bank: BankId, timeout: Duration) -> Result<Self> {
        let directory = devnet.get_bank(bank);
        let client = ValidatorClient::new(
            context.child("validator_client"),
            directory.read_signing_key(Role::Console)?,
            directory.config.get_addresses(bank).validator,
            directory.get_committee().get_bank(bank).consensus_key,
        );
        Ok(Self { bank, client: Some(client), next_sequence: 0, timeout })
    }

    async fn read_until(mut self, end_sequence: u64) -> (Self, Vec<LedgerRow>) {
        let (deadline, mut rows) = (Instant::now() + self.timeout, Vec::new());
        while let Some(client) = self.client.as_ref().filter(|_| self.next_sequence < end_sequence) {
            let max_count = (end_sequence - self.next_sequence) as u32;
            let query = ListEntries { first_sequence: Sequence(self.next_sequence), max_count };
            match client.run_query(query, QUERY_TIMEOUT).await {
                Ok(page) if !page.is_empty() => {
                    self.next_sequence += page.len() as u64;
                    rows.extend(page);
                }
                _ if Instant::now() < deadline => sleep(RETRY_INTERVAL).await,
                _ => self.client = None,
            }
        }
        (self, rows)
    }
}
