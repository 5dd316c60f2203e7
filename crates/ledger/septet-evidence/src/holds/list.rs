//! Reads a court's list of holds, lifts or seizures. Each value is understood exactly, or its row is invalid.
//!
//! The result depends only on the file and its [`ListContext`], because every bank reads a signed batch by itself.

use std::{cmp::Ordering, collections::BTreeMap};

use anyhow::{Context as _, Result, anyhow, bail, ensure};
use septet_crypto::{AccountId, Amount, parse_pasted_text};
use septet_ledger::{AmountError, Currency, HoldId, MAX_CASE_TEXT_BYTES, MAX_HOLD_ROWS, OrderKind};
use septet_table::{
    AnnotationKind, Column, Field, Record, Records, ReportedRow, RowLocation, Table,
    amount::{AmountNotation, MAX_AMOUNT_CELLS, check_heading, get_symbol, parse_amount, parse_joined_amount},
};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::{is_control_character, parse_account};

/// Maximum size of a list.
pub const MAX_LIST_BYTES: usize = 24 << 20;
/// The priority of a hold whose row names none. It leaves room for holds that rank before it.
pub const DEFAULT_PRIORITY: u16 = 100;
const COLUMN_COUNT: usize = 7;
const AMOUNT_INDEX: usize = 1;
/// The headings of columns that only describe the debtor.
const DESCRIPTIVE_HEADINGS: &[&str] = &["name", "debtor", "date of birth", "no"];
const MAX_QUOTED_CHARACTERS: usize = 120;

/// The rules by which a list is read. A signed batch states them, so that its rows never change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ListVersion {
    /// The rules of release 0.4.0, which ignore merged cells and drawings, and accept some divided amounts.
    V1,
    /// The current rules.
    #[default]
    V2,
}

/// All that decides the meaning of a list, apart from its file.
#[derive(Clone, Copy, Debug)]
pub struct ListContext<'a> {
    /// The kind of the order.
    pub kind: OrderKind,
    /// The ledger's currency.
    pub currency: &'a Currency,
    /// The order's case, which is that of each row that names none.
    pub case_number: &'a str,
    /// The rules.
    pub version: ListVersion,
}

/// One element of a list in JSON. A missing value or `null` is an empty cell.
#[derive(Clone, Debug, Default, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct ListEntry {
    /// An account id or an address.
    #[serde(deserialize_with = "deserialize_text")]
    pub account: String,
    /// A decimal number in currency units, or `all`. It is text, so that nobody takes it for minor units.
    #[serde(deserialize_with = "deserialize_text")]
    pub amount: String,
    /// The ledger's currency.
    #[serde(deserialize_with = "deserialize_text")]
    pub currency: String,
    /// The case number.
    #[serde(deserialize_with = "deserialize_text")]
    pub case: String,
    /// The id of the hold to lift or seize.
    #[serde(deserialize_with = "deserialize_text")]
    pub hold: String,
    /// The priority of a new hold, as text or as a number.
    pub priority: Value,
    /// The expiry of a new hold, with an offset.
    #[serde(deserialize_with = "deserialize_text")]
    pub expiry: String,
}

fn deserialize_text<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<String, D::Error> {
    Option::deserialize(deserializer).map(Option::unwrap_or_default)
}

impl ListEntry {
    /// Writes a time in Unix milliseconds as [`Self::expiry`] needs it.
    pub fn format_expiry(time_ms: u64) -> String {
        jiff::Timestamp::from_millisecond(time_ms as i64).map_or_else(|_| time_ms.to_string(), |time| time.to_string())
    }

    /// Returns a list with this entry once for each of `accounts`, which replace [`Self::account`].
    pub fn to_list(&self, accounts: &[String]) -> Vec<u8> {
        let entries = accounts.iter().map(|account| Self { account: account.clone(), ..self.clone() });
        serde_json::json!(Vec::from_iter(entries)).to_string().into()
    }
}

/// A valid row of a list.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ListedRow {
    /// The row's position in the file.
    pub location: RowLocation,
    /// The debtor.
    pub account: AccountId,
    /// `None` stands for all that remains of the hold in a lift, and for all that it has caught in a seizure.
    pub amount: Option<Amount>,
    /// The row's own case.
    pub case_number: Option<String>,
    /// The hold of a lift or a seizure.
    pub hold_id: Option<HoldId>,
    /// The priority of a new hold.
    pub priority: Option<u16>,
    /// The expiry of a new hold.
    pub expiry_ms: Option<u64>,
}

