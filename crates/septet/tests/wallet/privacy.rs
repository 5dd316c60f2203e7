//! What banks can record.

use crate::common::{TIMEOUT, wait_until};
use crate::gateway::{Behavior, Exchange};
use crate::network::{HOME_BANK, Network};
use crate::traffic::create_output;
use crate::user::{RESTORE_WITHOUT_SCAN, SYNC_WITHOUT_SCAN, User, select_after};
use fast_socks5::{server::Socks5ServerProtocol, util::target_addr::TargetAddr};
use parking_lot::Mutex;
use septet_api::ErrorCode;
use septet_api::endpoint::{BUCKET, PAYMENTS, TILE};
use septet_crypto::{AccountId, BankId, derive_account_tag, encode};
use septet_ledger::{OutputNote, Payment, view::BucketKey};
use septet_wallet::{Instruction, Memo, PaymentId, WalletError, generate_mnemonic_for_bank};
use std::collections::{BTreeMap, BTreeSet};
use std::{cell::Cell, fs, net::SocketAddr, path::Path, sync::Arc, time::Duration};
use tokio::net::{TcpListener, TcpStream};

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
    patterns.extend(users.iter().map(|user| user.get_address().encryption_key.to_vec()));
    for (index, count) in count_patterns(&network, &exchanges, &patterns).into_iter().enumerate() {
        assert!(count <= public_counts.get(index).copied().unwrap_or(0), "pattern {index} occurs {count} times");
    }

    let submissions: BTreeSet<_> =
        exchanges.iter().filter(|exchange| exchange.path == PAYMENTS.path).map(|exchange| &exchange.body).collect();
    assert_eq!(submissions.iter().map(|body| body.len()).collect::<Vec<_>>(), [Payment::WIRE_SIZE; 4]);
    let (mut windows, mut ciphertexts) = (BTreeSet::new(), Vec::new());
    for Payment { body, proof } in submissions.into_iter().map(|bytes| Payment::from_bytes(bytes).unwrap()) {
        // The remaining fields are the ledger id, the circuit version, the anchor, the freeze root and no withdrawal.
        let fields = encode(&(body.nullifiers, body.outputs, body.escrow, proof));
        assert_eq!((fields.len(), body.withdrawal), (Payment::WIRE_SIZE - 1 - 105 - 41, None));
        assert!(fields.windows(8).all(|window| windows.insert(window.to_vec())), "8 bytes repeat among the payments");
        ciphertexts.push(body.outputs[1].ciphertext.0.to_vec());
    }
    assert!(!count_patterns(&network, &[], &ciphertexts).contains(&0), "the search does not cover the stored payments");
    let header_names: BTreeSet<_> =
        exchanges.iter().flat_map(|exchange| exchange.headers.keys()).map(|name| name.as_str()).collect();
    assert_eq!(header_names, ["accept", "content-length", "content-type", "host"].into());
}

/// Three wallets fetch the same page, which holds a valid note of one, a malformed note of another, and none of the third.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn hides_recipient_in_requests() {
    let network = Network::start().await;
    let users: [User; 3] =
        tokio::join!(User::create(&network, 0), User::create(&network, 0), User::create(&network, 0)).into();
    network.commit_outputs(&[None; 150]).await;
    network.wait_for_anchor().await;
    let mut requests = Vec::new();
    for user in &users {
        user.sync_balance().await;
        requests.extend(user.create_requests(1).await);
        user.gateways.take_exchanges();
    }
    let outputs = [create_output(&requests[0], 100, 100), create_output(&requests[1], 100, 101)];
    network.commit_outputs(&outputs.map(Some)).await;
    network.commit_outputs(&[None; 200]).await;
    network.wait_for_anchor().await;

    // The bucket of all registrations and deposits must be the same for the three wallets.
    let (mut paths, public_bucket) = (Vec::new(), format!("{}8/0/", BUCKET.get_prefix()));
    for (user, expected) in users.iter().zip(["1.00", "0.00", "0.00"]) {
        assert_eq!(user.sync_balance().await, expected);
        let (buckets, others): (Vec<_>, Vec<_>) = user.gateways.take_exchanges().into_iter().partition(|exchange| {
            exchange.path.starts_with(BUCKET.get_prefix()) && !exchange.path.starts_with(&public_bucket)
        });
        assert!(
            buckets.iter().all(|exchange| exchange.response_size > 4 * size_of::<OutputNote>()),
            "a bucket is too small"
        );
        let bucket_count = buckets.iter().map(|exchange| &exchange.path).collect::<BTreeSet<_>>().len();
        assert!(bucket_count <= 2 + 2, "{bucket_count} buckets for two tags and two pages");
        paths.push(others.into_iter().map(|exchange| exchange.path).collect::<BTreeSet<_>>());
    }
    assert_eq!(paths[1], paths[2]);
    // The documented leak: the owner fetches the tile of 256 notes that holds its own.
    paths[2].insert(format!("{}0/1/256", TILE.get_prefix()));
    assert_eq!(paths[0], paths[2]);
}

