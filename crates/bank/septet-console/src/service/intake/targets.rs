//! Reads target lists, and checks them against this bank's ledger.

use std::{collections::BTreeMap, fmt::Display};

use septet_evidence::{MIN_ACCOUNT_DIGITS, PrivateLedger, holds::HoldList, parse_account, resolve_targets};
use septet_ledger::{DisclosureTarget, OrderKind, TargetLabel, view::QueryError};
use septet_messages::validator::ValidatorError;
use septet_table::{ListFormat, ReportedRow, RowLocation, Table};

use super::Intake;
use crate::{
    ConsoleError, ErrorCode, Result,
    model::{OrderRequest, RowReport},
    service::{is_control_character, orders::select_accounts, to_ledger_error},
};

const REFERENCE_FORMAT: ListFormat<TargetLabel> = ListFormat {
    item_name: "payment references",
    parse_item: |text| text.parse().map(TargetLabel::Payment).map_err(|error| error.to_string()),
    resembles_item: resembles_target,
    contains_item: contains_reference,
};

const ACCOUNT_FORMAT: ListFormat<TargetLabel> = ListFormat {
    item_name: "accounts",
    parse_item: |text| parse_account(text).map(TargetLabel::Account),
    resembles_item: resembles_target,
    contains_item: contains_account,
};

/// Returns whether `word` is like a target of any kind, so that a target of the wrong kind is never taken for a title.
fn resembles_target(word: &str) -> bool {
    let is_long_code = word.bytes().filter(u8::is_ascii_alphanumeric).count() >= 24 && word.contains(char::is_numeric);
    let is_address = word.get(..7).is_some_and(|prefix| prefix.eq_ignore_ascii_case("septet1"));
    is_long_code || is_address || resembles_reference(word)
}

/// Returns whether `word` starts like a payment reference, or ends like one.
fn resembles_reference(word: &str) -> bool {
    let word = word.trim_matches(|character: char| !character.is_alphanumeric());
    let has_checksum =
        word.rsplit_once('-').is_some_and(|(_, checksum)| checksum.len() == 8 && hex::decode(checksum).is_ok());
    matches!(word.as_bytes(), [b'P' | b'p', b'0'..=b'9', ..]) || has_checksum
}

/// Returns whether `text` has an address or an account id in it, even a mistyped one or one in groups of digits.
fn contains_account(text: &str) -> bool {
    let has_long_run = |text: &str, is_digit: fn(&char) -> bool| {
        let mut runs = text.split(|character| !is_digit(&character));
        runs.any(|run| run.len() >= MIN_ACCOUNT_DIGITS && run.contains(char::is_numeric))
    };
    has_long_run(text, char::is_ascii_alphanumeric)
        || has_long_run(&text.replace(|character: char| !character.is_alphanumeric(), ""), char::is_ascii_hexdigit)
        || text.to_ascii_lowercase().contains("septet1")
}

/// Returns whether `text` has a payment reference in it, even one with a wrong, missing or extra character.
fn contains_reference(text: &str) -> bool {
    let is_separator = |character: char| !character.is_ascii_alphanumeric();
    let parts = text.split(|character| matches!(character, '-' | '\u{2010}'..='\u{2015}'));
    parts.clone().zip(parts.skip(1)).any(|(left, right)| {
        let sequence = left.trim_end().rsplit(is_separator).next().unwrap_or_default();
        let checksum = right.trim_start().split(is_separator).next().unwrap_or_default();
        matches!(sequence.as_bytes(), [b'P' | b'p', b'0'..=b'9', ..]) && (7..=9).contains(&checksum.len())
    })
}

pub(super) fn convert_reports(mut rows: Vec<ReportedRow>) -> Vec<RowReport> {
    rows.sort_by(|first, second| first.location.cmp(&second.location));
    rows.into_iter().map(convert_report).collect()
}

pub(super) fn convert_report(ReportedRow { location, text, cause }: ReportedRow) -> RowReport {
    RowReport { location: location.to_string(), text: text.replace(is_control_character, " "), cause }
}

/// A target file whose rows are classified.
#[derive(Default)]
pub(super) struct TargetList {
    /// The distinct valid targets, sorted.
    pub labels: Vec<TargetLabel>,
    /// The first row of each of `labels`.
    pub locations: Vec<RowLocation>,
    /// The ciphertexts of `labels`, for a reveal or identify order.
    pub resolved_targets: Vec<DisclosureTarget>,
    pub unregistered_count: usize,
    pub invalid_rows: Vec<ReportedRow>,
    pub duplicate_rows: Vec<ReportedRow>,
    pub skipped_rows: Vec<ReportedRow>,
    pub ambiguities: Vec<ReportedRow>,
    /// The list of a hold, a lift of holds or a seizure.
    pub row_list: Option<HoldList>,
}

