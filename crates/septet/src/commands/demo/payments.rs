//! The demonstration's payments.

use super::{PAYMENT_AMOUNT, STEP_TIMEOUT, format_amount, sign_in};
use anyhow::{Context, Result, bail, ensure};
use septet_api::{ApiClient, ClientError, ClientOptions, ErrorCode};
use septet_console::model::{DepositRequest, OfficerRole, RegistrationRequest};
use septet_crypto::{Amount, BankId};
use septet_devnet::Devnet;
use septet_escrow::IdentityRecord;
use septet_first_circuit::{
    ConnectionSettings, Instruction, Memo, SettledPayment, SyncOptions, Wallet, generate_mnemonic,
};
use septet_ledger::{CommitCertificate, Operation, Payment, view::GetWalletOperation};
use septet_oblivious::{Destination, Discovery, ObliviousClient, RelayOptions};
use std::time::Duration;

const DEPOSIT_AMOUNT: Amount = Amount(25_000);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

async fn open_wallet(devnet: &Devnet, bank: BankId) -> Result<Wallet> {
    let (path, settings) = (devnet.path.join(format!("wallet-{bank}")), ConnectionSettings::default());
    let passphrase = generate_mnemonic().to_string();
    let mut wallet = Wallet::create(&path, &passphrase, &devnet.network, &settings, &generate_mnemonic(), bank)?;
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

async fn wait_for_balance(wallet: &mut Wallet, expected: Amount) -> Result<()> {
    let synchronize = async {
        while wallet.get_balance().available != expected.into() {
            tokio::time::sleep(POLL_INTERVAL).await;
            wallet.sync(SyncOptions::default()).await?;
        }
        Ok(())
    };
    tokio::time::timeout(STEP_TIMEOUT, synchronize).await.with_context(|| format!("the balance is not {expected}"))?
}

pub async fn open_wallets(devnet: &Devnet) -> Result<((Wallet, Wallet), Vec<String>)> {
    let [payer_bank, payee_bank, ..] = BankId::ALL;
    let (mut payer, payee) = tokio::try_join!(open_wallet(devnet, payer_bank), open_wallet(devnet, payee_bank))?;
    let account_id = payer.get_address().account_id;
    let deposit = DepositRequest { reference: "demo".into(), account_id, amount: DEPOSIT_AMOUNT };
    sign_in(devnet, payer_bank, OfficerRole::Maker)?.make_deposit(&deposit).await?;
    wait_for_balance(&mut payer, DEPOSIT_AMOUNT).await?;
    let details = vec![
        format!("payer {account_id:.16}... at bank {payer_bank} has {}", format_amount(devnet, DEPOSIT_AMOUNT)),
        format!("payee {:.16}... at bank {payee_bank}", payee.get_address().account_id),
    ];
    Ok(((payer, payee), details))
}

pub async fn request_payment(payee: &mut Wallet) -> Result<Instruction> {
    let request = payee.create_request(Some(PAYMENT_AMOUNT), Memo::default(), Duration::from_hours(24)).await?;
    Ok(Instruction::for_request(&request, None)?)
}

/// Returns the settled payment, and a second valid payment of the same note that was never submitted.
pub async fn pay_request(
    devnet: &Devnet,
    payer: &mut Wallet,
    payee: &mut Wallet,
) -> Result<((SettledPayment, Payment), Vec<String>)> {
    let instruction = request_payment(payee).await?;
    let conflict = payer.prepare_payment(&instruction).await?;
    payer.prepare_payment(&instruction).await?;
    let payment = payer.pay(&instruction).await?;
    wait_for_balance(payee, PAYMENT_AMOUNT).await?;
    let detail = format!("the payee has received {} as {}", format_amount(devnet, PAYMENT_AMOUNT), payment.reference);
    Ok(((payment, conflict), vec![detail]))
}

fn connect_to_bank(devnet: &Devnet) -> Result<ApiClient> {
    Ok(ApiClient::new(&devnet.network.wallet_urls[2][0], &ClientOptions::default())?)
}

pub async fn show_bank_view(devnet: &Devnet, payment: &SettledPayment) -> Result<((), Vec<String>)> {
    let client = connect_to_bank(devnet)?;
    let fetch_operation = async {
        loop {
            if let Ok(Some(committed)) = client.send_query(&GetWalletOperation(payment.reference.sequence)).await {
                return committed.operation;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    };
    let Operation::Payment(body) = tokio::time::timeout(STEP_TIMEOUT, fetch_operation).await? else {
        bail!("{} is not a payment", payment.reference);
    };
    ensure!(body == payment.body, "the bank has another payment at {}", payment.reference);
    let [sender, recipient, amount] = body.escrow.elements;
    let details = vec![
        format!("nullifiers   {:.16}... {:.16}...", body.nullifiers[0], body.nullifiers[1]),
        format!("commitments  {:.16}... {:.16}...", body.outputs[0].commitment, body.outputs[1].commitment),
        format!("escrow       {sender:.16}... {recipient:.16}... {amount:.16}..."),
        format!("no account and no amount; every payment has the same {} bytes", Payment::WIRE_SIZE),
    ];
    Ok(((), details))
}

pub fn verify_certificate(devnet: &Devnet, payment: &SettledPayment) -> Result<((), Vec<String>)> {
    let bytes = payment.certificate.to_bytes();
    let genesis: septet_ledger::Genesis = septet_config::files::read_json(&devnet.path.join("genesis.json"))?;
    CommitCertificate::from_bytes(&bytes)?
        .verify_payment(&septet_ledger::CommitteeChain::new(genesis), &payment.body)?;
    let signers = payment.certificate.certified_checkpoint.signatures.list_banks();
    let signers: Vec<_> = signers.into_iter().map(BankId::get).collect();
    Ok(((), vec![format!("certificate of {}: {} bytes, signed by banks {signers:?}", payment.reference, bytes.len())]))
}

pub async fn submit_double_spend(devnet: &Devnet, conflict: &Payment) -> Result<((), Vec<String>)> {
    let discovery = Discovery::from_network(&devnet.network)?.context("the network has no service directory")?;
    let client = ObliviousClient::new(discovery, RelayOptions::new(None)?);
    let worker = Destination::Worker { bank: BankId::ALL[2], worker_index: 0 };
    match client.submit_payment(&worker, conflict, Duration::ZERO).await {
        Err(ClientError::Api(error)) if error.code == ErrorCode::SpentNullifier => Ok(((), vec![error.to_string()])),
        result => bail!("the bank answered {result:?}, expected spent_nullifier"),
    }
}

pub async fn pay_again(devnet: &Devnet, payer: &mut Wallet, payee: &mut Wallet) -> Result<((), Vec<String>)> {
    let payment = payer.pay(&request_payment(payee).await?).await?;
    wait_for_balance(payee, Amount(2 * PAYMENT_AMOUNT.0)).await?;
    verify_certificate(devnet, &payment)
}
