use crate::{
    assert_fails, common::start_devnet, consortium::create_consortium, create_command, modify_json, run_successfully,
};
use rustix::process::{Pid, Signal, kill_process};
use septet_bench::faulty::{CeremonyFault, cheat_in_ceremony};
use septet_ceremony::{CeremonyError, Transcript};
use septet_config::BankDirectory;
use septet_crypto::{Digest, Scalar};
use septet_devnet::commit_resolution;
use septet_ledger::{PlannedCeremony, ResolutionAction, Role, view::GetStatus};
use septet_process::{BankConnection, Participant, list_due_ceremonies};
use septet_proof::{
    AccountInputs, Instance, SweepInputs,
    circuit::{Circuit, ConstraintSystem, LinearCombination},
};
use serde_json::json;
use std::{
    cell::RefCell,
    fs,
    path::Path,
    process::{Command, Stdio},
    thread,
    time::{Duration, Instant},
};

/// Bounds the small ceremony. As its turn timeout, it makes the order of contributions deterministic.
const CEREMONY_TIMEOUT: Duration = Duration::from_secs(300);

/// Constrains `x * x = x` for each public input and for one private variable.
fn create_small_system<I: Instance>() -> ConstraintSystem {
    let create_row = |variable| [(); 3].map(|()| LinearCombination(vec![(variable, Scalar::from(1))]));
    let (input_variable_count, variable_count) = (I::COUNT + 1, I::COUNT + 2);
    ConstraintSystem { input_variable_count, variable_count, rows: (0..variable_count).map(create_row).collect() }
}

fn create_circuit<I: Instance>() -> Circuit {
    Circuit { hash: create_small_system::<I>().compute_hash(), synthesize_system: create_small_system::<I> }
}

fn create_small_circuit() -> Circuit {
    create_circuit::<AccountInputs>()
}

/// Returns the transcript and the progress lines, once the ledger has the transcript's parameters.
fn run_honest_participant(directory: &BankDirectory, circuit_version: u8) -> anyhow::Result<(Transcript, Vec<String>)> {
    BankConnection::run(directory, Role::Console, async |connection| {
        let lines = RefCell::new(Vec::new());
        let report_progress = |line: &str| lines.borrow_mut().push(line.to_owned());
        let circuits = [create_small_circuit(), create_circuit::<SweepInputs>()];
        let mut participant =
            Participant::join_ceremony(directory, &connection, Some(circuit_version), &circuits, &report_progress)
                .await?;
        tokio::time::timeout(CEREMONY_TIMEOUT, participant.complete_ceremony(CEREMONY_TIMEOUT)).await??;
        Ok((participant.get_board().get_ceremony().get_transcript().clone(), lines.take()))
    })
}

fn wait_until(condition: impl Fn() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < CEREMONY_TIMEOUT, "the condition does not hold");
        thread::sleep(Duration::from_millis(50));
    }
}

/// Waits until every bank's status has `expected` at `pointer`.
fn wait_for_status(path: &Path, pointer: &str, expected: serde_json::Value) {
    for bank in 1..=7 {
        let arguments = format!("ceremony status --directory {bank}");
        wait_until(|| run_successfully(path, &arguments).pointer(pointer) == Some(&expected));
    }
}

/// `resolution approve` refuses the small circuit, which the `septet` binary lacks.
fn open_small_ceremony(path: &Path, directories: &[BankDirectory], circuit_version: u8) {
    let action = ResolutionAction::OpenCeremony { circuit_version, circuit_hash: create_small_circuit().hash };
    let commit = async |connection| commit_resolution(&connection, directories, |_| action).await;
    thread::scope(|scope| scope.spawn(|| BankConnection::run(&directories[0], Role::Console, commit)).join().unwrap())
        .unwrap();
    wait_for_status(path, "/open_ceremony/circuit_version", json!(circuit_version));
}

