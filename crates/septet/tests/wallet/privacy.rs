//! What banks can record.

use crate::common::{TIMEOUT, wait_until};
use crate::gateway::{Behavior, Exchange, HostBehavior, get_account_body};
use crate::network::Network;
use crate::proxy::{Usernames, relay_connection};
use crate::sessions::{WITHDRAW, create_withdrawal, is_window};
use crate::user::User;
use futures::future::join_all;
use septet_account::{Answer, Keys, Request};
use septet_api::endpoint::PROVING_KEY_PART;
use septet_api::reads::{ContextContent, ContextRead, Share, Table};
use septet_crypto::{AccountId, BankId, encode};
use septet_ledger::{AccountBody, AccountKind, ProvenOperation, Sequence};
use septet_mailbox::{GetPublicNoteFilter, GetTile, HostRequest as _, RefusalCode};
use septet_wallet::{ConnectionSettings, Options, SharedNetwork, generate_mnemonic_for_bank};
use std::collections::{BTreeMap, BTreeSet};
use std::{cell::Cell, fs, path::Path, time::Duration};
use tokio::net::TcpListener;

fn read_all_files(path: &Path) -> Vec<Vec<u8>> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|entry| read_all_files(&entry.unwrap().path())).collect(),
        Err(_) => vec![fs::read(path).unwrap()],
    }
}

