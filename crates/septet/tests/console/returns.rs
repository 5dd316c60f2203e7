//! Withdrawals that are returned to their customers, and never paid out as well.

use futures::future::join_all;
use septet_bench::simulator::TEST_PARAMETERS;
use septet_console::{ConsoleClient, ErrorCode, model::*};
use septet_crypto::Amount;
use septet_devnet::ProcessId;
use septet_ledger::{ReturnClaim, Role, WithdrawalClaim};

use crate::{
    common::{retry_until_ok, wait_until},
    consoles::*,
    deposits::get_deposited_amount,
    payouts::{
        create_claims, run_wallet_command, settle_unsent_payout, start_detected_standby, start_standby, wait_for_states,
    },
    restore::{create_backup, restore_backup},
};

/// The deposit of [`create_claims`].
const DEPOSITED_AMOUNT: u64 = 200_000;
const RETURNED: Option<ErrorCode> = Some(ErrorCode::AlreadyReturned);
const CONFLICT: Option<ErrorCode> = Some(ErrorCode::Conflict);

async fn start_with_claims<const N: usize>(amounts: [&str; N]) -> (Consoles, [(WithdrawalClaim, ReturnClaim); N]) {
    let consoles = Consoles::start_with_options(|options| options.parameters = Some(&TEST_PARAMETERS)).await;
    let claims = create_claims(&consoles, amounts).await.map(|claim| {
        let output = run_wallet_command(&consoles, &["return-claim", &claim.reference.to_string()]);
        (claim, output["return_claim"].as_str().unwrap().parse().unwrap())
    });
    (consoles, claims)
}

async fn request_return(
    maker: &ConsoleClient,
    claim: &ReturnClaim,
    confirm_unpaid: bool,
) -> septet_console::Result<u64> {
    Ok(maker
        .request_return(&ReturnRequest { claim: claim.clone(), confirm_unpaid, unpaid_file: None })
        .await?
        .request_number)
}

fn sync_balance(consoles: &Consoles) -> String {
    run_wallet_command(consoles, &["sync"])["balance"]["available"].as_str().unwrap().to_owned()
}

#[tokio::test(flavor = "multi_thread")]
async fn returns_each_withdrawal_once_to_its_own_account() {
    let (mut consoles, [(unpaid, unpaid_return), (bounced, bounced_return)]) = start_with_claims(["1", "2"]).await;
    let [maker, checker] = [consoles.get_maker(1), consoles.get_checker(1)].map(Clone::clone);
    let account_id = unpaid_return.account_id;
    let stolen = ReturnClaim { account_id: consoles.register_customer(2).await, ..unpaid_return.clone() };
    assert_eq!(get_error_code(request_return(&maker, &stolen, false).await), Some(ErrorCode::InvalidInput));
    for client in [&checker, consoles.get_maker(2)] {
        assert_eq!(get_error_code(request_return(client, &unpaid_return, false).await), Some(ErrorCode::Forbidden));
    }

    let unpaid_number = request_return(&maker, &unpaid_return, false).await.unwrap();
    assert_eq!(request_return(&maker, &unpaid_return, false).await, Ok(unpaid_number));
    assert_eq!(get_error_code(maker.pay_out_withdrawal(&unpaid).await), CONFLICT);
    assert_eq!(get_error_code(maker.approve_transfer(unpaid_number).await), Some(ErrorCode::Forbidden));
    maker.pay_out_withdrawal(&bounced).await.unwrap();
    create_backup(&consoles, "backup");
    assert_eq!(get_error_code(request_return(&maker, &bounced_return, false).await), CONFLICT);
    let bounced_number = request_return(&maker, &bounced_return, true).await.unwrap();
    assert_eq!(get_deposited_amount(&consoles, account_id).await, DEPOSITED_AMOUNT - 300);
    for number in [unpaid_number, bounced_number] {
        futures::future::try_join_all((0..3).map(|_| checker.approve_transfer(number))).await.unwrap();
    }

    for is_restored in [false, true] {
        if is_restored {
            restore_backup(&mut consoles, "backup").await;
        }
        for (claim, return_claim) in [(&unpaid, &unpaid_return), (&bounced, &bounced_return)] {
            assert_eq!(get_error_code(maker.pay_out_withdrawal(claim).await), RETURNED);
            assert_eq!(get_error_code(settle_unsent_payout(&checker, claim, None).await), RETURNED);
            assert_eq!(get_error_code(request_return(&maker, return_claim, true).await), RETURNED);
        }
        assert!(checker.approve_transfer(unpaid_number).await.unwrap().earlier_approval.is_some());
        assert_eq!(maker.list_returns(&PageQuery::default()).await.unwrap().total_count, 2);
        assert!(maker.list_payouts(&PageQuery::default()).await.unwrap().items[0].is_returned);
        assert_eq!(get_deposited_amount(&consoles, account_id).await, DEPOSITED_AMOUNT);
    }
    assert_eq!(sync_balance(&consoles), "2000.00");
}

