//! Support for contexts that replace the time, network or storage of another context.

use bytes::BufMut as _;
use commonware_runtime::IoBufsMut;
pub use governor::clock::{Clock as RateLimiterClock, ReasonablyRealtime};

/// Replaces the content of `buffers` with `content`, which implements `Blob::read_at_buf` through `Blob::read_at`.
pub fn fill_buffers(buffers: IoBufsMut, content: IoBufsMut) -> IoBufsMut {
    let mut buffer = buffers.coalesce();
    buffer.clear();
    buffer.put(content);
    buffer.into()
}

/// Implements the task, metrics and randomness traits of a context by delegating to its field `inner`.
///
/// The only other field must be `resources`, which child contexts receive by cloning. The type must implement `Clock`.
#[macro_export]
macro_rules! delegate_context_traits {
    ([$($generics:tt)*] $context:ty) => {
        const _: () = {
            use ::commonware_runtime::{Error, Handle, Name, signal::Signal, telemetry::metrics::{Metric, Registered}};
            use ::std::time::{Duration, SystemTime};

            impl<$($generics)*> ::commonware_runtime::Supervisor for $context {
                fn name(&self) -> Name {
                    self.inner.name()
                }

                fn child(&self, label: &'static str) -> Self {
                    Self { inner: self.inner.child(label), resources: self.resources.clone() }
                }

                fn with_attribute(self, key: &'static str, value: impl ::std::fmt::Display) -> Self {
                    Self { inner: self.inner.with_attribute(key, value), ..self }
                }
            }

            impl<$($generics)*> ::commonware_runtime::Spawner for $context {
                fn shared(self, blocking: bool) -> Self {
                    Self { inner: self.inner.shared(blocking), ..self }
                }

                fn dedicated(self) -> Self {
                    Self { inner: self.inner.dedicated(), ..self }
                }

                fn spawn<F, Fut, T>(self, task: F) -> Handle<T>
                where
                    F: FnOnce(Self) -> Fut + Send + 'static,
                    Fut: Future<Output = T> + Send + 'static,
                    T: Send + 'static,
                {
                    let Self { inner, resources } = self;
                    inner.spawn(|inner| task(Self { inner, resources }))
                }

                async fn stop(self, value: i32, timeout: Option<Duration>) -> Result<(), Error> {
                    self.inner.stop(value, timeout).await
                }

                fn stopped(&self) -> Signal {
                    self.inner.stopped()
                }
            }

            impl<$($generics)*> ::commonware_runtime::Metrics for $context {
                fn register<N, H, M>(&self, name: N, help: H, metric: M) -> Registered<M>
                where
                    N: Into<String>,
                    H: Into<String>,
                    M: Metric,
                {
                    self.inner.register(name, help, metric)
                }

                fn encode(&self) -> String {
                    self.inner.encode()
                }
            }

            impl<$($generics)*> ::rand_core::TryRng for $context {
                type Error = ::std::convert::Infallible;

                fn try_next_u32(&mut self) -> Result<u32, Self::Error> {
                    self.inner.try_next_u32()
                }

                fn try_next_u64(&mut self) -> Result<u64, Self::Error> {
                    self.inner.try_next_u64()
                }

                fn try_fill_bytes(&mut self, destination: &mut [u8]) -> Result<(), Self::Error> {
                    self.inner.try_fill_bytes(destination)
                }
            }

            impl<$($generics)*> ::rand_core::TryCryptoRng for $context {}

            impl<$($generics)*> $crate::delegation::RateLimiterClock for $context {
                type Instant = SystemTime;

                fn now(&self) -> SystemTime {
                    ::commonware_runtime::Clock::current(self)
                }
            }

            impl<$($generics)*> $crate::delegation::ReasonablyRealtime for $context {}
        };
    };
}
