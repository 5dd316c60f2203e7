use anyhow::Result;
use rust_xlsxwriter::{ConditionalFormatFormula, Format, Formula, Workbook, Worksheet};
use septet_crypto::{AccountId, Address};
use septet_ledger::Currency;
use septet_table::Table;

use super::payroll::Payroll;

fn create_address(id: u64) -> String {
    Address { account_id: AccountId(id.into()), encryption_key: [9; 32] }.to_string()
}

fn read_bytes(bytes: &[u8], batch_name: &str) -> Result<Payroll> {
    Payroll::read(&Table::read(bytes)?, &Currency { code: "EUR".to_owned(), decimals: 2 }, batch_name)
}

/// Reads `text`, in which `$A` and `$B` stand for addresses.
fn read_text(text: &str, batch_name: &str) -> Result<Payroll> {
    read_bytes(text.replace("$A", &create_address(1)).replace("$B", &create_address(2)).as_bytes(), batch_name)
}

/// Reads a workbook that pays 10.00 in row 2 and 20.00 in row 3, after `edit_sheet` has changed it.
fn read_sheet(edit_sheet: impl FnOnce(&mut Worksheet)) -> Result<Payroll> {
    let mut workbook = Workbook::new();
    let sheet = workbook.add_worksheet();
    sheet.write_row(0, 0, ["payee", "amount", "memo"]).unwrap();
    sheet.write_column(1, 0, [create_address(1), create_address(2)]).unwrap().write_column(1, 1, [10, 20]).unwrap();
    edit_sheet(sheet);
    read_bytes(&workbook.save_to_buffer().unwrap(), "")
}

fn list_amounts(payroll: &Payroll) -> Vec<u64> {
    payroll.instructions.iter().map(|instruction| instruction.transfer().amount.0).collect()
}

fn list_skipped_rows(payroll: &Payroll) -> Vec<u32> {
    payroll.skipped_rows.iter().map(|row| row.location.row_number).collect()
}

#[track_caller]
fn assert_refusal(result: Result<Payroll>, expected: &str) {
    let message = format!("{:#}", result.err().unwrap_or_else(|| panic!("expected a refusal with {expected:?}")));
    assert!(message.contains(expected), "{message}");
}

#[test]
fn keeps_ids_when_a_spreadsheet_sorts_and_reformats_the_file() {
    let text = "payee,amount,memo\n$A,1234.50,salary\n$A,1234.50,salary\n$B,7,\n";
    let mut expected = read_text(text, "").unwrap().instructions;
    assert_ne!(expected[0], expected[1]);
    expected.rotate_right(1);
    let saved = "\u{feff}Payroll\r\n\r\nName;Amount (EUR);Address;Memo\r\nx;€7,00; $B;\r\ny;1.234,50\u{a0}€;$A;salary\r\ny;1234,5 EUR;$A;salary\r\n";
    assert_eq!(read_text(saved, "").unwrap().instructions, expected);
    let next_month = read_text(saved, "next month").unwrap().instructions;
    assert!(next_month.iter().all(|instruction| !expected.contains(instruction)));
}

#[test]
fn refuses_a_row_above_the_header() {
    for payee in ["$A", "$Aq", "septet1qq"] {
        let text = format!("a,{payee},1\nname,payee,amount\nz,$B,2\n");
        assert_refusal(read_text(&text, ""), "row 1 has a payee above the header");
    }
}

#[test]
fn reports_each_invalid_row() {
    let text = "payee;amount;currency\n$A;1,234\n$Bq;1\n$A;1\n$A;0\n$A;1;USD\nx;5\n$A;£1\n";
    for cause in [
        "6 of the rows",
        "2: amount \"1,234\" is ambiguous",
        "3: invalid address: checksum",
        "5: the amount is zero",
        "6: the currency",
        "7: invalid address",
        "8: amount \"£1\" is not",
    ] {
        assert_refusal(read_text(text, ""), cause);
    }
    for unit in ["$", "฿", "￥", "＄", "﷼", "％"] {
        assert_refusal(read_text(&format!("payee,Amount ({unit})\n$A,1"), ""), "another unit than EUR");
    }
}

