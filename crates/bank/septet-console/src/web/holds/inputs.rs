//! The inputs of the order form for a hold, a lift or a seizure.

use maud::{Markup, html};
use septet_crypto::AccountId;
use septet_evidence::holds::DEFAULT_PRIORITY;
use septet_ledger::{Currency, MAX_HOLD_ROWS, OrderKind};

use crate::{
    Result,
    error::require,
    model::ListEntry,
    parse_account,
    time::{get_time_zone_name, parse_time},
    web::{
        components::group_digits,
        form::{Fields, to_field_error},
    },
};

/// Renders the inputs of one row, and `file_input` as their alternative.
pub fn render_row_inputs(fields: &Fields, kind: OrderKind, currency: &Currency, file_input: Markup) -> Markup {
    let create_input = |name, label| fields.create_input(name, label).with_required(false);
    let example = format!("In {}, such as {}", currency.code, currency.format_example());
    let (amount_hint, columns) = match kind {
        OrderKind::Hold => (format!("{example}."), "account and amount, and optionally priority and expiry"),
        OrderKind::LiftHold => (format!("{example}, or \"all\" to end the hold."), "account, hold and amount"),
        _ => (format!("{example}, or \"all\" for all that the hold has caught."), "account, hold and amount"),
    };
    let account_hint = match kind {
        OrderKind::Hold => "An account id or an address, or several with commas. The whole amount is held on each.",
        _ => "An account id or an address.",
    };
    let priority_hint = format!("A lower number catches the account's money first. The default is {DEFAULT_PRIORITY}.");
    let expiry_hint = format!("Time zone: {}.", get_time_zone_name());
    html! {
        .columns {
            (create_input("account", "Debtor's account").with_hint(account_hint))
            (create_input("amount", "Amount").with_hint(&amount_hint))
            @if kind == OrderKind::Hold {
                (create_input("priority", "Priority (optional)").with_hint(&priority_hint))
                (create_input("expiry", "Expiry (optional)").with_type("datetime-local").with_hint(&expiry_hint))
            } @else {
                (create_input("hold", "Hold").with_hint("Its id, as Active holds shows it."))
            }
            @if kind == OrderKind::Seize {
                (fields.create_input("court_account", "Court's account").with_hint("The account that receives the money."))
            }
        }
        @if kind == OrderKind::Hold { p { label.inline {
            input type="checkbox" name="is_urgent" checked[fields.is_checked("is_urgent")];
            "Urgent: take effect at once. Routine holds take effect together, up to ten minutes later."
        } } }
        (file_input)
        p.hint { "A list has up to " (group_digits(MAX_HOLD_ROWS)) " rows, with the columns " (columns) "." }
    }
}

/// Returns the uploaded list, or one with the row that the form has.
pub fn read_list(fields: &Fields, uploaded_list: Option<&[u8]>) -> Result<Vec<u8>> {
    let texts = ["account", "amount", "hold", "priority", "expiry"].map(|name| fields.get_text(name).trim().to_owned());
    let has_row = texts.iter().any(|text| !text.is_empty());
    if let Some(list) = uploaded_list {
        require!(
            !has_row,
            InvalidInput,
            "the order has both a file and a single row; remove the file or clear the row"
        );
        return Ok(list.to_vec());
    }
    require!(has_row, InvalidInput, "the order has no row; enter an account and an amount, or upload a list");
    let [account, amount, hold, priority, expiry] = texts;
    let expiry = if expiry.is_empty() { expiry } else { ListEntry::format_expiry(parse_time(&expiry)?) };
    let accounts = Vec::from_iter(account.trim_matches(',').split(',').map(str::to_owned));
    Ok(ListEntry { amount, hold, priority: priority.into(), expiry, ..ListEntry::default() }.to_list(&accounts))
}

pub fn read_court_account(fields: &Fields) -> Result<Option<AccountId>> {
    let text = Some(fields.get_text("court_account").trim()).filter(|text| !text.is_empty());
    text.map(parse_account).transpose().map_err(|cause| to_field_error("court_account", cause))
}
