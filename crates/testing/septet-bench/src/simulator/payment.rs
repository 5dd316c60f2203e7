//! Payments with simulated proofs and genuine escrow ciphertexts.
//!
//! Nearly all the work goes into a [`Draft`], which does not depend on the anchor or the freeze root and is computed
//! before the run.

use super::{ACCOUNT_SIMULATOR, PartialProof, SIMULATOR};
use crate::random::sample_field_element;
use ff::Field;
use jubjub::{AffinePoint, Fr};
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use septet_crypto::{
    EscrowCiphertext, EscrowKeystream, EscrowPlaintext, EscrowPoint, FreezeRoot, LedgerId, Month, MonthKey, Note,
    NoteCommitment, Nullifier, Scalar, TracingTag, get_escrow_generator,
    poseidon::{Domain, hash_many},
};
use septet_curve::{BackendKind, FixedBaseMultiplier, get_jubjub_arithmetic};
use septet_ledger::{
    AccountBody, AccountKind, Anchor, NOTE_CIPHERTEXT_SIZE, NoteCiphertext, NoteTag, OutputNote, Payment, PaymentBody,
    ProvenOperation, STATE_CIPHERTEXT_SIZE, StateCiphertext, TransitionHeader,
};
use septet_proof::{AccountInputs, AccountMode, AccountTransition, CIRCUIT_VERSION, LedgerContext, Proof};

/// The ledger state that a payment is proved against.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Roots {
    pub anchor: Anchor,
    pub freeze_root: FreezeRoot,
}

/// The circuit that a payment is proved for.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ProvingCircuit {
    pub version: u8,
    /// The anchor's month and its key, for the account circuit. `None` selects the first circuit.
    pub month: Option<(Month, MonthKey)>,
}

/// An account operation with its proof.
#[derive(Clone, Debug)]
pub struct AccountPayment {
    pub body: AccountBody,
    pub proof: Proof,
}

impl AccountPayment {
    /// Returns the form that banks take.
    pub fn to_operation(&self) -> ProvenOperation {
        (self.body.clone(), self.proof).into()
    }

    /// Returns the body of a submission.
    pub fn to_bytes(&self) -> Vec<u8> {
        self.to_operation().to_bytes()
    }
}

/// A simulated payment without its circuit, its roots and the last point of its proof.
#[derive(Clone)]
pub struct Draft {
    pub plaintext: EscrowPlaintext,
    /// Those of the state and of the absorbed note. They are random, and changing one gives a double spend with a valid proof.
    pub nullifiers: [Nullifier; 2],
    /// Random. The first circuit has none.
    pub id_nullifier: Nullifier,
    /// Those of the new state and of the recipient's note.
    commitments: [NoteCommitment; 2],
    escrow: EscrowCiphertext,
    proof: PartialProof,
}

impl Draft {
    /// Makes the proof one of another statement. Its points stay well-formed.
    pub fn invalidate_proof(&mut self) {
        self.proof.c_offset += Scalar::ONE;
    }
}

/// Returns an output whose tag and encrypted note, which banks cannot interpret, are pseudorandom bytes.
fn create_output(commitment: NoteCommitment, rng: &mut impl Rng) -> OutputNote {
    let mut ciphertext = NoteCiphertext([0; NOTE_CIPHERTEXT_SIZE]);
    rng.fill_bytes(&mut ciphertext.0);
    OutputNote { commitment, tag: NoteTag(rng.random::<u128>().to_le_bytes()), ciphertext }
}

/// Creates the simulated payments of one ledger.
pub struct PaymentDrafter {
    pub ledger_id: LedgerId,
    pub escrow_key: EscrowPoint,
    generator_table: Box<dyn FixedBaseMultiplier<AffinePoint>>,
    escrow_key_table: Box<dyn FixedBaseMultiplier<AffinePoint>>,
}

impl PaymentDrafter {
    /// Builds the multiplication tables for `escrow_key`.
    pub fn new(ledger_id: LedgerId, escrow_key: EscrowPoint) -> Self {
        let arithmetic = get_jubjub_arithmetic(BackendKind::detect());
        Self {
            ledger_id,
            escrow_key,
            generator_table: arithmetic.prepare_base(get_escrow_generator()),
            escrow_key_table: arithmetic.prepare_base(escrow_key.to_affine()),
        }
    }