#[tokio::test(flavor = "multi_thread")]
async fn lets_the_ledger_decide_between_a_return_and_the_payout_of_a_standby() {
    let (consoles, claims) = start_with_claims(["1", "1", "1", "1", "1"]).await;
    let (maker, checker, standby) = (consoles.get_maker(1), consoles.get_checker(1), start_standby(&consoles).await);
    let mut numbers = Vec::new();
    for (_, return_claim) in &claims {
        numbers.push(request_return(maker, return_claim, false).await.unwrap());
    }
    // The ledger notes the payout in either case. The other console's anchors can make it uncertain.
    let code = get_error_code(standby.maker.pay_out_withdrawal(&claims[0].0).await);
    assert!(matches!(code, None | Some(ErrorCode::AlreadyPaidOut)), "{code:?}");
    assert_eq!(get_error_code(checker.approve_transfer(numbers[0]).await), Some(ErrorCode::AlreadyPaidOut));
    checker.approve_transfer(numbers[1]).await.unwrap();
    assert_eq!(get_error_code(standby.maker.pay_out_withdrawal(&claims[1].0).await), RETURNED);

    let mut unreturned_count = 1;
    for ((claim, _), &number) in claims.iter().zip(&numbers).skip(2) {
        let (payout, approval) =
            tokio::join!(standby.maker.pay_out_withdrawal(claim), checker.approve_transfer(number));
        assert!(payout.is_err() || approval.is_err(), "withdrawal {} is paid and returned", claim.reference);
        unreturned_count += u64::from(approval.is_err());
    }
    assert_eq!(
        get_deposited_amount(&consoles, claims[0].1.account_id).await,
        DEPOSITED_AMOUNT - 100 * unreturned_count
    );
}

/// The return's note commits, and the console is lost before it submits the deposit.
#[tokio::test(flavor = "multi_thread")]
async fn pays_no_withdrawal_whose_interrupted_return_a_restore_has_lost() {
    let (mut consoles, [(claim, return_claim)]) = start_with_claims(["1"]).await;
    let [maker, checker] = [consoles.get_maker(1), consoles.get_checker(1)].map(Clone::clone);
    create_backup(&consoles, "backup");
    maker.pay_out_withdrawal(&claim).await.unwrap();
    let number = request_return(&maker, &return_claim, true).await.unwrap();
    let sql = "CREATE TRIGGER failure BEFORE UPDATE ON returns BEGIN SELECT RAISE(ABORT, 'failure'); END";
    septet_console::open_records(&consoles.devnet.banks[0]).unwrap().execute_batch(sql).unwrap();
    assert_eq!(get_error_code(checker.approve_transfer(number).await), Some(ErrorCode::Internal));

    restore_backup(&mut consoles, "backup").await;
    wait_for_states(&consoles, &[PayoutState::Uncertain]).await;
    assert_eq!(get_error_code(maker.pay_out_withdrawal(&claim).await), RETURNED);
    assert_eq!(get_error_code(settle_unsent_payout(&checker, &claim, None).await), RETURNED);
    let number = request_return(&maker, &return_claim, true).await.unwrap();
    assert_eq!(get_error_code(checker.reject_transfer(number).await), RETURNED);
    checker.approve_transfer(number).await.unwrap();
    wait_for_states(&consoles, &[]).await;
    assert_eq!(sync_balance(&consoles), "2000.00");
}

