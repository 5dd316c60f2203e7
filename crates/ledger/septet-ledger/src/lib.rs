//! Operations, execution rules and commit certificates. This crate does no I/O.

mod account_operation;
mod audit_anchor;
pub mod batch;
mod beneficiary;
mod certificate;
mod checkpoint;
mod committee;
mod court_keys;
mod currency;
mod descriptor;
mod disclosure;
pub mod execution;
mod genesis;
mod height;
mod hold;
mod key_replacement;
pub mod merkle_log;
pub mod merkle_range;
mod month;
mod network;
mod operation;
mod order;
mod payment;
mod person;
mod proven_operation;
mod quorum;
mod reference;
mod rejection;
mod resolution;
mod revocation;
mod rule_version;
mod service_directory;
mod snapshot;
mod tracing;
pub mod view;
mod withdrawal_claim;

pub use account_operation::{
    AccountBody, AccountKind, STATE_CIPHERTEXT_SIZE, StateCiphertext, SweepBody, TransitionHeader,
};
pub use audit_anchor::AuditAnchor;
pub use beneficiary::{Beneficiary, BeneficiaryError};
pub use certificate::{CertificateError, CommitCertificate, LedgerEntry, Sequence};
pub use checkpoint::{Anchor, CertifiedCheckpoint, Checkpoint};
pub use committee::{
    BlockPosition, CertifiedRestart, ChainLink, Committee, CommitteeChain, CommitteeChange, CommitteeEpoch,
    CommitteeSource, CurrentCommittee, Endpoints, Member, MemberReplacement, NewKeys, Restart, WithChanges,
};
pub use court_keys::CourtKeys;
pub use currency::{AmountError, Currency};
pub use descriptor::{BankDescriptor, KeyId};
pub use disclosure::{DisclosureTarget, TargetLabel};
pub use genesis::{CircuitParameters, Genesis, GenesisContent, GenesisError, PlannedCeremony, Role, TestNetwork};
pub use height::Height;
pub use hold::{
    HoldId, HoldRow, InquiryId, LiftRow, MAX_HOLD_ROWS, OrderEffect, RowOutcome, RowRefusal, SeizureRow,
    compute_case_hash,
};
pub use month::{compute_month, compute_month_start_ms, format_month};
pub use network::NetworkFile;
pub use operation::{BankAction, Deposit, Operation, Registration, SignedAction};
pub use order::{
    AccountEffect, CaseReference, Disclosure, MAX_CASE_TEXT_BYTES, MAX_DISCLOSURE_TARGETS, MAX_FREEZE_ACCOUNTS,
    MIN_RECIPIENT_BANKS, Order, OrderAction, OrderError, OrderKind, Recipients,
};
pub use payment::{NOTE_CIPHERTEXT_SIZE, NoteCiphertext, NoteTag, OutputNote, Payment, PaymentBody, Withdrawal};
pub use person::{Person, SaltedPerson};
pub use proven_operation::{CircuitKind, ProofContext, ProvenBody, ProvenOperation};
pub use quorum::{Approvable, Approved, BankSignatures, QuorumError};
pub use reference::PaymentReference;
pub use rejection::Rejection;
pub use resolution::{Resolution, ResolutionAction};
pub use revocation::compute_revocation_id;
pub use rule_version::{OutdatedRulesError, RuleActivation, RuleSchedule, RuleVersion};
pub use service_directory::{
    BankEntry, DirectoryEntry, DirectoryError, DirectoryProof, GatewayId, HOSTS_PER_MAILBOX, HostEntry, KEY_PERIOD_MS,
    KeySchedule, KeyTree, RelayEntry, ScheduledKey, ServiceDirectory, VerifiedDirectory,
};
pub use snapshot::{CertifiedSnapshot, SnapshotId};
pub use tracing::{MAX_BALANCE_ACCOUNTS, MAX_STATEMENT_ACCOUNTS, StatementScope, derive_month_id};
pub use withdrawal_claim::{ReturnClaim, WithdrawalClaim};

/// A court order with the approvals that commit it.
pub type ApprovedOrder = Approved<Order>;
/// A resolution with the approvals that commit it.
pub type ApprovedResolution = Approved<Resolution>;
