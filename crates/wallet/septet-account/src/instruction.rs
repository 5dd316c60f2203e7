//! What the user asks the wallet to pay.

use crate::{Memo, Payee, PaymentGroup, PaymentId, PaymentLabel, PaymentRequest};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{AccountId, Address, Amount, BankId, DecodeError};
use septet_ledger::Beneficiary;

/// Who receives an instruction's amount.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Recipient {
    /// An account on the ledger, by its bare address.
    Address { address: Address, memo: Memo },
    /// The account that has issued this request.
    Request(PaymentRequest),
    /// An account outside the ledger. `beneficiary` must be a valid [`Beneficiary`]. With `allows_linking`, the
    /// withdrawal starts even while banks could attribute it to the account.
    Withdrawal { paying_bank: BankId, beneficiary: Memo, allows_linking: bool },
}

/// A payment or a withdrawal that the wallet is to make.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Instruction {
    /// The wallet makes no two payments whose ids share a key.
    pub id: PaymentId,
    /// The amount, which must not be zero.
    pub amount: Amount,
    /// The recipient.
    pub recipient: Recipient,
    /// What the wallet records with the payment.
    pub label: PaymentLabel,
    /// The largest sum that the payments of the label's group may have with this one. See [`Self::with_limited_group`].
    pub group_limit: Option<Amount>,
}

/// The part of a [`Recipient`] that the ledger keeps for the payer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Destination {
    /// The owner of the output.
    Account(AccountId),
    /// The bank that pays the withdrawal out.
    Withdrawal(BankId),
    /// Nowhere: the wallet has burned what a court had seized.
    Seizure,
}

/// The values that a repeated instruction must not change.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Terms {
    /// The amount.
    pub amount: Amount,
    /// The recipient.
    pub destination: Destination,
    /// The memo of a payment, or the beneficiary of a withdrawal.
    pub memo: Memo,
}

impl Instruction {
    fn new(id: PaymentId, amount: Amount, recipient: Recipient) -> Self {
        Self { id, amount, recipient, label: PaymentLabel::Plain, group_limit: None }
    }

    /// Pays a bare address.
    pub fn for_address(address: &Address, amount: Amount, memo: Memo, id: PaymentId) -> Self {
        Self::new(id, amount, Recipient::Address { address: *address, memo })
    }

    /// Pays `request`, at most once. `amount` is needed if the request has none, and must otherwise agree with it.
    pub fn for_request(request: &PaymentRequest, amount: Option<Amount>) -> Result<Self, DecodeError> {
        let amount = match (request.amount, amount) {
            (Some(requested), Some(amount)) if requested != amount => {
                Err("the amount differs from that of the payment request")
            }
            (requested, amount) => {
                requested.or(amount).ok_or("the payment request has no amount, so one must be given")
            }
        };
        let (id, amount) = (PaymentId::from_request(request), amount.map_err(DecodeError::new)?);
        Ok(Self::new(id, amount, Recipient::Request(request.clone())))
    }

    /// Pays `payee` as a user has entered it. Only an address uses `id`, since a request determines its own.
    pub fn for_payee(payee: &Payee, amount: Option<Amount>, memo: Memo, id: PaymentId) -> Result<Self, DecodeError> {
        match (payee, amount) {
            (_, Some(Amount::ZERO)) => Err(DecodeError::new("the amount is zero")),
            (Payee::Address(address), Some(amount)) => Ok(Self::for_address(address, amount, memo, id)),
            (Payee::Address(_), None) => Err(DecodeError::new("a payment to an address needs an amount")),
            (Payee::Request(request), _) if memo != Memo::default() && memo != request.memo => {
                Err(DecodeError::new("the memo differs from that of the payment request"))
            }
            (Payee::Request(request), _) => Self::for_request(request, amount),
        }
    }

    /// Withdraws `amount` through `paying_bank` to `beneficiary`.
    pub fn for_withdrawal(paying_bank: BankId, amount: Amount, beneficiary: Beneficiary, id: PaymentId) -> Self {
        let recipient = Recipient::Withdrawal { paying_bank, beneficiary: beneficiary.into(), allows_linking: false };
        Self::new(id, amount, recipient)
    }

    /// Names the payment by `id`. A request is then paid only if neither it nor `id` has been paid, so a payee that
    /// replaces its request is not paid twice.
    pub fn with_id(self, id: PaymentId) -> Self {
        let first_id = if self.get_request().is_some() { self.id } else { id };
        Self { id: PaymentId::from_keys(first_id.get_request_key(), id.get_caller_key()), ..self }
    }

    /// Puts the payment in `group`.
    pub fn with_group(self, group: PaymentGroup) -> Self {
        Self { label: PaymentLabel::Group(group), ..self }
    }

    /// Puts the payment in `group`, and fails it with [`crate::Failure::GroupLimit`] if the sum of that group's payments
    /// would exceed `limit`. That holds for all copies of the wallet, provided that each payment of `group` has a limit.
    ///
    /// All such payments are made from subaccount 0, one at a time.
    pub fn with_limited_group(self, group: PaymentGroup, limit: Amount) -> Self {
        Self { group_limit: Some(limit), ..self.with_group(group) }
    }

    /// Sets whether a withdrawal starts even while banks could attribute it to the account.
    pub fn with_linking(mut self, is_allowed: bool) -> Self {
        if let Recipient::Withdrawal { allows_linking, .. } = &mut self.recipient {
            *allows_linking = is_allowed;
        }
        self
    }

    /// Returns the request that the instruction pays.
    pub fn get_request(&self) -> Option<&PaymentRequest> {
        if let Recipient::Request(request) = &self.recipient { Some(request) } else { None }
    }

    /// Returns the payee's address, unless the instruction is a withdrawal.
    pub fn get_address(&self) -> Option<Address> {
        match self.recipient {
            Recipient::Address { address, .. } | Recipient::Request(PaymentRequest { address, .. }) => Some(address),
            Recipient::Withdrawal { .. } => None,
        }
    }

    /// Returns the ledger time from which no first attempt starts.
    pub fn get_expiry_ms(&self) -> u64 {
        self.get_request().map_or(u64::MAX, |request| request.expiry_seconds.saturating_mul(1_000))
    }

    /// Returns the values that a repetition must not change.
    pub fn to_terms(&self) -> Terms {
        let (destination, memo) = match &self.recipient {
            Recipient::Address { address, memo } | Recipient::Request(PaymentRequest { address, memo, .. }) => {
                (Destination::Account(address.account_id), memo)
            }
            Recipient::Withdrawal { paying_bank, beneficiary, .. } => {
                (Destination::Withdrawal(*paying_bank), beneficiary)
            }
        };
        Terms { amount: self.amount, destination, memo: memo.clone() }
    }
}
