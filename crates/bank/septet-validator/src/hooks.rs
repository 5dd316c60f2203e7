//! Extension points for programs that embed a validator in order to observe or alter what it sends.

use futures::future::BoxFuture;
use septet_crypto::BankId;
use septet_messages::validator::{Block, PeerMessage, Response};

/// Callbacks on a validator's output. Every default does nothing, and `()` has only the defaults.
pub trait Hooks: Send + Sync {
    /// Runs before the validator proposes `block`. The proposal waits for the returned future.
    fn edit_proposal<'a>(&'a self, _block: &'a mut Block) -> BoxFuture<'a, ()> {
        Box::pin(async {})
    }

    /// Runs before the validator sends `messages`, which may be empty, to `recipient`.
    fn edit_messages(&self, _recipient: BankId, _messages: &mut Vec<PeerMessage>) {}

    /// Runs before the validator sends `response` to a process of `caller`. The response waits for the returned future.
    fn edit_response<'a>(&'a self, _caller: BankId, _response: &'a mut Response) -> BoxFuture<'a, ()> {
        Box::pin(async {})
    }

    /// Runs when the validator finds that `bank` has violated the protocol.
    fn record_misbehavior(&self, _bank: BankId, _cause: &str) {}
}

impl Hooks for () {}
