//! What a wallet sends through relays and hosts, and how it pays when they fail.

use crate::common::{TIMEOUT, retry_until_ok};
use crate::network::{HOME_BANK, Network};
use futures::future::BoxFuture;
use rustix::process::{Pid, Signal, kill_process};
use septet_bench::simulator::ACCOUNT_SIMULATOR;
use septet_crypto::{Amount, BankId};
use septet_proof::{Proof, ProvingKey};
use septet_wallet::{
    ConnectionSettings, Instruction, Options, PaymentId, ProofTask, Prover, SharedNetwork, SyncOptions, Wallet,
};
use std::sync::Arc;

struct SimulatedProver {
    circuit_version: u8,
}

impl Prover for SimulatedProver {
    fn prove(&self, task: ProofTask) -> BoxFuture<'static, Result<Proof, String>> {
        let ProofTask::Account(task) = task else { unreachable!("the wallet does not sweep") };
        let partial = ACCOUNT_SIMULATOR.start_proofs(1, &mut rand::rng()).remove(0);
        let proof = ACCOUNT_SIMULATOR.finish_proofs(self.circuit_version, &[(&partial, task.0)]).remove(0);
        Box::pin(async move { Ok(proof) })
    }
}

fn connect(network: &Network) -> SharedNetwork {
    let settings = ConnectionSettings { timeout_seconds: TIMEOUT.as_secs() as u32, ..Default::default() };
    SharedNetwork::new(network.devnet.network.clone().into(), settings).unwrap()
}

/// Returns a wallet with its own connections and no records.
async fn open_wallet(network: &Network, seed_byte: u8, mut options: Options) -> Wallet {
    let shared = connect(network);
    let circuit_version = shared.fetch_circuit(false).await.unwrap().circuit_version;
    options.prover = Some(Arc::new(SimulatedProver { circuit_version }));
    options.settings.max_delay_ms = 0;
    Wallet::create_in_memory(&shared, &[seed_byte; 64], HOME_BANK, options).unwrap()
}

async fn create_wallet(network: &Network, seed_byte: u8, options: Options) -> Wallet {
    let wallet = open_wallet(network, seed_byte, options).await;
    network.register_account(wallet.get_account_key()).await;
    network.make_deposit(wallet.get_address().account_id, 10_000).await;
    network.wait_for_anchor().await;
    wallet.sync(SyncOptions::default()).await.unwrap();
    wallet
}

fn create_instruction(payee: &Wallet, name: &str) -> Instruction {
    let id = PaymentId(septet_crypto::hash_value("test/id", &name).0.as_chunks().0[0]);
    Instruction::for_address(&payee.get_address(), Amount(1), Default::default(), id)
}

