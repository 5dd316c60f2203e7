//! The results of searches for a person. The console stores the bundle under its storage key, and
//! the answers in its database.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use septet_crypto::{BANK_COUNT, BankId, OrderId, QUORUM, encode};
use septet_escrow::ResultPublicKey;
use septet_evidence::person::{PersonBundle, SealedPersonBundle};
use septet_ledger::OrderKind;
use septet_messages::person::SignedAnswer;
use tokio::task::block_in_place;

use super::{ROWS_EXTENSION, Results, check_collected};
use crate::{
    Result,
    error::require,
    matching::{
        MatchLevel, compare_name_and_birth, compare_records, derive_identity_key, has_same_number,
        is_placeholder_number, to_identity,
    },
    model::{AnswerStatus, CollectionProgress, FoundAccount, OrderRecord, PersonResult, SearchOutcome, ShareStatus},
    service::Officer,
    storage::{RowExt as _, query_rows},
    time::get_time_ms,
};

/// Groups the accounts by holder, and compares each holder with the order's person.
fn summarize_bundle(bundle: &PersonBundle) -> PersonResult {
    let person = to_identity(&bundle.person.person);
    let (mut holder_numbers, mut accounts) = (BTreeMap::new(), Vec::new());
    let mut records = Vec::from_iter(bundle.list_accounts().map(|(home_bank, account, identity)| {
        (compare_records(&identity, &person) == MatchLevel::Certain, home_bank, account, identity)
    }));
    records.sort_by_key(|&(is_certain, ..)| !is_certain);
    for (is_certain, home_bank, account, identity) in records {
        // Without a number, nothing shows that two accounts have one holder.
        let is_identified = is_certain && !is_placeholder_number(&identity.identity_number);
        let holder = is_identified
            .then(|| (derive_identity_key(&identity.identity_number), identity.date_of_birth.clone()))
            .ok_or(account);
        let next_number = holder_numbers.len() + 1;
        accounts.push(FoundAccount {
            account,
            home_bank,
            holder_number: *holder_numbers.entry(holder).or_insert(next_number),
            is_certain,
            matches_identity_number: has_same_number(&identity, &person),
            matches_name_and_birth: compare_name_and_birth(&identity, &person) == MatchLevel::Certain,
            identity,
        });
    }
    accounts.sort_by_key(|account| account.holder_number);
    let classify_answer = |bank| match bundle.answers.get(&bank) {
        None => AnswerStatus::NoAnswer,
        Some(signed) if signed.answer.accounts.is_empty() => AnswerStatus::NoMatch,
        Some(_) if accounts.iter().any(|found| found.home_bank == bank && found.is_certain) => AnswerStatus::Match,
        Some(_) => AnswerStatus::PossibleMatch,
    };
    let certain_holder_count = accounts.iter().rfind(|found| found.is_certain).map_or(0, |found| found.holder_number);
    PersonResult {
        person: bundle.person.person.clone(),
        outcome: match (certain_holder_count, holder_numbers.len()) {
            (_, 0) => SearchOutcome::NoMatch,
            (1, 1) => SearchOutcome::OnePerson,
            (0 | 1, _) => SearchOutcome::PossibleMatches,
            _ => SearchOutcome::SeveralPersons,
        },
        answers: BankId::ALL.map(classify_answer).into(),
        accounts,
        gaps: bundle.list_gaps(),
    }
}

impl Results {
    fn check_answer_count(&self, silent_banks: &[BankId]) -> Result<()> {
        require!(
            BANK_COUNT - silent_banks.len() >= QUORUM,
            Unavailable,
            "the result needs the answers of {QUORUM} banks, and the consoles of these banks do not answer: {}",
            self.banks.format_bank_names(silent_banks)
        );
        Ok(())
    }

    pub(super) async fn collect_person(&self, order_id: OrderId) -> Result<()> {
        let mut bundle = self.persons.create_bundle(order_id).await?;
        let order = bundle.verify_order(&self.directory.committees)?;
        // A restart of the ledger can have voided the registrations of a stored answer.
        let stored_answers = self.load_answers(order_id)?.into_iter();
        bundle.answers = block_in_place(|| {
            stored_answers.filter(|(bank, signed)| order.verify_answer(*bank, signed).is_ok()).collect()
        });
        let answers = self.persons.request_answers(&order, &bundle.list_silent_banks()).await;
        bundle.answers.extend(answers);
        self.check_answer_count(&bundle.list_silent_banks())?;
        self.store_person_bundle(order_id, &bundle)
    }

    fn load_answers(&self, order_id: OrderId) -> Result<Vec<(BankId, SignedAnswer)>> {
        let sql = "SELECT answer FROM person_answers WHERE order_id = ?";
        self.storage
            .content
            .read(|connection| query_rows(connection, sql, [order_id.to_string()], |row| row.decode_column("answer")))
    }