fn parse_bucket_prefix(exchange: &Exchange) -> Option<(u32, u32)> {
    let mut numbers = exchange.path.strip_prefix(BUCKET.get_prefix())?.split('/').map(|text| text.parse().unwrap());
    numbers.next().zip(numbers.next())
}

/// Returns the distinct (prefix length, prefix) of the buckets that `user` has requested since the last call.
fn take_bucket_prefixes(user: &User) -> BTreeSet<(u32, u32)> {
    user.gateways.take_exchanges().iter().filter_map(parse_bucket_prefix).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn separates_the_account_from_its_payments_in_lookups() {
    let network = Network::start().await;
    let user = User::create(&network, 0).await;
    let address = user.get_address();
    network.commit_outputs(&vec![None; 4_200]).await;
    network.make_deposit(address.account_id, 1_000).await;
    network.wait_for_all_banks().await;
    let get_prefix = |BucketKey(key), bit_count: u32| (bit_count, key >> (32 - bit_count));

    // Among so few accounts a sync shows no bit of the account tag, and nothing of the next change tag.
    user.gateways.take_exchanges();
    assert_eq!(user.run_command(&SYNC_WITHOUT_SCAN).await["balance"]["available"], "10.00");
    assert_eq!(take_bucket_prefixes(&user), [(8, 0)].into());

    // A payment looks up its own change after it commits, and nothing else.
    let mut wallet = user.open_wallet();
    let instruction = Instruction::for_withdrawal(BankId::ALL[0], 1, Memo::default(), PaymentId::generate());
    let change_tag = wallet.prepare_payment(&instruction).await.unwrap().body.outputs[0].tag;
    assert_eq!(take_bucket_prefixes(&user), [].into());
    wallet.pay(&instruction).await.unwrap();
    assert!(take_bucket_prefixes(&user).is_subset(&[get_prefix(BucketKey::for_payment(&change_tag), 9)].into()));
    drop(wallet);

    // A restore of a ledger of this size requests no prefix, and no leaf tile.
    network.wait_for_anchor().await;
    user.delete_wallet().await;
    for arguments in [&["restore", "--seed-file", "seed.txt"][..], &["sync", "--full"]] {
        user.gateways.take_exchanges();
        assert_eq!(user.run_command(arguments).await["balance"]["available"], "9.99");
        let common_paths = ["/v1/status", "/v1/buckets/0/0/", "/v1/tiles/1/0/", "/v1/freeze-list/"];
        for Exchange { path, .. } in user.gateways.take_exchanges() {
            assert!(common_paths.iter().any(|prefix| path.starts_with(prefix)), "{arguments:?} requested {path}");
        }
    }
}

/// Returns the tiles and the buckets of public notes that `user` has requested, and the ranges of its other buckets.
fn take_account_requests(user: &User) -> BTreeSet<String> {
    let describe_request = |exchange: Exchange| match parse_bucket_prefix(&exchange) {
        Some((bit_count @ 8.., prefix)) if BucketKey(prefix << (32 - bit_count)).is_public() => Some(exchange.path),
        Some(_) => exchange.path.splitn(6, '/').last().map(|range| format!("positions {range}")),
        None => exchange.path.starts_with(TILE.get_prefix()).then_some(exchange.path),
    };
    user.gateways.take_exchanges().into_iter().filter_map(describe_request).collect()
}

/// Each registration and each deposit is alone in its tile, and the third account has no deposit.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sends_the_same_account_requests_for_a_whole_cohort() {
    let (network, mut users) = (Network::start().await, Vec::new());
    for payment_count in [800, 300, 130] {
        network.commit_outputs(&vec![None; payment_count]).await;
        users.push(User::create(&network, 0).await);
    }
    // The requests also depend on the approximate time of the previous sync.
    for user in &users {
        user.sync_balance().await;
    }
    for user in &users[..2] {
        network.commit_outputs(&[None; 130]).await;
        network.make_deposit(user.get_address().account_id, 1_000).await;
    }
    network.commit_outputs(&[None; 130]).await;
    network.wait_for_anchor().await;

    let (mut sync_requests, mut restore_requests) = (BTreeSet::new(), BTreeSet::new());
    for (user, expected) in users.iter().zip(["10.00", "10.00", "0.00"]) {
        user.gateways.take_exchanges();
        assert_eq!(user.sync_balance().await, expected);
        sync_requests.insert(take_account_requests(user));
        user.delete_wallet().await;
        assert_eq!(user.run_command(&RESTORE_WITHOUT_SCAN).await["balance"]["available"], expected);
        restore_requests.insert(take_account_requests(user));
    }
    assert_eq!((sync_requests.len(), restore_requests.len()), (1, 1), "{sync_requests:#?} {restore_requests:#?}");

    // Spending the registration and the deposit takes neither their tiles nor their bucket.
    let mut wallet = users[0].open_wallet();
    let instruction = create_withdrawal(1_000);
    wallet.prepare_payment(&instruction).await.unwrap();
    assert_eq!(take_account_requests(&users[0]), [].into());
    wallet.pay(&instruction).await.unwrap();

    // The sync inside a payment fetches the paths too, although that payment spends nothing.
    network.make_deposit(users[2].get_address().account_id, 1_000).await;
    network.wait_for_anchor().await;
    let mut wallet = users[2].open_wallet();
    let excessive = create_withdrawal(1_001);
    assert!(matches!(wallet.pay(&excessive).await, Err(WalletError::InsufficientFunds { .. })));
    users[2].gateways.take_exchanges();
    wallet.prepare_payment(&instruction).await.unwrap();
    assert_eq!(take_account_requests(&users[2]), [].into());
}

