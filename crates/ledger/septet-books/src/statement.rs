//! One bank's day as CSV, and as the ISO 20022 message camt.053.001.08.

use crate::{
    BankTotals, Day, Movement, MovementKind, Totals,
    day::to_timestamp,
    xml::{MessageWriter, check_amount, write_message},
};
use septet_crypto::{BankId, LedgerId};
use septet_ledger::{Currency, Genesis, Sequence};
use septet_table::{Cell, CsvWriter};
use std::io::{self, Write};

const CSV_HEADER: [&str; 9] =
    ["time", "sequence", "kind", "amount", "currency", "net_issuance", "unpaid", "account", "reference"];
/// The length of the schema's type `Max35Text`.
const MAX_ID_LENGTH: usize = 35;

/// One of the bank's movements.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StatementLine {
    /// The entry's index in the ledger.
    pub sequence: Sequence,
    /// The time of its block.
    pub time_ms: u64,
    /// The movement.
    pub movement: Movement,
    /// The bank's own reference of a deposit, which the ledger does not have.
    pub deposit_reference: Option<String>,
}

impl StatementLine {
    fn into_reference(self) -> Option<String> {
        self.movement.kind.get_reference().map(|reference| reference.to_string()).or(self.deposit_reference)
    }
}

/// All of a statement except its lines, which may not fit in memory.
#[derive(Clone, Debug)]
pub struct Statement {
    /// The ledger.
    pub ledger_id: LedgerId,
    /// Its currency.
    pub currency: Currency,
    /// The bank whose movements the statement lists.
    pub bank: BankId,
    /// That bank's name.
    pub bank_name: String,
    /// The day.
    pub day: Day,
    /// The last millisecond of block time that the statement covers. Until the day has ended, it is an earlier one.
    pub last_time_ms: u64,
    /// The bank's totals before the first line.
    pub opening: BankTotals,
    /// Its totals after the last line.
    pub closing: BankTotals,
}

impl Statement {
    /// Returns the statement of `bank` for the day of `last_time_ms`, which has led from `opening` to `closing`.
    pub fn new(
        genesis: &Genesis,
        (bank, bank_name): (BankId, &str),
        last_time_ms: u64,
        opening: &Totals,
        closing: &Totals,
    ) -> Self {
        Self {
            ledger_id: genesis.get_ledger_id(),
            currency: genesis.currency.clone(),
            bank,
            bank_name: bank_name.into(),
            day: Day::from_time_ms(last_time_ms),
            last_time_ms,
            opening: opening.banks[bank.to_index()],
            closing: closing.banks[bank.to_index()],
        }
    }

    /// Returns whether the day has ended, so that the statement no longer changes.
    pub fn is_final(&self) -> bool {
        self.last_time_ms + 1 >= self.day.get_end_ms()
    }

    /// Calls `write_line` with each line and the totals after it. Fails unless the lines lead to the closing totals.
    fn visit_lines(
        &self,
        lines: impl IntoIterator<Item = io::Result<StatementLine>>,
        mut write_line: impl FnMut(StatementLine, &BankTotals) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut totals = BankTotals { limit: self.closing.limit, ..self.opening };
        for line in lines {
            let line = line?;
            totals.add_movement(&line.movement);
            write_line(line, &totals)?;
        }
        if totals != self.closing {
            return Err(io::Error::other(format!("the lines add up to {totals:?}, expected {:?}", self.closing)));
        }
        Ok(())
    }

    /// Writes a row for the opening figures, one for each of `lines`, and one for the closing or the interim figures.
    pub fn write_csv(
        &self,
        lines: impl IntoIterator<Item = io::Result<StatementLine>>,
        output: impl Write,
    ) -> io::Result<()> {
        let currency = &self.currency;
        let create_row = |time_ms, kind: &str, totals: &BankTotals, line: Option<StatementLine>| {
            let account_id = line.as_ref().and_then(|line| line.movement.kind.get_account_id());
            [
                Cell::Text(format!("{:.3}", to_timestamp(time_ms))),
                Cell::Number(line.as_ref().map(|line| line.sequence.to_string()).unwrap_or_default()),
                Cell::from_text(kind),
                Cell::Number(
                    line.as_ref().map(|line| currency.format_number(line.movement.amount)).unwrap_or_default(),
                ),
                Cell::from_text(&currency.code),
                Cell::Number(currency.format_signed_number(totals.get_net_issuance())),
                Cell::Number(currency.format_number(totals.unpaid)),
                Cell::Text(account_id.map(|account_id| account_id.to_string()).unwrap_or_default()),
                Cell::Text(line.and_then(StatementLine::into_reference).unwrap_or_default()),
            ]
        };
        let mut writer = CsvWriter::new(output, &CSV_HEADER)?;
        writer.write_row(&create_row(self.day.get_start_ms(), "opening", &self.opening, None))?;
        self.visit_lines(lines, |line, totals| {
            writer.write_row(&create_row(line.time_ms, line.movement.kind.get_name(), totals, Some(line)))
        })?;
        let kind = if self.is_final() { "closing" } else { "interim" };
        writer.write_row(&create_row(self.last_time_ms, kind, &self.closing, None))?;
        writer.finish().map(drop)
    }

