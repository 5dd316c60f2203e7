//! Rows of delimited text whose columns an unquoted delimiter may have shifted.

use septet_table::{Column, ListFormat, Table, TableError};

const COLUMNS: [Column; 3] = [
    Column { name: "payee", aliases: &[], is_required: true },
    Column { name: "amount", aliases: &[], is_required: true },
    Column { name: "memo", aliases: &[], is_required: false },
];

/// Items are `#` and a number.
const FORMAT: ListFormat<u32> = ListFormat {
    item_name: "numbers",
    parse_item: |text| text.strip_prefix('#').and_then(|digits| digits.parse().ok()).ok_or("not a number".into()),
    resembles_item: |word| word.starts_with('#'),
    contains_item: |text| text.contains('#'),
};

/// Returns the amount of the payee that starts with `B`.
fn read_amount(text: &str) -> Result<String, TableError> {
    let table = Table::read(text.as_bytes())?;
    let records = table.select_columns(&COLUMNS)?.records;
    Ok(records.iter().find(|record| record.fields[0].text.starts_with('B')).unwrap().fields[1].text.to_owned())
}

/// Returns the valid items of the column `Recipient`, and the number of invalid rows.
fn extract_recipients(text: &str) -> (Vec<u32>, usize) {
    let list = Table::read(text.as_bytes()).unwrap().extract_list(&FORMAT, Some("Recipient")).unwrap();
    (list.items.into_iter().map(|(_, item)| item).collect(), list.invalid_rows.len())
}

#[test]
fn refuses_a_shifted_record_of_any_width() {
    let texts = [
        "payee,gross,amount,memo\nA,900.00,700.00\nB,1,234.50,980.00",
        "payee,gross,amount,memo\nB,1,234.50,980.00",
        "payee,gross,amount,note\nA,900,700\nB,1,234,980",
        "payee,gross,amount,note\nB,1.234,50,980.00,",
        "payee,gross,amount,note\nB,EUR 1,234.50,EUR 980.00,",
        "payee,name,gross,amount,memo\nA,Roe,100.00,80.00,Bonus\nB,Doe, John,100.00,80.00",
        "payee,name,gross,amount,memo\nA,Roe,100.00,80.00,Bonus\nB,Doe,John,100.00,80.00",
        "payee,name,gross,amount,note\nB,Doe, John,100.00,80.00",
        "payee,name,gross,amount,note\nB,Doe,John,100.0000,80.5000,",
        "payee,name,gross,amount,note\nB,Doe,John,100 €,80 €,",
        "payee,name,gross,amount,note\nB,Doe,John,EUR 100,EUR 80,",
        "payee,street,gross,amount,memo\nA,Elm Street 1,100.00,80.00\nB,Via Roma, 12,100.00,80.00",
        "payee,street,amount,memo\nB,Via Roma, 12,80",
        "payee,name,gross,amount\nA,Roe,100.00,80.00\nB,Doe, John,100.00,",
        "payee;name;gross;amount;memo\nB;Doe; John;100,00;80,00",
    ];
    let is_accepted = |text: &&str| {
        !matches!(read_amount(text), Err(TableError::ExcessCells(_) | TableError::AmbiguousNumber { .. }))
    };
    assert_eq!(Vec::from_iter(texts.into_iter().filter(is_accepted)), [""; 0]);
}

#[test]
fn reads_a_record_that_is_not_shifted() {
    let texts = [
        "Period,2027-01\npayee,name,amount,tax\nB,Jane Roe,80.00,20.00",
        "Year,2027\npayee,name,amount,tax\nB,Jane Roe,80.00,20.00",
        "Payroll of January 31, 2027\npayee,name,amount,memo\nB,Jane Roe,80.00,2027-01",
        "payee,name,amount,memo\nB,Jane Roe,80.00,1042\nRows,1",
        "payee,name,amount,memo\nA,IT2,70.00\nB,Sales,80.00,Jan 2027",
        "payee,name,amount,memo\nA,Roe,70.00\nB,Doe,80.00,1042",
        "payee,name,gross,amount,memo\nB,Doe,100.00,80.00,May 2027,",
        "payee,name,gross,amount,memo\nB,Doe,100.00,80.00,MAY 2027,",
        "payee,name,gross,amount,memo\nB,Doe,100.00,80.00,INV-1042,",
        "payee,name,gross,amount,memo\nB,Doe,100.00,80.00,31.01.2027,",
        "payee,name,amount,tax\nB,Doe,80.00,20.00,",
        "payee,hours,amount,tax\nA,37.5,70.00,10.00\nB,40,80.00,20.00",
        "payee,hours,amount,memo\nB,40,80.00,1042",
        "payee,name,gross,amount,tax\nA,Roe,100.00,70.00,5.00\nB,\"Doe, John\",n/a,80.00,20.00",
        "payee, name, gross, amount, tax\nB, Doe, 100.00, 80.00, 20.00",
        "payee,name,gross,amount,tax\nB,Doe,1000.00,  80.00, 120.00",
        "payee,first,last,amount,memo\nB,John, Doe,80.00,January",
        "amount,name,team,payee,memo\n80.00,Doe,Sales,Beneficiary,1042,",
    ];
    let is_misread = |text: &&str| read_amount(text).ok().as_deref() != Some("80.00");
    assert_eq!(Vec::from_iter(texts.into_iter().filter(is_misread)), [""; 0]);
}

