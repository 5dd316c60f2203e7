//! Applies what the ledger has committed. Only this module changes a balance or marks an id as paid.
//!
//! The wallet's own commit, a duplicate, another copy's operation and a restore all take the same path.

use crate::chains::Head;
use crate::ciphertext::decrypt_note;
use crate::committed::{Effects, decrypt_operation};
use crate::jobs::Job;
use crate::notes::{Notes, UnspentNote};
use crate::records::IndexKey;
use crate::rollback::UndoRecord;
use crate::step::Step;
use crate::{
    Account, Answer, CommittedBody, CommittedOperation, Delivery, HistoryEntry, ImportedNote, ImportedNoteStatus,
    Instruction, Payee, ReceivedPayment, SentPayment, attempts, scan,
};
use septet_crypto::{Nullifier, Subaccount};

/// Is idempotent. `is_scan` tells that a scan has found the operation, and so will find the others too.
pub(crate) fn settle_operation(account: &mut Account, step: &mut Step, operation: &CommittedOperation, is_scan: bool) {
    if let CommittedBody::FirstCircuit(nullifiers) = &operation.body {
        return spend_reserved_notes(account, step, nullifiers);
    }
    let Some(effects) = decrypt_operation(&account.identity, operation) else { return };
    let Effects { state, absorbed_positions, payment, own_output } = effects;
    let chain = &account.chains[state.subaccount];
    if state.counter <= chain.get_counter() {
        return;
    }
    let previous_head = chain.head;
    let is_next = state.counter == chain.get_counter() + 1;
    let submissions = chain.attempt.as_ref().and_then(|attempt| attempt.submissions.as_ref());
    let commitment = state.commit(&account.identity.tracing_secret);
    let is_own = submissions.is_some_and(|submissions| submissions.state_commitments.contains(&commitment));
    if !is_next || !(is_own || is_scan) {
        scan::mark_behind(account);
    }

    if is_next {
        account.chains[state.subaccount].head =
            Some(Head { state, position: operation.position, settlement_time_ms: step.time_ms });
        attempts::end_attempt(account, step, state.subaccount);
        for &position in &absorbed_positions {
            if !spend_note(account, step, position, false) {
                account.jobs.add_job(step, Job::ReadOutput(position));
            }
        }
        if let Some((note, output)) = own_output {
            let position = operation.position + 1;
            if let Some(SentPayment { reference, .. }) = payment {
                credit_delivery(account, step, &Delivery { reference, position, output });
            }
            account.notes.credit_note(step, position, UnspentNote { note, is_exposed: false });
        }
        // The opening names the account.
        if (state.subaccount, state.counter) == (Subaccount::MAIN, 1) {
            account.progress.access_time_ms = step.time_ms;
        }
    }
    let instruction = payment.and_then(|payment| record_payment(account, step, payment));
    if let Some(Instruction { payee: Payee::Account { address, .. }, .. }) = instruction {
        let (sequence, receipt) = (operation.sequence, operation.receipt.clone());
        account.jobs.add_job(step, Job::StoreReceipt { sequence, payee: address, receipt });
    }
    if is_next {
        let undo = UndoRecord { previous_head, absorbed_positions, instruction };
        step.write_index(IndexKey::Undo(state.subaccount, state.counter), &undo);
    }
}

pub(crate) fn credit_delivery(account: &mut Account, step: &mut Step, delivery: &Delivery) {
    let Delivery { reference, position, output } = *delivery;
    let Some((note, content)) = decrypt_note(&account.identity.keys, &output) else { return };
    if account.notes.credit_note(step, position, UnspentNote { note, is_exposed: false }) {
        step.append_history(HistoryEntry::Received(ReceivedPayment {
            reference,
            position,
            amount: note.amount,
            memo: content.memo,
            tag: output.tag,
            request_fingerprint: content.request_fingerprint,
            request_nonce: content.request_nonce,
        }));
    }
}

/// Adds no history: the importer has that of the first circuit.
pub(crate) fn import_notes(account: &mut Account, step: &mut Step, notes: &[ImportedNote]) {
    for &ImportedNote { note, position, status } in notes {
        if status == ImportedNoteStatus::Spent {
            spend_note(account, step, position, true);
        }
        account.notes.credit_note(
            step,
            position,
            UnspentNote { note, is_exposed: status != ImportedNoteStatus::Unseen },
        );
    }
}

/// The history is complete only if it has no unspent flagged note, with which an old copy could add to it.
pub(crate) fn finish_import(account: &mut Account, step: &mut Step, answer: Answer) {
    account.import.finish_request(step, matches!(answer, Answer::FirstCircuit { .. }));
    account.progress.access_time_ms = step.time_ms;
    if let Answer::FirstCircuit { notes, payments } = answer {
        for note in notes.iter().filter(|note| note.status != ImportedNoteStatus::Spent) {
            // A restart has lost the payment that spent it.
            if Notes::is_spent_in_first_circuit(step, note.position) {
                account.notes.revive_note(step, note.position);
            }
        }
        import_notes(account, step, &notes);
        for payment in payments {
            record_payment(account, step, payment);
        }
        account.progress.is_imported = !account.notes.has_flagged_note();
    }
}

/// Returns the pending instruction that `payment` fulfils. An attempt in another subaccount can no longer make it.
fn record_payment(account: &mut Account, step: &mut Step, payment: SentPayment) -> Option<Instruction> {
    if let Some(subaccount) = account.chains.find_attempt(|attempt| attempt.payment == Some(payment.id)) {
        attempts::detach_payment(account, step, subaccount);
    }
    account.payments.record_sent_payment(step, payment)
}

/// Returns whether the note had been credited.
pub(crate) fn spend_note(account: &mut Account, step: &mut Step, position: u64, is_first_circuit: bool) -> bool {
    if let Some(subaccount) = account.chains.find_attempt(|attempt| attempt.positions.contains(&position)) {
        attempts::remove_note(account, step, subaccount, position);
    }
    account.notes.spend_note(step, position, is_first_circuit)
}

/// Only a lookup of an attempt's nullifiers finds a payment of the first circuit, so only reserved notes can match.
fn spend_reserved_notes(account: &mut Account, step: &mut Step, nullifiers: &[Nullifier]) {
    let positions = account.chains.list_attempts().flat_map(|(_, attempt)| attempt.positions.iter().copied());
    let is_spent = |&position: &u64| nullifiers.contains(&attempts::derive_note_nullifier(account, position));
    for position in positions.filter(is_spent).collect::<Vec<_>>() {
        spend_note(account, step, position, true);
    }
}
