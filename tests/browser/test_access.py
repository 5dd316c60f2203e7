"""Sign-in, roles, CSRF protection and the audit log."""

import json
import time

import pyotp
import pytest
from playwright.sync_api import Page, expect

from network import Network
from pages import Consoles, check_page, click_button, click_link, download_file, expect_text, fill_form, sign_in

ROLES = ["maker", "checker", "auditor", "administrator"]
UNKNOWN_ID = "00" * 32
ORDER = f"/orders/{UNKNOWN_ID}"
# The requests that only the named roles may make.
PERMITTED_REQUESTS = {
    "maker checker auditor": [
        "GET /orders",
        "GET /freezes",
        "GET /books",
        f"GET {ORDER}",
        f"GET {ORDER}/targets",
        f"GET {ORDER}/report",
        f"GET {ORDER}/files/document",
    ],
    "maker checker": [
        *(f"GET {ORDER}/{path}" for path in ["result", "totals", "flows", "files/csv", "files/xlsx", "files/evidence"]),
        *(f"GET {path}" for path in ["/customers", f"/customers/{UNKNOWN_ID}", "/payouts", "/transfer-requests"]),
        *(f"GET {path}" for path in ["/customers/unidentified", "/payouts/open", "/transfer-requests/1/reject"]),
        f"GET {ORDER}/statement",
        f"GET {ORDER}/accounts",
        f"POST {ORDER}/ask-again",
        *(f"GET {path}" for path in ["/books/statements/2020-01-01/csv", "/payouts/unpaid"]),
        "GET /transfer-requests/1/deposits",
        "POST /payouts/open/P1-00000000",
        "POST /transfer-requests/1/reject",
        "GET /orders/selection",
        *(f"POST {path}" for path in ["/orders/selection", "/orders/approve", f"{ORDER}/reject", f"{ORDER}/withdraw"]),
    ],
    "maker": ["GET /orders/new", "POST /orders/new", f"POST {ORDER}/follow-up", "POST /customers/new"],
    "checker": ["POST /transfer-requests/1/approve"],
    "auditor": ["GET /audit-log", "GET /audit-log/export", "POST /audit-log/verify"],
    "auditor administrator": ["GET /officers", "POST /officers/none/confirm"],
    "administrator": [
        "POST /officers",
        "GET /officers/none/invitation",
        *(f"{method} /officers/none/{action}" for method in ["GET", "POST"] for action in ["reset", "disable"]),
    ],
}


def get_csrf_token(page: Page) -> str:
    return page.locator("[name=csrf_token]").first.input_value()


def read_audit_log(consoles: Consoles, bank: int) -> list[dict[str, str]]:
    export = consoles.open_page(bank, "auditor", "/").request.get("/audit-log/export")
    return [json.loads(line) for line in export.text().splitlines()]


def sign_in_again(page: Page, credentials: dict[str, str]) -> None:
    """Sign in with the next code, because the current one may have been used."""
    code = pyotp.TOTP(credentials["totp_secret"]).at(int(time.time()) + 30)
    sign_in(page, credentials["username"], credentials["password"], code)


@pytest.mark.parametrize("role", ROLES)
def test_role_is_refused_other_roles_requests(consoles: Consoles, role: str) -> None:
    page = consoles.open_page(3, role, "/")
    form: dict[str, str | float | bool] = {"csrf_token": get_csrf_token(page), "role": "maker"}
    refused_requests = set()
    for roles, requests in PERMITTED_REQUESTS.items():
        for method, path in map(str.split, requests):
            response = page.request.post(path, form=form) if method == "POST" else page.request.get(path)
            assert (response.status == 403) == (role not in roles.split()), f"{method} {path}: {response.status}"
            if response.status == 403:
                refused_requests.add(f"{method} {path}")
    if role != "auditor":
        headers = {"Authorization": f"Bearer {consoles.network.read_credentials(3, role)['api_token']}"}
        assert page.request.get("/api/v1/audit-log", headers=headers).status == 403
        refused_requests.add("GET /api/v1/audit-log")
    assert refused_requests == {
        f"{entry['detail']} {entry['subject']}"
        for entry in read_audit_log(consoles, 3)
        if (entry["action"], entry["officer"]) == ("refuse_access", f"{role}-1")
    }