#[test]
fn accepts_only_a_rounding_error_in_text() {
    assert_eq!(
        list_amounts(&read_text("payee;amount\n$A;50.0499999999997\n$B;0,300000000000001", "").unwrap()),
        [5005, 30]
    );
    assert_refusal(read_text("payee,amount\n$A,50.0499", ""), "more than 2 decimals");
}

#[test]
fn checks_totals_and_reports_every_unpaid_row() {
    let text =
        "January\nname,payee,amount\nSales,,\na,$A,1\nb,$B,2\nSubtotal,,3\nc,$A,4\nSubtotal,,4\n,Total,7\nApproved,,";
    let payroll = read_text(text, "").unwrap();
    assert_eq!(list_amounts(&payroll), [100, 200, 400]);
    assert_eq!(list_skipped_rows(&payroll), [1, 3, 6, 8, 9, 10]);
    assert_eq!(list_skipped_rows(&read_text("payee,amount\n$A,1\n$B,2\n,3", "").unwrap()), [4]);
    assert_refusal(read_text("payee,amount\n$A,1\n$B,2\nTotal,4", ""), "is not the total of the displayed rows");
    assert_refusal(read_text("payee,amount\n$A,1\n,1", ""), "row 3: the row has no payee");
    assert_refusal(read_text("name,payee,amount\na,$A,1\nb,$B,2\nc,,3", ""), "row 4: the row has no payee");
}

#[test]
fn skips_hidden_rows_and_refuses_partly_hidden_ones() {
    let payroll = read_sheet(|sheet| drop(sheet.set_row_hidden(1))).unwrap();
    assert_eq!((list_amounts(&payroll), list_skipped_rows(&payroll)), (vec![2000], vec![2]));
    let hide_summed_row = |sheet: &mut Worksheet| {
        sheet.set_row_hidden(1).unwrap().write(3, 0, "Total").unwrap().write(3, 1, 30).unwrap();
    };
    assert_refusal(read_sheet(hide_summed_row), "which is 20.00 EUR");
    assert_refusal(read_sheet(|sheet| drop(sheet.set_column_hidden(1))), "column B: the column is hidden");
    let strikethrough = Format::new().set_font_strikethrough();
    assert_refusal(read_sheet(|sheet| drop(sheet.write_with_format(2, 3, "Name", &strikethrough))), "struck through");
    assert_refusal(read_sheet(|sheet| drop(sheet.write(2, 2, Formula::new("A1")))), "no stored result");
}

#[test]
fn pays_a_number_only_as_it_is_displayed() {
    let read_number = |number: f64, code: &str| {
        read_sheet(|sheet| drop(sheet.write_with_format(2, 1, number, &Format::new().set_num_format(code))))
    };
    for (number, code, expected) in [
        (2500.10 - 2450.05, "General", 5005),
        (2500.10 - 2450.05, "#,##0.00", 5005),
        (1_000_000.10 - 999_999.11, "0.00", 99),
        (1234.0, "#,##0", 123_400),
        (1234.0, "[Blue]General", 123_400),
        (1234.5, "#,##0.000", 123_450),
        (1234.5, "[$€-407]\\ #,##0.00;[Red]\\-#,##0.00", 123_450),
        (1234.5, "#,##0.00\\ [$EUR]", 123_450),
        (1234.5, "_-* #,##0.00\\ \"€\"_-;\\-* #,##0.00\\ \"€\"_-;_-* \"-\"??\\ \"€\"_-;_-@_-", 123_450),
        (99_999_999_999.99, "0.00", 9_999_999_999_999),
    ] {
        assert_eq!(list_amounts(&read_number(number, code).unwrap())[1], expected, "{code}");
    }
    for (number, code, expected) in [
        (123.375, "0.00", "123.375 has more than 2 decimals"),
        (1234.56, "0", "displays \"1235\", but its value is 1234.56"),
        (12000.0, "#,##0,", "displays \"12\""),
        (1250.0, "0\\,00", "displays \"12,50\""),
        (1250.0, "0\"EUR\"00", "displays \"12EUR50\""),
        (0.5, "0%", "displays \"50%\""),
        (20.0, "[$$-409]#,##0.00", "displays \"$20.00\""),
        (20.0, "#,##0.00\\ [$CHF]", "displays \"20.00 CHF\""),
        (20.5, "[$$-409]General", "displays \"$20.5\""),
        (46357.0, "dd.mm", "displays \"01.12\""),
        (-20.0, "0.00;[Red]0.00", "not a positive amount"),
        (20.0, ";;;", "hidden by its format"),
    ] {
        assert_refusal(read_number(number, code), expected);
    }
}

