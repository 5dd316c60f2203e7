//! Downloads an order that a bank has approved, and verifies it before any officer sees it.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use rusqlite::{Connection, OptionalExtension as _};
use septet_crypto::{BankId, MAX_FAULTY_BANKS, OrderId};
use septet_evidence::{is_target_of, resolve_targets};
use septet_ledger::{Committee, Order, OrderAction, OrderKind, StatementScope, TargetLabel, view::GetOrder};
use septet_link::{TransferProgress, find_first_success};
use septet_messages::console::{ConsoleRequest, ConsoleResponse, SignedProposal};

use super::{
    Orders,
    jobs::Job,
    proposal::{build_action, hash_document, list_row_targets, normalize_proposal},
};
use crate::{
    ErrorCode, Result,
    error::require,
    model::{MAX_DOCUMENT_BYTES, OrderRecord, OrderStatus, has_rows},
    service::{
        is_control_character,
        order_store::{OrderContent, find_order},
        to_ledger_error,
    },
    time::{DAY_MS, get_time_ms},
};

/// A download fails after this time without progress.
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(120);
/// A failed attempt keeps its permit for this long, which bounds the rate of attempts per bank.
const FAILURE_DELAY: Duration = Duration::from_millis(200);
/// A relay that stalls a download delays it by this much, after which the next relay is asked too.
const RELAY_HEDGE_DELAY: Duration = Duration::from_secs(10);
/// Bytes that one bank can make this console store per day. Past it, that bank's feed waits until the next day.
const DAILY_QUOTA_BYTES: usize = 4 << 30;
/// With the quota, this limits one bank to about 65,000 orders per day.
const BYTES_CHARGED_PER_ORDER: usize = 64 << 10;

pub(super) fn check_quota(connection: &Connection, bank: BankId) -> Result<()> {
    let sql = "SELECT byte_count FROM peer_usage WHERE bank = ? AND day = ?";
    let byte_count: usize = connection
        .prepare_cached(sql)?
        .query_one((bank.get(), get_time_ms() / DAY_MS), |row| row.get(0))
        .optional()?
        .unwrap_or(0);
    metrics::gauge!("septet_console_peer_quota_used_ratio", "bank" => bank.to_string())
        .set(byte_count as f64 / DAILY_QUOTA_BYTES as f64);
    require!(
        byte_count < DAILY_QUOTA_BYTES,
        Unavailable,
        "bank {bank} has used its daily quota of {DAILY_QUOTA_BYTES} bytes"
    );
    Ok(())
}

pub(super) fn charge_quota(connection: &Connection, bank: BankId, byte_count: usize) -> Result<()> {
    let sql = "INSERT INTO peer_usage VALUES (?1, ?2, ?3)
               ON CONFLICT DO UPDATE SET day = ?2, byte_count = iif(day = ?2, byte_count, 0) + ?3";
    Ok(connection.prepare_cached(sql)?.execute((bank.get(), get_time_ms() / DAY_MS, byte_count)).map(drop)?)
}

/// A wrong target list is downloaded again from each further approver, one of which may have the right one.
pub(super) fn needs_download(order: Option<&OrderRecord>) -> bool {
    order.is_none_or(|order| order.document_name.is_none() || order.target_error.is_some())
}

/// Records a pending download, and returns the job to start after the commit.
pub(super) fn request_download(connection: &Connection, order_id: OrderId, bank: BankId) -> Result<Job> {
    connection
        .prepare_cached("INSERT OR IGNORE INTO pending_downloads VALUES (?, ?)")?
        .execute((order_id.to_string(), bank.get()))?;
    Ok(Job::DownloadOrder(order_id, bank))
}

fn finish_download(connection: &Connection, order_id: OrderId, bank: BankId) -> Result<()> {
    Ok(connection
        .prepare_cached("DELETE FROM pending_downloads WHERE order_id = ? AND bank = ?")?
        .execute((order_id.to_string(), bank.get()))
        .map(drop)?)
}

