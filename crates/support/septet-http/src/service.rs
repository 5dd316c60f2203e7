//! Serves one accepted connection.

use std::{
    convert::Infallible,
    future::poll_fn,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    task::{Context, ready},
    time::Duration,
};

use axum::{
    Router,
    http::{Extensions, Request, Response, StatusCode, Version},
    response::IntoResponse as _,
};
use hyper::body::{Body as _, Incoming};
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    server::conn::auto,
};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpStream,
    sync::Notify,
    time::{Instant, sleep, timeout},
};
use tower::ServiceExt as _;

use crate::{
    ConnectionHandle, HttpLimits, SharedBody, TlsIdentity,
    connections::Signals,
    handlers::{HandlerQueue, Handlers},
    output::{MonitoredStream, OutputMonitor, ReservedBody},
    upload::{CountedBody, UploadCounter},
};

const MAX_HEADER_BYTES: u32 = 32 << 10;
/// What each request counts for the state of its stream and its task.
const REQUEST_OVERHEAD_BYTES: usize = 4 << 10;
/// What each header of a request counts beyond its value, for its entry in the header map.
const HEADER_OVERHEAD_BYTES: usize = 128;
/// Time for responses in progress, such as a download, to finish on a connection that has no new requests.
const IDLE_DRAIN_TIMEOUT: Duration = Duration::from_mins(30);

pub(crate) struct Service {
    pub router: Router,
    pub tls: Option<TlsIdentity>,
    pub limits: HttpLimits,
}

/// What the requests of one connection share with its task.
#[derive(Default)]
struct Activity {
    has_new_request: AtomicBool,
    request_arrived: Notify,
    output: OutputMonitor,
    /// What each request gets as its extensions.
    extensions: Extensions,
}

impl Service {
    /// Returns when the client or a limit has ended the connection.
    pub async fn serve_stream(
        &self,
        stream: TcpStream,
        handle: &ConnectionHandle,
        signals: &Signals,
        extensions: Extensions,
    ) {
        let shutdown = Notify::new();
        let activity = Arc::new(Activity { extensions, ..Activity::default() });
        let serve = async {
            let Some(tls) = &self.tls else { return self.serve_connection(stream, handle, &activity, &shutdown).await };
            if let Ok(Ok(stream)) = timeout(self.limits.idle_timeout, tls.acceptor.accept(stream)).await {
                self.serve_connection(stream, handle, &activity, &shutdown).await;
            }
        };
        // Even a connection that is drained as soon as it is accepted serves its first request.
        let drain = async {
            signals.drain.notified().await;
            let request_shutdown = async {
                activity.request_arrived.notified().await;
                shutdown.notify_one();
                std::future::pending::<()>().await;
            };
            let _ = timeout(self.limits.drain_timeout, request_shutdown).await;
        };
        let expire = async {
            self.wait_until_idle(handle, &activity).await;
            shutdown.notify_one();
            let _ = timeout(IDLE_DRAIN_TIMEOUT, async {
                loop {
                    self.wait_until_idle(handle, &activity).await
                }
            })
            .await;
        };
        tokio::select! {
            biased;
            () = signals.close.notified() => {}
            () = serve => {}
            () = drain => {}
            () = expire => {}
        }
    }

    /// Returns after an `idle_timeout` without a request. Closes a connection whose client has read nothing as long.
    async fn wait_until_idle(&self, handle: &ConnectionHandle, activity: &Activity) {
        loop {
            sleep(self.limits.idle_timeout).await;
            if activity.output.get_blocked_duration() >= self.limits.idle_timeout {
                handle.close_stalled();
            }
            if !activity.has_new_request.swap(false, Ordering::Relaxed) {
                return;
            }
        }
    }

    async fn serve_connection(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        handle: &ConnectionHandle,
        activity: &Arc<Activity>,
        shutdown: &Notify,
    ) {
        let handler = hyper::service::service_fn(|request| self.answer_request(request, handle, activity));
        let stream = TokioIo::new(MonitoredStream::new(stream, activity.output.clone()));
        let mut handlers = Handlers::default();
        let builder = create_connection_builder(&self.limits, handlers.queue.clone());
        let mut connection = pin!(builder.serve_connection(stream, handler));
        loop {
            let poll_connection = |context: &mut Context| {
                ready!(handle.poll_memory_release(context));
                // The first call produces the responses that this poll writes. The second starts the requests that it reads.
                handlers.poll_handlers(context);
                let result = activity.output.poll_connection(handle, connection.as_mut(), context);
                handlers.poll_handlers(context);
                result
            };
            tokio::select! {
                biased;
                _ = poll_fn(poll_connection) => return,
                () = shutdown.notified() => connection.as_mut().graceful_shutdown(),
            }
        }
    }

    /// Every request holds a reservation from its headers until its response is sent, whatever the router does with it.
    fn answer_request(
        &self,
        mut request: Request<Incoming>,
        handle: &ConnectionHandle,
        activity: &Arc<Activity>,
    ) -> impl Future<Output = Result<Response<ReservedBody>, Infallible>> + use<> {
        if !activity.has_new_request.swap(true, Ordering::Relaxed) {
            activity.request_arrived.notify_one();
        }
        let mut reservation = handle.start_request(estimate_request_size(&request));
        let output = (request.version() == Version::HTTP_2).then(|| activity.output.clone());
        if let Some(output) = &output {
            output.enable_lingering_close();
        }
        request.extensions_mut().extend(activity.extensions.clone());
        request.extensions_mut().insert(handle.clone());
        let (counter, deadline) = (UploadCounter::new(request.body()), Instant::now() + self.limits.request_timeout);
        let handler = self.router.clone().oneshot(request.map(|body| CountedBody { body, counter: counter.clone() }));
        async move {
            let response = counter.run_until(deadline, pin!(handler)).await;
            let response = response.unwrap_or_else(|| Ok(StatusCode::REQUEST_TIMEOUT.into_response()))?;
            if let Some(output) = output.filter(|_| response.body().is_end_stream()) {
                output.hold_until_sent(reservation);
                return Ok(response.map(|body| ReservedBody { body, reservation: None }));
            }
            if response.extensions().get::<SharedBody>().is_none() {
                reservation.add_bytes(response.body().size_hint().lower() as usize);
            }
            Ok(response.map(|body| ReservedBody { body, reservation: Some(Arc::new(reservation)) }))
        }
    }
}

fn estimate_request_size(request: &Request<Incoming>) -> usize {
    let headers = request.headers().iter();
    let header_size: usize =
        headers.map(|(name, value)| HEADER_OVERHEAD_BYTES + name.as_str().len() + value.len()).sum();
    let uri = request.uri();
    let uri_size = uri.host().map_or(0, str::len) + uri.path_and_query().map_or(0, |path| path.as_str().len());
    REQUEST_OVERHEAD_BYTES + header_size + uri_size + request.method().as_str().len()
}

fn create_connection_builder(limits: &HttpLimits, handler_queue: HandlerQueue) -> auto::Builder<HandlerQueue> {
    let mut builder = auto::Builder::new(handler_queue);
    builder
        .http1()
        .timer(TokioTimer::new())
        .header_read_timeout(limits.idle_timeout)
        .max_buf_size(MAX_HEADER_BYTES as usize);
    // There is no keep-alive ping, because it would time out behind the buffered data of a slow transfer.
    builder
        .http2()
        .max_header_list_size(MAX_HEADER_BYTES)
        .max_concurrent_streams(limits.max_streams_per_connection)
        // A client that times out cancels all its streams at once; that must not close the connection.
        .max_pending_accept_reset_streams(limits.max_streams_per_connection as usize);
    builder
}
