//! The banks' answers to a search for a person, and their offline verification (`docs/protocol/disclosure.md`).

use crate::bundle::extend_committees;
use crate::frame::decode_file;
use crate::order::verify_entries;
use crate::{VerifiedOrder, is_control_character};
use anyhow::{Context, Result, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{AccountId, BankId, QUORUM, encode};
use septet_escrow::{IdentityRecord, ResultPublicKey, ResultSecretKey, SealedRecord};
use septet_ledger::view::{ProvenEntries, ProvenEntry};
use septet_ledger::{BankAction, ChainLink, CommitteeChain, Operation, OrderAction, SaltedPerson};
use septet_messages::person::{MAX_ANSWER_ACCOUNTS, PersonAnswer, SignedAnswer};
use septet_table::Cell;
use std::collections::BTreeMap;

/// A sealed answer is padded to this size, so that the bank that collects it cannot count its accounts. An account
/// with its registration and a path of 64 hashes takes about 3.1 kB.
const PADDED_ANSWER_BYTES: usize = 4096 * MAX_ANSWER_ACCOUNTS;

/// What no result of a search proves.
pub const LIMITS: &[&str] = &[
    "Only its home bank knows who holds an account. A bank can leave out an account, or list one of its other \
     accounts, and no other bank can notice that. Its signature makes it answerable.",
    "The holders' details are the home bank's own records. An identify order decrypts those that the ledger has.",
    "A bank without a valid answer may have accounts of the person.",
    "The search misses accounts that were registered after the order, or under another name and another number.",
];

/// The order, the person and the valid answers.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct PersonBundle {
    /// The committee changes and restarts.
    pub changes: Vec<ChainLink>,
    /// The replacements of approval keys that precede the order, and the order with its approvals.
    pub order_proof: ProvenEntries,
    /// The opening of the order's commitment.
    pub person: SaltedPerson,
    /// The answers of five to seven banks.
    pub answers: BTreeMap<BankId, SignedAnswer>,
}

/// A [`PersonBundle`] that only the court's key opens.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SealedPersonBundle {
    /// The bundle without answers.
    pub bundle: SealedRecord,
    /// Each bank's output of [`seal_answer`].
    pub answers: BTreeMap<BankId, SealedRecord>,
}

/// Encrypts `signed` to `court_key`. The size of the result does not depend on the answer.
pub fn seal_answer(signed: &SignedAnswer, court_key: &ResultPublicKey) -> SealedRecord {
    let padding = vec![0_u8; PADDED_ANSWER_BYTES.saturating_sub(encode(signed).len())];
    court_key.seal_record(&(signed, padding), &mut rand::rng())
}

/// Returns the home bank and the account of a registration.
fn get_registered_account(ProvenEntry { operation, .. }: &ProvenEntry) -> Option<(BankId, AccountId)> {
    let Operation::Bank(signed) = operation else { return None };
    let BankAction::Register(registration) = &signed.action else { return None };
    Some((signed.bank, AccountId::derive(&registration.account_key, signed.bank)))
}

impl VerifiedOrder {
    /// Checks that `bank` has signed the answer for this order, and had registered each of its accounts before it.
    pub fn verify_answer(&self, bank: BankId, signed: &SignedAnswer) -> Result<()> {
        let SignedAnswer { answer, signature, registrations } = signed;
        let (account_count, entry_count) = (answer.accounts.len(), registrations.entries.len());
        ensure!(
            account_count <= MAX_ANSWER_ACCOUNTS,
            "it has {account_count} accounts, limit is {MAX_ANSWER_ACCOUNTS}"
        );
        ensure!(entry_count == account_count, "it has {entry_count} registrations, expected {account_count}");
        let digest = answer.compute_digest(self.get_id(), bank);
        let keys = self.list_keys(bank, |member| member.console_key);
        ensure!(keys.iter().any(|key| key.verify(&digest, signature)), "its signature is invalid");
        verify_entries(&self.committees, registrations).context("its registrations are not committed")?;
        let sequences = registrations.entries.iter().map(|proven| proven.entry.sequence);
        let is_ascending = sequences.chain([self.get_entry().sequence]).is_sorted_by(|left, right| left < right);
        ensure!(is_ascending, "its registrations are not in ledger order, or not before the order");
        for ((account, identity), proven) in answer.accounts.iter().zip(&registrations.entries) {
            let is_registered = get_registered_account(proven) == Some((bank, *account));
            ensure!(is_registered, "bank {bank} has not registered account {account}");
            let IdentityRecord { name, date_of_birth, identity_number, address } = identity;
            let size = name.len() + date_of_birth.len() + identity_number.len() + address.len();
            ensure!(size <= IdentityRecord::MAX_TEXT_SIZE, "the record of account {account} has {size} bytes");
        }
        Ok(())
    }
}

