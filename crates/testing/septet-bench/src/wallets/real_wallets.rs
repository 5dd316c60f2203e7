//! Three wallets that banks have registered and funded, which pay each other with real proofs beside the scheduled load.

use super::{
    WalletRecorder,
    member::{COMPLETION_TIMEOUT, Member, retry_step},
    provers::{RealProver, RealProving},
};
use crate::{
    history::{PaymentKind, PaymentRecord, ProofSource, WholePayment},
    orders::Officers,
    retry::retry_until,
};
use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use septet_console::model::{DepositRequest, RegistrationRequest};
use septet_crypto::{AccountId, Amount, BankId, EscrowPlaintext};
use septet_escrow::IdentityRecord;
use septet_wallet::{Instruction, Memo, Options, SyncOptions, Wallet, WalletError};
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep_until};

const WALLET_COUNT: usize = 3;
const DEPOSIT_AMOUNT: Amount = Amount(1_000_000_000);
const REQUEST_LIFETIME: Duration = Duration::from_secs(30 * 24 * 3_600);
/// The interval at which a frozen wallet tries again.
const FROZEN_RETRY_INTERVAL: Duration = Duration::from_secs(3);

/// Funded wallets, each of which pays the next.
pub struct RealWallets {
    proving: Arc<RealProving>,
    members: Vec<Member>,
}

impl RealWallets {
    /// Creates the wallets, and registers and funds each at one of `home_banks`.
    pub async fn create(recorder: &Arc<WalletRecorder>, officers: &Officers, home_banks: &[BankId]) -> Result<Self> {
        let proving =
            Arc::new(RealProving { recorder: recorder.clone(), hold_end: Instant::now().into(), key: None.into() });
        let create_member = async |(index, &bank): (usize, &BankId)| {
            let (network, seed) = (recorder.create_network(recorder.generator.create_dialer())?, rand::random());
            let account_id = septet_account::Keys::derive(&seed, bank).get_address().account_id;
            let prover = RealProver { shared: proving.clone(), network: network.clone(), account: account_id };
            let options = Options { prover: Some(Arc::new(prover)), ..Options::default() };
            let (wallet, maker) = (Wallet::create_in_memory(&network, &seed, bank, options)?, officers.get_maker(bank));
            let identity = IdentityRecord {
                name: format!("Customer {}", index + 1),
                date_of_birth: "1990-01-31".into(),
                identity_number: format!("{account_id:.16}"),
                address: "1 Sample Street".into(),
            };
            maker.register_customer(&RegistrationRequest { account_key: wallet.get_account_key(), identity }).await?;
            let reference = format!("benchmark-{account_id:.16}");
            maker.make_deposit(&DepositRequest { reference, account_id, amount: DEPOSIT_AMOUNT }).await?;
            retry_step(|| async {
                wallet.sync(SyncOptions::default()).await?;
                let status = wallet.get_status();
                ensure!(status.is_registered && status.available > 0, "the wallet does not see its deposit");
                Ok(())
            })
            .await?;
            anyhow::Ok(Member::new(wallet))
        };
        let members = try_join_all(home_banks.iter().cycle().take(WALLET_COUNT).enumerate().map(create_member)).await;
        Ok(Self { members: members.context("cannot fund the real wallets")?, proving })
    }

    /// Returns the account that every `freeze` event covers in addition to its simulated wallets.
    pub fn get_freeze_target(&self) -> AccountId {
        self.members[0].account
    }

    /// Makes every wallet pay repeatedly until `end`, and waits until the last payments have settled.
    pub async fn pay_until(&self, end: Instant) -> Result<()> {
        *self.proving.hold_end.lock() = end;
        let pay_repeatedly = async |index: usize| {
            for amount in (1..).take_while(|_| Instant::now() < end) {
                self.make_payment(&self.members[index], &self.members[(index + 1) % WALLET_COUNT], Amount(amount), end)
                    .await?;
            }
            anyhow::Ok(())
        };
        try_join_all((0..WALLET_COUNT).map(pay_repeatedly)).await.context("a real wallet failed").map(drop)
    }

    /// A frozen `payer` keeps sending its last proof to every bank until `end`.
    async fn make_payment(&self, payer: &Member, payee: &Member, amount: Amount, end: Instant) -> Result<()> {
        let recorder = &self.proving.recorder;
        let request = payee.wallet.create_request(Some(amount), Memo::default(), REQUEST_LIFETIME).await?;
        let instruction = Instruction::for_request(&request, None)?;
        let plaintext = EscrowPlaintext { sender: payer.account, recipient: payee.account, amount };
        // Another wallet's failure drops this future, and the payment can still commit.
        let index = {
            let payments = &mut recorder.history.lock().payments;
            payments.push(WholePayment::new(None, plaintext, recorder.read_time_us()));
            payments.len() - 1
        };
        let pay = async || match payer.wallet.pay(instruction.clone()).await {
            Err(WalletError::Frozen | WalletError::FrozenWhilePending) => Ok(None),
            result => {
                let reference = result?.payment.reference;
                recorder.record_reference(payer.account, reference);
                Ok(Some(reference.sequence))
            }
        };
        let result = loop {
            match retry_until(end + COMPLETION_TIMEOUT, pay).await {
                Ok(None) => {}
                result => break result,
            }
            if let Some((plaintext, operation)) = recorder.find_real_attempt(&payer.account) {
                let record =
                    PaymentRecord::new(PaymentKind::Frozen, ProofSource::Real, plaintext, operation.get_body());
                recorder.generator.submit_to_banks(record, &operation, &BankId::ALL).await;
            }
            sleep_until(end.min(Instant::now() + FROZEN_RETRY_INTERVAL)).await;
            if Instant::now() >= end {
                break Ok(None);
            }
        };
        recorder.history.lock().payments[index].sequence = result.as_ref().ok().copied().flatten();
        result.map(drop)
    }

    /// Records what each wallet has received and holds, and closes it.
    pub async fn record_final_states(&self) -> Result<()> {
        // A sync also delivers the receipts that no host has taken yet.
        let complete_payments = async |member: &Member| {
            retry_step(|| member.wallet.sync(SyncOptions::default())).await?;
            member.complete_payments().await
        };
        try_join_all(self.members.iter().map(complete_payments)).await?;
        let recorder = &self.proving.recorder;
        try_join_all(self.members.iter().map(|member| member.record_final_state(recorder, Amount::ZERO))).await?;
        try_join_all(self.members.iter().map(complete_payments)).await?;
        self.members.iter().try_for_each(|member| Ok(member.wallet.close()?))
    }
}
