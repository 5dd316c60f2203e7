//! The serving end of a link.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    future::Future,
    net::SocketAddr,
    sync::{Arc, OnceLock},
    time::{Duration, SystemTime},
};

use anyhow::Context as _;
use bytes::Bytes;
use commonware_cryptography::ed25519;
use commonware_runtime::{Handle, Listener as _, SinkOf, Stream as _, StreamOf};
use commonware_stream::Upgrader as _;
use futures::{FutureExt as _, future::BoxFuture};
use parking_lot::Mutex;
use septet_crypto::{PublicKey, SigningKey};
use tokio::sync::{Semaphore, oneshot};

use crate::{
    AllowedCaller, Environment, LinkError, Priority, Protocol,
    connection::{MAX_SILENCE_TIMEOUT, ReadSettings, run_connection},
    convert_public_key, encode_message,
    frame::{MAX_RECORD_SIZE, Message, MessageKind, Reassembler},
    handshake::{
        HANDSHAKE_TIMEOUT, Handshake, LINK_VERSION, create_handshake, format_namespace, is_signature_mismatch,
    },
    outbox::{ByteBudget, Outbox},
    pacing::RateLimiter,
    public_list::{InspectedStream, OFFER_MARKER, PublicList, REQUEST_MARKER},
};

/// Beyond this many unauthenticated connections the oldest is closed, so idle sockets cannot exclude a peer.
const MAX_PENDING_HANDSHAKES: usize = 512;
/// The workers of one bank share a key.
const MAX_CONNECTIONS_PER_KEY: usize = 64;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
/// A refused caller dials five times a second, and anyone can claim its key.
const REFUSAL_LOG_INTERVAL: Duration = Duration::from_secs(60);

/// A running server. Dropping the value does not stop it.
pub struct Server {
    /// The bound address, with the assigned port if the requested port was 0.
    pub address: SocketAddr,
    /// Aborting this task closes the listener and all connections.
    pub task: Handle<()>,
    /// Who is connected.
    pub callers: ConnectedCallers,
}

/// The callers that have an authenticated connection to one server.
#[derive(Clone)]
pub struct ConnectedCallers(Arc<[Arc<Caller>]>);

impl ConnectedCallers {
    /// Returns whether a holder of `key` is connected now.
    pub fn contains(&self, key: &PublicKey) -> bool {
        let is_connected = |caller: &Caller| caller.connection_permits.available_permits() < MAX_CONNECTIONS_PER_KEY;
        self.0.iter().any(|caller| caller.key == *key && is_connected(caller))
    }
}

/// Binds `address` and answers calls from the `allowed_callers` in a task of `context`.
///
/// `handler` receives the caller's authenticated key. Until it first waits, it delays later requests of its connection.
/// It runs to completion even if the caller times out or disconnects, so a handler that waits needs its own timeout.
pub async fn serve<P: Protocol, Fut>(
    context: impl Environment,
    address: SocketAddr,
    signing_key: SigningKey,
    allowed_callers: impl IntoIterator<Item: Into<AllowedCaller>>,
    handler: impl Fn(PublicKey, P::Request) -> Fut + Send + Sync + 'static,
) -> Result<Server, LinkError>
where
    Fut: Future<Output = P::Response> + Send + 'static,
{
    serve_with_public_list::<P, Fut>(context, address, signing_key, allowed_callers, Arc::default(), handler).await
}

/// Like [`serve`], and gives the items of `public_list` to anyone who asks.
pub async fn serve_with_public_list<P: Protocol, Fut>(
    context: impl Environment,
    address: SocketAddr,
    signing_key: SigningKey,
    allowed_callers: impl IntoIterator<Item: Into<AllowedCaller>>,
    public_list: Arc<PublicList>,
    handler: impl Fn(PublicKey, P::Request) -> Fut + Send + Sync + 'static,
) -> Result<Server, LinkError>
where
    Fut: Future<Output = P::Response> + Send + 'static,
{
    let service = Arc::new(Service::<P> {
        handshake: create_handshake(&signing_key),
        callers: allowed_callers
            .into_iter()
            .map(|allowed| Arc::new(Caller::new::<P>(allowed.into())))
            .map(|caller| (convert_public_key(&caller.key), caller))
            .collect(),
        public_list,
        handler: Box::new(move |key, request| handler(key, request).boxed()),
    });
    let listener = context.bind(address).await.map_err(|_| LinkError::Bind(address))?;
    let address = listener.local_addr().map_err(|_| LinkError::Bind(address))?;
    let callers = ConnectedCallers(service.callers.values().cloned().collect());
    Ok(Server { address, callers, task: context.spawn(|context| service.accept_connections(context, listener)) })
}

