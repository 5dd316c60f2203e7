//! Measures whole requests: from the client through a relay to a host with the embedded store.

use std::time::{Duration, Instant};

use futures::future::join_all;
use rand::RngExt as _;
use septet_mailbox::{Cursor, MailboxId, NOTICE_SIZE, OwnerKey, RECEIPT_SIZE, WriteMessage};
use septet_oblivious::RelayOptions;
use tokio::runtime::Builder;

use crate::{
    delivery::create_notice,
    network::{Network, TIMEOUT, create_client},
};

const DURATION: Duration = Duration::from_secs(5);
const HOST_THREAD_NAME: &str = "host";

/// Returns the CPU time of the hosts' runtime and of their storage threads.
fn get_host_cpu_time() -> Duration {
    let read_time = |thread: std::fs::DirEntry| {
        let [name, times] =
            ["comm", "schedstat"].map(|file| std::fs::read_to_string(thread.path().join(file)).unwrap_or_default());
        let is_host = name.starts_with(HOST_THREAD_NAME) || name.starts_with("fjall");
        times.split(' ').next().filter(|_| is_host).map(|time| Duration::from_nanos(time.parse().unwrap()))
    };
    std::fs::read_dir("/proc/self/task").unwrap().flatten().filter_map(read_time).sum()
}

async fn measure_requests<F: Future<Output = ()> + Send>(
    name: &str,
    concurrency: usize,
    send_request: impl Fn() -> F + Clone + Send + 'static,
) {
    let (start, start_cpu_time) = (Instant::now(), get_host_cpu_time());
    let tasks = (0..concurrency).map(|_| {
        let send_request = send_request.clone();
        tokio::spawn(async move {
            let mut count = 0;
            while start.elapsed() < DURATION {
                send_request().await;
                count += 1;
            }
            count
        })
    });
    let count: u32 = join_all(tasks).await.into_iter().map(Result::unwrap).sum();
    let rate = f64::from(count) / start.elapsed().as_secs_f64();
    println!(
        "{name}, {concurrency} in flight: {rate:.0}/s, {:.1?} of the host each",
        (get_host_cpu_time() - start_cpu_time) / count
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 6)]
#[ignore = "a measurement"]
async fn measure_costs() {
    let mut builder = Builder::new_multi_thread();
    let runtime = builder
        .worker_threads(3)
        .thread_name(HOST_THREAD_NAME)
        .thread_keep_alive(TIMEOUT)
        .enable_all()
        .build()
        .unwrap();
    let network = Network::start_with(runtime.handle(), None, |ledger| ledger.append_block(0..200_000, &[])).await;
    let (client, key) = (create_client(&network.file, "plain"), OwnerKey::new(&[1; 32]));

    let [session, _] = client.open_sessions(&key).unwrap();
    let session = session.connect_directly(RelayOptions::new(None).unwrap().dialer).unwrap();
    let (mut cursor, mut delays) = (Cursor::default(), Vec::new());
    for amount in 0..200 {
        let (host, write) = client
            .prepare_delivery(key.get_encryption_key(), &create_notice(amount), &mut rand::rng())
            .unwrap()
            .pending_writes
            .remove(0);
        let read = async { (session.read_messages(cursor, TIMEOUT).await.unwrap(), Instant::now()) };
        let write = async {
            tokio::time::sleep(Duration::from_millis(10)).await;
            (Instant::now(), client.send_request(&host, &write).await.unwrap())
        };
        let ((inbox, end), (start, ())) = tokio::join!(read, write);
        assert_eq!(inbox.messages, [create_notice(amount)]);
        cursor = inbox.cursor;
        delays.push(end - start);
    }
    delays.sort();
    println!("from the payer's write to the shop's decryption: p50 {:.2?}, p99 {:.2?}", delays[100], delays[198]);

    for concurrency in [16, 512] {
        let client = client.clone();
        let send_write = move || {
            let (client, rng) = (client.clone(), &mut rand::rng());
            let owner = if rng.random_bool(0.6) { 100_000f64.powf(rng.random()) as u128 } else { rng.random() };
            let mut message = vec![0; if rng.random() { NOTICE_SIZE } else { RECEIPT_SIZE }];
            rng.fill(&mut message[..]);
            let write = WriteMessage { mailbox_id: MailboxId(owner.to_le_bytes()), message };
            async move { client.send_request("first", &write).await.unwrap() }
        };
        measure_requests("writes", concurrency, send_write).await;
    }
    let tile_client = client.clone();
    let read_mailbox = move || {
        let [session, _] = client.open_sessions(&OwnerKey::new(&rand::random())).unwrap();
        async move { assert!(session.read_messages(Cursor::default(), Duration::ZERO).await.unwrap().messages.is_empty()) }
    };
    measure_requests("reads of an empty mailbox", 64, read_mailbox).await;
    let read_tile = move || {
        let (client, tile) = (
            tile_client.clone(),
            septet_mailbox::GetTile { level: 0, index: rand::random_range(0..3_000), note_count: 200_000 },
        );
        async move { assert!(client.send_request("first", &tile).await.unwrap().len() > 64) }
    };
    measure_requests("tiles", 64, read_tile).await;
    runtime.shutdown_background();
}
