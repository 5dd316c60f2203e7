//! Which requests share a connection, and when it closes.

use crate::common::{TIMEOUT, commit_order, wait_until};
use crate::gateway::{Behavior, Exchange};
use crate::network::{HOME_BANK, Network};
use crate::proxy::{Usernames, relay_connection};
use crate::traffic::create_output;
use crate::user::{RESTORE_WITHOUT_SCAN, User, get_text, select_after};
use futures::{StreamExt as _, stream};
use septet_api::endpoint::PAYMENTS;
use septet_api::reads::{DirectoryLayout, Table, TableRead, WINDOW_SIZE};
use septet_console::model::OrderRequest;
use septet_crypto::{AccountId, Amount};
use septet_first_circuit::{Banks, ConnectionSettings, Instruction, PaymentId, SyncOptions};
use septet_ledger::{OrderKind, Payment, PaymentBody};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use tokio::net::TcpListener;

pub const WITHDRAW: [&str; 5] = ["withdraw", "--amount", "1", "--beneficiary", "DE02120300000000202051"];

/// The requests of one connection.
#[derive(Debug, Default)]
struct Connection {
    has_context: bool,
    payments: BTreeSet<Vec<u8>>,
    reads: Vec<TableRead>,
}

impl Connection {
    fn has_table(&self, is_selected: impl Fn(&Table) -> bool) -> bool {
        self.reads.iter().any(|read| is_selected(&read.table))
    }

    fn has_cohort(&self) -> bool {
        self.has_table(|table| matches!(table, Table::Keys(_)))
    }
}

pub fn is_window(table: &Table) -> bool {
    matches!(table, Table::Notes { bucket, .. } if bucket.prefix_bits == 0)
}

impl User {
    fn take_connections(&self) -> Vec<Connection> {
        let mut connections = BTreeMap::<_, Connection>::new();
        for exchange in self.gateways.take_exchanges() {
            let connection = connections.entry(exchange.connection_id).or_default();
            connection.has_context |= exchange.is_context();
            connection.payments.extend(exchange.is_submission().then(|| exchange.body.to_vec()));
            connection.reads.extend(exchange.to_reads().unwrap_or_default().tables);
        }
        connections.into_values().collect()
    }

    /// Returns, for each request since the last call that reads windows, their indexes.
    fn take_window_indexes(&self) -> BTreeSet<Vec<u64>> {
        let get_index = |table: Table| match table {
            Table::Notes { ref bucket, .. } if is_window(&table) => Some(bucket.positions.start / WINDOW_SIZE),
            _ => None,
        };
        let list_indexes =
            |exchange: Exchange| Vec::from_iter(exchange.list_tables().into_iter().filter_map(get_index));
        self.gateways.take_exchanges().into_iter().map(list_indexes).filter(|indexes| !indexes.is_empty()).collect()
    }

    async fn fetch_account_id(&self) -> AccountId {
        get_text(&self.run_command(&["show"]).await["account_id"]).parse().unwrap()
    }
}

impl Network {
    /// Pays 1.00 to one request of `user`, `payment_count` times.
    async fn pay_one_request(&self, user: &User, payment_count: usize) {
        let request = user.create_request("1", "").await.parse().unwrap();
        self.commit_outputs(&vec![Some(create_output(&request, 100, 100)); payment_count]).await;
        self.wait_for_anchor().await;
    }
}

