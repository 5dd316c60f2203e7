//! Turns a maker's input into a preview, and a preview into a draft.

use std::sync::Arc;

use rusqlite::Connection;
use septet_crypto::{DecodeError, Digest, OrderId, hash_value, parse_pasted_text};
use septet_evidence::holds::{HoldList, ListedRow, list_order_rows};
use septet_ledger::{
    CaseReference, MAX_BALANCE_ACCOUNTS, MAX_DISCLOSURE_TARGETS, MAX_FREEZE_ACCOUNTS, MAX_STATEMENT_ACCOUNTS,
    MIN_RECIPIENT_BANKS, Order, OrderAction, OrderError, OrderKind, Recipients, SaltedPerson, StatementScope,
    TargetLabel,
};
use septet_messages::console::{IntakeDetails, ListReport, Proposal, SignedProposal};
use septet_table::RowLocation;
use tokio::task::block_in_place;

use super::{
    Intake,
    ambiguities::{convert_ambiguities, describe_ambiguities},
    repetitions::{find_repeated_order, is_repeatable},
    targets::{TargetList, convert_reports},
};
use crate::{
    ErrorCode, Result,
    error::require,
    model::{
        HoldTerms, MAX_DOCUMENT_BYTES, OrderPreview, OrderRecord, OrderRequest, OrderRow, Overlap, Page, Period,
        RowReport, RowSummary, RowTotals, TargetRow, has_result,
    },
    service::{
        Officer, Permission,
        holds::{ProposedList, RowRepetition},
        order_store::{
            OrderContent, compute_intake_hash, compute_legacy_intake_hash, find_order, load_order, read_order,
        },
        orders::{
            MAX_APPROVAL_PERIOD_DAYS, build_action, check_approval_deadline, hash_document, normalize_proposal,
            select_accounts,
        },
        persons::normalize_entered_person,
    },
    storage::query_rows,
    time::{DAY_MS, get_ledger_time_ms, get_time_ms},
};

const DEFAULT_APPROVAL_PERIOD_MS: u64 = 14 * DAY_MS;
const MAX_PREVIEWED_TARGETS: usize = 100;

/// What a maker has confirmed about the target list of a preview.
#[derive(Clone, Copy)]
pub(crate) struct ListConfirmations {
    pub exclude_invalid_rows: bool,
    pub accept_ambiguities: bool,
}

/// An order that has been checked but not stored.
pub(crate) struct PreparedOrder {
    pub preview: OrderPreview,
    content: OrderContent,
    /// The first row of each target in `content`.
    locations: Vec<RowLocation>,
    proposed_list: Option<ProposedList>,
    /// Identifies an order that is entered again.
    pub(super) intake_hash: String,
    pub(super) legacy_intake_hash: String,
    pub(super) row_repetition: Option<RowRepetition>,
    has_explicit_approval_deadline: bool,
    has_explicit_time_of_service: bool,
}

impl PreparedOrder {
    pub fn get_proposal(&self) -> &Proposal {
        &self.content.signed_proposal.proposal
    }

    pub fn get_order_id(&self) -> OrderId {
        self.content.order_id
    }

    /// Returns the valid targets in the order of the file.
    pub fn list_valid_rows(&self) -> impl Iterator<Item = TargetRow> {
        sort_by_location(&self.locations, &self.content.targets)
    }

