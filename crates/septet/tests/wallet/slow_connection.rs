//! Slow and outdated responses from mock banks, in memory and on a paused clock.

use crate::common::create_devnet;
use axum::body::{Body, Bytes};
use axum::http::{StatusCode, Uri};
use axum::response::{IntoResponse as _, Response};
use axum::{Router, serve::Listener};
use futures::{FutureExt as _, StreamExt as _, future::BoxFuture, stream};
use septet_account::RequestTag;
use septet_api::encode_response;
use septet_api::reads::{DirectoryBuilder, ReadRequest, ReadResponse, RowTable, Table, TableAnswer};
use septet_api::transport::{ByteStream, CircuitId, Dialer};
use septet_crypto::{AccountId, BANK_COUNT, FieldElement, FreezeExcerpt, FreezeSummary, ShardEntry, encode};
use septet_devnet::PortReservation;
use septet_ledger::{NetworkFile, view::GetFreezeExcerpt};
use septet_wallet_network::{Banks, ConnectionSettings, reads::LookupKey};
use std::future::{pending, ready};
use std::sync::{Arc, LazyLock};
use std::{convert::Infallible, io, time::Duration};
use tokio::io::{AsyncReadExt as _, AsyncWriteExt as _, DuplexStream, copy, duplex, split};
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{Instant, sleep};

const QUERY: GetFreezeExcerpt = GetFreezeExcerpt { first_shard: 0, shard_count: 1 };
/// Each session asks the banks in another random order.
const SESSION_COUNT: usize = 100;

static NETWORK: LazyLock<NetworkFile> = LazyLock::new(|| {
    // The console's database cannot block a runtime of one thread.
    let create_files =
        || create_devnet(tempfile::tempdir().unwrap().path(), &PortReservation::acquire().unwrap(), |_| {});
    std::thread::spawn(create_files).join().unwrap().network
});

/// The limited direction, with its bytes per second.
#[derive(Clone, Copy)]
enum RateLimit {
    Download(usize),
    Upload(usize),
}

struct MemoryDialer {
    streams: mpsc::Sender<DuplexStream>,
    /// The rate that all connections share.
    link: Option<(RateLimit, Arc<Semaphore>)>,
    /// Connections before this time are refused.
    listen_time: Instant,
}

/// Forwards what arrives at `client` in packets, each of which occupies `link` for its transfer time.
fn limit_receive_rate(client: DuplexStream, bytes_per_second: usize, link: Arc<Semaphore>) -> DuplexStream {
    let (limited_client, far_end) = duplex(1 << 16);
    let ((mut responses, mut upload), (mut requests, mut download)) = (split(client), split(far_end));
    let forward_responses = async move {
        let mut packet = [0; 1_400];
        while let size @ 1.. = responses.read(&mut packet).await? {
            let _permit = link.acquire().await;
            sleep(Duration::from_secs(size as u64) / bytes_per_second as u32).await;
            download.write_all(&packet[..size]).await?;
        }
        io::Result::Ok(())
    };
    tokio::spawn(async move { tokio::try_join!(copy(&mut requests, &mut upload), forward_responses) });
    limited_client
}

impl Dialer for MemoryDialer {
    fn open_stream(&self, _: Uri, _: CircuitId) -> BoxFuture<'_, io::Result<Box<dyn ByteStream>>> {
        if Instant::now() < self.listen_time {
            return ready(Err(io::ErrorKind::ConnectionRefused.into())).boxed();
        }
        let (mut client, mut server) = duplex(1 << 17);
        match self.link.clone() {
            Some((RateLimit::Download(rate), link)) => client = limit_receive_rate(client, rate, link),
            Some((RateLimit::Upload(rate), link)) => server = limit_receive_rate(server, rate, link),
            None => {}
        }
        self.streams.send(server).map(|_| Ok(Box::new(client) as _)).boxed()
    }
}

struct MemoryListener(mpsc::Receiver<DuplexStream>);

impl Listener for MemoryListener {
    type Io = DuplexStream;
    type Addr = ();

    async fn accept(&mut self) -> (DuplexStream, ()) {
        match self.0.recv().await {
            Some(stream) => (stream, ()),
            None => pending().await,
        }
    }

    fn local_addr(&self) -> io::Result<()> {
        Ok(())
    }
}

/// Starts banks whose response to a read is `respond(bank index, request)`.
fn start_mock_banks<F: Future<Output = Response> + Send + 'static>(
    rate_limit: Option<RateLimit>,
    respond: impl Fn(usize, ReadRequest) -> F + Send + Sync + 'static,
) -> Banks {
    start_mock_banks_after(Duration::ZERO, rate_limit, respond)
}

