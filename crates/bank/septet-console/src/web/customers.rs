//! The list of customers, and the page of an account.

use std::collections::HashMap;

use axum::{response::Response, routing::get};
use maud::{Markup, html};
use septet_crypto::AccountId;

use super::{
    Routes,
    components::{
        abbreviate_id, format_count, render_badge, render_error, render_paged_table, render_search, render_table,
    },
    deposits::{make_deposit, render_deposit_notice, render_deposits},
    form::{Fields, Submission, respond_with_form},
    layout::render_page,
    session::Session,
    transfers::render_request_page,
};
use crate::{
    ErrorCode, Result,
    http::{Path, Query},
    model::{CustomerAccount, DepositRecord, IdentityStatus, Page, PageQuery},
    service::Permission,
    time::format_time,
};

const ACCOUNT_HEADINGS: &[&str] = &["Name", "Identity number", "Date of birth", "Account", "Status"];
const UNIDENTIFIED_PATH: &str = "/customers/unidentified";

pub(super) fn create_routes() -> Routes {
    Routes::new()
        .route("/customers", get(show_customers))
        .route(UNIDENTIFIED_PATH, get(show_unidentified_accounts))
        .route("/customers/{account_id}", get(show_account).post(submit_deposit))
}

/// The number of active freezes of each account on a page, unless the ledger is unavailable.
struct FreezeCounts(Option<HashMap<AccountId, usize>>);

impl FreezeCounts {
    async fn fetch(session: &Session, accounts: &[CustomerAccount]) -> Self {
        let counts = session.console.customers.count_freezes(accounts).await.ok();
        Self(counts.map(|counts| accounts.iter().map(|account| account.account_id).zip(counts).collect()))
    }

    fn get_count(&self, account: &CustomerAccount) -> usize {
        self.0.as_ref().and_then(|counts| counts.get(&account.account_id).copied()).unwrap_or(0)
    }

    fn render_failure(&self) -> Markup {
        html! { @if self.0.is_none() {
            p.notice.warning role="alert" { "This bank's ledger may be behind, so freezes are not shown." }
        } }
    }

    fn render_status(&self, account: &CustomerAccount) -> Markup {
        match (self.get_count(account), account.sequence) {
            (1.., _) => render_badge("error", "Frozen"),
            (0, Some(_)) => render_badge("success", "Registered"),
            (0, None) => render_badge("warning", "Pending"),
        }
    }

    fn render_cells(&self, account: &CustomerAccount) -> Markup {
        html! {
            td { a href={ "/customers/" (account.account_id) } { (get_owner_name(account)) } }
            td { (account.identity.identity_number) }
            td.nowrap { (account.identity.date_of_birth) }
            td { code { (abbreviate_id(account.account_id)) } }
            td { (self.render_status(account)) }
        }
    }

    fn render_accounts(&self, accounts: &[CustomerAccount]) -> Markup {
        render_table(ACCOUNT_HEADINGS, html! { @for account in accounts { tr { (self.render_cells(account)) } } })
    }
}

pub(super) fn get_owner_name(account: &CustomerAccount) -> &str {
    if account.identity_status == IdentityStatus::Missing { "Unknown owner" } else { &account.identity.name }
}

/// Warns that a search by person can miss accounts.
fn render_unidentified_notice(session: &Session) -> Result<Markup> {
    let query = PageQuery { limit: 1, ..PageQuery::default() };
    let count = session.console.customers.list_unidentified_accounts(&session.officer, &query)?.total_count;
    Ok(html! { @if count > 0 {
        p.notice.warning {
            "The console has lost the identity records of " a href=(UNIDENTIFIED_PATH) { (format_count(count, "account")) }
            ". Searches by person, and freezes of a person's accounts, leave them out."
        }
    } })
}

async fn render_account_list(
    session: &Session,
    query: &PageQuery,
    page: &Page<CustomerAccount>,
    empty_text: &str,
) -> Markup {
    let freezes = FreezeCounts::fetch(session, &page.items).await;
    html! {
        (freezes.render_failure())
        (render_paged_table(session, (query, page), empty_text, ACCOUNT_HEADINGS, |account| freezes.render_cells(account)))
    }
}

async fn show_customers(session: Session, Query(query): Query<PageQuery>) -> Result<Markup> {
    let page = session.console.customers.find_customers(&session.officer, &query)?;
    let list = render_account_list(&session, &query, &page, "This bank has not registered any customer yet.").await;
    let actions = html! {
        @if session.officer.has_permission(Permission::RegisterCustomers) {
            a.button.primary href="/customers/new" { "Register a customer" }
        }
    };
    let content = html! {
        (render_unidentified_notice(&session)?)
        (render_search(&query, "Name, identity number, date of birth or account", html! {}))
        (list)
    };
    Ok(render_page(&session, "Customers", actions, content))
}