#[test]
fn pays_a_text_only_as_it_is_displayed() {
    let read_formatted_text = |code: &str| {
        read_sheet(|sheet| drop(sheet.write_with_format(2, 1, "300.00", &Format::new().set_num_format(code))))
    };
    for code in ["@", "0.00", "\"€\"@", "0;0;0;_-@_-", "0;0;0;General"] {
        assert_eq!(list_amounts(&read_formatted_text(code).unwrap())[1], 30_000, "{code}");
    }
    for (code, expected) in [("\"$\"@", "$300.00"), ("@\" USD\"", "300.00 USD"), ("0;0;0;[$$-409]@", "$300.00")] {
        assert_refusal(read_formatted_text(code), expected);
    }
    let local_format = Format::new().set_num_format_index(63);
    assert_refusal(read_sheet(|sheet| drop(sheet.write_with_format(2, 1, 20, &local_format))), "unsupported format");
}

#[test]
fn refuses_a_row_that_a_run_or_a_rule_strikes_through() {
    let (plain, struck) = (Format::new(), Format::new().set_font_strikethrough());
    let runs = [(&plain, "Employee "), (&struck, "2")];
    assert_refusal(
        read_sheet(|sheet| drop(sheet.write_rich_string(2, 3, &runs))),
        "row 3, column D: the cell is struck",
    );
    let rule = ConditionalFormatFormula::new().set_rule("=$D1=1").set_format(&struck);
    for first_row in [0, 2] {
        let add_rule = |sheet: &mut Worksheet| drop(sheet.add_conditional_format(first_row, 0, 99, 3, &rule));
        assert_refusal(read_sheet(add_rule), "a conditional format can show the cell struck through");
    }
}

#[test]
fn counts_only_payments_toward_the_row_limit() {
    let text = format!("payee,amount\n{}", "$A,1\n".repeat(10_000));
    assert_eq!(read_text(&format!("{text}Total,10000\nApproved,"), "").unwrap().instructions.len(), 10_000);
    assert_refusal(read_text(&format!("{text}$B,1"), ""), "10001 rows");
}

#[test]
fn refuses_a_ragged_file_whose_amount_may_be_shifted() {
    for text in [
        "payee,gross,amount,memo\n$A,900.00,700.00\n$B,1,234.50,980.00",
        "payee,gross,amount,note\n$A,900,700\n$B,1,234,1100",
        "payee,gross,amount,note\n$B,1,234.50,980 EUR,",
        "payee,name,gross,amount,note\n$B,Doe, John,100.00,80.00,",
        "payee,name,gross,amount,note\n$A,Roe,100.00,80.00\n$B,Doe, John,100.00,80.00",
        "payee;name;gross;amount;note\n$B;Doe; John;100,00;80,00;",
        "payee;name;gross;amount;note\n$A;Roe;100,00;80,00\n$B;Doe; John;100,00;80,00",
        "payee,name,gross,amount,memo\n$A,Roe,900,EUR 700\n$B,Doe, John,1234,EUR 980",
        "payee,name,gross,amount,note\n$B,Doe,John,100 €,80 €,",
        "payee,name,gross,amount,note\n$B,Doe,John,100.0000,80.5000,",
        "payee,name,gross,amount,memo,note\n$B,Doe,John,100.00,80.00",
        "payee,street,gross,amount,memo\n$A,Elm Street 1,100.00,80.00\n$B,Via Roma, 12,100.00,80.00",
        "payee,name,gross,amount\n$A,Roe,100.00,80.00\n$B,Doe, John,100.00,",
        "payee,gross,amount,note\n$B,EUR 1,234.50,EUR 980.00,",
        "payee,name,gross,amount,note\n$B,Doe,John,EUR 100,EUR 80,",
        // These are not shifted, but have the form of a shifted file.
        "payee,name,amount,memo\n$A,Roe,70.00\n$B,Doe,80.00,1042",
        "payee,name,amount,tax\n$B,Doe,80.00,20.00,",
    ] {
        assert_refusal(read_text(text, ""), "may have shifted the amount");
    }
    for rows in ["$A,900,700\n$B,1,234,980", "$B,1.234,50,980.00,"] {
        assert_refusal(read_text(&format!("payee,gross,amount,note\n{rows}"), ""), "could be one number");
    }
}

