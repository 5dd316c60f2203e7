//! What one relay or one mailbox host can use to link a wallet's requests.

use crate::common::wait_until;
use crate::gateway::{Behavior, HostBehavior, HostRequest};
use crate::network::Network;
use crate::sessions::WITHDRAW;
use crate::user::User;
use septet_account::{Instruction, PaymentId};
use septet_api::{ErrorCode, reads::Table};
use septet_crypto::{AccountId, Amount};
use septet_ledger::AccountKind;
use septet_mailbox::{GetFreezeChanges, HostRequest as _, OwnerCommand, OwnerRequest, WriteMessage};
use septet_wallet::{Options, SyncOptions};
use std::collections::BTreeSet;
use std::{process::Stdio, time::Duration};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn writes_the_same_sizes_for_a_withdrawal_as_for_a_payment() {
    let network = Network::start().await;
    let (user, payee) = tokio::join!(User::create(&network, 1_000), User::create(&network, 0));
    let list_write_sizes = async |arguments: &[&str]| {
        user.gateways.take_host_requests();
        user.run_command(arguments).await;
        let requests = user.gateways.take_host_requests().into_iter();
        BTreeSet::from_iter(requests.filter(|request| request.path == WriteMessage::PATH).map(|write| write.body.len()))
    };
    let payment_sizes = list_write_sizes(&["pay", &payee.create_request("1", "").await]).await;
    assert_eq!(payment_sizes.len(), 2);
    assert_eq!(list_write_sizes(&WITHDRAW).await, payment_sizes);
}

/// Only `host-1` answers, so it supplies each version of the list, which it could choose.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn returns_no_freeze_version_to_the_host_that_supplied_it() {
    let network = Network::start().await;
    let user = User::create(&network, 0).await;
    user.gateways.set_host_policy(|request| match (&*request.path, &*request.host_name) {
        (GetFreezeChanges::PATH, "host-2") => HostBehavior::Fail,
        _ => HostBehavior::Forward,
    });
    let (mut is_supplier, mut account_number) = (false, 0);
    // The banks supply the list instead if the host is late.
    wait_until("the host has supplied two lists in a row", async || {
        account_number += 1;
        network.freeze_accounts([AccountId(account_number.into())]).await;
        network.wait_for_freeze_root().await;
        user.gateways.take_host_requests();
        user.gateways.take_exchanges();
        user.sync_balance().await;
        let mut reads = user.gateways.take_host_requests();
        reads.retain(|request| (&*request.path, &*request.host_name) == (GetFreezeChanges::PATH, "host-1"));
        let versions =
            Vec::from_iter(reads.iter().map(|read| GetFreezeChanges::from_bytes(&read.body).unwrap().since_version));
        assert!(!is_supplier || versions.iter().all(|&version| version == 0), "host-1 has received {versions:?}");
        let mut tables = user.gateways.take_exchanges().into_iter().flat_map(|exchange| exchange.list_tables());
        let has_asked_banks = tables.any(|table| matches!(table, Table::FreezeUpdate { .. }));
        let has_supplied = !versions.is_empty() && !has_asked_banks;
        std::mem::replace(&mut is_supplier, has_supplied) && has_supplied
    })
    .await;
}

/// The ledger gains nothing while the command starts, as in a stall.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn waits_without_long_polls_after_recent_payments() {
    let network = Network::start().await;
    let user = User::create(&network, 0).await;
    network.commit_outputs(&[None; 300]).await;
    network.wait_for_anchor().await;
    network.wait_for_new_anchor().await;
    let (sender, mut wait_times_ms) = mpsc::unbounded_channel();
    user.gateways.set_host_policy(move |request| {
        if request.path == OwnerRequest::PATH
            && let OwnerCommand::Read { wait_ms, .. } = OwnerRequest::from_bytes(&request.body).unwrap().command
        {
            sender.send(wait_ms).ok();
        }
        HostBehavior::Forward
    });
    let mut command = user.create_command(&["request", "--amount", "10", "--wait"]);
    let _process = command.stdout(Stdio::null()).kill_on_drop(true).spawn().unwrap();
    for _ in 0..4 {
        let wait_ms = tokio::time::timeout(crate::common::TIMEOUT, wait_times_ms.recv()).await.unwrap();
        assert_eq!(wait_ms, Some(0));
    }
}

fn is_update(request: &HostRequest) -> bool {
    request.path == OwnerRequest::PATH
        && matches!(OwnerRequest::from_bytes(&request.body).unwrap().command, OwnerCommand::Update { .. })
}

/// The wallet's delay is days long, so any write during the test is one without a delay.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn delays_the_second_copy_of_a_receipt() {
    let network = Network::start().await;
    let (user, payee) = tokio::join!(User::create(&network, 1_000), User::create(&network, 0));
    user.gateways.set_host_policy(|request| match (&*request.path, &*request.host_name) {
        (WriteMessage::PATH, "host-1") => HostBehavior::Fail,
        _ => HostBehavior::Forward,
    });
    user.run_command(&["pay", &payee.create_request("1", "").await]).await;
    network.commit_outputs(&[None; 300]).await;
    network.wait_for_anchor().await;
    network.wait_for_new_anchor().await;
    user.gateways.set_host_policy(|_| HostBehavior::Forward);
    user.gateways.take_host_requests();

    let mut options = Options::default();
    options.settings.max_delay_ms = u32::MAX;
    let (wallet, mut requests) = (user.open_with_options(options), Vec::new());
    let wait_for_update = async {
        wait_until("the wallet stores a snapshot", async || {
            requests.extend(user.gateways.take_host_requests());
            requests.iter().any(is_update)
        })
        .await;
        network.wait_for_new_anchor().await;
    };
    tokio::select! {
        result = wallet.sync(SyncOptions::default()) => result.unwrap(),
        () = wait_for_update => {}
    }
    requests.extend(user.gateways.take_host_requests());
    assert!(requests.iter().all(|request| request.path != WriteMessage::PATH), "the receipt has no delay");
}