#[tokio::test(flavor = "multi_thread")]
async fn lets_the_ledger_decide_between_a_return_and_the_settlement_of_a_standby() {
    let (consoles, claims) = start_with_claims(["1", "1", "1", "1", "1"]).await;
    let (maker, checker, standby) = (consoles.get_maker(1), consoles.get_checker(1), start_standby(&consoles).await);
    let mut numbers = Vec::new();
    for (claim, return_claim) in &claims {
        // An anchor of the standby can make the payout uncertain. The ledger has its note in both cases.
        let code = get_error_code(maker.pay_out_withdrawal(claim).await);
        assert!(matches!(code, None | Some(ErrorCode::AlreadyPaidOut)), "{code:?}");
        assert_eq!(get_error_code(standby.maker.pay_out_withdrawal(claim).await), Some(ErrorCode::AlreadyPaidOut));
        numbers.push(request_return(maker, return_claim, true).await.unwrap());
    }
    settle_unsent_payout(&standby.checker, &claims[0].0, None).await.unwrap();
    assert_eq!(get_error_code(checker.approve_transfer(numbers[0]).await), Some(ErrorCode::AlreadyPaidOut));
    checker.approve_transfer(numbers[1]).await.unwrap();
    assert_eq!(get_error_code(settle_unsent_payout(&standby.checker, &claims[1].0, None).await), RETURNED);

    let mut paid_count = 1;
    for ((claim, _), &number) in claims.iter().zip(&numbers).skip(2) {
        let (payout, approval) =
            tokio::join!(settle_unsent_payout(&standby.checker, claim, None), checker.approve_transfer(number));
        assert!(payout.is_ok() != approval.is_ok(), "withdrawal {}: {payout:?}, {approval:?}", claim.reference);
        paid_count += u64::from(payout.is_ok());
    }
    assert_eq!(get_deposited_amount(&consoles, claims[0].1.account_id).await, DEPOSITED_AMOUNT - 100 * paid_count);
}

