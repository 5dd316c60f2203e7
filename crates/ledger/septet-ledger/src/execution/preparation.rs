//! The work on an operation that does not depend on the others in its block, and so runs in parallel.

use super::{IndexKey, proven_rules::PublicAction};
use crate::{
    BankAction, Committee, NOTE_CIPHERTEXT_SIZE, NoteCiphertext, NoteTag, Operation, OrderAction, OrderEffect,
    OutputNote, ProvenBody, Rejection, RuleVersion, SignedAction, execution::state::require,
};
use septet_crypto::{AccountId, BANK_COUNT, Digest, Note, NoteCommitment, PublicKey, derive_account_tag};
use smallvec::{SmallVec, smallvec};

/// Whether execution verifies signatures, approvals and identity proofs, and looks up nullifiers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verification {
    /// For a block from consensus, and for an audit.
    Full,
    /// For a recorded block from this bank's log or under a certified history root. Its operations have passed.
    Recorded,
}

pub(super) struct PreparedOperation {
    pub hash: Digest,
    pub id: Digest,
    /// The keys of a proven body. Otherwise the operation id, then the account of a registration or deposit, or the id
    /// of a conflicting operation. From rule version 2, a deposit's third key is that of its `deposit_id`. From version 3,
    /// its fourth is that of the id's prefix. A seizure's third key is that of its recipient's registration.
    pub keys: SmallVec<[IndexKey; 2]>,
    pub outputs: SmallVec<[(NoteCommitment, NoteTag); 2]>,
    pub authorization: Result<(), Rejection>,
    is_recorded_payment: bool,
    /// The number of keys at the end that are those of other operations: a conflicting one, or a registration.
    foreign_key_count: usize,
}

impl PreparedOperation {
    /// `committee` and `approval_keys` are those at the start of the block.
    pub fn new(
        operation: &Operation,
        committee: &Committee,
        approval_keys: &[PublicKey; BANK_COUNT],
        rule_version: RuleVersion,
        verification: Verification,
    ) -> Self {
        let hash = operation.compute_hash();
        let proven_body = operation.to_proven_body();
        let public_note = get_public_note(operation);
        let account = public_note.map(|note| note.owner);
        let (id, mut keys): (_, SmallVec<_>) = if let Some(body) = proven_body {
            (hash, body.list_keys())
        } else {
            let id = operation.compute_id(&committee.get_ledger_id());
            let account_key = account.as_ref().map(IndexKey::from_account);
            (id, [IndexKey::from_operation_id(&id)].into_iter().chain(account_key).collect())
        };
        if let Operation::Bank(SignedAction { bank, action: BankAction::Deposit(deposit), .. }) = operation
            && rule_version >= RuleVersion::V2
        {
            keys.push(IndexKey::from_deposit_id(*bank, &deposit.deposit_id));
            if rule_version >= RuleVersion::V3 {
                keys.push(IndexKey::from_deposit_id_prefix(*bank, &deposit.deposit_id));
            }
        }
        let conflicting_id = operation.compute_conflicting_id(&committee.get_ledger_id(), id);
        keys.extend(conflicting_id.as_ref().map(IndexKey::from_operation_id));
        let recipient = get_seizure_recipient(operation);
        keys.extend(recipient.map(IndexKey::from_account));
        let authorization = match verification {
            Verification::Full => verify_authorization(operation, account, committee, approval_keys),
            Verification::Recorded => Ok(()),
        };
        let outputs = build_outputs(operation, public_note).iter().map(|note| (note.commitment, note.tag)).collect();
        let is_opening = proven_body.and_then(ProvenBody::get_public_action) == Some(PublicAction::Opening);
        let is_recorded_payment = verification == Verification::Recorded && proven_body.is_some() && !is_opening;
        Self {
            hash,
            id,
            keys,
            outputs,
            authorization,
            is_recorded_payment,
            foreign_key_count: usize::from(conflicting_id.is_some() || is_opening) + usize::from(recipient.is_some()),
        }
    }

    /// Returns the keys that are in the index once the operation is accepted.
    pub fn get_own_keys(&self) -> &[IndexKey] {
        &self.keys[..self.keys.len() - self.foreign_key_count]
    }

    /// Returns the keys that earlier blocks may hold. A payment is recorded only if its nullifiers were unspent.
    pub fn get_lookup_keys(&self) -> &[IndexKey] {
        if self.is_recorded_payment { &[] } else { &self.keys }
    }
}

/// Returns the notes that `operation` creates.
///
/// The note of a registration, a deposit or a seizure has its account's tag. Its `ciphertext` is the amount as eight bytes in
/// little endian, followed by zeros.
pub fn list_outputs(operation: &Operation) -> Vec<OutputNote> {
    build_outputs(operation, get_public_note(operation)).into_vec()
}

fn build_outputs(operation: &Operation, public_note: Option<Note>) -> SmallVec<[OutputNote; 2]> {
    if let Some(body) = operation.to_proven_body() {
        return body.list_outputs().into();
    }
    let Some(note) = public_note else { return SmallVec::new() };
    let mut ciphertext = NoteCiphertext([0; NOTE_CIPHERTEXT_SIZE]);
    ciphertext.0[..8].copy_from_slice(&note.amount.0.to_le_bytes());
    smallvec![OutputNote { commitment: note.commit(), tag: NoteTag(derive_account_tag(&note.owner)), ciphertext }]
}

fn get_seizure_recipient(operation: &Operation) -> Option<&AccountId> {
    let Operation::Order(order) = operation else { return None };
    if let OrderAction::Seize { recipient, .. } = &order.content.action { Some(recipient) } else { None }
}

/// Returns the note of a registration, a deposit or a seizure's proceeds.
pub fn get_public_note(operation: &Operation) -> Option<Note> {
    if let &Operation::Effect(OrderEffect::Credit { recipient, amount, .. }) = operation {
        return Some(Note::for_deposit(recipient, amount));
    }
    let Operation::Bank(SignedAction { bank, action, .. }) = operation else { return None };
    match action {
        BankAction::Register(registration) => {
            Some(Note::for_registration(AccountId::derive(&registration.account_key, *bank)))
        }
        BankAction::Deposit(deposit) => Some(Note::for_deposit(deposit.account_id, deposit.amount)),
        BankAction::Deal { .. }
        | BankAction::DealMonth { .. }
        | BankAction::Blame(_)
        | BankAction::PostCeremonyPart(_)
        | BankAction::RecordPayout(_)
        | BankAction::RevokeOrder(_)
        | BankAction::AnchorAuditLog(_) => None,
    }
}

pub(super) fn verify_authorization(
    operation: &Operation,
    account: Option<AccountId>,
    committee: &Committee,
    approval_keys: &[PublicKey; BANK_COUNT],
) -> Result<(), Rejection> {
    let to_rejection = |_| Rejection::InsufficientApprovals;
    match operation {
        Operation::Payment(_) | Operation::Account(_) | Operation::Sweep(_) | Operation::Effect(_) => Ok(()),
        Operation::Order(order) => order.verify_approvals(approval_keys).map_err(to_rejection),
        Operation::Resolution(resolution) => resolution.verify_approvals(approval_keys).map_err(to_rejection),
        Operation::Bank(signed_action) => {
            require(signed_action.verify_signature(committee, approval_keys), Rejection::InvalidSignature)?;
            if let (BankAction::Register(registration), Some(account)) = (&signed_action.action, account) {
                require(registration.identity.verify(committee.get_ledger_id(), account), Rejection::InvalidIdentity)?;
            }
            Ok(())
        }
    }
}
