//! Shared state whose changes tasks can wait for.

use std::ops::Deref;

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;

/// A mutex with an asynchronous condition variable.
///
/// Unlike `tokio::sync::watch`, it wakes its waiters in a fixed order, which deterministic simulation requires.
#[derive(Default)]
pub struct Watched<T> {
    value: Mutex<T>,
    changed: Notify,
}

impl<T> Watched<T> {
    /// Wraps `value`.
    pub fn new(value: T) -> Self {
        Self { value: Mutex::new(value), changed: Notify::new() }
    }

    /// Locks the value for reading.
    pub fn lock(&self) -> impl Deref<Target = T> {
        self.value.lock()
    }

    /// Locks the value for a change that wakes no waiter, and so must not satisfy any waiter's condition.
    pub fn lock_silently(&self) -> MutexGuard<'_, T> {
        self.value.lock()
    }

    /// Applies `change` and wakes all waiters.
    pub fn update<R>(&self, change: impl FnOnce(&mut T) -> R) -> R {
        let result = change(&mut self.value.lock());
        self.changed.notify_waiters();
        result
    }

    /// Returns a future that completes at the first update after this call.
    pub fn wait_for_update(&self) -> impl Future<Output = ()> {
        self.changed.notified()
    }

    /// Evaluates `condition` now and after every update, until it returns a value.
    pub async fn wait_until<R>(&self, mut condition: impl FnMut(&mut T) -> Option<R>) -> R {
        loop {
            let changed = self.changed.notified();
            if let Some(result) = condition(&mut self.value.lock()) {
                return result;
            }
            changed.await;
        }
    }
}
