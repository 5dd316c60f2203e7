//! Roles, sign-in throttling and the revocation of tokens. `tests/clock` has TLS and the time limits.

use std::io::sink;

use futures::{StreamExt as _, future::join_all, stream};
use septet_console::{
    ConsoleClient, Credentials, ErrorCode, generate_totp_code,
    model::{
        OfficerRole::{Administrator, Auditor, Checker, Maker},
        *,
    },
    time::get_time_ms,
};
use septet_crypto::{AccountId, Amount, Digest, OrderId};
use septet_ledger::WithdrawalClaim;

use crate::consoles::*;

/// Makes every restricted request, and returns the roles that may make each with its outcome.
async fn make_all_requests(client: &ConsoleClient) -> Vec<(&'static [OfficerRole], Option<ErrorCode>)> {
    let (order_id, query) = (OrderId(Digest([0; 32])), &PageQuery::default());
    let deposit = DepositRequest { reference: "1".into(), account_id: AccountId(1.into()), amount: Amount(1) };
    let claim =
        WithdrawalClaim { reference: "P1-00000000".parse().unwrap(), beneficiary: "A".into(), blinding: [0; 32] };
    let download = async |file| get_error_code(client.download_order_file(order_id, file, &mut sink()).await);
    vec![
        (&[Maker], get_error_code(client.register_customer(&create_registration(1)).await)),
        (&[Maker], get_error_code(client.make_deposit(&deposit).await)),
        (&[Maker], get_error_code(client.pay_out_withdrawal(&claim).await)),
        (&[Maker], get_error_code(client.preview_order(&create_freeze(1)).await)),
        (&[Maker], get_error_code(client.propose_order(&create_freeze(1)).await)),
        (&[Checker], get_error_code(client.approve_transfer(u64::MAX).await)),
        (&[Maker, Checker], get_error_code(client.reject_transfer(1).await)),
        (&[Maker, Checker], get_error_code(client.list_transfer_requests(query).await)),
        (&[Maker, Checker], get_error_code(client.find_customers(query).await)),
        (&[Maker, Checker], get_error_code(client.list_open_payouts(query).await)),
        (&[Maker, Checker], get_error_code(client.complete_payout(claim.reference, None).await)),
        (&[Checker], get_error_code(client.complete_payout(claim.reference, Some(PayoutFinding::Sent)).await)),
        (&[Auditor], get_error_code(client.verify_audit_log().await)),
        (&[Maker, Checker], get_error_code(client.list_payouts(query).await)),
        (&[Maker, Checker], get_error_code(client.approve_order(order_id).await)),
        (&[Maker, Checker], get_error_code(client.reject_order(order_id, "reason").await)),
        (&[Maker, Checker], get_error_code(client.withdraw_order(order_id, "reason").await)),
        (&[Maker, Checker], get_error_code(client.get_result_rows(order_id, query).await)),
        (&[Maker, Checker], get_error_code(client.get_result_totals(order_id, query).await)),
        (&[Maker, Checker], download(OrderFile::Csv).await),
        (&[Maker, Checker], download(OrderFile::Xlsx).await),
        (&[Maker, Checker], download(OrderFile::Evidence).await),
        (&[Maker, Checker, Auditor], download(OrderFile::Document).await),
        (&[Maker, Checker, Auditor], get_error_code(client.get_order(order_id).await)),
        (&[Maker, Checker, Auditor], get_error_code(client.list_orders(&OrderFilter::default(), query).await)),
        (&[Auditor], get_error_code(client.download_audit_log(&mut sink()).await)),
        (&[Auditor, Administrator], get_error_code(client.list_officers().await)),
        (&[Auditor, Administrator], get_error_code(client.confirm_officer("maker-1", String::new()).await)),
        (
            &[Administrator],
            get_error_code(client.invite_officer(&NewOfficer { username: "maker-2".into(), role: Maker }).await),
        ),
        (&[Administrator], get_error_code(client.reset_officer("maker-2").await)),
        (&[Administrator], get_error_code(client.disable_officer("maker-2").await)),
        (OfficerRole::ALL, get_error_code(client.get_health().await)),
    ]
}

