//! The text of the banks' positions, which a console and an audit print alike.

use septet_books::BookReport;
use septet_evidence::format_time;
use septet_ledger::Currency;

use super::console_access::format_table;

pub fn format_book_report(report: &BookReport, currency: &Currency) -> String {
    let BookReport { time_ms, day, is_final, positions, settlement } = report;
    let format_signed = |amount| currency.format_signed_number(amount);
    let position_rows = positions.banks.map(|bank| {
        let [deposited, withdrawn, unpaid, remaining_limit] =
            [bank.deposited, bank.withdrawn, bank.unpaid, bank.remaining_limit].map(|sum| currency.format_number(sum));
        let [net_issuance, backing] = [bank.net_issuance, bank.backing].map(format_signed);
        [bank.bank.to_string(), deposited, withdrawn, net_issuance, unpaid, remaining_limit, backing]
    });
    let settlement_rows = settlement.banks.map(|bank| {
        let [deposited, withdrawn] = [bank.deposited, bank.withdrawn].map(|sum| currency.format_number(sum));
        let [backing_change, net_payment] = [bank.backing_change, bank.net_payment].map(format_signed);
        [bank.bank.to_string(), deposited, withdrawn, backing_change, net_payment]
    });
    let transfers = settlement.transfers.iter().map(|transfer| {
        format!("Bank {} pays bank {} {}.\n", transfer.payer, transfer.payee, currency.format_amount(transfer.amount))
    });
    format!(
        "Positions in {code} at {}:\n{}Supply: {} {code}. Seized: {}, of which {} is burned.\n\nSettlement of {day}{}:\n{}{}",
        format_time(*time_ms),
        format_table(
            ["BANK", "DEPOSITED", "WITHDRAWN", "NET ISSUANCE", "UNPAID", "REMAINING LIMIT", "BACKING"],
            position_rows
        ),
        format_signed(positions.supply),
        currency.format_amount(positions.seized),
        currency.format_amount(positions.burned),
        if *is_final { "" } else { " so far, which is not due until the UTC day has ended" },
        format_table(["BANK", "DEPOSITED", "WITHDRAWN", "BACKING CHANGE", "NET PAYMENT"], settlement_rows),
        transfers.collect::<String>(),
        code = currency.code,
    )
}
