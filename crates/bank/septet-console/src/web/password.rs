//! The page on which officers change their own password.

use axum::{
    response::{IntoResponse as _, Response},
    routing::get,
};
use maud::{Markup, html};

use super::{
    Routes,
    components::render_error,
    form::{Fields, Submission, respond_with_form},
    layout::render_page,
    session::Session,
};
use crate::{
    ConsoleError, Result,
    error::require,
    model::{PasswordChange, Secret},
};

const TITLE: &str = "Change your password";

pub(super) fn create_routes() -> Routes {
    Routes::new().route("/password", get(async |session| render_form(&session, None)).post(change_password))
}

pub(super) fn render_new_password_inputs() -> Markup {
    let blank = Fields::default();
    let create_input =
        |name, label| blank.create_input(name, label).with_type("password").with_autocomplete("new-password");
    html! {
        (create_input("new_password", "New password").with_hint("At least 15 characters."))
        (create_input("repeated_password", "Repeat the password"))
    }
}

pub(super) fn read_new_password(fields: &Fields) -> Result<Secret> {
    require!(
        fields.get_text("new_password") == fields.get_text("repeated_password"),
        InvalidInput,
        "the two new passwords differ"
    );
    Ok(fields.get_secret("new_password"))
}

fn render_form(session: &Session, error: Option<&ConsoleError>) -> Response {
    let blank = Fields::default();
    let content = html! {
        p.lead { "This also ends your other sessions and revokes your API tokens." }
        (render_error(error))
        form.card method="post" {
            (session.render_csrf_field())
            .columns {
                (blank.create_input("password", "Current password").with_type("password")
                    .with_autocomplete("current-password"))
                (blank.create_input("code", "Code").with_autocomplete("one-time-code")
                    .with_hint("From your authenticator app. If you have just signed in, wait for the next one."))
                (render_new_password_inputs())
            }
            button.primary { "Change password" }
        }
    };
    respond_with_form(render_page(session, TITLE, html! {}, content), error)
}

async fn change_password(Submission(session, fields): Submission) -> Response {
    let result = async {
        let (password, code) = (fields.get_secret("password"), fields.get_secret("code"));
        let change = PasswordChange { password, code, new_password: read_new_password(&fields)? };
        session.console.officers.change_password(&session.officer, &session.token, change).await
    };
    if let Err(error) = result.await {
        return render_form(&session, Some(&error));
    }
    let content = html! {
        p.notice.success role="status" { "Your password is changed." }
        (super::officers::render_revocation_warning(&session))
    };
    render_page(&session, TITLE, html! {}, content).into_response()
}
