//! Lists that can be read in more than one way.

use septet_table::{List, ListFormat, ReportedRow, Table};

/// Items are `#` and a number.
const FORMAT: ListFormat<u32> = ListFormat {
    item_name: "numbers",
    parse_item: |text| text.strip_prefix('#').and_then(|digits| digits.parse().ok()).ok_or("not a number".into()),
    resembles_item: |word| word.starts_with('#'),
    contains_item: |text| text.contains('#'),
};

fn extract_list(text: &str, column: Option<&str>) -> List<u32> {
    Table::read(text.as_bytes()).unwrap().extract_list(&FORMAT, column).unwrap()
}

fn get_items(list: &List<u32>) -> Vec<u32> {
    list.items.iter().map(|&(_, item)| item).collect()
}

fn list_row_numbers(rows: &[ReportedRow]) -> Vec<u32> {
    rows.iter().map(|row| row.location.row_number).collect()
}

#[test]
fn takes_no_item_from_a_row_with_an_excess_item() {
    for text in [
        "Name;Sender;Recipient\nRoe;#1;#2\nDoe; John;#3;#4",
        "Name,Sender,Recipient,Note\nRoe,#1,#2,\nDoe, John,#3,#4,",
        "Name,Sender,Recipient\nRoe,#1,#2,\nDoe,John,#3,#4x",
        "Name,Sender,Agent,Recipient\nRoe,#1,#5,#2\nDoe, John,#3,#6,#4",
        "Name,Team,Sender,Recipient\nRoe,,#1,#2\nDoe,John,,#3,#4",
        "Sender,Recipient\n#1,#2\n#3, #5,#4",
    ] {
        let list = extract_list(text, Some("Recipient"));
        assert_eq!((get_items(&list), list_row_numbers(&list.invalid_rows)), (vec![2], vec![3]), "{text:?}");
    }
    assert_eq!(get_items(&extract_list("Name,Sender,Recipient\nDoe, John,#3,#4", Some("Recipient"))), [0u32; 0]);
}

#[test]
fn reports_a_row_that_can_be_shifted_or_valid() {
    for (text, column) in [
        ("Name,Sender,Recipient,Note\nRoe,#1,#2,urgent\nDoe, John,#3,#4", Some("Recipient")),
        ("Name,Sender,Recipient,Note\nRoe,#1,#2\nDoe, John,#3,#4x", Some("Recipient")),
        ("Name,Sender,Recipient\nRoe,#1,#2\nDoe,John,#3,", Some("Recipient")),
        ("Name,Sender,Recipient\nRoe,#1,#2\nDoe,John,#3", Some("Recipient")),
        ("Name,Sender,Recipient\nRoe,#1,#2\nDoe,,#3", Some("Recipient")),
        ("Amount,Note,Sender,Recipient\n900.00,,#1,#2\n1,234.50,,#3,cash", Some("Recipient")),
        ("Title\nRoe,#1,#2\nDoe, John,#3", Some("C")),
        ("Title\nName,Sender,Recipient\nDoe, John,#3", None),
    ] {
        assert!(list_row_numbers(&extract_list(text, column).ambiguities).contains(&3), "{text:?}");
    }
}

