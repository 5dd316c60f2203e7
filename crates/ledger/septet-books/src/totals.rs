//! The sums of all postings since genesis.

use crate::{Movement, MovementKind, Posting, PostingEffect, UnpaidWithdrawal};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{Amount, BANK_COUNT};
use septet_ledger::{
    Genesis, ReturnClaim, Sequence,
    view::{BookAction, BookEntry, BookPage, Issuance},
};
use std::{collections::BTreeMap, convert::Infallible};

/// One bank's sums, in minor units.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BankTotals {
    /// The issuance limit.
    pub limit: Amount,
    /// The deposits, returns included.
    pub deposited: u128,
    /// The withdrawals that name the bank.
    pub withdrawn: u128,
    /// Those of them that have neither a payout note nor a return.
    pub unpaid: u128,
    /// The number of unpaid withdrawals.
    pub unpaid_count: u64,
}

impl BankTotals {
    /// Returns the deposits less the withdrawals.
    pub fn get_net_issuance(&self) -> i128 {
        self.deposited.cast_signed() - self.withdrawn.cast_signed()
    }

    /// Adds `movement`, which is this bank's.
    pub fn add_movement(&mut self, movement: &Movement) {
        let amount = u128::from(movement.amount);
        if let MovementKind::Deposit { .. } | MovementKind::Return { .. } = movement.kind {
            self.deposited += amount;
        }
        match movement.kind {
            MovementKind::Withdrawal { .. } => {
                self.withdrawn += amount;
                (self.unpaid, self.unpaid_count) = (self.unpaid + amount, self.unpaid_count + 1);
            }
            MovementKind::Payout { .. } | MovementKind::Return { was_unpaid: true, .. } => {
                (self.unpaid, self.unpaid_count) = (self.unpaid - amount, self.unpaid_count - 1);
            }
            MovementKind::Deposit { .. } | MovementKind::Return { was_unpaid: false, .. } => {}
        }
    }
}

/// The sums of the whole ledger, in minor units.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Totals {
    /// Each bank's sums.
    pub banks: [BankTotals; BANK_COUNT],
    /// What courts have seized.
    pub seized: u128,
    /// The part of `seized` that its former owners have burned.
    pub burned: u128,
}

/// Books that differ from the totals of execution.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the books have {actual}, but execution has {expected}")]
pub struct MismatchError {
    actual: String,
    expected: String,
}

impl Totals {
    /// Returns the totals before the first entry.
    pub fn new(genesis: &Genesis) -> Self {
        let banks = genesis.issuance_limits.map(|limit| BankTotals { limit, ..BankTotals::default() });
        Self { banks, seized: 0, burned: 0 }
    }

    /// Returns the money that accounts own, without what courts have seized from them.
    pub fn get_supply(&self) -> i128 {
        self.banks.iter().map(BankTotals::get_net_issuance).sum()
    }

