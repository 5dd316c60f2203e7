//! Answers to the queries of workers, custodians and consoles.

use super::view::{Answer, CertifiedView, ReadError, ReadResult, check_item_count};
use crate::{StoreError, archive::map_reads};
use itertools::Itertools;
use septet_crypto::{AccountId, EscrowPoint, OrderId};
use septet_ledger::{
    BankAction, Operation, PaymentReference, ProvenBody, Sequence, SignedAction,
    execution::{IndexKey, KeyOrigin, Outcome},
    view::{
        AccountStatus, CertifiedKeyState, CertifiedMonthKeys, CertifiedMonthSchedule, CheckPayments, CommittedMonths,
        CommittedOperation, CommittedOrder, FindAccounts, FindOperations, FindRegistrations, GetCircuitHistory,
        GetCourtKeys, GetIssuance, GetKeyState, GetMonthKeys, GetMonthSchedule, GetOrder, GetRules, GetStatus,
        ListBlames, ListFreezes, ListOrders, ListQueuedOrders, ListResolutions, MAX_QUERY_ITEMS, OperationStatus,
        PaymentCheck, PaymentProbe, ReferenceError, ResolveReferences,
    },
};

impl Answer for CheckPayments {
    fn compute_answer(self, view: &CertifiedView) -> ReadResult<Self::Output> {
        check_item_count(self.0.len())?;
        let origins = view.find_keys(self.0.iter().flat_map(|probe| &probe.keys).copied())?;
        let mut origins = origins.as_slice();
        let mut take_origins = |count| origins.split_off(..count).expect("the index answers for every key");
        let check_payment = |probe: &PaymentProbe| match view.check_payment(probe, take_origins(probe.keys.len())) {
            Err(ReadError::Store(StoreError::HistoryUnavailable { .. } | StoreError::DamagedHistory { .. })) => {
                Ok(PaymentCheck::Unknown)
            }
            result => result,
        };
        self.0.iter().map(check_payment).collect()
    }
}

impl Answer for FindOperations {
    fn compute_answer(self, view: &CertifiedView) -> ReadResult<Self::Output> {
        check_item_count(self.0.len())?;
        let origins = view.find_keys(self.0.iter().map(IndexKey::from_operation_id))?;
        map_reads(self.0.into_iter().zip(origins).collect(), |(id, origin)| {
            match origin.and_then(KeyOrigin::to_sequence) {
                Some(sequence) => {
                    Ok(OperationStatus::Committed(view.read_committed_operation(sequence)?.certificate.into()))
                }
                None if view.state.is_order_queued(&OrderId(id)) => Ok(OperationStatus::Queued),
                None => Ok(OperationStatus::Absent),
            }
        })
    }
}

impl Answer for GetOrder {
    fn compute_answer(self, view: &CertifiedView) -> ReadResult<Self::Output> {
        let Some(sequence) = view.find_order_sequence(self.0) else { return Ok(None) };
        let CommittedOperation { operation, certificate } = view.read_committed_operation(sequence)?;
        let Operation::Order(order) = operation else { unreachable!("an order summary names the entry of an order") };
        Ok(Some(CommittedOrder { order, certificate }))
    }
}

impl Answer for GetKeyState {
    fn compute_answer(self, view: &CertifiedView) -> ReadResult<Self::Output> {
        Ok(CertifiedKeyState {
            key_state: view.state.keys.as_ref().clone(),
            status: GetStatus.compute_answer(view)?,
            month_keys_hash: view.state.extension.month_keys.compute_hash(),
        })
    }
}

impl Answer for GetMonthKeys {
    fn compute_answer(self, view: &CertifiedView) -> ReadResult<CertifiedMonthKeys> {
        let month_keys = view.state.extension.month_keys.as_ref().clone();
        Ok(CertifiedMonthKeys { month_keys, epochs: GetKeyState.compute_answer(view)? })
    }
}

impl Answer for GetMonthSchedule {
    fn compute_answer(self, view: &CertifiedView) -> ReadResult<CertifiedMonthSchedule> {
        let months = CommittedMonths::new(&view.state.extension.month_keys, &view.state.keys);
        Ok(CertifiedMonthSchedule { months, status: GetStatus.compute_answer(view)? })
    }
}

impl Answer for ResolveReferences {
    fn compute_answer(self, view: &CertifiedView) -> ReadResult<Self::Output> {
        check_item_count(self.0.len())?;
        map_reads(self.0, |reference| view.resolve_reference(reference))
    }
}

impl Answer for FindAccounts {
    fn compute_answer(self, view: &CertifiedView) -> ReadResult<Self::Output> {
        check_item_count(self.0.len())?;
        let origins = view.find_keys(self.0.iter().map(IndexKey::from_account))?;
        let coverage = view.state.freezes.find_coverage(&self.0.iter().copied().collect()).into_group_map();
        let get_status = |(account, origin): (_, Option<_>)| AccountStatus {
            is_registered: origin.is_some(),
            freeze_order_ids: coverage.get(account).cloned().unwrap_or_default(),
        };
        Ok(self.0.iter().zip(origins).map(get_status).collect())
    }
}