impl PersonBundle {
    /// The first bytes of the file.
    pub const SIGNATURE: &[u8] = b"septet-person-v1\n";

    /// Returns the file.
    pub fn to_bytes(&self) -> Vec<u8> {
        [Self::SIGNATURE, &encode(self)].concat()
    }

    /// Decodes the file.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        ensure!(
            !bytes.starts_with(SealedPersonBundle::SIGNATURE),
            "the file is a sealed bundle; `septet audit open` turns it into an evidence bundle"
        );
        decode_file(bytes, Self::SIGNATURE)
    }

    /// Verifies the order and its person, and none of the answers.
    pub fn verify_order(&self, committees: &CommitteeChain) -> Result<VerifiedOrder> {
        let committees = extend_committees(committees.clone(), self.changes.clone())?;
        let order = VerifiedOrder::verify_commit(&committees, &self.order_proof)?;
        let content = &order.get_order().content;
        let OrderAction::FindPerson { commitment, .. } = content.action else {
            bail!("the order's kind is {}, expected find_person", content.get_kind());
        };
        ensure!(self.person.compute_commitment() == commitment, "the order commits to another person");
        Ok(order)
    }

    /// Verifies the whole bundle against `committees`, a genesis or a chain.
    pub fn verify(&self, committees: &CommitteeChain) -> Result<VerifiedOrder> {
        let order = self.verify_order(committees)?;
        ensure!(self.answers.len() >= QUORUM, "{} banks have answered, expected {QUORUM}", self.answers.len());
        for (&bank, signed) in &self.answers {
            order.verify_answer(bank, signed).with_context(|| format!("the answer of bank {bank} is invalid"))?;
        }
        Ok(order)
    }

    /// Returns the banks of which the bundle has no answer.
    pub fn list_silent_banks(&self) -> Vec<BankId> {
        BankId::ALL.into_iter().filter(|bank| !self.answers.contains_key(bank)).collect()
    }

    /// Returns each listed account with its home bank and that bank's record of its holder.
    pub fn list_accounts(&self) -> impl Iterator<Item = (BankId, AccountId, IdentityRecord)> {
        self.answers.iter().flat_map(|(&bank, signed)| {
            signed.answer.accounts.iter().map(move |(account, record)| {
                let mut record = record.clone();
                for text in
                    [&mut record.name, &mut record.date_of_birth, &mut record.identity_number, &mut record.address]
                {
                    *text = text.replace(is_control_character, "\u{fffd}");
                }
                (bank, *account, record)
            })
        })
    }

    /// Returns the number of listed accounts whose record is empty, because their holder may be another person.
    pub fn count_possible_matches(&self) -> usize {
        self.list_accounts().filter(|(_, _, record)| record.name.is_empty()).count()
    }

    /// Describes each bank whose accounts the result may lack, with the cause.
    pub fn list_gaps(&self) -> Vec<String> {
        let mut gaps = Vec::new();
        for bank in BankId::ALL {
            let Some(SignedAnswer { answer, .. }) = self.answers.get(&bank) else {
                gaps.push(format!(
                    "Bank {bank} has given no valid answer, so the result says nothing about its accounts."
                ));
                continue;
            };
            let PersonAnswer { omitted_count, unsearched_count, .. } = *answer;
            if omitted_count > 0 {
                gaps.push(format!(
                    "Bank {bank} has more matches than an answer can list; further accounts: {omitted_count}."
                ));
            }
            if unsearched_count > 0 {
                gaps.push(format!("Bank {bank} has lost identity records; accounts not searched: {unsearched_count}."));
            }
        }
        gaps
    }

    /// The header of [`Self::list_cells`].
    pub const COLUMN_NAMES: &[&str] =
        &["Home bank", "Answer", "Account", "Name", "Date of birth", "Identity number", "Address"];

    /// Returns one table row for each listed account, and one for each bank that has listed none.
    pub fn list_cells(&self) -> Vec<Vec<Cell>> {
        let accounts = Vec::from_iter(self.list_accounts());
        let mut rows = Vec::new();
        for bank in BankId::ALL {
            let answer = match self.answers.get(&bank).map(|signed| &signed.answer) {
                None => "no answer",
                Some(answer) if answer.omitted_count > 0 || answer.unsearched_count > 0 => "incomplete",
                Some(answer) if answer.accounts.is_empty() => "no match",
                Some(_) => "match",
            };
            let own_accounts = accounts.iter().filter(|(home_bank, ..)| *home_bank == bank);
            let mut records = Vec::from_iter(own_accounts.map(|(_, account, record)| {
                let answer = if answer == "match" && record.name.is_empty() { "possible match" } else { answer };
                (answer, account.to_string(), record.clone())
            }));
            records.resize_with(records.len().max(1), || (answer, String::new(), IdentityRecord::default()));
            rows.extend(records.into_iter().map(
                |(answer, account, IdentityRecord { name, date_of_birth, identity_number, address })| {
                    Vec::from(
                        [bank.to_string(), answer.into(), account, name, date_of_birth, identity_number, address]
                            .map(Cell::Text),
                    )
                },
            ));
        }
        rows
    }
}

