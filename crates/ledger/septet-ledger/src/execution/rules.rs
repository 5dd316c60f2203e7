//! The rule for each kind of operation. A rejection changes no state, except that an invalid dealing or
//! invalid evidence is recorded against its bank.

use super::{
    Blame, KeyOrigin, KeyState, LedgerState, OrderSummary, Outcome, combine_key_hashes,
    freeze_run::FreezeRun,
    preparation::{PreparedOperation, verify_authorization},
    state::require,
};
use crate::{
    ApprovedOrder, ApprovedResolution, BankAction, CommitteeEpoch, Genesis, KeyId, Operation, Order, OrderAction,
    OrderEffect, Rejection, Resolution, ResolutionAction, RuleActivation, RuleVersion, ServiceDirectory, SignedAction,
};
use septet_crypto::{BankId, LedgerId, OrderId, PublicKey};
use septet_escrow::{BadShareEvidence, CHUNK_SIZE};
use std::sync::Arc;

/// Evidence is slow to verify, so a bank can make execution verify invalid evidence only once in this period.
const BLAME_SUSPENSION_MS: u64 = 60_000;

impl LedgerState {
    /// Applies `operation` as the next entry. `origins` has one element for each of `prepared.keys`. The
    /// entries that must follow it are added to `effects`.
    pub(super) fn apply_operation(
        &mut self,
        genesis: &Genesis,
        operation: &Operation,
        prepared: &PreparedOperation,
        origins: &[Option<KeyOrigin>],
        effects: &mut Vec<OrderEffect>,
    ) -> Result<Outcome, Rejection> {
        if let Some(body) = operation.to_proven_body() {
            return self.apply_proven_body(body, &prepared.keys, origins);
        }
        if let Some(KeyOrigin::Entry(sequence)) = origins[0] {
            return Ok(Outcome::Duplicate { sequence });
        }
        require(operation.get_min_rule_version() <= self.get_rule_version(), Rejection::InactiveRule)?;
        prepared.authorization?;
        if self.is_epoch_ended() {
            // `prepared` was verified under the keys at the start of the block, some of which are now replaced.
            verify_authorization(operation, None, self.get_committee(genesis), &self.parameters.approval_keys)?;
        }
        match operation {
            Operation::Payment(_) | Operation::Account(_) | Operation::Sweep(_) => unreachable!("it needs a proof"),
            Operation::Bank(signed_action) => {
                // A console that was restored from a backup can sign a second deposit for a reference that it has used.
                require(origins.iter().skip(2).all(Option::is_none), Rejection::RepeatedDepositId)?;
                self.apply_bank_action(genesis, signed_action, origins.iter().any(Option::is_some))
            }
            Operation::Order(order) => self.submit_order(genesis, OrderId(prepared.id), order, origins, effects),
            Operation::Resolution(resolution) => self.apply_resolution(genesis, resolution),
            Operation::Effect(_) => Err(Rejection::InvalidOrder),
        }
    }

    /// Applies an order that has passed every check as the next entry, and returns the entries that must follow it.
    pub(super) fn apply_order(&mut self, order_id: OrderId, order: &Order) -> Vec<OrderEffect> {
        let (sequence, time_ms) = (self.get_next_sequence(), self.checkpoint.time_ms);
        Arc::make_mut(&mut self.orders).push(OrderSummary { order_id, kind: order.get_kind(), sequence, time_ms });
        match &order.action {
            OrderAction::Freeze { accounts } => {
                Arc::make_mut(&mut self.freezes).add_freeze(order_id, accounts, sequence, time_ms);
            }
            OrderAction::Unfreeze { freeze_order_id } => {
                Arc::make_mut(&mut self.freezes).lift_freeze(freeze_order_id, &self.extension.holds);
            }
            OrderAction::Hold { is_urgent, rows } => return self.add_holds(order_id, rows, *is_urgent),
            OrderAction::LiftHold { rows } => return self.lift_holds(order_id, rows),
            OrderAction::Seize { recipient, rows, .. } => return self.seize_holds(order_id, *recipient, rows),
            OrderAction::Balances { .. } => self.record_inquiry(order_id),
            OrderAction::Reveal(_)
            | OrderAction::Identify(_)
            | OrderAction::Statement(_)
            | OrderAction::FindPerson { .. } => {}
        }
        Vec::new()
    }

