//! Decrypts a [`Trace`] to a statement of each account. This does no I/O.

use super::trace::{Credit, Debit, SearchEnd, Secrets, Trace, TracedNote, TracedOperation};
use crate::format_time;
use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{AccountId, Amount, BankId, EscrowKeystream, EscrowPlaintext, Subaccount};
use septet_ledger::{Currency, PaymentReference, StatementScope};
use septet_messages::custodian::TraceChunkId;
use septet_table::Cell;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// What a row of a statement records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum StatementRowKind {
    /// A payment from the counterparty, which is the account itself in a transfer between its subaccounts.
    Incoming,
    /// A payment to the counterparty.
    Outgoing,
    /// A deposit by the bank.
    Deposit,
    /// A withdrawal that the bank pays out.
    Withdrawal,
    /// Money that a seizure has moved to this account.
    SeizureProceeds,
    /// Money that a seizure has moved to the counterparty. It stays in the balance until the wallet burns it.
    Seizure,
    /// The removal of seized money from the balance.
    Burn,
    /// The absorption of money that the account had received before the period. The amount follows from two balances,
    /// and the payments are not decrypted.
    EarlierFunds,
}

impl StatementRowKind {
    /// Returns the name that tables show.
    pub fn get_label(self) -> &'static str {
        match self {
            Self::Incoming => "Incoming payment",
            Self::Outgoing => "Outgoing payment",
            Self::Deposit => "Deposit",
            Self::Withdrawal => "Withdrawal",
            Self::SeizureProceeds => "Proceeds of a seizure",
            Self::Seizure => "Seizure",
            Self::Burn => "Burn of seized money",
            Self::EarlierFunds => "Earlier funds",
        }
    }

    /// Returns whether the row adds to the account's money.
    pub fn is_credit(self) -> bool {
        matches!(self, Self::Incoming | Self::Deposit | Self::SeizureProceeds | Self::EarlierFunds)
    }
}

/// One movement of money.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, utoipa::ToSchema)]
pub struct StatementRow {
    /// The kind.
    pub kind: StatementRowKind,
    /// The entry that moved the money.
    pub reference: PaymentReference,
    /// The time of that entry, in Unix milliseconds.
    pub time_ms: u64,
    /// The other account of a payment or a seizure.
    pub counterparty: Option<AccountId>,
    /// The bank of a deposit or a withdrawal.
    pub bank: Option<BankId>,
    /// The amount in minor units.
    pub amount: Amount,
    /// The balance after this row. A seizure has none, nor has money that the wallet absorbed after the period.
    pub balance: Option<u128>,
}

/// The statement of one account.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct AccountStatement {
    /// The account.
    pub account: AccountId,
    /// The time of the account's first operation, if it had one before the order.
    pub opened_ms: Option<u64>,
    /// Whether the balances certainly count every subaccount. Otherwise they omit each subaccount that had no operation
    /// from the month before the period to the period's end.
    pub has_all_subaccounts: bool,
    /// The balance before the period in minor units, unless no subaccount's is known.
    pub opening_balance: Option<u128>,
    /// The balance at the period's end, or at the order if that is earlier.
    pub closing_balance: Option<u128>,
    /// The rows with a balance in the order in which they changed it, and then the others by time.
    pub rows: Vec<StatementRow>,
    /// If present, the rows can lack money of the period that this operation or a later one has absorbed.
    pub search_end: Option<SearchEnd>,
}

/// The result of a statement order.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Statement {
    /// One element for each account of the order, in ascending order.
    pub accounts: Vec<AccountStatement>,
}

/// The rows of one account so far.
#[derive(Default)]
struct Booking {
    has_all_subaccounts: bool,
    opening_balance: u128,
    balances: BTreeMap<Subaccount, Amount>,
    booked_rows: Vec<StatementRow>,
    other_rows: Vec<StatementRow>,
}

/// The plaintexts of [`Trace::list_escrows`] that no row has used yet.
type Plaintexts = std::vec::IntoIter<EscrowPlaintext>;

impl StatementRow {
    fn new(kind: StatementRowKind, (reference, time_ms): (PaymentReference, u64), amount: Amount) -> Self {
        Self { kind, reference, time_ms, counterparty: None, bank: None, amount, balance: None }
    }

