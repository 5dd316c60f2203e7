//! Withdrawals that are returned to their customers, and never paid out as well.

use septet_bench::simulator::PROVING_KEY;
use septet_console::{ConsoleClient, ErrorCode, model::*};
use septet_ledger::{ReturnClaim, WithdrawalClaim};

use crate::{
    consoles::*,
    deposits::get_deposited_amount,
    payouts::{create_claims, run_wallet_command, settle_unsent_payout, start_standby, wait_for_states},
    restore::{create_backup, restore_backup},
};

/// The deposit of [`create_claims`].
const DEPOSITED_AMOUNT: u64 = 200_000;
const RETURNED: Option<ErrorCode> = Some(ErrorCode::AlreadyReturned);
const CONFLICT: Option<ErrorCode> = Some(ErrorCode::Conflict);

async fn start_with_claims<const N: usize>(amounts: [&str; N]) -> (Consoles, [(WithdrawalClaim, ReturnClaim); N]) {
    let consoles = Consoles::start_with_options(|options| options.proving_key = Some(&PROVING_KEY)).await;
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
    Ok(maker.request_return(&ReturnRequest { claim: claim.clone(), confirm_unpaid }).await?.request_number)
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
