//! Checks the text that officers and other banks supply.

use septet_evidence::is_control_character;

use crate::{Result, error::require};

/// Returns `text` with its white space collapsed, or an error if it is empty, longer than `max_bytes`, or has
/// characters that control a terminal or reorder displayed text.
pub(crate) fn normalize_text(field: &str, text: &str, max_bytes: usize) -> Result<String> {
    let text = text.trim();
    require!(!text.is_empty(), InvalidInput, "{field} is empty");
    require!(text.len() <= max_bytes, InvalidInput, "{field} has {} bytes, and the limit is {max_bytes}", text.len());
    let text = text.split_whitespace().collect::<Vec<_>>().join(" ");
    require!(!text.contains(is_control_character), InvalidInput, "{field} contains a control character");
    Ok(text)
}
