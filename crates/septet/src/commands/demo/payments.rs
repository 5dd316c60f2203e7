//! The demonstration's payments.

use super::{PAYMENT_AMOUNT, STEP_TIMEOUT, format_amount, sign_in};
use anyhow::{Context, Result, bail, ensure};
use septet_api::{ApiClient, ClientOptions};
use septet_console::model::{DepositRequest, OfficerRole, RegistrationRequest};
use septet_crypto::{Amount, BankId};
use septet_devnet::Devnet;
use septet_escrow::IdentityRecord;
use septet_ledger::view::{CommittedOperation, GetWalletOperation};
use septet_ledger::{CommitCertificate, Operation};
use septet_wallet::{
    ConnectionSettings, Instruction, Memo, Options, PaymentId, RECORDS_FILE_NAME, SEED_FILE_NAME, Status, SyncOptions,
    Wallet, WalletError, generate_mnemonic,
};
use std::{fs, path::PathBuf, time::Duration};

/// The wallets hold only test money, and are deleted with the ledger.
const PASSPHRASE: &str = "demo";
const DEPOSIT_AMOUNT: Amount = Amount(25_000);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

fn get_wallet_path(devnet: &Devnet, bank: BankId) -> PathBuf {
    devnet.path.join(format!("wallet-{bank}"))
}

async fn open_wallet(devnet: &Devnet, bank: BankId) -> Result<Wallet> {
    let (path, settings, mnemonic) =
        (get_wallet_path(devnet, bank), ConnectionSettings::default(), generate_mnemonic());
    let wallet = Wallet::create(&path, PASSPHRASE, &devnet.network, &settings, &mnemonic, bank, Options::default())?;
    let identity = IdentityRecord {
        name: format!("Customer {bank}"),
        date_of_birth: "1990-01-31".into(),
        identity_number: format!("ID-{bank}"),
        address: format!("{bank} Sample Street"),
    };
    let request = RegistrationRequest { account_key: wallet.get_account_key(), identity };
    sign_in(devnet, bank, OfficerRole::Maker)?.register_customer(&request).await?;
    wallet.wait_for_registration(STEP_TIMEOUT).await?;
    Ok(wallet)
}

/// Syncs until the wallet's status satisfies `condition`.
pub async fn sync_until(wallet: &Wallet, condition: impl Fn(Status) -> bool) -> Result<()> {
    let synchronize = async {
        while !condition(wallet.get_status()) {
            tokio::time::sleep(POLL_INTERVAL).await;
            wallet.sync(SyncOptions::default()).await?;
        }
        Ok(())
    };
    let result = tokio::time::timeout(STEP_TIMEOUT, synchronize).await;
    result.with_context(|| format!("the wallet's status is still {:?}", wallet.get_status()))?
}

async fn wait_for_balance(wallet: &Wallet, expected: Amount) -> Result<()> {
    sync_until(wallet, |status| status.available == expected.into()).await
}

pub async fn open_wallets(devnet: &Devnet) -> Result<((Wallet, Wallet), Vec<String>)> {
    let [payer_bank, payee_bank, ..] = BankId::ALL;
    let (payer, payee) = tokio::try_join!(open_wallet(devnet, payer_bank), open_wallet(devnet, payee_bank))?;
    let account_id = payer.get_address().account_id;
    let deposit = DepositRequest { reference: "demo".into(), account_id, amount: DEPOSIT_AMOUNT };
    sign_in(devnet, payer_bank, OfficerRole::Maker)?.make_deposit(&deposit).await?;
    wait_for_balance(&payer, DEPOSIT_AMOUNT).await?;
    let details = vec![
        format!("payer {account_id:.16}... at bank {payer_bank} has {}", format_amount(devnet, DEPOSIT_AMOUNT)),
        format!("payee {:.16}... at bank {payee_bank}", payee.get_address().account_id),
    ];
    Ok(((payer, payee), details))
}

pub async fn request_payment(payee: &Wallet) -> Result<Instruction> {
    let request = payee.create_request(Some(PAYMENT_AMOUNT), Memo::default(), Duration::from_hours(24)).await?;
    Ok(Instruction::for_request(&request, None)?)
}

/// Opens a copy of the directory of `wallet`, which learns nothing of its later payments.
pub fn copy_wallet(devnet: &Devnet, wallet: &Wallet) -> Result<Wallet> {
    let (source, path) = (get_wallet_path(devnet, wallet.get_home_bank()), devnet.path.join("wallet-copy"));
    fs::create_dir(&path)?;
    for name in [SEED_FILE_NAME, "network.json", "connection.json", "proving-key.bin"] {
        fs::copy(source.join(name), path.join(name))?;
    }
    wallet.copy_records(&path.join(RECORDS_FILE_NAME))?;
    Ok(Wallet::open(&path, PASSPHRASE, Options::default())?)
}

