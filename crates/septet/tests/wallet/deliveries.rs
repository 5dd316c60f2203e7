//! Every payment reaches its payee once, whatever happens to the payer, the relays and the mailbox hosts.

use crate::common::{TIMEOUT, retry_until_ok, wait_until};
use crate::gateway::{Behavior, HostBehavior};
use crate::network::{HOME_BANK, Network};
use crate::proxy::ShapedLink;
use crate::user::{RESTORE_WITHOUT_SCAN, User, get_text};
use septet_account::{Keys, parse_mnemonic};
use septet_crypto::Amount;
use septet_devnet::Service;
use septet_mailbox::{Message, OwnerKey, Receipt};
use septet_proof::circuit::Circuit;
use septet_wallet::{ConnectionSettings, HistoryEntry, Instruction, Memo, Options, PaymentId, SyncOptions};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::{fs, process::Stdio, sync::Arc};
use tokio::sync::{Notify, mpsc, oneshot};

impl User {
    /// Syncs, and returns the references of the payments that the sync reports as received.
    async fn sync_references(&self) -> Vec<String> {
        let entries = self.run_command(&["sync"]).await["new_entries"].take();
        let received = entries.as_array().unwrap().iter().filter(|entry| entry["kind"] == "received");
        received.map(|entry| get_text(&entry["reference"])).collect()
    }

    /// Drops the requests to banks and hosts that follow the first `count`, and signals the first of them.
    fn disconnect_after(&self, count: usize) -> Arc<Notify> {
        let (request_count, signal) = (Arc::new(AtomicUsize::new(0)), Arc::new(Notify::new()));
        let notifier = signal.clone();
        let is_dropped = move || {
            let is_dropped = request_count.fetch_add(1, Ordering::Relaxed) >= count;
            is_dropped.then(|| notifier.notify_one()).is_some()
        };
        let is_host_dropped = is_dropped.clone();
        self.gateways.set_policy(move |_| if is_dropped() { Behavior::DropRequest } else { Behavior::Forward });
        self.gateways.set_host_policy(move |_| {
            if is_host_dropped() { HostBehavior::DropRequest } else { HostBehavior::Forward }
        });
        signal
    }

    /// Returns the balance after a sync that scans no outputs, and whether the wallet warns of lost messages.
    async fn sync_without_scan(&self) -> (String, bool) {
        let balance = self.run_command(&["sync", "--max-scan-count", "0"]).await["balance"].take();
        (get_text(&balance["available"]), balance["unscanned_count"] != 0)
    }

    fn set_second_host_behavior(&self, create_behavior: fn() -> HostBehavior) {
        self.gateways.set_host_policy(move |request| {
            if request.host_name == "host-2" { create_behavior() } else { HostBehavior::Forward }
        });
    }

    fn forward_requests(&self) {
        self.gateways.set_policy(|_| Behavior::Forward);
        self.gateways.set_host_policy(|_| HostBehavior::Forward);
    }
}

impl Network {
    /// Kills the selected hosts, and starts them again without their mailboxes.
    async fn wipe_hosts(&mut self, is_selected: fn(&Service) -> bool) {
        self.services.kill_services(is_selected);
        for service in self.devnet.list_services().unwrap().into_iter().filter(is_selected) {
            for name in ["mailboxes", "tiles"] {
                fs::remove_dir_all(service.path.join(name)).unwrap();
            }
        }
        self.restart_services().await;
    }
}

