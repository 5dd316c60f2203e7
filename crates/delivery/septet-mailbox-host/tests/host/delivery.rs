//! Messages and snapshots, from the client through a relay.

use std::{sync::atomic::Ordering, time::Duration};

use futures::future::try_join_all;
use septet_crypto::{
    AccountId, Amount, BankId, Digest, EscrowRandomness, FieldElement, Note, Nullifier, PartialNoteTree, Signature,
    decode, encode,
};
use septet_fixtures::certify_checkpoint;
use septet_ledger::{
    AccountKind, Checkpoint, CommitCertificate, LedgerEntry, NoteCiphertext, NoteTag, Operation, OutputNote,
    STATE_CIPHERTEXT_SIZE, Sequence, merkle_log::compute_path_root, view::CommittedOperation,
};
use septet_mailbox::{
    Continuity, Cursor, MAX_SNAPSHOT_CONTENT_SIZE, MailboxError, Message, NoteLocation, Notice, OwnerKey, Receipt,
    RefusalCode, SealedMessage, Snapshot,
};
use septet_mailbox_client::HostError;
use septet_oblivious::RelayOptions;
use tokio::runtime::Handle;

use crate::{
    bank::derive_leaf,
    network::{Network, TIMEOUT, create_client, require_send},
};

pub fn create_notice(amount: u64) -> Message {
    Message::Notice(Notice {
        note: Note { owner: AccountId(1.into()), amount: Amount(amount), is_registered: false, blinding: 2.into() },
        nullifier: Nullifier(3.into()),
        anchor_time_ms: 4,
        request_tag: Some(NoteTag([5; 16])),
        memo: "m".repeat(64),
    })
}

/// Returns the receipt of an account operation whose output is at `position`. It is the last of `2^path_length` entries.
pub fn create_receipt(checkpoint: Checkpoint, position: u64, path_length: usize) -> Receipt {
    let (ephemeral_key, element) =
        (EscrowRandomness::from_uniform_bytes(&[1; 64]).derive_ephemeral_key(), FieldElement::from(position));
    let header = (checkpoint.ledger_id, 2u8, 0u64, checkpoint.anchor.root, 0u16);
    let transition = ([element, derive_leaf(position - 1).0, element], ephemeral_key, [element; 3]);
    let output =
        OutputNote { commitment: derive_leaf(position), tag: NoteTag([0; 16]), ciphertext: NoteCiphertext([0; _]) };
    let kind = AccountKind::Private { freeze_root: checkpoint.freeze_root, withdrawal: None };
    let body = encode(&(header, transition, [0u8; STATE_CIPHERTEXT_SIZE], element, output, [element; 3], kind));
    let operation = Operation::Account(decode(&body).unwrap());
    let (entry_count, path) = (1 << path_length, vec![Digest([9; 32]); path_length]);
    let entry =
        LedgerEntry { sequence: Sequence(entry_count - 1), time_ms: 0, operation_hash: operation.compute_hash() };
    let ledger_root = compute_path_root(entry.compute_hash(), entry.sequence.0, entry_count, &path).unwrap();
    let certified_checkpoint =
        certify_checkpoint(Checkpoint { entry_count, ledger_root, note_count: position + 1, ..checkpoint });
    Receipt {
        committed: CommittedOperation {
            operation,
            certificate: CommitCertificate { entry, path, certified_checkpoint },
        },
        location: None,
    }
}

