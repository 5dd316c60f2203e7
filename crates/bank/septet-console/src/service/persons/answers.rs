//! Decides who gets this bank's answer, and searches its customers.

use std::time::{Duration, Instant};

use septet_crypto::{BankId, OrderId};
use septet_evidence::{LedgerSource as _, PrivateLedger, fetch_entries, has_successor_since, person::seal_answer};
use septet_ledger::{
    LedgerEntry, OrderAction, Recipients,
    view::{FindRegistrations, GetOrder, MAX_QUERY_ITEMS},
};
use septet_messages::{
    console::ConsoleResponse,
    person::{MAX_ANSWER_ACCOUNTS, PersonAnswer, SignedAnswer},
};

use super::Persons;
use crate::{
    Result,
    error::require,
    matching::{MatchLevel, to_identity},
    model::IdentityRecord,
    service::to_ledger_error,
};

/// An answer for a court leaves after a multiple of this time, so that its duration does not count its accounts.
const COURT_ANSWER_INTERVAL: Duration = Duration::from_secs(2);

impl Persons {
    /// Returns the answer to `order_id` if the order is committed and `caller` is one of its recipient banks.
    pub async fn answer_bank(&self, order_id: OrderId, caller: BankId) -> Result<ConsoleResponse> {
        let is_recipient = |(recipients, entry): &(Recipients, LedgerEntry)| {
            recipients.banks.contains(&caller)
                && !has_successor_since(&self.directory.committees, caller, entry.time_ms)
        };
        let Some((_, entry)) = self.find_commit(order_id).await?.filter(is_recipient) else {
            return Ok(ConsoleResponse::NotFound);
        };
        let signed = self.create_answer(order_id, &entry, &format!("bank {caller}")).await?;
        Ok(ConsoleResponse::Person(Box::new(signed)))
    }

    /// Returns the answer to `order_id` under its court key, if the order is committed and names one.
    pub async fn answer_court(&self, order_id: OrderId, caller: BankId) -> Result<ConsoleResponse> {
        let Some((Recipients { court_key: Some(court_key), .. }, entry)) = self.find_commit(order_id).await? else {
            return Ok(ConsoleResponse::NotFound);
        };
        let start_time = Instant::now();
        let signed = self.create_answer(order_id, &entry, &format!("the court, through bank {caller}")).await?;
        let sealed = seal_answer(&signed, &court_key);
        let interval_count = start_time.elapsed().div_duration_f64(COURT_ANSWER_INTERVAL) as u32 + 1;
        tokio::time::sleep_until((start_time + COURT_ANSWER_INTERVAL * interval_count).into()).await;
        Ok(ConsoleResponse::SealedPerson(sealed))
    }

    /// Returns the recipients and the entry of `order_id`, if this bank's own ledger has it as a search for a person.
    async fn find_commit(&self, order_id: OrderId) -> Result<Option<(Recipients, LedgerEntry)>> {
        let Some(commit) = self.ledger.query_ledger(GetOrder(order_id)).await? else { return Ok(None) };
        let OrderAction::FindPerson { recipients, .. } = commit.order.content.action else { return Ok(None) };
        Ok(Some((recipients, commit.certificate.entry)))
    }

    /// Signs the matches that were registered before `order_entry`, and logs that `recipient` gets them.
    ///
    /// A possible match may be another person, so the answer has its account and no record.
    async fn create_answer(
        &self,
        order_id: OrderId,
        order_entry: &LedgerEntry,
        recipient: &str,
    ) -> Result<SignedAnswer> {
        // Until then a restored database lacks accounts, and does not know it.
        require!(self.reconciliation.initialized(), Unavailable, "the console has not reconciled with the ledger");
        // A second console may have registered accounts. This bank's ledger has the order, and thus all of those.
        self.operations.read_committed_actions().await?;
        let person = self.load_person(order_id)?.person;
        // An identity that is entered again between the two reads is then counted or found.
        let unsearched_count = self.customers.count_unidentified_accounts()?;
        let candidates = self.customers.load_person_accounts(&to_identity(&person))?;
        // A validator that asked another bank for these entries would disclose the matches.
        let (ledger, mut matches) = (PrivateLedger(self.ledger.get_validator()), Vec::new());
        for page in candidates.chunks(MAX_QUERY_ITEMS) {
            let query = FindRegistrations(page.iter().map(|(account, _)| account.account_id).collect());
            for ((account, level), registration) in page.iter().zip(ledger.query(query).await.map_err(to_ledger_error)?)
            {
                let sequence =
                    registration.map(|(sequence, _)| sequence).filter(|&sequence| sequence < order_entry.sequence);
                let is_possible = *level == MatchLevel::Possible;
                let identity = if is_possible { IdentityRecord::default() } else { account.identity.clone() };
                matches.extend(sequence.map(|sequence| (is_possible, sequence, (account.account_id, identity))));
            }
        }
        matches.sort_by_key(|&(is_possible, sequence, _)| (is_possible, sequence));
        let omitted_count = matches.len().saturating_sub(MAX_ANSWER_ACCOUNTS) as u32;
        matches.truncate(MAX_ANSWER_ACCOUNTS);
        matches.sort_by_key(|&(_, sequence, _)| sequence);
        let (sequences, accounts) = matches.into_iter().map(|(_, sequence, account)| (sequence, account)).unzip();
        let registrations = fetch_entries(&ledger, sequences).await.map_err(to_ledger_error)?;
        let answer = PersonAnswer { accounts, omitted_count, unsearched_count };
        let digest = answer.compute_digest(order_id, self.bank);
        self.storage.records.write(|connection| {
            let sql = "INSERT OR IGNORE INTO logged_answers VALUES (?, ?)";
            if connection.prepare_cached(sql)?.execute((digest.to_string(), recipient))? > 0 {
                let writer = self.audit_log.get_audit_writer();
                writer.log_console_action(
                    connection,
                    "answer_person_search",
                    order_id,
                    format_args!("to {recipient}"),
                )?;
            }
            Ok(())
        })?;
        Ok(SignedAnswer { answer, signature: self.console_key.sign(&digest), registrations })
    }
}
