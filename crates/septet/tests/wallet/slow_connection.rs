//! Large responses from mock banks, in memory and on a paused clock.

use crate::common::create_devnet;
use axum::body::{Body, Bytes};
use axum::{Router, http::Uri, serve::Listener};
use futures::{FutureExt as _, StreamExt as _, future::BoxFuture, stream};
use septet_api::encode_response;
use septet_api::reads::{ReadRequest, ReadResponse, RowTable, TableAnswer};
use septet_api::transport::{ByteStream, CircuitId, Dialer};
use septet_crypto::{AccountId, FieldElement, FreezeExcerpt, FreezeSummary, encode};
use septet_devnet::PortReservation;
use septet_ledger::view::GetFreezeExcerpt;
use septet_wallet::{Banks, ConnectionSettings};
use std::{convert::Infallible, io, sync::Arc, time::Duration};
use tokio::io::{DuplexStream, duplex};
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{Instant, sleep};

struct MemoryDialer(mpsc::Sender<DuplexStream>);

impl Dialer for MemoryDialer {
    fn open_stream(&self, _: Uri, _: CircuitId) -> BoxFuture<'_, io::Result<Box<dyn ByteStream>>> {
        let (client, server) = duplex(1 << 16);
        self.0.send(server).map(|_| Ok(Box::new(client) as _)).boxed()
    }
}

struct MemoryListener(mpsc::Receiver<DuplexStream>);

impl Listener for MemoryListener {
    type Io = DuplexStream;
    type Addr = ();

    async fn accept(&mut self) -> (DuplexStream, ()) {
        match self.0.recv().await {
            Some(stream) => (stream, ()),
            None => std::future::pending().await,
        }
    }

    fn local_addr(&self) -> io::Result<()> {
        Ok(())
    }
}

/// Starts banks that answer every read with `row`, and send `bytes_per_second` of up to `link_count` responses at a time.
fn start_banks(row: Vec<u8>, bytes_per_second: usize, link_count: usize) -> Banks {
    let links = Arc::new(Semaphore::new(link_count));
    let table = Arc::new(RowTable::from_rows([row]));
    let answer_read = async move |body: Bytes| {
        let rows = table.compute_results(&ReadRequest::from_bytes(&body).unwrap().tables[0].shares);
        let answer = TableAnswer { root: table.get_root(), rows, common_nodes: Vec::new(), paths: Vec::new() };
        let response = encode_response(&ReadResponse { context: None, tables: vec![answer] });
        let chunks = stream::iter(Vec::from_iter(response.chunks(bytes_per_second).map(<[u8]>::to_vec)));
        Body::from_stream(chunks.then(move |chunk| {
            let links = links.clone();
            async move {
                let _permit = links.acquire().await;
                sleep(Duration::from_secs(1)).await;
                Ok::<_, Infallible>(chunk)
            }
        }))
    };
    let (sender, receiver) = mpsc::channel(8);
    tokio::spawn(axum::serve(MemoryListener(receiver), Router::new().fallback(answer_read)).into_future());
    // The console's database cannot block a runtime of one thread.
    let create_files =
        || create_devnet(tempfile::tempdir().unwrap().path(), &PortReservation::acquire().unwrap(), |_| {});
    let devnet = std::thread::spawn(create_files).join().unwrap();
    Banks::with_dialer(devnet.network.into(), ConnectionSettings::default(), Arc::new(MemoryDialer(sender))).unwrap()
}

fn create_excerpt() -> FreezeExcerpt {
    let summary = FreezeSummary { version: 1, account_count: 30_000, shard_roots: Box::new([FieldElement::ZERO; _]) };
    let slots = (1..=30_000).map(|slot| (AccountId(u64::from(slot).into()), slot));
    FreezeExcerpt { summary, shards: vec![slots.collect()] }
}

#[tokio::test(start_paused = true)]
async fn times_out_only_without_progress() {
    let excerpt = create_excerpt();
    for (bytes_per_second, is_received, expected_seconds) in [(10_000, true, 100..130), (100, false, 20..21)] {
        let (banks, start) = (start_banks(encode(&excerpt), bytes_per_second, Semaphore::MAX_PERMITS), Instant::now());
        let result = banks.fetch_freeze_excerpt(GetFreezeExcerpt { first_shard: 0, shard_count: 1 }).await;
        assert_eq!(result.as_ref().is_ok_and(|received| *received == excerpt), is_received, "{:?}", result.err());
        assert!(expected_seconds.contains(&start.elapsed().as_secs()), "{:?}", start.elapsed());
    }
}

/// Three responses would each gain 32 KiB within a request's timeout, but hedged requests divide the link further.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the read fails on a shared link of 64 kbit/s")]
async fn known_issue_completes_a_read_on_a_slow_shared_link() {
    let banks = start_banks(encode(&create_excerpt()), 8_000, 1);
    let result = banks.fetch_freeze_excerpt(GetFreezeExcerpt { first_shard: 0, shard_count: 1 }).await;
    assert!(result.is_ok(), "the read fails on a shared link of 64 kbit/s: {:?}", result.err());
}