async fn deliver_message(network: &Network, key: &OwnerKey, message: &Message) {
    let mut delivery = network.client.prepare_delivery(key.get_encryption_key(), message, &mut rand::rng()).unwrap();
    require_send(network.client.deliver_message(&mut delivery, TIMEOUT)).await.unwrap();
    assert!(delivery.is_complete());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn finds_five_old_payments_in_under_100_kb() {
    let network = Network::start_with(&Handle::current(), None, |ledger| ledger.append_block(0..70_000, &[])).await;
    let (key, context) = (OwnerKey::new(&[1; 32]), network.wait_for_context().await);
    let positions = [1, 20_001, 30_001, 40_001, 60_001];
    for position in positions {
        let witness =
            network.client.fetch_witness(&context, position, derive_leaf(position), &PartialNoteTree::default()).await;
        let location = (position != 1).then_some(NoteLocation::from_witness(&witness.unwrap()));
        let receipt = Receipt { location, ..create_receipt(*context.get_checkpoint(), position, 30) };
        deliver_message(&network, &key, &create_notice(position)).await;
        deliver_message(&network, &key, &Message::Receipt(receipt.into())).await;
    }
    network.ledger.send_modify(|ledger| ledger.append_block(70_000..300_000, &[]));
    let (committees, expected) = (network.file.verify_committees().unwrap(), network.wait_for_context().await);

    network.transferred_size.store(0, Ordering::Relaxed);
    let client = create_client(&network.file, "counted");
    let sessions = client.open_sessions(&key).unwrap();
    let inboxes = try_join_all(sessions.iter().map(|session| session.read_messages(Cursor::default(), Duration::ZERO)))
        .await
        .unwrap();
    assert_eq!((&inboxes[0].messages, inboxes[0].messages.len()), (&inboxes[1].messages, 10));
    let context = require_send(client.fetch_context(0)).await.unwrap();
    let mut found_positions = Vec::new();
    for message in &inboxes[0].messages {
        if let Message::Receipt(receipt) = message {
            let commitment = receipt.verify(&committees).unwrap().commitment;
            let witness = client.find_witness(
                &context,
                &receipt.committed.certificate,
                commitment,
                receipt.location.as_ref(),
                &[],
            );
            found_positions.push(require_send(witness).await.unwrap().path.position);
        }
    }
    let size = network.transferred_size.load(Ordering::Relaxed);
    println!("{size} bytes");
    assert_eq!((found_positions, context), (positions.into(), expected));
    assert!(size < 100_000, "{size}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn encrypts_each_copy_for_one_owner_and_host() {
    let network = Network::start_with(&Handle::current(), None, |ledger| ledger.append_block(0..1_000, &[])).await;
    let ([key, other_key], context) = ([1, 2].map(|byte| OwnerKey::new(&[byte; 32])), network.wait_for_context().await);
    // The longest path leaves no room for the siblings, and the two further signatures are dropped.
    let expected = Receipt {
        location: Some(NoteLocation { position: 7, siblings: None }),
        ..create_receipt(*context.get_checkpoint(), 7, 42)
    };
    let mut receipt = Receipt {
        location: Some(NoteLocation { position: 7, siblings: Some([[1.into(); 3]; 4]) }),
        ..expected.clone()
    };
    let signatures = &mut receipt.committed.certificate.certified_checkpoint.signatures.0;
    signatures.extend(BankId::ALL[5..].iter().map(|bank| (*bank, Signature([0; 64]))));
    let delivery = network
        .client
        .prepare_delivery(key.get_encryption_key(), &Message::Receipt(receipt.clone().into()), &mut rand::rng())
        .unwrap();
    let [(first_host, first), (second_host, second)] = &delivery.pending_writes[..] else { panic!("{delivery:?}") };
    assert!(
        first.mailbox_id != second.mailbox_id
            && first.message.chunks(8).zip(second.message.chunks(8)).all(|(left, right)| left != right)
    );
    let (sealed, ledger_id) =
        (SealedMessage::try_from(first.message.clone()).unwrap(), context.get_checkpoint().ledger_id);
    assert_eq!(
        key.open_message(&key.to_mailbox(ledger_id, first_host), &sealed),
        Ok(Message::Receipt(expected.into()))
    );
    assert_eq!(key.open_message(&key.to_mailbox(ledger_id, second_host), &sealed), Err(MailboxError::Undecryptable));
    assert_eq!(
        other_key.open_message(&key.to_mailbox(ledger_id, first_host), &sealed),
        Err(MailboxError::Undecryptable)
    );
    assert_eq!(
        network.client.prepare_delivery(&[0; 32], &create_notice(1), &mut rand::rng()),
        Err(MailboxError::WeakKey.into())
    );

    // A false location costs the payee one request, and a note that is not there is an error.
    let find_witness = |leaf| {
        network.client.find_witness(&context, &receipt.committed.certificate, leaf, receipt.location.as_ref(), &[])
    };
    assert_eq!(find_witness(derive_leaf(7)).await.unwrap().path.position, 7);
    assert_eq!(find_witness(derive_leaf(8)).await, Err(HostError::MissingNote));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reports_skipped_and_invalid_messages_and_keeps_snapshots() {
    let (network, key) = (Network::start().await, OwnerKey::new(&[1; 32]));
    let [session, other_session] = network.client.open_sessions(&key).unwrap();
    let session = session.connect_directly(RelayOptions::new(None).unwrap().dialer).unwrap();
    deliver_message(&network, &key, &create_notice(1)).await;
    let (host, mut write) = network
        .client
        .prepare_delivery(key.get_encryption_key(), &create_notice(2), &mut rand::rng())
        .unwrap()
        .pending_writes
        .remove(0);
    write.message[40] ^= 1;
    network.client.send_request(&host, &write).await.unwrap();
    let inbox = session.read_messages(Cursor::default(), TIMEOUT).await.unwrap();
    assert_eq!(
        (inbox.continuity, inbox.messages, inbox.invalid_count),
        (Continuity::Continued, vec![create_notice(1)], 1)
    );
    assert_eq!(other_session.read_messages(inbox.cursor, TIMEOUT).await.unwrap().continuity, Continuity::Reset);

    let create_snapshot = |version, size| Snapshot { version, content: vec![7; size].into() };
    for (version, size) in [(1, 0), (2, MAX_SNAPSHOT_CONTENT_SIZE)] {
        for session in [&session, &other_session] {
            session.store_snapshot(&create_snapshot(version, size), Some(inbox.cursor)).await.unwrap();
            assert!(session.read_snapshot().await.unwrap() == Some(create_snapshot(version, size)));
        }
    }
    let error = session.store_snapshot(&create_snapshot(2, 1), None).await.unwrap_err();
    assert_eq!(error.get_code(), Some(RefusalCode::OutdatedSnapshot));
    let error = session.store_snapshot(&create_snapshot(3, MAX_SNAPSHOT_CONTENT_SIZE + 1), None).await.unwrap_err();
    assert_eq!(error.to_string(), "the snapshot has 64972 bytes, expected at most 64971");
    let inbox = session.read_messages(Cursor::default(), TIMEOUT).await.unwrap();
    assert_eq!((inbox.continuity, inbox.messages, inbox.snapshot_version), (Continuity::Skipped, vec![], 2));
    assert_eq!(other_session.read_messages(Cursor::default(), TIMEOUT).await.unwrap().messages, [create_notice(1)]);
}
