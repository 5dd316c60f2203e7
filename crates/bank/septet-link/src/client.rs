//! The calling end of a link.

use std::{
    collections::BTreeMap,
    marker::PhantomData,
    net::SocketAddr,
    sync::Arc,
    time::{Duration, SystemTime},
};

use anyhow::Context as _;
use bytes::Bytes;
use commonware_runtime::Handle;
use commonware_stream::{Receiver, Sender, Upgrader as _, sake};
use futures::{FutureExt as _, StreamExt as _, future::BoxFuture, stream::FuturesUnordered};
use parking_lot::Mutex;
use septet_crypto::{PublicKey, SigningKey};
use tokio::sync::{Semaphore, oneshot};

use crate::{
    Environment, LinkError, PeerAddress, Priority, Protocol, ResponseLimit, TransferProgress, Watched,
    connection::{MAX_SILENCE_TIMEOUT, MIN_SILENCE_TIMEOUT, ReadSettings, SilenceError, run_connection},
    convert_public_key, encode_message,
    frame::{Fragment, MAX_RECORD_SIZE, Message, MessageKind, Reassembler},
    handshake::{HANDSHAKE_TIMEOUT, Handshake, LINK_VERSION, create_handshake, format_namespace},
    outbox::{ByteBudget, Outbox},
    resolution::AddressCache,
    run_with_timeout,
};

/// Attempts overlap, so that a slow link can finish its handshake and a lost packet does not delay reconnection.
const DIAL_INTERVAL: Duration = Duration::from_millis(200);
/// The attempt with `attempt_index` is cancelled after this time, doubled for each factor 2 of that index.
///
/// At most nine attempts are thus open at once, and one that lasts for a given time starts within that time.
const MIN_ATTEMPT_TIMEOUT: Duration = DIAL_INTERVAL.saturating_mul(2);
/// With this many doublings, an attempt reaches [`HANDSHAKE_TIMEOUT`].
const MAX_DOUBLING_COUNT: u32 = 6;
/// Prevents a busy loop against a server that closes every connection after the handshake.
const RECONNECT_DELAY: Duration = Duration::from_millis(50);
/// A warning follows this many consecutive failed handshakes. A restart or a change of keys causes fewer.
const LOGGED_REFUSAL_COUNT: u64 = 25;
/// A transfer that is slower than this counts as stalled, so that a faulty server cannot keep a call open forever.
const MIN_BYTES_PER_S: f64 = 8_192.0;

/// A request that is encoded once and can be sent to several servers. Cloning does not copy the bytes.
pub struct EncodedRequest<P> {
    payload: Bytes,
    priority: Priority,
    response_limit: ResponseLimit,
    observers: Vec<TransferProgress>,
    protocol: PhantomData<P>,
}

impl<P: Protocol> EncodedRequest<P> {
    /// Encodes `request`. Fails if it exceeds [`Protocol::MAX_MESSAGE_SIZE`].
    pub fn new(request: &P::Request) -> Result<Self, LinkError> {
        Ok(Self {
            payload: encode_message::<P>(request)?,
            priority: P::get_priority(request),
            response_limit: P::get_response_limit(request),
            observers: Vec::new(),
            protocol: PhantomData,
        })
    }

    /// Replaces the priority that the protocol gives the request.
    pub fn with_priority(self, priority: Priority) -> Self {
        Self { priority, ..self }
    }

    /// Returns a copy whose calls also count their bytes in `progress`, unless they are [`Priority::Urgent`].
    pub fn report_to(&self, progress: TransferProgress) -> Self {
        let mut request = self.clone();
        request.observers.push(progress);
        request
    }
}

impl<P> Clone for EncodedRequest<P> {
    fn clone(&self) -> Self {
        Self {
            payload: self.payload.clone(),
            priority: self.priority,
            response_limit: self.response_limit.clone(),
            observers: self.observers.clone(),
            protocol: PhantomData,
        }
    }
}

/// A reconnecting connection to one server. Clones share it, and it closes when the last clone is dropped.
pub struct Client<P> {
    inner: Arc<ClientInner>,
    protocol: PhantomData<P>,
}

