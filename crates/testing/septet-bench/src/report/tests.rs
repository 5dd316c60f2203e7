use super::*;
use crate::{history::Submission, workload::tests::SMOKE};
use septet_crypto::{AccountId, Amount, Digest, EscrowPlaintext, Nullifier};
use septet_ledger::Sequence;

const START_US: u64 = 5_000_000;

fn create_record(kind: PaymentKind, arrival_ms: u64, latency_ms: Option<u64>) -> PaymentRecord {
    let arrival_us = START_US + arrival_ms * 1_000;
    PaymentRecord {
        kind,
        source: ProofSource::Simulated,
        anchor_time_ms: 0,
        arrival_us,
        plaintext: EscrowPlaintext { sender: AccountId(1.into()), recipient: AccountId(2.into()), amount: Amount(3) },
        nullifiers: [Nullifier(4.into()); 2],
        id_nullifier: None,
        submissions: vec![Submission {
            bank: Some(BankId::ALL[0]),
            body_hash: Digest::default(),
            sent_us: arrival_us + 500,
            received_us: arrival_us + latency_ms.unwrap_or(0) * 1_000,
            response: latency_ms.map_or(Response::Abandoned, |_| Response::Certified(Sequence(0))),
        }],
    }
}

fn create_report(payments: Vec<PaymentRecord>) -> Report {
    let history = History { start_us: START_US, payments, ..History::default() };
    Report::new(&SMOKE.parse().unwrap(), &[history], Vec::new(), Measurements::default())
}

#[test]
fn counts_a_missed_deadline_as_infinite_latency() {
    let report =
        create_report((1..=100).map(|n| create_record(PaymentKind::Valid, 0, (n < 100).then_some(n))).collect());
    let json = serde_json::to_value(&report).unwrap();
    assert_eq!([&json["scheduled_count"], &json["acknowledged_count"], &json["deadline_miss_count"]], [100, 99, 1]);
    assert_eq!([&json["latency_p50_ms"], &json["latency_p99_ms"], &json["generator_lag_max_ms"]], [50.0, 99.0, 0.5]);
    assert_eq!(json.get("latency_p999_ms"), Some(&serde_json::Value::Null));
    assert_eq!(report.phases, [report.total]);
}

#[test]
fn counts_a_conflicting_pair_once_and_omits_preloaded_and_invalid_payments() {
    let report = create_report(vec![
        PaymentRecord { arrival_us: 0, ..create_record(PaymentKind::Valid, 0, Some(1)) },
        create_record(PaymentKind::Valid, 0, None),
        create_record(PaymentKind::Conflicting, 0, Some(70)),
        create_record(PaymentKind::InvalidProof, 0, None),
        create_record(PaymentKind::Frozen, 0, None),
    ]);
    assert_eq!((report.total.scheduled_count, report.total.latency_p999_ms), (1, Some(70.0)));
    assert_eq!(report.expected_rejections, [("double_spend", 1), ("frozen", 1), ("invalid_proof", 1)].into());
}

#[test]
fn measures_a_commit_gap_that_lasts_until_the_last_deadline() {
    let payments = [(0, Some(100)), (200, Some(900)), (9_000, None)];
    let records = payments.map(|(arrival_ms, latency_ms)| create_record(PaymentKind::Valid, arrival_ms, latency_ms));
    assert_eq!(create_report(records[..2].to_vec()).max_commit_gap_ms, 1_000.0);
    let report = create_report(records.to_vec());
    assert_eq!(report.max_commit_gap_ms, 7_900.0 + report.workload.deadline_ms);
    assert_eq!((report.timeline.len(), report.timeline[1].goodput_per_s), (10, 1.0));
}

#[test]
fn counts_no_commit_gap_while_a_real_wallet_finishes_after_the_last_phase() {
    let payments = [(19_900, Some(100)), (19_990, Some(1_200))];
    let mut records =
        payments.map(|(arrival_ms, latency_ms)| create_record(PaymentKind::Valid, arrival_ms, latency_ms));
    assert_eq!(create_report(records.to_vec()).max_commit_gap_ms, 1_190.0);
    (records[1].source, records[1].submissions[0].bank) = (ProofSource::Real, None);
    assert_eq!(create_report(records.to_vec()).max_commit_gap_ms, 100.0);
}
