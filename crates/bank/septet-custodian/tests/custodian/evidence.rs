//! Offline verification of evidence bundles.

use crate::collection::shift_share;
use crate::network::*;
use borsh::BorshDeserialize;
use rayon::prelude::*;
use septet_crypto::{OrderId, decode, encode};
use septet_escrow::CHUNK_SIZE;
use septet_evidence::{ChunkEvidence, Row, open_bundle, verify_bundle};

const SIGNATURE_LINE: &[u8] = b"septet-evidence-v1\n";

pub fn open_as_bank(network: &Network, order_id: OrderId) -> Vec<u8> {
    let (mut bundle, key) = (Vec::new(), network.ledger.banks[0].secrets.read_result_key().unwrap());
    open_bundle(network.ledger.get_committees(), &key, &network.get_sealed_path(order_id), &mut bundle).unwrap();
    bundle
}

pub fn verify_rows(network: &Network, mut bundle: &[u8]) -> Result<Vec<Row>, String> {
    let mut rows = Vec::new();
    verify_bundle(network.ledger.get_committees(), &mut bundle, |chunk| rows.extend(chunk))
        .map_err(|error| format!("{error:#}"))?;
    Ok(rows)
}

fn edit_chunks(bundle: &[u8], edit: impl FnOnce(&mut Vec<ChunkEvidence>)) -> Vec<u8> {
    let mut remainder = bundle.strip_prefix(SIGNATURE_LINE).unwrap();
    let mut frames = Vec::from_iter(std::iter::from_fn(|| Vec::<u8>::deserialize(&mut remainder).ok()));
    let mut chunks = frames.drain(1..).map(|frame| decode(&frame).unwrap()).collect();
    edit(&mut chunks);
    frames.extend(chunks.iter().map(encode));
    SIGNATURE_LINE.iter().copied().chain(frames.iter().flat_map(encode)).collect()
}

#[test]
fn rejects_bundle_with_changed_added_or_dropped_row() {
    run_test(async |network| {
        let (order_id, targets) = network.prepare_reveal(2 * CHUNK_SIZE + 3).await;
        network.collect_order(order_id, &targets).await.unwrap();
        let bundle = open_as_bank(network, order_id);
        assert_rows_match(&verify_rows(network, &edit_chunks(&bundle, |_| {})).unwrap(), &targets);

        type Edit = fn(&mut Vec<ChunkEvidence>);
        let edits: [(Edit, &str); 12] = [
            (
                |chunks| {
                    if let Row::Payment { amount, .. } = &mut chunks[1].rows[5] {
                        amount.0 ^= 1
                    }
                },
                "row 1030 is not",
            ),
            (|chunks| chunks[0].rows.swap(0, 1), "row 1 is not"),
            (|chunks| chunks[2].rows.truncate(2), "it has 2 rows, expected 3"),
            (|chunks| chunks[2].rows.extend_from_within(..1), "it has 4 rows, expected 3"),
            (|chunks| chunks[2].entries.entries.truncate(2), "2 ledger entries, expected 3"),
            (|chunks| chunks[2].entries.entries.swap(0, 1), "not the targets that the order commits to"),
            (|chunks| chunks.truncate(2), "truncated or damaged at chunk 2"),
            (|chunks| chunks.extend_from_within(2..), "data after its last chunk"),
            (|chunks| chunks.swap(0, 1), "not the targets that the order commits to"),
            (|chunks| chunks[2].valid_shares[4] = chunks[2].valid_shares[0].clone(), "not of five banks"),
            (|chunks| shift_share(&mut chunks[2].valid_shares[0].chunk.shares[0], false), "signature"),
            (|chunks| chunks[2].bad_shares = chunks[2].valid_shares[..1].to_vec(), "without proof"),
        ];
        edits.into_par_iter().for_each(|(edit, expected)| {
            let message = verify_rows(network, &edit_chunks(&bundle, edit)).err().unwrap();
            assert!(message.contains(expected), "{message}");
        });
        let sealed_bundle = std::fs::read(network.get_sealed_path(order_id)).unwrap();
        assert!(verify_rows(network, &sealed_bundle).unwrap_err().contains("is a sealed bundle"));
        assert!(verify_rows(network, b"").unwrap_err().contains("not a Septet bundle"));
    });
}

#[test]
fn rejects_change_to_any_field_of_bundle() {
    run_test(async |network| {
        let (order_id, targets) = network.prepare_reveal(1).await;
        network.restart_custodian_with(3, |chunk| shift_share(&mut chunk.shares[0], false)).await;
        network.wait_for_shares([3], 0).await;
        network.collect_order(order_id, &targets).await.unwrap();
        let bundle = open_as_bank(network, order_id);
        assert_rows_match(&verify_rows(network, &bundle).unwrap(), &targets);
        (0..bundle.len()).into_par_iter().step_by(4).for_each(|byte_index| {
            let mut changed = bundle.clone();
            changed[byte_index] ^= 1;
            assert!(verify_rows(network, &changed).is_err(), "byte {byte_index} is not checked");
        });
    });
}
