//! The bodies of account operations and sweeps, as `docs/protocol/accounts.md` specifies them.

use crate::operation::{ACCOUNT_VARIANT, OPERATION_DOMAIN, SWEEP_VARIANT};
use crate::payment::{read_withdrawal, write_withdrawal};
use crate::{OutputNote, Withdrawal};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{
    AccountId, Amount, Digest, EscrowCiphertext, EscrowPoint, FieldElement, FreezeRoot, LedgerId, Month, MonthKey,
    NoteRoot, Nullifier, hash_value, impl_hex_format,
};
use septet_proof::{AccountInputs, AccountMode, AccountTransition, LedgerContext, SweepInputs, SweepTransition};
use std::num::NonZeroU64;

/// Size of a [`StateCiphertext`] in bytes.
pub const STATE_CIPHERTEXT_SIZE: usize = 128;

/// What the owner needs to restore a new state from the ledger. Banks store it without interpreting it.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StateCiphertext(pub [u8; STATE_CIPHERTEXT_SIZE]);

impl_hex_format!(StateCiphertext);

/// The start of both bodies, which is the same for all wallets that use one anchor and circuit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TransitionHeader {
    /// The only ledger on which the operation is valid.
    pub ledger_id: LedgerId,
    /// Selects the verifying key.
    pub circuit_version: u8,
    /// Time of the anchor.
    pub anchor_time_ms: u64,
    /// Root of the anchor.
    pub anchor: NoteRoot,
    /// Selects the monthly key. Execution checks that it is the anchor's month.
    pub month: Month,
}

impl TransitionHeader {
    fn to_context(self, escrow_key: EscrowPoint, month_key: &MonthKey) -> LedgerContext {
        LedgerContext { anchor: self.anchor, escrow_key, month: self.month, month_key: *month_key }
    }
}

/// The end of an [`AccountBody`]. All private operations have the same size.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum AccountKind {
    /// A payment, a withdrawal, or an operation that pays nothing.
    Private {
        /// The root under which the sender has a gap or a hold.
        freeze_root: FreezeRoot,
        /// Present if money leaves the ledger.
        #[borsh(serialize_with = "write_withdrawal", deserialize_with = "read_withdrawal")]
        withdrawal: Option<Withdrawal>,
    },
    /// The first operation of `account`, which registers `tracing_point`.
    Opening { account: AccountId, tracing_point: EscrowPoint },
    /// The destruction of `amount`, which a court has seized from `account`.
    Burn { account: AccountId, amount: NonZeroU64 },
}

impl From<AccountKind> for AccountMode {
    fn from(kind: AccountKind) -> Self {
        match kind {
            AccountKind::Private { freeze_root, withdrawal } => {
                let withdrawal_amount = withdrawal.map_or(Amount::ZERO, |withdrawal| withdrawal.amount.into());
                Self::Private { freeze_root, withdrawal_amount }
            }
            AccountKind::Opening { account, tracing_point } => Self::Opening { account, tracing_point },
            AccountKind::Burn { account, amount } => Self::Burn { account, amount: amount.into() },
        }
    }
}

/// All of an account operation except its proof.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccountBody {
    /// The ledger, circuit, anchor and month.
    pub header: TransitionHeader,
    /// The consumed and the new state, and the absorbed note.
    pub transition: AccountTransition,
    /// The record of the new state, for its owner.
    pub state_ciphertext: StateCiphertext,
    /// The nullifier of the payment's id.
    pub id_nullifier: Nullifier,
    /// The recipient's note.
    pub output: OutputNote,
    /// Sender, recipient and amount, encrypted to the escrow key with the transition's `R`.
    pub escrow_ciphertext: [FieldElement; 3],
    /// The kind of operation.
    pub kind: AccountKind,
}

impl AccountBody {
    /// Returns the body hash, which excludes the malleable proof.
    pub fn compute_hash(&self) -> Digest {
        hash_value(OPERATION_DOMAIN, &(ACCOUNT_VARIANT, self))
    }

    /// Returns the escrow in the form that reveals and receipts decrypt.
    pub fn get_escrow(&self) -> EscrowCiphertext {
        EscrowCiphertext { ephemeral_key: self.transition.ephemeral_key, elements: self.escrow_ciphertext }
    }

    /// Returns the statement that the proof must prove. `body_hash` is [`Self::compute_hash`], and `month_key` is the
    /// ledger's key of the header's month.
    pub fn to_public_inputs(&self, body_hash: Digest, escrow_key: EscrowPoint, month_key: &MonthKey) -> AccountInputs {
        AccountInputs {
            context: self.header.to_context(escrow_key, month_key),
            transition: self.transition.clone(),
            id_nullifier: self.id_nullifier,
            output_commitment: self.output.commitment,
            escrow_ciphertext: self.escrow_ciphertext,
            mode: self.kind.into(),
            binding: body_hash,
        }
    }
}

