//! The rules of mailboxes, on each engine.

mod costs;
mod postgres_server;

use std::{num::NonZeroU32, path::Path, sync::Arc};

use futures::future::join_all;
use septet_crypto::{LedgerId, SigningKey};
use septet_ledger::{HostEntry, KeySchedule};
use septet_mailbox::{NOTICE_SIZE, OwnerKey, RECEIPT_SIZE};
use tokio::{task::JoinHandle, time::timeout};

use self::postgres_server::PostgresServer;
use super::*;
use crate::{
    DAY_MS,
    store::{EmbeddedStore, PostgresStore},
};

const LEDGER_ID: LedgerId = LedgerId(septet_crypto::Digest([1; 32]));
const QUOTA: u8 = 100;
const TIMEOUT: Duration = Duration::from_secs(300);

/// One process of a host.
struct Machine {
    mailboxes: Arc<Mailboxes>,
    task: JoinHandle<Result<Infallible>>,
}

fn create_host_entry(name: &str) -> HostEntry {
    let key_schedule = KeySchedule { first_day: 0, key_count: 1, root: Default::default() };
    let signing_key = SigningKey::from_seed(&[7; 32]).get_public_key();
    HostEntry { name: name.into(), url: String::new(), tls_certificate: None, signing_key, key_schedule }
}

fn get_mailbox_id(owner: u8) -> MailboxId {
    OwnerKey::new(&[owner; 32]).to_mailbox(LEDGER_ID, "host").compute_id()
}

/// A new process accepts no time before that of its start and the largest lead.
fn create_request(owner: u8, host: &str, command: OwnerCommand) -> OwnerRequest {
    let (key, time_ms) = (OwnerKey::new(&[owner; 32]), get_time_ms() + 5_000);
    key.authenticate_command(LEDGER_ID, &create_host_entry(host), command, time_ms, &mut rand::rng()).unwrap()
}

fn create_snapshot(version: u64, byte: u8) -> Option<SealedSnapshot> {
    Some(SealedSnapshot { version, bytes: vec![byte; SNAPSHOT_SIZES[0]] })
}

fn get_code<T>(result: Result<T, Refusal>) -> Option<RefusalCode> {
    result.err().map(|refusal| refusal.code)
}

async fn wait_until(mut condition: impl AsyncFnMut() -> bool) {
    let wait = async {
        while !condition().await {
            sleep(Duration::from_millis(5)).await;
        }
    };
    timeout(TIMEOUT, wait).await.unwrap();
}

impl Machine {
    async fn start(store: impl Store + 'static, max_messages: NonZeroU32) -> Self {
        let key = HostKey::new(LEDGER_ID, "host".into(), &SigningKey::from_seed(&[7; 32]));
        let mailboxes =
            Arc::new(Mailboxes::new(Box::new(store), key, MailboxLimits { max_messages, ..Default::default() }));
        let (served_mailboxes, start_ms) = (mailboxes.clone(), get_time_ms());
        wait_until(async || get_time_ms() > start_ms).await;
        Self { mailboxes, task: tokio::spawn(async move { served_mailboxes.run_store().await }) }
    }

    async fn open_embedded(path: &Path) -> Self {
        Self::start(EmbeddedStore::open(path, "host").unwrap(), u32::from(QUOTA).try_into().unwrap()).await
    }

    async fn open_postgres(server: &PostgresServer) -> Self {
        Self::start(connect_to_postgres(server).await, u32::from(QUOTA).try_into().unwrap()).await
    }

    async fn stop(self) {
        self.task.abort();
        self.task.await.unwrap_err();
    }

    async fn write_notice(&self, owner: u8, byte: u8) -> Result<(), Refusal> {
        self.mailboxes
            .write_message(WriteMessage { mailbox_id: get_mailbox_id(owner), message: vec![byte; NOTICE_SIZE] })
            .await
    }

    async fn run_command(&self, owner: u8, command: OwnerCommand) -> Result<OwnerResponse, Refusal> {
        self.mailboxes.answer_owner(create_request(owner, "host", command)).await
    }

