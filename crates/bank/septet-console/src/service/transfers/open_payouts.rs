//! Payouts from their authorization until an officer is told to pay, which happens once and after the ledger's note.
//!
//! A restored database can have a payout as open that was completed later, and cannot always tell that it was restored.
//! A payout that the ledger noted before the console started is therefore uncertain, and a checker settles it.
//! So is one that a second console has noted or settled.

use std::sync::Arc;

use rusqlite::{Connection, OptionalExtension as _, Row};
use septet_crypto::{Amount, Digest};
use septet_ledger::{
    BankAction, Beneficiary, LedgerEntry, PaymentReference, Sequence, WithdrawalClaim, view::GetWalletOperation,
};

use super::{
    PayingFiles, Transfers,
    payout_notes::create_settlement_note,
    payouts::{check_unpaid, format_beneficiary, read_payout},
    request_states::{DecisionSource, decide_request, find_waiting_request},
};
use crate::{
    ConsoleError, ErrorCode, Result,
    error::require,
    model::{
        OpenPayout, Page, PageQuery, Payout, PayoutCompletion, PayoutFinding, PayoutState, RequestDecision,
        RequestOutcome, TransferKind, UNKNOWN_TEXT,
    },
    service::{Officer, Permission, audit::count_audit_gaps, banks::FORMER_OPERATOR, to_ledger_error},
    storage::{RowExt as _, Search, query_rows},
    time::{format_time_with_seconds, get_block_time_ms, get_ledger_time_ms, get_time_ms},
};

const OPEN_PAYOUTS: &str = "(SELECT open_payouts.*, operations.sequence IS NOT NULL AS is_committed,
                                    reference AS search_text,
                                    (SELECT claim FROM withdrawals
                                     WHERE sequence = open_payouts.sequence AND reference = open_payouts.reference) AS claim
                             FROM open_payouts JOIN operations USING (operation_id))";

/// Logs that a checker was told of an earlier settlement, whose index is the entry's detail.
const EARLIER_SETTLEMENT_ACTION: &str = "report_earlier_settlement";

/// A certified withdrawal.
pub(crate) struct Withdrawal {
    pub reference: PaymentReference,
    pub terms: septet_ledger::Withdrawal,
    /// The escrowed output, which a return claim opens.
    pub output: septet_ledger::OutputNote,
}

fn read_open_payout(row: &Row<'_>) -> rusqlite::Result<OpenPayout> {
    let claim: Option<WithdrawalClaim> = row.parse_optional("claim")?;
    Ok(OpenPayout {
        reference: row.parse_column("reference")?,
        amount: row.parse_column("amount")?,
        beneficiary: row.get::<_, Option<String>>("beneficiary")?.or_else(|| claim.as_ref().map(format_beneficiary)),
        maker: row.get("maker")?,
        checker: row.get("checker")?,
        created_ms: row.get("created_ms")?,
        state: match (row.get("is_uncertain")?, row.get("is_committed")?) {
            (true, _) => PayoutState::Uncertain,
            (false, true) => PayoutState::Payable,
            (false, false) => PayoutState::Pending,
        },
    })
}

pub(super) fn find_open_payout(connection: &Connection, reference: PaymentReference) -> Result<Option<OpenPayout>> {
    let sql = format!("SELECT * FROM {OPEN_PAYOUTS} WHERE sequence = ? AND reference = ?");
    Ok(connection
        .query_one(&sql, (reference.sequence.0.to_string(), reference.to_string()), read_open_payout)
        .optional()?)
}

fn load_open_payout(connection: &Connection, reference: PaymentReference) -> Result<OpenPayout> {
    check_unpaid(connection, reference)?;
    find_open_payout(connection, reference)?
        .ok_or_else(|| ErrorCode::NotFound.with_message(format_args!("withdrawal {reference} has no open payout")))
}

/// Returns whether the withdrawal with `sequence` has an open or a completed payout, or an effective return.
pub(crate) fn has_payout_record(connection: &Connection, sequence: Sequence) -> Result<bool> {
    let sql = "SELECT 1 FROM payouts WHERE sequence = ?1 UNION ALL SELECT 1 FROM open_payouts WHERE sequence = ?1
               UNION ALL SELECT 1 FROM returns WHERE sequence = ?1 AND is_effective";
    Ok(connection.prepare_cached(sql)?.exists([sequence.0])?)
}

