//! Real proofs for a whole workload. Payment `i` consumes the base state's account state at position `i`.

use super::{Generator, arrivals::Content};
use crate::{
    base_state::{self, HOME_BANK, SPENDABLE_STATE_COUNT},
    client::ProvingState,
    random::sample_field_element,
    simulator::{PaymentDrafter, ProvingCircuit, Roots, generate_proving_key},
    workload::{Action, Workload},
};
use anyhow::{Context, Result, ensure};
use futures::future::select_ok;
use rand::{CryptoRng, RngExt};
use septet_crypto::{
    Amount, BankId, EscrowPlaintext, EscrowRandomness, FreezeTree, FreezeWitness, NotePath, PartialNoteTree, PaymentId,
};
use septet_ledger::view::GetTile;
use septet_proof::{
    AccountAction, AccountInputs, AccountWitness, ProvenState, ProvingKey, StateSource, Transfer, TransitionWitness,
    circuit::Circuit,
};
use tokio::task::spawn_blocking;

/// Checks that every payment of `workload` can be proved before the run.
pub fn check_real_proof_workload(workload: &Workload) -> Result<()> {
    ensure!(workload.wallets.is_none(), "the workload has a [wallets] table, whose proofs are always simulated");
    let has_freeze = workload.events.iter().any(|event| matches!(event.action, Action::Freeze { .. }));
    ensure!(!has_freeze, "the workload has a freeze, which would invalidate the precomputed real proofs");
    let payment_count = workload.schedule_payments().count() as u64;
    let state_count = SPENDABLE_STATE_COUNT.min(workload.wallet_count.into());
    ensure!(
        payment_count <= state_count,
        "the workload has {payment_count} payments, but real proofs can spend only {state_count} states"
    );
    Ok(())
}

pub(super) struct RealProver {
    circuit: ProvingCircuit,
    proving_key: ProvingKey,
    roots: Roots,
    note_tree: PartialNoteTree,
    freeze_tree: FreezeTree,
}

impl RealProver {
    /// Downloads the tiles of the states that the workload spends.
    pub async fn new(generator: &Generator) -> Result<Self> {
        let payment_count = generator.assignment.workload.schedule_payments().count() as u64;
        let freeze_tree = FreezeTree::default();
        ensure!(generator.view.get_freeze_root() == freeze_tree.root(), "real proofs need an empty freeze list");
        let (circuit, ProvingState { roots, .. }) = generator.view.get_newest_state(&base_state::get_account(0));
        ensure!(circuit.month.is_some(), "real proofs need a ledger that starts with an account circuit");
        let proving_key = spawn_blocking(move || generate_proving_key(Circuit::ACCOUNT, circuit.version)).await?;
        let mut note_tree = PartialNoteTree::default();
        for tile in note_tree.find_missing_tiles(&Vec::from_iter(0..payment_count), roots.anchor.note_count) {
            let query = GetTile(tile);
            let downloads = BankId::ALL.map(|bank| Box::pin(generator.client.send_query(bank, &query)));
            note_tree.insert_tile(tile, select_ok(downloads).await?.0);
        }
        Ok(Self { circuit, proving_key, roots, note_tree, freeze_tree })
    }

    /// Proves that the owner of the state at `position` pays the recipient and amount of `scheduled`.
    pub fn prove_payment(
        &self,
        drafter: &PaymentDrafter,
        position: u64,
        scheduled: &EscrowPlaintext,
        rng: &mut impl CryptoRng,
    ) -> Result<Content> {
        let (state, tracing_secret) = base_state::get_spendable_state(position);
        let plaintext =
            EscrowPlaintext { sender: state.account, amount: scheduled.amount.min(state.balance), ..*scheduled };
        let gap = self.freeze_tree.find_gap(&plaintext.sender).expect("the freeze list is empty");
        let witness = AccountWitness {
            transition: TransitionWitness {
                spending_key: base_state::get_spending_key(position),
                home_bank: HOME_BANK,
                tracing_secret,
                source: StateSource::Latest(ProvenState { state, path: self.compute_path(position)? }),
                notes: [None],
                state_blinding: sample_field_element(rng),
                escrow_randomness: EscrowRandomness::generate(rng),
            },
            action: AccountAction::Transfer(Box::new(Transfer {
                id: Some(PaymentId(rng.random())),
                recipient: plaintext.recipient,
                amount: plaintext.amount,
                withdrawal_amount: Amount::ZERO,
                freeze_witness: FreezeWitness::Gap(gap),
            })),
        };
        let inputs = witness.compute_effects(&drafter.create_context(&self.circuit, &self.roots.anchor))?.inputs;
        let body = drafter.assemble_account_body(self.circuit.version, &self.roots, &inputs);
        let inputs = AccountInputs { binding: body.compute_hash(), ..inputs };
        let proof = septet_proof::prove(&self.proving_key, &inputs, &witness, rng)?;
        Ok(Content::Real(plaintext, Box::new((body, proof).into())))
    }

    fn compute_path(&self, position: u64) -> Result<NotePath> {
        let paths = self.note_tree.compute_paths(&[position], self.roots.anchor.note_count);
        Ok(paths.context("a bank served an incomplete tile")?.remove(0))
    }
}
