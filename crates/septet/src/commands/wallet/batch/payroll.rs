//! Turns the rows of a payroll into instructions.

use std::collections::HashSet;

use anyhow::{Context as _, Result, bail, ensure};
use septet_ledger::Currency;
use septet_table::{AnnotationKind, Column, Record, Records, ReportedRow, RowLocation, Table};
use septet_wallet::{Instruction, Memo, Payee, PaymentId};

use super::ambiguity::list_ambiguities;
use septet_table::amount::{check_heading, get_symbol, parse_amount};

const MAX_ROW_COUNT: usize = 10_000;
const MAX_REPORTED_ROWS: usize = 20;
/// The words with which spreadsheets and their users label a sum.
const TOTAL_WORDS: [&str; 14] = [
    "ergebnis",
    "gesamt",
    "gesamtergebnis",
    "gesamtsumme",
    "razem",
    "result",
    "subtotal",
    "sum",
    "suma",
    "summe",
    "totaal",
    "total",
    "totale",
    "zwischensumme",
];

pub(super) type PayrollRecord<'a> = Record<'a, 4>;

/// The classification of every row of a valid file.
pub(super) struct Payroll {
    pub instructions: Vec<Instruction>,
    /// The row of each of `instructions`.
    pub locations: Vec<RowLocation>,
    /// Titles, notes, totals, hidden rows and other sheets.
    pub skipped_rows: Vec<ReportedRow>,
    /// The reasons why the file can mean other payments.
    ambiguities: Vec<String>,
}

struct PaymentRow {
    location: RowLocation,
    payee: Payee,
    /// An instruction whose id the wallet sets, from the batch's name and its earlier payments.
    instruction: Instruction,
}

/// Returns whether `text` is an address or a request, even a mistyped or truncated one.
pub(super) fn resembles_payee(text: &str) -> bool {
    let is_code = |word: &str| word.len() >= 40 && word.bytes().all(|byte| byte.is_ascii_alphanumeric());
    let content = text.trim_start_matches(|character: char| !character.is_alphanumeric()).to_ascii_lowercase();
    content.starts_with("septet1")
        || content.contains("septet:septet")
        || is_code(&content)
        || text.parse::<Payee>().is_ok()
}

fn split_words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|character: char| !character.is_alphabetic()).filter(|word| !word.is_empty())
}

fn is_total_word(word: &str) -> bool {
    TOTAL_WORDS.contains(&word.to_lowercase().as_str())
}

/// Returns whether `text` is the result of a failed formula, such as `#N/A`, `#NV` or `#REF!`.
fn is_error_value(text: &str) -> bool {
    text.strip_prefix('#')
        .is_some_and(|name| name.starts_with(char::is_uppercase) && !name.contains(char::is_lowercase))
        || text.starts_with("Err:")
}

fn parse_payment(record: &PayrollRecord<'_>, currency: &Currency) -> Result<PaymentRow> {
    let [payee, amount, memo, code] = record.fields;
    ensure!(
        ["", get_symbol(currency), &currency.code].iter().any(|name| name.eq_ignore_ascii_case(code.text)),
        "the currency is {:?}, expected {}",
        code.text,
        currency.code
    );
    ensure!(!payee.text.is_empty(), "the row has no payee");
    let payee: Payee = payee.text.parse()?;
    let memo: Memo = memo.text.parse().context("invalid memo")?;
    let amount = (!amount.text.is_empty()).then(|| parse_amount(amount, currency)).transpose()?;
    let instruction = Instruction::for_payee(&payee, amount, memo, PaymentId::generate())?;
    Ok(PaymentRow { location: record.get_location(), payee, instruction })
}

/// Reads rows in file order.
struct RowReader<'a> {
    currency: &'a Currency,
    payments: Vec<PaymentRow>,
    /// The ids of the requests in `payments`.
    request_ids: HashSet<PaymentId>,
    /// The index of the first payment after the latest total.
    section_start: usize,
    skipped_rows: Vec<ReportedRow>,
    /// The skipped rows that can also be payments whose payee is missing.
    doubtful_rows: Vec<ReportedRow>,
    /// Whether a payment takes its amount from its request, so that a payment without a payee looks like a note.
    has_empty_amounts: bool,
    /// The memos of all payments.
    memos: HashSet<&'a str>,
    errors: Vec<String>,
}

