//! Structured logs and the `/metrics`, `/health` and `/ready` endpoints.

use crate::{ProcessId, journald::LogWriter};
use anyhow::{Context, Result};
use axum::{Router, http::StatusCode, routing::get};
use metrics_exporter_prometheus::{Matcher, PrometheusBuilder, PrometheusHandle};
use septet_config::list_readiness_problems;
use septet_http::{HttpLimits, HttpServer};
use septet_link::get_available_bytes;
use std::{
    net::SocketAddr,
    path::PathBuf,
    time::{Duration, UNIX_EPOCH},
};
use tracing::Level;
use tracing_subscriber::{EnvFilter, filter::filter_fn, layer::SubscriberExt as _, util::SubscriberInitExt as _};

const DEFAULT_LOG_FILTER: &str = "error,septet=info";
const UPKEEP_INTERVAL: Duration = Duration::from_secs(1);
const DURATION_BUCKETS: [f64; 19] =
    [0.001, 0.002, 0.005, 0.01, 0.015, 0.02, 0.03, 0.04, 0.05, 0.07, 0.1, 0.15, 0.2, 0.3, 0.5, 1.0, 2.0, 5.0, 10.0];

/// Writes one JSON object per event to standard error. `SEPTET_LOG` selects the events.
pub fn install_logging() -> Result<()> {
    // The debug events of libraries show single requests, and the parameters of database queries.
    let library_filter = filter_fn(|event| event.target().starts_with("septet") || *event.level() <= Level::INFO);
    let directives = std::env::var("SEPTET_LOG").unwrap_or_else(|_| DEFAULT_LOG_FILTER.into());
    let filter = EnvFilter::try_new(&directives).with_context(|| format!("SEPTET_LOG={directives:?} is invalid"))?;
    // The subscriber would report a failed write with `eprintln!`, which panics if the log's disk is full.
    let builder = tracing_subscriber::fmt().log_internal_errors(false);
    let builder = builder.json().flatten_event(true).with_env_filter(filter).with_writer(LogWriter::install());
    builder.finish().with(library_filter).init();
    Ok(())
}

/// Also logs each readiness problem that is not among `logged_problems`.
async fn update_metrics(recorder: PrometheusHandle, data_directory: PathBuf, mut logged_problems: Vec<String>) {
    loop {
        recorder.run_upkeep();
        let problems = list_readiness_problems();
        metrics::gauge!("septet_ready").set(u8::from(problems.is_empty()));
        for problem in problems.iter().filter(|&problem| !logged_problems.contains(problem)) {
            tracing::warn!(problem, "not ready");
        }
        logged_problems = problems;
        if let Some(available_bytes) = get_available_bytes(&data_directory) {
            metrics::gauge!("septet_disk_available_bytes").set(available_bytes as f64);
        }
        tokio::time::sleep(UPKEEP_INTERVAL).await;
    }
}

/// Adds this machine's time, because Prometheus's timestamps may come from another clock.
fn render_metrics(recorder: &PrometheusHandle) -> String {
    metrics::gauge!("septet_clock_time_seconds").set(UNIX_EPOCH.elapsed().unwrap_or_default());
    recorder.render()
}

/// Where one process serves its metrics, and how it names itself there.
pub(crate) struct MetricsEndpoint {
    pub address: SocketAddr,
    pub member: String,
    pub role: String,
    /// The value of [`ProcessId::IDENTITY_HEADER`].
    pub identity: String,
    /// The directory whose free space is a metric.
    pub data_directory: PathBuf,
}

/// Serves the endpoints on a thread of their own, so that they answer while the role is overloaded.
pub(crate) fn serve_metrics(endpoint: MetricsEndpoint) -> Result<()> {
    let MetricsEndpoint { address, member, role, identity, data_directory } = endpoint;
    let recorder = PrometheusBuilder::new()
        .set_buckets_for_metric(Matcher::Suffix("_seconds".into()), &DURATION_BUCKETS)?
        .add_global_label("member", member)
        .add_global_label("role", role)
        .install_recorder()?;
    let headers = [(ProcessId::IDENTITY_HEADER, identity)];
    let report_readiness = async move || {
        let problems = list_readiness_problems();
        (
            if problems.is_empty() { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE },
            headers,
            problems.join("\n"),
        )
    };
    let upkeep = update_metrics(recorder.clone(), data_directory, list_readiness_problems());
    let router = Router::new()
        .route("/metrics", get(async move || render_metrics(&recorder)))
        .route("/health", get(StatusCode::OK))
        .route("/ready", get(report_readiness));

    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let server = runtime.block_on(async { HttpServer::bind(address, None, HttpLimits::default()) })?;
    runtime.spawn(upkeep);
    std::thread::Builder::new().name("metrics".into()).spawn(move || runtime.block_on(server.serve(router)))?;
    Ok(())
}
