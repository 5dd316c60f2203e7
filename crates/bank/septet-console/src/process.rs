//! The console process.

use std::{cell::Cell, sync::Arc, time::Duration};

use axum::{
    extract::{Request, State},
    http::StatusCode,
    middleware::{Next, from_fn, from_fn_with_state},
    response::{IntoResponse as _, Response},
};
use commonware_runtime::Supervisor as _;
use septet_config::BankDirectory;
use septet_http::{HttpLimits, HttpServer, TlsIdentity};
use septet_ledger::Role;
use septet_link::{TokioContext, run_process};
use tokio::time::timeout;

use crate::{
    ErrorCode, Result, api,
    error::STORAGE_FAILURE,
    http,
    http::ConsoleState,
    service::{Console, audit::record_clean_stop, officers::TokenKind},
    web,
};

/// Database calls and other blocking work do not occupy these threads.
const ASYNC_THREAD_COUNT: usize = 4;
/// A request waits this long for a console that has just started.
const MAX_RECONCILIATION_WAIT: Duration = Duration::from_secs(3);
const MAX_LOGGED_PATH_LENGTH: usize = 200;

/// Runs the console of `directory` until the process receives SIGTERM or SIGINT.
pub fn run(directory: &BankDirectory) -> anyhow::Result<()> {
    // After a burst, requests rotate through hundreds of blocking threads, and each would fault in and zero huge pages.
    if let Err(error) = rustix::thread::disable_transparent_huge_pages(true) {
        tracing::debug!(%error, "cannot disable transparent huge pages");
    }
    crate::time::get_time_zone()?;
    let (console_path, is_start_logged) = (directory.get_data_directory(Role::Console, 0), Cell::new(false));
    let run_console = |context| serve_console(context, directory, &is_start_logged);
    run_process(&console_path.join("runtime"), ASYNC_THREAD_COUNT, run_console)?;
    if is_start_logged.get() {
        record_clean_stop(&console_path)?;
    }
    Ok(())
}

/// A restored database can hold revoked tokens and lack deposits, so it answers nothing until it is reconciled.
async fn wait_for_reconciliation(State(console): ConsoleState, request: Request, next: Next) -> Response {
    let path = request.uri().path();
    if path.starts_with("/assets/") || timeout(MAX_RECONCILIATION_WAIT, console.reconciliation.wait()).await.is_ok() {
        return next.run(request).await;
    }
    let error = console.reconciler.get_outdated_rules_error().unwrap_or_else(|| {
        ErrorCode::Unavailable.with_message(
            "the console has started, and serves no request until it has compared its records with the ledger; that \
             needs this bank's validator and a quorum of banks",
        )
    });
    if path.starts_with("/api/") { error.into_response() } else { web::render_startup_page(&console, &error) }
}

/// Logs each request of an authenticated officer that is refused, whichever check has refused it.
async fn log_refused_access(State(console): ConsoleState, request: Request, next: Next) -> Result<Response> {
    let (method, uri) = (request.method().clone(), request.uri().clone());
    let (kind, token) = if uri.path().starts_with("/api/") {
        (TokenKind::Api, api::get_bearer_token(request.headers()))
    } else {
        (TokenKind::Session, web::Cookie::Session.read_value(&console, request.headers()).unwrap_or_default())
    };
    let response = next.run(request).await;
    // The path of an invitation is a secret, and so can be a query, which has the search text.
    if response.status() == StatusCode::FORBIDDEN
        && !uri.path().starts_with("/enroll/")
        && let Ok(officer) = console.officers.authenticate_token(kind, &token)
    {
        let path: String = uri.path().chars().take(MAX_LOGGED_PATH_LENGTH).collect();
        console.audit_log.log_view(&officer, "refuse_access", path, method.as_str())?;
    }
    Ok(response)
}

async fn serve_console(
    context: TokioContext,
    directory: &BankDirectory,
    is_start_logged: &Cell<bool>,
) -> anyhow::Result<()> {
    let config = &directory.config.console;
    let tls = config.tls.as_ref().map(|tls| TlsIdentity::load(&tls.certificate, &tls.private_key)).transpose()?;
    let server = HttpServer::bind(config.web_listen, tls, HttpLimits::default())?;

    crate::storage::StorageKey::add_checksums(&directory.secrets)?;
    crate::storage::install_result_key(directory).await?;
    let console = Console::open(context.child("console"), directory)?;
    let weak_console = Arc::downgrade(&console);
    septet_config::set_readiness_check("rule_version", move || {
        Some(weak_console.upgrade()?.reconciler.get_outdated_rules_error()?.message)
    });
    console.peer_service.serve_peers(config.listen).await?;
    let router = api::create_router()
        .merge(web::create_router(console.clone()))
        .layer(from_fn_with_state(console.clone(), log_refused_access))
        .layer(from_fn_with_state(console.clone(), wait_for_reconciliation))
        .layer(from_fn(http::spawn_handler))
        .layer(from_fn_with_state(console.clone(), http::add_security_headers))
        .with_state(console.clone());

    tracing::info!(address = %server.get_address(), "the console is listening");
    let start_work = async {
        let newest_anchor = console.reconciler.reconcile_at_start().await;
        console.audit_log.log_start(&directory.get_data_directory(Role::Console, 0), newest_anchor)?;
        is_start_logged.set(true);
        console.start_background_tasks()?;
        tracing::info!("the console has reconciled with the ledger");
        let _ = console.reconciliation.set(());
        septet_config::set_ready(true);
        anyhow::Ok(())
    };
    tokio::select! {
        Err(error) = start_work => Err(error),
        never = server.serve(router) => match never {},
        cause = STORAGE_FAILURE.wait() => anyhow::bail!("{cause}"),
    }
}