def test_form_needs_csrf_token_and_same_origin(consoles: Consoles) -> None:
    page = consoles.open_page(3, "auditor", "/")
    other_token = get_csrf_token(consoles.open_page(3, "maker", "/"))
    for token, site, expected_status in [
        ("", "same-origin", 403),
        (other_token, "same-origin", 403),
        (get_csrf_token(page), "same-site", 403),
        (get_csrf_token(page), "same-origin", 200),
    ]:
        response = page.request.post("/audit-log/verify", form={"csrf_token": token}, headers={"Sec-Fetch-Site": site})
        assert response.status == expected_status
        assert response.headers["content-security-policy"].startswith("default-src 'none'")
    [cookie] = page.context.cookies()
    assert (cookie["httpOnly"], cookie["sameSite"]) == (True, "Strict")
    assert page.request.get("/api/v1/profile").status == 401


def test_invitation_sign_in_and_revocation(consoles: Consoles) -> None:
    administrator = consoles.open_page(3, "administrator", "/")
    fill_form(administrator, {"Username": "maker-2"})
    administrator.get_by_label("Enters and reviews orders").check()
    check_page(administrator, "officers", "checker-1")
    click_button(administrator, "Create invitation")
    check_page(administrator, "invitation", "Only this page shows it")
    invitation_url = administrator.locator("#invitation").inner_text()
    administrator.reload()
    expect_text(administrator, invitation_url)

    page, password = consoles.open_anonymous_page(3), "a password of 27 characters"
    page.goto(invitation_url)
    check_page(page, "enrollment", "maker-2")
    totp = pyotp.TOTP(page.locator("#totp-secret").inner_text())
    page.reload()
    expect_text(page, totp.secret)
    used_code = totp.now()
    fill_form(page, {"New password": password, "Repeat the password": password, "Code": used_code})
    click_button(page, "Set up account")
    check_page(page, "enrollment-code", "Ask an auditor")
    enrollment_code = page.locator("#enrollment-code").inner_text()
    page.reload()
    expect_text(page, enrollment_code)
    click_link(page, "Continue to sign-in")
    assert administrator.request.get(invitation_url).status == 401

    sign_in(page, "maker-2", password, totp.at(int(time.time()) + 30))
    check_page(page, "sign-in-unconfirmed", f"with your enrollment code {enrollment_code}")
    form: dict[str, str | float | bool] = {"csrf_token": get_csrf_token(administrator)}
    assert administrator.request.post("/officers/maker-2/confirm", form=form).status == 409
    auditor = consoles.open_page(3, "auditor", "/officers/maker-2")
    check_page(auditor, "officer-confirmation", "unconfirmed")
    form = {"csrf_token": get_csrf_token(auditor), "enrollment_code": "0" * len(enrollment_code)}
    assert "enrollment code is mistyped" in auditor.request.post("/officers/maker-2/confirm", form=form).text()
    fill_form(auditor, {"Enrollment code": enrollment_code.upper()})
    click_button(auditor, "Confirm account")

    page.goto("/consortium")
    sign_in(page, "maker-2", password, used_code)
    check_page(page, "sign-in-error", "already used")
    sign_in(page, "Maker-2", password, totp.at(int(time.time()) + 30))
    check_page(page, "consortium", "7 of 7")
    click_link(page, "Your password")
    fill_form(page, {"Current password": password, "Code": used_code})
    fill_form(page, {"New password": password.upper(), "Repeat the password": password})
    click_button(page, "Change password")
    check_page(page, "password-error", "two new passwords differ")
    page.goto("/no-such-page")
    check_page(page, "not-found", "no page at this address")
    page.goto("/orders?status=failed")
    check_page(page, "queue-empty", "no orders in this view")

    click_link(administrator, "Back to officers")
    click_link(administrator, "maker-2")
    check_page(administrator, "officer", "Reset credentials")
    click_link(administrator, "Disable account")
    check_page(administrator, "officer-disable", "A reset brings the account back")
    click_button(administrator, "Disable maker-2")
    expect_text(page, "Sign in")

    click_link(administrator, "maker-2")
    click_link(administrator, "Reset credentials")
    click_button(administrator, "Reset maker-2")
    expect(administrator.locator("#invitation")).to_contain_text("http")
    invitation_url = administrator.locator("#invitation").inner_text()
    administrator.reload()
    expect_text(administrator, invitation_url)
    assert page.request.get(invitation_url).status == 200
    administrator.goto("/officers/auditor-1/reset")
    check_page(administrator, "officer-reset-refused", "No other auditor or administrator could confirm")


