//! Asks bank processes whether they are ready.

use crate::ProcessId;
use anyhow::{Result, bail};
use futures::future::join_all;
use septet_config::BankDirectory;
use serde::Serialize;
use std::{
    fmt,
    net::SocketAddr,
    time::{Duration, Instant},
};

const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const PROBE_INTERVAL: Duration = Duration::from_millis(100);

/// The answer of a process's `/ready` endpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ProcessState {
    /// It is able to do its job.
    Ready,
    /// It runs, but cannot do its job.
    NotReady,
    /// It does not answer.
    Down,
}

impl ProcessState {
    /// Returns the state, followed by `problems` if there are any.
    pub fn describe(self, problems: &[String]) -> String {
        if problems.is_empty() { self.to_string() } else { format!("{self}: {}", problems.join("; ")) }
    }
}

impl fmt::Display for ProcessState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// One process and its state.
#[derive(Clone, Debug, Serialize)]
pub struct ProcessStatus {
    /// The process.
    #[serde(flatten)]
    pub process: ProcessId,
    /// Its state.
    pub state: ProcessState,
    /// Why it is not ready.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub problems: Vec<String>,
}

impl ProcessStatus {
    /// Returns the state, followed by the problems if there are any.
    pub fn describe_state(&self) -> String {
        self.state.describe(&self.problems)
    }
}

fn create_client() -> Result<reqwest::Client> {
    Ok(reqwest::Client::builder().no_proxy().tls_certs_only([]).timeout(PROBE_TIMEOUT).build()?)
}

async fn fetch_state(
    client: &reqwest::Client,
    address: SocketAddr,
    expected_identity: &str,
) -> (ProcessState, Vec<String>) {
    let response = client.get(format!("http://{address}/ready")).send().await.ok();
    let (state, problems) = match response.filter(|response| {
        response.headers().get(ProcessId::IDENTITY_HEADER).is_some_and(|identity| *identity == *expected_identity)
    }) {
        Some(response) if response.status().is_success() => (ProcessState::Ready, String::new()),
        Some(response) => (ProcessState::NotReady, response.text().await.unwrap_or_default()),
        None => (ProcessState::Down, String::new()),
    };
    (state, problems.lines().map(String::from).collect())
}

/// Returns the state of the process with `expected_identity` whose metrics are at `address`, and why it is not ready.
pub async fn probe_endpoint(address: SocketAddr, expected_identity: &str) -> Result<(ProcessState, Vec<String>)> {
    Ok(fetch_state(&create_client()?, address, expected_identity).await)
}

async fn probe_process(client: &reqwest::Client, directory: &BankDirectory, process: ProcessId) -> ProcessStatus {
    let address = directory.config.get_metrics_address(process.role, process.worker_index);
    let (state, problems) = fetch_state(client, address, &process.format_identity(directory)).await;
    ProcessStatus { process, state, problems }
}

/// Returns the state of every process of `banks`.
pub async fn probe_banks(banks: &[BankDirectory]) -> Result<Vec<ProcessStatus>> {
    let client = create_client()?;
    let mut probes = Vec::new();
    for directory in banks {
        probes.extend(ProcessId::list(directory).into_iter().map(|process| probe_process(&client, directory, process)));
    }
    Ok(join_all(probes).await)
}

/// Waits until every process of `banks` that `is_awaited` selects is ready, or until `check_alive` fails.
pub async fn wait_until_ready(
    banks: &[BankDirectory],
    timeout: Duration,
    is_awaited: impl Fn(ProcessId) -> bool,
    mut check_alive: impl FnMut() -> Result<()>,
) -> Result<()> {
    let deadline = Instant::now() + timeout;
    loop {
        let mut statuses = probe_banks(banks).await?;
        check_alive()?;
        statuses.retain(|status| status.state != ProcessState::Ready && is_awaited(status.process));
        if statuses.is_empty() {
            return Ok(());
        }
        if Instant::now() >= deadline {
            let names: Vec<_> =
                statuses.iter().map(|status| format!("{} ({})", status.process, status.describe_state())).collect();
            bail!("not ready after {timeout:?}: {}", names.join(", "));
        }
        tokio::time::sleep(PROBE_INTERVAL).await;
    }
}