/// Returns whether a restore and a restart of the ledger may together have lost every trace of a payout of `reference`.
pub(super) fn is_untraceable(connection: &Connection, reference: PaymentReference) -> Result<bool> {
    let sql = "SELECT first_traceable_sequence FROM console_state";
    Ok(reference.sequence.0 < connection.query_one(sql, (), |row| row.get(0))?)
}

pub(super) fn to_uncertainty_error(payout: &OpenPayout) -> ConsoleError {
    let owner = if payout.maker.as_deref() == Some(FORMER_OPERATOR) { "former operator" } else { "bank" };
    ErrorCode::AlreadyPaidOut.with_message(format_args!(
        "the ledger shows a payout of withdrawal {} at {}, and the console cannot tell whether the money was sent; a \
         checker looks it up in the {owner}'s accounts and in any payout files, and settles it under Withdrawals, or with \
         `septet customer complete-payout --finding sent` or `--finding not_sent`",
        payout.reference,
        format_time_with_seconds(payout.created_ms)
    ))
}

fn check_beneficiary(OpenPayout { reference, beneficiary, .. }: &OpenPayout) -> Result<()> {
    require!(
        beneficiary.is_some(),
        Conflict,
        "the beneficiary of withdrawal {reference} is unknown; a maker must enter the customer's claim first"
    );
    Ok(())
}

fn create_needless_finding_error(reference: PaymentReference) -> ConsoleError {
    ErrorCode::Conflict
        .with_message(format_args!("nobody was told to pay withdrawal {reference}, so complete it without a finding"))
}

impl Transfers {
    pub fn derive_payout_id(&self, reference: PaymentReference) -> Digest {
        BankAction::RecordPayout(reference.sequence).compute_id(&self.genesis.get_ledger_id(), self.bank)
    }

    /// Returns the withdrawal that the entry with `sequence` makes, if any.
    pub async fn find_withdrawal(&self, sequence: Sequence) -> Result<Option<Withdrawal>> {
        let Some(committed) = self.ledger.query_ledger(GetWalletOperation(sequence)).await? else { return Ok(None) };
        committed.verify(&self.directory.committees).map_err(anyhow::Error::from)?;
        let Some(body) = committed.operation.to_proven_body() else { return Ok(None) };
        let reference = committed.certificate.entry.to_reference();
        Ok(body.get_withdrawal().zip(body.get_escrow()).map(|(terms, (_, &output))| Withdrawal {
            reference,
            terms,
            output,
        }))
    }

    /// Records that the ledger noted a payout of `withdrawal` in `entry`, unless the database knows that.
    pub fn insert_uncertain_payout(
        &self,
        connection: &Connection,
        withdrawal: &Withdrawal,
        entry: LedgerEntry,
    ) -> Result<()> {
        let reference = withdrawal.reference;
        if has_payout_record(connection, reference.sequence)? {
            return Ok(());
        }
        let sql = "INSERT OR IGNORE INTO operations (operation_id, sequence) VALUES (?, ?)";
        // A payout whose operation is stored has been charged.
        if connection.execute(sql, (self.derive_payout_id(reference).to_string(), entry.sequence.0))? > 0 {
            self.charge_recovered_transfer(connection, withdrawal.terms.amount.into(), entry.time_ms)?;
        }
        self.insert_recovered_payout(connection, withdrawal, entry.time_ms, true)?;
        if entry.sequence.0 < self.banks.get_takeover_sequence() {
            let sql = "UPDATE open_payouts SET maker = ? WHERE sequence = ?";
            connection.execute(sql, (FORMER_OPERATOR, reference.sequence.0))?;
        }
        Ok(())
    }

