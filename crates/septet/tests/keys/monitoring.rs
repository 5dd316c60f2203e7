//! Compares the dashboard and the alert rules with the metrics of a running bank.

use septet_config::BankDirectory;

const MONITORING_FILES: [&str; 2] = [
    include_str!("../../../../deploy/monitoring/alerts.yml"),
    include_str!("../../../../deploy/monitoring/grafana-dashboard.json"),
];
/// These exist only after a bank has cheated, or with TLS. The Byzantine and readiness tests wait for them.
const CONDITIONAL_METRICS: [&str; 3] = [
    "septet_validator_violations_total",
    "septet_worker_invalid_batches_total",
    "septet_tls_certificate_expiry_time_seconds",
];

/// `bank` must have committed a payment and served a reveal.
pub async fn assert_monitored_series_exist(bank: &BankDirectory) {
    let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let mut exposition = String::new();
    for (role, worker_index) in bank.config.list_processes() {
        let url = format!("http://{}/metrics", bank.config.get_metrics_address(role, worker_index));
        exposition += &client.get(url).send().await.unwrap().text().await.unwrap();
    }
    for text in MONITORING_FILES.map(|text| text.replace('\\', "")) {
        for (offset, _) in text.match_indices("septet_") {
            let length = text[offset..].find(|character: char| !character.is_alphanumeric() && character != '_');
            let (name, remainder) = text[offset..].split_at(length.unwrap());
            let matcher = remainder.strip_prefix('{').and_then(|rest| rest.split('}').next()).unwrap_or_default();
            let is_exported =
                exposition.lines().any(|line| line.starts_with(&format!("{name}{{")) && line.contains(matcher));
            assert!(is_exported || CONDITIONAL_METRICS.contains(&name), "no process exports {name}{{{matcher}}}");
        }
    }
}
