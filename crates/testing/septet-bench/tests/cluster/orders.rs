//! Freezes and reveals under load.

use crate::harness::{BANKS, create_deadline, create_workload, run_workload, start_run};
use septet_bench::{
    history::{OrderRecord, PaymentKind, PaymentRecord, ProofSource, Response},
    retry::retry_until,
    run::Run,
};
use septet_console::model::{OfficerRole, OrderRequest};
use septet_crypto::{AccountId, Amount, FREEZE_SHARD_COUNT, encode};
use septet_ledger::{
    OrderKind,
    view::{GetFreezeExcerpt, GetFreezeUpdate},
};
use std::time::Duration;
use tokio::{
    sync::Notify,
    time::{sleep, timeout},
};

/// Approves a freeze of `account` at the first `approval_count` banks.
async fn order_freeze(run: &Run, account: AccountId, approval_count: usize) -> OrderRecord {
    let request = OrderRequest::new_sample(OrderKind::Freeze, &format!("case-{approval_count}"), [account]);
    let mut record = OrderRecord::new(request.kind, &BANKS[..approval_count], run.get_clock().read_us());
    assert_eq!(run.execute_order(&request, &mut record).await, approval_count >= 5, "{record:?}");
    run.orders.records.lock().push(record.clone());
    record
}