/// A payment's connection reads only its change, and that of a note only one row of each window, and the times of
/// the windows' boundaries.
fn assert_single_purposes(connections: &[Connection]) {
    for connection in connections {
        let Connection { payments, reads, .. } = connection;
        let tables = Vec::from_iter(reads.iter().map(|read| (&read.table, read.shares.len())));
        if !payments.is_empty() {
            let has_other_read = connection.has_table(|table| !matches!(table, Table::Change { .. }));
            assert!(payments.len() == 1 && !has_other_read, "{} payments and {tables:?}", payments.len());
        }
        if connection.has_table(is_window) {
            let windows = BTreeSet::from_iter(reads.iter().filter_map(|read| match &read.table {
                Table::Notes { bucket, note_count } => {
                    Some((*note_count, bucket.positions.start, bucket.positions.end))
                }
                _ => None,
            }));
            let is_one_cover =
                windows.iter().zip(windows.iter().skip(1)).all(|(left, right)| (left.0, left.2) == (right.0, right.1));
            assert!(is_one_cover, "the windows have a gap or different anchors: {windows:?}");
            let note_count = windows.first().unwrap().0;
            let is_boundary = |table: &Table| {
                let Table::Outputs { positions: Range { start, end } } = *table else { return false };
                end == start + 1
                    && (start.is_multiple_of(WINDOW_SIZE) || end.is_multiple_of(WINDOW_SIZE) || end == note_count)
            };
            let is_expected = |&(table, share_count)| share_count == 1 && (is_window(table) || is_boundary(table));
            assert!(tables.iter().all(is_expected), "a window has other reads: {tables:?}");
        }
    }
    assert!(connections.iter().any(|connection| connection.has_table(is_window)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reads_each_note_in_a_session_of_its_own() {
    let network = Network::start_with_notes(100_000).await;
    let user = User::create(&network, 1_000).await;
    network.pay_one_request(&user, 3).await;
    assert_eq!(user.sync_balance().await, "13.00");
    assert_single_purposes(&user.take_connections());

    // The second withdrawal completes the first, looks up its change, and syncs to find the deposit.
    assert!(user.interrupt_command(&WITHDRAW, select_after(0, PAYMENTS.path)).await);
    network.make_deposit(user.fetch_account_id().await, 1_000).await;
    network.wait_for_anchor().await;
    user.run_command(&["withdraw", "--amount", "20", "--beneficiary", "DE89370400440532013000"]).await;
    assert_single_purposes(&user.take_connections());

    network.wait_for_anchor().await;
    user.delete_wallet().await;
    assert_eq!(user.run_command(&RESTORE_WITHOUT_SCAN).await["balance"]["available"], "2.00");
    let connections = user.take_connections();
    assert_single_purposes(&connections);
    let shows_window = |table: &Table| matches!(table, Table::Directory(DirectoryLayout { positions, .. }) if !positions.start.is_multiple_of(1 << 16));
    assert!(!connections.iter().any(|connection| connection.has_table(shows_window)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn gives_each_merge_its_own_context() {
    let network = Network::start().await;
    let user = User::create(&network, 0).await;
    network.pay_one_request(&user, 8).await;
    user.run_command(&["withdraw", "--amount", "8", "--beneficiary", "DE02120300000000202051"]).await;
    let connections = user.take_connections();
    let list_payments = |requires_context: bool| {
        let connections = connections.iter().filter(|connection| connection.has_context || !requires_context);
        connections.flat_map(|connection| &connection.payments).collect::<BTreeSet<_>>()
    };
    assert!(list_payments(false).len() >= 8);
    assert_eq!(list_payments(true).len(), list_payments(false).len(), "a payment has the anchor of another session");
    assert_single_purposes(&connections);
}

/// A connection that stayed open would close at the end of the next delay.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn closes_each_session_after_its_last_request() {
    let network = Network::start().await;
    let user = User::create(&network, 1_000).await;
    let (listener, usernames) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), Usernames::default());
    let proxy_address = Some(listener.local_addr().unwrap().to_string());
    user.set_connection(proxy_address.clone(), TIMEOUT.as_secs() as u32);
    // Each open connection holds one more reference.
    let references = Arc::downgrade(&usernames);
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            tokio::spawn(relay_connection(socket, usernames.clone(), true));
        }
    });
    let mut wallet = user.open_first_circuit_wallet();
    wallet.sync(SyncOptions::default()).await.unwrap();
    wait_until("the sync has closed its connections", async || references.strong_count() == 1).await;
    let withdrawal = Instruction::for_withdrawal(
        HOME_BANK,
        Amount(1),
        "DE02120300000000202051".parse().unwrap(),
        PaymentId::generate(),
    );
    wallet.pay(&withdrawal).await.unwrap();
    wait_until("the payment has closed its connections", async || references.strong_count() == 1).await;
    assert!(references.upgrade().unwrap().lock().len() >= 6, "the wallet bypassed the proxy");

    // A monitor keeps its connections, unless they may be the cause of a failure.
    drop(wallet);
    user.set_connection(proxy_address, 1);
    user.gateways.set_policy(|_| Behavior::DropRequest);
    let mut monitor = user.open_first_circuit_wallet().create_monitor(None).unwrap();
    monitor.fetch_payments().await.unwrap_err();
    wait_until("the monitor has closed its connections", async || references.strong_count() == 1).await;
}

