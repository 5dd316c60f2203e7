//! The nonce whose finalization shows a starting validator that its log and its store are on the current chain.

use std::{convert::Infallible, sync::Arc, time::Duration};

use septet_crypto::Digest;
use septet_ledger::Height;
use septet_link::{Environment, run_blocking, run_with_timeout};
use septet_messages::validator::PeerMessage;
use septet_store::StoreError;

use super::{HashedBlock, Orderer};

const NONCE_RESEND_INTERVAL: Duration = Duration::from_millis(100);

/// The value whose finalization lets this validator vote.
#[derive(Default)]
pub(super) struct StartupNonce {
    pub value: Digest,
    /// The store's height when `value` was drawn. Every block that holds `value` is higher, unless the store has diverged.
    pub stored_height: Height,
    /// The finalized block that holds `value`.
    pub block: Option<Arc<HashedBlock>>,
}

impl<E: Environment> Orderer<E> {
    pub(super) fn set_nonce(&self, value: Digest) {
        let stored_height = self.progress.read().executed_height;
        self.nonce.update(|nonce| *nonce = StartupNonce { value, stored_height, block: None });
        // This bank may be the leader when it starts to vote.
        self.receive_nonce(self.config.bank, value);
    }

    /// Lets the validator become ready once its store has the block with the startup nonce, or a later finalized one.
    ///
    /// State transfer accepts any certified blocks, including those that an all-bank restart has lost.
    pub async fn confirm_store(self: Arc<Self>) -> anyhow::Result<Infallible> {
        let mut block = self.nonce.wait_until(|nonce| nonce.block.clone()).await;
        let nonce_height = block.height;
        loop {
            let (height, reader) = (block.height, self.certifier.get_reader().clone());
            self.progress.wait_until(|progress| (progress.executed_height >= height).then_some(())).await;
            match run_blocking(&self.context, move || reader.get_checkpoint(height)).await {
                Ok(Some(own)) if own.time_ms == block.time_ms => self.progress.set_nonce_height(nonce_height),
                Ok(Some(_)) => self.faults.halt_bank(format!(
                    "a new block was finalized at height {height}, where the ledger store has another"
                )),
                // An installed snapshot has skipped the block.
                Ok(None) | Err(StoreError::HistoryUnavailable { .. } | StoreError::DamagedHistory { .. }) => {
                    block = self
                        .chain
                        .wait_until(|chain| chain.get_finalized_tip().filter(|tip| tip.height > height).cloned())
                        .await;
                    continue;
                }
                Err(error) => return Err(error.into()),
            }
            return std::future::pending().await;
        }
    }

    pub(super) async fn wait_for_nonce(&self) {
        let block = loop {
            if let Some(block) = self.nonce.lock().block.clone() {
                break block;
            }
            let nonce = self.nonce.lock().value;
            self.peers.broadcast_messages([PeerMessage::Nonce(nonce)]);
            let finalization = self.nonce.wait_until(|nonce| nonce.block.as_ref().map(drop));
            run_with_timeout(&self.context, NONCE_RESEND_INTERVAL, finalization).await;
        };
        // The nonce's block must be at or below a finalization, which rules out a nullification earlier in its term.
        let view = block.get_round().unwrap_or_default().view;
        self.monitor.wait_until(|monitor| (monitor.finalized_view >= view).then_some(())).await;
        self.progress.wait_until(|progress| (progress.executed_height >= block.height).then_some(())).await;
    }
}
