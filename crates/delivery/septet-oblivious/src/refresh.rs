//! How a client learns the newest directory from a bank.

use septet_api::{ApiClient, ClientError, WalletQuery, fetch_committees};
use septet_ledger::{
    CommitteeChain, DirectoryProof,
    view::{GetDirectory, GetStatus},
};

use crate::{Destination, ObliviousClient};

/// A way to ask one bank.
pub trait QuerySender: Sync {
    /// Returns the bank's unverified answer to `query`.
    fn send_query<Q: WalletQuery>(&self, query: Q) -> impl Future<Output = Result<Q::Output, ClientError>> + Send;
}

impl QuerySender for ApiClient {
    async fn send_query<Q: WalletQuery>(&self, query: Q) -> Result<Q::Output, ClientError> {
        ApiClient::send_query(self, &query).await
    }
}

impl QuerySender for (&ObliviousClient, &Destination) {
    async fn send_query<Q: WalletQuery>(&self, query: Q) -> Result<Q::Output, ClientError> {
        self.0.send_query(self.1, &query).await
    }
}

/// Returns `committees` with the later changes that `bank` knows, and its unverified resolution for the directory.
pub async fn fetch_directory(
    committees: CommitteeChain,
    bank: &impl QuerySender,
) -> Result<(CommitteeChain, Option<DirectoryProof>), ClientError> {
    let (status, resolution) = tokio::try_join!(bank.send_query(GetStatus), bank.send_query(GetDirectory))?;
    let committees = fetch_committees(committees, &status.certified_checkpoint, |query| bank.send_query(query)).await?;
    Ok((committees, resolution.map(|resolution| DirectoryProof::Resolution(resolution.into()))))
}

impl ObliviousClient {
    /// Adopts the directory of `worker` if it is newer. No relay can withhold it without causing an error.
    pub async fn refresh_directory(&self, worker: &Destination) -> Result<(), ClientError> {
        let (committees, proof) =
            fetch_directory(self.get_discovery().get_committees().clone(), &(self, worker)).await?;
        let result = self.update_discovery(|discovery| discovery.add_bank_answer(&committees, proof));
        result.map_err(|error| ClientError::InvalidResponse(error.to_string()))
    }
}
