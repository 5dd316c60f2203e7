//! `septet order` and `septet officer`, as an operator runs them.

use std::{
    io::Write as _,
    process::{Command, Stdio},
};

use septet_console::model::OrderStatus;
use serde_json::Value;

use crate::consoles::*;

/// Runs the words of `command` in the devnet's directory, and returns the result and the error code, if any.
pub fn run_command(consoles: &Consoles, command: &str, input: &str) -> (Value, Value) {
    let mut process = Command::new(EXECUTABLE);
    process.arg("--json").args(command.split_whitespace()).current_dir(&consoles.devnet.path);
    let mut child = process.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    child.stdin.take().unwrap().write_all(input.as_bytes()).unwrap();
    let output = child.wait_with_output().unwrap();
    let [result, error] =
        [&output.stdout, &output.stderr].map(|bytes| serde_json::from_slice::<Value>(bytes).unwrap_or_default());
    assert_eq!(output.status.success(), error.is_null(), "{command}: {}", String::from_utf8_lossy(&output.stderr));
    (result, error["error"]["code"].clone())
}

pub fn run_successfully(consoles: &Consoles, command: &str) -> Value {
    let (result, code) = run_command(consoles, command, "");
    assert_eq!(code, Value::Null, "{command}");
    result
}

pub fn format_order_command(bank: u8, role: &str, arguments: &str) -> String {
    format!("order {arguments} --credentials bank-{bank}/officers/{role}-1.json")
}

pub fn register_court_key(consoles: &Consoles, court: &str, court_key: &str) {
    let run_at_bank = |bank: u8, arguments: &str| {
        run_successfully(consoles, &format!("resolution {arguments} --directory bank-{bank}"))
    };
    run_at_bank(1, &format!("propose court-key --court {court} --court-key {court_key} --output court.json"));
    for bank in 1..=5 {
        run_at_bank(bank, "approve court.json");
    }
    run_at_bank(1, "submit court.json");
    assert_eq!(run_at_bank(1, "show-court-keys")["courts_by_key"][court_key], court);
}

