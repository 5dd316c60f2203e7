//! The result of a balance inquiry.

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
    /// For each account, the sum of the latest balances of its subaccounts, up to the largest amount. Notes that the account had
    /// not absorbed do not count.
    pub sums: BTreeMap<AccountId, Amount>,
}

impl Balances {
    /// Adds each balance of `trace` to the sum of its account, if that account is in `sums`.
    pub(super) fn add_trace(&mut self, trace: &Trace, secrets: &Secrets) -> Result<()> {
        for (state, balance) in trace.initial_states.iter().zip(trace.decrypt_balances(secrets)?) {
            self.sums.entry(state.account).and_modify(|sum| sum.0 = sum.0.saturating_add(balance.0));
        }
        Ok(())
    }
}
