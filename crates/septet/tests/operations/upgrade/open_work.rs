//! The data of release 0.3.0, whose consoles, wallets and shop have work in every state.
//!
//! Pending orders and requests expire, so the clock starts shortly after the crash that ends the archive.

use super::*;

const THIRD_RELEASE: &str = "fa8179a";
const DOWNTIME: SignedDuration = SignedDuration::from_secs(600);

pub(super) fn unpack_third_release() -> ReleaseData {
    let mut data = ReleaseData::unpack(THIRD_RELEASE, &["fa8179a-forked-wallets"]);
    data.set_downtime(DOWNTIME);
    data
}

pub(super) fn get_order_id(data: &ReleaseData, name: &str) -> String {
    get_text(&data.read_json("orders.json"), name).to_owned()
}

pub(super) fn get_order_status(data: &ReleaseData, bank: u8, name: &str) -> String {
    let detail = data.run(&format!("order show {} {}", get_order_id(data, name), format_credentials(bank, "maker")));
    get_text(&detail["order"], "status").to_owned()
}

pub(super) fn wait_for_commit(data: &ReleaseData, name: &str) {
    let (order_id, maker) = (get_order_id(data, name), format_credentials(1, "maker"));
    data.retry_until_success(&format!("order download {order_id} certificate --output new-{name}.certificate {maker}"));
    data.run(&format!("order verify new-{name}.certificate {GENESIS}"));
}

pub(super) fn check_orders(data: &ReleaseData) {
    for file in ["lifted.certificate", "unfreeze.certificate"] {
        data.run(&format!("order verify {file} {GENESIS}"));
    }
    data.run(&format!("audit verify identify.bundle {GENESIS}"));
    wait_for_commit(data, "approved");
    for (name, expected) in [
        ("lifted", "committed"),
        ("unfreeze", "committed"),
        ("pending", "pending"),
        ("reviewed", "pending"),
        ("rejected", "rejected"),
        ("withdrawn", "withdrawn"),
        ("expired", "expired"),
    ] {
        assert_eq!([1, 5].map(|bank| get_order_status(data, bank, name)), [expected; 2], "{name}");
    }
    assert_eq!(["draft", "discarded"].map(|name| get_order_status(data, 1, name)), ["draft", "withdrawn"]);
    let (identify_id, maker) = (get_order_id(data, "identify"), format_credentials(1, "maker"));
    data.retry_until_success(&format!("order result {identify_id} --output identify.csv {maker}"));
    assert!(data.read_text("identify.csv").contains("Customer suspect"));

    // Four approvals are from before the upgrade and the activation.
    let is_frozen = |wallet| data.run(&format!("wallet sync --wallet {wallet}"))["balance"]["is_frozen"].clone();
    assert_eq!(["suspect", "defendant"].map(is_frozen), [false, true]);
    for role in ["maker", "checker"] {
        data.run(&format!("order approve {} {}", get_order_id(data, "pending"), format_credentials(5, role)));
    }
    wait_for_commit(data, "pending");
    // The mailbox host that answers the wallet can be a few blocks behind the console.
    let start = Instant::now();
    while is_frozen("suspect") != true {
        assert!(start.elapsed() < TIMEOUT, "the wallet does not show the freeze");
    }
}

