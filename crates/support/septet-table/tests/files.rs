//! Files as people save them.

use septet_table::{Cell, Column, List, ListFormat, MAX_ROW_COUNT, Table, TableError, write_csv, write_xlsx};

const COLUMNS: [Column; 3] = [
    Column { name: "payee", aliases: &["pay to"], is_required: true },
    Column { name: "amount", aliases: &[], is_required: true },
    Column { name: "memo", aliases: &[], is_required: false },
];

/// Items are `#` and a number.
const FORMAT: ListFormat<u32> = ListFormat {
    item_name: "numbers",
    parse_item: |text| text.strip_prefix('#').and_then(|digits| digits.parse().ok()).ok_or("not a number".into()),
    resembles_item: |word| word.starts_with('#'),
    contains_item: |text| text.split('#').skip(1).any(|part| part.starts_with(char::is_numeric)),
};

fn extract_list(bytes: impl AsRef<[u8]>, column: Option<&str>) -> Result<List<u32>, TableError> {
    Table::read(bytes.as_ref())?.extract_list(&FORMAT, column)
}

fn get_items(list: &List<u32>) -> Vec<u32> {
    list.items.iter().map(|&(_, item)| item).collect()
}

fn read_records(bytes: impl AsRef<[u8]>) -> Result<Vec<[String; 3]>, TableError> {
    let table = Table::read(bytes.as_ref())?;
    Ok(table
        .select_columns(&COLUMNS)?
        .records
        .iter()
        .map(|record| record.fields.map(|field| field.text.to_owned()))
        .collect())
}

#[test]
fn reads_same_records_from_every_variant() {
    let clean = "payee,amount,memo\nA,1.50,Café für März\nB,2,\n";
    let variants: [Vec<u8>; 10] = [
        clean.into(),
        clean.encode_utf16().flat_map(u16::to_le_bytes).collect(),
        clean.encode_utf16().flat_map(u16::to_be_bytes).collect(),
        format!("\u{feff}{}", clean.replace(',', ";").replace('\n', "\r\n")).into(),
        clean.replace('\n', "\r").into(),
        encoding_rs::WINDOWS_1252.encode(clean).0.into(),
        format!("\u{feff}{}", clean.replace(',', "\t")).encode_utf16().flat_map(u16::to_le_bytes).collect(),
        format!("\u{feff}{clean}").encode_utf16().flat_map(u16::to_be_bytes).collect(),
        "Payroll, March\n\nNo; MEMO ;Pay_To;Amount\n1;Café für März; A\u{a0};1.50\n;;;\n2;; \"B\";2".into(),
        write_xlsx(
            &["payee", "amount", "memo"],
            [["A", "1.50", "Café für März"], ["B", "2", ""]].map(|row| row.map(Cell::from_text).into()),
        )
        .unwrap(),
    ];
    for (index, variant) in variants.iter().enumerate() {
        assert_eq!(read_records(variant).unwrap(), [["A", "1.50", "Café für März"], ["B", "2", ""]], "variant {index}");
    }
}

#[test]
fn refuses_ambiguous_records() {
    assert!(matches!(read_records("payee,amount\nA,12,50"), Err(TableError::ExcessCells(_))));
    assert!(matches!(read_records("payee,pay to,amount\nA,B,1"), Err(TableError::DuplicateColumn { .. })));
    assert!(matches!(read_records("A,1"), Err(TableError::MissingHeader { .. })));
    for ending in ["", "C,3,\"x\" y\n"] {
        let result = read_records(format!("payee,amount,memo\n\nA,1,\"rent\nB,2,rent\n{ending}"));
        assert!(matches!(result, Err(TableError::UnclosedQuote { row_number: 3 })), "{result:?}");
    }
}

#[test]
fn finds_list_with_or_without_header() {
    for text in [
        "#1\n#2\n#3",
        "#1, #2, #3",
        "#1 #2\n#3",
        "#1, #2, #3.",
        "1. #1\n(2) #2\n\u{2022} #3",
        "\u{202a}#1\u{202c}\n#2\n#3",
        "#1,#a\n#2,#b\n#3,#c",
        "● #1\n· #2\n▪ #3",
        "a) #1\n(iv) #2\n1.1 #3",
        "#1\n#2\n◦ #3",
        "Annex\n\nNo;Item\n1;#1\nNo;Item\n2; #2\n\n3;#3\nEnd of list",
    ] {
        let list = extract_list(text, None).unwrap();
        assert_eq!((get_items(&list), list.invalid_rows), (vec![1, 2, 3], vec![]), "{text:?}");
    }
}

