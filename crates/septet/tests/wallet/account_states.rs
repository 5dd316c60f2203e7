//! Account operations and sweeps with real proofs. The payer follows the protocol document, not a wallet's code.

use crate::archive::check_reveal;
use crate::common::retry_until_ok;
use crate::network::{HOME_BANK, Network};
use crate::traffic::{create_note_output, derive_payment_tag};
use crate::user::User;
use rand::rng;
use septet_api::{ClientError, ErrorCode};
use septet_console::model::OfficerRole;
use septet_crypto::{
    AccountId, AccountState, Amount, EscrowRandomness, FieldElement, FreezeTree, FreezeWitness, Note, NoteCommitment,
    NotePath, Nullifier, PartialNoteTree, PaymentId, SpendingKey, Subaccount, TileId, TracingSecret,
};
use septet_ledger::{
    AccountBody, AccountKind, CommitCertificate, CommitteeChain, NOTE_CIPHERTEXT_SIZE, NoteCiphertext, NoteTag,
    OutputNote, ProvenOperation, STATE_CIPHERTEXT_SIZE, StateCiphertext, SweepBody, TransitionHeader, Withdrawal,
    WithdrawalClaim,
    view::{CommittedMonths, FindPayment, GetStatus, GetTile, NullifierStatus, ProvingParameters},
};
use septet_proof::{
    AccountAction, AccountEffects, AccountMode, AccountWitness, LedgerContext, ProvenState, ProvingKey, SpentNote,
    StateSource, SweepWitness, Transfer, TransitionWitness, circuit::Circuit, prove,
};
use septet_wallet::{Memo, PaymentRequest};
use std::{num::NonZeroU64, time::Duration};

const ACCOUNT_VERSION: u8 = 2;
const SWEEP_VERSION: u8 = 3;
const BENEFICIARY: &str = "DE89370400440532013000";
const WITHDRAWAL_AMOUNT: NonZeroU64 = NonZeroU64::new(30).unwrap();
const STATE_CIPHERTEXT: StateCiphertext = StateCiphertext([1; STATE_CIPHERTEXT_SIZE]);

/// Downloads the key of `circuit` from a worker, as the certified parameters name it.
async fn download_key(network: &Network, circuit: &Circuit) -> ProvingKey {
    let client = &network.clients[HOME_BANK.to_index()];
    let hash = client.send_query(&GetStatus).await.unwrap().parameters.find_circuit(circuit).unwrap().proving_key_hash;
    ProvingKey::from_bytes(&client.download_proving_key(&hash, |_, _| {}).await.unwrap(), &hash).unwrap()
}

/// The owner of one account, with the ledger as it last read it.
struct Payer<'a> {
    network: &'a Network,
    spending_key: SpendingKey,
    tracing_secret: TracingSecret,
    account_key: ProvingKey,
    sweep_key: ProvingKey,
}

/// The newest anchor, and all leaves under it.
struct LedgerView {
    header: TransitionHeader,
    context: LedgerContext,
    leaves: Vec<FieldElement>,
}

impl LedgerView {
    async fn fetch(network: &Network) -> Self {
        network.wait_for_anchor().await;
        let client = &network.clients[HOME_BANK.to_index()];
        let checkpoint = client.send_query(&GetStatus).await.unwrap().certified_checkpoint.checkpoint;
        let parameters = client.get_parameters(&checkpoint.parameters_hash).await.unwrap();
        parameters.verify(&checkpoint).unwrap();
        let without_keys =
            parameters.months.clone().map(|months| CommittedMonths { schedule: Default::default(), ..months });
        for months in [None, without_keys] {
            assert!(ProvingParameters { months, ..parameters.clone() }.verify(&checkpoint).is_err());
        }
        let (month, &month_key) = parameters.find_month_key(checkpoint.anchor.time_ms).unwrap();
        let escrow_key = parameters.public.escrow_key.unwrap();
        let context = LedgerContext { anchor: checkpoint.anchor.root, escrow_key, month, month_key };
        let header = TransitionHeader {
            ledger_id: checkpoint.ledger_id,
            circuit_version: ACCOUNT_VERSION,
            anchor_time_ms: checkpoint.anchor.time_ms,
            anchor: context.anchor,
            month: context.month,
        };
        let query = GetTile(TileId { level: 0, index: 0, width: checkpoint.anchor.note_count.try_into().unwrap() });
        let leaves = retry_until_ok(async || network.clients[HOME_BANK.to_index()].send_query(&query).await).await;
        Self { header, context, leaves }
    }

