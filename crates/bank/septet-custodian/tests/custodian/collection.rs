//! Collection with cheating, silent and restarting banks.

use crate::evidence::{open_as_bank, verify_rows};
use crate::mock_ledger::KnownTarget;
use crate::network::*;
use parking_lot::Mutex;
use septet_crypto::{EscrowPoint, OrderId, decode, encode, get_escrow_generator};
use septet_escrow::{CHUNK_SIZE, DecryptionShare, ResultSecretKey, ShareChunk};
use septet_evidence::{Collector, Event, Recipient, open_bundle, verify_bundle};
use septet_ledger::view::QueryResult;
use septet_ledger::{BankAction, Recipients, ResolutionAction};
use std::sync::Arc;

/// Adds `G` to `share`, or subtracts it.
pub fn shift_share(share: &mut DecryptionShare, is_subtraction: bool) {
    let point = decode::<EscrowPoint>(share).unwrap().to_affine().to_extended();
    let offset = if is_subtraction { -get_escrow_generator() } else { get_escrow_generator() };
    share.copy_from_slice(&encode(&EscrowPoint::try_from(jubjub::AffinePoint::from(point + offset)).unwrap()));
}

fn corrupt_all_shares(chunk: &mut ShareChunk) {
    chunk.shares.rotate_left(1);
}

async fn assert_cheaters_are_named(network: &Network, order_id: OrderId, targets: &[KnownTarget], expected: [u8; 2]) {
    network.wait_for_shares(1..=7, 0).await;
    let Collection { rows, evidence, summary } = network.collect_order(order_id, targets).await.unwrap();
    assert_rows_match(&rows, targets);
    assert_eq!(summary.list_cheating_banks(), expected.map(get_bank));
    let sign_blame = |evidence| network.ledger.sign_action(get_bank(1), BankAction::Blame(Box::new(evidence)));
    network.ledger.commit_operations(&evidence.into_iter().map(sign_blame).collect::<Vec<_>>());
    let blames = network.ledger.get_state().blames;
    let mut blamed_banks =
        Vec::from_iter(blames.iter().filter(|blame| blame.order_id == order_id).map(|blame| blame.bank.get()));
    blamed_banks.sort();
    assert_eq!(blamed_banks, expected);
}

#[test]
fn identifies_sender_of_invalid_share() {
    run_test(async |network| {
        let (order_id, mut targets) = network.prepare_reveal(50_000).await;
        let recorded_chunks = Arc::new(Mutex::new(Vec::new()));
        let recorder = recorded_chunks.clone();
        network.restart_custodian_with(4, move |chunk| recorder.lock().push(chunk.clone())).await;
        let corrupt_one_share = |chunk: &mut ShareChunk| {
            if chunk.header.chunk_index == 48 {
                shift_share(&mut chunk.shares[847], false);
            }
        };
        network.restart_custodian_with(2, corrupt_one_share).await;
        network.restart_custodian_with(7, corrupt_all_shares).await;
        assert_cheaters_are_named(network, order_id, &targets, [2, 7]).await;

        let add_cancelling_errors = |chunk: &mut ShareChunk| {
            shift_share(&mut chunk.shares[0], false);
            shift_share(&mut chunk.shares[1], true);
        };
        let replay_first_order = move |chunk: &mut ShareChunk| {
            let (header, recorded) = (chunk.header, recorded_chunks.lock());
            *chunk =
                recorded.iter().rfind(|recorded| recorded.header.chunk_index == header.chunk_index).unwrap().clone();
            chunk.header = header;
        };
        network.restart_custodians([2, 7]).await;
        network.restart_custodian_with(1, add_cancelling_errors).await;
        network.restart_custodian_with(4, replay_first_order).await;
        targets.reverse();
        assert_cheaters_are_named(
            network,
            network.ledger.commit_order(&targets, get_bank_recipients()),
            &targets,
            [1, 4],
        )
        .await;
    });
}

#[test]
fn reports_silence_and_unattributable_responses_as_missing() {
    run_test(async |network| {
        let (order_id, targets) = network.prepare_reveal(CHUNK_SIZE + 1).await;
        network.stop_custodians([3]).await;
        network.restart_custodian_with(5, |chunk| chunk.header.chunk_index += 1).await;
        network.wait_for_shares([5], 0).await;
        let Collection { rows, evidence, summary } = network.collect_order(order_id, &targets).await.unwrap();
        assert_rows_match(&rows, &targets);
        assert_eq!(summary.banks.map(|bank| bank.missing_chunk_count), [0, 0, 2, 0, 2, 0, 0]);
        assert_eq!(summary.banks.map(|bank| bank.valid_chunk_count), [2, 2, 0, 2, 0, 2, 2]);
        assert!(evidence.is_empty());
    });
}

