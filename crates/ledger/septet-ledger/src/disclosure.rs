//! The targets of reveal and identify orders, and the chunk digests that commit to them.

use crate::{BankAction, Disclosure, LedgerEntry, Operation, PaymentReference, Recipients, SignedAction};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{AccountId, DecodeError, EscrowPoint, hash_value};
use septet_escrow::{CHUNK_SIZE, ChunkTargets};
use serde::{Deserialize, Serialize};
use std::fmt;

/// The name by which an order's document identifies a target.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(untagged)]
pub enum TargetLabel {
    /// A payment, in a reveal order.
    Payment(PaymentReference),
    /// A registered account, in an identify order.
    Account(AccountId),
}

impl fmt::Display for TargetLabel {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Payment(reference) => reference.fmt(formatter),
            Self::Account(account_id) => account_id.fmt(formatter),
        }
    }
}

/// A label with the ciphertext that the ledger holds for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DisclosureTarget {
    /// The payment or account.
    pub label: TargetLabel,
    /// The `R` of the payment's escrow, or of the account's identity record.
    pub ephemeral_key: EscrowPoint,
}

impl DisclosureTarget {
    /// Returns the target that `operation` creates at `entry`, if it has an escrow or is a registration.
    pub fn from_operation(entry: &LedgerEntry, operation: &Operation) -> Option<Self> {
        match operation {
            Operation::Bank(SignedAction { bank, action: BankAction::Register(registration), .. }) => Some(Self {
                label: TargetLabel::Account(AccountId::derive(&registration.account_key, *bank)),
                ephemeral_key: registration.identity.ephemeral_key,
            }),
            _ => {
                let (escrow, _) = operation.to_proven_body()?.get_escrow()?;
                Some(Self { label: TargetLabel::Payment(entry.to_reference()), ephemeral_key: escrow.ephemeral_key })
            }
        }
    }

    /// Builds one chunk from 1 to [`CHUNK_SIZE`] `targets`.
    pub fn build_chunk(targets: &[Self]) -> Result<ChunkTargets, DecodeError> {
        let (labels, points): (Vec<_>, _) = targets.iter().map(|target| (target.label, target.ephemeral_key)).unzip();
        ChunkTargets::new(hash_value("septet/chunk-labels/v1", &labels), points)
    }
}

impl Disclosure {
    /// Commits to `targets` in the given order. An approving bank builds the same value from its own ledger.
    pub fn new(targets: &[DisclosureTarget], recipients: Recipients) -> Self {
        let build_chunk = |targets| DisclosureTarget::build_chunk(targets).expect("a chunk has a valid length");
        Self {
            target_count: targets.len().try_into().unwrap_or(u32::MAX),
            chunk_digests: targets.chunks(CHUNK_SIZE).map(|targets| build_chunk(targets).compute_digest()).collect(),
            recipients,
        }
    }
}
