//! Withdrawals never exceed deposits, and each wallet ends with the balance that the ledger implies.

use super::{
    LedgerRow,
    violation::{Violations, require},
};
use crate::history::History;
use foldhash::HashMap;
use septet_crypto::{AccountId, Amount, EscrowPlaintext};
use septet_ledger::{BankAction, Operation, SignedAction};

struct Balance {
    from_ledger: i128,
    from_wallet: i128,
}

pub struct MoneyChecker {
    supply: i128,
    balances: HashMap<AccountId, Balance>,
}

impl MoneyChecker {
    pub fn new(histories: &[History]) -> Self {
        let balances = histories.iter().flat_map(|history| &history.wallets.balances).map(|balance| {
            (balance.account, Balance { from_ledger: balance.preloaded.into(), from_wallet: balance.shown.into() })
        });
        Self { supply: 0, balances: balances.collect() }
    }

    pub fn check_row(&mut self, row: &LedgerRow, plaintext: Option<&EscrowPlaintext>, violations: &mut Violations) {
        if let Operation::Bank(SignedAction { action: BankAction::Deposit(deposit), .. }) = &row.1 {
            self.supply += i128::from(deposit.amount);
            self.add_amount(&deposit.account_id, deposit.amount.into());
        }
        let Some(body) = row.1.to_proven_body() else { return };
        let withdrawn = i128::from(body.get_withdrawal().map_or(Amount::ZERO, |withdrawal| withdrawal.amount.into()));
        self.supply -= withdrawn;
        require!(violations, self.supply >= 0, NegativeSupply, "supply is {} at {:?}", self.supply, row.0);
        if let Some(plaintext) = plaintext {
            self.add_amount(&plaintext.sender, -withdrawn - i128::from(plaintext.amount));
            self.add_amount(&plaintext.recipient, plaintext.amount.into());
        }
    }

    fn add_amount(&mut self, account: &AccountId, amount: i128) {
        if let Some(balance) = self.balances.get_mut(account) {
            balance.from_ledger += amount;
        }
    }

    pub fn finish(self, violations: &mut Violations) {
        for (account, Balance { from_ledger, from_wallet }) in self.balances {
            let is_equal = from_ledger == from_wallet;
            require!(violations, is_equal, WrongBalance, "{account} shows {from_wallet}, expected {from_ledger}");
        }
    }
}
