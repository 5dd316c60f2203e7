//! The exported handle of a wallet.

use crate::error::{Result, WalletError, parse_argument};
use crate::runtime::{run_async, run_blocking};
use crate::types::{
    Account, Balance, ChangeCursor, ChangeList, HistoryChange, HistoryEntry, NetworkSettings, Payment, PaymentRequest,
    VerifiedReceipt,
};
use parking_lot::Mutex;
use septet_crypto::{Amount, BankId};
use septet_ledger::{NetworkFile, PaymentReference};
use septet_wallet::{self as driver, ConnectionSettings, Instruction, Options, PaymentId, Receipt, SyncOptions};
use std::{path::Path, sync::Arc, time::Duration};
use zeroize::Zeroizing;

fn parse_settings(settings: NetworkSettings) -> Result<(NetworkFile, ConnectionSettings)> {
    let NetworkSettings { network_json, proxy_address, allow_direct_connection, timeout_seconds } = settings;
    let network = serde_json::from_str(network_json.trim_start_matches('\u{feff}'))
        .map_err(|error| WalletError::from_invalid_argument("network_json", error))?;
    let timeout_seconds = timeout_seconds.unwrap_or(ConnectionSettings::default().timeout_seconds);
    if timeout_seconds == 0 {
        return Err(WalletError::from_invalid_argument("timeout_seconds", "the value is 0, expected at least 1"));
    }
    Ok((network, ConnectionSettings { proxy_address, allow_direct_connection, timeout_seconds }))
}

fn parse_bank(parameter: &str, number: u8) -> Result<BankId> {
    BankId::try_from(number).map_err(|error| WalletError::from_invalid_argument(parameter, error))
}

fn parse_payment_id(name: &str) -> Result<PaymentId> {
    if name.is_empty() {
        return Err(WalletError::from_invalid_argument("payment_id", "the value is empty"));
    }
    Ok(PaymentId::from_name(name))
}

fn parse_receipt(bytes: &[u8]) -> Result<Receipt> {
    Receipt::from_bytes(bytes).map_err(|error| WalletError::from_invalid_argument("receipt", error))
}

/// An open wallet, which holds its directory's lock. Its methods block, and may be called from several threads.
///
/// It saves every change before the change has an effect elsewhere, so the process may end at any time.
#[derive(uniffi::Object)]
pub struct Wallet(Arc<Mutex<driver::Wallet>>);

impl Wallet {
    fn new(wallet: driver::Wallet) -> Self {
        Self(Arc::new(Mutex::new(wallet)))
    }

    fn get_driver(&self) -> driver::Wallet {
        self.0.lock().clone()
    }

    /// Returns the driver for a call that needs the records. It opens them again if a failed write has closed them.
    fn open_driver(&self) -> Result<driver::Wallet, driver::WalletError> {
        let handle = self.0.clone();
        run_blocking(move || {
            let mut wallet = handle.lock();
            if wallet.has_failed() {
                *wallet = wallet.reopen()?;
            }
            Ok(wallet.clone())
        })
    }

    fn pay_instruction(&self, instruction: Instruction) -> Result<Payment> {
        let wallet = self.open_driver().map_err(WalletError::from_payment_error)?;
        run_async(async move {
            let paid = wallet.pay(instruction).await?;
            // A phone may suspend the app as soon as this returns, so the work that follows a payment gets its time now.
            if paid.was_already_paid {
                wallet.wait_for_operations().await;
            }
            wallet.wait_for_deliveries(wallet.get_delivery_timeout()).await;
            Ok(Payment { entry: paid.payment.into(), was_already_paid: paid.was_already_paid })
        })
        .map_err(WalletError::from_payment_error)
    }
}

#[uniffi::export]
impl Wallet {
    /// Creates a wallet with a new seed phrase, without using the network. `home_bank` is from 1 to 7.
    #[uniffi::constructor]
    pub fn create(directory: String, passphrase: String, settings: NetworkSettings, home_bank: u8) -> Result<Self> {
        let passphrase = Zeroizing::new(passphrase);
        run_blocking(move || {
            let ((network, settings), bank) = (parse_settings(settings)?, parse_bank("home_bank", home_bank)?);
            let (path, mnemonic) = (Path::new(&directory), driver::generate_mnemonic_for_bank(bank));
            let options = Options::default();
            Ok(Self::new(driver::Wallet::create(path, &passphrase, &network, &settings, &mnemonic, bank, options)?))
        })
    }