/// All of a sweep except its proof.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SweepBody {
    /// The ledger, circuit, anchor and month.
    pub header: TransitionHeader,
    /// The consumed and the new state, and the absorbed notes.
    pub transition: SweepTransition,
    /// The record of the new state, for its owner.
    pub state_ciphertext: StateCiphertext,
}

impl SweepBody {
    /// Size of every encoded body in bytes.
    pub const ENCODED_SIZE: usize = 1003;

    /// Returns the body hash, which excludes the malleable proof.
    pub fn compute_hash(&self) -> Digest {
        hash_value(OPERATION_DOMAIN, &(SWEEP_VARIANT, self))
    }

    /// Like [`AccountBody::to_public_inputs`].
    pub fn to_public_inputs(&self, body_hash: Digest, escrow_key: EscrowPoint, month_key: &MonthKey) -> SweepInputs {
        let context = self.header.to_context(escrow_key, month_key);
        SweepInputs { context, transition: self.transition.clone(), binding: body_hash }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{NOTE_CIPHERTEXT_SIZE, NoteCiphertext, NoteTag, Operation};
    use septet_crypto::{BankId, decode, encode};
    use septet_proof::{generate_sample_account_operation, generate_sample_sweep};

    const STATE_CIPHERTEXT: StateCiphertext = StateCiphertext([3; STATE_CIPHERTEXT_SIZE]);

    fn create_header(&LedgerContext { anchor, month, .. }: &LedgerContext) -> TransitionHeader {
        TransitionHeader { ledger_id: decode(&[1; 32]).unwrap(), circuit_version: 2, anchor_time_ms: 5, anchor, month }
    }

    #[test]
    fn encodes_each_kind_of_account_operation_with_its_public_inputs() {
        let (inputs, _) = generate_sample_account_operation(&mut rand::rng());
        let LedgerContext { escrow_key, month_key, .. } = inputs.context;
        let (freeze_root, account, amount) = (FreezeRoot(8.into()), AccountId(9.into()), NonZeroU64::MAX);
        let withdrawal = Withdrawal { amount, paying_bank: BankId::ALL[6], beneficiary_commitment: Digest([4; 32]) };
        let cases = [
            (
                AccountKind::Private { freeze_root, withdrawal: None },
                AccountMode::Private { freeze_root, withdrawal_amount: Amount::ZERO },
                885,
            ),
            (
                AccountKind::Private { freeze_root, withdrawal: Some(withdrawal) },
                AccountMode::Private { freeze_root, withdrawal_amount: Amount::MAX },
                885,
            ),
            (
                AccountKind::Opening { account, tracing_point: escrow_key },
                AccountMode::Opening { account, tracing_point: escrow_key },
                908,
            ),
            (AccountKind::Burn { account, amount }, AccountMode::Burn { account, amount: Amount::MAX }, 852),
        ];
        for (kind, mode, size) in cases {
            let ciphertext = NoteCiphertext([6; NOTE_CIPHERTEXT_SIZE]);
            let body = AccountBody {
                header: create_header(&inputs.context),
                transition: inputs.transition.clone(),
                state_ciphertext: STATE_CIPHERTEXT,
                id_nullifier: inputs.id_nullifier,
                output: OutputNote { commitment: inputs.output_commitment, tag: NoteTag([5; 16]), ciphertext },
                escrow_ciphertext: inputs.escrow_ciphertext,
                kind,
            };
            let bytes = encode(&body);
            assert_eq!((bytes.len(), decode(&bytes).as_ref()), (size, Ok(&body)));
            assert_eq!(
                [&bytes[75..107], &bytes[459..491]],
                [inputs.transition.state_nullifier, inputs.id_nullifier].map(|key| encode(&key))
            );
            assert_eq!(body.compute_hash(), Operation::Account(body.clone().into()).compute_hash());
            let expected = AccountInputs { mode, ..inputs.clone() };
            assert_eq!(body.to_public_inputs(inputs.binding, escrow_key, &month_key), expected);
        }
    }

    #[test]
    fn rejects_a_burn_of_zero() {
        let bytes = encode(&AccountKind::Burn { account: AccountId(9.into()), amount: NonZeroU64::MIN });
        assert!(decode::<AccountKind>(&bytes).is_ok());
        assert!(decode::<AccountKind>(&[&bytes[..33], &[0; 8]].concat()).is_err());
    }

    #[test]
    fn encodes_a_sweep_with_its_public_inputs() {
        let (inputs, _) = generate_sample_sweep(&mut rand::rng());
        let LedgerContext { escrow_key, month_key, .. } = inputs.context;
        let (header, transition) = (create_header(&inputs.context), inputs.transition.clone());
        let body = SweepBody { header, transition, state_ciphertext: STATE_CIPHERTEXT };
        let bytes = encode(&body);
        assert_eq!((bytes.len(), decode(&bytes).as_ref()), (SweepBody::ENCODED_SIZE, Ok(&body)));
        assert_eq!(body.compute_hash(), Operation::Sweep(body.clone().into()).compute_hash());
        assert_eq!(body.to_public_inputs(inputs.binding, escrow_key, &month_key), inputs);
    }
}