    /// Returns a detail in which `earlier_order`, which has the same instruction, differs.
    pub(super) fn find_difference(&self, earlier_order: &OrderRecord) -> Option<&'static str> {
        let Proposal { order, details, .. } = self.get_proposal();
        // `build_proposal` moves the approval deadline by a millisecond for each withdrawn order.
        let has_other_period = self.has_explicit_approval_deadline
            && earlier_order.approval_deadline_ms.abs_diff(order.approval_deadline_ms) >= 1000;
        // Each bank is served at its own time.
        let is_own = earlier_order.proposer == order.proposer;
        let has_other_service = self.has_explicit_time_of_service && earlier_order.served_ms != details.served_ms;
        let differences = [
            ("legal basis", earlier_order.legal_basis != details.legal_basis),
            ("deadline", earlier_order.deadline_ms != details.deadline_ms),
            ("time of service", is_own && has_other_service),
            ("approval deadline", is_own && has_other_period),
        ];
        let row_difference = self.row_repetition.and_then(|repetition| repetition.difference);
        row_difference.or_else(|| differences.into_iter().find_map(|(name, is_different)| is_different.then_some(name)))
    }

    fn check_rows(&self, confirmations: ListConfirmations) -> Result<()> {
        let ListConfirmations { exclude_invalid_rows, accept_ambiguities } = confirmations;
        let OrderPreview { invalid_rows, ambiguities, target_count, .. } = &self.preview;
        if let Some(RowReport { location, cause, .. }) = invalid_rows.first().filter(|_| !exclude_invalid_rows) {
            let count = invalid_rows.len();
            return Err(ErrorCode::InvalidTargets
                .with_message(format_args!("invalid rows: {count}; the first is {location}: {cause}")));
        }
        require!(*target_count > 0, InvalidTargets, "the list has no valid target");
        if let Some(RowReport { location, text, cause }) = ambiguities.first().filter(|_| !accept_ambiguities) {
            let is_freeze = self.get_proposal().order.get_kind() == OrderKind::Freeze;
            let effect = if is_freeze {
                ", and the whole balance of each account is to be frozen; to block only an amount, enter a hold"
            } else {
                ""
            };
            return Err(ErrorCode::InvalidTargets.with_message(format_args!(
                "ambiguities: {}; the first is {location} {text:?}: {cause}; set accept_ambiguities if the targets are \
                 correct{effect}",
                ambiguities.len()
            )));
        }
        Ok(())
    }
}

fn sort_by_location(locations: &[RowLocation], labels: &[TargetLabel]) -> impl Iterator<Item = TargetRow> {
    let mut rows: Vec<_> = locations.iter().zip(labels).collect();
    block_in_place(|| rows.sort_unstable());
    rows.into_iter().map(|(location, &target)| TargetRow { location: location.to_string(), target })
}

fn summarize_preview(order: &Order, list: &HoldList) -> Option<RowSummary> {
    let add_source = |((row, _), listed): ((OrderRow, _), &ListedRow)| OrderRow {
        row_number: Some(listed.location.row_number),
        case_number: listed.case_number.clone().or_else(|| Some(order.case.case_number.clone())),
        ..row
    };
    let mut rows = Vec::from_iter(list_order_rows(order).into_iter().zip(&list.rows).map(add_source));
    let totals = RowTotals::from_rows(&rows);
    rows.truncate(MAX_PREVIEWED_TARGETS);
    Some(RowSummary { terms: HoldTerms::from_action(&order.action)?, totals, first_rows: rows })
}

fn parse_unfreeze(target: &[u8]) -> Result<OrderAction> {
    let cause = "the target of an unfreeze is the 64-digit id of one freeze order";
    let parse_id = |text: &str| text.parse().map_err(|_| DecodeError::new(cause));
    let freeze_order_id = parse_pasted_text(&String::from_utf8_lossy(target), "", parse_id)
        .map_err(|error| ErrorCode::InvalidInput.with_message(error))?;
    Ok(OrderAction::Unfreeze { freeze_order_id })
}