#[test]
fn names_cheater_that_answers_after_last_row() {
    run_test(async |network| {
        let (order_id, targets) = network.prepare_reveal(3).await;
        let rows_received = Arc::new(std::sync::OnceLock::new());
        let gate = rows_received.clone();
        let corrupt_late = move |chunk: &mut ShareChunk| {
            if chunk.header.order_id == order_id {
                gate.wait();
                corrupt_all_shares(chunk);
            }
        };
        network.restart_custodian_with(6, corrupt_late).await;
        network.wait_for_shares([6], 0).await;
        let record_rows = |event| {
            if let Event::Rows { rows, .. } = event {
                rows_received.set(rows).unwrap();
            }
        };
        let (collector, path) = (network.create_collector(2), network.get_sealed_path(order_id));
        let summary =
            collector.collect(&network.context, order_id, &list_labels(&targets), &path, record_rows).await.unwrap();
        assert_rows_match(rows_received.get().unwrap(), &targets);
        assert_eq!(summary.list_cheating_banks(), [get_bank(6)]);
    });
}

#[test]
fn resumes_from_file_after_crash_with_torn_write() {
    run_test(async |network| {
        let (order_id, targets) = network.prepare_reveal(2 * CHUNK_SIZE + 1).await;
        network.stop_custodians(5..=7).await;
        let valid_count = Mutex::new(0);
        let record_progress = |event| match event {
            Event::Progress(summary) => {
                *valid_count.lock() = summary.banks.iter().map(|bank| bank.valid_chunk_count).sum()
            }
            event => panic!("four banks produced {event:?}"),
        };
        let (collector, labels, path) =
            (network.create_collector(1), list_labels(&targets), network.get_sealed_path(order_id));
        tokio::select! {
            result = collector.collect(&network.context, order_id, &labels, &path, record_progress) => panic!("{result:?}"),
            () = wait_until(|| *valid_count.lock() == 12) => {}
        }
        let file = std::fs::File::options().write(true).open(&path).unwrap();
        file.lock().unwrap();
        file.set_len(file.metadata().unwrap().len() - 1).unwrap();
        drop(file);

        // At no time do five custodians run, so the result needs the stored responses.
        network.stop_custodians(1..=4).await;
        network.restart_custodians(5..=6).await;
        let collection = network.collect_order(order_id, &targets).await.unwrap();
        assert_rows_match(&collection.rows, &targets);
        assert_rows_match(&verify_rows(network, &open_as_bank(network, order_id)).unwrap(), &targets);
    });
}

#[test]
fn names_cause_of_failed_collection() {
    run_test(async |network| {
        let (order_id, targets) = network.prepare_reveal(3).await;
        let other_order_id = network.ledger.commit_order(&targets, get_bank_recipients());
        for number in 5..=7 {
            network.restart_custodian_with(number, corrupt_all_shares).await;
        }
        let (labels, path) = (list_labels(&targets), network.get_sealed_path(order_id));
        for (number, order_id, labels, expected) in [
            (4, order_id, &labels[..], "is not a recipient"),
            (1, order_id, &labels[1..], "the target list has 2 rows, expected 3"),
            (1, order_id, &[labels[0]; 3], "not the targets that the order commits to"),
            (1, other_order_id, &labels, "is the bundle of order"),
            (1, order_id, &labels, "more than two banks signed bad shares"),
        ] {
            let result =
                network.create_collector(number).collect(&network.context, order_id, labels, &path, drop).await;
            let message = format!("{:#}", result.unwrap_err());
            assert!(message.contains(expected), "{message}");
        }
    });
}

