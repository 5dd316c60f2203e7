//! What banks can record.

use crate::common::TIMEOUT;
use crate::gateway::{Behavior, Exchange, get_account_body};
use crate::network::Network;
use crate::proxy::{Usernames, relay_connection};
use crate::sessions::create_withdrawal;
use crate::user::User;
use septet_api::endpoint::PROVING_KEY_PART;
use septet_api::reads::{ContextContent, ContextRead, Share, Table};
use septet_crypto::{AccountId, BankId, encode};
use septet_ledger::{AccountBody, AccountKind, ProvenOperation};
use septet_wallet::{Options, generate_mnemonic_for_bank};
use std::collections::{BTreeMap, BTreeSet};
use std::{cell::Cell, fs, path::Path};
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

/// Checks that a withdrawal of `amount` reads no note and no key at the banks.
async fn check_withdrawals(network: &Network, users: &[User], amount: u64) {
    for user in users {
        user.gateways.take_exchanges();
        let wallet = user.open_with_options(network.create_options(Options::default()).await);
        wallet.pay(create_withdrawal(amount)).await.unwrap();
        let requests = take_visible_requests(user);
        assert!(
            requests.iter().all(|request| !request.contains("Notes") && !request.contains("Directory")),
            "{requests:#?}"
        );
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
#[should_panic(expected = "the restore names an operation")]
async fn known_issue_restore_sends_only_private_reads() {
    let network = Network::start().await;
    let user = User::create(&network, 1_000).await;
    user.gateways.take_exchanges();
    assert_eq!(user.restore_from_seed().await["balance"]["available"], "10.00");
    let requests = take_visible_requests(&user);
    assert!(requests.iter().all(|request| request.starts_with("ReadRequest")), "the restore names an operation");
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
    let (anchor, _) = tokio::join!(delay_download, user.run_command(&crate::sessions::WITHDRAW));
    assert_eq!(
        user.gateways.take_bodies().pop().unwrap().header.anchor,
        anchor.root,
        "the anchor precedes the download"
    );
}

/// Only the last assertion is expected to fail.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "the sync reads the first page again")]
async fn known_issue_restore_continues_at_the_next_page_of_public_notes() {
    let network = Network::start().await;
    let user = User::create(&network, 1_000).await;
    network.register_other_accounts(1_100).await;
    network.make_deposit(user.get_address().account_id, 500).await;
    network.wait_for_anchor().await;

    // The first page outlasts the wallet's save interval, and the restore is interrupted at the second.
    user.delete_wallet().await;
    let get_page_start = |exchange: &Exchange| match exchange.list_tables().pop()? {
        Table::Notes { bucket, .. } if bucket.prefix_bits > 0 => Some(bucket.positions.start),
        _ => None,
    };
    let mut first_page_delay = Some(std::time::Duration::from_secs(1));
    let is_second_page = move |exchange: &Exchange| {
        std::thread::sleep(first_page_delay.take_if(|_| get_page_start(exchange).is_some()).unwrap_or_default());
        get_page_start(exchange).is_some_and(|start| start > 0)
    };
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
