//! State transfer from banks that may lie.

use crate::{
    consortium::*,
    recovery::{create_history, read_all_tables},
    test_bank::*,
};
use septet_ledger::{Height, Operation, view::BlockChunk};
use septet_store::ImportError;

#[test]
fn refuses_every_altered_chunk_and_then_imports_the_true_one() {
    let (_, peer) = create_history();
    let mut bank = TestBank::at_genesis();
    let chunk = peer.run_query(bank.store.get_transfer_query());
    let alterations: [fn(&mut BlockChunk); 10] = [
        |chunk| chunk.blocks.clear(),
        |chunk| drop(chunk.blocks.pop()),
        |chunk| drop(chunk.blocks.remove(0)),
        |chunk| chunk.blocks[3].time_ms += 1,
        |chunk| chunk.blocks[3].consensus_data.push(0),
        |chunk| chunk.blocks[3].operations.swap(0, 1),
        // The last operation of this block is a queued freeze, which has no entry in it.
        |chunk| drop(chunk.blocks[2].operations.pop()),
        |chunk| {
            let Operation::Bank(dealing) = &mut chunk.blocks[0].operations[0] else { unreachable!() };
            dealing.signature.0[0] ^= 1;
        },
        |chunk| chunk.path[0].0[0] ^= 1,
        |chunk| chunk.certified_checkpoint.signatures.0.retain(|&signer, _| signer != BANK_1),
    ];
    let write_count = bank.disk.get_write_count();
    for alter_chunk in alterations {
        let mut altered = chunk.clone();
        alter_chunk(&mut altered);
        assert!(matches!(bank.store.import_chunk(altered), Err(ImportError::InvalidChunk(_))));
    }
    assert_eq!(bank.disk.get_write_count(), write_count);

    assert!(bank.store.import_chunk(chunk.clone()).unwrap().is_complete);
    assert!(read_all_tables(&bank) == read_all_tables(&peer));
    assert_eq!(bank.store.get_consensus_data(), peer.store.get_consensus_data());
    assert!(matches!(bank.store.import_chunk(chunk), Err(ImportError::InvalidChunk(_))));
}

#[test]
fn resumes_transfer_after_power_loss_while_the_ledger_grows() {
    let mut peer = TestBank::with_escrow_key();
    let (outdated_peer, mut bank) = (peer.restart_copy(), peer.restart_copy());
    // Only the last block is certified, so no chunk ends at a certified checkpoint.
    for index in 0..15 {
        let block = peer.create_block(300, peer.create_payments(1_000 * index..1_000 * (index + 1)));
        peer.store.execute_blocks(vec![block]).unwrap();
    }
    let mut heights = Vec::new();
    while bank.store.get_checkpoint() != peer.store.get_checkpoint() {
        peer.commit_block(300, Vec::new());
        bank = TestBank::open(bank.disk.copy_after_power_loss(), &bank.genesis).unwrap();
        heights.push(bank.store.import_chunk(peer.run_query(bank.store.get_transfer_query())).unwrap().height);
    }
    assert_eq!(heights, [7, 13, 19].map(Height));

    let progress = bank.store.import_chunk(outdated_peer.run_query(bank.store.get_transfer_query())).unwrap();
    assert_eq!((progress.height, progress.target_height), (Height(19), Height(1)));
    assert_eq!(bank.store.get_reader().get_certified(), Some(certify_checkpoint(peer.store.get_checkpoint())));
}