    /// Under versions 2 to 4, sets the freeze interval that follows the current block, if that block has invalidated
    /// proofs. The first block of version 5 restores the genesis's interval for good.
    pub(super) fn update_freeze_interval(&mut self, genesis: &Genesis) {
        let time_ms = self.checkpoint.time_ms;
        if self.get_rule_version() >= RuleVersion::V5 {
            if self.extension.freeze_run.take().is_some() {
                Arc::make_mut(&mut self.freezes).set_interval(genesis.freeze_interval_ms);
            }
        } else if self.get_rule_version() >= RuleVersion::V2 && self.freezes.is_invalidated_at(time_ms) {
            let run = FreezeRun::extend(self.extension.freeze_run, time_ms, genesis.freeze_interval_ms);
            Arc::make_mut(&mut self.freezes).set_interval(run.get_interval_ms(genesis.freeze_interval_ms));
            self.extension.freeze_run = Some(run);
        }
    }

    /// `has_present_key` tells whether the action's account is registered, or the order that it revokes is committed.
    fn apply_bank_action(
        &mut self,
        genesis: &Genesis,
        SignedAction { bank, action, .. }: &SignedAction,
        has_present_key: bool,
    ) -> Result<Outcome, Rejection> {
        match action {
            BankAction::Register(_) => {
                require(self.parameters.escrow_key.is_some(), Rejection::KeyNotReady)?;
                require(!has_present_key, Rejection::AlreadyRegistered)?;
            }
            BankAction::Deposit(deposit) => {
                require(has_present_key, Rejection::UnknownAccount)?;
                self.issuance[bank.to_index()].add_deposit(deposit.amount)?;
            }
            BankAction::Deal { epoch, dealing } => {
                let is_last_key = self.extension.month_keys.count_keys_to_reshare(&self.keys) == 0;
                require(is_last_key, Rejection::UnexpectedDealing)?;
                let (height, sequence) = (self.checkpoint.height, self.get_next_sequence());
                self.update_keys(|keys| keys.add_dealing((*bank, *epoch, dealing), height, sequence))?;
            }
            BankAction::DealMonth { epoch, month, dealing } => {
                self.add_month_dealing(*month, (*bank, *epoch, dealing))?
            }
            BankAction::PostCeremonyPart(part) => self.count_ceremony_part(*bank, part)?,
            BankAction::RecordPayout(_) | BankAction::AnchorAuditLog(_) => {}
            BankAction::RevokeOrder(order_id) => {
                require(!has_present_key && !self.is_order_queued(order_id), Rejection::CommittedOrder)?;
            }
            BankAction::Blame(evidence) => return self.apply_blame(genesis, *bank, evidence),
        }
        Ok(self.accept_operation())
    }

    /// The ledger holds one piece of evidence for each pair of a bank and a committed order.
    fn apply_blame(
        &mut self,
        genesis: &Genesis,
        accuser: BankId,
        evidence: &BadShareEvidence,
    ) -> Result<Outcome, Rejection> {
        let septet_escrow::ChunkHeader { ledger_id: key_id, bank, order_id, epoch, .. } = *evidence.get_header();
        if let Some(blame) = self.blames.iter().find(|blame| (blame.bank, blame.order_id) == (bank, order_id)) {
            return Ok(Outcome::Duplicate { sequence: blame.sequence });
        }
        let time_ms = self.checkpoint.time_ms;
        require(time_ms >= self.blame_resume_times_ms[accuser.to_index()], Rejection::BlameSuspended)?;
        let accused = self.get_committee(genesis).get_bank(bank);
        let signer = &accused.custodian_key;
        // A replaced key must not name its successor. Its evidence may come from an honest bank that collected it before
        // the change, and this check is cheap, so it suspends no bank.
        let is_founder = accused.first_epoch == CommitteeEpoch(0);
        let is_attributable = || is_founder || evidence.signed_chunk.is_signed_by(signer);
        if self.get_rule_version() >= RuleVersion::V3 {
            // This rejection is not recorded, so all recorded evidence has a bounded size and rate.
            let is_bounded = evidence.signed_chunk.chunk.shares.len() <= CHUNK_SIZE;
            require(is_bounded && is_attributable(), Rejection::InadmissibleEvidence)?;
        } else {
            require(is_attributable(), Rejection::InvalidEvidence)?;
        }
        let is_valid = self.orders.iter().any(|order| order.order_id == order_id)
            && self.find_key_set(key_id, epoch).is_some_and(|keys| evidence.verify(key_id, keys, signer).is_ok());
        if !is_valid {
            self.blame_resume_times_ms[accuser.to_index()] = time_ms + BLAME_SUSPENSION_MS;
            return Err(Rejection::InvalidEvidence);
        }
        let sequence = self.get_next_sequence();
        Arc::make_mut(&mut self.blames).push(Blame { bank, order_id, epoch, sequence });
        Ok(self.accept_operation())
    }