/// Runs the ceremony of `circuit_version` while banks 2 and 5 cheat. Returns its transcript.
fn run_with_cheating_banks(directories: &[BankDirectory], circuit_version: u8) -> Transcript {
    for (bank, faults) in [
        (2, [CeremonyFault::WrongProof, CeremonyFault::None]),
        (5, [CeremonyFault::None, CeremonyFault::InconsistentPoint]),
    ] {
        // Detached, because a cheating bank has no timeout.
        let directory = directories[bank - 1].clone();
        thread::spawn(move || cheat_in_ceremony(&directory, &[create_small_circuit()], faults));
    }
    let results = thread::scope(|scope| {
        let participants = [1, 3, 4, 6, 7]
            .map(|bank| scope.spawn(move || run_honest_participant(&directories[bank - 1], circuit_version)));
        participants.map(|participant| participant.join().unwrap().unwrap())
    });
    for (transcript, lines) in &results {
        assert!(*transcript == results[0].0);
        let contributors = Vec::from_iter(transcript.contributions.iter().map(|contribution| contribution.bank.get()));
        assert_eq!(contributors, [1, 3, 4, 5, 6, 7, 1, 3, 4, 6]);
        let expected = [(2, CeremonyError::InvalidUpdateProof, 3), (5, CeremonyError::InconsistentPoints, 6)].map(
            |(bank, error, next_bank)| {
                format!("Bank {bank} cheated and is ignored from now on: {error}. Bank {next_bank} has the next turn.")
            },
        );
        assert_eq!(Vec::from_iter(lines.iter().filter(|line| line.contains("cheated"))), expected.each_ref());
    }
    results[0].0.clone()
}

/// Writes the resolution `file` with five approvals, and returns the arguments that submit it.
fn approve_proposal(path: &Path, proposal: &str, file: &str) -> String {
    approve_proposal_of(path, 1, proposal, file)
}

fn approve_proposal_of(path: &Path, proposer: u8, proposal: &str, file: &str) -> String {
    let resolution =
        run_successfully(path, &format!("resolution propose {proposal} --output {file} --directory {proposer}"));
    let id = resolution["id"].as_str().unwrap();
    for bank in 1..=5 {
        run_successfully(path, &format!("resolution approve {file} --expected-id {id} --directory {bank}"));
    }
    format!("resolution submit {file} --directory 1")
}

/// Replaces the console key of `owner`, and returns its directory once every validator runs in the new epoch.
fn replace_console_key(path: &Path, owner: u8) -> BankDirectory {
    run_successfully(path, &approve_proposal_of(path, owner, "member --keys console", "member.json"));
    let open_directory = |bank: u8| BankDirectory::open(&path.join(bank.to_string())).unwrap();
    let fetch_epoch = |bank| {
        BankConnection::run(&open_directory(bank), Role::Custodian, async |connection| {
            let status = connection.validator.run_query(GetStatus, CEREMONY_TIMEOUT).await?;
            Ok(status.certified_checkpoint.checkpoint.committee_epoch)
        })
    };
    thread::scope(|scope| {
        for bank in 1..=7 {
            scope.spawn(move || wait_until(|| fetch_epoch(bank).is_ok_and(|epoch| epoch.0 == 1)));
        }
    });
    open_directory(owner)
}

