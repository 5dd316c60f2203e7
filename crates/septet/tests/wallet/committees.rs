//! A wallet and the offline verifiers after changes of the committee.

use crate::common::{EXECUTABLE, TIMEOUT, retry_until_ok, wait_until};
use crate::gateway::Behavior;
use crate::network::{HOME_BANK, Network};
use crate::user::{User, get_text};
use septet_account::{Input, Keys, parse_mnemonic};
use septet_api::{ErrorCode, reads::Table};
use septet_config::files;
use septet_crypto::{BankId, QUORUM};
use septet_ledger::{CommitCertificate, CommitteeEpoch, NetworkFile, Role, WithChanges};
use septet_wallet::SharedNetwork;
use serde_json::Value;
use std::time::Duration;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{sleep, timeout};

/// The banks' operators, who keep their files in the directory of `user`.
struct Operators<'a> {
    network: &'a Network,
    user: &'a User,
}

impl Operators<'_> {
    async fn try_command(&self, number: usize, command_line: &str) -> Result<Value, String> {
        let mut command = tokio::process::Command::new(EXECUTABLE);
        command.arg("--json").args(command_line.split(' ')).current_dir(self.user.get_path("")).kill_on_drop(true);
        command.env("SEPTET_BANK_DIRECTORY", &self.network.devnet.banks[number - 1].path);
        let output = command.output().await.unwrap();
        if output.status.success() {
            Ok(serde_json::from_slice(&output.stdout).unwrap())
        } else {
            Err(String::from_utf8(output.stderr).unwrap())
        }
    }

    async fn run_command(&self, number: usize, command_line: &str) -> Value {
        self.try_command(number, command_line).await.expect(command_line)
    }

    async fn assert_command_fails(&self, command_line: &str, expected_text: &str) {
        let error = self.try_command(1, command_line).await.expect_err(command_line);
        assert!(error.contains(expected_text), "{command_line}: {error}");
    }

    /// Starts `epoch` with the `changes` of the bank that has the same number.
    async fn replace_member(&self, epoch: usize, changes: &str) {
        let proposal = format!("resolution propose member {changes} --output {epoch}.json");
        let id = get_text(&self.run_command(epoch, &proposal).await["id"]);
        let approval = format!("resolution approve {epoch}.json");
        self.assert_command_fails(&approval, "--expected-id is required").await;
        self.assert_command_fails(&format!("{approval} --expected-id {}", "0".repeat(64)), "id is not").await;
        for number in 1..=QUORUM {
            self.run_command(number, &format!("{approval} --expected-id {id}")).await;
        }
        self.run_command(7, &format!("resolution submit {epoch}.json")).await;
        for number in 1..=7 {
            let has_epoch = async || self.run_command(number, "committee show").await["epoch"] == epoch;
            wait_until("every bank knows the change", has_epoch).await;
        }
        self.network.wait_for_all_banks().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn follows_changes_of_the_committee() {
    let mut network = Network::start().await;
    let (payer, payee) = tokio::join!(User::create(&network, 10_000), User::create(&network, 0));
    let request = payee.create_request("10", "from epoch 0").await;
    let founding_keys =
        BankId::ALL.map(|bank| (bank, network.devnet.get_bank(bank).read_signing_key(Role::Validator).unwrap()));
    let operators = Operators { network: &network, user: &payer };
    operators.assert_command_fails("resolution propose successor --output refused.json", "has listed the keys").await;
    operators.replace_member(1, "--keys consensus,worker").await;
    // The wallets know only their gateways, so the bank's own address is new to them.
    payer.write_file("descriptor.json", std::fs::read(network.devnet.banks[1].path.join("descriptor.json")).unwrap());
    operators.replace_member(2, "--keys consensus --name Renamed --addresses descriptor.json").await;
    network.cluster.wait_until_ready(TIMEOUT).await.unwrap();

    let operators = Operators { network: &network, user: &payer };
    let payment = payer.run_command(&["pay", &request]).await;
    network.wait_for_anchor().await;
    assert_eq!(payee.sync_balance().await, "10.00");
    payer.run_command(&["receipt", &get_text(&payment["reference"]), "--output", "receipt"]).await;
    assert_eq!(payer.run_command(&["verify-receipt", "receipt"]).await["amount"], "10.00");

    let read_network = |name| files::read_json::<NetworkFile>(&payer.get_path(name)).unwrap();
    let (learned, mut expected_urls) =
        (read_network("septet-wallet/network.json"), read_network("network.json").wallet_urls);
    expected_urls[1].clone_from(&network.devnet.network.wallet_urls[1]);
    assert_eq!((learned.committee_changes.len(), &learned.wallet_urls), (2, &expected_urls));
    operators.run_command(1, "committee export --output committees.bin --network network.json").await;
    let exported = read_network("network.json");
    assert_eq!(exported.wallet_urls, expected_urls);
    assert_eq!(exported.verify_committees().unwrap().get_newest(), learned.verify_committees().unwrap().get_newest());

    files::write_json(&payer.get_path("genesis.json"), &learned.genesis).unwrap();
    let bytes = hex::decode(get_text(&payment["certificate"])).unwrap();
    let verification = "audit certificate certificate --genesis genesis.json";
    let verification_with_chain = format!("{verification} --committees committees.bin");
    payer.write_file("certificate", &bytes);
    assert_eq!(operators.run_command(1, verification).await["committee_epoch"], 2);
    let mut certificate = WithChanges::<CommitCertificate>::from_bytes(&bytes).unwrap().value;
    payer.write_file("certificate", certificate.to_bytes());
    operators.assert_command_fails(verification, "supply them with --committees").await;
    operators.run_command(1, &verification_with_chain).await;
    for (epoch, expected_text) in [(0, "not part of committee epoch 0"), (2, "signature")] {
        let certified = &mut certificate.certified_checkpoint;
        certified.checkpoint.committee_epoch = CommitteeEpoch(epoch);
        let digest = certified.checkpoint.compute_hash();
        certified.signatures = founding_keys[1..=QUORUM].iter().map(|(bank, key)| (*bank, key.sign(&digest))).collect();
        payer.write_file("certificate", certificate.to_bytes());
        operators.assert_command_fails(&verification_with_chain, expected_text).await;
    }
    assert_eq!(operators.run_command(1, "audit ledger").await["checkpoint"]["committee_epoch"], 2);
}

/// Each receipt of an earlier committee takes several private reads, whose sum can exceed the timeout of a host's page.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn receives_receipts_of_an_earlier_committee_through_slow_banks() {
    const TIMEOUT_SECONDS: u32 = 8;
    const READ_DELAY: Duration = Duration::from_secs(2);
    let mut network = Network::start().await;
    let (payer, payee) = tokio::join!(User::create(&network, 10_000), User::create(&network, 0));
    for memo in ["first", "second", "third"] {
        payer.run_command(&["pay", &payee.create_request("1", memo).await]).await;
    }
    Operators { network: &network, user: &payer }.replace_member(1, "--keys consensus").await;
    network.cluster.wait_until_ready(TIMEOUT).await.unwrap();

    payee.set_connection(None, TIMEOUT_SECONDS);
    payee.gateways.set_policy(|exchange| match exchange.list_tables().first() {
        // On a large ledger, no scan of the outputs can replace the hosts.
        Some(Table::Outputs { .. }) => Behavior::Reject(ErrorCode::Unavailable),
        Some(Table::Notes { .. }) => {
            let (sender, receiver) = oneshot::channel();
            tokio::spawn(async move {
                sleep(READ_DELAY).await;
                drop(sender);
            });
            Behavior::ForwardAfter(receiver)
        }
        _ => Behavior::Forward,
    });
    // A busy machine can make one request exceed the timeout, which fails only that sync.
    let balance = retry_until_ok(async || payee.try_command(&["sync"]).await).await["balance"].take();
    assert_eq!(balance["available"], "3.00");
}

