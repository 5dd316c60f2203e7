//! Asks all seven banks for their answers.

use std::{collections::BTreeMap, time::Duration};

use futures::future::join_all;
use septet_crypto::{BankId, OrderId};
use septet_escrow::SealedRecord;
use septet_evidence::{VerifiedOrder, fetch_order_proof, person::PersonBundle};
use septet_ledger::SaltedPerson;
use septet_messages::{
    console::{ConsoleRequest, ConsoleResponse},
    person::SignedAnswer,
};

use super::Persons;
use crate::{ErrorCode, Result, service::to_ledger_error};

/// A bank has this long to answer, which includes the time in which it learns of the commit and downloads the order.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(250);

impl Persons {
    pub(super) fn load_person(&self, order_id: OrderId) -> Result<SaltedPerson> {
        let person = self.order_store.load_proposal(order_id)?.proposal.person;
        person.ok_or_else(|| ErrorCode::NotFound.with_message("the order is not a search for a person"))
    }

    /// Returns the bundle of the committed order `order_id`, without answers.
    pub async fn create_bundle(&self, order_id: OrderId) -> Result<PersonBundle> {
        let person = self.load_person(order_id)?;
        let order_proof = fetch_order_proof(self.ledger.get_validator(), order_id).await.map_err(to_ledger_error)?;
        Ok(PersonBundle {
            changes: self.directory.committees.get_links().to_vec(),
            order_proof: order_proof.ok_or_else(|| to_ledger_error("it does not have the order"))?,
            person,
            answers: BTreeMap::new(),
        })
    }

    /// Returns the valid answers that `banks` give within [`ANSWER_TIMEOUT`].
    pub async fn request_answers(&self, order: &VerifiedOrder, banks: &[BankId]) -> BTreeMap<BankId, SignedAnswer> {
        let (order_id, read_answer) = (order.get_id(), |bank, response| {
            let ConsoleResponse::Person(signed) = response else { return None };
            let result = order.verify_answer(bank, &signed).inspect_err(|_| {
                // The cause can name an account of the person.
                tracing::warn!(%bank, order_id = %order.get_id(), "a bank's answer to a search for a person is invalid");
            });
            Some(result.ok().map(|()| *signed))
        });
        let answers = self.request_from_banks(order_id, false, banks, read_answer).await;
        answers.into_iter().filter_map(|(bank, signed)| Some((bank, signed?))).collect()
    }

    /// Returns the answers for the court that arrive within [`ANSWER_TIMEOUT`]. Only the court can check them.
    pub async fn request_sealed_answers(&self, order_id: OrderId) -> BTreeMap<BankId, SealedRecord> {
        let read_answer =
            |_, response| if let ConsoleResponse::SealedPerson(sealed) = response { Some(sealed) } else { None };
        self.request_from_banks(order_id, true, &BankId::ALL, read_answer).await
    }

    /// Repeats the request to each of `banks` until `read_answer` accepts its response, or the time is over.
    async fn request_from_banks<T>(
        &self,
        order_id: OrderId,
        is_for_court: bool,
        banks: &[BankId],
        read_answer: impl Fn(BankId, ConsoleResponse) -> Option<T>,
    ) -> BTreeMap<BankId, T> {
        let read_answer = &read_answer;
        let request_from_bank = |bank| {
            tokio::time::timeout(ANSWER_TIMEOUT, async move {
                loop {
                    let response = self.call_bank(bank, order_id, is_for_court).await;
                    if let Some(answer) = response.ok().and_then(|response| read_answer(bank, response)) {
                        return (bank, answer);
                    }
                    tokio::time::sleep(RETRY_DELAY).await;
                }
            })
        };
        join_all(Vec::from_iter(banks.iter().copied().map(request_from_bank))).await.into_iter().flatten().collect()
    }

    async fn call_bank(&self, bank: BankId, order_id: OrderId, is_for_court: bool) -> Result<ConsoleResponse> {
        match (bank == self.bank, is_for_court) {
            (true, false) => self.answer_bank(order_id, bank).await,
            (true, true) => self.answer_court(order_id, bank).await,
            (false, false) => self.peers.call_peer(bank, ConsoleRequest::FindPerson(order_id), ANSWER_TIMEOUT).await,
            (false, true) => {
                self.peers.call_peer(bank, ConsoleRequest::FindPersonForCourt(order_id), ANSWER_TIMEOUT).await
            }
        }
    }
}
