//! A wallet's network with two real hosts, which can lie.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use septet_account::{Input, Keys, Notice, Request};
use septet_crypto::{Amount, BankId, Note, Nullifier, encode};
use septet_mailbox::{
    Cursor, GetContext, HostRequest as _, Mailbox, Message, OwnerCommand, OwnerKey, OwnerRequest, OwnerResponse, Page,
    Refusal, RefusalCode, Snapshot, WriteMessage,
};
use septet_wallet_network::{ConnectionSettings, Mail, Network as WalletNetwork, SharedNetwork};
use tokio::runtime::Handle;

use crate::{
    delivery::create_receipt,
    network::{Forgery, HOST_NAMES, Network, TIMEOUT, change_response, wait_until},
};

type Records = std::collections::BTreeMap<Vec<u8>, Vec<u8>>;

fn create_keys(byte: u8) -> Arc<Keys> {
    Keys::derive(&[byte; 64], BankId::ALL[0]).into()
}

/// Returns the network of a new process of the wallet with the seed `byte`.
fn open_wallet(network: &Network, byte: u8, records: &Records) -> WalletNetwork {
    let shared = SharedNetwork::new(network.file.clone().into(), Default::default()).unwrap();
    WalletNetwork::new(shared, create_keys(byte), records.clone())
}

fn save_changes(wallet: &WalletNetwork, records: &mut Records) {
    for change in wallet.take_changes() {
        match change.value {
            Some(value) => records.insert(change.key, value),
            None => records.remove(&change.key),
        };
    }
}

/// Returns a network, and the means to change the forgeries of its first `N` hosts.
async fn start_network_with_forgeries<const N: usize>() -> (Network, impl Fn([Option<Forgery>; N])) {
    let current = Arc::new(Mutex::new([const { None::<Forgery> }; N]));
    let forgeries: [Forgery; N] = std::array::from_fn(|index| {
        let current = current.clone();
        Arc::new(move |path: &str, body: &mut Vec<u8>| {
            let forgery = current.lock()[index].clone();
            forgery.inspect(|forgery| forgery(path, body));
        }) as Forgery
    });
    let network = Network::start_with(&Handle::current(), forgeries, |ledger| ledger.append_block(0..9, &[])).await;
    (network, move |forgeries| *current.lock() = forgeries)
}

/// Returns a network, and the means to change the forgery of its first host.
async fn start_network() -> (Network, impl Fn(Option<Forgery>)) {
    let (network, set_forgeries) = start_network_with_forgeries().await;
    (network, move |forgery| set_forgeries([forgery]))
}

fn forge_pages(change: impl Fn(&mut Page) + Send + Sync + 'static) -> Option<Forgery> {
    Some(Arc::new(move |path, body| {
        change_response::<OwnerRequest>(path, body, |response| {
            if let OwnerResponse::Page(page) = response {
                change(page);
            }
        });
    }))
}

/// The host answers as after the loss of its disk.
fn forge_empty_mailbox() -> Option<Forgery> {
    forge_pages(|page| {
        *page = Page { start: Cursor::default(), messages: Vec::new(), has_more: false, snapshot_version: 0 }
    })
}

fn forge_invalid_responses() -> Option<Forgery> {
    Some(Arc::new(|_: &str, body: &mut Vec<u8>| body.clear()))
}

fn create_note(amount: u64) -> Note {
    let owner = create_keys(2).get_address().account_id;
    Note { owner, amount: Amount(amount), is_registered: false, blinding: 2.into() }
}

async fn store_notice(payer: &WalletNetwork, amount: u64) {
    let (payee, note) = (create_keys(2).get_address(), create_note(amount));
    let (nullifier, memo) = (Nullifier(amount.into()), Default::default());
    let notice = Notice { payee, note, nullifier, anchor_time_ms: 4, request_name: None, memo };
    payer.answer_request(Request::StoreNotice(notice.into())).await.unwrap();
}

