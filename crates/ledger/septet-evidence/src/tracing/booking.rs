//! Decrypts a [`Trace`] to a statement of each account. This does no I/O.

use super::trace::{Credit, Debit, Secrets, Trace, TracedNote, TracedOperation};
use super::{AccountStatement, Statement, StatementRow, StatementRowKind as Kind};
use anyhow::{Context, Result, ensure};
use septet_crypto::{AccountId, Amount, EscrowPlaintext, Subaccount};
use septet_ledger::{PaymentReference, StatementScope};
use std::collections::{BTreeMap, BTreeSet};

/// The rows of one account so far.
#[derive(Default)]
struct Booking {
    has_all_subaccounts: bool,
    may_use_first_circuit: bool,
    opening_balance: i128,
    /// What was seized before the period, and is still in the states at its start.
    unburned_amount: Amount,
    balances: BTreeMap<Subaccount, Amount>,
    rows: Vec<StatementRow>,
}

/// The plaintexts of [`Trace::list_escrows`] that no row has used yet.
type Plaintexts = std::vec::IntoIter<EscrowPlaintext>;

impl StatementRow {
    fn new(kind: Kind, (reference, time_ms): (PaymentReference, u64), amount: Amount) -> Self {
        Self { kind, reference, time_ms, counterparty: None, bank: None, amount, is_uncounted: false, balance: None }
    }

    pub(super) fn from_note(account: AccountId, note: &TracedNote, plaintexts: &mut Plaintexts) -> Result<Self> {
        let entry = (note.reference, note.time_ms);
        Ok(match note.credit {
            Credit::Payment(_) => {
                let EscrowPlaintext { sender, recipient, amount } = plaintexts.next().expect("each escrow is listed");
                ensure!(recipient == account, "payment {} is not to account {account}", note.reference);
                Self { counterparty: Some(sender), ..Self::new(Kind::Incoming, entry, amount) }
            }
            Credit::Deposit(bank, amount) => Self { bank: Some(bank), ..Self::new(Kind::Deposit, entry, amount) },
            Credit::Seizure(amount) => Self::new(Kind::SeizureProceeds, entry, amount),
        })
    }
}

impl Booking {
    /// Adds the rows of `operation`, which has left `balance` in its subaccount.
    fn add_operation(
        &mut self,
        operation: &TracedOperation,
        balance: Amount,
        plaintexts: &mut Plaintexts,
    ) -> Result<()> {
        let (account, entry) = (operation.state.account, (operation.reference, operation.time_ms));
        let notes = operation.notes.iter().map(|note| StatementRow::from_note(account, note, plaintexts));
        let (mut rows, mut burned_amount) = (notes.collect::<Result<Vec<_>>>()?, Amount::ZERO);
        match operation.debit {
            Debit::Nothing => {}
            Debit::Private { withdrawal, .. } => {
                let EscrowPlaintext { sender, recipient, amount } = plaintexts.next().expect("each escrow is listed");
                ensure!(sender == account, "payment {} is not from account {account}", operation.reference);
                rows.push(StatementRow {
                    counterparty: Some(recipient),
                    ..StatementRow::new(Kind::Outgoing, entry, amount)
                });
                rows.extend(withdrawal.map(|(bank, amount)| StatementRow {
                    bank: Some(bank),
                    ..StatementRow::new(Kind::Withdrawal, entry, amount)
                }));
            }
            Debit::Burn(amount) => {
                rows.push(StatementRow::new(Kind::Burn, entry, amount));
                burned_amount = amount;
            }
        }
        let previous = self.balances.insert(operation.state.subaccount, balance);
        let previous = previous.or(self.has_all_subaccounts.then_some(Amount::ZERO));
        let change = rows.iter().map(StatementRow::compute_change).sum::<i128>() - i128::from(burned_amount.0);
        // This is the amount of the undisclosed notes, with the subaccount's previous balance if that is unknown.
        let remainder = u64::try_from(i128::from(balance.0) - change - i128::from(previous.unwrap_or_default().0)).ok();
        let remainder = remainder
            .filter(|amount| *amount == 0 || previous.is_none() || operation.has_undisclosed_notes)
            .with_context(|| format!("the balance after {} does not follow from its payments", operation.reference))?;
        // The change of the first circuit can be from within the period.
        if self.may_use_first_circuit {
            self.rows.push(StatementRow::new(Kind::EarlierFunds, entry, Amount(remainder)));
        } else {
            self.opening_balance += i128::from(remainder);
        }
        self.rows.extend(rows);
        Ok(())
    }

    /// Adds a note of the period that no traced operation absorbs.
    fn add_unabsorbed_row(&mut self, row: StatementRow) {
        self.rows.push(StatementRow { is_uncounted: self.may_use_first_circuit, ..row });
    }

