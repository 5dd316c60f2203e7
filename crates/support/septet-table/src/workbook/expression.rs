//! Evaluates one formula over the stored values of the cells that it names.
//!
//! It knows arithmetic, comparisons, `&` and the functions of [`Evaluator::call_function`]. Any other formula, and any
//! conversion that depends on a locale, has the value `None`, so that no correct result is taken for an outdated one.

use std::{
    cmp::Ordering,
    collections::{BTreeMap, HashMap},
};

use super::xml::{COLUMN_COUNT, parse_reference};

const MAX_NESTING_DEPTH: usize = 32;
const MAX_TEXT_BYTES: usize = 4096;
/// An operand takes about as long as reading this many cells.
const OPERAND_CELL_COUNT: usize = 8;
/// In ascending precedence. A longer operator precedes its prefix.
const OPERATORS: [&[&str]; 4] = [&["<>", "<=", ">=", "=", "<", ">"], &["&"], &["+", "-"], &["*", "/"]];

/// A sheet index, a column index and a row index.
pub(super) type Position = (u32, u32, u32);

#[derive(Clone, Debug, PartialEq)]
pub(super) enum Value {
    Empty,
    Number(f64),
    Text(String),
    Boolean(bool),
    /// The first and the last position of several cells.
    Range(Position, Position),
    /// A failed lookup, which `IFERROR` replaces.
    NotFound,
    /// An error, or a value that is not kept.
    Unknown,
}

/// Keeps the 15 significant digits of a spreadsheet.
fn round_significant(number: f64) -> f64 {
    format!("{number:.14e}").parse().unwrap_or(number)
}

impl Value {
    pub fn to_number(&self) -> Option<f64> {
        match self {
            Self::Empty => Some(0.0),
            Self::Number(number) => Some(*number),
            _ => None,
        }
    }

    pub fn to_text(&self) -> Option<String> {
        match self {
            Self::Empty => Some(String::new()),
            Self::Text(text) => Some(text.clone()),
            Self::Number(number) if number.fract() == 0.0 && number.abs() < 1e11 => Some((*number as i64).to_string()),
            _ => None,
        }
    }

    /// Returns what an exact lookup compares. Spreadsheets differ in patterns and in the case of other letters.
    fn to_lookup_key(&self) -> Option<String> {
        match self {
            Self::Number(number) => Some(format!("n{number}")),
            Self::Text(text) if !text.contains(['*', '?', '~']) => Some(format!("t{}", text.to_lowercase())),
            _ => None,
        }
    }
}

fn apply_operator(operator: &str, left: &Value, right: &Value) -> Option<Value> {
    if operator == "&" {
        return Some(left.to_text()? + &right.to_text()?).filter(|text| text.len() <= MAX_TEXT_BYTES).map(Value::Text);
    }
    if let (Value::Text(_), Value::Text(_) | Value::Empty) | (Value::Empty, Value::Text(_)) = (left, right) {
        let is_equal = left.to_text()?.to_lowercase() == right.to_text()?.to_lowercase();
        return ["=", "<>"].contains(&operator).then_some(Value::Boolean(is_equal == (operator == "=")));
    }
    let (left, right) = (left.to_number()?, right.to_number()?);
    let number = match operator {
        // A spreadsheet takes the difference of two nearly equal numbers for 0.
        "+" | "-" if round_significant(left) == round_significant(if operator == "-" { right } else { -right }) => 0.0,
        "+" => left + right,
        "-" => left - right,
        "*" => left * right,
        "/" => left / right,
        _ => {
            let symbol = match round_significant(left).partial_cmp(&round_significant(right))? {
                Ordering::Less => '<',
                Ordering::Equal => '=',
                Ordering::Greater => '>',
            };
            return Some(Value::Boolean(operator.contains(symbol)));
        }
    };
    number.is_finite().then_some(Value::Number(number))
}

/// The cells of a workbook, and the formula that is being read.
pub(super) struct Evaluator<'a> {
    cells: &'a BTreeMap<Position, Value>,
    sheet_indexes: HashMap<String, u32>,
    /// The ascending row indexes of each key, for the sheet index and column index of each column that a lookup has searched.
    lookup_indexes: HashMap<(u32, u32), HashMap<String, Vec<u32>>>,
    /// The number of cells that formulas may still read, which bounds the time and the memory.
    remaining_cell_count: usize,
    sheet_index: u32,
    rest: &'a str,
    depth: usize,
}

impl<'a> Evaluator<'a> {
    pub fn new(cells: &'a BTreeMap<Position, Value>, sheet_names: &[impl AsRef<str>], max_cell_count: usize) -> Self {
        let sheet_indexes = sheet_names.iter().map(|name| name.as_ref().to_lowercase()).zip(0..).collect();
        let lookup_indexes = HashMap::new();
        Self {
            cells,
            sheet_indexes,
            lookup_indexes,
            remaining_cell_count: max_cell_count,
            sheet_index: 0,
            rest: "",
            depth: 0,
        }
    }

