//! The replacement of the circuit under load.

use crate::harness::{BANKS, TestRun, create_deadline, create_workload, start_run};
use septet_bench::{
    faulty::{CeremonyFault, cheat_in_ceremony},
    history::{PaymentKind, Response},
    retry::retry_until,
    simulator::generate_proving_key,
};
use septet_config::{BankDirectory, files};
use septet_crypto::{Amount, BankId, Digest};
use septet_devnet::commit_resolution;
use septet_ledger::{CircuitParameters, ResolutionAction, Role};
use septet_process::{BankConnection, Participant};
use septet_proof::circuit::Circuit;
use std::{thread, time::Duration};
use tokio::{
    task::spawn_blocking,
    time::{Instant, sleep},
};

/// That of the account circuit in the genesis.
const OLD_VERSION: u8 = 2;
/// Follows the versions in the genesis.
const NEW_VERSION: u8 = 4;
const OPENING: ResolutionAction =
    ResolutionAction::OpenCeremony { circuit_version: NEW_VERSION, circuit_hash: Circuit::ACCOUNT.hash };
const RETIREMENT: ResolutionAction = ResolutionAction::RetireCircuit { circuit_version: OLD_VERSION };
const TURN_TIMEOUT: Duration = Duration::from_secs(60);

/// Commits `action` with the approvals of banks 1 to 5.
async fn commit_action(run: &TestRun, action: ResolutionAction) {
    let banks = run.devnet.banks[..5].to_vec();
    let commit = move || {
        BankConnection::run(&banks[0], Role::Console, async |connection| {
            commit_resolution(&connection, &banks, |_| action).await
        })
    };
    spawn_blocking(commit).await.unwrap().unwrap();
}

async fn wait_for_versions(run: &TestRun, banks: &[BankId], expected: &[u8]) {
    for &bank in banks {
        let check_versions = async || {
            let circuits = run.generator.client.get_status(bank).await?.parameters.circuits;
            let versions = Vec::from_iter(circuits.iter().map(|circuit| circuit.circuit_version));
            anyhow::ensure!(versions == expected, "bank {bank} accepts {versions:?}, expected {expected:?}");
            Ok(())
        };
        retry_until(create_deadline(), check_versions).await.unwrap();
    }
}

/// Makes each real wallet pay once more. All their funds derive from notes that predate the new circuit.
async fn pay_with_real_wallets(run: &TestRun) {
    run.real_wallets.pay_until(Instant::now() + Duration::from_millis(500)).await.unwrap();
}

/// The simulator needs the trapdoor, so the new version has test parameters instead of a ceremony's.
#[tokio::test(flavor = "multi_thread")]
async fn replaces_the_circuit_while_two_banks_are_down() {
    let run = start_run(create_workload(6, 100, &[])).await;
    let (circuit, key_bytes) =
        CircuitParameters::encode_proving_key(&generate_proving_key(Circuit::ACCOUNT, NEW_VERSION));
    for bank in &run.devnet.banks[..3] {
        files::write_public_file(&bank.get_proving_key_path(&circuit.proving_key_hash), &key_bytes).unwrap();
    }
    let circuit = CircuitParameters { circuit_version: NEW_VERSION, ..circuit };
    let drafts = [1, 2].map(|payer_index| run.generator.draft_payment(payer_index, 3, Amount(4)));
    let [committed, withheld] = drafts.each_ref().map(|draft| run.generator.complete_draft(draft));
    let certified = run.submit_until_final(PaymentKind::Valid, &drafts[0], &committed, BANKS[0]).await;

    let replace_circuit = async {
        run.apply_action("action = 'kill', banks = [6, 7]");
        for action in
            [OPENING, ResolutionAction::AddCircuit { circuit, transcript_hash: Digest::default() }, RETIREMENT]
        {
            sleep(Duration::from_millis(500)).await;
            commit_action(&run, action).await;
        }
        run.apply_action("action = 'restart', banks = [6, 7]");
    };
    tokio::join!(Box::pin(run.execute()), replace_circuit).0.unwrap();

    wait_for_versions(&run, &BANKS, &[3, NEW_VERSION]).await;
    run.generator.view.wait_for_other_circuit(OLD_VERSION).await;
    let repetition = run.generator.complete_draft(&drafts[0]);
    let mut conflicting_draft = run.generator.draft_payment(1, 3, Amount(4));
    conflicting_draft.nullifiers = drafts[0].nullifiers;
    let double_spend = run.generator.complete_draft(&conflicting_draft);
    for (draft, payment, expected) in [
        (&drafts[0], &committed, certified),
        (&drafts[0], &repetition, Response::Rejected("repeated_id".into())),
        (&conflicting_draft, &double_spend, Response::Rejected("spent_nullifier".into())),
        (&drafts[1], &withheld, Response::Rejected("retired_circuit".into())),
    ] {
        for bank in BANKS {
            assert_eq!(run.submit_until_final(PaymentKind::Conflicting, draft, payment, bank).await, expected);
        }
    }
    // A quorum now needs both banks that were down.
    run.apply_action("action = 'pause', banks = [1, 2]");
    pay_with_real_wallets(&run).await;
    run.check_history().await;
}

/// Returns the progress lines, once the ledger has the ceremony's parameters.
fn run_honest_participant(bank: &BankDirectory) -> anyhow::Result<Vec<String>> {
    BankConnection::run(bank, Role::Console, async |connection| {
        let lines = std::cell::RefCell::new(Vec::new());
        let record_line = |line: &str| lines.borrow_mut().push(line.to_owned());
        let mut participant =
            Participant::join_ceremony(bank, &connection, None, Circuit::SUPPORTED, &record_line).await?;
        participant.complete_ceremony(TURN_TIMEOUT).await?;
        Ok(lines.take())
    })
}

/// Nobody knows the new trapdoor, so the simulated load stays on the old version and ends before the retirement.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "the full-size ceremony takes about 30 core-minutes"]
async fn runs_a_ceremony_under_load_while_one_bank_cheats_and_one_is_silent() {
    let run = start_run(create_workload(420, 300, &[])).await;
    let run_ceremony = async {
        let start = Instant::now();
        commit_action(&run, OPENING).await;
        sleep(Duration::from_secs(5)).await;
        let cheating_bank = run.devnet.banks[1].clone();
        let faults = [CeremonyFault::InconsistentPoint, CeremonyFault::WrongProof];
        thread::spawn(move || cheat_in_ceremony(&cheating_bank, Circuit::SUPPORTED, faults));
        let participants = [0, 2, 3, 4, 5].map(|index| {
            let bank = run.devnet.banks[index].clone();
            spawn_blocking(move || run_honest_participant(&bank))
        });
        for participant in participants {
            let lines = participant.await.unwrap().unwrap();
            assert!(lines.iter().any(|line| line.starts_with("Bank 2 cheated")), "{lines:?}");
        }
        println!("The ceremony took {:?}", start.elapsed());
    };
    tokio::join!(Box::pin(run.execute()), run_ceremony).0.unwrap();

    commit_action(&run, RETIREMENT).await;
    wait_for_versions(&run, &BANKS, &[3, NEW_VERSION]).await;
    pay_with_real_wallets(&run).await;
    run.check_history().await;
}
