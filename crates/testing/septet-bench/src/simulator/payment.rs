//! Payments with simulated proofs and genuine escrow ciphertexts.
//!
//! Nearly all the work goes into a [`Draft`], which does not depend on the anchor or the freeze root and is computed
//! before the run.

use super::{PartialProof, ProofSimulator, SIMULATOR};
use crate::random::sample_field_element;
use ff::Field;
use jubjub::{AffinePoint, Fr};
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use septet_crypto::{
    EscrowCiphertext, EscrowKeystream, EscrowPlaintext, EscrowPoint, FreezeRoot, LedgerId, Note, NoteCommitment,
    Nullifier, get_escrow_generator,
    poseidon::{Domain, hash_many},
};
use septet_curve::{BackendKind, FixedBaseMultiplier, get_jubjub_arithmetic};
use septet_first_circuit::RequestTag;
use septet_ledger::{Anchor, NOTE_CIPHERTEXT_SIZE, NoteCiphertext, NoteTag, OutputNote, Payment, PaymentBody};
use septet_proof::{CIRCUIT_VERSION, SWEEP_CIRCUIT_VERSION};
use std::sync::atomic::{AtomicU8, Ordering};

/// The ledger state that a payment is proved against.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Roots {
    pub anchor: Anchor,
    pub freeze_root: FreezeRoot,
}

/// A simulated payment without its roots and the last point of its proof.
#[derive(Clone)]
pub struct Draft {
    pub plaintext: EscrowPlaintext,
    /// Random. Changing them before [`PaymentDrafter::complete_drafts`] gives a double spend with a valid proof.
    pub nullifiers: [Nullifier; 2],
    commitments: [NoteCommitment; 2],
    escrow: EscrowCiphertext,
    proof: PartialProof,
}

impl Draft {
    /// Returns the tag of the request that the payment pays.
    pub fn derive_request_tag(&self) -> RequestTag {
        derive_request_tag(&self.commitments[1])
    }
}

/// Returns the tag of the request that the generator pays with the output of `commitment`.
pub fn derive_request_tag(commitment: &NoteCommitment) -> RequestTag {
    RequestTag::from_secret(&commitment.0.as_bytes().as_chunks().0[0])
}

fn create_outputs(first_nullifier: &Nullifier, commitments: [NoteCommitment; 2]) -> [OutputNote; 2] {
    let mut rng = ChaCha8Rng::from_seed(*commitments[0].0.as_bytes());
    let change_tag = NoteTag(rng.random::<u128>().to_le_bytes());
    let payee_tag = derive_request_tag(&commitments[1]).derive_payment_tag(first_nullifier.into());
    [(commitments[0], change_tag), (commitments[1], payee_tag)].map(|(commitment, tag)| {
        let mut ciphertext = NoteCiphertext([0; NOTE_CIPHERTEXT_SIZE]);
        rng.fill_bytes(&mut ciphertext.0);
        OutputNote { commitment, tag, ciphertext }
    })
}