#[tokio::test(flavor = "multi_thread")]
async fn freezes_a_list_with_amounts_only_after_a_confirmation() {
    let consoles = &Consoles::start().await;
    let list = format!("account,amount\n{},500.00\n", consoles.register_customer(1).await);
    std::fs::write(consoles.devnet.path.join("targets.csv"), &list).unwrap();
    let arguments = "propose freeze --targets-file targets.csv --court Court --case-number C-8 --legal-basis Act \
         --document genesis.json --deadline 2099-01-31";
    let proposal = format_order_command(1, "maker", arguments);
    let (result, code) = run_command(consoles, &proposal, "");
    assert_eq!(code, "invalid_targets");
    assert_eq!(result["preview"]["ambiguities"][0]["text"], "500.00");
    let request = septet_console::model::OrderRequest::new_sample(septet_ledger::OrderKind::Freeze, "C-8", [list]);
    let error = consoles.get_maker(1).propose_order(&request).await.unwrap_err();
    assert!(error.to_string().contains("whole balance") && error.to_string().contains("enter a hold"), "{error}");
    assert_eq!(run_successfully(consoles, &format_order_command(1, "auditor", "list"))["total_count"], 0);
    let order = &run_successfully(consoles, &format!("{proposal} --accept-ambiguities"))["order"];
    assert_eq!(order["status"], "draft");

    let order_id = order["order_id"].as_str().unwrap().parse().unwrap();
    consoles.get_checker(1).approve_order(order_id).await.unwrap();
    consoles.wait_for_status(2, order_id, OrderStatus::Pending).await;
    for bank in [1, 2] {
        let ambiguities = consoles.get_checker(bank).get_order_review(order_id).await.unwrap().ambiguities;
        assert!(matches!(&ambiguities[..], [text] if text.contains("500.00")), "bank {bank}: {ambiguities:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn delivers_identities_that_only_the_court_can_read() {
    let consoles = &Consoles::start().await;
    let (directory, account_id) = (&consoles.devnet.path, consoles.register_customer(1).await);
    std::fs::write(directory.join("targets.csv"), format!("Account\n{account_id}\n{}\n", "00".repeat(32))).unwrap();
    let court_key =
        run_successfully(consoles, "audit court-key --key court.key")["court_key"].as_str().unwrap().to_owned();
    let arguments = format!(
        "propose identify --targets-file targets.csv --court Court --case-number C-7 --legal-basis Act \
         --document genesis.json --deadline 2099-01-31 --court-key {court_key}"
    );
    let proposal = format_order_command(1, "maker", &arguments);
    assert_eq!(run_command(consoles, &proposal, "").1, "invalid_input");
    register_court_key(consoles, "Court", &court_key);
    assert_eq!(run_command(consoles, &proposal.replace("--court Court", "--court Other"), "").1, "invalid_input");
    let (result, code) = run_command(consoles, &proposal, "");
    assert_eq!(code, "invalid_targets");
    assert_eq!(result["preview"]["invalid_rows"][0]["location"], "row 3");
    assert_eq!(run_successfully(consoles, &format_order_command(1, "auditor", "list"))["total_count"], 0);

    let result = run_successfully(consoles, &format!("{proposal} --exclude-invalid-rows"));
    assert_eq!(run_successfully(consoles, &format!("{proposal} --exclude-invalid-rows"))["order"], result["order"]);
    let order_id = result["order"]["order_id"].as_str().unwrap().parse().unwrap();
    for bank in 1..=5 {
        assert_eq!(consoles.wait_until(bank, order_id, |_| true).await.order.excluded_row_count, 1);
        let review = format_order_command(bank, "maker", "approve --matching c-7");
        let code = run_successfully(consoles, &review)["confirmation_code"].take();
        assert_eq!(run_command(consoles, &format!("{review} --confirm 00"), "").1, "failed");
        run_successfully(consoles, &format!("{review} --confirm {}", code.as_str().unwrap()));
        run_successfully(consoles, &format_order_command(bank, "checker", &format!("approve {order_id}")));
    }
    run_successfully(consoles, &format_order_command(1, "maker", &format!("show {order_id} --wait 180")));
    assert_eq!(
        run_command(consoles, &format_order_command(1, "maker", &format!("result {order_id}")), "").1,
        "forbidden"
    );

    consoles
        .wait_until(7, order_id, |detail| {
            detail.order.status == OrderStatus::Committed && detail.order.document_name.is_some()
        })
        .await;
    let download = format!("download {order_id} court_package --output package");
    assert_eq!(run_command(consoles, &format_order_command(7, "auditor", &download), "").1, "forbidden");
    run_successfully(consoles, &format_order_command(7, "checker", &download));
    run_successfully(consoles, "audit open package --genesis genesis.json --key court.key --output bundle");
    run_successfully(consoles, "audit verify bundle --genesis genesis.json --rows rows.csv");
    assert!(std::fs::read_to_string(directory.join("rows.csv")).unwrap().contains("Customer 1"));
}

#[tokio::test(flavor = "multi_thread")]
async fn provisions_officer_who_signs_in_and_out() {
    let consoles = &Consoles::start().await;
    let url = consoles.devnet.get_console_url(to_bank(1));
    let provision = format!("officer provision --role auditor --directory bank-1 --url {url} --credentials new.json");
    assert_eq!(run_command(consoles, &format!("{provision} maker-1"), "").1, "conflict");
    let factors = run_successfully(consoles, &format!("{provision} auditor-2"));
    let input = ["password", "code"].map(|name| factors[name].as_str().unwrap()).join("\n");
    let sign_in = format!("officer sign-in auditor-2 --url {url} --credentials token.json");
    assert_eq!(run_command(consoles, &sign_in, &input).1, Value::Null);

    let export = "officer export-log --output log.jsonl --credentials token.json";
    run_successfully(consoles, export);
    let head = run_successfully(consoles, "officer verify-log log.jsonl --genesis genesis.json --bank 1");
    // Five provisioned officers, the start, one sign-in and the export.
    assert_eq!(head["entry_count"], 8);
    assert_eq!(run_command(consoles, "officer verify-log log.jsonl --genesis genesis.json --bank 2", "").1, "failed");
    let path = consoles.devnet.path.join("log.jsonl");
    let log = std::fs::read_to_string(&path).unwrap();
    std::fs::write(path, log.trim_end().rsplit_once('\n').unwrap().0).unwrap();
    assert_eq!(run_command(consoles, "officer verify-log log.jsonl --genesis genesis.json --bank 1", "").1, "failed");
    run_successfully(consoles, "officer sign-out --credentials token.json");
    assert_eq!(run_command(consoles, export, "").1, "unauthenticated");
}