#[tokio::test]
async fn replaces_a_circuit_while_two_banks_cheat_in_each_ceremony() {
    let consortium = create_consortium();
    let path = consortium.get_path();
    let (mut directories, _cluster) = consortium.start_banks([1, 2, 3, 4, 5, 6, 7]).await;
    let skipped_version = approve_proposal(path, "ceremony --circuit-version 4", "skipped.json");
    assert_fails(path, &skipped_version, "is not the one that follows");
    run_successfully(path, &approve_proposal(path, "ceremony --circuit-version 3", "superseded.json"));
    open_small_ceremony(path, &directories, 4);
    assert_fails(path, "ceremony run --circuit-version 3 --directory 1", "closed this ceremony before it was complete");
    assert_fails(path, "ceremony run --circuit-version 5 --directory 1", "no ceremony for circuit version 5");
    assert_fails(path, "ceremony run --directory 1", "this software lacks the circuit");
    modify_json(&path.join("skipped.json"), |file| {
        file["resolution"]["content"]["action"]["circuit_hash"] = json!(create_small_circuit().hash);
    });
    assert_fails(path, "resolution approve skipped.json --directory 6", "this software lacks the circuit");

    let expected_transcript = run_with_cheating_banks(&directories, 4);
    let retirement = approve_proposal(path, "circuit-retirement --circuit-version 4", "retirement.json");
    assert_fails(path, &retirement, "is the only accepted circuit");
    // The other participants learn this change from the ledger, and the late one below needs the old key.
    directories[0] = replace_console_key(path, 1);
    open_small_ceremony(path, &directories, 5);
    run_with_cheating_banks(&directories, 5);
    let cutoff = run_successfully(path, &retirement)["sequence"].clone();
    wait_for_status(path, "/retired", json!({ "4": cutoff }));

    // Banks 2 and 5 have installed nothing, so their workers download the key.
    let circuits = run_successfully(path, "audit ledger --directory 2")["circuits"].clone();
    assert_eq!(circuits, run_successfully(path, "ceremony status --directory 1"));
    let hash: Digest = serde_json::from_value(circuits["accepted"][0]["proving_key_hash"].clone()).unwrap();
    let expected_key = fs::read(directories[0].get_proving_key_path(&hash)).unwrap();
    wait_until(|| fs::read(directories[4].get_proving_key_path(&hash)).is_ok_and(|key| key == expected_key));
    let late_result = thread::scope(|scope| scope.spawn(|| run_honest_participant(&directories[1], 4)).join().unwrap());
    assert!(late_result.unwrap().0 == expected_transcript);
    assert_fails(path, "ceremony verify 2/parameters/ceremony-4.transcript", "this software lacks the circuit");
}

#[tokio::test]
async fn runs_the_planned_ceremonies_in_order_without_a_resolution() {
    let plan = [(2, create_small_circuit()), (3, create_circuit::<SweepInputs>())]
        .map(|(circuit_version, circuit)| PlannedCeremony { circuit_version, circuit_hash: circuit.hash });
    let (_cluster, devnet, _resources) =
        start_devnet(|options| options.edit_genesis = Box::new(move |genesis| genesis.ceremonies = plan.into())).await;
    let list_due = |index: usize| {
        let directory = &devnet.banks[index];
        let list = async |connection| list_due_ceremonies(directory, &connection).await;
        thread::scope(|scope| scope.spawn(|| BankConnection::run(directory, Role::Console, list)).join().unwrap())
            .unwrap()
    };
    assert_eq!(list_due(0), [2, 3]);
    for circuit_version in [2, 3] {
        thread::scope(|scope| {
            for directory in &devnet.banks {
                scope.spawn(move || run_honest_participant(directory, circuit_version).unwrap());
            }
        });
        assert_eq!(list_due(0), [3]);
    }
    fs::remove_file(devnet.banks[6].get_parameters_directory().join("ceremony-2.transcript")).unwrap();
    assert_eq!(list_due(6), [2, 3]);
    let status = run_successfully(&devnet.path, "ceremony status --directory bank-1");
    let accepted = status["accepted"].as_array().unwrap().iter().map(|circuit| circuit["circuit_hash"].clone());
    assert_eq!(Vec::from_iter(accepted), plan.map(|ceremony| json!(ceremony.circuit_hash)));
    assert_eq!((&status["open_ceremony"], &status["next_version"]), (&json!(null), &json!(4)));
}

