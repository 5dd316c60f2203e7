//! No share leaves a custodian without a committed order that five banks approved.

use crate::network::*;
use septet_config::{SecretName, SecretStore};
use septet_crypto::{Amount, KeyEpoch, SigningKey};
use septet_escrow::ResultSecretKey;
use septet_ledger::view::*;
use septet_ledger::*;
use septet_messages::custodian::{ShareRecipient, ShareRefusal, ShareRequest};

/// Makes every validator answer any order query with `order`, under a checkpoint that `signer_count` banks signed.
fn forge_commit(network: &Network, order: ApprovedOrder, signer_count: u8) {
    let operation = Operation::Order(order.clone());
    let entry = LedgerEntry { sequence: Sequence(0), time_ms: 1, operation_hash: operation.compute_hash() };
    let checkpoint =
        Checkpoint { entry_count: 1, ledger_root: entry.compute_hash(), ..network.ledger.get_state().checkpoint };
    let mut certified_checkpoint = network.ledger.certify_checkpoint(checkpoint);
    certified_checkpoint.signatures.0.retain(|bank, _| bank.get() <= signer_count);
    let certificate = CommitCertificate { entry, path: Vec::new(), certified_checkpoint: certified_checkpoint.clone() };
    let order_answer = GetOrder::wrap_output(Some(CommittedOrder { order, certificate }));
    let entries = vec![ProvenEntry { entry, operation, path: Vec::new() }];
    let entries_answer = GetEntries::wrap_output(ProvenEntries { certified_checkpoint, entries });
    *network.faults.edit_answer.write() = Some(Box::new(move |_, query, answer| match query {
        Query::GetOrder(_) => *answer = Ok(order_answer.clone()),
        Query::GetEntries(query) if query.sequences == [Sequence(0)] => *answer = Ok(entries_answer.clone()),
        _ => {}
    }));
}

#[test]
fn refuses_order_without_five_approvals_and_five_certifying_banks() {
    run_test(async |network| {
        let (_, targets) = network.prepare_reveal(3).await;
        let [order, other_order] = [(); 2].map(|()| network.ledger.build_order(&targets, get_bank_recipients()));
        let request = build_request(order.compute_id(), &targets);
        network.ledger.execute_block(vec![Operation::Order(network.ledger.approve_content(order.clone(), 4))]);
        for custodian in 1..=7 {
            assert_eq!(
                network.request_shares(1, custodian, request.clone()).await,
                Err(ShareRefusal::OrderNotCommitted)
            );
        }
        for (order, approval_count, signer_count) in [(&order, 4, 5), (&order, 5, 4), (&other_order, 5, 5)] {
            forge_commit(network, network.ledger.approve_content(order.clone(), approval_count), signer_count);
            assert_eq!(network.request_shares(1, 4, request.clone()).await, Err(ShareRefusal::OrderNotCommitted));
        }
        forge_commit(network, network.ledger.approve_content(order, 5), 5);
        assert!(network.request_shares(1, 4, request).await.is_ok());
    });
}

#[test]
fn refuses_payment_outside_order() {
    run_test(async |network| {
        let (_, targets) = network.prepare_reveal(3).await;
        let order_id = network.ledger.commit_order(&targets[..2], get_bank_recipients());
        let mut substituted = targets[..2].to_vec();
        substituted[1].0.ephemeral_key = targets[2].0.ephemeral_key;
        let requests =
            [&targets[..], &targets[..1], &targets[1..], &substituted].map(|targets| build_request(order_id, targets));
        let valid_request = build_request(order_id, &targets[..2]);
        for request in requests.into_iter().chain([ShareRequest { chunk_index: 1, ..valid_request.clone() }]) {
            assert_eq!(network.request_shares(1, 4, request).await, Err(ShareRefusal::TargetsNotInOrder));
        }
        assert!(network.request_shares(1, 4, valid_request).await.is_ok());
    });
}

#[test]
fn seals_shares_only_to_recipients() {
    run_test(async |network| {
        let (bank_order_id, targets) = network.prepare_reveal(3).await;
        let court_key = ResultSecretKey::from_seed(&[1; 32]);
        let recipients = Recipients { banks: [].into(), court_key: Some(court_key.get_public_key()) };
        let court_order_id = network.ledger.commit_order(&targets, recipients);
        let bank_keys = network.ledger.banks.iter().map(|bank| bank.secrets.read_result_key().unwrap());
        let keys: Vec<_> = [court_key].into_iter().chain(bank_keys).collect();
        for (order_id, caller, recipient, expected_key_indexes) in [
            (bank_order_id, 2, ShareRecipient::CallingBank, Ok(vec![2])),
            (bank_order_id, 4, ShareRecipient::CallingBank, Err(ShareRefusal::NotRecipient)),
            (bank_order_id, 2, ShareRecipient::Court, Err(ShareRefusal::NotRecipient)),
            (court_order_id, 2, ShareRecipient::CallingBank, Err(ShareRefusal::NotRecipient)),
            (court_order_id, 7, ShareRecipient::Court, Ok(vec![0])),
        ] {
            let response = network
                .request_shares(caller, 4, ShareRequest { recipient, ..build_request(order_id, &targets) })
                .await;
            let key_indexes = response
                .map(|sealed| (0..keys.len()).filter(|&index| keys[index].open_chunk(&sealed).is_ok()).collect());
            assert_eq!(key_indexes, expected_key_indexes);
        }
        let future_request = ShareRequest { epoch: KeyEpoch(1), ..build_request(bank_order_id, &targets) };
        assert_eq!(network.request_shares(1, 4, future_request).await, Err(ShareRefusal::EpochUnavailable));
    });
}

#[test]
fn serves_orders_from_before_and_after_approval_key_replacement() {
    run_test(async |network| {
        let (earlier_order_id, targets) = network.prepare_reveal(3).await;
        // The replacement is not on the first page of resolutions.
        for limit in 0..260 {
            network
                .ledger
                .commit_resolution(ResolutionAction::SetIssuanceLimit { bank: get_bank(1), limit: Amount(limit) });
        }
        let seed = SecretStore::generate_owned_seed(SecretName::Approval, Some(get_bank(2)), &mut rand::rng());
        let approval_key = SigningKey::from_seed(&seed).get_public_key();
        network.ledger.commit_resolution(ResolutionAction::ReplaceApprovalKey { bank: get_bank(2), approval_key });
        SecretStore::write_seed_file(&network.ledger.banks[1].secrets.get_path(SecretName::Approval), &seed).unwrap();
        for order_id in [earlier_order_id, network.ledger.commit_order(&targets, get_bank_recipients())] {
            assert_rows_match(&network.collect_order(order_id, &targets).await.unwrap().rows, &targets);
        }
    });
}