async fn show_unidentified_accounts(session: Session, Query(query): Query<PageQuery>) -> Result<Markup> {
    let page = session.console.customers.list_unidentified_accounts(&session.officer, &query)?;
    let list = render_account_list(&session, &query, &page, "Every account has its identity record.").await;
    let content = html! {
        p.lead { "Register each of these accounts again, with the details in the bank's files." }
        (list)
    };
    Ok(render_page(&session, "Accounts without an identity record", html! {}, content))
}

fn render_freeze_notice(account: &CustomerAccount, accounts: &[CustomerAccount], freezes: &FreezeCounts) -> Markup {
    let order_count = freezes.get_count(account);
    let frozen_count = accounts.iter().filter(|account| freezes.get_count(account) > 0).count();
    html! {
        (freezes.render_failure())
        @if order_count > 0 {
            p.notice.warning {
                "This account is frozen by "
                a href={ "/freezes?search=" (account.account_id) } { (format_count(order_count, "order")) }
                ". It can receive money but cannot pay."
            }
        }
        @if (1..accounts.len()).contains(&frozen_count) {
            p.notice.warning {
                "Freezes cover " (frozen_count) " of this customer's " (accounts.len()) " accounts. "
                @if order_count == 0 { "This account can still pay." } @else { "The rest can still pay." }
            }
        }
    }
}

fn render_identity(account: &CustomerAccount, freezes: &FreezeCounts) -> Markup {
    html! {
        dl.card.details {
            dt { "Account" } dd { code { (account.account_id) } " " (freezes.render_status(account)) }
            @if account.identity_status != IdentityStatus::Missing {
                dt { "Identity number" } dd { (account.identity.identity_number) }
                dt { "Date of birth" } dd { (account.identity.date_of_birth) }
                dt { "Address" } dd { (account.identity.address) }
            }
            @if account.identity_status == IdentityStatus::Reentered {
                dt { "Source" } dd { "Entered again after a restore. An identify order shows the first record." }
            }
            dt { "Opened" } dd { (format_time(account.created_ms)) }
        }
    }
}

/// Renders an account's page, with the outcome of the `deposit` that `fields` asked for.
async fn render_account(
    session: &Session,
    account_id: AccountId,
    query: &PageQuery,
    fields: &Fields,
    deposit: Option<&Result<DepositRecord>>,
) -> Result<Response> {
    let account = session.console.customers.get_customer(&session.officer, account_id)?;
    let accounts = session.console.customers.list_owner_accounts(&session.officer, &account)?;
    let namesakes = session.console.customers.list_namesake_accounts(&session.officer, &account)?;
    let freezes = FreezeCounts::fetch(session, &[&accounts[..], &namesakes].concat()).await;
    let error = deposit.and_then(|deposit| deposit.as_ref().err());
    let content = html! {
        (render_error(error))
        @if let Some(Ok(deposit)) = deposit { (render_deposit_notice(session, deposit)) }
        (render_freeze_notice(&account, &accounts, &freezes))
        (render_unidentified_notice(session)?)
        (render_identity(&account, &freezes))
        @if accounts.len() > 1 {
            h2 { (format_count(accounts.len(), "account")) " with this identity number" }
            (freezes.render_accounts(&accounts))
        }
        @if !namesakes.is_empty() {
            h2 { "Same name and date of birth, other identity number" }
            p.hint { "A freeze that you enter from this page leaves these accounts out. Add those of the same person." }
            (freezes.render_accounts(&namesakes))
        }
        (render_deposits(session, account_id, query, fields, error)?)
    };
    let actions = html! {
        @if session.officer.has_permission(Permission::EnterOrders) {
            a.button href={ "/orders/new?kind=freeze&customer=" (account_id) } {
                "Enter a freeze of " (format_count(accounts.len(), "account"))
            }
        }
    };
    Ok(respond_with_form(render_page(session, get_owner_name(&account), actions, content), error))
}

async fn show_account(
    session: Session,
    Path(account_id): Path<AccountId>,
    Query(query): Query<PageQuery>,
) -> Result<Response> {
    render_account(&session, account_id, &query, &Fields::default(), None).await
}

async fn submit_deposit(
    Path(account_id): Path<AccountId>,
    Submission(session, fields): Submission,
) -> Result<Response> {
    let deposit = make_deposit(&session, account_id, &fields).await;
    let fields = match &deposit {
        Ok(_) => Fields::default(),
        Err(error) if error.code == ErrorCode::CheckerApprovalRequired => {
            return Ok(render_request_page(&session, error));
        }
        Err(_) => fields,
    };
    render_account(&session, account_id, &PageQuery::default(), &fields, Some(&deposit)).await
}