fn check_request(request: &OrderRequest) -> Result<()> {
    let (kind, now_ms) = (request.kind, get_time_ms());
    require!(!request.document.is_empty(), InvalidInput, "the court's document is missing or empty");
    require!(
        request.document.len() <= MAX_DOCUMENT_BYTES,
        TooLarge,
        "the document exceeds the limit of {} MiB",
        MAX_DOCUMENT_BYTES >> 20
    );
    require!(
        request.served_ms.unwrap_or(now_ms) <= now_ms + DAY_MS,
        InvalidInput,
        "the time of service is in the future"
    );
    request.approval_deadline_ms.map(check_approval_deadline).transpose()?;
    require!(
        request.approval_deadline_ms.is_none_or(|time_ms| time_ms > get_ledger_time_ms()),
        InvalidInput,
        "the approval period has already ended"
    );
    require!(
        !has_result(kind) || request.court_key.is_some() || request.recipient_banks.len() >= MIN_RECIPIENT_BANKS,
        InvalidInput,
        "name at least {MIN_RECIPIENT_BANKS} banks as recipients, or the court's key"
    );
    match request.period {
        None => require!(kind != OrderKind::Statement, InvalidInput, "a statement order needs a period"),
        Some(Period { start_ms, end_ms }) => {
            require!(kind == OrderKind::Statement, InvalidInput, "an order of kind {kind} takes no period");
            require!(start_ms < end_ms, InvalidInput, "the period's end_ms is {end_ms}, expected more than {start_ms}");
            require!(start_ms <= get_ledger_time_ms(), InvalidInput, "the period starts in the future");
        }
    }
    require!(
        request.person.is_none() || kind == OrderKind::FindPerson,
        InvalidInput,
        "an order of kind {kind} takes no person"
    );
    let has_recipients = !request.recipient_banks.is_empty() || request.court_key.is_some();
    require!(
        has_result(kind) || !has_recipients,
        InvalidInput,
        "an order of kind {kind} has no result and takes no recipients"
    );
    require!(!request.is_urgent || kind == OrderKind::Hold, InvalidInput, "only a hold can be urgent");
    require!(
        request.court_account.is_none() || kind == OrderKind::Seize,
        InvalidInput,
        "only a seizure has a court's account"
    );
    Ok(())
}

fn format_replacement_reason(new_id: OrderId) -> String {
    format!("Replaced by order {new_id}")
}

impl Intake {
    /// Like [`Self::prepare_order`], and also compares `request` with the earlier orders.
    pub async fn preview_order(&self, officer: &Officer, request: &OrderRequest) -> Result<PreparedOrder> {
        let mut prepared = self.prepare_order(officer, request).await?;
        prepared.preview.overlaps = self.find_preview_overlaps(&prepared)?;
        prepared.preview.repetition = self.find_repetition(&prepared)?;
        Ok(prepared)
    }

    /// Returns the stored orders that overlap `prepared` now.
    pub fn find_preview_overlaps(&self, prepared: &PreparedOrder) -> Result<Page<Overlap>> {
        self.order_store.find_overlaps(&prepared.content.targets, prepared.get_proposal().order.document_hash, None)
    }

