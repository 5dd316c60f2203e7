//! A resharing under faults, and the check that every bank then has its shares.

use std::{sync::Arc, time::Duration};

use anyhow::{Context as _, Result, ensure};
use commonware_runtime::{Clock as _, Supervisor as _};
use rand::RngExt as _;
use septet_crypto::BankId;
use septet_escrow::{EscrowKeySet, KeyShare};
use septet_fixtures::{add_approvals, derive_decryption_key};
use septet_ledger::{
    Operation, Resolution, ResolutionAction, RuleVersion,
    view::{CertifiedMonthKeys, GetEntries, GetMonthKeys},
};

use crate::{Clients, Cluster, cluster::QUERY_TIMEOUT, genesis::GENESIS};

const MAX_RESHARING_DELAY_MS: u64 = 5_000;

impl Clients {
    /// Starts a resharing after a random delay. It must complete before the simulation ends.
    pub fn start_resharing(self: &Arc<Self>) {
        let delay_ms = self.cluster.context.child("rng").random_range(0..MAX_RESHARING_DELAY_MS);
        let (ledger_id, action) = (GENESIS.get_ledger_id(), ResolutionAction::Reshare);
        let resolution = add_approvals(Resolution { ledger_id, approval_deadline_ms: u64::MAX, action });
        let clients = self.clone();
        self.start_task(async move {
            clients.cluster.context.sleep(Duration::from_millis(delay_ms)).await;
            clients.commit_operation(Operation::Resolution(resolution)).await;
        });
    }
}

/// Waits until no key epoch is open and, from rule version 4, the current month has a key. Then it checks that no bank was blamed, and that a
/// bank can decrypt its share of each monthly key. Returns the current key set of the escrow key.
pub(crate) async fn check_keys(cluster: &Cluster) -> Result<EscrowKeySet> {
    let bank = BankId::ALL[cluster.context.child("rng").random_range(0..BankId::ALL.len())];
    let validator = &cluster.validators[bank.to_index()];
    let time_ms = cluster.context.current().duration_since(std::time::UNIX_EPOCH)?.as_millis() as u64;
    let has_month_keys = GENESIS.format_version >= RuleVersion::V4;
    let read_keys = async || {
        validator.run_query(GetMonthKeys, QUERY_TIMEOUT).await.ok().filter(|keys| {
            keys.epochs.status.certified_checkpoint.checkpoint.time_ms > time_ms
                && keys.epochs.key_state.open.is_none()
                && (!has_month_keys || keys.month_keys.schedule.count_remaining_keys(time_ms) > 0)
        })
    };
    let CertifiedMonthKeys { month_keys, epochs } = cluster.wait_for("the completion of all keys", read_keys).await?;
    let bad_dealers = &epochs.key_state.bad_dealers;
    ensure!(bad_dealers.is_empty(), "honest banks are bad dealers: {bad_dealers:?}");

    for scheduled in month_keys.schedule.get_months() {
        let sharing = month_keys.find_sharing(&epochs.key_state, scheduled.month).context("a key has no sharing")?;
        let query = GetEntries { sequences: sharing.dealing_sequences, certified_checkpoint: None };
        let read_entries = async || validator.run_query(query.clone(), QUERY_TIMEOUT).await.ok();
        let entries = cluster.wait_for("the dealings of a monthly key", read_entries).await?.entries;
        let dealings = Vec::from_iter(entries.into_iter().filter_map(|entry| entry.operation.into_dealing()));
        let share = KeyShare::recover(&sharing.context, &dealings, bank, &derive_decryption_key(bank))?;
        let is_unchanged = share.get_key_set().public_key == *scheduled.key.get_public_key();
        ensure!(is_unchanged, "the share of bank {bank} is not of the key of {:?}", scheduled.month);
    }
    Ok(epochs.key_state.get_current().context("no key epoch is complete")?.key_set.clone())
}