    fn from_note(account: AccountId, note: &TracedNote, plaintexts: &mut Plaintexts) -> Result<Self> {
        let entry = (note.reference, note.time_ms);
        Ok(match note.credit {
            Credit::Payment(_) => {
                let EscrowPlaintext { sender, recipient, amount } = plaintexts.next().expect("each escrow is listed");
                ensure!(recipient == account, "payment {} is not to account {account}", note.reference);
                Self { counterparty: Some(sender), ..Self::new(StatementRowKind::Incoming, entry, amount) }
            }
            Credit::Deposit(bank, amount) => {
                Self { bank: Some(bank), ..Self::new(StatementRowKind::Deposit, entry, amount) }
            }
            Credit::Seizure(amount) => Self::new(StatementRowKind::SeizureProceeds, entry, amount),
        })
    }

    fn get_signed_amount(&self) -> i128 {
        if self.kind.is_credit() { self.amount.0.into() } else { -i128::from(self.amount.0) }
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
        let mut rows = notes.collect::<Result<Vec<_>>>()?;
        match operation.debit {
            Debit::Nothing => {}
            Debit::Private { withdrawal, .. } => {
                let EscrowPlaintext { sender, recipient, amount } = plaintexts.next().expect("each escrow is listed");
                ensure!(sender == account, "payment {} is not from account {account}", operation.reference);
                rows.push(StatementRow {
                    counterparty: Some(recipient),
                    ..StatementRow::new(StatementRowKind::Outgoing, entry, amount)
                });
                rows.extend(withdrawal.map(|(bank, amount)| StatementRow {
                    bank: Some(bank),
                    ..StatementRow::new(StatementRowKind::Withdrawal, entry, amount)
                }));
            }
            Debit::Burn(amount) => rows.push(StatementRow::new(StatementRowKind::Burn, entry, amount)),
        }

        // This is the subaccount's previous balance plus the undisclosed notes.
        let remainder = i128::from(balance.0) - rows.iter().map(StatementRow::get_signed_amount).sum::<i128>();
        let describe_mismatch =
            || format!("the balance after {} does not follow from its payments", operation.reference);
        let previous = self.balances.insert(operation.state.subaccount, balance);
        if let Some(previous) = previous.or(self.has_all_subaccounts.then_some(Amount::ZERO)) {
            let earlier_funds = u64::try_from(remainder - i128::from(previous.0)).ok();
            let earlier_funds = earlier_funds.filter(|amount| *amount == 0 || operation.has_undisclosed_notes);
            rows.insert(
                0,
                StatementRow::new(
                    StatementRowKind::EarlierFunds,
                    entry,
                    Amount(earlier_funds.with_context(describe_mismatch)?),
                ),
            );
        } else {
            self.opening_balance += u128::try_from(remainder).with_context(describe_mismatch)?;
        }
        self.booked_rows.extend(rows);
        Ok(())
    }

    fn finish(mut self, account: AccountId, opened_ms: Option<u64>, search_end: Option<SearchEnd>) -> AccountStatement {
        let mut balance = self.opening_balance;
        for row in &mut self.booked_rows {
            balance = balance.strict_add_signed(row.get_signed_amount());
            row.balance = Some(balance);
        }
        self.other_rows.sort_by_key(|row| row.reference);
        let is_known = self.has_all_subaccounts || !self.balances.is_empty();
        AccountStatement {
            account,
            opened_ms,
            has_all_subaccounts: self.has_all_subaccounts,
            opening_balance: is_known.then_some(self.opening_balance),
            closing_balance: is_known.then_some(balance),
            rows: self
                .booked_rows
                .into_iter()
                .chain(self.other_rows)
                .filter(|row| row.amount != Amount::ZERO)
                .collect(),
            search_end,
        }
    }
}

fn decrypt_escrows(trace: &Trace, secrets: &Secrets) -> Result<Plaintexts> {
    let secrets = secrets.range(TraceChunkId::Escrows(0)..).flat_map(|(_, secrets)| secrets);
    let keystreams = EscrowKeystream::derive_many(&Vec::from_iter(secrets.map(|secret| secret.to_affine())));
    let escrows = trace.list_escrows();
    let plaintexts = escrows.iter().zip(keystreams).map(|(escrow, keystream)| keystream.decrypt(escrow));
    Ok(plaintexts.collect::<Result<Vec<_>, _>>().context("a payment was committed with a forged proof")?.into_iter())
}

