//! Runs the HTTP/2 request handlers of a connection within that connection's task.
//!
//! Handlers with tasks of their own would keep their memory after the connection closes, until the scheduler reaches each
//! of them. They would also contend for the connection's lock from other threads.

use std::{
    sync::Arc,
    task::{Context, Poll},
};

use futures::{FutureExt as _, StreamExt as _, future::BoxFuture, stream::FuturesUnordered};
use parking_lot::Mutex;

/// Receives the handlers that the HTTP library starts while its connection is polled.
#[derive(Clone, Default)]
pub(crate) struct HandlerQueue(Arc<Mutex<Vec<BoxFuture<'static, ()>>>>);

impl<F: Future<Output = ()> + Send + 'static> hyper::rt::Executor<F> for HandlerQueue {
    fn execute(&self, handler: F) {
        // With the task's budget spent, all remaining handlers would be polled without progress, once per 128 that finish.
        self.0.lock().push(tokio::task::coop::unconstrained(handler).boxed());
    }
}

/// The handlers of one connection. Dropping it cancels them.
#[derive(Default)]
pub(crate) struct Handlers {
    pub queue: HandlerQueue,
    running: FuturesUnordered<BoxFuture<'static, ()>>,
}

impl Handlers {
    /// Starts the queued handlers, and polls those that can make progress.
    pub fn poll_handlers(&mut self, context: &mut Context) {
        self.running.extend(self.queue.0.lock().drain(..));
        while let Poll::Ready(Some(())) = self.running.poll_next_unpin(context) {}
    }
}
