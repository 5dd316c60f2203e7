//! The console's rules that depend on its clock, over TLS.
//!
//! The console of bank 1 runs in this process, whose clock the test advances. The checks therefore run in sequence.

mod access;
#[path = "../common/mod.rs"]
mod common;
mod console;
mod enrollment;
mod orders;

use std::time::Duration;

use septet_console::{
    ErrorCode,
    model::{DepositRequest, OfficerRole, RegistrationRequest},
    time::{advance_clock, get_time_ms},
};
use septet_crypto::{AccountKey, Amount};

use crate::console::{DAY, MAKER_DAILY_LIMIT, TestConsole};

async fn check_daily_limit(console: &TestConsole) {
    let advance_to_next_day = || advance_clock(DAY - Duration::from_millis(get_time_ms() % DAY.as_millis() as u64));
    let maker = console.create_client(&console.read_credentials(OfficerRole::Maker));
    let registration = RegistrationRequest { account_key: AccountKey(1.into()), identity: common::create_identity(1) };
    let account_id = common::retry_until_ok(async || maker.register_customer(&registration).await).await.account_id;
    let make_deposit = async |reference: &str, amount| {
        let request = DepositRequest { reference: reference.into(), account_id, amount };
        maker.make_deposit(&request).await.err().map(|error| error.code)
    };
    advance_to_next_day();
    assert_eq!(make_deposit("D-1", Amount(MAKER_DAILY_LIMIT)).await, None);
    advance_clock(DAY * 23 / 24);
    assert_eq!(make_deposit("D-2", Amount(1)).await, Some(ErrorCode::CheckerApprovalRequired));
    advance_to_next_day();
    assert_eq!(make_deposit("D-3", Amount(MAKER_DAILY_LIMIT)).await, None);
}

#[tokio::test(flavor = "multi_thread")]
async fn applies_time_limits_over_tls() {
    let console = TestConsole::start().await;
    access::check_transport(&console).await;
    access::check_one_time_codes(&console).await;
    access::check_lockout(&console).await;
    access::check_session_limits(&console).await;
    access::check_token_lifetime(&console).await;
    enrollment::check_invitation_expiry(&console).await;
    enrollment::check_enrollment(&console).await;
    check_daily_limit(&console).await;
    orders::check_time_limits_at_intake(&console).await;
    orders::check_expiry(&console).await;
}
