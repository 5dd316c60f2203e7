//! Crashes, lost messages, lying banks and freezes.

use crate::common::{TIMEOUT, retry_until_ok, wait_until};
use crate::gateway::{Behavior, Exchange, HostBehavior, get_account_body};
use crate::network::{HOME_BANK, Network, read_metric};
use crate::user::{User, select_after};
use septet_api::endpoint::{PAYMENTS, PROVING_KEY_PART, STATUS};
use septet_api::reads::{
    ContextAnswer, ContextContent, ContextRead, DirectoryKind, DirectoryLayout, ReadRequest, Share, Table, TableRead,
};
use septet_api::{ErrorCode, encode_response};
use septet_crypto::{AccountId, BankId, SpendingKey};
use septet_ledger::view::{GetBucket, LedgerStatus};
use septet_ledger::{Role, Sequence};
use septet_wallet::ConnectionSettings;
use std::{collections::HashMap, mem::discriminant, process::Stdio, time::Duration};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

fn generate_account() -> AccountId {
    AccountId(*SpendingKey::generate(&mut rand::rng()).expose_secret())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn releases_notes_after_expiry() {
    let network = Network::start_with_anchor_lifetime(10_000).await;
    let (payer, payee) = tokio::join!(User::create(&network, 10_000), User::create(&network, 0));
    let address = payee.get_address().to_string();
    let arguments = ["pay", &address, "--amount", "1"];

    // The payment commits, but no response arrives.
    let note_count = {
        network.wait_for_all_banks().await;
        network.get_checkpoint().await.note_count
    };
    payer
        .gateways
        .set_policy(|exchange| if exchange.is_submission() { Behavior::DropResponse } else { Behavior::Forward });
    tokio::select! {
        result = payer.try_command(&arguments) => panic!("the command ended without a response: {result:?}"),
        () = wait_until("the payment commits", async || network.get_checkpoint().await.note_count > note_count) => {}
    }
    payer.gateways.set_policy(|_| Behavior::Forward);
    network.wait_for_all_banks().await;
    payer.sync_balance().await;
    assert_eq!(payer.run_command(&arguments).await["was_already_paid"], true);

    // A bank keeps the payment until it has expired.
    let payment = payer.intercept_payment(&arguments, 0).await.unwrap();
    assert_eq!(payer.run_command(&["balance"]).await["pending"], "1.00");
    network.wait_for_time(get_account_body(&payment).header.anchor_time_ms + 10_000).await;
    let error = network.clients[0].submit_operation(&payment, Duration::ZERO).await.unwrap_err();
    assert_eq!(error.get_code(), Some(ErrorCode::ExpiredAnchor));
    // The sync must report the expiry even if another command has ended the payment.
    payer.run_command(&["register"]).await;
    let report = payer.run_command(&["sync"]).await;
    assert_eq!(
        (&report["expired_payments"][0]["minor_units"], &report["balance"]["pending"]),
        (&100.into(), &"0.00".into())
    );

    assert_eq!(payee.sync_balance().await, "1.00");
    let remainder = payer.run_command(&["pay", &address, "--amount", "99"]).await;
    assert_eq!(remainder["balance"]["available"], "0.00");
}

const FALSE_ANSWER_COUNT: usize = 7;

/// Returns a bank's current context with both its parameters and the paths for a share of `bits`.
async fn fetch_context(network: &Network, bits: u8) -> ContextAnswer {
    let fetch_content = async |content| {
        let request = ReadRequest { context: Some(ContextRead { min_note_count: 0, content }), tables: Vec::new() };
        retry_until_ok(async || network.clients[HOME_BANK.to_index()].send_reads(&request).await).await.context.unwrap()
    };
    let parameters = fetch_content(ContextContent::Parameters { known_hash: None }).await.parameters;
    ContextAnswer {
        parameters,
        ..fetch_content(ContextContent::Paths { share: Share::Bits(vec![bits]), is_pinned: false }).await
    }
}

fn replace_context(context: &ContextAnswer) -> Behavior {
    let context = context.clone();
    Behavior::EditReads(Box::new(|response| response.context = response.context.take().and(Some(context))))
}

/// Changes one bit of a result, which the XOR passes on to the wallet's row.
fn alter_result(result: &mut Vec<u8>) {
    result.resize(result.len().max(1), 0);
    let index = rand::random_range(0..result.len());
    result[index] ^= 1;
}

/// Returns the false answer of kind `index`. `old_context` is certified but outdated.
fn choose_false_answer(index: usize, exchange: &Exchange, old_context: &ContextAnswer) -> Behavior {
    match index {
        0 => Behavior::CorruptResponse,
        1 if exchange.path.starts_with(PROVING_KEY_PART.get_prefix()) => Behavior::RespondSlowly,
        1 => Behavior::DropRequest,
        2 => Behavior::DropResponse,
        3 => Behavior::Reject(ErrorCode::SpentNullifier),
        _ if exchange.to_reads().is_none() => Behavior::Reject(ErrorCode::InvalidProof),
        4 => replace_context(old_context),
        5 => Behavior::EditReads(Box::new(|response| {
            response.tables.iter_mut().flat_map(|table| &mut table.rows).for_each(alter_result);
        })),
        _ => Behavior::EditReads(Box::new(|response| {
            response.context.iter_mut().flat_map(|context| &mut context.paths).for_each(|(_, path)| alter_result(path));
            response.tables.iter_mut().flat_map(|table| &mut table.paths).for_each(alter_result);
        })),
    }
}

/// Makes the first two banks that receive each kind of request give false answers to it.
fn falsify_first_answers(user: &User, index: usize, old_context: &ContextAnswer) {
    let (old_context, mut banks_by_kind) = (old_context.clone(), HashMap::<_, Vec<BankId>>::new());
    user.gateways.set_policy(move |exchange| {
        let endpoint: String = exchange.path.split(['/', '?']).take(3).collect();
        let banks = banks_by_kind.entry((endpoint, exchange.list_tables().first().map(discriminant))).or_default();
        if banks.len() < 2 && !banks.contains(&exchange.bank) {
            banks.push(exchange.bank);
        }
        if banks.contains(&exchange.bank) {
            choose_false_answer(index, exchange, &old_context)
        } else {
            Behavior::Forward
        }
    });
}

/// Each command starts with another order of the banks.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn syncs_with_two_lying_banks_and_two_unavailable_ones() {
    let network = Network::start().await;
    let user = User::create(&network, 100).await;
    let old_context = fetch_context(&network, 0).await;
    user.gateways.set_policy(move |exchange| match exchange.bank.get() {
        _ if exchange.list_tables().is_empty() => Behavior::Forward,
        1 | 2 => choose_false_answer(5, exchange, &old_context),
        3 | 4 => Behavior::Reject(ErrorCode::Unavailable),
        _ => Behavior::Forward,
    });
    for _ in 0..30 {
        assert_eq!(user.run_command(&["sync", "--full"]).await["balance"]["available"], "1.00");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pays_and_receives_with_two_faulty_banks() {
    let mut network = Network::start().await;
    let (payer, payee) = tokio::join!(User::create(&network, 1_200), User::create(&network, 0));
    for index in 0..FALSE_ANSWER_COUNT {
        // The first two downloads of the proving key are corrupt, or never end.
        if index == 1 {
            std::fs::remove_file(payer.get_path("septet-wallet/proving-key.bin")).unwrap();
        }
        // The wallets read all of the ledger's data at the banks.
        for user in [&payer, &payee] {
            user.gateways.set_host_policy(move |request| {
                let is_mail = ["/v1/messages", "/v1/mailbox"].contains(&request.path.as_str());
                if is_mail { HostBehavior::Forward } else { HostBehavior::Fail }
            });
        }
        let old_context = fetch_context(&network, 0).await;
        falsify_first_answers(&payer, index, &old_context);
        falsify_first_answers(&payee, index, &old_context);
        let mut process =
            payee.create_command(&["request", "--amount", "1", "--wait"]).stdout(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(process.stdout.take().unwrap()).lines();
        let payment = payer.run_command(&["pay", &lines.next_line().await.unwrap().unwrap()]).await;
        assert!(lines.next_line().await.unwrap().unwrap().starts_with("Paid."));
        assert!(lines.next_line().await.unwrap().unwrap().contains(payment["reference"].as_str().unwrap()));
        assert_eq!(payment["balance"]["available"], format!("{}.00", 11 - index));
        network.wait_for_all_banks().await;
        assert_eq!(payee.sync_balance().await, format!("{}.00", index + 1));
    }

    payer.gateways.set_policy(|_| Behavior::Forward);
    network.cluster.kill_processes(|process| process.bank.get() >= 6);
    payer.run_command(&["pay", &payee.create_request("1", "").await]).await;
    let request = payee.create_request("1", "").await;
    assert!(payer.interrupt_command(&["pay", &request], select_after(0, PAYMENTS.path)).await);
    network.cluster.pause_bank(BankId::ALL[4]);
    payer.set_connection(None, 2);
    assert_eq!(payer.get_error_code(&["pay", &request]).await, "pending");
    network.cluster.resume_bank(BankId::ALL[4]);
    payer.set_connection(None, TIMEOUT.as_secs() as u32);
    assert_eq!(payer.run_command(&["pay", &request]).await["balance"]["available"], "3.00");
}

/// The banks refuse the relays' connections, which the wallet reports before its timeout.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reports_stopped_banks_before_the_timeout() {
    let mut network = Network::start().await;
    let payer = User::create(&network, 0).await;
    network.cluster.kill_processes(|_| true);
    payer.write_file("septet-wallet/connection.json", serde_json::to_vec(&ConnectionSettings::default()).unwrap());
    payer.write_file("septet-wallet/network.json", serde_json::to_vec(&network.devnet.network).unwrap());
    let error = payer.try_command(&["sync"]).await.unwrap_err();
    assert!(error["code"] == "unavailable" && error["message"].to_string().contains("are unreachable"), "{error}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn counts_a_cancelled_submission_as_no_error() {
    let network = Network::start().await;
    let address = network.clients[HOME_BANK.to_index()].get_url().trim_start_matches("http://");
    let mut stream = TcpStream::connect(address).await.unwrap();
    let head = format!("POST {} HTTP/1.1\r\nHost: {address}\r\nContent-Length: 9\r\n\r\n", PAYMENTS.path);
    stream.write_all(head.as_bytes()).await.unwrap();
    stream.shutdown().await.unwrap();
    let read_count = async || {
        read_metric(network.devnet.get_bank(HOME_BANK), Role::Worker, "septet_worker_api_cancellations_total").await
    };
    wait_until("the cancellation is counted", async || read_count().await == Some(1.0)).await;
}

/// Sends reads with boundary and random parameters, each of which must get an answer or `invalid_query`.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn answers_or_refuses_any_read() {
    let network = Network::start_with_notes(16_000).await;
    network.register_other_accounts(3).await;
    network.commit_outputs(&[None; 300]).await;
    network.wait_for_anchor().await;
    let note_count = network.get_checkpoint().await.note_count;
    let values = [0, 1, 255, 256, 16_000, 16_001, 16_383, 16_384, note_count - 1, note_count];
    let draw_value = || values[rand::random_range(0..values.len())];
    let (client, mut answer_count) = (&network.clients[0], 0);
    for index in 0..1_800 {
        let positions = draw_value()..draw_value();
        let (prefix, prefix_bits) =
            [(0, 0), (0, 8), (1, 9), (u32::MAX, 32), (7, 1), (0, 200)][rand::random_range(0..6)];
        let bucket = GetBucket { prefix, prefix_bits, positions: positions.clone() };
        let table = match index % 6 {
            0 => Table::Keys(bucket),
            1 if rand::random() => Table::Paths { positions, note_count: draw_value() },
            1 => Table::Notes { bucket, note_count: draw_value() },
            2 if rand::random() => Table::Operations { positions },
            2 => Table::Outputs { positions },
            3 => Table::Change {
                sequence: Sequence(rand::random_range(0..300)),
                since_note_count: draw_value(),
                awaits_subtree: false,
            },
            4 => Table::Directory(DirectoryLayout {
                kind: [DirectoryKind::Change, DirectoryKind::Payee, DirectoryKind::Public][rand::random_range(0..3)],
                positions,
                slot_bits: rand::random_range(0..14),
            }),
            _ => Table::FreezeUpdate { since_version: rand::random(), known_root: None },
        };
        let share =
            if rand::random() { Share::Seed(rand::random()) } else { Share::Bits(vec![255; draw_value() as usize]) };
        let content = ContextContent::Paths { share: share.clone(), is_pinned: rand::random() };
        let context = ContextRead { min_note_count: draw_value(), content };
        let request = ReadRequest { context: Some(context), tables: vec![TableRead { table, shares: vec![share] }] };
        let result = retry_until_ok(async || match client.send_reads(&request).await {
            Err(error) if error.get_code().is_some_and(ErrorCode::is_transient) => Err(error),
            result => Ok(result),
        });
        match result.await {
            Ok(_) => answer_count += 1,
            Err(error) => assert_eq!(error.get_code(), Some(ErrorCode::InvalidQuery), "{error}: {request:?}"),
        }
    }
    assert!(answer_count > 500, "{answer_count}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn handles_silent_overloaded_and_outdated_banks() {
    let network = Network::start().await;
    let user = User::create(&network, 1_000).await;
    let backup = user.create_backup();
    user.run_command(&["pay", &user.get_address().to_string(), "--amount", "1"]).await;
    user.gateways.fail_hosts();
    network.wait_for_anchor().await;
    // The ledger has six notes, so a share selects their one group or nothing.
    let old_context = fetch_context(&network, 1).await;
    let old_status = LedgerStatus {
        certified_checkpoint: old_context.certified_checkpoint.clone(),
        parameters: old_context.parameters.clone().unwrap(),
    };
    let old_time_ms = old_status.certified_checkpoint.checkpoint.time_ms;
    network.make_deposit(user.get_address().account_id, 500).await;

    user.gateways.set_policy(|_| Behavior::DropRequest);
    let mut process = user.create_command(&["sync"]).stderr(Stdio::piped()).spawn().unwrap();
    let line = BufReader::new(process.stderr.take().unwrap()).lines().next_line().await.unwrap().unwrap();
    assert!(line.starts_with("Waiting for the banks (timeout_seconds is 300): no answer from banks "), "{line}");
    process.kill().await.unwrap();

    // Five requests precede the third refusal. Each later one follows a pause of at least 0.5 s.
    user.gateways.set_policy(|_| Behavior::Reject(ErrorCode::Overloaded));
    user.gateways.take_exchanges();
    user.set_connection(None, 3);
    assert_eq!(user.get_error_code(&["sync"]).await, "unavailable");
    let request_count = user.gateways.take_exchanges().len();
    assert!(request_count <= 5 + 6, "{request_count} requests to overloaded banks in 3 s");
    user.set_connection(None, TIMEOUT.as_secs() as u32);

    wait_until("the status is outdated", async || network.get_checkpoint().await.time_ms > old_time_ms + 30_000).await;
    let give_old_answer = move |exchange: &Exchange| match exchange.to_reads().and_then(|request| request.context) {
        Some(ContextRead { content: ContextContent::Paths { share, .. }, .. }) if share.list_rows(1).is_empty() => {
            let paths = old_context.paths.iter().map(|&(note_count, _)| (note_count, Vec::new())).collect();
            replace_context(&ContextAnswer { paths, ..old_context.clone() })
        }
        Some(_) => replace_context(&old_context),
        None => Behavior::Respond(encode_response(&old_status)),
    };
    let asks_for_checkpoint = |exchange: &Exchange| exchange.is_context() || exchange.path == STATUS.path;
    let sync_with_old_answers = async |old_answer_count| {
        let (give_old_answer, mut old_indexes) = (give_old_answer.clone(), 0..old_answer_count);
        user.gateways.set_policy(move |exchange| {
            let is_old = asks_for_checkpoint(exchange) && old_indexes.next().is_some();
            if is_old { give_old_answer(exchange) } else { Behavior::Forward }
        });
        user.run_command(&["sync"]).await["balance"].take()
    };
    let balance = sync_with_old_answers(usize::MAX).await;
    assert_eq!((&balance["available"], &balance["is_current"]), (&"10.00".into(), &false.into()));
    let text = String::from_utf8(user.create_command(&["balance"]).output().await.unwrap().stdout).unwrap();
    assert!(text.contains("outdated") && text.contains(&septet_evidence::format_time(old_time_ms)), "{text}");
    let balance = sync_with_old_answers(6).await;
    assert_eq!((&balance["available"], &balance["is_current"]), (&"15.00".into(), &true.into()));

    // No later sync repeats a restore, so it must not end at the old status if the next request to each bank fails.
    let serve_old_status = |fetch_count: u32| {
        let (give_old_answer, mut request_indexes) = (give_old_answer.clone(), 0..10 * fetch_count);
        user.gateways.set_policy(move |exchange| {
            if exchange.is_context() && !request_indexes.is_empty() {
                return give_old_answer(exchange);
            } else if exchange.path != STATUS.path {
                return Behavior::Forward;
            }
            match request_indexes.next() {
                Some(index) if index % 10 < 3 => give_old_answer(exchange),
                Some(_) => Behavior::Reject(ErrorCode::NotCertified),
                None => Behavior::Forward,
            }
        });
    };
    user.delete_wallet().await;
    serve_old_status(1);
    assert_eq!(user.run_command(&["restore", "--seed-file", "seed.txt"]).await["balance"]["available"], "15.00");

    // An old copy of the wallet must find the later payment too.
    user.restore_backup(&backup);
    serve_old_status(2);
    assert_eq!(user.sync_balance().await, "15.00");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn proves_again_after_a_freeze_unless_frozen() {
    let network = Network::start().await;
    let (payer, payee) = tokio::join!(User::create(&network, 1_000), User::create(&network, 0));
    let address = payee.get_address().to_string();
    let create_arguments = |id| ["pay", &address, "--amount", "1", "--id", id];
    // The hosts keep the changes of a small freeze, and a large one takes an excerpt of the list.
    for (id, account_count, expects_excerpt) in [("1", 1, false), ("2", 20_000, true), ("3", 1_000, false)] {
        let stale_body = get_account_body(&payer.intercept_payment(&create_arguments(id), 0).await.unwrap());
        network.freeze_accounts((0..account_count).map(|_| generate_account())).await;
        payer.gateways.take_host_requests();
        payer.gateways.take_exchanges();
        payer.run_command(&create_arguments(id)).await;
        let exchanges = payer.gateways.take_exchanges();
        let body = get_account_body(&exchanges.iter().rev().find_map(Exchange::to_operation).unwrap());
        assert_ne!(body.kind, stale_body.kind, "the freeze root is the same");
        assert_eq!(body.transition.state_nullifier, stale_body.transition.state_nullifier);
        let has_excerpt = payer.gateways.take_host_requests().iter().any(|request| request.path == "/v1/freeze-shards")
            || exchanges.iter().flat_map(Exchange::list_tables).any(|table| matches!(table, Table::FreezeExcerpt(_)));
        assert_eq!(has_excerpt, expects_excerpt, "{account_count} accounts");
    }

    payer.intercept_payment(&create_arguments("4"), 0).await.unwrap();
    network.freeze_accounts([payer.get_address().account_id]).await;
    assert_eq!(payer.get_error_code(&create_arguments("4")).await, "pending");
    // The kill looks like the loss of a copy, which could have submitted this id too.
    assert_eq!(payer.get_error_code(&create_arguments("5")).await, "pending");
    payee.run_command(&["pay", &payer.create_request("3", "").await]).await;
    network.wait_for_all_banks().await;
    let balance = payer.run_command(&["sync"]).await["balance"].take();
    assert_eq!(
        (&balance["available"], &balance["pending"], &balance["is_frozen"]),
        (&"9.00".into(), &"1.00".into(), &true.into())
    );
}