/// The registration's leaf tile is incomplete when `register` ends, and complete at the first payment.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sends_no_tile_of_a_public_note_to_a_payment_bank() {
    let network = Network::start().await;
    let user = User::create(&network, 1_000).await;
    let is_account_bucket = |exchange: &Exchange| parse_bucket_prefix(exchange) == Some((8, 0));
    let account_banks: BTreeSet<_> =
        user.gateways.take_exchanges().into_iter().filter(is_account_bucket).map(|exchange| exchange.bank).collect();
    network.commit_outputs(&[None; 300]).await;
    network.wait_for_anchor().await;
    user.open_wallet().pay(&create_withdrawal(1_000)).await.unwrap();
    let mut exchanges = user.gateways.take_exchanges();
    exchanges.retain(|exchange| exchange.path == format!("{}0/0/256", TILE.get_prefix()));
    assert!(!exchanges.is_empty() && exchanges.iter().all(|exchange| account_banks.contains(&exchange.bank)));
}

fn create_withdrawal(amount: u64) -> Instruction {
    Instruction::for_withdrawal(HOME_BANK, amount, Memo::default(), PaymentId::generate())
}

/// An account bank that delays the cohort's tiles must not recognize the payment by its old anchor.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn selects_the_anchor_after_fetching_cohort_paths() {
    let network = Network::start().await;
    let check_anchor = async |has_interrupted_sync: bool| {
        let user = User::create(&network, 0).await;
        network.make_deposit(user.get_address().account_id, 1_000).await;
        network.wait_for_anchor().await;
        if has_interrupted_sync {
            assert!(user.interrupt_command(&["sync"], select_after(0, TILE.get_prefix())).await);
        }
        let mut wallet = user.open_wallet();
        let is_tile = |exchange: &Exchange| exchange.path.starts_with(TILE.get_prefix());
        user.gateways.take_exchanges();
        user.gateways.set_policy(move |exchange| {
            if is_tile(exchange) { Behavior::Reject(ErrorCode::NotCertified) } else { Behavior::Forward }
        });
        let delay_tiles = async {
            wait_until("a tile is requested", async || user.gateways.take_exchanges().iter().any(is_tile)).await;
            let time_ms = jiff::Timestamp::now().as_millisecond() as u64 + 1_000;
            wait_until("the anchor advances", async || network.get_checkpoint().await.anchor.time_ms >= time_ms).await;
            network.wait_for_all_banks().await;
            user.gateways.set_policy(|_| Behavior::Forward);
            time_ms
        };
        let instruction = create_withdrawal(1_000);
        let (payment, min_time_ms) = tokio::join!(wallet.prepare_payment(&instruction), delay_tiles);
        payment.unwrap().body.anchor_time_ms >= min_time_ms
    };
    assert_eq!(tokio::join!(check_anchor(false), check_anchor(true)), (true, true));
}