impl<P> Clone for Client<P> {
    fn clone(&self) -> Self {
        Self { inner: self.inner.clone(), protocol: PhantomData }
    }
}

struct ClientInner {
    address: PeerAddress,
    status: Arc<SharedStatus>,
    /// The runtime's timer, type-erased so that `Client` has no runtime parameter.
    sleep: Box<dyn Fn(Duration) -> BoxFuture<'static, ()> + Send + Sync>,
    get_time: Box<dyn Fn() -> SystemTime + Send + Sync>,
    task: Mutex<Handle<()>>,
}

impl Drop for ClientInner {
    fn drop(&mut self) {
        self.task.get_mut().abort();
    }
}

impl<P: Protocol> Client<P> {
    /// Starts connecting to the server that holds `server_key` at `address`. The connection is a task of `context`.
    ///
    /// A DNS name is looked up again whenever there is no connection.
    pub fn new<E: Environment>(
        context: E,
        signing_key: SigningKey,
        address: impl Into<PeerAddress>,
        server_key: PublicKey,
    ) -> Self {
        let address = address.into();
        let status = Arc::new(SharedStatus(Watched::new(Status::Starting)));
        let clock = Arc::new(context.child("clock"));
        let get_time = Box::new({
            let clock = clock.clone();
            move || clock.current()
        });
        let dialer = Dialer {
            handshake: create_handshake(&signing_key),
            address,
            sockets: AddressCache::new(address),
            server_key,
            status: status.clone(),
        };
        let task = Mutex::new(context.spawn(|context| dialer.maintain_connection::<P, E>(context)));
        let sleep = Box::new(move |duration| clock.sleep(duration).boxed());
        Self { inner: Arc::new(ClientInner { address, status, sleep, get_time, task }), protocol: PhantomData }
    }

    /// Sends `request` and waits at most `timeout` for the response.
    ///
    /// Below [`Priority::Urgent`], `timeout` starts again while the request, the response or an earlier call of the same
    /// priority crosses the link. Such a call stops sending, at both ends, when it times out or its future is dropped.
    ///
    /// Fails immediately while disconnected, except that it waits for the outcome of the first connection attempt.
    /// At the protocol's limit of calls or bytes in flight, it waits for capacity within `timeout`.
    pub async fn call(&self, request: P::Request, timeout: Duration) -> Result<P::Response, LinkError> {
        let encoded_request = EncodedRequest::new(&request)?;
        drop(request);
        self.call_encoded(encoded_request, timeout).await
    }

    /// Like [`Client::call`], for a request that is already encoded.
    pub async fn call_encoded(&self, request: EncodedRequest<P>, timeout: Duration) -> Result<P::Response, LinkError> {
        let EncodedRequest { payload, priority, response_limit, mut observers, .. } = request;
        let progress = (priority != Priority::Urgent).then(TransferProgress::default);
        observers.extend(progress.clone());
        let exchange = async {
            let session = self.inner.status.wait_for_first_attempt().await?;
            session.exchange_messages(payload, priority, observers, (self.inner.get_time)()).await
        };
        let response = tokio::select! {
            biased;
            response = exchange => response.ok_or_else(|| LinkError::Disconnected(self.inner.address.into()))?,
            () = self.wait_until_stalled(progress, timeout) => return Err(LinkError::Timeout(timeout)),
        };
        match response.kind {
            MessageKind::Payload if !response_limit.accepts(&response.payload) => Err(LinkError::Malformed(format!(
                "a response of {} bytes does not fit its request",
                response.payload.len()
            ))),
            MessageKind::Payload => {
                borsh::from_slice(&response.payload).map_err(|error| LinkError::Malformed(error.to_string()))
            }
            kind @ (MessageKind::Notification | MessageKind::Cancellation | MessageKind::Acknowledgement) => {
                Err(LinkError::Malformed(format!("the response has kind {kind:?}")))
            }
            MessageKind::Overloaded => Err(LinkError::Overloaded),
            MessageKind::MalformedRequest => Err(LinkError::Malformed("the server cannot decode the request".into())),
            MessageKind::ResponseTooLarge => Err(LinkError::MessageTooLarge { limit: P::MAX_MESSAGE_SIZE }),
        }
    }

