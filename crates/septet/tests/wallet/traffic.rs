//! Other people's payments, with simulated proofs. The payer follows the protocol document, not the wallet's code.

use crate::common::{TIMEOUT, create_identity, retry_until_ok, wait_until};
use crate::network::Network;
use crate::user::User;
use chacha20poly1305::{ChaCha20Poly1305, KeyInit, Nonce, aead::Aead};
use futures::{StreamExt, future::BoxFuture, stream};
use septet_bench::simulator::{
    ACCOUNT_SIMULATOR, AccountPayment, PaymentDrafter, ProvingCircuit, Roots, SWEEP_SIMULATOR,
};
use septet_console::ConsoleClient;
use septet_console::model::{OfficerRole, RegistrationRequest};
use septet_crypto::{AccountId, Address, Amount, BankId, EscrowPlaintext, Hasher, Note, Nullifier, SpendingKey};
use septet_ledger::view::CommittedOperation;
use septet_ledger::{AccountBody, Checkpoint, NoteCiphertext, NoteTag, OutputNote, ProvenOperation};
use septet_mailbox::{Message, Receipt};
use septet_mailbox_client::MailboxClient;
use septet_oblivious::{Discovery, ObliviousClient, RelayOptions};
use septet_proof::{Proof, circuit::Circuit};
use septet_wallet::{Memo, Options, PaymentRequest, ProofTask, Prover};
use std::{sync::Arc, time::Duration};
use x25519_dalek::{X25519_BASEPOINT_BYTES, x25519};

/// Pays `amount` to `request`, while the ciphertext claims `claimed_amount`. Every call reuses the same randomness.
pub fn create_output(request: &PaymentRequest, amount: u64, claimed_amount: u64) -> OutputNote {
    let note =
        Note { owner: request.address.account_id, amount: Amount(amount), is_registered: false, blinding: 7.into() };
    create_note_output(request, note, claimed_amount)
}

/// Like [`create_output`], for a given `note`.
pub fn create_note_output(request: &PaymentRequest, note: Note, claimed_amount: u64) -> OutputNote {
    let [shared_secret, ephemeral_key] =
        [request.address.encryption_key, X25519_BASEPOINT_BYTES].map(|point| x25519([7; 32], point));
    let key_material = [shared_secret, ephemeral_key, request.address.encryption_key, *note.commit().0.as_bytes()];
    let key = Hasher::new("septet/note-key/v1").update(key_material.as_flattened()).finalize();
    let fingerprint = Hasher::new("septet/request-fingerprint/v1")
        .update(&request.tag.0)
        .update(&request.expiry_seconds.to_le_bytes())
        .finalize();
    let (secret, nonce) = request.tag.0.split_at(12);
    let request_fields = [&[1][..], &fingerprint.0[..8], &[1], nonce, &secret[..3], &secret[5..10]].concat();
    let mut plaintext =
        [&[1][..], &claimed_amount.to_le_bytes(), note.blinding.as_bytes(), &[0], &request_fields].concat();
    plaintext.resize(128, 0);
    let sealed = ChaCha20Poly1305::new(&key.0.into()).encrypt(&Nonce::default(), plaintext.as_slice()).unwrap();
    let ciphertext = NoteCiphertext([&ephemeral_key[..], &sealed].concat().try_into().unwrap());
    OutputNote {
        commitment: note.commit(),
        tag: NoteTag([secret, &[0, 0, 0, 2]].concat().try_into().unwrap()),
        ciphertext,
    }
}

/// Returns the tag with which the payment of `nullifier` pays the request with the lookup `tag`. Any other tag stays unchanged.
pub fn derive_payment_tag(tag: NoteTag, nullifier: &Nullifier) -> NoteTag {
    if !tag.0.ends_with(&[0, 0, 0, 2]) {
        return tag;
    }
    let authenticator =
        Hasher::new("septet/tag-authenticator/v1").update(&tag.0).update(&nullifier.0.as_bytes()[..5]).finalize();
    let request_id = Hasher::new("septet/request-id/v1").update(&tag.0).finalize();
    NoteTag([&authenticator.0[..3], &tag.0[3..5], &request_id.0[5..16]].concat().try_into().unwrap())
}

pub fn set_output(body: &mut AccountBody, output: &Option<OutputNote>) {
    if let Some(output) = output {
        body.output = OutputNote { tag: derive_payment_tag(output.tag, &body.transition.state_nullifier), ..*output };
    }
}