    /// `origins` are those of the order's id, of its revocation and, for a seizure, of the recipient's registration.
    fn submit_order(
        &mut self,
        genesis: &Genesis,
        order_id: OrderId,
        order: &ApprovedOrder,
        origins: &[Option<KeyOrigin>],
        effects: &mut Vec<OrderEffect>,
    ) -> Result<Outcome, Rejection> {
        require(origins[..2].iter().all(Option::is_none), Rejection::RevokedOrder)?;
        self.check_approval_scope(order.content.ledger_id, order.content.approval_deadline_ms)?;
        order.content.validate().map_err(|_| Rejection::InvalidOrder)?;
        if self.get_rule_version() >= RuleVersion::V2 {
            self.extension.court_keys.check_order(&order.content)?;
        }
        require(origins[2..].iter().all(Option::is_some), Rejection::UnknownAccount)?;
        self.check_named_holds(&order.content)?;
        self.check_inquiry(&order.content)?;
        if matches!(order.content.action, OrderAction::Hold { is_urgent: false, .. })
            && self.extension.holds.is_within_interval(self.checkpoint.time_ms, genesis.get_hold_interval_ms())
        {
            return self.extension.holds.enqueue_order(order_id, order).map(|()| Outcome::Queued);
        }
        let is_delayed = self.freezes.check_order(&order.content, self.checkpoint.time_ms, self.get_rule_version())?;
        // A release that both queues delay waits for the routine holds first.
        if self.get_rule_version() >= RuleVersion::V5
            && self.extension.holds.has_queued_hold_of(&self.freezes.list_released_accounts(&order.content))
        {
            self.extension.holds.enqueue_order(order_id, order)?;
            if let OrderAction::Unfreeze { freeze_order_id } = order.content.action {
                Arc::make_mut(&mut self.freezes).reserve_unfreeze(freeze_order_id);
            }
            return Ok(Outcome::Queued);
        }
        if is_delayed {
            Arc::make_mut(&mut self.freezes).enqueue_order(order_id, order);
            return Ok(Outcome::Queued);
        }
        *effects = self.apply_order(order_id, &order.content);
        Ok(self.accept_operation())
    }

