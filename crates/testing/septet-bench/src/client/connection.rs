//! One multiplexed HTTP/2 connection to a worker, like that of a proxy that serves many wallets.

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use h2::client::SendRequest;
use http::{Method, Request, Uri, header::CONTENT_TYPE, response::Parts, uri::PathAndQuery};
use septet_api::{
    endpoint::BINARY_MEDIA_TYPE,
    transport::{CircuitId, Route},
};
use std::time::Duration;
use tokio::{
    io::{copy_bidirectional_with_sizes, duplex},
    runtime::Handle,
    sync::watch,
    time::{Instant, sleep_until, timeout},
};
use tokio_util::task::AbortOnDropHandle;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const RECONNECT_INTERVAL: Duration = Duration::from_millis(100);
const MAX_RESPONSE_BYTES: u32 = 16 << 20;
const BUFFER_SIZE: usize = 256 << 10;

/// Requests take no asynchronous lock, because a wallet does not poll its open requests while it proves again, and an
/// unpolled waiter of a fair lock would block every other wallet.
pub struct Connection {
    base_url: Uri,
    state: watch::Receiver<State>,
    _task: AbortOnDropHandle<()>,
}

enum State {
    /// Requests wait.
    Connecting,
    Connected(SendRequest<Bytes>),
    /// Requests fail at once.
    Unreachable,
}

impl Connection {
    /// Keeps a connection on `route` open in a task of `runtime`, until it is dropped.
    pub fn new(route: Route, runtime: &Handle) -> Result<Self> {
        let base_url = route.get_url().parse()?;
        let (sender, state) = watch::channel(State::Connecting);
        let task = AbortOnDropHandle::new(runtime.spawn(maintain_connection(route, sender)));
        Ok(Self { base_url, state, _task: task })
    }

    /// Sends a POST with `body`, or a GET without one. Returns the response's head and body.
    pub async fn send_request(&self, path: PathAndQuery, body: Option<Bytes>) -> Result<(Parts, Vec<u8>)> {
        let mut url_parts = self.base_url.clone().into_parts();
        url_parts.path_and_query = Some(path);
        let mut request = Request::builder().uri(url_parts);
        if body.is_some() {
            request = request.method(Method::POST).header(CONTENT_TYPE, BINARY_MEDIA_TYPE);
        }
        let (response, mut upload) = self.get_sender().await?.send_request(request.body(())?, body.is_none())?;
        if let Some(body) = body {
            upload.send_data(body, true)?;
        }

        let (head, mut download) = response.await?.into_parts();
        let mut content = Vec::new();
        while let Some(chunk) = download.data().await.transpose()? {
            download.flow_control().release_capacity(chunk.len())?;
            content.extend_from_slice(&chunk);
            ensure!(content.len() <= MAX_RESPONSE_BYTES as usize, "the response exceeds {MAX_RESPONSE_BYTES} bytes");
        }
        Ok((head, content))
    }

    async fn get_sender(&self) -> Result<SendRequest<Bytes>> {
        match &*self.state.clone().wait_for(|state| !matches!(state, State::Connecting)).await? {
            State::Connected(sender) => Ok(sender.clone()),
            _ => bail!("{} is unreachable", self.base_url),
        }
    }
}

async fn maintain_connection(route: Route, state: watch::Sender<State>) {
    loop {
        let next_attempt = Instant::now() + RECONNECT_INTERVAL;
        match open_connection(&route).await {
            Ok((sender, connection)) => {
                state.send_replace(State::Connected(sender));
                // Each open request receives the connection's error.
                if let Err(error) = connection.await
                    && error.is_go_away()
                {
                    eprintln!("warning: a connection to a worker has ended: {error}");
                }
                state.send_replace(State::Connecting)
            }
            Err(_) => state.send_replace(State::Unreachable),
        };
        sleep_until(next_attempt).await;
    }
}

async fn open_connection(route: &Route) -> Result<(SendRequest<Bytes>, impl Future<Output = Result<(), h2::Error>>)> {
    let mut stream = timeout(CONNECT_TIMEOUT, route.open_stream(CircuitId::generate())).await??.stream;
    let mut builder = h2::client::Builder::new();
    builder.initial_window_size(MAX_RESPONSE_BYTES).initial_connection_window_size(MAX_RESPONSE_BYTES);
    // A late response to a cancelled backup can count as such an error, and the default limit closes the connection.
    builder.max_local_error_reset_streams(None);
    // The library flushes after each body. This buffer turns the requests of one poll into one system call.
    let (library_end, mut socket_end) = duplex(BUFFER_SIZE);
    let (sender, connection) = builder.handshake(library_end).await?;
    let run_connection = async move {
        tokio::select! {
            biased;
            // With the runtime's budget, a connection would send a few requests per pass over all runnable wallets.
            result = tokio::task::unconstrained(connection) => result,
            _ = copy_bidirectional_with_sizes(&mut socket_end, &mut stream, BUFFER_SIZE, BUFFER_SIZE) => Ok(()),
        }
    };
    Ok((sender, run_connection))
}