    fn find_path(&self, commitment: NoteCommitment) -> NotePath {
        let position = self.leaves.iter().position(|leaf| *leaf == commitment.0).expect("the leaf is under the anchor");
        let mut tree = PartialNoteTree::default();
        let tile = TileId { level: 0, index: 0, width: self.leaves.len().try_into().unwrap() };
        tree.insert_tile(tile, self.leaves.clone());
        tree.compute_paths(&[position as u64], self.leaves.len() as u64).unwrap().remove(0)
    }
}

impl Payer<'_> {
    fn get_account(&self) -> AccountId {
        AccountId::derive(&self.spending_key.derive_account_key(), HOME_BANK)
    }

    fn prove_state(&self, view: &LedgerView, state: AccountState) -> ProvenState {
        ProvenState { state, path: view.find_path(state.commit(&self.tracing_secret)) }
    }

    fn build_transition<const NOTE_COUNT: usize>(
        &self,
        view: &LedgerView,
        source: StateSource,
        notes: &[Note],
    ) -> TransitionWitness<NOTE_COUNT> {
        let spend_note = |&note: &Note| SpentNote { note, path: view.find_path(note.commit()) };
        TransitionWitness {
            spending_key: self.spending_key.clone(),
            home_bank: HOME_BANK,
            tracing_secret: self.tracing_secret.clone(),
            source,
            notes: std::array::from_fn(|index| notes.get(index).map(spend_note)),
            state_blinding: rand::random::<u64>().into(),
            escrow_randomness: EscrowRandomness::generate(&mut rng()),
        }
    }

    /// Proves a payment of `request`, always with the same id and withdrawal, or else the opening.
    fn prove_operation(
        &self,
        view: &LedgerView,
        (source, notes): (StateSource, &[Note]),
        request: Option<&PaymentRequest>,
    ) -> (ProvenOperation, AccountBody, AccountState) {
        let action = request.map_or(AccountAction::Opening, |request| {
            AccountAction::Transfer(Box::new(Transfer {
                id: Some(PaymentId([7; 16])),
                recipient: request.address.account_id,
                amount: request.amount.unwrap(),
                withdrawal_amount: WITHDRAWAL_AMOUNT.into(),
                freeze_witness: FreezeWitness::Gap(FreezeTree::default().find_gap(&self.get_account()).unwrap()),
            }))
        });
        let witness = AccountWitness { transition: self.build_transition(view, source, notes), action };
        let AccountEffects { inputs, new_state, output } = witness.compute_effects(&view.context).unwrap();
        let output = match request {
            Some(request) => {
                let output = create_note_output(request, output, output.amount.0);
                OutputNote { tag: derive_payment_tag(output.tag, &inputs.transition.state_nullifier), ..output }
            }
            None => {
                let ciphertext = NoteCiphertext([0; NOTE_CIPHERTEXT_SIZE]);
                OutputNote { commitment: output.commit(), tag: NoteTag(rand::random()), ciphertext }
            }
        };
        let beneficiary_commitment = WithdrawalClaim::commit_beneficiary(BENEFICIARY, &[9; 32]);
        let withdrawal = Some(Withdrawal { amount: WITHDRAWAL_AMOUNT, paying_bank: HOME_BANK, beneficiary_commitment });
        let kind = match inputs.mode {
            AccountMode::Private { freeze_root, .. } => AccountKind::Private { freeze_root, withdrawal },
            AccountMode::Opening { account, tracing_point } => AccountKind::Opening { account, tracing_point },
            AccountMode::Burn { .. } => unreachable!("the action is no burn"),
        };
        let body = AccountBody {
            header: view.header,
            transition: inputs.transition,
            state_ciphertext: STATE_CIPHERTEXT,
            id_nullifier: inputs.id_nullifier,
            output,
            escrow_ciphertext: inputs.escrow_ciphertext,
            kind,
        };
        let inputs = body.to_public_inputs(body.compute_hash(), view.context.escrow_key, &view.context.month_key);
        let proof = prove(&self.account_key, &inputs, &witness, &mut rng()).unwrap();
        ((body.clone(), proof).into(), body, new_state)
    }

    fn prove_sweep(&self, view: &LedgerView, source: StateSource, notes: &[Note]) -> (ProvenOperation, AccountState) {
        let witness: SweepWitness = self.build_transition(view, source, notes);
        let (inputs, new_state) = witness.compute_effects(&view.context).unwrap();
        let header = TransitionHeader { circuit_version: SWEEP_VERSION, ..view.header };
        let body = SweepBody { header, transition: inputs.transition, state_ciphertext: STATE_CIPHERTEXT };
        let inputs = body.to_public_inputs(body.compute_hash(), view.context.escrow_key, &view.context.month_key);
        ((body, prove(&self.sweep_key, &inputs, &witness, &mut rng()).unwrap()).into(), new_state)
    }

    /// Returns the first result that is not transient. A certificate is verified.
    async fn submit_operation(
        &self,
        bank_index: usize,
        operation: &ProvenOperation,
    ) -> Result<CommitCertificate, septet_api::ApiError> {
        let client = &self.network.clients[bank_index];
        let certificate = retry_until_ok(async || match client.submit_operation(operation, Duration::ZERO).await {
            Err(ClientError::Api(error)) if !error.code.is_transient() => Ok(Err(error)),
            result => result.map(Ok),
        })
        .await?;
        let committees = CommitteeChain::new(self.network.devnet.banks[0].genesis.clone());
        certificate.verify_operation(&committees, operation.get_operation()).unwrap();
        Ok(certificate)
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn commits_an_opening_a_payment_and_a_sweep() {
    let network = Network::start().await;
    let payer = Payer {
        network: &network,
        spending_key: SpendingKey::generate(&mut rng()),
        tracing_secret: TracingSecret::generate(&mut rng()),
        account_key: download_key(&network, &Circuit::ACCOUNT).await,
        sweep_key: download_key(&network, &Circuit::SWEEP).await,
    };
    let (account, payee) = (payer.get_account(), User::create(&network, 0).await);
    network.register_account(payer.spending_key.derive_account_key()).await;
    let deposits = [500, 300, 200].map(|amount| Note::for_deposit(account, Amount(amount)));
    for deposit in deposits {
        network.make_deposit(account, deposit.amount.0).await;
    }
    let wallet = payee.open_wallet();
    let request = wallet.create_request(Some(Amount(120)), Memo::default(), Duration::from_hours(1)).await.unwrap();
    drop(wallet);

    let view = LedgerView::fetch(&network).await;
    let (opening, _, state) =
        payer.prove_operation(&view, (StateSource::Opening, &[Note::for_registration(account)]), None);
    payer.submit_operation(0, &opening).await.unwrap();

    // Two subaccounts work at once, so one batch can have both kinds.
    let view = LedgerView::fetch(&network).await;
    let (source, subaccount) = (payer.prove_state(&view, state), Subaccount::try_from(5).unwrap());
    let (payment, body, state) =
        payer.prove_operation(&view, (StateSource::Latest(source.clone()), &deposits[..1]), Some(&request));
    let (sweep, swept_state) = payer.prove_sweep(&view, StateSource::NewSubaccount(subaccount, source), &deposits[1..]);
    assert_eq!([state.balance, swept_state.balance], [Amount(350), Amount(500)]);
    for (operation, other) in [(&payment, &sweep), (&sweep, &payment)] {
        let mut forged = operation.clone();
        forged.proof = other.proof;
        assert_eq!(payer.submit_operation(1, &forged).await.unwrap_err().code, ErrorCode::InvalidProof);
    }
    let results = tokio::join!(payer.submit_operation(1, &payment), payer.submit_operation(1, &sweep));
    let (entry, _) = (results.0.unwrap().entry, results.1.unwrap());

    // Another subaccount cannot pay the id again, and the payment itself still returns its certificate.
    let view = LedgerView::fetch(&network).await;
    let source = StateSource::Latest(payer.prove_state(&view, swept_state));
    let error = payer.submit_operation(6, &payer.prove_operation(&view, (source, &[]), Some(&request)).0).await;
    let error = error.unwrap_err();
    assert_eq!((error.code, error.sequence), (ErrorCode::RepeatedId, Some(entry.sequence)));
    assert_eq!(payer.submit_operation(6, &payment).await.unwrap().entry, entry);

    // The second tag of subaccount 0 finds the payment, and a reveal decrypts it.
    let tracing_key = payer.tracing_secret.derive_tracing_key(account, body.header.month, &view.context.month_key);
    let query = FindPayment(Nullifier(tracing_key.derive_tag(Subaccount::MAIN, state.index - 1).0));
    let status = retry_until_ok(async || network.clients[3].send_query(&query).await).await;
    assert!(matches!(&status, NullifierStatus::Spent(found) if found.certificate.entry == entry), "{status:?}");
    let rows = check_reveal(&network, &payee, &entry.to_reference().to_string()).await;
    assert!(rows.contains(&account.to_string()), "{rows}");

    let claim = WithdrawalClaim { reference: entry.to_reference(), beneficiary: BENEFICIARY.into(), blinding: [9; 32] };
    let payout = network.sign_in(HOME_BANK, OfficerRole::Maker).pay_out_withdrawal(&claim).await.unwrap();
    assert_eq!(payout.amount, WITHDRAWAL_AMOUNT.into());

    // The wallet finds the payment by its tag, and spends it.
    assert_eq!(payee.run_command(&["sync", "--full"]).await["balance"]["available"], "1.20");
    let recipient = User::create(&network, 0).await;
    payee.run_command(&["pay", &recipient.create_request("1.00", "").await]).await;
    assert_eq!(payee.sync_balance().await, "0.20");
}
