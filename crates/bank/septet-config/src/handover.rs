//! Lets a process continue under the next committee without executing its program again.

use crate::BankDirectory;
use std::sync::OnceLock;

type HandoverHandler = Box<dyn Fn(&BankDirectory) -> bool + Send + Sync>;

static HANDLER: OnceLock<HandoverHandler> = OnceLock::new();

/// Makes [`hand_over_to`] call `handler`. Only the first call in a process has an effect.
pub fn set_handover_handler(handler: impl Fn(&BankDirectory) -> bool + Send + Sync + 'static) {
    HANDLER.get_or_init(|| Box::new(handler));
}

/// Returns whether this process may be able to continue under another committee.
pub fn has_handover_handler() -> bool {
    HANDLER.get().is_some()
}

/// Blocks until the process has left its committee for the newest one of `directory`.
///
/// After false, the process must start again, because it may have stopped some of its work.
pub fn hand_over_to(directory: &BankDirectory) -> bool {
    HANDLER.get().is_some_and(|handler| handler(directory))
}
