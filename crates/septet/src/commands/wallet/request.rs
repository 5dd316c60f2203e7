//! `septet wallet request`.

use super::Context;
use super::report::HistoryRow;
use crate::export::write_export;
use crate::output::CodedError;
use anyhow::Result;
use jiff::{Span, SpanRelativeTo};
use qrcode::render::{svg, unicode::Dense1x2};
use qrcode::{EcLevel, QrCode};
use septet_wallet::{Memo, Options};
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
        let wallet = context.open_wallet_offline(Options::default())?;
        let amount = self.amount.map(|text| wallet.get_genesis().currency.parse_amount(&text)).transpose()?;
        let request = wallet.create_request(amount, self.memo.unwrap_or_default(), self.expires_in).await?;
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
        let watcher = wallet.into_watcher().await?;
        let result = tokio::time::timeout(self.expires_in, watcher.wait_for_payment(&request)).await;
        let payment = result.map_err(|_| CodedError {
            code: "expired_request".to_owned(),
            message: "the request has expired without a known payment; `septet wallet sync` finds any late one"
                .to_owned(),
        })??;
        let row = HistoryRow::from_received(watcher.get_profile(), &payment);
        context.output.print(&row, format!("Paid. The next sync adds it to the balance.\n{row}"))
    }
}
