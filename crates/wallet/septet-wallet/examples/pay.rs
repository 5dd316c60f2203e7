//! Pays a payment request and verifies the commit certificate as a third party would.
//!
//! ```sh
//! export SEPTET_WALLET_PASSPHRASE=...
//! cargo run --release -p septet-wallet --example pay -- WALLET_DIRECTORY 'septet:septet1...'
//! ```

use anyhow::{Context, Result, bail};
use septet_ledger::view::CommittedOperation;
use septet_ledger::{CommitCertificate, CommitteeChain, Genesis, Operation, WithChanges};
use septet_wallet::{Instruction, Options, PaymentRequest, Wallet};
use std::{env, path::Path};

#[tokio::main]
async fn main() -> Result<()> {
    let [_, directory, uri] = &env::args().collect::<Vec<_>>()[..] else {
        bail!("expected two arguments: a wallet directory and a payment request");
    };
    let passphrase = env::var("SEPTET_WALLET_PASSPHRASE").context("cannot read SEPTET_WALLET_PASSPHRASE")?;
    let wallet = Wallet::open(Path::new(directory), &passphrase, Options::default())?;

    // The request determines the payment's id, so running this program again pays nothing more.
    let instruction = Instruction::for_request(&uri.parse::<PaymentRequest>()?, None)?;
    // A wallet is a cheap handle and its futures are `Send`, so a server can pay from many tasks at once.
    let handle = wallet.clone();
    let paid = tokio::spawn(async move { handle.pay(instruction).await }).await??;
    let CommittedOperation { operation, certificate } = match paid.committed {
        Some(committed) => committed,
        None => wallet.fetch_operation(paid.payment.reference).await?,
    };

    let certificate = wallet.get_committees().attach_changes(&certificate, certificate.get_checkpoint());
    verify_offline(wallet.get_genesis(), &operation, &certificate.to_bytes())?;
    println!("{} is committed", paid.payment.reference);
    // The payee learns of the payment from its receipt. The next sync sends one that has not arrived by then.
    wallet.wait_for_deliveries(wallet.get_delivery_timeout()).await;
    Ok(wallet.close()?)
}

/// Needs no wallet and no bank: only the genesis, the operation and the bytes of its certificate.
fn verify_offline(genesis: &Genesis, operation: &Operation, bytes: &[u8]) -> Result<()> {
    let WithChanges::<CommitCertificate> { value: certificate, changes } = WithChanges::from_bytes(bytes)?;
    Ok(certificate.verify_operation(&CommitteeChain::new(genesis.clone()).to_extended(&changes)?, operation)?)
}