#[tokio::test(flavor = "multi_thread")]
async fn sequences_no_payment_after_the_cutoff_while_a_bank_lags() {
    let mut workload = create_workload(1, 0, &[]);
    workload.round_trip_ms = 20.0;
    let run = start_run(workload).await;
    // Each wallet submits at another delay after its freeze's fifth approval. The last one waits for the cutoff.
    for (index, delay) in [Duration::ZERO, Duration::from_millis(30), Duration::MAX].into_iter().enumerate() {
        // A freeze that follows another one sooner would be queued, and always lose the race.
        sleep(Duration::from_millis(run.devnet.network.genesis.freeze_interval_ms)).await;
        let draft = run.generator.draft_payment(10 + index as u32, 2, Amount(10));
        let mut order = order_freeze(&run, draft.plaintext.sender, 4).await;
        let order_id = order.order_id.unwrap();
        order.approving_banks.insert(BANKS[4]);
        run.officers.sign_off(OfficerRole::Maker, BANKS[4], order_id, create_deadline()).await.unwrap();
        let payment = run.generator.complete_draft(&draft).to_operation();
        let record =
            PaymentRecord::new(PaymentKind::Frozen, ProofSource::Simulated, draft.plaintext, payment.get_body());

        // Bank 7 admits the payment under the old root, and offers it to the other banks after the cutoff.
        run.apply_action("action = 'partition', groups = [[1, 2, 3, 4, 5, 6], [7]]");
        let cutoff_reached = Notify::new();
        let freeze = async {
            run.officers.sign_off(OfficerRole::Checker, BANKS[4], order_id, create_deadline()).await.unwrap();
            run.officers.wait_for_completion(BANKS[4], &mut order, create_deadline()).await.unwrap();
            cutoff_reached.notify_one();
            sleep(Duration::from_millis(200)).await;
            run.apply_action("action = 'heal'");
        };
        let submit = async {
            let _ = timeout(delay, cutoff_reached.notified()).await;
            run.generator.submit_to_banks(record, &payment, &BANKS).await
        };
        let responses = tokio::join!(submit, freeze).0;
        let cutoff = order.sequences[&BANKS[4]];
        println!("cutoff {cutoff}: {responses:?}");
        assert!(
            !responses.iter().any(|response| matches!(response, Response::Certified(sequence) if *sequence > cutoff))
        );
        run.orders.records.lock()[index] = order;
    }
    // A later payment through bank 7 makes the checker read the ledger past everything that this bank offered.
    let draft = run.generator.draft_payment(1, 2, Amount(3));
    run.generator.settle_draft(draft, BANKS[6]).await;
    assert!(run.check_history().await.responses["stale_freeze_root"] > 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn hides_pending_freeze() {
    let run = start_run(create_workload(1, 0, &[])).await;
    let read_public_state = async || {
        let (client, mut answers) = (&run.generator.client, Vec::new());
        for bank in BANKS {
            let excerpt = GetFreezeExcerpt { first_shard: 0, shard_count: FREEZE_SHARD_COUNT as u8 };
            let status = client.get_status(bank).await.unwrap();
            answers.push(encode(&(
                client.send_query(bank, &excerpt).await.unwrap(),
                client.send_query(bank, &GetFreezeUpdate { since_version: 0 }).await.unwrap(),
                (status.certified_checkpoint.checkpoint.freeze_root, status.parameters),
            )));
        }
        answers
    };
    let expected = read_public_state().await;
    let mut sequences = Vec::new();
    for approval_count in 1..=4 {
        let draft = run.generator.draft_payment(1, 2, Amount(3));
        order_freeze(&run, draft.plaintext.sender, approval_count).await;
        assert!(read_public_state().await == expected);
        match run.submit_until_final(PaymentKind::Valid, &draft, &run.generator.complete_draft(&draft), BANKS[0]).await
        {
            Response::Certified(sequence) => sequences.push(sequence.0),
            response => panic!("the target got {response:?} after {approval_count} approvals"),
        }
    }
    assert_eq!(sequences[3], sequences[0] + 3, "a pending order takes no sequence number");
    order_freeze(&run, septet_bench::base_state::get_account(1), 5).await;
    assert!(read_public_state().await != expected);
    run.check_history().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn applies_overlapping_freezes_and_ignores_four_approvals() {
    let events = [
        "at_s = 0, action = 'freeze', label = 'a', first_payer_rank = 1, wallet_count = 200, approving_banks = [1, 2, 3, 4, 5]",
        "at_s = 1, action = 'freeze', label = 'b', first_payer_rank = 1, wallet_count = 20, approving_banks = [3, 4, 5, 6, 7]",
        "at_s = 5, action = 'unfreeze', label = 'a', approving_banks = [1, 2, 3, 4, 5, 6, 7]",
        "at_s = 5, action = 'unfreeze', label = 'b', approving_banks = [1, 2, 3, 4]",
        "at_s = 5, action = 'reveal', payment_count = 10, approving_banks = [1, 2, 3, 4]",
    ];
    let mut workload = create_workload(9, 100, &events);
    workload.preloaded_payment_count = 10;
    let report = run_workload(workload).await;
    assert_eq!((report.orders.len(), report.orders.iter().filter(|order| order.is_committed).count()), (5, 3));
    assert!(report.expected_rejections["frozen"] > 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn starves_no_payer_during_thousands_of_freezes() {
    let event = "at_s = 0, action = 'freeze', label = 'a', first_payer_rank = 8_000, wallet_count = 2_000, \
        order_count = 2_000, approving_banks = [1, 2, 3, 4, 5]";
    let report = run_workload(create_workload(15, 50, &[event])).await;
    assert_eq!(report.orders.iter().filter(|order| order.is_committed).count(), 2_000);
    assert!(report.responses["stale_freeze_root"] > 0);
}

/// `workloads/reveal.toml` is the version with 50,000 payments.
#[tokio::test(flavor = "multi_thread")]
async fn names_the_banks_that_send_one_or_only_bad_shares() {
    let events = [
        "at_s = 0, action = 'send_bad_shares', banks = [2], fraction = 1e-9",
        "at_s = 0, action = 'send_bad_shares', banks = [5], fraction = 1",
        "at_s = 1, action = 'reveal', payment_count = 5_000, approving_banks = [1, 3, 4, 6, 7]",
    ];
    let mut workload = create_workload(3, 100, &events);
    workload.preloaded_payment_count = 5_000;
    let run = start_run(workload).await;
    Box::pin(run.execute()).await.unwrap();

    // Only the first recipient's evidence is recorded. The others must stop submitting theirs.
    let get_height =
        async || anyhow::Ok(run.generator.client.get_status(BANKS[0]).await?.certified_checkpoint.checkpoint.height);
    let check_idle = async || {
        let first_height = get_height().await?;
        sleep(Duration::from_secs(2)).await;
        let block_count = get_height().await? - first_height;
        anyhow::ensure!(block_count <= 3, "the ledger made {block_count} blocks in 2 s without load");
        Ok(())
    };
    retry_until(create_deadline(), check_idle).await.unwrap();
    let order = &run.check_history().await.orders[0];
    assert_eq!((order.revealed_count, &order.blamed_banks), (5_000, &[BANKS[1], BANKS[4]].into()));
}
