//! The mailbox hosts of a running devnet.

use crate::{
    assert_configuration_error, assert_fails, create_command,
    devnet::TestDevnet,
    relays::{TIMEOUT, commit_payment, create_client, read_network, retry_until_some, select_worker},
};
use futures::future::join_all;
use rand::RngExt as _;
use septet_crypto::{AccountId, Amount, Note, Nullifier, poseidon::Domain};
use septet_ledger::view::CommittedOperation;
use septet_mailbox::{Continuity, Cursor, Message, Notice, OwnerKey, Receipt};
use septet_mailbox_client::{MailboxClient, OwnerSession};
use std::{cell::Cell, fs, time::Duration};
use tokio::process::{Child, Command};

fn create_notice(amount: u64) -> Message {
    let note = Note { owner: AccountId(1.into()), amount: Amount(amount), is_registered: false, blinding: 2.into() };
    Message::Notice(Notice {
        note,
        nullifier: Nullifier(3.into()),
        anchor_time_ms: 4,
        request_tag: None,
        memo: "Rent".into(),
    })
}

async fn read_all_messages(session: &OwnerSession) -> (Vec<Message>, Cursor) {
    let (mut messages, mut cursor) = (Vec::new(), Cursor::default());
    loop {
        let inbox = retry_until_some(async || session.read_messages(cursor, Duration::ZERO).await.ok()).await;
        assert_eq!((inbox.continuity, inbox.invalid_count), (Continuity::Continued, 0));
        messages.extend(inbox.messages);
        cursor = inbox.cursor;
        if !inbox.has_more {
            return (messages, cursor);
        }
    }
}

/// Sends every write twice, as a relay can.
async fn deliver_twice(client: &MailboxClient, key: &OwnerKey, message: &Message) {
    for mut delivery in vec![client.prepare_delivery(key.get_encryption_key(), message, &mut rand::rng()).unwrap(); 2] {
        let deliver =
            async || client.deliver_message(&mut delivery, TIMEOUT).await.ok().filter(|()| delivery.is_complete());
        retry_until_some(deliver).await;
    }
}

async fn check_delivery(devnet: &TestDevnet, client: &MailboxClient) {
    let (network, payment) = (read_network(devnet), commit_payment(devnet).await);
    let (committees, relays) = (network.verify_committees().unwrap(), create_client(&network));
    let [key, other_key] = [1, 2].map(|byte| OwnerKey::new(&[byte; 32]));
    deliver_twice(client, &key, &create_notice(100)).await;
    let certificate = retry_until_some(async || {
        relays.submit_encoded_payment(&select_worker(0), payment.to_bytes().into(), Duration::ZERO).await.ok()
    })
    .await;
    let committed = CommittedOperation { operation: payment.get_operation().clone(), certificate };
    deliver_twice(client, &key, &Message::Receipt(Receipt { committed: committed.clone(), location: None }.into()))
        .await;

    for session in client.open_sessions(&key).unwrap() {
        let (messages, _) = read_all_messages(&session).await;
        let [notice, Message::Receipt(receipt)] = &messages[..] else { panic!("{messages:?}") };
        assert_eq!(
            (notice, receipt.verify(&committees)),
            (&create_notice(100), Ok(payment.get_body().list_outputs()[1]))
        );
    }
    for session in client.open_sessions(&other_key).unwrap() {
        assert_eq!(read_all_messages(&session).await.0, []);
    }

    let note_count = committed.certificate.certified_checkpoint.checkpoint.note_count;
    let fetch_context = async || {
        client
            .fetch_context(note_count)
            .await
            .ok()
            .filter(|context| context.get_checkpoint().anchor.note_count >= note_count)
    };
    let (context, commitment) =
        (retry_until_some(fetch_context).await, payment.get_body().list_outputs()[1].commitment);
    context.get_certified_checkpoint().verify(&committees).unwrap();
    let witness = client.find_witness(&context, &committed.certificate, commitment, None, &[]).await.unwrap();
    assert_eq!(witness.path.compute_root(Domain::NoteNode, commitment.0), Some(context.get_checkpoint().anchor.root.0));
    assert!(client.fetch_parameters(&context).await.unwrap().public.escrow_key.is_some());
    let gap = client.fetch_freeze_view(&context, &AccountId(1.into()), None).await.unwrap().witness.unwrap();
    assert_eq!(gap.compute_root(), payment.get_body().get_context().freeze_root);
}

fn start_third_host(devnet: &TestDevnet) -> Child {
    let mut command = Command::from(create_command(devnet.get_path(), "mailbox run --directory third"));
    let log = fs::File::options().append(true).create(true).open(devnet.get_path().join("third.log")).unwrap();
    command.stderr(log).kill_on_drop(true).spawn().unwrap()
}