/// Counts each of `patterns` in all that banks 1 and 2 have stored or logged, and in `exchanges` with any bank.
fn count_patterns(network: &Network, exchanges: &[Exchange], patterns: &[Vec<u8>]) -> Vec<usize> {
    let mut records: Vec<_> =
        exchanges.iter().map(|exchange| [format!("{exchange:?}").as_bytes(), &exchange.body].concat()).collect();
    for bank in [BankId::ALL[0], BankId::ALL[1]] {
        network.cluster.pause_bank(bank);
        records.extend(read_all_files(&network.devnet.get_bank(bank).path));
        network.cluster.resume_bank(bank);
    }
    patterns
        .iter()
        .map(|pattern| records.iter().map(|record| memchr::memmem::find_iter(record, pattern).count()).sum())
        .collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn hides_payments_from_two_banks() {
    const AMOUNT: u64 = 7_654_321_987;
    const MEMO: &str = "confidential memo";
    let network = Network::start().await;
    let users: [User; 2] = tokio::join!(User::create(&network, 30_000_000_000), User::create(&network, 0)).into();
    let accounts = users.each_ref().map(|user| user.get_address().account_id);
    let mut patterns: Vec<_> =
        accounts.iter().flat_map(|account: &AccountId| [encode(account), account.to_string().into_bytes()]).collect();
    // Registrations and deposits are public, so the banks hold the account ids already.
    let public_counts = count_patterns(&network, &[], &patterns);
    assert!(public_counts[0] > 0, "the search does not find a deposit's account");
    // So are the openings.
    for user in &users {
        user.gateways.take_exchanges();
    }

    for (payer, payee) in [(0, 1), (0, 1), (1, 0), (0, 1)] {
        users[payer].run_command(&["pay", &users[payee].create_request("76543219.87", MEMO).await]).await;
        network.wait_for_all_banks().await;
        users[payee].sync_balance().await;
    }
    let exchanges: Vec<_> = users.iter().flat_map(|user| user.gateways.take_exchanges()).collect();
    patterns.extend([
        AMOUNT.to_le_bytes()[..5].to_vec(),
        AMOUNT.to_be_bytes()[3..].to_vec(),
        "76543219".into(),
        MEMO.into(),
    ]);
    // A host knows the encryption key, which names a mailbox, and nothing else of these.
    let requests = users.iter().flat_map(|user| user.gateways.take_host_requests());
    for (request, pattern) in
        requests.flat_map(|request| patterns.iter().map(move |pattern| (request.clone(), pattern)))
    {
        assert!(memchr::memmem::find(&request.body, pattern).is_none(), "{request:?} has {pattern:?}");
    }
    patterns.extend(users.iter().map(|user| user.get_address().encryption_key.to_vec()));
    for (index, count) in count_patterns(&network, &exchanges, &patterns).into_iter().enumerate() {
        assert!(count <= public_counts.get(index).copied().unwrap_or(0), "pattern {index} occurs {count} times");
    }

    let submissions: BTreeSet<_> =
        exchanges.iter().filter(|exchange| exchange.is_submission()).map(|exchange| &exchange.body).collect();
    let wire_size = submissions.first().unwrap().len();
    assert_eq!(submissions.iter().map(|body| body.len()).collect::<Vec<_>>(), [wire_size; 4]);
    let (mut windows, mut ciphertexts) = (BTreeSet::new(), Vec::new());
    for operation in submissions.into_iter().map(|bytes| ProvenOperation::from_bytes(bytes).unwrap()) {
        // The header and the freeze root are the same for every wallet.
        let AccountBody { header: _, kind, transition, state_ciphertext, id_nullifier, output, escrow_ciphertext } =
            get_account_body(&operation);
        assert!(matches!(kind, AccountKind::Private { withdrawal: None, .. }), "{kind:?}");
        let fields = encode(&(transition, state_ciphertext, id_nullifier, output, escrow_ciphertext, operation.proof));
        assert!(fields.windows(8).all(|window| windows.insert(window.to_vec())), "8 bytes repeat among the payments");
        ciphertexts.push(output.ciphertext.0.to_vec());
    }
    assert!(!count_patterns(&network, &[], &ciphertexts).contains(&0), "the search does not cover the stored payments");
    let header_names: BTreeSet<_> =
        exchanges.iter().flat_map(|exchange| exchange.headers.keys()).map(|name| name.as_str()).collect();
    assert!(header_names.is_subset(&["accept", "content-length", "content-type", "host"].into()), "{header_names:?}");
}

/// Returns the distinct requests of `user` since the last call, without the bits of their shares.
fn take_visible_requests(user: &User) -> BTreeSet<String> {
    let describe_request = |exchange: Exchange| match exchange.to_reads() {
        Some(mut request) => {
            let shares = request.tables.iter_mut().flat_map(|read| &mut read.shares);
            shares.for_each(|share| *share = Share::Seed([0; 32]));
            if let Some(ContextRead { content: ContextContent::Paths { share, .. }, .. }) = &mut request.context {
                *share = Share::Seed([0; 32]);
            }
            format!("{request:?}").replace(&format!("{:?}", Share::Seed([0; 32])), "Share")
        }
        None if exchange.is_submission() => "submission".to_owned(),
        None => exchange.path,
    };
    user.gateways.take_exchanges().into_iter().map(describe_request).collect()
}

/// Runs `command` for each of `users`, and returns the requests, which must be the same for all.
async fn assert_equal_requests(users: &[User], command: impl AsyncFn(usize, &User)) -> BTreeSet<String> {
    let mut requests = BTreeSet::new();
    for (index, user) in users.iter().enumerate() {
        user.gateways.take_exchanges();
        command(index, user).await;
        requests.insert(take_visible_requests(user));
    }
    assert_eq!(requests.len(), 1, "{requests:#?}");
    requests.pop_first().unwrap()
}

/// Returns the number of requests for a tile of 32 operations since the last call.
fn count_leaf_tiles(user: &User) -> usize {
    let tiles = user.gateways.take_host_requests().into_iter().filter(|request| request.path == GetTile::PATH);
    tiles.filter(|request| GetTile::from_bytes(&request.body).unwrap().level == 0).count()
}

/// Runs `payment`, and checks that hosts get no request for a tile of 32 operations before its submission.
async fn check_tiles(user: &User, payment: impl Future) {
    let (sender, mut submissions) = tokio::sync::mpsc::unbounded_channel();
    user.gateways.set_policy(move |exchange| {
        let (release_sender, receiver) = tokio::sync::oneshot::channel::<()>();
        if exchange.is_submission() {
            sender.send(release_sender).ok();
        }
        Behavior::ForwardAfter(receiver)
    });
    count_leaf_tiles(user);
    let count_tiles = async move {
        let _release_sender = submissions.recv().await;
        count_leaf_tiles(user)
    };
    assert_eq!(tokio::join!(count_tiles, payment).0, 0, "a host learns the tile of the state or of the note");
}

/// Checks that a withdrawal of `amount` looks up no key at the banks, and names no less than a window to any server.
async fn check_withdrawals(network: &Network, users: &[User], amount: u64) {
    for user in users {
        user.gateways.take_exchanges();
        let wallet = user.open_with_options(network.create_options(Options::default()).await);
        check_tiles(user, async { wallet.pay(create_withdrawal(amount)).await.unwrap() }).await;
        let is_lookup = |table: &Table| match table {
            Table::Notes { .. } => !is_window(table),
            _ => matches!(table, Table::Keys(_) | Table::Directory(_) | Table::Operations { .. }),
        };
        let tables = Vec::from_iter(user.gateways.take_exchanges().iter().flat_map(Exchange::list_tables));
        assert!(!tables.iter().any(is_lookup), "{tables:#?}");
    }
}

/// Each registration and each deposit is alone in its tile, and the accounts have two, one and no deposits.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sends_the_same_requests_for_every_account() {
    let (network, mut users) = (Network::start_with_notes(100_000).await, Vec::new());
    for payment_count in [800, 300, 130] {
        network.commit_outputs(&vec![None; payment_count]).await;
        users.push(User::create(&network, 0).await);
    }
    // The requests of a sync also depend on the approximate time of the previous one.
    for user in &users {
        user.sync_balance().await;
    }
    for index in [0, 1, 0] {
        network.commit_outputs(&[None; 130]).await;
        network.make_deposit(users[index].get_address().account_id, 1_000).await;
    }
    network.wait_for_anchor().await;
    let balances = ["20.00", "10.00", "0.00"];
    assert_equal_requests(&users, async |index, user| assert_eq!(user.sync_balance().await, balances[index])).await;

    // The tile of the first account's last deposit was incomplete at its sync, and has grown since.
    network.commit_outputs(&[None; 300]).await;
    network.wait_for_anchor().await;
    check_withdrawals(&network, &users[..2], 1_000).await;
}