/// Proves any statement with the trapdoor of the tests' parameters.
#[derive(Clone, Copy)]
pub struct SimulatedProver {
    account_version: u8,
    sweep_version: Option<u8>,
}

impl Prover for SimulatedProver {
    fn prove(&self, task: ProofTask) -> BoxFuture<'static, Result<Proof, String>> {
        let rng = &mut rand::rng();
        let proofs = match task {
            ProofTask::Account(task) => ACCOUNT_SIMULATOR
                .finish_proofs(self.account_version, &[(&ACCOUNT_SIMULATOR.start_proofs(1, rng)[0], task.0)]),
            ProofTask::Sweep(task) => SWEEP_SIMULATOR
                .finish_proofs(self.sweep_version.unwrap(), &[(&SWEEP_SIMULATOR.start_proofs(1, rng)[0], task.0)]),
        };
        Box::pin(std::future::ready(Ok(proofs[0])))
    }
}

/// Creates operations under one anchor.
pub struct Traffic {
    drafter: PaymentDrafter,
    circuit: ProvingCircuit,
    roots: Roots,
}

impl Traffic {
    /// Returns one operation for each of `items`, after `edit_body` has changed it.
    pub fn simulate_operations<T>(
        &self,
        items: &[T],
        edit_body: impl Fn(&mut AccountBody, &T),
    ) -> Vec<ProvenOperation> {
        let plaintext =
            EscrowPlaintext { sender: AccountId(1.into()), recipient: AccountId(2.into()), amount: Amount(3) };
        let drafts = self.drafter.draft_payments(&vec![plaintext; items.len()], &mut rand::rng());
        let payments =
            self.drafter.complete_account_payments(&self.circuit, drafts.iter().map(|draft| (draft, self.roots)));
        let edit_payment = |(AccountPayment { mut body, mut proof }, item)| {
            let proved_body = body.clone();
            edit_body(&mut body, item);
            if body != proved_body {
                let month_key = &self.circuit.month.unwrap().1;
                let inputs = body.to_public_inputs(body.compute_hash(), self.drafter.escrow_key, month_key);
                let partial = &ACCOUNT_SIMULATOR.start_proofs(1, &mut rand::rng())[0];
                proof = ACCOUNT_SIMULATOR.finish_proofs(self.circuit.version, &[(partial, inputs)])[0];
            }
            (body, proof).into()
        };
        payments.into_iter().zip(items).map(edit_payment).collect()
    }
}

impl Network {
    pub async fn create_prover(&self) -> SimulatedProver {
        let parameters = self.get_status().await.parameters;
        let get_version = |circuit| parameters.find_circuit(circuit).map(|found| found.circuit_version);
        SimulatedProver {
            account_version: get_version(&Circuit::ACCOUNT).unwrap(),
            sweep_version: get_version(&Circuit::SWEEP),
        }
    }

    /// Returns `options` with simulated proofs and without delays.
    pub async fn create_options(&self, mut options: Options) -> Options {
        options.settings.max_delay_ms = 0;
        Options { prover: Some(Arc::new(self.create_prover().await)), ..options }
    }

    pub async fn create_traffic(&self) -> Traffic {
        let (checkpoint, parameters) = retry_until_ok(async || {
            let checkpoint = self.get_checkpoint().await;
            let parameters = self.clients[0].get_parameters(&checkpoint.parameters_hash).await;
            parameters.map(|parameters| (checkpoint, parameters))
        })
        .await;
        let (month, &month_key) = parameters.find_month_key(checkpoint.anchor.time_ms).unwrap();
        let version = self.create_prover().await.account_version;
        Traffic {
            drafter: PaymentDrafter::new(checkpoint.ledger_id, parameters.public.escrow_key.unwrap()),
            circuit: ProvingCircuit { version, month: Some((month, month_key)) },
            roots: Roots { anchor: checkpoint.anchor, freeze_root: checkpoint.freeze_root },
        }
    }

    /// Commits one payment for each of `outputs`, and tells no payee. `None` pays an unrelated account.
    pub async fn commit_outputs(&self, outputs: &[Option<OutputNote>]) {
        self.commit_payments(outputs, set_output).await;
    }

    /// Like [`Self::commit_outputs`], and stores the receipt of each output in the mailboxes of `payee`.
    pub async fn deliver_outputs(&self, payee: &Address, outputs: &[Option<OutputNote>]) {
        let operations = self.commit_payments(outputs, set_output).await.into_iter().zip(outputs);
        self.deliver_receipts(payee, operations.filter_map(|(committed, output)| output.and(Some(committed)))).await;
    }