fn list_amounts(inputs: &[Input]) -> std::collections::BTreeSet<u64> {
    let get_amount = |input: &Input| match input {
        Input::ReceiveNotice { notice, .. } => Some(notice.note.amount.0),
        _ => None,
    };
    inputs.iter().filter_map(get_amount).collect()
}

/// Reads until no host has more, as a sync does.
async fn read_all_mail(wallet: &WalletNetwork) -> Vec<Input> {
    let mut all_inputs = Vec::new();
    loop {
        let Mail { inputs, has_more, progress, .. } = wallet.read_mail().await.unwrap();
        all_inputs.extend(inputs);
        wallet.accept_mail(progress);
        if !has_more {
            return all_inputs;
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn continues_from_its_records_and_merges_another_copy() {
    let ((network, _), mut records) = (start_network().await, Records::new());
    let (payer, payee) = (open_wallet(&network, 1, &records), open_wallet(&network, 2, &records));
    store_notice(&payer, 1).await;
    assert_eq!(list_amounts(&payee.read_mail().await.unwrap().inputs), [1].into());
    assert_eq!(list_amounts(&read_all_mail(&payee).await), [1].into(), "mail that was not accepted comes again");
    payee.store_snapshot(&|_| Some(vec![7]), true).await.unwrap();
    save_changes(&payee, &mut records);

    let payee = open_wallet(&network, 2, &records);
    assert!(read_all_mail(&payee).await.is_empty());
    assert_eq!(payee.get_shared().get_statistics().sum_traffic("relay/").request_count, 0, "the keys are stored");

    let mail = open_wallet(&network, 2, &Records::new()).read_mail().await.unwrap();
    assert!(mail.has_other_copy);
    assert!(mail.inputs.iter().all(|input| matches!(input, Input::MergeSnapshot(content) if content == &[7])));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn receives_from_the_other_host_whatever_one_claims() {
    let (network, set_forgery) = start_network().await;
    let [payer, payee] = [1, 2].map(|byte| open_wallet(&network, byte, &Records::new()));
    let lies = [
        forge_pages(|page| page.messages.clear()),
        // A host that has lost its disk says the same.
        forge_pages(|page| (page.start, page.messages) = (Cursor::default(), Vec::new())),
        forge_pages(|page| (page.start.index, page.snapshot_version) = (u64::MAX, u64::MAX)),
        forge_pages(|page| (page.messages, page.has_more) = (vec![vec![0; 256].try_into().unwrap()], true)),
        forge_invalid_responses(),
    ];
    for (amount, lie) in (1..).zip(lies) {
        set_forgery(lie);
        let mut listener = payee.listen_for_mail(amount % 2 == 0);
        store_notice(&payer, amount).await;
        while !list_amounts(&listener.wait_for_mail().await.inputs).contains(&amount) {}
        let inputs = read_all_mail(&payee).await;
        assert!(list_amounts(&inputs).contains(&amount));
        assert!(payee.count_unscanned_outputs() == 0, "lie {amount}");
    }
}

/// Returns a payee that has a snapshot at both hosts, which also have an unread notice of the amount 1.
async fn create_payee_with_unread_notice(network: &Network) -> WalletNetwork {
    let settings = ConnectionSettings { timeout_seconds: TIMEOUT.as_secs() as u32, ..Default::default() };
    let shared = SharedNetwork::new(network.file.clone().into(), settings).unwrap();
    let payee = WalletNetwork::new(shared, create_keys(2), Records::new());
    payee.prefetch_witness().await.unwrap();
    payee.store_snapshot(&|_| Some(vec![7]), true).await.unwrap();
    store_notice_at_both_hosts(network).await;
    payee
}

/// Stores a notice of the amount 1. A payer's wallet would not wait for the second host.
async fn store_notice_at_both_hosts(network: &Network) {
    let (note, nullifier, memo) = (create_note(1), Nullifier(1.into()), String::new());
    let notice =
        Message::Notice(septet_mailbox::Notice { note, nullifier, anchor_time_ms: 4, request_tag: None, memo });
    let key = create_keys(2).get_address().encryption_key;
    let mut delivery = network.client.prepare_delivery(&key, &notice, &mut rand::rng()).unwrap();
    network.client.deliver_message(&mut delivery, TIMEOUT).await.unwrap();
    assert!(delivery.is_complete());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn waits_for_a_slow_host_if_the_other_has_a_gap() {
    let (network, set_forgeries) = start_network_with_forgeries().await;
    let payee = create_payee_with_unread_notice(&network).await;
    let delay_response = forge_pages(|_| tokio::task::block_in_place(|| std::thread::sleep(Duration::from_secs(2))));
    set_forgeries([forge_empty_mailbox(), delay_response]);
    let inputs = read_all_mail(&payee).await;
    assert_eq!(list_amounts(&inputs), [1].into());
    assert_eq!(payee.count_unscanned_outputs(), 0);
}

/// The first host answers as if it had been down during the delivery. The second one's late context makes it suspected.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reads_a_suspected_host_that_alone_has_a_message() {
    let (network, set_forgeries) = start_network_with_forgeries().await;
    store_notice_at_both_hosts(&network).await;
    let delay_response: Forgery = Arc::new(|path, _| {
        if [GetContext::PATH, OwnerRequest::PATH].contains(&path) {
            tokio::task::block_in_place(|| std::thread::sleep(Duration::from_millis(700)));
        }
    });
    set_forgeries([forge_pages(|page| page.messages.clear()), Some(delay_response)]);
    // A saturated machine can exceed any timeout, which the wallet must then report.
    wait_until(async || {
        let payee = open_wallet(&network, 2, &Records::new());
        payee.prefetch_witness().await.unwrap();
        let has_notice = list_amounts(&read_all_mail(&payee).await).contains(&1);
        assert!(has_notice || payee.has_unread_mailbox(), "the read omits the notice without a warning");
        has_notice
    })
    .await;
}

/// A latency of 1 s, as through Tor, makes twelve hedge delays longer than the wallet's timeout.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reads_one_host_at_a_high_latency_while_the_other_hangs() {
    let (network, set_forgeries) = start_network_with_forgeries().await;
    store_notice_at_both_hosts(&network).await;
    let settings = ConnectionSettings { timeout_seconds: 8, ..Default::default() };
    let shared = SharedNetwork::new(network.file.clone().into(), settings).unwrap();
    let payee = WalletNetwork::new(shared, create_keys(2), Records::new());
    let delay_response: Forgery = Arc::new(|path, _| {
        if [GetContext::PATH, OwnerRequest::PATH].contains(&path) {
            tokio::task::block_in_place(|| std::thread::sleep(Duration::from_secs(1)));
        }
    });
    set_forgeries([Some(delay_response.clone()), Some(delay_response.clone())]);
    // These requests measure the latency. A saturated machine can exceed the timeout in any request.
    for _ in 0..3 {
        wait_until(async || payee.prefetch_witness().await.is_ok()).await;
    }
    let (_sender, receiver) = std::sync::mpsc::channel::<()>();
    let receiver = Mutex::new(receiver);
    let withhold_response = forge_pages(move |_| _ = tokio::task::block_in_place(|| receiver.lock().recv()));
    set_forgeries([Some(delay_response), withhold_response]);
    // A search at the banks that ends after the timeout cancels the read in the same way.
    let read_mail = async || tokio::time::timeout(payee.get_shared().get_timeout(), payee.read_mail()).await;
    wait_until(async || matches!(read_mail().await, Ok(Ok(mail)) if list_amounts(&mail.inputs).contains(&1))).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reports_an_unread_mailbox_until_its_host_answers() {
    let ((network, set_forgeries), mut records) = (start_network_with_forgeries().await, Records::new());
    let payee = create_payee_with_unread_notice(&network).await;
    let (sender, receiver) = std::sync::mpsc::channel::<()>();
    let receiver = Mutex::new(receiver);
    let withhold_response = forge_pages(move |_| _ = tokio::task::block_in_place(|| receiver.lock().recv()));
    for forgery in [forge_invalid_responses(), withhold_response] {
        set_forgeries([forge_pages(|page| page.messages.clear()), forgery]);
        assert!(list_amounts(&read_all_mail(&payee).await).is_empty() && payee.has_unread_mailbox());
    }
    drop(sender);
    save_changes(&payee, &mut records);
    let payee = open_wallet(&network, 2, &records);
    assert!(payee.has_unread_mailbox());
    wait_until(async || list_amounts(&read_all_mail(&payee).await).contains(&1)).await;
    assert!(!payee.has_unread_mailbox());

    // A listener sets the report, and ends it.
    let payer = open_wallet(&network, 1, &Records::new());
    set_forgeries([None, forge_invalid_responses()]);
    let mut listener = payee.listen_for_mail(true);
    for (amount, expected) in [(2, true), (3, false)] {
        store_notice(&payer, amount).await;
        let accept_mail = async {
            while payee.has_unread_mailbox() != expected {
                payee.accept_mail(listener.wait_for_mail().await.progress);
            }
        };
        tokio::time::timeout(TIMEOUT, accept_mail).await.unwrap();
        set_forgeries([None, None]);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn keeps_a_gap_provisional_until_the_other_host_answers() {
    let (network, set_forgeries) = start_network_with_forgeries().await;
    let (empty, invalid) = (forge_empty_mailbox, forge_invalid_responses);
    let payee = create_payee_with_unread_notice(&network).await;
    let steps = [
        ([empty(), invalid()], true),
        ([None, invalid()], true),
        ([invalid(), None], false),
        ([invalid(), None], false),
        ([invalid(), empty()], true),
        ([empty(), invalid()], true),
        ([invalid(), None], true),
        ([None, None], true),
    ];
    for (index, (forgeries, expected)) in steps.into_iter().enumerate() {
        set_forgeries(forgeries);
        read_all_mail(&payee).await;
        assert_eq!(payee.count_unscanned_outputs() > 0, expected, "step {index}");
    }
}

/// A shop syncs once, and then only listens.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn ends_a_provisional_gap_while_it_listens() {
    let (network, set_forgeries) = start_network_with_forgeries().await;
    let payee = create_payee_with_unread_notice(&network).await;
    set_forgeries([forge_empty_mailbox(), forge_invalid_responses()]);
    read_all_mail(&payee).await;
    assert_eq!(payee.count_unscanned_outputs(), 9);
    set_forgeries([None, None]);
    let mut listener = payee.listen_for_mail(false);
    let accept_mail = async {
        while payee.count_unscanned_outputs() > 0 {
            payee.accept_mail(listener.wait_for_mail().await.progress);
        }
    };
    tokio::time::timeout(TIMEOUT, accept_mail).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn requires_a_snapshot_of_the_other_host_after_a_restore_from_an_empty_mailbox() {
    let (network, set_forgeries) = start_network_with_forgeries().await;
    create_payee_with_unread_notice(&network).await;
    for (forgery, expected) in [(None, 0), (forge_empty_mailbox(), 9)] {
        let (payee, mut records) = (open_wallet(&network, 2, &Records::new()), Records::new());
        set_forgeries([forge_empty_mailbox(), forge_invalid_responses()]);
        payee.prefetch_witness().await.unwrap();
        read_all_mail(&payee).await;
        payee.require_snapshot(9);
        assert_eq!(payee.count_unscanned_outputs(), 9);
        save_changes(&payee, &mut records);
        set_forgeries([forge_invalid_responses(), forgery]);
        let payee = open_wallet(&network, 2, &records);
        payee.prefetch_witness().await.unwrap();
        read_all_mail(&payee).await;
        assert_eq!(payee.count_unscanned_outputs(), expected);
    }
}

/// Both hosts answer as if a message after the snapshot had expired.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reports_the_messages_that_are_missing_after_the_snapshot_of_another_copy() {
    let (network, set_forgeries) = start_network_with_forgeries().await;
    create_payee_with_unread_notice(&network).await;
    let expire_message = || forge_pages(|page| (page.start.index, page.messages) = (1, Vec::new()));
    set_forgeries([expire_message(), expire_message()]);
    let restored = open_wallet(&network, 2, &Records::new());
    read_all_mail(&restored).await;
    assert_eq!(restored.count_unscanned_outputs(), 9);
}

/// That version has read the notice at both hosts, has stored a snapshot, and has since found the first host empty.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn continues_from_the_records_and_the_snapshots_of_version_0_4_0() {
    let ((network, set_forgeries), mut records) = (start_network_with_forgeries().await, Records::new());
    store_notice_at_both_hosts(&network).await;
    let key = OwnerKey::new(create_keys(2).get_decryption_key().as_bytes());
    for session in network.client.open_sessions(&key).unwrap() {
        let cursor = session.read_messages(Cursor::default(), Duration::ZERO).await.unwrap().cursor;
        let snapshot = Snapshot { version: 1, content: encode(&(None::<()>, vec![7u8])).into() };
        session.store_snapshot(&snapshot, Some(cursor)).await.unwrap();
        records.insert(encode(&(7u8, session.get_host_name())), encode(&(1u8, cursor, 1u64, None::<u64>)));
    }
    records.extend([(vec![17], encode(&(1u8, HOST_NAMES[1], 0u64))), (vec![18], encode(&(1u8, vec![HOST_NAMES[1]])))]);
    let payee = open_wallet(&network, 2, &records);
    assert!(payee.has_unread_mailbox());
    payee.prefetch_witness().await.unwrap();
    for (forgery, expected) in [(forge_invalid_responses(), 9), (None, 0)] {
        set_forgeries([None, forgery]);
        assert!(read_all_mail(&payee).await.is_empty());
        assert_eq!(payee.count_unscanned_outputs(), expected);
    }

    let restored = open_wallet(&network, 2, &Records::new());
    let inputs = read_all_mail(&restored).await;
    assert!(matches!(&inputs[..], [Input::MergeSnapshot(content), ..] if content == &[7]), "{inputs:?}");
    restored.require_snapshot(9);
    assert_eq!(restored.count_unscanned_outputs(), 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn acknowledges_messages_that_do_not_decrypt() {
    let (network, _) = start_network().await;
    let (payee, key) = (create_payee_with_unread_notice(&network).await, create_keys(2).get_address().encryption_key);
    read_all_mail(&payee).await;
    payee.store_snapshot(&|_| Some(vec![7]), true).await.unwrap();
    for host in HOST_NAMES {
        let mailbox =
            Mailbox { ledger_id: network.file.genesis.get_ledger_id(), host: host.into(), encryption_key: key };
        let write = WriteMessage { mailbox_id: mailbox.compute_id(), message: vec![1; 256] };
        network.client.send_request(host, &write).await.unwrap();
    }
    assert!(read_all_mail(&payee).await.is_empty());
    payee.store_snapshot(&|_| Some(vec![7]), false).await.unwrap();
    let key = OwnerKey::new(create_keys(2).get_decryption_key().as_bytes());
    for session in network.client.open_sessions(&key).unwrap() {
        let inbox = session.read_messages(Cursor::default(), Duration::ZERO).await.unwrap();
        assert_eq!((inbox.start.index, inbox.invalid_count), (2, 0));
    }
    payee.store_snapshot(&|_| panic!("both hosts have the newest snapshot"), false).await.unwrap();
}

/// Each host takes longer than the six hedge delays after which a payer used to submit without its notice.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn waits_for_a_slow_host_to_store_a_notice() {
    let (network, set_forgeries) = start_network_with_forgeries().await;
    let settings = ConnectionSettings { timeout_seconds: TIMEOUT.as_secs() as u32, ..Default::default() };
    let shared = SharedNetwork::new(network.file.clone().into(), settings).unwrap();
    let payer = WalletNetwork::new(shared, create_keys(1), Records::new());
    payer.prefetch_witness().await.unwrap();
    let delay_response: Forgery =
        Arc::new(|_, _| tokio::task::block_in_place(|| std::thread::sleep(Duration::from_secs(3))));
    set_forgeries([Some(delay_response.clone()), Some(delay_response)]);
    store_notice(&payer, 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn makes_no_long_poll_through_a_relay_on_a_busy_ledger() {
    let (mut network, _) = start_network().await;
    let [payer, payee] = [1, 2].map(|byte| open_wallet(&network, byte, &Records::new()));
    payee.prefetch_witness().await.unwrap();
    network.ledger.send_modify(|ledger| ledger.append_block(9..65_536, &[]));
    network.wait_for_context().await;

    let mut listener = payee.listen_for_mail(false);
    tokio::select! {
        _ = listener.wait_for_mail() => panic!("the mailbox is empty"),
        result = network.owner_commands.wait_for(|commands| !commands.is_empty()) => drop(result.unwrap()),
    }
    store_notice(&payer, 1).await;
    assert_eq!(list_amounts(&listener.wait_for_mail().await.inputs), [1].into());
    let commands = network.owner_commands.borrow();
    assert!(commands.iter().all(|command| matches!(command, OwnerCommand::Read { wait_ms: 0, .. })), "{commands:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn names_over_ten_thousand_operations_in_the_tile_of_a_kept_path() {
    let (network, _) = start_network().await;
    let context = network.wait_for_context().await;
    let note_count = context.get_checkpoint().anchor.note_count;
    network.ledger.send_modify(|ledger| ledger.append_block(note_count..1_024, &[]));
    let context = network.wait_for_context().await;
    let nodes = network.client.fetch_witnesses(&context, &[(700, Default::default())]).await.unwrap().remove(0).nodes;
    network.ledger.send_modify(|ledger| ledger.append_block(1_024..140_000, &[]));
    let context = network.wait_for_context().await;
    let tile = septet_mailbox::GetTile::for_path(&context, &nodes, 700).unwrap();
    let (height, _) = tile.list_nodes().unwrap()[0];
    assert!((septet_mailbox::TILE_NODE_COUNT << (2 * height)) / 2 >= 10_000, "{tile:?}");
    network.client.fetch_witnesses(&context, &[(700, nodes)]).await.unwrap();
    assert_eq!(network.client.send_request("first", &tile).await.unwrap().len(), tile.list_nodes().unwrap().len());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn fetches_a_tile_only_until_the_lowest_nodes_of_a_selected_path_are_complete() {
    let ((network, _), mut records) = (start_network().await, Records::new());
    for (seeds, expects_request) in [(9..710, true), (710..800, true), (800..5_000, false)] {
        network.ledger.send_modify(|ledger| ledger.append_block(seeds.clone(), &[]));
        network.wait_for_context().await;
        let wallet = open_wallet(&network, 1, &records);
        wallet.complete_paths(&[700], &[3, 700]).await.unwrap();
        let request_count = wallet.get_shared().get_statistics().sum_traffic("host/tile").request_count;
        assert_eq!(request_count > 0, expects_request, "seeds {seeds:?}");
        save_changes(&wallet, &mut records);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn repeats_a_receipt_with_the_same_bytes_until_both_hosts_have_it() {
    let ((network, set_forgery), mut records) = (start_network().await, Records::new());
    let refusal = Refusal::new(RefusalCode::HostFull, "").to_bytes();
    set_forgery(Some(Arc::new(move |path, body| body.extend(refusal.iter().filter(|_| path == WriteMessage::PATH)))));
    let receipt = encode(&create_receipt(network.ledger.borrow().get_checkpoint(), 5, 2));
    // The first process ends before it saves anything.
    for is_saved in [false, true] {
        let (payer, payee) = (open_wallet(&network, 1, &records), create_keys(2).get_address());
        payer
            .answer_request(Request::StoreReceipt {
                sequence: septet_ledger::Sequence(5),
                payee,
                receipt: receipt.clone(),
            })
            .await
            .unwrap();
        payer.retry_deliveries().await;
        assert_eq!(payer.count_pending_deliveries(), 1);
        if is_saved {
            save_changes(&payer, &mut records);
        }
    }
    set_forgery(None);
    let payer = open_wallet(&network, 1, &records);
    wait_until(async || {
        payer.retry_deliveries().await;
        payer.count_pending_deliveries() == 0
    })
    .await;
    let key = OwnerKey::new(create_keys(2).get_decryption_key().as_bytes());
    for session in network.client.open_sessions(&key).unwrap() {
        assert_eq!(session.read_messages(Cursor::default(), Default::default()).await.unwrap().messages.len(), 1);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn leaves_the_mailboxes_unread_if_no_host_answers_on_a_large_ledger() {
    let (network, set_forgeries) = start_network_with_forgeries().await;
    let payee = create_payee_with_unread_notice(&network).await;
    network.ledger.send_modify(|ledger| ledger.append_block(9..70_000, &[]));
    network.wait_for_context().await;
    payee.prefetch_witness().await.unwrap();
    set_forgeries([forge_invalid_responses(), forge_invalid_responses()]);
    assert!(read_all_mail(&payee).await.is_empty() && payee.has_unread_mailbox());
    assert_eq!(payee.count_unscanned_outputs(), 0);
    set_forgeries([None, None]);
    assert_eq!((list_amounts(&read_all_mail(&payee).await), payee.has_unread_mailbox()), ([1].into(), false));

    // A loss concerns only the outputs from shortly before the last read on.
    set_forgeries([forge_empty_mailbox(), forge_empty_mailbox()]);
    read_all_mail(&payee).await;
    assert_eq!(payee.count_unscanned_outputs(), 70_000 - 65_536);
}

/// The host answers every long poll with an empty page, and every other read with one that announces more.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stops_reading_endless_pages_beside_a_listener() {
    let (network, set_forgery) = start_network().await;
    let payee = open_wallet(&network, 2, &Records::new());
    let endless_page =
        || forge_pages(|page| (page.messages, page.has_more) = (vec![vec![0; 256].try_into().unwrap()], true));
    for _ in 0..=64 {
        set_forgery(endless_page());
        if !payee.read_mail().await.unwrap().has_more {
            return;
        }
        set_forgery(forge_pages(|page| page.has_more = false));
        store_notice_at_both_hosts(&network).await;
        let mut listener = payee.listen_for_mail(false);
        for _ in HOST_NAMES {
            payee.accept_mail(listener.wait_for_mail().await.progress);
        }
    }
    panic!("the read has not ended");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "the payee has neither the payment nor a warning")]
async fn known_issue_payee_learns_of_a_payment_that_no_host_has_accepted() {
    let (network, set_forgeries) = start_network_with_forgeries().await;
    let payee = create_payee_with_unread_notice(&network).await;
    // The first host was down during the payment, and the second has lost its disk since.
    set_forgeries([forge_pages(|page| page.messages.clear()), forge_empty_mailbox()]);
    let has_payment = list_amounts(&read_all_mail(&payee).await).contains(&1);
    assert!(has_payment || payee.count_unscanned_outputs() > 0, "the payee has neither the payment nor a warning");
}