/// The console stores three approvals and stops. Its standby rejects the requests, and then the console starts again.
#[tokio::test(flavor = "multi_thread")]
async fn executes_no_stored_approval_after_the_rejection_of_a_standby() {
    let (mut consoles, [(payout_claim, _), (returned_claim, return_claim)]) = start_with_claims(["20", "1"]).await;
    let [maker, checker] = [consoles.get_maker(1), consoles.get_checker(1)].map(Clone::clone);
    let account_id = return_claim.account_id;
    let deposit = DepositRequest { reference: "D-2".into(), account_id, amount: Amount(MAKER_DAILY_LIMIT + 1) };
    let needs_checker = Some(ErrorCode::CheckerApprovalRequired);
    assert_eq!(get_error_code(maker.make_deposit(&deposit).await), needs_checker);
    assert_eq!(get_error_code(maker.pay_out_withdrawal(&payout_claim).await), needs_checker);
    request_return(&maker, &return_claim, false).await.unwrap();
    let requests = checker.list_transfer_requests(&PageQuery::default()).await.unwrap().items;
    let numbers = Vec::from_iter(requests.iter().map(|request| request.request_number));
    // An approval needs a current ledger, and without its worker the validator cannot get the batch of a further anchor.
    (2..=7).for_each(|bank| consoles.kill_console(bank));
    let standby = start_detected_standby(&consoles).await;

    let records = septet_console::open_records(&consoles.devnet.banks[0]).unwrap();
    let count_pending_operations =
        || -> u64 { records.query_one("SELECT count(pending_action) FROM operations", (), |row| row.get(0)).unwrap() };
    let worker = ProcessId::new(to_bank(1), Role::Worker);
    consoles.cluster.kill_processes(|process| process == worker);
    // A deposit and a return have two operations each: a note and the deposit.
    tokio::select! {
        results = join_all(numbers.iter().map(|&number| checker.approve_transfer(number))) => panic!("{results:?}"),
        () = wait_until("the approvals are stored", async || count_pending_operations() == 5) => {}
    }
    consoles.kill_console(1);
    consoles.cluster.start_process(worker).unwrap();
    for &number in &numbers {
        retry_until_ok(async || standby.checker.reject_transfer(number).await).await;
    }
    drop(standby);
    (2..=7).for_each(|bank| consoles.start_console(bank));
    consoles.restart_console(1).await;
    consoles.provision_officers(1);
    wait_until("no operation is pending", async || count_pending_operations() == 0).await;

    assert_eq!(get_deposited_amount(&consoles, account_id).await, DEPOSITED_AMOUNT - 2100);
    assert_eq!(get_error_code(maker.pay_out_withdrawal(&payout_claim).await), Some(ErrorCode::AlreadyPaidOut));
    for number in [numbers[0], numbers[2]] {
        let error = checker.approve_transfer(number).await.unwrap_err();
        assert!(error.code == ErrorCode::Conflict && error.message.contains("was rejected"), "{error}");
    }
    // The rejection binds only its own request.
    maker.pay_out_withdrawal(&returned_claim).await.unwrap();
    assert_eq!(get_error_code(maker.make_deposit(&deposit).await), needs_checker);
    let [request] = checker.list_transfer_requests(&PageQuery::default()).await.unwrap().items.try_into().unwrap();
    checker.approve_transfer(request.request_number).await.unwrap();
    assert_eq!(get_deposited_amount(&consoles, account_id).await, DEPOSITED_AMOUNT - 2100 + deposit.amount.0);
}

/// The standby's first settlement fails after its note has committed. A return is requested, and then it is repeated.
#[tokio::test(flavor = "multi_thread")]
async fn returns_no_withdrawal_that_a_repeated_settlement_pays() {
    let (consoles, [(claim, return_claim)]) = start_with_claims(["1"]).await;
    let (maker, checker) = (consoles.get_maker(1), consoles.get_checker(1));
    let standby = start_standby(&consoles).await;
    let records = septet_console::open_records(&standby.directory).unwrap();
    // An anchor of the standby can make the payout uncertain. The ledger has its note in both cases.
    let code = get_error_code(maker.pay_out_withdrawal(&claim).await);
    assert!(matches!(code, None | Some(ErrorCode::AlreadyPaidOut)), "{code:?}");
    assert_eq!(get_error_code(standby.maker.pay_out_withdrawal(&claim).await), Some(ErrorCode::AlreadyPaidOut));
    let sql = "CREATE TRIGGER failure BEFORE DELETE ON open_payouts BEGIN SELECT RAISE(ABORT, 'failure'); END";
    records.execute_batch(sql).unwrap();
    assert_eq!(get_error_code(settle_unsent_payout(&standby.checker, &claim, None).await), Some(ErrorCode::Internal));
    records.execute_batch("DROP TRIGGER failure").unwrap();

    let number = request_return(maker, &return_claim, true).await.unwrap();
    settle_unsent_payout(&standby.checker, &claim, None).await.unwrap();
    assert_eq!(get_error_code(checker.approve_transfer(number).await), Some(ErrorCode::AlreadyPaidOut));
    assert_eq!(get_deposited_amount(&consoles, return_claim.account_id).await, DEPOSITED_AMOUNT - 100);
}