/// Pays a new request of `payee`, and waits until that wallet has credited the payment.
async fn pay_payee(payer: &Wallet, payee: &Wallet) -> Result<CommittedOperation> {
    let expected = Amount(u64::try_from(payee.get_status().available)? + PAYMENT_AMOUNT.0);
    let paid = payer.pay(request_payment(payee).await?).await?;
    wait_for_balance(payee, expected).await?;
    paid.committed.context("the new request was already paid")
}

pub async fn pay_request(devnet: &Devnet, payer: &Wallet, payee: &Wallet) -> Result<(CommittedOperation, Vec<String>)> {
    let payment = pay_payee(payer, payee).await?;
    let (amount, reference) = (format_amount(devnet, PAYMENT_AMOUNT), payment.certificate.entry.to_reference());
    Ok((payment, vec![format!("a mailbox has delivered {amount} to the payee as {reference}")]))
}

fn connect_to_bank(devnet: &Devnet) -> Result<ApiClient> {
    Ok(ApiClient::new(&devnet.network.wallet_urls[2][0], &ClientOptions::default())?)
}

pub async fn show_bank_view(devnet: &Devnet, payment: &CommittedOperation) -> Result<((), Vec<String>)> {
    let (client, reference) = (connect_to_bank(devnet)?, payment.certificate.entry.to_reference());
    let fetch_operation = async {
        loop {
            if let Ok(Some(committed)) = client.send_query(&GetWalletOperation(reference.sequence)).await {
                return committed.operation;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    };
    let operation = tokio::time::timeout(STEP_TIMEOUT, fetch_operation).await?;
    ensure!(operation == payment.operation, "the bank has another operation at {reference}");
    let Operation::Account(body) = &operation else { bail!("{reference} is not an account operation") };
    let ([sender, recipient, amount], transition) = (body.escrow_ciphertext, &body.transition);
    let size = septet_crypto::encode(&operation).len();
    let details = vec![
        format!(
            "nullifiers   {:.16}... {:.16}... {:.16}...",
            transition.state_nullifier, transition.note_nullifiers[0], body.id_nullifier
        ),
        format!("commitments  {:.16}... {:.16}...", transition.state_commitment, body.output.commitment),
        format!("escrow       {sender:.16}... {recipient:.16}... {amount:.16}..."),
        format!("no account and no amount; every payment has the same {size} bytes"),
    ];
    Ok(((), details))
}

pub fn verify_certificate(devnet: &Devnet, payment: &CommittedOperation) -> Result<((), Vec<String>)> {
    let bytes = payment.certificate.to_bytes();
    let genesis: septet_ledger::Genesis = septet_config::files::read_json(&devnet.path.join("genesis.json"))?;
    CommitCertificate::from_bytes(&bytes)?
        .verify_operation(&septet_ledger::CommitteeChain::new(genesis), &payment.operation)?;
    let signers = payment.certificate.certified_checkpoint.signatures.list_banks();
    let signers: Vec<_> = signers.into_iter().map(BankId::get).collect();
    let reference = payment.certificate.entry.to_reference();
    Ok(((), vec![format!("certificate of {reference}: {} bytes, signed by banks {signers:?}", bytes.len())]))
}

/// Lets `old_copy` prove and submit a payment of the whole deposit, part of which the payer has spent since.
pub async fn attempt_double_spend(old_copy: Wallet, payee: &Wallet) -> Result<((), Vec<String>)> {
    ensure!(old_copy.get_status().available == DEPOSIT_AMOUNT.into(), "the copy knows of the payment");
    let instruction =
        Instruction::for_address(&payee.get_address(), DEPOSIT_AMOUNT, Memo::default(), PaymentId::generate());
    match old_copy.pay(instruction).await {
        Err(error @ WalletError::InsufficientFunds { .. }) => {
            Ok(((), vec![format!("the banks refuse an old copy of the wallet, which then finds that {error}")]))
        }
        Err(error) => Err(error.into()),
        Ok(paid) => bail!("the old copy paid {}", paid.payment.reference),
    }
}

pub async fn pay_again(devnet: &Devnet, payer: &Wallet, payee: &Wallet) -> Result<((), Vec<String>)> {
    verify_certificate(devnet, &pay_payee(payer, payee).await?)
}
