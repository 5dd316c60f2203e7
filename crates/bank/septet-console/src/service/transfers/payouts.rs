//! Checks withdrawal claims, and authorizes their payouts. [`super::open_payouts`] completes them.

use std::sync::Arc;

use rusqlite::{Connection, OptionalExtension as _, Row};
use septet_ledger::{BankAction, Beneficiary, PaymentReference, WithdrawalClaim};

use super::{
    Transfers,
    open_payouts::{Withdrawal, find_open_payout, has_payout_record, is_untraceable, to_uncertainty_error},
    requests::Authorization,
    returns::check_no_return,
};
use crate::{
    ConsoleError, ErrorCode, Result,
    error::require,
    matching::SearchPattern,
    model::{Page, PageQuery, Payout, PayoutState, Transfer, TransferKind, UNKNOWN_TEXT},
    service::{Officer, Permission, audit::count_audit_gaps, is_control_character},
    storage::{IndexedTable, RowExt as _},
    time::{format_time_with_seconds, get_block_time_ms},
};

const PAYOUTS: IndexedTable = IndexedTable {
    table: "payouts",
    view: "payouts",
    number_column: "payout_number",
    index: "payout_search",
    amount_column: Some("amount"),
};

pub(super) fn read_payout(row: &Row<'_>) -> rusqlite::Result<Payout> {
    Ok(Payout {
        reference: row.parse_column("reference")?,
        amount: row.parse_column("amount")?,
        beneficiary: row.get("beneficiary")?,
        maker: row.get("maker")?,
        checker: row.get("checker")?,
        settler: row.get("settler")?,
        created_ms: row.get("created_ms")?,
        is_returned: row.get("is_returned")?,
        is_lost: row.get::<_, i64>("sequence")? < 0,
        is_paid_by_file: row.get::<_, Option<u64>>("file_note_count")?.is_some(),
    })
}

pub(super) fn parse_payout_reference(transfer: &Transfer) -> Result<PaymentReference> {
    Ok(transfer.reference.parse().map_err(anyhow::Error::from)?)
}

/// Returns the canonical form of the beneficiary `text`.
fn parse_beneficiary(text: &str) -> Result<String> {
    let beneficiary = text.parse::<Beneficiary>().map_err(|error| {
        ErrorCode::InvalidInput.with_message(format_args!(
            "the withdrawal cannot be paid out, but it can be returned to the customer: {error}"
        ))
    })?;
    Ok(beneficiary.get_canonical_form().to_owned())
}

/// Returns the beneficiary of `claim` for an officer. It can be an invalid one, which an earlier release may have paid.
pub(super) fn format_beneficiary(claim: &WithdrawalClaim) -> String {
    parse_beneficiary(&claim.beneficiary)
        .unwrap_or_else(|_| claim.beneficiary.replace(is_control_character, "\u{fffd}"))
}

struct CompletedPayout {
    payout: Payout,
    /// The officer who was told to pay. Releases up to 0.2.0 stored neither this nor `gap_count`.
    payer: Option<String>,
    /// The result of [`count_audit_gaps`] at the completion.
    gap_count: Option<u64>,
    file_end_ms: Option<u64>,
}

/// Returns the payout of `reference`, unless it is open or reopened.
fn find_payout(connection: &Connection, reference: PaymentReference) -> Result<Option<CompletedPayout>> {
    let sql =
        "SELECT * FROM payouts WHERE sequence = ?1 AND NOT EXISTS (SELECT 1 FROM open_payouts WHERE sequence = ?1)";
    let read_row = |row: &Row<'_>| {
        Ok(CompletedPayout {
            payout: read_payout(row)?,
            payer: row.get("payer")?,
            gap_count: row.get("gap_count")?,
            file_end_ms: row.get("file_end_ms")?,
        })
    };
    Ok(connection.query_one(sql, [reference.sequence.0.to_string()], read_row).optional()?)
}