def test_form_survives_expired_session(consoles: Consoles, network: Network) -> None:
    page, credentials = consoles.open_page(6, "administrator", "/"), network.read_credentials(6, "administrator")
    fill_form(page, {"Username": "checker-2"})
    page.get_by_label("Approves orders").check()
    page.context.clear_cookies()
    click_button(page, "Create invitation")
    check_page(page, "session-expired", "sign in to send it again")
    sign_in_again(page, credentials)
    check_page(page, "form-kept", "checker-2")
    click_button(page, "Send again")
    expect_text(page, "Give this link to checker-2")
    assert "view_kept_form" in [entry["action"] for entry in read_audit_log(consoles, 6)]


def test_kept_form_is_shown_only_to_its_author(consoles: Consoles, network: Network) -> None:
    page = consoles.open_anonymous_page(7)
    page.context.add_cookies(consoles.open_page(7, "maker", "/").context.cookies())  # type: ignore[arg-type]
    page.goto("/customers/new")
    for field in page.locator("main input[required]").all():
        field.fill("1990-01-31" if field.get_attribute("type") == "date" else "Confidential")
    page.context.clear_cookies()
    page.locator("main button.primary").click()
    expect_text(page, "sign in to send it again")
    sign_in_source = page.content()
    sign_in_again(page, network.read_credentials(7, "administrator"))
    expect(page.get_by_role("button", name="Sign out")).to_be_visible()
    assert "Confidential" not in page.content()
    assert "Confidential" not in sign_in_source


def test_cookie_is_secure_behind_proxy(consoles: Consoles, network: Network) -> None:
    credentials = network.read_credentials(5, "administrator")
    form: dict[str, str | float | bool] = {**credentials, "code": pyotp.TOTP(credentials["totp_secret"]).now()}
    request = consoles.open_anonymous_page(5).request
    response = request.post("/sign-in", form=form, headers={"X-Forwarded-Proto": "https"}, max_redirects=0)
    assert response.headers["set-cookie"].endswith("; Secure")


def test_password_change(consoles: Consoles, network: Network) -> None:
    page, credentials = consoles.open_page(4, "auditor", "/password"), network.read_credentials(4, "auditor")
    code, password = pyotp.TOTP(credentials["totp_secret"]).at(int(time.time()) + 30), "a password of 27 characters"
    fill_form(page, {"Current password": credentials["password"], "Code": code})
    fill_form(page, {"New password": password, "Repeat the password": password})
    click_button(page, "Change password")
    check_page(page, "password-changed", "Your password is changed")


def test_audit_log_verifies_offline(consoles: Consoles, network: Network) -> None:
    page = consoles.open_page(3, "auditor", "/audit-log?search=auditor-1")
    check_page(page, "audit-log", "View audit log")
    click_button(page, "Verify log")
    check_page(page, "audit-log-verified", "entries are unchanged")
    last_hash = page.locator("main code").first.inner_text()
    click_link(page, "Back to the log")
    log_path = download_file(page, "Export")
    command = [
        "officer",
        "verify-log",
        log_path,
        "--genesis",
        network.genesis_path,
        "--bank=3",
        f"--expected-hash={last_hash}",
    ]
    lines = log_path.read_text().splitlines(keepends=True)
    assert network.run_command(*command)["entry_count"] == len(lines)

    for changed_lines, expected_error in [
        ([lines[0].replace("maker-1", "maker-9"), *lines[1:]], "entry 1 "),
        ([lines[0], *lines[2:]], "entry 2 "),
        (lines[:4], "truncated"),
    ]:
        log_path.write_text("".join(changed_lines))
        with pytest.raises(RuntimeError, match=expected_error):
            network.run_command(*command)
