//! Queries of the certified ledger, and their results.
//!
//! Each query is a struct that implements [`TypedQuery`]. Processes exchange them as [`Query`] and [`QueryResult`].
//! A bank answers as of its newest certified checkpoint, never from a block that is only executed.

mod actions;
mod bank;
mod books;
mod history;
mod holds;
mod month_keys;
mod payment_keys;
mod tracing;
mod wallet;

pub use crate::execution::{
    ActiveFreeze, BadDealer, Blame, CeremonyOpening, CircuitHistory, CompletedEpoch, Issuance, KeyState, MonthKeys,
    MonthSchedule, OpenEpoch, OrderSummary, PaymentProbe, PublicParameters,
};
pub use actions::*;
pub use bank::*;
pub use books::*;
pub use history::*;
pub use holds::*;
pub use month_keys::*;
pub use payment_keys::*;
pub use tracing::*;
pub use wallet::*;

use crate::{ChainLink, Checkpoint, CourtKeys, LedgerEntry, Operation, RuleSchedule, Sequence};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{BANK_COUNT, Digest, EscrowPoint, FieldElement, FreezeChange, FreezeExcerpt, FreezeUpdate};

/// Most items that one query names or one result lists.
pub const MAX_QUERY_ITEMS: usize = 16_384;
/// A result that lists operations or blocks ends with the one that brings their encoded size to this many bytes.
pub const RESULT_SIZE_TARGET: usize = 4 << 20;

/// The reason why a bank gives no result.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum QueryError {
    /// The answer needs a newer certified checkpoint than this bank has. A retry may succeed.
    #[error("the bank has no certified checkpoint that covers the query")]
    NotCertified,
    /// No bank will ever answer the query.
    #[error("invalid query: {0}")]
    Invalid(String),
    /// The bank cannot read its store.
    #[error("the bank's storage has failed")]
    StorageFailure,
    /// The result is that of another kind of query.
    #[error("the result does not match the query")]
    UnexpectedResult,
    /// The answer needs history that this bank cannot read at present. Another bank can answer.
    #[error("the bank cannot read this part of the history at present")]
    HistoryUnavailable,
    /// The answer needs entries that an installed snapshot has skipped. Another bank can answer.
    #[error(
        "the validator is recovering its history from the other banks, and still lacks the entries {first_sequence} to {last_sequence}"
    )]
    HistoryIncomplete {
        /// The oldest missing entry, which is restored next.
        first_sequence: Sequence,
        /// The newest missing entry.
        last_sequence: Sequence,
    },
    /// A query that reads the history from its start has failed at a bank that has archived a part of it.
    #[error(
        "the validator cannot read this part of the history at present: its archive, which has the first {entry_count} entries and the blocks 1 to {last_height}, is unavailable, or damaged history awaits repair; its log has the cause"
    )]
    ArchiveUnavailable {
        /// The number of archived entries.
        entry_count: u64,
        /// The last archived block.
        last_height: crate::Height,
    },
}

/// A query with the type of its result.
pub trait TypedQuery: Into<Query> {
    /// The result.
    type Output;

    /// Wraps `output` for transport.
    fn wrap_output(output: Self::Output) -> QueryResult;

    /// Unwraps the output, or fails with [`QueryError::UnexpectedResult`].
    fn extract_output(result: QueryResult) -> Result<Self::Output, QueryError>;
}

macro_rules! define_queries {
    ($($name:ident -> $output:ty,)*) => {
        /// Any query.
        #[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
        pub enum Query {
            $($name($name),)*
        }

        /// The result of the [`Query`] with the same name.
        #[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
        pub enum QueryResult {
            $($name(Box<$output>),)*
        }

        $(impl From<$name> for Query {
            fn from(query: $name) -> Self {
                Self::$name(query)
            }
        }

        impl TypedQuery for $name {
            type Output = $output;

            fn wrap_output(output: $output) -> QueryResult {
                QueryResult::$name(Box::new(output))
            }

            fn extract_output(result: QueryResult) -> Result<$output, QueryError> {
                if let QueryResult::$name(output) = result { Ok(*output) } else { Err(QueryError::UnexpectedResult) }
            }
        })*
    };
}