/// Each bank fails the first sessions that read a note until they time out, as they do on a congested link.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn retries_note_reads_after_concurrent_sessions_time_out() {
    const FAILING_CONNECTION_COUNT: usize = 6;
    let network = Network::start().await;
    let user = User::create(&network, 0).await;
    network.pay_one_request(&user, 8).await;
    user.set_connection(None, ConnectionSettings::default().timeout_seconds);
    let mut failing_connections = BTreeMap::<_, BTreeSet<_>>::new();
    user.gateways.set_policy(move |exchange| {
        let connection_ids = failing_connections.entry(exchange.bank).or_default();
        if connection_ids.len() < FAILING_CONNECTION_COUNT && exchange.list_tables().iter().any(is_window) {
            connection_ids.insert(exchange.connection_id);
        }
        let rejection = Behavior::Reject(septet_api::ErrorCode::NotCertified);
        if connection_ids.contains(&exchange.connection_id) { rejection } else { Behavior::Forward }
    });
    assert_eq!(user.sync_balance().await, "8.00");
}

/// The wallet file shows a quiet ledger, as it does after a command that was killed before it saved. The first session
/// has therefore had no delay, and must show neither the cohort nor a payment.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restarts_a_session_when_the_ledger_has_become_busy() {
    let network = Network::start().await;
    let (user, payee) = tokio::join!(User::create(&network, 1_000), User::create(&network, 0));
    let request = payee.create_request("1", "").await;
    let reference = get_text(&user.run_command(&["pay", &request]).await["reference"]);
    let read_wallet_file = || std::fs::read(user.get_path("septet-wallet/wallet.bin")).unwrap();
    let settled_file = read_wallet_file();
    assert!(user.interrupt_command(&WITHDRAW, select_after(0, PAYMENTS.path)).await);
    let pending_file = read_wallet_file();
    network.commit_outputs(&vec![None; 3_300]).await;
    let receipt = ["receipt", &reference, "--output", "payment.receipt"];
    let mut undelayed_commands = Vec::new();
    for (wallet_file, arguments) in [
        (&settled_file, &["sync"][..]),
        (&settled_file, &receipt),
        (&settled_file, &["pay", &request]),
        (&settled_file, &WITHDRAW),
        (&pending_file, &["sync"]),
    ] {
        user.write_file("septet-wallet/wallet.bin", wallet_file);
        let (sender, receiver) = std::sync::mpsc::channel();
        user.gateways.set_policy(move |exchange| {
            sender.send(exchange.clone()).ok();
            Behavior::Forward
        });
        user.run_command(arguments).await;
        let exchanges = Vec::from_iter(receiver.try_iter());
        let is_in_first_session =
            |exchange: &&Exchange| exchanges.iter().take(3).any(|first| first.connection_id == exchange.connection_id);
        let is_status = |exchange: &Exchange| {
            exchange.to_reads().is_some()
                && exchange.list_tables().iter().all(|table| matches!(table, Table::FreezeUpdate { .. }))
        };
        if !exchanges.iter().filter(is_in_first_session).all(is_status) {
            undelayed_commands.push(arguments[0]);
        }
    }
    assert_eq!(undelayed_commands, [""; 0]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn submits_nothing_while_frozen() {
    let network = Network::start().await;
    let user = User::create(&network, 1_000).await;
    let is_submission = Exchange::is_submission;
    let rejection = septet_api::ErrorCode::InvalidProof;
    user.gateways.set_policy(
        move |exchange| if is_submission(exchange) { Behavior::Reject(rejection) } else { Behavior::Forward },
    );
    user.try_command(&WITHDRAW).await.unwrap_err();
    network.freeze_accounts([user.fetch_account_id().await]).await;
    user.gateways.take_exchanges();
    // The first command does not know of the freeze yet.
    user.try_command(&WITHDRAW).await.unwrap_err();
    let report = user.try_command(&["sync"]).await;
    assert!(!user.gateways.take_exchanges().iter().any(is_submission), "the frozen wallet has submitted a payment");
    assert_eq!(report.unwrap()["balance"]["pending"], "1.00");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn bounds_the_reads_of_a_cohort_whatever_one_account_receives() {
    let network = Network::start().await;
    let users: [User; 2] = tokio::join!(User::create(&network, 0), User::create(&network, 0)).into();
    let account_id = users[1].fetch_account_id().await;
    stream::iter(0..40).for_each_concurrent(8, |_| network.make_deposit(account_id, 100)).await;
    network.make_deposit(account_id, 5_000).await;
    network.wait_for_anchor().await;
    for (user, expected) in users.iter().zip(["0.00", "90.00"]) {
        assert_eq!(user.sync_balance().await, expected);
        let reads =
            user.take_connections().into_iter().filter(Connection::has_cohort).flat_map(|session| session.reads);
        assert_eq!(reads.map(|read| read.shares.len()).max(), Some(8));
    }
    users[1].run_command(&["withdraw", "--amount", "50", "--beneficiary", "DE02120300000000202051"]).await;
}

/// The size of the cohorts follows from these counts, without the two largest.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn counts_the_registrations_of_each_bank() {
    let network = Network::start().await;
    User::create(&network, 100).await;
    network.register_other_accounts(8).await;
    let banks = Banks::new(network.devnet.network.clone().into(), ConnectionSettings::default()).unwrap();
    assert_eq!(banks.count_registrations((0..10).collect()).await.unwrap(), [2, 1, 2, 1, 1, 1, 1]);
}

/// Banks pay one request in two windows. Neither the sync nor the restore may show which windows have those payments.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reads_each_note_from_every_window_of_a_short_range() {
    let network = Network::start_with_notes(5 * WINDOW_SIZE - 100).await;
    let user = User::create(&network, 0).await;
    let output = Some(create_output(&user.create_request("1", "").await.parse().unwrap(), 100, 100));
    for outputs in [vec![output], vec![None; WINDOW_SIZE as usize / 2 + 50], vec![output]] {
        network.commit_outputs(&outputs).await;
    }
    network.wait_for_anchor().await;
    assert_eq!(user.sync_balance().await, "2.00");
    assert_eq!(user.take_window_indexes(), [vec![4, 5]].into());

    user.delete_wallet().await;
    assert_eq!(user.run_command(&RESTORE_WITHOUT_SCAN).await["balance"]["available"], "2.00");
    // The lookup that finds both notes starts at the directory from position 65,536.
    assert_eq!(user.take_window_indexes(), [vec![3, 4, 5]].into());
}

