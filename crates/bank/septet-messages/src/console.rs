//! Calls between the banks' consoles, through which a court order gathers its approvals.
//!
//! Each console publishes its own statements in an append-only feed, and reads the feeds of the other six. While it
//! cannot reach a bank, it reads that bank's statements and orders from the other consoles. Nothing is pushed, so a
//! reader sets its own rate.

use std::{io, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{BankId, Digest, LedgerId, OrderId, PublicKey, Signature, SigningKey, hash_value};
use septet_escrow::SealedRecord;
use septet_ledger::{Order, OrderKind, SaltedPerson, TargetLabel};
use septet_link::{Priority, Protocol};

use crate::person::SignedAnswer;

/// A console answers [`ConsoleRequest::ReadFeed`] within this time even if it has no new statement.
pub const FEED_POLL_TIMEOUT: Duration = Duration::from_secs(10);
/// Maximum number of statements in a [`FeedPage`].
pub const MAX_FEED_PAGE_SIZE: usize = 1000;

/// The protocol of a console's link port. Only the other consoles may call it.
pub struct ConsoleProtocol;

impl Protocol for ConsoleProtocol {
    const NAME: &'static str = "console";
    // Fits the largest document, and a list of 1,000,000 accounts.
    const MAX_MESSAGE_SIZE: usize = 40 << 20;
    // A feed and four downloads for each of the seven authors.
    const MAX_CALLS_IN_FLIGHT: usize = 48;
    type Request = ConsoleRequest;
    type Response = ConsoleResponse;

    /// A large document must not delay the approvals of other orders.
    fn get_priority(request: &ConsoleRequest) -> Priority {
        match request {
            ConsoleRequest::GetProposal(_)
            | ConsoleRequest::GetDocument(_)
            | ConsoleRequest::FindPerson(_)
            | ConsoleRequest::FindPersonForCourt(_) => Priority::Normal,
            _ => Priority::Urgent,
        }
    }
}

/// A request to a console.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub enum ConsoleRequest {
    /// Waits for statements of one bank.
    ReadFeed {
        /// The called bank, or a bank whose statements it has received.
        author: BankId,
        /// The cursor of the previous page from this console. An absent or unknown one selects the start of the feed.
        cursor: Option<FeedCursor>,
    },
    /// Asks for a published order.
    GetProposal(OrderId),
    /// Asks for the document of a published order.
    GetDocument(OrderId),
    /// Asks how many of the bank's workers run.
    CountWorkers,
    /// Asks for the cursor of the called bank's newest own statement.
    GetFeedEnd,
    /// Asks for the cursor of the newest statement that the called bank has received of this other bank.
    GetRelayedFeedEnd(BankId),
    /// Asks for the accounts of the person of a committed order. Only its recipient banks may.
    FindPerson(OrderId),
    /// Asks for the same answer, encrypted to the order's court key. Any bank may.
    FindPersonForCourt(OrderId),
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
    /// The bank has no verified copy of the order, or has not published its draft. A search for a person also gets
    /// this response if the order is not committed, or if the caller is not entitled to the answer.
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
    /// Answers [`ConsoleRequest::GetFeedEnd`] and [`ConsoleRequest::GetRelayedFeedEnd`]; `None` if the feed is empty.
    FeedEnd(Option<FeedCursor>),
    /// Answers [`ConsoleRequest::FindPerson`].
    Person(Box<SignedAnswer>),
    /// Answers [`ConsoleRequest::FindPersonForCourt`].
    SealedPerson(SealedRecord),
}

/// The random identifier of a feed entry. A counter would be reused after a console is restored from a backup.
pub type FeedCursor = [u8; 16];

/// Consecutive statements of one bank.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub struct FeedPage {
    /// At most [`MAX_FEED_PAGE_SIZE`] statements.
    pub statements: Vec<SignedStatement>,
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

/// A statement that another bank can relay but not forge.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SignedStatement {
    /// The statement.
    pub statement: Statement,
    /// The signature of the author's console key. An approval has none, because it is a signature itself.
    signature: Option<Signature>,
}

impl SignedStatement {
    fn compute_digest(ledger_id: &LedgerId, statement: &Statement) -> Digest {
        hash_value("septet/order-statement/v1", &(ledger_id, statement))
    }

    /// Signs `statement` with its author's `console_key`, unless it is an approval.
    pub fn sign(ledger_id: &LedgerId, statement: Statement, console_key: &SigningKey) -> Self {
        let signature = match statement.kind {
            StatementKind::Approval(_) => None,
            StatementKind::Rejection(_) | StatementKind::Withdrawal(_) => {
                Some(console_key.sign(&Self::compute_digest(ledger_id, &statement)))
            }
        };
        Self { statement, signature }
    }

    /// Returns whether `console_key` has signed this rejection or withdrawal.
    #[must_use]
    pub fn verify_signature(&self, ledger_id: &LedgerId, console_key: &PublicKey) -> bool {
        let digest = Self::compute_digest(ledger_id, &self.statement);
        self.signature.is_some_and(|signature| console_key.verify(&digest, &signature))
    }
}

