//! Pays a payment request and verifies the commit certificate as a third party would.
//!
//! ```sh
//! export SEPTET_WALLET_PASSPHRASE=...
//! cargo run --release -p septet-wallet --example pay -- WALLET_DIRECTORY 'septet:septet1...'
//! ```

use anyhow::{Context, Result, bail};
use septet_first_circuit::{Instruction, PaymentRequest, Wallet};
use septet_ledger::{CommitCertificate, CommitteeChain, Genesis, PaymentBody, WithChanges};
use std::{env, path::Path};

#[tokio::main]
async fn main() -> Result<()> {
    let [_, directory, uri] = &env::args().collect::<Vec<_>>()[..] else {
        bail!("expected two arguments: a wallet directory and a payment request");
    };
    let passphrase = env::var("SEPTET_WALLET_PASSPHRASE").context("cannot read SEPTET_WALLET_PASSPHRASE")?;
    let mut wallet = Wallet::open(Path::new(directory), &passphrase)?;
    let genesis = wallet.get_genesis().clone();

    // The request determines the payment's id, so running this program again pays nothing more.
    let instruction = Instruction::for_request(&uri.parse::<PaymentRequest>()?, None)?;
    // A wallet's futures are `Send`, so a server can run each wallet in a task of its own.
    let (payment, wallet) = tokio::spawn(async move { (wallet.pay(&instruction).await, wallet) }).await?;
    let payment = payment?;

    let certificate =
        wallet.get_committees().attach_changes(&payment.certificate, payment.certificate.get_checkpoint());
    verify_offline(&genesis, &payment.body, &certificate.to_bytes())?;
    println!("{} is committed", payment.reference);
    Ok(())
}

/// Needs no wallet and no bank: only the genesis, the payment's body and the bytes of its certificate.
fn verify_offline(genesis: &Genesis, body: &PaymentBody, bytes: &[u8]) -> Result<()> {
    let WithChanges::<CommitCertificate> { value: certificate, changes } = WithChanges::from_bytes(bytes)?;
    Ok(certificate.verify_payment(&CommitteeChain::new(genesis.clone()).to_extended(&changes)?, body)?)
}