/// The hosts answer the snapshot only after the longest delay, so a delay from the mailbox's read would always have ended.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn delays_a_payment_from_the_end_of_the_previous_sync() {
    const MAX_DELAY: Duration = Duration::from_secs(3);
    let network = Network::start().await;
    let (user, payee) = tokio::join!(User::create(&network, 1_000), User::create(&network, 0));
    let (account_id, payee_address) = (user.get_address().account_id, payee.get_address());
    network.commit_outputs(&[None; 300]).await;
    wait_until("a notice is in the last third of the delay after a sync", async || {
        let (sender, mut write_times) = mpsc::unbounded_channel();
        user.gateways.set_host_policy(move |request| {
            if request.path == WriteMessage::PATH {
                sender.send(Instant::now()).ok();
            } else if is_update(request) {
                let (release, receiver) = oneshot::channel();
                tokio::spawn(async move {
                    sleep(MAX_DELAY).await;
                    release.send(()).ok();
                });
                return HostBehavior::ForwardAfter(receiver);
            }
            HostBehavior::Forward
        });
        network.make_deposit(account_id, 1).await;
        network.wait_for_anchor().await;
        let mut options = network.create_options(Options::default()).await;
        options.settings.max_delay_ms = MAX_DELAY.as_millis() as u32;
        user.gateways.take_host_requests();
        user.sync_balance().await;
        let sync_end = Instant::now();
        if !user.gateways.take_host_requests().iter().any(is_update) {
            return false;
        }
        while write_times.try_recv().is_ok() {}
        let instruction =
            Instruction::for_address(&payee_address, Amount(1), Default::default(), PaymentId(rand::random()));
        let wallet = user.open_with_options(options);
        wallet.pay(instruction).await.unwrap();
        wallet.wait_for_deliveries(crate::common::TIMEOUT).await;
        wallet.close().unwrap();
        write_times.recv().await.unwrap() >= sync_end + MAX_DELAY * 2 / 3
    })
    .await;
}

/// A host that saw the repetitions follow a shop's syncs would learn whose payment it is. Here no sync succeeds.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn repeats_a_receipt_independently_of_the_syncs_of_a_shop() {
    let network = Network::start().await;
    let (user, payee) = tokio::join!(User::create(&network, 1_000), User::create(&network, 0));
    user.gateways.set_host_policy(|request| match (&*request.path, &*request.host_name) {
        (WriteMessage::PATH, "host-1") => HostBehavior::Fail,
        _ => HostBehavior::Forward,
    });
    user.run_command(&["pay", &payee.create_request("1", "").await]).await;
    user.gateways.set_policy(|_| Behavior::Reject(ErrorCode::Unavailable));
    user.gateways.set_host_policy(|request| match &*request.path {
        WriteMessage::PATH => HostBehavior::Forward,
        _ => HostBehavior::Fail,
    });
    user.gateways.take_host_requests();
    let mut command = user.create_command(&["serve", "--listen", "127.0.0.1:0"]);
    let _process = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    wait_until("host-1 gets the receipt", async || {
        let requests = user.gateways.take_host_requests();
        requests.iter().any(|request| (&*request.path, &*request.host_name) == (WriteMessage::PATH, "host-1"))
    })
    .await;
}

#[test]
fn has_the_default_delay_in_a_shop() {
    assert_eq!(Options::for_shop().settings.max_delay_ms, Options::default().settings.max_delay_ms);
}

/// A host knows that the mailbox is new, and the ledger has few openings at that time.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "one command has read the mailbox and opened the account")]
async fn known_issue_first_read_of_a_mailbox_is_far_from_the_opening() {
    let user = User::create(&Network::start().await, 1_000).await;
    let has_read = user.gateways.take_host_requests().iter().any(|request| request.path == OwnerRequest::PATH);
    let has_opened = user.gateways.take_bodies().iter().any(|body| matches!(body.kind, AccountKind::Opening { .. }));
    assert!(!(has_read && has_opened), "one command has read the mailbox and opened the account");
}

/// Returns the distinct numbers of shares with which a restore reads the table `Operations`.
async fn list_restore_share_counts(user: &User) -> BTreeSet<usize> {
    user.gateways.take_exchanges();
    user.restore_from_seed().await;
    let reads = user.gateways.take_exchanges().into_iter().filter_map(|exchange| exchange.to_reads());
    let tables = reads.flat_map(|read| read.tables).filter(|read| matches!(read.table, Table::Operations { .. }));
    tables.map(|read| read.shares.len()).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restores_without_reading_the_opening_or_counting_the_operations() {
    let network = Network::start().await;
    let user = User::create(&network, 1_000).await;
    assert_eq!(list_restore_share_counts(&user).await, BTreeSet::new());
    for _ in 0..3 {
        user.run_command(&WITHDRAW).await;
    }
    assert_eq!(list_restore_share_counts(&user).await, [8].into());
    assert_eq!(user.sync_balance().await, "7.00");
}

/// Only the operation itself has the new state, so without a snapshot the wallet must read its range.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "the restore reads the opening")]
async fn known_issue_restore_without_hosts_reads_no_opening() {
    let network = Network::start().await;
    let user = User::create(&network, 1_000).await;
    user.gateways.fail_hosts();
    assert!(list_restore_share_counts(&user).await.is_empty(), "the restore reads the opening");
}
