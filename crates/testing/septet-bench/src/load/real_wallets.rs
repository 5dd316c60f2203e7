//! Wallets of the product's library, which pay each other with real proofs beside the scheduled load.

use super::Generator;
use crate::{
    history::{PaymentKind, PaymentRecord, ProofSource, Submission},
    orders::Officers,
    retry::retry_until,
};
use anyhow::{Context, Result};
use futures::future::try_join_all;
use septet_console::model::{DepositRequest, RegistrationRequest};
use septet_crypto::{AccountId, Amount, BankId, EscrowPlaintext};
use septet_escrow::IdentityRecord;
use septet_first_circuit::{
    ConnectionSettings, Instruction, Memo, SettledPayment, SyncOptions, Wallet, WalletError, generate_mnemonic,
};
use septet_ledger::{NetworkFile, Payment};
use std::{path::Path, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep_until};

const WALLET_COUNT: usize = 3;
const DEPOSIT_AMOUNT: Amount = Amount(1_000_000_000);
const PASSPHRASE: &str = "benchmark wallet";
const REQUEST_LIFETIME: Duration = Duration::from_secs(30 * 24 * 3_600);
/// How long a wallet holds a proved payment before it submits it. A freeze in that time makes the proof stale.
const HOLD_TIME: Duration = Duration::from_secs(3);
const SETTLEMENT_TIMEOUT: Duration = Duration::from_secs(120);

/// Funded wallets, each of which pays the next.
pub struct RealWallets {
    generator: Arc<Generator>,
    wallets: Vec<tokio::sync::Mutex<Wallet>>,
    /// Each wallet's account.
    pub accounts: Vec<AccountId>,
}

/// A payment that a real wallet has been asked to make.
pub struct RealTransfer {
    payer_index: usize,
    instruction: Instruction,
    plaintext: EscrowPlaintext,
}

impl RealTransfer {
    /// Returns the record of `payment`, which was proved for this transfer.
    pub fn create_record(&self, kind: PaymentKind, payment: &Payment) -> PaymentRecord {
        PaymentRecord::new(kind, ProofSource::Real, self.plaintext, (&payment.body).into())
    }
}

impl RealWallets {
    /// The wallet that every `freeze` event covers in addition to its simulated wallets.
    pub const FREEZE_TARGET_INDEX: usize = 0;

    /// Creates the wallets in `directory`, and registers and funds each at one of `home_banks`.
    pub async fn create(
        directory: &Path,
        network: &NetworkFile,
        generator: Arc<Generator>,
        officers: &Officers,
        home_banks: &[BankId],
    ) -> Result<Self> {
        let create_wallet = async |(index, &bank): (usize, &BankId)| {
            let settings = ConnectionSettings { allow_direct_connection: true, ..ConnectionSettings::default() };
            let path = directory.join(format!("wallet-{}", index + 1));
            let mut wallet = Wallet::create(&path, PASSPHRASE, network, &settings, &generate_mnemonic(), bank)?;
            let (maker, account_id) = (officers.get_maker(bank), wallet.get_address().account_id);
            let identity = IdentityRecord {
                name: format!("Customer {}", index + 1),
                date_of_birth: "1990-01-31".into(),
                identity_number: format!("{account_id:.16}"),
                address: "1 Sample Street".into(),
            };
            maker.register_customer(&RegistrationRequest { account_key: wallet.get_account_key(), identity }).await?;
            let reference = format!("benchmark-{account_id:.16}");
            maker.make_deposit(&DepositRequest { reference, account_id, amount: DEPOSIT_AMOUNT }).await?;
            retry_until(Instant::now() + SETTLEMENT_TIMEOUT, async || {
                wallet.sync_deposits().await?;
                anyhow::ensure!(wallet.get_balance().available > 0, "the wallet does not see its deposit");
                Ok(())
            })
            .await?;
            anyhow::Ok((account_id, tokio::sync::Mutex::new(wallet)))
        };
        let created = try_join_all(home_banks.iter().cycle().take(WALLET_COUNT).enumerate().map(create_wallet)).await;
        let (accounts, wallets) = created.context("cannot fund the real wallets")?.into_iter().unzip();
        Ok(Self { generator, wallets, accounts })
    }

