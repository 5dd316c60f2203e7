//! Rules, keys and operators change under load.

use crate::{
    byzantine::{VIOLATIONS_METRIC, sum_metric, wait_for_metric},
    harness::{BANKS, TestRun, create_workload, start_run},
    mock_worker::MockWorker,
};
use anyhow::Result;
use commonware_runtime::Supervisor as _;
use septet_bench::banks::successors::open_current_operator;
use septet_config::BankDirectory;
use septet_crypto::Amount;
use septet_devnet::commit_resolution;
use septet_ledger::{
    CertifiedCheckpoint, Checkpoint, CommitteeEpoch, Height, Rejection, ResolutionAction, Role, batch::BatchCertificate,
};
use septet_link::{run_without_signals, serve};
use septet_messages::validator::{Request, Response, ValidatorClient, ValidatorProtocol};
use septet_process::BankConnection;
use std::{future::ready, sync::Arc, time::Duration};
use tokio::task::spawn_blocking;

/// `replaced` is the directory of the former operator of bank 3.
fn assert_replaced_keys_refused(current: &[BankDirectory], replaced: &BankDirectory) -> Result<()> {
    let approvers = [&current[0], &current[1], replaced, &current[3], &current[4]];
    let result = BankConnection::run(&current[0], Role::Console, async |connection| {
        commit_resolution(&connection, approvers, |_| ResolutionAction::Reshare).await
    });
    let error = format!("{:#}", result.unwrap_err());
    assert!(error.contains(&Rejection::InsufficientApprovals.to_string()), "{error}");

    // Bank 1 has kept its keys, so only the caller's key decides whether the link opens.
    let address = current[0].config.get_addresses(BANKS[0]).validator;
    let server_key = current[0].get_committee().get_bank(BANKS[0]).consensus_key;
    run_without_signals(tempfile::tempdir()?.path(), 1, async |context| {
        let is_answered = async |directory: &BankDirectory, role, timeout_s| {
            let key = directory.secrets.read_signing_key(role).unwrap();
            let client = ValidatorClient::new(context.child("client"), key, address, server_key);
            client.get_status(Duration::from_secs(timeout_s)).await.is_ok()
        };
        assert!(is_answered(&current[2], Role::Custodian, 60).await, "the new key is refused");
        let answers = futures::future::join_all(Role::ALL.map(|role| is_answered(replaced, role, 1))).await;
        assert_eq!(answers, [false; 4]);
        Ok(())
    })
}

