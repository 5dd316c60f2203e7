use septet_crypto::{AccountId, Amount, BankId, Digest, OrderId};
use septet_escrow::ResultSecretKey;
use septet_ledger::{CaseReference, Currency, Genesis, HoldId, Order, OrderAction, OrderKind};
use septet_table::{Cell, write_xlsx};
use sha2::{Digest as _, Sha256};

use super::*;

const HOLD_ID: HoldId = HoldId { order_id: OrderId(Digest([0x12; 32])), row_index: 3 };

fn create_genesis() -> Genesis {
    septet_fixtures::create_genesis(None)
}

/// Replaces `$A` and `$B` with accounts, and `$H` with a hold id.
fn expand_ids(text: &str) -> String {
    let [first, second] = [1, 2].map(|number: u64| AccountId(number.into()).to_string());
    text.replace("$A", &first).replace("$B", &second).replace("$H", &HOLD_ID.to_string())
}

fn read_list(kind: OrderKind, text: &str) -> anyhow::Result<HoldList> {
    HoldList::read(expand_ids(text).as_bytes(), kind, &Currency { code: "EUR".into(), decimals: 2 })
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
        write_xlsx(&header, [cells]).unwrap(),
    ] {
        let list = HoldList::read(&bytes, OrderKind::Hold, &Currency { code: "EUR".into(), decimals: 2 }).unwrap();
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
        (Hold, "account,amount,case\n$A,1,250.00", "\"1,250\" can be one amount or two cells"),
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
    let content = BatchContent {
        ledger_id: create_genesis().get_ledger_id(),
        case: CaseReference { court: "Sample Court".into(), case_number: "B-1".into() },
        legal_basis: "Sample Act".into(),
        deadline_ms: 1,
        terms,
        list: expand_ids(text).into(),
    };
    SignedBatch::sign(content, &ResultSecretKey::from_seed(&[1; 32])).to_bytes()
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
    for text in ["Amounts in cents\naccount;amount\n$A;500", "account;amount;status\n$A;500;void"] {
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
