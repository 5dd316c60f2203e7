//! Finds payments by id. The payment of a request can have two keys: see [`Instruction::with_id`].

use super::Account;
use crate::{HistoryEntry, Instruction, PaymentId};
use std::collections::HashMap;

impl Account {
    /// Returns the committed payment with `id`, or that of the request to which `id` belongs.
    pub fn find_payment(&self, id: &PaymentId) -> Option<&HistoryEntry> {
        let (_, sent) = self.state.sent.range(id.to_request_range()).next()?;
        self.state.history.get(&(sent.sequence, false))
    }

    /// Gives each instruction the id of the committed or pending payment that has either of its keys.
    pub fn resolve_ids(&self, instructions: &[Instruction]) -> Vec<Instruction> {
        let ids = || self.state.sent.keys().chain(self.list_pending().map(|transfer| &transfer.id));
        let [by_request_key, by_caller_key] =
            [0, 1].map(|index| ids().map(|id| (id.to_keys()[index], *id)).collect::<HashMap<_, _>>());
        let resolve_id = |instruction: &Instruction| {
            let [request_key, caller_key] = instruction.transfer.id.to_keys();
            let mut resolved = instruction.clone();
            if let Some(id) = by_request_key.get(&request_key).or_else(|| by_caller_key.get(&caller_key)) {
                resolved.transfer.id = *id;
            }
            resolved
        };
        instructions.iter().map(resolve_id).collect()
    }
}
