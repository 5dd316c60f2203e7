//! `septet order`.

pub(super) mod holds;
mod propose;
mod result;
mod show;

use std::{path::PathBuf, time::Duration};

use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use septet_console::{
    ConsoleClient,
    model::{
        HoldFilter, MAX_BULK_APPROVALS, MAX_PAGE_SIZE, ORDER_KINDS, OfficerRole, OrderFile, OrderFilter, OrderStatus,
        OrderView, PageQuery,
    },
};
use septet_crypto::{AccountId, OrderId, hash_value};
use septet_ledger::OrderKind;

use super::console_access::{CredentialsOption, PageOptions, create_enum_parser, save_download};
use crate::output::Output;

#[derive(Args)]
pub struct OrderCommand {
    #[command(flatten)]
    credentials: CredentialsOption,
    #[command(subcommand)]
    action: Action,
}

#[derive(Subcommand)]
enum Action {
    /// Check a court order and store it as a draft, which a checker's approval sends to the other banks (maker)
    Propose(Box<propose::ProposeOptions>),
    /// Check a court's signed batch of holds, lifts or seizures, and store it as one draft (maker)
    ProposeBatch(holds::BatchOptions),
    /// List the rows of a hold, lift or seizure with their outcomes; --search takes an account, a case or a status
    Outcomes {
        /// The order
        order_id: OrderId,
        #[command(flatten)]
        page: PageOptions,
    },
    /// List active holds, and what each has caught
    Holds {
        /// An account id or an address
        #[arg(value_parser = septet_console::parse_account, required_unless_present = "order_id")]
        account: Option<AccountId>,
        /// List the holds on the accounts of this order instead
        #[arg(long = "order", conflicts_with = "account")]
        order_id: Option<OrderId>,
        #[command(flatten)]
        page: PageOptions,
    },
    /// List orders, most urgent first; --search takes words of the case, a target or an order id
    List {
        /// A predefined selection
        #[arg(long, default_value = "all", value_parser = create_enum_parser(OrderView::ALL))]
        view: OrderView,
        /// Only orders of this kind
        #[arg(long, value_parser = create_enum_parser(ORDER_KINDS))]
        kind: Option<OrderKind>,
        /// Only orders in this state
        #[arg(long, value_parser = create_enum_parser(OrderStatus::ALL))]
        status: Option<OrderStatus>,
        #[command(flatten)]
        page: PageOptions,
    },
    /// Show an order and each bank's decision
    Show {
        /// The order
        order_id: OrderId,
        /// First wait this long for the order to be committed and its result complete, and fail if it is not or if
        /// the ledger has refused a row
        #[arg(long, value_name = "SECONDS")]
        wait: Option<u64>,
    },
    /// Record your review (maker), or sign for the bank after a maker's review (checker)
    Approve(ApproveOptions),
    /// Reject another bank's order
    Reject(ReasonOptions),
    /// Withdraw an order of this bank that the ledger has not accepted, and revoke it on the ledger
    Withdraw(ReasonOptions),
    /// Print or export the result of a reveal or identify order
    Result(result::ResultOptions),
    /// Download an order's document, targets, certificate, result or evidence
    Download {
        /// The order
        order_id: OrderId,
        /// What to download
        #[arg(value_parser = create_enum_parser(OrderFile::ALL))]
        content: OrderFile,
        /// The file to write
        #[arg(long = "output", value_name = "FILE")]
        output_path: PathBuf,
    },
    /// Verify a downloaded order certificate offline
    Verify(show::VerifyOptions),
}

#[derive(Args)]
struct ApproveOptions {
    /// The orders
    #[arg(required_unless_present = "matching", conflicts_with = "matching")]
    order_ids: Vec<OrderId>,
    /// List the orders that wait for your role and match this text, and print the code for --confirm
    #[arg(long, value_name = "TEXT", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    matching: Option<String>,
    /// Approve the orders that --matching has listed; fails if the list has changed since
    #[arg(long, value_name = "CODE", requires = "matching")]
    confirm: Option<String>,
}

#[derive(Args)]
struct ReasonOptions {
    /// The order
    order_id: OrderId,
    /// The reason, which the other banks see
    #[arg(long)]
    reason: String,
}