/// Fails if the withdrawal `reference` is paid out, or is to be returned.
pub(super) fn check_unpaid(connection: &Connection, reference: PaymentReference) -> Result<()> {
    check_no_return(connection, reference)?;
    let Some(CompletedPayout { payout, payer, file_end_ms, .. }) = find_payout(connection, reference)? else {
        return Ok(());
    };
    let time = format_time_with_seconds(payout.created_ms);
    Err(ErrorCode::AlreadyPaidOut.with_message(match payer.as_deref() {
        Some(UNKNOWN_TEXT) => {
            format!("withdrawal {reference} was already paid out at {time}, as a checker has confirmed")
        }
        Some(payer) if payout.is_paid_by_file => {
            let file = match file_end_ms {
                Some(end_ms) => format!("the payout file that ends at {}", format_time_with_seconds(end_ms)),
                None => "the next payout file".into(),
            };
            format!("{payer} recorded the payout of withdrawal {reference} at {time}, and {file} pays it")
        }
        Some(payer) => format!("withdrawal {reference} was already paid out by {payer} at {time}"),
        None => format!(
            "withdrawal {reference} was already paid out at {time}; the audit log names the officer who completed \
             the payout, and the bank's accounts show whether the money was sent"
        ),
    }))
}

/// Fails if the payout of `reference` is complete or uncertain.
pub(super) fn check_payable(connection: &Connection, reference: PaymentReference) -> Result<()> {
    check_unpaid(connection, reference)?;
    let uncertain = find_open_payout(connection, reference)?.filter(|payout| payout.state == PayoutState::Uncertain);
    uncertain.map_or(Ok(()), |payout| Err(to_uncertainty_error(&payout)))
}

impl Transfers {
    /// Returns `result`, and logs it if it refuses a second payout of `reference`.
    ///
    /// The officer who was told to pay may have lost that response, so the refusal repeats it to that officer alone.
    /// It does not if a second or restored console may have settled the payout since.
    pub(super) async fn log_refused_payout<T>(
        &self,
        officer: &Officer,
        reference: PaymentReference,
        result: Result<T>,
    ) -> Result<T> {
        let Err(mut error @ ConsoleError { code: ErrorCode::AlreadyPaidOut, .. }) = result else { return result };
        self.audit_log.log_export(officer, "refuse_second_payout", reference, "")?;
        let payout = self.storage.records.read(|connection| find_payout(connection, reference))?;
        if let Some(CompletedPayout { payout, payer: Some(payer), gap_count, .. }) = payout
            && payer == officer.username
            && !payout.is_paid_by_file
        {
            let is_ledger_current = self.ledger.wait_for_current_ledger().await.is_ok();
            if is_ledger_current {
                self.check_no_effective_return(reference).await?;
            }
            let is_log_verified = is_ledger_current
                && self.audit_log.check_newest_anchor().await.is_ok()
                && self.find_foreign_settlement(reference).await.is_ok_and(|settlement| settlement.is_none());
            let terms = format!("{} to {}", self.genesis.currency.format_amount(payout.amount), payout.beneficiary);
            error.message += &if is_log_verified && gap_count == Some(self.storage.records.read(count_audit_gaps)?) {
                format!(
                    "; your earlier request succeeded, and you alone were told to pay {terms}; if you have not sent \
                     that money yet, send it now, once"
                )
            } else {
                format!(
                    "; a second or restored console may have told another officer to pay it since, so do not pay \
                     {terms} unless a checker finds in the bank's accounts that nobody has sent it"
                )
            };
        }
        Err(error)
    }

    /// Records the payout of `reference` as uncertain if the current ledger has it and the database does not.
    pub(super) async fn recover_payout(&self, reference: PaymentReference) -> Result<()> {
        self.operations.read_current_actions().await?;
        if let Some(entry) = self.ledger.find_action_entry(&BankAction::RecordPayout(reference.sequence)).await?
            && let Some(withdrawal) = self.find_withdrawal(reference.sequence).await?
        {
            let records = &self.storage.records;
            records.write(|connection| self.insert_uncertain_payout(connection, &withdrawal, entry))?;
        }
        Ok(())
    }