    /// Drafts one payment for each of `plaintexts`. A reveal decrypts it and opens its output 1.
    pub fn draft_payments(&self, plaintexts: &[EscrowPlaintext], rng: &mut impl Rng) -> Vec<Draft> {
        let randomness: Vec<_> = plaintexts.iter().map(|_| Fr::random(&mut *rng)).collect();
        let ephemeral_keys = self.generator_table.multiply_all(&randomness);
        let keystreams = EscrowKeystream::derive_many(&self.escrow_key_table.multiply_all(&randomness));
        let outputs = plaintexts.iter().zip(&keystreams).map(|(plaintext, keystream)| {
            let blinding = keystream.get_output_blinding();
            Note { owner: plaintext.recipient, amount: plaintext.amount, is_registered: false, blinding }.to_elements()
        });
        let output_commitments = hash_many(Domain::NoteCommitment, &outputs.collect::<Vec<_>>());
        let proofs = ACCOUNT_SIMULATOR.start_proofs(plaintexts.len(), rng);
        let drafts = proofs.into_iter().zip(plaintexts).enumerate().map(|(index, (proof, &plaintext))| {
            let ephemeral_key = ephemeral_keys[index].try_into().expect("a random scalar is not zero");
            Draft {
                plaintext,
                nullifiers: [(); 2].map(|()| Nullifier(sample_field_element(rng))),
                id_nullifier: Nullifier(sample_field_element(rng)),
                commitments: [sample_field_element(rng), output_commitments[index]].map(NoteCommitment),
                escrow: keystreams[index].encrypt(ephemeral_key, &plaintext),
                proof,
            }
        });
        drafts.collect()
    }

    /// Completes each draft as a valid payment for `circuit` under its roots.
    pub fn complete_operations<'a>(
        &self,
        circuit: &ProvingCircuit,
        drafts: impl IntoIterator<Item = (&'a Draft, Roots)>,
    ) -> Vec<ProvenOperation> {
        if circuit.month.is_none() {
            return self.complete_first_payments(circuit.version, drafts).into_iter().map(Into::into).collect();
        }
        let payments = self.complete_account_payments(circuit, drafts).into_iter();
        payments.map(|AccountPayment { body, proof }| (body, proof).into()).collect()
    }

    /// Like [`Self::complete_operations`], for an account `circuit`.
    pub fn complete_account_payments<'a>(
        &self,
        circuit: &ProvingCircuit,
        drafts: impl IntoIterator<Item = (&'a Draft, Roots)>,
    ) -> Vec<AccountPayment> {
        let create_statement = |(draft, roots): (&'a Draft, Roots)| {
            // As in a real operation, the state determines the tag.
            let tracing_tag =
                TracingTag(sample_field_element(&mut ChaCha8Rng::from_seed(*draft.nullifiers[0].0.as_bytes())));
            let mut rng = ChaCha8Rng::from_seed(*draft.id_nullifier.0.as_bytes());
            let inputs = AccountInputs {
                context: self.create_context(circuit, &roots.anchor),
                transition: AccountTransition {
                    state_nullifier: draft.nullifiers[0],
                    state_commitment: draft.commitments[0],
                    tracing_tag,
                    ephemeral_key: draft.escrow.ephemeral_key,
                    balance_ciphertext: sample_field_element(&mut rng),
                    note_nullifiers: [draft.nullifiers[1]],
                    position_ciphertext: [sample_field_element(&mut rng)],
                },
                id_nullifier: draft.id_nullifier,
                output_commitment: draft.commitments[1],
                escrow_ciphertext: draft.escrow.elements,
                mode: AccountMode::Private { freeze_root: roots.freeze_root, withdrawal_amount: Default::default() },
                binding: Default::default(),
            };
            let body = self.assemble_account_body(circuit.version, &roots, &inputs);
            let binding = body.compute_hash();
            (body, (&draft.proof, AccountInputs { binding, ..inputs }))
        };
        let (bodies, statements): (Vec<_>, Vec<_>) = drafts.into_iter().map(create_statement).unzip();
        let proofs = ACCOUNT_SIMULATOR.finish_proofs(circuit.version, &statements);
        bodies.into_iter().zip(proofs).map(|(body, proof)| AccountPayment { body, proof }).collect()
    }

    /// Returns the ledger's values in a proof for the account `circuit` under `anchor`.
    pub fn create_context(&self, circuit: &ProvingCircuit, anchor: &Anchor) -> LedgerContext {
        let (month, month_key) = circuit.month.expect("the circuit is an account circuit");
        LedgerContext { anchor: anchor.root, escrow_key: self.escrow_key, month, month_key }
    }

    /// Returns the body of a private operation with `inputs`. Its ciphertexts for the owners are pseudorandom bytes.
    pub fn assemble_account_body(&self, circuit_version: u8, roots: &Roots, inputs: &AccountInputs) -> AccountBody {
        let mut rng = ChaCha8Rng::from_seed(*inputs.transition.state_commitment.0.as_bytes());
        let mut state_ciphertext = StateCiphertext([0; STATE_CIPHERTEXT_SIZE]);
        rng.fill_bytes(&mut state_ciphertext.0);
        AccountBody {
            header: TransitionHeader {
                ledger_id: self.ledger_id,
                circuit_version,
                anchor_time_ms: roots.anchor.time_ms,
                anchor: roots.anchor.root,
                month: inputs.context.month,
            },
            transition: inputs.transition.clone(),
            state_ciphertext,
            id_nullifier: inputs.id_nullifier,
            output: create_output(inputs.output_commitment, &mut rng),
            escrow_ciphertext: inputs.escrow_ciphertext,
            kind: AccountKind::Private { freeze_root: roots.freeze_root, withdrawal: None },
        }
    }

