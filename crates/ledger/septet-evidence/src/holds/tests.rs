use septet_crypto::{AccountId, Amount, BankId, Digest, OrderId};
use septet_escrow::ResultSecretKey;
use septet_ledger::{CaseReference, Currency, Genesis, HoldId, Order, OrderAction, OrderKind};
use septet_table::{Cell, write_xlsx};
use sha2::{Digest as _, Sha256};

use super::*;

const HOLD_ID: HoldId = HoldId { order_id: OrderId(Digest([0x12; 32])), row_index: 3 };

fn create_genesis() -> Genesis {
    let mut content = (*septet_fixtures::create_genesis(None)).clone();
    content.currency.code = "EUR".into();
    content.try_into().unwrap()
}

/// Replaces `$A` and `$B` with accounts, and `$H` with a hold id.
fn expand_ids(text: &str) -> String {
    let [first, second] = [1, 2].map(|number: u64| AccountId(number.into()).to_string());
    text.replace("$A", &first).replace("$B", &second).replace("$H", &HOLD_ID.to_string())
}

fn read_list(kind: OrderKind, text: &str) -> anyhow::Result<HoldList> {
    read_bytes(kind, expand_ids(text).as_bytes())
}

fn read_bytes(kind: OrderKind, bytes: &[u8]) -> anyhow::Result<HoldList> {
    let currency = &Currency { code: "EUR".into(), decimals: 2 };
    HoldList::read(bytes, &ListContext { kind, currency, case_number: "B-1", version: ListVersion::V2 })
}

