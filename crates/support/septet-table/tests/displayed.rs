//! A file means what a spreadsheet displays.

use std::io::{self, Cursor, Write as _};

use proptest::prelude::*;
use rust_xlsxwriter::{ConditionalFormatFormula, FilterCondition, Format, Formula, Workbook};
use septet_table::{Column, List, ListFormat, ReportedRow, Table};

/// Items are 32 hexadecimal digits.
const FORMAT: ListFormat<u128> = ListFormat {
    item_name: "ids",
    parse_item: |text| u128::from_str_radix(text, 16).ok().filter(|_| text.len() == 32).ok_or("not an id".into()),
    resembles_item: |word| word.len() >= 24,
    contains_item: |text| text.split(|character: char| !character.is_ascii_hexdigit()).any(|run| run.len() >= 29),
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
    assert_eq!(list.items.iter().map(|&(_, id)| id).collect::<Vec<_>>(), [2, 7, 9]);
    let expected = [
        (2, "column is hidden"),
        (3, "row is hidden"),
        (4, "filtered out"),
        (5, "struck through"),
        (6, "hidden by its format"),
        (8, "merged cells"),
        (10, "no stored result"),
        (11, "no stored result that is up to date"),
        (1, "sheet is hidden"),
    ];
    assert_eq!(list_row_numbers(&list.invalid_rows), expected.map(|(row_number, _)| row_number));
    for (row, (_, cause)) in list.invalid_rows.iter().zip(expected) {
        assert!(row.cause.contains(cause), "{row}");
    }
}

/// Returns a workbook whose only cell is a formula with a stored result, under the calculation settings `attributes`.
fn create_formula_workbook(attributes: &str) -> Vec<u8> {
    let mut workbook = Workbook::new();
    workbook.add_worksheet().write(0, 0, Formula::new("B1").set_result(format_id(11))).unwrap();
    save_with_settings(workbook, attributes)
}