#[test]
fn reports_every_row_without_item() {
    let list =
        extract_list("Item,Note\r\n#x,first\r\n\r\n#1,\r\n,missing\r\nsee annex,\r\n#2,\r\n#3y,last\r\nEnd", None)
            .unwrap();
    assert_eq!(get_items(&list), [1, 2]);
    let row_numbers = [list.invalid_rows, list.skipped_rows, list.ambiguities]
        .map(|rows| rows.iter().map(|row| row.location.row_number).collect::<Vec<_>>());
    assert_eq!(row_numbers, [vec![2, 5, 6, 8], vec![1], vec![9]]);
    assert_eq!(extract_list("#1,5,rent\n#2,6,\"\n#3,7,\"\n", None).unwrap().invalid_rows.len(), 1);
}

#[test]
fn reports_invalid_cell_beside_valid_items() {
    for (text, expected_items, expected_texts) in [
        ("#1, #2x, #3", &[1, 3][..], &["#2x"][..]),
        ("#1x; #2; #3x", &[2], &["#1x", "#3x"]),
        ("Annex, part 1\n#1, #2x\n#3", &[1, 3], &["#2x"]),
        ("Item,Ticket\n#1,#support-7", &[1], &[]),
        ("Item,Note\n#1,refund of #9\n#2\n#3", &[1, 2, 3], &["refund of #9"]),
        ("Item,Other\n#1,#2 (joint)\n#3,#4x", &[1, 3], &["#2 (joint)", "#4x"]),
        ("Item,Note\n#1,a\n#2,\"from\n#9\"", &[1, 2], &["from\n#9"]),
        ("■ #1\n□ #2\n○ #3", &[1], &["□ #2", "○ #3"]),
        ("#1\n✗ #2\n? #3", &[1], &["✗ #2", "? #3"]),
        ("Annex\n#1, #2x\n#3", &[1, 3], &["#2x"]),
        ("#1, #2 and #3\n#4, #5 and #6", &[1, 4], &["#2 and #3", "#5 and #6"]),
    ] {
        let list = extract_list(text, None).unwrap();
        assert_eq!(get_items(&list), expected_items, "{text:?}");
        assert_eq!(list.invalid_rows.iter().map(|row| &row.text).collect::<Vec<_>>(), expected_texts, "{text:?}");
    }
}

#[test]
fn requires_selection_among_several_columns() {
    let text = "Sender,Recipient\n#1,#2\n#3,#4";
    let error = extract_list(text, None).unwrap_err();
    assert!(error.to_string().contains("A (Sender), B (Recipient)"), "{error}");
    for (column, expected) in [("recipient", vec![2, 4]), ("a", vec![1, 3]), ("all", vec![1, 2, 3, 4])] {
        assert_eq!(get_items(&extract_list(text, Some(column)).unwrap()), expected);
    }
    assert!(matches!(extract_list(text, Some("C")), Err(TableError::UnknownColumn { .. })));
}

#[test]
fn requires_selection_among_columns_that_no_delimiter_separates() {
    for text in ["Sender   Recipient\n#1   #2\n#3   #4", "#1 #2\n#3 #4", "\"Sender,Recipient\"\n\"#1,#2\"\n\"#3,#4\""] {
        for column in [None, Some("A")] {
            let error = extract_list(text, column).expect_err(text);
            assert!(error.to_string().contains("several numbers each"), "{error}");
        }
        assert_eq!(get_items(&extract_list(text, Some("all")).unwrap()), [1, 2, 3, 4]);
    }
    for text in ["Sender  Recipient\n1.\t#1  #2\n2.\t#3  #4", "#1 #2;a\n#3 #4;b", "#1 #2\n#3\n#4 #5\n#6"] {
        assert!(matches!(extract_list(text, None), Err(TableError::UnseparatedColumns { .. })), "{text:?}");
    }
    assert_eq!(get_items(&extract_list("Name,Item\nDoe,#1 #2\nRoe,#3 #4", Some("Item")).unwrap()), [1, 2, 3, 4]);
    for text in ["#1 #2 #3 #4", "Name,Item\nDoe,#1 #2\nRoe,#3\nPoe,#4", "Item\n\"#1\n#2\"\n\"#3\n#4\""] {
        assert_eq!(get_items(&extract_list(text, None).unwrap()), [1, 2, 3, 4], "{text:?}");
    }
}

