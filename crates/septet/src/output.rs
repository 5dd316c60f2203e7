//! Results on standard output, and errors and progress on standard error, as text or JSON.

use anyhow::Result;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde::Serialize;
use std::{
    fmt::Display,
    io::{self, IsTerminal as _, Write},
    time::{Duration, Instant},
};

/// An error with a stable code, which `--json` prints. Use it as an error or attach it as context.
#[derive(Debug, thiserror::Error)]
#[error("{message}")]
pub struct CodedError {
    /// The stable snake-case code.
    pub code: String,
    /// The cause, for people.
    pub message: String,
}

/// The output format that the user selected.
#[derive(Clone, Copy)]
pub struct Output {
    is_json: bool,
}

/// Replaces control characters, so that a memo or a case name cannot send commands to the terminal.
fn remove_control_characters(text: impl Display) -> String {
    text.to_string().replace(|character: char| character.is_control() && !matches!(character, '\n' | '\t'), "\u{fffd}")
}

impl Output {
    pub fn new(is_json: bool) -> Self {
        Self { is_json }
    }

    /// Prints `value` as one line of JSON under `--json`, and otherwise `text`.
    pub fn print(self, value: &impl Serialize, text: impl Display) -> Result<()> {
        match self.print_checked(value, text) {
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
            result => Ok(result?),
        }
    }

    /// Like [`Self::print`], but also fails if standard output has no reader.
    pub fn print_checked(self, value: &impl Serialize, text: impl Display) -> io::Result<()> {
        let line = if self.is_json { serde_json::to_string(value)? } else { remove_control_characters(text) };
        writeln!(io::stdout(), "{}", line.trim_end_matches('\n'))
    }

    /// Prints `image`, except under `--json`. In a terminal it sets both colors, so that no theme inverts the image.
    pub fn print_white_on_black(self, image: &str) -> io::Result<()> {
        let (start, end) = if io::stdout().is_terminal() { ("\x1b[38;5;231;48;5;16m", "\x1b[0m") } else { ("", "") };
        image.lines().filter(|_| !self.is_json).try_for_each(|line| writeln!(io::stdout(), "{start}{line}{end}"))
    }

    /// Prints `text` on standard error, except under `--json`.
    pub fn print_notice(self, text: impl Display) {
        if !self.is_json {
            writeln!(io::stderr(), "{}", remove_control_characters(text)).ok();
        }
    }

    /// Prints `error` with its causes.
    pub fn print_error(self, error: &anyhow::Error) {
        let message = format!("{error:#}");
        let line = if self.is_json {
            let code = error.downcast_ref::<CodedError>().map_or("failed", |error| &error.code);
            serde_json::json!({ "error": { "code": code, "message": message } }).to_string()
        } else {
            format!("error: {}", remove_control_characters(message))
        };
        // A failed write must not change the exit status.
        writeln!(io::stderr(), "{line}").ok();
    }

    /// Returns a function that prints a line with the elapsed time on standard error, except under `--json`.
    pub fn start_progress_log(self) -> impl Fn(&str) {
        let started_at = Instant::now();
        move |line| {
            if !self.is_json {
                // A closed terminal must not stop the work.
                let _ = writeln!(io::stderr(), "[{:>4} s] {line}", started_at.elapsed().as_secs());
            }
        }
    }

    /// Shows a bar of `step_count` steps, or a spinner for `None`, on a terminal until the result is dropped.
    pub fn start_progress(self, message: impl Into<String>, step_count: Option<u64>) -> ProgressBar {
        let (progress, template) = match step_count {
            _ if self.is_json => return ProgressBar::hidden(),
            Some(step_count) => (ProgressBar::new(step_count), "{msg} [{bar:30}] {human_pos}/{human_len} ({elapsed})"),
            None => (ProgressBar::new_spinner(), "{spinner} {msg} ({elapsed})"),
        };
        let style = ProgressStyle::with_template(template).expect("the template is valid").progress_chars("=> ");
        let progress = progress.with_style(style).with_message(message.into()).with_finish(ProgressFinish::AndClear);
        progress.enable_steady_tick(Duration::from_millis(100));
        progress
    }
}