    pub fn connect_hosts(&self) -> MailboxClient {
        let discovery = Discovery::from_network(&self.devnet.network).unwrap().unwrap();
        MailboxClient::new(ObliviousClient::new(discovery, RelayOptions::new(None).unwrap()))
    }

    /// Waits until every host serves the banks' freeze root.
    pub async fn wait_for_freeze_root(&self) {
        let expected = self.get_checkpoint().await.freeze_root;
        self.wait_for_hosts("the host has the freeze root", |checkpoint| checkpoint.freeze_root == expected).await;
    }

    /// Waits until every host and bank serves an anchor that is later than this call. A wallet compares a request's
    /// expiry with the time of its anchor.
    pub async fn wait_for_new_anchor(&self) {
        let time_ms = jiff::Timestamp::now().as_millisecond() as u64;
        self.wait_for_hosts("the host has a new anchor", |checkpoint| checkpoint.anchor.time_ms > time_ms).await;
        self.wait_for_all_banks().await;
    }

    async fn wait_for_hosts(&self, description: &str, condition: impl Fn(&Checkpoint) -> bool) {
        let hosts = self.connect_hosts();
        for host in hosts.list_hosts() {
            wait_until(description, async || {
                let response = hosts.send_request(&host, &septet_mailbox::GetContext { min_note_count: 0 }).await;
                response.is_ok_and(|response| condition(&response.certified_checkpoint.checkpoint))
            })
            .await;
        }
    }

    pub async fn deliver_receipts(&self, payee: &Address, operations: impl IntoIterator<Item = CommittedOperation>) {
        let hosts = self.connect_hosts();
        let deliver_receipt = async |committed| {
            let message = Message::Receipt(Receipt { committed, location: None }.into());
            let mut delivery = hosts.prepare_delivery(&payee.encryption_key, &message, &mut rand::rng()).unwrap();
            wait_until("both hosts have the receipt", async || {
                hosts.deliver_message(&mut delivery, TIMEOUT).await.is_ok() && delivery.is_complete()
            })
            .await;
        };
        stream::iter(operations).for_each_concurrent(32, deliver_receipt).await;
    }

    /// Commits one payment for each of `items`, after `edit_body` has changed it.
    pub async fn commit_payments<T>(
        &self,
        items: &[T],
        edit_body: impl Fn(&mut AccountBody, &T),
    ) -> Vec<CommittedOperation> {
        let traffic = self.create_traffic().await;
        let operations = items.chunks(256).flat_map(|items| traffic.simulate_operations(items, &edit_body));
        let submissions = stream::iter(operations.zip(self.clients.iter().cycle())).map(async |(operation, client)| {
            let certificate = retry_until_ok(async || client.submit_operation(&operation, Duration::ZERO).await).await;
            CommittedOperation { operation: operation.get_operation().clone(), certificate }
        });
        let committed = submissions.buffered(512).collect().await;
        self.wait_for_all_banks().await;
        committed
    }

    /// Registers `count` accounts of other people, and returns their ids.
    pub async fn register_other_accounts(&self, count: usize) -> Vec<AccountId> {
        let consoles = BankId::ALL.map(|bank| self.sign_in(bank, OfficerRole::Maker));
        let register_account = async |(console, bank): (&ConsoleClient, BankId)| {
            let account_key = SpendingKey::generate(&mut rand::rng()).derive_account_key();
            console
                .register_customer(&RegistrationRequest { account_key, identity: create_identity(1) })
                .await
                .unwrap();
            AccountId::derive(&account_key, bank)
        };
        let registrations = stream::iter(consoles.iter().zip(BankId::ALL).cycle().take(count)).map(register_account);
        let account_ids = registrations.buffer_unordered(112).collect().await;
        self.wait_for_all_banks().await;
        account_ids
    }

    /// Pays `amount` to each of `count` new requests of `user`.
    pub async fn pay_new_requests(&self, user: &User, count: usize, amount: u64) {
        let requests = user.create_requests(count).await;
        let outputs = Vec::from_iter(requests.iter().map(|request| Some(create_output(request, amount, amount))));
        self.deliver_outputs(&requests[0].address, &outputs).await;
    }
}

impl User {
    pub async fn create_requests(&self, count: usize) -> Vec<PaymentRequest> {
        let (wallet, mut requests) = (self.open_wallet(), Vec::new());
        for _ in 0..count {
            requests.push(wallet.create_request(None, Memo::default(), Duration::from_hours(1)).await.unwrap());
        }
        requests
    }
}
