//! What a reader answers.

use crate::{consortium::*, test_bank::*};
use septet_crypto::{Amount, Nullifier, PartialNoteTree, TREE_ARITY, TileId, derive_account_tag, poseidon::Domain};
use septet_ledger::{
    Height, NoteTag, Operation, OutputNote, PaymentReference, Sequence, execution::list_outputs, view::*,
};

fn read_all_pages(bank: &TestBank, mut query: GetBucket) -> Vec<(u64, OutputNote)> {
    let mut notes = Vec::new();
    loop {
        let bucket = bank.run_query(query.clone());
        assert!(bucket.entries.len() <= MAX_BUCKET_ENTRIES);
        notes.extend(bucket.entries.iter().map(|entry| (entry.position, entry.output)));
        let Some(next_position) = bucket.next_position else { return notes };
        query.positions.start = next_position;
    }
}

/// Checks that the tiles for `positions` lead to the newest anchor.
pub fn assert_tiles_match_anchor(bank: &TestBank, positions: &[u64]) {
    let (anchor, mut tree) = (bank.store.get_checkpoint().anchor, PartialNoteTree::default());
    for tile in tree.find_missing_tiles(positions, anchor.note_count) {
        tree.insert_tile(tile, bank.run_query(GetTile(tile)));
    }
    for path in tree.compute_paths(positions, anchor.note_count).unwrap() {
        let leaf = path.levels[0][path.position as usize % TREE_ARITY];
        assert_eq!(path.compute_root(Domain::NoteNode, leaf), Some(anchor.root.0));
    }
}

#[test]
fn hides_orders_from_nullifier_lookups() {
    let mut bank = TestBank::with_escrow_key();
    let freeze = bank.create_freeze(0, [0]);
    bank.assert_accepted(&freeze);
    let mut id_prefix = bank.compute_order_id(&freeze).0.0;
    id_prefix[16..].fill(0);
    let nullifier: Nullifier = septet_crypto::decode(&id_prefix).unwrap();
    assert!(matches!(bank.run_query(FindPayment(nullifier)), NullifierStatus::Unspent { .. }));

    let mut body = create_payment_body(bank.store.get_state(), 0);
    body.nullifiers[0] = nullifier;
    let probe = PaymentProbe::new(&body, body.compute_hash());
    assert_eq!(bank.run_query(CheckPayments(vec![probe])), [PaymentCheck::Admissible]);
}

#[test]
fn answers_only_from_certified_blocks() {
    assert_eq!(TestBank::at_genesis().store.get_reader().run_query(GetStatus), Err(QueryError::NotCertified));
    let mut bank = TestBank::with_escrow_key();
    let (reader, body) = (bank.store.get_reader(), create_payment_body(bank.store.get_state(), 0));
    let freeze = bank.create_freeze(0, [0]);
    let queries: [Query; 13] = [
        GetStatus.into(),
        FindPayment(body.nullifiers[1]).into(),
        GetWalletOperation(Sequence(5)).into(),
        GetTile(TileId { level: 0, index: 0, width: 1 }).into(),
        GetBucket { prefix: 0, prefix_bits: 0, positions: 0..1 }.into(),
        GetFreezeUpdate { since_version: 0 }.into(),
        GetOrder(bank.compute_order_id(&freeze)).into(),
        FindOperations(vec![bank.compute_order_id(&freeze).0]).into(),
        FindAccounts(vec![derive_account(1)]).into(),
        GetEntries { sequences: vec![Sequence(5)], certified_checkpoint: None }.into(),
        ListEntries { first_sequence: Sequence(5), max_count: 1 }.into(),
        ListCheckpoints { first_height: Height::ZERO, max_count: 10 }.into(),
        GetBlocks { first_height: Height(2) }.into(),
    ];
    let answer_all = || queries.clone().map(|query| reader.answer(query));
    let before = answer_all();

    let block = bank.create_block(1, vec![Operation::Payment(body.clone()), freeze, bank.create_registration(1)]);
    let checkpoint = bank.store.execute_blocks(vec![block]).unwrap()[0].checkpoint;
    assert_eq!(answer_all(), before);
    reader.record_certified(certify_checkpoint(checkpoint)).unwrap();
    reader.record_certified(certify_checkpoint(reader.get_checkpoint(Height(1)).unwrap().unwrap())).unwrap();
    answer_all().iter().zip(&before).for_each(|(after, before)| assert_ne!(after, before));
    let NullifierStatus::Spent(committed) = bank.run_query(FindPayment(body.nullifiers[1])) else {
        panic!("expected Spent")
    };
    committed.verify(&bank.get_committees()).unwrap();
    assert_eq!(committed.operation, Operation::Payment(body));
}