/// Few wallets read an old window at any time, so the times of these reads link them across sessions.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "the windows of the restore depend on its payment")]
async fn known_issue_restore_of_a_large_ledger_reads_every_window() {
    let network = Network::start_with_notes(33 * WINDOW_SIZE).await;
    let user = User::create(&network, 0).await;
    network.pay_one_request(&user, 1).await;
    user.delete_wallet().await;
    assert_eq!(user.run_command(&RESTORE_WITHOUT_SCAN).await["balance"]["available"], "1.00");
    let indexes = BTreeSet::from_iter(user.take_window_indexes().into_iter().flatten());
    assert!(indexes.is_empty() || indexes.len() == 33, "the windows of the restore depend on its payment");
}

fn create_withdrawal() -> Instruction {
    Instruction::for_withdrawal(HOME_BANK, Amount(1), "DE02120300000000202051".parse().unwrap(), PaymentId::generate())
}

/// Returns a user with 10.00, and its attempt at a withdrawal that expired during a freeze. The freeze has ended.
///
/// Banks have seen the nullifiers of an attempt that no new proof followed, so they can guess its account.
async fn expire_attempt_during_freeze() -> (Network, User, PaymentBody) {
    const ANCHOR_LIFETIME_MS: u64 = 10_000;
    let network = Network::start_with_anchor_lifetime(ANCHOR_LIFETIME_MS).await;
    let user = User::create(&network, 1_000).await;
    let mut wallet = user.open_first_circuit_wallet();
    let attempt = wallet.prepare_payment(&create_withdrawal()).await.unwrap().body;
    let freeze = OrderRequest::new_sample(OrderKind::Freeze, "F-1", [wallet.get_address().account_id]);
    let order_id = commit_order(&network.devnet, &freeze).await;
    let expiry_ms = attempt.anchor_time_ms + ANCHOR_LIFETIME_MS;
    wait_until("the attempt expires", async || network.get_checkpoint().await.time_ms >= expiry_ms).await;
    commit_order(&network.devnet, &OrderRequest::new_sample(OrderKind::Unfreeze, "U-1", [order_id])).await;
    network.wait_for_all_banks().await;
    (network, user, attempt)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn merges_the_notes_of_an_expired_attempt_before_paying_with_them() {
    let (network, user, attempt) = expire_attempt_during_freeze().await;
    assert_eq!(user.open_first_circuit_wallet().sync(SyncOptions::default()).await.unwrap().expired_payments.len(), 1);
    let payment = Instruction::for_address(&user.get_address(), Amount(1), Default::default(), PaymentId::generate());
    let nullifiers = user.open_first_circuit_wallet().pay(&payment).await.unwrap().body.nullifiers;
    assert!(!nullifiers.iter().any(|nullifier| attempt.nullifiers.contains(nullifier)), "a nullifier is exposed");
    network.wait_for_anchor().await;
    assert_eq!(user.sync_balance().await, "10.00");
}

/// Withdrawals are public and few, so the delay of a session does not hide one that follows an attributable merge.
async fn check_withdrawal_after_unfreeze(first_command: &[&str]) {
    let (_network, user, attempt) = expire_attempt_during_freeze().await;
    user.run_command(first_command).await;
    let merge_count = user.gateways.take_exchanges().into_iter().filter(Exchange::is_submission).count();
    assert_eq!(merge_count > 0, first_command == ["sync"]);
    for _ in 0..2 {
        assert_eq!(user.get_error_code(&WITHDRAW).await, "linkable_withdrawal");
    }
    for exchange in user.gateways.take_exchanges().into_iter().filter(Exchange::is_submission) {
        let body = Payment::from_bytes(&exchange.body).unwrap().body;
        assert!(body == attempt || body.withdrawal.is_none(), "a refused command submits a new withdrawal");
    }
    let withdrawal = user.run_command(&[&WITHDRAW[..], &["--allow-linking"]].concat()).await;
    assert_eq!(withdrawal["balance"]["available"], "9.00");
    let submissions = user.gateways.take_exchanges().into_iter().filter(Exchange::is_submission);
    let mut nullifiers = submissions.flat_map(|exchange| Payment::from_bytes(&exchange.body).unwrap().body.nullifiers);
    let is_exposed = |nullifier| attempt.nullifiers.contains(&nullifier);
    assert!(!nullifiers.any(is_exposed), "the withdrawal's command submits an exposed nullifier");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn merges_the_notes_of_an_expired_attempt_in_a_sync() {
    check_withdrawal_after_unfreeze(&["sync"]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reports_an_expired_attempt_in_the_sync_that_merges_its_notes() {
    let (_network, user, _) = expire_attempt_during_freeze().await;
    let report = user.run_command(&["sync"]).await;
    assert_eq!(report["expired_payments"].as_array().unwrap().len(), 1, "{report}");
    assert_eq!(report["expired_payments"][0]["minor_units"], 1);
    assert_eq!(report["balance"]["pending"], "0.00");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn refuses_a_withdrawal_that_is_the_first_command_after_an_unfreeze() {
    check_withdrawal_after_unfreeze(&["balance"]).await;
}

/// Banks have seen the nullifier in a rejected attempt that no new proof followed, so they can guess its account.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "the payment has the nullifier of the frozen attempt")]
async fn known_issue_exposed_nullifier_is_not_paid_after_an_unfreeze() {
    let network = Network::start().await;
    let user = User::create(&network, 1_000).await;
    let mut wallet = user.open_first_circuit_wallet();
    let withdrawal = Instruction::for_withdrawal(
        HOME_BANK,
        Amount(1),
        "DE02120300000000202051".parse().unwrap(),
        PaymentId::generate(),
    );
    wallet.prepare_payment(&withdrawal).await.unwrap();
    let freeze = OrderRequest::new_sample(OrderKind::Freeze, "F-1", [wallet.get_address().account_id]);
    let order_id = commit_order(&network.devnet, &freeze).await;
    network.wait_for_all_banks().await;
    wallet.pay(&withdrawal).await.unwrap_err();
    let submissions = user.gateways.take_exchanges().into_iter().filter(Exchange::is_submission);
    let exposed =
        Vec::from_iter(submissions.map(|exchange| Payment::from_bytes(&exchange.body).unwrap().body.nullifiers[0]));
    commit_order(&network.devnet, &OrderRequest::new_sample(OrderKind::Unfreeze, "U-1", [order_id])).await;
    network.wait_for_all_banks().await;
    let nullifier = wallet.pay(&withdrawal).await.unwrap().body.nullifiers[0];
    assert!(!exposed.contains(&nullifier), "the payment has the nullifier of the frozen attempt");
}
