//! The transfers outside the ledger after which each bank holds its share of the supply.
//!
//! Since genesis, a bank has to have paid the others `net_issuance - backing`. A period's payment is the change of that
//! value. The payments of consecutive periods therefore add up exactly, and no rounding error accumulates.

use crate::{BankPosition, Positions};
use septet_crypto::{BANK_COUNT, BankId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// One bank's figures for a period, in minor units.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BankSettlement {
    /// The bank's number.
    pub bank: BankId,
    /// Its deposits in the period, returns included.
    pub deposited: u128,
    /// The withdrawals in the period that name it.
    pub withdrawn: u128,
    /// The change of its share of the supply.
    pub backing_change: i128,
    /// `deposited - withdrawn - backing_change`: what it pays the other banks, or receives if it is negative.
    pub net_payment: i128,
}

/// A payment from one bank to another, outside the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NetTransfer {
    /// The number of the bank that pays.
    pub payer: BankId,
    /// The number of the bank that receives.
    pub payee: BankId,
    /// The amount in minor units.
    pub amount: u128,
}

/// How the banks settle one period.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Settlement {
    /// The seven banks, in order. Their net payments add up to zero.
    pub banks: [BankSettlement; BANK_COUNT],
    /// At most six transfers that make all net payments. No bank both pays and receives.
    pub transfers: Vec<NetTransfer>,
}

impl Settlement {
    /// Returns the settlement of the period from `opening` to `closing`, which must not be earlier.
    pub fn compute(opening: &Positions, closing: &Positions) -> Self {
        let compare_positions = |opening: &BankPosition, closing: &BankPosition| {
            let backing_change = closing.backing - opening.backing;
            BankSettlement {
                bank: closing.bank,
                deposited: closing.deposited - opening.deposited,
                withdrawn: closing.withdrawn - opening.withdrawn,
                backing_change,
                net_payment: closing.net_issuance - opening.net_issuance - backing_change,
            }
        };
        let banks = std::array::from_fn(|index| compare_positions(&opening.banks[index], &closing.banks[index]));
        Self { transfers: list_transfers(banks.map(|bank| bank.net_payment)), banks }
    }
}

/// The first bank that still owes money pays the first that is still owed some. Each transfer settles one of the two.
fn list_transfers(mut net_payments: [i128; BANK_COUNT]) -> Vec<NetTransfer> {
    let mut transfers = Vec::new();
    while let Some(payer) = net_payments.iter().position(|&amount| amount > 0)
        && let Some(payee) = net_payments.iter().position(|&amount| amount < 0)
    {
        let amount = net_payments[payer].min(-net_payments[payee]);
        net_payments[payer] -= amount;
        net_payments[payee] += amount;
        let [payer, payee] = [payer, payee].map(|index| BankId::ALL[index]);
        transfers.push(NetTransfer { payer, payee, amount: amount.unsigned_abs() });
    }
    transfers
}