fn save_with_settings(workbook: Workbook, attributes: &str) -> Vec<u8> {
    save_with_edit(workbook, |content| content.replace(r#"fullCalcOnLoad="1""#, attributes))
}

fn save_with_edit(mut workbook: Workbook, edit_part: impl Fn(String) -> String) -> Vec<u8> {
    let mut source = zip::ZipArchive::new(Cursor::new(workbook.save_to_buffer().unwrap())).unwrap();
    let mut output = zip::ZipWriter::new(Cursor::new(Vec::new()));
    for index in 0..source.len() {
        let mut entry = source.by_index(index).unwrap();
        output.start_file(entry.name().unwrap(), zip::write::SimpleFileOptions::default()).unwrap();
        let content = edit_part(io::read_to_string(&mut entry).unwrap());
        output.write_all(content.as_bytes()).unwrap();
    }
    output.finish().unwrap().into_inner()
}

/// Returns how many annotations a calculated workbook has if `formula` has the stored `result`.
fn count_outdated_formulas(formula: &str, result: &str) -> usize {
    let mut workbook = Workbook::new();
    let sheet = workbook.add_worksheet().write_row(0, 0, [40.0, 12.5, 1.005]).unwrap().write(0, 3, "doe").unwrap();
    sheet.write(1, 0, Formula::new(formula).set_result(result)).unwrap();
    let sheet = workbook.add_worksheet().set_name("Staff's list").unwrap();
    sheet.write_column(0, 0, ["Roe", "Doe", "Doe"]).unwrap().write_column(0, 1, ["a", "b", "c"]).unwrap();
    Table::read(&save_with_settings(workbook, "")).unwrap().get_annotations().len()
}

#[test]
fn reports_a_formula_whose_inputs_have_changed() {
    for (formula, result) in [
        ("A1*B1", "500"),
        ("+$A$1 - -B1*(2+Z9)/5", "45"),
        ("A1*(1-10%)", "36"),
        ("SUM(A1:B1,D1,7)", "59.5"),
        ("MAX(A1:D1)-MIN(B:B)", "27.5"),
        ("ROUND(C1,2)+ROUNDDOWN(B1,0)+ROUNDUP(-B1,-1)", "-6.99"),
        (r#"IF(D1="DOE",ABS(-A1),B1/Z9)"#, "40"),
        (r#"IF(A1<>40,1,IF(B1>=12.5,2,3))"#, "2"),
        (r#"D1&" ""x"" "&A1"#, r#"doe "x" 40"#),
        ("VLOOKUP(D1,'Staff''s list'!$A:$B,2,FALSE)", "b"),
        ("VLOOKUP(D1,'Staff''s list'!A3:B9,2,FALSE())", "c"),
        (r#"IFERROR(VLOOKUP(D1,'Staff''s list'!A1:B1,2,0),"none")"#, "none"),
        ("XLOOKUP(D1,'Staff''s list'!A1:A3,'Staff''s list'!B1:B3)", "b"),
        (r#"IFERROR(VLOOKUP(A1,'Staff''s list'!A1:B3,2,0),"none")"#, "none"),
    ] {
        assert_eq!([result, "77"].map(|result| count_outdated_formulas(formula, result)), [0, 1], "{formula}");
    }
}

#[test]
fn shifts_no_sheet_name_in_a_shared_formula() {
    for (result, expected_count) in [("6", 0), ("7", 1)] {
        let mut workbook = Workbook::new();
        let sheet = workbook.add_worksheet().write(0, 0, Formula::new("Q1!A1+'Q1 2027'!A1").set_result("4")).unwrap();
        sheet.write(1, 0, Formula::new("A1").set_result(result)).unwrap();
        for (name, value) in [("Q1", 1), ("Q1 2027", 3), ("Q2", 10), ("Q2 2027", 20)] {
            workbook.add_worksheet().set_name(name).unwrap().write_column(0, 0, [value, value + 1]).unwrap();
        }
        let bytes = save_with_edit(workbook, |content| {
            (content.replace(r#"fullCalcOnLoad="1""#, ""))
                .replace("<f>Q1", r#"<f t="shared" ref="A1:A2" si="0">Q1"#)
                .replace("<f>A1</f>", r#"<f t="shared" si="0"/>"#)
        });
        assert_eq!(Table::read(&bytes).unwrap().get_annotations().len(), expected_count, "{result}");
    }
}

#[test]
fn accepts_a_circular_formula_within_the_tolerance_of_its_iteration() {
    for (attributes, result, expected_count) in
        [(r#"iterate="1""#, "1249.9994", 0), (r#"iterate="1""#, "1249.99", 1), ("", "1249.9994", 1)]
    {
        let mut workbook = Workbook::new();
        workbook.add_worksheet().write(0, 0, Formula::new("1000+A1*0.2").set_result(result)).unwrap();
        let table = Table::read(&save_with_settings(workbook, attributes)).unwrap();
        assert_eq!(table.get_annotations().len(), expected_count, "{attributes} {result}");
    }
}

#[test]
fn checks_the_last_of_many_lookups_with_different_ranges() {
    const ROW_COUNT: u32 = 9000;
    let mut workbook = Workbook::new();
    let sheet = workbook.add_worksheet().write_column(0, 0, 1..=ROW_COUNT).unwrap();
    for row_number in 1..=ROW_COUNT {
        let formula = Formula::new(format!("VLOOKUP(A{row_number},A1:A{row_number},1,0)"));
        sheet.write(row_number - 1, 1, formula.set_result((row_number % ROW_COUNT).to_string())).unwrap();
    }
    let table = Table::read(&save_with_settings(workbook, "")).unwrap();
    let row_numbers = table.get_annotations().iter().map(|annotation| annotation.report.location.row_number);
    assert_eq!(Vec::from_iter(row_numbers), [ROW_COUNT]);
}

#[test]
fn reports_no_formula_that_it_cannot_evaluate() {
    let nested_formula = format!("{}1{}", "(".repeat(2000), ")".repeat(2000));
    for formula in [
        "Rate*A1",
        "A1^2",
        "1E+2",
        "[1]Sheet1!A1",
        "Staff[Pay]",
        "A1:B1*2",
        "D1+1",
        "IFERROR(TODAY(),1)",
        "VLOOKUP(D1,A1:B1,2)",
        &nested_formula,
    ] {
        assert_eq!(count_outdated_formulas(formula, "77"), 0, "{formula}");
    }
}

#[test]
#[should_panic(expected = "the outdated result is not reported")]
fn known_issue_reports_an_outdated_result_of_any_function() {
    assert!(count_outdated_formulas("SUMPRODUCT(A1:B1,A1:B1)", "77") > 0, "the outdated result is not reported");
}

#[test]
fn takes_a_formula_result_unless_the_workbook_awaits_calculation() {
    for (attributes, is_current) in [
        ("", true),
        (r#"fullCalcOnLoad="0" calcCompleted="1""#, true),
        (r#"calcMode="manual""#, true),
        (r#"calcMode="manual" calcOnSave="0""#, false),
        (r#"calcCompleted="false""#, false),
        (r#"fullCalcOnLoad="true""#, false),
    ] {
        let list = extract_list(create_formula_workbook(attributes));
        let expected = (usize::from(is_current), usize::from(!is_current));
        assert_eq!((list.items.len(), list.invalid_rows.len()), expected, "{attributes}");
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
fn reports_first_and_last_rows_as_invalid_or_ambiguous() {
    let grouped_id = "0a1b2c3d 0a1b2c3d 0a1b2c3d 0a1b2c3";
    for (text, expected_invalid_rows, expected_ambiguous_rows) in [
        ("$G\n$I\n$G", &[1, 3][..], &[][..]),
        ("Annex 2027-114\n8.1.2027\nAccount\n0a1b2c\n$I\n\n12345", &[4], &[1, 2, 7]),
        ("Accounts to freeze\nAccount\nunknown\n$I", &[3], &[1]),
        ("Account\n$I\nunknown\nto be confirmed\nEnd of list", &[], &[3, 4, 5]),
        ("not known\n$I", &[], &[1]),
        ("Unknown\n$I\n?\n\nThe judge", &[], &[1, 3, 5]),
        ("Annex\nName,Account\nFirst,\nSecond,$I\nLast,", &[3], &[1, 5]),
        ("Name,Account\nFirst,no account\nSecond,$I\nLast,n/a", &[2], &[4]),
        ("Nom,Numéro\nFirst,inconnu\nSecond,$I", &[2], &[1, 3]),
        ("No,Name,Account\n1,First,\n2,Second,$I\n\n3,Last,", &[2], &[5]),
        ("1,First,\n2,Second,$I\n3,Last,", &[], &[1, 2, 3]),
        ("Court,District Court\nCase,2027-114\n\nName,Account\nFirst,$I\nTotal,one\n\nThe judge,", &[], &[1, 2, 6, 8]),
        ("Annex\nto the order\n\nFirst,$I\nEnd of list,", &[], &[1, 2, 4, 5]),
        ("Annex A\nPart 1\n$I\nIssued on 8 January 2027\nPage 1 of 1", &[], &[1, 2, 4, 5]),
        ("No,Column1\n1,$I\nIssued by the registry", &[], &[1, 3]),
    ] {
        let list = extract_list(text.replace("$G", grouped_id).replace("$I", &format_id(1)));
        assert_eq!(list.items.len(), 1, "{text:?}");
        assert_eq!(list_row_numbers(&list.invalid_rows), expected_invalid_rows, "{text:?}");
        let mut ambiguous_rows = list_row_numbers(&list.ambiguities);
        ambiguous_rows.sort_unstable();
        ambiguous_rows.dedup();
        assert_eq!(ambiguous_rows, expected_ambiguous_rows, "{text:?}");
    }
}

#[test]
fn reports_items_that_a_run_or_a_rule_strikes_through() {
    let (plain, struck) = (Format::new(), Format::new().set_font_strikethrough());
    let create_rule = |format: &Format| ConditionalFormatFormula::new().set_rule("=$B1=1").set_format(format);
    let mut workbook = Workbook::new();
    let sheet = workbook.add_worksheet().write_column(0, 0, (1..=7).map(format_id)).unwrap();
    sheet.write_rich_string(1, 0, &[(&plain, &format_id(2)), (&struck, &format!(" {}", format_id(20)))]).unwrap();
    sheet.write_rich_string(2, 0, &[(&Format::new().set_bold(), &format_id(3)), (&struck, " ")]).unwrap();
    sheet.add_conditional_format(3, 0, 4, 1, &create_rule(&struck)).unwrap();
    sheet.add_conditional_format(5, 0, 5, 0, &create_rule(&Format::new().set_num_format(";;;"))).unwrap();
    sheet.add_conditional_format(0, 0, 6, 0, &create_rule(&Format::new().set_font_color("FF0000"))).unwrap();
    let list = extract_list(workbook.save_to_buffer().unwrap());
    assert_eq!(list.items.iter().map(|&(_, id)| id).collect::<Vec<_>>(), [1, 3, 7]);
    assert_eq!(list_row_numbers(&list.invalid_rows), [2, 4, 5, 6]);
}

proptest! {
    /// Each row has two cells, and each cell has the index of a spelling and that of a style.
    #[test]
    fn takes_or_reports_each_id_and_never_both(
        rows in prop::collection::vec(([(0..9usize, 0..8), (0..9usize, 0..8)], prop::bool::weighted(0.1)), 1..6),
        has_header: bool,
    ) {
        const SPELLINGS: [&str; 9] = ["$", "$", "a) $.", "$ (joint)", "also holds $", "from\n$", "$0", "remark", ""];
        let struck = Format::new().set_font_strikethrough();
        let mut workbook = Workbook::new();
        let sheet = workbook.add_worksheet();
        if has_header {
            sheet.write_row(0, 0, ["Account", "Further account"]).unwrap();
        }
        let mut expectations = Vec::new();
        for (row, (cells, is_hidden)) in (1..).zip(rows) {
            for (column, (spelling_index, style_index)) in (0..).zip(cells) {
                let id = u128::MAX / 17 * u128::from(2 * row + u32::from(column)) + 0x33;
                let text = SPELLINGS[spelling_index].replace('$', &format_id(id));
                sheet.write(row, column, &text).unwrap();
                let rule = ConditionalFormatFormula::new().set_rule("=TRUE").set_format(&struck);
                match style_index {
                    0 => drop(sheet.write_with_format(row, column, &text, &struck)),
                    1 => drop(sheet.write_rich_string(row, column, &[(&Format::new(), " "), (&struck, &text)])),
                    2 => drop(sheet.add_conditional_format(row, column, row, column, &rule)),
                    _ => {}
                }
                let is_item = spelling_index < 3 && style_index > 2 && !is_hidden;
                expectations.extend(SPELLINGS[spelling_index].contains('$').then_some((id, is_item)));
            }
            if is_hidden {
                sheet.set_row_hidden(row).unwrap();
            }
        }
        let list = Table::read(&workbook.save_to_buffer().unwrap()).unwrap().extract_list(&FORMAT, Some("all")).unwrap();
        for (id, is_item) in expectations {
            let is_taken = list.items.iter().any(|&(_, item)| item == id);
            let is_reported = list.invalid_rows.iter().any(|row| row.text.contains(&format_id(id)));
            prop_assert_eq!((is_taken, is_reported), (is_item, !is_item), "{}: {:?}", format_id(id), list);
        }
    }
}

#[test]
fn refuses_a_number_whose_format_has_a_condition_and_an_empty_section() {
    let mut workbook = Workbook::new();
    let sheet = workbook.add_worksheet().write(0, 0, "amount").unwrap();
    sheet.write_with_format(1, 0, 700, &Format::new().set_num_format("[<100]0.00;")).unwrap();
    let table = Table::read(&workbook.save_to_buffer().unwrap()).unwrap();
    let selection = table.select_columns(&[Column { name: "amount", aliases: &[], is_required: true }]).unwrap();
    assert_eq!(selection.records[0].fields[0].text, "700 in an unsupported format");
}
