//! The reasons for which execution rejects an operation.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// Why an operation got no sequence number. The snake-case variant names are stable error codes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, thiserror::Error)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Rejection {
    #[error("the operation is for another ledger")]
    WrongLedger,
    #[error("the banks have not finished generating the escrow key")]
    KeyNotReady,
    #[error("the ledger has no parameters for circuit_version")]
    UnknownCircuit,
    #[error("the ledger has no anchor with this time and root")]
    UnknownAnchor,
    #[error("the anchor has expired")]
    ExpiredAnchor,
    #[error("a freeze has replaced freeze_root")]
    StaleFreezeRoot,
    #[error("two nullifiers of the payment are equal")]
    DuplicateNullifier,
    #[error("another payment has spent one of the nullifiers")]
    SpentNullifier,
    #[error("the bank's signature is invalid")]
    InvalidSignature,
    #[error("fewer than five banks' approvals are valid")]
    InsufficientApprovals,
    #[error("the approval period has ended")]
    ExpiredApprovals,
    #[error("the account is already registered")]
    AlreadyRegistered,
    #[error("the proof for the encrypted identity record is invalid")]
    InvalidIdentity,
    #[error("the account is not registered")]
    UnknownAccount,
    #[error("the deposit exceeds the bank's issuance limit")]
    IssuanceLimitExceeded,
    #[error("the order is malformed")]
    InvalidOrder,
    #[error("freeze_order_id is not an active freeze")]
    UnknownFreeze,
    #[error("the freeze list has no capacity for these accounts")]
    FreezeListFull,
    #[error("the key epoch takes no further dealing from this bank")]
    UnexpectedDealing,
    #[error("the dealing is invalid")]
    InvalidDealing,
    #[error("the evidence does not show a bad share")]
    InvalidEvidence,
    #[error("the resolution cannot be applied to the current state")]
    InvalidResolution,
    #[error("the note tree is full")]
    NoteTreeFull,
    #[error("no ceremony is open, or the bank has posted its limit of ceremony bytes")]
    CeremonyClosed,
    #[error("the bank submitted invalid evidence less than a minute ago")]
    BlameSuspended,
    #[error("the amount of the deposit is zero")]
    ZeroDeposit,
    #[error("rule_version is not the one that follows the ledger's current version")]
    WrongRuleVersion,
    #[error("the operation needs a rule version that the banks have not activated")]
    InactiveRule,
    #[error("the proposer has revoked the order")]
    RevokedOrder,
    #[error("the order is committed or queued, and can no longer be revoked")]
    CommittedOrder,
    #[error("court_key is not registered for the order's court")]
    UnknownCourtKey,
    #[error("the bank has made another deposit with this deposit_id")]
    RepeatedDepositId,
    #[error("the replacement changes nothing, or its name or addresses are empty, too long or not printable")]
    InvalidMember,
    #[error("a new key has not signed the replacement")]
    InvalidPossession,
    #[error("a later resolution has changed this bank; propose the replacement again")]
    StaleMember,
    #[error("a new key is, or once was, in use by a bank or a court")]
    KeyInUse,
    #[error("the same block has replaced another member; submit the resolution again")]
    EpochEnded,
    #[error("five banks have retired circuit_version")]
    RetiredCircuit,
    #[error("circuit_version is the only accepted circuit of its kind, and wallets need it to pay")]
    LastCircuit,
    #[error("circuit_version is not the one that follows the ledger's newest ceremony")]
    WrongCircuitVersion,
    #[error("no ceremony is open for this circuit_version and the circuit of its verifying key")]
    NoSuchCeremony,
    #[error("the evidence has too many shares, or the accused bank's current custodian key has not signed it")]
    InadmissibleEvidence,
    #[error("another bank's new key has no share yet; submit the resolution again when the resharing is complete")]
    ResharingOpen,
    #[error("the result key or court key is not the canonical encoding of an X25519 point of prime order")]
    NonCanonicalKey,
    #[error("a new key was generated for another bank, or by version 0.2.0 or earlier; generate and propose a new one")]
    ForeignKey,
    #[error("the directory's version is not the one that follows the ledger's; propose the directory again")]
    WrongDirectoryVersion,
    #[error("the same block has verified another dealing of a monthly key; submit the dealing again")]
    DeferredDealing,
    #[error("the key of circuit_version verifies another kind of operation")]
    WrongCircuitKind,
    #[error("the banks had no monthly key at the anchor's time")]
    NoMonthKey,
    #[error("month is not the anchor's month")]
    WrongMonth,
    #[error("the burn exceeds the amount that courts have seized from the account")]
    ExcessBurn,
    #[error("too many routine holds wait for the end of the hold interval; submit the order again then")]
    HoldQueueFull,
    #[error("the order names a hold whose own order is still queued; submit it again when that is committed")]
    QueuedHold,
    #[error("the ledger lacks the seizure's balance inquiry, which a restart can have lost; enter the seizure again")]
    UnknownInquiry,
}

impl Rejection {
    /// Returns whether the block records the rejected operation as evidence against its signer.
    pub fn is_recorded(self) -> bool {
        matches!(self, Self::InvalidDealing | Self::InvalidEvidence)
    }
}
