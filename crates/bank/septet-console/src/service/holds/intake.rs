//! Turns a court's list into the rows of an order, and reports each row that the ledger would refuse.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use rusqlite::Connection;
use septet_crypto::{AccountId, OrderId, encode};
use septet_evidence::holds::{HoldList, HoldTerms, ListContext, ListedRow, RowCase, SignedBatch, VerifiedBatch};
use septet_ledger::{InquiryId, OrderAction, OrderKind};
use tokio::task::block_in_place;

use super::{
    Holds,
    approval::{check_court_account, check_decrypted},
    balances::MAX_BALANCE_WAIT,
    instructions::Instruction,
    to_input_error,
};
use crate::{
    ErrorCode, Result,
    error::require,
    model::{OrderRequest, OrderStatus},
    service::{normalize_text, orders::hash_document},
    time::get_ledger_time_ms,
};

/// What only the proposer knows of a court's list.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct ProposedList {
    /// The number of each of the order's rows in the list.
    pub row_numbers: Vec<u32>,
    /// The number of each row that is left out, with the cause.
    pub(super) exclusions: BTreeMap<u32, String>,
}

impl ProposedList {
    pub fn new(list: &HoldList) -> Self {
        Self {
            row_numbers: list.rows.iter().map(|row| row.location.row_number).collect(),
            exclusions: list.invalid_rows.iter().map(|row| (row.location.row_number, row.cause.clone())).collect(),
        }
    }

    pub fn insert_list(&self, connection: &Connection, order_id: OrderId) -> Result<()> {
        let sql = "INSERT INTO proposed_lists VALUES (?, ?)";
        Ok(connection.execute(sql, (order_id.to_string(), encode(self))).map(drop)?)
    }
}

/// The first order of a list all of whose valid rows have been ordered before.
#[derive(Clone, Copy)]
pub(crate) struct RowRepetition {
    pub order_id: OrderId,
    /// A value in which a row differs from the ordered one.
    pub difference: Option<&'static str>,
}

/// The state of the ledger against which a seizure's amounts were checked.
#[derive(Default)]
struct SeizureBasis {
    versions: BTreeMap<AccountId, u64>,
    inquiry: InquiryId,
}

fn read_terms(request: &OrderRequest) -> Result<HoldTerms> {
    Ok(match (request.kind, request.court_account) {
        (OrderKind::Hold, _) => HoldTerms::Hold { is_urgent: request.is_urgent },
        (OrderKind::LiftHold, _) => HoldTerms::LiftHold,
        (_, Some(court_account)) => HoldTerms::Seize { court_account },
        (_, None) => return Err(ErrorCode::InvalidInput.with_message("a seizure needs the court's account")),
    })
}

impl Holds {
    /// Reads and checks the list of a hold, lift or seizure. The console must have recorded the ledger's orders.
    ///
    /// With a repetition, the action only serves the preview, and must not be stored.
    pub async fn read_rows(
        self: &Arc<Self>,
        request: &OrderRequest,
    ) -> Result<(OrderAction, HoldList, Option<RowRepetition>)> {
        let terms = read_terms(request)?;
        let case_number = normalize_text("the case number", &request.case_number, septet_ledger::MAX_CASE_TEXT_BYTES)?;
        let batch = self.read_batch(request).await?;
        let mut list = match &batch {
            Some(batch) => batch.list.clone(),
            None => {
                let (kind, currency, version) = (request.kind, &self.genesis.currency, Default::default());
                let context = ListContext { kind, currency, case_number: &case_number, version };
                block_in_place(|| HoldList::read(&request.targets, &context)).map_err(to_input_error)?
            }
        };
        list.retain_rows(|row| match &row.case_number {
            Some(row_case) if batch.is_none() && *row_case != case_number => Err(format!(
                "the row's case is {row_case:?}, expected {case_number:?}; only a signed batch can have several cases"
            )),
            _ => Ok(()),
        });
        let (document_hash, kind, repeats) = (hash_document(&request.document), request.kind, request.repeats);
        if batch.is_some() {
            let key = (kind, case_number.as_str(), request.deadline_ms);
            for order in self.list_other_version_orders(key, document_hash, || Ok(request.document.clone()))? {
                require!(
                    !order.claims_instruction() || matches!(order.status, OrderStatus::Draft | OrderStatus::Rejected),
                    Conflict,
                    "order {} already executes this signed batch, from a file with another signature",
                    order.order_id
                );
            }
        }
        let instruction = Instruction { document_hash, case_number: case_number.clone(), kind, repeats };
        let ordered_rows = self.find_ordered_rows(&instruction).await?;
        let find_ordered = |row: &ListedRow| ordered_rows.get(&(row.account, row.hold_id));
        // An executed row has itself changed the ledger, so it would fail the checks below.
        let repeated_rows = Vec::from_iter(list.rows.extract_if(.., |row| find_ordered(row).is_some()));
        if let Some(ordered) = ordered_rows.values().next().filter(|_| batch.is_some()) {
            list.retain_rows(|_| Err(format!("order {} has left this row of the signed batch out", ordered.order_id)));
        }
        let mut basis = SeizureBasis::default();
        match terms {
            HoldTerms::Hold { .. } => self.check_new_holds(&mut list, request.allow_unregistered).await?,
            HoldTerms::LiftHold => self.check_lifts(&mut list).await?,
            HoldTerms::Seize { court_account } => basis = self.check_seizures(&mut list, court_account).await?,
        }
        let has_new_rows = !list.rows.is_empty();
        let mut repetition: Option<RowRepetition> = None;
        list.rows.extend(repeated_rows);
        list.retain_rows(|row| {
            let Some(ordered) = find_ordered(row) else { return Ok(()) };
            let order_id = ordered.order_id;
            let difference = ordered.find_difference(terms, row).filter(|_| batch.is_none());
            if has_new_rows {
                let suffix = difference.map(|name| format!(", with another {name}")).unwrap_or_default();
                return Err(format!("order {order_id} already executes this row{suffix}"));
            }
            if repetition.is_none_or(|first| first.difference.is_none() && difference.is_some()) {
                repetition = Some(RowRepetition { order_id, difference });
            }
            row.amount = row.amount.or(ordered.row.amount.filter(|_| kind == OrderKind::Seize));
            Ok(())
        });
        let rows = list.rows.iter().map(|row| {
            let case =
                batch.as_ref().map_or_else(|| RowCase::from_public_case(&case_number), |batch| batch.derive_case(row));
            (row, case.compute_hash(), basis.versions.get(&row.account).copied().unwrap_or_default())
        });
        let action =
            terms.build_action(rows, basis.inquiry).ok_or_else(|| anyhow::anyhow!("a checked row lacks a value"))?;
        Ok((action, list, repetition))
    }