/// Like [`start_mock_banks`], with banks that refuse connections for `downtime`.
fn start_mock_banks_after<F: Future<Output = Response> + Send + 'static>(
    downtime: Duration,
    rate_limit: Option<RateLimit>,
    respond: impl Fn(usize, ReadRequest) -> F + Send + Sync + 'static,
) -> Banks {
    let mut network = NETWORK.clone();
    network.wallet_urls = std::array::from_fn(|index| vec![format!("http://127.0.0.1:1/{index}")]);
    let respond = Arc::new(respond);
    let answer_read = move |uri: Uri, body: Bytes| {
        respond(uri.path()[1..2].parse().unwrap(), ReadRequest::from_bytes(&body).unwrap())
    };
    let (sender, receiver) = mpsc::channel(8);
    tokio::spawn(axum::serve(MemoryListener(receiver), Router::new().fallback(answer_read)).into_future());
    let link = rate_limit.map(|rate| (rate, Arc::new(Semaphore::new(1))));
    let dialer = MemoryDialer { streams: sender, link, listen_time: Instant::now() + downtime };
    Banks::with_dialer(network.into(), ConnectionSettings::default(), Arc::new(dialer)).unwrap()
}

fn compute_response(table: &RowTable, request: &ReadRequest) -> Vec<u8> {
    let rows = table.compute_results(&request.tables[0].shares);
    let answer = TableAnswer { root: table.get_root(), rows, common_nodes: Vec::new(), paths: Vec::new() };
    encode_response(&ReadResponse { context: None, tables: vec![answer] })
}

/// Sends `response` in chunks of `chunk_size`, each of which occupies one of `links` for its transfer time.
fn send_slowly(response: &[u8], chunk_size: usize, bytes_per_second: usize, links: Arc<Semaphore>) -> Response {
    let chunks = stream::iter(Vec::from_iter(response.chunks(chunk_size).map(<[u8]>::to_vec)));
    let send_chunk = move |chunk: Vec<u8>| {
        let links = links.clone();
        async move {
            let _permit = links.acquire().await;
            sleep(Duration::from_secs(chunk.len() as u64) / bytes_per_second as u32).await;
            Ok::<_, Infallible>(chunk)
        }
    };
    Body::from_stream(chunks.then(send_chunk)).into_response()
}

/// Starts banks that answer every read with `row`, and send `bytes_per_second` of up to `link_count` responses at a time.
fn start_banks(row: Vec<u8>, chunk_size: usize, bytes_per_second: usize, link_count: usize) -> Banks {
    let (links, table) = (Arc::new(Semaphore::new(link_count)), RowTable::from_rows([row]));
    start_mock_banks(None, move |_, request| {
        ready(send_slowly(&compute_response(&table, &request), chunk_size, bytes_per_second, links.clone()))
    })
}

fn create_excerpt() -> FreezeExcerpt {
    let summary = FreezeSummary { version: 1, account_count: 30_000, shard_roots: Box::new([FieldElement::ZERO; _]) };
    let slots = (1..=30_000).map(|slot| ShardEntry::for_freeze(AccountId(u64::from(slot).into()), slot));
    FreezeExcerpt { summary, shards: vec![slots.collect()] }
}