/// A bank that sees the request for an opening, which names its account, can attribute the requests that follow it.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restores_and_pays_without_naming_an_operation() {
    let network = Network::start().await;
    let user = User::create(&network, 1_000).await;
    user.run_command(&WITHDRAW).await;
    network.commit_outputs(&[None; 300]).await;
    network.wait_for_anchor().await;
    user.gateways.take_exchanges();
    count_leaf_tiles(&user);
    assert_eq!(user.restore_from_seed().await["balance"]["available"], "9.00");
    let requests = take_visible_requests(&user);
    let is_private = |request: &String| request.starts_with("ReadRequest") && !request.contains("Change { sequence");
    assert!(requests.iter().all(is_private), "the restore names an operation: {requests:#?}");
    assert_eq!(count_leaf_tiles(&user), 0);
    check_withdrawals(&network, std::slice::from_ref(&user), 900).await;
}

/// A read of paths has the note count of an anchor, which would link it to the few operations with that anchor.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn takes_a_new_anchor_after_a_read_of_paths() {
    let network = Network::start().await;
    let user = User::create(&network, 1_000).await;
    user.run_command(&WITHDRAW).await;
    user.restore_from_seed().await;
    // The wallet omits its delays unless the ledger has gained 300 entries.
    network.commit_outputs(&[None; 3_300]).await;
    network.wait_for_anchor().await;
    network.wait_for_new_anchor().await;

    let (sender, mut reads) = tokio::sync::mpsc::unbounded_channel();
    user.gateways.set_policy(move |exchange| {
        let (release_sender, receiver) = tokio::sync::oneshot::channel::<()>();
        if exchange.list_tables().iter().any(|table| matches!(table, Table::Paths { .. })) {
            sender.send(release_sender).ok();
        }
        Behavior::ForwardAfter(receiver)
    });
    let delay_reads = async {
        let release_sender = tokio::time::timeout(TIMEOUT, reads.recv()).await.expect("the payment reads no paths");
        let read_time_ms = jiff::Timestamp::now().as_millisecond() as u64;
        // The wallet reuses a context for 300 ms.
        tokio::time::sleep(Duration::from_millis(300)).await;
        network.wait_for_new_anchor().await;
        drop((release_sender, reads));
        read_time_ms
    };
    let mut options = network.create_options(Options::default()).await;
    options.settings.max_delay_ms = 100;
    let wallet = user.open_with_options(options);
    user.gateways.take_exchanges();
    let (read_time_ms, result) = tokio::join!(delay_reads, wallet.pay(create_withdrawal(100)));
    result.unwrap();
    let operation = user.gateways.take_exchanges().iter().find_map(Exchange::to_operation).unwrap();
    let anchor_time_ms = get_account_body(&operation).header.anchor_time_ms;
    assert!(anchor_time_ms > read_time_ms, "the anchor of {anchor_time_ms} precedes the read at {read_time_ms}");
}

