//! Records each start of the console, and whether its previous run ended with a clean stop.
//!
//! The snapshot of a running machine equals a crashed one. If no anchor followed that snapshot, this record is the only
//! sign that entries can be lost.

use std::path::Path;

use septet_config::files;

use super::AuditLog;
use crate::{
    Result,
    model::{AnchoredHead, UNCLEAN_START_ACTION},
    time::format_time_with_seconds,
};

/// This file in the console's directory exists from a start until a clean stop.
const RUNNING_MARKER_NAME: &str = "running";

impl AuditLog {
    /// Logs a start of the console in `console_path`. `newest_anchor` is the ledger's, if the log has its entry.
    pub fn log_start(&self, console_path: &Path, newest_anchor: Option<AnchoredHead>) -> Result<()> {
        let marker_path = console_path.join(RUNNING_MARKER_NAME);
        let (action, detail) = if marker_path.exists() {
            let range = newest_anchor.map_or("entries that no anchor covers".to_owned(), |anchor| {
                format!("entries since the anchor of {}", format_time_with_seconds(anchor.entry.time_ms))
            });
            let detail =
                format!("the console did not stop cleanly; if it was reset to a snapshot, {range} can be lost");
            (UNCLEAN_START_ACTION, detail)
        } else {
            ("start_console", String::new())
        };
        files::write_private_file(&marker_path, &[])?;
        self.storage
            .records
            .write(|connection| self.get_audit_writer().log_console_action(connection, action, "", detail))
    }
}

/// Records that the console in `console_path` has stopped cleanly.
pub(crate) fn record_clean_stop(console_path: &Path) -> std::io::Result<()> {
    std::fs::remove_file(console_path.join(RUNNING_MARKER_NAME))
}
