//! What the operations that wallets prove have in common: payments of the first circuit, account operations and sweeps.

use crate::{
    AccountBody, AccountKind, NOTE_CIPHERTEXT_SIZE, NoteCiphertext, NoteTag, Operation, OutputNote, Payment,
    PaymentBody, RuleVersion, StateCiphertext, SweepBody, TransitionHeader, Withdrawal,
    operation::{ACCOUNT_VARIANT, SWEEP_VARIANT},
};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{
    DecodeError, EscrowCiphertext, FieldElement, FreezeRoot, LedgerId, Month, NoteCommitment, NoteRoot, Nullifier,
    decode, encode,
};
use septet_proof::{AccountInputs, Instance as _, Proof, PublicInputs, SweepInputs, TransitionInputs};

/// The kind of operation that a verifying key serves. Its number of public inputs decides.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum CircuitKind {
    /// [`Operation::Payment`].
    Payment,
    /// [`Operation::Account`].
    Account,
    /// [`Operation::Sweep`].
    Sweep,
}

impl CircuitKind {
    /// Returns the kind that has `input_count` public inputs, if `rule_version` has one.
    pub fn find_by_input_count(input_count: usize, rule_version: RuleVersion) -> Option<Self> {
        match input_count {
            PublicInputs::COUNT => Some(Self::Payment),
            AccountInputs::COUNT if rule_version >= RuleVersion::V4 => Some(Self::Account),
            SweepInputs::COUNT if rule_version >= RuleVersion::V4 => Some(Self::Sweep),
            _ => None,
        }
    }
}

/// The values of the ledger under which a body is proved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProofContext {
    /// The only ledger on which the operation is valid.
    pub ledger_id: LedgerId,
    /// The kind that the key of `circuit_version` must have.
    pub circuit_kind: CircuitKind,
    /// Selects the verifying key.
    pub circuit_version: u8,
    /// Time of the anchor.
    pub anchor_time_ms: u64,
    /// Root of the anchor.
    pub anchor: NoteRoot,
    /// Absent in a payment of the first circuit.
    pub month: Option<Month>,
    /// Absent in an operation that cannot pay: a sweep, an opening or a burn.
    pub freeze_root: Option<FreezeRoot>,
}

/// The body of an operation that needs a proof.
#[derive(Clone, Copy, Debug)]
pub enum ProvenBody<'a> {
    /// That of [`Operation::Payment`].
    Payment(&'a PaymentBody),
    /// That of [`Operation::Account`].
    Account(&'a AccountBody),
    /// That of [`Operation::Sweep`].
    Sweep(&'a SweepBody),
}

impl Operation {
    /// Returns the body, if the operation needs a proof.
    pub fn to_proven_body(&self) -> Option<ProvenBody<'_>> {
        match self {
            Self::Payment(body) => Some(ProvenBody::Payment(body)),
            Self::Account(body) => Some(ProvenBody::Account(body)),
            Self::Sweep(body) => Some(ProvenBody::Sweep(body)),
            Self::Bank(_) | Self::Order(_) | Self::Resolution(_) | Self::Effect(_) => None,
        }
    }

    /// Returns whether a proof authorizes the operation, instead of signatures.
    pub fn needs_proof(&self) -> bool {
        self.to_proven_body().is_some()
    }
}

impl<'a> From<&'a PaymentBody> for ProvenBody<'a> {
    fn from(body: &'a PaymentBody) -> Self {
        Self::Payment(body)
    }
}

impl<'a> ProvenBody<'a> {
    /// Returns the fields that execution compares with the ledger's state.
    pub fn get_context(self) -> ProofContext {
        let convert_header = |header: TransitionHeader, circuit_kind, freeze_root| {
            let TransitionHeader { ledger_id, circuit_version, anchor_time_ms, anchor, month } = header;
            let month = Some(month);
            ProofContext { ledger_id, circuit_kind, circuit_version, anchor_time_ms, anchor, month, freeze_root }
        };
        match self {
            Self::Payment(&PaymentBody { ledger_id, circuit_version, anchor_time_ms, anchor, freeze_root, .. }) => {
                let (circuit_kind, month, freeze_root) = (CircuitKind::Payment, None, Some(freeze_root));
                ProofContext { ledger_id, circuit_kind, circuit_version, anchor_time_ms, anchor, month, freeze_root }
            }
            Self::Account(&AccountBody { header, kind: AccountKind::Private { freeze_root, .. }, .. }) => {
                convert_header(header, CircuitKind::Account, Some(freeze_root))
            }
            Self::Account(body) => convert_header(body.header, CircuitKind::Account, None),
            Self::Sweep(body) => convert_header(body.header, CircuitKind::Sweep, None),
        }
    }

    /// Returns the nullifier by which the sender finds the operation: that of input 0, or of the consumed state.
    pub fn get_first_nullifier(self) -> Nullifier {
        match self {
            Self::Payment(body) => body.nullifiers[0],
            Self::Account(body) => body.transition.state_nullifier,
            Self::Sweep(body) => body.transition.state_nullifier,
        }
    }