/// A snapshot, or a receipt of an earlier committee, gives only a sequence number. Entries have no, one or two outputs.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn finds_the_last_output_of_each_entry_without_its_receipt() {
    let network = Network::start_with_notes(1_001).await;
    for account_count in [1, 6, 0] {
        network.register_other_accounts(account_count).await;
        network.commit_outputs(&[None; 5]).await;
    }
    network.wait_for_anchor().await;
    let checkpoint = network.get_checkpoint().await;
    let settings = ConnectionSettings { timeout_seconds: TIMEOUT.as_secs() as u32, ..Default::default() };
    let shared = SharedNetwork::new(network.devnet.network.clone().into(), settings).unwrap();
    let entries = shared.create_bank_session().fetch_outputs(0..checkpoint.note_count).await.unwrap();
    let wallet = septet_wallet_network::Network::new(shared.clone(), Keys::derive(&[1; 64], BankId::ALL[0]).into(), []);
    let first_sequence = entries[0].reference.sequence.0;
    let check_sequence = async |sequence: Sequence| {
        let request = Request::LocateOutput { sequence, receipt: Vec::new(), excluded_positions: Vec::new() };
        let actual = match wallet.answer_request(request).await.unwrap() {
            Answer::Output(delivery) => Some(delivery.position),
            _ => None,
        };
        let expected = entries.iter().rfind(|entry| entry.reference.sequence == sequence).map(|entry| entry.position);
        assert_eq!(actual, expected, "entry {sequence}");
    };
    join_all((first_sequence - 1..checkpoint.entry_count).chain([u64::MAX]).map(Sequence).map(check_sequence)).await;
    assert_eq!(shared.get_statistics().sum_traffic("bank/operations").request_count, 0);
}

/// The deposit names only the account, so no console delivers a receipt.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn searches_for_deposits_at_the_banks_only_if_a_host_has_seen_one() {
    let network = Network::start().await;
    let user = User::create(&network, 1_000).await;
    let sync_later = async || {
        network.commit_outputs(&[None; 2_100]).await;
        network.wait_for_anchor().await;
        user.gateways.take_exchanges();
        let balance = user.sync_balance().await;
        let mut tables = user.gateways.take_exchanges().into_iter().flat_map(|exchange| exchange.list_tables());
        (balance, tables.any(|table| matches!(table, Table::Keys(_))))
    };
    network.register_other_accounts(3).await;
    // A wallet asks the banks if both hosts stall.
    wait_until("a sync makes no search", async || sync_later().await == ("10.00".into(), false)).await;

    network.make_deposit(user.get_address().account_id, 500).await;
    let set_hosts = |create_behavior: fn() -> HostBehavior| {
        user.gateways.set_host_policy(move |request| match (&*request.path, &*request.host_name) {
            (GetPublicNoteFilter::PATH, "host-1") => {
                HostBehavior::Respond(GetPublicNoteFilter::encode_response(&[].into_iter().collect()))
            }
            (GetPublicNoteFilter::PATH, _) => create_behavior(),
            _ => HostBehavior::Forward,
        });
    };
    // The liar's word alone must not end the search for good.
    set_hosts(|| HostBehavior::Fail);
    sync_later().await;
    set_hosts(|| HostBehavior::Forward);
    wait_until("a sync finds the deposit", async || user.sync_balance().await == "15.00").await;

    // A host that has missed a restart must not describe the lost blocks.
    let hosts = network.connect_hosts();
    let request = GetPublicNoteFilter { prefix: 0, prefix_bits: 0, positions: 0..1, restart_time_ms: 0 };
    wait_until("the host answers", async || hosts.send_request("host-2", &request).await.is_ok()).await;
    let request = GetPublicNoteFilter { restart_time_ms: 1, ..request };
    let is_refused = async || {
        hosts.send_request("host-2", &request).await.unwrap_err().get_code() == Some(RefusalCode::UnknownState)
    };
    wait_until("the host refuses", is_refused).await;

    // Hosts that lack the requested notes for longer than they hold a request must not cause a search at the banks.
    let receives_filter = async || {
        let end = network.get_status().await.certified_checkpoint.checkpoint.note_count + 1;
        let request = GetPublicNoteFilter { prefix: 0, prefix_bits: 0, positions: 0..end, restart_time_ms: 0 };
        let commit_later = async {
            _ = tokio::join!(hosts.send_request("host-1", &request), hosts.send_request("host-2", &request));
            tokio::time::sleep(std::time::Duration::from_secs(1)).await;
            network.commit_outputs(&[None]).await;
        };
        let key = user.get_address().encryption_key;
        !tokio::join!(hosts.fetch_public_note_filters(&key, &request, crate::common::TIMEOUT), commit_later)
            .0
            .is_empty()
    };
    wait_until("the client receives a filter", receives_filter).await;
}