#[test]
fn refuses_a_shifted_row_whose_own_amount_is_invalid() {
    for amount in ["-50.00", "−50", "50,00-", "(50.00)", "-€50", "EUR -50", "213.3333", "1.234", "$50", "50.00 USD"]
    {
        let text = format!("payee;name;gross;amount;note\n$A;Roe;90;60\n$B;Doe; John;300.00;{amount}");
        assert_refusal(read_text(&text, ""), "may have shifted the amount");
    }
}

#[test]
fn refuses_a_divided_text_that_adds_no_cell() {
    let mut paid_files = Vec::new();
    for text in [
        "payee,name,gross,amount,note\n$A,Roe,900,700\n$B,Doe, John,3000,",
        "payee,name,gross,amount,note\n$A,Roe,900,700\n$B,Doe, John,3000",
        "payee,name,gross,amount,note\n$A,Roe,900,700\n$B,Doe,John,3000",
        "payee,name,gross,amount,note\n$A,Roe,,700\n$B,Doe, J.,3000",
        "payee,name,gross,amount,note\n$B,Doe, John,3000",
        "payee,name,gross,amount,note\n$B,Doe, John,3000\n$A,Roe, Jane,900",
        "payee,name,gross,amount,note\n$A,Roe,900,700\n$B,Doe, John,3000,unknown",
        "payee, name, gross, amount, note\n$A, Roe, 900, 700\n$B, Doe, John, 3000",
        "payee,name,gross,amount\n$A,Roe,900,700\n$B,Doe, John,3000",
        "payee,name,gross,amount,note\n$A,Roe,900,700,bonus\n$B,Doe, John,3000,2000",
        "payee,name,team,gross,amount\n$A,Roe,Sales,900,700\n$B,Doe, John,Sales,3000",
        "payee;name;hours;gross;amount\n$A;Roe;40;900;700\n$B;Doe; John;40;3000",
    ] {
        match read_text(text, "") {
            Ok(_) => paid_files.push(text),
            result => assert_refusal(result, "may belong to the cell before it"),
        }
    }
    assert!(paid_files.is_empty(), "{paid_files:#?}");
}

#[test]
fn refuses_a_divided_text_before_an_invalid_amount() {
    for amount in ["#N/A", "#VALUE!", "50 USD", "CHF 50", "50.00 kr", "50.00 DR", "3.2033", "5E+1", "-", "€ -"] {
        for rows in ["$A,Roe,90,60\n$B,Doe, John", "$A,Roe,90,60\n$B,Doe,John", "$A,Roe,,60\n$B,Doe, John"] {
            let text = format!("payee,name,gross,amount,note\n{rows},100.00,{amount}");
            assert_refusal(read_text(&text, ""), "may have shifted the amount");
        }
    }
}

#[test]
fn refuses_a_divided_value_before_a_displaced_amount() {
    for text in [
        "payee,name,gross,amount,note\n$A,Roe,9.00,6.00,May\n$B,Doe,1,250.00,950.00",
        "payee,gross,tax,amount,note\n$A,9.00,3.00,6.00,May\n$B,1,250.00,300.00,950.00",
        "payee,name,gross,amount,note\n$A,Roe,9.00,6.00\n$B,Doe,3,250.00,",
        "payee,name,gross,amount,note\n$A,Roe, Jane,31.00,21.00\n$B,Doe, John,30.00,20.00",
        "payee,name,staff_id,gross,amount,note\n$A,Roe,E101,9.00,6.00,May\n$B,Doe, John,E102,30.00,20.00",
        "payee;name;staff_id;gross;amount;note\n$A;Roe;E101;9,00;6,00;May\n$B;Doe; John;E102;30,00;20,00",
    ] {
        assert_refusal(read_text(text, ""), "may belong to the cell before it");
    }
}

