//! Reads and writes the stored parts of an order.

use borsh::BorshDeserialize;
use rusqlite::{Connection, OptionalExtension as _, Row, named_params};
use septet_crypto::{Digest, OrderId, encode, hash_value};
use septet_escrow::ResultPublicKey;
use septet_ledger::{Order, OrderAction, TargetLabel};
use septet_messages::console::{IntakeDetails, Proposal, SignedProposal};
use tokio::task::block_in_place;

use super::OrderStore;
use crate::{
    ErrorCode, Result,
    matching::derive_case_key,
    model::{OrderRecord, Period, parse_text},
    service::is_control_character,
    storage::RowExt as _,
    time::MAX_TIME_MS,
};

/// Converts a row of the view `order_states`.
pub(crate) fn read_order(row: &Row<'_>) -> rusqlite::Result<OrderRecord> {
    Ok(OrderRecord {
        order_id: row.parse_column("order_id")?,
        kind: parse_text(row.get_ref("kind")?.as_str()?).map_err(rusqlite::types::FromSqlError::other)?,
        status: row.parse_column("status")?,
        proposer: row.get_bank("proposer")?,
        court: row.get("court")?,
        case_number: row.get("case_number")?,
        legal_basis: row.get("legal_basis")?,
        served_ms: row.get("served_ms")?,
        deadline_ms: row.get("deadline_ms")?,
        approval_deadline_ms: row.get("approval_deadline_ms")?,
        document_name: row.get("document_name")?,
        document_hash: row.parse_column("document_hash")?,
        target_count: row.get("target_count")?,
        excluded_row_count: row.get("excluded_row_count")?,
        target_error: row.get("target_error")?,
        period: row
            .get::<_, Option<u64>>("period_start_ms")?
            .zip(row.get("period_end_ms")?)
            .map(|(start_ms, end_ms)| Period { start_ms, end_ms }),
        person: row.decode_optional("person")?,
        recipients: row.decode_optional("recipients")?,
        lifts: row.parse_optional("lifts")?,
        lifted_by: row.parse_optional("lifted_by")?,
        repeats: row.parse_optional("repeats")?,
        maker: row.get("maker")?,
        checker: row.get("checker")?,
        own_decision: row.parse_optional("own_decision")?,
        approval_count: row.get("approval_count")?,
        rejection_count: row.get("rejection_count")?,
        withdrawal_reason: row.get("withdrawal_reason")?,
        ledger_rejection: row.get("ledger_rejection")?,
        sequence: row.get("sequence")?,
        committed_ms: row.get("committed_ms")?,
        batch_key: row.parse_optional("batch_key")?,
        refused_row_count: row.get("refused_row_count")?,
    })
}

pub(crate) fn find_order(connection: &Connection, order_id: OrderId) -> Result<Option<OrderRecord>> {
    let mut statement = connection.prepare_cached("SELECT * FROM order_states WHERE order_id = ?")?;
    Ok(statement.query_one([order_id.to_string()], read_order).optional()?)
}

pub(crate) fn load_order(connection: &Connection, order_id: OrderId) -> Result<OrderRecord> {
    find_order(connection, order_id)?
        .ok_or_else(|| ErrorCode::NotFound.with_message(format_args!("this bank has no order {order_id}")))
}

/// The large parts of an order.
pub(crate) struct OrderContent {
    pub order_id: OrderId,
    pub signed_proposal: SignedProposal,
    pub targets: Vec<TargetLabel>,
    /// `None` if the console already has the document of another order.
    pub document: Option<Vec<u8>>,
    /// The verified signer of the document, if that is a batch.
    pub batch_key: Option<ResultPublicKey>,
}

/// Returns the hash that identifies an order when any bank enters it again, however it spells the court and case.
pub(crate) fn compute_intake_hash(Order { case, document_hash, action, .. }: &Order) -> String {
    hash_value("septet/console/intake/v2", &(derive_case_key(&case.case_number), document_hash, action)).to_string()
}