    /// Checks `request` against the ledger. Invalid rows are part of the preview, not an error.
    pub async fn prepare_order(&self, officer: &Officer, request: &OrderRequest) -> Result<PreparedOrder> {
        officer.check_permission(Permission::EnterOrders)?;
        check_request(request)?;
        self.check_repeated_id(request)?;
        let person = self.salt_person(request)?;
        let (action, targets, row_repetition) = self.read_action(request, person.as_ref()).await?;
        let ambiguities = convert_ambiguities(targets.ambiguities);
        let list_report = ListReport {
            excluded_row_count: targets.invalid_rows.len() as u32,
            ambiguities: describe_ambiguities(&ambiguities),
        };
        let proposal = self.build_proposal(request, action, list_report, person)?;
        if let Err(error @ OrderError::TotalOverflow) = proposal.order.validate() {
            return Err(ErrorCode::InvalidInput.with_message(error));
        }
        if let Some(court_key) = request.court_key {
            self.ledger.check_court_key(&proposal.order.case.court, court_key).await?;
        }
        self.audit_log.log_view(
            officer,
            "preview_order",
            "",
            &format!("{}, case {:?}", request.kind, proposal.order.case.case_number),
        )?;
        let batch_key = self.holds.verify_rows(&proposal, &request.document);
        let batch_key = batch_key.map_err(|error| ErrorCode::InvalidInput.with_message(format_args!("{error:#}")))?;
        let preview = OrderPreview {
            rows: targets.row_list.as_ref().and_then(|list| summarize_preview(&proposal.order, list)),
            target_count: proposal.order.count_targets(),
            targets_hash: hash_value("septet/console/target-list/v1", &targets.labels),
            unregistered_count: targets.unregistered_count,
            overlaps: Page { items: Vec::new(), total_count: 0 },
            repetition: None,
            first_targets: sort_by_location(&targets.locations, &targets.labels).take(MAX_PREVIEWED_TARGETS).collect(),
            invalid_rows: convert_reports(targets.invalid_rows),
            duplicate_rows: convert_reports(targets.duplicate_rows),
            skipped_rows: convert_reports(targets.skipped_rows),
            ambiguities,
        };
        let (order_id, signature) = (proposal.order.compute_id(), self.console_key.sign(&proposal.compute_digest()));
        let intake_hash = compute_intake_hash(&proposal.order);
        let legacy_intake_hash = compute_legacy_intake_hash(&proposal.order);
        let signed_proposal = SignedProposal { proposal, signature };
        let prepared = PreparedOrder {
            proposed_list: targets.row_list.as_ref().map(ProposedList::new),
            preview,
            locations: targets.locations,
            intake_hash,
            legacy_intake_hash,
            row_repetition,
            has_explicit_approval_deadline: request.approval_deadline_ms.is_some(),
            has_explicit_time_of_service: request.served_ms.is_some(),
            content: OrderContent {
                order_id,
                signed_proposal,
                targets: targets.labels,
                document: Some(request.document.clone()),
                batch_key,
            },
        };
        // A lift that is entered again may itself have ended its freeze.
        if let OrderAction::Unfreeze { freeze_order_id } = prepared.get_proposal().order.action
            && self.storage.records.read(|connection| find_repeated_order(connection, &prepared))?.is_none()
        {
            self.check_active_freeze(freeze_order_id).await?;
        }
        Ok(prepared)
    }

    /// The salt derives from a secret key, so that an order that is entered again has the same action.
    fn salt_person(&self, request: &OrderRequest) -> Result<Option<SaltedPerson>> {
        let Some(person) = request.person.as_ref().map(normalize_entered_person).transpose()? else { return Ok(None) };
        let salt =
            self.storage.key.hash_value("septet/console/person-salt/v1", &(hash_document(&request.document), &person));
        Ok(Some(SaltedPerson { salt, person }))
    }

    async fn read_action(
        &self,
        request: &OrderRequest,
        person: Option<&SaltedPerson>,
    ) -> Result<(OrderAction, TargetList, Option<RowRepetition>)> {
        let recipients = Recipients { banks: request.recipient_banks.clone(), court_key: request.court_key };
        let limit = match request.kind {
            OrderKind::FindPerson => {
                let person = person.filter(|_| request.targets.is_empty()).ok_or_else(|| {
                    ErrorCode::InvalidInput.with_message("a find_person order needs a person, and takes no targets")
                })?;
                let action = OrderAction::FindPerson { commitment: person.compute_commitment(), recipients };
                return Ok((action, TargetList::default(), None));
            }
            OrderKind::Unfreeze => return Ok((parse_unfreeze(&request.targets)?, TargetList::default(), None)),
            OrderKind::Freeze => MAX_FREEZE_ACCOUNTS,
            OrderKind::Reveal | OrderKind::Identify => MAX_DISCLOSURE_TARGETS,
            OrderKind::Balances => MAX_BALANCE_ACCOUNTS,
            OrderKind::Hold | OrderKind::LiftHold | OrderKind::Seize => {
                self.orders.wait_for_synchronization().await?;
                let (action, list, repetition) = self.holds.read_rows(request).await?;
                return Ok((action, TargetList::from_rows(list), repetition));
            }
            OrderKind::Statement => MAX_STATEMENT_ACCOUNTS,
        };
        let mut targets = block_in_place(|| TargetList::read(request))?;
        let count = targets.labels.len();
        require!(
            count <= limit,
            TooLarge,
            "the list has {count} targets, and the limit for one {} order is {limit}",
            request.kind
        );
        self.check_targets(request, &mut targets).await?;
        if let Some(Period { start_ms, end_ms }) = request.period {
            let accounts = select_accounts(&targets.labels).collect();
            return Ok((
                OrderAction::Statement(StatementScope { accounts, start_ms, end_ms, recipients }),
                targets,
                None,
            ));
        }
        Ok((build_action(request.kind, &targets.labels, &targets.resolved_targets, recipients), targets, None))
    }