fn get_booking(bookings: &mut BTreeMap<AccountId, Booking>, account: AccountId) -> Result<&mut Booking> {
    bookings
        .get_mut(&account)
        .with_context(|| format!("the trace has account {account}, which the order does not name"))
}

impl Statement {
    /// The header of the table of [`Self::list_cells`].
    pub const COLUMN_NAMES: &[&str] =
        &["Account", "Time (UTC)", "Reference", "Kind", "Counterparty", "Bank", "Credit", "Debit", "Balance"];

    /// What no statement contains, for its reader.
    pub const LIMITS: &[&str] = &[
        "An incoming payment, a deposit or the proceeds of a seizure are missing from the rows and the balances until the \
         account's wallet has absorbed them. An unmodified wallet does that at the latest in its first sync after two \
         days or after a hold, unless the account is frozen. The statement has those that were absorbed before the \
         order and by the end of the month after the period, unless it says that the search of an account has ended \
         earlier.",
        "Payments that the account made with a wallet of version 0.3.0 or earlier are missing, as is the money that such \
         a wallet has spent or still holds.",
        "Money that was received before the period and absorbed within it appears as earlier funds or in the opening \
         balance, without its payers.",
        "Unless an account's balances are marked complete, they omit each subaccount that had no operation from the \
         month before the period to the period's end.",
        "Payments after the order's entry in the ledger are missing. Memos and the beneficiaries of withdrawals are never \
         disclosed.",
    ];

    /// Decrypts `trace` with the `secrets` of all its chunks, and checks that each balance follows from the rows.
    pub(super) fn decrypt(scope: &StatementScope, trace: &Trace, secrets: &Secrets) -> Result<Self> {
        let (openings, first_month) = (&trace.targets.openings, trace.targets.months.first());
        let create_booking = |account: &AccountId| {
            let has_all_subaccounts = openings.get(account).is_none_or(|opening| {
                opening.time_ms >= scope.start_ms || first_month.is_some_and(|month| *month <= opening.month)
            });
            (*account, Booking { has_all_subaccounts, ..Booking::default() })
        };
        let mut bookings = BTreeMap::from_iter(scope.accounts.iter().map(create_booking));
        let (mut balances, mut plaintexts) =
            (trace.decrypt_balances(secrets)?.into_iter(), decrypt_escrows(trace, secrets)?);
        for (state, balance) in trace.initial_states.iter().zip(&mut balances) {
            let booking = get_booking(&mut bookings, state.account)?;
            ensure!(
                booking.balances.insert(state.subaccount, balance).is_none(),
                "a subaccount has two initial states"
            );
            booking.opening_balance += u128::from(balance.0);
        }
        for (operation, balance) in trace.operations.iter().zip(balances) {
            get_booking(&mut bookings, operation.state.account)?.add_operation(operation, balance, &mut plaintexts)?;
        }
        for (account, note) in &trace.late_notes {
            get_booking(&mut bookings, *account)?.other_rows.push(StatementRow::from_note(
                *account,
                note,
                &mut plaintexts,
            )?);
        }
        for seizure in &trace.seizures {
            let row =
                StatementRow::new(StatementRowKind::Seizure, (seizure.reference, seizure.time_ms), seizure.amount);
            get_booking(&mut bookings, seizure.account)?
                .other_rows
                .push(StatementRow { counterparty: Some(seizure.recipient), ..row });
        }
        let finish = |(account, booking): (_, Booking)| {
            let opened_ms = openings.get(&account).map(|opening| opening.time_ms);
            booking.finish(account, opened_ms, trace.search_ends.get(&account).copied())
        };
        let statement = Self { accounts: bookings.into_iter().map(finish).collect() };
        let mut rows = statement.accounts.iter().flat_map(|account| &account.rows);
        ensure!(rows.all(|row| (scope.start_ms..scope.end_ms).contains(&row.time_ms)), "a row is outside the period");
        Ok(statement)
    }

    /// Returns the number of rows of all accounts.
    pub fn count_rows(&self) -> usize {
        self.accounts.iter().map(|account| account.rows.len()).sum()
    }

