//! The operations and certificates that the banks sign.

use crate::{derive_link_key, derive_signing_key};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use septet_crypto::{
    BankId, EscrowCiphertext, FieldElement, KeyEpoch, LedgerId, Month, NoteCommitment, Nullifier, QUORUM, hash_value,
};
use septet_escrow::{Dealing, DealingContext, KeyShare};
use septet_ledger::{
    Approvable, Approved, BankAction, CaseReference, CertifiedCheckpoint, CertifiedRestart, ChainLink, Checkpoint,
    CommitteeChain, Genesis, Height, NOTE_CIPHERTEXT_SIZE, NoteCiphertext, NoteTag, Operation, Order, OrderAction,
    OutputNote, PaymentBody, Restart, Role, SignedAction, execution::LedgerState,
};

pub const APPROVAL_DEADLINE_MS: u64 = 100_000_000;

/// Returns a pseudorandom element whose first byte is `index % 256`.
pub fn derive_element(domain: &'static str, index: u64) -> FieldElement {
    let mut bytes = hash_value(domain, &index).0;
    (bytes[0], bytes[31]) = (index as u8, bytes[31] % 0x73);
    FieldElement::from_bytes(bytes).unwrap()
}

pub fn certify_checkpoint(checkpoint: Checkpoint) -> CertifiedCheckpoint {
    let sign = |&bank| (bank, derive_link_key(bank, Role::Validator).sign(&checkpoint.compute_hash()));
    CertifiedCheckpoint { checkpoint, signatures: BankId::ALL[..QUORUM].iter().map(sign).collect() }
}

/// Returns the restart that follows `chain`, from a certified root at `root_height`.
pub fn create_restart(chain: &CommitteeChain, root_height: Height, time_ms: u64) -> Restart {
    Restart {
        ledger_id: chain.get_genesis().get_ledger_id(),
        committee_epoch: chain.get_newest().get_epoch(),
        previous_id: chain.get_restart_id(),
        restart_epoch: 1,
        time_ms,
        root_digest: Default::default(),
        root_height,
        block_times_ms: Vec::new(),
        first_uncertain_sequence: Default::default(),
    }
}

/// Adds the signatures of the seven founders.
pub fn certify_restart(restart: Restart) -> ChainLink {
    let signatures = BankId::ALL.map(|bank| derive_link_key(bank, Role::Validator).sign(&restart.compute_id()));
    CertifiedRestart { restart, signatures }.into()
}

/// Adds the approvals of banks 1 to 5.
pub fn add_approvals<T: Approvable>(content: T) -> Approved<T> {
    let digest = content.compute_approval_digest();
    let sign = |&bank| (bank, derive_signing_key("approval", bank).sign(&digest));
    Approved { approvals: BankId::ALL[..QUORUM].iter().map(sign).collect(), content }
}

pub fn create_order(genesis: &Genesis, case_number: u64, action: OrderAction) -> Order {
    Order {
        ledger_id: genesis.get_ledger_id(),
        proposer: BankId::ALL[0],
        case: CaseReference { court: "Court 1".into(), case_number: case_number.to_string() },
        document_hash: hash_value("test/document", &case_number),
        details_hash: Default::default(),
        approval_deadline_ms: APPROVAL_DEADLINE_MS,
        action,
    }
}

pub fn sign_dealing(context: &DealingContext, bank: BankId, dealing: Vec<u8>) -> Operation {
    let action = BankAction::Deal { epoch: context.epoch, dealing };
    Operation::Bank(SignedAction::sign(&context.ledger_id, bank, action, &derive_signing_key("custodian", bank)))
}

pub fn sign_month_dealing(
    ledger_id: &LedgerId,
    bank: BankId,
    (epoch, month): (KeyEpoch, Month),
    dealing: Vec<u8>,
) -> Operation {
    let action = BankAction::DealMonth { epoch, month, dealing };
    Operation::Bank(SignedAction::sign(ledger_id, bank, action, &derive_signing_key("custodian", bank)))
}

pub fn create_dealing(context: &DealingContext, bank: BankId, previous_share: Option<&KeyShare>) -> Operation {
    let mut rng = ChaCha20Rng::from_seed(hash_value("test/dealing", &(context.epoch, bank)).0);
    sign_dealing(context, bank, Dealing::generate(context, bank, previous_share, &mut rng).unwrap().to_bytes())
}

pub fn get_open_context(state: &LedgerState) -> DealingContext {
    state.keys.open.as_ref().unwrap().generation.get_context().clone()
}

/// Returns the dealings of banks 1 to 5 for key generation.
pub fn create_initial_dealings(state: &LedgerState) -> Vec<Operation> {
    BankId::ALL[..QUORUM].iter().map(|&bank| create_dealing(&get_open_context(state), bank, None)).collect()
}

/// Returns a payment that `state` accepts. Different indexes give different nullifiers.
pub fn create_payment_body(state: &LedgerState, index: u64) -> PaymentBody {
    let indexes = [2 * index, 2 * index + 1];
    PaymentBody {
        ledger_id: state.checkpoint.ledger_id,
        circuit_version: 1,
        anchor_time_ms: state.checkpoint.anchor.time_ms,
        anchor: state.checkpoint.anchor.root,
        freeze_root: state.checkpoint.freeze_root,
        nullifiers: indexes.map(|index| Nullifier(derive_element("test/nullifier", index))),
        outputs: indexes.map(|index| OutputNote {
            commitment: NoteCommitment(derive_element("test/commitment", index)),
            tag: NoteTag(hash_value("test/tag", &index).0.as_chunks().0[0]),
            ciphertext: NoteCiphertext([index as u8; NOTE_CIPHERTEXT_SIZE]),
        }),
        escrow: EscrowCiphertext { ephemeral_key: state.parameters.escrow_key.unwrap(), elements: [index.into(); 3] },
        withdrawal: None,
    }
}
