//! Key generation and resharing over the ledger.

use crate::network::*;
use septet_config::{SecretName, SecretStore};
use septet_crypto::KeyEpoch;
use septet_escrow::{CHUNK_SIZE, Dealing, DealingContext, DecryptionKey, KeyGeneration};
use septet_ledger::view::*;
use septet_ledger::*;
use septet_ledger::{Height, execution::Outcome};
use septet_messages::custodian::{ShareRefusal, ShareRequest};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

fn list_held_dealings(network: &Network, number: u8) -> Vec<Operation> {
    let is_from_bank =
        |operation: &&Operation| matches!(operation, Operation::Bank(action) if action.bank.get() == number);
    network.faults.held_operations.lock().iter().flatten().filter(is_from_bank).cloned().collect()
}

#[test]
fn agrees_on_key_after_restart() {
    run_test(async |network| {
        *network.faults.held_operations.lock() = Some(Vec::new());
        *network.faults.edit_answer.write() = Some(Box::new(|bank, query, answer| {
            if bank.get() >= 6 && matches!(query, Query::GetEntries(query) if query.sequences.len() == 5) {
                *answer = Err(QueryError::NotCertified);
            }
        }));
        // Banks 6 and 7 restart before dealing, with a dealing in flight, after it commits, during recovery, and after.
        network.restart_custodians((1..=7).chain(6..=7)).await;
        wait_until(|| (1..=7).all(|number| !list_held_dealings(network, number).is_empty())).await;
        network.restart_custodians(6..=7).await;
        wait_until(|| (6..=7).all(|number| list_held_dealings(network, number).len() >= 2)).await;
        for (number, indexes) in [(6, [0, 1]), (7, [1, 0])] {
            let dealings = indexes.map(|index| list_held_dealings(network, number).remove(index));
            let (_, outcomes) = network.ledger.execute_block(dealings.into());
            assert!(matches!(
                outcomes[..],
                [Outcome::Accepted { .. }, Outcome::Rejected(Rejection::UnexpectedDealing)]
            ));
        }
        network.restart_custodians(6..=7).await;
        *network.faults.held_operations.lock() = None;
        network.wait_for_epoch(0).await;

        let targets = network.ledger.commit_payments(2);
        let order_id = network.ledger.commit_order(&targets, get_bank_recipients());
        while network.request_shares(1, 6, build_request(order_id, &targets)).await.unwrap_err()
            != ShareRefusal::EpochUnavailable
        {}
        network.restart_custodians(6..=7).await;
        *network.faults.edit_answer.write() = None;
        network.wait_for_shares(1..=7, 0).await;
        network.restart_custodians(6..=7).await;
        network.stop_custodians(1..=2).await;
        assert_rows_match(&network.collect_order(order_id, &targets).await.unwrap().rows, &targets);
        assert!(network.ledger.get_state().keys.bad_dealers.is_empty());
    });
}

#[test]
fn names_two_bad_dealers_and_completes_without_them() {
    run_test(async |network| {
        let context = network.ledger.get_state().keys.open.as_ref().unwrap().generation.get_context().clone();
        let copied_dealing = Dealing::generate(&context, get_bank(1), None, &mut rand::rng()).unwrap().to_bytes();
        let dealings = [(2, copied_dealing), (5, vec![1, 2, 3])].map(|(number, dealing)| {
            network.ledger.sign_action(get_bank(number), BankAction::Deal { epoch: KeyEpoch(0), dealing })
        });
        network.ledger.execute_block(dealings.into());
        network.restart_custodians([1, 3, 4, 6, 7]).await;
        network.wait_for_epoch(0).await;
        let bad_dealers =
            Vec::from_iter(network.ledger.get_state().keys.bad_dealers.iter().map(|dealer| dealer.bank.get()));
        assert_eq!(bad_dealers, [2, 5]);

        // Banks that were offline throughout have shares too.
        network.stop_custodians([6, 7]).await;
        network.restart_custodians([2, 5]).await;
        let targets = network.ledger.commit_registrations();
        let order_id = network.ledger.commit_order(&targets, get_bank_recipients());
        assert_rows_match(&network.collect_order(order_id, &targets).await.unwrap().rows, &targets);
    });
}

#[test]
fn destroys_old_share_and_replaced_key_after_resharing() {
    run_test(async |network| {
        let (order_id, targets) = network.prepare_reveal(3).await;
        let (bank, secrets) = (get_bank(3), &network.ledger.banks[2].secrets);
        let list_generations =
            || Vec::from_iter(secrets.list_decryption_keys().into_iter().flatten().map(|file| file.generation));
        let seed = SecretStore::generate_owned_seed(SecretName::Decryption, Some(bank), &mut rand::rng());
        let file = secrets.add_decryption_key(&seed).unwrap();
        let unused_file = secrets.add_decryption_key(&SecretStore::generate_seed(&mut rand::rng())).unwrap();
        let encryption_key = file.key.get_encryption_key();
        let digest =
            Resolution::compute_owner_digest(&network.ledger.genesis.get_ledger_id(), u64::MAX, bank, &encryption_key);
        let owner_signature = secrets.read_signing_key(Role::Custodian).unwrap().sign(&digest);
        network.ledger.commit_resolution(ResolutionAction::ReplaceEncryptionKey {
            bank,
            encryption_key,
            owner_signature,
        });
        network.restart_custodians([3]).await;
        network.wait_for_shares([3], 0).await;
        assert_eq!(list_generations(), [0, file.generation, unused_file.generation]);

        network.stop_custodians([6, 7]).await;
        network.ledger.commit_resolution(ResolutionAction::Reshare);
        wait_until(|| list_generations() == [file.generation, unused_file.generation]).await;
        let request = build_request(order_id, &targets);
        assert_eq!(network.request_shares(1, 3, request.clone()).await, Err(ShareRefusal::EpochUnavailable));

        // Without its key, a restarted custodian has no share. It recovers as soon as the key is restored.
        file.destroy().unwrap();
        network.restart_custodians([3, 6, 7]).await;
        network.stop_custodians([4, 5]).await;
        network.wait_for_shares([6, 7], 1).await;
        assert!(network.request_shares(1, 3, ShareRequest { epoch: KeyEpoch(1), ..request }).await.is_err());
        SecretStore::write_seed_file(&file.path, &seed).unwrap();
        assert_rows_match(&network.collect_order(order_id, &targets).await.unwrap().rows, &targets);
    });
}

