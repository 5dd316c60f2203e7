//! The read and write loops that clients and servers share.

use std::time::Duration;

use commonware_runtime::{Clock, IoBufs};
use commonware_stream::{Receiver, Sender};

use crate::{
    Protocol,
    frame::{Arrival, Fragment, Message, MessageKind, Reassembler},
    limits::CallerLimits,
    outbox::{Outbox, Write},
    pacing::RateLimiter,
    run_with_timeout,
};

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(400);
/// The silence timeout of a client on a healthy link.
pub(crate) const MIN_SILENCE_TIMEOUT: Duration = Duration::from_secs(2);
/// The silence timeout of a server, and of a client whose connections time out repeatedly.
pub(crate) const MAX_SILENCE_TIMEOUT: Duration = Duration::from_secs(32);
/// The rates of heartbeats and of responses to no call. Nothing else limits what a server sends to a client.
const UNSOLICITED_LIMITS: CallerLimits =
    CallerLimits { max_request_size: 0, bytes_per_s: 1 << 20, records_per_s: 1_000 };

/// No record, not even a heartbeat, arrived within the silence timeout.
#[derive(Debug, thiserror::Error)]
#[error("the peer sent no record for {0:?}")]
pub(crate) struct SilenceError(Duration);

/// How one connection is read.
pub(crate) struct ReadSettings<'a> {
    pub silence_timeout: Duration,
    pub reassembler: Reassembler,
    pub rate_limiter: Option<&'a RateLimiter>,
}

/// Exchanges messages until the connection fails, and returns the cause.
///
/// `handle_message` returns whether an honest peer could have sent the message. `record_fragment` sees the records
/// under flow control in both directions.
pub(crate) async fn run_connection<P: Protocol>(
    clock: &impl Clock,
    (sender, receiver): (impl Sender, impl Receiver),
    outbox: &Outbox,
    settings: ReadSettings<'_>,
    handle_message: impl FnMut(Message) -> bool,
    record_fragment: impl Fn(&Fragment),
) -> anyhow::Error {
    let Err(error) = tokio::select! {
        biased;
        result = write_records::<P>(clock, sender, outbox, &record_fragment) => result,
        result = read_records(clock, receiver, outbox, settings, handle_message, &record_fragment) => result,
    };
    error
}

async fn write_records<P: Protocol>(
    clock: &impl Clock,
    mut sender: impl Sender,
    outbox: &Outbox,
    record_fragment: impl Fn(&Fragment),
) -> anyhow::Result<std::convert::Infallible> {
    let sent_bytes = metrics::counter!("septet_link_sent_bytes_total", "protocol" => P::NAME);
    loop {
        let write = run_with_timeout(clock, HEARTBEAT_INTERVAL, outbox.wait_for_write(clock)).await;
        let Write { records, fragments } =
            write.unwrap_or_else(|| Write { records: vec![IoBufs::default()], fragments: Vec::new() });
        fragments.iter().for_each(&record_fragment);
        sent_bytes.increment(records.iter().map(|record| record.len() as u64).sum());
        sender.send_many(records).await?;
    }
}

