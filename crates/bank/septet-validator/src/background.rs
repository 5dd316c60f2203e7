//! Runs the work of recovery and archiving so that it yields the CPU to payments.

use septet_link::{Environment, run_blocking};
use septet_store::run_with_low_priority;

/// Like [`run_blocking`], at a low priority that the threads which `work` starts inherit.
pub(super) fn run_in_background<E: Environment, T: Send + 'static, F: FnOnce() -> T + Send + 'static>(
    context: &E,
    work: F,
) -> impl Future<Output = T> + Send + use<E, T, F> {
    run_blocking(context, || run_with_low_priority(work))
}