define_queries! {
    GetStatus -> LedgerStatus,
    GetTile -> Vec<FieldElement>,
    GetBucket -> Bucket,
    GetBucketKeys -> BucketKeys,
    GetPaymentKeys -> Vec<(u64, PaymentKey)>,
    GetNotePosition -> Option<u64>,
    GetFreezeUpdate -> FreezeUpdate,
    GetFreezeExcerpt -> FreezeExcerpt,
    FindPayment -> NullifierStatus,
    GetWalletOperation -> Option<CommittedOperation>,
    CheckPayments -> Vec<PaymentCheck>,
    FindOperations -> Vec<OperationStatus>,
    GetOrder -> Option<CommittedOrder>,
    GetKeyState -> CertifiedKeyState,
    ResolveReferences -> Vec<Result<EscrowPoint, ReferenceError>>,
    FindAccounts -> Vec<AccountStatus>,
    ListOrders -> Vec<OrderSummary>,
    ListFreezes -> Vec<ActiveFreeze>,
    ListResolutions -> Vec<Sequence>,
    ListBlames -> Vec<Blame>,
    ListBankActions -> BankActionPage,
    GetIssuance -> [Issuance; BANK_COUNT],
    GetRules -> RuleSchedule,
    GetCourtKeys -> CourtKeys,
    GetCircuitHistory -> CircuitHistory,
    ListCeremonyEntries -> CeremonyPage,
    GetEntries -> ProvenEntries,
    ListEntries -> Vec<(LedgerEntry, Operation)>,
    HashEntries -> Digest,
    ListCheckpoints -> Vec<Checkpoint>,
    GetBlocks -> BlockChunk,
    GetSnapshotStatus -> SnapshotStatus,
    GetSnapshotPart -> Vec<u8>,
    GetCommitteeChanges -> Vec<ChainLink>,
    FindRegistrations -> Vec<Option<(Sequence, EscrowPoint)>>,
    GetDirectory -> Option<CommittedOperation>,
    GetMonthKeys -> CertifiedMonthKeys,
    GetMonthSchedule -> CertifiedMonthSchedule,
    GetFirstNotePosition -> u64,
    FindOpenings -> Vec<Option<Sequence>>,
    FindTags -> Vec<Option<Sequence>>,
    FindLeafOrigins -> Vec<LeafOrigin>,
    CountEntriesBefore -> u64,
    ListBookEntries -> BookPage,
    FindHolds -> HoldStatus,
    GetHoldTotals -> HoldTotals,
    GetInquiryId -> Option<crate::InquiryId>,
    GetOrderOutcomes -> Option<CommittedOutcomes>,
    ListFreezeChanges -> Option<Vec<FreezeChange>>,
    GetNoteOperations -> Vec<PositionedOperation>,
    ListQueuedOrders -> Vec<septet_crypto::OrderId>,
}

impl Query {
    /// Returns whether another bank's validator may ask.
    pub fn is_for_state_transfer(&self) -> bool {
        matches!(
            self,
            Self::GetBlocks(_)
                | Self::GetEntries(_)
                | Self::ListBankActions(_)
                | Self::CountEntriesBefore(_)
                | Self::GetFirstNotePosition(_)
                | Self::FindLeafOrigins(_)
                | Self::GetBucket(_)
                | Self::GetSnapshotStatus(_)
                | Self::GetSnapshotPart(_)
                | Self::GetCommitteeChanges(_)
        )
    }

    /// Returns whether anyone may ask: the cost is small and bounded, and the result tells nothing of any order
    /// beyond the public freeze list.
    pub fn is_public(&self) -> bool {
        matches!(
            self,
            Self::GetStatus(_)
                | Self::GetTile(_)
                | Self::GetBucket(_)
                | Self::GetBucketKeys(_)
                | Self::GetPaymentKeys(_)
                | Self::GetNoteOperations(_)
                | Self::GetNotePosition(_)
                | Self::GetFreezeUpdate(_)
                | Self::ListFreezeChanges(_)
                | Self::GetFreezeExcerpt(_)
                | Self::FindPayment(_)
                | Self::GetWalletOperation(_)
                | Self::GetDirectory(_)
                | Self::GetCommitteeChanges(_)
        )
    }
}

/// The reason why a bank's answer is false.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AnswerError {
    /// The checkpoint or an inclusion path is invalid.
    #[error(transparent)]
    Certificate(#[from] crate::CertificateError),
    /// The named part of the answer is not what the checkpoint commits to.
    #[error("the certified checkpoint does not commit to the answer's {0}")]
    NotCommitted(&'static str),
}
