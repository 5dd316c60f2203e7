//! A file that an officer downloads.

use std::io::Write;

/// An authorized and logged download. Its content is streamed, so no plaintext reaches the console's disk.
pub(crate) struct ExportedFile {
    pub name: String,
    pub media_type: &'static str,
    pub write_content: WriteContent,
}

pub(crate) type WriteContent = Box<dyn FnOnce(&mut dyn Write) -> anyhow::Result<()> + Send>;
