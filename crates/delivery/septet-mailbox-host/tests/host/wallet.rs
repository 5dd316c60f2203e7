//! A wallet's network with two real hosts, of which the first can lie.

use std::sync::Arc;

use parking_lot::Mutex;
use septet_account::{Input, Keys, Notice, Request};
use septet_crypto::{Amount, BankId, Note, Nullifier, encode};
use septet_mailbox::{
    Cursor, HostRequest as _, OwnerCommand, OwnerRequest, OwnerResponse, Page, Refusal, RefusalCode, WriteMessage,
};
use septet_wallet_network::{Mail, Network as WalletNetwork, SharedNetwork};
use tokio::runtime::Handle;

use crate::{
    delivery::create_receipt,
    network::{Forgery, Network, change_response},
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

/// Returns a network, and the means to change the forgery of its first host.
async fn start_network() -> (Network, impl Fn(Option<Forgery>)) {
    let current = Arc::new(Mutex::new(None::<Forgery>));
    let reader = current.clone();
    let forgery: Forgery = Arc::new(move |path, body| reader.lock().iter().for_each(|forgery| forgery(path, body)));
    let network = Network::start_with(&Handle::current(), Some(forgery), |ledger| ledger.append_block(0..9, &[])).await;
    (network, move |forgery| *current.lock() = forgery)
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

async fn store_notice(payer: &WalletNetwork, amount: u64) {
    let payee = create_keys(2).get_address();
    let note = Note { owner: payee.account_id, amount: Amount(amount), is_registered: false, blinding: 2.into() };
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
    payee.store_snapshot(vec![7]).await.unwrap();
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
        Some(Arc::new(|_: &str, body: &mut Vec<u8>| body.clear()) as Forgery),
    ];
    for (amount, lie) in (1..).zip(lies) {
        set_forgery(lie);
        let mut listener = payee.listen_for_mail(amount % 2 == 0);
        store_notice(&payer, amount).await;
        while !list_amounts(&listener.wait_for_mail().await.inputs).contains(&amount) {}
        let inputs = read_all_mail(&payee).await;
        assert!(list_amounts(&inputs).contains(&amount));
        assert!(!inputs.iter().any(|input| matches!(input, Input::RecordGap)), "lie {amount}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn makes_no_long_poll_through_a_relay_on_a_busy_ledger() {
    let (mut network, _) = start_network().await;
    let [payer, payee] = [1, 2].map(|byte| open_wallet(&network, byte, &Records::new()));
    payee.prefetch_witness().await.unwrap();
    // The wallet takes the rate from two checkpoints that are at least this far apart.
    tokio::time::sleep(std::time::Duration::from_millis(septet_ledger::execution::MIN_ANCHOR_INTERVAL_MS)).await;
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
    crate::network::wait_until(async || {
        payer.retry_deliveries().await;
        payer.count_pending_deliveries() == 0
    })
    .await;
    let key = septet_mailbox::OwnerKey::new(create_keys(2).get_decryption_key().as_bytes());
    for session in network.client.open_sessions(&key).unwrap() {
        assert_eq!(session.read_messages(Cursor::default(), Default::default()).await.unwrap().messages.len(), 1);
    }
}
