//! Progress bars on standard error.

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use std::time::Duration;

/// Shows a bar over `length` items, or a spinner, until the result is dropped. Without a terminal it prints `label`.
pub fn start_progress(label: &'static str, length: Option<u64>) -> ProgressBar {
    let (bar, template) = match length {
        Some(length) => (ProgressBar::new(length), "{msg:28} {wide_bar} {human_pos}/{human_len} {elapsed}"),
        None => (ProgressBar::new_spinner(), "{msg:28} {spinner} {elapsed}"),
    };
    if bar.is_hidden() {
        eprintln!("{label}");
    }
    bar.set_style(ProgressStyle::with_template(template).expect("the template is valid"));
    bar.enable_steady_tick(Duration::from_millis(200));
    bar.with_message(label).with_finish(ProgressFinish::Abandon)
}
