//! The page that registers a customer.

use axum::{
    response::{IntoResponse, Redirect, Response},
    routing::get,
};
use maud::html;
use septet_crypto::{AccountId, AccountKey, Address};

use super::{
    Routes,
    components::render_error,
    form::{Fields, Submission, respond_with_form, to_field_error},
    layout::render_page,
    session::Session,
};
use crate::{
    ConsoleError, ErrorCode, Result,
    model::{IdentityRecord, RegistrationOptions, RegistrationRequest},
    service::Permission,
};

/// The refusals that an officer can overrule, each with the name and the label of its checkbox.
const CONFIRMATIONS: [(ErrorCode, &str, &str); 2] = [
    (ErrorCode::FrozenOwner, "allow_frozen_owner", "Open the account although this customer has a frozen one"),
    (ErrorCode::IdentityMissing, "reenter_identity", "The bank's files show these details for the first registration"),
];

pub(super) fn create_routes() -> Routes {
    Routes::new().route(
        "/customers/new",
        get(async |session| render_registration(&session, &Fields::default(), None)).post(register_customer),
    )
}

fn render_registration(session: &Session, fields: &Fields, error: Option<&ConsoleError>) -> Result<Response> {
    session.officer.check_permission(Permission::RegisterCustomers)?;
    let confirmation = CONFIRMATIONS.into_iter().find(|(code, ..)| error.is_some_and(|error| error.code == *code));
    let content = html! {
        p.lead {
            "The identity record goes on the ledger in encrypted form and cannot be changed afterwards. "
            "Other banks can read it only under an order that five banks approve."
        }
        (render_error(error))
        form.card method="post" {
            (session.render_csrf_field())
            .columns {
                (fields.create_input("name", "Legal name"))
                (fields.create_input("date_of_birth", "Date of birth or incorporation").with_type("date"))
                (fields.create_input("identity_number", "Identity number")
                    .with_hint("National identity, passport or company registration number."))
                (fields.create_input("address", "Postal address"))
            }
            (fields.create_input("account_key", "Account key").with_hint("The 64 characters that the wallet shows."))
            (fields.create_input("wallet_address", "Wallet address")
                .with_hint("It starts with septet1, and confirms that the account key is typed correctly."))
            @if let Some((_, name, label)) = confirmation {
                p { label.inline { input type="checkbox" name=(name); (label) } }
            }
            button.primary { "Register" }
        }
    };
    Ok(respond_with_form(render_page(session, "Register a customer", html! {}, content), error))
}

/// An account key has no checksum, and a deposit to a mistyped one would be lost, so the address must confirm it.
fn read_account_key(session: &Session, fields: &Fields) -> Result<AccountKey> {
    let address: Address = fields.parse_field("wallet_address")?;
    let is_confirmed = |key: &AccountKey| AccountId::derive(key, session.console.bank) == address.account_id;
    let account_key = fields.parse_field("account_key").ok().filter(is_confirmed);
    account_key.ok_or_else(|| to_field_error("account_key", "it is mistyped, or the wallet has another home bank"))
}

async fn register_customer(Submission(session, fields): Submission) -> Result<Response> {
    let [name, date_of_birth, identity_number, address] =
        ["name", "date_of_birth", "identity_number", "address"].map(|name| fields.get_text(name).to_owned());
    let identity = IdentityRecord { name, date_of_birth, identity_number, address };
    let [allow_frozen_owner, reenter_identity] = CONFIRMATIONS.map(|(_, name, _)| fields.is_checked(name));
    let registration = async {
        let request = RegistrationRequest { account_key: read_account_key(&session, &fields)?, identity };
        let wallet_address = Some(fields.parse_field("wallet_address")?);
        let options = RegistrationOptions { allow_frozen_owner, reenter_identity, wallet_address };
        session.console.customers.register_customer(&session.officer, &request, options).await
    };
    match registration.await {
        Ok(account) => Ok(Redirect::to(&format!("/customers/{}", account.account_id)).into_response()),
        Err(error) => render_registration(&session, &fields, Some(&error)),
    }
}
