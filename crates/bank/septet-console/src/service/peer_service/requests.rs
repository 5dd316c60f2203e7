//! Routes each request to the domain that answers it.

use std::{collections::BTreeMap, net::SocketAddr, sync::Arc};

use commonware_runtime::Supervisor as _;
use rusqlite::OptionalExtension as _;
use septet_crypto::{BankId, Digest, OrderId, SigningKey};
use septet_ledger::Role;
use septet_messages::console::{ConsoleProtocol, ConsoleRequest, ConsoleResponse, FEED_POLL_TIMEOUT};

use super::PeerService;
use crate::{Result, model::WorkerHealth, storage::RowExt as _};

/// Limits the proposals, documents and answers that one bank downloads.
type ReadLimiter = septet_link::ReadLimiter<{ 32 << 20 }>;

impl PeerService {
    pub async fn serve_peers(self: &Arc<Self>, address: SocketAddr) -> anyhow::Result<()> {
        let committee = self.directory.get_committee();
        let allowed_keys = self.peers.clients.keys().map(|&bank| committee.get_bank(bank).console_key);
        let service = self.clone();
        let callers: BTreeMap<_, (_, Arc<ReadLimiter>)> = allowed_keys
            .clone()
            .zip(self.peers.clients.keys())
            .map(|(key, &bank)| (key, (bank, Arc::default())))
            .collect();
        let handler = move |key, request| {
            let service = service.clone();
            let (caller, limiter) = callers[&key].clone();
            async move { service.answer_peer(caller, request, &limiter).await.unwrap_or(ConsoleResponse::Unavailable) }
        };
        let context = self.tasks.context.child("server");
        let server = septet_link::serve::<ConsoleProtocol, _>(
            context,
            address,
            SigningKey::clone(&self.console_key),
            allowed_keys,
            handler,
        )
        .await?;
        let has_caller = move |key: &_| server.callers.contains(key);
        septet_config::require_incoming_connections(committee, self.bank, Role::Console, has_caller);
        Ok(())
    }

    async fn answer_peer(
        &self,
        caller: BankId,
        request: ConsoleRequest,
        limiter: &ReadLimiter,
    ) -> Result<ConsoleResponse> {
        match request {
            ConsoleRequest::ReadFeed { author, cursor } => {
                let page = tokio::time::timeout(FEED_POLL_TIMEOUT, self.orders.wait_for_page(author, cursor)).await;
                page.ok().transpose().map(ConsoleResponse::Feed)
            }
            ConsoleRequest::GetFeedEnd => self.orders.read_feed_end().map(ConsoleResponse::FeedEnd),
            ConsoleRequest::GetRelayedFeedEnd(author) => {
                self.orders.read_relayed_feed_end(author).map(ConsoleResponse::FeedEnd)
            }
            ConsoleRequest::CountWorkers => {
                let WorkerHealth { connected_count, total_count } = self.ledger.count_workers();
                Ok(ConsoleResponse::Workers { connected_count, total_count })
            }
            ConsoleRequest::GetProposal(order_id) => {
                let read_proposal = |_| {
                    Ok(ConsoleResponse::Proposal(
                        Box::new(self.order_store.load_proposal(order_id)?),
                        self.order_store.load_targets(order_id)?,
                    ))
                };
                self.serve_content(order_id, limiter, read_proposal).await
            }
            ConsoleRequest::FindPerson(order_id) => {
                limiter.run_read(&*self.tasks.context, self.persons.answer_bank(order_id, caller)).await
            }
            ConsoleRequest::FindPersonForCourt(order_id) => {
                limiter.run_read(&*self.tasks.context, self.persons.answer_court(order_id, caller)).await
            }
            ConsoleRequest::GetDocument(order_id) => {
                self.serve_content(order_id, limiter, |hash| {
                    self.order_store.load_document(hash).map(ConsoleResponse::Document)
                })
                .await
            }
        }
    }

    /// Calls `read_content` with the document's hash, if the order is published and this bank has verified it.
    async fn serve_content(
        &self,
        order_id: OrderId,
        limiter: &ReadLimiter,
        read_content: impl FnOnce(Digest) -> Result<ConsoleResponse>,
    ) -> Result<ConsoleResponse> {
        let sql = "SELECT document_hash FROM orders
                   WHERE order_id = ? AND NOT is_draft AND document_name NOTNULL AND target_error IS NULL";
        let document_hash = self.storage.records.read(|connection| {
            let mut statement = connection.prepare_cached(sql)?;
            Ok(statement.query_one([order_id.to_string()], |row| row.parse_column("document_hash")).optional()?)
        })?;
        limiter
            .run_read(&*self.tasks.context, async { document_hash.map_or(Ok(ConsoleResponse::NotFound), read_content) })
            .await
    }
}