    fn store_answers(&self, order_id: OrderId, bundle: &PersonBundle) -> Result<()> {
        self.storage.content.write(|connection| {
            let mut insert = connection.prepare_cached("INSERT OR REPLACE INTO person_answers VALUES (?, ?, ?)")?;
            for (bank, signed) in &bundle.answers {
                insert.execute((order_id.to_string(), bank.get(), encode(&(bank, signed))))?;
            }
            Ok(())
        })
    }

    /// Stores the answers that only a result file has, as release 0.4.0 wrote it.
    pub(super) fn import_answers(&self) -> Result<()> {
        let read_id = |row: &rusqlite::Row<'_>| row.parse_column::<OrderId>("order_id");
        let sql = "SELECT DISTINCT order_id FROM person_answers";
        let stored_ids =
            BTreeSet::from_iter(self.storage.content.read(|connection| query_rows(connection, sql, (), read_id))?);
        let sql = "SELECT order_id FROM orders WHERE person IS NOT NULL AND final_progress IS NOT NULL";
        for order_id in self.storage.records.read(|connection| query_rows(connection, sql, (), read_id))? {
            // A missing or damaged file is collected again.
            if !stored_ids.contains(&order_id)
                && let Ok(bundle) = self.open_result_file(order_id, ROWS_EXTENSION)
            {
                self.store_answers(order_id, &bundle)?;
            }
        }
        Ok(())
    }

    fn store_person_bundle(&self, order_id: OrderId, bundle: &PersonBundle) -> Result<()> {
        self.store_answers(order_id, bundle)?;
        let progress = CollectionProgress {
            row_count: bundle.list_accounts().count(),
            decrypted_ms: Some(get_time_ms()),
            shares: [ShareStatus::Missing; BANK_COUNT],
            failure: None,
        };
        self.store_result(order_id, bundle, &progress)
    }

    /// Returns the stored bundle. If a restart of the ledger has made it invalid, it is collected again.
    pub(super) fn load_person_bundle(self: &Arc<Self>, order: &OrderRecord) -> Result<PersonBundle> {
        require!(order.kind == OrderKind::FindPerson, NotFound, "an order of kind {} names no person", order.kind);
        check_collected(order)?;
        let mut bundle: PersonBundle = self.read_result_file(order.order_id, ROWS_EXTENSION)?;
        bundle.changes = self.directory.committees.get_links().to_vec();
        match block_in_place(|| bundle.verify(&self.directory.committees)) {
            Ok(_) => Ok(bundle),
            Err(error) => self.collect_damaged_result(order.order_id, &error),
        }
    }

    /// Returns the result of a search for a person, and logs `action`.
    pub fn view_person(self: &Arc<Self>, officer: &Officer, order_id: OrderId, action: &str) -> Result<PersonResult> {
        let bundle = self.load_person_bundle(&self.check_result_access(officer, order_id)?)?;
        self.audit_log.log_view(officer, action, order_id, "")?;
        Ok(summarize_bundle(&bundle))
    }

    /// Asks the banks without an answer again, and returns the result with any that they give.
    pub async fn request_missing_answers(
        self: &Arc<Self>,
        officer: &Officer,
        order_id: OrderId,
    ) -> Result<PersonResult> {
        let record = self.check_result_access(officer, order_id)?;
        let bundle = self.load_person_bundle(&record)?;
        self.audit_log.log_export(officer, "request_answers", order_id, "")?;
        let order = bundle.verify_order(&self.directory.committees)?;
        let mut answers = self.persons.request_answers(&order, &bundle.list_silent_banks()).await;
        let _guard = block_in_place(|| self.answers_lock.lock());
        // Another officer's request may have stored answers meanwhile, and a stored answer never changes.
        let mut bundle = self.load_person_bundle(&record)?;
        answers.append(&mut bundle.answers);
        bundle.answers = answers;
        self.store_person_bundle(order_id, &bundle)?;
        Ok(summarize_bundle(&bundle))
    }

    /// Returns the sealed bundle for `court_key`, and the banks that have not answered.
    pub(super) async fn collect_court_person(
        &self,
        order_id: OrderId,
        court_key: &ResultPublicKey,
    ) -> Result<(Vec<u8>, Vec<BankId>)> {
        let bundle = self.persons.create_bundle(order_id).await?;
        let answers = self.persons.request_sealed_answers(order_id).await;
        let silent_banks = Vec::from_iter(BankId::ALL.into_iter().filter(|bank| !answers.contains_key(bank)));
        self.check_answer_count(&silent_banks)?;
        let sealed = SealedPersonBundle { bundle: court_key.seal_record(&bundle, &mut rand::rng()), answers };
        Ok((sealed.to_bytes(), silent_banks))
    }
}