    /// Opens the payout of a stored operation, and approves its request.
    fn insert_recovered_payout(
        &self,
        connection: &Connection,
        withdrawal: &Withdrawal,
        created_ms: u64,
        is_uncertain: bool,
    ) -> Result<()> {
        let reference = withdrawal.reference;
        let request = find_waiting_request(connection, TransferKind::Payout, &reference.to_string())?;
        let request = request.as_ref();
        if let Some(request) = request {
            let source = DecisionSource::Ledger { officer: UNKNOWN_TEXT, time_ms: created_ms };
            decide_request(connection, request.request_number, RequestOutcome::Approved, source)?;
        }
        let amount = Amount::from(withdrawal.terms.amount);
        connection.execute(
            "INSERT INTO open_payouts
                 (sequence, reference, amount, beneficiary, maker, checker, request_number, created_ms, operation_id,
                  is_uncertain)
             VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?)",
            (
                reference.sequence.0,
                reference.to_string(),
                amount.to_string(),
                request.map(|request| &request.transfer.payee),
                request.map(|request| &request.maker),
                request.map(|_| UNKNOWN_TEXT),
                request.map(|request| request.request_number),
                created_ms,
                self.derive_payout_id(reference).to_string(),
                is_uncertain,
            ),
        )?;
        let amount = self.genesis.currency.format_amount(amount);
        self.audit_log.get_audit_writer().log_console_action(connection, "recover_payout", reference, amount)
    }

    /// Opens the payouts of which release 0.1.0 has stored only the operation, and which the ledger has not noted.
    pub async fn open_interrupted_payouts(&self) -> Result<()> {
        let sql = "SELECT pending_action FROM operations WHERE pending_action IS NOT NULL";
        let read_action = |row: &Row<'_>| row.decode_column("pending_action");
        for action in self.storage.records.read(|connection| query_rows(connection, sql, (), read_action))? {
            if let BankAction::RecordPayout(sequence) = action
                && !self.storage.records.read(|connection| has_payout_record(connection, sequence))?
                && let Some(withdrawal) = self.find_withdrawal(sequence).await?
            {
                let records = &self.storage.records;
                records
                    .write(|connection| self.insert_recovered_payout(connection, &withdrawal, get_time_ms(), false))?;
            }
        }
        Ok(())
    }

    pub fn mark_uncertain_payouts(&self) -> Result<()> {
        let sql = "UPDATE open_payouts SET is_uncertain = TRUE
                   WHERE (SELECT sequence FROM operations WHERE operation_id = open_payouts.operation_id) IS NOT NULL";
        self.storage.records.write(|connection| Ok(connection.execute(sql, ()).map(drop)?))
    }

    pub fn list_open_payouts(&self, officer: &Officer, query: &PageQuery) -> Result<Page<OpenPayout>> {
        officer.check_permission(Permission::ViewCustomers)?;
        self.audit_log.log_page_view(officer, "list_open_payouts", "", query)?;
        let mut search = Search::new(OPEN_PAYOUTS);
        search.add_words(&query.search)?;
        self.storage.records.read(|connection| search.read_page(connection, "created_ms", query, read_open_payout))
    }

    pub fn count_open_payouts(&self, officer: &Officer) -> Result<usize> {
        officer.check_permission(Permission::ViewCustomers)?;
        self.storage.records.read(|connection| Search::new("open_payouts").count_rows(connection))
    }

    pub fn get_open_payout(&self, officer: &Officer, reference: PaymentReference) -> Result<OpenPayout> {
        officer.check_permission(Permission::ViewCustomers)?;
        self.audit_log.log_view(officer, "view_open_payout", reference, "")?;
        self.storage.records.read(|connection| load_open_payout(connection, reference))
    }

    /// Returns another console's rejection of the request that this console has approved for the payout of `reference`.
    pub fn find_payout_rejection(&self, reference: PaymentReference) -> Result<Option<RequestDecision>> {
        let text = reference.to_string();
        self.storage.records.read(|connection| self.find_overruling_rejection(connection, TransferKind::Payout, &text))
    }

    /// Completes an open payout. It succeeds once, and the officer then pays unless its finding says that it was sent.
    pub async fn complete_payout(
        self: &Arc<Self>,
        officer: &Officer,
        reference: PaymentReference,
        completion: PayoutCompletion,
    ) -> Result<Payout> {
        officer.check_permission(if completion.finding.is_some() {
            Permission::ApproveTransfers
        } else {
            Permission::CompletePayouts
        })?;
        let payout = self.close_payout(officer, reference, completion).await;
        self.log_refused_payout(officer, reference, payout).await
    }

    /// Returns whether the ledger shows that another console may have told an officer to pay `reference`.
    async fn is_payout_contested(&self, reference: PaymentReference) -> Result<bool> {
        let note = BankAction::RecordPayout(reference.sequence);
        let entry = self.ledger.find_action_entry(&note).await?;
        let entry =
            entry.ok_or_else(|| to_ledger_error(format_args!("it lacks the payout of withdrawal {reference}")))?;
        Ok(!self.ledger.is_own_entry(note, &entry)? || self.find_foreign_settlement(reference).await?.is_some())
    }

    /// Returns the index and the entry of the newest settlement of `reference`, unless this process has made it.
    pub(super) async fn find_foreign_settlement(
        &self,
        reference: PaymentReference,
    ) -> Result<Option<(u64, LedgerEntry)>> {
        let newest = (0..).zip(self.list_payout_notes(reference).await?.into_iter().skip(1)).last();
        let Some((index, entry)) = newest else { return Ok(None) };
        Ok(if self.ledger.is_own_entry(create_settlement_note(reference, index), &entry)? { None } else { newest })
    }

    /// Returns the number of earlier settlements of `reference` that this console has reported to a checker.
    pub fn count_reported_settlements(&self, reference: PaymentReference) -> Result<u64> {
        let sql =
            "SELECT coalesce(max(CAST(detail AS INTEGER)) + 1, 0) FROM audit_log WHERE action = ? AND subject = ?";
        let values = (EARLIER_SETTLEMENT_ACTION, reference.to_string());
        self.storage.records.read(|connection| Ok(connection.query_one(sql, values, |row| row.get(0))?))
    }

    /// Commits the note that follows the `earlier_count` settlements that `officer` has ruled out, and returns its index.
    ///
    /// Of two consoles that submit one note, only the first succeeds. The other tells `officer` of that settlement.
    async fn commit_settlement(
        self: &Arc<Self>,
        officer: &Officer,
        reference: PaymentReference,
        earlier_count: u64,
    ) -> Result<u64> {
        // A gap in the indexes would hide this note from other consoles.
        require!(
            earlier_count <= self.count_reported_settlements(reference)?,
            Conflict,
            "earlier_settlement_count is {earlier_count}, more than this console has reported for withdrawal {reference}"
        );
        // The officers of a return may have ruled out the note of a failed attempt, so each attempt commits a new one.
        let mut index = earlier_count;
        for entry in self.list_payout_notes(reference).await?.iter().skip(1 + earlier_count as usize) {
            if !self.ledger.is_own_entry(create_settlement_note(reference, index), entry)? {
                break;
            }
            index += 1;
        }
        let note = create_settlement_note(reference, index);
        let operation_id =
            self.storage.records.write(|connection| self.operations.insert_operation(connection, note))?;
        self.operations.commit_operation(operation_id).await?;
        self.ledger.wait_for_current_ledger().await?;
        let Some((index, entry)) = self.find_foreign_settlement(reference).await? else { return Ok(index) };
        self.audit_log.log_export(officer, EARLIER_SETTLEMENT_ACTION, reference, index)?;
        Err(ErrorCode::AlreadyPaidOut.with_message(format_args!(
            "do not pay: a checker settled withdrawal {reference} as not sent at {}, at another console or before a \
             restart, and may have been told to pay; settle it again only after asking the other checkers, and \
             looking it up in the bank's accounts again; then tick the box, or pass --earlier-settlement-count {}",
            format_time_with_seconds(entry.time_ms),
            index + 1
        )))
    }

    /// Commits the payout's note, and makes the payout uncertain unless only this console can complete it.
    ///
    /// Before a finding tells an officer to pay, it leaves a trace of that for any other console. Returns the number of
    /// payout notes up to and including the one that permits this payment.
    async fn confirm_payout(
        self: &Arc<Self>,
        officer: &Officer,
        reference: PaymentReference,
        completion: PayoutCompletion,
    ) -> Result<u64> {
        let records = &self.storage.records;
        self.operations.commit_operation(self.derive_payout_id(reference)).await?;
        self.operations.read_current_actions().await?;
        // A console discards its return if a file precedes the return's note, and that file may have paid.
        if completion.finding != Some(PayoutFinding::Sent) || self.read_paying_files(reference)?.is_none() {
            self.check_no_effective_return(reference).await?;
        }
        let is_uncertain = || -> Result<bool> {
            Ok(records.read(|connection| load_open_payout(connection, reference))?.state == PayoutState::Uncertain)
        };
        if !is_uncertain()? && self.is_payout_contested(reference).await? {
            let sql = "UPDATE open_payouts SET is_uncertain = TRUE WHERE sequence = ?";
            records.write(|connection| Ok(connection.execute(sql, [reference.sequence.0])?))?;
        }
        self.audit_log.check_newest_anchor().await?;
        if completion.finding == Some(PayoutFinding::NotSent) {
            // A payout that becomes uncertain after this check must not be settled without a note.
            if !is_uncertain()? {
                return Err(create_needless_finding_error(reference));
            }
            check_beneficiary(&records.read(|connection| load_open_payout(connection, reference))?)?;
            let check_files = |connection: &Connection| {
                self.check_unpaid_file(connection, reference, completion.unpaid_file.as_deref())
            };
            records.read(check_files)?;
            let earlier_count = completion.earlier_settlement_count.unwrap_or(0).into();
            let settlement_count = self.commit_settlement(officer, reference, earlier_count).await? + 1;
            self.check_no_effective_return(reference).await?;
            self.audit_log.commit_anchor().await?;
            self.operations.read_committed_actions().await?;
            records.read(check_files)?;
            return Ok(1 + settlement_count);
        }
        Ok(1)
    }

    async fn close_payout(
        self: &Arc<Self>,
        officer: &Officer,
        reference: PaymentReference,
        completion: PayoutCompletion,
    ) -> Result<Payout> {
        self.storage.records.read(|connection| load_open_payout(connection, reference))?;
        let finding = completion.finding;
        let note_count =
            self.confirm_payout(officer, reference, completion).await.map_err(|error| match error.code {
                ErrorCode::AlreadyPaidOut | ErrorCode::AlreadyReturned | ErrorCode::Conflict => error,
                code => code.with_message(format_args!(
                    "do not pay yet: the payout is stored as open, and the ledger has not confirmed it; repeat the \
                 request, or complete it later under Withdrawals ({error})"
                )),
            })?;
        self.storage.records.write(|connection| {
            let payout = load_open_payout(connection, reference)?;
            let action = match (payout.state == PayoutState::Uncertain, finding) {
                (false, None) => "complete_payout",
                (true, Some(PayoutFinding::NotSent)) => "settle_unsent_payout",
                (true, Some(PayoutFinding::Sent)) => "settle_sent_payout",
                (true, None) => return Err(to_uncertainty_error(&payout)),
                (false, Some(_)) => return Err(create_needless_finding_error(reference)),
            };
            if finding != Some(PayoutFinding::Sent) {
                check_beneficiary(&payout)?;
            }
            if finding == Some(PayoutFinding::NotSent) {
                if let Some(PayingFiles { message_id, .. }) = self.find_paying_files(connection, reference)? {
                    self.audit_log.log_officer_action(
                        connection,
                        officer,
                        "confirm_unpaid_file",
                        reference,
                        message_id,
                    )?;
                }
                connection
                    .execute("UPDATE payouts SET file_end_ms = NULL WHERE sequence = ?", [reference.sequence.0])?;
            }
            let sql = "DELETE FROM open_payouts WHERE sequence = ? RETURNING request_number";
            let request_number: Option<u64> = connection.query_one(sql, [reference.sequence.0], |row| row.get(0))?;
            let amount = self.genesis.currency.format_amount(payout.amount);
            self.audit_log.log_officer_action(connection, officer, action, reference, amount)?;
            let [beneficiary, maker] =
                [&payout.beneficiary, &payout.maker].map(|text| text.as_deref().unwrap_or(UNKNOWN_TEXT));
            // Release 0.3.0 accepted any text as a beneficiary, and a file can have only an account.
            let is_paid_by_file = self.directory.config.console.pays_by_file
                && finding != Some(PayoutFinding::Sent)
                && beneficiary.parse::<Beneficiary>().is_ok();
            let (paid_ms, payer) = match finding {
                Some(PayoutFinding::Sent) => (payout.created_ms, UNKNOWN_TEXT),
                // By a wrong clock, the payout would be in a period that is already exported, or in a distant one.
                _ if is_paid_by_file => (get_block_time_ms(), officer.username.as_str()),
                _ => (get_ledger_time_ms(), officer.username.as_str()),
            };
            let sql = "INSERT INTO payouts
                           (sequence, reference, amount, beneficiary, maker, checker, created_ms, payer, request_number,
                            gap_count, settler, file_note_count)
                       VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?)
                       ON CONFLICT (sequence) DO UPDATE SET created_ms = excluded.created_ms, payer = excluded.payer,
                           gap_count = excluded.gap_count, settler = excluded.settler,
                           file_note_count = excluded.file_note_count
                       RETURNING *";
            let values = (
                reference.sequence.0,
                reference.to_string(),
                payout.amount.to_string(),
                beneficiary,
                maker,
                &payout.checker,
                paid_ms,
                payer,
                request_number,
                count_audit_gaps(connection)?,
                finding.map(|_| &officer.username),
                is_paid_by_file.then_some(note_count),
            );
            Ok(connection.query_one(sql, values, read_payout)?)
        })
    }
}
