//! Changes to the consortium's settings, which take five banks.

use crate::{Approvable, CircuitParameters, Height, MemberReplacement, RuleVersion, ServiceDirectory};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{Amount, BankId, Digest, LedgerId, PublicKey, Signature, hash_value};
use septet_escrow::{EncryptionKey, ResultPublicKey};
use serde::{Deserialize, Serialize};

/// What a resolution changes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
pub enum ResolutionAction {
    /// Sets the issuance limit of `bank`, in minor units.
    SetIssuanceLimit { bank: BankId, limit: Amount },
    /// Replaces the approval key of `bank`.
    ReplaceApprovalKey { bank: BankId, approval_key: PublicKey },
    /// Replaces the key to which later dealings encrypt the share of `bank`, whose custodian signs the request.
    ReplaceEncryptionKey { bank: BankId, encryption_key: EncryptionKey, owner_signature: Signature },
    /// Starts a new key epoch, which refreshes the shares and keeps the escrow key.
    Reshare,
    /// Adds the proof parameters that the ceremony with `transcript_hash` produced.
    AddCircuit { circuit: CircuitParameters, transcript_hash: Digest },
    /// Executes blocks under `rule_version` from `height`, or from the next block if that height has passed.
    ActivateRules { rule_version: RuleVersion, height: Height },
    /// Lets orders of `court` name `court_key` as a recipient.
    RegisterCourtKey { court: String, court_key: ResultPublicKey },
    /// Lets no later order name `court_key`.
    RemoveCourtKey { court_key: ResultPublicKey },
    /// Replaces any of a bank's keys, its name and its addresses, and ends the committee's epoch with this block.
    ReplaceMember(Box<MemberReplacement>),
    /// Starts the ceremony that produces `circuit_version` for the constraint system with `circuit_hash`.
    OpenCeremony { circuit_version: u8, circuit_hash: Digest },
    /// Rejects every later payment with `circuit_version`. Notes belong to no circuit, so all stay spendable.
    RetireCircuit { circuit_version: u8 },
    /// Replaces the relays, the mailbox hosts and the commitments to all gateway keys.
    SetDirectory(ServiceDirectory),
}

/// A proposed change. It applies at most once.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Resolution {
    /// The only ledger on which the resolution is valid.
    pub ledger_id: LedgerId,
    /// The last block time, in Unix milliseconds, at which approvals count.
    pub approval_deadline_ms: u64,
    /// The change.
    pub action: ResolutionAction,
}

impl Resolution {
    /// The time from a proposal to its `approval_deadline_ms`. It is constant, so deadlines order the proposals.
    pub const APPROVAL_PERIOD_MS: u64 = 7 * 24 * 3_600_000;

    /// Returns the replacement of a member, if that is the action.
    pub fn get_replacement(&self) -> Option<&MemberReplacement> {
        if let ResolutionAction::ReplaceMember(replacement) = &self.action { Some(replacement) } else { None }
    }
}

impl Approvable for Resolution {
    /// The digest also identifies the resolution, whichever banks approved it.
    fn compute_approval_digest(&self) -> Digest {
        hash_value("septet/resolution/v1", self)
    }
}
