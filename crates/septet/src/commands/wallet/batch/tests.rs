use anyhow::Result;
use rust_xlsxwriter::{ConditionalFormatFormula, Format, Formula, Workbook, Worksheet};
use septet_crypto::{AccountId, Address};
use septet_ledger::Currency;
use septet_table::Table;
use septet_wallet::Instruction;

use super::payroll::Payroll;

fn create_address(id: u64) -> String {
    Address { account_id: AccountId(id.into()), encryption_key: [9; 32] }.to_string()
}

fn create_currency() -> Currency {
    Currency { code: "EUR".to_owned(), decimals: 2 }
}

/// Reads a file as the command does without `--expected-total`.
fn read_bytes(bytes: &[u8]) -> Result<Payroll> {
    let payroll = Payroll::read(&Table::read(bytes)?, &create_currency())?;
    payroll.check_total(None, &create_currency()).map(|()| payroll)
}

fn insert_addresses(text: &str) -> String {
    text.replace("$A", &create_address(1)).replace("$B", &create_address(2))
}

fn read_with_total(text: &str, expected_total: Option<&str>, currency: &Currency) -> Result<Payroll> {
    let payroll = Payroll::read(&Table::read(insert_addresses(text).as_bytes())?, currency)?;
    payroll.check_total(expected_total, currency).map(|()| payroll)
}

/// Reads `text`, in which `$A` and `$B` stand for addresses.
fn read_text(text: &str) -> Result<Payroll> {
    read_bytes(insert_addresses(text).as_bytes())
}

/// Reads a workbook that pays 10.00 in row 2 and 20.00 in row 3, after `edit_sheet` has changed it.
fn read_sheet(edit_sheet: impl FnOnce(&mut Worksheet)) -> Result<Payroll> {
    let mut workbook = Workbook::new();
    let sheet = workbook.add_worksheet();
    sheet.write_row(0, 0, ["payee", "amount", "memo"]).unwrap();
    sheet.write_column(1, 0, [create_address(1), create_address(2)]).unwrap().write_column(1, 1, [10, 20]).unwrap();
    edit_sheet(sheet);
    read_bytes(&workbook.save_to_buffer().unwrap())
}

