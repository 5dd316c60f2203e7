//! The results of statement orders. The console stores the rows and the bundle, both under its storage key.

use std::{io, sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_runtime::Supervisor as _;
use parking_lot::Mutex;
use septet_crypto::{AccountId, BANK_COUNT, BankId, MAX_FAULTY_BANKS, OrderId};
use septet_evidence::{
    CollectedStatement, Recipient, Statement, StatementBundle, TooManyOperations, VerifiedStatement,
};
use septet_ledger::{Currency, OrderKind};
use tokio::task::block_in_place;

use super::{ROWS_EXTENSION, Results, SHARES_EXTENSION, check_collected, collection::classify_shares};
use crate::{
    ErrorCode, Result,
    error::require,
    matching::SearchPattern,
    model::{AccountRow, AccountSummary, CollectionProgress, OrderRecord, Page, PageQuery, ShareStatus, StatementPage},
    service::Officer,
    time::get_time_ms,
};

/// An officer waits for a court's package, so its collection fails after this time.
const COURT_TIMEOUT: Duration = Duration::from_secs(300);
/// The download of an evidence bundle waits this long for further attestations of its balances.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(120);

/// A statement with the banks that attest its operations.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct StatementResult {
    pub statement: Statement,
    pub attesting_banks: Vec<BankId>,
}

impl StatementResult {
    /// Returns every account's summary, and the rows that match `query` by an account, a reference or an amount.
    pub fn search_rows(&self, query: &PageQuery, currency: &Currency) -> Result<StatementPage> {
        let pattern = SearchPattern::new(&query.search, currency);
        let rows = self
            .statement
            .accounts
            .iter()
            .flat_map(|statement| statement.rows.iter().map(|row| (statement.account, row)));
        let rows = Vec::from_iter(rows.filter(|(account, row)| {
            pattern.is_empty()
                || [Some(*account), row.counterparty].iter().flatten().any(|account| pattern.matches_account(account))
                || pattern.get_amounts().contains(&row.amount)
                || row.reference.to_string().eq_ignore_ascii_case(query.search.trim())
        }));
        let items =
            rows[query.to_range(rows.len())].iter().map(|&(account, row)| AccountRow { account, row: row.clone() });
        Ok(StatementPage {
            accounts: self.statement.accounts.iter().map(AccountSummary::new).collect(),
            attesting_banks: self.attesting_banks.clone(),
            gaps: self.statement.list_gaps(),
            limits: Statement::LIMITS.iter().map(|&limit| limit.into()).collect(),
            rows: pattern.check_page(Page { items: items.collect(), total_count: rows.len() })?,
        })
    }

    /// Lists the counterparties of all rows, with repetitions.
    pub fn list_counterparties(&self) -> impl Iterator<Item = AccountId> {
        self.statement.accounts.iter().flat_map(|statement| &statement.rows).filter_map(|row| row.counterparty)
    }
}

/// The content of the rows file.
#[derive(BorshSerialize, BorshDeserialize)]
enum StoredStatement {
    /// The cause for which the order has no result.
    Failure(String),
    /// The rows of release 0.4.0, which called their balances complete. The stored bundle gives the result instead.
    Version1(#[borsh(deserialize_with = "skip_remainder")] ()),
    Version2(StatementResult),
}

fn skip_remainder(reader: &mut impl io::Read) -> io::Result<()> {
    io::copy(reader, &mut io::sink()).map(drop)
}

impl Results {
    pub(super) async fn collect_statement(self: &Arc<Self>, order_id: OrderId) -> Result<()> {
        let collector = self.create_collector(Recipient::Bank(self.directory.secrets.read_result_key()?));
        let (context, blame_error) = (self.tasks.context.child("collector"), Mutex::new(None));
        let submit_blame = |evidence| {
            _ = self.submit_blame(order_id, Box::new(evidence)).map_err(|error| *blame_error.lock() = Some(error))
        };
        let collected = collector.collect_statement(&context, order_id, submit_blame).await;
        blame_error.into_inner().map_or(Ok(()), Err)?;
        let mut progress = CollectionProgress {
            row_count: 0,
            decrypted_ms: None,
            shares: [ShareStatus::Missing; BANK_COUNT],
            failure: None,
        };
        let (stored, bundle) = match collected {
            Ok(CollectedStatement { statement, bundle, summary }) => {
                (progress.row_count, progress.decrypted_ms) = (statement.count_rows(), Some(get_time_ms()));
                progress.shares = summary.banks.each_ref().map(classify_shares);
                let attesting_banks = bundle.attestations.keys().copied().collect();
                (
                    StoredStatement::Version2(StatementResult { statement, attesting_banks }),
                    block_in_place(|| bundle.to_bytes()),
                )
            }
            Err(error) if error.is::<TooManyOperations>() => {
                (StoredStatement::Failure(progress.failure.insert(error.to_string()).clone()), Vec::new())
            }
            Err(error) => return Err(error.into()),
        };
        self.write_result_file(order_id, SHARES_EXTENSION, &bundle)?;
        self.store_result(order_id, &stored, &progress)
    }

