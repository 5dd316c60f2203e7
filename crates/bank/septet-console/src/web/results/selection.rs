//! The form that selects accounts of a result. The server keeps the selection across pages, searches and views.

use std::collections::{BTreeMap, BTreeSet};

use axum::response::Redirect;
use maud::{Markup, html};
use septet_crypto::{AccountId, Digest, OrderId, hash_value};
use septet_ledger::OrderKind;

use crate::{
    Result,
    error::require,
    http::Path,
    model::{OrderRecord, PageQuery},
    service::{
        Permission,
        results::{AccountSelection, ResultSet},
    },
    web::{
        components::group_digits,
        form::{Fields, Submission},
        session::Session,
    },
};

fn derive_key(session: &Session, order_id: OrderId) -> Digest {
    hash_value("septet/console/selection-key/v1", &(session.token.expose(), order_id))
}

/// Returns the session's selection, or `None` if the officer cannot enter a follow-up order.
pub fn find_selection(session: &Session, order_id: OrderId) -> Option<AccountSelection> {
    let is_maker = session.officer.has_permission(Permission::EnterOrders);
    is_maker.then(|| session.console.results.get_selections().get_selection(derive_key(session, order_id)))
}

/// Renders one checkbox of an account. An account has one in each row in which it occurs.
pub fn render_checkbox(account_id: AccountId, label: &str, selection: &AccountSelection) -> Markup {
    html! {
        input type="hidden" name="listed_account" value=(account_id);
        @if selection.contains(&account_id) { input type="hidden" name="initial_account" value=(account_id); }
        input type="checkbox" name="account" value=(account_id) checked[selection.contains(&account_id)]
            aria-label={ "Select " (label) };
    }
}

/// Wraps `table` in the form that changes the selection and starts a follow-up order on it.
pub fn render_form(
    session: &Session,
    order: &OrderRecord,
    result: &ResultSet,
    selection: &AccountSelection,
    table: Markup,
) -> Markup {
    let account_count = result.get_accounts().len();
    let selected_count = selection.count_accounts(account_count);
    html! {
        form #selection method="post" action="selection" autocomplete="off" {
            (session.render_csrf_field())
            input type="hidden" name="selected_count" value=(selected_count);
            input type="hidden" name="selection_hash" value=(selection.compute_hash());
            input type="hidden" name="next" value=(session.uri);
            (table)
            .actions.selection-bar {
                label.inline { input type="checkbox" data-select-all; "Select all on this page" }
                strong { output { (group_digits(selected_count)) } " of " (group_digits(account_count)) " selected" }
                strong #selection-warning .urgent role="alert" {}
                // The Enter key presses the first button.
                button { "Keep the selection" }
                button name="select" value="all" { "Select every account" }
                button name="select" value="none" { "Clear" }
                @if order.kind == OrderKind::Reveal {
                    button.primary formaction="follow-up" name="kind" value="identify" { "Identify selected" }
                }
                button.primary formaction="follow-up" name="kind" value="freeze" { "Freeze selected" }
            }
        }
    }
}

fn count_values(fields: &Fields, name: &str) -> Result<BTreeMap<AccountId, usize>> {
    let mut counts = BTreeMap::new();
    for account_id in fields.parse_all::<AccountId, Vec<_>>(name)? {
        *counts.entry(account_id).or_default() += 1;
    }
    Ok(counts)
}

/// Gives each account of the submitted page its state on that page. Returns whether the rest of `selection` is as it
/// was when the page was rendered.
fn apply_checkboxes(selection: &mut AccountSelection, accounts: &BTreeSet<AccountId>, fields: &Fields) -> Result<bool> {
    let (checked_counts, initial_counts) = (count_values(fields, "account")?, count_values(fields, "initial_account")?);
    let mut initial_selection = selection.clone();
    for account_id in count_values(fields, "listed_account")?.into_keys() {
        require!(accounts.contains(&account_id), InvalidInput, "the result has no account {account_id}");
        // Without JavaScript, the officer changes only one of the account's checkboxes.
        let initial_count = initial_counts.get(&account_id);
        let has_changed = checked_counts.get(&account_id) != initial_count;
        initial_selection.set_selected(account_id, initial_count.is_some());
        selection.set_selected(account_id, initial_count.is_some() != has_changed);
    }
    Ok(initial_selection.compute_hash().to_string() == fields.get_text("selection_hash"))
}