impl SealedPersonBundle {
    /// The first bytes of the file.
    pub const SIGNATURE: &[u8] = b"septet-unopened-person-v1\n";

    /// Returns the file.
    pub fn to_bytes(&self) -> Vec<u8> {
        [Self::SIGNATURE, &encode(self)].concat()
    }

    /// Decodes the file.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        ensure!(
            !bytes.starts_with(PersonBundle::SIGNATURE),
            "the file is an evidence bundle, which is already open; `septet audit verify` checks it"
        );
        decode_file(bytes, Self::SIGNATURE)
    }

    /// Returns the banks of which the bundle has no answer.
    pub fn list_silent_banks(&self) -> Vec<BankId> {
        BankId::ALL.into_iter().filter(|bank| !self.answers.contains_key(bank)).collect()
    }

    /// Returns the bundle with each answer that `court_key` opens and that is valid.
    pub fn open(&self, committees: &CommitteeChain, court_key: &ResultSecretKey) -> Result<PersonBundle> {
        let mut bundle: PersonBundle = court_key.open_record(&self.bundle).ok().with_context(|| {
            format!(
                "key {} is not the recipient of this sealed bundle, or the file is damaged",
                court_key.get_public_key()
            )
        })?;
        let order = bundle.verify_order(committees)?;
        let open_answer = |(&bank, sealed)| {
            let (signed, _padding): (SignedAnswer, Vec<u8>) = court_key.open_record(sealed).ok()?;
            order.verify_answer(bank, &signed).ok().map(|()| (bank, signed))
        };
        bundle.answers = self.answers.iter().filter_map(open_answer).collect();
        let answer_count = bundle.answers.len();
        ensure!(
            answer_count >= QUORUM,
            "this key opens valid answers of {answer_count} banks, expected {QUORUM}; the bundle must be collected again"
        );
        Ok(bundle)
    }
}