    /// Completes each draft as a payment of the first circuit, which is all that a ledger before rule version 4 accepts.
    pub fn complete_drafts<'a>(&self, drafts: impl IntoIterator<Item = (&'a Draft, Roots)>) -> Vec<Payment> {
        self.complete_first_payments(CIRCUIT_VERSION, drafts)
    }

    fn complete_first_payments<'a>(
        &self,
        circuit_version: u8,
        drafts: impl IntoIterator<Item = (&'a Draft, Roots)>,
    ) -> Vec<Payment> {
        let create_statement = |(draft, roots): (&'a Draft, Roots)| {
            let mut rng = ChaCha8Rng::from_seed(*draft.commitments[0].0.as_bytes());
            let outputs = draft.commitments.map(|commitment| create_output(commitment, &mut rng));
            let body = PaymentBody {
                ledger_id: self.ledger_id,
                circuit_version,
                anchor_time_ms: roots.anchor.time_ms,
                anchor: roots.anchor.root,
                freeze_root: roots.freeze_root,
                nullifiers: draft.nullifiers,
                outputs,
                escrow: draft.escrow,
                withdrawal: None,
            };
            let inputs = body.to_public_inputs(body.compute_hash(), self.escrow_key);
            (body, (&draft.proof, inputs))
        };
        let (bodies, statements): (Vec<_>, Vec<_>) = drafts.into_iter().map(create_statement).unzip();
        let proofs = SIMULATOR.finish_proofs(circuit_version, &statements);
        bodies.into_iter().zip(proofs).map(|(body, proof)| Payment { body, proof }).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{random::derive_rng, simulator::generate_proving_key};
    use septet_crypto::{AccountId, Digest, NoteRoot};
    use septet_proof::{circuit::Circuit, find_invalid_proofs};

    #[test]
    fn creates_payments_that_verify_and_decrypt() {
        let mut rng = derive_rng(1, "test", 0);
        let secret_key = Fr::random(&mut rng);
        let escrow_key = AffinePoint::from(get_escrow_generator() * secret_key).try_into().unwrap();
        let drafter = PaymentDrafter::new(LedgerId(Digest([1; 32])), escrow_key);
        let (sender, recipient) = (AccountId(2.into()), AccountId(3.into()));
        let plaintexts: Vec<_> =
            (0..11).map(septet_crypto::Amount).map(|amount| EscrowPlaintext { sender, recipient, amount }).collect();
        let mut drafts = drafter.draft_payments(&plaintexts, &mut rng);
        drafts[4].invalidate_proof();
        let anchor = Anchor { time_ms: 4, root: NoteRoot(5.into()), note_count: 6 };
        let drafts = drafts.iter().map(|draft| (draft, Roots { anchor, freeze_root: FreezeRoot(7.into()) }));
        let month_key = MonthKey::new(get_escrow_generator().try_into().unwrap());
        let circuit = ProvingCircuit { version: 4, month: Some((Month(684), month_key)) };

        for circuit in [circuit, ProvingCircuit { version: 1, month: None }] {
            for (operation, expected) in drafter.complete_operations(&circuit, drafts.clone()).iter().zip(&plaintexts) {
                let (escrow, output) = operation.get_body().get_escrow().unwrap();
                let keystream = EscrowKeystream::derive(&(escrow.ephemeral_key.to_affine() * secret_key).into());
                assert_eq!(keystream.decrypt(&escrow), Ok(*expected));
                let blinding = keystream.get_output_blinding();
                assert_eq!(
                    Note { blinding, ..Note::for_deposit(recipient, expected.amount) }.commit(),
                    output.commitment
                );
            }
        }

        let mut payments = drafter.complete_account_payments(&circuit, drafts.clone());
        payments[9].body.header.anchor_time_ms += 1;
        let to_statement = |AccountPayment { body, proof }| {
            (body.to_public_inputs(body.compute_hash(), escrow_key, &month_key), proof)
        };
        let statements: Vec<_> = payments.into_iter().map(to_statement).collect();
        let key = generate_proving_key(Circuit::ACCOUNT, 4);
        assert_eq!(find_invalid_proofs(key.verifying_key(), &statements, &mut rng), [4, 9]);

        let to_statement = |Payment { body, proof }| (body.to_public_inputs(body.compute_hash(), escrow_key), proof);
        let statements: Vec<_> = drafter.complete_drafts(drafts).into_iter().map(to_statement).collect();
        let key = generate_proving_key(Circuit::FIRST, 1);
        assert_eq!(find_invalid_proofs(key.verifying_key(), &statements, &mut rng), [4]);
    }
}