#[test]
fn reports_a_list_row_with_a_delimiter_inside_a_value() {
    for text in [
        "Name,Sender,Recipient,Note\nRoe,#1,#2,urgent\nDoe, John,#3,#4",
        "Sender,Recipient\n#1,#2\n#3, #5,#4",
        "Name,Sender,Recipient\nRoe,cash,#2\nDoe, John,#3,",
    ] {
        assert_eq!(extract_recipients(text), (vec![2], 1), "{text:?}");
    }
    for text in [
        "Name, Sender, Recipient\nRoe, #3, #1,\nDoe, #4, #2, urgent",
        "Name,Sender,Recipient\nRoe,#3, #1\nDoe, cash,#2",
        "Name,Recipient\nRoe, #1,urgent\nDoe,#2",
    ] {
        assert_eq!(extract_recipients(text), (vec![1, 2], 0), "{text:?}");
    }
}

#[test]
fn reads_a_wide_list_row_without_a_sender() {
    for text in [
        "Name,Sender,Recipient\nRoe,#3,#1,\nDoe,,#2,",
        "Name,Sender,Recipient\nRoe,#3,#1,\nDoe,cash,#2,",
        "Sender,Recipient\n#3,#1,\n,#2,",
        "Name,Sender,Recipient,Note\nRoe,#3,#1\nDoe,,#2,urgent",
        "Name,Sender,Recipient,Note\nRoe,#3,#1\nDoe,unknown,#2,urgent",
    ] {
        assert_eq!(extract_recipients(text), (vec![1, 2], 0), "{text:?}");
    }
    for text in [
        "Name,Sender,Recipient\nRoe,#1,#2\nDoe,John,#3,",
        "Name,Sender,Recipient\nRoe,#1,#2,\nDoe,John,#3,#4x",
        "Name,Team,Sender,Recipient\nRoe,,#1,#2\nDoe,John,,#3,#4",
        "Name,Team,Sender,Recipient\nRoe,,#1,#2\nDoe, John,,#3,",
    ] {
        assert_eq!(extract_recipients(text), (vec![2], 1), "{text:?}");
    }
}

#[test]
fn selects_the_delimiter_of_the_header_despite_commas_in_titles() {
    for text in [
        "Court, Division 3\nJanuary 4, 2027\nRecipient;Amount\n#1;12,50\n#2;7,00",
        "Court, Division 3\nJanuary 4, 2027\n\nName\tRecipient\nDoe, John\t#1\nRoe, Jane\t#2\n\nSigned, the clerk",
        "Court; Division 3\nCase 7; January 4, 2027\nName,Recipient\nDoe,#1\nRoe,#2",
        "Name,Recipient\nDoe,#1\nRoe,#2\n\nSigned; the clerk",
    ] {
        assert_eq!(extract_recipients(text).0, [1, 2], "{text:?}");
    }
}

#[test]
fn refuses_decimals_in_a_column_of_text() {
    for text in ["payee,amount,name\nA,70,Roe\nB,12,50", "payee,amount,name\nB,12,50\nA,70.00,Roe"] {
        assert!(matches!(read_amount(text), Err(TableError::AmbiguousNumber { .. })), "{text:?}");
    }
    let text = "Month,1,January\npayee,amount,hours\nA,70,38\npayee,amount,hours\nB,12,50\nTotal,,all hours";
    assert_eq!(read_amount(text).unwrap(), "12");
}
