//! The administrator's pages.

use axum::{
    response::{IntoResponse, Redirect, Response},
    routing::{get, post},
};
use maud::{Markup, html};
use septet_crypto::hash_value;

use super::{
    Routes,
    components::{capitalize, render_badge, render_error, render_table},
    form::{Fields, Submission, respond_with_form},
    layout::render_page,
    session::Session,
};
use crate::{
    ConsoleError, ErrorCode, Result,
    http::Path,
    model::{
        NewOfficer, OfficerRecord, OfficerRole, OfficerStatus, PENDING_REVOCATION_WARNING, Secret, format_scopes,
        normalize_username,
    },
    service::{Permission, officers::TOKEN_BYTES},
    time::format_time,
};

pub(super) fn create_routes() -> Routes {
    Routes::new()
        .route(
            "/officers",
            get(async |session| render_officers(&session, &Fields::default(), None)).post(invite_officer),
        )
        .route("/officers/{username}", get(show_officer))
        .route("/officers/{username}/confirm", post(confirm_officer))
        .route("/officers/{username}/invitation", get(show_invitation))
        .route("/officers/{username}/reset", get(show_reset).post(reset_officer))
        .route("/officers/{username}/disable", get(show_disabling).post(disable_officer))
}

fn describe_role(role: OfficerRole) -> &'static str {
    match role {
        OfficerRole::Maker => "Enters and reviews orders, and serves customers",
        OfficerRole::Checker => "Approves orders, deposits and payouts",
        OfficerRole::Auditor => "Reads orders and the log, confirms officers",
        OfficerRole::Administrator => "Manages officers",
        OfficerRole::Service => "A program, which has only its scopes",
    }
}

fn render_officers(session: &Session, fields: &Fields, error: Option<&ConsoleError>) -> Result<Response> {
    let officers = session.console.officers.list_officers(&session.officer)?;
    let content = html! {
        (render_error(error))
        (render_revocation_warning(session))
        (render_table(&["Username", "Role", "Status", "Last sign-in"], html! {
            @for officer in officers {
                @let class = if officer.status == OfficerStatus::Active { "success" } else { "neutral" };
                tr {
                    td { a href={ "/officers/" (officer.username) } { (officer.username) } }
                    td { (capitalize(officer.role)) }
                    td { (render_badge(class, capitalize(officer.status))) }
                    td {
                        @if officer.role == OfficerRole::Service { "Uses a token" }
                        @else { (officer.last_sign_in_ms.map_or_else(|| "Never".into(), format_time)) }
                    }
                }
            }
        }))
        p.hint { "An administrator adds a program's account with " code { "septet service-account add" } "." }
        @if session.officer.has_permission(Permission::ManageOfficers) { form.card method="post" action="/officers" {
            h2 { "Invite an officer" }
            (session.render_csrf_field())
            .columns {
                (fields.create_input("username", "Username").with_hint("Give each person exactly one account."))
            }
            fieldset { legend { "Role" } .choices {
                @for &role in OfficerRole::ALL {
                    label.choice {
                        input type="radio" name="role" value=(role) required checked[fields.has_value("role", role)];
                        span { strong { (capitalize(role)) } small { (describe_role(role)) } }
                    }
                }
            } }
            button.primary { "Create invitation" }
        } }
    };
    Ok(respond_with_form(render_page(session, "Officers", html! {}, content), error))
}

/// Returns the invitation that this session makes with `nonce`, so that its page can be shown again.
fn derive_invitation(session: &Session, nonce: &str) -> Secret {
    hash_value("septet/console/invitation/v1", &(session.token.expose(), nonce)).to_string().into()
}

/// Returns a new invitation, and the redirect to its page. Reloading that page repeats no action.
fn create_invitation(session: &Session, username: &str) -> Result<(Secret, Redirect)> {
    let nonce = Secret::generate(TOKEN_BYTES);
    let path = format!("/officers/{}/invitation?nonce={}", normalize_username(username)?, nonce.expose());
    Ok((derive_invitation(session, nonce.expose()), Redirect::to(&path)))
}

