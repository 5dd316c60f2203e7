//! The demonstration's court orders.

use super::{
    PAYMENT_AMOUNT, STEP_TIMEOUT, format_amount,
    payments::{request_payment, sync_until},
    sign_in,
};
use anyhow::{Context, Result, bail, ensure};
use septet_console::model::{OfficerRole, OrderDetail, OrderFile, OrderRequest, OrderStatus};
use septet_crypto::{BankId, OrderId, QUORUM};
use septet_devnet::Devnet;
use septet_evidence::{Row, verify_bundle};
use septet_ledger::{OrderKind, PaymentReference};
use septet_wallet::{Wallet, WalletError};

const PROPOSER: BankId = BankId::ALL[0];

/// Approves at each of `banks`, as a maker and then as a checker.
async fn approve_order(devnet: &Devnet, order_id: OrderId, banks: &[BankId]) -> Result<()> {
    for &bank in banks {
        if bank != PROPOSER {
            let maker = sign_in(devnet, bank, OfficerRole::Maker)?;
            maker.wait_for_order(order_id, STEP_TIMEOUT, |_| true).await?;
            maker.approve_order(order_id).await?;
        }
        sign_in(devnet, bank, OfficerRole::Checker)?.approve_order(order_id).await?;
    }
    Ok(())
}

async fn propose_order(devnet: &Devnet, request: &OrderRequest, approval_count: usize) -> Result<OrderId> {
    let order_id = sign_in(devnet, PROPOSER, OfficerRole::Maker)?.propose_order(request).await?.order_id;
    approve_order(devnet, order_id, &BankId::ALL[..approval_count]).await?;
    Ok(order_id)
}

async fn wait_for_commit(devnet: &Devnet, order_id: OrderId) -> Result<OrderDetail> {
    let maker = sign_in(devnet, PROPOSER, OfficerRole::Maker)?;
    Ok(maker.wait_for_order(order_id, STEP_TIMEOUT, |detail| detail.order.status == OrderStatus::Committed).await?)
}

pub async fn propose_reveal(devnet: &Devnet, reference: PaymentReference) -> Result<(OrderId, Vec<String>)> {
    let request = OrderRequest::new_sample(OrderKind::Reveal, "demo-1", [reference]);
    let order_id = propose_order(devnet, &request, QUORUM - 1).await?;
    let maker = sign_in(devnet, PROPOSER, OfficerRole::Maker)?;
    let has_four_approvals = |detail: &OrderDetail| detail.order.approval_count == QUORUM - 1;
    let status = maker.wait_for_order(order_id, STEP_TIMEOUT, has_four_approvals).await?.order.status;
    ensure!(status == OrderStatus::Pending, "the order is {status}, expected pending");
    match maker.get_all_result_rows(order_id).await {
        Ok(rows) => bail!("four approvals gave a result of {} rows", rows.len()),
        Err(error) => Ok((order_id, vec![format!("order {order_id:.16}... for {reference}: {error}")])),
    }
}

pub async fn complete_reveal(devnet: &Devnet, order_id: OrderId, wallets: [&Wallet; 2]) -> Result<((), Vec<String>)> {
    approve_order(devnet, order_id, &[BankId::ALL[QUORUM - 1]]).await?;
    wait_for_commit(devnet, order_id).await?;
    let (mut bundle, mut rows) = (Vec::new(), Vec::new());
    let maker = sign_in(devnet, PROPOSER, OfficerRole::Maker)?;
    maker.download_order_file(order_id, OrderFile::Evidence, &mut bundle).await?;
    verify_bundle(&devnet.network.verify_committees()?, &mut bundle.as_slice(), |chunk| rows.extend(chunk))?;
    let [Row::Payment { sender, recipient, amount, .. }] = rows[..] else {
        bail!("the result has {} rows, expected one payment", rows.len());
    };
    let expected_accounts = wallets.map(|wallet| wallet.get_address().account_id);
    ensure!([sender, recipient] == expected_accounts && amount == PAYMENT_AMOUNT, "the result is not what was paid");
    let details = vec![
        format!("{sender:.16}... paid {recipient:.16}... {}", format_amount(devnet, amount)),
        format!("the court's evidence bundle ({} bytes) verifies offline", bundle.len()),
    ];
    Ok(((), details))
}

pub async fn freeze_payer(devnet: &Devnet, payer: &Wallet, payee: &Wallet) -> Result<((), Vec<String>)> {
    let request = OrderRequest::new_sample(OrderKind::Freeze, "demo-2", [payer.get_address().account_id]);
    let order_id = propose_order(devnet, &request, QUORUM).await?;
    let cutoff = wait_for_commit(devnet, order_id).await?.order.sequence.context("the freeze has no cutoff")?;
    // A console can report the freeze a few round trips before the hosts do. A payment in that time stays pending.
    sync_until(payer, |status| status.is_frozen).await?;
    match payer.pay(request_payment(payee).await?).await {
        Err(error @ WalletError::Frozen) => Ok(((), vec![format!("from sequence number {cutoff}: {error}")])),
        Err(error) => Err(error.into()),
        Ok(paid) => bail!("the frozen wallet paid {}", paid.payment.reference),
    }
}