impl Orders {
    pub(super) async fn download_order(self: &Arc<Self>, order_id: OrderId, bank: BankId) -> Result<()> {
        let order = self.storage.records.read(|connection| find_order(connection, order_id))?;
        if needs_download(order.as_ref()) {
            // A committed order is exempt from the quota, so that a console with an empty disk recovers all of them.
            let is_charged = order.is_none_or(|order| order.sequence.is_none());
            match self.receive_order(order_id, bank, is_charged).await {
                Ok(()) => return Ok(()),
                Err(error) if error.code == ErrorCode::InvalidInput => {
                    tracing::warn!(%bank, %order_id, %error, "a bank sent an invalid order");
                    tokio::time::sleep(FAILURE_DELAY).await;
                }
                // Each further approval, and the commit, requests the order again.
                Err(error) if error.code == ErrorCode::NotFound => {
                    tracing::info!(%order_id, %error, "an approved order is not available");
                    tokio::time::sleep(FAILURE_DELAY).await;
                }
                Err(error) => {
                    tokio::time::sleep(FAILURE_DELAY).await;
                    return Err(error);
                }
            }
        }
        self.storage.records.write(|connection| finish_download(connection, order_id, bank))
    }

    /// Fails with [`ErrorCode::InvalidInput`] if `bank` is at fault, and with [`ErrorCode::NotFound`] if no console has
    /// a usable copy. A retry is pointless in both cases.
    async fn receive_order(self: &Arc<Self>, order_id: OrderId, bank: BankId, is_charged: bool) -> Result<()> {
        if is_charged {
            self.storage.records.read(|connection| check_quota(connection, bank))?;
        }
        // Without the validator the targets cannot be checked, and the download would be wasted.
        self.ledger.refresh_ledger_status().await?;
        let direct_copy = match self.peers.clients.get(&bank) {
            Some(peer) if peer.is_connected() => {
                Some(self.fetch_checked_content(order_id, bank, &AtomicUsize::new(0), Default::default()).await)
            }
            _ => None,
        };
        let (mut content, target_error) = match direct_copy {
            Some(Ok(copy)) => copy,
            // A restored console publishes its recovered approval before it has the order again.
            Some(Err(error)) if error.code != ErrorCode::NotFound => return Err(error),
            _ => (self.fetch_from_relays(order_id).await?, None),
        };
        let byte_count = borsh::object_length(&(&content.signed_proposal, &content.targets, &content.document))?;
        if target_error.is_some() {
            content.targets.clear();
        }
        self.order_store.store_content(&content, target_error.is_none())?;
        self.order_store.start_indexing(order_id);
        let backup_delay = self.storage.records.write(|connection| {
            if is_charged {
                charge_quota(connection, bank, BYTES_CHARGED_PER_ORDER + byte_count)?;
            }
            if needs_download(find_order(connection, order_id)?.as_ref()) {
                self.order_store.insert_proposal(connection, &content, target_error.as_deref())?;
            }
            finish_download(connection, order_id, bank)?;
            let order = self.tally_statements(connection, order_id)?;
            let approved_order = order.filter(|order| order.status == OrderStatus::Approved);
            approved_order.map(|_| self.compute_backup_delay(connection, order_id)).transpose()
        })?;
        if content.signed_proposal.proposal.order.get_kind() == OrderKind::Seize && target_error.is_none() {
            self.holds.start_seizure_check(order_id);
        }
        if let Some(delay) = backup_delay {
            self.schedule_submission(order_id, delay);
        }
        Ok(())
    }

    /// Returns the order as `bank` serves it, and why its target list is wrong, if it is.
    async fn fetch_checked_content(
        &self,
        order_id: OrderId,
        bank: BankId,
        holder_count: &AtomicUsize,
        progress: TransferProgress,
    ) -> Result<(OrderContent, Option<String>)> {
        let mut content = self.fetch_content(order_id, bank, holder_count, progress).await?;
        let proposal = &content.signed_proposal.proposal;
        let mut target_error = self.verify_targets(&proposal.order, &content.targets).await?;
        if has_rows(proposal.order.get_kind()) {
            let load_document = || self.order_store.load_document(proposal.order.document_hash);
            match self.holds.verify_rows(proposal, &content.document.clone().map_or_else(load_document, Ok)?) {
                Ok(batch_key) => content.batch_key = batch_key,
                Err(error) => target_error = Some(format!("{error:#}").replace(is_control_character, " ")),
            }
        }
        Ok((content, target_error))
    }

