//! What the user asks the wallet to pay.

use crate::keys::Salt;
use crate::{PaymentRequest, Result, WalletError};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{AccountId, Address, Amount, BankId, DecodeError, hash_value};
use septet_ledger::Beneficiary;
use serde::Serialize;
use std::{fmt, io, ops::RangeInclusive, str::FromStr};

/// Up to 64 bytes of text that only the payer and the payee can read.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Memo(String);

impl Memo {
    /// Largest length in UTF-8 bytes.
    pub const MAX_BYTES: usize = 64;

    /// Returns the text, which another person may have chosen.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl FromStr for Memo {
    type Err = DecodeError;

    fn from_str(text: &str) -> Result<Self, DecodeError> {
        if text.len() > Self::MAX_BYTES {
            return Err(DecodeError::new(format!(
                "the text has {} bytes, expected at most {}",
                text.len(),
                Self::MAX_BYTES
            )));
        }
        Ok(Self(text.to_owned()))
    }
}

impl fmt::Display for Memo {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&self.0)
    }
}

septet_crypto::impl_serde_as_text!(Memo);

impl BorshSerialize for Memo {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&[self.0.len() as u8])?;
        writer.write_all(self.0.as_bytes())
    }
}

impl BorshDeserialize for Memo {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut bytes = vec![0; u8::deserialize_reader(reader)?.into()];
        reader.read_exact(&mut bytes)?;
        Ok(str::from_utf8(&bytes).map_err(DecodeError::new)?.parse()?)
    }
}

/// The idempotency key of a payment: a wallet pays each id at most once, also after a restore.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct PaymentId([u8; 16]);

septet_crypto::impl_hex_format!(PaymentId);

impl PaymentId {
    /// Generates the id of a new payment.
    pub fn generate() -> Self {
        Self(rand::random())
    }

    /// Derives an id from the caller's own name for the payment, such as an invoice number.
    pub fn derive(key: &(impl BorshSerialize + ?Sized)) -> Self {
        Self(hash_value("septet/payment-id/v1", key).0.as_chunks().0[0])
    }

    /// Returns the half that identifies a paid request, and the half that identifies the caller's name for the payment.
    pub(crate) fn to_keys(self) -> [[u8; 8]; 2] {
        let keys = self.0.as_chunks().0;
        [keys[0], keys[1]]
    }

    /// Returns the part that [`Instruction::with_id`] keeps of this id.
    pub fn get_caller_key(self) -> [u8; 8] {
        self.to_keys()[1]
    }

    fn from_keys(request_key: [u8; 8], caller_key: [u8; 8]) -> Self {
        Self([request_key, caller_key].as_flattened().as_chunks().0[0])
    }

    /// Returns the ids that have the same request key.
    pub(crate) fn to_request_range(self) -> RangeInclusive<Self> {
        Self::from_keys(self.to_keys()[0], [0; 8])..=Self::from_keys(self.to_keys()[0], [u8::MAX; 8])
    }
}

/// A label that related payments share, such as the refunds of one sale. A restore recovers it, and no bank sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct PaymentGroup([u8; 8]);

impl PaymentGroup {
    /// Starts a derived group.
    const MARKER: [u8; 2] = [0x67, 0x01];
    /// Starts the salt of a payment without a group. The salts of versions up to 0.2.0 are entirely random.
    const UNGROUPED_MARKER: [u8; 4] = [0x67, 0x02, 0, 0];
    /// Replaces it in a row that the user has confirmed as new.
    const CONFIRMED_MARKER: [u8; 4] = [0x67, 0x02, 0, 1];

    /// Generates the value that the attempts at a payment without a group share.
    pub(crate) fn generate(is_confirmed: bool) -> Self {
        let marker = if is_confirmed { Self::CONFIRMED_MARKER } else { Self::UNGROUPED_MARKER };
        Self([marker, rand::random()].as_flattened().as_chunks().0[0])
    }

    pub(crate) fn is_confirmed(&self) -> bool {
        self.0.starts_with(&Self::CONFIRMED_MARKER)
    }

    /// Returns whether a version up to 0.2.0 made the first attempt at the payment.
    pub(crate) fn is_unmarked(&self) -> bool {
        !self.is_derived() && !self.is_confirmed() && !self.0.starts_with(&Self::UNGROUPED_MARKER)
    }

    /// Derives a group from the caller's own name for it.
    pub fn derive(key: &(impl BorshSerialize + ?Sized)) -> Self {
        let mut bytes: [u8; 8] = hash_value("septet/payment-group/v1", key).0.as_chunks().0[0];
        bytes[..Self::MARKER.len()].copy_from_slice(&Self::MARKER);
        Self(bytes)
    }

    pub(crate) fn is_derived(&self) -> bool {
        self.0.starts_with(&Self::MARKER)
    }

    /// A change record has no free byte, so the first half of its salt holds the group.
    pub(crate) fn from_salt(salt: &Salt) -> Self {
        Self(salt.as_chunks().0[0])
    }

    pub(crate) fn generate_salt(self) -> Salt {
        [self.0, rand::random()].as_flattened().as_chunks().0[0]
    }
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

fn derive_request_id(request: &PaymentRequest) -> PaymentId {
    PaymentId::derive(&("request", request))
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
        let (amount, id) = (amount.map_err(WalletError::from_invalid_input)?, derive_request_id(request));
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
        const { assert!(Beneficiary::MAX_BYTES <= Memo::MAX_BYTES) };
        let beneficiary = Memo(beneficiary.to_string());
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
        self.request.as_ref().is_some_and(|request| self.transfer.id != derive_request_id(request))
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