/// Pays 1 and checks that the payee's sync finds it.
async fn check_payment(payer: &Wallet, payee: &Wallet, name: &str) {
    let expected = payee.get_status().available + 1;
    payer.pay(create_instruction(payee, name)).await.unwrap();
    retry_until_ok(async || {
        payee.update_balance(SyncOptions::default()).await.unwrap();
        if payee.get_status().available == expected { Ok(()) } else { Err(name) }
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn pays_without_reads_at_banks_and_despite_each_failure() {
    let mut network = Network::start().await;
    let (payer, payee) =
        tokio::join!(create_wallet(&network, 1, Options::default()), create_wallet(&network, 2, Options::default()));
    let old_copies =
        [open_wallet(&network, 1, Options::default()).await, open_wallet(&network, 1, Options::default()).await];
    for copy in &old_copies {
        copy.update_balance(SyncOptions::default()).await.unwrap();
    }
    let count_reads = || {
        let statistics = payer.get_shared_network().get_statistics();
        statistics.sum_traffic("bank/").request_count - statistics.sum_traffic("bank/payments").request_count
    };
    // A payment reads at the banks if the hosts stall, or if the payee's opening has changed the lowest nodes of its path.
    let mut payment_count = 0;
    retry_until_ok(async || {
        let initial_count = count_reads();
        for _ in 0..5 {
            payer.pay(create_instruction(&payee, &format!("payment {payment_count}"))).await.unwrap();
            payment_count += 1;
        }
        assert!(payer.wait_for_deliveries(TIMEOUT).await);
        if count_reads() == initial_count { Ok(()) } else { Err(payer.get_shared_network().get_statistics()) }
    })
    .await;
    payee.sync(SyncOptions::default()).await.unwrap();
    assert_eq!(payee.get_status().available, 10_000 + payment_count);

    // The first copy's id is a duplicate, and the second copy's state is spent.
    let repeated = create_instruction(&payee, "payment 3");
    let expected = payer.find_payment(repeated.id).await.unwrap().unwrap().reference;
    assert_eq!(old_copies[0].pay(repeated).await.unwrap().payment.reference, expected);
    old_copies[0].wait_for_operations().await;
    check_payment(&old_copies[1], &payee, "old copy").await;

    network.cluster.pause_bank(BankId::ALL[0]);
    network.cluster.kill_bank(BankId::ALL[1]);
    let send_signal = |network: &Network, names: [&str; 2], signal| {
        for (_, pid) in network.services.list_pids().iter().filter(|(service, _)| names.contains(&&*service.name)) {
            kill_process(Pid::from_raw(*pid as i32).unwrap(), signal).unwrap();
        }
    };
    for names in [["relay-1", "host-1"], ["relay-2", "host-2"], ["host-1", "host-2"]] {
        send_signal(&network, names, Signal::STOP);
        check_payment(&payer, &payee, &names.concat()).await;
        send_signal(&network, names, Signal::CONT);
    }
    for names in [["relay-1", "host-2"], ["relay-1", "host-1"], ["relay-1", "relay-2"]] {
        network.services.kill_services(|service| names.contains(&&*service.name));
        check_payment(&payer, &payee, &format!("killed {names:?}")).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn restores_payments_in_both_directions_without_hosts() {
    const PAYMENT_COUNT: usize = 100;
    let mut network = Network::start().await;
    let (payer, payee) =
        tokio::join!(create_wallet(&network, 1, Options::for_batch()), create_wallet(&network, 2, Options::default()));
    let instructions = Vec::from_iter((0..PAYMENT_COUNT).map(|index| create_instruction(&payee, &index.to_string())));
    assert!(payer.pay_batch("batch", instructions, true).await.error.is_none());
    payer.wait_for_operations().await;
    network.services.kill_services(|service| service.name.starts_with("host"));
    for (seed_byte, expected) in [(1, 10_000 - PAYMENT_COUNT), (2, 10_000 + PAYMENT_COUNT)] {
        let restored = open_wallet(&network, seed_byte, Options::default()).await;
        restored.update_balance(SyncOptions::default()).await.unwrap();
        assert_eq!(restored.get_status().available, expected as u128);
        assert!(restored.list_history().await.unwrap().len() > PAYMENT_COUNT);
    }

    let shared = connect(&network);
    let (hash, mut key) = (shared.fetch_circuit(false).await.unwrap().proving_key_hash, Vec::new());
    shared.download_proving_key(&hash, &mut key, |_, _| {}).await.unwrap();
    let (shared, mut partial_key) = (connect(&network), key[..key.len() - 1_000].to_vec());
    shared.download_proving_key(&hash, &mut partial_key, |_, _| {}).await.unwrap();
    assert!(shared.get_statistics().sum_traffic("bank/").received_bytes < 1 << 20);
    partial_key.truncate(1_000);
    partial_key[0] ^= 1;
    shared.download_proving_key(&hash, &mut partial_key, |_, _| {}).await.unwrap();
    assert_eq!(ProvingKey::hash_bytes(&partial_key), hash);
}

/// The other copy stores no snapshot after its payment, and the ledger then gains many outputs.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn finds_the_payment_of_another_copy_without_any_sign_of_it() {
    let network = Network::start().await;
    let wallet = create_wallet(&network, 1, Options::default()).await;
    let copy = open_wallet(&network, 1, Options::default()).await;
    copy.update_balance(SyncOptions::default()).await.unwrap();
    copy.pay(crate::sessions::create_withdrawal(100)).await.unwrap();
    network.commit_outputs(&[None; 2_100]).await;
    network.wait_for_anchor().await;
    wallet.update_balance(SyncOptions::default()).await.unwrap();
    assert_eq!(wallet.get_status().available, 9_900);
}

/// The ledger also has `SEPTET_OTHER_COUNT` payments of others, which follow each tenth of the wallet's.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "a benchmark"]
async fn measure_restore() {
    const PAYMENT_COUNT: usize = 1_000;
    let other_count: usize = std::env::var("SEPTET_OTHER_COUNT").map_or(0, |text| text.parse().unwrap());
    let network = Network::start().await;
    let (payer, payee) =
        tokio::join!(create_wallet(&network, 1, Options::for_batch()), create_wallet(&network, 2, Options::default()));
    for batch_name in (0..10).map(|index| format!("batch {index}")) {
        let rows = (0..PAYMENT_COUNT / 10).map(|index| create_instruction(&payee, &format!("{batch_name} {index}")));
        assert!(payer.pay_batch(&batch_name, rows.collect(), true).await.error.is_none());
        network.commit_outputs(&vec![None; other_count / 10]).await;
    }
    payer.sync(SyncOptions::default()).await.unwrap();
    let (restored, start) = (open_wallet(&network, 1, Options::default()).await, std::time::Instant::now());
    let options = SyncOptions { max_scan_count: Some(0), ..SyncOptions::default() };
    restored.update_balance(options).await.unwrap();
    println!("{:?}: {:?}", start.elapsed(), restored.get_shared_network().get_statistics().sum_traffic(""));
    assert_eq!(restored.get_status().available, (10_000 - PAYMENT_COUNT) as u128);
}
