//! The activation of this software's rules on a test network that an earlier release created.

use crate::Devnet;
use anyhow::{Context, Result};
use septet_ledger::{
    Approvable, Approved, Height, Operation, Resolution, ResolutionAction, Role, RuleVersion,
    view::{GetRules, GetStatus},
};
use septet_process::BankConnection;
use std::time::Duration;

const TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

impl Devnet {
    /// Activates each rule version up to [`RuleVersion::LATEST`] with all banks' approvals. The banks must be ready.
    ///
    /// It starts a runtime, so it must not be called inside one.
    pub fn activate_latest_rules(&self) -> Result<()> {
        BankConnection::run(&self.banks[0], Role::Console, async |connection| {
            loop {
                let rules = connection.validator.run_query(GetRules, TIMEOUT).await?;
                if rules.current >= RuleVersion::LATEST {
                    return Ok(());
                }
                self.activate_rules(&connection, RuleVersion(rules.current.0 + 1)).await?;
            }
        })
    }

    async fn activate_rules(&self, connection: &BankConnection, rule_version: RuleVersion) -> Result<()> {
        let checkpoint = connection.validator.run_query(GetStatus, TIMEOUT).await?.certified_checkpoint.checkpoint;
        let content = Resolution {
            ledger_id: checkpoint.ledger_id,
            approval_deadline_ms: checkpoint.time_ms + Resolution::APPROVAL_PERIOD_MS,
            action: ResolutionAction::ActivateRules { rule_version, height: Height::ZERO },
        };
        let approvals = self
            .banks
            .iter()
            .map(|bank| Ok((bank.get_bank(), content.sign_approval(&bank.secrets.read_approval_key()?))))
            .collect::<Result<_>>()?;
        let operation = Operation::Resolution(Approved { content, approvals });
        let result = connection.workers.submit_operation(operation, TIMEOUT).await;
        result.with_context(|| format!("cannot activate rule version {rule_version}"))?;
        while connection.validator.run_query(GetRules, TIMEOUT).await?.current < rule_version {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }
}