#[test]
fn completes_reveal_that_resharing_interrupts() {
    run_test(async |network| {
        let (order_id, targets) = network.prepare_reveal(CHUNK_SIZE + 1).await;
        let refusal_count = Arc::new(AtomicUsize::new(0));
        let counter = refusal_count.clone();
        *network.faults.edit_answer.write() = Some(Box::new(move |bank, query, answer| {
            if bank.get() >= 5 && *query == GetOrder(order_id).into() {
                counter.fetch_add(1, Ordering::Relaxed);
                *answer = Err(QueryError::NotCertified);
            }
        }));
        let reshare = async {
            wait_until(|| refusal_count.load(Ordering::Relaxed) > 12).await;
            network.ledger.commit_resolution(ResolutionAction::Reshare);
            network.wait_for_shares(1..=7, 1).await;
            *network.faults.edit_answer.write() = None;
        };
        let (collection, ()) = tokio::join!(network.collect_order(order_id, &targets), reshare);
        assert_rows_match(&collection.unwrap().rows, &targets);
        let bundle = crate::evidence::open_as_bank(network, order_id);
        assert_rows_match(&crate::evidence::verify_rows(network, &bundle).unwrap(), &targets);
    });
}

#[test]
fn refuses_resharing_that_only_validators_signed() {
    run_test(async |network| {
        network.prepare_reveal(1).await;
        *network.faults.held_operations.lock() = Some(Vec::new());
        let state = network.ledger.get_state();
        let current = state.keys.get_current().unwrap().clone();
        let context = DealingContext {
            epoch: KeyEpoch(1),
            encryption_keys: std::array::from_fn(|index| {
                DecryptionKey::from_seed(&[index as u8; 32]).get_encryption_key()
            }),
            previous_key_set: Some(current.key_set),
            ..current.context
        };
        let open = Some(OpenEpoch { generation: KeyGeneration::new(context).unwrap(), dealing_sequences: Vec::new() });
        let key_state = KeyState { open, ..(*state.keys).clone() };
        let month_keys = MonthKeys::clone(&state.extension.month_keys);
        let month_keys_hash = month_keys.compute_hash();
        let key_state_hash = execution::combine_key_hashes(key_state.compute_hash(), month_keys_hash);
        let parameters = PublicParameters { key_state_hash, ..(*state.parameters).clone() };
        let checkpoint =
            Checkpoint { height: Height(1 << 40), parameters_hash: parameters.compute_hash(), ..state.checkpoint };
        let status = LedgerStatus { certified_checkpoint: network.ledger.certify_checkpoint(checkpoint), parameters };
        let forged =
            CertifiedMonthKeys { month_keys, epochs: CertifiedKeyState { key_state, status, month_keys_hash } };
        forged.verify(network.ledger.get_committees()).unwrap();

        let attempt_count = Arc::new(AtomicUsize::new(0));
        let counter = attempt_count.clone();
        *network.faults.edit_answer.write() = Some(Box::new(move |bank, query, answer| match query {
            Query::GetStatus(_) => *answer = Ok(GetStatus::wrap_output(forged.epochs.status.clone())),
            Query::GetMonthKeys(_) => *answer = Ok(GetMonthKeys::wrap_output(forged.clone())),
            Query::ListResolutions(_) if bank.get() == 1 => drop(counter.fetch_add(1, Ordering::Relaxed)),
            _ => {}
        }));
        wait_until(|| attempt_count.load(Ordering::Relaxed) >= 3 || !list_held_dealings(network, 1).is_empty()).await;
        assert!(list_held_dealings(network, 1).is_empty());
    });
}

#[test]
fn reveals_and_reshares_after_more_resolutions_than_one_answer_holds() {
    run_test(async |network| {
        let (order_id, targets) = network.prepare_reveal(2).await;
        let key_schedule = KeySchedule { first_day: 0, key_count: 1, root: Default::default() };
        let create_relay = |index| RelayEntry {
            name: format!("relay-{index:02}"),
            url: format!("https://relay-{index}.example"),
            tls_certificate: Some("A".repeat(8_000)),
        };
        let directory = ServiceDirectory {
            version: 0,
            banks: (1..=7).map(|number| BankEntry { bank: get_bank(number), key_schedule }).collect(),
            relays: (0..15).map(create_relay).collect(),
            hosts: Vec::new(),
        };
        for version in 1..=(2 * RESULT_SIZE_TARGET / (15 * 8_000) + 2) as u32 {
            let directory = ServiceDirectory { version, ..directory.clone() };
            network.ledger.commit_resolution(ResolutionAction::SetDirectory(directory));
        }
        assert!(network.request_shares(1, 1, build_request(order_id, &targets)).await.is_ok());
        network.ledger.commit_resolution(ResolutionAction::Reshare);
        network.wait_for_epoch(1).await;
        assert_rows_match(&network.collect_order(order_id, &targets).await.unwrap().rows, &targets);
    });
}
