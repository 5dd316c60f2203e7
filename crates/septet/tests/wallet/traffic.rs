//! Other people's payments, with simulated proofs. The payer follows the protocol document, not the wallet's code.

use crate::common::{create_identity, wait_until};
use crate::network::Network;
use crate::user::User;
use chacha20poly1305::{ChaCha20Poly1305, KeyInit, Nonce, aead::Aead};
use futures::{StreamExt, stream};
use septet_bench::simulator::{PaymentDrafter, Roots, SIMULATOR};
use septet_console::ConsoleClient;
use septet_console::model::{OfficerRole, RegistrationRequest};
use septet_crypto::{AccountId, Amount, BankId, EscrowPlaintext, Hasher, Note, Nullifier, SpendingKey};
use septet_first_circuit::{Memo, PaymentRequest};
use septet_ledger::{NoteCiphertext, NoteTag, OutputNote, Payment, PaymentBody};
use septet_proof::{Proof, PublicInputs};
use std::time::Duration;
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
    let request_fields = [&[1][..], &fingerprint.0[..8], &[1], nonce].concat();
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

pub fn set_output(body: &mut PaymentBody, output: &Option<OutputNote>) {
    if let Some(output) = output {
        body.outputs[1] = OutputNote { tag: derive_payment_tag(output.tag, &body.nullifiers[0]), ..*output };
    }
}

impl Network {
    /// Commits one payment for each of `outputs`. `None` pays an unrelated account.
    pub async fn commit_outputs(&self, outputs: &[Option<OutputNote>]) {
        self.commit_payments(outputs, set_output).await;
    }

    /// Commits one payment for each of `items`, after `edit_body` has changed it.
    pub async fn commit_payments<T>(&self, items: &[T], edit_body: impl Fn(&mut PaymentBody, &T)) {
        let status = self.get_status().await;
        let (checkpoint, escrow_key) = (status.certified_checkpoint.checkpoint, status.parameters.escrow_key.unwrap());
        let (drafter, roots) = (
            PaymentDrafter::new(checkpoint.ledger_id, escrow_key),
            Roots { anchor: checkpoint.anchor, freeze_root: checkpoint.freeze_root },
        );
        let payments = items.chunks(256).flat_map(|items| simulate_payments(&drafter, roots, items, &edit_body));
        let submissions = stream::iter(payments.zip(self.clients.iter().cycle()));
        submissions
            .for_each_concurrent(256, |(payment, client)| {
                wait_until("a payment commits", async move || client.submit_payment(&payment).await.is_ok())
            })
            .await;
        self.wait_for_all_banks().await;
    }

    /// Registers `count` accounts of other people.
    pub async fn register_other_accounts(&self, count: usize) {
        let consoles = BankId::ALL.map(|bank| self.sign_in(bank, OfficerRole::Maker));
        let register_account = async |console: &ConsoleClient| {
            let account_key = SpendingKey::generate(&mut rand::rng()).derive_account_key();
            console
                .register_customer(&RegistrationRequest { account_key, identity: create_identity(1) })
                .await
                .unwrap();
        };
        stream::iter(consoles.iter().cycle().take(count)).for_each_concurrent(112, register_account).await;
        self.wait_for_all_banks().await;
    }

    /// Pays `amount` to each of `count` new requests of `user`.
    pub async fn pay_new_requests(&self, user: &User, count: usize, amount: u64) {
        let requests = user.create_requests(count).await;
        self.commit_outputs(
            &requests.iter().map(|request| Some(create_output(request, amount, amount))).collect::<Vec<_>>(),
        )
        .await;
    }
}

impl User {
    pub async fn create_requests(&self, count: usize) -> Vec<PaymentRequest> {
        let (mut wallet, mut requests) = (self.open_first_circuit_wallet(), Vec::new());
        for _ in 0..count {
            requests.push(wallet.create_request(None, Memo::default(), Duration::from_hours(1)).await.unwrap());
        }
        requests
    }
}

pub fn simulate_proof(inputs: PublicInputs) -> Proof {
    SIMULATOR.finish_proofs(septet_proof::CIRCUIT_VERSION, &[(&SIMULATOR.start_proofs(1, &mut rand::rng())[0], inputs)])
        [0]
}

pub fn simulate_payments<T>(
    drafter: &PaymentDrafter,
    roots: Roots,
    items: &[T],
    edit_body: impl Fn(&mut PaymentBody, &T),
) -> Vec<Payment> {
    let plaintext = EscrowPlaintext { sender: AccountId(1.into()), recipient: AccountId(2.into()), amount: Amount(3) };
    let drafts = drafter.draft_payments(&vec![plaintext; items.len()], &mut rand::rng());
    let mut payments = drafter.complete_drafts(drafts.iter().map(|draft| (draft, roots)));
    for (Payment { body, proof }, item) in payments.iter_mut().zip(items) {
        let proved_body = body.clone();
        edit_body(body, item);
        if *body != proved_body {
            *proof = simulate_proof(body.to_public_inputs(body.compute_hash(), drafter.escrow_key));
        }
    }
    payments
}
