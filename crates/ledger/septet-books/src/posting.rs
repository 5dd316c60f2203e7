//! The effect of one entry on the books. Totals are sums of postings, so they can start again from any stored total.

use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{AccountId, Amount, BankId, OrderId};
use septet_ledger::{OrderKind, PaymentReference, Sequence};

/// A book entry, completed with what earlier entries say about it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Posting {
    /// The entry's index in the ledger.
    pub sequence: Sequence,
    /// The time of its block.
    pub time_ms: u64,
    /// Its effect.
    pub effect: PostingEffect,
}

/// What a [`Posting`] changes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum PostingEffect {
    /// The money of one bank.
    Movement(Movement),
    /// The issuance limit of one bank.
    #[expect(missing_docs)]
    Limit { bank: BankId, limit: Amount },
    /// The seized amount. The supply stays, because the debtor can spend as much less as the court receives.
    Seizure(Amount),
    /// The burned amount. The supply stays, because its owner could not spend it.
    Burn(Amount),
    /// Nothing. It records a committed order, for the event feed.
    #[expect(missing_docs)]
    Order { order_id: OrderId, kind: OrderKind },
}

/// Money that enters or leaves the ledger through one bank.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Movement {
    /// The issuing or the paying bank.
    pub bank: BankId,
    /// The amount in minor units.
    pub amount: Amount,
    /// The kind of movement.
    pub kind: MovementKind,
}

/// The kind of a [`Movement`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[expect(missing_docs)]
pub enum MovementKind {
    /// The bank has issued money to `account_id`.
    Deposit { account_id: AccountId },
    /// The money has left the ledger, and the bank owes it.
    Withdrawal { reference: PaymentReference },
    /// The bank has noted that it pays the withdrawal.
    Payout { reference: PaymentReference },
    /// A deposit that gives a withdrawal back. Unless `was_unpaid`, the bank had noted a payout before.
    Return { reference: PaymentReference, account_id: AccountId, was_unpaid: bool },
}

impl MovementKind {
    /// Returns the name in statements and events.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Deposit { .. } => "deposit",
            Self::Withdrawal { .. } => "withdrawal",
            Self::Payout { .. } => "payout",
            Self::Return { .. } => "return",
        }
    }

    /// Returns the account that the movement credits.
    pub fn get_account_id(self) -> Option<AccountId> {
        let (Self::Deposit { account_id } | Self::Return { account_id, .. }) = self else { return None };
        Some(account_id)
    }

    /// Returns the withdrawal that the movement concerns.
    pub fn get_reference(self) -> Option<PaymentReference> {
        match self {
            Self::Deposit { .. } => None,
            Self::Withdrawal { reference } | Self::Payout { reference } | Self::Return { reference, .. } => {
                Some(reference)
            }
        }
    }
}

/// A withdrawal that has neither a payout note nor a return.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UnpaidWithdrawal {
    /// The operation that made it.
    pub reference: PaymentReference,
    /// The bank that owes it.
    pub bank: BankId,
    /// The amount in minor units.
    pub amount: Amount,
}

impl Posting {
    /// Returns the movement, if the posting is one.
    pub fn get_movement(&self) -> Option<Movement> {
        if let PostingEffect::Movement(movement) = self.effect { Some(movement) } else { None }
    }

    /// Returns the withdrawal that is unpaid from this posting on.
    pub fn get_opened_withdrawal(&self) -> Option<UnpaidWithdrawal> {
        let Movement { bank, amount, kind: MovementKind::Withdrawal { reference } } = self.get_movement()? else {
            return None;
        };
        Some(UnpaidWithdrawal { reference, bank, amount })
    }

    /// Returns the withdrawal that was unpaid until this posting.
    pub fn get_closed_withdrawal(&self) -> Option<Sequence> {
        match self.get_movement()?.kind {
            MovementKind::Payout { reference } | MovementKind::Return { reference, was_unpaid: true, .. } => {
                Some(reference.sequence)
            }
            _ => None,
        }
    }
}