    fn apply_resolution(&mut self, genesis: &Genesis, approved: &ApprovedResolution) -> Result<Outcome, Rejection> {
        let resolution = &approved.content;
        self.check_approval_scope(resolution.ledger_id, resolution.approval_deadline_ms)?;
        require(resolution.verify_owner_signature(self.get_committee(genesis)), Rejection::InvalidSignature)?;
        let deadline_ms = resolution.approval_deadline_ms;
        // A faulty bank could withhold an approved key or limit until a later one has superseded it.
        let require_newest = |min_deadline_ms| require(deadline_ms >= min_deadline_ms, Rejection::InvalidResolution);
        match &resolution.action {
            ResolutionAction::SetIssuanceLimit { bank, limit } => {
                // A reduction is exempt from this bound, so that committing a withheld increase just before it cannot
                // void it. Only a resolution with a later deadline does.
                if *limit > self.issuance[bank.to_index()].limit {
                    require_newest(self.min_issuance_limit_deadlines_ms[bank.to_index()])?;
                }
                if self.get_rule_version() >= RuleVersion::V3 {
                    require_newest(self.extension.issuance_limit_deadlines_ms[bank.to_index()])?;
                    self.extension.issuance_limit_deadlines_ms[bank.to_index()] = deadline_ms;
                }
                self.issuance[bank.to_index()].limit = *limit;
                // The proposer chooses `deadline_ms`, so only block time bounds the deadlines of earlier approvals.
                self.min_issuance_limit_deadlines_ms[bank.to_index()] =
                    self.checkpoint.time_ms + Resolution::APPROVAL_PERIOD_MS;
            }
            ResolutionAction::ReplaceApprovalKey { bank, approval_key } => {
                require_newest(self.min_approval_key_deadlines_ms[bank.to_index()])?;
                self.replace_single_key(genesis, (*bank, KeyId::new(approval_key)), |state| {
                    state.replace_approval_key(genesis, *bank, approval_key)
                })?;
                self.min_approval_key_deadlines_ms[bank.to_index()] = deadline_ms;
            }
            ResolutionAction::ReplaceEncryptionKey { bank, encryption_key, .. } => {
                require_newest(self.min_encryption_key_deadlines_ms[bank.to_index()])?;
                self.replace_single_key(genesis, (*bank, KeyId::new(encryption_key)), |state| {
                    state.update_keys(|keys| keys.replace_encryption_key(*bank, *encryption_key))
                })?;
                self.min_encryption_key_deadlines_ms[bank.to_index()] = deadline_ms;
            }
            ResolutionAction::Reshare => self.update_keys(KeyState::start_resharing)?,
            ResolutionAction::AddCircuit { circuit, .. } => self.add_circuit(genesis, circuit)?,
            &ResolutionAction::OpenCeremony { circuit_version, circuit_hash } => {
                self.open_ceremony(circuit_version, circuit_hash)?;
            }
            &ResolutionAction::RetireCircuit { circuit_version } => self.retire_circuit(circuit_version)?,
            ResolutionAction::RegisterCourtKey { court, court_key } => {
                self.check_result_key(court_key)?;
                let bank_keys = self.list_bank_keys(genesis);
                Arc::make_mut(&mut self.extension.court_keys).register_key(&bank_keys, court, *court_key)?;
            }
            ResolutionAction::RemoveCourtKey { court_key } => {
                Arc::make_mut(&mut self.extension.court_keys).remove_key(*court_key);
            }
            ResolutionAction::SetDirectory(directory) => self.set_directory(directory)?,
            ResolutionAction::ReplaceMember(replacement) => self.replace_member(genesis, approved, replacement)?,
            &ResolutionAction::ActivateRules { rule_version, height } => {
                self.extension.rules.schedule(RuleActivation { rule_version, height }, self.checkpoint.height + 1)?;
            }
        }
        let sequence = self.get_next_sequence();
        Arc::make_mut(&mut self.resolutions).push(sequence);
        Ok(self.accept_operation())
    }

    /// Each version applies once, so a withheld resolution cannot undo a later one.
    fn set_directory(&mut self, directory: &ServiceDirectory) -> Result<(), Rejection> {
        let current_version = self.extension.directory_entry.map_or(0, |(version, _)| version);
        require(current_version.checked_add(1) == Some(directory.version), Rejection::WrongDirectoryVersion)?;
        directory.validate().map_err(|_| Rejection::InvalidResolution)?;
        self.extension.directory_entry = Some((directory.version, self.get_next_sequence()));
        Ok(())
    }

    /// No key may have two uses, or one signer could count twice.
    fn replace_approval_key(&mut self, genesis: &Genesis, bank: BankId, key: &PublicKey) -> Result<(), Rejection> {
        let is_in_use =
            self.parameters.approval_keys.contains(key) || self.get_committee(genesis).identify_key(key).is_some();
        require(!is_in_use, Rejection::InvalidResolution)?;
        Arc::make_mut(&mut self.parameters).approval_keys[bank.to_index()] = *key;
        Ok(())
    }

    /// Changes the key state, and the public parameters that depend on it.
    pub(super) fn update_keys(
        &mut self,
        update: impl FnOnce(&mut KeyState) -> Result<(), Rejection>,
    ) -> Result<(), Rejection> {
        let result = update(Arc::make_mut(&mut self.keys));
        if result.err().is_none_or(Rejection::is_recorded) {
            self.update_month_sharings();
            self.update_key_parameters();
        }
        result
    }

    pub(super) fn update_key_parameters(&mut self) {
        let parameters = Arc::make_mut(&mut self.parameters);
        parameters.escrow_key = self.keys.get_current().map(|current| current.key_set.public_key);
        parameters.key_state_hash =
            combine_key_hashes(self.keys.compute_hash(), self.extension.month_keys.compute_hash());
    }

    fn check_approval_scope(&self, ledger_id: LedgerId, approval_deadline_ms: u64) -> Result<(), Rejection> {
        require(ledger_id == self.checkpoint.ledger_id, Rejection::WrongLedger)?;
        require(self.checkpoint.time_ms <= approval_deadline_ms, Rejection::ExpiredApprovals)
    }

    pub(super) fn accept_operation(&self) -> Outcome {
        Outcome::Accepted { sequence: self.get_next_sequence() }
    }
}
