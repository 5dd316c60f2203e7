//! Credits incoming payments, and matches them to the wallet's requests.
//!
//! The history counts a payment once for its sequence number, as soon as its commit is verified. The notes count it once
//! for its position, which can follow later.

use crate::jobs::{Job, JobId};
use crate::notes::{PositionUse, UnspentNote};
use crate::records::{IndexKey, RequestKey};
use crate::step::Step;
use crate::{
    Account, Answer, Delivery, HistoryEntry, Keys, NoteContent, PaymentRequest, ReceivedKind, ReceivedPayment,
    RequestNonce, RequestTag, Table, VerifiedReceipt, settlement,
};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{Note, NoteCommitment};
use septet_ledger::{NoteTag, OutputNote, PaymentReference};

/// A payment that was under way when its request expired can still commit for this long.
const REQUEST_GRACE_PERIOD_MS: u64 = 48 * 3_600_000;

/// What the wallet knows of a received entry of its history.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) enum Reception {
    /// The import has supplied it, together with its note unless that was spent.
    Imported,
    Verified {
        commitment: NoteCommitment,
        position: Option<u64>,
    },
}

pub(crate) fn store_request(step: &mut Step, request: &PaymentRequest) {
    step.write_record(Table::Requests, &RequestKey(request.expiry_seconds, request.tag), request);
    step.update_list(IndexKey::Requests(request.get_lookup_tag().derive_public_tag()), |requests| {
        if !requests.contains(request) {
            requests.push(request.clone());
        }
    });
}

/// Returns the stored requests with the secret of `name`.
pub(crate) fn list_requests_by_name(step: &mut Step, name: NoteTag) -> Vec<PaymentRequest> {
    step.read_list(IndexKey::Requests(RequestTag::remove_nonce(name).derive_public_tag()))
}

pub(crate) fn list_open_requests(step: &mut Step) -> Vec<PaymentRequest> {
    let min_expiry_seconds = step.time_ms.saturating_sub(REQUEST_GRACE_PERIOD_MS) / 1_000;
    step.list_records(Table::Requests, &min_expiry_seconds.to_be_bytes())
}

/// Returns the name of the request that the output with `output_tag` pays.
///
/// A payer of an earlier version sends no hint, so only a stored request matches. Version 0.1.0 sent the name as the tag.
fn match_request(keys: &Keys, step: &mut Step, output_tag: NoteTag, content: &NoteContent) -> Option<NoteTag> {
    let mut requests: Vec<PaymentRequest> = step.read_list(IndexKey::Requests(output_tag.remove_authenticator()));
    if requests.is_empty() {
        requests = list_requests_by_name(step, output_tag);
    }
    requests.retain(|request| content.request_nonce.is_none_or(|nonce| nonce == RequestNonce::from_tag(&request.tag)));
    if requests.is_empty() {
        let nonce = content.request_nonce.filter(|_| content.secret_hint != [0; 8])?;
        return keys.recover_request_name(&output_tag, content.secret_hint, nonce);
    }
    let is_paid =
        |request: &PaymentRequest| request.matches_payment(content.amount, &content.memo, content.request_fingerprint);
    requests.into_iter().find(is_paid).map(|request| request.tag)
}

/// Adds a payment to the history, which must not have it yet.
fn record_payment(
    account: &mut Account,
    step: &mut Step,
    (reference, time_ms, output): (PaymentReference, u64, &OutputNote),
    content: NoteContent,
) {
    let keys = &account.identity.keys;
    let kind = match keys.read_public_note(output) {
        Some(note) if note.is_registered => ReceivedKind::Registration,
        Some(_) => ReceivedKind::Deposit,
        None => ReceivedKind::Payment,
    };
    let tag = match_request(keys, step, output.tag, &content).unwrap_or(output.tag);
    let NoteContent { amount, memo, request_fingerprint, .. } = content;
    let payment = ReceivedPayment { reference, time_ms, kind, amount, memo, tag, request_fingerprint };
    step.append_history(HistoryEntry::Received(payment));
    step.write_index(IndexKey::Commitment(output.commitment), &());
    account.notices.remove_notice(step, output.commitment);
}

