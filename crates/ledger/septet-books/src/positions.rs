//! What each bank has issued, owes and should hold at one moment.

use crate::{BankTotals, Totals};
use septet_crypto::{Amount, BANK_COUNT, BankId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// One bank's figures since genesis, in minor units.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BankPosition {
    /// The bank's number.
    pub bank: BankId,
    /// Its deposits, returns included.
    pub deposited: u128,
    /// The withdrawals that name it as the paying bank.
    pub withdrawn: u128,
    /// `deposited - withdrawn`. It is negative if the bank has paid out more than it has taken in.
    pub net_issuance: i128,
    /// The withdrawals for which it has noted neither a payout nor a return.
    pub unpaid: u128,
    /// Their number.
    pub unpaid_count: u64,
    /// Its issuance limit.
    pub limit: Amount,
    /// The largest deposit that it can make.
    pub remaining_limit: u128,
    /// Its share of the supply, in proportion to `limit`: the money that it holds once the banks have settled.
    pub backing: i128,
}

/// The figures of all banks at one moment, in minor units.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Positions {
    /// The seven banks, in order.
    pub banks: [BankPosition; BANK_COUNT],
    /// The money that accounts own: all deposits less all withdrawals. Seizures and burns do not change it.
    pub supply: i128,
    /// What courts have moved from debtors to their own accounts.
    pub seized: u128,
    /// The part of `seized` that the debtors have burned. The rest is in their balances, and can never be spent.
    pub burned: u128,
}

/// Returns `floor(amount * numerator / denominator)` for factors below 2^68, whose product can exceed 128 bits.
fn scale_amount(amount: i128, numerator: i128, denominator: i128) -> i128 {
    const SHIFT: u32 = 34;
    let (high, low) = (amount * (numerator >> SHIFT), amount * (numerator % (1 << SHIFT)));
    let remainder = (high.rem_euclid(denominator) << SHIFT) + low;
    (high.div_euclid(denominator) << SHIFT) + remainder.div_euclid(denominator)
}

/// Divides the supply in proportion to the limits, or equally if all are zero.
///
/// It rounds the running sums and not the shares, so that the shares add up to the supply exactly.
fn compute_backing(totals: &Totals) -> [i128; BANK_COUNT] {
    let has_limit = totals.banks.iter().any(|bank| bank.limit > Amount::ZERO);
    let weights = totals.banks.map(|bank| if has_limit { i128::from(bank.limit.0) } else { 1 });
    let sum_shares = |count| scale_amount(totals.get_supply(), weights[..count].iter().sum(), weights.iter().sum());
    std::array::from_fn(|index| sum_shares(index + 1) - sum_shares(index))
}

impl From<&Totals> for Positions {
    fn from(totals: &Totals) -> Self {
        let backing = compute_backing(totals);
        let banks = BankId::ALL.map(|bank| {
            let bank_totals @ BankTotals { limit, deposited, withdrawn, unpaid, unpaid_count } =
                totals.banks[bank.to_index()];
            BankPosition {
                bank,
                deposited,
                withdrawn,
                net_issuance: bank_totals.get_net_issuance(),
                unpaid,
                unpaid_count,
                limit,
                remaining_limit: (u128::from(limit) + withdrawn).saturating_sub(deposited),
                backing: backing[bank.to_index()],
            }
        });
        Self { banks, supply: totals.get_supply(), seized: totals.seized, burned: totals.burned }
    }
}