    /// Returns the first entirely valid copy. A relay has not vouched for the order, so it is never at fault.
    async fn fetch_from_relays(&self, order_id: OrderId) -> Result<OrderContent> {
        let [absence_count, holder_count] = [0; 2].map(AtomicUsize::new);
        let fetch_copy = async |relay: BankId, progress| match self
            .fetch_checked_content(order_id, relay, &holder_count, progress)
            .await
        {
            Ok((content, target_error)) => target_error.is_none().then_some(content),
            Err(error) => {
                absence_count.fetch_add(usize::from(error.code == ErrorCode::NotFound), Ordering::Relaxed);
                None
            }
        };
        let relays = Vec::from_iter(self.peers.clients.keys().copied());
        find_first_success(relays, fetch_copy, || tokio::time::sleep(RELAY_HEDGE_DELAY)).await.ok_or_else(|| {
            let is_absent = absence_count.load(Ordering::Relaxed) == self.peers.clients.len();
            let code = if is_absent { ErrorCode::NotFound } else { ErrorCode::Unavailable };
            code.with_message("no reachable console has a copy of the order that this bank can verify")
        })
    }

    /// `holder_count` counts the consoles that have served the proposal under a replaced console key.
    async fn fetch_content(
        &self,
        order_id: OrderId,
        bank: BankId,
        holder_count: &AtomicUsize,
        progress: TransferProgress,
    ) -> Result<OrderContent> {
        let download = |request| self.peers.call_peer_with_progress(bank, request, DOWNLOAD_TIMEOUT, progress.clone());
        let to_error = |response| match response {
            ConsoleResponse::Unavailable => ErrorCode::Unavailable.with_message("the bank cannot read the order"),
            ConsoleResponse::NotFound => ErrorCode::NotFound.with_message("the bank does not have the order"),
            _ => ErrorCode::InvalidInput.with_message("the response does not match the request"),
        };
        let (signed_proposal, targets) = match download(ConsoleRequest::GetProposal(order_id)).await? {
            ConsoleResponse::Proposal(signed_proposal, targets) => (*signed_proposal, targets),
            response => return Err(to_error(response)),
        };
        let (signed_proposal, has_current_key) = self.verify_proposal(order_id, signed_proposal)?;
        // The link has authenticated `bank` under its current key, and an honest console serves only verified orders.
        let proposer = signed_proposal.proposal.order.proposer;
        require!(
            has_current_key
                || bank == proposer
                || holder_count.fetch_add(1, Ordering::Relaxed) >= MAX_FAULTY_BANKS
                || self.is_confirmed(order_id, proposer)?,
            NotFound,
            "bank {proposer} has replaced the proposal's key"
        );
        // Drafts are excluded, because the missing request would show their documents to the sender.
        let sql = "SELECT 1 FROM orders WHERE document_hash = ? AND document_name NOTNULL AND NOT is_draft";
        let document_hash = signed_proposal.proposal.order.document_hash.to_string();
        if self.storage.records.read(|connection| Ok(connection.prepare_cached(sql)?.exists([document_hash])?))? {
            return Ok(OrderContent { order_id, signed_proposal, targets, document: None, batch_key: None });
        }
        let document = match download(ConsoleRequest::GetDocument(order_id)).await? {
            ConsoleResponse::Document(document) => document,
            response => return Err(to_error(response)),
        };
        require!(document.len() <= MAX_DOCUMENT_BYTES, InvalidInput, "the document has {} bytes", document.len());
        require!(
            hash_document(&document) == signed_proposal.proposal.order.document_hash,
            InvalidInput,
            "the document does not match document_hash"
        );
        Ok(OrderContent { order_id, signed_proposal, targets, document: Some(document), batch_key: None })
    }

    /// Returns whether the order is committed, or approved by `proposer` or by an honest bank, which has verified the
    /// proposer's signature. A replaced console key then adds nothing.
    fn is_confirmed(&self, order_id: OrderId, proposer: BankId) -> Result<bool> {
        let sql = "SELECT 1 FROM statements WHERE order_id = ?1 AND approval NOTNULL
                   GROUP BY order_id HAVING max(bank = ?2) OR count(*) > ?3
                   UNION ALL SELECT 1 FROM orders WHERE order_id = ?1 AND sequence NOTNULL";
        let key = (order_id.to_string(), proposer.get(), MAX_FAULTY_BANKS);
        self.storage.records.read(|connection| Ok(connection.prepare_cached(sql)?.exists(key)?))
    }