#[test]
fn reads_padded_cells_and_regular_rows() {
    for text in [
        "payee, name, hours, amount\n$A, \"Roe\", 40, 60.00\n$B, \"Doe\", salaried, 250.00",
        "payee,name,hours,amount\n$A,Roe,       40,  60.00\n$B,Doe, salaried, 250.00",
        "payee,name,hours,amount\n$A,Roe,40,60.00,\n$B,Doe,salaried,250.00,",
        "payee\tname\thours\tamount\tmemo\n$A\tRoe\t40\t60.00\tMay\n$B\tDoe\tsalaried\t250.00",
        "payee,name,gross,amount,memo\n$A,Roe,90.00,60.00\n$B,Doe,300.00,250.00,INV 10.42",
        "payee,hours,amount,tax\n$B,40,250.00,20.00",
        "payee,hours,amount,tax\n$A,37.5,1250.00,90.00\n$B,40,250.00,20.00",
        "payee,hours,amount,memo\n$A,40,1250.00,May\n$B,40,250.00,1042",
        "payee,hours,amount,memo\n$A,37.5,1250.00\n$B,40,250.00",
        "payee,hours,amount,memo\n$A,37.5,1250.00\n$B,40,250.00,INV-1042",
        "payee,hours,amount,memo\n$A,37.5,1250.00,May\n$B,40.00,250.00,1042",
        "payee,hours,amount,memo\n$A,37.5,1250.00,May\n$B,40,250.00,1042",
        "payee,name,gross,amount,advance\n$A,Roe,3200,2560,\n$B,Doe,450,250,50",
        "payee,name,gross,amount,advance\n$A,Roe,2730.06,2184.05,\n$B,Doe,450,250,50",
    ] {
        assert_eq!(list_amounts(&read_text(text, "").unwrap()).last(), Some(&25_000), "{text:?}");
    }
}

#[test]
#[should_panic(expected = "3 shifted files were accepted")]
fn known_issue_refuses_a_shifted_row_that_has_the_form_of_a_valid_row() {
    let texts = [
        "payee,name,gross,amount\n$B,Doe, John,3000",
        "payee,name,gross,amount,note\n$B,Doe,John,3000,2000",
        "payee,name,gross,amount,note\n$A,Roe,900,700,May\n$B,Doe,1,250.00,950",
    ];
    let accepted_count = texts.iter().filter(|text| read_text(text, "").is_ok()).count();
    assert_eq!(accepted_count, 0, "{accepted_count} shifted files were accepted");
}

#[test]
#[should_panic(expected = "the valid file is refused")]
fn known_issue_reads_first_names_that_all_start_with_a_space() {
    let result = read_text("payee,last,first,amount,employee\n$B,Doe, John,80.00,1042", "");
    assert_eq!(list_amounts(&result.expect("the valid file is refused")), [8_000]);
}

