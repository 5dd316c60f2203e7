//! The ceremony over the ledger. Banks post messages in parts, and every bank reads them in ledger order.

use crate::{Ceremony, CeremonyError, Contribution};
use borsh::{BorshDeserialize, BorshSerialize};
use rand_core::CryptoRng;
use septet_crypto::{BANK_COUNT, BankId, DecodeError, Digest, PublicKey, Signature, decode, encode, hash_value};
use septet_ledger::{Approvable, BankAction, BankSignatures, Operation, Resolution, ResolutionAction, SignedAction};
use septet_proof::CIRCUIT_VERSION;
use std::collections::{BTreeMap, BTreeSet};

/// The format of the parts of a ledger's first ceremony.
const FIRST_FORMAT_VERSION: u8 = 1;
/// The format of all other parts, in which the ceremony's circuit version follows this byte.
const FORMAT_VERSION: u8 = 2;
const PART_SIZE: usize = 1 << 20;

/// What a bank posts.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// An extension of the transcript.
    Contribution(Contribution),
    /// An approval of the resolution that adds the final parameters.
    Approval(Signature),
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Part {
    message_hash: Digest,
    is_last: bool,
    content: Vec<u8>,
}

/// Returns the first bytes of each part of the ceremony for `circuit_version`.
fn encode_header(circuit_version: u8) -> Vec<u8> {
    if circuit_version == CIRCUIT_VERSION { vec![FIRST_FORMAT_VERSION] } else { vec![FORMAT_VERSION, circuit_version] }
}

impl Message {
    /// Splits a message for the ceremony of `circuit_version` into ledger operations' payloads. Each must commit
    /// before the next is submitted.
    pub fn encode_parts(&self, circuit_version: u8) -> Vec<Vec<u8>> {
        let bytes = encode(self);
        let message_hash = hash_value("septet/ceremony-message/v1", &bytes);
        let encode_part = |(index, content): (usize, &[u8])| {
            let part = Part { message_hash, is_last: (index + 1) * PART_SIZE >= bytes.len(), content: content.into() };
            [encode_header(circuit_version), encode(&part)].concat()
        };
        bytes.chunks(PART_SIZE).enumerate().map(encode_part).collect()
    }
}

/// The effect of a posted part.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum BoardEvent {
    /// The transcript has one more contribution.
    Extended,
    /// The posting bank cheated.
    Rejected(CeremonyError),
}

/// The ceremony as the ledger's parts so far determine it. Execution bounds the bytes that each bank posts.
pub struct Board {
    ceremony: Ceremony,
    partial_messages: BTreeMap<(BankId, Digest), Vec<u8>>,
    approvals: BTreeMap<BankId, Signature>,
    cheating_banks: BTreeSet<BankId>,
    closing_resolution: Option<Resolution>,
}

impl Board {
    /// Returns the board before any part.
    pub fn new(ceremony: Ceremony) -> Self {
        let (partial_messages, approvals, cheating_banks) = Default::default();
        Self { ceremony, partial_messages, approvals, cheating_banks, closing_resolution: None }
    }

    /// Returns the ceremony.
    pub fn get_ceremony(&self) -> &Ceremony {
        &self.ceremony
    }

    /// Returns the version that the ceremony's parameters get.
    pub fn get_circuit_version(&self) -> u8 {
        self.ceremony.get_transcript().circuit_version
    }

    /// Returns the banks that posted an invalid message.
    pub fn get_cheating_banks(&self) -> &BTreeSet<BankId> {
        &self.cheating_banks
    }

    /// Returns whether the ledger has added a circuit or opened another ceremony, so that a reader stops there.
    pub fn is_closed(&self) -> bool {
        self.closing_resolution.is_some()
    }

    /// Returns the resolution that has closed the board.
    pub fn get_closing_resolution(&self) -> Option<&Resolution> {
        self.closing_resolution.as_ref()
    }

    /// Applies the ledger's next operation.
    pub fn apply_operation(&mut self, operation: &Operation, rng: &mut impl CryptoRng) -> Option<BoardEvent> {
        match operation {
            _ if self.is_closed() => None,
            Operation::Bank(SignedAction { bank, action: BankAction::PostCeremonyPart(part), .. }) => {
                self.apply_part(*bank, part, rng)
            }
            Operation::Resolution(resolution) => {
                if let ResolutionAction::AddCircuit { .. } | ResolutionAction::OpenCeremony { .. } =
                    resolution.content.action
                {
                    self.closing_resolution = Some(resolution.content.clone());
                }
                if let Some(replacement) = resolution.content.get_replacement() {
                    self.ceremony.replace_member(replacement);
                }
                None
            }
            _ => None,
        }
    }

    fn assemble_message(&mut self, bank: BankId, part: &[u8]) -> Result<Option<Message>, DecodeError> {
        let part = part.strip_prefix(encode_header(self.get_circuit_version()).as_slice());
        let Part { message_hash, is_last, content } =
            decode(part.ok_or_else(|| DecodeError::new("a part has an unknown header"))?)?;
        let bytes = self.partial_messages.entry((bank, message_hash)).or_default();
        bytes.extend(content);
        is_last.then(|| decode(&std::mem::take(bytes))).transpose()
    }

    /// Applies the ledger's next part, which `bank` posted. A bank is ignored after its first invalid message.
    pub(crate) fn apply_part(&mut self, bank: BankId, part: &[u8], rng: &mut impl CryptoRng) -> Option<BoardEvent> {
        if self.cheating_banks.contains(&bank) {
            return None;
        }
        // A faulty bank can delay an honest bank's part of an earlier ceremony until this one.
        if (CIRCUIT_VERSION..self.get_circuit_version()).any(|version| part.starts_with(&encode_header(version))) {
            return None;
        }
        let result = match self.assemble_message(bank, part).transpose()? {
            Ok(Message::Contribution(contribution)) => self.ceremony.append(contribution, rng),
            Ok(Message::Approval(signature)) => {
                self.approvals.insert(bank, signature);
                return None;
            }
            Err(error) => Err(error.into()),
        };
        match result {
            Ok(()) => Some(BoardEvent::Extended),
            Err(CeremonyError::StaleParent | CeremonyError::ReplacedKey) => None,
            Err(error) => {
                self.cheating_banks.insert(bank);
                Some(BoardEvent::Rejected(error))
            }
        }
    }

    /// Returns how many banks have their turn before `bank`, or `None` if it cannot contribute next.
    ///
    /// Turns only avoid wasted work: the first valid extension wins, whoever posts it. They start after the last
    /// contributor, so a silent bank delays each phase once.
    pub fn count_earlier_turns(&self, bank: BankId) -> Option<usize> {
        let start = self.ceremony.get_transcript().contributions.last().map_or(0, |last| last.bank.to_index() + 1);
        let rotation = BankId::ALL.into_iter().cycle().skip(start).take(BANK_COUNT);
        let is_candidate = |bank: &BankId| self.ceremony.is_eligible(*bank) && !self.cheating_banks.contains(bank);
        rotation.filter(is_candidate).position(|candidate| candidate == bank)
    }

    /// Returns the posted approvals that are valid for `resolution`.
    pub fn collect_approvals(
        &self,
        resolution: &Resolution,
        approval_keys: &[PublicKey; BANK_COUNT],
    ) -> BankSignatures {
        let digest = resolution.compute_approval_digest();
        let approvals = self.approvals.clone().into_iter();
        approvals.filter(|(bank, signature)| approval_keys[bank.to_index()].verify(&digest, signature)).collect()
    }
}