    async fn wait_until_stalled(&self, progress: Option<TransferProgress>, timeout: Duration) {
        let mut previous_count = 0;
        loop {
            (self.inner.sleep)(timeout).await;
            let byte_count = progress.as_ref().map_or(0, TransferProgress::count_bytes);
            if (byte_count - previous_count) as f64 <= MIN_BYTES_PER_S * timeout.as_secs_f64() {
                return;
            }
            previous_count = byte_count;
        }
    }

    /// Queues `request` without waiting. The server runs the handler and discards the response.
    ///
    /// Fails unless a connection is established and its queue has capacity. Success does not imply delivery.
    pub fn send(&self, request: P::Request) -> Result<(), LinkError> {
        self.send_encoded(EncodedRequest::new(&request)?)
    }

    /// Like [`Client::send`], for a request that is already encoded.
    pub fn send_encoded(&self, request: EncodedRequest<P>) -> Result<(), LinkError> {
        let Status::Connected(session) = self.inner.status.0.lock().clone() else {
            return Err(LinkError::Disconnected(self.inner.address.into()));
        };
        let reservation = session.byte_budget.try_reserve(request.payload.len()).ok_or(LinkError::Overloaded)?;
        let EncodedRequest { payload, priority, .. } = request;
        session.outbox.push(Message { kind: MessageKind::Notification, priority, call_id: 0, payload }, reservation);
        Ok(())
    }

    /// Returns whether a connection is established.
    pub fn is_connected(&self) -> bool {
        matches!(*self.inner.status.0.lock(), Status::Connected(_))
    }

    /// Returns whether a request of `priority` waits because the link is too slow.
    pub fn has_backlog(&self, priority: Priority) -> bool {
        let now = (self.inner.get_time)();
        matches!(&*self.inner.status.0.lock(), Status::Connected(session) if session.outbox.has_backlog(priority, now))
    }

    /// Returns how long the server has sent no response since a call, or `None` if there is no connection.
    ///
    /// A call counts even if it was cancelled. The result is zero if the server has responded since the last call.
    pub fn get_response_delay(&self) -> Option<Duration> {
        let Status::Connected(session) = self.inner.status.0.lock().clone() else { return None };
        let start_time = session.calls.lock().unanswered_since;
        Some(start_time.and_then(|time| (self.inner.get_time)().duration_since(time).ok()).unwrap_or_default())
    }

    /// Waits, without a timeout, until a connection is established.
    pub async fn wait_until_connected(&self) {
        self.inner.status.0.wait_until(|status| matches!(status, Status::Connected(_)).then_some(())).await;
    }

    /// Waits, without a timeout, until a connection has failed and no other is established.
    pub async fn wait_until_disconnected(&self) {
        self.inner.status.0.wait_until(|status| matches!(status, Status::Disconnected).then_some(())).await;
    }
}

#[derive(Clone)]
enum Status {
    Starting,
    Connected(Arc<Session>),
    Disconnected,
}

struct SharedStatus(Watched<Status>);

impl SharedStatus {
    fn set(&self, status: Status) {
        if let Status::Connected(session) = self.0.update(|current| std::mem::replace(current, status)) {
            session.close();
        }
    }

    async fn wait_for_first_attempt(&self) -> Option<Arc<Session>> {
        let get_outcome = |status: &mut Status| match status {
            Status::Starting => None,
            Status::Connected(session) => Some(Some(session.clone())),
            Status::Disconnected => Some(None),
        };
        self.0.wait_until(get_outcome).await
    }
}

/// The calls of one established connection.
struct Session {
    outbox: Outbox,
    call_permits: Semaphore,
    byte_budget: ByteBudget,
    calls: Mutex<PendingCalls>,
}

#[derive(Default)]
struct PendingCalls {
    next_call_id: u64,
    response_count: u64,
    /// The time of the first call after the last response.
    unanswered_since: Option<SystemTime>,
    by_id: BTreeMap<u64, PendingCall>,
}

struct PendingCall {
    responder: oneshot::Sender<Message>,
    priority: Priority,
    observers: Vec<TransferProgress>,
}

