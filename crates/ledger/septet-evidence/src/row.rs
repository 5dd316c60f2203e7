//! The plaintext results of an order.

use anyhow::{Context, Result, bail};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{AccountId, Amount, BankId, EscrowKeystream, EscrowPoint};
use septet_escrow::IdentityRecord;
use septet_ledger::view::ProvenEntry;
use septet_ledger::{BankAction, Currency, Operation, PaymentReference, ProvenBody, SignedAction};
use septet_table::Cell;
use serde::{Deserialize, Serialize};

/// What an order discloses of one target.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(untagged)]
pub enum Row {
    /// A row of a reveal order.
    Payment {
        /// The payment.
        reference: PaymentReference,
        /// Time of the block that sequenced the payment, in Unix milliseconds.
        time_ms: u64,
        /// The paying account.
        sender: AccountId,
        /// The paid account.
        recipient: AccountId,
        /// What `recipient` received, in minor units.
        amount: Amount,
        /// What the payment took out of the ledger in addition, in minor units.
        withdrawal_amount: Amount,
    },
    /// A row of an identify order.
    Identity {
        /// The account.
        account: AccountId,
        /// The bank that registered the account.
        home_bank: BankId,
        /// The owner, or `None` if `home_bank` escrowed something else than an identity record.
        record: Option<IdentityRecord>,
    },
}

impl Row {
    /// Returns the header of a table of such rows.
    pub fn list_column_names(&self) -> &'static [&'static str] {
        match self {
            Self::Payment { .. } => &["Reference", "Time (UTC)", "Sender", "Recipient", "Amount", "Withdrawn"],
            Self::Identity { .. } => {
                &["Account", "Home bank", "Record", "Name", "Date of birth", "Identity number", "Address"]
            }
        }
    }

    /// Returns one cell for each of [`Self::list_column_names`], with amounts in units of `currency`.
    pub fn to_cells(&self, currency: &Currency) -> Vec<Cell> {
        match self {
            Self::Payment { reference, time_ms, sender, recipient, amount, withdrawal_amount } => {
                let texts = [reference.to_string(), format_time(*time_ms), sender.to_string(), recipient.to_string()];
                let amounts = [amount, withdrawal_amount].map(|amount| Cell::Number(currency.format_number(*amount)));
                texts.map(Cell::Text).into_iter().chain(amounts).collect()
            }
            Self::Identity { account, home_bank, record } => {
                let status = if record.is_some() { "readable" } else { "malformed" }.to_owned();
                let IdentityRecord { name, date_of_birth, identity_number, address } =
                    record.clone().unwrap_or_default();
                [account.to_string(), home_bank.to_string(), status, name, date_of_birth, identity_number, address]
                    .map(|text| Cell::Text(text.replace(is_control_character, "\u{fffd}")))
                    .into()
            }
        }
    }

    /// Decrypts each payment or registration in `targets` with its element of `shared_secrets`.
    pub(crate) fn decrypt_targets(targets: &[ProvenEntry], shared_secrets: &[EscrowPoint]) -> Result<Vec<Self>> {
        let keystreams =
            EscrowKeystream::derive_many(&Vec::from_iter(shared_secrets.iter().map(EscrowPoint::to_affine)));
        let inputs = targets.iter().zip(shared_secrets).zip(&keystreams);
        inputs.map(|((target, secret), keystream)| Self::decrypt_target(target, secret, keystream)).collect()
    }

    fn decrypt_target(target: &ProvenEntry, shared_secret: &EscrowPoint, keystream: &EscrowKeystream) -> Result<Self> {
        let body = target.operation.to_proven_body();
        match (&target.operation, body.and_then(ProvenBody::get_escrow)) {
            (_, Some((escrow, _))) => {
                let reference = target.entry.to_reference();
                let plaintext = keystream.decrypt(&escrow);
                let plaintext =
                    plaintext.with_context(|| format!("payment {reference} was committed with a forged proof"))?;
                Ok(Self::Payment {
                    reference,
                    time_ms: target.entry.time_ms,
                    sender: plaintext.sender,
                    recipient: plaintext.recipient,
                    amount: plaintext.amount,
                    withdrawal_amount: body
                        .and_then(ProvenBody::get_withdrawal)
                        .map_or(Amount::ZERO, |withdrawal| withdrawal.amount.into()),
                })
            }
            (Operation::Bank(SignedAction { bank, action: BankAction::Register(registration), .. }), None) => {
                Ok(Self::Identity {
                    account: AccountId::derive(&registration.account_key, *bank),
                    home_bank: *bank,
                    record: registration.identity.decrypt(shared_secret).ok(),
                })
            }
            _ => bail!("entry {} is neither a payment nor a registration", target.entry.sequence),
        }
    }
}

/// Returns whether `character` controls a terminal or reorders displayed text.
pub fn is_control_character(character: char) -> bool {
    character.is_control() || matches!(character, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

/// Formats a block time as RFC 3339 in UTC, with milliseconds.
pub fn format_time(time_ms: u64) -> String {
    let timestamp = jiff::Timestamp::UNIX_EPOCH.checked_add(std::time::Duration::from_millis(time_ms));
    timestamp.map_or_else(|_| format!("{time_ms} ms"), |timestamp| format!("{timestamp:.3}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn exports_no_control_character_of_an_identity_record() {
        let record = Some(IdentityRecord { name: "a\0b\u{1b}c\u{202e}".into(), ..IdentityRecord::default() });
        let row = Row::Identity { account: AccountId(1.into()), home_bank: BankId::ALL[0], record };
        let cells = row.to_cells(&Currency { code: "EUR".into(), decimals: 2 });
        assert!(matches!(&cells[3], Cell::Text(name) if name == "a\u{fffd}b\u{fffd}c\u{fffd}"));
    }
}