/// What reviewers see of an order beyond the content that the ledger records.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct IntakeDetails {
    /// The order whose instruction this one deliberately executes again.
    pub repeats: Option<OrderId>,
    /// The provision under which the court acts.
    pub legal_basis: String,
    /// When the order was served on the proposer, in Unix milliseconds.
    pub served_ms: u64,
    /// When the court expects the order to be executed, in Unix milliseconds.
    pub deadline_ms: u64,
    /// The file name of the document.
    pub document_name: String,
    /// What the proposer's maker has confirmed about the court's list.
    pub list_report: ListReport,
}

/// Precedes the id of a repeated order. Other details start with the length of `legal_basis`, as in the stored proposals of
/// release 0.4.0, whose hashes and signatures must remain valid.
const REPETITION_MARKER: u32 = u32::MAX;

impl BorshSerialize for IntakeDetails {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { repeats, legal_basis, served_ms, deadline_ms, document_name, list_report } = self;
        repeats.iter().try_for_each(|order_id| (REPETITION_MARKER, order_id).serialize(writer))?;
        (legal_basis, served_ms, deadline_ms, document_name, list_report).serialize(writer)
    }
}

impl BorshDeserialize for IntakeDetails {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let prefix = <[u8; 4]>::deserialize_reader(reader)?;
        let (repeats, unused_prefix) = match u32::from_le_bytes(prefix) {
            REPETITION_MARKER => (Some(OrderId::deserialize_reader(reader)?), &[][..]),
            _ => (None, &prefix[..]),
        };
        let (legal_basis, served_ms, deadline_ms, document_name, list_report) =
            BorshDeserialize::deserialize_reader(&mut io::Read::chain(unused_prefix, reader))?;
        Ok(Self { repeats, legal_basis, served_ms, deadline_ms, document_name, list_report })
    }
}

/// The parts of a court's list that an order does not express.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ListReport {
    /// Number of invalid rows that the proposer left out. It is less than `u32::MAX`.
    pub excluded_row_count: u32,
    /// The ambiguities that the proposer has accepted, as text for reviewers.
    pub ambiguities: Vec<String>,
}

/// Precedes a report with ambiguities. Any other is only its count, as in the stored proposals of release 0.3.0, whose
/// hashes and signatures must remain valid.
const AMBIGUITIES_MARKER: u32 = u32::MAX;

impl BorshSerialize for ListReport {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        if self.ambiguities.is_empty() {
            return self.excluded_row_count.serialize(writer);
        }
        (AMBIGUITIES_MARKER, self.excluded_row_count, &self.ambiguities).serialize(writer)
    }
}

impl BorshDeserialize for ListReport {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let excluded_row_count = u32::deserialize_reader(reader)?;
        if excluded_row_count != AMBIGUITIES_MARKER {
            return Ok(Self { excluded_row_count, ambiguities: Vec::new() });
        }
        let (excluded_row_count, ambiguities): (_, Vec<_>) = BorshDeserialize::deserialize_reader(reader)?;
        if ambiguities.is_empty() {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "ambiguities is empty after its marker"));
        }
        Ok(Self { excluded_row_count, ambiguities })
    }
}

impl IntakeDetails {
    /// Returns the value of [`Order::details_hash`], through which the order's id and approvals cover these details.
    pub fn compute_hash(&self) -> Digest {
        hash_value("septet/order-details/v1", self)
    }
}

/// An order with its details.
#[derive(Clone, Debug)]
pub struct Proposal {
    /// What the banks approve.
    pub order: Order,
    /// The preimage of the order's `details_hash`.
    pub details: IntakeDetails,
    /// The opening of the order's commitment, exactly if its kind is [`OrderKind::FindPerson`].
    pub person: Option<SaltedPerson>,
}

// The order's kind implies whether `person` follows, so the signatures of stored proposals remain valid.
impl BorshSerialize for Proposal {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (&self.order, &self.details).serialize(writer)?;
        self.person.iter().try_for_each(|person| person.serialize(writer))
    }
}

impl BorshDeserialize for Proposal {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (order, details): (Order, _) = BorshDeserialize::deserialize_reader(reader)?;
        let person = (order.get_kind() == OrderKind::FindPerson).then(|| SaltedPerson::deserialize_reader(reader));
        Ok(Self { order, details, person: person.transpose()? })
    }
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

#[cfg(test)]
mod tests {
    use septet_crypto::{decode, encode};

    use super::*;

    #[test]
    fn keeps_the_encoding_of_details_that_repeat_no_order() {
        let bytes = encode(&("Act", 1_u64, 2_u64, "order.pdf", 0_u32));
        let mut details = decode::<IntakeDetails>(&bytes).unwrap();
        assert_eq!((details.repeats, encode(&details)), (None, bytes));
        details.repeats = Some(OrderId(Digest([7; 32])));
        assert_eq!(decode::<IntakeDetails>(&encode(&details)).unwrap(), details);
    }

    #[test]
    fn encodes_each_list_report_in_one_way() {
        let mut report = ListReport { excluded_row_count: 3, ambiguities: Vec::new() };
        assert_eq!(encode(&report), encode(&3_u32));
        assert_eq!(decode::<ListReport>(&encode(&3_u32)).unwrap(), report);
        assert!(decode::<ListReport>(&encode(&(AMBIGUITIES_MARKER, 3_u32, &report.ambiguities))).is_err());
        report.ambiguities.push("row 1".into());
        assert_eq!(decode::<ListReport>(&encode(&report)).unwrap(), report);
    }
}
