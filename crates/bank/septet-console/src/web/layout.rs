//! The frame around every page.

use maud::{DOCTYPE, Markup, html};

use super::{components::capitalize, session::Session};
use crate::service::{Console, Officer, Permission};

const SECTIONS: &[(&str, &str, Option<Permission>)] = &[
    ("/orders", "Court orders", Some(Permission::ViewOrders)),
    ("/freezes", "Active freezes", Some(Permission::ViewOrders)),
    ("/holds", "Active holds", Some(Permission::ViewOrders)),
    ("/customers", "Customers", Some(Permission::ViewCustomers)),
    ("/payouts", "Withdrawals", Some(Permission::ViewCustomers)),
    ("/transfer-requests", "Transfer requests", Some(Permission::ViewCustomers)),
    ("/books", "Books", Some(Permission::ViewPositions)),
    ("/audit-log", "Audit log", Some(Permission::ViewAuditLog)),
    ("/officers", "Officers", Some(Permission::ConfirmOfficers)),
    ("/consortium", "Consortium", None),
    ("/password", "Your password", None),
];

/// Returns the path and the label of each section that `officer` may open.
pub(super) fn list_sections(officer: &Officer) -> impl Iterator<Item = (&'static str, &'static str)> {
    let is_permitted = |permission: Option<_>| permission.is_none_or(|permission| officer.has_permission(permission));
    SECTIONS.iter().copied().filter(move |section| is_permitted(section.2)).map(|(path, label, _)| (path, label))
}

fn render_document(console: &Console, title: &str, class: &str, body: Markup) -> Markup {
    html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { (title) " · " (console.banks.get_bank_name(console.bank)) }
                link rel="icon" href="/assets/icon.svg";
                link rel="stylesheet" href="/assets/console.css";
                script type="module" src="/assets/console.js" {}
            }
            body class=(class) { (body) }
        }
    }
}

fn render_brand(console: &Console) -> Markup {
    html! {
        .brand {
            img src="/assets/icon.svg" alt="" width="36" height="36";
            div { strong { (console.banks.get_bank_name(console.bank)) } small { "Septet console" } }
        }
        @if console.genesis.test_network.is_some() { p.test-network { "Test network" } }
    }
}

/// Renders a page for a visitor who is not signed in.
pub(super) fn render_public_page(console: &Console, title: &str, content: Markup) -> Markup {
    render_document(
        console,
        title,
        "public",
        html! {
            header { (render_brand(console)) }
            main.card { h1 { (title) } (content) }
        },
    )
}

/// Renders a page with the navigation. `actions` stand beside the title.
pub(super) fn render_page(session: &Session, title: &str, actions: Markup, content: Markup) -> Markup {
    render_document(
        &session.console,
        title,
        "application",
        html! {
            header.sidebar {
                a.skip-link href="#content" { "Skip to content" }
                (render_brand(&session.console))
                nav aria-label="Sections" {
                    @for (path, label) in list_sections(&session.officer) {
                        a href=(path) aria-current=[session.uri.path().starts_with(path).then_some("true")] { (label) }
                    }
                }
                form.account method="post" action="/sign-out" {
                    (session.render_csrf_field())
                    div { strong { (session.officer.username) } small { (capitalize(session.officer.role)) } }
                    button { "Sign out" }
                }
            }
            main #content tabindex="-1" {
                .page-header { h1 { (title) } .actions { (actions) } }
                p #connection-warning .notice.warning role="alert" hidden {
                    "The console is not responding, so this page may be out of date."
                }
                (content)
            }
        },
    )
}