/// Unregisters a call that completes, times out or is cancelled.
struct CallGuard<'a> {
    session: &'a Session,
    call_id: u64,
}

impl Drop for CallGuard<'_> {
    fn drop(&mut self) {
        let (Self { session, call_id }, call) = (&*self, self.session.calls.lock().by_id.remove(&self.call_id));
        if let Some(PendingCall { priority, .. }) = call
            && priority != Priority::Urgent
            && !session.outbox.remove_message(priority, *call_id)
            && let Some(reservation) = session.byte_budget.try_reserve(0)
        {
            session.outbox.push(Message::create_empty(MessageKind::Cancellation, priority, *call_id), reservation);
        }
    }
}

impl Session {
    fn new<P: Protocol>() -> Self {
        Self {
            outbox: Outbox::default(),
            call_permits: Semaphore::new(P::MAX_CALLS_IN_FLIGHT),
            byte_budget: ByteBudget::new(P::MAX_BYTES_IN_FLIGHT),
            calls: Mutex::default(),
        }
    }

    /// Sends `payload` and returns the response, or `None` if the session closes first.
    async fn exchange_messages(
        &self,
        payload: Bytes,
        priority: Priority,
        observers: Vec<TransferProgress>,
        now: SystemTime,
    ) -> Option<Message> {
        let _permit = self.call_permits.acquire().await.ok()?;
        let reservation = self.byte_budget.reserve(payload.len()).await?;
        let (responder, response) = oneshot::channel();
        let guard = self.register_call(PendingCall { responder, priority, observers }, now)?;
        self.outbox
            .push(Message { kind: MessageKind::Payload, priority, call_id: guard.call_id, payload }, reservation);
        response.await.ok()
    }

    fn register_call(&self, call: PendingCall, now: SystemTime) -> Option<CallGuard<'_>> {
        let mut calls = self.calls.lock();
        if self.call_permits.is_closed() {
            return None;
        }
        let call_id = calls.next_call_id;
        calls.next_call_id += 1;
        calls.unanswered_since.get_or_insert(now);
        calls.by_id.insert(call_id, call);
        Some(CallGuard { session: self, call_id })
    }

    /// Counts `fragment` for its call, and for the later calls of its priority, which wait behind it.
    ///
    /// A fragment of no pending call counts for none, because a faulty server can send any number of those.
    fn record_fragment(&self, fragment: &Fragment) {
        let calls = self.calls.lock();
        if calls.by_id.get(&fragment.call_id).is_none_or(|call| call.priority != fragment.priority) {
            return;
        }
        for (call_id, call) in calls.by_id.range(fragment.call_id..) {
            if call.priority == fragment.priority {
                call.observers.iter().for_each(|item| item.add_fragment(fragment, *call_id == fragment.call_id));
            }
        }
    }

    /// Returns `false` if the server has sent more responses than there were calls.
    fn deliver_response(&self, response: Message) -> bool {
        let mut calls = self.calls.lock();
        if let Some(call) = calls.by_id.remove(&response.call_id) {
            let _ = call.responder.send(response);
        }
        calls.response_count += 1;
        calls.unanswered_since = None;
        calls.response_count <= calls.next_call_id
    }

    fn close(&self) {
        self.call_permits.close();
        self.byte_budget.close();
        self.calls.lock().by_id.clear();
    }
}

struct Dialer {
    handshake: Handshake,
    address: PeerAddress,
    sockets: AddressCache,
    server_key: PublicKey,
    status: Arc<SharedStatus>,
}

impl Drop for Dialer {
    fn drop(&mut self) {
        self.status.set(Status::Disconnected);
    }
}