#[test]
fn reports_each_ignored_cell_that_can_limit_the_list() {
    for (text, expected_cells, expected_column) in [
        ("Item,Amount\n#1,\n#2,500.00\n#3,70.00", &["500.00", "70.00"][..], "column B (\"Amount\") is"),
        ("Betrag;Item\n1;#1", &["1"], "column A (\"Betrag\") is"),
        ("Name,Item,Status\nRoe,#1,released", &["released"], "column C (\"Status\") is"),
        ("Item,Note\n#1,\n#2,up to EUR 500", &["up to EUR 500"], "column B (\"Note\") is"),
        ("Item,Note\n#1,see page 2\n#2,released", &["see page 2", "released"], "column B (\"Note\") is"),
        ("Item,Name\n#1,Roe (Berlin)\n#2,Poe\n#3,Doe (released)", &["Roe (Berlin)", "Doe (released)"], "column B"),
        ("Item,Amount,Note\n#1,5,void", &["5 | void"], "column B (\"Amount\") and column C (\"Note\") are"),
        ("Name,Item\nRoe,#1\n// Doe,#2", &["// Doe | #2"], "the row counts, although it starts with a comment"),
        ("#1,500\n#2,70", &["500", "70"], "column B is"),
        ("500,#1\n70,#2", &["500", "70"], "column A is"),
    ] {
        let ambiguities = extract_list(text, None).ambiguities;
        assert_eq!(Vec::from_iter(ambiguities.iter().map(|report| &report.text)), expected_cells, "{text:?}");
        assert!(ambiguities.iter().all(|report| report.cause.starts_with(expected_column)), "{ambiguities:?}");
    }
}

#[test]
fn reports_nothing_for_a_clean_list() {
    for (text, column) in [
        ("#1\n#2", None),
        ("1.\t#1\n2.\t#2", None),
        ("1,#1\n2,#2", None),
        ("Account ID\n#1\nAccount ID\n#2", None),
        ("Name,Debtor\nRoe,#1\nDoe,#2", Some("debtor")),
        ("No.,Name,Date of birth,Item,Note,Amount\n7,Roe,1980-02-03,#1,,\n8,Doe,1981-04-05,#2,,", None),
        ("Name,Sender,Recipient\nRoe,#3,#1,\nDoe,#4,#2,", Some("Recipient")),
        ("Name,Recipient,Sender\nRoe,#1,#3\nDoe,#2,#4", Some("Recipient")),
        ("Name,Item,Further item\nRoe,#1,#2", Some("all")),
    ] {
        let list = extract_list(text, column);
        assert_eq!((get_items(&list), list.invalid_rows, list.ambiguities), (vec![1, 2], vec![], vec![]), "{text:?}");
    }
}

#[test]
fn reports_every_row_below_the_list() {
    for row in [
        "Total Energies SE,",
        "Total,",
        "Page Group plc,",
        "\"Page, Anna\",",
        "Source Holdings Ltd,unknown",
        "Société Générale de Surveillance Holding SA,",
        "Signed Goods Ltd,",
        "Total,2",
        "Total: 2 accounts,",
        "Grand total (EUR),\"1,500.00\"",
        "Number of accounts,2",
        "Summe,1500",
        "Note: the second is released,",
        "Page 1 of 2,",
        "End of list,",
        "each of them only up to five hundred euros,",
    ] {
        let list = extract_list(&format!("Name,Item\nRoe,#1\nDoe,#2\n{row}"), None);
        let numbers = [list.invalid_rows, list.skipped_rows, list.ambiguities].map(|rows| list_row_numbers(&rows));
        assert_eq!(numbers, [vec![], vec![1], vec![4]], "{row:?}");
    }
}

#[test]
fn reports_a_title_even_in_the_position_of_the_header() {
    for (text, column) in [
        ("Freeze up to EUR 500\n\nName,Item\nRoe,#1", None),
        ("Accounts to release\nItem\n#1", None),
        ("Accounts up to 500\n#1", None),
        ("Released accounts\n#1", Some("A")),
        ("Name,Released account\nRoe,#1", None),
        ("Item,,Limit: EUR 500\n#1,,", None),
    ] {
        let list = extract_list(text, column);
        assert_eq!((get_items(&list), list_row_numbers(&list.ambiguities)), (vec![1], vec![1]), "{text:?}");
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
        assert_eq!(get_items(&extract_list(text, Some("Recipient"))), [1, 2], "{text:?}");
    }
}

