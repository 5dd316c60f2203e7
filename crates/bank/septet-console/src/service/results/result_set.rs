//! Search and aggregation of one decrypted result.

use std::{
    cmp::Reverse,
    collections::{BTreeSet, HashMap},
    sync::OnceLock,
};

use rayon::prelude::*;
use septet_crypto::{AccountId, Amount};
use septet_ledger::Currency;
use tokio::task::block_in_place;

use crate::{
    Result,
    matching::SearchPattern,
    model::{CounterpartyTotal, Page, PageQuery, ResultRow},
};

/// The payments from one account to another. `None` stands for all accounts that are not listed separately.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Flow {
    pub sender: Option<AccountId>,
    pub recipient: Option<AccountId>,
    pub amount: u128,
}

pub(crate) struct ResultSet {
    pub rows: Vec<ResultRow>,
    totals: OnceLock<Vec<CounterpartyTotal>>,
    accounts: OnceLock<BTreeSet<AccountId>>,
}

/// Returns whether `search` is an amount with separators or a currency, whose digits are not the start of an account.
fn is_formatted_amount(pattern: &SearchPattern, search: &str) -> bool {
    !pattern.get_amounts().is_empty() && !search.trim().bytes().all(|byte| byte.is_ascii_digit())
}

fn matches_row(pattern: &SearchPattern, is_amount: bool, row: &ResultRow) -> bool {
    match row {
        ResultRow::Payment { reference, sender, recipient, amount, withdrawal_amount, .. } => {
            pattern.get_amounts().contains(amount)
                || (*withdrawal_amount > Amount::ZERO && pattern.get_amounts().contains(withdrawal_amount))
                || (!is_amount && [sender, recipient].into_iter().any(|account_id| pattern.matches_account(account_id)))
                || pattern.matches_reference(reference)
        }
        ResultRow::Identity { account, record: Some(record), .. } => pattern.matches_identity(account, record),
        ResultRow::Identity { account, record: None, .. } => pattern.matches_account(account),
    }
}

impl ResultSet {
    pub fn new(rows: Vec<ResultRow>) -> Self {
        Self { rows, totals: OnceLock::new(), accounts: OnceLock::new() }
    }

    /// Returns the sender, recipient, amount and withdrawn amount of each payment.
    fn iter_payments(&self) -> impl Iterator<Item = (AccountId, AccountId, u128, u128)> {
        self.rows.iter().filter_map(|row| match *row {
            ResultRow::Payment { sender, recipient, amount, withdrawal_amount, .. } => {
                Some((sender, recipient, amount.into(), withdrawal_amount.into()))
            }
            ResultRow::Identity { .. } => None,
        })
    }

    /// Returns every account that occurs in a row.
    pub fn get_accounts(&self) -> &BTreeSet<AccountId> {
        let get_accounts = |row: &ResultRow| match *row {
            ResultRow::Payment { sender, recipient, .. } => [sender, recipient],
            ResultRow::Identity { account, .. } => [account; 2],
        };
        block_in_place(|| self.accounts.get_or_init(|| self.rows.iter().flat_map(get_accounts).collect()))
    }

    /// Returns the number and the sum of the payments from an account to itself, which the totals leave out.
    pub fn sum_self_payments(&self) -> (usize, u128) {
        let payments = self.iter_payments().filter(|(sender, recipient, ..)| sender == recipient);
        block_in_place(|| payments.fold((0, 0), |(count, sum), (_, _, amount, _)| (count + 1, sum + amount)))
    }

    /// Finds rows by the start of a reference or an account, by an exact amount, or by words of an identity record.
    pub fn search_rows(&self, query: &PageQuery, currency: &Currency) -> Result<Page<ResultRow>> {
        let pattern = SearchPattern::new(&query.search, currency);
        if pattern.is_empty() {
            return Ok(query.select_page(&self.rows));
        }
        let is_amount = is_formatted_amount(&pattern, &query.search);
        let rows: Vec<_> =
            block_in_place(|| self.rows.par_iter().filter(|row| matches_row(&pattern, is_amount, row)).collect());
        pattern.check_page(query.select_page(rows))
    }

    /// Returns each account's totals, largest turnover first.
    pub fn get_totals(&self) -> &[CounterpartyTotal] {
        block_in_place(|| self.totals.get_or_init(|| self.compute_totals()))
    }

    fn compute_totals(&self) -> Vec<CounterpartyTotal> {
        let mut totals = HashMap::new();
        let create_total = |&account_id: &AccountId| CounterpartyTotal {
            account_id,
            sent_count: 0,
            sent_amount: 0,
            received_count: 0,
            received_amount: 0,
            withdrawn_amount: 0,
        };
        for (sender, recipient, amount, withdrawn_amount) in self.iter_payments() {
            let sender_total = totals.entry(sender).or_insert_with_key(create_total);
            sender_total.withdrawn_amount += withdrawn_amount;
            // A wallet merges and splits its notes by paying itself, which moves no money between people.
            if sender != recipient {
                sender_total.sent_count += 1;
                sender_total.sent_amount += amount;
                let recipient_total = totals.entry(recipient).or_insert_with_key(create_total);
                recipient_total.received_count += 1;
                recipient_total.received_amount += amount;
            }
        }
        let mut totals: Vec<_> = totals.into_values().collect();
        totals.sort_unstable_by_key(|total| {
            (Reverse(total.sent_amount + total.received_amount + total.withdrawn_amount), total.account_id)
        });
        totals
    }

