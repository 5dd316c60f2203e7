//! Resolutions of a test network, whose banks' keys are all on one machine.

use anyhow::{Context, Result};
use septet_config::BankDirectory;
use septet_ledger::{Approvable, Approved, Operation, Resolution, ResolutionAction, Sequence, view::GetStatus};
use septet_process::BankConnection;
use std::time::Duration;

const TIMEOUT: Duration = Duration::from_secs(60);

/// Commits a resolution through `connection` with the approvals of `banks`, and returns its sequence number.
///
/// `create_action` receives the approval deadline in Unix milliseconds.
pub async fn commit_resolution(
    connection: &BankConnection,
    banks: impl IntoIterator<Item = &BankDirectory>,
    create_action: impl FnOnce(u64) -> ResolutionAction,
) -> Result<Sequence> {
    let checkpoint = connection.validator.run_query(GetStatus, TIMEOUT).await?.certified_checkpoint.checkpoint;
    let approval_deadline_ms = checkpoint.time_ms + Resolution::APPROVAL_PERIOD_MS;
    let action = create_action(approval_deadline_ms);
    let content = Resolution { ledger_id: checkpoint.ledger_id, approval_deadline_ms, action };
    let approve =
        |bank: &BankDirectory| Ok((bank.get_bank(), content.sign_approval(&bank.secrets.read_approval_key()?)));
    let approvals = banks.into_iter().map(approve).collect::<Result<_>>()?;
    let result =
        connection.workers.submit_operation(Operation::Resolution(Approved { content, approvals }), TIMEOUT).await;
    Ok(result.context("the resolution is not committed")?.entry.sequence)
}
