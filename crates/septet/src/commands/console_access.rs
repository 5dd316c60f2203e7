//! What the commands that call a bank's console share.

use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result};
use clap::{
    Args,
    builder::{PossibleValuesParser, TypedValueParser},
};
use septet_console::{
    ConsoleClient, ConsoleError, Credentials,
    model::{DEFAULT_PAGE_SIZE, Page, PageQuery, parse_text},
};
use tempfile::NamedTempFile;

use crate::output::CodedError;

#[derive(Args)]
pub struct CredentialsOption {
    /// The officer's credentials file, from `septet officer sign-in` or `septet officer provision`
    #[arg(long, env = "SEPTET_CREDENTIALS", value_name = "FILE", global = true)]
    credentials: Option<PathBuf>,
}

impl CredentialsOption {
    pub fn get_path(&self) -> Result<&Path> {
        self.credentials.as_deref().context("pass --credentials FILE or set SEPTET_CREDENTIALS")
    }

    pub fn create_client(&self) -> Result<ConsoleClient> {
        ConsoleClient::new(&Credentials::read(self.get_path()?)?)
    }
}

#[derive(Args)]
pub struct PageOptions {
    /// List only the items that match this text
    #[arg(long, default_value = "", hide_default_value = true)]
    search: String,
    /// Number of items to skip
    #[arg(long, default_value_t = 0)]
    offset: u32,
    /// Maximum number of items, at most 100000
    #[arg(long, default_value_t = DEFAULT_PAGE_SIZE)]
    limit: usize,
}

impl From<PageOptions> for PageQuery {
    fn from(PageOptions { search, offset, limit }: PageOptions) -> Self {
        Self { search, offset, limit }
    }
}

/// Runs `command`, and reports a console's error under the console's code.
pub fn run_console_command(command: impl Future<Output = Result<()>>) -> Result<()> {
    super::block_on(command).map_err(|error| match error.downcast_ref::<ConsoleError>() {
        Some(ConsoleError { code, .. }) => CodedError { code: code.to_string(), message: format!("{error:#}") }.into(),
        None => error,
    })
}

/// Returns a parser of the names of `variants`, which `--help` then lists.
pub fn create_enum_parser<T>(variants: &[T]) -> impl TypedValueParser<Value = T> + use<T>
where
    T: ToString + serde::de::DeserializeOwned + Clone + Send + Sync + 'static,
{
    PossibleValuesParser::new(variants.iter().map(T::to_string)).try_map(|name| parse_text::<T>(&name))
}

/// Replaces line breaks and other control characters, with which another bank's text could imitate a row.
pub fn sanitize_cell(text: &str) -> String {
    text.replace(septet_console::is_control_character, "\u{fffd}")
}

/// Aligns `rows` in columns under `header`.
pub fn format_table<const N: usize>(header: [&str; N], rows: impl IntoIterator<Item = [String; N]>) -> String {
    let rows = rows.into_iter().map(|row| row.map(|cell| sanitize_cell(&cell)));
    let rows: Vec<_> = std::iter::once(header.map(String::from)).chain(rows).collect();
    let widths: [usize; N] =
        std::array::from_fn(|index| rows.iter().map(|row| row[index].chars().count()).max().unwrap_or(0));
    let format_row =
        |row: &[String; N]| row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  ")).collect::<String>();
    rows.iter().map(|row| format!("{}\n", format_row(row).trim_end())).collect()
}

/// Formats `page` as a table, followed by the number of items in all pages.
pub fn format_page<T, const N: usize>(
    page: &Page<T>,
    header: [&str; N],
    format_item: impl Fn(&T) -> [String; N],
) -> String {
    format!(
        "{}Listed {} of {}.",
        format_table(header, page.items.iter().map(format_item)),
        page.items.len(),
        page.total_count
    )
}

/// Lets `download` fill a private temporary file, and moves that to `path` only if it succeeds.
pub async fn save_download(
    path: &Path,
    output: crate::output::Output,
    download: impl AsyncFnOnce(&mut NamedTempFile) -> septet_console::Result<u64>,
) -> Result<()> {
    crate::export::check_export_path(path)?;
    let describe_failure = || format!("cannot write {}", path.display());
    let directory = std::path::absolute(path)?.with_file_name("");
    let mut file = NamedTempFile::new_in(directory).with_context(describe_failure)?;
    let progress = output.start_progress("Downloading", None);
    let byte_count = download(&mut file).await?;
    progress.finish_and_clear();
    file.as_file().sync_all().and_then(|()| Ok(file.persist(path)?)).with_context(describe_failure)?;
    output.print(
        &serde_json::json!({ "path": path, "byte_count": byte_count }),
        format_args!("Wrote {byte_count} bytes to {}.", path.display()),
    )
}

#[cfg(test)]
mod tests {
    #[test]
    fn cell_cannot_add_or_reorder_a_row() {
        assert_eq!(super::format_table(["NAME"], [["a\nb\u{202e}c".to_owned()]]), "NAME\na\u{fffd}b\u{fffd}c\n");
    }
}
