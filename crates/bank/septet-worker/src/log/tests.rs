//! Recovery and pruning of the batch log.

use commonware_runtime::{
    Runner as _, Storage as _, Supervisor as _, WriteOptions,
    deterministic::{Context, Runner},
};
use septet_crypto::{BankId, KeyEpoch, LedgerId, SigningKey};
use septet_ledger::{
    BankAction, Operation, SignedAction,
    batch::{BATCH_LIFETIME_MS, BatchBuilder, BatchKind},
};

use super::*;

fn create_batch(created_at_ms: u64, size: usize) -> Arc<Batch> {
    let (ledger_id, bank, key) = (LedgerId(Digest::default()), BankId::ALL[0], SigningKey::from_seed(&[1; 32]));
    let action = BankAction::Deal { epoch: KeyEpoch(0), dealing: vec![7; size] };
    let mut builder = BatchBuilder::new(BatchKind::Control);
    builder.add_operation(&Operation::Bank(SignedAction::sign(&ledger_id, bank, action, &key)), None);
    Arc::new(builder.seal(&ledger_id, bank, created_at_ms, &key))
}

/// Opens the log, syncs each batch in its own frame, and closes the log.
async fn write_batches(context: &Context, batches: &[Arc<Batch>]) {
    let log = BatchLog::open(context.child("log")).await.unwrap();
    let appends = async {
        for batch in batches {
            log.append_batch(batch.header.compute_digest(), batch.clone()).await.unwrap();
        }
    };
    tokio::select! {
        biased;
        () = appends => {}
        Err(error) = log.maintain_segments() => panic!("{error}"),
    }
}

/// Opens the log and returns whether it has each batch.
async fn find_batches(context: &Context, batches: &[Arc<Batch>]) -> Result<Vec<bool>> {
    let log = BatchLog::open(context.child("log")).await?;
    let mut results = Vec::new();
    for batch in batches {
        results.push(log.read_bodies(&batch.header.compute_digest()).await.as_ref() == Some(&batch.bodies));
    }
    Ok(results)
}

#[test]
fn keeps_synced_batches_after_power_loss() {
    let batches: Vec<_> = (0..12).map(|time_ms| create_batch(time_ms, 3 << 20)).collect();
    let ((), disk) = Runner::default().start_and_recover(async |context| write_batches(&context, &batches).await);
    Runner::from(disk).start(async |context| {
        assert_eq!(context.scan(LAYOUT.partition).await.unwrap().len(), 2);
        assert_eq!(find_batches(&context, &batches).await.unwrap(), [true; 12]);
    });
}

#[test]
fn discards_only_an_incomplete_last_frame() {
    Runner::default().start(async |context| {
        let batches = [0, 1, 2].map(|time_ms| create_batch(time_ms, 100));
        write_batches(&context, &batches[..2]).await;
        let (blob, size) = context.open(LAYOUT.partition, &[0; 8]).await.unwrap();
        blob.resize(size - 1).await.unwrap();
        blob.sync().await.unwrap();
        drop(blob);
        write_batches(&context, &batches[2..]).await;
        assert_eq!(find_batches(&context, &batches).await.unwrap(), [true, false, true]);
    });
}

#[test]
fn names_a_corrupt_segment() {
    // Every byte of the first header, and one of its payload.
    for offset in (0..13).chain([150]) {
        Runner::default().start(async |context| {
            let batches = [0, 1].map(|time_ms| create_batch(time_ms, 100));
            write_batches(&context, &batches).await;
            let (blob, _) = context.open(LAYOUT.partition, &[0; 8]).await.unwrap();
            let byte = blob.read_at(offset, 1, ReadOptions::default()).await.unwrap().coalesce().as_ref()[0];
            blob.write_at(offset, vec![!byte], WriteOptions::SYNC).await.unwrap();
            drop(blob);
            let message = format!("{:#}", find_batches(&context, &batches).await.unwrap_err());
            assert!(message.starts_with("cannot read batches/0000000000000000"), "{message}");
            assert!(message.ends_with("the frame at offset 0 is corrupt"), "{message}");
        });
    }
}

#[test]
fn keeps_the_batches_after_a_zeroed_sector() {
    for (offset, expected) in
        [(0, [false, false, true, true, true, true]), (4_096, [true, false, false, true, true, true])]
    {
        Runner::default().start(async |context| {
            let batches = [0, 1, 2, 3, 4, 5].map(|time_ms| create_batch(time_ms, 3_000));
            write_batches(&context, &batches[..5]).await;
            let (blob, _) = context.open(LAYOUT.partition, &[0; 8]).await.unwrap();
            blob.write_at(offset, vec![0; 4_096], WriteOptions::SYNC).await.unwrap();
            drop(blob);
            write_batches(&context, &batches[5..]).await;
            assert_eq!(find_batches(&context, &batches).await.unwrap(), expected);
        });
    }
}

#[test]
fn salvages_no_batch_with_false_bodies_or_a_future_time() {
    let false_batch = Batch { bodies: vec![0; 100], ..Batch::clone(&create_batch(0, 100)) };
    for (batch, expected_count) in [(create_batch(10, 100), 1), (create_batch(11, 100), 0), (false_batch.into(), 0)] {
        let content = [vec![0; 50], frame::encode_frame(&[&batch], 50).0].concat();
        assert_eq!(frame::salvage_records(&content, 0, 10).len(), expected_count);
    }
}

#[test]
fn prunes_only_expired_segments() {
    let mut index = Index { segments: BTreeMap::new(), locations: BTreeMap::new(), certified_time_ms: 0 };
    for segment_index in 0..4 {
        let record = Record {
            header: create_batch(0, segment_index as usize).header,
            range: 0..RETENTION_BYTES / 3,
            frame_offset: 0,
        };
        index.add_records(segment_index, &Arc::new(()), vec![record]);
    }
    let mut prune_segments = |time_ms| {
        index.certified_time_ms = time_ms;
        (std::iter::from_fn(|| index.remove_expired_segment()).collect::<Vec<_>>(), index.locations.len())
    };
    assert_eq!(prune_segments(BATCH_LIFETIME_MS), (vec![], 4));
    assert_eq!(prune_segments(BATCH_LIFETIME_MS + 1), (vec![0], 3));
    assert_eq!(prune_segments(BATCH_LIFETIME_MS + RETENTION_MS + 1), (vec![1, 2], 1));
}