#[tokio::test]
async fn follows_the_ceremony_after_its_console_key_is_replaced() {
    let consortium = create_consortium();
    let path = consortium.get_path();
    let _cluster = consortium.start_banks([1, 2, 3, 4, 5, 6, 7]).await;
    let open_ceremony = |version| {
        let proposal = format!("ceremony --circuit-version {version}");
        run_successfully(path, &approve_proposal(path, &proposal, &format!("ceremony-{version}.json")));
        wait_for_status(path, "/open_ceremony/circuit_version", json!(version));
    };
    open_ceremony(3);
    // Bank 1 has the first turn and never takes it, so bank 7 only reads.
    let log_path = path.join("ceremony.log");
    let mut command = tokio::process::Command::new(env!("CARGO_BIN_EXE_septet"));
    command.args("ceremony run --circuit-version 3 --turn-timeout-s 3600 --directory 7".split(' '));
    command.current_dir(path).env("TMPDIR", path);
    let mut child = command.stderr(fs::File::create(&log_path).unwrap()).kill_on_drop(true).spawn().unwrap();
    let read_log = || fs::read_to_string(&log_path).unwrap();
    wait_until(|| read_log().contains("Reading the ceremony"));
    replace_console_key(path, 7);
    open_ceremony(4);
    tokio::time::timeout(CEREMONY_TIMEOUT, child.wait()).await.unwrap().unwrap();
    assert!(read_log().contains("closed this ceremony before it was complete"), "{}", read_log());
}

#[test]
fn stops_on_a_signal_while_the_participant_is_blocked() {
    let consortium = create_consortium();
    let key_path = consortium.get_path().join("1/secrets/console/approval.key");
    fs::remove_file(&key_path).unwrap();
    assert!(Command::new("mkfifo").arg("--mode=600").arg(&key_path).status().unwrap().success());
    let child =
        create_command(consortium.get_path(), "ceremony run --directory 1").stderr(Stdio::piped()).spawn().unwrap();
    // Opening the FIFO returns once the participant reads it, and the participant blocks until it is closed.
    let writer = fs::File::create(key_path).unwrap();
    thread::spawn(move || {
        thread::sleep(CEREMONY_TIMEOUT);
        drop(writer);
    });
    kill_process(Pid::from_child(&child), Signal::TERM).unwrap();
    let message = String::from_utf8(child.wait_with_output().unwrap().stderr).unwrap();
    assert!(message.contains("interrupted by a signal"), "{message}");
}

#[tokio::test]
#[ignore = "the full-size ceremonies take core-hours"]
async fn settles_a_payment_after_a_ceremony_with_two_silent_banks() {
    let consortium = create_consortium();
    let path = consortium.get_path();
    let banks = [1, 3, 4, 6, 7];
    let (directories, _cluster) = consortium.start_banks(banks).await;

    let run = |arguments: &str| run_successfully(path, arguments);
    let results = thread::scope(|scope| {
        let participants = banks.map(|bank| scope.spawn(move || run(&format!("ceremony run --directory {bank}"))));
        participants.map(|participant| participant.join().unwrap())
    });
    let mut expected = run("ceremony verify 1/parameters/ceremony-3.transcript");
    let earlier = ["ceremony-2"].map(|name| run(&format!("ceremony verify 1/parameters/{name}.transcript")));
    expected["earlier_ceremonies"] = json!(earlier);
    assert!(results.iter().all(|result| *result == expected), "{results:?}");
    assert_eq!(expected["cheating_banks"], json!([]));

    let url = format!("http://{}", directories[0].config.console.web_listen);
    for role in ["maker", "checker"] {
        run(&format!("officer provision --directory 1 --url {url} --role {role} --credentials {role}.json {role}-1"));
    }
    let wallet = run("wallet init --network network.json --home-bank 1");
    let [key, address] = ["account_key", "address"].map(|field| wallet[field].as_str().unwrap());
    let identity = "--name Customer --date-of-birth 1990-01-31 --identity-number 1 --address Street";
    run(&format!("customer register --credentials maker.json --account-key {key} {identity}"));
    let deposit = format!("customer deposit --credentials maker.json --account {address} --amount 10 --reference 1");
    assert_fails(path, &deposit, "stored as request 1");
    run("customer approve 1 --credentials checker.json");
    run("wallet register");
    assert!(run(&format!("wallet pay {address} --amount 1"))["reference"].is_string());
}