impl RowReader<'_> {
    fn sum_amounts(&self, start_index: usize) -> u128 {
        self.payments[start_index..].iter().map(|row| row.instruction.amount).sum()
    }

    /// Checks a row that has an amount and no payee against the payments above it.
    fn check_total(&mut self, record: &PayrollRecord<'_>) -> Result<()> {
        let section_start = std::mem::replace(&mut self.section_start, self.payments.len());
        let total = u128::from(parse_amount(record.fields[1], self.currency)?);
        let sums = [self.sum_amounts(section_start), self.sum_amounts(0)];
        // An invalid row above makes every sum wrong, and has its own error.
        ensure!(
            sums.contains(&total) || !self.errors.is_empty(),
            "the row has no payee, and its amount {} is not the total of the displayed rows above, which is {}",
            self.currency.format_amount(total),
            self.currency.format_amount(sums[1])
        );
        Ok(())
    }

    fn read_row(&mut self, record: &PayrollRecord<'_>) -> Result<()> {
        let [payee, amount, memo, _] = record.fields.map(|field| field.text);
        if !record.iter_texts().any(resembles_payee) && !is_error_value(payee) {
            let words = Vec::from_iter(record.iter_texts().filter(|&text| text != amount).flat_map(split_words));
            let has_plain_label = !words.is_empty() && words.iter().all(|word| is_total_word(word));
            if amount.is_empty() {
                let report = record.create_report("the row has no payee and no amount");
                self.doubtful_rows.extend((self.has_empty_amounts && !has_plain_label).then(|| report.clone()));
                self.skipped_rows.push(report);
                return Ok(());
            }
            // A payment's memo, such as "Lump sum", is no label.
            let is_label =
                |text: &&str| !(*text == memo && self.memos.contains(memo)) && split_words(text).any(is_total_word);
            let label = record.iter_texts().find(is_label);
            // Below a single payment, an equal amount is as likely to be a second payment whose payee is missing.
            let follows_one_payment = self.payments.len() - self.section_start <= 1;
            if label.is_some() || words.is_empty() && !follows_one_payment {
                let has_named_memo = label == Some(memo) && words.len() > split_words(memo).count();
                let can_be_name =
                    self.payments.len() - self.section_start == 1 && !has_plain_label && label != Some(payee);
                self.check_total(record)?;
                self.skipped_rows.push(record.create_report("the total of the rows above"));
                let cause = "the row is skipped as a total, although it can be a payment without a payee";
                self.doubtful_rows.extend((has_named_memo || can_be_name).then(|| record.create_report(cause)));
                return Ok(());
            }
        }
        if let Some(location) = record.find_other_header() {
            bail!("the header in {location} has other columns than the first");
        }
        let row = parse_payment(record, self.currency)?;
        let is_new = matches!(row.payee, Payee::Address(_)) || self.request_ids.insert(row.instruction.id);
        ensure!(is_new, "an earlier row has the same payment request");
        self.payments.push(row);
        Ok(())
    }
}

fn select_records<'a>(table: &'a Table, currency: &Currency) -> Result<Records<'a, 4>> {
    let heading_with_code = format!("amount {}", currency.code);
    let columns = [
        Column { name: "payee", aliases: &["address", "request", "recipient"], is_required: true },
        Column { name: "amount", aliases: &[&heading_with_code], is_required: true },
        Column { name: "memo", aliases: &[], is_required: false },
        Column { name: "currency", aliases: &[], is_required: false },
    ];
    let mut selection = table.select_columns(&columns)?;
    selection.fill_merged_cells();
    check_heading(selection.header.fields[1].text, currency)?;
    // Sorting a sheet can move its header below some of its rows.
    for title in &selection.titles {
        ensure!(!title.iter_texts().any(resembles_payee), "{} has a payee above the header row", title.get_location());
    }
    Ok(selection)
}