/// Bank 1 sends a certificate that was valid before the last change, bank 2 one that a change of bank 7's key would
/// make valid, and bank 4 one that is never valid.
async fn assert_only_invalid_certificate_reported(run: &TestRun) {
    let mut workers = Vec::new();
    let submissions = [(BANKS[0], &[0, 2, 3, 4, 5][..]), (BANKS[1], &[0, 3, 4, 5, 6]), (BANKS[3], &[0, 2, 3, 4])];
    for (origin, signer_indexes) in submissions {
        let worker = MockWorker::start(run, origin).await;
        let payment = run.generator.complete_draft(&run.generator.draft_payment(1, 2, Amount(1)));
        let (header, ledger_id) = (worker.seal_payment(&payment).header, worker.config.get_genesis().get_ledger_id());
        let sign_header = |&index: &usize| {
            let role = if index == 6 { Role::Console } else { Role::Worker };
            let key = run.devnet.banks[index].secrets.read_signing_key(role).unwrap();
            (BANKS[index], header.sign_acknowledgement(&ledger_id, &key))
        };
        let acknowledgements = signer_indexes.iter().map(sign_header).collect();
        worker.submit_certificate(&BatchCertificate { header, acknowledgements }).await;
        // The submission is one-way, so its connection must stay open.
        workers.push(worker);
    }
    wait_for_metric(run, &BANKS, Role::Validator, VIOLATIONS_METRIC, r#"bank="4""#).await;
    assert_eq!(sum_metric(run, &BANKS, Role::Validator, VIOLATIONS_METRIC, r#"bank="1""#).await.unwrap(), 0);
    assert_eq!(sum_metric(run, &BANKS, Role::Validator, VIOLATIONS_METRIC, r#"bank="2""#).await.unwrap(), 0);
}

/// Answers each peer of the killed bank 7 three times with a false checkpoint of epoch 0 that has five signatures.
fn serve_abandoned_checkpoint(current: &[BankDirectory]) -> Result<()> {
    let last = *current[0].committees.get_last_checkpoint(CommitteeEpoch(0)).unwrap();
    let (height, time_ms, entry_count) = (Height(last.height.0 - 1), last.time_ms - 1, last.entry_count - 1);
    let checkpoint = Checkpoint { height, time_ms, entry_count, ..last };
    let keys = Vec::from_iter(current.iter().map(|bank| bank.read_signing_key(Role::Validator).unwrap()));
    let signatures = [0, 3, 4, 5, 6].map(|index| (BANKS[index], keys[index].sign(&checkpoint.compute_hash())));
    let certified = Arc::new(CertifiedCheckpoint { checkpoint, signatures: signatures.into_iter().collect() });
    certified.verify(&current[0].committees)?;
    let callers = Vec::from_iter(keys[..6].iter().map(|key| key.get_public_key()));
    let (sender, mut polls) = tokio::sync::mpsc::unbounded_channel();
    let answer_request = move |caller, request| {
        let is_poll = matches!(request, Request::GetCertifiedCheckpoint) && sender.send(caller).is_ok();
        ready(if is_poll { Response::CertifiedCheckpoint(Some(certified.clone())) } else { Response::Unavailable })
    };
    run_without_signals(tempfile::tempdir()?.path(), 1, async |context| {
        let address = current[6].config.validator.listen;
        serve::<ValidatorProtocol, _>(context, address, keys[6].clone(), callers.clone(), answer_request).await?;
        // A validator that has halted stops polling.
        let mut awaited = callers.repeat(3);
        while !awaited.is_empty() {
            let caller = tokio::time::timeout(Duration::from_secs(120), polls.recv()).await?;
            awaited.iter().position(|key| Some(*key) == caller).map(|index| awaited.swap_remove(index));
        }
        Ok(())
    })
}

#[tokio::test(flavor = "multi_thread")]
async fn follows_new_rules_keys_and_operators() {
    let events = [
        "at_s = 1, action = 'kill', banks = [6, 7]",
        "at_s = 2, action = 'activate_rules', rule_version = 4, approving_banks = [1, 2, 3, 4, 5]",
        "at_s = 2, action = 'activate_rules', rule_version = 5, approving_banks = [1, 2, 3, 4, 5]",
        "at_s = 3, action = 'replace_keys', bank = 2, approving_banks = [1, 2, 3, 4, 5]",
        "at_s = 6, action = 'replace_bank', bank = 3, approving_banks = [1, 4, 5, 6, 7]",
        "at_s = 10, action = 'restart', banks = [6, 7]",
        "at_s = 12, action = 'reveal', payment_count = 10, approving_banks = [1, 2, 4, 5, 6]",
    ];
    let mut workload = create_workload(13, 20, &events);
    workload.preloaded_payment_count = 200;
    let run = start_run(workload).await;
    Box::pin(run.execute()).await.unwrap();
    assert_eq!(run.generator.client.get_committees().get_newest().get_epoch(), CommitteeEpoch(2));
    tokio::time::timeout_at(crate::harness::create_deadline(), run.generator.view.wait_for_other_circuit(1))
        .await
        .unwrap();
    run.generator.settle_draft(run.generator.draft_payment(1, 2, septet_crypto::Amount(3)), BANKS[0]).await;

    let current = BANKS.map(|bank| open_current_operator(&run.devnet.path, bank).unwrap());
    let replaced = run.devnet.banks[2].clone();
    let directories = current.clone();
    spawn_blocking(move || assert_replaced_keys_refused(&directories, &replaced)).await.unwrap().unwrap();
    assert_only_invalid_certificate_reported(&run).await;
    run.apply_action("action = 'kill', banks = [7]");
    spawn_blocking(move || serve_abandoned_checkpoint(&current)).await.unwrap().unwrap();
    run.check_history().await;
}
