//! Finds payments by id. The payment of a request can have two keys: see [`Instruction::with_id`].

use super::Account;
use crate::{Destination, Event, HistoryEntry, Instruction, PaymentGroup, PaymentId, Result, Transfer, WalletError};
use septet_account::PaymentLabel;
use septet_ledger::RuleVersion;
use std::collections::{HashMap, HashSet};

impl Account {
    /// Returns the committed payment with `id`, or that of the request to which `id` belongs.
    pub fn find_payment(&self, id: &PaymentId) -> Option<&HistoryEntry> {
        let (_, sent) = self.state.sent.range(id.to_request_range()).next()?;
        self.state.history.get(&(sent.sequence, false))
    }

    /// Returns the committed or pending transfer that pays the request of `instruction`, under any caller key.
    pub fn find_request_transfer(&self, instruction: &Instruction) -> Option<&Transfer> {
        let id = instruction.request.as_ref().map(|_| instruction.transfer.id)?;
        self.find_transfer(&id)
            .or_else(|| self.list_pending().find(|transfer| id.to_request_range().contains(&transfer.id)))
    }

    /// Returns the group of the committed payment with exactly `id`. One in 65,536 of versions up to 0.2.0 has a random one.
    pub fn get_payment_group(&self, id: &PaymentId) -> Option<PaymentGroup> {
        PaymentLabel::from_first_circuit_salt(&self.state.sent.get(id)?.salt).get_group()
    }

    /// Returns whether a version up to 0.2.0, which recorded no group, made the committed payment with exactly `id`.
    pub fn is_from_earlier_version(&self, id: &PaymentId) -> bool {
        self.state
            .sent
            .get(id)
            .is_some_and(|sent| PaymentLabel::from_first_circuit_salt(&sent.salt) == PaymentLabel::Unmarked)
    }

    /// Returns the committed and the pending transfers by [`PaymentId::get_caller_key`], including aliases.
    pub fn index_transfers(&self) -> HashMap<[u8; 8], &Transfer> {
        let [_, by_caller_key] = self.index_ids();
        by_caller_key.into_iter().filter_map(|(key, id)| Some((key, self.find_transfer(&id)?))).collect()
    }

    /// Returns the aliases, which [`Self::find_payment`] resolves. Copies of a wallet can give one caller key to several.
    pub fn list_id_aliases(&self) -> impl Iterator<Item = &PaymentId> {
        self.state.id_aliases.keys()
    }

    /// Returns the ids of the committed and the pending payments, by request key and by caller key.
    fn index_ids(&self) -> [HashMap<[u8; 8], PaymentId>; 2] {
        let ids = || self.state.sent.keys().chain(self.list_pending().map(|transfer| &transfer.id));
        let [by_request_key, mut by_caller_key] =
            [0, 1].map(|index| ids().map(|id| (id.to_keys()[index], *id)).collect::<HashMap<_, _>>());
        for [request_key, caller_key] in self.state.id_aliases.keys().map(|alias| alias.to_keys()) {
            if let Some(&id) = by_request_key.get(&request_key) {
                by_caller_key.entry(caller_key).or_insert(id);
            }
        }
        [by_request_key, by_caller_key]
    }

    /// Gives each instruction the id of the committed or pending payment that has either of its keys.
    pub fn resolve_ids(&self, instructions: &[Instruction]) -> Vec<Instruction> {
        let [by_request_key, by_caller_key] = self.index_ids();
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

    /// Keeps the caller keys of the `instructions` whose requests are paid or pending under other ids, so that they count as paid
    /// with any request. Returns whether one is new.
    pub(crate) fn add_id_aliases(&mut self, instructions: &[Instruction]) -> bool {
        let previous_count = self.state.id_aliases.len();
        for instruction in instructions {
            let id = instruction.transfer.id;
            let is_alias =
                |transfer: &Transfer| transfer.id != id && instruction.transfer == Transfer { id, ..transfer.clone() };
            if self.find_request_transfer(instruction).is_some_and(is_alias) && instruction.is_named_request() {
                self.state.id_aliases.entry(id).or_insert(false);
            }
        }
        self.state.id_aliases.len() > previous_count
    }

    /// Version 0.1.0 identified the payment of a request by the request alone. Fails if an instruction at `indexes` may
    /// repeat such a payment, because it has the same terms and no confirmed row with those has followed.
    ///
    /// The payments of 0.2.0 look the same, but only a ledger that 0.1.0 started can have any of 0.1.0.
    pub(crate) fn check_converted_payments(&self, instructions: &[Instruction], indexes: &[usize]) -> Result<()> {
        if self.is_batch_confirmed != Some(false) || self.get_genesis().format_version != RuleVersion::V1 {
            return Ok(());
        }
        let get_terms = |transfer: &Transfer| match &transfer.destination {
            Destination::Account { recipient, memo } => Some((*recipient, transfer.amount.0, memo.clone())),
            _ => None,
        };
        let batch_ids: HashSet<_> = self.resolve_ids(instructions).iter().map(|other| other.transfer.id).collect();
        let mut references = HashMap::new();
        for entry in self.list_history() {
            let Event::Sent(transfer @ Transfer { id, .. }) = &entry.event else { continue };
            let Some((terms, sent)) = get_terms(transfer).zip(self.state.sent.get(id)) else { continue };
            let has_name =
                batch_ids.contains(id) || self.state.id_aliases.range(id.to_request_range()).next().is_some();
            if PaymentLabel::from_first_circuit_salt(&sent.salt) == PaymentLabel::Confirmed {
                references.remove(&terms);
            } else if self.is_from_earlier_version(id) && !has_name {
                references.insert(terms, entry.reference);
            }
        }
        for &index in indexes {
            if let Some(&reference) = get_terms(&instructions[index].transfer).and_then(|terms| references.get(&terms))
            {
                return Err(WalletError::PossibleDuplicate { index, reference });
            }
        }
        Ok(())
    }
}
