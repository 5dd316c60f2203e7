//! Decides whether a deposit's reference has been used, in any spelling.
//!
//! A deposit's id has a constant, a hash of the reference's letters and digits, and a hash that includes the
//! punctuation. From rule version 3, the ledger accepts the first two parts once, so it refuses any further spelling.
//! If that is another reference, its deposit gets a second id, whose constant includes the number of committed deposits
//! with those letters and digits. Of two deposits that were not compared with each other, the ledger thus refuses one.

use std::{collections::HashSet, ops::Range};

use rusqlite::{Connection, Row};
use septet_crypto::{Amount, Digest};
use septet_ledger::Deposit;

use super::{Transfers, deposits::read_deposit};
use crate::{
    ErrorCode, Result,
    error::require,
    matching::{
        derive_identity_key, derive_reference_key, fold_scripts, format_digit_groups, is_same_reference,
        list_characters,
    },
    model::{DepositRecord, Transfer, TransferKind, UNKNOWN_TEXT},
    storage::{RowExt as _, query_rows},
    time::{DAY_MS, format_time, get_time_ms},
};

/// The start of each id that derives from a reference's key. Release 0.1.0 derived the id from the exact spelling.
const DEPOSIT_ID_PREFIX: [u8; 8] = *b"septet/2";
/// The bytes of [`DEPOSIT_ID_PREFIX`] that a second id combines with a number.
const NUMBER_BYTES: Range<usize> = 4..8;
/// The bytes that the ids of two references with the same letters and digits have in common.
const CHARACTER_HASH_BYTES: Range<usize> = DEPOSIT_ID_PREFIX.len()..Deposit::UNIQUE_ID_BYTES;
/// Of a lost reference, the console tries every punctuation between this many pairs of digits.
const MAX_GUESSED_SEPARATORS: usize = 12;
/// For this long after a deposit with an unknown reference, any deposit to its account may be the same one, entered again.
const REENTRY_PERIOD_MS: u64 = 31 * DAY_MS;
/// Ends the refusal that `confirm_new_deposit` overrules.
pub(crate) const CONFIRMATION_ADVICE: &str =
    "if the books of that time show another reference, a maker confirms that this is a new deposit";

/// A deposit whose reference has the letters and digits of a requested one.
pub(super) struct EarlierDeposit {
    pub record: DepositRecord,
    pub operation_id: Digest,
    /// Present if only the ledger has the deposit, and the spelling of its reference is lost.
    deposit_id: Option<Digest>,
    reference_key: Option<String>,
}

impl EarlierDeposit {
    /// A deposit whose punctuation is unknown counts as the same.
    fn has_reference(&self, reference: &str) -> bool {
        let spelling =
            if self.deposit_id.is_some() { self.reference_key.as_ref() } else { Some(&self.record.reference) };
        spelling.is_none_or(|spelling| is_same_reference(spelling, reference))
    }

    /// Returns whether only the ledger has the deposit.
    pub fn is_recovered(&self) -> bool {
        self.deposit_id.is_some()
    }

    fn has_spelling(&self, reference: &str) -> bool {
        match self.deposit_id {
            Some(_) => self.reference_key == Some(derive_reference_key(reference)),
            None => self.record.reference == reference,
        }
    }

    /// With the same account and amount, the punctuation between digits does not count at all.
    fn excludes(&self, transfer: &Transfer) -> bool {
        self.has_reference(&transfer.reference) || self.has_terms(transfer)
    }

    /// Like [`Self::excludes`], for a `transfer` that is stored already.
    ///
    /// Release 0.2.0 accepted `1/23` and `123` with different terms as two references, and both remain valid. A deposit
    /// that was read from the ledger may be a second console's, which was never compared with `transfer`.
    fn excludes_stored(&self, transfer: &Transfer) -> bool {
        if self.is_recovered() || self.record.checker.as_deref() == Some(UNKNOWN_TEXT) {
            return self.excludes(transfer);
        }
        derive_reference_key(&self.record.reference) == derive_reference_key(&transfer.reference)
            || self.has_terms(transfer)
    }

    /// Returns whether it has the account and the amount of `transfer`.
    pub fn has_terms(&self, transfer: &Transfer) -> bool {
        self.record.account_id.to_string() == transfer.payee && self.record.amount == transfer.amount
    }
}

/// Returns whether `deposit_id` is one of `deposit_ids`, or a second id of one.
pub(super) fn contains_deposit_id(deposit_ids: &[Digest], deposit_id: Digest) -> bool {
    deposit_ids.iter().any(|id| id.0[NUMBER_BYTES.end..] == deposit_id.0[NUMBER_BYTES.end..])
}