impl OrderCommand {
    pub async fn run(self, output: Output) -> Result<()> {
        // `verify` needs no client, so a missing credentials file is reported only where the client is used.
        let client = self.credentials.create_client();
        match self.action {
            Action::Propose(options) => options.propose_order(&client?, output).await,
            Action::ProposeBatch(options) => options.propose_batch(&client?, output).await,
            Action::Outcomes { order_id, page } => holds::print_outcomes(&client?, order_id, page, output).await,
            Action::Holds { account, order_id, page } => {
                holds::print_holds(&client?, HoldFilter { account, order_id }, page, output).await
            }
            Action::List { view, kind, status, page } => {
                let page = client?.list_orders(&OrderFilter { view, kind, status }, &page.into()).await?;
                output.print(&page, show::format_queue(&page))
            }
            Action::Show { order_id, wait } => {
                show_order(&client?, order_id, wait.map(Duration::from_secs), output).await
            }
            Action::Approve(options) => options.approve_orders(&client?, output).await,
            Action::Reject(ReasonOptions { order_id, reason }) => {
                let client = client?;
                client.reject_order(order_id, &reason).await?;
                show_order(&client, order_id, None, output).await
            }
            Action::Withdraw(ReasonOptions { order_id, reason }) => {
                let client = client?;
                client.withdraw_order(order_id, &reason).await?;
                show_order(&client, order_id, None, output).await
            }
            Action::Result(options) => options.print_result(&client?, output).await,
            Action::Download { order_id, content, output_path } => {
                let client = client?;
                save_download(&output_path, output, async |file| {
                    client.download_order_file(order_id, content, file).await
                })
                .await?;
                if content == OrderFile::CourtPackage {
                    for bank in septet_evidence::check_sealed_bundle(&output_path)? {
                        output.print_notice(format_args!(
                            "Bank {bank} did not answer. If other banks sent bad shares, the court needs a new download."
                        ));
                    }
                }
                Ok(())
            }
            Action::Verify(options) => options.verify_certificate(output),
        }
    }
}

async fn show_order(
    client: &ConsoleClient,
    order_id: OrderId,
    timeout: Option<Duration>,
    output: Output,
) -> Result<()> {
    let mut detail = client.get_order(order_id).await?;
    if let Some(timeout) = timeout {
        let progress = output.start_progress("Waiting for the order", None);
        detail = client.wait_for_order(order_id, timeout, |detail| !detail.order.status.is_in_progress()).await?;
        progress.finish_and_clear();
        ensure!(detail.order.status == OrderStatus::Committed, "the order's status is {}", detail.order.status);
    }
    let review = client.get_order_review(order_id).await?;
    let mut text = format!("{}\n{}", show::format_detail(&detail), show::format_review(&detail.order, &review));
    if let Some(summary) = &review.rows {
        text += &format!("\n{}", holds::format_summary(summary, &client.get_profile().await?.currency));
    }
    let mut report = serde_json::to_value(&detail)?;
    report["review"] = serde_json::to_value(&review)?;
    output.print(&report, text.trim_end())?;
    let (refused_count, row_count) = (detail.order.refused_row_count, detail.order.target_count);
    ensure!(
        timeout.is_none() || refused_count == 0,
        "the ledger has refused {refused_count} of the {row_count} rows; list them with `septet order outcomes {order_id} --search refused`"
    );
    Ok(())
}

impl ApproveOptions {
    async fn approve_orders(mut self, client: &ConsoleClient, output: Output) -> Result<()> {
        let is_checker = client.get_profile().await?.role == OfficerRole::Checker;
        let (view, verb) =
            if is_checker { (OrderView::NeedsChecker, "Approved") } else { (OrderView::NeedsMaker, "Reviewed") };
        if let Some(search) = self.matching {
            let query = PageQuery { search, offset: 0, limit: MAX_PAGE_SIZE };
            let page = client.list_orders(&OrderFilter { view, ..OrderFilter::default() }, &query).await?;
            self.order_ids = page.items.iter().map(|order| order.order_id).collect();
            // Any bank can make its own order match the text, so only a list that the officer has seen is approved.
            let code = hex::encode(&hash_value("septet/console/selection/v1", &self.order_ids).0[..16]);
            let Some(confirmed_code) = self.confirm else {
                let text =
                    format!("{}\nTo approve exactly these orders, add --confirm {code}", show::format_queue(&page));
                return output.print(&serde_json::json!({ "orders": page.items, "confirmation_code": code }), text);
            };
            ensure!(confirmed_code == code, "the matching orders have changed; list them again without --confirm");
        }
        let mut outcomes = Vec::new();
        for chunk in self.order_ids.chunks(MAX_BULK_APPROVALS) {
            outcomes.extend(client.approve_orders(chunk).await?);
        }
        let failures: Vec<_> =
            outcomes.iter().filter_map(|outcome| Some((outcome.order_id, outcome.error.as_ref()?))).collect();
        let causes: String = failures.iter().map(|(order_id, error)| format!("{order_id}: {error}\n")).collect();
        output.print(
            &outcomes,
            format_args!("{causes}{verb} {} of {} orders.", outcomes.len() - failures.len(), outcomes.len()),
        )?;
        failures.first().map_or(Ok(()), |&(_, error)| Err(error.clone().into()))
    }
}