    /// Creates a wallet for an existing `seed_phrase`, whose money and history `sync` then recovers.
    ///
    /// `home_bank` is needed only for a phrase that Septet did not generate. If the account is unregistered after the
    /// sync, the phrase or the bank may be wrong.
    #[uniffi::constructor(default(home_bank = None))]
    pub fn restore(
        directory: String,
        passphrase: String,
        settings: NetworkSettings,
        seed_phrase: String,
        home_bank: Option<u8>,
    ) -> Result<Self> {
        let (passphrase, seed_phrase) = (Zeroizing::new(passphrase), Zeroizing::new(seed_phrase));
        run_blocking(move || {
            let (network, settings) = parse_settings(settings)?;
            let mnemonic = driver::parse_mnemonic(&seed_phrase)
                .map_err(|error| WalletError::from_invalid_argument("seed_phrase", error))?;
            let bank = home_bank.map(|number| parse_bank("home_bank", number)).transpose()?;
            let bank = bank.unwrap_or_else(|| driver::derive_home_bank(&mnemonic));
            let (path, options) = (Path::new(&directory), Options::default());
            Ok(Self::new(driver::Wallet::restore(path, &passphrase, &network, &settings, &mnemonic, bank, options)?))
        })
    }

    /// Opens the wallet in `directory`. It waits for up to ten seconds while the wallet is open elsewhere.
    #[uniffi::constructor]
    pub fn open(directory: String, passphrase: String) -> Result<Self> {
        let passphrase = Zeroizing::new(passphrase);
        run_blocking(move || {
            Ok(Self::new(driver::Wallet::open(Path::new(&directory), &passphrase, Options::default())?))
        })
    }

    /// Stops all work, and releases the files and the lock. The keys stay in memory until this object is freed.
    pub fn shut_down(&self) -> Result<()> {
        let handle = self.0.clone();
        run_blocking(move || Ok(handle.lock().close()?))
    }

    /// Returns the address, the account key and the currency.
    pub fn get_account(&self) -> Account {
        let wallet = self.get_driver();
        let (address, genesis) = (wallet.get_address(), wallet.get_genesis());
        Account {
            address: address.to_string(),
            account_key: wallet.get_account_key().to_string(),
            account_id: address.account_id.to_string(),
            home_bank: wallet.get_home_bank().get(),
            currency_code: genesis.currency.code.clone(),
            currency_decimals: genesis.currency.decimals,
            is_test_network: genesis.test_network.is_some(),
        }
    }

    /// Returns the words from which anyone can restore and spend the account. The result cannot be zeroized.
    pub fn expose_seed_phrase(&self) -> String {
        self.get_driver().expose_seed_phrase().to_owned()
    }

    /// Returns the balance as of the last sync or payment.
    pub fn get_balance(&self) -> Balance {
        self.get_driver().get_status().into()
    }

    /// Finds the registration and incoming payments, and completes pending payments.
    ///
    /// `scans_outputs` also searches the whole ledger for payments that no mailbox has delivered.
    #[uniffi::method(default(scans_outputs = false))]
    pub fn sync(&self, scans_outputs: bool) -> Result<Balance> {
        let wallet = self.open_driver()?;
        run_async(async move { wallet.sync(SyncOptions { scans_outputs, ..SyncOptions::default() }).await })?;
        Ok(self.get_balance())
    }

    /// Creates a payment request, without using the network. `amount` is in minor units, and `memo` has up to 64 bytes.
    pub fn create_request(&self, amount: Option<u64>, memo: &str, lifetime_seconds: u32) -> Result<PaymentRequest> {
        let (wallet, memo) = (self.open_driver()?, parse_argument("memo", memo)?);
        let lifetime = Duration::from_secs(lifetime_seconds.into());
        Ok(run_async(async move { wallet.create_request(amount.map(Amount), memo, lifetime).await })?.into())
    }

    /// Pays `payee`, which is a request or an address, unless `payment_id` or the request is already paid.
    ///
    /// Store `payment_id` before this call, and repeat the call with it after a crash or a `Pending` error. `amount` is
    /// in minor units, and is needed unless the request has one. `memo` is for an address.
    #[uniffi::method(default(amount = None, memo = ""))]
    pub fn pay(&self, payment_id: &str, payee: &str, amount: Option<u64>, memo: &str) -> Result<Payment> {
        let id = parse_payment_id(payment_id)?;
        let (payee, memo) = (parse_argument("payee", payee)?, parse_argument("memo", memo)?);
        let instruction = Instruction::for_payee(&payee, amount.map(Amount), memo, id)
            .map_err(|error| driver::WalletError::InvalidInput(error.to_string()))?;
        self.pay_instruction(instruction.with_id(id))
    }

