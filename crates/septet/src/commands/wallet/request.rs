//! `septet wallet request`.

use super::Context;
use super::report::HistoryRow;
use crate::export::write_export;
use crate::output::CodedError;
use anyhow::Result;
use jiff::{Span, SpanRelativeTo};
use qrcode::render::{svg, unicode::Dense1x2};
use qrcode::{EcLevel, QrCode};
use septet_first_circuit::{Memo, SyncOptions, WalletError};
use serde_json::json;
use std::{path::PathBuf, time::Duration};

#[derive(clap::Args)]
pub struct Request {
    /// The amount in currency units, such as 12.50. Without it, the payer chooses
    #[arg(long)]
    amount: Option<String>,
    /// Up to 64 bytes of text, which no bank sees
    #[arg(long, value_name = "TEXT")]
    memo: Option<Memo>,
    /// How long the request can be paid, such as 15m, 12h or 90d
    #[arg(long, default_value = "30d", value_name = "DURATION", value_parser = parse_duration)]
    expires_in: Duration,
    /// Also draw the QR code in the terminal
    #[arg(long)]
    qr: bool,
    /// Also write the QR code to this SVG file
    #[arg(long, value_name = "FILE")]
    qr_file: Option<PathBuf>,
    /// Then wait until the request is paid in full, and print the payment. Other commands can run meanwhile
    #[arg(long)]
    wait: bool,
}

fn parse_duration(text: &str) -> Result<Duration, jiff::Error> {
    text.parse::<Span>()?.to_duration(SpanRelativeTo::days_are_24_hours())?.try_into()
}

impl Request {
    pub(super) async fn run(self, context: &Context) -> Result<()> {
        let mut wallet = context.open_wallet()?;
        let amount = self.amount.map(|text| wallet.get_genesis().currency.parse_amount(&text)).transpose()?;
        let progress = context.show_progress(&mut wallet, "Creating the request");
        // An old copy of the wallet learns here which tags are in use. Offline, the nonce tells requests apart.
        match wallet.sync_unacknowledged(SyncOptions { max_scan_count: Some(0) }).await {
            Ok(_) | Err(WalletError::Unavailable(_)) => {}
            Err(error) => return Err(error.into()),
        }
        let min_index = match septet_shop::count_issued_indexes(&wallet, &context.directory) {
            // An account that is not frozen takes an index above all reservations, so a damaged shop need not stop it.
            Err(_) if !wallet.is_frozen() => 0,
            result => result?,
        };
        let memo = self.memo.unwrap_or_default();
        let request = wallet.create_request_from_index(min_index, amount, memo, self.expires_in).await?;
        drop(progress);
        let encode_request = || QrCode::with_error_correction_level(request.to_string(), EcLevel::L);
        if let Some(path) = &self.qr_file {
            write_export(path, encode_request()?.render::<svg::Color>().build().as_bytes())?;
        }
        if self.qr {
            // The characters are the light modules.
            let image = encode_request()?.render().dark_color(Dense1x2::Light).light_color(Dense1x2::Dark).build();
            context.output.print_white_on_black(&image)?;
        }
        let expiry_time = septet_evidence::format_time(request.expiry_seconds * 1000);
        context
            .output
            .print(&json!({ "request": request, "tag": request.tag, "expiry_time": expiry_time }), &request)?;
        if !self.wait {
            return Ok(());
        }
        let payment = wallet.wait_for_payment(&request)?;
        let account = wallet.into_account();
        let entry = tokio::time::timeout(self.expires_in, payment).await;
        let entry = entry.map_err(|_| CodedError {
            code: "expired_request".to_owned(),
            message: "the request has expired without a known payment; `septet wallet sync` finds any late one"
                .to_owned(),
        })?;
        let row = HistoryRow::new(&account, &entry);
        context.output.print(&row, format!("Paid. The next sync adds it to the balance.\n{row}"))
    }
}
