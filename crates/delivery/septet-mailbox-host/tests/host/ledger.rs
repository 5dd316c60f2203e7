//! What a wallet reads of the ledger, while two banks lie to the hosts.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};

use septet_crypto::{
    AccountId, Amount, FreezeChange, FreezeTree, HeldAmounts, NoteCommitment, PartialNoteTree, poseidon::Domain,
};
use septet_fixtures::derive_element;
use septet_ledger::CurrentCommittee;
use septet_mailbox::{
    Context, ContextResponse, FreezeView, GetContext, GetFreezeChanges, GetFreezeShards, GetParameters, GetTile,
    HostRequest as _, MailboxError, RefusalCode, Witness,
};
use tokio::runtime::Handle;

use crate::{
    bank::derive_leaf,
    network::{Forgery, HOST_NAMES, Network, change_response, require_send},
};

fn derive_account(index: u64) -> AccountId {
    AccountId(derive_element("test/account", index))
}

fn list_freezes(indexes: std::ops::Range<u64>) -> Vec<FreezeChange> {
    indexes.map(derive_account).map(FreezeChange::Freeze).collect()
}

async fn check_witness(network: &Network, context: &Context, position: u64, known_nodes: &PartialNoteTree) -> Witness {
    let leaf = network.ledger.borrow().levels[0][position as usize];
    let witness = network.client.fetch_witness(context, position, NoteCommitment(leaf), known_nodes).await.unwrap();
    let expected = network.ledger.borrow().get_checkpoint().anchor.root.0;
    assert_eq!((witness.path.position, witness.path.compute_root(Domain::NoteNode, leaf)), (position, Some(expected)));
    witness
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn serves_witnesses_of_every_age_as_the_tree_grows() {
    let network = Network::start().await;
    let (mut note_count, mut first_nodes, mut levels) = (0, PartialNoteTree::default(), Vec::new());
    // The largest step is too long to append, so the hosts fetch its tiles on demand.
    for next_count in [1, 3, 4, 63, 64, 255, 256, 257, 1_024, 16_385, 65_535, 65_536, 70_001, 400_000, 400_300] {
        network.ledger.send_modify(|ledger| ledger.append_block(note_count..next_count, &[]));
        let context = network.wait_for_context().await;
        for position in [0, note_count, next_count / 2, next_count - 1] {
            check_witness(&network, &context, position, &PartialNoteTree::default()).await;
        }
        levels.extend(GetTile::for_path(&context, &first_nodes, 0).map(|tile| tile.level));
        (first_nodes, note_count) = (check_witness(&network, &context, 0, &first_nodes).await.nodes, next_count);
    }
    assert_eq!(levels, [0, 0, 0, 0, 1, 5, 5, 2]);
    let outside = GetTile { level: 0, index: 10_000, note_count };
    assert_eq!(
        network.client.send_request("first", &outside).await.unwrap_err().get_code(),
        Some(RefusalCode::MalformedRequest)
    );

    // The hosts have stored what they appended.
    let context = network.wait_for_context().await;
    network.ledger.send_modify(|ledger| ledger.withholds_tiles = true);
    check_witness(&network, &context, 30_000, &PartialNoteTree::default()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replaces_the_tiles_of_lost_blocks() {
    let network = Network::start_with(&Handle::current(), None, |ledger| ledger.append_block(0..300, &[])).await;
    let mut restarted_ledger = network.ledger.borrow().clone();
    network.ledger.send_modify(|ledger| ledger.append_block(300..2_000, &list_freezes(0..1)));
    check_witness(&network, &network.wait_for_context().await, 1_000, &PartialNoteTree::default()).await;
    restarted_ledger.append_block(5_000..7_000, &list_freezes(1..2));
    network.ledger.send_replace(restarted_ledger);
    let context = network.wait_for_context().await;
    check_witness(&network, &context, 1_000, &PartialNoteTree::default()).await;
    assert!(network.client.fetch_freeze_view(&context, &derive_account(0), None).await.unwrap().witness.is_some());
    assert!(network.directory.path().join("first/tiles/level-0").metadata().unwrap().len() >= 7 * 8_192);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn serves_the_freeze_list_and_its_changes() {
    let network =
        Network::start_with(&Handle::current(), None, |ledger| ledger.append_block(0..1, &list_freezes(0..5_000)))
            .await;
    let (account, mut view) = (derive_account(5_000), None::<FreezeView>);
    let steps = [(vec![], true), (list_freezes(5_000..5_010), false), (vec![FreezeChange::Unfreeze(account)], true)];
    for (changes, has_gap) in steps {
        network.ledger.send_modify(|ledger| ledger.append_block(0..0, &changes));
        let context = network.wait_for_context().await;
        network.transferred_size.store(0, Ordering::Relaxed);
        let new_view = require_send(network.client.fetch_freeze_view(&context, &account, view.as_ref())).await.unwrap();
        let root = new_view.witness.as_ref().and_then(|gap| gap.compute_root());
        assert_eq!(root, has_gap.then_some(context.get_checkpoint().freeze_root));
        let has_downloaded_shards = network.transferred_size.load(Ordering::Relaxed) > 64 << 10;
        assert_eq!(has_downloaded_shards, view.replace(new_view).is_none());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn learns_of_a_freeze_without_a_new_note() {
    let network = Network::start_with(&Handle::current(), None, |ledger| {
        ledger.poll_timeout = std::time::Duration::from_hours(1);
        ledger.append_block(0..1, &[]);
    })
    .await;
    network.wait_for_context().await;
    network.ledger.send_modify(|ledger| ledger.append_block(0..0, &list_freezes(0..1)));
    let context = network.wait_for_context().await;
    assert_eq!(network.client.fetch_freeze_view(&context, &derive_account(0), None).await.unwrap().witness, None);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn follows_batches_of_holds_by_their_changes_and_otherwise_by_shards() {
    let network = Network::start_with(&Handle::current(), None, |ledger| {
        ledger.withholds_shards = true;
        ledger.append_block(0..1, &[]);
    })
    .await;
    let to_amounts = |floor| HeldAmounts { floor: Amount(floor), seized: Amount(1) };
    let list_holds = |count, floor| {
        Vec::from_iter((0..count).map(|index| FreezeChange::Hold(derive_account(index), to_amounts(floor))))
    };
    let check_floor = async |floor| {
        let context = network.wait_for_context().await;
        let view = network.client.fetch_freeze_view(&context, &derive_account(0), None).await.unwrap();
        assert_eq!(view.held, Some(to_amounts(floor)));
        assert_eq!(view.witness.unwrap().compute_root(), Some(context.get_checkpoint().freeze_root));
    };
    network.wait_for_context().await;
    network.ledger.send_modify(|ledger| ledger.append_block(0..0, &list_holds(20_000, 5)));
    check_floor(5).await;

    // A bank that has restarted has no changes.
    network.ledger.send_modify(|ledger| {
        ledger.append_block(0..0, &list_holds(100, 6));
        ledger.freeze_tree =
            FreezeTree::restore(ledger.freeze_tree.version(), ledger.freeze_tree.list_entries()).unwrap();
        ledger.withholds_shards = false;
    });
    check_floor(6).await;
}

/// During a run of lifts, each bank's list has changed again by the time a host asks for it, and so has each host's.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn serves_every_root_of_a_run_of_lifts() {
    let network =
        Network::start_with(&Handle::current(), None, |ledger| ledger.append_block(0..1, &list_freezes(0..20))).await;
    let first_context = network.wait_for_context().await;
    for index in 0..10 {
        network.ledger.send_modify(|ledger| {
            ledger.append_block(0..0, &[FreezeChange::Unfreeze(derive_account(2 * index))]);
            ledger.freeze_tree.apply(&[FreezeChange::Unfreeze(derive_account(2 * index + 1))]);
        });
        network.wait_for_context().await;
    }
    let view = network.client.fetch_freeze_view(&first_context, &derive_account(20), None).await.unwrap();
    assert_eq!(view.witness.unwrap().compute_root(), Some(first_context.get_checkpoint().freeze_root));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn asks_a_second_host_for_a_later_anchor_only_if_the_first_lacks_it() {
    let old_response = Arc::new(std::sync::OnceLock::<Vec<u8>>::new());
    let replayed_response = old_response.clone();
    let forgery: Forgery = Arc::new(move |path, body| {
        if let Some(response) = replayed_response.get().filter(|_| path == GetContext::PATH) {
            body.clone_from(response);
        }
    });
    let network = Network::start_with(&Handle::current(), Some(forgery), |ledger| ledger.append_block(0..5, &[])).await;
    let (client, old_context) = (&network.client, network.wait_for_context().await);
    let response = client.send_request(HOST_NAMES[0], &GetContext { min_note_count: 0 }).await.unwrap();
    // A context that has aged during a slow test needs the second host, so one round of 20 must have a single request.
    let mut min_size = usize::MAX;
    for note_count in 6..26 {
        network.ledger.send_modify(|ledger| ledger.append_block(note_count - 1..note_count, &[]));
        network.transferred_size.store(0, Ordering::Relaxed);
        client.advance_context(note_count).await.unwrap();
        min_size = min_size.min(network.transferred_size.load(Ordering::Relaxed));
    }
    assert_eq!(min_size, 2_103 + 4_128);

    network.ledger.send_modify(|ledger| ledger.append_block(25..30, &[]));
    let expected = network.wait_for_context().await;
    assert_ne!(expected, old_context);
    old_response.set(GetContext::encode_response(&response)).unwrap();
    for _ in 0..16 {
        assert_eq!(client.advance_context(30).await.as_ref(), Ok(&expected));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn detects_each_lie_of_a_host_and_uses_the_other() {
    let is_lying = Arc::new(AtomicBool::new(false));
    let flag = is_lying.clone();
    let forgery: Forgery = Arc::new(move |path, body| {
        if flag.load(Ordering::Relaxed) {
            change_response::<GetContext>(path, body, |context| context.frontier_nodes[0] = 1.into());
            change_response::<GetParameters>(path, body, |parameters| parameters.public.approval_keys.swap(0, 1));
            change_response::<GetTile>(path, body, |nodes| nodes[5] = 1.into());
            change_response::<GetFreezeChanges>(path, body, |update| update.changes = Some(Vec::new()));
            change_response::<GetFreezeShards>(path, body, |excerpt| excerpt.shards.iter_mut().for_each(Vec::clear));
        }
    });
    let network = Network::start_with(&Handle::current(), Some(forgery), |ledger| {
        ledger.append_block(0..5_001, &list_freezes(0..9))
    })
    .await;
    let (client, expected) = (&network.client, network.wait_for_context().await);
    is_lying.store(true, Ordering::Relaxed);
    let committee = CurrentCommittee(network.file.verify_committees().unwrap());
    let response: ContextResponse =
        client.send_request(HOST_NAMES[0], &GetContext { min_note_count: 0 }).await.unwrap();
    assert_eq!(response.verify(&committee), Err(MailboxError::Uncertified("frontier")));
    for _ in 0..16 {
        assert_eq!(client.fetch_context(0).await.as_ref(), Ok(&expected));
        assert_eq!(client.advance_context(0).await.as_ref(), Ok(&expected));
        assert_eq!(
            require_send(client.fetch_parameters(&expected)).await.unwrap().public,
            network.ledger.borrow().status.parameters
        );
        client.fetch_witness(&expected, 700, derive_leaf(700), &PartialNoteTree::default()).await.unwrap();
        assert_eq!(client.fetch_freeze_view(&expected, &derive_account(3), None).await.unwrap().witness, None);
    }

    for tile in [
        GetTile::for_leaf(&expected, 700),
        GetTile::for_leaf(&expected, 5_000),
        GetTile { level: 1, index: 0, note_count: 5_001 },
    ] {
        let nodes = client.send_request(HOST_NAMES[1], &tile).await.unwrap();
        tile.verify_response(&expected, &nodes).unwrap();
        assert!(tile.verify_response(&expected, &nodes[1..]).is_err());
        for index in 0..nodes.len() {
            let mut forged_nodes = nodes.clone();
            forged_nodes[index] = 1.into();
            assert_eq!(tile.verify_response(&expected, &forged_nodes), Err(MailboxError::Uncertified("tile")));
        }
    }
}