impl TargetList {
    pub fn from_rows(list: HoldList) -> Self {
        let targets = list.rows.iter().rev().map(|row| (TargetLabel::Account(row.account), row.location.clone()));
        let (labels, locations) = BTreeMap::from_iter(targets).into_iter().unzip();
        let (invalid_rows, ambiguities) = (list.invalid_rows.clone(), list.ambiguities.clone());
        Self { labels, locations, invalid_rows, ambiguities, row_list: Some(list), ..Self::default() }
    }

    /// Reads the target file of a freeze, reveal or identify order.
    pub fn read(request: &OrderRequest) -> Result<Self> {
        let format = match request.kind {
            OrderKind::Reveal => &REFERENCE_FORMAT,
            _ => &ACCOUNT_FORMAT,
        };
        let mut list = Table::read(&request.targets)?.extract_list(format, request.column.as_deref())?;
        let mut targets = Self {
            invalid_rows: list.invalid_rows,
            skipped_rows: list.skipped_rows,
            ambiguities: list.ambiguities,
            ..Self::default()
        };
        list.items.sort_by_key(|&(_, label)| label);
        for (location, label) in list.items {
            if let Some(first_location) = targets.locations.last().filter(|_| targets.labels.last() == Some(&label)) {
                targets.duplicate_rows.push(ReportedRow {
                    location,
                    text: label.to_string(),
                    cause: format!("repeats {first_location}"),
                });
            } else {
                targets.labels.push(label);
                targets.locations.push(location);
            }
        }
        Ok(targets)
    }

    /// Moves each target whose entry in `outcomes` is an error to the invalid rows, and returns the other values.
    fn retain_valid<T>(&mut self, outcomes: impl IntoIterator<Item = Result<T, impl Display>>) -> Vec<T> {
        let targets = std::mem::take(&mut self.labels).into_iter().zip(std::mem::take(&mut self.locations));
        let mut values = Vec::new();
        for ((label, location), outcome) in targets.zip(outcomes) {
            match outcome {
                Ok(value) => {
                    self.labels.push(label);
                    self.locations.push(location);
                    values.push(value);
                }
                Err(cause) => {
                    self.invalid_rows.push(ReportedRow { location, text: label.to_string(), cause: cause.to_string() })
                }
            }
        }
        values
    }
}

/// Adds the remedy to a failure of this bank to read the targets of a draft from its own history.
fn to_draft_error(error: anyhow::Error) -> ConsoleError {
    let (cause, condition) = match error.downcast_ref() {
        Some(ValidatorError::Query(QueryError::HistoryIncomplete { .. })) => {
            (error.to_string(), "the validator has them")
        }
        Some(ValidatorError::Query(QueryError::HistoryUnavailable)) => (
            "its archive is unreachable or busy, or its history awaits repair".into(),
            "an operator has checked the validator's log",
        ),
        _ => return to_ledger_error(error),
    };
    ErrorCode::Unavailable.with_message(format_args!(
        "this bank cannot read some targets, because {cause}. Ask another bank to propose the order, which this bank can \
         still approve and receive, or try again when {condition}"
    ))
}

