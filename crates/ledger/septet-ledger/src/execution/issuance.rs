//! The money that each bank has put into the ledger and paid out of it.

use crate::Rejection;
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::Amount;
use serde::Serialize;

/// One bank's totals, in minor units.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Issuance {
    /// The most by which a deposit may leave `deposited` above `withdrawn`.
    pub limit: Amount,
    /// Sum of the bank's deposits.
    pub deposited: u128,
    /// Sum of the withdrawals that name the bank as the paying bank.
    pub withdrawn: u128,
}

impl Issuance {
    pub(super) fn add_deposit(&mut self, amount: Amount) -> Result<(), Rejection> {
        // Wallets count a public note of amount 0 as a registration.
        if amount == Amount::ZERO {
            return Err(Rejection::ZeroDeposit);
        }
        let deposited = self.deposited + u128::from(amount);
        if deposited > self.withdrawn + u128::from(self.limit) {
            return Err(Rejection::IssuanceLimitExceeded);
        }
        self.deposited = deposited;
        Ok(())
    }
}
