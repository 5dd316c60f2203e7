//! Valid, repeated, conflicting and invalid payments.

use crate::harness::{BANKS, create_workload, format_workload, run_workload, start_run};
use septet_bench::{
    history::{PaymentKind, Response},
    workload::Workload,
};
use septet_crypto::Amount;

#[tokio::test(flavor = "multi_thread")]
async fn commits_one_payment_of_each_conflicting_pair() {
    let traffic = "duplicate_fraction = 0.5\ndouble_spend_fraction = 1";
    let report = run_workload(format_workload(3, 100, traffic).parse().unwrap()).await;
    assert!(report.real_proof_count >= 3);
    assert_eq!(report.expected_rejections["double_spend"], report.simulated_proof_count as u64);
    assert!(
        report.responses["spent_nullifier"] + report.responses["repeated_id"] >= report.simulated_proof_count as u64
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn returns_the_certificate_of_a_committed_payment_at_every_bank() {
    let run = start_run(create_workload(1, 0, &[])).await;
    let draft = run.generator.draft_payment(1, 2, Amount(3));
    let payment = run.generator.complete_draft(&draft);
    let expected = run.submit_until_final(PaymentKind::Valid, &draft, &payment, BANKS[0]).await;
    assert!(matches!(expected, Response::Certified(_)));
    for bank in BANKS {
        assert_eq!(run.submit_until_final(PaymentKind::Valid, &draft, &payment, bank).await, expected);
    }
    run.check_history().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn settles_every_payment_through_relays_while_each_fails_in_turn() {
    let events = [
        "at_s = 1, action = 'kill', relays = [1], hosts = [1]",
        "at_s = 2, action = 'restart', relays = [1], hosts = [1]",
        "at_s = 3, action = 'pause', relays = [2], hosts = [2]",
    ];
    let workload = Workload { uses_relays: true, round_trip_ms: 10.0, ..create_workload(5, 100, &events) };
    let report = run_workload(workload).await;
    assert!(report.measurements.resources["relay"].cpu_ms > 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn delivers_whole_payments_while_two_banks_a_relay_and_a_host_fail() {
    let tables = "[wallets]
        shop_fraction = 0.6
        payroll_fraction = 0.1
        payroll_row_count = 4
        sync_rate_per_s = 5
        absences = [{ fraction = 0.2, days = 0.5 }]
        person_count = 40
        shop_count = 2
        [[event]]\nat_s = 2\naction = 'kill'\nbanks = [2]\nrelays = [1]
        [[event]]\nat_s = 2\naction = 'pause'\nbanks = [3]\nhosts = [2]
        [[event]]\nat_s = 0\naction = 'freeze'\nlabel = 'a'\nfirst_payer_rank = 1\nwallet_count = 4
        approving_banks = [1, 4, 5, 6, 7]
        [[event]]\nat_s = 7\naction = 'reveal'\npayment_count = 10\napproving_banks = [1, 4, 5, 6, 7]";
    let mut workload: Workload = format_workload(8, 20, tables).parse().unwrap();
    (workload.preloaded_payment_count, workload.proving_time_ms) = (10, Some(50.0));
    let expected_count = workload.schedule_payments().count();
    let wallets = run_workload(workload).await.wallets.unwrap();
    assert!(wallets.failures.is_empty(), "{:?}", wallets.failures);
    assert!(wallets.frozen_count > 0 && wallets.paid_count + wallets.frozen_count == expected_count);
    assert!(wallets.pay_to_detection.p999_ms.is_some() && wallets.payroll_to_certificate.p999_ms.is_some());
    assert!(wallets.operations["payment"] == 1.0 && wallets.operations["sweep"] > 0.0, "{:?}", wallets.operations);
    assert!(wallets.requests["bank/payments"].request_count >= 1.0);
}