    /// Sorts the rows, and replaces both sides of each payment of `account` to itself by one row.
    fn arrange_rows(&mut self, account: AccountId) {
        self.rows.retain(|row| row.amount != Amount::ZERO);
        // The two sides of such a payment end its entry's rows.
        self.rows.sort_by_key(|row| {
            (row.reference.sequence, (row.counterparty == Some(account)).then_some(row.kind == Kind::Incoming))
        });
        self.rows.dedup_by(|credit, debit| {
            let is_transfer = (debit.kind, credit.kind) == (Kind::Outgoing, Kind::Incoming)
                && debit.reference == credit.reference
                && !credit.is_uncounted;
            if is_transfer {
                debit.kind = Kind::OwnTransfer;
            }
            is_transfer
        });
    }

    /// Returns the opening balance, with which no balance is negative. The rows must be in order.
    fn settle_opening_balance(&mut self) -> u128 {
        let (mut unburned_amount, mut change, mut min_change) = (i128::from(self.unburned_amount.0), 0, 0);
        let mut balance = self.opening_balance - unburned_amount;
        for row in &self.rows {
            match row.kind {
                Kind::Seizure => unburned_amount += i128::from(row.amount.0),
                Kind::Burn => unburned_amount -= i128::from(row.amount.0),
                _ => {}
            }
            // A burn of more than the known seizures shows an earlier one.
            balance += unburned_amount.min(0);
            unburned_amount = unburned_amount.max(0);
            change += row.compute_change();
            min_change = change.min(min_change);
        }
        // A seizure can take money that the statement does not find, but no account ever owns less than nothing.
        if self.may_use_first_circuit {
            self.advance_earlier_funds(balance);
            return balance.max(0).unsigned_abs();
        }
        balance.max(-min_change).unsigned_abs()
    }

    /// Covers each deficit by a row of earlier funds, because the money can be from within the period. Later rows of
    /// earlier funds can be the absorption of the same money, so they lose that amount, and a negative `opening_balance`.
    fn advance_earlier_funds(&mut self, opening_balance: i128) {
        let (mut balance, mut advanced_amount) = (opening_balance.max(0), (-opening_balance).max(0));
        for mut row in std::mem::take(&mut self.rows) {
            if row.kind == Kind::EarlierFunds {
                let amount = advanced_amount.min(row.amount.0.into());
                (advanced_amount, row.amount.0) = (advanced_amount - amount, row.amount.0 - amount as u64);
            }
            // The deficit is at most the row's amount.
            let deficit = (-balance - row.compute_change()).max(0);
            (balance, advanced_amount) = (balance + deficit + row.compute_change(), advanced_amount + deficit);
            let funds = StatementRow::new(Kind::EarlierFunds, (row.reference, row.time_ms), Amount(deficit as u64));
            self.rows.extend([funds, row].into_iter().filter(|row| row.amount != Amount::ZERO));
        }
    }
}

fn get_booking(bookings: &mut BTreeMap<AccountId, Booking>, account: AccountId) -> Result<&mut Booking> {
    bookings
        .get_mut(&account)
        .with_context(|| format!("the trace has account {account}, which the order does not name"))
}

/// Adds the payments among the statement's accounts that their payees have not absorbed. The payers' rows disclose them.
fn add_internal_payments(bookings: &mut BTreeMap<AccountId, Booking>) {
    let list_rows = |kind| {
        let rows = bookings.iter().flat_map(|(&account, booking)| booking.rows.iter().map(move |row| (account, row)));
        rows.filter(move |(_, row)| row.kind == kind)
    };
    let absorbed_references = BTreeSet::from_iter(list_rows(Kind::Incoming).map(|(_, row)| row.reference));
    let payments = list_rows(Kind::Outgoing).filter(|(_, row)| !absorbed_references.contains(&row.reference));
    for (sender, row) in Vec::from_iter(payments.map(|(sender, row)| (sender, row.clone()))) {
        if let Some(booking) = row.counterparty.and_then(|recipient| bookings.get_mut(&recipient)) {
            booking.add_unabsorbed_row(StatementRow { kind: Kind::Incoming, counterparty: Some(sender), ..row });
        }
    }
}