async fn read_records(
    clock: &impl Clock,
    mut receiver: impl Receiver,
    outbox: &Outbox,
    ReadSettings { silence_timeout, mut reassembler, rate_limiter }: ReadSettings<'_>,
    mut handle_message: impl FnMut(Message) -> bool,
    record_fragment: impl Fn(&Fragment),
) -> anyhow::Result<std::convert::Infallible> {
    let unsolicited_limiter = RateLimiter::new(UNSOLICITED_LIMITS);
    loop {
        let record =
            run_with_timeout(clock, silence_timeout, receiver.recv()).await.ok_or(SilenceError(silence_timeout))??;
        let record_size = record.len();
        let Arrival { fragment, message } = reassembler.push_record(record.coalesce().into())?;
        // Each valid acknowledgement follows a record of this end, so its rate needs no limit.
        if let Some(Message { kind: MessageKind::Acknowledgement, priority, call_id: byte_count, .. }) = message {
            let is_valid = outbox.acknowledge_bytes(priority, byte_count, clock.current());
            anyhow::ensure!(is_valid, "the peer acknowledged {byte_count} bytes, at which no new record ends");
            continue;
        }
        if let Some(rate_limiter) = rate_limiter {
            rate_limiter.charge_record(clock, record_size).await;
        }
        if record_size == 0 {
            unsolicited_limiter.charge_record(clock, 0).await;
        }
        if let Some(fragment) = fragment {
            outbox.record_arrival(&fragment);
            record_fragment(&fragment);
        }
        if let Some(message) = message {
            let size = message.payload.len();
            if !handle_message(message) {
                unsolicited_limiter.charge_record(clock, size).await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use commonware_runtime::{Listener as _, Network as _, Runner as _, Stream as _, Supervisor as _, deterministic};
    use commonware_stream::Upgrader as _;
    use futures::{StreamExt as _, stream::FuturesUnordered};
    use septet_crypto::SigningKey;

    use super::*;
    use crate::{
        Client, EncodedRequest, LinkError, Priority,
        frame::MAX_RECORD_SIZE,
        handshake::{create_handshake, format_namespace},
    };

    struct MockProtocol;

    impl Protocol for MockProtocol {
        const NAME: &'static str = "mock";
        const MAX_MESSAGE_SIZE: usize = 1 << 20;

        type Request = ();
        type Response = ();
    }

    /// Returns how long a client takes to read `records` from a mock server, up to an invalid record after them.
    fn measure_reading(records: Vec<IoBufs>) -> Duration {
        deterministic::Runner::default().start(|context| async move {
            let (key, address) = (SigningKey::from_seed(&[0; 32]), ([127, 0, 0, 1], 3000).into());
            let (mut listener, client_key) = (context.bind(address).await.unwrap(), SigningKey::from_seed(&[1; 32]));
            let client =
                Client::<MockProtocol>::new(context.child("client"), client_key, address, key.get_public_key());
            let (_, sink, stream) = listener.accept().await.unwrap();
            let (namespace, is_allowed) = (format_namespace::<MockProtocol>(), |_| async { true });
            let handshake = create_handshake(&key);
            let connection =
                handshake.listen(context.child("server"), &namespace, MAX_RECORD_SIZE, is_allowed, stream, sink);
            let (_, mut sender, _receiver) = connection.await.unwrap();
            client.wait_until_connected().await;
            let start_time = context.current();
            sender.send_many([records, vec![vec![0].into()]].concat()).await.unwrap();
            while client.is_connected() {
                context.sleep(Duration::from_millis(10)).await;
            }
            context.current().duration_since(start_time).unwrap()
        })
    }

    /// A mock server ignores the attempts that start within `outage`, and answers each later one after `delay`.
    ///
    /// Returns the time from the end of `outage` to the connection, and the maximum count of open attempts in `outage`.
    fn measure_dialing(outage: Duration, delay: Duration) -> (Duration, usize) {
        deterministic::Runner::timed(outage + Duration::from_secs(60)).start(|context| async move {
            let (key, address) = (SigningKey::from_seed(&[0; 32]), ([127, 0, 0, 1], 3000).into());
            let (mut listener, client_key) = (context.bind(address).await.unwrap(), SigningKey::from_seed(&[1; 32]));
            let client =
                Client::<MockProtocol>::new(context.child("client"), client_key, address, key.get_public_key());
            let end_time = context.current() + outage;
            let serve_attempt = async |sink, mut stream: commonware_runtime::StreamOf<deterministic::Context>| {
                if context.current() < end_time {
                    while stream.recv(1).await.is_ok() {}
                    return;
                }
                context.sleep(delay).await;
                let (namespace, is_allowed) = (format_namespace::<MockProtocol>(), |_| async { true });
                let handshake = create_handshake(&key);
                let connection =
                    handshake.listen(context.child("server"), &namespace, MAX_RECORD_SIZE, is_allowed, stream, sink);
                if let Ok(_connection) = connection.await {
                    std::future::pending().await
                }
            };
            let (mut attempts, mut max_count) = (FuturesUnordered::new(), 0);
            // A call waits for the first attempt, so the cancellation of a later one must not count as a failure.
            let mut disconnection = std::pin::pin!(client.wait_until_disconnected());
            loop {
                tokio::select! {
                    biased;
                    () = client.wait_until_connected() => break,
                    () = &mut disconnection, if outage.is_zero() => panic!("the client gave up on its first attempt"),
                    Some(()) = attempts.next() => {}
                    Ok((_, sink, stream)) = listener.accept() => attempts.push(serve_attempt(sink, stream)),
                }
                if context.current() < end_time {
                    max_count = max_count.max(attempts.len());
                }
            }
            (context.current().duration_since(end_time).unwrap(), max_count)
        })
    }

    #[test]
    fn times_out_while_a_server_sends_responses_to_no_call() {
        const TIMEOUT: Duration = Duration::from_secs(1);
        deterministic::Runner::timed(60 * TIMEOUT).start(|context| async move {
            let (key, address) = (SigningKey::from_seed(&[0; 32]), ([127, 0, 0, 1], 3000).into());
            let (mut listener, client_key) = (context.bind(address).await.unwrap(), SigningKey::from_seed(&[1; 32]));
            let client =
                Client::<MockProtocol>::new(context.child("client"), client_key, address, key.get_public_key());
            let (_, sink, stream) = listener.accept().await.unwrap();
            let (namespace, is_allowed) = (format_namespace::<MockProtocol>(), |_| async { true });
            let handshake = create_handshake(&key);
            let connection =
                handshake.listen(context.child("server"), &namespace, MAX_RECORD_SIZE, is_allowed, stream, sink);
            let (_, mut sender, _receiver) = connection.await.unwrap();
            let (priority, payload) = (Priority::Normal, vec![0; 4_096].into());
            let response = Message { kind: MessageKind::Payload, priority, call_id: 0, payload };
            let request = EncodedRequest::new(&()).unwrap().with_priority(priority);
            let make_calls = async {
                // The first response ends call 0.
                let _ = client.call_encoded(request.clone(), TIMEOUT).await;
                client.call_encoded(request, TIMEOUT).await
            };
            let repeat_response = async {
                loop {
                    context.sleep(TIMEOUT / 10).await;
                    sender.send_many([response.encode_record(0..4_096)]).await.unwrap();
                }
            };
            tokio::select! {
                biased;
                result = make_calls => assert_eq!(result, Err(LinkError::Timeout(TIMEOUT))),
                () = repeat_response => {}
            }
        });
    }

    #[test]
    fn keeps_few_attempts_open_to_a_silent_server() {
        let (connection_time, max_count) = measure_dialing(Duration::from_secs(60), Duration::ZERO);
        assert!(max_count <= 9, "{max_count} attempts were open");
        assert!(connection_time < Duration::from_millis(250), "{connection_time:?}");
    }

    #[test]
    fn connects_to_a_slow_server() {
        for delay in [300, 700, 3_000, 12_000, 14_500].map(Duration::from_millis) {
            assert!(measure_dialing(Duration::ZERO, delay).0 < delay + Duration::from_millis(50), "delay {delay:?}");
            for outage in [100, 6_500, 13_000].map(Duration::from_millis) {
                assert!(measure_dialing(outage, delay).0 < 2 * delay, "outage {outage:?}, delay {delay:?}");
            }
        }
    }

    #[test]
    fn limits_rate_of_unsolicited_records_from_a_server() {
        let response = Message::create_empty(MessageKind::Overloaded, Priority::Urgent, 0);
        for record in [IoBufs::default(), response.encode_record(0..0)] {
            assert_eq!(measure_reading(vec![record; 2_500]).as_secs(), 2);
        }
    }
}
