//! The data of release 0.4.0, which adds account states, mailbox hosts, holds, books and a shop's tokens.

use super::open_work::{check_orders, check_payroll_and_requests, get_order_id, get_order_status, wait_for_commit};
use super::*;
use septet_bench::simulator::TEST_PARAMETERS;
use std::net::{Ipv4Addr, TcpListener};

/// The genesis fixes the ports of the relays and the mailbox hosts. Whoever has bound this port may use them.
const SERVICE_LOCK_PORT: u16 = 7_098;
/// A routine hold waits up to this long in the ledger's queue.
const HOLD_INTERVAL: SignedDuration = SignedDuration::from_secs(600);

fn lock_service_ports() -> TcpListener {
    let start = Instant::now();
    loop {
        match TcpListener::bind((Ipv4Addr::LOCALHOST, SERVICE_LOCK_PORT)) {
            Ok(listener) => return listener,
            Err(error) => assert!(start.elapsed() < 3 * TIMEOUT, "cannot bind port {SERVICE_LOCK_PORT}: {error}"),
        }
        std::thread::sleep(Duration::from_millis(100));
    }
}

fn unpack_fourth_release() -> ReleaseData {
    let mut data = ReleaseData::unpack("c19993b2", &[]);
    data.set_downtime(SignedDuration::from_secs(60));
    let banks = Devnet::open(&data.directory.path().join("devnet")).unwrap().banks;
    // As after a move to another disk, the unpacked consensus logs are complete copies.
    for bank in &banks {
        fs::remove_file(bank.path.join("data/validator/consensus-identity")).unwrap();
    }
    for circuit in TEST_PARAMETERS.list_circuits() {
        TEST_PARAMETERS.install_key(&circuit, &banks).unwrap();
    }
    data
}

/// Only the mailbox hosts' stores have the receipt of the payee's last payment, and the snapshots that a restore reads.
fn check_wallets(data: &ReleaseData) {
    assert_eq!(["payer", "payee"].map(|name| data.read_balance(name)[0].clone()), ["65.00", "110.00"]);
    for (name, expected) in [("payer", "65.00"), ("payee", "130.00")] {
        fs::write(
            data.directory.path().join("seed.txt"),
            get_text(&data.read_json(&format!("{name}.json")), "seed_phrase"),
        )
        .unwrap();
        let restore = "wallet restore --seed-file seed.txt --network devnet/network.json --max-scan-count 0";
        assert_eq!(data.run(&format!("{restore} --wallet restored-{name}"))["balance"]["available"], expected);
        let balance = &data.run(&format!("wallet sync --max-scan-count 0 --wallet {name}"))["balance"];
        assert_eq!([&balance["available"], &balance["unscanned_count"]], [&Value::from(expected), &Value::from(0)]);
    }
    let (address, request) = (&data.read_json("payee.json")["address"], &data.read_json("request.json")["request"]);
    for wallet in ["payer", "restored-payer"] {
        for payment in [&format!("{} --amount 10 --id rent", address.as_str().unwrap()), request.as_str().unwrap()] {
            assert_eq!(data.run(&format!("wallet pay {payment} --wallet {wallet}"))["was_already_paid"], true);
        }
    }
}

fn list_held_amounts(data: &ReleaseData, wallet: &str) -> Vec<u64> {
    let account = get_text(&data.read_json(&format!("{wallet}.json")), "account_id").to_owned();
    let holds = data.run(&format!("order holds {account} {}", format_credentials(1, "maker")));
    holds["items"].as_array().unwrap().iter().map(|hold| hold["remaining_amount"].as_u64().unwrap()).collect()
}