    async fn check_active_freeze(&self, freeze_order_id: OrderId) -> Result<()> {
        let check_active = || -> Result<()> {
            let freeze = self.storage.records.read(|connection| load_order(connection, freeze_order_id))?;
            let is_active = freeze.kind == OrderKind::Freeze && freeze.sequence.is_some() && freeze.lifted_by.is_none();
            require!(is_active, Conflict, "order {freeze_order_id} is not an active freeze");
            Ok(())
        };
        if check_active().is_err() {
            self.orders.wait_for_synchronization().await?;
            check_active()?;
        }
        Ok(())
    }

    fn build_proposal(
        &self,
        request: &OrderRequest,
        action: OrderAction,
        list_report: ListReport,
        person: Option<SaltedPerson>,
    ) -> Result<Proposal> {
        let now_ms = get_time_ms();
        let period_ms = request.deadline_ms.saturating_sub(now_ms) + DEFAULT_APPROVAL_PERIOD_MS;
        // Fast clocks can have left block time far ahead of this clock.
        let default_deadline_ms = get_ledger_time_ms() + period_ms.min(MAX_APPROVAL_PERIOD_DAYS * DAY_MS);
        let mut proposal = Proposal {
            order: Order {
                ledger_id: self.genesis.get_ledger_id(),
                proposer: self.bank,
                case: CaseReference { court: request.court.clone(), case_number: request.case_number.clone() },
                document_hash: hash_document(&request.document),
                details_hash: Digest::default(),
                approval_deadline_ms: request.approval_deadline_ms.unwrap_or(default_deadline_ms),
                action,
            },
            details: IntakeDetails {
                repeats: request.repeats,
                legal_basis: request.legal_basis.clone(),
                served_ms: request.served_ms.unwrap_or(now_ms),
                deadline_ms: request.deadline_ms,
                document_name: request.document_name.clone(),
                list_report,
            },
            person,
        };
        normalize_proposal(&mut proposal)?;
        proposal.order.details_hash = proposal.details.compute_hash();
        // An order that is entered again after a withdrawal needs a new id, so that earlier approvals do not count.
        self.storage.records.read(|connection| {
            while find_order(connection, proposal.order.compute_id())?.is_some_and(|order| is_repeatable(&order)) {
                proposal.order.approval_deadline_ms -= 1;
            }
            Ok(proposal)
        })
    }

    /// Returns the other drafts of the same kind for the same case or document, of which `prepared` may be a correction.
    pub fn list_similar_drafts(&self, prepared: &PreparedOrder) -> Result<Vec<OrderRecord>> {
        let order = &prepared.get_proposal().order;
        if self.is_repeated_order(prepared)? {
            return Ok(Vec::new());
        }
        let sql = "SELECT * FROM order_states WHERE in_progress_until_ms >= ? AND status = 'draft'";
        let drafts =
            self.storage.records.read(|connection| query_rows(connection, sql, [get_time_ms() as i64], read_order))?;
        let is_similar = |draft: &OrderRecord| {
            let has_same_case = draft.court == order.case.court && draft.case_number == order.case.case_number;
            draft.kind == order.get_kind() && (has_same_case || draft.document_hash == order.document_hash)
        };
        Ok(drafts.into_iter().filter(is_similar).collect())
    }

