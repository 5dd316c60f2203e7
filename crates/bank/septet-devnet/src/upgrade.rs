//! The activation of this software's rules on a test network that an earlier release created.

use crate::{Devnet, commit_resolution};
use anyhow::{Context, Result};
use septet_ledger::{Height, ResolutionAction, Role, RuleVersion, view::GetRules};
use septet_process::BankConnection;
use std::time::Duration;

const TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

impl Devnet {
    /// Activates each rule version up to [`RuleVersion::LATEST`] with all banks' approvals. It needs no console.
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
        let create_action = |_| ResolutionAction::ActivateRules { rule_version, height: Height::ZERO };
        let result = commit_resolution(connection, &self.banks, create_action).await;
        result.with_context(|| format!("cannot activate rule version {rule_version}"))?;
        while connection.validator.run_query(GetRules, TIMEOUT).await?.current < rule_version {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }
}
