//! The operations that the ledger orders.

use crate::{
    AccountBody, ApprovedOrder, ApprovedResolution, AuditAnchor, Committee, OrderEffect, OrderKind, PaymentBody,
    ResolutionAction, RuleVersion, Sequence, SweepBody,
};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{
    AccountId, AccountKey, Amount, BANK_COUNT, BankId, Digest, KeyEpoch, LedgerId, Month, OrderId, PublicKey,
    Signature, SigningKey, hash_value,
};
use septet_escrow::{BadShareEvidence, IdentityCiphertext};

pub(crate) const OPERATION_DOMAIN: &str = "septet/operation/v1";
/// The first byte of an encoded [`Operation::Payment`].
pub(crate) const PAYMENT_VARIANT: u8 = 0;
/// The same for [`Operation::Account`].
pub(crate) const ACCOUNT_VARIANT: u8 = 4;
/// The same for [`Operation::Sweep`].
pub(crate) const SWEEP_VARIANT: u8 = 5;

/// Creates an account at the signing bank, and its first note, which has the registration flag and no amount.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Registration {
    /// The hash of the customer's spending key.
    pub account_key: AccountKey,
    /// The customer's identity record, encrypted to the escrow key.
    pub identity: IdentityCiphertext,
}

/// Creates an unflagged note, counted against the signing bank's issuance limit.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Deposit {
    /// Identifies the deposit at its bank. From rule version 2, a bank can use it only once, and from version 3 also
    /// its first [`Self::UNIQUE_ID_BYTES`] bytes.
    pub deposit_id: Digest,
    /// The note's owner.
    pub account_id: AccountId,
    /// The amount in minor units.
    pub amount: Amount,
}

impl Deposit {
    /// The length of the prefix of `deposit_id` that is unique from rule version 3. The rest can hold a bank's own data.
    pub const UNIQUE_ID_BYTES: usize = 16;
}

/// What one bank may do alone.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum BankAction {
    /// Registers a customer.
    Register(Box<Registration>),
    /// Issues money to an account.
    Deposit(Deposit),
    /// Contributes to a key epoch. Execution decodes `dealing`, so that a malformed one names its dealer.
    Deal { epoch: KeyEpoch, dealing: Vec<u8> },
    /// Names a bank that signed a chunk with a bad decryption share.
    Blame(Box<BadShareEvidence>),
    /// Publishes bytes of the proof ceremony. The ledger orders them without interpreting them.
    PostCeremonyPart(Vec<u8>),
    /// Notes that the bank pays out this withdrawal, so that it refuses the claim even after losing its own records.
    RecordPayout(Sequence),
    /// Prevents the commit of an order that the bank has proposed, whatever approvals it has.
    RevokeOrder(OrderId),
    /// Fixes the end of the bank's audit log, so that a truncated or restored log is detected.
    AnchorAuditLog(AuditAnchor),
    /// Contributes to the generation or the resharing of the tracing key of `month`, like [`Self::Deal`].
    DealMonth { epoch: KeyEpoch, month: Month, dealing: Vec<u8> },
}

impl BankAction {
    /// Returns the identity under which this action of `bank` applies at most once.
    pub fn compute_id(&self, ledger_id: &LedgerId, bank: BankId) -> Digest {
        match self {
            Self::AnchorAuditLog(anchor) => AuditAnchor::derive_id(ledger_id, bank, anchor.number),
            _ => compute_action_digest(ledger_id, bank, self),
        }
    }
}

/// An action with its bank's signature. It applies at most once.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedAction {
    /// The acting bank.
    pub bank: BankId,
    /// The action.
    pub action: BankAction,
    /// By the custodian key for a dealing, otherwise by the bank's current approval key.
    pub signature: Signature,
}

pub(crate) fn compute_action_digest(ledger_id: &LedgerId, bank: BankId, action: &BankAction) -> Digest {
    hash_value("septet/bank-action/v1", &(ledger_id, bank, action))
}

impl SignedAction {
    /// Signs `action` for `bank`.
    pub fn sign(ledger_id: &LedgerId, bank: BankId, action: BankAction, key: &SigningKey) -> Self {
        Self { bank, signature: key.sign(&compute_action_digest(ledger_id, bank, &action)), action }
    }

    /// Returns the signed digest.
    pub fn compute_signed_digest(&self, ledger_id: &LedgerId) -> Digest {
        compute_action_digest(ledger_id, self.bank, &self.action)
    }

