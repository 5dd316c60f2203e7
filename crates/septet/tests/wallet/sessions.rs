//! What a wallet reads at the banks, and when its connections to them close.

use crate::common::{TIMEOUT, retry_until_ok, wait_until};
use crate::gateway::{Behavior, Exchange};
use crate::network::{HOME_BANK, Network};
use crate::proxy::{Usernames, relay_connection};
use crate::traffic::create_output;
use crate::user::{RESTORE_WITHOUT_SCAN, User};
use futures::{StreamExt as _, stream};
use septet_api::reads::{Table, WINDOW_SIZE};
use septet_crypto::Amount;
use septet_wallet::{Instruction, Options, PaymentId, SyncOptions};
use septet_wallet_network::{Banks, ConnectionSettings};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use tokio::net::TcpListener;

pub const WITHDRAW: [&str; 5] = ["withdraw", "--amount", "1", "--beneficiary", "DE02120300000000202051"];

pub fn is_window(table: &Table) -> bool {
    matches!(table, Table::Notes { bucket, .. } if bucket.prefix_bits == 0) || matches!(table, Table::Paths { .. })
}

impl User {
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
}

pub fn create_withdrawal(amount: u64) -> Instruction {
    let beneficiary = "DE02120300000000202051".parse().unwrap();
    Instruction::for_withdrawal(HOME_BANK, Amount(amount), beneficiary, PaymentId::generate())
}

/// A connection that stayed open would close at the end of the next delay.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn closes_each_session_after_its_last_request() {
    let network = Network::start_without_services().await;
    let user = User::create(&network, 1_000).await;
    let (listener, usernames) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), Usernames::default());
    let proxy_address = Some(listener.local_addr().unwrap().to_string());
    user.set_connection(proxy_address, TIMEOUT.as_secs() as u32);
    // Each open connection holds one more reference.
    let references = Arc::downgrade(&usernames);
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            tokio::spawn(relay_connection(socket, usernames.clone(), true));
        }
    });
    let wallet = user.open_with_options(network.create_options(Options::default()).await);
    wallet.sync(SyncOptions::default()).await.unwrap();
    wait_until("the sync has closed its connections", async || references.strong_count() == 1).await;
    wallet.pay(create_withdrawal(1)).await.unwrap();
    wait_until("the payment has closed its connections", async || references.strong_count() == 1).await;
    assert!(references.upgrade().unwrap().lock().len() >= 6, "the wallet bypassed the proxy");
}