    /// Adds the next book entry, and returns its posting. A note that closes no unpaid withdrawal of its bank has none.
    ///
    /// `find_unpaid` looks among the withdrawals that earlier postings have opened and not closed.
    pub fn post_entry<E>(
        &mut self,
        entry: &BookEntry,
        find_unpaid: impl FnOnce(Sequence) -> Result<Option<UnpaidWithdrawal>, E>,
    ) -> Result<Option<Posting>, E> {
        let to_effect = |bank, amount, kind| PostingEffect::Movement(Movement { bank, amount, kind });
        let effect = match entry.action {
            BookAction::Deposit { bank, ref deposit } => {
                let (account_id, amount) = (deposit.account_id, deposit.amount);
                let kind = match ReturnClaim::parse_deposit_id(&deposit.deposit_id) {
                    None => MovementKind::Deposit { account_id },
                    Some(reference) => {
                        let expected = UnpaidWithdrawal { reference, bank, amount };
                        let was_unpaid = find_unpaid(reference.sequence)? == Some(expected);
                        MovementKind::Return { reference, account_id, was_unpaid }
                    }
                };
                to_effect(bank, amount, kind)
            }
            BookAction::Withdrawal { reference, terms, .. } => {
                to_effect(terms.paying_bank, terms.amount.into(), MovementKind::Withdrawal { reference })
            }
            // The other notes of a console have numbers beyond the end of the ledger.
            BookAction::PayoutNote { number, .. } if number >= entry.sequence => return Ok(None),
            BookAction::PayoutNote { bank, number } => {
                let Some(unpaid) = find_unpaid(number)?.filter(|unpaid| unpaid.bank == bank) else { return Ok(None) };
                to_effect(bank, unpaid.amount, MovementKind::Payout { reference: unpaid.reference })
            }
            BookAction::Limit { bank, limit } => PostingEffect::Limit { bank, limit },
            BookAction::Seizure { amount } => PostingEffect::Seizure(amount),
            BookAction::Burn { amount } => PostingEffect::Burn(amount),
            BookAction::Order { order_id, kind } => PostingEffect::Order { order_id, kind },
        };
        let posting = Posting { sequence: entry.sequence, time_ms: entry.time_ms, effect };
        self.add_posting(&posting);
        Ok(Some(posting))
    }

    /// Adds the next posting, which [`Self::post_entry`] has returned earlier.
    pub fn add_posting(&mut self, posting: &Posting) {
        match &posting.effect {
            PostingEffect::Movement(movement) => self.banks[movement.bank.to_index()].add_movement(movement),
            PostingEffect::Limit { bank, limit } => self.banks[bank.to_index()].limit = *limit,
            PostingEffect::Seizure(amount) => self.seized += u128::from(*amount),
            PostingEffect::Burn(amount) => self.burned += u128::from(*amount),
            PostingEffect::Order { .. } => {}
        }
    }

    /// Compares the totals after `page` with those of execution, if the page ends at its checkpoint.
    pub fn check_page(&self, page: &BookPage) -> Result<(), MismatchError> {
        if page.next_sequence.0 < page.checkpoint.entry_count {
            return Ok(());
        }
        let issuance =
            self.banks.map(|BankTotals { limit, deposited, withdrawn, .. }| Issuance { limit, deposited, withdrawn });
        let (actual, expected) =
            ((issuance, self.seized, self.burned), (page.issuance, page.hold_totals.seized, page.hold_totals.burned));
        if actual == expected {
            return Ok(());
        }
        let [actual, expected] = [actual, expected]
            .map(|(issuance, seized, burned)| format!("{issuance:?}, {seized} seized and {burned} burned"));
        Err(MismatchError { actual, expected })
    }
}

/// Books that keep their unpaid withdrawals in memory, as an audit does.
#[derive(Clone, Debug)]
pub struct MemoryBooks {
    /// The totals of the posted entries.
    pub totals: Totals,
    unpaid_withdrawals: BTreeMap<Sequence, UnpaidWithdrawal>,
}

impl MemoryBooks {
    /// Returns the books before the first entry.
    pub fn new(genesis: &Genesis) -> Self {
        Self { totals: Totals::new(genesis), unpaid_withdrawals: BTreeMap::new() }
    }

    /// See [`Totals::post_entry`].
    pub fn post_entry(&mut self, entry: &BookEntry) -> Option<Posting> {
        let find_unpaid = |sequence| Ok::<_, Infallible>(self.unpaid_withdrawals.get(&sequence).copied());
        let Ok(posting) = self.totals.post_entry(entry, find_unpaid);
        let posting = posting?;
        self.unpaid_withdrawals.extend(posting.get_opened_withdrawal().map(|unpaid| (posting.sequence, unpaid)));
        if let Some(sequence) = posting.get_closed_withdrawal() {
            self.unpaid_withdrawals.remove(&sequence);
        }
        Some(posting)
    }
}