fn store_selection(
    session: &Session,
    order_id: OrderId,
    result: &ResultSet,
    fields: &Fields,
) -> Result<AccountSelection> {
    session.officer.check_permission(Permission::EnterOrders)?;
    let key = derive_key(session, order_id);
    let accounts = result.get_accounts();
    let (mut selection, mut is_displayed) = (session.console.results.get_selections().get_selection(key), true);
    match fields.get_text("select") {
        "all" => selection = AccountSelection::select_all(),
        "none" => selection = AccountSelection::default(),
        _ => is_displayed = apply_checkboxes(&mut selection, accounts, fields)?,
    }
    session.console.results.get_selections().set_selection(key, selection.clone());
    require!(
        is_displayed,
        Conflict,
        "another window, a restart or a new session has changed the selection on other pages; the accounts of this page \
         are kept, so open the result again and check it"
    );
    Ok(selection)
}

/// Applies the form `fields` to the selection, and returns the selected accounts of all pages.
pub fn read_selected_accounts(session: &Session, order_id: OrderId, fields: &Fields) -> Result<BTreeSet<AccountId>> {
    let result =
        session.console.results.view_result(&session.officer, order_id, "copy_accounts", &PageQuery::default())?;
    let selection = store_selection(session, order_id, &result, fields)?;
    let accounts: BTreeSet<_> = result.get_accounts().iter().copied().filter(|id| selection.contains(id)).collect();
    require!(!accounts.is_empty(), InvalidInput, "select at least one account in the result first");
    Ok(accounts)
}

pub async fn update_selection(
    Path(order_id): Path<OrderId>,
    Submission(session, fields): Submission,
) -> Result<Redirect> {
    let result =
        session.console.results.view_result(&session.officer, order_id, "select_accounts", &PageQuery::default())?;
    store_selection(&session, order_id, &result, &fields)?;
    // Only the path and query of `next` are used, and only if a browser reads them as a path of this origin.
    let next: axum::http::Uri = fields.parse_field("next")?;
    let path = next.path_and_query().map_or("", |path| path.as_str());
    let is_local = matches!(path.as_bytes(), [b'/', b'a'..=b'z', ..]);
    require!(is_local, InvalidInput, "next is {path:?}, expected the path of a page");
    Ok(Redirect::to(path))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn applies_change_of_any_checkbox_and_keeps_other_pages() {
        let [first, second, third] = [1, 2, 3].map(|number: u64| AccountId(number.into()));
        let accounts = BTreeSet::from([first, second, third]);
        let submit_page = |selection: &mut AccountSelection, checked_accounts: &[AccountId]| {
            let listed_fields = [first, first, second].map(|id| ("listed_account".to_owned(), id.to_string()));
            let checked_fields = checked_accounts.iter().map(|id| ("account".to_owned(), id.to_string()));
            let initial_accounts = [first, first, second].into_iter().filter(|id| selection.contains(id));
            let initial_fields = initial_accounts.map(|id| ("initial_account".to_owned(), id.to_string()));
            let fields = Fields(listed_fields.into_iter().chain(checked_fields).chain(initial_fields).collect());
            apply_checkboxes(selection, &accounts, &fields).unwrap();
            Vec::from_iter(accounts.iter().copied().filter(|id| selection.contains(id)))
        };
        let mut selection = AccountSelection::select_all();
        assert_eq!(submit_page(&mut selection, &[first, second]), [second, third]);
        assert_eq!(submit_page(&mut selection, &[second]), [second, third]);
        assert_eq!(submit_page(&mut selection, &[first]), [first, third]);
        assert_eq!(selection.count_accounts(3), 2);
    }
}