/// The classification of every row of a list.
#[derive(Clone, Debug, Default)]
pub struct HoldList {
    /// The valid rows, in the order of the file.
    pub rows: Vec<ListedRow>,
    /// The other rows below the header.
    pub invalid_rows: Vec<ReportedRow>,
    /// Content that is not read, although it could change what the rows mean.
    pub ambiguities: Vec<ReportedRow>,
}

/// Rewrites the forms in which common programs export a priority and an expiry, such as `10.0` and `17:00:00 +0100`.
fn normalize_terms<'a>(priority: &'a str, expiry: &str) -> (&'a str, String) {
    let expiry = match expiry.rsplit_once(' ') {
        Some((time, "UTC" | "GMT" | "Z")) => format!("{time}Z"),
        Some((time, offset)) if offset.starts_with(['+', '-']) => format!("{time}{offset}"),
        _ => expiry.to_owned(),
    };
    (priority.strip_suffix(".0").filter(|digits| !digits.is_empty()).unwrap_or(priority), expiry)
}

fn parse_expiry(text: &str) -> Result<u64> {
    // The banks' time zone databases can differ, and a zone would otherwise be ignored beside the offset.
    let timestamp = text.parse::<jiff::Timestamp>().ok().filter(|_| !text.contains('['));
    timestamp.and_then(|timestamp| timestamp.as_millisecond().try_into().ok()).with_context(|| {
        format!("the expiry is {text:?}, expected a date, a time and an offset, such as 2027-01-31 17:00+01:00")
    })
}

fn parse_row_amount(field: Field<'_>, kind: OrderKind, currency: &Currency) -> Result<Option<Amount>> {
    if field.text.eq_ignore_ascii_case("all") {
        ensure!(kind != OrderKind::Hold, "a hold needs an amount; only a freeze covers all of an account");
        return Ok(None);
    }
    let alternative = if kind == OrderKind::Hold { "" } else { " or \"all\"" };
    ensure!(!field.text.is_empty(), "the amount is missing, expected a number{alternative}");
    let amount = parse_amount(field, currency)?;
    ensure!(amount != Amount::ZERO, "the amount is 0, expected more");
    Ok(Some(amount))
}