impl Intake {
    /// Reports the targets that this bank's ledger does not have as invalid rows.
    pub(super) async fn check_targets(&self, request: &OrderRequest, targets: &mut TargetList) -> Result<()> {
        if request.kind == OrderKind::Balances {
            self.ledger.confirm_current_ledger().await?;
            let accounts = Vec::from_iter(select_accounts(&targets.labels));
            let held_accounts = self.holds.select_held_accounts(accounts.iter().copied().collect()).await?;
            let check_held = |account| held_accounts.get(account).ok_or("the account has no active hold");
            targets.retain_valid(accounts.iter().map(check_held));
            return Ok(());
        }
        if request.kind != OrderKind::Freeze {
            // No other bank knows the targets of a draft.
            let ledger = PrivateLedger(self.ledger.get_validator());
            let mut outcomes = resolve_targets(&ledger, &targets.labels).await.map_err(to_draft_error)?;
            if outcomes.iter().any(Result::is_err) {
                self.ledger.confirm_current_ledger().await?;
                outcomes = resolve_targets(&ledger, &targets.labels).await.map_err(to_draft_error)?;
            }
            targets.resolved_targets = targets.retain_valid(outcomes);
            return Ok(());
        }
        let account_ids = Vec::from_iter(select_accounts(&targets.labels));
        let mut statuses = self.ledger.query_accounts(&account_ids).await?;
        if !request.allow_unregistered && statuses.iter().any(|status| !status.is_registered) {
            self.ledger.confirm_current_ledger().await?;
            statuses = self.ledger.query_accounts(&account_ids).await?;
        }
        let outcomes = statuses.iter().map(|status| {
            let is_valid = status.is_registered || request.allow_unregistered;
            is_valid.then_some(status.is_registered).ok_or("no bank has registered this account")
        });
        targets.unregistered_count =
            targets.retain_valid(outcomes).into_iter().filter(|is_registered| !is_registered).count();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use septet_crypto::{AccountId, Address};

    use super::*;

    #[test]
    fn classifies_every_row() {
        let rows = ["Annex to case 2027-114", "P12-ABCDEF1", "p7-0a0b0c0d", "P3-01020304", "P7-0A0B0C0D", "9-01020304"];
        let targets = TargetList::read(&OrderRequest::new_sample(OrderKind::Reveal, "1", rows)).unwrap();
        assert_eq!(targets.labels.iter().map(ToString::to_string).collect::<Vec<_>>(), ["P3-01020304", "P7-0A0B0C0D"]);
        let list_rows = |rows| convert_reports(rows).into_iter().map(|row| row.location).collect::<Vec<_>>();
        assert_eq!(list_rows(targets.ambiguities), ["row 1"]);
        assert_eq!(list_rows(targets.invalid_rows), ["row 2", "row 6"]);
        assert_eq!(list_rows(targets.duplicate_rows), ["row 5"]);
    }

    #[test]
    fn reports_every_target_in_a_second_column() {
        let account_id = AccountId(7.into());
        let address = Address { account_id, encryption_key: [9; 32] };
        let (id, address) = (account_id.to_string(), address.to_string());
        for (kind, target, other_cell, expected_count) in [
            (OrderKind::Freeze, &*id, format!("{address}q"), 2),
            (OrderKind::Freeze, &id, id[..63].into(), 2),
            (OrderKind::Freeze, &id, format!("{id} / {id}"), 2),
            (OrderKind::Freeze, &id, format!("also holds ({id})"), 2),
            (OrderKind::Freeze, &id, "FR7630006000011234567890189".into(), 0),
            (OrderKind::Reveal, "P3-01020304", "see P4-0102030".into(), 2),
            (OrderKind::Reveal, "P3-01020304", id.clone(), 0),
        ] {
            let row = format!("{target},{other_cell}");
            let targets =
                TargetList::read(&OrderRequest::new_sample(kind, "1", ["Target,Further", &row, &row])).unwrap();
            assert_eq!((targets.labels.len(), targets.invalid_rows.len()), (1, expected_count), "{other_cell}");
            assert_eq!(targets.skipped_rows.len(), 1 + usize::from(expected_count == 0), "{other_cell}");
        }
    }

    fn read_freeze(text: &str) -> TargetList {
        let text = text.replace("$ID", &AccountId(7.into()).to_string());
        TargetList::read(&OrderRequest::new_sample(OrderKind::Freeze, "1", [text])).unwrap()
    }

    #[test]
    fn names_the_cause_of_an_invalid_account() {
        let id = AccountId(7.into()).to_string();
        for (row, expected) in [
            ("f9".repeat(32), "one of them is mistyped"),
            (format!("0O{}", &id[2..]), "character 2 of the account id is 'O'"),
            (format!("1. Smith: {}", &id[1..]), "has 63 digits, expected 64"),
            ("1. Name: $ID".into(), "other text beside its accounts"),
            ("1. Smith: $ID".into(), "other text beside its accounts"),
            ("500.00 $ID".into(), "other text beside its accounts"),
            ("$ID ($ID)".into(), "other text beside its accounts"),
        ] {
            for text in [row.clone(), format!("$ID\n{row}")] {
                let invalid_rows = read_freeze(&text).invalid_rows;
                assert!(invalid_rows.len() == 1 && invalid_rows[0].cause.contains(expected), "{invalid_rows:?}");
            }
        }
    }

    #[test]
    fn reads_pasted_accounts() {
        let id = AccountId(7.into()).to_string();
        let targets = read_freeze(&format!("> <$ID>\n{}\u{ad}\u{200b}{}", &id[..9], &id[9..]));
        assert_eq!((targets.labels.len(), targets.duplicate_rows.len(), targets.invalid_rows), (1, 1, vec![]));
    }

    #[test]
    fn reports_an_amount_column_as_an_ambiguity() {
        let targets = read_freeze("account,amount\n$ID,500.00");
        assert_eq!((targets.labels.len(), &*targets.ambiguities[0].text), (1, "500.00"));
    }

    #[test]
    fn names_the_cause_and_the_remedy_of_missing_history() {
        let (first_sequence, last_sequence) = (septet_ledger::Sequence(7), septet_ledger::Sequence(900));
        for (error, expected_cause) in [
            (QueryError::HistoryIncomplete { first_sequence, last_sequence }, "lacks the entries 7 to 900"),
            (QueryError::HistoryUnavailable, "archive is unreachable"),
        ] {
            let ConsoleError { code, message } = to_draft_error(ValidatorError::Query(error).into());
            assert_eq!(code, ErrorCode::Unavailable);
            assert!(message.contains(expected_cause) && message.contains("another bank to propose"), "{message}");
        }
    }

    #[test]
    fn reports_a_target_of_another_kind_as_invalid() {
        let rows = ["P3-01020304".to_owned(), AccountId(7.into()).to_string()];
        for kind in [OrderKind::Reveal, OrderKind::Freeze] {
            let targets = TargetList::read(&OrderRequest::new_sample(kind, "1", &rows)).unwrap();
            assert_eq!([targets.labels.len(), targets.invalid_rows.len(), targets.skipped_rows.len()], [1, 1, 0]);
        }
    }
}
