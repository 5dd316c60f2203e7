//! Renders `bank.toml` with its comments.

use crate::BankConfig;
use anyhow::Result;

const FILE_COMMENT: &str = "\
# Settings of one Septet bank. Every machine of the bank has the same file. Unknown keys are errors.
# Each process table may set thread_count, the number of threads for computation (default: one per core).
";

/// Each comment precedes the first line that starts with its prefix.
const COMMENTS: [(&str, &str); 13] = [
    ("bank =", "This bank's number in genesis.json."),
    ("[validator]", "Orders batches, executes blocks and signs checkpoints. Its ledger is in data/validator."),
    ("listen =", "Socket for this bank's and other banks' processes. Connections are authenticated and encrypted."),
    ("metrics_listen =", "Socket for /metrics, /health and /ready. It has no authentication."),
    ("[archive]", "Older history moves to data/archive. Set directory, or add [archive.s3]; see docs/archive.md."),
    ("[[worker]]", "Serves wallets and verifies proofs. One table per worker; the first has --worker-index 0."),
    ("wallet_listen =", "Socket of the public wallet API. An address other than loopback needs a tls table."),
    ("[worker.tls]", "PEM files, relative to this directory. [console.tls] has the same keys."),
    ("[custodian]", "Holds the escrow key share."),
    ("[console]", "Serves this bank's officers. Its records are in console/."),
    ("web_listen =", "Socket of the web console and operator API. An address other than loopback needs a tls table."),
    (
        "[[member]]",
        "Where this bank reaches each of the seven banks, itself included. A host is an IP address or a DNS name.",
    ),
    ("workers =", "In the order of that bank's [[worker]] tables."),
];

pub(crate) fn render_config(config: &BankConfig) -> Result<String> {
    let mut text = format!("{FILE_COMMENT}\n{}", toml::to_string(config)?);
    for (prefix, comment) in COMMENTS {
        text = text.replacen(&format!("\n{prefix}"), &format!("\n# {comment}\n{prefix}"), 1);
    }
    Ok(text)
}
