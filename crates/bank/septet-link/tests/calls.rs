//! Calls between a client and a server in the deterministic runtime.

use std::{
    io,
    net::SocketAddr,
    sync::{
        Arc, Mutex,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use commonware_cryptography::ChaCha20Poly1305;
use commonware_runtime::{Clock, Network as _, Runner as _, Supervisor as _, deterministic, deterministic::Context};
use commonware_stream::{SakeCups, Upgrader as _, cups, sake};
use futures::future::join_all;
use septet_crypto::SigningKey;
use septet_link::{
    AllowedCaller, CallerLimits, Client, EncodedRequest, LinkError, PeerAddress, Priority, Protocol, PublicList,
    ResponseLimit, Server, TransferProgress, convert_public_key, convert_signing_key, offer_public_items,
    run_with_timeout, serve, serve_with_public_list, wait_for_public_item,
};

const TIMEOUT: Duration = Duration::from_secs(60);
/// A request with this delay permits a response of 5,004 bytes.
const SMALL_RESPONSE_DELAY_MS: u64 = 123;

/// Responds with the request's bytes after the request's delay in milliseconds.
struct Echo;

impl Protocol for Echo {
    const NAME: &'static str = "echo";
    const MAX_MESSAGE_SIZE: usize = 4 << 20;
    const MAX_CALLS_IN_FLIGHT: usize = 8;
    type Request = (u64, Vec<u8>);
    type Response = Vec<u8>;

    fn get_response_limit((delay_ms, _): &Self::Request) -> ResponseLimit {
        ResponseLimit::from_size(if *delay_ms == SMALL_RESPONSE_DELAY_MS { 5_004 } else { Self::MAX_MESSAGE_SIZE })
    }
}

fn create_key(seed: u8) -> SigningKey {
    SigningKey::from_seed(&[seed; 32])
}

fn get_address() -> SocketAddr {
    ([127, 0, 0, 1], 3000).into()
}

/// Starts a server with key 0 that allows key 1, and returns its count of completed handlers.
async fn start_server(context: &Context) -> (Server, Arc<AtomicUsize>) {
    let completed_count = Arc::new(AtomicUsize::new(0));
    let (clock, counter) = (context.child("clock"), completed_count.clone());
    let handler = move |caller, (delay_ms, bytes)| {
        assert_eq!(caller, create_key(1).get_public_key());
        let (delay, counter) = (clock.sleep(Duration::from_millis(delay_ms)), counter.clone());
        async move {
            delay.await;
            counter.fetch_add(1, Ordering::Relaxed);
            bytes
        }
    };
    let allowed_keys = [create_key(1).get_public_key()];
    let server = serve::<Echo, _>(context.child("server"), get_address(), create_key(0), allowed_keys, handler).await;
    (server.unwrap(), completed_count)
}

fn create_client(context: &Context, client_seed: u8, server_seed: u8) -> Client<Echo> {
    Client::new(
        context.child("client"),
        create_key(client_seed),
        get_address(),
        create_key(server_seed).get_public_key(),
    )
}

#[test]
fn rejects_response_above_the_limit_of_its_request() {
    deterministic::Runner::default().start(|context| async move {
        start_server(&context).await;
        let client = create_client(&context, 1, 0);
        assert_eq!(client.call((SMALL_RESPONSE_DELAY_MS, vec![0; 5_000]), TIMEOUT).await, Ok(vec![0; 5_000]));
        let result = client.call((SMALL_RESPONSE_DELAY_MS, vec![0; 5_001]), TIMEOUT).await;
        assert_eq!(result, Err(LinkError::Malformed("a response of 5005 bytes does not fit its request".into())));
    });
}

#[test]
fn multiplexes_calls_deterministically() {
    let run_calls = || {
        deterministic::Runner::seeded(7).start(|context| async move {
            start_server(&context).await;
            let client = &create_client(&context, 1, 0);
            let sizes = [3 << 20, 0, 1, 32_755, 32_756, 32_757, 32_764, 32_765, 65_532, 1 << 20, 5, 100_000];
            join_all(sizes.map(|size: usize| async move {
                let bytes: Vec<u8> = (0..size).map(|index| ((index + size) % 251) as u8).collect();
                assert!(client.call((size as u64 % 7, bytes.clone()), TIMEOUT).await.unwrap() == bytes);
            }))
            .await;
            let result = client.call((0, vec![0; 4 << 20]), TIMEOUT).await;
            assert_eq!(result, Err(LinkError::MessageTooLarge { limit: 4 << 20 }));
            context.auditor().state()
        })
    };
    assert_eq!(run_calls(), run_calls());
}

#[test]
fn refuses_unexpected_keys() {
    deterministic::Runner::default().start(|context| async move {
        start_server(&context).await;
        for client in [create_client(&context, 2, 0), create_client(&context, 1, 2)] {
            assert_eq!(
                client.call((0, vec![]), TIMEOUT).await,
                Err(LinkError::Disconnected(Box::new(get_address().into())))
            );
        }
    });
}

/// Dials as a program of release 0.3.0 does, whose namespace has link version 1.
#[test]
fn refuses_an_earlier_link_version_and_logs_the_cause_once() {
    let (log_reader, log_writer) = io::pipe().unwrap();
    let subscriber = tracing_subscriber::fmt().with_max_level(tracing::Level::WARN).with_writer(Arc::new(log_writer));
    let log_guard = tracing::subscriber::set_default(subscriber.finish());
    deterministic::Runner::default().start(|context| async move {
        start_server(&context).await;
        let key_exchange = sake::Sake {
            signer: convert_signing_key(&create_key(1)),
            synchrony_bound: TIMEOUT,
            max_handshake_age: TIMEOUT,
            version: sake::Version::V1,
        };
        let handshake = SakeCups::<_, ChaCha20Poly1305>::new(key_exchange, cups::Version::V1);
        let is_accepted = async |namespace: &[u8]| {
            let (sink, stream) = context.dial(get_address()).await.unwrap();
            let server_key = convert_public_key(&create_key(0).get_public_key());
            handshake.clone().dial(context.child("dial"), namespace, 1 << 10, server_key, stream, sink).await.is_ok()
        };
        for _ in 0..3 {
            assert!(!is_accepted(b"septet/link/1/echo/1").await);
        }
        assert!(is_accepted(b"septet/link/2/echo").await);
    });
    drop(log_guard);
    let log = io::read_to_string(log_reader).unwrap();
    assert_eq!(log.matches("the caller runs a release with another link version").count(), 1, "{log}");
}

#[test]
fn keeps_idle_connection_open() {
    deterministic::Runner::default().start(|context| async move {
        start_server(&context).await;
        assert_eq!(create_client(&context, 1, 0).call((50_000, vec![1]), TIMEOUT).await, Ok(vec![1]));
    });
}

#[test]
fn bounds_handlers_and_completes_them_after_disconnection() {
    deterministic::Runner::default().start(|context| async move {
        let (_server, completed_count) = start_server(&context).await;
        let client = create_client(&context, 1, 0);
        let timeout = Duration::from_secs(1);
        assert_eq!(client.call((10_000, vec![]), timeout).await, Err(LinkError::Timeout(timeout)));
        for _ in 0..20 {
            client.send((10_000, vec![])).unwrap();
        }
        assert_eq!(client.call((0, vec![]), TIMEOUT).await, Err(LinkError::Overloaded));
        drop(client);
        context.sleep(TIMEOUT).await;
        assert_eq!(completed_count.load(Ordering::Relaxed), Echo::MAX_CALLS_IN_FLIGHT);
    });
}

#[test]
fn connects_to_late_server_and_fails_calls_when_it_stops() {
    deterministic::Runner::default().start(|context| async move {
        let client = create_client(&context, 1, 0);
        assert_eq!(
            client.call((0, vec![]), TIMEOUT).await,
            Err(LinkError::Disconnected(Box::new(get_address().into())))
        );
        context.sleep(Duration::from_secs(30)).await;
        let (server, _) = start_server(&context).await;
        context.sleep(Duration::from_millis(250)).await;
        assert_eq!(client.call((0, vec![2]), TIMEOUT).await, Ok(vec![2]));

        let stop_server = async {
            context.sleep(Duration::from_secs(1)).await;
            server.task.abort();
        };
        let (result, ()) = futures::join!(client.call((10_000, vec![]), TIMEOUT), stop_server);
        assert_eq!(result, Err(LinkError::Disconnected(Box::new(get_address().into()))));
    });
}

#[test]
fn limits_rate_and_request_size_of_one_key() {
    deterministic::Runner::default().start(|context| async move {
        let limits = CallerLimits { max_request_size: 100_000, bytes_per_s: 1_000_000, records_per_s: 100 };
        let callers = [1, 2].map(|seed| AllowedCaller { key: create_key(seed).get_public_key(), limits: Some(limits) });
        let handler = |_, _| async { Vec::new() };
        serve::<Echo, _>(context.child("server"), get_address(), create_key(0), callers, handler).await.unwrap();
        let measure_calls = async |seed, call_count, size| {
            let (client, start) = (create_client(&context, seed, 0), context.current());
            for _ in 0..call_count {
                client.call((0, vec![0; size]), TIMEOUT).await?;
            }
            Ok(context.current().duration_since(start).unwrap().as_secs())
        };
        // Each call of key 1 costs 10 ms as a record and 10 ms for its bytes, and the first 250 ms are a burst.
        let durations_s =
            futures::join!(measure_calls(1, 100, 10_000), measure_calls(1, 100, 10_000), measure_calls(2, 20, 0));
        assert_eq!(durations_s, (Ok(3), Ok(3), Ok(0)));
        assert_eq!(measure_calls(2, 1, 100_000).await, Err(LinkError::Disconnected(Box::new(get_address().into()))));
    });
}

/// Returns a client of a server that reads 100 kB per second, and the sizes of the requests that it has received.
async fn connect_to_slow_server(context: &Context) -> (Client<Echo>, Arc<Mutex<Vec<usize>>>) {
    let limits = CallerLimits { max_request_size: 4 << 20, bytes_per_s: 100_000, records_per_s: 10_000 };
    let (caller, sizes) = (AllowedCaller { key: create_key(1).get_public_key(), limits: Some(limits) }, Arc::default());
    let handler = {
        let sizes = Arc::<Mutex<Vec<usize>>>::clone(&sizes);
        move |_, (_, bytes): (u64, Vec<u8>)| {
            sizes.lock().unwrap().push(bytes.len());
            async { Vec::new() }
        }
    };
    serve::<Echo, _>(context.child("server"), get_address(), create_key(0), [caller], handler).await.unwrap();
    (create_client(context, 1, 0), sizes)
}

fn encode_transfer(size: usize, priority: Priority) -> EncodedRequest<Echo> {
    EncodedRequest::new(&(0, vec![0; size])).unwrap().with_priority(priority)
}

#[test]
fn completes_slow_transfers_and_lets_an_urgent_call_overtake_them() {
    deterministic::Runner::default().start(|context| async move {
        let (client, sizes) = connect_to_slow_server(&context).await;
        let transfer = |size| client.call_encoded(encode_transfer(size, Priority::Normal), Duration::from_secs(2));
        let urgent_call = async {
            context.sleep(Duration::from_secs(5)).await;
            assert!(client.has_backlog(Priority::Normal));
            client.call((0, vec![0; 1_000]), Duration::from_millis(300)).await
        };
        let results = futures::join!(transfer(1_000_000), transfer(500_000), urgent_call);
        assert_eq!(results, (Ok(Vec::new()), Ok(Vec::new()), Ok(Vec::new())));
        assert_eq!(*sizes.lock().unwrap(), [1_000, 1_000_000, 500_000]);
    });
}

#[test]
fn stops_sending_a_cancelled_request() {
    deterministic::Runner::default().start(|context| async move {
        let (client, sizes) = connect_to_slow_server(&context).await;
        let transfer = |size| client.call_encoded(encode_transfer(size, Priority::CatchUp), TIMEOUT);
        let transfers = futures::future::join(transfer(1_000_000), transfer(1_000));
        assert!(run_with_timeout(&context, Duration::from_secs(1), transfers).await.is_none());
        assert_eq!(run_with_timeout(&context, Duration::from_secs(2), transfer(50_000)).await, Some(Ok(Vec::new())));
        assert_eq!(*sizes.lock().unwrap(), [50_000]);
    });
}

#[test]
fn stops_sending_a_cancelled_response() {
    deterministic::Runner::default().start(|context| async move {
        let handler = |_, (size, _): (u64, Vec<u8>)| async move { vec![0; size as usize] };
        let callers = [create_key(1).get_public_key()];
        serve::<Echo, _>(context.child("server"), get_address(), create_key(0), callers, handler).await.unwrap();
        let client = create_client(&context, 1, 0);
        let download = |size, progress| {
            let request = EncodedRequest::new(&(size, Vec::new())).unwrap().with_priority(Priority::CatchUp);
            client.call_encoded(request.report_to(progress), TIMEOUT)
        };
        let [first, second] = [(); 2].map(|()| TransferProgress::default());
        let first_bytes = async {
            while first.count_bytes() == 0 {
                context.sleep(Duration::from_millis(1)).await;
            }
        };
        futures::future::select(Box::pin(download(4_000_000, first.clone())), Box::pin(first_bytes)).await;
        assert_eq!(download(100_000, second.clone()).await.unwrap().len(), 100_000);
        // The count includes the bytes behind which the call has waited.
        assert!(second.count_bytes() < 1_000_000, "{} bytes", second.count_bytes());
    });
}

#[test]
fn resolves_the_name_again_after_each_disconnection() {
    deterministic::Runner::default().start(|context| async move {
        let address: PeerAddress = "bank.example:3000".parse().unwrap();
        let client =
            Client::<Echo>::new(context.child("client"), create_key(1), address, create_key(0).get_public_key());
        assert_eq!(client.call((0, vec![]), TIMEOUT).await, Err(LinkError::Disconnected(address.into())));
        // The server moves once, and then to its other known address while its name does not resolve.
        for (last_octet, has_record) in [(1, true), (2, true), (3, false)] {
            let socket = SocketAddr::from(([192, 0, 2, last_octet], 3000));
            let records = has_record.then(|| vec![[192, 0, 2, 3].into(), socket.ip()]);
            context.resolver_register("bank.example", records);
            let key = create_key(1).get_public_key();
            let handler = move |_, _| async move { vec![last_octet] };
            let server =
                serve::<Echo, _>(context.child("server"), socket, create_key(0), [key], handler).await.unwrap();
            assert!(!server.callers.contains(&key));
            context.sleep(Duration::from_secs(2)).await;
            assert_eq!(client.call((0, vec![]), TIMEOUT).await, Ok(vec![last_octet]));
            assert!(server.callers.contains(&key));
            server.task.abort();
            client.wait_until_disconnected().await;
        }
    });
}

#[test]
fn gives_public_item_to_a_caller_without_keys_as_soon_as_it_exists() {
    deterministic::Runner::default().start(|context| async move {
        let list = Arc::new(PublicList::default());
        list.extend_to(["first".into()]);
        let callers = [create_key(1).get_public_key()];
        let handler = |_, (_, bytes)| async { bytes };
        let server = context.child("server");
        serve_with_public_list::<Echo, _>(server, get_address(), create_key(0), callers, list.clone(), handler)
            .await
            .unwrap();
        let wait_for_item = |index| {
            wait_for_public_item(&context, get_address().into(), index, |item| {
                (!item.is_empty()).then(|| item.to_vec())
            })
        };
        assert_eq!(wait_for_item(0).await, b"first");

        let publish_item = async {
            context.sleep(Duration::from_secs(5)).await;
            list.extend_to(["ignored".into(), "second".into()]);
            context.current()
        };
        let (item, publication_time) = futures::join!(wait_for_item(1), publish_item);
        assert_eq!(item, b"second");
        assert!(context.current() < publication_time + Duration::from_millis(20));
        assert_eq!(wait_for_item(0).await, b"first");
    });
}

#[test]
fn appends_only_offered_items_that_verify() {
    deterministic::Runner::default().start(|context| async move {
        let list = Arc::new(PublicList::with_verifier(|index, item| item == [index as u8]));
        let (server, handler) = (context.child("server"), |_, (_, bytes)| async { bytes });
        let callers = [create_key(1).get_public_key()];
        serve_with_public_list::<Echo, _>(server, get_address(), create_key(0), callers, list, handler).await.unwrap();
        let items = [0, 1, 7].map(|byte| vec![byte].into());
        run_with_timeout(&context, TIMEOUT, offer_public_items(&context, get_address().into(), &items)).await;
        for (index, expected) in [(0, vec![0]), (1, vec![1]), (2, Vec::new())] {
            let item = wait_for_public_item(&context, get_address().into(), index, |item| Some(item.to_vec())).await;
            assert_eq!(item, expected);
        }
    });
}