    /// Finds totals by the start of an account, or by an exact sum other than zero.
    pub fn search_totals(&self, query: &PageQuery, currency: &Currency) -> Result<Page<CounterpartyTotal>> {
        let pattern = SearchPattern::new(&query.search, currency);
        let is_amount = is_formatted_amount(&pattern, &query.search);
        let is_match = |total: &&CounterpartyTotal| {
            let amounts = [total.sent_amount, total.received_amount, total.withdrawn_amount];
            pattern.is_empty()
                || (!is_amount && pattern.matches_account(&total.account_id))
                || pattern.get_amounts().iter().any(|&amount| amount > Amount::ZERO && amounts.contains(&amount.into()))
        };
        pattern.check_page(query.select_page(self.get_totals().iter().filter(is_match)))
    }

    /// Returns the flows between the `count` largest senders, the `count` largest recipients, and all others.
    pub fn compute_flows(&self, count: usize) -> Vec<Flow> {
        let find_largest = |get_amount: fn(&CounterpartyTotal) -> u128| {
            let mut accounts: Vec<_> =
                self.get_totals().iter().map(|total| (Reverse(get_amount(total)), total.account_id)).collect();
            if accounts.len() > count {
                accounts.select_nth_unstable(count);
            }
            accounts.into_iter().take(count).map(|(_, account_id)| account_id).collect::<Vec<_>>()
        };
        let (senders, recipients) =
            (find_largest(|total| total.sent_amount), find_largest(|total| total.received_amount));
        let mut amounts = HashMap::<_, u128>::new();
        for (sender, recipient, amount, _) in
            self.iter_payments().filter(|(sender, recipient, amount, _)| sender != recipient && *amount > 0)
        {
            let key =
                (senders.contains(&sender).then_some(sender), recipients.contains(&recipient).then_some(recipient));
            *amounts.entry(key).or_default() += amount;
        }
        amounts.into_iter().map(|((sender, recipient), amount)| Flow { sender, recipient, amount }).collect()
    }
}

#[cfg(test)]
mod tests {
    use septet_crypto::BankId;

    use super::*;
    use crate::model::IdentityRecord;

    fn create_account(number: u64) -> AccountId {
        AccountId(number.into())
    }

    fn create_result() -> ResultSet {
        let payments = [(1, 2, u64::MAX, 0), (1, 2, u64::MAX, 0), (2, 3, 500, 0), (3, 3, 900, 70), (4, 2, 5, 0)];
        let rows =
            (0..).zip(payments).map(|(sequence, (sender, recipient, amount, withdrawal_amount))| ResultRow::Payment {
                reference: format!("P{sequence}-0000000A").parse().unwrap(),
                time_ms: 0,
                sender: create_account(sender),
                recipient: create_account(recipient),
                amount: Amount(amount),
                withdrawal_amount: Amount(withdrawal_amount),
            });
        ResultSet::new(rows.collect())
    }

    #[test]
    fn sums_without_overflow_or_self_payments() {
        let large_amount = 2 * u128::from(u64::MAX);
        let result = create_result();
        let totals: Vec<_> = result
            .get_totals()
            .iter()
            .map(|total| (total.sent_amount, total.received_amount, total.withdrawn_amount))
            .collect();
        assert_eq!(totals, [(500, large_amount + 5, 0), (large_amount, 0, 0), (0, 500, 70), (5, 0, 0)]);

        let mut flows: Vec<_> =
            result.compute_flows(1).iter().map(|flow| (flow.amount, flow.sender, flow.recipient)).collect();
        flows.sort();
        let [first, second] = [1, 2].map(|number| Some(create_account(number)));
        assert_eq!(flows, [(5, None, second), (500, None, None), (large_amount, first, second)]);
    }

    #[test]
    fn reports_self_payments_that_complete_the_totals() {
        assert_eq!(create_result().sum_self_payments(), (1, 900));
    }

    #[test]
    fn searches_identities_by_the_rule_for_customers() {
        let create_row = |name: &str| {
            let [date_of_birth, identity_number, address] = ["1985-03-04", "T22", "1 Street"].map(String::from);
            let record = Some(IdentityRecord { name: name.into(), date_of_birth, identity_number, address });
            ResultRow::Identity { account: create_account(1), home_bank: BankId::ALL[0], record }
        };
        let result = ResultSet::new(["Müller", "Rene\u{301}e"].map(create_row).into());
        let currency = Currency { code: "EUR".into(), decimals: 2 };
        for (search, expected_count) in [("Muller", 1), ("Renée", 1), ("1985-03-04", 2), ("1985-04-03", 0)] {
            let query = PageQuery { search: search.into(), ..PageQuery::default() };
            assert_eq!(result.search_rows(&query, &currency).unwrap().total_count, expected_count, "{search}");
        }
    }

    #[test]
    fn searches_by_account_reference_and_amount() {
        let currency = Currency { code: "EUR".into(), decimals: 2 };
        for (search, expected_count) in [
            ("", 5),
            ("030000", 2),
            (&create_account(2).to_string(), 4),
            ("p4-", 1),
            ("P4\u{2011}0000000a,", 1),
            ("(P4 – 0000000A)", 1),
            ("0300.00", 0),
            ("5.00", 1),
            ("€0.70", 1),
            ("x", 0),
        ] {
            let query = PageQuery { search: search.into(), ..PageQuery::default() };
            assert_eq!(create_result().search_rows(&query, &currency).unwrap().total_count, expected_count, "{search}");
        }
    }
}