/// A listener reads the mailboxes itself after its polls have failed, and does not advance the polls meanwhile.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reads_mail_while_a_suspended_poll_looks_up_a_receipt() {
    let mut network = Network::start().await;
    let (payer, payee) = tokio::join!(User::create(&network, 10_000), User::create(&network, 0));
    payer.run_command(&["pay", &payee.create_request("1", "").await]).await;
    Operators { network: &network, user: &payer }.replace_member(1, "--keys consensus").await;
    network.cluster.wait_until_ready(TIMEOUT).await.unwrap();
    let phrase = get_text(&payee.run_command(&["show", "--seed-phrase"]).await["seed_phrase"]);
    let keys = Keys::derive(&parse_mnemonic(&phrase).unwrap().to_seed(""), HOME_BANK);
    let network_file: NetworkFile = files::read_json(&payee.get_path("network.json")).unwrap();
    let settings = files::read_json(&payee.get_path("septet-wallet/connection.json")).unwrap();
    let shared = SharedNetwork::new(network_file.into(), settings).unwrap();
    let wallet = septet_wallet_network::Network::new(shared, keys.into(), []);
    // The receipt needs no lookup until the wallet has learned of the new committee.
    wait_until("the wallet has the new committee", async || {
        wallet.prefetch_witness().await.is_ok() && !wallet.get_shared().get_committees().get_changes().is_empty()
    })
    .await;

    let (sender, mut reads) = mpsc::unbounded_channel();
    payee.gateways.set_policy(move |exchange| match exchange.list_tables().first() {
        // On a large ledger, no scan of the outputs can replace the hosts.
        Some(Table::Outputs { .. }) => Behavior::Reject(ErrorCode::Unavailable),
        Some(Table::Notes { .. }) => {
            let (release_sender, receiver) = oneshot::channel();
            sender.send(release_sender).ok();
            Behavior::ForwardAfter(receiver)
        }
        _ => Behavior::Forward,
    });
    let mut listener = wallet.listen_for_mail(false);
    let wait_for_mail = async {
        loop {
            listener.wait_for_mail().await;
        }
    };
    tokio::select! {
        _ = wait_for_mail => {}
        _ = reads.recv() => drop(reads),
    }
    let read_mail = retry_until_ok(async || wallet.read_mail().await);
    let mail = timeout(TIMEOUT, read_mail).await.expect("the read waits for the suspended poll");
    assert!(mail.inputs.iter().any(|input| matches!(input, Input::Receive(_))));
}