async fn show_invitation(session: Session) -> Result<Markup> {
    session.officer.check_permission(Permission::ManageOfficers)?;
    let invitation = derive_invitation(&session, Fields::from_query(&session.uri).get_text("nonce"));
    let (officer, expires_ms) =
        session.console.officers.get_invitation(&invitation).map_err(|error| match error.code {
            ErrorCode::Unauthenticated => ErrorCode::NotFound
                .with_message("the invitation has been used or has expired, or is from another session"),
            _ => error,
        })?;
    let content = html! {
        (render_revocation_warning(&session))
        section.card {
            p { "Give this link to " strong { (officer.username) } " and to no one else. Only this page shows it." }
            p { code #invitation { "/enroll/" (invitation.expose()) } }
            p.hint {
                "The officer opens it to set a password and an authenticator app. It works once, until "
                (format_time(expires_ms)) ". An auditor or another administrator then confirms the account."
            }
        }
    };
    Ok(render_page(&session, "Invitation", html! { a.button href="/officers" { "Back to officers" } }, content))
}

pub(super) fn render_revocation_warning(session: &Session) -> Markup {
    html! { @if session.console.audit_log.has_pending_revocation() { p.notice.warning { (PENDING_REVOCATION_WARNING) } } }
}

async fn invite_officer(Submission(session, fields): Submission) -> Result<Response> {
    session.officer.check_permission(Permission::ManageOfficers)?;
    let new_officer = NewOfficer { username: fields.get_text("username").into(), role: fields.parse_field("role")? };
    let redirect = create_invitation(&session, &new_officer.username).and_then(|(invitation, redirect)| {
        session.console.officers.invite_officer(&session.officer, &new_officer, invitation).map(|_| redirect)
    });
    redirect.map(Redirect::into_response).or_else(|error| render_officers(&session, &fields, Some(&error)))
}

fn load_officer(session: &Session, username: &str) -> Result<OfficerRecord> {
    let officers = session.console.officers.list_officers(&session.officer)?;
    let officer = officers.into_iter().find(|officer| officer.username == username);
    officer.ok_or_else(|| ErrorCode::NotFound.with_message("there is no such officer"))
}

async fn show_officer(session: Session, Path(username): Path<String>) -> Result<Markup> {
    let officer = load_officer(&session, &username)?;
    let is_service = officer.role == OfficerRole::Service;
    let actions = [
        ("reset", "Reset credentials", "For a lost password or phone. Issues a new invitation."),
        ("disable", "Disable account", "For an officer who leaves or changes role. The audit log keeps the name."),
    ];
    let content = html! {
        p.lead { (capitalize(officer.role)) ", " (officer.status) }
        @if is_service {
            dl.card.details {
                dt { "Scopes" } dd { (format_scopes(&officer.scopes)) }
                dt { "Token valid until" } dd { (officer.expires_ms.map_or_else(|| "No valid token".into(), format_time)) }
            }
        }
        @if officer.status == OfficerStatus::Unconfirmed && officer.inviter.as_ref() != Some(&session.officer.username) {
            form.card method="post" action={ "/officers/" (username) "/confirm" } {
                (session.render_csrf_field())
                @if is_service {
                    p { "Ask the owner of this program directly for its fingerprint, and whether it needs each scope." }
                    (Fields::default().create_input("enrollment_code", "Fingerprint"))
                } @else {
                    p { "Ask this person directly whether they set up the account themselves, and hold no other." }
                    (Fields::default().create_input("enrollment_code", "Enrollment code")
                        .with_hint("The console showed it to them when they set up the account."))
                }
                button.primary { "Confirm account" }
            }
        }
        @if session.officer.has_permission(Permission::ManageOfficers) && username != session.officer.username { .columns {
            @for (action, label, description) in actions.into_iter().filter(|action| !is_service || action.0 != "reset") {
                .card {
                    p { (if is_service { "For a program that is retired, or whose token has leaked." } else { description }) }
                    a.button.danger href={ "/officers/" (username) "/" (action) } { (label) }
                }
            }
        } }
    };
    Ok(render_page(&session, &format!("Officer {username}"), html! {}, content))
}

async fn confirm_officer(Path(username): Path<String>, Submission(session, fields): Submission) -> Result<Redirect> {
    session.console.officers.confirm_officer(&session.officer, &username, fields.get_text("enrollment_code"))?;
    Ok(Redirect::to("/officers"))
}

/// Asks before the action with `verb` is applied to the account `username`.
fn render_confirmation(session: &Session, username: &str, verb: &str, consequence: &str) -> Result<Markup> {
    session.officer.check_permission(Permission::ManageOfficers)?;
    let officer = load_officer(session, username)?;
    let content = html! {
        p.lead { (capitalize(officer.role)) ", " (officer.status) }
        form.card method="post" {
            (session.render_csrf_field())
            p {
                @if officer.role == OfficerRole::Service { "Its token ends immediately. " }
                @else { "The password, the authenticator key, all sessions and all API tokens end immediately. " }
                (consequence)
            }
            .actions { button.danger { (verb) " " (username) } a.button href={ "/officers/" (username) } { "Cancel" } }
        }
    };
    Ok(render_page(session, &format!("{verb} {username}?"), html! {}, content))
}

async fn show_reset(session: Session, Path(username): Path<String>) -> Result<Markup> {
    let username = session.console.officers.check_reset(&session.officer, &username)?;
    render_confirmation(&session, &username, "Reset", "The officer enrolls again, and needs a new confirmation.")
}

async fn show_disabling(session: Session, Path(username): Path<String>) -> Result<Markup> {
    session.officer.check_permission(Permission::ManageOfficers)?;
    let consequence = match session.console.officers.check_reset(&session.officer, &username) {
        _ if load_officer(&session, &username)?.role == OfficerRole::Service => "The program then needs a new account.",
        Ok(_) => "A reset brings the account back.",
        Err(_) => "Nobody is then left to confirm your invitations, until the operator provisions an auditor.",
    };
    render_confirmation(&session, &username, "Disable", consequence)
}

async fn reset_officer(Path(username): Path<String>, Submission(session, _): Submission) -> Result<Redirect> {
    let (invitation, redirect) = create_invitation(&session, &username)?;
    session.console.officers.reset_officer(&session.officer, &username, invitation).await.map(|_| redirect)
}

async fn disable_officer(Path(username): Path<String>, Submission(session, _): Submission) -> Result<Redirect> {
    session.console.officers.disable_officer(&session.officer, &username).await.map(|()| Redirect::to("/officers"))
}
