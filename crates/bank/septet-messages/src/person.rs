//! A bank's answer to an order that asks for a person's accounts.

use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{AccountId, BankId, Digest, OrderId, Signature, hash_value};
use septet_escrow::IdentityRecord;
use septet_ledger::view::ProvenEntries;

/// Most accounts that one bank lists. One statement order can name as many.
pub const MAX_ANSWER_ACCOUNTS: usize = septet_ledger::MAX_STATEMENT_ACCOUNTS;

/// What one bank has found among the accounts that it registered before the order.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct PersonAnswer {
    /// The matching accounts in the order of their registration, with the bank's own records of their holders.
    /// The record of a possible match is empty.
    pub accounts: Vec<(AccountId, IdentityRecord)>,
    /// Number of further matches beyond [`MAX_ANSWER_ACCOUNTS`].
    pub omitted_count: u32,
    /// Number of accounts that the bank could not search, because it has lost their identity records.
    pub unsearched_count: u32,
}

impl PersonAnswer {
    /// Returns the digest that the console key of `bank` signs.
    pub fn compute_digest(&self, order_id: OrderId, bank: BankId) -> Digest {
        hash_value("septet/person-answer/v1", &(order_id, bank, self))
    }
}

/// An answer with all that verifies it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SignedAnswer {
    /// The answer.
    pub answer: PersonAnswer,
    /// The signature of the bank's console key.
    pub signature: Signature,
    /// The ledger's registration of each account.
    pub registrations: ProvenEntries,
}
