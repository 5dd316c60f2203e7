//! The advice that accompanies a failure to open a log.

use commonware_runtime::Error;

/// Adds `corruption_advice` to `error`, unless an I/O operation failed: the log is then intact, and must be kept.
pub fn add_advice(error: anyhow::Error, corruption_advice: &str) -> anyhow::Error {
    match error.downcast_ref() {
        None | Some(Error::BlobCorrupt(..)) => error.context(corruption_advice.to_owned()),
        Some(Error::PartitionCorrupt(directory)) => anyhow::anyhow!(
            "the directory `{directory}` has an entry that is not a log segment, such as `lost+found`; \
             move that entry out of it, and keep the files with hexadecimal names"
        ),
        Some(Error::BlobAlreadyOpen(..)) => error.context("this process has opened the log twice; start it again"),
        Some(_) => error.context("the disk is full or inaccessible; correct that and start the process again"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn advises_deletion_only_for_corruption() {
        assert_eq!(add_advice(anyhow::anyhow!("the frame is corrupt"), "delete it").to_string(), "delete it");
        let message = format!("{:#}", add_advice(Error::WriteFailed.into(), "delete it"));
        assert!(message.starts_with("the disk is full") && !message.contains("delete"), "{message}");
        let message = add_advice(Error::BlobAlreadyOpen("log".into(), "00".into()).into(), "delete it").to_string();
        assert!(message.contains("opened the log twice"), "{message}");
        let message = format!("{:#}", add_advice(Error::PartitionCorrupt("consensus".into()).into(), "delete it"));
        assert!(message.contains("`lost+found`") && !message.contains("delete"), "{message}");
    }
}
