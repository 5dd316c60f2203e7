//! Holds, seizures, burns and lifts while banks fail. The checks at the end compare every bank's totals with the ledger.

use std::time::Duration;

use commonware_runtime::Clock as _;
use futures::FutureExt as _;
use septet_crypto::AccountId;
use septet_fixtures::create_hold_row;
use septet_ledger::{
    OrderAction,
    view::{ListOrders, ListQueuedOrders},
};
use septet_simulation::{CrashKind, DiskImages};

use crate::{BANKS, run_scenario, snapshots::MIN_TRANSFER_LAG};

const QUERY_TIMEOUT: Duration = Duration::from_secs(1);

#[test]
fn keeps_an_unfreeze_behind_a_routine_hold_through_a_power_loss_and_a_lost_disk() {
    run_scenario(0, async |cluster, clients| {
        let [first_hold, hold] = [1_u64, 2].map(|number| {
            let rows = vec![create_hold_row(AccountId(number.into()), 5)];
            clients.create_order(OrderAction::Hold { is_urgent: false, rows })
        });
        let freeze = clients.create_order(OrderAction::Freeze { accounts: [AccountId(2.into())].into() });
        let unfreeze = clients.create_order(OrderAction::Unfreeze { freeze_order_id: freeze.compute_id() });
        let expected = [&first_hold, &freeze, &hold, &unfreeze].map(|order| order.compute_id());
        clients.commit_order(first_hold).await;
        clients.commit_order(freeze).await;

        let wait_until_queued = async |bank, count| {
            let list_queued = async || cluster.get_validator(bank).run_query(ListQueuedOrders, QUERY_TIMEOUT).await;
            cluster
                .wait_for("the queued orders", async || list_queued().await.ok().filter(|ids| ids.len() == count))
                .await
        };
        let commit_unfreeze = async {
            wait_until_queued(BANKS[0], 1).await?;
            clients.commit_order(unfreeze).await;
            Ok(())
        };
        let inject_faults = async {
            wait_until_queued(BANKS[0], 2).await?;
            cluster.crash_banks(&BANKS, CrashKind::PowerLoss);
            cluster.replace_disks(&BANKS[..1], &DiskImages::default());
            cluster.start_banks(&BANKS);
            cluster.wait_until_ready(&BANKS).await?;
            wait_until_queued(BANKS[0], 2).await?;
            BANKS.iter().for_each(|&bank| cluster.set_clock_offset(bank, 600_000));
            anyhow::Ok(())
        };
        futures::try_join!(clients.commit_order(hold).map(Ok), commit_unfreeze, inject_faults)?;
        let list_orders = async || {
            let orders = cluster.get_validator(BANKS[0]).run_query(ListOrders { first_index: 0 }, QUERY_TIMEOUT).await;
            orders.ok().filter(|orders| orders.len() == expected.len())
        };
        assert!(cluster.wait_for("the orders", list_orders).await?.iter().map(|order| order.order_id).eq(expected));
        Ok(())
    });
}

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
