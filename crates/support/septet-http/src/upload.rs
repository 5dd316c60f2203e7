//! Extends the timeout of a request while its body arrives.

use std::{
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    task::{Context, Poll},
    time::Duration,
};

use hyper::body::{Body, Bytes, Frame, Incoming, SizeHint};
use tokio::time::{Instant, timeout_at};

/// A smaller body, such as a payment, gets no extension and needs no counter.
const MIN_COUNTED_BYTES: u64 = 4 << 10;
/// Further bytes do not extend the timeout.
const MAX_COUNTED_BYTES: u64 = 128 << 10;

/// The number of bytes that a handler has received of its request's body.
#[derive(Clone)]
pub(crate) struct UploadCounter(Option<Arc<AtomicU64>>);

impl UploadCounter {
    pub fn new(body: &Incoming) -> Self {
        Self(body.size_hint().upper().is_none_or(|size| size >= MIN_COUNTED_BYTES).then(Arc::default))
    }

    /// Returns one second for each received KiB. An announced size earns nothing, because it costs the client nothing.
    fn get_extension(&self) -> Duration {
        let size = self.0.as_ref().map_or(0, |size| size.load(Ordering::Relaxed));
        Duration::from_secs(size.min(MAX_COUNTED_BYTES) >> 10)
    }

    /// Returns the result of `handler`, or `None` once `deadline` and its extension have passed.
    pub async fn run_until<F: Future>(&self, deadline: Instant, mut handler: Pin<&mut F>) -> Option<F::Output> {
        loop {
            let extension = self.get_extension();
            let result = timeout_at(deadline + extension, &mut handler).await;
            if result.is_ok() || self.get_extension() == extension {
                return result.ok();
            }
        }
    }
}

/// A request body that adds its bytes to `counter`.
pub(crate) struct CountedBody {
    pub body: Incoming,
    pub counter: UploadCounter,
}

impl Body for CountedBody {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        let result = Pin::new(&mut self.body).poll_frame(context);
        if let (Poll::Ready(Some(Ok(frame))), Some(size)) = (&result, &self.counter.0) {
            size.fetch_add(frame.data_ref().map_or(0, Bytes::len) as u64, Ordering::Relaxed);
        }
        result
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
