//! Payments, openings, burns and sweeps with simulated proofs.

use rand::Rng;
use septet_bench::simulator::{ACCOUNT_SIMULATOR, Draft, PaymentDrafter, ProvingCircuit, Roots, SWEEP_SIMULATOR};
use septet_crypto::{AccountId, Month, MonthKey, Nullifier, hash_value};
use septet_ledger::{AccountBody, AccountKind, Checkpoint, ProvenOperation, SweepBody, TransitionHeader};
use septet_proof::{ACCOUNT_CIRCUIT_VERSION, CIRCUIT_VERSION, SWEEP_CIRCUIT_VERSION, SweepTransition};
use std::num::NonZeroU64;

/// What a client makes of a [`Draft`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum OperationKind {
    /// A private account operation, or a payment of the first circuit on a ledger that has only that one.
    Payment,
    /// The opening of a registered account.
    Opening(AccountId),
    /// The burn of what a court has seized from an account.
    Burn(AccountId, NonZeroU64),
    /// A sweep that absorbs the draft's note as its input `note_index`.
    Sweep { note_index: usize },
}

/// The ledger as a client has read it.
pub struct ProvingContext<'a> {
    pub drafter: &'a PaymentDrafter,
    pub checkpoint: Checkpoint,
    /// The month of the checkpoint's anchor. It is `None` on a ledger without the account circuit.
    pub month: Option<(Month, MonthKey)>,
}

/// Returns a nullifier that differs for each `nullifier` and `index`.
pub fn derive_nullifier(nullifier: Nullifier, index: u64) -> Nullifier {
    let hash = hash_value("simulation/nullifier", &(nullifier, index));
    Nullifier(septet_fixtures::derive_element("simulation/nullifier", u64::from_le_bytes(hash.0.as_chunks().0[0])))
}

impl ProvingContext<'_> {
    /// Returns a valid operation of `kind` with the nullifiers of `draft`.
    pub fn prove_operation(&self, draft: &Draft, kind: OperationKind, rng: &mut impl Rng) -> ProvenOperation {
        let Checkpoint { anchor, freeze_root, .. } = self.checkpoint;
        let version = if self.month.is_some() { ACCOUNT_CIRCUIT_VERSION } else { CIRCUIT_VERSION };
        let (circuit, drafts) =
            (ProvingCircuit { version, month: self.month }, [(draft, Roots { anchor, freeze_root })]);
        let create_body = || self.drafter.complete_account_payments(&circuit, drafts).remove(0).body;
        match kind {
            OperationKind::Payment => self.drafter.complete_operations(&circuit, drafts).remove(0),
            OperationKind::Opening(account) => {
                let body = create_body();
                let kind = AccountKind::Opening { account, tracing_point: body.transition.ephemeral_key };
                self.prove_body(AccountBody { kind, ..body }, rng)
            }
            OperationKind::Burn(account, amount) => {
                self.prove_body(AccountBody { kind: AccountKind::Burn { account, amount }, ..create_body() }, rng)
            }
            OperationKind::Sweep { note_index } => self.prove_sweep(create_body(), note_index, rng),
        }
    }

    fn get_month_key(&self) -> &MonthKey {
        &self.month.as_ref().expect("the ledger has the account circuits").1
    }

    fn prove_body(&self, body: AccountBody, rng: &mut impl Rng) -> ProvenOperation {
        let inputs = body.to_public_inputs(body.compute_hash(), self.drafter.escrow_key, self.get_month_key());
        let statement = (&ACCOUNT_SIMULATOR.start_proofs(1, rng)[0], inputs);
        (body, ACCOUNT_SIMULATOR.finish_proofs(ACCOUNT_CIRCUIT_VERSION, &[statement])[0]).into()
    }

    fn prove_sweep(&self, body: AccountBody, note_index: usize, rng: &mut impl Rng) -> ProvenOperation {
        let AccountBody { header, transition, state_ciphertext, id_nullifier, .. } = body;
        let mut note_nullifiers = std::array::from_fn(|index| derive_nullifier(id_nullifier, index as u64));
        note_nullifiers[note_index] = transition.note_nullifiers[0];
        let transition = SweepTransition {
            state_nullifier: transition.state_nullifier,
            state_commitment: transition.state_commitment,
            tracing_tag: transition.tracing_tag,
            ephemeral_key: transition.ephemeral_key,
            balance_ciphertext: transition.balance_ciphertext,
            note_nullifiers,
            position_ciphertext: [transition.position_ciphertext[0]; _],
        };
        let header = TransitionHeader { circuit_version: SWEEP_CIRCUIT_VERSION, ..header };
        let body = SweepBody { header, transition, state_ciphertext };
        let inputs = body.to_public_inputs(body.compute_hash(), self.drafter.escrow_key, self.get_month_key());
        let statement = (&SWEEP_SIMULATOR.start_proofs(1, rng)[0], inputs);
        (body, SWEEP_SIMULATOR.finish_proofs(SWEEP_CIRCUIT_VERSION, &[statement])[0]).into()
    }
}