/// Each bank fails its first reads of notes, as it does on a congested link.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn retries_failed_note_reads() {
    const FAILING_REQUEST_COUNT: usize = 6;
    let network = Network::start().await;
    let user = User::create(&network, 0).await;
    let request = user.create_requests(1).await.remove(0);
    network.commit_outputs(&[Some(create_output(&request, 100, 100)); 8]).await;
    network.wait_for_anchor().await;
    user.set_connection(None, ConnectionSettings::default().timeout_seconds);
    let mut failure_counts = BTreeMap::<_, usize>::new();
    user.gateways.set_policy(move |exchange| {
        let failure_count = failure_counts.entry(exchange.bank).or_default();
        if *failure_count == FAILING_REQUEST_COUNT || !exchange.list_tables().iter().any(is_window) {
            return Behavior::Forward;
        }
        *failure_count += 1;
        Behavior::Reject(septet_api::ErrorCode::NotCertified)
    });
    assert_eq!(user.run_command(&["sync", "--full"]).await["balance"]["available"], "8.00");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn bounds_the_reads_of_a_cohort_whatever_one_account_receives() {
    const COMMON_ROW_COUNT: usize = 8;
    // Without a relay, the gateways see which requests share a connection.
    let network = Network::start_without_services().await;
    let users: [User; 2] = tokio::join!(User::create(&network, 0), User::create(&network, 0)).into();
    let account_id = users[1].get_address().account_id;
    stream::iter(0..40).for_each_concurrent(8, |_| network.make_deposit(account_id, 100)).await;
    network.make_deposit(account_id, 5_000).await;
    network.wait_for_anchor().await;
    let min_note_count = network.get_checkpoint().await.note_count;
    for (user, expected) in users.iter().zip([0, 9_000]) {
        let wallet = user.open_with_options(network.create_options(Options::default()).await);
        wallet.update_balance(SyncOptions::default()).await.unwrap();
        assert_eq!(wallet.get_status().available, expected);
        let mut reads = Vec::new();
        for exchange in user.gateways.take_exchanges() {
            for read in exchange.to_reads().unwrap_or_default().tables.iter().filter(|read| !is_window(&read.table)) {
                // The reads of the registration have an earlier anchor.
                if matches!(read.table, Table::Notes { note_count, .. } if note_count >= min_note_count) {
                    reads.push(((exchange.bank, exchange.peer), read.shares.len()));
                }
            }
        }
        assert_eq!(reads.first().map(|&(_, row_count)| row_count), Some(COMMON_ROW_COUNT));
        // The account with more notes reads the others afterwards, on other connections.
        let (common_reads, excess_reads): (Vec<_>, Vec<_>) =
            reads.into_iter().partition(|&(_, row_count)| row_count == COMMON_ROW_COUNT);
        assert_eq!(excess_reads.is_empty(), expected == 0, "{excess_reads:?}");
        for (connection, _) in excess_reads {
            assert!(!common_reads.contains(&(connection, COMMON_ROW_COUNT)), "{connection:?} has both kinds of reads");
        }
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
    assert_eq!(banks.count_registrations((0..12).collect()).await.unwrap(), [2, 1, 2, 1, 1, 1, 1]);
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
    let check_windows = || {
        let indexes = user.take_window_indexes();
        let is_cover = |indexes: &Vec<u64>| indexes.len() > 1 && indexes.iter().copied().eq(indexes[0]..=5);
        assert!(indexes.len() == 1 && indexes.iter().all(is_cover), "{indexes:?}");
    };
    assert_eq!(user.run_command(&["sync", "--full"]).await["balance"]["available"], "2.00");
    check_windows();
    user.delete_wallet().await;
    assert_eq!(user.run_command(&RESTORE_WITHOUT_SCAN).await["balance"]["available"], "2.00");
    check_windows();
}

/// Banks cannot scan a large ledger for each note, so the restore names the covers of its notes, and nothing smaller.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reads_only_covers_in_the_restore_of_a_large_ledger() {
    let network = Network::start_with_notes(33 * WINDOW_SIZE).await;
    let user = User::create(&network, 0).await;
    network.pay_new_requests(&user, 1, 100).await;
    user.sync_balance().await;
    user.delete_wallet().await;
    assert_eq!(user.run_command(&RESTORE_WITHOUT_SCAN).await["balance"]["available"], "1.00");
    let indexes = BTreeSet::from_iter(user.take_window_indexes().into_iter().flatten());
    assert_eq!(indexes, [32].into(), "the restore must read the whole last window, which has its payment");
}

/// Banks read the table `Outputs` from their archives once its entries are old, and these never answer.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pays_with_the_paths_of_a_whole_group_if_no_archive_answers() {
    let network = Network::start_with_notes(3 * WINDOW_SIZE).await;
    let user = User::create(&network, 1_000).await;
    // These complete the lowest nodes of the wallet's leaves, which the frontier then lacks.
    network.commit_outputs(&[None; 64]).await;
    network.wait_for_anchor().await;
    user.set_connection(None, ConnectionSettings::default().timeout_seconds);
    user.gateways.set_policy(|exchange| {
        let needs_archive = exchange.list_tables().iter().any(|table| matches!(table, Table::Outputs { .. }));
        if needs_archive { Behavior::DropRequest } else { Behavior::Forward }
    });
    user.gateways.take_exchanges();
    let arguments = [&WITHDRAW[..], &["--id", "1"]].concat();
    // On a slow machine, the command can exceed the default timeout for other causes.
    let payment = retry_until_ok(async || user.try_command(&arguments).await).await;
    assert_eq!(payment["balance"]["available"], "9.00");
    let get_index =
        |table| if let Table::Paths { positions, .. } = table { Some(positions.start / WINDOW_SIZE) } else { None };
    let tables = Vec::from_iter(user.gateways.take_exchanges().iter().flat_map(Exchange::list_tables));
    assert_eq!(BTreeSet::from_iter(tables.into_iter().filter_map(get_index)), [0, 1, 2].into());
}