    /// Returns the proposal, and whether its signature is under the proposer's current console key.
    fn verify_proposal(&self, order_id: OrderId, signed_proposal: SignedProposal) -> Result<(SignedProposal, bool)> {
        let SignedProposal { mut proposal, signature } = signed_proposal;
        // If this changes any text, the signature check fails.
        normalize_proposal(&mut proposal)?;
        let order = &proposal.order;
        order.validate().map_err(|error| ErrorCode::InvalidInput.with_message(error))?;
        require!(order.compute_id() == order_id, InvalidInput, "the order does not match order_id");
        require!(
            proposal.details.compute_hash() == order.details_hash,
            InvalidInput,
            "the details do not match details_hash"
        );
        require!(order.ledger_id == self.genesis.get_ledger_id(), InvalidInput, "the order is for another ledger");
        let digest = proposal.compute_digest();
        let is_signer =
            |committee: &Committee| committee.get_bank(order.proposer).console_key.verify(&digest, &signature);
        let (proposer, committees) = (order.proposer, self.directory.committees.get_committees());
        let has_current_key = is_signer(self.directory.get_committee());
        require!(
            has_current_key || committees.iter().any(is_signer),
            InvalidInput,
            "bank {proposer} did not sign the proposal"
        );
        Ok((SignedProposal { proposal, signature }, has_current_key))
    }

    /// Returns why `labels` are not exactly the targets of `order` in this bank's ledger, if they are not.
    async fn verify_targets(&self, order: &Order, labels: &[TargetLabel]) -> Result<Option<String>> {
        if self.find_target_error(order, labels).await?.is_none() {
            return Ok(None);
        }
        // The proposer's ledger may be ahead of this bank's.
        self.ledger.wait_for_current_ledger().await?;
        self.find_target_error(order, labels).await
    }

    async fn find_target_error(&self, order: &Order, labels: &[TargetLabel]) -> Result<Option<String>> {
        let kind = order.get_kind();
        let is_match = match &order.action {
            OrderAction::Freeze { accounts }
            | OrderAction::Balances { accounts }
            | OrderAction::Statement(StatementScope { accounts, .. }) => {
                accounts.iter().copied().map(TargetLabel::Account).eq(labels.iter().copied())
            }
            OrderAction::Unfreeze { freeze_order_id } => {
                let freeze = self.ledger.query_ledger(GetOrder(*freeze_order_id)).await?;
                if freeze.is_none_or(|freeze| freeze.order.content.get_kind() != OrderKind::Freeze) {
                    return Ok(Some(format!("the ledger has no freeze {freeze_order_id}")));
                }
                labels.is_empty()
            }
            OrderAction::FindPerson { .. } => labels.is_empty(),
            OrderAction::Hold { .. } | OrderAction::LiftHold { .. } | OrderAction::Seize { .. } => {
                list_row_targets(order) == labels
            }
            OrderAction::Reveal(_) | OrderAction::Identify(_) if labels.len() != order.count_targets() => false,
            OrderAction::Reveal(disclosure) | OrderAction::Identify(disclosure) => {
                let outcomes = resolve_targets(self.ledger.get_validator(), labels).await.map_err(to_ledger_error)?;
                let targets = labels
                    .iter()
                    .zip(outcomes)
                    .map(|(label, outcome)| outcome.map_err(|error| format!("target {label}: {error}")));
                let targets: Vec<_> = match targets.collect() {
                    Ok(targets) => targets,
                    Err(target_error) => return Ok(Some(target_error)),
                };
                labels.is_sorted_by(|first, second| first < second)
                    && labels.iter().all(|label| is_target_of(kind, label))
                    && build_action(kind, labels, &targets, disclosure.recipients.clone()) == order.action
            }
        };
        Ok((!is_match)
            .then(|| "the target list that came with the order is not the list that the order commits to".into()))
    }
}
