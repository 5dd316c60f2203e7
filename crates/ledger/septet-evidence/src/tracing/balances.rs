//! The result of a balance inquiry.

use super::StatementRow;
use super::trace::{Secrets, Trace};
use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{AccountId, Amount};
use septet_ledger::Sequence;
use std::collections::BTreeMap;

/// The balances that accounts had just before an order's entry.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Balances {
    /// The order's entry.
    pub sequence: Sequence,
    /// For each account, the sum of the latest balances of its subaccounts and of the unspent notes that the banks can find,
    /// up to the largest amount. Other accounts' payments that it had not absorbed do not count.
    pub sums: BTreeMap<AccountId, Amount>,
}

impl Balances {
    /// Adds each balance and note of `trace` to the sum of its account, if that account is in `sums`.
    pub(super) fn add_trace(&mut self, trace: &Trace, secrets: &Secrets) -> Result<()> {
        let mut add_amount = |account, amount: Amount| {
            self.sums.entry(account).and_modify(|sum| sum.0 = sum.0.saturating_add(amount.0));
        };
        let balances = trace.order_balances(&trace.decrypt_balances(secrets)?)?;
        trace.initial_states.iter().zip(balances).for_each(|(state, balance)| add_amount(state.account, balance));
        let mut plaintexts = trace.decrypt_escrows(secrets)?.into_iter();
        for (account, note) in trace.get_unabsorbed_notes() {
            add_amount(*account, StatementRow::from_note(*account, note, &mut plaintexts)?.amount);
        }
        Ok(())
    }
}