fn parse_row(location: RowLocation, fields: [Field<'_>; COLUMN_COUNT], context: &ListContext<'_>) -> Result<ListedRow> {
    let ListContext { kind, currency, version, .. } = *context;
    let [account, _, code, case, hold, priority, expiry] = fields.map(|field| field.text);
    let (priority, expiry) = match version {
        ListVersion::V1 => (priority, expiry.to_owned()),
        ListVersion::V2 => normalize_terms(priority, expiry),
    };
    let account = parse_account(account).map_err(|cause| anyhow!(cause))?;
    ensure!(
        ["", get_symbol(currency), &currency.code].iter().any(|name| name.eq_ignore_ascii_case(code)),
        "the currency is {code:?}, expected {}",
        currency.code
    );
    let amount = parse_row_amount(fields[AMOUNT_INDEX], kind, currency)?;
    let case = Vec::from_iter(case.split_whitespace()).join(" ");
    ensure!(
        case.len() <= MAX_CASE_TEXT_BYTES,
        "the case has {} bytes, and the limit is {MAX_CASE_TEXT_BYTES}",
        case.len()
    );
    ensure!(!case.contains(is_control_character), "the case contains a control character");
    let case_number = Some(case).filter(|case| !case.is_empty());
    let mut row = ListedRow { location, account, amount, case_number, hold_id: None, priority: None, expiry_ms: None };
    if kind == OrderKind::Hold {
        ensure!(hold.is_empty(), "the row names an existing hold, which only a lift or a seizure does");
        let priority = if priority.is_empty() { Ok(DEFAULT_PRIORITY) } else { priority.parse() }
            .with_context(|| format!("the priority is {priority:?}, expected a number from 0 to {}", u16::MAX))?;
        row.priority = Some(priority);
        row.expiry_ms = (!expiry.is_empty()).then(|| parse_expiry(&expiry)).transpose()?;
    } else {
        ensure!(
            priority.is_empty() && expiry.is_empty(),
            "the row has a priority or an expiry, which only a new hold has"
        );
        row.hold_id = Some(parse_pasted_text(hold, "", str::parse)?);
    }
    Ok(row)
}

/// Fails if `record` is also a valid row when its amount and the following cells are one value.
fn check_divided_amount(
    record: &Record<'_, COLUMN_COUNT>,
    column_indexes: &[Option<u32>; COLUMN_COUNT],
    amount_index: u32,
    context: &ListContext<'_>,
) -> Result<()> {
    let mut texts = vec![record.get_cell(amount_index)];
    for shift in (1..MAX_AMOUNT_CELLS).take_while(|shift| record.precedes_unquoted_comma(amount_index + shift - 1)) {
        texts.push(record.get_cell(amount_index + shift));
        let get_shifted_field = |index: u32| {
            let text = match index.cmp(&amount_index) {
                Ordering::Less => record.get_cell(index),
                Ordering::Equal => "1",
                Ordering::Greater => record.get_cell(index + shift),
            };
            Field { text, number: None }
        };
        let fields = column_indexes.map(|index| index.map(get_shifted_field).unwrap_or_default());
        ensure!(
            parse_joined_amount(&texts, context.currency).is_none()
                || parse_row(record.get_location(), fields, context).is_err(),
            "\"{}\" can be one amount or two cells; write the amount like {}, or separate the cells with semicolons",
            texts.join(","),
            context.currency.format_example()
        );
    }
    Ok(())
}

/// The check of [`ListVersion::V1`] that [`check_divided_amount`] replaces.
fn check_divided_amount_v1(record: &Record<'_, COLUMN_COUNT>, amount_index: u32, currency: &Currency) -> Result<()> {
    let (amount, next) = (record.get_cell(amount_index), record.get_cell(amount_index + 1));
    let digits = next.split(|character: char| !character.is_ascii_digit()).next().unwrap_or_default();
    let can_join = !digits.is_empty()
        && (currency.decimals > 0 || digits.len() == 3)
        && !matches!(currency.parse_amount(&format!("{amount},{digits}")), Err(AmountError::Malformed { .. }));
    // The digits at the start of an account id or a hold id are no decimals.
    ensure!(
        !record.is_comma_separated() || !can_join || next.len() >= 64,
        "\"{amount},{digits}\" can be one amount or two cells; write the amount like {}, or separate the cells with \
         semicolons",
        currency.format_example()
    );
    Ok(())
}

fn read_record(
    record: &Record<'_, COLUMN_COUNT>,
    selection: &Records<'_, COLUMN_COUNT>,
    notation: AmountNotation,
    context: &ListContext<'_>,
) -> Result<ListedRow> {
    let Some(amount_index) = selection.column_indexes[AMOUNT_INDEX] else { bail!("the list has no amount column") };
    ensure!(
        !record.is_wider_than(&selection.header),
        "the row has more cells than the header; quote values with the delimiter"
    );
    if context.version == ListVersion::V1 {
        check_divided_amount_v1(record, amount_index, context.currency)?;
    } else if let Some(location) = record.find_other_header() {
        bail!("the header in {location} has other columns than the first; give all parts of the list one header");
    } else {
        check_divided_amount(record, &selection.column_indexes, amount_index, context)?;
        notation.check_point(record.fields[AMOUNT_INDEX])?;
    }
    parse_row(record.get_location(), record.fields, context)
}

impl HoldList {
    /// Reads a CSV, XLSX or JSON list. An error means that no row can be read.
    pub fn read(bytes: &[u8], context: &ListContext<'_>) -> Result<Self> {
        ensure!(bytes.len() <= MAX_LIST_BYTES, "the list has {} bytes, and the limit is {MAX_LIST_BYTES}", bytes.len());
        let text = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes).trim_ascii_start();
        let mut list = match text.first() {
            Some(b'[' | b'{') => Self::read_json(text, context)?,
            _ => Self::read_table(&Table::read(bytes)?, context)?,
        };
        let mut first_locations = BTreeMap::new();
        list.retain_rows(|row| {
            // One case can hold several accounts, and one account can be held in several cases.
            let case_number = match context.version {
                ListVersion::V1 => row.case_number.clone(),
                ListVersion::V2 => Some(row.case_number.as_deref().unwrap_or(context.case_number).to_lowercase()),
            };
            let key = (row.account, row.hold_id.ok_or(case_number));
            let first = first_locations.entry(key).or_insert_with(|| row.location.clone());
            let subject = if row.hold_id.is_some() { "hold" } else { "account and case" };
            (*first == row.location).then_some(()).ok_or_else(|| format!("{first} has the same {subject}"))
        });
        Ok(list)
    }

    /// Makes each row invalid for which `check_row` returns a cause. It may also complete the row.
    pub fn retain_rows(&mut self, mut check_row: impl FnMut(&mut ListedRow) -> Result<(), String>) {
        self.rows.retain_mut(|row| {
            let Err(cause) = check_row(row) else { return true };
            self.invalid_rows.push(ReportedRow {
                location: row.location.clone(),
                text: row.account.to_string(),
                cause,
            });
            false
        });
    }

    fn check_row_count(row_count: usize) -> Result<()> {
        ensure!(row_count <= MAX_HOLD_ROWS, "the list has {row_count} rows, and the limit is {MAX_HOLD_ROWS}");
        Ok(())
    }

    fn read_json(text: &[u8], context: &ListContext<'_>) -> Result<Self> {
        // An empty element has 2 bytes in the file and about 200 in memory, so the elements are counted first.
        let describe_failure = || "the list is not a JSON array of objects whose amounts are strings";
        let elements: Vec<serde::de::IgnoredAny> = serde_json::from_slice(text).with_context(describe_failure)?;
        Self::check_row_count(elements.len())?;
        let entries: Vec<ListEntry> = serde_json::from_slice(text).with_context(describe_failure)?;
        let amounts = entries.iter().map(|entry| Field { text: &entry.amount, number: None });
        let notation = match context.version {
            ListVersion::V1 => AmountNotation::default(),
            ListVersion::V2 => AmountNotation::new(amounts, context.currency),
        };
        let mut list = Self::default();
        for (row_number, ListEntry { account, amount, currency: code, case, hold, priority, expiry }) in
            (1..).zip(entries)
        {
            let priority = match priority {
                Value::Null => String::new(),
                Value::String(text) => text,
                value => value.to_string(),
            };
            let texts = [&account, &amount, &code, &case, &hold, &priority, &expiry];
            let location = RowLocation { sheet_name: None, row_number };
            let fields = texts.map(|text| Field { text: text.trim(), number: None });
            match notation.check_point(fields[AMOUNT_INDEX]).and_then(|()| parse_row(location.clone(), fields, context))
            {
                Ok(row) => list.rows.push(row),
                Err(error) => {
                    let text = account.chars().take(MAX_QUOTED_CHARACTERS).collect();
                    list.invalid_rows.push(ReportedRow { location, text, cause: error.to_string() });
                }
            }
        }
        Ok(list)
    }

    fn read_table(table: &Table, context: &ListContext<'_>) -> Result<Self> {
        let ListContext { kind, currency, case_number, version } = *context;
        let heading_with_code = format!("amount {}", currency.code);
        let mut selection = table.select_columns(&[
            Column { name: "account", aliases: &["account id", "address"], is_required: true },
            Column { name: "amount", aliases: &[&heading_with_code], is_required: true },
            Column { name: "currency", aliases: &[], is_required: false },
            Column { name: "case", aliases: &["case number"], is_required: false },
            Column { name: "hold", aliases: &["hold id"], is_required: kind != OrderKind::Hold },
            Column { name: "priority", aliases: &[], is_required: false },
            Column { name: "expiry", aliases: &["expires"], is_required: false },
        ])?;
        Self::check_row_count(selection.records.len())?;
        check_heading(selection.header.fields[AMOUNT_INDEX].text, currency)?;
        if version != ListVersion::V1 {
            selection.fill_merged_cells();
        }
        let (mut list, records) = (Self::default(), Vec::from_iter(&selection.records));
        let notation = AmountNotation::new(records.iter().map(|record| record.fields[AMOUNT_INDEX]), currency);
        for record in &records {
            match read_record(record, &selection, notation, context) {
                Ok(row) => list.rows.push(row),
                Err(error) => list.invalid_rows.push(record.create_report(&error.to_string())),
            }
        }
        list.ambiguities = selection.report_unread_cells(&records, |column| column.has_heading(DESCRIPTIVE_HEADINGS));
        list.ambiguities
            .extend(selection.titles.iter().map(|title| title.create_report("the row is above the header")));
        list.ambiguities.extend_from_slice(&selection.skipped_rows);
        let annotations = table.get_annotations().iter();
        let annotations =
            annotations.filter(|annotation| version != ListVersion::V1 || annotation.kind == AnnotationKind::Comment);
        list.ambiguities.extend(annotations.map(|annotation| annotation.report.clone()));
        if version != ListVersion::V1 {
            list.ambiguities.extend(selection.report_notes(&records, DESCRIPTIVE_HEADINGS));
            let report_guessed_case = |row: &ListedRow| {
                let text = row.case_number.clone().filter(|text| !text.is_ascii() && text != case_number)?;
                let cause = "the file's encoding is unknown, so the case may be garbled; save it as UTF-8 or XLSX";
                Some(ReportedRow { location: row.location.clone(), text, cause: cause.into() })
            };
            let rows = list.rows.iter().filter(|_| table.has_guessed_encoding());
            list.ambiguities.extend(rows.filter_map(report_guessed_case));
        }
        Ok(list)
    }
}