    /// Describes what each account can lack beyond [`Self::LIMITS`].
    pub fn list_gaps(&self) -> Vec<String> {
        let describe_gap = |statement: &AccountStatement| {
            let SearchEnd { reference, time_ms } = statement.search_end?;
            Some(format!(
                "The accounts made too many operations after the period, so the search of account {} has ended before \
                 {reference} of {}. Its rows can lack incoming money that it absorbed from then on. The payers' \
                 statements have those payments.",
                statement.account,
                format_time(time_ms)
            ))
        };
        self.accounts.iter().filter_map(describe_gap).collect()
    }

    /// Lists each account's opening balance, rows, closing balance and end of the search, with amounts in units of `currency`.
    pub fn list_cells(&self, currency: &Currency) -> impl Iterator<Item = Vec<Cell>> {
        self.accounts.iter().flat_map(move |statement| {
            let create_row = move |texts: [Option<String>; 5], amounts: [Option<u128>; 3]| {
                let texts = texts.map(|text| Cell::Text(text.unwrap_or_default()));
                let amounts = amounts.map(|amount| {
                    amount.map_or(Cell::Text(String::new()), |amount| Cell::Number(currency.format_number(amount)))
                });
                Vec::from_iter([Cell::from_text(statement.account)].into_iter().chain(texts).chain(amounts))
            };
            let create_balance_row = move |name, balance: Option<u128>| {
                let label = format!("{name} balance ({})", statement.describe_balances());
                create_row([None, None, Some(label), None, None], [None, None, balance])
            };
            let rows = statement.rows.iter().map(move |row| {
                let [time, reference, kind] =
                    [format_time(row.time_ms), row.reference.to_string(), row.kind.get_label().into()].map(Some);
                let (counterparty, bank) =
                    (row.counterparty.map(|id| id.to_string()), row.bank.map(|bank| bank.to_string()));
                let [credit, debit] =
                    [true, false].map(|is_credit| (row.kind.is_credit() == is_credit).then_some(row.amount.0.into()));
                create_row([time, reference, kind, counterparty, bank], [credit, debit, row.balance])
            });
            let opening = [create_balance_row("Opening", statement.opening_balance)];
            let closing = [create_balance_row("Closing", statement.closing_balance)];
            let search_end = statement.search_end.map(|SearchEnd { reference, time_ms }| {
                let label = "End of the search (money that was absorbed from here on can be missing)".into();
                create_row(
                    [Some(format_time(time_ms)), Some(reference.to_string()), Some(label), None, None],
                    [None; 3],
                )
            });
            opening.into_iter().chain(rows).chain(closing).chain(search_end)
        })
    }
}

impl AccountStatement {
    /// Returns what the balances count.
    pub fn describe_balances(&self) -> &'static str {
        match self {
            Self { opened_ms: None, .. } => "never used",
            Self { has_all_subaccounts: true, .. } => "complete",
            Self { opening_balance: Some(_), .. } => "active subaccounts",
            Self { opening_balance: None, .. } => "unknown",
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::TracingTargets;
    use septet_ledger::Recipients;

    #[test]
    fn reports_the_end_of_the_search_for_its_account_only() {
        let accounts = [1, 2].map(|number: u64| AccountId(number.into()));
        let recipients = Recipients { banks: Default::default(), court_key: None };
        let scope = StatementScope { accounts: accounts.into(), start_ms: 0, end_ms: 1, recipients };
        let targets = TracingTargets { group_index: 0, months: Vec::new(), openings: BTreeMap::new() };
        let mut trace = Trace::new(targets, Vec::new());
        let reference = "P7-0000000A".parse().unwrap();
        trace.search_ends.insert(accounts[1], SearchEnd { reference, time_ms: 86_400_000 });
        let statement = Statement::decrypt(&scope, &trace, &Secrets::new()).unwrap();

        let [gap] = statement.list_gaps().try_into().unwrap();
        assert!(gap.contains(&format!("account {} has ended before P7-0000000A of 1970-01-02", accounts[1])), "{gap}");
        let rows = Vec::from_iter(statement.list_cells(&septet_fixtures::create_genesis(None).currency));
        assert_eq!(rows.len(), 5);
        assert_eq!([&rows[4][0], &rows[4][2]], [&Cell::from_text(accounts[1]), &Cell::from_text(reference)]);
    }
}