    /// Returns the escrow, and the output that it describes. A sweep has neither.
    pub fn get_escrow(self) -> Option<(EscrowCiphertext, &'a OutputNote)> {
        match self {
            Self::Payment(body) => Some((body.escrow, &body.outputs[1])),
            Self::Account(body) => Some((body.get_escrow(), &body.output)),
            Self::Sweep(_) => None,
        }
    }

    /// Returns the money that leaves the ledger.
    pub fn get_withdrawal(self) -> Option<Withdrawal> {
        match self {
            Self::Payment(body) => body.withdrawal,
            Self::Account(&AccountBody { kind: AccountKind::Private { withdrawal, .. }, .. }) => withdrawal,
            Self::Account(_) | Self::Sweep(_) => None,
        }
    }

    /// Returns the new leaves of the note tree: the change or the state, and then the recipient's note.
    ///
    /// Readers of the ledger tell the kinds of entry apart by their number of leaves, so a sweep's second leaf is empty.
    pub fn list_outputs(self) -> [OutputNote; 2] {
        match self {
            Self::Payment(body) => body.outputs,
            Self::Account(body) => {
                let [state, _] = build_state_outputs(body.header.month, &body.transition, &body.state_ciphertext);
                [state, body.output]
            }
            Self::Sweep(body) => build_state_outputs(body.header.month, &body.transition, &body.state_ciphertext),
        }
    }
}

/// Returns a state's leaf and an empty one. Their tags are the halves of the state nullifier, and their ciphertexts have
/// what the owner needs of the body, so that a private lookup of these notes restores the state.
fn build_state_outputs<const NOTE_COUNT: usize, const ELEMENT_COUNT: usize>(
    month: Month,
    transition: &TransitionInputs<NOTE_COUNT, ELEMENT_COUNT>,
    state_ciphertext: &StateCiphertext,
) -> [OutputNote; 2] {
    let mut ciphertexts = [[0; NOTE_CIPHERTEXT_SIZE]; 2];
    let content = (state_ciphertext, month, transition.balance_ciphertext, transition.position_ciphertext);
    content.serialize(&mut ciphertexts.as_flattened_mut()).expect("the content has at most 258 bytes");
    let commitments = [transition.state_commitment, NoteCommitment(FieldElement::ZERO)];
    std::array::from_fn(|index| OutputNote {
        commitment: commitments[index],
        tag: NoteTag(transition.state_nullifier.0.as_bytes().as_chunks().0[index]),
        ciphertext: NoteCiphertext(ciphertexts[index]),
    })
}

/// What a wallet submits: an operation that [needs a proof](Operation::needs_proof), with that proof.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProvenOperation {
    operation: Operation,
    /// The Groth16 proof, which workers verify.
    pub proof: Proof,
}

impl From<Payment> for ProvenOperation {
    fn from(Payment { body, proof }: Payment) -> Self {
        Self { operation: Operation::Payment(body), proof }
    }
}

impl From<(AccountBody, Proof)> for ProvenOperation {
    fn from((body, proof): (AccountBody, Proof)) -> Self {
        Self { operation: Operation::Account(body.into()), proof }
    }
}

impl From<(SweepBody, Proof)> for ProvenOperation {
    fn from((body, proof): (SweepBody, Proof)) -> Self {
        Self { operation: Operation::Sweep(body.into()), proof }
    }
}

impl ProvenOperation {
    /// Size of the largest encoded operation that needs a proof, which is a sweep.
    pub const MAX_OPERATION_SIZE: usize = 1 + SweepBody::ENCODED_SIZE;
    /// Largest size of [`Self::to_bytes`].
    pub const MAX_WIRE_SIZE: usize = Self::MAX_OPERATION_SIZE + size_of::<Proof>();

    /// Returns the part that the ledger keeps.
    pub fn get_operation(&self) -> &Operation {
        &self.operation
    }

    /// Returns the operation's body.
    pub fn get_body(&self) -> ProvenBody<'_> {
        self.operation.to_proven_body().expect("every constructor takes a body that needs a proof")
    }

    /// Returns the encoding that the wallet API takes: [`Payment::to_bytes`], or else the operation and the proof.
    pub fn to_bytes(&self) -> Vec<u8> {
        match &self.operation {
            Operation::Payment(body) => Payment { body: body.clone(), proof: self.proof }.to_bytes(),
            operation => encode(&(operation, self.proof)),
        }
    }

    /// Decodes the output of [`Self::to_bytes`]. The proof's points are decoded during verification.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        match bytes.split_first() {
            Some((&ACCOUNT_VARIANT, content)) => decode::<(AccountBody, Proof)>(content).map(Self::from),
            Some((&SWEEP_VARIANT, content)) => decode::<(SweepBody, Proof)>(content).map(Self::from),
            _ => Payment::from_bytes(bytes).map(Self::from),
        }
    }
}
