//! Builds the body and the proof's inputs of one attempt. The result depends only on the arguments.

use crate::PaymentId;
use crate::account::Identity;
use crate::ciphertext::encrypt_note;
use crate::state_record::{RecordKind, StateRecord};
use crate::{Destination, Instruction, Memo, Notice, PaymentLabel, Recipient, Terms, Witness};
use borsh::BorshSerialize;
use rand::SeedableRng as _;
use rand_chacha::ChaCha20Rng;
use septet_crypto::{AccountState, Amount, Hasher, Note, NoteCommitment, Subaccount};
use septet_ledger::{
    AccountBody, AccountKind, NoteTag, OutputNote, SweepBody, TransitionHeader, Withdrawal, WithdrawalClaim,
};
use septet_proof::{
    AccountAction, AccountEffects, AccountInputs, AccountMode, AccountWitness, LedgerContext, ProvenState, SpentNote,
    StateSource, SweepInputs, SweepWitness, Transfer, TransitionWitness,
};

/// The part of an operation that the ledger keeps.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum OperationBody {
    /// An account operation.
    Account(Box<AccountBody>),
    /// A sweep.
    Sweep(Box<SweepBody>),
}

impl OperationBody {
    pub(crate) fn get_state_commitment(&self) -> NoteCommitment {
        match self {
            Self::Account(body) => body.transition.state_commitment,
            Self::Sweep(body) => body.transition.state_commitment,
        }
    }
}

/// The arguments of [`septet_proof::prove`]. They include the spending key, so they must not leave the process.
pub enum ProofTask {
    /// An account operation.
    Account(Box<(AccountInputs, AccountWitness)>),
    /// A sweep.
    Sweep(Box<(SweepInputs, SweepWitness)>),
}

/// What an operation does besides absorbing its notes.
#[derive(BorshSerialize)]
pub(crate) enum Purpose<'a> {
    Opening,
    /// Nothing. With more than one note, the operation is a sweep.
    Absorption,
    Payment(&'a Instruction),
    Move(Amount),
    Alias(PaymentId),
    Burn(Amount),
}

/// All choices of the wallet that make up one attempt.
#[derive(BorshSerialize)]
pub(crate) struct Draft<'a> {
    pub subaccount: Subaccount,
    /// The subaccount's latest state, or any state of the account if it has none. An opening has no source.
    pub source: Option<AccountState>,
    pub notes: Vec<Note>,
    pub is_sweep: bool,
    /// The id whose caller key the operation spends, in the input that would otherwise absorb a note.
    pub name: Option<PaymentId>,
    pub is_parallel: bool,
    pub purpose: Purpose<'a>,
    pub entropy: [u8; 32],
}

pub(crate) struct Assembly {
    pub body: OperationBody,
    pub task: ProofTask,
    pub notice: Option<Notice>,
}

