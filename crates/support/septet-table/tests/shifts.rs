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
        "Amount,Note,Sender,Recipient\n900.00,,#1,#2\n1,234.50,,#3,cash",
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
        "Case 7; annex A\nName,Recipient,Note\nDoe,#1,a; b\nRoe,#2,a; b\nPoe,,a; b\nTotal,,3",
        "Name,Recipient,Note\nDoe,#1,\"a\nb; c\"\nRoe,#2,a; b\nPoe,,a; b\nTotal,,3",
    ] {
        assert_eq!(extract_recipients(text).0, [1, 2], "{text:?}");
    }
}

#[test]
fn refuses_a_divided_amount_in_a_ragged_file() {
    for text in ["payee,amount,name\nA,70\nB,12,50", "payee,amount,name\nB,12,50\nA,70.00,Roe,"] {
        assert!(matches!(read_amount(text), Err(TableError::AmbiguousNumber { .. })), "{text:?}");
    }
    assert_eq!(read_amount("Month,1\npayee,amount,team\nA,70,HR\nB,12,50\nApproved").unwrap(), "12");
    let text = "Month,1,January\npayee,amount,hours\nA,70,38\npayee,amount,hours\nB,12,50\nTotal,,all hours";
    assert_eq!(read_amount(text).unwrap(), "12");
}
