//! What the user asks the wallet to pay.

use crate::keys::Salt;
use crate::{Memo, PaymentGroup, PaymentId, PaymentRequest, Result, WalletError};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_account::PaymentLabel;
use septet_crypto::{AccountId, Address, Amount, BankId};
use septet_ledger::Beneficiary;
use serde::Serialize;

/// Generates the salt of a first attempt. A change record has no free byte, so the salt's first half holds `label`.
pub(crate) fn generate_salt(label: PaymentLabel) -> Salt {
    let mut salt: Salt = rand::random();
    label.write_into_salt(&mut salt);
    salt
}

/// Where the amount of a payment goes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Destination {
    /// To output 1, which `recipient` owns.
    Account { recipient: AccountId, memo: Memo },
    /// Out of the ledger, through `paying_bank`.
    Withdrawal { paying_bank: BankId, beneficiary: Memo },
    /// Nowhere: the amount is zero and both inputs become change.
    Merge,
    /// To a second flagged note of the payer, which allows one more payment at a time.
    Split,
    /// Nowhere: the amount is zero, and the change record tells a restore to trial-decrypt these pages of 256 outputs.
    /// Without pages, it records that its id is an alias of a paid request.
    PageList { pages: Vec<u64> },
}

impl Destination {
    /// Largest number of pages that fit in a change record.
    pub(crate) const MAX_PAGE_COUNT: usize = 11;
}

/// One payment's effect on the balance.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Transfer {
    /// The idempotency key.
    pub id: PaymentId,
    /// The amount in minor units.
    #[serde(rename = "minor_units")]
    pub amount: Amount,
    /// Where the amount goes.
    #[serde(flatten)]
    pub destination: Destination,
}

impl Transfer {
    /// Returns whether the amount leaves the payer's balance.
    pub fn is_outgoing(&self) -> bool {
        matches!(self.destination, Destination::Account { .. } | Destination::Withdrawal { .. })
    }
}

/// A transfer, with the means to notify its payee.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Instruction {
    pub(crate) transfer: Transfer,
    pub(crate) encryption_key: Option<[u8; 32]>,
    pub(crate) request: Option<PaymentRequest>,
    /// A pending payment keeps it in its salt.
    #[borsh(skip)]
    pub(crate) group: Option<PaymentGroup>,
}

impl Instruction {
    /// Pays a bare address. The payee finds the payment through a [`Receipt`](crate::Receipt) or by a scan.
    pub fn for_address(address: &Address, amount: Amount, memo: Memo, id: PaymentId) -> Self {
        let destination = Destination::Account { recipient: address.account_id, memo };
        Self {
            transfer: Transfer { id, amount, destination },
            encryption_key: Some(address.encryption_key),
            request: None,
            group: None,
        }
    }

    /// Pays `request`, at most once. `amount` is needed if the request has none, and must otherwise agree with it.
    pub fn for_request(request: &PaymentRequest, amount: Option<Amount>) -> Result<Self> {
        let amount = match (request.amount, amount) {
            (Some(requested), Some(amount)) if requested != amount => {
                Err("the amount differs from that of the payment request")
            }
            (requested, amount) => {
                requested.or(amount).ok_or("the payment request has no amount, so one must be given")
            }
        };
        let (amount, id) = (amount.map_err(WalletError::from_invalid_input)?, PaymentId::from_request(request));
        Ok(Self {
            request: Some(request.clone()),
            ..Self::for_address(&request.address, amount, request.memo.clone(), id)
        })
    }

    /// Identifies the payment by `id`. A request is then paid only if neither it nor `id` has been paid, so a payee that
    /// replaces its request is not paid twice. [`Account::resolve_ids`](crate::Account::resolve_ids) finds that payment.
    pub fn with_id(mut self, id: PaymentId) -> Self {
        let first_id = if self.request.is_some() { self.transfer.id } else { id };
        self.transfer.id = PaymentId::from_keys(first_id.to_keys()[0], id.to_keys()[1]);
        self
    }

    /// Withdraws `amount` through `paying_bank` to `beneficiary`.
    pub fn for_withdrawal(paying_bank: BankId, amount: Amount, beneficiary: Beneficiary, id: PaymentId) -> Self {
        let beneficiary = Memo::from(beneficiary);
        let destination = Destination::Withdrawal { paying_bank, beneficiary };
        Self { transfer: Transfer { id, amount, destination }, encryption_key: None, request: None, group: None }
    }

    /// Pays the wallet itself. `destination` is not outgoing, and only a split has an `amount`.
    pub(crate) fn for_self(destination: Destination, amount: Amount) -> Self {
        let transfer = Transfer { id: PaymentId::generate(), amount, destination };
        Self { transfer, encryption_key: None, request: None, group: None }
    }

    /// Puts the payment in `group`, which [`Account::get_payment_group`](crate::Account::get_payment_group) returns.
    pub fn with_group(self, group: PaymentGroup) -> Self {
        Self { group: Some(group), ..self }
    }

    /// Returns whether it pays a request, and has an id from [`Self::with_id`].
    pub(crate) fn is_named_request(&self) -> bool {
        self.request.as_ref().is_some_and(|request| self.transfer.id != PaymentId::from_request(request))
    }

    /// Returns the key by which a batch orders its payments: the expiry of the request, or else the largest value.
    pub fn get_order_key(&self) -> u64 {
        self.request.as_ref().map_or(u64::MAX, |request| request.expiry_seconds)
    }

    /// Returns the id, amount and destination.
    pub fn transfer(&self) -> &Transfer {
        &self.transfer
    }
}
