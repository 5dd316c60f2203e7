//! Failures of the benchmark itself. They end the run, because the history would show them as faults of the banks.

use std::io;
use tokio::sync::watch;

/// The first failure of one part of the harness. Clones share it.
#[derive(Clone, Default)]
pub struct HarnessFailure(watch::Sender<Option<String>>);

impl HarnessFailure {
    /// Records `cause`, unless there is an earlier one.
    pub fn record_cause(&self, cause: String) {
        self.0.send_modify(|first_cause| _ = first_cause.get_or_insert(cause));
    }

    /// Returns the cause once there is one.
    pub async fn wait_for_cause(&self) -> anyhow::Error {
        let mut receiver = self.0.subscribe();
        let cause = receiver.wait_for(Option::is_some).await.expect("self holds a sender");
        anyhow::anyhow!("the benchmark's harness failed: {}", cause.as_deref().unwrap_or_default())
    }
}

/// Returns whether a stopped or unreachable bank explains the socket's `error`. Any other, such as a lack of file
/// descriptors or of ports, is a failure of the harness.
pub fn is_caused_by_bank(error: &io::Error) -> bool {
    use io::ErrorKind::*;
    matches!(
        error.kind(),
        BrokenPipe
            | ConnectionAborted
            | ConnectionRefused
            | ConnectionReset
            | HostUnreachable
            | NetworkUnreachable
            | NotConnected
            | TimedOut
            | UnexpectedEof
    )
}
