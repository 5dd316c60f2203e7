//! Records each start of the console, and whether its previous run ended with a clean stop.
//!
//! The snapshot of a running machine equals a crashed one. If no anchor followed that snapshot, this record is the only
//! sign that entries can be lost.

use std::{fs, path::Path};

use anyhow::Context as _;
use septet_config::files;

use super::AuditLog;
use crate::{
    Result,
    model::{AnchoredHead, UNCLEAN_START_ACTION},
    time::format_time_with_seconds,
};

/// This file in the console's directory exists from a start until a clean stop, and identifies the process.
const RUNNING_MARKER_NAME: &str = "running";

/// Returns the boot id, the process id and the start time. The `execve` at a committee change keeps all three.
fn read_process_identity() -> anyhow::Result<String> {
    /// The index of `starttime` among the fields of `stat` that follow the program's name.
    const START_TIME_INDEX: usize = 19;
    let read_text = |path| fs::read_to_string(path).with_context(|| format!("cannot read {path}"));
    let (boot_id, stat) = (read_text("/proc/sys/kernel/random/boot_id")?, read_text("/proc/self/stat")?);
    let start_time = stat.rsplit(')').next().and_then(|fields| fields.split_whitespace().nth(START_TIME_INDEX));
    let start_time = start_time.context("/proc/self/stat has no starttime")?;
    Ok(format!("{} {} {start_time}", boot_id.trim(), std::process::id()))
}

impl AuditLog {
    /// Logs a start of the console in `console_path`. `newest_anchor` is the ledger's, if the log has its entry.
    pub fn log_start(&self, console_path: &Path, newest_anchor: Option<AnchoredHead>) -> Result<()> {
        let marker_path = console_path.join(RUNNING_MARKER_NAME);
        let identity = read_process_identity()?;
        let is_own_marker = fs::read(&marker_path).is_ok_and(|content| content == identity.as_bytes());
        let (action, detail) = if marker_path.exists() && !is_own_marker {
            let range = newest_anchor.map_or("entries that no anchor covers".to_owned(), |anchor| {
                format!("entries since the anchor of {}", format_time_with_seconds(anchor.entry.time_ms))
            });
            let detail =
                format!("the console did not stop cleanly; if it was reset to a snapshot, {range} can be lost");
            (UNCLEAN_START_ACTION, detail)
        } else {
            ("start_console", String::new())
        };
        // The marker of another process stays until the log reports it.
        let writer = self.get_audit_writer();
        self.storage.records.write(|connection| writer.log_console_action(connection, action, "", detail))?;
        Ok(files::write_private_file(&marker_path, identity.as_bytes())?)
    }
}

/// Records that the console in `console_path` has stopped cleanly.
pub(crate) fn record_clean_stop(console_path: &Path) -> std::io::Result<()> {
    fs::remove_file(console_path.join(RUNNING_MARKER_NAME))
}
