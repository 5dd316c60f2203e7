//! The demonstration's court orders.

use super::{
    PAYMENT_AMOUNT, STEP_TIMEOUT, format_amount,
    payments::{request_payment, sync_until},
    sign_in,
};
use anyhow::{Context, Result, bail, ensure};
use septet_console::model::{OfficerRole, OrderDetail, OrderFile, OrderRequest, OrderStatus, Person};
use septet_crypto::{AccountId, BankId, OrderId, QUORUM};
use septet_devnet::Devnet;
use septet_evidence::{Row, StatementBundle, person::PersonBundle, verify_bundle};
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

/// Waits for the result of `order_id`, and returns its bundle.
async fn download_evidence(devnet: &Devnet, order_id: OrderId) -> Result<Vec<u8>> {
    wait_for_commit(devnet, order_id).await?;
    let (maker, mut bundle) = (sign_in(devnet, PROPOSER, OfficerRole::Maker)?, Vec::new());
    maker.download_order_file(order_id, OrderFile::Evidence, &mut bundle).await?;
    Ok(bundle)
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
    let (bundle, mut rows) = (download_evidence(devnet, order_id).await?, Vec::new());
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

pub async fn find_payer(devnet: &Devnet, payer: &Wallet) -> Result<(AccountId, Vec<String>)> {
    let person = Person { name: "CUSTOMER 1".into(), date_of_birth: "31 January 1990".into(), ..Person::default() };
    let request =
        OrderRequest { person: Some(person), ..OrderRequest::new_sample(OrderKind::FindPerson, "demo-2", [""; 0]) };
    let bundle = download_evidence(devnet, propose_order(devnet, &request, QUORUM).await?).await?;
    let bundle = PersonBundle::from_bytes(&bundle)?;
    bundle.verify(&devnet.network.verify_committees()?)?;
    let accounts = Vec::from_iter(bundle.list_accounts().map(|(bank, account_id, _)| (bank, account_id)));
    let [(bank, account_id)] = accounts[..] else { bail!("the result has {} accounts, expected one", accounts.len()) };
    ensure!(account_id == payer.get_address().account_id, "the result is not the payer's account");
    let details = vec![
        format!("{} has account {account_id:.16}... at bank {bank}", bundle.person.person),
        format!("the signed answers of {} banks verify offline", bundle.answers.len()),
    ];
    Ok((account_id, details))
}

pub async fn disclose_statement(devnet: &Devnet, account_id: AccountId, payee: &Wallet) -> Result<((), Vec<String>)> {
    let request = OrderRequest::new_sample(OrderKind::Statement, "demo-2", [account_id]);
    let bundle = download_evidence(devnet, propose_order(devnet, &request, QUORUM).await?).await?;
    let statement = StatementBundle::from_bytes(&bundle)?.verify(&devnet.network.verify_committees()?)?.statement;
    let rows = Vec::from_iter(statement.accounts.iter().flat_map(|account| &account.rows));
    let expected = (Some(payee.get_address().account_id), PAYMENT_AMOUNT);
    ensure!(rows.iter().any(|row| (row.counterparty, row.amount) == expected), "the statement lacks the payment");
    Ok((
        (),
        rows.iter().map(|row| format!("{}: {}", row.kind.get_label(), format_amount(devnet, row.amount))).collect(),
    ))
}

pub async fn freeze_payer(devnet: &Devnet, payer: &Wallet, payee: &Wallet) -> Result<((), Vec<String>)> {
    // The payer has seen its old copy. Until it has revoked that copy's attempts, a freeze leaves a payment pending.
    tokio::time::timeout(super::STEP_TIMEOUT, payer.revoke_other_attempts()).await??;
    let request = OrderRequest::new_sample(OrderKind::Freeze, "demo-3", [payer.get_address().account_id]);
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
