//! The cells of result tables.

use maud::{Markup, html};
use septet_crypto::{AccountId, Amount};
use septet_ledger::OrderKind;

use super::selection::render_checkbox;
use crate::{
    model::{CounterpartyTotal, ResultRow},
    service::{Console, results::AccountSelection},
    time::format_time_with_seconds,
    web::components::{abbreviate_id, format_count, format_money},
};

pub const TOTAL_HEADINGS: &[&str] = &["Account", ">Sent", ">Received", ">Withdrawn"];

pub fn get_row_headings(kind: OrderKind) -> &'static [&'static str] {
    match kind {
        OrderKind::Identify => &["Account", "Name and address", "Date of birth", "Identity number", "Home bank"],
        OrderKind::Reveal => &["Reference", "Time", "Sender", "Recipient", ">Amount"],
        _ => &[],
    }
}

#[derive(Clone, Copy)]
pub enum AccountStyle<'a> {
    /// The whole account id, for print.
    Complete,
    /// The start of the id, linked to the account's rows.
    Link,
    /// The link and a checkbox.
    Selectable(&'a AccountSelection),
}

pub struct ResultTable<'a> {
    pub console: &'a Console,
    pub account_style: AccountStyle<'a>,
}

impl ResultTable<'_> {
    fn render_account(&self, account_id: AccountId) -> Markup {
        if let AccountStyle::Complete = self.account_style {
            return html! { td { code { (account_id) } } };
        }
        let short_id = abbreviate_id(account_id);
        html! {
            td.nowrap {
                @if let AccountStyle::Selectable(selection) = self.account_style {
                    (render_checkbox(account_id, &short_id, selection))
                }
                a href={ "result?search=" (account_id) } title=(account_id) { code { (short_id) } }
            }
        }
    }

    pub fn render_row(&self, row: &ResultRow) -> Markup {
        let currency = &self.console.genesis.currency;
        match row {
            &ResultRow::Payment { reference, time_ms, sender, recipient, amount, withdrawal_amount } => html! {
                td.nowrap { code { (reference) } }
                td.time { (format_time_with_seconds(time_ms)) }
                (self.render_account(sender))
                (self.render_account(recipient))
                td.number {
                    (format_money(currency, amount))
                    @if sender == recipient { small { "to itself, not in the totals" } }
                    @if withdrawal_amount > Amount::ZERO { small { (format_money(currency, withdrawal_amount)) " withdrawn" } }
                }
            },
            ResultRow::Identity { account, home_bank, record } => html! {
                (self.render_account(*account))
                @if let Some(record) = record {
                    td { (record.name) small { (record.address) } }
                    td { (record.date_of_birth) }
                    td { (record.identity_number) }
                } @else {
                    td.urgent colspan="3" { "The home bank did not escrow a valid identity record." }
                }
                td { (self.console.banks.get_bank_name(*home_bank)) }
            },
        }
    }

    pub fn render_total(&self, total: &CounterpartyTotal) -> Markup {
        let currency = &self.console.genesis.currency;
        let directions = [(total.sent_amount, total.sent_count), (total.received_amount, total.received_count)];
        html! {
            (self.render_account(total.account_id))
            @for (amount, count) in directions {
                td.number { (format_money(currency, amount)) small { (format_count(count as usize, "payment")) } }
            }
            td.number { (format_money(currency, total.withdrawn_amount)) }
        }
    }
}