/// The wallets receive in different tiles of one window, and pay at different times.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn hides_which_outputs_a_wallet_receives_and_spends() {
    let network = Network::start_with_notes(100_000).await;
    let users: [User; 2] = tokio::join!(User::create(&network, 1_000), User::create(&network, 1_000)).into();
    for user in &users {
        user.sync_balance().await;
    }
    for user in &users {
        network.pay_new_requests(user, 1, 100).await;
        network.commit_outputs(&[None; 300]).await;
    }
    network.wait_for_anchor().await;
    assert_equal_requests(&users, async |_, user| assert_eq!(user.sync_balance().await, "11.00")).await;

    for user in &users {
        check_withdrawals(&network, std::slice::from_ref(user), 1).await;
        user.create_requests(1).await;
        network.commit_outputs(&[None; 600]).await;
    }
    network.wait_for_anchor().await;
    assert_equal_requests(&users, async |_, user| assert_eq!(user.sync_balance().await, "10.99")).await;
    check_withdrawals(&network, &users, 1_099).await;
}

/// A bank that delays the proving key must not recognize the payment that follows by its anchor.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn takes_the_anchor_of_a_first_payment_after_its_download() {
    let network = Network::start().await;
    let user = User::create(&network, 0).await;
    network.make_deposit(user.get_address().account_id, 1_000).await;
    network.wait_for_anchor().await;
    let (download_sender, mut downloads) = tokio::sync::mpsc::unbounded_channel();
    user.gateways.set_policy(move |exchange| {
        let (sender, receiver) = tokio::sync::oneshot::channel::<()>();
        if exchange.path.starts_with(PROVING_KEY_PART.get_prefix()) {
            download_sender.send(sender).ok();
        }
        Behavior::ForwardAfter(receiver)
    });
    let delay_download = async {
        let _sender = downloads.recv().await;
        // The registration causes a newer anchor.
        network.register_other_accounts(1).await;
        network.wait_for_anchor().await;
        drop(downloads);
        network.get_checkpoint().await.anchor
    };
    let (anchor, _) = tokio::join!(delay_download, user.run_command(&WITHDRAW));
    assert_eq!(
        user.gateways.take_bodies().pop().unwrap().header.anchor,
        anchor.root,
        "the anchor precedes the download"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn continues_a_restore_at_the_next_page_of_public_notes() {
    let network = Network::start().await;
    let user = User::create(&network, 1_000).await;
    network.register_other_accounts(1_100).await;
    network.make_deposit(user.get_address().account_id, 500).await;
    network.wait_for_anchor().await;

    // The restore is interrupted at the second page.
    user.delete_wallet().await;
    let get_page_start = |exchange: &Exchange| match exchange.list_tables().pop()? {
        Table::Notes { bucket, .. } if bucket.prefix_bits > 0 => Some(bucket.positions.start),
        _ => None,
    };
    let is_second_page = move |exchange: &Exchange| get_page_start(exchange).is_some_and(|start| start > 0);
    assert!(user.interrupt_command(&["restore", "--seed-file", "seed.txt"], is_second_page).await);
    user.gateways.take_exchanges();
    assert_eq!(user.sync_balance().await, "15.00");
    let repeats_page = user.gateways.take_exchanges().iter().any(|exchange| get_page_start(exchange) == Some(0));
    check_withdrawals(&network, std::slice::from_ref(&user), 1_500).await;

    user.write_file("seed.txt", generate_mnemonic_for_bank(BankId::ALL[4]).to_string());
    let error = user.try_command(&["restore", "--seed-file", "seed.txt", "--wallet", "other"]).await.unwrap_err();
    assert!(error["message"].to_string().contains("bank 5 of this network has not registered"), "{error}");
    assert!(!user.get_path("other/wallet.bin").exists());
    assert!(!repeats_page, "the sync reads the first page again");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn isolates_requests_through_socks5_proxy() {
    let network = Network::start_without_services().await;
    let user = User::create(&network, 0).await;
    // The batch must sync to find this deposit, so it makes lookups beside its payments.
    network.make_deposit(user.get_address().account_id, 1_000).await;
    network.wait_for_anchor().await;
    let (listener, usernames) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), Usernames::default());
    let (proxy_address, address) = (Some(listener.local_addr().unwrap().to_string()), user.get_address().to_string());
    let accepts_credentials = Cell::new(true);
    let run_through_proxy = async |arguments: &[&str]| {
        let accept_connections = async {
            loop {
                let socket = listener.accept().await.unwrap().0;
                tokio::spawn(relay_connection(socket, usernames.clone(), accepts_credentials.get()));
            }
        };
        user.gateways.take_exchanges();
        tokio::select! {
            _ = user.run_command(arguments) => {}
            () = accept_connections => {}
        }
        let attach_username = |exchange: Exchange| {
            let key = (exchange.peer, exchange.headers["host"].to_str().unwrap().to_owned());
            (usernames.lock().get(&key).cloned().expect("a request bypassed the proxy"), exchange)
        };
        user.gateways.take_exchanges().into_iter().map(attach_username).collect::<Vec<_>>()
    };
    user.set_connection(proxy_address.clone(), TIMEOUT.as_secs() as u32);
    user.write_file("batch.csv", format!("payee,amount\n{}", format!("{address},1\n").repeat(8)));
    let exchanges = run_through_proxy(&["pay", "--batch", "batch.csv", "--id", "1", "--receipts", "."]).await;
    let mut uses_by_username = BTreeMap::<_, BTreeSet<_>>::new();
    for (username, exchange) in &exchanges {
        let is_lookup =
            exchange.list_tables().iter().any(|table| matches!(table, Table::Keys(_) | Table::Directory(_)));
        let purpose = if exchange.is_submission() { Some(exchange.body.to_vec()) } else { is_lookup.then(Vec::new) };
        uses_by_username.entry(username).or_default().extend(purpose);
        let is_public = [PROVING_KEY_PART.get_prefix(), "/v1/directory", "/v1/status", "/v1/parameters"]
            .iter()
            .any(|path| exchange.path.starts_with(path));
        assert!(
            exchange.is_submission() || exchange.to_reads().is_some() || is_public,
            "{} names a payment",
            exchange.path
        );
    }
    assert!(
        uses_by_username.values().all(|uses| uses.len() <= 1),
        "two payments, or one and a lookup, share credentials"
    );
    assert!(uses_by_username.into_values().flatten().collect::<BTreeSet<_>>().len() > 8);

    // A proxy that supports no authentication works too.
    accepts_credentials.set(false);
    let exchanges = run_through_proxy(&["pay", &address, "--amount", "1"]).await;
    assert!(exchanges.iter().any(|(username, exchange)| username.is_empty() && exchange.is_submission()));

    // The proxy no longer answers, and the wallet does not fall back to a direct connection.
    user.set_connection(proxy_address, 1);
    assert_eq!(user.get_error_code(&["sync"]).await, "unavailable");
    assert!(user.gateways.take_exchanges().is_empty());
}