impl Answer for FindRegistrations {
    fn compute_answer(self, view: &CertifiedView) -> ReadResult<Self::Output> {
        check_item_count(self.0.len())?;
        let origins = view.find_keys(self.0.iter().map(IndexKey::from_account))?;
        map_reads(self.0.into_iter().zip(origins).collect(), |(account, origin)| match origin {
            Some(KeyOrigin::Entry(sequence)) => view.read_registration(account, sequence),
            _ => Ok(None),
        })
    }
}

impl Answer for ListOrders {
    fn compute_answer(self, view: &CertifiedView) -> ReadResult<Self::Output> {
        Ok(view.state.orders.iter().skip(self.first_index as usize).take(MAX_QUERY_ITEMS).copied().collect())
    }
}

impl Answer for ListQueuedOrders {
    fn compute_answer(self, view: &CertifiedView) -> ReadResult<Self::Output> {
        Ok(view.state.list_queued_orders().map(|(order_id, _)| order_id).collect())
    }
}

impl Answer for ListFreezes {
    fn compute_answer(self, view: &CertifiedView) -> ReadResult<Self::Output> {
        Ok(view.state.freezes.list_active())
    }
}

impl Answer for ListResolutions {
    fn compute_answer(self, view: &CertifiedView) -> ReadResult<Self::Output> {
        Ok(view.state.resolutions.to_vec())
    }
}

impl Answer for ListBlames {
    fn compute_answer(self, view: &CertifiedView) -> ReadResult<Self::Output> {
        Ok(view.state.blames.to_vec())
    }
}

impl Answer for GetCircuitHistory {
    fn compute_answer(self, view: &CertifiedView) -> ReadResult<Self::Output> {
        Ok((*view.state.extension.circuits).clone())
    }
}

impl Answer for GetCourtKeys {
    fn compute_answer(self, view: &CertifiedView) -> ReadResult<Self::Output> {
        Ok((*view.state.extension.court_keys).clone())
    }
}

impl Answer for GetRules {
    fn compute_answer(self, view: &CertifiedView) -> ReadResult<Self::Output> {
        Ok(view.state.extension.rules)
    }
}

impl Answer for GetIssuance {
    fn compute_answer(self, view: &CertifiedView) -> ReadResult<Self::Output> {
        Ok(view.state.issuance)
    }
}

impl CertifiedView {
    pub(super) fn find_order_sequence(&self, order_id: OrderId) -> Option<Sequence> {
        self.state.orders.iter().rfind(|summary| summary.order_id == order_id).map(|summary| summary.sequence)
    }

    fn check_payment(&self, probe: &PaymentProbe, origins: &[Option<KeyOrigin>]) -> ReadResult<PaymentCheck> {
        if let Some(sequence) = probe.find_matching_entry(origins) {
            let entry = self.tables.read_entry(sequence)?.entry;
            if entry.operation_hash == probe.body_hash {
                return Ok(PaymentCheck::Committed(self.build_certificate(entry)?.into()));
            }
        }
        Ok(match self.state.predict_outcome(probe, origins) {
            Outcome::Accepted { .. } | Outcome::Queued => PaymentCheck::Admissible,
            Outcome::Duplicate { sequence } => PaymentCheck::RepeatedId(sequence),
            Outcome::Rejected(cause) => PaymentCheck::Rejected(cause),
        })
    }

    fn resolve_reference(&self, reference: PaymentReference) -> ReadResult<Result<EscrowPoint, ReferenceError>> {
        if !self.is_certified(reference.sequence) {
            return Ok(Err(ReferenceError::UnknownSequence));
        }
        let (entry, operation) = self.read_operation(reference.sequence)?;
        Ok(match operation.to_proven_body().and_then(ProvenBody::get_escrow) {
            Some((escrow, _)) if entry.to_reference() == reference => Ok(escrow.ephemeral_key),
            Some(_) => Err(ReferenceError::WrongChecksum),
            None => Err(ReferenceError::NotPayment),
        })
    }

    /// Compares the whole account id, so that a collision of index keys cannot name another customer.
    fn read_registration(&self, account: AccountId, sequence: Sequence) -> ReadResult<Option<(Sequence, EscrowPoint)>> {
        let (_, operation) = self.read_operation(sequence)?;
        let Operation::Bank(SignedAction { bank, action: BankAction::Register(registration), .. }) = operation else {
            return Ok(None);
        };
        let is_same_account = AccountId::derive(&registration.account_key, bank) == account;
        Ok(is_same_account.then_some((sequence, registration.identity.ephemeral_key)))
    }
}
