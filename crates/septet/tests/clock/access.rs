//! Sign-in, sessions and API tokens.

use septet_console::{
    Credentials, ErrorCode,
    model::{OfficerRole::*, Secret, SignInRequest, TokenRequest},
    time::advance_clock,
};

use crate::console::*;

async fn attempt_sign_in(console: &TestConsole, sign_in: SignInRequest) -> Option<ErrorCode> {
    let client = console.create_client(&console.read_credentials(Maker));
    client.create_token(&TokenRequest { sign_in, lifetime_hours: 1 }).await.err().map(|error| error.code)
}

pub async fn check_transport(console: &TestConsole) {
    let trusted = console.read_credentials(Maker);
    let plaintext = Credentials { console_url: console.url.replace("https:", "http:"), ..trusted.clone() };
    for credentials in [plaintext, Credentials { ca_certificate: None, ..trusted.clone() }] {
        assert_eq!(console.create_client(&credentials).get_profile().await.unwrap_err().code, ErrorCode::Unavailable);
    }
    let response = console.send_form("/sign-in", "", create_sign_in(&trusted)).await;
    assert_eq!(response.headers()["strict-transport-security"], "max-age=31536000");
    let cookie = response.headers()["set-cookie"].to_str().unwrap();
    assert!(cookie.starts_with("__Host-") && cookie.ends_with("; Path=/; HttpOnly; SameSite=Strict; Secure"));
}

pub async fn check_one_time_codes(console: &TestConsole) {
    let credentials = console.read_credentials(Auditor);
    let refusal = Some(ErrorCode::Unauthenticated);
    let expired = create_sign_in(&credentials);
    advance_clock(2 * CODE_PERIOD);
    assert_eq!(attempt_sign_in(console, expired).await, refusal);

    let earlier = create_sign_in(&credentials);
    let current = create_sign_in(&credentials);
    assert_eq!(attempt_sign_in(console, current.clone()).await, None);
    assert_eq!(attempt_sign_in(console, current).await, refusal);
    assert_eq!(attempt_sign_in(console, earlier).await, refusal);
    assert_eq!(attempt_sign_in(console, create_sign_in(&credentials)).await, None);
}

pub async fn check_lockout(console: &TestConsole) {
    let credentials = console.read_credentials(Checker);
    let send_wrong_code = async || {
        attempt_sign_in(console, SignInRequest { code: Secret::default(), ..create_sign_in(&credentials) }).await
    };
    // The fifth failure locks the account for 30 s, and the tenth for the longest time of 15 minutes.
    for failure_count in 1..=10 {
        advance_clock(10 * MINUTE);
        let expected = if failure_count < 5 { ErrorCode::Unauthenticated } else { ErrorCode::Throttled };
        assert_eq!(send_wrong_code().await, Some(expected), "failure {failure_count}");
    }
    advance_clock(10 * MINUTE);
    assert_eq!(attempt_sign_in(console, create_sign_in(&credentials)).await, Some(ErrorCode::Throttled));
    advance_clock(4 * MINUTE);
    assert_eq!(attempt_sign_in(console, create_sign_in(&credentials)).await, None);
    assert_eq!(send_wrong_code().await, Some(ErrorCode::Unauthenticated));
}

pub async fn check_session_limits(console: &TestConsole) {
    let credentials = console.read_credentials(Maker);
    let start_session = async || get_cookie(&console.send_form("/sign-in", "", create_sign_in(&credentials)).await);
    let get_status = async |cookie: &str| console.request_page("/payouts", cookie).send().await.unwrap().status();

    let cookie = start_session().await;
    for _ in 0..28 {
        advance_clock(25 * MINUTE);
        assert_eq!(get_status(&cookie).await, 200);
    }
    advance_clock(20 * MINUTE);
    assert_eq!(get_status(&cookie).await, 303, "after 12 hours");

    let cookie = start_session().await;
    advance_clock(25 * MINUTE);
    let refresh = console.request_page("/payouts", &cookie).header("x-background-refresh", "true");
    assert_eq!(refresh.send().await.unwrap().status(), 200);
    advance_clock(5 * MINUTE);
    assert_eq!(get_status(&cookie).await, 303, "after 30 minutes with only a page's own refresh");

    // A form is kept through the sign-in, unless it has a password.
    let response = console.send_form("/payouts", &cookie, [("claim", "typed")]).await;
    assert_eq!(response.status(), 401);
    let page = response.text().await.unwrap();
    assert!(page.contains("name=\"kept_form\" value=\"A") && !page.contains("typed"), "{page}");
    assert_eq!(console.send_form("/password", &cookie, [("password", "typed")]).await.status(), 303);
    let link = console.request_page("/sign-in?kept_form=claim%3Dtyped", "");
    assert!(!link.send().await.unwrap().text().await.unwrap().contains("typed"));
}

pub async fn check_token_lifetime(console: &TestConsole) {
    let credentials = console.read_credentials(Maker);
    let request = TokenRequest { sign_in: create_sign_in(&credentials), lifetime_hours: 2 };
    let api_token = console.create_client(&credentials).create_token(&request).await.unwrap().token;
    let client = console.create_client(&Credentials { api_token, ..credentials });
    advance_clock(115 * MINUTE);
    client.get_profile().await.unwrap();
    advance_clock(5 * MINUTE);
    assert_eq!(client.get_profile().await.unwrap_err().code, ErrorCode::Unauthenticated);
}