    /// Returns the statement of an order, and logs that `officer` views the page `query` of it.
    pub fn view_statement(
        self: &Arc<Self>,
        officer: &Officer,
        order_id: OrderId,
        action: &str,
        query: &PageQuery,
    ) -> Result<StatementResult> {
        let result = self.load_statement(&self.check_result_access(officer, order_id)?)?;
        self.audit_log.log_page_view(officer, action, order_id, query)?;
        Ok(result)
    }

    pub(super) fn load_statement(self: &Arc<Self>, order: &OrderRecord) -> Result<StatementResult> {
        require!(order.kind == OrderKind::Statement, NotFound, "an order of kind {} has no statement", order.kind);
        check_collected(order)?;
        match self.read_result_file(order.order_id, ROWS_EXTENSION)? {
            StoredStatement::Failure(cause) => Err(ErrorCode::TooLarge.with_message(cause)),
            StoredStatement::Version1(()) => {
                let bundle: Vec<u8> = self.read_result_file(order.order_id, SHARES_EXTENSION)?;
                let VerifiedStatement { statement, attesting_banks, .. } =
                    block_in_place(|| StatementBundle::from_bytes(&bundle)?.verify(&self.directory.committees))?;
                Ok(StatementResult { statement, attesting_banks })
            }
            StoredStatement::Version2(result) => Ok(result),
        }
    }

    /// Collects a statement again if too few recipients have attested its balances, and enough are reachable now.
    pub(super) async fn confirm_balances(self: &Arc<Self>, order: &OrderRecord) -> Result<()> {
        let bundle = self.load_statement_bundle(order)?;
        let is_unconfirmed = block_in_place(|| StatementBundle::from_bytes(&bundle))?.balances.is_unconfirmed();
        let recipients = order.recipients.iter().flat_map(|recipients| &recipients.banks);
        let reachable_count = recipients.filter(|bank| self.ledger.custodians[bank.to_index()].is_connected()).count();
        if is_unconfirmed && reachable_count > MAX_FAULTY_BANKS && self.check_custodian_quorum().is_ok() {
            // The stored bundle stays if this fails.
            _ = tokio::time::timeout(CONFIRMATION_TIMEOUT, self.collect_statement(order.order_id)).await;
        }
        Ok(())
    }

    pub(super) fn load_statement_bundle(self: &Arc<Self>, order: &OrderRecord) -> Result<Vec<u8>> {
        self.load_statement(order)?;
        self.read_result_file(order.order_id, SHARES_EXTENSION)
    }

    /// Returns the sealed bundle for the court's key, and the banks that have not answered every chunk.
    pub(super) async fn collect_court_statement(self: &Arc<Self>, order_id: OrderId) -> Result<(Vec<u8>, Vec<BankId>)> {
        self.check_custodian_quorum()?;
        let collector = self.create_collector(Recipient::Bank(self.directory.secrets.read_result_key()?));
        let submit_blame = |evidence| {
            if let Err(error) = self.submit_blame(order_id, Box::new(evidence)) {
                tracing::warn!(%order_id, %error, "cannot store the evidence of bad shares");
            }
        };
        let context = self.tasks.context.child("collector");
        let collected =
            tokio::time::timeout(COURT_TIMEOUT, collector.collect_sealed_statement(&context, order_id, submit_blame))
                .await;
        let sealed = match collected {
            Ok(Err(error)) if error.is::<TooManyOperations>() => return Err(ErrorCode::TooLarge.with_message(error)),
            Ok(result) => result?,
            Err(_) => {
                return Err(ErrorCode::Unavailable.with_message(format_args!(
                    "five banks have not traced the accounts within {COURT_TIMEOUT:?}; download the package again later"
                )));
            }
        };
        Ok((block_in_place(|| sealed.to_bytes()), sealed.list_silent_banks()))
    }
}