/// Returns `None` if `witness` lacks a path or the freeze witness, or the amounts do not fit the balance.
pub(crate) fn assemble_operation(identity: &Identity, draft: &Draft, witness: &Witness) -> Option<Assembly> {
    let (keys, ledger) = (&identity.keys, &identity.ledger);
    let header = TransitionHeader {
        ledger_id: ledger.id,
        circuit_version: witness.circuit_version,
        anchor_time_ms: witness.anchor.time_ms,
        anchor: witness.anchor.root,
        month: witness.month,
    };
    let context = LedgerContext {
        anchor: header.anchor,
        escrow_key: ledger.escrow_key,
        month: header.month,
        month_key: witness.month_key,
    };
    let values = (draft, header, &witness.paths, &witness.freeze_witness);
    let mut salt = keys.derive_salt(&Hasher::new("septet/attempt/v1").update_value(&values).finalize());
    get_label(&draft.purpose).inspect(|label| label.write_into_salt(&mut salt));
    let encrypt_record = |state: &AccountState, commitment: &NoteCommitment| {
        let (id, kind, memo) = describe_purpose(&draft.purpose);
        let AccountState { subaccount, counter, index, .. } = *state;
        StateRecord { salt, chain: (subaccount, draft.is_parallel), counter, index, id, kind, memo }
            .encrypt(keys, commitment)
    };

    if draft.is_sweep {
        let sweep: SweepWitness = build_transition(identity, draft, witness, &salt)?;
        let (inputs, state) = sweep.compute_effects(&context).ok()?;
        let state_ciphertext = encrypt_record(&state, &inputs.transition.state_commitment);
        let body = SweepBody { header, transition: inputs.transition, state_ciphertext };
        let inputs = body.to_public_inputs(body.compute_hash(), ledger.escrow_key, &witness.month_key);
        let task = ProofTask::Sweep(Box::new((inputs, sweep)));
        return Some(Assembly { body: OperationBody::Sweep(body.into()), task, notice: None });
    }

    let transition = build_transition(identity, draft, witness, &salt)?;
    let operation = AccountWitness { transition, action: build_action(identity, &draft.purpose, witness)? };
    let AccountEffects { inputs, new_state, output: note } = operation.compute_effects(&context).ok()?;
    let state_nullifier = inputs.transition.state_nullifier;
    let (address, memo, request, withdrawal) = match draft.purpose {
        Purpose::Payment(Instruction {
            recipient: Recipient::Withdrawal { paying_bank, beneficiary, .. },
            amount,
            ..
        }) => {
            let blinding = keys.derive_beneficiary_blinding(&salt);
            let withdrawal = Withdrawal {
                amount: amount.0.try_into().ok()?,
                paying_bank: *paying_bank,
                beneficiary_commitment: WithdrawalClaim::commit_beneficiary(beneficiary.as_str(), &blinding),
            };
            let result_key = &witness.result_keys[paying_bank.to_index()];
            let mut rng = ChaCha20Rng::from_seed(keys.derive_output_secret(&salt).to_bytes());
            let sealed_claim = WithdrawalClaim::seal(beneficiary.as_str(), &blinding, result_key, &mut rng)?;
            (None, Memo::default(), None, Some((withdrawal, sealed_claim)))
        }
        Purpose::Payment(instruction) => {
            (instruction.get_address(), instruction.to_terms().memo, instruction.get_request(), None)
        }
        _ => (None, Memo::default(), None, None),
    };
    let (withdrawal, sealed_claim) = withdrawal.unzip();
    let encryption_key = address.map(|address| address.encryption_key);
    let output = OutputNote {
        commitment: inputs.output_commitment,
        tag: request.map_or_else(
            || NoteTag(keys.derive_output_tag(&salt)),
            |request| request.get_lookup_tag().derive_payment_tag((&state_nullifier).into()),
        ),
        ciphertext: sealed_claim
            .unwrap_or_else(|| encrypt_note(&keys.derive_output_secret(&salt), encryption_key, &note, &memo, request)),
    };
    let body = AccountBody {
        header,
        state_ciphertext: encrypt_record(&new_state, &inputs.transition.state_commitment),
        transition: inputs.transition,
        id_nullifier: inputs.id_nullifier,
        output,
        escrow_ciphertext: inputs.escrow_ciphertext,
        kind: match inputs.mode {
            AccountMode::Private { freeze_root, .. } => AccountKind::Private { freeze_root, withdrawal },
            AccountMode::Opening { account, tracing_point } => AccountKind::Opening { account, tracing_point },
            AccountMode::Burn { account, amount } => AccountKind::Burn { account, amount: amount.0.try_into().ok()? },
        },
    };
    let notice = address.map(|payee| Notice {
        payee,
        note,
        nullifier: state_nullifier,
        anchor_time_ms: header.anchor_time_ms,
        request_name: request.map(|request| request.tag),
        memo,
    });
    let inputs = body.to_public_inputs(body.compute_hash(), ledger.escrow_key, &witness.month_key);
    let task = ProofTask::Account(Box::new((inputs, operation)));
    Some(Assembly { body: OperationBody::Account(body.into()), task, notice })
}