#[test]
fn lists_the_keys_of_the_payments_that_overlap_a_range() {
    let mut bank = TestBank::with_escrow_key();
    let bodies = [0, 1].map(|index| create_payment_body(bank.store.get_state(), index));
    let keys = [(0, PaymentKey::from(&bodies[0])), (4, PaymentKey::from(&bodies[1]))];
    let [first, second] = bodies.map(Operation::Payment);
    bank.commit_block(1, vec![first.clone(), first, bank.create_registration(0), bank.create_registration(1), second]);
    for (positions, indexes) in [(0..6, 0..2), (1..5, 0..2), (0..1, 0..1), (2..4, 0..0), (5..6, 1..2)] {
        assert_eq!(bank.run_query(GetPaymentKeys { positions }), keys[indexes]);
    }
    assert_eq!(bank.store.get_reader().run_query(GetPaymentKeys { positions: 0..7 }), Err(QueryError::NotCertified));
}

#[test]
fn returns_the_same_buckets_as_a_scan_of_all_outputs() {
    let mut bank = TestBank::with_escrow_key();
    let copied_tag = NoteTag(derive_account_tag(&derive_account(0)));
    let mut operations = vec![bank.create_registration(0), bank.create_deposit(0, Amount(5))];
    operations.extend((0..10_000).map(|index| {
        let mut body = create_payment_body(bank.store.get_state(), index);
        if index % 15 == 0 {
            body.outputs[1].tag = copied_tag;
        }
        Operation::Payment(body)
    }));
    operations.chunks(450).for_each(|chunk| drop(bank.commit_block(1_000, chunk.to_vec())));
    let outputs: Vec<_> = (0..).zip(operations.iter().flat_map(list_outputs)).collect();

    for (prefix_bits, positions) in
        [(0, 0..700), (3, 5..20_002), (10, 0..20_002), (10, 300..9_000), (32, 1..20_001), (8, 7..7), (16, 0..20_002)]
    {
        // Positions 0 and 1 are the registration and the deposit, and position 3 has a copy of their tag.
        let create_query = |(position, output): &(u64, OutputNote)| {
            let get_key = if *position < 2 { BucketKey::for_account } else { BucketKey::for_payment };
            GetBucket::for_key(get_key(&output.tag), prefix_bits, positions.clone())
        };
        for query in [0, 3, 400].map(|position| create_query(&outputs[position])) {
            let mut expected = outputs[positions.start as usize..positions.end as usize].to_vec();
            expected.retain(|output| create_query(output) == query);
            assert_eq!(read_all_pages(&bank, query), expected);
        }
    }
    assert!(outputs[2..].iter().any(|(_, output)| output.tag.0[0] == 0));
    let public_notes = GetBucket { prefix: 0, prefix_bits: BucketKey::PUBLIC_PREFIX_BITS, positions: 0..20_002 };
    assert_eq!(read_all_pages(&bank, public_notes), outputs[..2]);
    assert_tiles_match_anchor(&bank, &[0, 255, 256, 20_001]);
}