/// An old copy of the wallet starts a restore in a batch's lookup, or after `spent_nullifier`.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn fetches_cohort_paths_when_a_payment_starts_a_restore() {
    let network = Network::start().await;
    let user = User::create(&network, 100).await;
    let (old_file, instruction) = (fs::read(user.get_path("septet-wallet/wallet.bin")).unwrap(), create_withdrawal(1));
    user.open_wallet().pay(&instruction).await.unwrap();
    network.make_deposit(user.get_address().account_id, 1_000).await;
    network.commit_outputs(&[None; 130]).await;
    network.wait_for_anchor().await;

    let (deposit_tile, mut has_late_requests) = (format!("{}0/0/256", TILE.get_prefix()), Vec::new());
    for is_batch in [true, false] {
        user.write_file("septet-wallet/wallet.bin", &old_file);
        let mut wallet = user.open_wallet();
        if is_batch {
            assert_eq!(wallet.pay_batch(std::slice::from_ref(&instruction)).await.unwrap(), 0);
        }
        // The first merge moves the flagged note out of the deposit's tile, and the second gets `spent_nullifier`.
        wallet.merge_note(None).await.unwrap();
        user.gateways.take_exchanges();
        wallet.prepare_payment(&create_withdrawal(1_000)).await.unwrap();
        has_late_requests.push(take_account_requests(&user).contains(&deposit_tile));
    }
    assert_eq!(has_late_requests, [false, false]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restores_public_notes_after_the_cohort_splits() {
    let network = Network::start().await;
    let user = User::create(&network, 1_000).await;
    let account_id = user.get_address().account_id;
    network.register_other_accounts(2_400).await;
    network.make_deposit(account_id, 500).await;
    network.wait_for_anchor().await;

    user.delete_wallet().await;
    user.gateways.take_exchanges();
    assert_eq!(user.run_command(&RESTORE_WITHOUT_SCAN).await["balance"]["available"], "15.00");
    let first_bit = u32::from(derive_account_tag(&account_id)[0] >> 7);
    assert_eq!(take_bucket_prefixes(&user).split_off(&(8, 0)), [(8, 0), (9, first_bit)].into());
    let instruction = create_withdrawal(1_000);
    user.open_wallet().prepare_payment(&instruction).await.unwrap();
    assert_eq!(take_account_requests(&user), [].into());

    // The first page outlasts the wallet's save interval, and the prefix grows after the eighth.
    user.delete_wallet().await;
    let mut first_page_delay = Some(Duration::from_secs(1));
    let is_split = move |exchange: &Exchange| {
        let prefix = parse_bucket_prefix(exchange);
        std::thread::sleep(first_page_delay.take_if(|_| prefix == Some((8, 0))).unwrap_or_default());
        prefix == Some((9, first_bit))
    };
    assert!(user.interrupt_command(&RESTORE_WITHOUT_SCAN, is_split).await);
    user.gateways.take_exchanges();
    assert_eq!(user.run_command(&["sync", "--max-scan-count", "0"]).await["balance"]["available"], "15.00");
    let (requests, first_page) = (take_account_requests(&user), format!("{}8/0/0/", BUCKET.get_prefix()));
    assert!(!requests.iter().any(|path| path.starts_with(&first_page)), "{requests:#?}");

    user.write_file("seed.txt", generate_mnemonic_for_bank(BankId::ALL[4]).to_string());
    let error = user.try_command(&["restore", "--seed-file", "seed.txt", "--wallet", "other"]).await.unwrap_err();
    assert!(error["message"].to_string().contains("bank 5 of this network has not registered"), "{error}");
    assert!(!user.get_path("other/wallet.bin").exists());
}

/// The SOCKS5 username of each outgoing connection of the proxy, by its source address and its target port.
type Usernames = Arc<Mutex<BTreeMap<(SocketAddr, String), String>>>;

async fn relay_connection(socket: TcpStream, usernames: Usernames, accepts_credentials: bool) -> anyhow::Result<()> {
    let (protocol, username) = if accepts_credentials {
        Socks5ServerProtocol::accept_password_auth(socket, |username, _| Some(username)).await?
    } else {
        (Socks5ServerProtocol::accept_no_auth(socket).await?, Some(String::new()))
    };
    let (protocol, _, TargetAddr::Domain(host, port)) = protocol.read_command().await? else {
        anyhow::bail!("the wallet resolved the host name itself");
    };
    let mut target = TcpStream::connect(("127.0.0.1", port)).await?;
    usernames.lock().insert((target.local_addr()?, format!("{host}:{port}")), username.unwrap());
    tokio::io::copy_bidirectional(&mut protocol.reply_success(target.local_addr()?).await?, &mut target).await?;
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn isolates_requests_through_socks5_proxy() {
    let network = Network::start().await;
    let user = User::create(&network, 1_000).await;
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
    user.write_file("batch.csv", format!("payee,amount\n{address},1\n{address},2\n"));
    let mut uses_by_username = BTreeMap::<_, BTreeSet<_>>::new();
    let mut exchanges = run_through_proxy(&["pay", "--batch", "batch.csv", "--id", "1", "--receipts", "."]).await;
    for (username, Exchange { path, body, .. }) in exchanges.clone() {
        uses_by_username.entry(username).or_default().insert((path.split('/').nth(2).unwrap().to_owned(), body));
    }
    assert!(uses_by_username.values().all(|uses| uses.len() == 1), "two endpoints or payments share credentials");
    assert!(uses_by_username.into_values().collect::<BTreeSet<_>>().len() >= 5);

    // A restore that looks up tags uses other credentials for each bucket.
    network.commit_outputs(&[None; 64]).await;
    user.delete_wallet().await;
    let arguments = [&RESTORE_WITHOUT_SCAN[..], &["--proxy", proxy_address.as_ref().unwrap()]].concat();
    let mut paths_by_username = BTreeMap::<_, BTreeSet<_>>::new();
    // Each bank first answers as if it lagged by one block, which must not move a lookup to another bank.
    let mut known_requests = BTreeSet::new();
    user.gateways.set_policy(move |Exchange { bank, path, .. }| {
        let is_first = path.starts_with(BUCKET.get_prefix()) && known_requests.insert((*bank, path.clone()));
        if is_first { Behavior::Reject(ErrorCode::NotCertified) } else { Behavior::Forward }
    });
    let restore_exchanges = run_through_proxy(&arguments).await;
    for (username, Exchange { path, .. }) in restore_exchanges.clone() {
        if path.starts_with(BUCKET.get_prefix()) {
            paths_by_username.entry(username).or_default().insert(path);
        }
    }
    assert!(paths_by_username.values().all(|paths| paths.len() == 1), "two buckets share credentials");
    assert!(paths_by_username.into_values().collect::<BTreeSet<_>>().len() >= 5);

    // Before and after the restore, no bank receives both a lookup of the account and a lookup of a payment.
    exchanges.extend(restore_exchanges);
    let (mut account_banks, mut payment_banks) = (BTreeSet::new(), BTreeSet::new());
    for (_, exchange) in &exchanges {
        match parse_bucket_prefix(exchange) {
            Some((8, 0)) => account_banks.insert(exchange.bank),
            None if !exchange.path.starts_with("/v1/operations/") => continue,
            _ => payment_banks.insert(exchange.bank),
        };
    }
    assert_eq!((account_banks.len(), payment_banks.len()), (3, 3));
    assert!(account_banks.is_disjoint(&payment_banks) && !payment_banks.contains(&HOME_BANK));

    // A proxy that supports no authentication works too.
    user.gateways.set_policy(|_| Behavior::Forward);
    accepts_credentials.set(false);
    let exchanges = run_through_proxy(&["pay", &address, "--amount", "1"]).await;
    assert!(exchanges.iter().any(|(username, exchange)| username.is_empty() && exchange.path == PAYMENTS.path));

    // The proxy no longer answers, and the wallet does not fall back to a direct connection.
    user.set_connection(proxy_address, 1);
    assert_eq!(user.get_error_code(&["sync"]).await, "unavailable");
    assert!(user.gateways.take_exchanges().is_empty());
}