    async fn update_mailbox(
        &self,
        owner: u8,
        snapshot: Option<SealedSnapshot>,
        acknowledged: Option<Cursor>,
    ) -> Option<RefusalCode> {
        get_code(self.run_command(owner, OwnerCommand::Update { snapshot, acknowledged }).await)
    }

    /// Returns the first byte of each message after `cursor`, and the cursor after them.
    async fn read_all(&self, owner: u8, mut cursor: Cursor, wait_ms: u32) -> (Vec<u8>, Cursor) {
        let (mut bytes, id) = (Vec::new(), get_mailbox_id(owner));
        loop {
            let response = self.run_command(owner, OwnerCommand::Read { cursor, wait_ms }).await;
            let Ok(OwnerResponse::Page(page)) = response else { panic!("{response:?}") };
            bytes.extend(page.messages.iter().map(|message| message.as_bytes()[0]));
            cursor = page
                .messages
                .iter()
                .fold(page.start, |cursor, message| cursor.append_message(&message.compute_id(&id)));
            if !page.has_more {
                return (bytes, cursor);
            }
        }
    }

    async fn list_messages(&self, owner: u8) -> Vec<u8> {
        self.read_all(owner, Cursor::default(), 0).await.0
    }

    async fn read_snapshot(&self, owner: u8) -> Option<SealedSnapshot> {
        let Ok(OwnerResponse::Snapshot(snapshot)) = self.run_command(owner, OwnerCommand::ReadSnapshot).await else {
            panic!()
        };
        snapshot
    }
}

async fn connect_to_postgres(server: &PostgresServer) -> PostgresStore {
    let store = PostgresStore::new(&server.get_settings()).unwrap();
    wait_until(async || store.prepare_database("host").await.is_ok()).await;
    store
}

/// `first` and `second` are the same machine, or share a database.
async fn check_quota_and_repeated_writes(first: &Machine, second: &Machine) {
    let writes = (0..QUOTA + 5).flat_map(|byte| [first, second].map(|machine| machine.write_notice(1, byte)));
    let codes = Vec::from_iter(join_all(writes).await.into_iter().map(get_code));
    let (mut stored, cursor) = first.read_all(1, Cursor::default(), 0).await;
    let marker = SealedMessage::create_overflow_marker(0).as_bytes().to_vec();
    assert_eq!(stored.pop(), Some(marker[0]));
    stored.sort();
    let expected_codes =
        (0..QUOTA + 5).flat_map(|byte| [(!stored.contains(&byte)).then_some(RefusalCode::MailboxFull); 2]);
    assert_eq!((stored.len(), codes), (QUOTA.into(), expected_codes.collect()));
    assert_eq!((second.list_messages(2).await, first.write_notice(1, stored[0]).await), (vec![], Ok(())));

    assert_eq!(second.update_mailbox(1, None, Some(cursor)).await, None);
    for byte in [stored[0], 200] {
        first.write_notice(1, byte).await.unwrap();
    }
    assert_eq!(second.list_messages(1).await, [marker[0], 200]);
    let forged_marker = WriteMessage { mailbox_id: get_mailbox_id(1), message: marker };
    assert_eq!(get_code(first.mailboxes.write_message(forged_marker).await), Some(RefusalCode::MalformedRequest));
}