pub(crate) fn credit_receipt(account: &mut Account, step: &mut Step, receipt: VerifiedReceipt) {
    let VerifiedReceipt { reference, time_ms, output, nullifier, receipt } = receipt;
    let sequence = reference.sequence;
    // Each host delivers the notices of all attempts, of which no other can commit any more.
    nullifier.inspect(|nullifier| account.notices.remove_attempts(step, nullifier));
    if step.read_index::<Reception>(IndexKey::Reception(sequence)).is_some() {
        return;
    }
    let Some((Note { amount, .. }, content)) = account.identity.keys.decrypt_note(&output) else { return };
    record_payment(account, step, (reference, time_ms, &output), content);
    let reception = Reception::Verified { commitment: output.commitment, position: None };
    step.write_index(IndexKey::Reception(sequence), &reception);
    let job = Job::LocateOutput { sequence, amount, receipt, excluded_positions: Vec::new() };
    account.jobs.schedule_job(step, job, account.is_listening);
}

/// `opening` is a note that the output commits to, which counts even if the ciphertext does not decrypt.
pub(crate) fn credit_delivery(account: &mut Account, step: &mut Step, delivery: &Delivery, opening: Option<Note>) {
    let Delivery { reference, time_ms, position, output } = *delivery;
    let (keys, sequence) = (&account.identity.keys, reference.sequence);
    // The registration's note comes with `Input::Open` or an import, which know whether it is spent.
    if keys.read_public_note(&output).is_some_and(|note| note.is_registered) {
        if step.read_index::<Reception>(IndexKey::Reception(sequence)).is_none() {
            record_payment(account, step, (reference, time_ms, &output), NoteContent::default());
            step.write_index(IndexKey::Reception(sequence), &Reception::Imported);
        }
        return;
    }
    let is_own = |note: &Note| {
        note.owner == keys.address.account_id && !note.is_registered && note.commit() == output.commitment
    };
    let opened = opening.filter(is_own).map(|note| (note, NoteContent { amount: note.amount, ..Default::default() }));
    let decrypted = keys.decrypt_note(&output);
    // A restore cannot read any other note, so the wallet absorbs it at once, as it does an exposed one.
    let is_exposed = decrypted.is_none();
    let Some((note, content)) = decrypted.or(opened) else { return };
    let reception = step.read_index(IndexKey::Reception(sequence));
    match reception {
        Some(Reception::Imported) => return account.jobs.remove_job(step, JobId::LocateOutput(sequence)),
        Some(Reception::Verified { .. }) => {}
        None => record_payment(account, step, (reference, time_ms, &output), content),
    }
    settlement::credit_note(account, step, position, UnspentNote { note, is_exposed, time_ms }, Some(sequence));

    // Equal deposits have equal commitments, so a false location can name the position of another one.
    let is_taken = PositionUse::read(step, position).sequence.is_some_and(|other| other != sequence);
    if !matches!(reception, Some(Reception::Verified { position: Some(_), .. })) {
        let position = Some(position).filter(|_| !is_taken);
        step.write_index(
            IndexKey::Reception(sequence),
            &Reception::Verified { commitment: output.commitment, position },
        );
    }
    match account.jobs.get_job(JobId::LocateOutput(sequence)).cloned() {
        Some(Job::LocateOutput { amount, receipt, mut excluded_positions, .. }) if is_taken => {
            excluded_positions.retain(|&other| other != position);
            excluded_positions.push(position);
            account.jobs.add_job(step, Job::LocateOutput { sequence, amount, receipt, excluded_positions });
        }
        _ => account.jobs.remove_job(step, JobId::LocateOutput(sequence)),
    }
}

/// Ends or retries a job, after the output in its answer has been credited.
pub(crate) fn finish_job(account: &mut Account, step: &mut Step, id: JobId, answer: &Answer) {
    if id.is_read() {
        account.progress.access_time_ms = step.time_ms;
    }
    let delivery = if let Answer::Output(delivery) = answer { Some(delivery) } else { None };
    let is_finished = match (account.jobs.get_job(id), delivery) {
        (Some(Job::LocateOutput { excluded_positions, .. }), Some(delivery)) => {
            !excluded_positions.contains(&delivery.position)
        }
        // Without a restart or an excluded position, the output exists, and the answer is from an old checkpoint.
        (job, _) if matches!(answer, Answer::Absent) => {
            account.progress.restart_count > 0
                || matches!(job, Some(Job::LocateOutput { excluded_positions, .. }) if !excluded_positions.is_empty())
        }
        _ => matches!(answer, Answer::Stored | Answer::Output(_)),
    };
    if !is_finished {
        return account.jobs.retry_job(step, id);
    }
    if let JobId::ReadOutput(position) = id {
        settlement::discard_lost_note(account, step, position, delivery.map(|delivery| delivery.output.commitment));
    }
    account.jobs.remove_job(step, id);
}
