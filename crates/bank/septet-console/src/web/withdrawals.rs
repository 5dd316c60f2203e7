//! The page of the withdrawals that this bank owes.

use axum::routing::get;
use maud::{Markup, html};

use super::{
    Routes,
    components::{format_money, render_paged_table, render_search},
    layout::render_page,
    session::Session,
};
use crate::{
    Result,
    http::Query,
    model::{PageQuery, WithdrawalRecord},
    service::{Permission, is_control_character},
    time::format_time,
};

pub(super) const UNPAID_PATH: &str = "/payouts/unpaid";

pub(super) fn create_routes() -> Routes {
    Routes::new().route(UNPAID_PATH, get(show_unpaid_withdrawals))
}

async fn show_unpaid_withdrawals(session: Session, Query(query): Query<PageQuery>) -> Result<Markup> {
    let page = session.console.books.list_unpaid_withdrawals(&session.officer, &query).await?;
    let render_cells = |withdrawal: &WithdrawalRecord| {
        html! {
            td.nowrap { code { (withdrawal.reference) } small { (format_time(withdrawal.time_ms)) } }
            td.number { (format_money(&session.console.genesis.currency, withdrawal.amount)) }
            td {
                @if let Some(claim) = &withdrawal.claim {
                    (claim.beneficiary.replace(is_control_character, "\u{fffd}"))
                    @if session.officer.has_permission(Permission::MakePayouts) {
                        form method="post" action="/payouts" {
                            (session.render_csrf_field())
                            input type="hidden" name="claim" value=(claim);
                            button aria-label={ "Pay out " (withdrawal.reference) } { "Pay out" }
                        }
                    }
                } @else { "Unknown until the customer brings the claim" }
            }
        }
    };
    let headings = ["Withdrawal", ">Amount", "Beneficiary"];
    let content = html! {
        p.lead { "This bank owes these withdrawals, oldest first. None shows the account that made it." }
        (render_search(&query, "Payment reference", html! {}))
        (render_paged_table(&session, (&query, &page), "Every withdrawal is paid out or returned.", &headings, render_cells))
    };
    Ok(render_page(&session, "Unpaid withdrawals", html! { a.button href="/payouts" { "Recorded payouts" } }, content))
}