#[test]
fn reads_texts_that_no_delimiter_has_divided() {
    for text in [
        "payee,name,gross,amount,note\n$A,Roe,90,70\n$B,\"Doe, John\",100,80",
        "payee,name,gross,amount,note\n$A,Roe,90,70\n$B,Doe,N/A,80",
        "payee,name,gross,amount,note\n$A,Roe,90,70\n$B,Doe,,80",
        "payee,name,hours,amount,memo\n$A,Roe,40,70\n$B,Doe,salaried,80,January",
        "payee,name,hours,amount,memo\n$A,Roe,40,70,\n$B,Doe,salaried,80,",
        "payee,name,employee,amount,memo\n$A,Roe,1042,70\n$B,Doe,T17,80",
        "payee,name,team,amount,memo\n$A,Roe,42,70\n$A,Poe,Legal,60\n$B,Doe,Sales,80",
        "payee,last,first,amount,memo\n$A,Roe,Jane,70\n$B,Doe, John,80",
        "payee,last,first,amount,memo\n$B,Doe,John,80",
        "payee, last, first, amount, memo\n$B, Doe, John, 80",
        "payee,last,first,hours,amount\n$A,Roe, Jane,40,70\n$B,Doe, John,salaried,80",
    ] {
        assert_eq!(list_amounts(&read_text(text, "").unwrap()).last(), Some(&8_000), "{text:?}");
    }
    let write_columns = |sheet: &mut Worksheet| {
        sheet.write_column(0, 1, ["name", "Roe", "Doe"]).unwrap().write_column(0, 2, ["hours", "40", " all"]).unwrap();
        sheet.write_column(0, 3, ["amount", "70", "80"]).unwrap();
    };
    assert_eq!(list_amounts(&read_sheet(write_columns).unwrap()), [7_000, 8_000]);
}

#[test]
fn reads_a_rectangular_file_as_it_is() {
    for text in [
        "Period,2027-01\npayee,name,amount,tax\n$B,Jane Roe,80.00,20.00\nRows,1",
        "Payroll of January 31, 2027\npayee,name,amount,memo\n$B,Jane Roe,80.00,1042\nTotal,,80.00",
        "payee,last,first,amount,employee\n$A,Roe,Jane,70.00,1041\n$B,Doe, John,80.00,1042",
        "payee;last;first;amount;tax\n$B;Doe;\" John\";80,00;8,00",
        "payee\tname\tamount\tmemo\n$B\tRoe\t 80\t1041",
        "payee,hours,amount,tax\n$A,37.5,70.00,10.00\n$B,40,80.00,20.00",
        "payee,name,gross,amount,tax\n$A,Roe,100.00,70.00,5.00\n$B,\"Doe, John\",n/a,80.00,20.00",
        "Year,2027\npayee,name,amount,tax\n$B,Jane Roe,80.00,20.00",
        "payee,hours,amount,memo\n$B,40,80.00,1042",
        "payee, name, gross, amount, tax\n$B, Doe, 100.00, 80.00, 20.00",
        "payee,name,gross,amount,tax\n$B,Doe,1000.00,  80.00, 120.00",
        "payee,first,last,amount,memo\n$B,John, Doe,80.00,January",
        "payee,name,gross,amount,note\n$B,Doe,100.00,80.00,7",
        "payee;name;gross;amount;note\n$B;Doe;100.00;80.00;7",
    ] {
        assert_eq!(list_amounts(&read_text(text, "").unwrap()).last(), Some(&8_000), "{text:?}");
    }
}

#[test]
fn reads_a_ragged_file_whose_amount_cannot_be_shifted() {
    for memo in
        ["", "May 2027", "MAY 2027", "INV-1042", "2027-01", "31.01.2027", "01.2027", "#1042", "-", "Salary May 2027"]
    {
        for rows in [format!("$B,Doe,100.00,80.00,{memo},"), format!("$A,IT2,90.00,70.00\n$B,Doe,100.00,80.00,{memo}")]
        {
            let payroll = read_text(&format!("payee,name,gross,amount,memo\n{rows}"), "").unwrap();
            assert_eq!(list_amounts(&payroll).last(), Some(&8_000), "{rows:?}");
        }
    }
    for text in [
        "payee,amount,memo\n$A,70\n$B,80,1042",
        "name,payee,amount,tax\nDoe,$B,80.00,20.00,",
        "name,payee,amount,memo\nDoe,$B,80.00,May 2027,",
        "payee,name,amount,memo\n$A,IT2,70.00\n$B,Sales,80.00,Jan 2027",
        "amount,name,team,payee,memo\n80.00,Doe,Sales,$B,1042,",
        "payee;name;gross;amount;note\n$B;Doe;100.00;80.00;;",
        "payee;name;gross;amount;note\n$B;Doe;100.00;80.00;Salary May 2027;",
    ] {
        assert_eq!(list_amounts(&read_text(text, "").unwrap()).last(), Some(&8_000), "{text:?}");
    }
}