fn check_holds(data: &ReleaseData) {
    for name in ["hold", "statement", "person"] {
        data.run(&format!("audit verify {name}.bundle {GENESIS}"));
    }
    for name in ["hold", "seizure", "lift", "statement", "person", "routine-hold"] {
        assert_eq!([1, 5].map(|bank| get_order_status(data, bank, name)), ["committed"; 2], "{name}");
    }
    assert_eq!(list_held_amounts(data, "debtor"), [3_000]);
    let balance = &data.run("wallet sync --wallet debtor")["balance"];
    assert_eq!([&balance["available"], &balance["held"]], ["35.00", "30.00"]);
    assert_eq!(data.sync_balance("court"), "125.00");
    let (statement_id, maker) = (get_order_id(data, "statement"), format_credentials(1, "maker"));
    data.retry_until_success(&format!("order result {statement_id} --output statement.csv {maker}"));
    assert!(data.read_text("statement.csv").contains(get_text(&data.read_json("debtor-payment.json"), "reference")));
}

fn check_books(data: &ReleaseData) {
    let maker = format_credentials(2, "maker");
    let get_reference = |name| get_text(&data.read_json(&format!("{name}-withdrawal.json")), "reference").to_owned();
    let period = data.read_text("payout-period.txt");
    data.retry_until_success(&format!("books payout-file {period} --output same-payouts.xml {maker}"));
    let [expected, actual] = ["payouts.xml", "same-payouts.xml"].map(|name| data.read_text(name));
    let get_message_id = |file: &str| file.split_once("<MsgId>").unwrap().1.split_once('<').unwrap().0.to_owned();
    assert_eq!(get_message_id(&actual), get_message_id(&expected));
    assert_eq!(["exported", "unexported"].map(|name| actual.contains(&get_reference(name))), [true, false]);
    // The next file has the payout that waited for one, although its period starts later.
    let time_ms = data.run(&format!("books positions {maker}"))["time_ms"].as_i64().unwrap();
    let end = jiff::Timestamp::from_millisecond(time_ms).unwrap();
    let period =
        format!("--from {} --until {end} --debtor-account DE02120300000000202051", end - Duration::from_secs(1));
    data.retry_until_success(&format!("books payout-file {period} --output next-payouts.xml {maker}"));
    let next = data.read_text("next-payouts.xml");
    assert_eq!(["exported", "unexported"].map(|name| next.contains(&get_reference(name))), [false, true]);
    for name in ["exported", "unexported"] {
        data.assert_fails(&format!("customer pay-out {} {maker}", get_reference(name)), "already_paid_out");
    }
    assert!(data.run(&format!("customer returns {maker}")).to_string().contains(&get_reference("returned")));
    data.run(&format!("customer deposit-batch deposits.json {maker}"));
    assert_eq!(data.sync_balance("saver"), "80.00");
    let get_position =
        |books: Value| ["deposited", "withdrawn", "unpaid"].map(|key| books["positions"]["banks"][1][key].clone());
    assert_eq!(
        get_position(data.run(&format!("books positions {maker}"))),
        get_position(data.read_json("positions.json"))
    );
}

#[tokio::test]
async fn opens_all_data_of_the_fourth_release() {
    let _service_ports = lock_service_ports();
    let mut data = unpack_fourth_release();
    data.check_offline_files();
    data.run("devnet up --directory devnet");
    let rules = data.run("resolution show-rules --directory devnet/bank-1");
    assert_eq!(rules["current"], rules["latest_supported"]);
    check_wallets(&data);
    (1..=5).for_each(|bank| data.provision_officers(bank));
    data.check_transfers();
    data.check_reveals();
    check_orders(&data);
    check_holds(&data);
    check_books(&data);
    check_shop(&data, "110.00").await;
    check_payroll_and_requests(&data).await;
    assert_eq!(read_shop_records(&data, ["tokens"]).await[0].to_string().matches("till\"").count(), 1);
    data.run("audit ledger --directory devnet/bank-1");

    // The ledger queued this hold under rule version 4.
    restore_backups(&data);
    data.clock_offset += HOLD_INTERVAL;
    data.run("devnet up --directory devnet");
    data.provision_officers(1);
    wait_for_commit(&data, "queued-hold");
    assert_eq!(list_held_amounts(&data, "tenant"), [100, 200]);
}
