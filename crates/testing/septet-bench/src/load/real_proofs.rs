//! Real proofs for a whole workload. Payment `i` spends the base state's note at position `i`.

use super::{Generator, arrivals::Content};
use crate::{
    base_state::{self, HOME_BANK, SPENDABLE_NOTE_COUNT},
    random::sample_field_element,
    simulator::{PROVING_KEY, PaymentDrafter, Roots},
    workload::{Action, Workload},
};
use anyhow::{Context, Result, ensure};
use futures::future::select_ok;
use rand::CryptoRng;
use septet_crypto::{Amount, BankId, EscrowPlaintext, EscrowRandomness, FreezeTree, NotePath, PartialNoteTree};
use septet_ledger::{Payment, view::GetTile};
use septet_proof::{SpentNote, Witness};

/// Checks that every payment of `workload` can be proved before the run.
pub fn check_real_proof_workload(workload: &Workload) -> Result<()> {
    let has_freeze = workload.events.iter().any(|event| matches!(event.action, Action::Freeze { .. }));
    ensure!(!has_freeze, "the workload has a freeze, which would invalidate the precomputed real proofs");
    let payment_count = workload.schedule_payments().count() as u64;
    let note_count = SPENDABLE_NOTE_COUNT.min(workload.wallet_count.into());
    ensure!(
        payment_count <= note_count,
        "the workload has {payment_count} payments, but real proofs can spend only {note_count} notes"
    );
    Ok(())
}

pub(super) struct RealProver {
    roots: Roots,
    note_tree: PartialNoteTree,
    freeze_tree: FreezeTree,
}

impl RealProver {
    /// Downloads the tiles of the notes that the workload spends.
    pub async fn new(generator: &Generator) -> Result<Self> {
        let payment_count = generator.assignment.workload.schedule_payments().count() as u64;
        let freeze_tree = FreezeTree::default();
        ensure!(generator.view.get_freeze_root() == freeze_tree.root(), "real proofs need an empty freeze list");
        let roots = generator.view.get_proving_state(&base_state::get_account(0), u64::MAX).roots;
        let mut note_tree = PartialNoteTree::default();
        for tile in note_tree.find_missing_tiles(&Vec::from_iter(0..payment_count), roots.anchor.note_count) {
            let query = GetTile(tile);
            let downloads = BankId::ALL.map(|bank| Box::pin(generator.client.send_query(bank, &query)));
            note_tree.insert_tile(tile, select_ok(downloads).await?.0);
        }
        Ok(Self { roots, note_tree, freeze_tree })
    }

    /// Proves that the owner of the note at `position` pays the recipient and amount of `scheduled`.
    pub fn prove_payment(
        &self,
        drafter: &PaymentDrafter,
        position: u64,
        scheduled: &EscrowPlaintext,
        rng: &mut impl CryptoRng,
    ) -> Result<Content> {
        let note = base_state::get_spendable_note(position);
        let plaintext = EscrowPlaintext { sender: note.owner, amount: scheduled.amount.min(note.amount), ..*scheduled };
        let witness = Witness {
            spending_key: base_state::get_spending_key(position),
            home_bank: HOME_BANK,
            change_amount: Amount(note.amount.0 - plaintext.amount.0),
            change_blinding: sample_field_element(rng),
            recipient: plaintext.recipient,
            amount: plaintext.amount,
            is_output_registered: false,
            gap: self.freeze_tree.find_gap(&plaintext.sender).expect("the freeze list is empty"),
            escrow_randomness: EscrowRandomness::generate(rng),
            inputs: [
                SpentNote { note, path: self.compute_path(position)? },
                SpentNote::generate_dummy(plaintext.sender, rng),
            ],
        };
        let effects = witness.compute_effects(&drafter.escrow_key);
        let commitments = effects.outputs.each_ref().map(|output| output.commit());
        let body = drafter.assemble_body(&self.roots, effects.nullifiers, commitments, effects.escrow);
        let inputs = body.to_public_inputs(body.compute_hash(), drafter.escrow_key);
        let proof = septet_proof::prove(&PROVING_KEY, &inputs, &witness, rng)?;
        Ok(Content::Real(plaintext, Box::new(Payment { body, proof })))
    }

    fn compute_path(&self, position: u64) -> Result<NotePath> {
        let paths = self.note_tree.compute_paths(&[position], self.roots.anchor.note_count);
        Ok(paths.context("a bank served an incomplete tile")?.remove(0))
    }
}