fn describe_purpose(purpose: &Purpose) -> (PaymentId, RecordKind, Memo) {
    match purpose {
        Purpose::Opening | Purpose::Absorption | Purpose::Burn(_) => {
            (PaymentId([0; 16]), RecordKind::Absorption, Memo::default())
        }
        Purpose::Move(_) => (PaymentId([0; 16]), RecordKind::Move, Memo::default()),
        Purpose::Alias(alias) => (*alias, RecordKind::Alias, Memo::default()),
        Purpose::Payment(instruction) => {
            let Terms { memo, .. } = instruction.to_terms();
            (instruction.id, get_label(purpose).map_or(RecordKind::Payment, |_| RecordKind::LabelledPayment), memo)
        }
    }
}

/// Returns the label that the salt must hold, since the state record has no free byte.
fn get_label(purpose: &Purpose) -> Option<PaymentLabel> {
    let Purpose::Payment(Instruction { label, .. }) = purpose else { return None };
    matches!(label, PaymentLabel::Group(_) | PaymentLabel::Confirmed).then_some(*label)
}

fn build_action(identity: &Identity, purpose: &Purpose, witness: &Witness) -> Option<AccountAction> {
    let sender = identity.keys.address.account_id;
    let (id, recipient, amount, withdrawal_amount) = match *purpose {
        Purpose::Opening => return Some(AccountAction::Opening),
        Purpose::Burn(amount) => return Some(AccountAction::Burn(amount)),
        Purpose::Absorption | Purpose::Alias(_) => (None, sender, Amount::ZERO, Amount::ZERO),
        Purpose::Move(amount) => (None, sender, amount, Amount::ZERO),
        Purpose::Payment(instruction) => match instruction.to_terms().destination {
            Destination::Account(recipient) => {
                (Some(instruction.id.to_ledger_id()), recipient, instruction.amount, Amount::ZERO)
            }
            Destination::Withdrawal(_) => {
                (Some(instruction.id.to_ledger_id()), sender, Amount::ZERO, instruction.amount)
            }
            Destination::Seizure => unreachable!("no instruction is a seizure"),
        },
    };
    let freeze_witness = witness.freeze_witness.clone()?;
    Some(AccountAction::Transfer(Box::new(Transfer { id, recipient, amount, withdrawal_amount, freeze_witness })))
}

/// The paths are those of the notes, followed by that of the source.
fn build_transition<const NOTE_COUNT: usize>(
    identity: &Identity,
    draft: &Draft,
    witness: &Witness,
    salt: &crate::keys::Salt,
) -> Option<TransitionWitness<NOTE_COUNT>> {
    let (note_paths, source_paths) = witness.paths.split_at_checked(draft.notes.len())?;
    let source = match draft.source {
        None => StateSource::Opening,
        Some(state) => {
            let source = ProvenState { state, path: source_paths.first()?.clone() };
            if state.subaccount == draft.subaccount {
                StateSource::Latest(source)
            } else {
                StateSource::NewSubaccount(draft.subaccount, source)
            }
        }
    };
    let notes = draft.notes.iter().zip(note_paths).map(|(&note, path)| SpentNote { note, path: path.clone() });
    let mut notes = notes.chain(draft.name.map(|id| identity.create_name_note(id)));
    Some(TransitionWitness {
        spending_key: identity.keys.spending_key.clone(),
        home_bank: identity.keys.home_bank,
        tracing_secret: identity.tracing_secret.clone(),
        source,
        notes: std::array::from_fn(|_| notes.next()),
        state_blinding: identity.keys.derive_state_blinding(salt),
        escrow_randomness: identity.keys.derive_state_randomness(salt),
    })
}
