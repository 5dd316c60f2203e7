//! Seven banks, whose first console serves TLS from a thread of this process.

use std::time::Duration;

use reqwest::{RequestBuilder, Response};
use septet_config::{TlsConfig, files};
use septet_console::{
    ConsoleClient, Credentials, generate_totp_code,
    model::{OfficerRole, SignInRequest},
    time::advance_clock,
};
use septet_crypto::Amount;
use septet_devnet::{Devnet, PortReservation, ProcessId};
use septet_ledger::Role;
use septet_process::{Cluster, Program};
use serde::Serialize;

use crate::common::{EXECUTABLE, create_devnet, retry_until_ok};

pub const MAKER_DAILY_LIMIT: u64 = 1000;
pub const CODE_PERIOD: Duration = Duration::from_secs(30);
pub const MINUTE: Duration = Duration::from_secs(60);
pub const DAY: Duration = Duration::from_hours(24);

pub struct TestConsole {
    _cluster: Cluster,
    devnet: Devnet,
    pub url: String,
    http: reqwest::Client,
    _resources: (tempfile::TempDir, PortReservation),
}

/// Returns the name and the value of the cookie that `response` sets.
pub fn get_cookie(response: &Response) -> String {
    response.headers()["set-cookie"].to_str().unwrap().split(';').next().unwrap().to_owned()
}

/// Advances the clock to a code that is not used yet, and returns the officer's correct factors.
pub fn create_sign_in(credentials: &Credentials) -> SignInRequest {
    advance_clock(CODE_PERIOD);
    SignInRequest {
        username: credentials.username.clone(),
        password: credentials.password.clone().unwrap(),
        code: generate_totp_code(credentials.totp_secret.as_ref().unwrap()).unwrap(),
    }
}

impl TestConsole {
    pub async fn start() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let ports = PortReservation::acquire().unwrap();
        let devnet = create_devnet(directory.path(), &ports, |options| {
            let config = &mut options.layouts[0].config.console;
            config.tls = Some(TlsConfig { certificate: "console.pem".into(), private_key: "console.key".into() });
            config.maker_daily_limit = Some(Amount(MAKER_DAILY_LIMIT));
        });
        let bank = devnet.banks[0].clone();
        let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
        files::write_public_file(&bank.path.join("console.pem"), identity.cert.pem().as_bytes()).unwrap();
        let private_key = identity.signing_key.serialize_pem();
        files::write_private_file(&bank.path.join("console.key"), private_key.as_bytes()).unwrap();

        let mut cluster = Cluster::new(&devnet.banks, Program::from_septet(EXECUTABLE));
        let own_process = ProcessId::new(bank.get_bank(), Role::Console);
        for process in devnet.banks.iter().flat_map(ProcessId::list).filter(|&process| process != own_process) {
            cluster.start_process(process).unwrap();
        }
        let url = devnet.get_console_url(bank.get_bank()).replace("http:", "https:");
        std::thread::spawn(move || septet_console::run(&bank).unwrap());

        let certificate = reqwest::Certificate::from_der(identity.cert.der()).unwrap();
        let http = reqwest::Client::builder().no_proxy().redirect(reqwest::redirect::Policy::none());
        let http = http.tls_certs_only([certificate]).build().unwrap();
        let console = Self { _cluster: cluster, devnet, url, http, _resources: (directory, ports) };
        let maker = console.create_client(&console.read_credentials(OfficerRole::Maker));
        retry_until_ok(async || maker.get_profile().await).await;
        console
    }

    pub fn read_credentials(&self, role: OfficerRole) -> Credentials {
        let path = &self.devnet.banks[0].path;
        Credentials {
            console_url: self.url.clone(),
            ca_certificate: Some(path.join("console.pem")),
            ..Credentials::read(&Credentials::get_test_officer_path(path, role)).unwrap()
        }
    }

    pub fn create_client(&self, credentials: &Credentials) -> ConsoleClient {
        ConsoleClient::new(credentials).unwrap()
    }

    pub fn request_page(&self, path: &str, cookie: &str) -> RequestBuilder {
        self.http.get(format!("{}{path}", self.url)).header("cookie", cookie)
    }

    pub async fn send_form(&self, path: &str, cookie: &str, fields: impl Serialize) -> Response {
        let request = self.http.post(format!("{}{path}", self.url)).header("cookie", cookie);
        let request = request.header("content-type", "application/x-www-form-urlencoded");
        request.body(serde_urlencoded::to_string(fields).unwrap()).send().await.unwrap()
    }
}