/// The command is killed at each of its requests in turn, and then repeated.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn delivers_once_if_the_payer_stops_at_any_request() {
    let network = Network::start().await;
    let (payer, payee) = tokio::join!(User::create(&network, 10_000), User::create(&network, 0));
    let (address, mut expected, mut reported) = (payee.get_address().to_string(), Vec::new(), Vec::new());
    // This payment downloads the proving key.
    expected.push(get_text(&payer.run_command(&["pay", &address, "--amount", "1"]).await["reference"]));
    for request_count in 0.. {
        let id = request_count.to_string();
        let (arguments, signal) =
            (["pay", &address, "--amount", "1", "--id", &id], payer.disconnect_after(request_count));
        let is_killed = tokio::select! {
            () = signal.notified() => true,
            _ = payer.run_command(&arguments) => false,
        };
        payer.forward_requests();
        reported.extend(payee.sync_references().await);
        expected.push(get_text(&payer.run_command(&arguments).await["reference"]));
        if !is_killed {
            break;
        }
    }
    assert!(expected.len() > 8, "a payment has only {} requests", expected.len() - 2);
    assert_eq!(payer.sync_balance().await, format!("{}.00", 100 - expected.len()));
    reported.extend(payee.sync_references().await);
    reported.sort();
    expected.sort();
    assert_eq!(reported, expected);
    assert_eq!(payee.sync_balance().await, format!("{}.00", expected.len()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn credits_the_payment_of_a_payer_that_dies_before_its_receipt() {
    let network = Network::start().await;
    let (payer, payee) = tokio::join!(User::create(&network, 1_000), User::create(&network, 0));
    let arguments = ["pay", &payee.get_address().to_string(), "--amount", "4", "--id", "first"];
    let operation = payer.intercept_payment(&arguments, 0).await.unwrap();
    assert_eq!(payee.sync_balance().await, "0.00", "a notice alone counts");
    crate::old_copies::deliver_payment(network.clients[0].clone(), operation).await;
    // The notice outlives the payee's directory.
    network.wait_for_anchor().await;
    assert_eq!(payee.restore_from_seed().await["balance"]["available"], "4.00");
    assert_eq!(payer.run_command(&arguments).await["balance"]["available"], "6.00");
    assert_eq!((payee.sync_references().await, payee.sync_balance().await), (Vec::new(), "4.00".to_owned()));
}

/// Both relays or both hosts are killed after each number of packets that the two wallets have sent.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn delivers_once_if_relays_or_hosts_are_killed_at_any_step() {
    let mut network = Network::start().await;
    let link = ShapedLink::start(None).await;
    let (payer, payee) = tokio::join!(User::create(&network, 10_000), User::create(&network, 0));
    let options = network.create_options(Options::default()).await;
    let [payer, payee] = [&payer, &payee].map(|user| {
        user.set_connection(Some(link.address.clone()), ConnectionSettings::default().timeout_seconds);
        user.open_with_options(options.clone())
    });
    let mut payment_count = 0_u32;
    for kills_relays in [true, false] {
        for write_count in [0, 2, 4, 6, 9, 12, 16, 22, 30] {
            payment_count += 1;
            let id = PaymentId::derive(&payment_count);
            let instruction = Instruction::for_address(&payee.get_address(), Amount(1), Memo::default(), id);
            let (mut writes, start_count) = (link.write_count.subscribe(), *link.write_count.borrow());
            let mut transfer = std::pin::pin!(async {
                retry_until_ok(async || payer.pay(instruction.clone()).await).await;
                wait_until("the payee has the payment", async || {
                    payee.sync(SyncOptions::default()).await.is_ok()
                        && payee.get_status().available >= payment_count.into()
                })
                .await;
            });
            tokio::select! {
                () = &mut transfer => break,
                _ = writes.wait_for(|count| *count >= start_count + write_count) => {}
            }
            network.services.kill_services(|service| service.is_relay() == kills_relays);
            tokio::join!(transfer, network.restart_services());
        }
    }
    assert!(payer.wait_for_deliveries(TIMEOUT).await);
    for wallet in [&payer, &payee] {
        wallet.sync(SyncOptions::default()).await.unwrap();
    }
    let is_payment = |entry: &HistoryEntry| matches!(entry, HistoryEntry::Received(payment) if payment.amount.0 == 1);
    let events = payee.read_feed(Default::default(), usize::MAX).await.unwrap();
    let is_report = |event: &_| matches!(event, septet_wallet::FeedEvent::Recorded(entry) if is_payment(entry));
    assert_eq!(events.iter().filter(|(_, event)| is_report(event)).count(), payment_count as usize);
    let balances = [&payer, &payee].map(|wallet| wallet.get_status().available);
    assert_eq!(balances, [10_000 - payment_count, payment_count].map(u128::from));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn recovers_the_payments_that_hosts_have_lost() {
    let mut network = Network::start().await;
    let (payer, payee) = tokio::join!(User::create(&network, 10_000), User::create(&network, 0));
    let address = payee.get_address().to_string();
    let pay_amount =
        async |amount| get_text(&payer.run_command(&["pay", &address, "--amount", amount]).await["reference"]);
    let selectors: [fn(&Service) -> bool; 3] =
        [|service| service.name == "host-1", |service| service.name == "host-2", |service| !service.is_relay()];
    for is_selected in selectors {
        let reference = pay_amount("1").await;
        payer.sync_balance().await;
        network.wipe_hosts(is_selected).await;
        assert_eq!(payee.sync_references().await, [reference]);
    }

    // The payee loses its directory, and the hosts its snapshots and one unread payment.
    pay_amount("4").await;
    network.wipe_hosts(selectors[2]).await;
    assert_eq!(payee.restore_from_seed().await["balance"]["available"], "7.00");
    let reference = pay_amount("8").await;
    assert_eq!((payee.sync_references().await, payee.sync_balance().await), (vec![reference], "15.00".to_owned()));

    // One host has lost a payment while the other fails. No scan is needed once that one answers.
    pay_amount("16").await;
    payer.sync_balance().await;
    network.wipe_hosts(selectors[0]).await;
    payee.set_second_host_behavior(|| HostBehavior::Fail);
    let (available, has_warning) = payee.sync_without_scan().await;
    // On a slow machine, the wallet can search at the banks before the first host answers.
    assert!(has_warning || available == "31.00", "{available}");
    payee.forward_requests();
    wait_until("the warning ends", async || payee.sync_without_scan().await == ("31.00".to_owned(), false)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restores_an_unused_seed_without_a_gap() {
    let network = Network::start().await;
    let user = User::create(&network, 0).await;
    user.delete_wallet().await;
    let account = user.run_command(&["init", "--home-bank", &HOME_BANK.to_string()]).await;
    user.delete_wallet().await;
    network.register_account(get_text(&account["account_key"]).parse().unwrap()).await;
    user.run_command(&RESTORE_WITHOUT_SCAN).await;
    assert_eq!(user.sync_without_scan().await, ("0.00".to_owned(), false));
}

/// Checks the number of requests for a page whose receipts no committee has signed.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reads_a_page_of_receipts_from_the_future_with_one_refresh() {
    let network = Network::start().await;
    let (payer, payee) = tokio::join!(User::create(&network, 100), User::create(&network, 0));
    let payment = payer.run_command(&["pay", &payee.get_address().to_string(), "--amount", "1"]).await;
    let mut committed =
        payer.open_wallet().fetch_operation(get_text(&payment["reference"]).parse().unwrap()).await.unwrap();
    committed.certificate.certified_checkpoint.checkpoint.time_ms = u64::MAX / 2;
    let (hosts, message) = (network.connect_hosts(), Message::Receipt(Receipt { committed, location: None }.into()));
    for _ in 0..60 {
        let mut delivery =
            hosts.prepare_delivery(&payee.get_address().encryption_key, &message, &mut rand::rng()).unwrap();
        retry_until_ok(async || hosts.deliver_message(&mut delivery, TIMEOUT).await).await;
    }
    let wallet = payee.open_wallet();
    wallet.update_balance(SyncOptions::default()).await.unwrap();
    let request_count = wallet.get_shared_network().get_statistics().sum_traffic("host/context").request_count;
    assert!(wallet.get_status().available == 100 && request_count < 60, "{request_count} requests for a context");
}

/// Pays `payee` 1.00 until both of its hosts have a snapshot, and returns the number of payments.
async fn store_snapshots(network: &Network, payer: &User, payee: &User) -> u32 {
    let phrase = get_text(&payee.run_command(&["show", "--seed-phrase"]).await["seed_phrase"]);
    let keys = Keys::derive(&parse_mnemonic(&phrase).unwrap().to_seed(""), HOME_BANK);
    let sessions = network.connect_hosts().open_sessions(&OwnerKey::new(keys.get_decryption_key().as_bytes()));
    let mut payment_count = 0;
    for session in sessions.unwrap() {
        wait_until("the host has a snapshot", async || {
            if session.read_snapshot().await.is_ok_and(|snapshot| snapshot.is_some()) {
                return true;
            }
            payer.run_command(&["pay", &payee.get_address().to_string(), "--amount", "1"]).await;
            payment_count += 1;
            payee.sync_balance().await;
            false
        })
        .await;
    }
    payment_count
}

/// Each payee stores a snapshot while the first host has lost its data and the second fails, and then loses its directory.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lets_the_other_host_decide_a_provisional_gap_after_a_restore() {
    let mut network = Network::start().await;
    let (payer, payee, other_payee) =
        tokio::join!(User::create(&network, 10_000), User::create(&network, 0), User::create(&network, 0));
    let expected = format!("{}.00", store_snapshots(&network, &payer, &payee).await + 8);
    store_snapshots(&network, &payer, &other_payee).await;
    payer.run_command(&["pay", &payee.get_address().to_string(), "--amount", "8"]).await;
    payer.sync_balance().await;
    network.wipe_hosts(|service| service.name == "host-1").await;
    for user in [&payee, &other_payee] {
        user.set_second_host_behavior(|| HostBehavior::Fail);
        wait_until("the gap is provisional", async || user.sync_without_scan().await.1).await;
        user.delete_wallet().await;
        user.forward_requests();
    }

    payee.run_command(&RESTORE_WITHOUT_SCAN).await;
    wait_until("the warning ends", async || payee.sync_without_scan().await == (expected.clone(), false)).await;

    network.wipe_hosts(|service| service.name == "host-2").await;
    other_payee.run_command(&RESTORE_WITHOUT_SCAN).await;
    wait_until("the wallet warns", async || other_payee.sync_without_scan().await.1).await;
}

/// No bank gets a submission, as during a freeze, so only a snapshot can have the markers.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stores_another_snapshot_for_a_marker_that_is_recorded_during_an_upload() {
    let network = Network::start().await;
    let user = User::create(&network, 0).await;
    let (wallet, markers) = (user.open_wallet(), ["first", "second"].map(PaymentId::from_name));
    wallet.sync(SyncOptions::default()).await.unwrap();
    user.gateways
        .set_policy(|exchange| if exchange.is_submission() { Behavior::DropRequest } else { Behavior::Forward });
    wallet.record_marker(markers[0]).await.unwrap();
    let (request_sender, mut held_requests) = mpsc::unbounded_channel();
    user.gateways.set_host_policy(move |request| {
        let (sender, receiver) = oneshot::channel::<()>();
        if request.path == "/v1/mailbox" {
            request_sender.send(sender).ok();
        }
        HostBehavior::ForwardAfter(receiver)
    });
    let record_marker = async {
        let _held_request = held_requests.recv().await;
        wallet.record_marker(markers[1]).await.unwrap();
        drop(held_requests);
    };
    tokio::join!(retry_until_ok(async || wallet.store_snapshot().await), record_marker);
    retry_until_ok(async || wallet.store_snapshot().await).await;
    wallet.close().unwrap();
    user.delete_wallet().await;
    user.forward_requests();
    user.run_command(&RESTORE_WITHOUT_SCAN).await;
    // A sync on a slow machine can end before the second host answers.
    wait_until("the restored wallet has both markers", async || {
        user.sync_without_scan().await;
        let wallet = user.open_wallet();
        let flags = wallet.find_markers(markers.to_vec()).await.unwrap();
        wallet.close().unwrap();
        flags == [true; 2]
    })
    .await;
}

/// The second host never fails a poll, so the listener has no outage, in which it would read both mailboxes.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn notices_a_gap_while_it_listens() {
    let mut network = Network::start().await;
    let (payer, payee) = tokio::join!(User::create(&network, 10_000), User::create(&network, 0));
    store_snapshots(&network, &payer, &payee).await;
    payee.set_second_host_behavior(|| HostBehavior::DropRequest);
    let (wallet, first_sync) = (payee.open_wallet(), Notify::new());
    let check_gap = async {
        first_sync.notified().await;
        // On a slow machine, that sync can have scanned all earlier outputs.
        network.make_deposit(payer.get_address().account_id, 1).await;
        network.wipe_hosts(|service| service.name == "host-1").await;
        wait_until("the wallet warns", async || wallet.get_status().unscanned_count > 0).await;
    };
    tokio::select! {
        Err(error) = wallet.listen(false, |result| _ = result.map(|()| first_sync.notify_one())) => panic!("{error}"),
        () = check_gap => {}
    }
    wallet.close().unwrap();
    payee.forward_requests();
    wait_until("the warning ends", async || !payee.sync_without_scan().await.1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reports_a_full_mailbox_and_delivers_once_it_has_room() {
    let limit_mailboxes = |devnet: &septet_devnet::Devnet| {
        for host in devnet.list_services().unwrap().iter().filter(|service| !service.is_relay()) {
            let path = host.path.join("mailbox.toml");
            let text = fs::read_to_string(&path).unwrap();
            assert!(text.contains("max_messages = 20000"), "{text}");
            fs::write(path, text.replace("max_messages = 20000", "max_messages = 2")).unwrap();
        }
    };
    let network = Network::start_with_genesis(|_| {}, limit_mailboxes).await;
    let (payer, payee) = tokio::join!(User::create(&network, 1_000), User::create(&network, 0));
    let address = payee.get_address().to_string();
    payer.run_command(&["pay", &address, "--amount", "1"]).await;
    payer.sync_balance().await;
    // One host can lack the first notice. This one fills its mailbox, so that the next payment has no notice either.
    User::create(&network, 100).await.intercept_payment(&["pay", &address, "--amount", "1"], 0).await.unwrap();
    let output =
        payer.create_command(&["pay", &address, "--amount", "2"]).stderr(Stdio::piped()).output().await.unwrap();
    let [result, warning] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(output.status.success() && result.starts_with("Paid."), "{output:?}");
    assert!(warning.contains("quota of 2 messages") && warning.contains("septet wallet sync"), "{warning:?}");
    assert_eq!(payee.sync_without_scan().await, ("1.00".to_owned(), true), "the hosts have refused writes");
    assert_eq!([payer.sync_balance().await, payee.sync_without_scan().await.0], ["7.00", "3.00"]);
}

/// The proving key would take minutes, so the wallet starts with a copy. Every request passes the proxy.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn registers_pays_and_syncs_on_a_slow_link() {
    let network = Network::start().await;
    let link = ShapedLink::start(Some((40_000, 4_000))).await;
    let (user, other) = tokio::join!(User::create(&network, 0), User::create(&network, 0));
    user.delete_wallet().await;
    let account = user.run_command(&["init", "--home-bank", &HOME_BANK.to_string()]).await;
    user.set_connection(Some(link.address.clone()), ConnectionSettings::default().timeout_seconds);
    let hash = network.get_status().await.parameters.find_circuit(&Circuit::ACCOUNT).unwrap().proving_key_hash;
    let key = network.clients[0].download_proving_key(&hash, |_, _| {}).await.unwrap();
    user.write_file("septet-wallet/proving-key.bin", key);
    network.register_account(get_text(&account["account_key"]).parse().unwrap()).await;
    network.make_deposit(user.get_address().account_id, 1_000).await;
    user.gateways.take_exchanges();

    assert_eq!(user.run_command(&["register"]).await["is_registered"], true);
    let payment = user.run_command(&["pay", &other.create_request("4", "").await]).await;
    assert_eq!(payment["balance"]["available"], "6.00");
    network.pay_new_requests(&user, 5, 100).await;
    assert_eq!([user.sync_balance().await, other.sync_balance().await], ["11.00", "4.00"]);
    let relays = network.devnet.list_services().unwrap().into_iter().filter(Service::is_relay);
    assert!(link.list_ports().is_subset(&relays.map(|relay| relay.address.port()).collect()));
    assert!(user.gateways.take_exchanges().is_empty(), "the wallet has connected to a bank");
}