#[test]
fn reads_the_same_row_from_each_format() {
    let header = ["Account", "Amount (EUR)", "Case number", "Priority", "Expiry", "Name"];
    let texts = [&*expand_ids("$A"), "", "C 1", "7", "2027-01-31T16:00Z", "Doe"].map(Cell::from_text);
    let mut cells = texts.to_vec();
    cells[1] = Cell::Number("1250.50".into());
    for bytes in [
        expand_ids("account,amount,case,priority,expiry\n$A,1250.50,C 1,7,2027-01-31 17:00+01:00").into(),
        expand_ids("Expiry;Priority;Case;Amount;Currency;Account\r\n2027-01-31T16:00Z;7;C  1;1.250,50;eur;$A").into(),
        expand_ids(r#"[{"account":"$A","amount":"€1,250.50","case":"C 1","priority":7,"expiry":"2027-01-31T16:00Z"}]"#)
            .into(),
        expand_ids("account;amount;case;priority;expiry\n$A;1250.5;C 1;7.0;2027-01-31 17:00:00 +0100").into(),
        expand_ids(r#"[{"account":"$A","amount":"1250.5","case":"C 1","hold":null,"priority":7.0,"expiry":"2027-01-31 16:00:00 UTC"}]"#).into(),
        write_xlsx(&header, [cells]).unwrap(),
    ] {
        let list = read_bytes(OrderKind::Hold, &bytes).unwrap();
        assert!(list.invalid_rows.is_empty() && list.ambiguities.is_empty(), "{list:?}");
        let ListedRow { account, amount, case_number, priority, expiry_ms, .. } = &list.rows[0];
        let expected = (AccountId(1.into()), Some(Amount(125_050)), Some("C 1"), Some(7), Some(1_801_411_200_000));
        assert_eq!((*account, *amount, case_number.as_deref(), *priority, *expiry_ms), expected);
    }
}

#[test]
fn names_the_cause_of_each_invalid_row() {
    use OrderKind::{Hold, LiftHold, Seize};
    for (kind, text, expected_cause) in [
        (Hold, "account,amount,priority\n$A,12,50", "\"12,50\" can be one amount or two cells"),
        (Hold, "account,amount,case\n$A,1,250.00", "\"1,250.00\" can be one amount or two cells"),
        (Hold, "account,amount,priority\n$A,€1,250", "\"€1,250\" can be one amount"),
        (Hold, "account,amount,name\n$A,€1,250.00", "\"€1,250.00\" can be one amount"),
        (Hold, "account,amount,name\n$A,12,50Euro", "can be one amount"),
        (Hold, "account,amount,priority,no\n$A,1,234,567.00", "\"1,234,567.00\" can be one amount"),
        (Hold, "case;account;amount\nB-1;$A;5\n;$A;5", "row 2 has the same account and case"),
        (Hold, "case;account;amount\nEN-1;$A;5\nen-1;$A;5", "row 2 has the same account and case"),
        (Hold, "account,case,amount,priority\n$A,12,5.00,7,", "more cells than the header"),
        (Hold, "account;amount\n$A;1,250", "1,250"),
        (Hold, "account;amount\n$A;$5.00", "$5.00"),
        (Hold, "account;amount;currency\n$A;5.00;USD", "the currency is \"USD\", expected EUR"),
        (Hold, "account;amount\n$A;0.00", "the amount is 0"),
        (Hold, "account;amount\n$A;all", "a hold needs an amount"),
        (Hold, "account;amount;priority\n$A;5;65536", "expected a number from 0 to 65535"),
        (Hold, "account;amount;expiry\n$A;5;2027-01-31", "and an offset"),
        (Hold, "account;amount;expiry\n$A;5;2027-01-31 17:00", "and an offset"),
        (Hold, "account;amount;expiry\n$A;5;2027-01-31 17:00+02:00[Europe/Berlin]", "and an offset"),
        (Hold, "account;amount;hold\n$A;5;$H", "names an existing hold"),
        (Hold, "account;amount\n$A;5\n$A;5", "row 2 has the same account and case"),
        (Hold, "account;amount\nTotal;5", "expected an account id"),
        (LiftHold, "account;hold;amount\n$A;$H;", "the amount is missing"),
        (LiftHold, "account;hold;amount\n$A;7;all", "expected a hold id"),
        (Seize, "account;hold;amount;case\n$A;$H;5;C-1\n$A;$H;6;C-2", "row 2 has the same hold"),
        (Seize, r#"[{"account":"$A","hold":"$H","amount":"5","priority":1}]"#, "only a new hold has"),
    ] {
        let invalid_rows = read_list(kind, text).unwrap().invalid_rows;
        assert!(invalid_rows.len() == 1 && invalid_rows[0].cause.contains(expected_cause), "{text}: {invalid_rows:?}");
    }
    assert_eq!(read_list(Seize, "account,amount,hold\n$A,5,$H").unwrap().rows[0].amount, Some(Amount(500)));
}

#[test]
fn refuses_an_unreadable_list() {
    for (text, expected_cause) in [
        (r#"[{"account":"$A","amount":500}]"#, "whose amounts are strings"),
        (r#"[{"account":"$A","amount":"5","amount":"6"}]"#, "duplicate field"),
        (r#"[{"account":"$A","amount":"5","note":"void"}]"#, "unknown field"),
        ("account;amount ($)\n$A;5", "another unit"),
        ("account,amount\n$A,12,50", "more cells than the header"),
        (&format!("[{}{{}}]", "{},".repeat(30_000)), "the list has 30001 rows"),
    ] {
        let message = format!("{:#}", read_list(OrderKind::Hold, text).unwrap_err());
        assert!(message.contains(expected_cause), "{message}");
    }
}

fn sign_batch(terms: HoldTerms, text: &str) -> Vec<u8> {
    sign_list(terms, expand_ids(text).into(), ListVersion::V2)
}

fn sign_list(terms: HoldTerms, list: Vec<u8>, version: ListVersion) -> Vec<u8> {
    let content = BatchContent {
        ledger_id: create_genesis().get_ledger_id(),
        case: CaseReference { court: "Sample Court".into(), case_number: "B-1".into() },
        legal_basis: "Sample Act".into(),
        deadline_ms: 1,
        terms,
        list,
    };
    SignedBatch::sign_version(content, version, &ResultSecretKey::from_seed(&[1; 32])).to_bytes()
}

fn verify_batch(bytes: &[u8]) -> anyhow::Result<VerifiedBatch> {
    SignedBatch::from_bytes(bytes)?.verify(&create_genesis())
}

#[test]
fn refuses_every_changed_byte_of_a_batch() {
    let bytes = sign_batch(HoldTerms::Seize { court_account: AccountId(9.into()) }, "account;hold;amount\n$A;$H;5");
    assert_eq!(verify_batch(&bytes).unwrap().court_key, ResultSecretKey::from_seed(&[1; 32]).get_public_key());
    for (index, mask) in (0..bytes.len()).flat_map(|index| [(index, 1), (index, 0x80)]) {
        let mut changed = bytes.clone();
        changed[index] ^= mask;
        assert!(verify_batch(&changed).is_err(), "byte {index}");
    }
}

#[test]
fn refuses_an_ambiguous_batch() {
    for text in [
        "Amounts in cents\naccount;amount\n$A;500",
        "account;amount;All amounts are in cents\n$A;500",
        "account;amount;;cents\n$A;500",
        "name;account;amount\nRoe;$A;5\n# Doe;$B;5",
        "account;address;amount\n$A;1 Sample Street;5",
        "account;amount;status\n$A;500;void",
    ] {
        assert_eq!(read_list(OrderKind::Hold, text).unwrap().ambiguities.len(), 1);
        let error = verify_batch(&sign_batch(HoldTerms::Hold { is_urgent: false }, text)).err().unwrap();
        assert!(error.to_string().contains("only its header and its rows"), "{error}");
    }
}

#[test]
fn matches_only_an_order_with_the_rows_of_the_batch() {
    let terms = HoldTerms::Hold { is_urgent: false };
    let bytes = sign_batch(terms, "account;amount;case\n$A;5;C-1\n$B;x;C-2\n$B;6;C-3\n$B;7;");
    let batch = verify_batch(&bytes).unwrap();
    let rows = [0, 2].map(|index| &batch.list.rows[index]).map(|row| (row, batch.derive_case(row).compute_hash(), 0));
    let order = Order {
        ledger_id: batch.content.ledger_id,
        proposer: BankId::ALL[0],
        case: batch.content.case.clone(),
        document_hash: Digest(Sha256::digest(&bytes).into()),
        details_hash: Digest::default(),
        approval_deadline_ms: 1,
        action: terms.build_action(rows.into_iter(), Default::default()).unwrap(),
    };
    let (rows, cases) = batch.match_order(&order).unwrap();
    let statuses = Vec::from_iter(rows.iter().map(|row| row.status));
    assert_eq!(statuses, [RowStatus::Pending, RowStatus::Excluded, RowStatus::Excluded, RowStatus::Pending]);
    assert_eq!(Vec::from_iter(cases.iter().map(|case| &*case.case_number)), ["C-1", "B-1"]);

    let changes: [fn(&mut bool, &mut Vec<septet_ledger::HoldRow>); _] = [
        |is_urgent, _| *is_urgent = true,
        |_, rows| rows[0].amount = Amount(501),
        |_, rows| rows[0].account = AccountId(3.into()),
        |_, rows| rows[1].priority = 1,
        |_, rows| rows[1].expiry_ms = Some(1),
        |_, rows| rows.push(rows[1]),
        |_, rows| rows.reverse(),
    ];
    for (index, apply_change) in changes.into_iter().enumerate() {
        let mut changed = order.clone();
        let OrderAction::Hold { is_urgent, rows } = &mut changed.action else { unreachable!() };
        apply_change(is_urgent, rows);
        assert!(batch.match_order(&changed).is_err(), "change {index}");
    }
}

#[test]
fn reads_a_whole_amount_that_has_one_valid_reading() {
    for text in [
        "case,account,amount,priority,expiry\nEN-1,$A,500,10,2027-06-30 17:00+02:00",
        "account,amount,expiry,remarks\n$A,500,2027-06-30T17:00Z,",
        "account,amount,case\n$A,500,12 O 345/26",
        "\"name\",\"account\",\"amount\",\"priority\"\n\"Doe, \"\"J\"\"\",$A,\"500\",\"10\"",
    ] {
        let list = read_list(OrderKind::Hold, text).unwrap();
        assert!(list.invalid_rows.is_empty() && list.ambiguities.is_empty(), "{list:?}");
        assert_eq!(list.rows[0].amount, Some(Amount(50_000)));
    }
}

#[test]
fn refuses_a_point_that_can_separate_thousands_of_dinars() {
    let currency = &Currency { code: "KWD".into(), decimals: 3 };
    let context = ListContext { kind: OrderKind::Hold, currency, case_number: "B-1", version: ListVersion::V2 };
    for (amount, expected_count) in [("2.400,50", 1), ("980,50", 1), ("1.250.000", 1), ("1,250.500", 0), ("7.5", 0)] {
        let text = expand_ids(&format!("account;amount\n$A;1.250\n$B;{amount}"));
        assert_eq!(HoldList::read(text.as_bytes(), &context).unwrap().invalid_rows.len(), expected_count, "{amount}");
    }
}

#[test]
fn reads_no_row_under_another_header() {
    let text = "account;amount;priority\n$A;300;10\naccount;priority;amount\n$B;10;500";
    let list = read_list(OrderKind::Hold, text).unwrap();
    assert!(list.rows.len() == 1 && list.invalid_rows[1].cause.contains("header in row 3"), "{list:?}");
    assert_eq!(read_list(OrderKind::Hold, "account;amount\n$A;3\nAccount;Amount\n$B;5").unwrap().rows.len(), 2);
}

#[test]
fn reports_a_case_in_a_guessed_encoding() {
    let bytes = [b"case;account;amount\n\xc8\xc4 101/2027;", expand_ids("$A;5").as_bytes()].concat();
    assert!(read_bytes(OrderKind::Hold, &bytes).unwrap().ambiguities[0].cause.contains("UTF-8"));
    assert_eq!(read_list(OrderKind::Hold, "case;account;amount\nИД 101/2027;$A;5").unwrap().ambiguities, []);
}

/// Returns a workbook with two holds, whose cell in `merged_index` is merged over both.
fn create_merged_list(merged_index: u16) -> Vec<u8> {
    let mut workbook = rust_xlsxwriter::Workbook::new();
    let sheet = workbook.add_worksheet().write_row(0, 0, ["account", "amount", "priority"]).unwrap();
    sheet.write_column(1, 0, ["$A", "$B"].map(expand_ids)).unwrap().write_column(1, 3 - merged_index, [5, 5]).unwrap();
    sheet.merge_range(1, merged_index, 2, merged_index, "10", &rust_xlsxwriter::Format::new()).unwrap();
    workbook.save_to_buffer().unwrap()
}

#[test]
fn gives_a_merged_term_to_each_row_but_no_merged_amount() {
    let list = read_bytes(OrderKind::Hold, &create_merged_list(2)).unwrap();
    assert_eq!(Vec::from_iter(list.rows.iter().map(|row| row.priority)), [Some(10); 2]);
    assert_eq!(read_bytes(OrderKind::Hold, &create_merged_list(1)).unwrap().invalid_rows.len(), 1);
}

#[test]
fn keeps_the_rows_of_a_first_version_batch_and_refuses_to_enter_misread_ones() {
    let convert_text = |text| expand_ids(text).into_bytes();
    for (list, expected_rows, is_current) in [
        (convert_text("account,amount\n$A,5"), &[(500, 100)][..], true),
        (convert_text("account,amount,priority\n$A,€1,250"), &[(100, 250)], false),
        (convert_text("case;account;amount\nB-1;$A;5\n;$A;5"), &[(500, 100); 2], false),
        (convert_text("name;account;amount\n# Doe;$A;5"), &[(500, 100)], false),
        (create_merged_list(2), &[(500, 10), (500, 100)], false),
    ] {
        let bytes = sign_list(HoldTerms::Hold { is_urgent: false }, list, ListVersion::V1);
        assert!(bytes.starts_with(b"septet/court-batch/v1\n"));
        let batch = verify_batch(&bytes).unwrap();
        let rows = batch.list.rows.iter().map(|row| (row.amount.unwrap().0, row.priority.unwrap()));
        assert_eq!(Vec::from_iter(rows), expected_rows);
        assert_eq!(batch.check_current_rules(&create_genesis()).is_ok(), is_current, "{expected_rows:?}");
        assert!(verify_batch(&[b"septet/court-batch/v2", &bytes[21..]].concat()).is_err());
    }
}