async fn check_refusals(first: &Machine, second: &Machine) {
    for (size, code) in [(RECEIPT_SIZE + 1, RefusalCode::TooLarge), (NOTICE_SIZE + 1, RefusalCode::MalformedRequest)] {
        let write = WriteMessage { mailbox_id: get_mailbox_id(3), message: vec![0; size] };
        assert_eq!(get_code(first.mailboxes.write_message(write).await), Some(code));
    }
    let large_snapshot = SealedSnapshot { version: 1, bytes: vec![0; SNAPSHOT_SIZES[3] + 1] };
    assert_eq!(first.update_mailbox(3, Some(large_snapshot), None).await, Some(RefusalCode::TooLarge));

    let request = create_request(3, "host", OwnerCommand::ReadSnapshot);
    let forged_requests = [
        create_request(3, "other-host", OwnerCommand::ReadSnapshot),
        OwnerRequest { encryption_key: *OwnerKey::new(&[1; 32]).get_encryption_key(), ..request.clone() },
        OwnerRequest { encryption_key: [0; 32], ..request.clone() },
        OwnerRequest { time_ms: request.time_ms - 1, ..request.clone() },
        OwnerRequest { nonce: [0; 16], ..request.clone() },
        OwnerRequest { command: OwnerCommand::Read { cursor: Cursor::default(), wait_ms: 0 }, ..request.clone() },
    ];
    for forged in forged_requests {
        assert_eq!(get_code(first.mailboxes.answer_owner(forged).await), Some(RefusalCode::Unauthorized));
    }
    assert_eq!(first.mailboxes.answer_owner(request.clone()).await, Ok(OwnerResponse::Snapshot(None)));
    assert_eq!(get_code(second.mailboxes.answer_owner(request).await), Some(RefusalCode::ReplayedRequest));

    first.write_notice(3, 1).await.unwrap();
    first.mailboxes.is_disk_full.store(true, Ordering::Relaxed);
    assert_eq!(get_code(first.write_notice(3, 2).await), Some(RefusalCode::HostFull));
    assert_eq!(first.update_mailbox(3, create_snapshot(1, 1), None).await, Some(RefusalCode::HostFull));
    assert_eq!(first.update_mailbox(3, None, Some(first.read_all(3, Cursor::default(), 0).await.1)).await, None);
    first.mailboxes.is_disk_full.store(false, Ordering::Relaxed);
    assert_eq!(first.list_messages(3).await, [0; 0]);
}

async fn check_snapshots(first: &Machine, second: &Machine) {
    let mut cursors = Vec::new();
    for byte in [1, 2] {
        first.write_notice(4, byte).await.unwrap();
        cursors.push(Some(first.read_all(4, Cursor::default(), 0).await.1));
    }
    for machine in [first, second] {
        assert_eq!(machine.update_mailbox(4, create_snapshot(1, 1), cursors[0]).await, None);
    }
    assert_eq!(second.update_mailbox(4, create_snapshot(1, 2), cursors[1]).await, Some(RefusalCode::OutdatedSnapshot));
    assert_eq!((first.read_snapshot(4).await, first.list_messages(4).await), (create_snapshot(1, 1), vec![2]));
    assert_eq!(second.update_mailbox(4, create_snapshot(2, 2), None).await, None);
    assert_eq!((first.read_snapshot(4).await, first.read_snapshot(5).await), (create_snapshot(2, 2), None));
}

/// The read could return the message without a wake-up only if it started after the write.
async fn check_long_poll(first: &Machine, second: &Machine) {
    let mut waiter = second.mailboxes.waiters.register_reader(get_mailbox_id(6)).unwrap();
    let (write, woken) = tokio::join!(first.write_notice(6, 1), timeout(TIMEOUT, waiter.wait_for_write()));
    assert_eq!((write, woken), (Ok(()), Ok(())));
    let (_, cursor) = second.read_all(6, Cursor::default(), MAX_WAIT_MS).await;
    assert_eq!(second.read_all(6, cursor, 1).await, (vec![], cursor));
    let ((bytes, _), write) = tokio::join!(second.read_all(6, cursor, MAX_WAIT_MS), first.write_notice(6, 2));
    assert_eq!((bytes, write), (vec![2], Ok(())));
}