/// Makes each request that a scope permits, and returns that scope with its outcome.
async fn make_scoped_requests(client: &ConsoleClient) -> Vec<(Scope, Option<ErrorCode>)> {
    let (query, day) = (&PageQuery::default(), Day::from_time_ms(0));
    let deposit = DepositRequest { reference: "1".into(), account_id: AccountId(1.into()), amount: Amount(1) };
    let claim =
        WithdrawalClaim { reference: "P1-00000000".parse().unwrap(), beneficiary: "A".into(), blinding: [0; 32] };
    let payouts = PayoutFileQuery { start_ms: 0, end_ms: 1, debtor_account: "TESTUS33/1".into(), replace: None };
    let statement = client.download_daily_statement(day, StatementFormat::Csv, &mut sink()).await;
    vec![
        (Scope::ReadBooks, get_error_code(client.get_positions(MomentQuery::default()).await)),
        (Scope::ReadBooks, get_error_code(statement)),
        (Scope::ReadEvents, get_error_code(client.list_events(EventQuery::default()).await)),
        (Scope::ReadOrders, get_error_code(client.list_orders(&OrderFilter::default(), query).await)),
        (Scope::RegisterCustomers, get_error_code(client.register_customer(&create_registration(1)).await)),
        (Scope::MakeDeposits, get_error_code(client.make_deposit(&deposit).await)),
        (
            Scope::MakeDeposits,
            get_error_code(client.make_deposit_batch(&DepositBatch { deposits: vec![deposit] }).await),
        ),
        (Scope::MakePayouts, get_error_code(client.list_unpaid_withdrawals(query).await)),
        (Scope::MakePayouts, get_error_code(client.get_withdrawal(claim.reference).await)),
        (Scope::MakePayouts, get_error_code(client.pay_out_withdrawal(&claim).await)),
        (Scope::ExportPayouts, get_error_code(client.download_payouts(&payouts, &mut sink()).await)),
    ]
}

async fn check_service_accounts(consoles: &Consoles) {
    let [administrator, auditor] = [Administrator, Auditor].map(|role| consoles.get_client(1, role));
    for &scope in Scope::ALL {
        let (client, fingerprint) = consoles.add_service_account(&scope.to_string(), &[scope]).await;
        auditor.confirm_officer(&scope.to_string(), fingerprint).await.unwrap();
        for (needed_scope, code) in make_scoped_requests(&client).await {
            assert_eq!(
                code == Some(ErrorCode::Forbidden),
                needed_scope != scope,
                "{scope} for {needed_scope}: {code:?}"
            );
        }
    }

    let (client, fingerprint) = consoles.add_service_account("core", Scope::ALL).await;
    let confirm =
        async |officer: &ConsoleClient, code: &str| get_error_code(officer.confirm_officer("core", code.into()).await);
    assert_eq!(confirm(administrator, &fingerprint).await, Some(ErrorCode::Conflict));
    assert_eq!(confirm(auditor, &fingerprint[..8]).await, Some(ErrorCode::InvalidInput));
    assert_eq!(get_error_code(client.get_profile().await), Some(ErrorCode::Unauthenticated));
    assert_eq!(confirm(auditor, &fingerprint).await, None);
    // All scopes together permit three requests of a maker, one completion, three reads of orders, and the health.
    let outcomes = make_all_requests(&client).await;
    let permitted_roles =
        outcomes.iter().filter(|(_, code)| *code != Some(ErrorCode::Forbidden)).map(|(roles, _)| roles.len());
    assert_eq!(Vec::from_iter(permitted_roles), [1, 1, 1, 2, 3, 3, 3, 4]);

    // It never gets a password, an invitation or a revocation that a restore would undo.
    let sign_in = SignInRequest {
        username: "core".into(),
        password: fingerprint.clone().into(),
        code: "123456".to_owned().into(),
    };
    assert_eq!(attempt_sign_in(consoles, 1, sign_in).await, Some(ErrorCode::Unauthenticated));
    let invitation =
        administrator.invite_officer(&NewOfficer { username: "program".into(), role: OfficerRole::Service }).await;
    let refusals =
        [invitation.map(drop), administrator.reset_officer("core").await.map(drop), client.revoke_token().await];
    assert_eq!(refusals.map(get_error_code), [Some(ErrorCode::Conflict); 3]);
    client.get_profile().await.unwrap();

    let Credentials { console_url, api_token, .. } = read_credentials(consoles, 1, Administrator);
    let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    for (scopes, expected) in
        [(vec!["read_books", "approve"], "unknown variant `approve`"), (vec![], "scopes is empty")]
    {
        let body = serde_json::json!({ "username": "program", "scopes": scopes, "fingerprint": Digest([7; 32]) });
        let request = http.post(format!("{console_url}/api/v1/service-accounts")).bearer_auth(api_token.expose());
        let error: septet_console::ConsoleError = request.json(&body).send().await.unwrap().json().await.unwrap();
        assert!(error.code == ErrorCode::InvalidInput && error.message.contains(expected), "{error:?}");
    }
    assert!(auditor.list_officers().await.unwrap().iter().all(|officer| officer.username != "program"));
    let entries = consoles.list_audit_entries(1).await;
    let actions = entries.iter().filter(|entry| entry.subject == "core").map(|entry| entry.action.as_str());
    assert_eq!(Vec::from_iter(actions), ["add_service_account", "confirm_officer"]);
}

