//! Changes of the committee, which a validator follows without opening its ledger store again.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use commonware_runtime::Clock as _;
use septet_ledger::CommitteeEpoch;
use septet_simulation::{Clients, Cluster, CrashKind};

use crate::{BANKS, assert_within, run_scenario, run_seeds, settle_payments};

#[test]
fn restarts_only_the_changed_validator() {
    run_scenario(0, async |cluster, clients| {
        let start_counts = BANKS.map(|bank| cluster.count_validator_starts(bank));
        clients.rename_bank(BANKS[0]).await;
        cluster.wait_for_epoch(CommitteeEpoch(1)).await?;
        assert_within("a payment after a change", clients.settle_payment().await?, 1_000);
        cluster.wait_until_ready(&BANKS).await?;
        for (bank, start_count) in BANKS.into_iter().zip(start_counts) {
            assert_eq!(cluster.count_validator_starts(bank) - start_count, u64::from(bank == BANKS[0]), "bank {bank}");
        }
        Ok(())
    });
}

/// `SEPTET_HANDOVER_SEEDS` sets the number of seeds.
#[test]
fn keeps_every_payment_and_vote_through_changes_with_crashes_and_slow_disks() {
    run_seeds("SEPTET_HANDOVER_SEEDS", 3, change_committees_under_faults);
}

async fn change_committees_under_faults(cluster: &Arc<Cluster>, clients: &Arc<Clients>, seed: u64) -> Result<()> {
    for epoch in 1..=3 {
        let step = seed * 3 + u64::from(epoch);
        let select_bank = |offset: u64| BANKS[((step + offset) % 7) as usize];
        // A slow sync is in progress when the handover begins, and the slowest outlasts it.
        cluster.set_sync_duration(&[select_bank(1), select_bank(2)], Duration::from_millis(step * 53 % 400));
        let absent_banks = Vec::from_iter(step.is_multiple_of(2).then(|| select_bank(3)));
        cluster.crash_banks(&absent_banks, CrashKind::Kill);
        clients.start_payments(10);
        clients.rename_bank(select_bank(0)).await;
        cluster.wait_for_epoch(CommitteeEpoch(epoch)).await?;
        cluster.context.sleep(Duration::from_millis(step * 29 % 300)).await;
        let crashed_banks = if step.is_multiple_of(3) { BANKS.to_vec() } else { vec![select_bank(2), select_bank(4)] };
        cluster.crash_banks(&crashed_banks, CrashKind::TornWrites);
        cluster.start_banks(&BANKS);
        settle_payments(clients, 2).await?;
        cluster.reset_conditions();
        cluster.wait_until_ready(&BANKS).await?;
    }
    assert!(!cluster.has_seen_equivocation() && cluster.list_accused_banks().is_empty());
    Ok(())
}
