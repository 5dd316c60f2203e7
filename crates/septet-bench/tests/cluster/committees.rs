//! Rules, keys and operators change under load.

use crate::harness::{BANKS, create_workload, start_run};
use septet_bench::banks::successors::open_current_operator;
use septet_config::BankDirectory;
use septet_ledger::{CommitteeChain, CommitteeEpoch, ResolutionAction, Role};
use septet_process::BankConnection;
use std::time::Duration;

#[tokio::test(flavor = "multi_thread")]
async fn follows_new_rules_keys_and_operators() {
    let events = [
        "at_s = 1, action = 'kill', banks = [6, 7]",
        "at_s = 2, action = 'activate_rules', rule_version = 2, approving_banks = [1, 2, 3, 4, 5]",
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

    let current = BANKS.map(|bank| open_current_operator(&run.devnet.path, bank).unwrap());
    let replaced = run.devnet.banks[2].clone();
    let use_replaced_keys = move || {
        let approvers = [&current[0], &current[1], &replaced, &current[3], &current[4]];
        let result = BankConnection::run(&current[0], Role::Console, async |connection| {
            septet_devnet::commit_resolution(&connection, approvers, |_| ResolutionAction::Reshare).await
        });
        let error = format!("{:#}", result.unwrap_err());
        assert!(error.contains(&septet_ledger::Rejection::InsufficientApprovals.to_string()), "{error}");

        // Bank 1 has kept its keys, so only the caller's key decides whether the link opens.
        let founder = BankDirectory { committees: CommitteeChain::new(replaced.genesis.clone()), ..replaced };
        let address = current[0].config.get_addresses(BANKS[0]).validator;
        let server_key = founder.get_committee().get_bank(BANKS[0]).consensus_key;
        septet_link::run_without_signals(tempfile::tempdir()?.path(), 1, async |context| {
            use commonware_runtime::Supervisor as _;
            let is_answered = async |directory: &BankDirectory, role, timeout_s| {
                let key = directory.read_signing_key(role).unwrap();
                let client =
                    septet_messages::validator::ValidatorClient::new(context.child("client"), key, address, server_key);
                client.get_status(Duration::from_secs(timeout_s)).await.is_ok()
            };
            let role = Role::Custodian;
            assert!(is_answered(&current[2], role, 60).await, "the new {role} key is refused");
            assert!(!is_answered(&founder, role, 1).await, "the replaced {role} key is accepted");
            Ok(())
        })
    };
    tokio::task::spawn_blocking(use_replaced_keys).await.unwrap().unwrap();
    run.check_history().await;
}
