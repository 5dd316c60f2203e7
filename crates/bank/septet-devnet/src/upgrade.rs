//! The activation of this software's rules and circuits on a test network that an earlier release created.

use crate::{Devnet, TestParameters, commit_resolution};
use anyhow::{Context, Result};
use septet_crypto::Digest;
use septet_ledger::{
    CircuitKind, CircuitParameters, Height, ResolutionAction, Role, RuleVersion, Sequence,
    view::{GetCircuitHistory, GetMonthSchedule, GetRules, GetStatus},
};
use septet_process::BankConnection;
use std::{borrow::Borrow, time::Duration};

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

    /// Adds the account circuit and the sweep circuit if the ledger lacks them, by the resolutions that ceremonies
    /// commit. It calls `get_parameters` only then, and waits until the newest anchor has a monthly key.
    ///
    /// It needs rule version 4, and must not be called inside a runtime.
    pub fn add_account_circuits<P: Borrow<TestParameters>>(&self, get_parameters: impl Fn() -> P) -> Result<()> {
        BankConnection::run(&self.banks[0], Role::Console, async |connection| {
            let mut parameters = None;
            for kind in [CircuitKind::Account, CircuitKind::Sweep] {
                let accepted = connection.validator.run_query(GetStatus, TIMEOUT).await?.parameters.circuits;
                if accepted.iter().all(|circuit| circuit.get_kind() != kind) {
                    let parameters = (*parameters.get_or_insert_with(&get_parameters)).borrow();
                    let circuit = parameters.list_circuits().into_iter().find(|circuit| circuit.get_kind() == kind);
                    let circuit =
                        circuit.with_context(|| format!("the parameters have no circuit of kind {kind:?}"))?;
                    parameters.install_key(&circuit, &self.banks)?;
                    self.add_circuit(&connection, &accepted, circuit).await?;
                }
            }
            tokio::time::timeout(TIMEOUT, wait_for_month_key(&connection))
                .await
                .context("the ledger has no monthly key")?
        })
    }

    /// Retires every accepted version of the first circuit. Returns the last cutoff, or `None` if none was accepted.
    ///
    /// It must not be called inside a runtime.
    pub fn retire_first_circuit(&self) -> Result<Option<Sequence>> {
        BankConnection::run(&self.banks[0], Role::Console, async |connection| {
            let mut cutoff = None;
            for circuit in connection.validator.run_query(GetStatus, TIMEOUT).await?.parameters.circuits {
                if circuit.get_kind() == CircuitKind::Payment {
                    let action = ResolutionAction::RetireCircuit { circuit_version: circuit.circuit_version };
                    cutoff = Some(commit_resolution(&connection, &self.banks, |_| action).await?);
                }
            }
            Ok(cutoff)
        })
    }

    async fn add_circuit(
        &self,
        connection: &BankConnection,
        accepted: &[CircuitParameters],
        circuit: CircuitParameters,
    ) -> Result<()> {
        let history = connection.validator.run_query(GetCircuitHistory, TIMEOUT).await?;
        let circuit_version = history.get_next_version(accepted).context("all circuit versions are used")?;
        let circuit_hash = circuit.get_circuit_hash().context("the verifying key has an unknown format")?;
        let circuit = CircuitParameters { circuit_version, ..circuit };
        for action in [
            ResolutionAction::OpenCeremony { circuit_version, circuit_hash },
            ResolutionAction::AddCircuit { circuit, transcript_hash: Digest::default() },
        ] {
            let result = commit_resolution(connection, &self.banks, |_| action).await;
            result.with_context(|| format!("cannot add circuit version {circuit_version}"))?;
        }
        Ok(())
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

async fn wait_for_month_key(connection: &BankConnection) -> Result<()> {
    loop {
        let certified = connection.validator.run_query(GetMonthSchedule, TIMEOUT).await?;
        let anchor = certified.status.certified_checkpoint.checkpoint.anchor;
        if certified.months.schedule.find_month_key(anchor.time_ms).is_some() {
            return Ok(());
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