fn create_bookings(
    scope: &StatementScope,
    trace: &Trace,
    balances: Vec<Amount>,
    mut plaintexts: Plaintexts,
) -> Result<BTreeMap<AccountId, Booking>> {
    let supplement = trace.supplement.as_ref();
    let create_booking = |account: &AccountId| Booking {
        has_all_subaccounts: trace.targets.has_all_operations(account, scope),
        may_use_first_circuit: supplement.is_none_or(|found| found.first_circuit_accounts.contains(account)),
        unburned_amount: supplement.and_then(|found| found.unburned_amounts.get(account)).copied().unwrap_or_default(),
        ..Booking::default()
    };
    let mut bookings = BTreeMap::from_iter(scope.accounts.iter().map(|account| (*account, create_booking(account))));
    let mut balances = balances.into_iter();
    for (state, balance) in trace.initial_states.iter().zip(&mut balances) {
        let booking = get_booking(&mut bookings, state.account)?;
        ensure!(booking.balances.insert(state.subaccount, balance).is_none(), "a subaccount has two initial states");
        booking.opening_balance += i128::from(balance.0);
    }
    for (operation, balance) in trace.operations.iter().zip(balances) {
        get_booking(&mut bookings, operation.state.account)?.add_operation(operation, balance, &mut plaintexts)?;
    }
    for (account, note) in &trace.late_notes {
        get_booking(&mut bookings, *account)?.rows.push(StatementRow::from_note(*account, note, &mut plaintexts)?);
    }
    for (account, note) in trace.get_unabsorbed_notes() {
        let (booking, row) =
            (get_booking(&mut bookings, *account)?, StatementRow::from_note(*account, note, &mut plaintexts)?);
        if row.time_ms < scope.start_ms {
            booking.opening_balance += row.compute_change();
        } else {
            booking.add_unabsorbed_row(row);
        }
    }
    for seizure in &trace.seizures {
        let row = StatementRow::new(Kind::Seizure, (seizure.reference, seizure.time_ms), seizure.amount);
        get_booking(&mut bookings, seizure.account)?
            .rows
            .push(StatementRow { counterparty: Some(seizure.recipient), ..row });
    }
    add_internal_payments(&mut bookings);
    Ok(bookings)
}

impl Statement {
    /// Decrypts `trace` with the `secrets` of its escrows, and checks that each of its chunks' `balances` follows from the rows.
    pub(super) fn decrypt(
        (scope, order_time_ms): (&StatementScope, u64),
        trace: &Trace,
        balances: &[Vec<Amount>],
        secrets: &Secrets,
    ) -> Result<Self> {
        let plaintexts = trace.decrypt_escrows(secrets)?.into_iter();
        let bookings = create_bookings(scope, trace, trace.order_balances(balances)?, plaintexts)?;
        let finish_booking = |(account, mut booking): (AccountId, Booking)| {
            booking.arrange_rows(account);
            let is_known = booking.has_all_subaccounts || !booking.balances.is_empty();
            let opening_balance = is_known.then(|| booking.settle_opening_balance());
            let mut balance = opening_balance;
            for row in &mut booking.rows {
                balance = balance.map(|balance| balance.strict_add_signed(row.compute_change()));
                row.balance = balance;
            }
            let supplement = trace.supplement.as_ref();
            AccountStatement {
                account,
                opened_ms: trace.targets.openings.get(&account).map(|opening| opening.time_ms),
                has_all_subaccounts: booking.has_all_subaccounts,
                may_use_first_circuit: booking.may_use_first_circuit,
                may_include_seized_money: supplement
                    .is_some_and(|found| found.earlier_seized_accounts.contains(&account)),
                has_confirmed_balances: true,
                opening_balance,
                closing_balance: balance,
                rows: booking.rows,
                search_end: trace.search_ends.get(&account).copied(),
            }
        };
        let statement = Self {
            accounts: bookings.into_iter().map(finish_booking).collect(),
            traced_end_ms: Some(scope.compute_traced_times().end).filter(|end_ms| *end_ms <= order_time_ms),
            has_public_notes: trace.supplement.is_some(),
        };
        let mut rows = statement.accounts.iter().flat_map(|account| &account.rows);
        ensure!(rows.all(|row| (scope.start_ms..scope.end_ms).contains(&row.time_ms)), "a row is outside the period");
        Ok(statement)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{SearchEnd, TracingTargets};
    use septet_ledger::Recipients;

    #[test]
    fn reports_the_end_of_the_search_for_its_account_only() {
        let accounts = [1, 2].map(|number: u64| AccountId(number.into()));
        let recipients = Recipients { banks: Default::default(), court_key: None };
        let scope = StatementScope { accounts: accounts.into(), start_ms: 0, end_ms: 1, recipients };
        let targets = TracingTargets { group_index: 0, months: Vec::new(), openings: BTreeMap::new() };
        let mut trace = Trace { supplement: Some(Default::default()), ..Trace::new(targets, Vec::new()) };
        let reference = "P7-0000000A".parse().unwrap();
        trace.search_ends.insert(accounts[1], SearchEnd { reference, time_ms: 86_400_000 });
        let statement = Statement::decrypt((&scope, 2), &trace, &[], &Secrets::new()).unwrap();

        let [gap] = statement.list_gaps().try_into().unwrap();
        let text = "has ended before P7-0000000A of 1970-01-02";
        assert!(gap.starts_with(&format!("Account {}", accounts[1])) && gap.contains(text), "{gap}");
        let rows = Vec::from_iter(statement.list_cells(&septet_fixtures::create_genesis(None).currency));
        assert_eq!(rows.len(), 5 + Statement::LIMITS.len());
        assert!(rows[4][0].as_str() == accounts[1].to_string() && rows[4][10].as_str().contains(text));
    }
}