/// Returns the hash that releases up to 0.4.0 stored in place of [`compute_intake_hash`], for this bank's own orders.
pub(crate) fn compute_legacy_intake_hash(Order { case, document_hash, action, .. }: &Order) -> String {
    hash_value("septet/console/intake/v1", &(case, document_hash, action)).to_string()
}

/// If `lift_id` names a freeze that is lifted, ends the other lifts of that freeze, which the ledger would refuse.
pub(crate) fn end_redundant_lifts(connection: &Connection, lift_id: OrderId) -> Result<()> {
    let sql = "UPDATE orders SET ledger_rejection = 'order ' || freeze.lifted_by || ' has already lifted the freeze'
               FROM orders AS freeze
               WHERE freeze.order_id = (SELECT lifts FROM orders WHERE order_id = ?) AND freeze.lifted_by NOTNULL
                   AND orders.lifts = freeze.order_id AND orders.sequence IS NULL AND orders.withdrawal_reason IS NULL";
    Ok(connection.prepare_cached(sql)?.execute([lift_id.to_string()]).map(drop)?)
}

impl OrderStore {
    /// Inserts the row of `order` unless it exists. `time_ms` stands for its times until a proposal supplies them.
    pub fn insert_order(&self, connection: &Connection, order_id: OrderId, order: &Order, time_ms: u64) -> Result<()> {
        let (recipients, period) = (order.get_recipients(), Period::from_order(order));
        let lifts = match &order.action {
            OrderAction::Unfreeze { freeze_order_id } => Some(freeze_order_id.to_string()),
            _ => None,
        };
        let [court, case_number] =
            [&order.case.court, &order.case.case_number].map(|text| text.replace(is_control_character, "\u{fffd}"));
        let mut statement = connection.prepare_cached(
            "INSERT OR IGNORE INTO orders (order_id, kind, proposer, court, case_number, approval_deadline_ms,
                 document_hash, target_count, recipients, lifts, is_recipient, search_text, served_ms, deadline_ms,
                 period_start_ms, period_end_ms)
             VALUES (:order_id, :kind, :proposer, :court, :case_number, :approval_deadline_ms,
                 :document_hash, :target_count, :recipients, :lifts, :is_recipient, :search_text, :time_ms, :time_ms,
                 :period_start_ms, :period_end_ms)",
        )?;
        statement.execute(named_params! {
            ":order_id": order_id.to_string(),
            ":kind": order.get_kind().to_string(),
            ":proposer": order.proposer.get(),
            ":court": court,
            ":case_number": case_number,
            ":approval_deadline_ms": order.approval_deadline_ms.min(MAX_TIME_MS),
            ":document_hash": order.document_hash.to_string(),
            ":target_count": order.count_targets(),
            ":recipients": recipients.map(encode),
            ":lifts": lifts,
            ":is_recipient": recipients.is_some_and(|recipients| recipients.banks.contains(&self.bank)),
            ":search_text": format!("{court} {case_number}").to_lowercase(),
            ":time_ms": time_ms,
            ":period_start_ms": period.map(|period| period.start_ms),
            ":period_end_ms": period.map(|period| period.end_ms),
        })?;
        Ok(())
    }

    /// Inserts or updates the row of an order whose content is stored.
    pub fn insert_proposal(
        &self,
        connection: &Connection,
        content: &OrderContent,
        target_error: Option<&str>,
    ) -> Result<()> {
        let Proposal { order, details, person } = &content.signed_proposal.proposal;
        let IntakeDetails { repeats, legal_basis, served_ms, deadline_ms, document_name, list_report } = details;
        self.insert_order(connection, content.order_id, order, *served_ms)?;
        let search_text = format!("{} {} {legal_basis}", order.case.court, order.case.case_number).to_lowercase();
        let mut statement = connection.prepare_cached(
            "UPDATE orders
             SET legal_basis = ?, served_ms = ?, deadline_ms = ?, document_name = ?, excluded_row_count = ?,
                 target_error = ?, search_text = ?, intake_hash = ?, batch_key = ?, person = ?, repeats = ?
             WHERE order_id = ?",
        )?;
        statement.execute((
            legal_basis,
            served_ms,
            deadline_ms,
            document_name,
            list_report.excluded_row_count,
            target_error,
            search_text,
            compute_intake_hash(order),
            content.batch_key.map(|key| key.to_string()),
            person.as_ref().map(|salted| encode(&salted.person)),
            repeats.map(|order_id| order_id.to_string()),
            content.order_id.to_string(),
        ))?;
        end_redundant_lifts(connection, content.order_id)
    }

    /// Stores `content`. An existing proposal and target list are kept unless `must_replace` is set.
    pub fn store_content(&self, content: &OrderContent, must_replace: bool) -> Result<()> {
        let (order_id, document_hash) =
            (content.order_id.to_string(), content.signed_proposal.proposal.order.document_hash);
        let (document, proposal, targets) = block_in_place(|| {
            (content.document.as_ref().map(encode), encode(&content.signed_proposal), encode(&content.targets))
        });
        self.storage.content.write(|connection| {
            if let Some(document) = document {
                connection
                    .prepare_cached("INSERT OR IGNORE INTO documents VALUES (?, ?)")?
                    .execute((document_hash.to_string(), document))?;
            }
            let sql = "INSERT INTO proposals VALUES (NULL, ?1, ?2, ?3)
                       ON CONFLICT DO UPDATE SET proposal = ?2, targets = ?3 WHERE ?4";
            connection.prepare_cached(sql)?.execute((&order_id, proposal, targets, must_replace))?;
            connection.prepare_cached("INSERT OR IGNORE INTO unindexed_proposals VALUES (?)")?.execute([&order_id])?;
            Ok(())
        })
    }

    /// Decodes the one column that `sql` selects for `row_key`.
    fn load_content<T: BorshDeserialize>(&self, sql: &str, row_key: &str) -> Result<T> {
        let read_row = |row: &Row<'_>| row.decode_column(row.as_ref().column_name(0)?);
        let content = self
            .storage
            .content
            .read(|connection| Ok(connection.prepare_cached(sql)?.query_one([row_key], read_row).optional()?))?;
        content.ok_or_else(|| {
            ErrorCode::Unavailable.with_message("the order's document and targets have not reached this bank yet")
        })
    }

    pub fn load_proposal(&self, order_id: OrderId) -> Result<SignedProposal> {
        self.load_content("SELECT proposal FROM proposals WHERE order_id = ?", &order_id.to_string())
    }

    pub fn load_targets(&self, order_id: OrderId) -> Result<Vec<TargetLabel>> {
        self.load_content("SELECT targets FROM proposals WHERE order_id = ?", &order_id.to_string())
    }

    /// Like [`Self::load_targets`], but a list that has not arrived is empty.
    pub fn find_targets(&self, order_id: OrderId) -> Result<Vec<TargetLabel>> {
        match self.load_targets(order_id) {
            Err(error) if error.code == ErrorCode::Unavailable => Ok(Vec::new()),
            result => result,
        }
    }

    /// Returns the ambiguities that the proposer has accepted, or none if the proposal has not arrived.
    pub fn find_ambiguities(&self, order_id: OrderId) -> Result<Vec<String>> {
        match self.load_proposal(order_id) {
            Err(error) if error.code == ErrorCode::Unavailable => Ok(Vec::new()),
            result => Ok(result?.proposal.details.list_report.ambiguities),
        }
    }

    pub fn load_document(&self, document_hash: Digest) -> Result<Vec<u8>> {
        self.load_content("SELECT document FROM documents WHERE document_hash = ?", &document_hash.to_string())
    }
}