/// Adds a host with TLS to the directory, and returns the owner's session with it.
async fn add_third_host(devnet: &TestDevnet, key: &OwnerKey) -> (MailboxClient, OwnerSession) {
    let (network, bank) = ("--network .septet/devnet/network.json", crate::devnet::BANK);
    let [address, metrics_address] =
        [100, 101].map(|offset| format!("127.0.0.1:{}", devnet.ports.get_base_port() + offset));
    let sockets = format!("--listen {address} --metrics-listen {metrics_address}");
    devnet.run(&format!("mailbox init --directory third --name third --url https://{address} {sockets} {network}"));
    devnet.run(&format!(
        "resolution propose directory {bank} {network} --entry third/directory-entry.json --output hosts.json"
    ));
    devnet.approve_resolution("hosts.json", &[1, 2, 3, 4, 5]);
    devnet.run(&format!("resolution submit hosts.json {bank}"));
    let relays = create_client(&read_network(devnet));
    relays.refresh_directory(&select_worker(0)).await.unwrap();
    let entry = relays.get_discovery().get_directory().find_host("third").unwrap().clone();
    let client = MailboxClient::new(relays);
    let session = client.open_session(key, entry);
    (client, session)
}

/// Eight writers repeat each write until it is acknowledged, while the host is killed ten times.
async fn check_kills(devnet: &TestDevnet) {
    let key = OwnerKey::new(&[3; 32]);
    let (client, session) = add_third_host(devnet, &key).await;
    let mailbox = key.to_mailbox(read_network(devnet).genesis.get_ledger_id(), "third");
    let (started_count, acknowledged_count, is_done) = (Cell::new(0), Cell::new(0), Cell::new(false));
    let write_messages = async || {
        while !is_done.get() {
            let notice = create_notice(started_count.replace(started_count.get() + 1));
            let message = mailbox.seal_message(&notice, &mut rand::rng()).unwrap().as_bytes().to_vec();
            let write = septet_mailbox::WriteMessage { mailbox_id: mailbox.compute_id(), message };
            retry_until_some(async || client.send_request("third", &write).await.ok()).await;
            acknowledged_count.set(acknowledged_count.get() + 1);
        }
    };
    let kill_host = async {
        for _ in 0..10 {
            let (mut host, target_count) =
                (start_third_host(devnet), acknowledged_count.get() + rand::rng().random_range(9..40));
            retry_until_some(async || (acknowledged_count.get() >= target_count).then_some(())).await;
            host.kill().await.unwrap();
        }
        is_done.set(true);
        start_third_host(devnet)
    };
    let (_, mut host) = tokio::join!(join_all([(); 8].map(|()| write_messages())), kill_host);
    let (mut messages, cursor) = read_all_messages(&session).await;
    messages.sort_by_key(|message| if let Message::Notice(notice) = message { Some(notice.note.amount) } else { None });
    assert_eq!(messages, Vec::from_iter((0..started_count.get()).map(create_notice)));

    host.kill().await.unwrap();
    fs::remove_dir_all(devnet.get_path().join("third/mailboxes")).unwrap();
    let _host = start_third_host(devnet);
    let inbox = retry_until_some(async || session.read_messages(cursor, TIMEOUT).await.ok()).await;
    assert_eq!((inbox.continuity, inbox.cursor), (Continuity::Reset, Cursor::default()));
    let url = format!("http://127.0.0.1:{}/ready", devnet.ports.get_base_port() + 101);
    let http_client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    retry_until_some(async || http_client.get(&url).send().await.ok()?.error_for_status().ok()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn delivers_a_payment_once_and_keeps_acknowledged_messages_through_kills() {
    let devnet = TestDevnet::new();
    devnet.run(&devnet.format_start_command());
    check_delivery(&devnet, &MailboxClient::new(create_client(&read_network(&devnet)))).await;
    check_kills(&devnet).await;
}

#[test]
fn refuses_unsafe_host_settings() {
    let directory = tempfile::tempdir().unwrap();
    let (path, init) = (directory.path(), "mailbox init --directory a --name a --url https://mailbox.example");
    assert_fails(path, &init.replace("https", "http"), "needs a [tls] table");
    assert_fails(path, &init.replace("name a", "name A"), "lowercase letters");
    crate::run_successfully(path, init);
    assert_fails(path, init, "already holds a mailbox host");
    assert_configuration_error(path, "mailbox run --directory a", "cannot read a/network.json");
    let config = fs::read_to_string(path.join("a/mailbox.toml")).unwrap();
    fs::write(path.join("a/mailbox.toml"), config.replace("days = 180", "days = 30")).unwrap();
    assert_configuration_error(path, "mailbox run --directory a", "message_retention_days is 30, expected at least 90");
}
