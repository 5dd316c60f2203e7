//! `septet recovery` after two lost disks and a restored one.

use crate::{
    common::{TIMEOUT, wait_until},
    consortium::Consortium,
};
use septet_config::BankDirectory;
use septet_crypto::BankId;
use septet_devnet::ProcessId;
use septet_ledger::Role;
use std::fs;

#[tokio::test(flavor = "multi_thread")]
async fn resumes_ledger_after_three_lost_disks() {
    let mut consortium = Consortium::start().await;
    let (earlier, _) = consortium.commit_payments(1).await.remove(0);
    consortium.assert_command_fails(1, "recovery restart --epoch 1", "in use by another process").await;

    consortium.cluster.kill_processes(|_| true);
    assert_eq!(consortium.run_command(3, "recovery rejoin").await["status"], "incomplete");
    BankId::ALL[..2].iter().for_each(|&bank| consortium.cluster.wipe_bank(bank).unwrap());
    consortium.assert_command_fails(4, "recovery restart --epoch 0", "epoch is 0, expected more than 0").await;
    for number in 1..=7 {
        let expected_status = if number <= 3 { "incomplete" } else { "complete" };
        assert_eq!(consortium.run_command(number, "recovery status").await["status"], expected_status);
        assert_eq!(consortium.run_command(number, "recovery restart --epoch 1").await["status"], "sealed");
    }
    consortium.cluster.start_all().unwrap();
    consortium.cluster.wait_until_ready(TIMEOUT).await.unwrap();

    for bank in &mut consortium.devnet.banks {
        *bank = BankDirectory::open(&bank.path).unwrap();
        assert_eq!(bank.committees.list_restarts().count(), 1);
    }
    earlier.verify(&consortium.devnet.banks[0].committees, &earlier.entry.operation_hash).unwrap();
    let (later, _) = consortium.commit_payments(1).await.remove(0);
    assert!(later.entry.sequence > earlier.entry.sequence);
}

#[tokio::test(flavor = "multi_thread")]
async fn changes_only_a_sealed_store_and_keeps_its_certified_blocks() {
    let mut consortium = Consortium::start().await;
    let (certificate, _) = consortium.commit_payments(1).await.remove(0);
    // A query waits until the store has every published checkpoint.
    consortium.run_command(1, "resolution show-rules").await;
    consortium.cluster.kill_processes(|_| true);
    let mut bytes = certificate.to_bytes();
    fs::write(consortium.get_path("valid.bin"), &bytes).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(consortium.get_path("altered.bin"), &bytes).unwrap();

    for command in ["recovery import-certificate valid.bin", "recovery discard --above-height 0"] {
        consortium.assert_command_fails(1, command, "run `septet recovery restart` first").await;
    }
    consortium.run_command(1, "recovery restart --epoch 1").await;
    consortium.assert_command_fails(1, "recovery import-certificate altered.bin", "not a valid certificate").await;
    consortium.run_command(1, "recovery import-certificate valid.bin").await;
    let height = certificate.certified_checkpoint.checkpoint.height;
    let command = format!("recovery discard --above-height {}", height - 1);
    consortium.assert_command_fails(1, &command, "cannot discard").await;
    consortium.run_command(1, &format!("recovery discard --above-height {}", height + 1_000_000)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn shows_the_epoch_of_a_running_validator() {
    let mut consortium = Consortium::start().await;
    let read_status = async |consortium: &Consortium| {
        let summary = consortium.run_command(1, "recovery status").await;
        (summary["status"].as_str().unwrap().to_owned(), summary["epoch"].as_u64().unwrap())
    };
    assert_eq!(read_status(&consortium).await, ("complete".into(), 0));

    // As in the upgrade from release 0.1.0, six sealed validators wait for a bank that has no consensus log.
    consortium.cluster.kill_processes(|_| true);
    consortium.cluster.wipe_bank(BankId::ALL[6]).unwrap();
    for (number, bank) in (1..=6).zip(BankId::ALL) {
        consortium.run_command(number, "recovery restart --epoch 5").await;
        consortium.cluster.start_bank(bank).unwrap();
    }
    // Until the validator holds the store's lock, the command would take that lock itself.
    let log_path = consortium.cluster.get_log_path(ProcessId::new(BankId::ALL[0], Role::Validator));
    let is_waiting = async || fs::read_to_string(&log_path).unwrap().contains("waiting until all seven banks agree");
    wait_until("the validator waits for the restart", is_waiting).await;
    assert_eq!(read_status(&consortium).await, ("sealed".into(), 5));

    consortium.run_command(7, "recovery restart --epoch 5").await;
    consortium.cluster.start_all().unwrap();
    consortium.cluster.wait_until_ready(TIMEOUT).await.unwrap();
    assert_eq!(read_status(&consortium).await, ("complete".into(), 5));
}

#[tokio::test(flavor = "multi_thread")]
async fn does_not_rely_on_a_consensus_log_that_is_a_copy() {
    let mut consortium = Consortium::start().await;
    consortium.cluster.kill_processes(|_| true);
    let path = consortium.devnet.banks[0].get_data_directory(Role::Validator, 0);
    let original_path = consortium.get_path("original");
    fs::rename(&path, &original_path).unwrap();
    assert!(std::process::Command::new("cp").arg("-a").args([&original_path, &path]).status().unwrap().success());

    // Two banks finalize nothing, so only its log could let either of them vote.
    for (number, bank, expected_status) in [(1, BankId::ALL[0], "incomplete"), (2, BankId::ALL[1], "complete")] {
        let log_path = consortium.cluster.get_log_path(ProcessId::new(bank, Role::Validator));
        let count_openings = || fs::read_to_string(&log_path).unwrap().matches("opened the store").count();
        let previous_count = count_openings();
        consortium.cluster.start_bank(bank).unwrap();
        wait_until("the validator opens its store", async || count_openings() > previous_count).await;
        // It logs that before it listens.
        let is_answering = async || consortium.try_command(number, "recovery status").await.is_ok();
        wait_until("the validator answers", is_answering).await;
        assert_eq!(consortium.run_command(number, "recovery status").await["status"], expected_status);
    }
    consortium.cluster.start_all().unwrap();
    consortium.cluster.wait_until_ready(TIMEOUT).await.unwrap();
    assert_eq!(consortium.run_command(1, "recovery status").await["status"], "complete");
}