impl Payroll {
    /// Reads every row, or lists the invalid ones.
    pub fn read(table: &Table, currency: &Currency) -> Result<Self> {
        let selection = select_records(table, currency).context("nothing was paid")?;
        let records = &selection.records;
        let payment_records = Vec::from_iter(records.iter().filter(|record| record.iter_texts().any(resembles_payee)));
        let row_count = payment_records.len();
        let has_empty_amounts = payment_records.iter().any(|record| record.fields[1].text.is_empty());
        let memos = payment_records.iter().map(|record| record.fields[2].text).collect();
        let payment_range = payment_records
            .first()
            .zip(payment_records.last())
            .map(|(first, last)| first.get_location()..=last.get_location());
        ensure!(
            row_count <= MAX_ROW_COUNT,
            "the file has {row_count} rows with a payee, expected at most {MAX_ROW_COUNT}"
        );
        let mut ambiguities = list_ambiguities(&selection, table.is_text(), currency).context("nothing was paid")?;
        let Records { titles, records, mut skipped_rows, .. } = selection;
        skipped_rows.extend(titles.iter().map(|title| title.create_report("the row is above the header")));
        for annotation in table.get_annotations() {
            let (report, location) = (&annotation.report, &annotation.report.location);
            // A logo above the payments, or a chart below them, is skipped like a title.
            let covers_payment = |row_number| {
                payment_range.as_ref().is_some_and(|range| {
                    location <= range.end() && RowLocation { row_number, ..location.clone() } >= *range.start()
                })
            };
            match annotation.kind {
                AnnotationKind::OutdatedFormula => bail!("nothing was paid: {report}"),
                AnnotationKind::Graphic { last_row_number } if !covers_payment(last_row_number) => {
                    skipped_rows.push(report.clone())
                }
                _ => ambiguities.push(report.to_string()),
            }
        }
        let mut reader = RowReader {
            currency,
            payments: Vec::new(),
            request_ids: HashSet::new(),
            section_start: 0,
            skipped_rows,
            doubtful_rows: Vec::new(),
            has_empty_amounts,
            memos,
            errors: Vec::new(),
        };
        for record in &records {
            if let Err(error) = reader.read_row(record) {
                reader.errors.push(format!("\n{}: {error:#}", record.get_location()));
            }
        }
        let RowReader { payments, mut skipped_rows, doubtful_rows, errors, .. } = reader;
        ambiguities.extend(doubtful_rows.iter().map(ReportedRow::to_string));
        ensure!(
            errors.is_empty(),
            "nothing was paid, because {} of the rows are invalid:{}",
            errors.len(),
            errors[..errors.len().min(MAX_REPORTED_ROWS)].concat()
        );
        ensure!(!payments.is_empty(), "the file displays no payment below its header row");
        skipped_rows.sort_by(|first, second| first.location.cmp(&second.location));
        let (locations, instructions) = payments.into_iter().map(|row| (row.location, row.instruction)).unzip();
        Ok(Self { instructions, locations, skipped_rows, ambiguities })
    }

    /// Compares the payments with `expected_total`, which an ambiguous file requires.
    ///
    /// A total row cannot replace it, because that row has the same delimiters and columns as the payments. No
    /// message about an ambiguous file has the wallet's sum, so that the user takes the total from another source.
    pub fn check_total(&self, expected_total: Option<&str>, currency: &Currency) -> Result<()> {
        let causes = String::from_iter(self.ambiguities.iter().map(|cause| format!("\n{cause}")));
        let Some(expected_total) = expected_total else {
            ensure!(
                self.ambiguities.is_empty(),
                "nothing was paid, because the file can be read in more than one way. Correct it, or confirm it with \
                 --expected-total and the sum in {} that you mean to pay:{causes}",
                currency.code
            );
            return Ok(());
        };
        let expected_total = currency.parse_amount(expected_total).context("invalid --expected-total")?;
        let total: u128 = self.instructions.iter().map(|instruction| instruction.amount).sum();
        if total != u128::from(expected_total) {
            let comparison = if total < expected_total.into() { "less" } else { "more" };
            let total = if self.ambiguities.is_empty() { currency.format_amount(total) } else { comparison.to_owned() };
            let expected_total = currency.format_amount(expected_total);
            bail!(
                "nothing was paid, because --expected-total is {expected_total}, but the rows add up to {total}{causes}"
            );
        }
        Ok(())
    }
}
