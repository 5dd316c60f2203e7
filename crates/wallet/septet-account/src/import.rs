//! Takes over an account's notes, history and unfinished work from the first circuit.

use crate::jobs::JobId;
use crate::notes::{PositionUse, UnspentNote};
use crate::payments::Call;
use crate::receiving::{Reception, store_request};
use crate::records::IndexKey;
use crate::step::Step;
use crate::{
    Account, Answer, Event, Failure, HistoryEntry, Instruction, PaymentId, PaymentRequest, Terms, paid_ids, settlement,
};
use septet_crypto::Note;

/// A note that is part of the account's history under the first circuit.
#[derive(Clone, Copy, Debug)]
pub struct ImportedNote {
    /// The note, with or without the registration flag.
    pub note: Note,
    /// Its position in the note tree.
    pub position: u64,
    /// What has happened to its nullifier.
    pub status: ImportedNoteStatus,
}

/// What has happened to the nullifier of an [`ImportedNote`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ImportedNoteStatus {
    /// No bank has seen it.
    Unseen,
    /// It is unspent, but a bank may have seen it in an attempt.
    Exposed,
    /// It is on the ledger.
    Spent,
}

/// What a wallet of the first circuit knows. The first four fields may repeat an earlier import, and the others must not.
#[derive(Clone, Debug, Default)]
pub struct FirstCircuitHistory {
    /// The notes. A received entry whose note is not among them counts as spent.
    pub notes: Vec<ImportedNote>,
    /// The registration, the deposits, and the payments in both directions.
    pub entries: Vec<HistoryEntry>,
    /// The further names of paid requests.
    pub aliases: Vec<PaymentId>,
    /// The requests that the wallet has issued.
    pub requests: Vec<PaymentRequest>,
    /// The payments that it was still trying to make.
    pub pending: Vec<Instruction>,
    /// The unnamed payments whose result the user may not have seen.
    pub unacknowledged: Vec<(PaymentId, Terms)>,
    /// The block time until which one of its attempts can commit.
    pub attempt_expiry_ms: u64,
    /// Whether a freeze has interrupted an attempt whose notes are unspent.
    pub has_frozen_attempt: bool,
    /// The block time before which banks could attribute a withdrawal to the account.
    pub withdrawal_time_ms: u64,
}

pub(crate) fn import_notes(account: &mut Account, step: &mut Step, notes: &[ImportedNote]) {
    for &ImportedNote { note, position, status } in notes {
        settlement::discard_lost_note(account, step, position, Some(note.commit()));
        if status == ImportedNoteStatus::Spent && !PositionUse::read(step, position).is_spent {
            settlement::spend_note(account, step, position, true);
        }
        let is_exposed = status != ImportedNoteStatus::Unseen;
        let unspent = UnspentNote { note, is_exposed, time_ms: step.time_ms };
        settlement::credit_note(account, step, position, unspent, None);
    }
}

pub(crate) fn import_history(account: &mut Account, step: &mut Step, history: FirstCircuitHistory) {
    import_notes(account, step, &history.notes);
    history.requests.iter().for_each(|request| store_request(step, request));
    for alias in history.aliases {
        settlement::record_alias(account, step, alias);
    }
    for entry in history.entries {
        let sequence = entry.get_reference().sequence;
        match entry {
            HistoryEntry::Sent(payment) => _ = settlement::record_payment(account, step, &payment),
            HistoryEntry::Received(_) => {
                let reception = step.read_index(IndexKey::Reception(sequence));
                if matches!(reception, None | Some(Reception::Verified { position: None, .. })) {
                    step.write_index(IndexKey::Reception(sequence), &Reception::Imported);
                    account.jobs.remove_job(step, JobId::LocateOutput(sequence));
                    step.append_history(entry);
                }
            }
        }
    }
    for (id, terms) in history.unacknowledged {
        account.payments.add_unacknowledged(step, id, terms);
    }
    for instruction in history.pending {
        if paid_ids::find_payment(step, instruction.id).is_some() {
            continue;
        }
        let (id, limits) = (instruction.id, account.reset_limits(false));
        if !account.payments.queue_calls(step, vec![Call::new(instruction.clone())], &limits) {
            // No command waits for the refusal.
            step.report_event(Event::Abandoned(instruction.into(), Failure::Unsupported));
            step.report_event(Event::Failed(id, Failure::Unsupported));
        }
    }
    let progress = &mut account.progress;
    progress.first_circuit_expiry_ms = progress.first_circuit_expiry_ms.max(history.attempt_expiry_ms);
    progress.withdrawal_time_ms = progress.withdrawal_time_ms.max(history.withdrawal_time_ms);
    progress.has_frozen_attempt |= history.has_frozen_attempt;
}

/// The history is complete only if it has no unspent flagged note, with which an old copy could add to it.
pub(crate) fn finish_import(account: &mut Account, step: &mut Step, answer: Answer) {
    account.import.finish_request(step, matches!(answer, Answer::FirstCircuit(_)));
    account.progress.access_time_ms = step.time_ms;
    let Answer::FirstCircuit(history) = answer else { return };
    for note in history.notes.iter().filter(|note| note.status != ImportedNoteStatus::Spent) {
        // A restart has lost the payment that spent it.
        if PositionUse::read(step, note.position).is_spent_in_first_circuit {
            account.notes.revive_note(step, note.position);
        }
    }
    import_history(account, step, *history);
    account.progress.is_imported = !account.notes.has_flagged_note();
    account.scanner.imported_failing_ids.append(&mut account.importing_failing_ids);
}
