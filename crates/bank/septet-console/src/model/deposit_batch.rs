//! Many deposits in one request.

use serde::{Deserialize, Serialize};

use super::{DepositRecord, DepositRequest};

/// Most deposits in one batch.
pub const MAX_BATCH_DEPOSITS: usize = 10_000;

/// Deposits that are checked, authorized and stored together.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DepositBatch {
    /// 1 to 10,000 deposits. One that was made before, alone or in any batch, is not credited again.
    pub deposits: Vec<DepositRequest>,
}

/// A batch whose deposits are all committed.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct DepositBatchRecord {
    /// One record for each deposit, in the order of the request.
    pub deposits: Vec<DepositRecord>,
}
