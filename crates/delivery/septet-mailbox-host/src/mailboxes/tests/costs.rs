//! Measures each engine behind group commit, without HTTP.

use rand::RngExt as _;
use rustix::time::{ClockId, clock_gettime};

use super::*;

const DURATION: Duration = Duration::from_secs(5);
const WAKE_UP_COUNT: usize = 200;

fn get_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap()
}

/// Shops get 60% of the messages, with a Zipf distribution. Half of the messages are receipts.
fn generate_write() -> WriteMessage {
    let rng = &mut rand::rng();
    let owner = if rng.random_bool(0.6) { 100_000f64.powf(rng.random()) as u64 } else { rng.random() };
    let mut message = vec![0; if rng.random() { NOTICE_SIZE } else { RECEIPT_SIZE }];
    rng.fill(&mut message[..]);
    WriteMessage {
        mailbox_id: MailboxId(septet_crypto::hash_value("test/mailbox", &owner).0.as_chunks().0[0]),
        message,
    }
}

async fn measure_engine(name: &str, writer: &Machine, reader: &Machine) {
    let (mut cursor, mut delays) = (Cursor::default(), Vec::new());
    for byte in 0..WAKE_UP_COUNT {
        let write = async {
            sleep(Duration::from_millis(10)).await;
            let start = Instant::now();
            writer.write_notice(1, byte as u8).await.unwrap();
            start
        };
        let ((_, next_cursor), start) = tokio::join!(reader.read_all(1, cursor, MAX_WAIT_MS), write);
        cursor = next_cursor;
        delays.push(start.elapsed());
    }
    delays.sort();
    println!(
        "{name}: from a write to the waiting read, p50 {:.2?} and p99 {:.2?}",
        delays[WAKE_UP_COUNT / 2],
        delays[WAKE_UP_COUNT * 99 / 100]
    );
    for concurrency in [16, 1_024] {
        let (start, start_cpu_time) = (Instant::now(), get_cpu_time());
        let tasks = (0..concurrency).map(|_| {
            let mailboxes = writer.mailboxes.clone();
            tokio::spawn(async move {
                let mut count = 0;
                while start.elapsed() < DURATION {
                    mailboxes.write_message(generate_write()).await.unwrap();
                    count += 1;
                }
                count
            })
        });
        let count: u32 = join_all(tasks).await.into_iter().map(Result::unwrap).sum();
        let rate = f64::from(count) / start.elapsed().as_secs_f64();
        println!(
            "{name}, {concurrency} in flight: {rate:.0} writes/s, {:.1?} of this process each",
            (get_cpu_time() - start_cpu_time) / count
        );
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "a measurement"]
async fn measure_costs() {
    let directory = tempfile::tempdir().unwrap();
    let machine = Machine::start(EmbeddedStore::open(directory.path(), "host").unwrap(), NonZeroU32::MAX).await;
    measure_engine("embedded", &machine, &machine).await;
    machine.stop().await;
    let server = PostgresServer::create();
    let start_machine = async || Machine::start(connect_to_postgres(&server).await, NonZeroU32::MAX).await;
    measure_engine("PostgreSQL", &start_machine().await, &start_machine().await).await;
}