/// Lists the letters and digits of `reference` with each choice of hyphens between its digits.
fn list_punctuations(reference: &str) -> impl Iterator<Item = String> {
    let text = derive_identity_key(reference);
    let is_between_digits = |&index: &usize| text.as_bytes()[index - 1..=index].iter().all(u8::is_ascii_digit);
    let indexes: Vec<_> = (1..text.len()).filter(is_between_digits).take(MAX_GUESSED_SEPARATORS).collect();
    (0..1 << indexes.len()).map(move |mask| {
        let mut spelling = text.clone();
        let selected = indexes.iter().enumerate().rev().filter(|(bit, _)| mask >> bit & 1 == 1);
        selected.for_each(|(_, &index)| spelling.insert(index, '-'));
        spelling
    })
}

impl Transfers {
    /// Returns one id for each hashing key, in the order of [`crate::storage::StorageKey::list_hashes`].
    fn hash_reference(&self, reference: &str) -> Vec<Digest> {
        let key = &self.storage.key;
        let mut deposit_ids = key.list_hashes("septet/console/deposit-id/v2", &format_digit_groups(reference));
        let characters_hashes = key.list_hashes("septet/console/deposit-characters/v1", &list_characters(reference));
        for (deposit_id, characters_hash) in deposit_ids.iter_mut().zip(characters_hashes) {
            deposit_id.0[CHARACTER_HASH_BYTES].copy_from_slice(&characters_hash.0[CHARACTER_HASH_BYTES]);
            deposit_id.0[..DEPOSIT_ID_PREFIX.len()].copy_from_slice(&DEPOSIT_ID_PREFIX);
        }
        deposit_ids
    }

    /// The id derives from the reference, so that a restored console finds the reference's deposit on the ledger.
    pub(super) fn derive_deposit_id(&self, reference: &str) -> Digest {
        self.hash_reference(&fold_scripts(reference))[0]
    }

    /// Returns the id for `reference` after the ledger has refused an earlier one.
    pub(super) fn derive_second_deposit_id(&self, connection: &Connection, reference: &str) -> Result<Digest> {
        let deposits = self.list_similar_deposits(connection, reference)?;
        let committed_count = deposits.iter().filter(|deposit| deposit.record.sequence.is_some()).count() as u32;
        let mut deposit_id = self.derive_deposit_id(reference);
        for (byte, count_byte) in deposit_id.0[NUMBER_BYTES].iter_mut().zip(committed_count.to_be_bytes()) {
            *byte ^= count_byte;
        }
        Ok(deposit_id)
    }

    /// Lists for each hashing key the ids that this release, 0.2.0 and 0.1.0 derive from `reference`.
    ///
    /// Release 0.1.0 hashed the exact spelling, so its ids of the uppercase and the lowercase spelling are included.
    pub(super) fn list_deposit_ids(&self, reference: &str) -> Vec<Digest> {
        let first_release_ids = [reference.to_owned(), reference.to_uppercase(), reference.to_lowercase()]
            .map(|spelling| self.storage.key.list_hashes("septet/console/deposit-id/v1", &spelling))
            .concat();
        [self.hash_reference(&fold_scripts(reference)), self.hash_reference(reference), first_release_ids].concat()
    }

