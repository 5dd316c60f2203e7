//! The events that commit a resolution. The generator signs with the approving banks' key files.

use super::Run;
use crate::{
    banks::successors::{derive_staged_keys, get_successor_path, open_current_operator, read_successor_keys},
    simulator::TEST_PARAMETERS,
    workload::Action,
};
use anyhow::{Context, Result};
use septet_config::BankDirectory;
use septet_crypto::{BankId, Digest, SigningKey};
use septet_ledger::{
    CircuitKind, CommitteeEpoch, Height, MemberReplacement, NewKeys, ResolutionAction, Role, RuleVersion,
};
use septet_process::BankConnection;
use std::time::Duration;
use tokio::{
    task::{block_in_place, spawn_blocking},
    time::{Instant, sleep_until, timeout},
};

const EPOCH_TIMEOUT: Duration = Duration::from_secs(180);

impl Run {
    /// Commits the workload's resolutions one after the other, because each may depend on the previous one.
    pub(super) async fn execute_scheduled_resolutions(&self, start: Instant) -> Result<()> {
        for event in self.get_workload().list_events_by_time().into_iter().filter(|event| event.action.is_resolution())
        {
            sleep_until(start + Duration::from_secs_f64(event.at_s)).await;
            self.execute_resolution(&event.action).await.with_context(|| format!("the event at {} s", event.at_s))?;
            self.resolution_count.send_modify(|count| *count += 1);
        }
        Ok(())
    }

    async fn execute_resolution(&self, action: &Action) -> Result<()> {
        let client = &self.generator.client;
        let next_epoch = CommitteeEpoch(client.get_committees().get_newest().get_epoch().0 + 1);
        let submitter = match action {
            &Action::ActivateRules { rule_version, ref approving_banks } => {
                let action = ResolutionAction::ActivateRules { rule_version, height: Height::ZERO };
                self.commit_resolution(approving_banks, |_| action).await?;
                return if rule_version == RuleVersion::V4 {
                    self.complete_upgrade(approving_banks).await
                } else {
                    Ok(())
                };
            }
            Action::ReplaceKeys { bank, approving_banks } => {
                self.commit_replacement(*bank, derive_staged_keys(self.get_workload(), *bank), approving_banks).await?;
                approving_banks[0]
            }
            Action::ReplaceBank { bank, approving_banks } => {
                let successor = BankDirectory::open(&get_successor_path(&self.devnet.path, *bank))?;
                let commit = self.commit_replacement(*bank, read_successor_keys(&successor)?, approving_banks);
                tokio::try_join!(commit, self.start_successor(&successor))?;
                approving_banks[0]
            }
            _ => return Ok(()),
        };
        timeout(EPOCH_TIMEOUT, client.wait_for_epoch(next_epoch))
            .await
            .with_context(|| format!("the committee of epoch {next_epoch} has certified nothing"))?;
        // With banks on other machines, nothing else updates the directories here.
        self.devnet.get_bank(submitter).save_committees(&client.get_committees())
    }

    /// Adds what a new ledger has from its genesis: the service directory, and the circuits of account states.
    async fn complete_upgrade(&self, approving_banks: &[BankId]) -> Result<()> {
        // The services exist, so no port is assigned.
        let directory = self.devnet.create_missing_services(0)?.context("the genesis has a service directory")?;
        let mut actions = vec![ResolutionAction::SetDirectory(directory)];
        let circuits = TEST_PARAMETERS.list_circuits().into_iter();
        for circuit in circuits.filter(|circuit| circuit.get_kind() != CircuitKind::Payment) {
            TEST_PARAMETERS.install_key(&circuit, &self.devnet.banks)?;
            let circuit_hash = circuit.get_circuit_hash().context("the test parameters have no circuit hash")?;
            actions.push(ResolutionAction::OpenCeremony { circuit_version: circuit.circuit_version, circuit_hash });
            actions.push(ResolutionAction::AddCircuit { circuit, transcript_hash: Digest::default() });
        }
        for action in actions {
            self.commit_resolution(approving_banks, |_| action).await?;
        }
        Ok(())
    }

    /// Starts a local `successor` once it is a member. The submitter's answer may need its votes.
    async fn start_successor(&self, successor: &BankDirectory) -> Result<()> {
        let Some(banks) = &self.local_banks else { return Ok(()) };
        while open_current_operator(&self.devnet.path, successor.get_bank())?.path != successor.path {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        block_in_place(|| banks.replace_operator(successor))
    }

    async fn commit_replacement(
        &self,
        bank: BankId,
        (keys, signers): (NewKeys, Vec<SigningKey>),
        approving_banks: &[BankId],
    ) -> Result<()> {
        let committee = self.generator.client.get_committees().get_newest().clone();
        let replacement = MemberReplacement::new(bank, committee.get_bank(bank).first_epoch, keys);
        let create_action = move |deadline_ms| {
            ResolutionAction::ReplaceMember(replacement.sign(&committee.get_ledger_id(), deadline_ms, &signers).into())
        };
        self.commit_resolution(approving_banks, create_action).await
    }

    /// Submits through the first of `approving_banks`. `create_action` receives the approval deadline.
    pub async fn commit_resolution(
        &self,
        approving_banks: &[BankId],
        create_action: impl FnOnce(u64) -> ResolutionAction + Send + 'static,
    ) -> Result<()> {
        let open_directory = |bank: &BankId| open_current_operator(&self.devnet.path, *bank);
        let approvers: Vec<_> = approving_banks.iter().map(open_directory).collect::<Result<_>>()?;
        let commit = move || {
            septet_link::run_without_signals(tempfile::tempdir()?.path(), 1, async |context| {
                let connection = BankConnection::connect(&context, &approvers[0], Role::Console)?;
                septet_devnet::commit_resolution(&connection, &approvers, create_action).await.map(drop)
            })
        };
        spawn_blocking(commit).await?
    }
}
