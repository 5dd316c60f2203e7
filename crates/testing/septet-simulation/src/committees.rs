//! Changes of the committee that keep every key and address.

use std::sync::Arc;

use anyhow::Result;
use septet_crypto::BankId;
use septet_fixtures::add_approvals;
use septet_ledger::{CommitteeEpoch, MemberReplacement, NewKeys, Operation, Resolution, ResolutionAction};

use crate::{Clients, Cluster};

impl Clients {
    /// Commits a new name of `bank`, which ends the newest committee epoch that any bank knows.
    pub async fn rename_bank(&self, bank: BankId) {
        let committee = self.cluster.get_committees().get_newest().clone();
        let replacement = MemberReplacement {
            name: Some(format!("Bank after epoch {}", committee.get_epoch())),
            ..MemberReplacement::new(bank, committee.get_bank(bank).first_epoch, NewKeys::default())
        };
        let resolution = Resolution {
            ledger_id: committee.get_ledger_id(),
            approval_deadline_ms: u64::MAX,
            action: ResolutionAction::ReplaceMember(replacement.into()),
        };
        self.commit_operation(Operation::Resolution(add_approvals(resolution))).await;
    }

    /// Starts the renaming of a random bank. It must commit before the simulation ends.
    pub(crate) fn start_committee_change(self: &Arc<Self>) {
        let (clients, bank) = (self.clone(), self.draw_bank());
        tracing::info!(%bank, "starting a change of the committee");
        self.start_task(async move { clients.rename_bank(bank).await });
    }
}

impl Cluster {
    /// Waits until a bank has followed the change to the committee of `epoch`.
    pub async fn wait_for_epoch(&self, epoch: CommitteeEpoch) -> Result<()> {
        let has_epoch = async || (self.get_committees().get_newest().get_epoch() == epoch).then_some(());
        self.wait_for("the change of the committee", has_epoch).await
    }
}