/// Creates the simulated payments of one ledger.
pub struct PaymentDrafter {
    pub ledger_id: LedgerId,
    pub escrow_key: EscrowPoint,
    circuit_version: AtomicU8,
    simulator: &'static ProofSimulator,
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
            circuit_version: CIRCUIT_VERSION.into(),
            simulator: &SIMULATOR,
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
        let proofs = self.simulator.start_proofs(plaintexts.len(), rng);
        let drafts = proofs.into_iter().zip(plaintexts).enumerate().map(|(index, (proof, &plaintext))| {
            let ephemeral_key = ephemeral_keys[index].try_into().expect("a random scalar is not zero");
            Draft {
                plaintext,
                nullifiers: [(); 2].map(|()| Nullifier(sample_field_element(rng))),
                commitments: [sample_field_element(rng), output_commitments[index]].map(NoteCommitment),
                escrow: keystreams[index].encrypt(ephemeral_key, &plaintext),
                proof,
            }
        });
        drafts.collect()
    }

    /// Completes all later drafts under a circuit version above `retired_version` and above those of the genesis.
    pub fn retire_circuit(&self, retired_version: u8) {
        self.circuit_version.fetch_max(retired_version.max(SWEEP_CIRCUIT_VERSION).saturating_add(1), Ordering::Relaxed);
    }

    /// Completes each draft as a valid payment under its roots.
    pub fn complete_drafts<'a>(&self, drafts: impl IntoIterator<Item = (&'a Draft, Roots)>) -> Vec<Payment> {
        let circuit_version = self.circuit_version.load(Ordering::Relaxed);
        let create_statement = |(draft, roots): (&'a Draft, Roots)| {
            let body = self.assemble_body(&roots, draft.nullifiers, draft.commitments, draft.escrow);
            let body = PaymentBody { circuit_version, ..body };
            let inputs = body.to_public_inputs(body.compute_hash(), self.escrow_key);
            (body, (&draft.proof, inputs))
        };
        let (bodies, statements): (Vec<_>, Vec<_>) = drafts.into_iter().map(create_statement).unzip();
        let proofs = self.simulator.finish_proofs(circuit_version, &statements);
        bodies.into_iter().zip(proofs).map(|(body, proof)| Payment { body, proof }).collect()
    }

    /// Returns a body whose tags and encrypted notes, which banks cannot interpret, are pseudorandom bytes.
    pub fn assemble_body(
        &self,
        roots: &Roots,
        nullifiers: [Nullifier; 2],
        commitments: [NoteCommitment; 2],
        escrow: EscrowCiphertext,
    ) -> PaymentBody {
        PaymentBody {
            ledger_id: self.ledger_id,
            circuit_version: CIRCUIT_VERSION,
            anchor_time_ms: roots.anchor.time_ms,
            anchor: roots.anchor.root,
            freeze_root: roots.freeze_root,
            nullifiers,
            outputs: create_outputs(&nullifiers[0], commitments),
            escrow,
            withdrawal: None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{random::derive_rng, simulator::PROVING_KEY};

    use septet_crypto::{AccountId, Digest, NoteRoot};

    #[test]
    fn creates_payments_that_verify_and_decrypt() {
        let mut rng = derive_rng(1, "test", 0);
        let secret_key = Fr::random(&mut rng);
        let escrow_key = AffinePoint::from(get_escrow_generator() * secret_key).try_into().unwrap();
        let drafter = PaymentDrafter::new(LedgerId(Digest([1; 32])), escrow_key);
        let (sender, recipient) = (AccountId(2.into()), AccountId(3.into()));
        let plaintexts: Vec<_> =
            (0..11).map(septet_crypto::Amount).map(|amount| EscrowPlaintext { sender, recipient, amount }).collect();
        let drafts = drafter.draft_payments(&plaintexts, &mut rng);
        let anchor = Anchor { time_ms: 4, root: NoteRoot(5.into()), note_count: 6 };
        let roots = Roots { anchor, freeze_root: FreezeRoot(7.into()) };
        let mut payments = drafter.complete_drafts(drafts.iter().map(|draft| (draft, roots)));

        for (Payment { body, .. }, expected) in payments.iter().zip(plaintexts) {
            let keystream = EscrowKeystream::derive(&(body.escrow.ephemeral_key.to_affine() * secret_key).into());
            assert_eq!(keystream.decrypt(&body.escrow), Ok(expected));
            let note =
                Note { blinding: keystream.get_output_blinding(), ..Note::for_deposit(recipient, expected.amount) };
            assert_eq!(note.commit(), body.outputs[1].commitment);
        }
        payments[9].body.anchor_time_ms += 1;
        let to_statement = |Payment { body, proof }| (body.to_public_inputs(body.compute_hash(), escrow_key), proof);
        let statements: Vec<_> = payments.into_iter().map(to_statement).collect();
        assert_eq!(septet_proof::find_invalid_proofs(PROVING_KEY.verifying_key(), &statements, &mut rng), [9]);
    }
}