    fn compute_sums(&self) -> [u128; 2] {
        [self.closing.withdrawn - self.opening.withdrawn, self.closing.deposited - self.opening.deposited]
    }

    /// Fails if [`Self::write_camt053`] would, because of an amount that the message cannot hold.
    pub fn check_camt053(&self) -> io::Result<()> {
        let balances = [self.opening, self.closing].map(|totals| totals.get_net_issuance().unsigned_abs());
        balances.into_iter().chain(self.compute_sums()).try_for_each(|amount| check_amount(&self.currency, amount))
    }

    /// Writes the statement of the bank's account with the consortium, whose debit balance is its net issuance.
    ///
    /// A deposit is a debit, a withdrawal is a credit, and a return is a reversal. A payout does not move this account.
    pub fn write_camt053(
        &self,
        lines: impl IntoIterator<Item = io::Result<StatementLine>>,
        output: impl Write,
    ) -> io::Result<()> {
        let (bank, day, end_ms) = (self.bank, self.day, self.last_time_ms);
        let suffix = if self.is_final() { String::new() } else { format!("-{}", end_ms - day.get_start_ms()) };
        let id = format!("{:.8}-{bank}-{day}{suffix}", self.ledger_id.to_string());
        let write_statement = |message: &mut MessageWriter<'_, _>| {
            message.write_text("Id", &id)?;
            if self.is_final() {
                message.write_text("ElctrncSeqNb", &day.get_number().to_string())?;
            }
            message.write_time("CreDtTm", end_ms + 1)?;
            message.write_group("FrToDt", |message| {
                message.write_time("FrDtTm", day.get_start_ms())?;
                message.write_time("ToDtTm", end_ms)
            })?;
            message.write_group("Acct", |message| {
                message.write_text("Id/Othr/Id", &format!("SEPTET-{:.16}-{bank}", self.ledger_id.to_string()))?;
                message.write_text("Ccy", &self.currency.code)?;
                message.write_text("Ownr/Nm", &self.bank_name)
            })?;
            write_balance(message, "OPBD", &self.opening, day)?;
            write_balance(message, if self.is_final() { "CLBD" } else { "ITBD" }, &self.closing, day)?;
            let [credits, debits] = self.compute_sums();
            message.write_group("TxsSummry", |message| {
                message.write_sum("TtlCdtNtries/Sum", credits)?;
                message.write_sum("TtlDbtNtries/Sum", debits)
            })?;
            self.visit_lines(lines, |line, _| write_entry(message, line))
        };
        write_message(output, "camt.053.001.08", &self.currency, |message| {
            message.write_group("BkToCstmrStmt", |message| {
                message.write_group("GrpHdr", |message| {
                    message.write_text("MsgId", &id)?;
                    message.write_time("CreDtTm", end_ms + 1)
                })?;
                message.write_group("Stmt", write_statement)
            })
        })
    }
}

fn write_balance(
    message: &mut MessageWriter<'_, impl Write>,
    code: &str,
    totals: &BankTotals,
    day: Day,
) -> io::Result<()> {
    message.start_line()?;
    message.write_group("Bal", |message| {
        message.write_text("Tp/CdOrPrtry/Cd", code)?;
        message.write_amount("Amt", totals.get_net_issuance().unsigned_abs())?;
        message.write_text("CdtDbtInd", if totals.get_net_issuance() > 0 { "DBIT" } else { "CRDT" })?;
        message.write_text("Dt/Dt", &day.to_string())
    })
}

fn write_entry(message: &mut MessageWriter<'_, impl Write>, line: StatementLine) -> io::Result<()> {
    let Movement { amount, kind, .. } = line.movement;
    let (direction, code) = match kind {
        MovementKind::Deposit { .. } => ("DBIT", "DEPOSIT"),
        MovementKind::Return { .. } => ("DBIT", "RETURN"),
        MovementKind::Withdrawal { .. } => ("CRDT", "WITHDRAWAL"),
        MovementKind::Payout { .. } => return Ok(()),
    };
    message.start_line()?;
    message.write_group("Ntry", |message| {
        message.write_amount("Amt", amount.into())?;
        message.write_text("CdtDbtInd", direction)?;
        if let MovementKind::Return { .. } = kind {
            message.write_text("RvslInd", "true")?;
        }
        message.write_text("Sts/Cd", "BOOK")?;
        message.write_time("BookgDt/DtTm", line.time_ms)?;
        message.write_text("AcctSvcrRef", &line.sequence.to_string())?;
        message.write_text("BkTxCd/Prtry/Cd", code)?;
        match line.into_reference() {
            Some(text) if text.chars().count() > MAX_ID_LENGTH => message.write_text("AddtlNtryInf", &text),
            Some(text) => message.write_text("NtryDtls/TxDtls/Refs/EndToEndId", &text),
            None => Ok(()),
        }
    })
}
