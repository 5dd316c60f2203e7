//! The target list of a stored order.

use std::collections::BTreeMap;

use maud::{Markup, html};
use septet_crypto::{AccountId, Address, OrderId};
use septet_ledger::{TargetLabel, view::AccountStatus};

use super::{
    detail::format_file_path,
    summary::{describe_scope, get_target_noun},
};
use crate::{
    Result,
    http::{Path, Query},
    model::{OrderFile, PageQuery},
    web::{
        components::{capitalize, format_count, render_badge, render_paged_table, render_search},
        layout::render_page,
        session::Session,
    },
};

/// Returns the characters with which every address of `account_id` starts. The rest encodes a key of the wallet.
fn format_address_prefix(account_id: AccountId) -> String {
    let [lowest, highest] = [0, u8::MAX].map(|byte| Address { account_id, encryption_key: [byte; 32] }.to_string());
    lowest.chars().zip(highest.chars()).take_while(|(left, right)| left == right).map(|pair| pair.0).collect()
}

/// Renders a target in each form in which a court may write it.
pub fn render_target(label: &TargetLabel) -> Markup {
    html! {
        code { (label) }
        @match label {
            TargetLabel::Account(account_id) => small { code { (format_address_prefix(*account_id)) "…" } },
            TargetLabel::Payment(_) => {},
        }
    }
}

fn render_account_status(status: &AccountStatus) -> Markup {
    html! {
        @if status.is_registered { "Registered" } @else { (render_badge("error", "Not registered")) }
        @if !status.freeze_order_ids.is_empty() {
            small { "Frozen by " (format_count(status.freeze_order_ids.len(), "order")) }
        }
    }
}

pub async fn show_targets(
    session: Session,
    Path(order_id): Path<OrderId>,
    Query(query): Query<PageQuery>,
) -> Result<Markup> {
    let order = session.console.queue.get_order(&session.officer, order_id)?.order;
    let page = session.console.queue.list_targets(&session.officer, order_id, &query)?;
    let statuses = session.console.queue.query_target_accounts(&page.items).await;
    let status_by_label: BTreeMap<_, _> = page.items.iter().zip(statuses.iter().flatten()).collect();
    let actions = html! {
        a.button href=(format_file_path(&order, OrderFile::Targets)) { "Download as CSV" }
        a.button href={ "/orders/" (order_id) } { "Back to the order" }
    };
    let noun = capitalize(get_target_noun(order.kind));
    let headings: &[&str] =
        if status_by_label.is_empty() { &[&noun] } else { &["Account id and start of its address", "On the ledger"] };
    let empty_text = "This bank has no valid target list for the order.";
    let content = html! {
        p.lead { (order.case_number) " · " (describe_scope(order.kind, order.target_count)) }
        @if let Err(error) = &statuses { p.notice.warning { "The accounts were not checked. " (capitalize(error)) "." } }
        (render_search(&query, "Find a target", html! {}))
        (render_paged_table(&session, (&query, &page), empty_text, headings, |label| html! {
            td { (render_target(label)) }
            @if let Some(status) = status_by_label.get(label) { td { (render_account_status(status)) } }
        }))
    };
    Ok(render_page(&session, "Targets", actions, content))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn address_prefix_matches_any_encryption_key() {
        let account_id = AccountId(7.into());
        let prefix = format_address_prefix(account_id);
        assert!(Address { account_id, encryption_key: [0x5a; 32] }.to_string().starts_with(&prefix));
        assert!(prefix.len() >= "septet1".len() + 256 / 5, "{prefix}");
    }
}
