//! A worker's part in blocks that list a batch before it has five acknowledgements.

use septet_crypto::BankId;
use septet_fixtures::derive_link_key;
use septet_ledger::{
    Committee, Role,
    batch::{Batch, BatchBuilder, BatchError, BatchKind},
};
use septet_messages::worker::{WorkerRequest, WorkerResponse, select_worker_index};
use septet_simulation::{CrashKind, GENESIS, ProcessId};

use crate::{BANKS, run_scenario};

#[test]
fn acknowledges_only_a_valid_batch_from_the_leader_although_its_origin_is_suspended() {
    run_scenario(0, async |cluster, clients| {
        let [leader, voter, other_bank, .., origin] = BANKS;
        let payment = clients.create_payment().await;
        let time_ms = cluster.get_status(leader).await.unwrap().certified_time_ms;
        // Without consensus, only this test makes a worker fetch a batch.
        BANKS.into_iter().for_each(|bank| cluster.crash_process(ProcessId::Validator(bank), CrashKind::Kill));
        let origin_key = derive_link_key(origin, Role::Worker);
        let mut builder = BatchBuilder::new(BatchKind::Payments);
        let empty_batch =
            builder.clone().seal(&payment.get_body().get_context().ledger_id, origin, time_ms, &origin_key);
        builder.add_operation(payment.get_operation(), Some(payment.proof));
        let batch = builder.seal(&payment.get_body().get_context().ledger_id, origin, time_ms, &origin_key);
        let digest = batch.header.compute_digest();

        let call_worker = async |bank, (caller, role), request| {
            let index = select_worker_index(&digest, ProcessId::list_workers(bank).count());
            let worker = cluster.find_worker(ProcessId::list_workers(bank).nth(index).unwrap()).unwrap();
            worker.handle_request(&derive_link_key(caller, role).get_public_key(), request).await
        };
        let send_batch = async |bank, batch: &Batch| {
            call_worker(bank, (origin, Role::Worker), WorkerRequest::StoreBatch(batch.clone().into())).await
        };
        let propose_batch = async |caller: BankId, batch: &Batch, source| {
            let request = WorkerRequest::AcknowledgeBatch { header: batch.header, source };
            call_worker(voter, (caller, Role::Validator), request).await
        };

        // The origin gives its batch to the leader alone, and then has itself suspended there and at the voter.
        assert!(matches!(send_batch(leader, &batch).await, WorkerResponse::Acknowledged(_)));
        for bank in [leader, voter] {
            assert_eq!(send_batch(bank, &empty_batch).await, WorkerResponse::InvalidBatch(BatchError::InvalidSize));
        }
        assert_eq!(send_batch(voter, &batch).await, WorkerResponse::Suspended);

        assert_eq!(propose_batch(leader, &batch, leader).await, WorkerResponse::Forbidden);
        assert_eq!(propose_batch(voter, &empty_batch, leader).await, WorkerResponse::Unavailable);
        assert_eq!(propose_batch(voter, &batch, other_bank).await, WorkerResponse::Unavailable);
        let response = propose_batch(voter, &batch, leader).await;
        let WorkerResponse::Acknowledged(signature) = response else { panic!("the response is {response:?}") };
        assert!(batch.header.verify_acknowledgement(&Committee::from_genesis(&GENESIS), voter, &signature));
        assert!(!batch.header.verify_acknowledgement(&Committee::from_genesis(&GENESIS), origin, &batch.signature));
        assert_eq!(propose_batch(voter, &batch, other_bank).await, response);
        cluster.start_banks(&BANKS);
        Ok(())
    });
}
