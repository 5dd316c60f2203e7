//! The consortium's health.

use axum::routing::get;
use maud::{Markup, html};
use septet_crypto::QUORUM;

use super::{
    Routes,
    components::{format_count, group_digits, render_badge, render_statistic, render_table},
    layout::render_page,
    session::Session,
};
use crate::{
    Result,
    model::{BankHealth, WorkerHealth},
    service::ExportedFile,
};

/// The path of the only file that offline verification trusts.
pub(super) const GENESIS_PATH: &str = "/consortium/genesis.json";

pub(super) fn create_routes() -> Routes {
    Routes::new().route("/consortium", get(show_health)).route(GENESIS_PATH, get(download_genesis))
}

fn format_measurement(value: Option<impl ToString>, unit: &str) -> String {
    value.map_or_else(|| "–".into(), |value| group_digits(value.to_string()) + unit)
}

fn render_reachability(is_reachable: bool) -> Markup {
    if is_reachable { render_badge("success", "Reachable") } else { render_badge("error", "Unreachable") }
}

/// Names each kind of process of which fewer than five banks have one, with the work that waits for it.
fn render_outages(banks: &[BankHealth]) -> Markup {
    type IsAvailable = fn(&BankHealth) -> bool;
    let roles: [(&str, &str, IsAvailable); _] = [
        ("a running ledger", "Payments and orders may wait.", BankHealth::has_ready_validator),
        ("a reachable worker", "Payments and orders may wait.", |bank| {
            bank.workers.is_none_or(|workers| workers.connected_count > 0)
        }),
        ("a reachable custodian", "Results cannot be decrypted.", |bank| bank.is_custodian_reachable),
        ("a reachable console", "Orders may not get five approvals.", |bank| bank.is_console_reachable),
    ];
    html! {
        @for (process, consequence, is_available) in roles {
            @if banks.iter().filter(|bank| is_available(bank)).count() < QUORUM {
                p.notice.error { "Fewer than five banks have " (process) ". " (consequence) }
            }
        }
    }
}

fn render_bank(session: &Session, bank: &BankHealth) -> Markup {
    let ledger_badge = match bank.validator {
        Some(validator) if validator.is_ready => render_badge("success", "Running"),
        Some(_) => render_badge("warning", "Catching up"),
        None => render_badge("error", "Unreachable"),
    };
    let worker_badge = match bank.workers {
        None => render_badge("neutral", "Unknown"),
        Some(WorkerHealth { connected_count: 0, .. }) => render_badge("error", "Unreachable"),
        Some(WorkerHealth { connected_count, total_count }) if connected_count < total_count => {
            render_badge("warning", format!("{connected_count} of {total_count} reachable"))
        }
        Some(_) => render_reachability(true),
    };
    html! {
        tr {
            th scope="row" { (bank.name) @if bank.bank == session.console.bank { small { "This bank" } } }
            td { (ledger_badge) }
            td { (worker_badge) }
            td { (render_reachability(bank.is_custodian_reachable)) }
            td { (render_reachability(bank.is_console_reachable)) }
            td.number { (format_measurement(bank.validator.map(|validator| validator.height), "")) }
            td.number { (format_measurement(bank.validator.map(|validator| validator.round_trip_ms), " ms")) }
            td {
                @if bank.blame_count == 0 { "Never" }
                @else { (render_badge("error", format_count(bank.blame_count as usize, "order"))) }
            }
        }
    }
}

async fn show_health(session: Session) -> Result<Markup> {
    let health = session.console.health.get_health().await?;
    let running_count = health.banks.iter().filter(|bank| bank.is_running()).count();
    let height = health.banks[session.console.bank.to_index()].validator.map(|validator| validator.height);
    let rate = health.operations_per_second.map(|rate| format!("{rate:.1}"));
    let content = html! {
        div #health data-live {
            (render_outages(&health.banks))
            @if height.is_none() {
                p.notice.error { "This bank's ledger is unreachable, so it cannot check orders. Tell your operator." }
            } @else if health.commit_latency_ms.is_none() {
                p.notice.warning { "This bank has seen no new block in the last 10 seconds." }
            }
            dl.statistics {
                (render_statistic("Banks fully running", format!("{running_count} of {}", health.banks.len())))
                (render_statistic("Ledger height", format_measurement(height, "")))
                (render_statistic("Operations per second", format_measurement(rate, "")))
                (render_statistic("Time to certify a block", format_measurement(health.commit_latency_ms, " ms")))
            }
            (render_table(
                &["Bank", "Ledger", "Workers", "Custodian", "Console", ">Height", ">Round trip", "Named for bad shares"],
                html! { @for bank in &health.banks { (render_bank(&session, bank)) } },
            ))
        }
        p.hint {
            "Payments need the ledgers and workers of five banks, an order needs five consoles, and its result five "
            "custodians. Network "
            (session.console.genesis.network_name) ", ledger id " code { (session.console.genesis.get_ledger_id()) }
        }
    };
    let actions = html! { a.button href=(GENESIS_PATH) { "Download genesis.json" } };
    Ok(render_page(&session, "Consortium", actions, content))
}

async fn download_genesis(session: Session) -> ExportedFile {
    ExportedFile {
        name: "genesis.json".into(),
        media_type: "application/json",
        write_content: Box::new(move |output| Ok(serde_json::to_writer_pretty(output, &*session.console.genesis)?)),
    }
}