/// The limits that all connections of one key share.
struct Caller {
    key: PublicKey,
    connection_permits: Semaphore,
    call_permits: Arc<Semaphore>,
    rate_limiter: Option<RateLimiter>,
    partial_request_budget: ByteBudget,
    request_budget: ByteBudget,
    response_budget: ByteBudget,
    refusal_log_time: Mutex<Option<SystemTime>>,
}

impl Caller {
    fn new<P: Protocol>(AllowedCaller { key, limits }: AllowedCaller) -> Self {
        Self {
            key,
            connection_permits: Semaphore::new(MAX_CONNECTIONS_PER_KEY),
            call_permits: Arc::new(Semaphore::new(P::MAX_CALLS_IN_FLIGHT)),
            rate_limiter: limits.map(RateLimiter::new),
            partial_request_budget: ByteBudget::new(P::MAX_BYTES_IN_FLIGHT),
            request_budget: ByteBudget::new(P::MAX_BYTES_IN_FLIGHT),
            response_budget: ByteBudget::new(P::MAX_BYTES_IN_FLIGHT),
            refusal_log_time: Mutex::default(),
        }
    }

    /// Logs that a handshake from `address` claimed this caller's key with an invalid signature.
    fn log_refusal<P: Protocol>(&self, address: SocketAddr, now: SystemTime) {
        let mut log_time = self.refusal_log_time.lock();
        if log_time.is_some_and(|time| (time..time + REFUSAL_LOG_INTERVAL).contains(&now)) {
            return;
        }
        *log_time = Some(now);
        tracing::warn!(
            protocol = P::NAME,
            %address,
            key = %self.key,
            link_version = LINK_VERSION,
            "refused a handshake: the caller runs a release with another link version, or expects another process or \
             key at this address; every process of every bank must run the same release"
        );
    }

    fn create_read_settings<P: Protocol>(&self) -> ReadSettings<'_> {
        let rate_limiter = self.rate_limiter.as_ref();
        let max_request_size = rate_limiter.map_or(P::MAX_MESSAGE_SIZE, |limiter| limiter.limits.max_request_size);
        let reassembler = Reassembler::new(max_request_size, self.partial_request_budget.clone());
        ReadSettings { silence_timeout: MAX_SILENCE_TIMEOUT, reassembler, rate_limiter }
    }

    /// Queues a response or a refusal. A caller that does not read its responses gets refusals, and then nothing.
    fn queue_response(&self, outbox: &Outbox, priority: Priority, call_id: u64, response: Result<Bytes, MessageKind>) {
        let (kind, payload) = response.map_or_else(|kind| (kind, Bytes::new()), |bytes| (MessageKind::Payload, bytes));
        match self.response_budget.try_reserve(payload.len()) {
            Some(reservation) => outbox.push(Message { kind, priority, call_id, payload }, reservation),
            None if kind == MessageKind::Payload => {
                self.queue_response(outbox, priority, call_id, Err(MessageKind::Overloaded));
            }
            None => {}
        }
    }
}

/// The responses of one connection.
#[derive(Default)]
struct Responses {
    outbox: Outbox,
    /// The calls below [`Priority::Urgent`] whose handlers are running, unless they are cancelled.
    awaited_call_ids: Mutex<BTreeSet<u64>>,
}

type Handler<P> =
    dyn Fn(PublicKey, <P as Protocol>::Request) -> BoxFuture<'static, <P as Protocol>::Response> + Send + Sync;

struct Service<P: Protocol> {
    handshake: Handshake,
    callers: BTreeMap<ed25519::PublicKey, Arc<Caller>>,
    public_list: Arc<PublicList>,
    handler: Box<Handler<P>>,
}

impl<P: Protocol> Service<P> {
    async fn accept_connections<E: Environment>(self: Arc<Self>, context: E, mut listener: E::Listener) {
        // Dropping a sender cancels its handshake.
        let mut pending_handshakes = VecDeque::<oneshot::Sender<()>>::new();
        loop {
            let Ok((address, sink, stream)) = listener.accept().await else {
                tracing::warn!(protocol = P::NAME, "cannot accept a connection");
                context.sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            };
            pending_handshakes.retain(|sender| !sender.is_closed());
            if pending_handshakes.len() == MAX_PENDING_HANDSHAKES {
                pending_handshakes.pop_front();
            }
            let (sender, cancellation) = oneshot::channel();
            pending_handshakes.push_back(sender);
            let service = self.clone();
            // Not a descendant of the connection's task, so that handlers outlive the connection.
            let call_context = context.child("calls");
            context.child("connection").spawn(move |_| async move {
                let Err(error) = service.serve_connection(call_context, address, sink, stream, cancellation).await;
                tracing::debug!(protocol = P::NAME, %error, "incoming connection closed");
            });
        }
    }