#[test]
fn reports_a_remark_in_a_descriptive_column() {
    for (heading, text) in [
        ("Name", "John Doe (released)"),
        ("Name", "John Doe - see below"),
        ("Name", "John Doe was acquitted"),
        ("Name", "RELEASED"),
        ("Name", "Do Not Freeze"),
        ("Name", "Doe*"),
        ("Name", "Doe (Released) Ltd"),
        ("Name", "Nur 500"),
        ("Name", "Doe €500"),
        ("Holder", "doe aufgehoben"),
        ("Case", "12 O 345/26 withdrawn"),
        ("Bank", "limit: 500"),
        ("No.", "2?"),
        ("Date of birth", "1980-02-03 (wrong person)"),
    ] {
        let ambiguities = extract_list(&format!("{heading};Item\nRoe;#1\n{text};#2"), None).ambiguities;
        assert_eq!(list_row_numbers(&ambiguities), [3], "{text:?}");
    }
}

#[test]
fn reports_no_plain_value_of_a_descriptive_column() {
    for (heading, text) in [
        ("Name", "Doe, John Jr."),
        ("Name", "john doe"),
        ("Name", "Ludwig van der Berg-O'Neil"),
        ("Name", "Jeanne d'Arc"),
        ("Name", "Omar al-Farouk"),
        ("Name", "Do Thi Lan"),
        ("Name", "Nur Doe née Roe"),
        ("Name", "Sample (Holding) sp. z o.o."),
        ("Name", "山田 太郎"),
        ("Company", "Smith & Sons (UK) Limited"),
        ("Owner", "Bank of the West plc"),
        ("Court", "Regional court of Berlin"),
        ("Case", "1:26-cv-00345"),
        ("IBAN", "DE89 3704 0044 0532 0130 00"),
        ("Date of birth", "3 February 1980"),
    ] {
        assert_eq!(extract_list(&format!("{heading};Item\nRoe;#1\n{text};#2"), None).ambiguities, [], "{text:?}");
    }
}

#[test]
#[should_panic(expected = "the remark is taken for a name")]
fn known_issue_reports_a_remark_that_has_the_form_of_a_name() {
    let list = extract_list("Name,Item\nJohn Doe Acquitted,#1", None);
    assert!(!list.ambiguities.is_empty(), "the remark is taken for a name");
}

#[test]
fn reports_each_comment_of_a_displayed_sheet() {
    let mut workbook = rust_xlsxwriter::Workbook::new();
    let note = rust_xlsxwriter::Note::new("released & closed").add_author_prefix(false);
    let sheet = workbook.add_worksheet().write_column(0, 0, ["Item", "#1", "#2"]).unwrap();
    sheet.insert_note(2, 0, &note).unwrap().insert_note(1, 3, &note).unwrap();
    workbook.add_worksheet().set_hidden(true).insert_note(0, 0, &note).unwrap();
    let list = Table::read(&workbook.save_to_buffer().unwrap()).unwrap().extract_list(&FORMAT, None).unwrap();
    assert_eq!((get_items(&list), list_row_numbers(&list.ambiguities)), (vec![1, 2], vec![2, 3]));
    let report = &list.ambiguities[1];
    assert!(report.text == "released & closed" && report.cause.contains("cell A3"), "{report}");
}

#[test]
fn reports_a_text_box_and_the_rows_of_a_merged_remark() {
    let mut workbook = rust_xlsxwriter::Workbook::new();
    let sheet = workbook.add_worksheet().write_column(0, 0, ["Item", "#1", "#2"]).unwrap();
    sheet.merge_range(1, 1, 2, 1, "released", &rust_xlsxwriter::Format::new()).unwrap();
    sheet.insert_shape(2, 0, &rust_xlsxwriter::Shape::textbox().set_text("Row 3\nis void")).unwrap();
    let list = Table::read(&workbook.save_to_buffer().unwrap()).unwrap().extract_list(&FORMAT, None).unwrap();
    let reports = Vec::from_iter(list.ambiguities.iter().map(|report| (report.location.row_number, &*report.text)));
    assert_eq!(reports, [(2, "released (merged down to row 3)"), (3, "Row 3 is void")]);
}
