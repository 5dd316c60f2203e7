//! Notices that the consensus log was restored from a copy of its files, which lacks the bank's later votes.
//!
//! A marker file holds its own inode number and creation time, and a copy has others. A snapshot of a whole disk or file
//! system keeps both, so only its operator can declare it.

use std::path::Path;

use anyhow::{Context as _, Result};
use septet_config::files::read_file_identity;
use septet_consensus::{LogWriter, VoteState};
use septet_link::Environment;

const MARKER_NAME: &str = "consensus-identity";

/// Marks the log in `data_directory` as outdated if it is not the one that a validator last opened.
pub async fn check_log_identity(context: impl Environment, data_directory: &Path) -> Result<()> {
    let path = data_directory.join(MARKER_NAME);
    let describe_failure = || format!("cannot update {}", path.display());
    let file = std::fs::File::options().create(true).append(true).open(&path).with_context(describe_failure)?;
    let (actual, expected) = (read_file_identity(&path)?, std::fs::read(&path)?);
    if actual.as_bytes() == expected {
        return Ok(());
    }
    if !expected.is_empty() {
        tracing::warn!(
            "the consensus log is a copy, so this validator votes once five others have finalized a block; if three or \
             more banks have copies, the ledger stays stopped until all seven operators run `septet recovery restart`"
        );
        let (mut writer, _) = LogWriter::open(context).await?;
        writer.get_log().change_state(VoteState::mark_outdated);
        writer.write_records().await?;
        writer.close().await;
    }
    std::fs::write(&path, actual).and_then(|()| file.sync_all()).with_context(describe_failure)
}

#[cfg(test)]
mod tests {
    use commonware_runtime::Supervisor as _;
    use septet_consensus::{LogStatus, fuzzing::SEGMENT_SIZE};

    use super::*;

    /// A frame in the second half of a segment starts the preallocation of the next segment.
    #[test]
    fn releases_the_segments_of_a_copied_log() {
        let directory = tempfile::tempdir().unwrap();
        let result = septet_link::run_without_signals(directory.path(), 2, async |context| {
            let (mut writer, _) = LogWriter::open(context.child("original")).await?;
            for status in [LogStatus::Halted { reason: " ".repeat(SEGMENT_SIZE / 2) }, LogStatus::Incomplete] {
                writer.get_log().change_state(|state| state.status = status);
                writer.write_records().await?;
            }
            writer.close().await;
            for _ in 0..20 {
                std::fs::write(directory.path().join(MARKER_NAME), "the identity of another file")?;
                check_log_identity(context.child("identity"), directory.path()).await?;
                LogWriter::open(context.child("validator")).await?;
            }
            Ok(())
        });
        result.unwrap();
    }
}