    /// Returns whether the signature is valid, given each bank's current key in `approval_keys`.
    #[must_use]
    pub fn verify_signature(&self, committee: &Committee, approval_keys: &[PublicKey; BANK_COUNT]) -> bool {
        let key = match self.action {
            BankAction::Deal { .. } | BankAction::DealMonth { .. } => &committee.get_bank(self.bank).custodian_key,
            BankAction::Register(_)
            | BankAction::Deposit(_)
            | BankAction::Blame(_)
            | BankAction::PostCeremonyPart(_)
            | BankAction::RecordPayout(_)
            | BankAction::RevokeOrder(_)
            | BankAction::AnchorAuditLog(_) => &approval_keys[self.bank.to_index()],
        };
        key.verify(&self.compute_signed_digest(&committee.get_ledger_id()), &self.signature)
    }
}

/// Anything that gets a sequence number if execution accepts it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[expect(clippy::large_enum_variant, reason = "nearly every operation is a payment, the largest variant")]
pub enum Operation {
    /// A payment whose proof five banks' workers have verified.
    Payment(PaymentBody),
    /// An action of one bank.
    Bank(SignedAction),
    /// A court order with five approvals.
    Order(ApprovedOrder),
    /// A change of settings with five approvals.
    Resolution(ApprovedResolution),
    /// A payment, opening or burn that consumes an account's state. Its proof is verified like a payment's.
    Account(Box<AccountBody>),
    /// The absorption of many notes into an account's state, also with a verified proof.
    Sweep(Box<SweepBody>),
    /// What an order with rows has done. Execution appends it, and rejects it in a block.
    Effect(OrderEffect),
}

impl Operation {
    /// Returns the hash of every encoded byte, signatures included.
    pub fn compute_hash(&self) -> Digest {
        hash_value(OPERATION_DOMAIN, self)
    }

    /// Returns the dealer and the encoded dealing, if the operation is a dealing of any key.
    pub fn into_dealing(self) -> Option<(BankId, Vec<u8>)> {
        let Self::Bank(SignedAction { bank, action, .. }) = self else { return None };
        let (BankAction::Deal { dealing, .. } | BankAction::DealMonth { dealing, .. }) = action else { return None };
        Some((bank, dealing))
    }

    /// Returns the first rule version under which execution can accept the operation.
    pub fn get_min_rule_version(&self) -> RuleVersion {
        match self {
            Self::Payment(_) => RuleVersion::V1,
            Self::Order(order) => match order.content.get_kind() {
                OrderKind::Freeze | OrderKind::Unfreeze | OrderKind::Reveal | OrderKind::Identify => RuleVersion::V1,
                _ => RuleVersion::V4,
            },
            Self::Account(_) | Self::Sweep(_) | Self::Effect(_) => RuleVersion::V4,
            Self::Bank(signed_action) => match signed_action.action {
                BankAction::Register(_)
                | BankAction::Deposit(_)
                | BankAction::Deal { .. }
                | BankAction::Blame(_)
                | BankAction::PostCeremonyPart(_)
                | BankAction::RecordPayout(_) => RuleVersion::V1,
                BankAction::RevokeOrder(_) | BankAction::AnchorAuditLog(_) => RuleVersion::V2,
                BankAction::DealMonth { .. } => RuleVersion::V4,
            },
            Self::Resolution(resolution) => match resolution.content.action {
                ResolutionAction::SetIssuanceLimit { .. }
                | ResolutionAction::ReplaceApprovalKey { .. }
                | ResolutionAction::ReplaceEncryptionKey { .. }
                | ResolutionAction::Reshare
                | ResolutionAction::AddCircuit { .. }
                | ResolutionAction::ActivateRules { .. } => RuleVersion::V1,
                ResolutionAction::RegisterCourtKey { .. }
                | ResolutionAction::RemoveCourtKey { .. }
                | ResolutionAction::ReplaceMember(_)
                | ResolutionAction::OpenCeremony { .. }
                | ResolutionAction::RetireCircuit { .. } => RuleVersion::V2,
                ResolutionAction::SetDirectory(_) => RuleVersion::V4,
            },
        }
    }

    /// Returns the identity under which the operation applies at most once. It excludes signatures.
    pub fn compute_id(&self, ledger_id: &LedgerId) -> Digest {
        match self {
            Self::Payment(_) | Self::Account(_) | Self::Sweep(_) | Self::Effect(_) => self.compute_hash(),
            Self::Bank(signed_action) => signed_action.action.compute_id(ledger_id, signed_action.bank),
            Self::Order(order) => order.content.compute_id().0,
            Self::Resolution(resolution) => crate::Approvable::compute_approval_digest(&resolution.content),
        }
    }
}