#[test]
fn returns_few_public_notes_in_one_page() {
    let mut bank = TestBank::with_escrow_key();
    bank.commit_block(1, vec![bank.create_registration(0)]);
    for first_index in (0..33_000).step_by(1_500) {
        bank.commit_block(1, bank.create_payments(first_index..first_index + 1_500));
    }
    bank.commit_block(1, vec![bank.create_deposit(0, Amount(5))]);
    let bucket =
        bank.run_query(GetBucket { prefix: 0, prefix_bits: BucketKey::PUBLIC_PREFIX_BITS, positions: 0..66_002 });
    let positions: Vec<_> = bucket.entries.iter().map(|entry| entry.position).collect();
    assert_eq!((positions, bucket.next_position), (vec![0, 66_001], None));
}

#[test]
fn proves_pages_of_entries_under_one_checkpoint() {
    let mut bank = TestBank::with_escrow_key();
    let executed = bank.commit_block(1, bank.create_payments(0..1_500));
    let certified = bank.run_query(GetStatus).certified_checkpoint;
    bank.commit_block(1, bank.create_payments(1_500..1_600));

    let sequences: Vec<_> = executed.entries.iter().rev().map(|entry| entry.sequence).collect();
    let proven = bank.run_query(GetEntries { sequences, certified_checkpoint: Some(certified.into()) });
    assert!(proven.entries.iter().map(|proven| &proven.entry).eq(executed.entries.iter().rev()));
    proven.entries.iter().for_each(|proven| proven.verify_inclusion(&executed.checkpoint).unwrap());
    let checkpoints = bank.run_query(ListCheckpoints { first_height: Height::ZERO, max_count: u32::MAX });
    assert_eq!(checkpoints.len(), 4);
    assert!(checkpoints.windows(2).all(|pair| pair[1].previous_hash == pair[0].compute_hash()));
}

#[test]
fn names_the_fault_of_each_bad_reference() {
    let mut bank = TestBank::with_escrow_key();
    let valid = bank.commit_block(1, bank.create_payments(0..2)).entries[0].to_reference();
    let references = [5, 6, 0, u64::MAX].map(|sequence| PaymentReference { sequence: Sequence(sequence), ..valid });
    let expected = [
        Ok(create_payment_body(bank.store.get_state(), 0).escrow.ephemeral_key),
        Err(ReferenceError::WrongChecksum),
        Err(ReferenceError::NotPayment),
        Err(ReferenceError::UnknownSequence),
    ];
    assert_eq!(bank.run_query(ResolveReferences(references.into())), expected);
}

#[test]
fn refuses_out_of_range_queries_without_failing_the_store() {
    let mut bank = TestBank::with_escrow_key();
    let reader = bank.store.get_reader();
    let invalid_queries: [Query; 8] = [
        GetTile(TileId { level: u8::MAX, index: 0, width: 1 }).into(),
        GetTile(TileId { level: 0, index: 0, width: 257 }).into(),
        GetBucket { prefix: 0, prefix_bits: u8::MAX, positions: 0..0 }.into(),
        GetBucket { prefix: 4, prefix_bits: 2, positions: 0..0 }.into(),
        GetBucket { prefix: 0, prefix_bits: 0, positions: std::ops::Range { start: u64::MAX, end: 0 } }.into(),
        FindAccounts(vec![derive_account(0); MAX_QUERY_ITEMS + 1]).into(),
        GetBlocks { first_height: Height::ZERO }.into(),
        GetSnapshotPart::BaseChunk { index: 0 }.into(),
    ];
    for query in invalid_queries {
        assert!(matches!(reader.answer(query), Err(QueryError::Invalid(_))));
    }
    assert_eq!(
        reader.run_query(GetTile(TileId { level: 0, index: u64::MAX, width: 256 })),
        Err(QueryError::NotCertified)
    );
    assert_eq!(bank.run_query(GetWalletOperation(Sequence(u64::MAX))), None);
    assert_eq!(bank.run_query(ListEntries { first_sequence: Sequence(u64::MAX), max_count: u32::MAX }), []);
    assert_eq!(bank.run_query(ListOrders { first_index: u64::MAX }), []);
    assert_eq!(bank.run_query(GetBlocks { first_height: Height(u64::MAX) }).blocks, []);
    bank.assert_accepted(&bank.create_payment(0));
}