    async fn serve_connection<E: Environment>(
        self: Arc<Self>,
        context: E,
        address: SocketAddr,
        sink: SinkOf<E>,
        mut stream: StreamOf<E>,
        cancellation: oneshot::Receiver<()>,
    ) -> anyhow::Result<std::convert::Infallible> {
        let namespace = format_namespace::<P>();
        let claimed_caller = OnceLock::new();
        let is_allowed =
            |key| std::future::ready(self.callers.get(&key).is_some_and(|caller| claimed_caller.set(caller).is_ok()));
        let handshake = async {
            let first_byte = stream.recv(1).await?.coalesce();
            if first_byte.as_ref() == [REQUEST_MARKER] {
                self.public_list.answer_request(&context, sink, stream).await?;
                anyhow::bail!("the caller has read the public list");
            } else if first_byte.as_ref() == [OFFER_MARKER] {
                self.public_list.answer_offer(sink, stream).await?;
                anyhow::bail!("the caller has extended the public list");
            }
            let stream = InspectedStream::new(first_byte, stream);
            let handshake = self.handshake.clone();
            let result =
                handshake.listen(context.child("listen"), &namespace, MAX_RECORD_SIZE, is_allowed, stream, sink).await;
            if result.as_ref().is_err_and(is_signature_mismatch)
                && let Some(caller) = claimed_caller.get()
            {
                caller.log_refusal::<P>(address, context.current());
            }
            Ok(result?)
        };
        let (key, sender, receiver) = tokio::select! {
            biased;
            result = handshake => result?,
            _ = cancellation => anyhow::bail!("more than {MAX_PENDING_HANDSHAKES} handshakes are pending"),
            () = context.sleep(HANDSHAKE_TIMEOUT) => anyhow::bail!("the handshake timed out"),
        };
        let caller = &self.callers[&key];
        let _permit = caller.connection_permits.try_acquire().context("the caller has too many connections")?;
        let responses = Arc::new(Responses::default());
        let handle_message = |message: Message| {
            if message.kind != MessageKind::Cancellation {
                self.start_call(&context, caller, &responses, message);
            } else if message.priority != Priority::Urgent
                && !responses.awaited_call_ids.lock().remove(&message.call_id)
            {
                responses.outbox.remove_message(message.priority, message.call_id);
            }
            true
        };
        let settings = caller.create_read_settings::<P>();
        Err(run_connection::<P>(&context, (sender, receiver), &responses.outbox, settings, handle_message, |_| ())
            .await)
    }

    fn start_call(
        self: &Arc<Self>,
        context: &impl Environment,
        caller: &Arc<Caller>,
        responses: &Arc<Responses>,
        request: Message,
    ) {
        let Message { kind, priority, call_id, payload } = request;
        let expects_response = kind != MessageKind::Notification;
        let call_permit = caller.call_permits.clone().try_acquire_owned().ok();
        let Some(permits) = call_permit.zip(caller.request_budget.try_reserve(payload.len())) else {
            metrics::counter!("septet_link_refused_calls_total", "protocol" => P::NAME).increment(1);
            if expects_response {
                caller.queue_response(&responses.outbox, priority, call_id, Err(MessageKind::Overloaded));
            }
            return;
        };
        let is_cancellable = expects_response && priority != Priority::Urgent;
        if is_cancellable {
            responses.awaited_call_ids.lock().insert(call_id);
        }
        let (service, caller, responses) = (self.clone(), caller.clone(), Arc::downgrade(responses));
        let mut call = Box::pin(async move {
            let response = service.answer_request(caller.key, payload).await;
            drop(permits);
            if expects_response && let Some(responses) = responses.upgrade() {
                let mut awaited_call_ids = responses.awaited_call_ids.lock();
                if !is_cancellable || awaited_call_ids.remove(&call_id) {
                    caller.queue_response(&responses.outbox, priority, call_id, response);
                }
            }
        });
        // Most notifications complete without waiting, and a task would cost more than they do.
        if call.as_mut().now_or_never().is_none() {
            context.child("call").spawn(move |_| call);
        }
    }

    async fn answer_request(&self, caller_key: PublicKey, payload: Bytes) -> Result<Bytes, MessageKind> {
        let request = borsh::from_slice(&payload).map_err(|_| MessageKind::MalformedRequest)?;
        drop(payload);
        encode_message::<P>(&(self.handler)(caller_key, request).await).map_err(|error| {
            tracing::error!(protocol = P::NAME, %error, "cannot encode a response");
            MessageKind::ResponseTooLarge
        })
    }
}
