//! The `septet-bench` command, with banks that are already running and two generators.

use crate::harness::{CLUSTER_PERMITS, format_workload};
use septet_bench::workload::Workload;
use septet_devnet::{Devnet, PortReservation};
use septet_ledger::DirectoryProof;
use septet_process::{Cluster, Program};
use std::{net::TcpListener, path::Path, time::Duration};

const BENCH_BINARY: &str = env!("CARGO_BIN_EXE_septet-bench");

async fn run_command(directory: &Path, arguments: String) -> String {
    run_with_exit_code(directory, arguments, 0).await
}

/// Runs the command in `directory`, asserts its exit code, and returns its standard output.
async fn run_with_exit_code(directory: &Path, arguments: String, expected_code: i32) -> String {
    let mut command = tokio::process::Command::new(BENCH_BINARY);
    let output =
        command.args(arguments.split_whitespace()).current_dir(directory).kill_on_drop(true).output().await.unwrap();
    let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    assert_eq!(output.status.code(), Some(expected_code), "{arguments}: {stdout}{stderr}");
    stdout
}

#[tokio::test(flavor = "multi_thread")]
async fn drives_prepared_banks_from_two_generators_with_both_proof_sources() {
    let _permit = CLUSTER_PERMITS.acquire().await.unwrap();
    let (directory, ports) = (tempfile::tempdir().unwrap(), PortReservation::acquire().unwrap());
    let (path, workload) = (directory.path(), format_workload(2, 5, ""));
    std::fs::write(path.join("workload.toml"), &workload).unwrap();
    let prepare =
        format!("prepare workload.toml --base-port {} {}", ports.get_base_port(), "--bank 127.0.0.1 ".repeat(7));
    let identity = run_command(path, format!("{prepare} --directory banks")).await;
    let base_digest = identity.split_whitespace().last().unwrap();
    assert_eq!(run_command(path, format!("{prepare} --directory copy --base-digest {base_digest}")).await, identity);

    let program = Program::from_septet(Path::new(BENCH_BINARY).with_file_name("septet"));
    let mut cluster = Cluster::new(&Devnet::open(&path.join("banks")).unwrap().banks, program);
    cluster.start_all().unwrap();
    cluster.wait_until_ready(Duration::from_secs(300)).await.unwrap();

    let expected = workload.parse::<Workload>().unwrap().schedule_payments().count() as u64;
    for (source, expected_simulated) in [("simulated", expected), ("simulated", expected), ("real", 0)] {
        let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
        let options = format!(
            "--network copy --generator-count 2 --listen {address} --proof-source {source} --history history.bin"
        );
        tokio::join!(
            run_command(path, format!("run workload.toml --report report.json --status-query-rate 50 {options}")),
            run_command(path, format!("join {address}"))
        );
        let report: serde_json::Value = septet_config::files::read_json(&path.join("report.json")).unwrap();
        assert_eq!([&report["simulated_proof_count"], &report["deadline_miss_count"]], [expected_simulated, 0]);
        assert!(report["acknowledged_count"].as_u64().unwrap() > expected);
        assert!(["relay", "mailbox"].iter().all(|role| report["resources"][role]["peak_memory_bytes"].is_u64()));
        assert_eq!(report["status_queries"]["answered"], 100);
    }

    let check = "check history.bin --network copy --fault-log faults.toml --stall-timeout 90";
    let fault_log = "process_exits = []\n[[period]]\nstart_unix_s = 0\nend_unix_s = inf\n";
    std::fs::write(path.join("faults.toml"), fault_log).unwrap();
    run_command(path, check.into()).await;
    std::fs::write(path.join("faults.toml"), format!("{fault_log}stopped_banks = [1, 2, 3]")).unwrap();
    assert!(run_with_exit_code(path, check.into(), 1).await.contains("commit_without_quorum"));
}

#[tokio::test]
async fn prepares_equal_ledgers_with_any_number_of_remote_services() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    std::fs::write(path.join("workload.toml"), format_workload(2, 5, "")).unwrap();
    let prepare = format!("prepare workload.toml --base-digest {} {}", "0".repeat(64), "--bank 127.0.0.1 ".repeat(7));
    run_with_exit_code(path, format!("{prepare} --directory refused --relay 127.0.0.1"), 2).await;

    let list_options = |option, numbers: std::ops::Range<u8>| -> String {
        numbers.map(|number| format!("--{option} 192.0.2.{number} ")).collect()
    };
    let options = list_options("relay", 1..4) + &list_options("mailbox", 4..8);
    let identity = run_command(path, format!("{prepare} --directory banks {options}")).await;
    assert_eq!(run_command(path, format!("{prepare} --directory copy {options}")).await, identity);
    let devnet = Devnet::open(&path.join("banks")).unwrap();
    let Some(DirectoryProof::Genesis(entries)) = &devnet.network.directory else { panic!("genesis has no directory") };
    assert_eq!([entries.relays.len(), entries.hosts.len()], [3, 4]);
    let services = devnet.list_services().unwrap();
    let actual = Vec::from_iter(services.iter().map(|service| format!("{} {}", service.name, service.address.ip())));
    let names = ["relay-1", "relay-2", "relay-3", "host-1", "host-2", "host-3", "host-4"];
    assert_eq!(actual, Vec::from_iter((1..).zip(names).map(|(number, name)| format!("{name} 192.0.2.{number}"))));
}