    /// Moves `amount` minor units out of the ledger, unless `payment_id` is already paid. All banks see the amount.
    ///
    /// `beneficiary` is an IBAN or `BIC/ACCOUNT`, and `paying_bank` defaults to the home bank. `allows_linking` withdraws
    /// although banks could attribute the withdrawal to this account, as they can soon after a freeze.
    #[uniffi::method(default(paying_bank = None, allows_linking = false))]
    pub fn withdraw(
        &self,
        payment_id: &str,
        amount: u64,
        beneficiary: &str,
        paying_bank: Option<u8>,
        allows_linking: bool,
    ) -> Result<Payment> {
        let (id, beneficiary) = (parse_payment_id(payment_id)?, parse_argument("beneficiary", beneficiary)?);
        let bank =
            paying_bank.map_or(Ok(self.get_driver().get_home_bank()), |number| parse_bank("paying_bank", number))?;
        let instruction = Instruction::for_withdrawal(bank, Amount(amount), beneficiary, id);
        self.pay_instruction(instruction.with_linking(allows_linking))
    }

    /// Returns the committed payment or withdrawal with `payment_id`, as of the last sync. It pays nothing.
    pub fn find_payment(&self, payment_id: &str) -> Result<Option<HistoryEntry>> {
        let (wallet, id) = (self.open_driver()?, parse_payment_id(payment_id)?);
        Ok(run_async(async move { wallet.find_payment(id).await })?.map(Into::into))
    }

    /// Returns the account's committed operations, oldest first.
    pub fn list_history(&self) -> Result<Vec<HistoryEntry>> {
        let wallet = self.open_driver()?;
        Ok(run_async(async move { wallet.list_history().await })?.into_iter().map(Into::into).collect())
    }

    /// Returns the changes of the history since `acknowledge_changes`.
    pub fn list_changes(&self) -> Result<ChangeList> {
        let wallet = self.open_driver()?;
        let (events, cursor) = run_async(async move { wallet.list_unreported_events().await })?;
        let changes = events.into_iter().filter_map(HistoryChange::from_event).collect();
        Ok(ChangeList { changes, cursor: Arc::new(ChangeCursor(cursor)) })
    }

    /// Records that the user has seen the changes up to `cursor`, which must come from this wallet.
    pub fn acknowledge_changes(&self, cursor: &ChangeCursor) -> Result<()> {
        let (wallet, cursor) = (self.open_driver()?, cursor.0);
        Ok(run_async(async move { wallet.mark_events_reported(cursor).await })?)
    }

    /// Returns the receipt of the sent payment `reference`. It shows the sender, recipient and amount to whoever has it.
    pub fn create_receipt(&self, reference: &str) -> Result<Vec<u8>> {
        let (wallet, reference) = (self.open_driver()?, parse_argument::<PaymentReference>("reference", reference)?);
        run_async(async move {
            for entry in wallet.list_history().await? {
                if let driver::HistoryEntry::Sent(payment) = entry
                    && payment.reference == reference
                {
                    return Ok(wallet.create_receipt(&payment, None).await?.to_bytes());
                }
            }
            Err(WalletError::from_invalid_argument("reference", format!("{reference} is not a payment of this wallet")))
        })
    }

    /// Checks the receipt of any payment on this wallet's ledger, without using the network.
    pub fn verify_receipt(&self, receipt: Vec<u8>) -> Result<VerifiedReceipt> {
        let committees = self.get_driver().get_committees();
        run_blocking(move || {
            let receipt = parse_receipt(&receipt)?;
            let plaintext =
                receipt.verify(&committees).map_err(|error| WalletError::from_invalid_argument("receipt", error))?;
            Ok(VerifiedReceipt {
                reference: receipt.certificate.entry.to_reference().to_string(),
                sender: plaintext.sender.to_string(),
                recipient: plaintext.recipient.to_string(),
                amount: plaintext.amount.0,
            })
        })
    }

    /// Credits the payment of `receipt` once, if no mailbox has delivered it. A restore finds it after the next `sync`.
    pub fn import_receipt(&self, receipt: Vec<u8>) -> Result<HistoryEntry> {
        let wallet = self.open_driver()?;
        run_async(async move { Ok(wallet.import_receipt(parse_receipt(&receipt)?).await?.payment.into()) })
    }
}