async fn check_retention(machine: &Machine) {
    for byte in 0..70 {
        machine.write_notice(8, byte).await.unwrap();
    }
    let boundary_ms = get_time_ms() + 1;
    wait_until(async || get_time_ms() >= boundary_ms).await;
    machine.write_notice(8, 70).await.unwrap();
    machine.write_notice(18, 0).await.unwrap();
    assert_eq!(machine.update_mailbox(18, create_snapshot(1, 1), None).await, None);
    let expire_data =
        async |days: u64| machine.mailboxes.delete_expired_data(boundary_ms + days * DAY_MS).await.unwrap();

    expire_data(2).await;
    machine.write_notice(8, 0).await.unwrap();
    expire_data(36_500).await;
    assert_eq!(machine.list_messages(8).await, Vec::from_iter(0..=70));

    machine.mailboxes.is_disk_full.store(true, Ordering::Relaxed);
    expire_data(179).await;
    assert_eq!(machine.list_messages(8).await, Vec::from_iter(0..=70));
    expire_data(180).await;
    assert_eq!(machine.list_messages(8).await, [70]);
    expire_data(36_500).await;
    assert!(machine.list_messages(8).await.is_empty());
    assert_eq!((machine.list_messages(18).await, machine.read_snapshot(18).await), (vec![0], create_snapshot(1, 1)));
    machine.mailboxes.is_disk_full.store(false, Ordering::Relaxed);
}

async fn check_rules(first: &Machine, second: &Machine) {
    check_quota_and_repeated_writes(first, second).await;
    check_refusals(first, second).await;
    check_snapshots(first, second).await;
    check_long_poll(first, second).await;
    check_retention(first).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn applies_the_rules_on_the_embedded_store() {
    let directory = tempfile::tempdir().unwrap();
    let machine = Machine::open_embedded(directory.path()).await;
    check_rules(&machine, &machine).await;
    machine.stop().await;

    let error = EmbeddedStore::open(directory.path(), "other-host").err().unwrap();
    assert!(error.to_string().ends_with("holds host in format 1, expected other-host in format 1"), "{error}");
    let machine = Machine::open_embedded(directory.path()).await;
    machine.write_notice(8, 0).await.unwrap();
    assert_eq!(machine.list_messages(8).await, [0]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn applies_the_rules_on_two_machines_and_survives_a_crash_of_postgres() {
    let mut server = PostgresServer::create();
    let (first, second) = tokio::join!(Machine::open_postgres(&server), Machine::open_postgres(&server));
    check_rules(&first, &second).await;
    let error = PostgresStore::new(&server.get_settings()).unwrap().prepare_database("other-host").await.unwrap_err();
    assert_eq!(error.to_string(), "the database holds host in format 1, expected other-host in format 1");

    let mut waiter = second.mailboxes.waiters.register_reader(get_mailbox_id(10)).unwrap();
    first.write_notice(9, 1).await.unwrap();
    server.kill();
    assert_eq!(get_code(first.write_notice(9, 2).await), Some(RefusalCode::Unavailable));
    assert!(first.mailboxes.find_problem().is_some());
    server.start();
    wait_until(async || first.mailboxes.find_problem().is_none() && first.write_notice(9, 3).await.is_ok()).await;
    timeout(TIMEOUT, waiter.wait_for_write()).await.unwrap();
    assert_eq!(second.list_messages(9).await, [1, 3]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn ignores_a_cursor_whose_messages_the_host_has_lost() {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [original, restored] =
        [Machine::open_embedded(directories[0].path()).await, Machine::open_embedded(directories[1].path()).await];
    for byte in [1, 2, 3] {
        original.write_notice(1, byte).await.unwrap();
    }
    let (_, cursor) = original.read_all(1, Cursor::default(), 0).await;
    // The restored host passes the cursor's index, and even gets the same last message at the same index.
    let later_bytes = [1, 9, 3, 4];
    for (index, byte) in later_bytes.into_iter().enumerate() {
        restored.write_notice(1, byte).await.unwrap();
        assert_eq!(restored.update_mailbox(1, None, Some(cursor)).await, None);
        assert_eq!(restored.read_all(1, cursor, MAX_WAIT_MS).await.0, later_bytes[..=index]);
    }
}

#[test]
fn refuses_a_remote_database_without_tls() {
    let directory = tempfile::tempdir().unwrap();
    let url_file = directory.path().join("url");
    septet_config::files::write_private_file(&url_file, b"postgres://user:secret@database.invalid/name").unwrap();
    let error = PostgresStore::new(&crate::PostgresConfig { url_file, root_certificate: None }).err().unwrap();
    assert_eq!(error.to_string(), "the database is on another machine, so [postgres] needs a root_certificate");
}
