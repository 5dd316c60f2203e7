//! Answers the queries about holds and seizures.

use super::view::{Answer, CertifiedView, ReadResult, check_item_count};
use septet_ledger::{
    InquiryId, Operation, OrderEffect, Sequence,
    view::{
        CommittedOperation, CommittedOutcomes, FindHolds, GetHoldTotals, GetInquiryId, GetOrderOutcomes, HoldStatus,
        HoldTotals,
    },
};

impl Answer for FindHolds {
    fn compute_answer(self, view: &CertifiedView) -> ReadResult<HoldStatus> {
        check_item_count(self.0.len())?;
        let (checkpoint, holds) = (&view.state.checkpoint, &view.state.extension.holds);
        let accounts = self.0.iter().map(|account| holds.get_account(account).cloned()).collect();
        Ok(HoldStatus { entry_count: checkpoint.entry_count, time_ms: checkpoint.time_ms, accounts })
    }
}

impl Answer for GetInquiryId {
    fn compute_answer(self, view: &CertifiedView) -> ReadResult<Option<InquiryId>> {
        Ok(view.state.extension.holds.get_inquiry_id(self.0))
    }
}

impl Answer for GetHoldTotals {
    fn compute_answer(self, view: &CertifiedView) -> ReadResult<HoldTotals> {
        Ok(view.state.extension.holds.get_totals())
    }
}

impl Answer for GetOrderOutcomes {
    fn compute_answer(self, view: &CertifiedView) -> ReadResult<Option<CommittedOutcomes>> {
        let sequence = view.find_order_sequence(self.0).map(|sequence| Sequence(sequence.0 + 1));
        let Some(sequence) = sequence.filter(|&sequence| view.is_certified(sequence)) else { return Ok(None) };
        let CommittedOperation { operation, certificate } = view.read_committed_operation(sequence)?;
        let Operation::Effect(OrderEffect::Outcomes { order_id, outcomes }) = operation else { return Ok(None) };
        Ok(Some(CommittedOutcomes { order_id, outcomes, certificate }))
    }
}