#[test]
fn relays_result_that_only_court_can_open() {
    run_test(async |network| {
        let (_, targets) = network.prepare_reveal(CHUNK_SIZE + 2).await;
        network.restart_custodian_with(2, corrupt_all_shares).await;
        network.wait_for_shares([2], 0).await;
        network.stop_custodians([6, 7]).await;
        let court_key = ResultSecretKey::from_seed(&[1; 32]);
        let order_id = network
            .ledger
            .commit_order(&targets, Recipients { banks: [].into(), court_key: Some(court_key.get_public_key()) });
        let (committees, labels, path) =
            (network.ledger.get_committees(), list_labels(&targets), network.get_sealed_path(order_id));
        let relay_shares = async || {
            let collector = Collector { recipient: Recipient::Court, ..network.create_collector(4) };
            let assert_only_progress = |event| assert!(matches!(event, Event::Progress(_)));
            let summary =
                collector.collect(&network.context, order_id, &labels, &path, assert_only_progress).await.unwrap();
            summary.banks.map(|bank| bank.sealed_chunk_count)
        };
        assert_eq!(relay_shares().await, [2, 2, 2, 2, 2, 0, 0]);
        let message = format!("{:#}", open_bundle(committees, &court_key, &path, &mut Vec::new()).unwrap_err());
        assert!(message.contains("valid shares of 4 banks"), "{message}");
        assert!(message.contains("banks [2] signed bad shares, and banks [6, 7] did not answer"), "{message}");
        assert_eq!(septet_evidence::check_sealed_bundle(&path).unwrap(), [6, 7].map(get_bank));

        // The relay cannot tell that its five responses do not suffice, so it asks all banks again in the new epoch.
        network.restart_custodians([6]).await;
        network.ledger.commit_resolution(ResolutionAction::Reshare);
        network.wait_for_shares(1..=6, 1).await;
        assert_eq!(relay_shares().await, [2, 2, 2, 2, 2, 2, 0]);
        let relay_key = network.ledger.banks[3].secrets.read_result_key().unwrap();
        assert!(open_bundle(committees, &relay_key, &path, &mut Vec::new()).is_err());
        let mut bundle = Vec::new();
        assert_eq!(
            open_bundle(committees, &court_key, &path, &mut bundle).unwrap().list_cheating_banks(),
            [get_bank(2)]
        );
        assert_rows_match(&verify_rows(network, &bundle).unwrap(), &targets);
        let report = verify_bundle(committees, &mut bundle.as_slice(), drop).unwrap();
        assert_eq!(Vec::from_iter(report.bad_share_evidence.into_keys()), [get_bank(2)]);
    });
}

#[test]
fn relays_responses_of_a_slow_bank_that_keeps_answering() {
    run_test(async |network| {
        let (_, targets) = network.prepare_reveal(CHUNK_SIZE + 2).await;
        let completion = std::sync::Arc::new(std::sync::OnceLock::new());
        let custodian_completion = completion.clone();
        // The second response comes after the 5 s for which a bank's own collection would wait.
        let delay_response = move |chunk: &mut ShareChunk| {
            custodian_completion.wait();
            std::thread::sleep(std::time::Duration::from_millis(500 + 5_000 * u64::from(chunk.header.chunk_index)));
        };
        network.restart_custodian_with(7, delay_response).await;
        let court_key = Some(ResultSecretKey::from_seed(&[1; 32]).get_public_key());
        let order_id = network.ledger.commit_order(&targets, Recipients { banks: [].into(), court_key });
        let signal_completion = |event| {
            if matches!(event, Event::Progress(summary) if summary.completed_target_count == summary.target_count) {
                _ = completion.set(());
            }
        };
        let collector = Collector { recipient: Recipient::Court, ..network.create_collector(4) };
        let (labels, path) = (list_labels(&targets), network.get_sealed_path(order_id));
        let summary = collector.collect(&network.context, order_id, &labels, &path, signal_completion).await.unwrap();
        assert_eq!(summary.banks.map(|bank| bank.sealed_chunk_count), [2; 7]);
    });
}

#[test]
fn relays_the_response_of_a_bank_that_fails_many_attempts() {
    run_test(async |network| {
        let (_, targets) = network.prepare_reveal(2).await;
        let court_key = Some(ResultSecretKey::from_seed(&[1; 32]).get_public_key());
        let order_id = network.ledger.commit_order(&targets, Recipients { banks: [].into(), court_key });
        // The custodian of bank 7 refuses while its validator does not return the order.
        let failure_count = Mutex::new(0);
        *network.faults.edit_answer.write() = Some(Box::new(move |bank, _, answer| {
            let mut failure_count = failure_count.lock();
            if bank == get_bank(7)
                && *failure_count < 6
                && let Ok(QueryResult::GetOrder(order)) = answer
            {
                **order = None;
                *failure_count += 1;
            }
        }));
        let collector = Collector { recipient: Recipient::Court, ..network.create_collector(4) };
        let (labels, path) = (list_labels(&targets), network.get_sealed_path(order_id));
        let summary = collector.collect(&network.context, order_id, &labels, &path, drop).await.unwrap();
        assert_eq!(summary.banks.map(|bank| bank.sealed_chunk_count), [1; 7]);
    });
}