impl Dialer {
    async fn maintain_connection<P: Protocol, E: Environment>(self, context: E) {
        let mut silence_timeout = MIN_SILENCE_TIMEOUT;
        loop {
            let connection = tokio::select! {
                biased;
                never = self.sockets.refresh_sockets(&context) => match never {},
                connection = self.dial_until_connected::<P, E>(&context) => connection,
            };
            let session = Arc::new(Session::new::<P>());
            self.status.set(Status::Connected(session.clone()));
            tracing::debug!(protocol = P::NAME, address = %self.address, "connected");
            let deliver_response = |response| session.deliver_response(response);
            let stable_time = context.current() + 2 * silence_timeout;
            let reassembler = Reassembler::new(P::MAX_MESSAGE_SIZE, ByteBudget::new(P::MAX_BYTES_IN_FLIGHT));
            let settings = ReadSettings { silence_timeout, reassembler, rate_limiter: None };
            let record_fragment = |fragment: &Fragment| session.record_fragment(fragment);
            let error =
                run_connection::<P>(&context, connection, &session.outbox, settings, deliver_response, record_fragment)
                    .await;
            // An early timeout can mean that the link is too slow for one record, so the next connection gets longer.
            silence_timeout = if error.is::<SilenceError>() && context.current() < stable_time {
                MAX_SILENCE_TIMEOUT.min(2 * silence_timeout)
            } else {
                MIN_SILENCE_TIMEOUT
            };
            self.status.set(Status::Disconnected);
            tracing::info!(protocol = P::NAME, address = %self.address, %error, "connection lost");
            metrics::counter!("septet_link_disconnections_total", "protocol" => P::NAME).increment(1);
            context.sleep(RECONNECT_DELAY).await;
        }
    }

    async fn dial_until_connected<P: Protocol, E: Environment>(
        &self,
        context: &E,
    ) -> (impl Sender + use<P, E>, impl Receiver + use<P, E>) {
        let mut attempts = FuturesUnordered::new();
        let (mut attempt_index, mut refusal_count) = (0_u64, 0_u64);
        loop {
            attempt_index = if attempts.is_empty() { 0 } else { attempt_index + 1 };
            let timeout = MIN_ATTEMPT_TIMEOUT * (1 << attempt_index.trailing_zeros().min(MAX_DOUBLING_COUNT));
            attempts.push(run_with_timeout(context, timeout, self.dial_once::<P, E>(context)));
            let mut interval = std::pin::pin!(context.sleep(DIAL_INTERVAL));
            loop {
                tokio::select! {
                    biased;
                    Some(result) = attempts.next() => match result {
                        Some(Ok(connection)) => return connection,
                        // An earlier attempt may still succeed.
                        None => {}
                        Some(Err(error)) => {
                            tracing::debug!(protocol = P::NAME, address = %self.address, %error, "cannot connect");
                            refusal_count = if error.is::<sake::Error>() { refusal_count + 1 } else { 0 };
                            if refusal_count == LOGGED_REFUSAL_COUNT {
                                self.log_refusal::<P>();
                            }
                            self.status.set(Status::Disconnected);
                        }
                    },
                    () = &mut interval => break,
                }
            }
        }
    }

    fn log_refusal<P: Protocol>(&self) {
        tracing::warn!(
            protocol = P::NAME,
            address = %self.address,
            link_version = LINK_VERSION,
            "the server ends every handshake: it runs a release with another link version, or has other keys than \
             this process expects; every process of every bank must run the same release"
        );
    }

    async fn dial_once<P: Protocol, E: Environment>(
        &self,
        context: &E,
    ) -> anyhow::Result<(impl Sender + use<P, E>, impl Receiver + use<P, E>)> {
        let attempt = async {
            let sockets = self.sockets.wait_for_sockets().await;
            anyhow::ensure!(!sockets.is_empty(), "the host name has no address");
            let attempts = sockets.into_iter().map(|socket| Box::pin(self.dial_socket::<P, E>(context, socket)));
            Ok(futures::future::select_ok(attempts).await?.0)
        };
        run_with_timeout(context, HANDSHAKE_TIMEOUT, attempt).await.context("the handshake timed out")?
    }

    async fn dial_socket<P: Protocol, E: Environment>(
        &self,
        context: &E,
        socket: SocketAddr,
    ) -> anyhow::Result<(impl Sender + use<P, E>, impl Receiver + use<P, E>)> {
        let (sink, stream) = context.dial(socket).await?;
        let (namespace, server_key) = (format_namespace::<P>(), convert_public_key(&self.server_key));
        let handshake = self.handshake.clone();
        Ok(handshake.dial(context.child("dial"), &namespace, MAX_RECORD_SIZE, server_key, stream, sink).await?)
    }
}