fn check_transfer_requests(data: &ReleaseData) {
    let [maker, checker] = ["maker", "checker"].map(|role| format_credentials(1, role));
    let list_items = |listing: &Value, pointer| {
        let items = listing["items"].as_array().unwrap().iter();
        Vec::from_iter(items.map(|item| item.pointer(pointer).unwrap().clone()))
    };
    for (command, file, pointer, expected_count) in [
        ("requests", "transfer-requests.json", "/transfer/reference", 2),
        ("open-payouts", "open-payouts.json", "/reference", 1),
    ] {
        let items = list_items(&data.run(&format!("customer {command} {checker}")), pointer);
        assert_eq!((items.len(), &items), (expected_count, &list_items(&data.read_json(file), pointer)));
    }
    let get_claim = |name| get_text(&data.read_json(&format!("{name}-withdrawal.json")), "withdrawal_claim").to_owned();
    for name in ["approved", "open"] {
        data.assert_fails(&format!("customer pay-out {} {maker}", get_claim(name)), "already_paid_out");
    }
    for name in ["approved", "rejected"] {
        let request_number = data.read_text(&format!("{name}-payout.txt"));
        assert!(
            !data
                .create_command(&format!("customer approve {request_number} {checker}"))
                .output()
                .unwrap()
                .status
                .success()
        );
    }

    assert_eq!(data.sync_balance("company"), "45000.00");
    data.run(&format!("customer approve {} {checker}", data.read_text("waiting-deposit.txt")));
    let account = get_text(&data.read_json("company.json"), "address").to_owned();
    let repeat_deposit =
        format!("customer deposit --account {account} --amount 90000 --reference INV-2027/0001 {maker}");
    assert_eq!(data.run(&repeat_deposit)["is_repeat"], true);
    assert_eq!(data.sync_balance("company"), "57000.00");

    // That release accepted any text as a beneficiary. Such a withdrawal is not paid out, and can be returned.
    let waiting_number = data.read_text("waiting-payout.txt");
    data.assert_fails(&format!("customer approve {waiting_number} {checker}"), "invalid_input");
    data.assert_fails(&format!("customer pay-out {} {maker}", get_claim("rejected")), "invalid_input");
    let reference = get_text(&data.read_json("rejected-withdrawal.json"), "reference").to_owned();
    let claim = data.run(&format!("wallet return-claim {reference} --wallet company"));
    let request = data.run(&format!("customer return {} {maker}", get_text(&claim, "return_claim")));
    data.run(&format!("customer approve {} {checker}", request["request_number"]));
    assert_eq!(data.sync_balance("company"), "72000.00");
}

pub(super) async fn check_payroll_and_requests(data: &ReleaseData) {
    let repetition =
        data.run("wallet pay --batch payroll.csv --id 2027-01 --receipts payroll-receipts --wallet employer");
    assert_eq!([&repetition["paid_count"], &repetition["already_paid_count"]], [0, 2]);
    for payment in data.read_json("payroll.json")["payments"].as_array().unwrap() {
        let reference = get_text(payment, "reference");
        data.run(&format!("wallet verify-receipt payroll-receipts/{reference}.receipt --network devnet/network.json"));
    }
    for (file, key) in [("open-request.json", "request"), ("open-sale.json", "uri")] {
        data.run(&format!("wallet pay {} --wallet employer", get_text(&data.read_json(file), key)));
    }
    assert_eq!([data.sync_balance("employer"), data.sync_balance("employee")], ["78.25", "114.75"]);
    let paths =
        ["requests/open-sale?wait_seconds=120", "requests/refunded-sale", "refunds/refund", "withdrawals/withdrawal"];
    let records = read_shop_records(data, paths).await;
    assert_eq!(records.each_ref().map(|record| get_text(record, "status")), ["paid"; 4]);
    assert_eq!(records[1]["refunded_minor_units"], 500);
}

#[tokio::test]
async fn opens_all_data_of_the_third_release() {
    let data = unpack_third_release();
    check_release(&data);
    check_orders(&data);
    check_transfer_requests(&data);
    check_shop(&data, "110.00").await;
    check_payroll_and_requests(&data).await;
    data.check_retirement();

    restore_backups(&data);
    data.run("devnet up --directory devnet");
    data.provision_officers(1);
    // The backup precedes the commit, which the console reads from the ledger after it has started.
    std::fs::remove_file(data.directory.path().join("new-pending.certificate")).unwrap();
    wait_for_commit(&data, "pending");
    assert_eq!(["pending", "draft"].map(|name| get_order_status(&data, 1, name)), ["committed", "draft"]);
}
