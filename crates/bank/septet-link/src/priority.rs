//! The order in which messages use a link that is too slow for all of them.

use std::time::Duration;

use crate::window::Window;

/// The priority of a request and of its response.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// Votes, orders, and the calls inside a bank. These are written at once.
    Urgent = 0,
    /// Batches of payments, and other transfers that a running bank needs.
    Normal = 1,
    /// What a bank downloads to catch up. It yields to both other priorities, also those of other connections.
    CatchUp = 2,
}

impl Priority {
    pub(crate) const ALL: [Self; 3] = [Self::Urgent, Self::Normal, Self::CatchUp];

    /// Returns the flow control of this priority, if it has any.
    pub(crate) fn create_window(self) -> Option<Window> {
        match self {
            Self::Urgent => None,
            Self::Normal => Some(Window::new(Duration::from_millis(50), Duration::from_secs(1))),
            // The queue of the higher priority looks like a longer route.
            Self::CatchUp => Some(Window::new(Duration::from_millis(25), Duration::from_secs(30))),
        }
    }
}
