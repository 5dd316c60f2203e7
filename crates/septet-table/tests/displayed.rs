//! A file means what a spreadsheet displays.

use rust_xlsxwriter::{FilterCondition, Format, Formula, Workbook};
use septet_table::{Column, List, ListFormat, ReportedRow, Table};

/// Items are 32 hexadecimal digits.
const FORMAT: ListFormat<u128> = ListFormat {
    item_name: "ids",
    parse_item: |text| u128::from_str_radix(text, 16).ok().filter(|_| text.len() == 32).ok_or("not an id".into()),
    resembles_item: |word| word.len() >= 24,
};

fn format_id(id: u128) -> String {
    format!("{id:032x}")
}

fn extract_list(bytes: impl AsRef<[u8]>) -> List<u128> {
    Table::read(bytes.as_ref()).unwrap().extract_list(&FORMAT, None).unwrap()
}

fn list_row_numbers(rows: &[ReportedRow]) -> Vec<u32> {
    rows.iter().map(|row| row.location.row_number).collect()
}

#[test]
fn reports_items_that_are_not_displayed() {
    let mut workbook = Workbook::new();
    let sheet = workbook.add_worksheet();
    sheet.write_row(0, 0, ["Account", "Status", "Previous account"]).unwrap();
    sheet.write_column(1, 0, (2..=9).map(format_id)).unwrap().write_column(1, 1, ["ordered"; 8]).unwrap();
    sheet.write(1, 2, format_id(20)).unwrap().set_column_hidden(2).unwrap();
    sheet.set_row_hidden(2).unwrap();
    sheet.write(3, 1, "withdrawn").unwrap().autofilter(0, 0, 8, 1).unwrap();
    sheet.filter_column(1, &FilterCondition::new().add_list_filter("ordered")).unwrap();
    sheet.write_with_format(4, 0, format_id(5), &Format::new().set_font_strikethrough()).unwrap();
    sheet.write_with_format(5, 0, format_id(6), &Format::new().set_num_format(";;;")).unwrap();
    sheet.merge_range(6, 0, 7, 0, &format_id(7), &Format::new()).unwrap().write(7, 0, format_id(8)).unwrap();
    sheet.write(9, 0, Formula::new("Draft!A1")).unwrap();
    sheet.write(10, 0, Formula::new("A2").set_result(format_id(11))).unwrap();
    workbook.add_worksheet().set_hidden(true).write(0, 0, format_id(30)).unwrap();

    let list = extract_list(workbook.save_to_buffer().unwrap());
    assert_eq!(list.items.iter().map(|&(_, id)| id).collect::<Vec<_>>(), [2, 7, 9, 11]);
    let expected = [
        (2, "column is hidden"),
        (3, "row is hidden"),
        (4, "filtered out"),
        (5, "struck through"),
        (6, "hidden by its format"),
        (8, "merged cells"),
        (10, "no stored result"),
        (1, "sheet is hidden"),
    ];
    assert_eq!(list_row_numbers(&list.invalid_rows), expected.map(|(row_number, _)| row_number));
    for (row, (_, cause)) in list.invalid_rows.iter().zip(expected) {
        assert!(row.cause.contains(cause), "{row}");
    }
}

#[test]
fn reads_the_displayed_sheet_and_reports_the_others() {
    let columns = [Column { name: "memo", aliases: &[], is_required: true }];
    let mut workbook = Workbook::new();
    workbook.add_worksheet().write_column(0, 0, ["Cover", "page"]).unwrap();
    workbook.add_worksheet().set_hidden(true).write_column(0, 0, ["memo", "old"]).unwrap();
    let message = Table::read(&workbook.save_to_buffer().unwrap()).unwrap().select_columns(&columns).err().unwrap();
    assert_eq!(message.to_string(), "no visible header row names the columns memo");

    let sheet = workbook.add_worksheet().write_row(0, 0, ["memo", "memo"]).unwrap().set_column_hidden(0).unwrap();
    for (row_index, (number, code)) in (1..).zip([(42.0, "00000"), (46388.0, "mmm yyyy"), (0.25, "0%")]) {
        sheet.write_with_format(row_index, 1, number, &Format::new().set_num_format(code)).unwrap();
    }
    let table = Table::read(&workbook.save_to_buffer().unwrap()).unwrap();
    let selection = table.select_columns(&columns).unwrap();
    let memos: Vec<_> = selection.records.iter().map(|record| record.fields[0].text).collect();
    assert_eq!(memos, ["00042", "Jan 2027", "25%"]);
    assert_eq!(selection.skipped_rows.iter().map(|row| &row.text).collect::<Vec<_>>(), ["Cover", "memo"]);
}

#[test]
fn tells_first_and_last_rows_from_titles() {
    let grouped_id = "0a1b2c3d 0a1b2c3d 0a1b2c3d 0a1b2c3";
    for (text, expected_invalid_rows) in [
        ("$G\n$I\n$G", &[1, 3][..]),
        ("Annex 2027-114\n8.1.2027\nAccount\n0a1b2c\n$I\n\n12345", &[4, 7]),
        ("Accounts to freeze\nAccount\nunknown\n$I", &[3]),
        ("Account\n$I\nunknown\nto be confirmed\nEnd of list", &[3, 4]),
        ("Unknown\n$I\n?\n\nThe judge", &[1, 3]),
        ("Annex\nName,Account\nFirst,\nSecond,$I\nLast,", &[3, 5]),
        ("Name,Account\nFirst,no account\nSecond,$I\nLast,n/a", &[2, 4]),
        ("Nom,Numéro\nFirst,inconnu\nSecond,$I", &[2]),
        ("No,Name,Account\n1,First,\n2,Second,$I\n\n3,Last,", &[2, 5]),
        ("1,First,\n2,Second,$I\n3,Last,", &[1, 3]),
        ("Court,District Court\nCase,2027-114\n\nName,Account\nFirst,$I\nTotal,one\n\nThe judge,", &[]),
        ("Annex\nto the order\n\nFirst,$I\nEnd of list,", &[]),
        ("Annex A\nPart 1\n$I\nIssued on 8 January 2027\nPage 1 of 1", &[]),
        ("No,Column1\n1,$I\nIssued by the registry", &[]),
    ] {
        let list = extract_list(text.replace("$G", grouped_id).replace("$I", &format_id(1)));
        assert_eq!(list.items.len(), 1, "{text:?}");
        assert_eq!(list_row_numbers(&list.invalid_rows), expected_invalid_rows, "{text:?}");
    }
}
