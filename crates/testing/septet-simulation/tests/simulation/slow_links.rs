//! Links between banks that are slower than the load needs, or that lose packets.

use std::{sync::Arc, time::Duration};

use commonware_runtime::{Clock as _, Spawner as _, Supervisor as _};
use futures::{FutureExt as _, future::BoxFuture};
use septet_crypto::{AccountId, BankId};
use septet_ledger::{OrderAction, view::QueryResult};
use septet_messages::validator::Response;
use septet_simulation::{Clients, Cluster, CrashKind, ProcessId, measure_latency};
use septet_validator::Hooks;

use crate::{BANKS, assert_within, run_scenario};

/// What a bank sends for each payment that it admits on fast links: a packed body, a proof and its hints, six times.
const UPLOAD_BYTES_PER_PAYMENT: f64 = 6.0 * (737.0 + 192.0 + 192.0);
/// A payment's operation in a block, and the header of a batch, of which there is about one for each payment here.
const GAP_BYTES_PER_PAYMENT: f64 = 886.0 + 82.0;

/// Submits a new payment every `interval`, once each, to the banks in turn.
async fn offer_payments(cluster: &Cluster, clients: &Arc<Clients>, interval: Duration) {
    for bank in BANKS.into_iter().cycle() {
        let (clients, worker) = (clients.clone(), cluster.find_worker(ProcessId::Worker(bank, 0)).unwrap());
        let submit_payment = |_| async move { drop(worker.submit_payment(clients.create_payment().await).await) };
        cluster.context.child("payment").spawn(submit_payment);
        cluster.context.sleep(interval).await;
    }
}

/// Offers twice the load that the links carry, and checks the latency of a freeze and the payments' share of the links.
fn check_overloaded_links(min_share: f64) {
    const BITS_PER_S: u64 = 4_000_000;
    const MEASURED_DURATION: Duration = Duration::from_secs(4);
    run_scenario(0, async |cluster, clients| {
        // The custodians exchange the dealings of the monthly keys first.
        cluster.context.sleep(Duration::from_secs(3)).await;
        cluster.set_bandwidth(&BANKS, Some(BITS_PER_S), None);
        let measure_overload = async {
            let count_entries = async || cluster.get_status(BANKS[3]).await.map_or(0, |status| status.entry_count);
            cluster.context.sleep(Duration::from_secs(6)).await;
            let start_count = count_entries().await;
            cluster.context.sleep(MEASURED_DURATION).await;
            let rate = (count_entries().await - start_count) as f64 / MEASURED_DURATION.as_secs_f64();
            // The rate at which payments alone, without votes or packet headers, would fill the links.
            let max_rate = BANKS.len() as f64 * BITS_PER_S as f64 / 8.0 / UPLOAD_BYTES_PER_PAYMENT;
            println!("{rate} payments/s of at most {max_rate:.0}");

            let start_time = cluster.context.current();
            let action = OrderAction::Freeze { accounts: [AccountId(1_u64.into())].into() };
            clients.commit_order(clients.create_order(action)).await;
            assert_within("a freeze", cluster.context.current().duration_since(start_time)?, 1_000);
            assert!(rate >= min_share * max_rate, "goodput is {rate} payments/s, expected {min_share} of {max_rate}");
            Ok(())
        };
        let load = offer_payments(cluster, clients, Duration::from_millis(1)).map(Ok);
        futures::future::select(Box::pin(measure_overload), Box::pin(load)).await.factor_first().0
    });
}

#[test]
fn settles_payments_and_a_freeze_on_links_that_the_load_exceeds() {
    check_overloaded_links(0.6);
}

#[test]
#[should_panic(expected = "goodput is")]
fn known_issue_fills_slow_links_with_payments() {
    check_overloaded_links(0.9);
}

/// Offers bank 7 no snapshot, which only a far longer gap gets outside the simulation.
struct HiddenSnapshots;

impl Hooks for HiddenSnapshots {
    fn edit_response<'a>(&'a self, caller: BankId, response: &'a mut Response) -> BoxFuture<'a, ()> {
        if caller == BANKS[6] && matches!(response, Response::Query(Ok(QueryResult::GetSnapshotStatus(_)))) {
            *response = Response::Unavailable;
        }
        Box::pin(async {})
    }
}

#[test]
fn catches_up_over_a_slow_link_with_one_copy_of_the_gap() {
    const PAYMENT_COUNT: u64 = 3_000;
    run_scenario(0, async |cluster, clients| {
        BANKS.into_iter().for_each(|bank| cluster.set_hooks(bank, Arc::new(HiddenSnapshots)));
        cluster.context.sleep(Duration::from_secs(3)).await;
        cluster.crash_banks(&BANKS[6..], CrashKind::Kill);
        clients.select_banks(&BANKS[..6]);
        measure_latency(clients, Duration::from_millis(1), Duration::from_millis(PAYMENT_COUNT)).await?;
        cluster.context.sleep(Duration::from_secs(40)).await;
        // Bank 6 receives what every bank needs meanwhile to follow the idle ledger.
        let count_bytes = || [5, 6].map(|index| cluster.count_bytes(BANKS[index])[1] as f64);
        let start_counts = count_bytes();
        cluster.set_bandwidth(&BANKS[6..], None, Some(4_000_000));
        cluster.start_banks(&BANKS[6..]);
        cluster.wait_until_ready(&BANKS).await?;
        let [idle_count, byte_count] = [0, 1].map(|index| count_bytes()[index] - start_counts[index]);
        let copy_count = (byte_count - idle_count) / (PAYMENT_COUNT as f64 * GAP_BYTES_PER_PAYMENT);
        println!("the returning bank received {copy_count:.2} times its gap");
        // The blocks of consensus and the comparisons of sources weigh more in this small gap than in one of 10 MB.
        assert!((0.9..=1.4).contains(&copy_count), "the returning bank received {copy_count} times its gap");
        BANKS.into_iter().for_each(|bank| cluster.set_hooks(bank, Arc::new(())));
        Ok(())
    });
}

#[test]
fn keeps_latency_low_with_packet_loss() {
    run_scenario(0, async |cluster, clients| {
        cluster.set_packet_loss(0.01);
        let latency = measure_latency(clients, Duration::from_millis(10), Duration::from_secs(5)).await?;
        assert_within("p99 with 1% packet loss", latency.p99, 500);
        Ok(())
    });
}

/// To the other banks, these two look like faulty ones that acknowledge bytes late in order to fake a backlog.
#[test]
fn keeps_latency_low_while_two_banks_read_slowly() {
    run_scenario(0, async |cluster, clients| {
        clients.select_banks(&BANKS[..5]);
        cluster.set_bandwidth(&BANKS[5..], None, Some(2_000_000));
        // Their terms fail first, which suspends them.
        measure_latency(clients, Duration::from_millis(3), Duration::from_secs(5)).await?;
        let latency = measure_latency(clients, Duration::from_millis(3), Duration::from_secs(3)).await?;
        assert_within("p99 with two slow readers", latency.p99, 150);
        Ok(())
    });
}
