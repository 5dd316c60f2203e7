//! Measures the CPU time that a relay and a gateway spend on one request of a submission's size.

use std::{
    num::NonZeroU32,
    time::{Duration, Instant},
};

use futures::future::join_all;
use rustix::time::{ClockId, clock_gettime};
use septet_relay::ClientLimits;
use tokio::runtime::{Builder, Runtime};

use crate::network::{Network, WORKER, create_echo_request};

const DURATION: Duration = Duration::from_secs(3);
const CLIENT_COUNT: usize = 16;

/// Returns the CPU time of the only thread of `runtime`.
async fn get_cpu_time(runtime: &Runtime) -> Duration {
    runtime.spawn(async { clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap() }).await.unwrap()
}

#[test]
#[ignore = "a measurement"]
fn measure_costs() {
    let create_runtime = |count| Builder::new_multi_thread().worker_threads(count).enable_all().build().unwrap();
    let [gateway, relay, clients] = [1, 1, 4].map(create_runtime);
    let (requests_per_second, burst_size) = (NonZeroU32::MAX, NonZeroU32::MAX);
    let limits = ClientLimits { requests_per_second, burst_size, ..ClientLimits::default() };
    clients.block_on(async {
        let network = Network::start_on(gateway.handle(), relay.handle(), limits).await;
        for concurrency in [1, 16, 256] {
            let clients = [(); CLIENT_COUNT].map(|()| network.create_client("second"));
            let (start, start_times) = (Instant::now(), [get_cpu_time(&relay).await, get_cpu_time(&gateway).await]);
            let tasks = clients.into_iter().cycle().take(concurrency).map(|client| {
                tokio::spawn(async move {
                    let (request, mut count) = (create_echo_request(vec![1; 1_200]), 0);
                    while start.elapsed() < DURATION {
                        assert_eq!(client.send_request(&WORKER, &request).await.unwrap().body(), request.body());
                        count += 1;
                    }
                    count
                })
            });
            let count: u32 = join_all(tasks).await.into_iter().map(Result::unwrap).sum();
            println!(
                "{concurrency} in flight: {:.0} requests/s, relay {:.1?} and gateway {:.1?} per request",
                f64::from(count) / start.elapsed().as_secs_f64(),
                (get_cpu_time(&relay).await - start_times[0]) / count,
                (get_cpu_time(&gateway).await - start_times[1]) / count,
            );
        }
    });
}