    /// Withdraws the draft `order_id`, and then stores `prepared`, so that a checker never finds both.
    pub async fn replace_draft(
        self: &Arc<Self>,
        officer: &Officer,
        order_id: OrderId,
        prepared: &PreparedOrder,
        confirmations: ListConfirmations,
    ) -> Result<OrderRecord> {
        officer.check_permission(Permission::EnterOrders)?;
        prepared.check_rows(confirmations)?;
        let new_id = prepared.content.order_id;
        let is_new = self.storage.records.read(|connection| find_order(connection, new_id))?.is_none();
        require!(is_new, Conflict, "the order of this preview has ended; enter the order again");
        let repeated_order = self.storage.records.read(|connection| find_repeated_order(connection, prepared))?;
        require!(
            prepared.row_repetition.is_none() && repeated_order.is_none_or(|order| order.order_id == order_id),
            Conflict,
            "another order has the content of this correction; enter the order again"
        );
        self.orders.withdraw_order(officer, order_id, &format_replacement_reason(new_id)).await.map_err(|error| {
            let advice = if error.code == ErrorCode::Unavailable { ", so send this form again later" } else { "" };
            error.code.with_message(format_args!("the correction is not stored{advice}: {}", error.message))
        })?;
        self.store_draft(officer, prepared, confirmations)
    }

    /// Returns whether [`Self::replace_draft`] has withdrawn `order_id` for `prepared`, which it may not have stored.
    pub fn is_replaced_draft(&self, order_id: OrderId, prepared: &PreparedOrder) -> Result<bool> {
        let order = self.storage.records.read(|connection| find_order(connection, order_id))?;
        Ok(order.and_then(|order| order.withdrawal_reason)
            == Some(format_replacement_reason(prepared.content.order_id)))
    }

    /// Stores `prepared` as a draft that `officer` has reviewed.
    ///
    /// If any bank has already entered the same instruction, it returns that order instead.
    pub fn store_draft(
        self: &Arc<Self>,
        officer: &Officer,
        prepared: &PreparedOrder,
        confirmations: ListConfirmations,
    ) -> Result<OrderRecord> {
        officer.check_permission(Permission::EnterOrders)?;
        prepared.check_rows(confirmations)?;
        let PreparedOrder { preview: OrderPreview { invalid_rows, ambiguities, target_count, .. }, content, .. } =
            prepared;
        let order_id = content.order_id;
        let find_earlier_order = |connection: &Connection| find_repeated_order(connection, prepared);
        let is_new = prepared.row_repetition.is_none()
            && self.storage.records.read(find_earlier_order)?.is_none()
            && self.storage.records.read(|connection| find_order(connection, order_id))?.is_none();
        if is_new {
            self.order_store.store_content(content, true)?;
            self.order_store.start_indexing(order_id);
        }
        let order = self.storage.records.write(|connection| {
            if let Some(earlier_order) = find_earlier_order(connection)? {
                if let Some(name) = prepared.find_difference(&earlier_order) {
                    let earlier_id = earlier_order.order_id;
                    let advice = if earlier_order.is_open() {
                        "its proposer must withdraw it first"
                    } else {
                        "only a deliberate repetition executes it again"
                    };
                    let message = format!("order {earlier_id} has the same content with another {name}; {advice}");
                    return Err(ErrorCode::Conflict.with_message(message));
                }
                return Ok(earlier_order);
            }
            require!(is_new, Conflict, "the order of this preview has ended; enter the order again");
            self.order_store.insert_proposal(connection, content, None)?;
            let sql = "UPDATE orders SET is_draft = TRUE, maker = ? WHERE order_id = ?";
            connection.execute(sql, (&officer.username, order_id.to_string()))?;
            let mut detail = format!("targets: {target_count}, excluded invalid rows: {}", invalid_rows.len());
            if let Some(RowReport { location, cause, .. }) = ambiguities.first() {
                detail += &format!(", accepted ambiguities: {} ({location}: {cause})", ambiguities.len());
            }
            detail.extend(prepared.get_proposal().details.repeats.map(|earlier_id| format!(", repeats {earlier_id}")));
            self.audit_log.log_officer_action(connection, officer, "enter_order", order_id, detail)?;
            prepared.proposed_list.iter().try_for_each(|list| list.insert_list(connection, order_id))?;
            load_order(connection, order_id)
        })?;
        if order.kind == OrderKind::Seize {
            self.holds.start_seizure_check(order.order_id);
        }
        Ok(order)
    }
}
