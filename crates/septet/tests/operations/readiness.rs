use crate::{consortium::create_consortium, create_command};
use septet_config::BankDirectory;
use septet_devnet::{Cluster, Program};
use serde_json::Value;
use std::{
    fs,
    path::Path,
    time::{Duration, Instant},
};

const TIMEOUT: Duration = Duration::from_secs(300);

/// Waits until the problems of each process of `bank`, in role order, are one with the expected text, or none for "".
async fn wait_for_problems(path: &Path, bank: u8, expected_problems: &[&str]) {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        let output = create_command(path, &format!("bank status --directory {bank}")).output().unwrap();
        let status: Value = serde_json::from_slice(&output.stdout).unwrap();
        let matches_process = |(index, expected): (usize, &&str)| {
            let process = &status["processes"][index];
            let has_problem = process["state"] == "not_ready" && process["problems"].to_string().contains(expected);
            if expected.is_empty() { process["state"] == "ready" } else { has_problem }
        };
        if expected_problems.iter().enumerate().all(matches_process) {
            return assert!(!output.status.success());
        }
        assert!(Instant::now() < deadline, "bank {bank} has status {status}, expected {expected_problems:?}");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

#[tokio::test]
async fn reports_expired_certificate_and_unreachable_bank() {
    let consortium = create_consortium();
    let path = consortium.get_path();
    let mut parameters = rcgen::CertificateParams::new(["127.0.0.1".to_owned()]).unwrap();
    parameters.not_after = rcgen::date_time_ymd(2020, 1, 1);
    let key = rcgen::KeyPair::generate().unwrap();
    fs::write(path.join("1/wallet-api.pem"), parameters.self_signed(&key).unwrap().pem()).unwrap();
    fs::write(path.join("1/secrets/worker/wallet-api.key"), key.serialize_pem()).unwrap();
    // Bank 7 listens where no other bank looks for it, and reaches all of them.
    let config = fs::read_to_string(path.join("7/bank.toml")).unwrap();
    fs::write(path.join("7/bank.toml"), config.replace("\nlisten = \"127.0.0.1:", "\nlisten = \"127.0.0.2:")).unwrap();

    let banks = [1, 2, 3, 4, 5, 7].map(|bank| BankDirectory::open(&path.join(bank.to_string())).unwrap());
    let mut cluster = Cluster::new(&banks, Program::from_septet(env!("CARGO_BIN_EXE_septet")));
    cluster.start_all().unwrap();
    wait_for_problems(path, 1, &["", "wallet-api.pem expired at 2020-01-01", "", ""]).await;
    let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let url = format!("http://{}/metrics", banks[0].config.workers[0].metrics_listen);
    let metrics = client.get(url).send().await.unwrap().text().await.unwrap();
    let expiry = metrics.lines().find(|line| line.starts_with("septet_tls_certificate_expiry_time_seconds{")).unwrap();
    assert!(expiry.ends_with(" 1577836800"), "{expiry}");
    wait_for_problems(path, 7, &["of 0 other banks are connected to it"; 4]).await;
}
