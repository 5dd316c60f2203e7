//! Invitations, enrollment and its confirmation.

use septet_console::{
    ErrorCode, generate_totp_code,
    model::{AuditEntry, NewOfficer, OfficerRole::*, SignInRequest, TokenRequest},
    time::advance_clock,
};

use crate::console::*;

const PASSWORD: &str = "a password of 27 characters";

/// Returns the path of the invitation's page.
async fn invite_auditor(console: &TestConsole, username: &str) -> String {
    let administrator = console.create_client(&console.read_credentials(Administrator));
    let invitation = administrator.invite_officer(&NewOfficer { username: username.into(), role: Auditor }).await;
    format!("/enroll/{}", invitation.unwrap().token.expose())
}

/// Returns the cookie that the page sets, and the text of its element `element_id`.
async fn read_element(console: &TestConsole, path: &str, cookie: &str, element_id: &str) -> (String, String) {
    let response = console.request_page(path, cookie).send().await.unwrap();
    let cookie = get_cookie(&response);
    let page = response.text().await.unwrap();
    let (_, rest) = page.split_once(&format!("id=\"{element_id}\">")).unwrap();
    (cookie, rest.split('<').next().unwrap().to_owned())
}

pub async fn check_invitation_expiry(console: &TestConsole) {
    let path = invite_auditor(console, "late").await;
    for (duration, expected_status) in [(3 * DAY - 5 * MINUTE, 200), (5 * MINUTE, 401)] {
        advance_clock(duration);
        assert_eq!(console.request_page(&path, "").send().await.unwrap().status(), expected_status);
    }
}

pub async fn check_enrollment(console: &TestConsole) {
    let [administrator, auditor] =
        [Administrator, Auditor].map(|role| console.create_client(&console.read_credentials(role)));
    assert_eq!(administrator.reset_officer("auditor-1").await.unwrap_err().code, ErrorCode::Conflict);

    let path = invite_auditor(console, "auditor-2").await;
    let (cookie, totp_secret) = read_element(console, &path, "", "totp-secret").await;
    assert_eq!(read_element(console, &path, &cookie, "totp-secret").await.1, totp_secret);
    let (other_cookie, other_secret) = read_element(console, &path, "", "totp-secret").await;
    assert_ne!(other_secret, totp_secret);

    let generate_code = || generate_totp_code(&totp_secret.clone().into()).unwrap();
    let expired_code = generate_code();
    advance_clock(2 * CODE_PERIOD);
    for (code, expected_status) in [(expired_code, 400), (generate_code(), 303)] {
        let fields = [("new_password", PASSWORD), ("repeated_password", PASSWORD), ("code", code.expose())];
        assert_eq!(console.send_form(&path, &cookie, fields).await.status(), expected_status);
    }
    let (_, enrollment_code) = read_element(console, &path, &cookie, "enrollment-code").await;
    assert_eq!(console.request_page(&path, &other_cookie).send().await.unwrap().status(), 401);

    let sign_in = async |password: &str| {
        let password = password.to_owned().into();
        let sign_in = SignInRequest { username: "auditor-2".into(), password, code: generate_code() };
        auditor.create_token(&TokenRequest { sign_in, lifetime_hours: 1 }).await
    };
    assert!(sign_in(PASSWORD).await.unwrap_err().message.ends_with(&enrollment_code));
    assert_eq!(sign_in("a wrong password").await.unwrap_err().code, ErrorCode::Unauthenticated);
    auditor.confirm_officer("auditor-2", enrollment_code).await.unwrap();
    advance_clock(CODE_PERIOD);
    sign_in(PASSWORD).await.unwrap();

    administrator.reset_officer("auditor-2").await.unwrap();
    administrator.disable_officer("auditor-2").await.unwrap();
    assert_eq!(sign_in(PASSWORD).await.unwrap_err().code, ErrorCode::Unauthenticated);
    let mut log = Vec::new();
    auditor.download_audit_log(&mut log).await.unwrap();
    let entries = serde_json::Deserializer::from_slice(&log).into_iter::<AuditEntry>().map(Result::unwrap);
    let failure = entries.filter(|entry| entry.action == "fail_sign_in").last().unwrap();
    assert_eq!([failure.officer, failure.detail], ["auditor-2", "disabled account"]);
}
