//! Holds, seizures, burns and lifts while banks fail. The checks at the end compare every bank's totals with the ledger.

use std::time::Duration;

use commonware_runtime::Clock as _;
use septet_simulation::{CrashKind, DiskImages};

use crate::{BANKS, run_scenario, snapshots::MIN_TRANSFER_LAG};

#[test]
fn seizes_each_amount_once_through_power_losses_and_a_lost_disk() {
    run_scenario(0, async |cluster, clients| {
        for round in 0..4 {
            clients.start_seizure(round > 0);
            clients.start_seizure(true);
            clients.start_freeze();
            clients.start_payments(2);
            cluster.context.sleep(Duration::from_millis(400 + 300 * round)).await;
            let banks = if round == 2 { &BANKS[..] } else { &BANKS[round as usize..][..2] };
            cluster.crash_banks(banks, CrashKind::PowerLoss);
            cluster.start_banks(banks);
            cluster.wait_until_ready(&BANKS).await?;
        }
        let has_burned = async || {
            let totals = cluster.fetch_hold_totals(BANKS[6]).await?;
            (totals.account_count == 8 && totals.seized > 0 && totals.burned == totals.seized).then_some(())
        };
        cluster.wait_for("the burns", has_burned).await?;
        while cluster.get_status(BANKS[0]).await.is_none_or(|status| status.certified_height.0 < MIN_TRANSFER_LAG) {
            clients.settle_payment().await?;
        }
        cluster.replace_disks(&BANKS[..1], &DiskImages::default());
        cluster.start_banks(&BANKS[..1]);
        clients.start_seizure(true);
        cluster.wait_until_ready(&BANKS).await
    });
}
