//! Seven real banks, their operators' commands, and payments with simulated proofs.

use crate::common::{self, EXECUTABLE, Resources, retry_until_ok};
use anyhow::Context;
use futures::future::join_all;
use septet_api::{ApiClient, ClientOptions};
use septet_bench::simulator::{PaymentDrafter, ProvingCircuit, Roots, TEST_PARAMETERS};
use septet_console::ConsoleClient;
use septet_console::model::{OfficerRole, OrderFile, OrderRequest};
use septet_crypto::{AccountId, Amount, BankId, EscrowPlaintext, OrderId, QUORUM};
use septet_devnet::Devnet;
use septet_ledger::{CommitCertificate, view::GetStatus};
use septet_process::Cluster;
use serde_json::Value;
use std::{fs, path::PathBuf};

pub struct Consortium {
    pub cluster: Cluster,
    pub devnet: Devnet,
    client: ApiClient,
    drafter: PaymentDrafter,
    resources: Resources,
}

impl Consortium {
    pub async fn start() -> Self {
        let (cluster, devnet, resources) =
            common::start_devnet(|options| options.parameters = Some(&TEST_PARAMETERS)).await;
        fs::copy(devnet.banks[0].path.join("genesis.json"), resources.directory.path().join("genesis.json")).unwrap();
        let client = ApiClient::new(&devnet.network.wallet_urls[0][0], &ClientOptions::default()).unwrap();
        let fetch_escrow_key =
            async || client.send_query(&GetStatus).await?.parameters.escrow_key.context("no escrow key");
        let drafter =
            PaymentDrafter::new(devnet.network.genesis.get_ledger_id(), retry_until_ok(fetch_escrow_key).await);
        Self { cluster, devnet, client, drafter, resources }
    }

    /// Returns the path of `name` in the commands' working directory.
    pub fn get_path(&self, name: &str) -> PathBuf {
        self.resources.directory.path().join(name)
    }

    /// Runs `septet` as the operator of bank `number`, and returns its result or its error.
    pub async fn try_command(&self, number: usize, command_line: &str) -> Result<Value, Value> {
        let mut command = tokio::process::Command::new(EXECUTABLE);
        command
            .arg("--json")
            .args(command_line.split(' '))
            .current_dir(self.resources.directory.path())
            .kill_on_drop(true);
        command.env("SEPTET_BANK_DIRECTORY", &self.devnet.banks[number - 1].path);
        let output = command.env("SEPTET_BACKUP_PASSPHRASE", "test passphrase").output().await.unwrap();
        let parse = |bytes| serde_json::from_slice(bytes).unwrap_or_else(|_| panic!("{command_line}: {output:?}"));
        if output.status.success() { Ok(parse(&output.stdout)) } else { Err(parse(&output.stderr)) }
    }

    pub async fn run_command(&self, number: usize, command_line: &str) -> Value {
        self.try_command(number, command_line).await.unwrap_or_else(|error| panic!("{command_line}: {error}"))
    }

    pub async fn assert_command_fails(&self, number: usize, command_line: &str, expected_text: &str) {
        let error = self.try_command(number, command_line).await.expect_err(command_line).to_string();
        assert!(error.contains(expected_text), "{command_line}: {error}");
    }

    pub async fn commit_resolution(&self, file: &str) {
        for number in 1..=QUORUM {
            self.run_command(number, &format!("resolution approve {file}")).await;
        }
        self.run_command(1, &format!("resolution submit {file}")).await;
    }

    pub async fn commit_payments(&self, count: usize) -> Vec<(CommitCertificate, EscrowPlaintext)> {
        let (checkpoint, parameters) = retry_until_ok(async || {
            let checkpoint = self.client.send_query(&GetStatus).await?.certified_checkpoint.checkpoint;
            anyhow::Ok((checkpoint, self.client.get_parameters(&checkpoint.parameters_hash).await?))
        })
        .await;
        let roots = Roots { anchor: checkpoint.anchor, freeze_root: checkpoint.freeze_root };
        let generate_plaintext = |_| {
            let [sender, recipient] = rand::random::<[u64; 2]>().map(|value| AccountId(value.into()));
            EscrowPlaintext { sender, recipient, amount: Amount(rand::random::<u32>().into()) }
        };
        let plaintexts: Vec<_> = (0..count).map(generate_plaintext).collect();
        let drafts = self.drafter.draft_payments(&plaintexts, &mut rand::rng());
        let month = parameters.find_month_key(checkpoint.anchor.time_ms).map(|(month, key)| (month, *key));
        let circuit = ProvingCircuit { version: septet_proof::ACCOUNT_CIRCUIT_VERSION, month };
        let payments = self.drafter.complete_operations(&circuit, drafts.iter().map(|draft| (draft, roots)));
        let certificates = join_all(payments.iter().map(async |payment| {
            let certificate =
                retry_until_ok(async || self.client.submit_operation(payment, std::time::Duration::ZERO).await).await;
            certificate.verify(&self.devnet.banks[0].committees, &payment.get_operation().compute_hash()).unwrap();
            certificate
        }));
        certificates.await.into_iter().zip(plaintexts).collect()
    }

    pub fn sign_in(&self, bank: BankId, role: OfficerRole) -> ConsoleClient {
        common::sign_in(&self.devnet, bank, role)
    }

    /// Takes `request` through five banks' consoles, and saves its `file` as `file_name`.
    pub async fn execute_order(&self, request: &OrderRequest, file: OrderFile, file_name: &str) -> OrderId {
        let proposer = self.sign_in(BankId::ALL[0], OfficerRole::Maker);
        let order_id = common::commit_order(&self.devnet, request).await;
        let create_file = || fs::File::create(self.get_path(file_name)).unwrap();
        retry_until_ok(async || proposer.download_order_file(order_id, file, &mut create_file()).await).await;
        order_id
    }
}
