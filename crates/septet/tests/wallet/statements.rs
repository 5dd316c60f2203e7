//! A statement of real wallets' payments, while one bank is down and one sends bad shares.

use crate::common::{commit_order, wait_until};
use crate::network::{HOME_BANK, Network};
use crate::user::{User, get_text};
use septet_console::model::{OfficerRole, OrderFile, OrderRequest, PageQuery, Period, StatementRowKind as Kind};
use septet_crypto::BankId;
use septet_custodian::CustodianSettings;
use septet_evidence::StatementBundle;
use septet_ledger::{OrderKind, Role};
use septet_process::ProcessId;
use std::sync::Arc;
use tokio::sync::oneshot;

const CHEATING_BANK: BankId = BankId::ALL[5];
const STOPPED_BANK: BankId = BankId::ALL[6];

/// Replaces the custodian of [`CHEATING_BANK`] with one that corrupts every chunk, until the result is dropped.
fn start_cheating_custodian(network: &mut Network) -> oneshot::Sender<()> {
    network.cluster.kill_processes(|process| process == ProcessId::new(CHEATING_BANK, Role::Custodian));
    let (directory, (stop_sender, stop_receiver)) =
        (network.devnet.get_bank(CHEATING_BANK).clone(), oneshot::channel());
    std::thread::spawn(move || {
        let (settings, keyring) =
            (CustodianSettings::from_directory(&directory).unwrap(), Arc::new(directory.secrets.clone()));
        septet_link::run_without_signals(&directory.get_data_directory(Role::Custodian, 0), 2, async |context| {
            tokio::select! {
                result = septet_custodian::start(context, settings, keyring, |chunk| chunk.shares[0][0] ^= 1) => result,
                _ = stop_receiver => Ok(()),
            }
        })
    });
    stop_sender
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn discloses_the_payments_of_the_period_and_names_the_cheating_bank() {
    let mut network = Network::start().await;
    let _cheating_custodian = start_cheating_custodian(&mut network);
    let (suspect, other) = tokio::join!(User::create(&network, 10_000), User::create(&network, 5_000));
    let [suspect_id, other_id] = [&suspect, &other].map(|user| user.get_address().account_id);
    let pay = async |payer: &User, payee: &User, amount| {
        let request = payee.create_request(amount, "memo").await;
        get_text(&payer.run_command(&["pay", &request]).await["reference"])
    };
    let mark_time = async |network: &Network| {
        network.wait_for_all_banks().await;
        let time_ms = network.get_checkpoint().await.time_ms + 1;
        network.wait_for_time(time_ms).await;
        time_ms
    };
    pay(&suspect, &other, "1").await;
    let start_ms = mark_time(&network).await;
    let incoming = pay(&other, &suspect, "20").await;
    network.wait_for_all_banks().await;
    // This payment needs the incoming note.
    let outgoing = pay(&suspect, &other, "110").await;
    let withdrawal =
        suspect.run_command(&["withdraw", "--amount", "2", "--beneficiary", "DE02120300000000202051"]).await;
    let end_ms = mark_time(&network).await;
    pay(&suspect, &other, "3").await;

    network.cluster.kill_bank(STOPPED_BANK);
    let request = OrderRequest {
        period: Some(Period { start_ms, end_ms }),
        ..OrderRequest::new_sample(OrderKind::Statement, "S-1", [suspect_id])
    };
    let order_id = commit_order(&network.devnet, &request).await;
    let officer = network.sign_in(BankId::ALL[0], OfficerRole::Maker);
    let page = officer.get_statement(order_id, &PageQuery::default()).await.unwrap();
    let rows = page.rows.items.iter().map(|item| &item.row);
    let rows =
        rows.map(|row| (row.kind, row.reference.to_string(), row.counterparty, row.bank, row.amount.0, row.balance));
    let expected = [
        (Kind::Incoming, incoming, Some(other_id), None, 2_000, Some(11_900)),
        (Kind::Outgoing, outgoing, Some(other_id), None, 11_000, Some(900)),
        (Kind::Withdrawal, get_text(&withdrawal["reference"]), None, Some(HOME_BANK), 200, Some(700)),
    ];
    assert_eq!(Vec::from_iter(rows), expected);
    let summary = &page.accounts[0];
    assert_eq!(
        (summary.opening_balance, summary.closing_balance, &*summary.coverage),
        (Some(9_900), Some(700), "lower bound")
    );

    let mut file = Vec::new();
    officer.download_order_file(order_id, OrderFile::Evidence, &mut file).await.unwrap();
    let committees = &network.devnet.get_bank(HOME_BANK).committees;
    let verified = StatementBundle::from_bytes(&file).unwrap().verify(committees).unwrap();
    assert!(verified.statement.accounts[0].rows.iter().eq(page.rows.items.iter().map(|item| &item.row)));
    assert_eq!(verified.statement.accounts[0].describe_balances(), "lower bound");
    assert!(verified.attesting_banks == page.attesting_banks && !page.attesting_banks.contains(&STOPPED_BANK));
    wait_until("the ledger names the cheating bank alone", async || {
        let banks = officer.get_order(order_id).await.unwrap().banks;
        banks.iter().filter(|bank| bank.blame_sequence.is_some()).map(|bank| bank.bank).eq([CHEATING_BANK])
    })
    .await;
}
