//! Keeps the revocations of tokens on the ledger, as markers of the wallet, so that an old copy of the shop finds them.

use std::{convert::Infallible, sync::Arc, time::Duration};

use septet_wallet::{PaymentId, WalletError};
use tokio::time::timeout;

use crate::{
    records::{
        tokens::{delete_token, forget_revocation, list_token_hashes, list_unrecorded_revocations},
        transfers::list_pending_transfers,
    },
    state::Shop,
    token::{TOKEN_FILE_NAME, TokenHash},
};

/// The interval at which the shop looks for the revocations that its wallet's syncs have found.
const CHECK_INTERVAL: Duration = Duration::from_secs(10);

fn derive_marker(hash: &TokenHash) -> PaymentId {
    PaymentId::derive(&("shop", "revoked-token", hash.0))
}

impl Shop {
    /// Returns those of `hashes` that any copy of the shop has revoked, as far as the wallet knows.
    pub async fn select_revoked_tokens(&self, hashes: Vec<TokenHash>) -> Result<Vec<TokenHash>, WalletError> {
        let flags = self.wallet.find_markers(hashes.iter().map(derive_marker).collect()).await?;
        Ok(hashes.into_iter().zip(flags).filter_map(|(hash, is_revoked)| is_revoked.then_some(hash)).collect())
    }

    /// Returns when the ledger has one more of this copy's revocations, and never if it has all.
    async fn commit_revocations(&self) -> Result<(), WalletError> {
        let hashes = self.database.run_operation(list_unrecorded_revocations).await?;
        if hashes.is_empty() {
            return std::future::pending().await;
        }
        // Only another copy's revocation can have preceded the call that started a pending transfer.
        for transfer in self.database.run_operation(list_pending_transfers).await? {
            self.check_token(&transfer).await?;
        }
        let flags = self.wallet.commit_markers(hashes.iter().map(derive_marker).collect()).await?;
        for (hash, _) in hashes.into_iter().zip(flags).filter(|&(_, is_recorded)| is_recorded) {
            self.database.run_operation(move |connection| forget_revocation(connection, hash)).await?;
        }
        Ok(())
    }
}

/// Passes the wallet this copy's revocations, and applies those of other copies, until a file cannot be written.
pub async fn exchange_revocations(shop: Arc<Shop>) -> Result<Infallible, WalletError> {
    shop.first_sync.wait().await;
    loop {
        shop.revocation_commits.send_replace(());
        let mut hashes = shop.database.run_operation(list_token_hashes).await?;
        hashes.push(shop.main_token_hash);
        for hash in shop.select_revoked_tokens(hashes).await? {
            if !hash.is_equal(&shop.main_token_hash) {
                shop.database.run_operation(move |connection| delete_token(connection, hash)).await?;
            } else if shop.main_token_revocation.set(()).is_ok() {
                tracing::error!("the main token was replaced earlier; delete the file {TOKEN_FILE_NAME} and restart");
            }
        }
        tokio::select! {
            biased;
            result = shop.commit_revocations() => result?,
            _ = timeout(CHECK_INTERVAL, shop.revocation_signal.notified()) => {}
        }
    }
}
