//! The requests about holds and signed batches.

use reqwest::Method;
use septet_crypto::OrderId;

use super::{ConsoleClient, fetch_json};
use crate::{Result, model::*};

impl ConsoleClient {
    /// Checks a court's signed batch, and stores it as one draft.
    pub async fn propose_batch(&self, request: &BatchRequest) -> Result<OrderRecord> {
        self.post_json("batches", request).await
    }

    /// Lists the rows of a hold, lift or seizure order with their outcomes.
    pub async fn list_outcomes(&self, order_id: OrderId, query: &PageQuery) -> Result<Page<RowResult>> {
        self.get_json(&format!("orders/{order_id}/outcomes"), query).await
    }

    /// Lists active holds with what they have caught.
    pub async fn list_holds(&self, filter: HoldFilter, query: &PageQuery) -> Result<Page<HoldState>> {
        fetch_json(self.build_request(Method::GET, "holds").query(&filter).query(query)).await
    }
}