    pub fn evaluate_formula(&mut self, sheet_index: u32, formula: &'a str) -> Option<Value> {
        (self.sheet_index, self.rest, self.depth) = (sheet_index, formula, 0);
        let value = self.read_operation(0).filter(|_| self.rest.trim().is_empty())?;
        Some(self.load_value(value))
    }

    fn skip_token(&mut self, token: &str) -> bool {
        self.rest.trim_start().strip_prefix(token).map(|rest| self.rest = rest).is_some()
    }

    /// Replaces the range of one cell by that cell's value.
    fn load_value(&mut self, value: Value) -> Value {
        let value = match &value {
            Value::Range(first, last) if first == last => self.cells.get(first).unwrap_or(&Value::Empty),
            value => value,
        };
        let text_size = if let Value::Text(text) = value { text.len() } else { 0 };
        self.remaining_cell_count = self.remaining_cell_count.saturating_sub(text_size / 8);
        if self.remaining_cell_count == 0 { Value::Unknown } else { value.clone() }
    }

    fn list_cells(&mut self, first: Position, last: Position) -> Option<Vec<(Position, &'a Value)>> {
        let mut cells = Vec::new();
        for column_index in first.1..=last.1 {
            self.remaining_cell_count = self.remaining_cell_count.checked_sub(1)?;
            for (&position, value) in
                self.cells.range((first.0, column_index, first.2)..=(first.0, column_index, last.2))
            {
                self.remaining_cell_count = self.remaining_cell_count.checked_sub(1)?;
                cells.push((position, value));
            }
        }
        Some(cells)
    }

    /// Returns `None` for unknown syntax. An operation on a value that is unknown has [`Value::Unknown`].
    fn read_operation(&mut self, level: usize) -> Option<Value> {
        let Some(operators) = OPERATORS.get(level) else { return self.read_operand() };
        let mut left = self.read_operation(level + 1)?;
        while let Some(operator) = operators.iter().find(|operator| self.skip_token(operator)) {
            let right = self.read_operation(level + 1)?;
            left = apply_operator(operator, &self.load_value(left), &self.load_value(right)).unwrap_or(Value::Unknown);
        }
        Some(left)
    }

    fn read_operand(&mut self) -> Option<Value> {
        self.remaining_cell_count = self.remaining_cell_count.checked_sub(OPERAND_CELL_COUNT)?;
        self.depth = Some(self.depth + 1).filter(|&depth| depth <= MAX_NESTING_DEPTH)?;
        let mut value = if self.skip_token("-") {
            let operand = self.read_operand()?;
            Value::Number(-self.load_value(operand).to_number()?)
        } else if self.skip_token("+") {
            self.read_operand()?
        } else if self.skip_token("(") {
            self.read_operation(0).filter(|_| self.skip_token(")"))?
        } else if self.skip_token("\"") {
            Value::Text(self.read_quoted_text('"')?)
        } else {
            self.read_term()?
        };
        if self.skip_token("%") {
            value = Value::Number(self.load_value(value).to_number()? / 100.0);
        }
        self.depth -= 1;
        Some(value)
    }

    /// Reads up to the closing `quote`. A doubled one stands for itself.
    fn read_quoted_text(&mut self, quote: char) -> Option<String> {
        let mut text = String::new();
        loop {
            let (part, rest) = self.rest.split_once(quote)?;
            text += part;
            self.rest = rest.strip_prefix(quote).unwrap_or(rest);
            if self.rest.len() == rest.len() {
                return Some(text);
            }
            text.push(quote);
        }
    }