    /// Returns the certified withdrawal `reference` of the current ledger, if this bank pays it.
    pub(super) async fn load_claimed_withdrawal(&self, reference: PaymentReference) -> Result<Withdrawal> {
        // The customer may hold a certificate that this bank's validator has not executed yet.
        self.recover_payout(reference).await?;
        let withdrawal = self.find_withdrawal(reference.sequence).await?;
        let withdrawal = withdrawal.filter(|withdrawal| withdrawal.reference == reference).ok_or_else(|| {
            ErrorCode::NotFound.with_message(format_args!("the ledger has no withdrawal {reference}"))
        })?;
        let paying_bank = withdrawal.terms.paying_bank;
        let bank_name = self.banks.get_bank_name(paying_bank);
        require!(paying_bank == self.bank, Forbidden, "withdrawal {reference} is payable by {bank_name}");
        Ok(withdrawal)
    }

    /// Returns the payout that `claim` would record, if it opens an unpaid, certified withdrawal at this bank.
    pub async fn check_claim(&self, officer: &Officer, claim: &WithdrawalClaim) -> Result<Transfer> {
        officer.check_permission(Permission::MakePayouts)?;
        let reference = claim.reference;
        let withdrawal = self.load_claimed_withdrawal(reference).await?;
        require!(
            claim.compute_commitment() == withdrawal.terms.beneficiary_commitment,
            InvalidInput,
            "the claim's beneficiary is not the one that withdrawal {reference} commits to"
        );
        self.check_no_effective_return(reference).await?;
        let payee = format_beneficiary(claim);
        let verdict = self.storage.records.write(|connection| {
            let sql = "UPDATE open_payouts SET beneficiary = ? WHERE sequence = ? AND beneficiary IS NULL";
            if connection.execute(sql, (&payee, reference.sequence.0))? > 0 {
                self.audit_log.log_officer_action(connection, officer, "enter_claim", reference, "")?;
            }
            Ok(check_payable(connection, reference))
        })?;
        self.log_refused_payout(officer, reference, verdict).await?;
        parse_beneficiary(&claim.beneficiary)?;
        let amount = withdrawal.terms.amount.into();
        Ok(Transfer { kind: TransferKind::Payout, reference: reference.to_string(), payee, amount })
    }

    pub async fn pay_out_withdrawal(self: &Arc<Self>, officer: &Officer, claim: &WithdrawalClaim) -> Result<Payout> {
        let transfer = self.check_claim(officer, claim).await?;
        self.anchor_request(self.execute_payout(Authorization::Maker(officer), &transfer).await).await
    }

    /// Opens the payout of `transfer`, which [`Console::check_claim`] has returned, unless it is open, and completes it.
    pub(super) async fn execute_payout(
        self: &Arc<Self>,
        authorization: Authorization<'_>,
        transfer: &Transfer,
    ) -> Result<Payout> {
        let reference = parse_payout_reference(transfer)?;
        self.storage.records.write(|connection| {
            check_no_return(connection, reference)?;
            if has_payout_record(connection, reference.sequence)? {
                return Ok(Ok(()));
            }
            // An earlier release may have stored the request.
            parse_beneficiary(&transfer.payee)?;
            if let Err(error) = self.authorize_transfer(connection, authorization, transfer)? {
                return Ok(Err(error));
            }
            let operation_id = self.operations.insert_operation(connection, BankAction::RecordPayout(reference.sequence))?;
            let (maker, checker) = authorization.get_usernames();
            connection.execute(
                "INSERT INTO open_payouts
                     (sequence, reference, amount, beneficiary, maker, checker, request_number, created_ms, operation_id,
                      is_uncertain)
                 VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?)",
                (
                    reference.sequence.0,
                    &transfer.reference,
                    transfer.amount.to_string(),
                    &transfer.payee,
                    maker,
                    checker,
                    authorization.get_request_number(),
                    // By a fast clock, the payout would seem to follow the files that can have it.
                    get_block_time_ms(),
                    operation_id.to_string(),
                    is_untraceable(connection, reference)?,
                ),
            )?;
            self.complete_transfer(connection, authorization, transfer).map(Ok)
        })??;
        self.complete_payout(authorization.get_officer(), reference, None.into()).await
    }

    pub fn list_payouts(&self, officer: &Officer, query: &PageQuery) -> Result<Page<Payout>> {
        officer.check_permission(Permission::ViewCustomers)?;
        self.audit_log.log_page_view(officer, "list_payouts", "", query)?;
        let pattern = SearchPattern::new(&query.search, &self.genesis.currency);
        self.storage.records.read(|connection| PAYOUTS.read_page(connection, &pattern, query, read_payout))
    }
}