fn list_amounts(payroll: &Payroll) -> Vec<u64> {
    payroll.instructions.iter().map(|instruction| instruction.amount.0).collect()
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
fn reads_the_same_payments_when_a_spreadsheet_sorts_and_reformats_the_file() {
    let list_terms = |text| Vec::from_iter(read_text(text).unwrap().instructions.iter().map(Instruction::to_terms));
    let mut expected = list_terms("payee,amount,memo\n$A,1234.50,salary\n$A,1234.50,salary\n$B,7,\n");
    expected.rotate_right(1);
    let saved = "\u{feff}Payroll\r\n\r\nName;Amount (EUR);Address;Memo\r\nx;€7,00; $B;\r\ny;1.234,50\u{a0}€;$A;salary\r\ny;1234,5 EUR;$A;salary\r\n";
    assert_eq!(list_terms(saved), expected);
}

#[test]
fn refuses_a_row_above_the_header() {
    for payee in ["$A", "$Aq", "septet1qq"] {
        let text = format!("a,{payee},1\nname,payee,amount\nz,$B,2\n");
        assert_refusal(read_text(&text), "row 1 has a payee above the header");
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
        assert_refusal(read_text(text), cause);
    }
    for unit in ["$", "฿", "￥", "＄", "﷼", "％"] {
        assert_refusal(read_text(&format!("payee,Amount ({unit})\n$A,1")), "another unit than EUR");
    }
}

#[test]
fn accepts_only_a_rounding_error_in_text() {
    assert_eq!(
        list_amounts(&read_text("payee;amount\n$A;50.0499999999997\n$B;0,300000000000001").unwrap()),
        [5005, 30]
    );
    assert_refusal(read_text("payee,amount\n$A,50.0499"), "more than 2 decimals");
}

#[test]
fn checks_totals_and_reports_every_unpaid_row() {
    let text =
        "January\nname,payee,amount\nSales,,\na,$A,1\nb,$B,2\nSubtotal,,3\nc,$A,4\nSubtotal,,4\n,Total,7\nApproved,,";
    let payroll = read_text(text).unwrap();
    assert_eq!(list_amounts(&payroll), [100, 200, 400]);
    assert_eq!(list_skipped_rows(&payroll), [1, 3, 6, 8, 9, 10]);
    assert_eq!(list_skipped_rows(&read_text("payee,amount\n$A,1\n$B,2\n,3").unwrap()), [4]);
    assert_refusal(read_text("payee,amount\n$A,1\n$B,2\nTotal,4"), "is not the total of the displayed rows");
    assert_refusal(read_text("payee,amount\n$A,1\n,1"), "row 3: the row has no payee");
    assert_refusal(read_text("name,payee,amount\na,$A,1\nb,$B,2\nc,,3"), "row 4: the row has no payee");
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
    assert_eq!(read_text(&format!("{text}Total,10000\nApproved,")).unwrap().instructions.len(), 10_000);
    assert_refusal(read_text(&format!("{text}$B,1")), "10001 rows");
}

#[test]
fn pays_no_shifted_amount_with_or_without_the_intended_total() {
    for (text, intended_total) in [
        ("payee,amount,name\n$A,12,50\n$B,30.00,Roe", "42.50"),
        ("payee,amount,name\n$A,12,50\nTotal,12,50", "12.50"),
        ("Month,1\npayee,amount,team\n$A,70,HR\n$B,12,50\nApproved", "82.50"),
        ("payee,amount,hours\n$A,70,38\n$B,1,250", "1320"),
        ("payee,amount,note,team\n$A,12,50", "12.50"),
        ("amount,name,payee\n12,50,$A", "12.50"),
        ("payee,name,amount\n$A,12,50", "12.50"),
        ("payee,gross,amount,memo\n$A,900.00,700.00\n$B,1,234.50,980.00", "1680"),
        ("payee,gross,amount,memo\n$B,EUR 1,234.50,EUR 980.00,", "980"),
        ("payee,gross,amount,memo\n$B,1,234.50,#N/A", "980"),
        ("payee,first name,last name,amount\n$B,Doe,1,250", "1250"),
        ("payee,name,email,amount,memo\n$B,Doe,Unit,12,80.00", "80"),
        ("payee,amount,memo\n$A,12,50", "12.50"),
        ("payee;memo;amount;name\n$B;Invoices 7;8;100,00", "100"),
        ("payee,name,gross,amount\n$B,Doe, John,3000", "2000"),
        ("payee,name,gross,amount,memo\n$B,Doe,John,3000,2000", "2000"),
        ("payee,name,gross,amount,memo\n$A,Roe,900,700,May\n$B,Doe,1,250.00,950", "1650"),
        ("payee;name;gross;amount;memo\n$A;Roe;90;60\n$B;Doe; John;300.00;-50.00", "60"),
    ] {
        assert_refusal(read_text(text), "can be read in more than one way");
        // The message must have no sum that the user could copy.
        let error = read_with_total(text, Some(intended_total), &create_currency()).err().unwrap().to_string();
        assert!(error.contains("the rows add up to less\n") || error.contains("the rows add up to more\n"), "{error}");
    }
    for amount in [
        "1,234.50",
        "€1,234.50",
        "EUR 1,234.50",
        "12,50€",
        "12,50eur",
        "€12,50",
        "12,50Euro",
        "1,250/-",
        "1,250.--",
        "1,5k",
        "1\u{a0}234,50 €",
    ] {
        assert_refusal(read_text(&format!("payee,amount,memo\n$A,{amount}")), "can be one value or two cells");
    }
    assert_refusal(read_text("payee,amount,memo\n$A,1.234,50"), "is ambiguous");
}

#[test]
fn pays_an_ambiguous_file_with_its_total() {
    for (text, cause) in [
        ("payee,last name,first name,amount,memo\n$B,Doe, John,80.00,1042", "row 2: a delimiter in a value"),
        ("payee,amount,hours\n$B,80,40", "row 2: \"80,40\" can be"),
        ("payee,amount,Status\n$B,80.00,cancelled", "row 2 \"cancelled\": column C (\"Status\") is ignored"),
        (",payee,amount\nx,$B,80.00", "row 2 \"x\": column A is ignored"),
        ("All amounts in USD\npayee,amount\n$B,80.00", "row 1 mentions the currency USD"),
        ("payee,amount,memo\n$B,80.00,CHF", "row 2: the memo is the currency CHF"),
        ("payee,amount,,All in USD\n$B,80.00", "row 1 mentions the currency USD"),
        ("Gross ($),payee,amount\n100.00,$B,80.00", "row 1 mentions the currency $"),
        ("gross,payee,amount\nUSD 100.00,$B,80.00", "column A (\"gross\") is ignored"),
        ("payee,amount,deductions\n$B,80.00,20.00", "column C (\"deductions\") is ignored"),
        ("payee,amount,tax\n$B,80.00,20.00", "column C (\"tax\") is ignored"),
        ("payee,amount,rate\n$B,80.00,1.08", "column C (\"rate\") is ignored"),
    ] {
        assert_refusal(read_text(text), cause);
        assert_eq!(list_amounts(&read_with_total(text, Some("80"), &create_currency()).unwrap()), [8_000], "{text:?}");
    }
    let result = read_sheet(|sheet| drop(sheet.write(2, 3, "on hold").unwrap().set_column_hidden(3)));
    assert_refusal(result, "column D is ignored");
}

#[test]
fn pays_a_clean_file_without_a_total() {
    for text in [
        "payee,amount,memo\n$A,70\n$B,80.00,1042",
        "payee,amount,memo,unused\n$B,80,January 2027,",
        "payee,amount,memo\n$B,\"80,00\",7",
        "payee;amount;memo\n$B;80;50",
        "payee,memo,amount\n$B,January 2027,80.00",
        "payee,name,amount,memo\n$B,\"Doe, John\",80.00,January 2027",
        "Payroll in EUR\nNo.,Name,Gross,Payee,Amount,Currency\n1,Doe,100.00,$B,80.00,EUR\nTotal,,100.00,,80.00",
        "payee,amount\n\u{200e}<$B>,80",
        "payee,first name,last name,email,amount,memo\n$B,BOB,Doe,bob@example.com,80.00,January",
        "hours,rate,gross,tax,deductions,payee,amount\n10,10.00,€100.00,15.00,5.00,$B,80.00",
    ] {
        assert_eq!(list_amounts(&read_text(text).unwrap()).last(), Some(&8_000), "{text:?}");
    }
    let write_columns = |sheet: &mut Worksheet| {
        sheet.write_column(0, 1, ["name", "Roe", "Doe"]).unwrap().write_column(0, 2, ["hours", "40", " all"]).unwrap();
        sheet.write_column(0, 3, ["amount", "70", "80"]).unwrap();
    };
    assert_eq!(list_amounts(&read_sheet(write_columns).unwrap()), [7_000, 8_000]);
    assert_refusal(read_with_total("payee,amount\n$B,80", Some("81"), &create_currency()), "add up to 80.00 EUR");
}

#[test]
fn refuses_another_currency_under_any_heading_despite_a_total() {
    for (code, expected) in [("USD", "USD"), ("chf", "CHF"), ("£", "£")] {
        let text = format!("payee,amount,Währung\n$A,1.00,EUR\n$B,2.00,{code}");
        assert_refusal(
            read_with_total(&text, Some("3"), &create_currency()),
            &format!("row 3 has the currency {expected}"),
        );
    }
}

#[test]
fn refuses_the_stored_result_of_a_workbook_that_awaits_calculation() {
    // This writer sets `fullCalcOnLoad`.
    let result = read_sheet(|sheet| drop(sheet.write(2, 1, Formula::new("B2*2").set_result("1600"))));
    assert_refusal(result, "row 3, column B: the formula has no stored result that is up to date");
}

#[test]
fn reads_amounts_with_three_decimals() {
    let dinars = Currency { code: "KWD".to_owned(), decimals: 3 };
    let payroll = read_with_total("payee,amount\n$A,450.750\n$B,\"1,250.005 KWD\"", None, &dinars).unwrap();
    assert_eq!(list_amounts(&payroll), [450_750, 1_250_005]);
    for amount in ["7,5", "1.250.000"] {
        let text = format!("payee;amount\n$A;1.250\n$B;{amount}");
        assert_refusal(read_with_total(&text, None, &dinars), "can separate thousands");
    }
}

#[test]
fn skips_no_mistyped_payee_in_brackets() {
    assert_refusal(read_text("payee,amount\n$A,1\n<septet:$B?tag=,"), "row 3: invalid payment request");
}

#[test]
fn pays_a_file_with_a_remark_only_with_its_total() {
    for text in [
        "name,payee,amount\nRoe,$A,70\nDoe (do not pay),$B,10",
        "department,payee,amount\nSales,$A,70\nleft in May,$B,10",
        "hours,payee,amount\n40,$A,70\nalready paid,$B,10",
    ] {
        assert_refusal(read_text(text), "row 3");
        assert_eq!(list_amounts(&read_with_total(text, Some("80"), &create_currency()).unwrap()), [7_000, 1_000]);
    }
    let insert_comment = |sheet: &mut Worksheet| {
        sheet.insert_note(2, 1, &rust_xlsxwriter::Note::new("do not pay")).unwrap();
    };
    assert_refusal(read_sheet(insert_comment), "do not pay");
}

#[test]
fn lists_every_remark_and_every_commented_row() {
    let text = format!("payee,amount,status\n{}$B,1,do not pay", "$A,1,approved\n".repeat(30));
    assert_refusal(read_text(&text), "row 32 \"do not pay\"");
    for text in [
        "name,payee,amount\nRoe,$A,1\n# Doe,$B,2",
        "no,payee,amount\n1,$A,1\n#2,$B,2",
        "memo,payee,amount\nx,$A,1\n//x,$B,2",
    ] {
        assert_refusal(read_text(text), "starts with a comment sign");
    }
    assert_eq!(list_amounts(&read_text("employee id,payee,amount\n#1001,$A,1\n#1002,$B,2").unwrap()), [100, 200]);
}

#[test]
fn refuses_errors_that_cancel_in_the_total() {
    for (text, total) in [
        ("payee;memo;amount;name\n$A;Invoices 7;8;100\n$B;Invoices 99;100;8", "108"),
        ("payee,gross,amount,memo\n$A,1,250.00,950.00\n$B,1,800.00,100.00", "1050"),
    ] {
        assert_refusal(read_with_total(text, Some(total), &create_currency()), "with the same total");
    }
}

#[test]
fn pays_many_doubtful_rows_whose_errors_cannot_cancel() {
    for (header, cells) in [
        ("payee,amount,hours", "$N,$H"),
        ("payee,name,amount,hours", "Doe,$N,$H"),
        ("payee,name,amount,gross,tax", "Doe,$N,5000,1000"),
        ("payee,gross,amount,tax", "5000,$N,1$H0"),
    ] {
        let format_row = |index: usize| {
            let cells = cells.replace("$N", &(3000 + index).to_string()).replace("$H", &(10 + index % 89).to_string());
            format!("\n$A,{cells}")
        };
        // With a further heading, each row is short, and so takes part in the search.
        let text = format!("{header},team{}", String::from_iter((0..1000).map(format_row)));
        assert_eq!(read_with_total(&text, Some("3499500"), &create_currency()).unwrap().instructions.len(), 1000);
    }
}

#[test]
fn pays_many_complete_rows_with_a_number_after_the_amount() {
    let rows =
        String::from_iter((0..40).map(|index| format!("\n$A,Doe,{}.00,{}", 1000 + 50 * index, 2000 + 10 * index)));
    let read_rows = |other_rows: &str, total| {
        read_with_total(&format!("payee,name,amount,memo{rows}{other_rows}"), total, &create_currency())
    };
    assert_refusal(read_rows("", None), "a delimiter in a value");
    assert_eq!(read_rows("", Some("79000")).unwrap().instructions.len(), 40);
    assert_refusal(read_rows("\n$B,Roe,5.00", Some("79005")), "with the same total");
    assert_refusal(read_rows("\n$B,Roe,7.00,9.00,\n$B,Poe,5.00,3.00,", Some("79012")), "with the same total");
}

#[test]
fn skips_no_payment_whose_payee_is_missing() {
    for (text, cause) in [
        ("name,payee,amount,memo\nAnna,$A,50,Lump sum\nBen,#N/A,50,Lump sum", "row 3: invalid address"),
        ("name,payee,amount,memo\nAnna,$A,50,Lump sum\nBen,,50,Lump sum", "row 3: the row has no payee"),
        ("name,payee,amount,memo\nAnna,$A,50,Bonus\nBen,,50,Lump sum", "can be a payment without a payee"),
        ("name,payee,amount\nAnna,$A,50\nSum Yi,,50", "can be a payment without a payee"),
        ("name,payee,amount\nAnna,$A,50\nBen,#N/A,", "row 3: invalid address"),
    ] {
        assert_refusal(read_text(text), cause);
    }
    for total_row in [",,3,Total", "Total January,,3,", "Sales,Total,3,", "Total,2 employees,3,"] {
        let text = format!("name,payee,amount,memo\na,$A,1,x\nb,$B,2,x\n{total_row}");
        assert_eq!(list_skipped_rows(&read_text(&text).unwrap()), [4]);
    }
}

#[test]
fn confirms_a_drawing_unless_it_is_a_graphic_beside_no_payment() {
    let read_shape = |row_index, text: &str| {
        read_sheet(|sheet| drop(sheet.insert_shape(row_index, 0, &rust_xlsxwriter::Shape::textbox().set_text(text))))
    };
    assert_refusal(read_shape(9, "Row 3 is cancelled"), "\"Row 3 is cancelled\": a text box");
    assert_refusal(read_shape(2, ""), "an image or a shape over rows 3 to");
    assert_eq!(list_skipped_rows(&read_shape(9, "").unwrap()), [10]);
}

#[test]
fn confirms_a_note_among_requests_without_amounts() {
    let request = septet_wallet::PaymentRequest {
        address: create_address(1).parse().unwrap(),
        ledger_prefix: [0; 4],
        tag: "00".repeat(16).parse().unwrap(),
        expiry_seconds: u32::MAX.into(),
        amount: Some(septet_crypto::Amount(5000)),
        memo: Default::default(),
    };
    let text = format!("name;payee;amount\nAnna;{request};");
    assert_eq!(list_amounts(&read_text(&text).unwrap()), [5000]);
    assert_refusal(read_text(&format!("{text}\nBen;;")), "row 3 \"Ben\": the row has no payee and no amount");
}