    fn read_word(&mut self) -> &'a str {
        let text = self.rest.trim_start();
        let length = text.find(|character: char| !character.is_alphanumeric() && !"$._".contains(character));
        let (word, rest) = text.split_at(length.unwrap_or(text.len()));
        self.rest = rest;
        word
    }

    /// Reads a number, a call, or a reference such as `B7`, `$A:$B` or `'Staff list'!A2:B9`.
    fn read_term(&mut self) -> Option<Value> {
        let mut word = if self.skip_token("'") { self.read_quoted_text('\'')? } else { self.read_word().into() };
        let mut sheet_index = self.sheet_index;
        if word == "TRUE" || word == "FALSE" {
            self.skip_token("()");
            return Some(Value::Boolean(word == "TRUE"));
        } else if self.skip_token("(") {
            let mut arguments = vec![self.read_operation(0)?];
            while !self.skip_token(")") {
                self.skip_token(",").then_some(())?;
                arguments.push(self.read_operation(0)?);
            }
            return Some(self.call_function(word.trim_start_matches("_xlfn."), &arguments).unwrap_or(Value::Unknown));
        } else if self.skip_token("!") {
            sheet_index = *self.sheet_indexes.get(&word.to_lowercase())?;
            word = self.read_word().into();
        } else if word.starts_with(|character: char| character.is_ascii_digit()) {
            return word.parse().ok().map(Value::Number);
        }
        let last_word = self.skip_token(":").then(|| self.read_word());
        let parse_corner = |word: &str, row_number: &str| {
            let word = word.replace('$', "");
            let is_column = last_word.is_some() && word.bytes().all(|byte| byte.is_ascii_alphabetic());
            let (row_index, column_index) = parse_reference(&if is_column { word + row_number } else { word })?;
            ((column_index as usize) < COLUMN_COUNT && row_index < 1 << 20).then_some((
                sheet_index,
                column_index,
                row_index,
            ))
        };
        let (first, last) = (parse_corner(&word, "1")?, parse_corner(last_word.unwrap_or(&word), "1048576")?);
        (first.1 <= last.1 && first.2 <= last.2).then_some(Value::Range(first, last))
    }

    /// Returns the offset of the first row of a column that has `key`, or `Some(None)` if no row has it.
    fn find_row_offset(&mut self, key: &Value, first: Position, last: Position) -> Option<Option<u32>> {
        let (key, (sheet_index, column_index, _), cells) = (key.to_lookup_key()?, first, self.cells);
        let index = self.lookup_indexes.entry((sheet_index, column_index)).or_insert_with(|| {
            let mut index = HashMap::<_, Vec<_>>::new();
            for (position, value) in cells.range((sheet_index, column_index, 0)..=(sheet_index, column_index, u32::MAX))
            {
                if let Some(key) = value.to_lookup_key() {
                    index.entry(key).or_default().push(position.2);
                }
            }
            index
        });
        let row_indexes = index.get(&key).map_or(&[][..], Vec::as_slice);
        let row_index = row_indexes.get(row_indexes.partition_point(|&row_index| row_index < first.2));
        Some(row_index.filter(|&&row_index| row_index <= last.2).map(|row_index| row_index - first.2))
    }

    fn call_function(&mut self, name: &str, arguments: &[Value]) -> Option<Value> {
        let values = Vec::from_iter(arguments.iter().map(|argument| self.load_value(argument.clone())));
        let select_cell = |(sheet_index, column_index, row_index): Position, offset: Option<u32>| {
            offset.map_or(Value::NotFound, |offset| {
                let position = (sheet_index, column_index, row_index + offset);
                Value::Range(position, position)
            })
        };
        Some(match (name, &values[..]) {
            ("SUM" | "MIN" | "MAX", _) => {
                let mut numbers = Vec::new();
                for argument in arguments {
                    let &Value::Range(first, last) = argument else {
                        numbers.push(argument.to_number()?);
                        continue;
                    };
                    for (_, value) in self.list_cells(first, last)? {
                        numbers.extend(Some(value).filter(|value| **value != Value::Unknown)?.to_number());
                    }
                }
                let combine = match name {
                    "SUM" => |left, right| left + right,
                    "MIN" => f64::min,
                    _ => f64::max,
                };
                Value::Number(numbers.into_iter().reduce(combine).unwrap_or(0.0))
            }
            ("ROUND" | "ROUNDUP" | "ROUNDDOWN", [number, Value::Number(digits)]) => {
                let factor: f64 = format!("1e{digits}").parse().ok()?;
                let scaled_number = number.to_number()? * factor;
                // Spreadsheets differ in how they round a number that is almost a multiple of a half.
                let error = (scaled_number - (scaled_number * 2.0).round() / 2.0).abs();
                let scaled_number = round_significant(scaled_number);
                if error < 1e-6 && (scaled_number * 2.0).fract() != 0.0 {
                    return None;
                }
                let integer = match name {
                    "ROUND" => scaled_number.round(),
                    "ROUNDUP" => scaled_number.abs().ceil().copysign(scaled_number),
                    _ => scaled_number.trunc(),
                };
                Value::Number(integer / factor)
            }
            ("ABS", [number]) => Value::Number(number.to_number()?.abs()),
            ("IF", [Value::Boolean(is_true), first, second]) => if *is_true { first } else { second }.clone(),
            ("IFERROR" | "IFNA", [Value::NotFound, alternative]) => alternative.clone(),
            ("IFERROR" | "IFNA", [value, _]) => value.clone(),
            (
                "VLOOKUP",
                [key, Value::Range(first, last), Value::Number(number), Value::Boolean(false) | Value::Number(0.0)],
            ) => {
                let column_index =
                    first.1.checked_add((*number as u32).checked_sub(1)?).filter(|&index| index <= last.1)?;
                select_cell((first.0, column_index, first.2), self.find_row_offset(key, *first, *last)?)
            }
            ("XLOOKUP", [key, Value::Range(first, last), Value::Range(start, end)])
                if first.1 == last.1 && start.1 == end.1 =>
            {
                select_cell(*start, self.find_row_offset(key, *first, *last)?)
            }
            _ => return None,
        })
    }
}
