//! The index of the committed payments, by both keys of their ids and by group.
//!
//! An alias is a further caller key of a paid request. A scan can find it before or after the payment.

use crate::records::IndexKey;
use crate::step::Step;
use crate::{HistoryEntry, PaymentGroup, PaymentId, SentPayment};

type Key = [u8; 8];

pub(crate) fn find_by_request_key(step: &mut Step, request_key: Key) -> Option<SentPayment> {
    step.read_index(IndexKey::RequestKey(request_key))
}

/// Returns the payment that has the request key of `id`, or else its caller key.
pub(crate) fn find_payment(step: &mut Step, id: PaymentId) -> Option<SentPayment> {
    find_by_request_key(step, id.get_request_key()).or_else(|| {
        let request_keys: Vec<Key> = step.read_list(IndexKey::CallerKey(id.get_caller_key()));
        request_keys.into_iter().find_map(|request_key| find_by_request_key(step, request_key))
    })
}

/// Returns whether a payment or an alias has `caller_key`.
pub(crate) fn has_caller_key(step: &mut Step, caller_key: Key) -> bool {
    step.read_index::<Vec<Key>>(IndexKey::CallerKey(caller_key)).is_some()
}

pub(crate) fn list_aliases(step: &mut Step, request_key: Key) -> Vec<PaymentId> {
    step.read_list(IndexKey::Aliases(request_key))
}

pub(crate) fn list_group_payments(step: &mut Step, group: PaymentGroup) -> Vec<SentPayment> {
    let request_keys: Vec<Key> = step.read_list(IndexKey::Group(group));
    request_keys.into_iter().filter_map(|request_key| find_by_request_key(step, request_key)).collect()
}

/// Is idempotent.
pub(crate) fn add_payment(step: &mut Step, sent: &SentPayment) {
    let [request_key, caller_key] = sent.id.to_keys();
    if find_by_request_key(step, request_key).is_none() {
        step.write_index(IndexKey::RequestKey(request_key), sent);
        // A payment's own name precedes the aliases of other payments.
        step.update_list(IndexKey::CallerKey(caller_key), |keys| keys.insert(0, request_key));
        if let Some(group) = sent.label.get_group() {
            step.update_list(IndexKey::Group(group), |keys| keys.push(request_key));
        }
    }
    step.append_history(HistoryEntry::Sent(sent.clone()));
}

/// Returns whether `alias` is new.
pub(crate) fn add_alias(step: &mut Step, alias: PaymentId) -> bool {
    let [request_key, caller_key] = alias.to_keys();
    let is_new = !list_aliases(step, request_key).contains(&alias);
    if is_new {
        step.update_list(IndexKey::Aliases(request_key), |aliases| aliases.push(alias));
        step.update_list(IndexKey::CallerKey(caller_key), |keys| keys.push(request_key));
    }
    is_new
}

/// Forgets `alias`, and returns the next alias with its caller key.
pub(crate) fn remove_alias(step: &mut Step, alias: PaymentId) -> Option<PaymentId> {
    let [request_key, caller_key] = alias.to_keys();
    step.update_list(IndexKey::Aliases(request_key), |ids: &mut Vec<PaymentId>| ids.retain(|&id| id != alias));
    step.update_list(IndexKey::CallerKey(caller_key), |keys: &mut Vec<Key>| keys.retain(|&key| key != request_key));
    step.read_list(IndexKey::CallerKey(caller_key)).first().map(|&key| PaymentId::from_keys(key, caller_key))
}

/// Forgets a lost payment, and returns the aliases that it had.
pub(crate) fn remove_payment(step: &mut Step, sent: &SentPayment) -> Vec<PaymentId> {
    let request_key = sent.id.get_request_key();
    let aliases = list_aliases(step, request_key);
    let lists = aliases.iter().chain([&sent.id]).map(|id| IndexKey::CallerKey(id.get_caller_key()));
    for list in lists.chain(sent.label.get_group().map(IndexKey::Group)) {
        step.update_list(list, |keys: &mut Vec<Key>| keys.retain(|&key| key != request_key));
    }
    step.delete_index(IndexKey::Aliases(request_key));
    step.delete_index(IndexKey::RequestKey(request_key));
    aliases
}