    /// Returns the request's document if it is a signed batch, whose key must be registered for its court.
    async fn read_batch(&self, request: &OrderRequest) -> Result<Option<VerifiedBatch>> {
        if !SignedBatch::has_magic(&request.document) {
            require!(
                !SignedBatch::has_magic(&request.targets),
                InvalidInput,
                "the list is a signed batch; enter it as a batch, which needs no other document"
            );
            return Ok(None);
        }
        require!(request.targets.is_empty(), InvalidInput, "the document is a signed batch, which has its own list");
        let batch = block_in_place(|| SignedBatch::from_bytes(&request.document)?.verify(&self.genesis));
        let batch = batch.map_err(to_input_error)?;
        block_in_place(|| batch.check_current_rules(&self.genesis)).map_err(to_input_error)?;
        let actual_kind = batch.content.terms.get_kind();
        require!(actual_kind == request.kind, InvalidInput, "the batch's kind is {actual_kind}, not {}", request.kind);
        self.ledger.check_court_key(&batch.content.case.court, batch.court_key).await?;
        Ok(Some(batch))
    }

    async fn check_new_holds(&self, list: &mut HoldList, allow_unregistered: bool) -> Result<()> {
        let accounts = Vec::from_iter(list.rows.iter().map(|row| row.account));
        let (mut statuses, now_ms) = (self.ledger.query_accounts(&accounts).await?.into_iter(), get_ledger_time_ms());
        list.retain_rows(|row| {
            if !(statuses.next().is_some_and(|status| status.is_registered) || allow_unregistered) {
                Err("no bank has registered this account".into())
            } else if row.expiry_ms.is_some_and(|expiry_ms| expiry_ms <= now_ms) {
                Err("the expiry has passed".into())
            } else {
                Ok(())
            }
        });
        Ok(())
    }

    async fn check_lifts(&self, list: &mut HoldList) -> Result<()> {
        let accounts = self.query_holds(list.rows.iter().map(|row| row.account).collect()).await?;
        list.retain_rows(|row| {
            let mut holds = accounts.get(&row.account).into_iter().flat_map(|held| &held.holds.holds);
            let hold = holds.find(|hold| Some(hold.id) == row.hold_id);
            let remaining_amount = hold.ok_or("the hold is not an active hold on this account")?.amount;
            let remaining_text = self.genesis.currency.format_amount(remaining_amount);
            let is_covered = row.amount.is_none_or(|amount| amount <= remaining_amount);
            is_covered.then_some(()).ok_or(format!("the amount exceeds the {remaining_text} that remain of the hold"))
        });
        Ok(())
    }

    async fn check_seizures(self: &Arc<Self>, list: &mut HoldList, court_account: AccountId) -> Result<SeizureBasis> {
        let is_registered =
            self.ledger.query_accounts(&[court_account]).await?.iter().all(|status| status.is_registered);
        require!(is_registered, InvalidInput, "no bank has registered the court's account {court_account}");
        list.retain_rows(|row| check_court_account(row.account, court_account));
        let mut accounts = self.query_holds(list.rows.iter().map(|row| row.account).collect()).await?;
        self.add_balances(&mut accounts, MAX_BALANCE_WAIT).await?;
        check_decrypted(&accounts)?;
        let mut versions = BTreeMap::new();
        list.retain_rows(|row| {
            let hold_id = row.hold_id.ok_or("the row names no hold")?;
            let (amount, version) = self.check_seizure_row(&accounts, (row.account, hold_id), row.amount)?;
            row.amount = Some(amount);
            versions.insert(row.account, version);
            Ok(())
        });
        // Without an inquiry no row remains, and the order is invalid.
        Ok(SeizureBasis { versions, inquiry: self.query_newest_inquiry(&accounts).await?.unwrap_or_default() })
    }

    /// Returns those of `accounts` that have an active hold.
    pub async fn select_held_accounts(&self, accounts: BTreeSet<AccountId>) -> Result<BTreeSet<AccountId>> {
        let accounts = self.query_holds(accounts).await?.into_iter();
        Ok(accounts.filter(|(_, held)| !held.holds.holds.is_empty()).map(|(account, _)| account).collect())
    }
}