#[test]
fn ignores_another_delimiter_at_the_end_of_each_line() {
    for end in [";", "\t", ";;"] {
        let text = format!("Sender,Recipient{end}\n#1,#2{end}\n#3,#4{end}\n");
        assert!(matches!(extract_list(&text, None), Err(TableError::AmbiguousColumn { .. })), "{text:?}");
        assert_eq!(get_items(&extract_list(&text, Some("Recipient")).unwrap()), [2, 4]);
    }
}

#[test]
fn refuses_a_name_that_denotes_two_columns() {
    for (text, name) in [("Sender,Recipient\nItem,Item\n#1,#2", "Item"), ("B,A\n#1,#2", "B")] {
        assert!(matches!(extract_list(text, Some(name)), Err(TableError::AmbiguousColumn { .. })), "{text:?}");
    }
    assert_eq!(get_items(&extract_list("B,A\n#1,#2", Some("B (A)")).unwrap()), [2]);
    assert_eq!(get_items(&extract_list("Item,Item,Item\n#1,#2,#3", Some("A, C")).unwrap()), [1, 3]);
}

#[test]
fn reports_rows_that_ditto_marks_have_merged() {
    for delimiter in [",", "\t"] {
        let text = "Item|Court\n#1|Berlin\n#2|\"\n#3|\"\n".replace('|', delimiter);
        let list = extract_list(text, Some("Item")).unwrap();
        assert_eq!((get_items(&list), list.invalid_rows.len()), (vec![1, 2], 1), "{delimiter:?}");
    }
}

#[test]
fn reports_each_column_that_is_left_out() {
    let list = extract_list("Item,Note,Other\n#1,refund of #9,#7\n#2,,#8", Some("Item")).unwrap();
    assert_eq!((get_items(&list), list.invalid_rows), (vec![1, 2], vec![]));
    assert_eq!(
        list.skipped_rows[1..].iter().map(|row| &row.cause).collect::<Vec<_>>(),
        [
            "column B is left out; 1 of its cells resemble numbers",
            "column C is left out; 2 of its cells resemble numbers"
        ]
    );
}

#[test]
fn reads_sparse_workbook_with_several_sheets() {
    let mut workbook = rust_xlsxwriter::Workbook::new();
    workbook.add_worksheet().write(0, 0, "Cover page").unwrap();
    let sheet = workbook.add_worksheet().set_name("Annex").unwrap();
    sheet.write(0, 0, "Title").unwrap().write(1_048_575, 16_383, "#7").unwrap();
    let list = extract_list(workbook.save_to_buffer().unwrap(), Some("annex!xfd")).unwrap();
    assert_eq!((list.items[0].0.to_string().as_str(), list.items[0].1), ("sheet \"Annex\", row 1048576", 7));
    assert_eq!(list.ambiguities.len(), 2);
}

#[test]
fn refuses_unsupported_and_oversized_files() {
    assert!(matches!(Table::read(b"%PDF-1.7"), Err(TableError::UnsupportedFormat)));
    assert!(matches!(Table::read(b"\xd0\xcf\x11\xe0\0\0"), Err(TableError::UnsupportedFormat)));
    assert!(matches!(Table::read(b"PK\x03\x04"), Err(TableError::InvalidWorkbook(_))));
    let rows = "x\n".repeat(MAX_ROW_COUNT + 1);
    assert!(matches!(Table::read(rows.as_bytes()), Err(TableError::LimitExceeded { unit: "rows", .. })));
}

#[test]
fn exports_text_as_text_and_numbers_exactly() {
    let rows = || {
        [("=1+1", "-0.3", "a;=2"), (" @x", "184467440737095516.15", "a-b")].map(|(payee, amount, memo)| {
            vec![Cell::from_text(payee), Cell::Number(amount.into()), Cell::from_text(memo)]
        })
    };
    let header = ["payee", "amount", "memo"];
    assert_eq!(
        String::from_utf8(write_csv(&header, rows()).unwrap()).unwrap(),
        "\u{feff}payee,amount,memo\r\n'=1+1,-0.3,a;'=2\r\n '@x,184467440737095516.15,a-b\r\n"
    );
    assert_eq!(
        read_records(write_xlsx(&header, rows()).unwrap()).unwrap(),
        [["=1+1", "-0.3", "a;=2"], ["@x", "184467440737095516.15", "a-b"]]
    );
}