#[tokio::test(start_paused = true)]
async fn times_out_only_without_progress() {
    let excerpt = create_excerpt();
    for (bytes_per_second, is_received, expected_seconds) in [(10_000, true, 100..130), (100, false, 20..21)] {
        let (banks, start) =
            (start_banks(encode(&excerpt), bytes_per_second, bytes_per_second, Semaphore::MAX_PERMITS), Instant::now());
        let result = banks.fetch_freeze_excerpt(QUERY).await;
        assert_eq!(result.as_ref().is_ok_and(|received| *received == excerpt), is_received, "{:?}", result.err());
        assert!(expected_seconds.contains(&start.elapsed().as_secs()), "{:?}", start.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn completes_a_read_on_a_slow_shared_link() {
    let row = encode(&create_excerpt());
    // TLS delivers whole records of up to 16 KiB.
    for (chunk_size, bytes_per_second) in
        [(8_000, 8_000), (4_000, 4_000), (2_000, 2_000), (1 << 14, 8_000), (1 << 14, 4_000)]
    {
        let (banks, start) = (start_banks(row.clone(), chunk_size, bytes_per_second, 1), Instant::now());
        let result = banks.fetch_freeze_excerpt(QUERY).await;
        assert!(result.is_ok(), "the read fails at {bytes_per_second} bytes/s: {:?}", result.err());
        // At most three banks send the row at a time.
        let transferred_size = start.elapsed().as_secs() as usize * bytes_per_second;
        assert!(transferred_size < row.len() * 31 / 10, "{transferred_size} bytes at {bytes_per_second} bytes/s");
    }
}

#[tokio::test(start_paused = true)]
async fn completes_a_read_whose_frames_outlast_the_timeout() {
    let excerpt = create_excerpt();
    for bytes_per_second in [16_000, 8_000, 4_000, 2_000] {
        let table = RowTable::from_rows([encode(&excerpt)]);
        let respond = move |_, request| ready(compute_response(&table, &request).into_response());
        let result =
            start_mock_banks(Some(RateLimit::Download(bytes_per_second)), respond).fetch_freeze_excerpt(QUERY).await;
        assert!(result.is_ok(), "the read fails at {bytes_per_second} bytes/s: {:?}", result.err());
    }
}

/// On a congested link the handshakes with further banks time out, so only one bank can send the row.
#[tokio::test(start_paused = true)]
async fn awaits_a_slow_response_while_further_banks_fail() {
    let table = RowTable::from_rows([encode(&create_excerpt())]);
    let banks = start_mock_banks(Some(RateLimit::Download(8_000)), move |index, request| {
        let response = compute_response(&table, &request);
        ready(if index < 3 { response.into_response() } else { StatusCode::BAD_GATEWAY.into_response() })
    });
    banks.fetch_freeze_excerpt(QUERY).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn replaces_two_banks_that_keep_sending_slowly() {
    let (links, table) = (Arc::new(Semaphore::new(BANK_COUNT)), RowTable::from_rows([encode(&create_excerpt())]));
    let banks = start_mock_banks(None, move |index, request| {
        let is_faulty = index < 2;
        ready(match is_faulty {
            true => send_slowly(&[0; 1 << 20], 1_000, 1_000, links.clone()),
            false => compute_response(&table, &request).into_response(),
        })
    });
    for _ in 0..SESSION_COUNT {
        let start = Instant::now();
        banks.isolate_connections().fetch_freeze_excerpt(QUERY).await.unwrap();
        assert!(start.elapsed() < Duration::from_secs(5), "{:?}", start.elapsed());
    }
}

/// Banks 0 and 1 are down, and banks 2 and 3 have older freeze lists. They answer sooner than the other three.
#[tokio::test(start_paused = true)]
async fn reads_a_table_beside_two_stopped_and_two_lagging_banks() {
    let latencies_ms = [[0; 4], [0, 0, 750, 1_500], [800, 800, 1_000, 1_200]];
    let cases = [(false, [1, 1]), (false, [1, 2]), (true, [1, 1]), (true, [1, 2])];
    for ((is_silent, old_versions), latencies_ms) in
        cases.into_iter().flat_map(|case| latencies_ms.map(|list| (case, list)))
    {
        let banks = start_mock_banks(None, move |index, request| async move {
            let version = match index {
                0 | 1 if is_silent => pending().await,
                0 | 1 => return StatusCode::BAD_GATEWAY.into_response(),
                2 | 3 => old_versions[index - 2],
                _ => 3,
            };
            sleep(Duration::from_millis(latencies_ms[index.saturating_sub(3)])).await;
            let summary = FreezeSummary { version, account_count: 0, shard_roots: Box::new([FieldElement::ZERO; _]) };
            let table = RowTable::from_rows([encode(&FreezeExcerpt { summary, shards: Vec::new() })]);
            compute_response(&table, &request).into_response()
        });
        for _ in 0..SESSION_COUNT {
            let start = Instant::now();
            let result = banks.isolate_connections().fetch_freeze_excerpt(QUERY).await;
            let context = format!("is_silent {is_silent}, latencies_ms {latencies_ms:?}, after {:?}", start.elapsed());
            assert_eq!(result.expect(&context).summary.version, 3);
        }
    }
}

/// With its handshakes, a session's first request takes three round trips.
#[tokio::test(start_paused = true)]
async fn replaces_two_silent_banks_on_a_link_with_high_latency() {
    let mut failures = Vec::new();
    for latency_seconds in [1, 3, 6, 9, 12] {
        let banks = start_mock_banks(None, move |index, request| async move {
            if index < 2 {
                pending::<()>().await;
            }
            sleep(Duration::from_secs(latency_seconds)).await;
            let summary =
                FreezeSummary { version: 1, account_count: 0, shard_roots: Box::new([FieldElement::ZERO; _]) };
            let table = RowTable::from_rows([encode(&FreezeExcerpt { summary, shards: Vec::new() })]);
            compute_response(&table, &request).into_response()
        });
        let mut failure_count = 0;
        for _ in 0..SESSION_COUNT {
            failure_count += usize::from(banks.isolate_connections().fetch_freeze_excerpt(QUERY).await.is_err());
        }
        failures.extend((failure_count > 0).then_some((latency_seconds, failure_count)));
    }
    assert_eq!(failures, [], "the latencies in seconds, and their numbers of failed reads");
}

#[tokio::test(start_paused = true)]
async fn reports_the_elapsed_time_of_a_failed_read() {
    for (answering_count, latency_seconds) in [(0, 0), (1, 0), (2, 0), (2, 6), (2, 12)] {
        let banks = start_mock_banks(None, move |index, request| async move {
            if index >= answering_count {
                pending::<()>().await;
            }
            sleep(Duration::from_secs(latency_seconds)).await;
            compute_response(&RowTable::from_rows([vec![0]]), &request).into_response()
        });
        for _ in 0..SESSION_COUNT {
            let start = Instant::now();
            let message = banks.isolate_connections().fetch_freeze_excerpt(QUERY).await.unwrap_err().to_string();
            let expected = format!("no result within {} s;", start.elapsed().as_secs());
            assert!(message.contains(&expected), "{answering_count} banks answer, expected {expected:?}: {message}");
        }
    }
}

/// All workers restart at a change of the committee.
#[tokio::test(start_paused = true)]
async fn completes_a_read_while_all_banks_restart() {
    for (downtime_ms, is_received) in [(300, true), (1_000, true), (2_900, true), (60_000, false)] {
        for _ in 0..10 {
            let banks = start_mock_banks_after(Duration::from_millis(downtime_ms), None, |_, request| {
                let summary =
                    FreezeSummary { version: 1, account_count: 0, shard_roots: Box::new([FieldElement::ZERO; _]) };
                let table = RowTable::from_rows([encode(&FreezeExcerpt { summary, shards: Vec::new() })]);
                ready(compute_response(&table, &request).into_response())
            });
            let start = Instant::now();
            let message = banks.fetch_freeze_excerpt(QUERY).await.err().map(|error| error.to_string());
            let context = format!("downtime_ms {downtime_ms}, after {:?}: {message:?}", start.elapsed());
            assert_eq!(message.is_none(), is_received, "{context}");
            assert!(message.is_none_or(|message| message.contains("are unreachable")), "{context}");
            assert!(start.elapsed() < Duration::from_secs(7), "{context}");
        }
    }
}

/// Answers the lookups of `request` from empty directories.
fn answer_lookups(request: &ReadRequest) -> Response {
    let (mut tables, mut shares) = (Vec::new(), &request.tables[0].shares);
    for read in &request.tables {
        let Table::Directory(layout) = &read.table else { panic!("expected a directory, found {:?}", read.table) };
        let mut builder = DirectoryBuilder::new(layout.clone());
        builder.insert_payments(Vec::new(), layout.positions.end);
        shares = if read.shares.is_empty() { shares } else { &read.shares };
        let table = builder.build_table();
        let rows = table.compute_results(shares);
        tables.push(TableAnswer { root: table.get_root(), rows, common_nodes: Vec::new(), paths: Vec::new() });
    }
    encode_response(&ReadResponse { context: None, tables }).into_response()
}

/// One of a lookup's three requests has over 60 kB. Two silent banks delay it only by the time of its copies.
#[tokio::test(start_paused = true)]
async fn completes_a_lookup_on_a_slow_upload() {
    const NOTE_COUNT: u64 = 1 << 20;
    let starts = (0..128).map(|byte| (LookupKey::Request(RequestTag::from_secret(&[byte; 12])), 0)).collect();
    for (bytes_per_second, silent_count, max_seconds) in [(4_000, 0, 250), (4_000, 2, 250), (1_000_000, 2, 5)] {
        for _ in 0..5 {
            let (size_sender, sizes) = std::sync::mpsc::channel();
            let banks = start_mock_banks(Some(RateLimit::Upload(bytes_per_second)), move |index, request| {
                size_sender.send(request.to_bytes().len()).ok();
                async move { if index < silent_count { pending().await } else { answer_lookups(&request) } }
            });
            let start = Instant::now();
            let result = banks.look_up_keys(&starts, NOTE_COUNT, usize::MAX).await;
            let context = format!("{bytes_per_second} bytes/s, {silent_count} silent banks, {:?}", start.elapsed());
            assert_eq!(result.expect(&context), (Vec::new(), NOTE_COUNT));
            assert!(start.elapsed().as_secs() < max_seconds, "{context}");
            let max_size = sizes.try_iter().max();
            assert!(max_size > Some(60_000), "the largest request has {max_size:?} bytes");
        }
    }
}