pub fn read_credentials(consoles: &Consoles, bank: u8, role: OfficerRole) -> Credentials {
    Credentials::read(&Credentials::get_test_officer_path(&consoles.devnet.get_bank(to_bank(bank)).path, role)).unwrap()
}

pub fn create_sign_in(credentials: Credentials) -> SignInRequest {
    let code = generate_totp_code(&credentials.totp_secret.unwrap()).unwrap();
    SignInRequest { username: credentials.username, password: credentials.password.unwrap(), code }
}

async fn attempt_sign_in(consoles: &Consoles, bank: u8, sign_in: SignInRequest) -> Option<ErrorCode> {
    get_error_code(consoles.get_maker(bank).create_token(&TokenRequest { sign_in, lifetime_hours: 1 }).await)
}

fn execute_statement(consoles: &Consoles, bank: u8, statement: &str) {
    let database = septet_console::open_records(consoles.devnet.get_bank(to_bank(bank))).unwrap();
    database.execute(statement, ()).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn refuses_each_role_the_requests_of_other_roles() {
    let consoles = Consoles::start().await;
    for &role in OfficerRole::ALL {
        for (index, (roles, code)) in make_all_requests(consoles.get_client(1, role)).await.into_iter().enumerate() {
            let expected_codes =
                if roles.contains(&role) { [None, Some(ErrorCode::NotFound)] } else { [Some(ErrorCode::Forbidden); 2] };
            assert!(expected_codes.contains(&code), "request {index} of the {role} returned {code:?}");
        }
    }
    let console_url = consoles.devnet.get_console_url(to_bank(1));
    let other_banks_maker =
        ConsoleClient::new(&Credentials { console_url, ..read_credentials(&consoles, 2, Maker) }).unwrap();
    for (_, code) in make_all_requests(&other_banks_maker).await {
        assert_eq!(code, Some(ErrorCode::Unauthenticated));
    }
    check_service_accounts(&consoles).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn throttles_sign_in_and_revokes_tokens() {
    let consoles = Consoles::start().await;
    let attempt = |sign_in| attempt_sign_in(&consoles, 1, sign_in);
    let valid = create_sign_in(read_credentials(&consoles, 1, Checker));
    assert_eq!(
        attempt(SignInRequest { code: Secret::default(), ..valid.clone() }).await,
        Some(ErrorCode::Unauthenticated)
    );
    assert_eq!(attempt(valid.clone()).await, None);
    assert_eq!(attempt(valid).await, Some(ErrorCode::Unauthenticated));

    // Only failures with one correct factor lock an account, and the responses do not tell them apart.
    let cases = [
        (1, "unknown", false, false),
        (4, "maker-1", false, false),
        (5, "maker-1", true, false),
        (6, "maker-1", false, true),
    ];
    let check_case = async |(bank, username, has_password, has_code): (u8, &str, bool, bool)| {
        let valid = create_sign_in(read_credentials(&consoles, bank, Maker));
        let request = SignInRequest {
            username: username.into(),
            password: if has_password { valid.password.clone() } else { Secret::generate(8) },
            code: if has_code { valid.code.clone() } else { Secret::default() },
        };
        let codes = join_all((0..8).map(|_| attempt_sign_in(&consoles, bank, request.clone()))).await;
        let counts = [ErrorCode::Unauthenticated, ErrorCode::Throttled]
            .map(|expected| codes.iter().filter(|&&code| code == Some(expected)).count());
        assert_eq!(counts, [4, 4], "bank {bank}");
        let expected = (has_password || has_code).then_some(ErrorCode::Throttled);
        assert_eq!(attempt_sign_in(&consoles, bank, valid).await, expected, "bank {bank}");
    };
    join_all(cases.map(check_case)).await;
    execute_statement(&consoles, 5, "UPDATE officers SET locked_until_ms = locked_until_ms - 30000");
    assert_eq!(attempt_sign_in(&consoles, 5, create_sign_in(read_credentials(&consoles, 5, Maker))).await, None);

    check_password_change(&consoles, 7).await;
    consoles.get_maker(3).revoke_token().await.unwrap();
    assert_eq!(get_error_code(consoles.get_maker(3).get_profile().await), Some(ErrorCode::Unauthenticated));
}

#[tokio::test(flavor = "multi_thread")]
async fn admits_officers_during_flood_of_failed_sign_ins() {
    let consoles = Consoles::start().await;
    let read_credentials = |role| read_credentials(&consoles, 1, role);
    let client = consoles.get_maker(1);
    let create_token = async |sign_in| client.create_token(&TokenRequest { sign_in, lifetime_hours: 1 }).await;

    let queue_full = tokio::sync::Notify::new();
    let send_failures = stream::iter(["unknown", "maker-1"]).cycle().for_each_concurrent(256, async |username| {
        let request =
            SignInRequest { username: username.into(), password: Secret::generate(8), code: Secret::default() };
        if create_token(request).await.unwrap_err().message.contains("enter both") && username == "maker-1" {
            queue_full.notify_one();
        }
    });
    let sign_in_officers = async {
        tokio::time::timeout(TIMEOUT, queue_full.notified()).await.expect("the flood did not fill the queue");
        for role in [Checker, Auditor, Administrator] {
            create_token(create_sign_in(read_credentials(role))).await.unwrap();
        }
        let maker = read_credentials(Maker);
        let secret = totp_rs::Secret::try_from_base32(maker.totp_secret.as_ref().unwrap().expose()).unwrap();
        let (totp, now_seconds) = (totp_rs::Builder::new().with_secret(secret).build().unwrap(), get_time_ms() / 1000);
        let code = format!("{} {}", totp.generate(now_seconds - 30), totp.generate(now_seconds)).into();
        create_token(SignInRequest { code, ..create_sign_in(maker) }).await.unwrap();
    };
    tokio::select! {
        () = send_failures => unreachable!("the stream of usernames is infinite"),
        () = sign_in_officers => {}
    }
}

async fn check_password_change(consoles: &Consoles, bank: u8) {
    let (maker, credentials) = (consoles.get_maker(bank), read_credentials(consoles, bank, Maker));
    let create_unused_sign_in = || {
        execute_statement(consoles, bank, "UPDATE officers SET last_totp_step = 0");
        create_sign_in(credentials.clone())
    };
    let issued =
        maker.create_token(&TokenRequest { sign_in: create_unused_sign_in(), lifetime_hours: 1 }).await.unwrap();
    let other_client = ConsoleClient::new(&Credentials { api_token: issued.token, ..credentials.clone() }).unwrap();
    let SignInRequest { password, code, .. } = create_unused_sign_in();
    let change = PasswordChange { password, code, new_password: Secret::generate(8) };
    for (change, expected) in [
        (PasswordChange { new_password: Secret::generate(7), ..change.clone() }, Some(ErrorCode::InvalidInput)),
        (PasswordChange { password: Secret::default(), ..change.clone() }, Some(ErrorCode::Unauthenticated)),
        (PasswordChange { code: Secret::default(), ..change.clone() }, Some(ErrorCode::Unauthenticated)),
        (change.clone(), None),
    ] {
        assert_eq!(get_error_code(maker.change_password(&change).await), expected);
        assert_eq!(other_client.get_profile().await.is_ok(), expected.is_some());
    }
    maker.get_profile().await.unwrap();
    let sign_in = create_unused_sign_in();
    assert_eq!(attempt_sign_in(consoles, bank, sign_in.clone()).await, Some(ErrorCode::Unauthenticated));
    assert_eq!(attempt_sign_in(consoles, bank, SignInRequest { password: change.new_password, ..sign_in }).await, None);
}
