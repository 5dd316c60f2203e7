//! Which banks receive which queries. A bank can link simultaneous queries by their time, so those that point to the
//! account and those that point to its payments go to different banks.

use parking_lot::Mutex;
use septet_crypto::{BANK_COUNT, BankId, Hasher, MAX_FAULTY_BANKS};
use std::time::{Duration, Instant};

/// Number of banks among which one is honest.
pub(crate) const AGREEMENT_COUNT: usize = MAX_FAULTY_BANKS + 1;
/// How long later queries may use a bank that a failover added, so that each need not wait for the same failure.
const FAILOVER_LIFETIME: Duration = Duration::from_secs(60);

/// What a query tells a bank about the wallet.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Subject {
    /// Nothing that every bank does not learn anyway.
    Ledger,
    /// The account's cohort.
    Account,
    /// The tag or the position of a payment.
    Payments,
}

/// The banks that may receive the queries of one [`Subject`].
pub(crate) struct Route {
    /// The banks in the order in which they become eligible.
    pub banks: Vec<BankId>,
    initial_count: usize,
    /// The number of eligible banks after the latest failover, and its time.
    failover: Mutex<Option<(usize, Instant)>>,
}

impl Route {
    /// Returns the number of leading banks that a new query may use.
    pub fn count_eligible_banks(&self) -> usize {
        let failover = self.failover.lock().filter(|(_, time)| time.elapsed() < FAILOVER_LIFETIME);
        failover.map_or(self.initial_count, |(count, _)| count).min(self.banks.len())
    }

    /// Records that a query needed `eligible_count` banks.
    pub fn record_failover(&self, eligible_count: usize) {
        if eligible_count > self.count_eligible_banks() {
            *self.failover.lock() = Some((eligible_count, Instant::now()));
        }
    }
}

/// Three banks for the account, a spare, and three banks for the payments.
#[derive(Clone, Copy)]
pub(crate) struct BankOrder([BankId; BANK_COUNT]);

impl BankOrder {
    /// Every copy of a wallet must use the same order, because recurring prefixes link its queries across commands.
    pub fn derive(seed: &[u8; 64], home_bank: Option<BankId>) -> Self {
        let mut banks = BankId::ALL;
        banks.sort_by_key(|bank| Hasher::new("septet/bank-order/v1").update(seed).update(&[bank.get()]).finalize().0);
        // The home bank pays out withdrawals by default, and so could name the owner of a chain that includes one.
        if let Some(offset) = banks[AGREEMENT_COUNT..].iter().position(|&bank| Some(bank) == home_bank) {
            banks.swap(AGREEMENT_COUNT, AGREEMENT_COUNT + offset);
        }
        Self(banks)
    }

    /// Returns the route of `subject` over the banks for which `has_url` holds.
    pub fn create_route(self, subject: Subject, has_url: impl Fn(&BankId) -> bool) -> Route {
        let mut banks: Vec<_> = self.0.into_iter().filter(has_url).collect();
        if subject == Subject::Payments {
            banks.reverse();
        }
        let initial_count = if subject == Subject::Ledger { BANK_COUNT } else { AGREEMENT_COUNT };
        Route { banks, initial_count, failover: Mutex::default() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shares_no_bank_between_subjects_after_one_failover() {
        for (seed_byte, home_bank) in (0..70).zip(BankId::ALL.into_iter().cycle()) {
            let list_banks = |home_bank, subject, failover_count| {
                let route = BankOrder::derive(&[seed_byte; 64], home_bank).create_route(subject, |_| true);
                route.record_failover(AGREEMENT_COUNT + failover_count);
                route.banks[..route.count_eligible_banks()].to_vec()
            };
            for (account_failovers, payment_failovers) in [(1, 0), (0, 1)] {
                let mut banks = list_banks(Some(home_bank), Subject::Account, account_failovers);
                banks.extend(list_banks(Some(home_bank), Subject::Payments, payment_failovers));
                banks.sort();
                assert_eq!(banks, BankId::ALL);
            }
            assert!(!list_banks(Some(home_bank), Subject::Payments, 0).contains(&home_bank));
            assert_eq!(list_banks(None, Subject::Account, 0), list_banks(Some(home_bank), Subject::Account, 0));
        }
    }
}
