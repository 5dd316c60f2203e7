//! The queries of a bank's own workers, custodian and console.

use super::{AnswerError, KeyState, LedgerStatus, PaymentProbe};
use crate::{
    ApprovedOrder, CertificateError, CommitCertificate, CommitteeSource, Operation, PaymentReference, Rejection,
    Sequence,
    execution::{combine_key_hashes, require},
};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{AccountId, Digest, OrderId};
use std::io;

/// Asks what execution would do with each payment on its own.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CheckPayments(pub Vec<PaymentProbe>);

/// The state of a payment at the certified checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum PaymentCheck {
    /// Execution would accept it.
    Admissible,
    /// This very payment is in the ledger.
    Committed(Box<CommitCertificate>),
    /// Execution would reject it.
    Rejected(Rejection),
    /// One entry has all of its keys, and so may be this very payment. This bank cannot read that entry at present.
    Unknown,
    /// This entry, which is another operation, has spent the id nullifier.
    RepeatedId(Sequence),
}

/// Asks for bank actions, orders or resolutions by their [ids](Operation::compute_id).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FindOperations(pub Vec<Digest>);

/// The state of an operation other than a payment.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum OperationStatus {
    /// It was rejected or has not been executed.
    Absent,
    /// It is an order that waits for the end of the freeze interval.
    Queued,
    /// It is in the ledger. The certificate covers the committed copy, whose signatures may differ from the caller's.
    Committed(Box<CommitCertificate>),
}

/// Asks for a committed order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GetOrder(pub OrderId);

/// An order with the proof that it is committed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CommittedOrder {
    /// The order and the approvals with which it was committed.
    pub order: ApprovedOrder,
    /// Its certificate. The sequence number is a freeze's cutoff.
    pub certificate: CommitCertificate,
}

impl CommittedOrder {
    /// Checks that the ledger of `committees` committed the order.
    pub fn verify(&self, committees: &impl CommitteeSource) -> Result<(), CertificateError> {
        self.certificate.verify(committees, &Operation::Order(self.order.clone()).compute_hash())
    }
}

/// Asks for the state of key generation and resharing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GetKeyState;

/// The key state with the proof that five banks agree on it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CertifiedKeyState {
    /// The key epochs.
    pub key_state: KeyState,
    /// The parameters that commit to `key_state`.
    pub status: LedgerStatus,
    /// The result of [`MonthKeys::compute_hash`](super::MonthKeys::compute_hash), to which they also commit.
    pub month_keys_hash: Option<Digest>,
}

/// The encoding has `month_keys_hash` exactly if `key_state_hash` is not the hash of `key_state` alone. Evidence from
/// before the first monthly key therefore keeps its bytes.
impl BorshSerialize for CertifiedKeyState {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (&self.key_state, &self.status).serialize(writer)?;
        self.month_keys_hash.iter().try_for_each(|hash| hash.serialize(writer))
    }
}

impl BorshDeserialize for CertifiedKeyState {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (key_state, status) = BorshDeserialize::deserialize_reader(reader)?;
        let mut certified = Self { key_state, status, month_keys_hash: None };
        if certified.verify_hash().is_err() {
            certified.month_keys_hash = Digest::deserialize_reader(reader).ok();
            certified.verify_hash().map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?;
        }
        Ok(certified)
    }
}

impl CertifiedKeyState {
    /// Checks that five banks of `committees` certified the key state and the parameters.
    pub fn verify(&self, committees: &impl CommitteeSource) -> Result<(), AnswerError> {
        self.verify_hash()?;
        self.status.verify(committees)
    }

    fn verify_hash(&self) -> Result<(), AnswerError> {
        let hash = combine_key_hashes(self.key_state.compute_hash(), self.month_keys_hash);
        require(hash == self.status.parameters.key_state_hash, AnswerError::NotCommitted("key state"))
    }
}

/// Asks for the ephemeral key `R` of each payment.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ResolveReferences(pub Vec<PaymentReference>);

/// The reason why a reference names no payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum ReferenceError {
    #[error("the ledger has no entry with this number")]
    UnknownSequence,
    #[error("the entry with this number is not a payment")]
    NotPayment,
    #[error("the checksum does not match the payment with this number")]
    WrongChecksum,
}

/// Asks whether each account is registered, and for its freezes. It reads no history.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FindAccounts(pub Vec<AccountId>);

/// What the ledger knows of an account.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccountStatus {
    /// Whether the account can pay and take deposits.
    pub is_registered: bool,
    /// The active freezes that cover the account.
    pub freeze_order_ids: Vec<OrderId>,
}

/// Asks for the entry that registered each account, and the ephemeral key `R` of its identity record.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FindRegistrations(pub Vec<AccountId>);

/// Asks for the committed orders in ledger order, up to [`MAX_QUERY_ITEMS`](super::MAX_QUERY_ITEMS) at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ListOrders {
    /// Number of orders to skip.
    pub first_index: u64,
}

/// Asks for the orders that the ledger has queued, and not sequenced yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ListQueuedOrders;

/// Asks for the active freezes in ledger order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ListFreezes;

/// Asks for the entry of every resolution, in ledger order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ListResolutions;

/// Asks for every bank that sent bad shares, in ledger order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ListBlames;

/// Asks for each bank's issuance limit and totals.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GetIssuance;

/// Asks for the rule version and its next change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GetRules;

/// Asks for the registered court keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GetCourtKeys;

/// Asks for the later ceremonies and the retired circuits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GetCircuitHistory;
