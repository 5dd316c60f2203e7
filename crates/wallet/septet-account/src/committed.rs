//! Decrypts the account's own committed operations. It needs only the seed, so every copy of a wallet gets one result.

use crate::account::Identity;
use crate::state_record::{RecordKind, StateRecord};
use crate::{Destination, PaymentId, PaymentLabel, SentPayment, Terms};
use septet_crypto::{AccountState, EscrowKeystream, MonthKey, Note, Nullifier};
use septet_ledger::{
    AccountBody, AccountKind, OutputNote, PaymentReference, Sequence, StateCiphertext, SweepBody, TransitionHeader,
};
use septet_proof::TransitionInputs;

/// The body of a committed operation, with the ledger's key of its month.
#[derive(Clone, Debug)]
pub enum CommittedBody {
    /// An account operation.
    Account(Box<AccountBody>, MonthKey),
    /// A sweep.
    Sweep(Box<SweepBody>, MonthKey),
    /// The nullifiers of a payment of the first circuit.
    FirstCircuit([Nullifier; 2]),
}

/// An operation whose commit and position the driver has verified.
#[derive(Clone, Debug)]
pub struct CommittedOperation {
    /// The operation's index in the ledger.
    pub sequence: Sequence,
    /// The time of its block.
    pub time_ms: u64,
    /// The position of its first leaf in the note tree.
    pub position: u64,
    /// The operation.
    pub body: CommittedBody,
    /// What the payee needs to verify the commit. The core stores it unread until the receipt is delivered.
    /// It can be empty in an answer to [`crate::Request::FindStates`].
    pub receipt: Vec<u8>,
}

/// What one of the account's own operations did.
pub(crate) struct Effects {
    pub state: AccountState,
    pub is_parallel: bool,
    pub absorbed_positions: Vec<u64>,
    pub payment: Option<SentPayment>,
    pub alias: Option<PaymentId>,
    /// The output, if it is a nonempty note of this account.
    pub own_output: Option<(Note, OutputNote)>,
}

/// Returns `None` unless the account of `identity` made `operation` with one of the account circuits.
pub(crate) fn decrypt_operation(identity: &Identity, operation: &CommittedOperation) -> Option<Effects> {
    match &operation.body {
        CommittedBody::FirstCircuit(_) => None,
        CommittedBody::Sweep(body, month_key) => {
            let transition = (&body.header, &body.transition, &body.state_ciphertext);
            decrypt_transition(identity, transition, month_key).map(|(_, effects)| effects)
        }
        CommittedBody::Account(body, month_key) => {
            let transition = (&body.header, &body.transition, &body.state_ciphertext);
            let (record, effects) = decrypt_transition(identity, transition, month_key)?;
            decrypt_output(identity, body, operation, record, effects)
        }
    }
}

fn decrypt_transition<const NOTE_COUNT: usize, const ELEMENT_COUNT: usize>(
    Identity { keys, tracing_secret, .. }: &Identity,
    (header, transition, ciphertext): (
        &TransitionHeader,
        &TransitionInputs<NOTE_COUNT, ELEMENT_COUNT>,
        &StateCiphertext,
    ),
    month_key: &MonthKey,
) -> Option<(StateRecord, Effects)> {
    let record = StateRecord::decrypt(keys, &transition.state_commitment, ciphertext)?;
    let account = keys.address.account_id;
    let tracing_key = tracing_secret.derive_tracing_key(account, header.month, month_key);
    let balance_point = keys.derive_state_randomness(&record.salt).derive_shared_point(month_key.get_public_key());
    let (subaccount, is_parallel) = record.chain;
    let state = AccountState {
        account,
        subaccount,
        balance: tracing_key.decrypt_balance(&balance_point, transition.balance_ciphertext).ok()?,
        counter: record.counter,
        month: header.month,
        index: record.index,
        blinding: keys.derive_state_blinding(&record.salt),
    };
    let positions: [Option<u64>; NOTE_COUNT] =
        tracing_key.decrypt_positions(&transition.ephemeral_key, &transition.position_ciphertext).ok()?;
    let absorbed_positions = positions.into_iter().flatten().collect();
    let effects = Effects { state, is_parallel, absorbed_positions, payment: None, alias: None, own_output: None };
    (state.commit(tracing_secret) == transition.state_commitment).then_some((record, effects))
}

fn decrypt_output(
    Identity { keys, ledger, .. }: &Identity,
    body: &AccountBody,
    operation: &CommittedOperation,
    record: StateRecord,
    effects: Effects,
) -> Option<Effects> {
    let label = match record.kind {
        RecordKind::Absorption if matches!(body.kind, AccountKind::Burn { .. }) => PaymentLabel::Plain,
        RecordKind::Absorption => return Some(effects),
        RecordKind::Alias => return Some(Effects { alias: Some(record.id), ..effects }),
        RecordKind::LabelledPayment => PaymentLabel::from_first_circuit_salt(&record.salt),
        RecordKind::Payment | RecordKind::Move => PaymentLabel::Plain,
    };
    let shared_point = keys.derive_state_randomness(&record.salt).derive_shared_point(&ledger.escrow_key);
    let keystream = EscrowKeystream::derive(&shared_point.to_affine());
    let plaintext = keystream.decrypt(&body.get_escrow()).ok()?;
    let blinding = keystream.get_output_blinding();
    let note = Note { owner: plaintext.recipient, amount: plaintext.amount, is_registered: false, blinding };
    let own_output = (note.owner == plaintext.sender && note.amount.0 > 0).then_some((note, body.output));

    let (amount, destination, beneficiary_blinding) = match body.kind {
        AccountKind::Private { withdrawal: Some(withdrawal), .. } => (
            withdrawal.amount.into(),
            Destination::Withdrawal(withdrawal.paying_bank),
            Some(keys.derive_beneficiary_blinding(&record.salt)),
        ),
        AccountKind::Burn { amount, .. } => (amount.into(), Destination::Seizure, None),
        _ => (note.amount, Destination::Account(note.owner), None),
    };
    let id = if destination == Destination::Seizure { PaymentId::derive(&body.id_nullifier) } else { record.id };
    let payment = (record.kind != RecordKind::Move).then(|| SentPayment {
        id,
        reference: PaymentReference::new(operation.sequence, &body.compute_hash()),
        time_ms: operation.time_ms,
        position: operation.position + 1,
        label,
        terms: Terms { amount, destination, memo: record.memo },
        shared_point,
        beneficiary_blinding,
    });
    Some(Effects { payment, own_output, ..effects })
}
