//! The loss of three to seven disks at once, and the all-bank restart with which the operators answer it.

use std::sync::Arc;

use anyhow::{Context as _, Result, bail, ensure};
use septet_crypto::BankId;
use septet_ledger::{CertificateError, Height};
use septet_messages::validator::RestartEpoch;
use septet_validator as validator;

use crate::{Clients, Cluster, CrashKind, ProcessId};

impl Cluster {
    /// Stops all banks, forgets their earlier exits, and seals their logs for the next restart epoch.
    pub async fn seal_logs(&self) -> Result<()> {
        self.crash_banks(&BankId::ALL, CrashKind::Kill);
        let last_epoch = self.get_committees().list_restarts().next_back().map_or(0, |restart| restart.restart_epoch);
        for bank in BankId::ALL {
            self.take_exit_error(ProcessId::Validator(bank));
            let context = self.create_operator_context(bank);
            validator::seal_log(context, self.get_committee_epoch(bank), RestartEpoch(last_epoch + 1)).await?;
        }
        Ok(())
    }

    /// Starts all sealed banks and waits until they are ready. Wherever a validator exits and asks for it, this runs
    /// `recovery discard`. Returns the errors of those validators.
    pub async fn restart_with_discards(self: &Arc<Self>) -> Result<Vec<String>> {
        let mut errors = Vec::new();
        let mut attempt = async || -> Result<bool> {
            let mut is_ready = true;
            for bank in BankId::ALL {
                let id = ProcessId::Validator(bank);
                if let Some(error) = self.take_exit_error(id) {
                    self.discard_blocks(bank, &error).await?;
                    errors.push(error);
                }
                self.start_banks(&[bank]);
                self.permit_exit(id);
            }
            for bank in BankId::ALL {
                is_ready = is_ready && self.get_status(bank).await.is_some_and(|status| status.is_ready);
            }
            Ok(is_ready)
        };
        self.wait_for("the restart", async || attempt().await.map(|is_ready| is_ready.then_some(())).transpose())
            .await??;
        BankId::ALL.into_iter().for_each(|bank| self.forbid_exit(ProcessId::Validator(bank)));
        Ok(errors)
    }

    /// Runs the `recovery discard` that `error` names, with which the validator of `bank` has exited.
    async fn discard_blocks(&self, bank: BankId, error: &str) -> Result<()> {
        let (_, arguments) =
            error.rsplit_once("--above-height ").with_context(|| format!("bank {bank} exited: {error}"))?;
        let height = Height(arguments.split('`').next().unwrap_or_default().parse()?);
        self.open_store(bank)?.discard_blocks_above(height)?;
        validator::permit_block_loss(self.create_operator_context(bank), height).await
    }
}

impl Clients {
    /// Forgets the acknowledgements whose certificates a restart has voided, and returns their number.
    ///
    /// The final checks find every other one in the ledger, and so prove that no certificate of a lost block verifies.
    pub fn discard_lost_acknowledgements(&self) -> Result<usize> {
        let (committees, mut acknowledgements) = (self.cluster.get_committees(), self.acknowledgements.lock());
        let previous_count = acknowledgements.len();
        for acknowledgement in std::mem::take(&mut *acknowledgements) {
            match acknowledgement.certificate.verify(&committees, &acknowledgement.operation.compute_hash()) {
                Ok(()) => acknowledgements.push(acknowledgement),
                Err(CertificateError::LostBlock { .. }) => {}
                Err(error) => bail!("an acknowledged certificate is invalid: {error}"),
            }
        }
        Ok(previous_count - acknowledgements.len())
    }

    /// Like [`Self::discard_lost_acknowledgements`], and fails if there are any.
    pub(crate) fn require_all_acknowledgements(&self) -> Result<()> {
        let lost_count = self.discard_lost_acknowledgements()?;
        ensure!(
            lost_count == 0,
            "the restart has voided {lost_count} certificates, although four disks at most were lost"
        );
        Ok(())
    }
}
