//! Calls between the banks' consoles, through which a court order gathers its approvals.
//!
//! Each console publishes its own statements in an append-only feed, and reads the feeds of the other six. It downloads
//! an unknown order from any bank that has approved it. Nothing is pushed, so a reader sets its own rate.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{Digest, OrderId, Signature, hash_value};
use septet_ledger::{Order, TargetLabel};

use septet_link::Protocol;

/// A console answers [`ConsoleRequest::ReadFeed`] within this time even if it has no new statement.
pub const FEED_POLL_TIMEOUT: Duration = Duration::from_secs(10);
/// Maximum number of statements in a [`FeedPage`].
pub const MAX_FEED_PAGE_SIZE: usize = 1000;

/// The protocol of a console's link port. Only the other consoles may call it.
pub struct ConsoleProtocol;

impl Protocol for ConsoleProtocol {
    const NAME: &'static str = "console";
    const VERSION: u16 = 2;
    // Fits the largest document, and a list of 1,000,000 accounts.
    const MAX_MESSAGE_SIZE: usize = 40 << 20;
    const MAX_CALLS_IN_FLIGHT: usize = 16;
    type Request = ConsoleRequest;
    type Response = ConsoleResponse;
}

/// A request to a console.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub enum ConsoleRequest {
    /// Waits for statements after a cursor. An absent or unknown cursor selects the start of the feed.
    ReadFeed(Option<FeedCursor>),
    /// Asks for an order that the bank has approved.
    GetProposal(OrderId),
    /// Asks for the document of an order that the bank has approved.
    GetDocument(OrderId),
    /// Asks how many of the bank's workers run.
    CountWorkers,
}

/// A console's response.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub enum ConsoleResponse {
    /// Answers [`ConsoleRequest::ReadFeed`]; `None` after [`FEED_POLL_TIMEOUT`].
    Feed(Option<FeedPage>),
    /// Answers [`ConsoleRequest::GetProposal`], with the sorted target list.
    Proposal(Box<SignedProposal>, Vec<TargetLabel>),
    /// Answers [`ConsoleRequest::GetDocument`].
    Document(Vec<u8>),
    /// The bank has not approved the order.
    NotFound,
    /// The console cannot read its storage.
    Unavailable,
    /// Answers [`ConsoleRequest::CountWorkers`].
    Workers {
        /// Number of workers that are connected to the console.
        connected_count: u32,
        /// Number of configured workers.
        total_count: u32,
    },
}

/// The random identifier of a feed entry. A counter would be reused after a console is restored from a backup.
pub type FeedCursor = [u8; 16];

/// Consecutive statements of one bank.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub struct FeedPage {
    /// At most [`MAX_FEED_PAGE_SIZE`] statements.
    pub statements: Vec<Statement>,
    /// The cursor of the last statement.
    pub cursor: FeedCursor,
}

/// What a bank says of an order.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Statement {
    /// The order.
    pub order_id: OrderId,
    /// The bank's decision.
    pub kind: StatementKind,
}

/// The content of a [`Statement`].
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum StatementKind {
    /// The bank's signature under its approval key. The proposer's approval announces the order.
    Approval(Signature),
    /// The bank's reason for not approving.
    Rejection(String),
    /// The proposer's reason for retracting the order.
    Withdrawal(String),
}

/// What reviewers see of an order beyond the content that the ledger records.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct IntakeDetails {
    /// The provision under which the court acts.
    pub legal_basis: String,
    /// When the order was served on the proposer, in Unix milliseconds.
    pub served_ms: u64,
    /// When the court expects the order to be executed, in Unix milliseconds.
    pub deadline_ms: u64,
    /// The file name of the document.
    pub document_name: String,
    /// Number of invalid rows of the court's list that the proposer left out.
    pub excluded_row_count: u32,
}

impl IntakeDetails {
    /// Returns the value of [`Order::details_hash`], through which the order's id and approvals cover these details.
    pub fn compute_hash(&self) -> Digest {
        hash_value("septet/order-details/v1", self)
    }
}

/// An order with its details.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    /// What the banks approve.
    pub order: Order,
    /// The preimage of the order's `details_hash`.
    pub details: IntakeDetails,
}

impl Proposal {
    /// Returns the digest that the proposer signs.
    pub fn compute_digest(&self) -> Digest {
        hash_value("septet/order-proposal/v1", self)
    }
}

/// A proposal that another bank can relay but not change.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SignedProposal {
    /// The proposal.
    pub proposal: Proposal,
    /// The signature of the proposer's console key.
    pub signature: Signature,
}