    /// Makes every wallet pay repeatedly until `end`, and waits until the last payments have settled.
    pub async fn pay_until(&self, end: Instant) -> Result<()> {
        let pay_repeatedly = async |payer_index| {
            for amount in (1..).take_while(|_| Instant::now() < end) {
                let transfer = self.request_transfer(payer_index, Amount(amount)).await?;
                self.settle_transfer(&transfer, end).await?;
            }
            anyhow::Ok(())
        };
        try_join_all((0..WALLET_COUNT).map(pay_repeatedly)).await.context("a real wallet failed").map(drop)
    }

    /// Makes the wallet after `payer_index` request `amount`.
    pub async fn request_transfer(&self, payer_index: usize, amount: Amount) -> Result<RealTransfer> {
        let payee_index = (payer_index + 1) % WALLET_COUNT;
        let mut payee = self.wallets[payee_index].lock().await;
        let create_request = async || Ok(payee.create_request(Some(amount), Memo::default(), REQUEST_LIFETIME).await?);
        let request = retry_until(Instant::now() + SETTLEMENT_TIMEOUT, create_request).await?;
        let plaintext =
            EscrowPlaintext { sender: self.accounts[payer_index], recipient: self.accounts[payee_index], amount };
        Ok(RealTransfer { payer_index, instruction: Instruction::for_request(&request, None)?, plaintext })
    }

    /// Proves a payment for `transfer` without submitting it. Returns `None` if the payer is frozen.
    pub async fn prove_payment(&self, transfer: &RealTransfer) -> Result<Option<Payment>> {
        allow_frozen(self.wallets[transfer.payer_index].lock().await.prepare_payment(&transfer.instruction).await)
    }

    /// Pays `transfer`. A frozen wallet keeps sending its last proof to every bank until `end`.
    async fn settle_transfer(&self, transfer: &RealTransfer, end: Instant) -> Result<()> {
        let (clock, time_limit) = (self.generator.client.clock, end + SETTLEMENT_TIMEOUT);
        let payment = retry_until(time_limit, async || self.prove_payment(transfer).await).await?;
        loop {
            sleep_until(end.min(Instant::now() + HOLD_TIME)).await;
            let mut payer = self.wallets[transfer.payer_index].lock().await;
            let sent_us = clock.read_us();
            match retry_until(time_limit, async || allow_frozen(payer.pay(&transfer.instruction).await)).await? {
                Some(settled) => {
                    self.generator.client.wait_for_epoch(settled.certificate.get_epoch()).await;
                    self.record_settlement(transfer, &settled, sent_us);
                    return Ok(());
                }
                None => drop(payer),
            }
            if let Some(payment) = &payment {
                let record = transfer.create_record(PaymentKind::Frozen, payment);
                self.generator.submit_to_banks(record, &payment.clone().into(), &BankId::ALL).await;
            }
            if Instant::now() >= end {
                return Ok(());
            }
        }
    }

    fn record_settlement(&self, transfer: &RealTransfer, settled: &SettledPayment, sent_us: u64) {
        let (client, body_hash) = (&self.generator.client, settled.body.compute_hash());
        let response = (&client.verify_certificate(BankId::ALL[0], &settled.certificate, &body_hash)).into();
        let submission = Submission { bank: None, body_hash, sent_us, received_us: client.clock.read_us(), response };
        let record =
            PaymentRecord::new(PaymentKind::Valid, ProofSource::Real, transfer.plaintext, (&settled.body).into());
        self.generator.records.lock().push(PaymentRecord {
            arrival_us: sent_us,
            submissions: vec![submission],
            ..record
        });
    }

    /// Syncs each wallet, and returns its account with its funds, including those of an uncommitted payment.
    pub async fn read_balances(&self) -> Result<Vec<(AccountId, u64)>> {
        let read_balance = async |index: usize| {
            let mut wallet = self.wallets[index].lock().await;
            retry_until(Instant::now() + SETTLEMENT_TIMEOUT, async || Ok(wallet.sync(SyncOptions::default()).await?))
                .await?;
            let balance = wallet.get_balance();
            Ok((self.accounts[index], (balance.available + balance.pending).try_into()?))
        };
        try_join_all((0..WALLET_COUNT).map(read_balance)).await
    }
}

fn allow_frozen<T>(result: Result<T, WalletError>) -> Result<Option<T>> {
    match result {
        Err(WalletError::Frozen | WalletError::FrozenWhilePending) => Ok(None),
        result => Ok(Some(result?)),
    }
}
