//! An operator changes the shard machines of running banks, and machines fail, while payments commit.

use crate::harness::{BANKS, TestRun, create_deadline, create_workload, start_run};
use septet_bench::{
    history::{PaymentKind, Response},
    retry::retry_until,
    simulator::Draft,
};
use septet_crypto::{Amount, BankId};
use septet_devnet::{PortReservation, ShardCluster, ShardMachine};
use septet_ledger::Role;
use serde_json::Value;
use std::path::{Path, PathBuf};

fn get_septet_binary() -> PathBuf {
    Path::new(env!("CARGO_BIN_EXE_septet-bench")).with_file_name("septet")
}

/// Runs `septet shard` with the space-separated `arguments` for `bank`, and returns its output or its error.
async fn run_command(run: &TestRun, bank: BankId, arguments: &str) -> Result<Value, String> {
    let mut command = tokio::process::Command::new(get_septet_binary());
    command
        .args(["--json", "shard"])
        .args(arguments.split(' '))
        .arg("--directory")
        .arg(&run.devnet.get_bank(bank).path);
    let output =
        tokio::time::timeout_at(create_deadline(), command.kill_on_drop(true).output()).await.unwrap().unwrap();
    match output.status.success() {
        true => Ok(serde_json::from_slice(&output.stdout).unwrap()),
        false => Err(String::from_utf8(output.stderr).unwrap()),
    }
}

async fn submit_draft(run: &TestRun, kind: PaymentKind, draft: &Draft, bank: BankId) -> Response {
    run.submit_until_final(kind, draft, &run.generator.complete_draft(draft), bank).await
}

/// Commits a new payment at each bank, and checks that each refuses a nullifier of the `spent` draft.
async fn check_payments(run: &TestRun, spent: &Draft) {
    for bank in BANKS {
        let mut draft = run.generator.draft_payment(1, 2, Amount(3));
        draft.nullifiers[0] = spent.nullifiers[0];
        let response = submit_draft(run, PaymentKind::Conflicting, &draft, bank).await;
        assert_eq!(response, Response::Rejected("spent_nullifier".into()), "bank is {bank}");
        let response = submit_draft(run, PaymentKind::Valid, &run.generator.draft_payment(1, 2, Amount(3)), bank).await;
        assert!(matches!(response, Response::Certified(_)), "bank {bank} answers {response:?}");
    }
}

/// Returns `None` unless all shards are complete.
async fn count_sharded_keys(run: &TestRun, bank: BankId) -> Option<u64> {
    let report = &run_command(run, bank, "status").await.unwrap()["report"];
    report["sharded_key_count"].as_u64().filter(|_| report["incomplete_shard_count"] == 0)
}

#[tokio::test(flavor = "multi_thread")]
async fn refuses_double_spends_while_shard_machines_fail_join_and_leave() {
    let mut workload = create_workload(4, 100, &[]);
    workload.shard_machine_count = 2;
    let run = start_run(workload).await;
    let (bank, banks) = (BANKS[0], run.local_banks.as_ref().unwrap());
    // Small archive segments make local snapshots frequent, and each snapshot moves keys to the shards.
    for directory in &run.devnet.banks {
        let path = directory.path.join("bank.toml");
        let mut config: toml::Table = std::fs::read_to_string(&path).unwrap().parse().unwrap();
        let archive = config.entry("archive").or_insert(toml::Table::new().into());
        archive.as_table_mut().unwrap().insert("segment_size".into(), (4 << 10).into());
        std::fs::write(path, config.to_string()).unwrap();
    }
    banks.cluster.lock().kill_processes(|process| process.role == Role::Validator);
    banks.cluster.lock().start_all().unwrap();

    let spent = run.generator.draft_payment(1, 2, Amount(3));
    let Response::Certified(..) = submit_draft(&run, PaymentKind::Valid, &spent, bank).await else { panic!() };
    let base_key_count = u64::from(run.get_workload().wallet_count) + run.get_workload().preloaded_nullifier_count;
    let lose_machine = async {
        run.apply_action("action = 'wipe_shard_machines', shard_machines = [1]");
        run.apply_action("action = 'restart', shard_machines = [1]");
    };
    tokio::join!(run.execute(), lose_machine).0.unwrap();
    for bank in BANKS {
        // Fewer than 200 keys precede those of `spent`.
        let check_keys = async || {
            let count = count_sharded_keys(&run, bank).await;
            anyhow::ensure!(count > Some(base_key_count + 200), "bank {bank} has {count:?} keys on shards");
            Ok(())
        };
        retry_until(create_deadline(), check_keys).await.unwrap();
    }
    run.apply_action("action = 'pause', shard_machines = [2]");
    check_payments(&run, &spent).await;
    run.apply_action("action = 'kill', shard_machines = [2]");

    // Bank 1 replaces its lost machine, adds a third, and removes its first.
    let ports = PortReservation::acquire().unwrap();
    let new_machines = [3, 4].map(|number| {
        let port = ports.get_base_port() + u16::from(number) * ShardMachine::PORT_COUNT;
        ShardMachine::new(run.devnet.get_bank(bank), number, port)
    });
    let [first, second] = [0, 1].map(|index| run.devnet.list_shard_machines().unwrap()[index].address);
    let [third, fourth] = new_machines.each_ref().map(|machine| machine.address);
    let mut new_cluster = ShardCluster::start(&new_machines, &get_septet_binary()).unwrap();
    assert!(
        run_command(&run, bank, &format!("remove {second}")).await.unwrap_err().contains("is 1, expected none or 2")
    );
    for arguments in [format!("replace {second} {third}"), format!("add {fourth}"), format!("remove {first}")] {
        let (output, ()) = tokio::join!(run_command(&run, bank, &arguments), check_payments(&run, &spent));
        assert_eq!(output.unwrap()["report"]["incomplete_shard_count"], 0);
    }
    run.apply_action("action = 'restart', shard_machines = [2]");
    run.apply_action("action = 'kill', shard_machines = [1]");
    new_cluster.kill_machines(|machine| machine.number == 3);
    check_payments(&run, &spent).await;

    run_command(&run, bank, &format!("remove {third} {fourth}")).await.unwrap();
    drop(new_cluster);
    assert_eq!(count_sharded_keys(&run, bank).await, Some(0));
    check_payments(&run, &spent).await;
    run.check_history().await;
}