    fn list_similar_deposits(&self, connection: &Connection, reference: &str) -> Result<Vec<EarlierDeposit>> {
        let read_row = |row: &Row<'_>| {
            Ok(EarlierDeposit {
                record: read_deposit(row)?,
                operation_id: row.parse_column("operation_id")?,
                deposit_id: row.parse_optional("deposit_id")?,
                reference_key: row.get("reference_key")?,
            })
        };
        let sql = "SELECT * FROM deposit_states WHERE replace(reference_key, '-', '') = ?";
        let mut deposits = query_rows(connection, sql, [derive_identity_key(reference)], read_row)?;
        let deposit_ids = self.list_deposit_ids(reference);
        let mut character_hashes: Vec<_> =
            deposit_ids.iter().map(|id| hex::encode(&id.0[CHARACTER_HASH_BYTES])).collect();
        character_hashes.sort();
        character_hashes.dedup();
        for character_hash in character_hashes {
            let sql = "SELECT NULL AS reference, NULL AS maker, NULL AS checker, *
                       FROM recovered_deposits JOIN operations USING (operation_id)
                       WHERE substr(deposit_id, 17, 16) = ? AND +reference_key IS NULL";
            for mut deposit in query_rows(connection, sql, [character_hash], read_row)? {
                let has_id = |ids: &[Digest]| deposit.deposit_id.is_some_and(|id| contains_deposit_id(ids, id));
                deposit.reference_key = if has_id(&deposit_ids) {
                    Some(derive_reference_key(reference))
                } else {
                    list_punctuations(reference).find(|key| has_id(&self.hash_reference(key)))
                };
                deposits.push(deposit);
            }
        }
        Ok(deposits)
    }

    /// Returns the deposit that has used the reference of `transfer`. Of several, it is the most similar one.
    pub(super) fn find_deposit(&self, connection: &Connection, transfer: &Transfer) -> Result<Option<EarlierDeposit>> {
        let reference = &transfer.reference;
        let deposits = self.list_similar_deposits(connection, reference)?.into_iter();
        Ok(deposits
            .filter(|deposit| deposit.excludes(transfer))
            .max_by_key(|deposit| (deposit.has_spelling(reference), deposit.has_terms(transfer))))
    }

    /// Returns whether a committed deposit has used the reference of the stored `transfer`.
    pub(super) fn has_committed_deposit(&self, connection: &Connection, transfer: &Transfer) -> Result<bool> {
        let deposits = self.list_similar_deposits(connection, &transfer.reference)?;
        Ok(deposits.iter().any(|deposit| deposit.record.sequence.is_some() && deposit.excludes_stored(transfer)))
    }

    /// Discards each pending deposit that repeats an older pending one. Call it before any is submitted.
    ///
    /// Releases before 0.3.0 stored such deposits, under ids that the ledger cannot relate.
    pub fn discard_repeated_pending_deposits(&self, connection: &Connection) -> Result<()> {
        let sql = "SELECT * FROM operations CROSS JOIN deposits USING (operation_id) WHERE pending_action NOTNULL
                   ORDER BY created_ms, reference";
        let read_row = |row: &Row<'_>| Ok((read_deposit(row)?, row.parse_column::<Digest>("operation_id")?));
        let mut kept_ids = HashSet::new();
        for (DepositRecord { reference, account_id, amount, .. }, id) in query_rows(connection, sql, (), read_row)? {
            let transfer = Transfer { kind: TransferKind::Deposit, reference, payee: account_id.to_string(), amount };
            let is_repeated = self.list_similar_deposits(connection, &transfer.reference)?.iter().any(|other| {
                (other.record.sequence.is_some() || kept_ids.contains(&other.operation_id))
                    && other.excludes_stored(&transfer)
            });
            if is_repeated {
                self.discard_deposit(connection, &transfer)?;
                connection.execute("DELETE FROM operations WHERE operation_id = ?", [id.to_string()])?;
            } else {
                kept_ids.insert(id);
            }
        }
        Ok(())
    }

    /// Fails unless `transfer` repeats `earlier`. Another spelling is refused, because it may mean another deposit.
    pub(super) fn check_repetition(&self, earlier: &EarlierDeposit, transfer: &Transfer) -> Result<()> {
        let DepositRecord { reference, account_id, amount, created_ms, .. } = &earlier.record;
        let is_same_spelling = earlier.has_spelling(&transfer.reference);
        let spelling = match (is_same_spelling, earlier.deposit_id) {
            (true, _) => String::new(),
            (false, Some(_)) => ", with other punctuation,".into(),
            (false, None) => format!(", spelled {reference:?},"),
        };
        require!(
            is_same_spelling && earlier.has_terms(transfer),
            Conflict,
            "the reference {:?}{spelling} belongs to a deposit of {} to account {account_id} at {}; nothing was \
             credited, and another deposit needs a reference with other letters or digits",
            transfer.reference,
            self.genesis.currency.format_amount(*amount),
            format_time(*created_ms)
        );
        Ok(())
    }

    /// Fails if the account of `transfer` has a deposit whose reference the console cannot compare, and which is recent or
    /// has the same amount.
    ///
    /// Only the ledger has such a deposit, and its id is of release 0.1.0 or derives from a key that this console lacks.
    pub(super) fn check_unknown_references(&self, connection: &Connection, transfer: &Transfer) -> Result<()> {
        let sql = "SELECT amount, created_ms FROM recovered_deposits CROSS JOIN operations USING (operation_id)
                   WHERE account_id = ?1 AND (amount = ?2 OR created_ms >= ?3) AND +reference_key IS NULL
                       AND (sequence < ?4 OR instr(deposit_id, ?5) != 1)
                   ORDER BY amount = ?2 DESC, created_ms DESC LIMIT 1";
        let prefix = hex::encode(&DEPOSIT_ID_PREFIX[..NUMBER_BYTES.start]);
        let since_ms = get_time_ms().saturating_sub(REENTRY_PERIOD_MS);
        let values = (
            &transfer.payee,
            transfer.amount.to_string(),
            since_ms,
            self.banks.get_comparable_deposit_sequence(),
            prefix,
        );
        let read_row = |row: &Row<'_>| Ok((row.parse_column::<Amount>("amount")?, row.get("created_ms")?));
        let Some((amount, created_ms)) = query_rows(connection, sql, values, read_row)?.pop() else { return Ok(()) };
        Err(ErrorCode::Conflict.with_message(format_args!(
            "nothing was credited, because this account got {} at {} under a former operator, a lost result key or \
             release 0.1.0, and the console cannot compare that deposit's reference; {CONFIRMATION_ADVICE}",
            self.genesis.currency.format_amount(amount),
            format_time(created_ms)
        )))
    }
}
