//! The chain of signed contributions.

use crate::{Transcript, circuit_key::CircuitKey, powers::Powers, update_proof::UpdateProof};
use borsh::{BorshDeserialize, BorshSerialize};
use rand_core::CryptoRng;
use septet_crypto::{BankId, DecodeError, Digest, QUORUM, Signature, SigningKey, decode, encode, hash_value};
use septet_ledger::{CircuitParameters, Committee, CommitteeChain, MemberReplacement, Resolution, ResolutionAction};
use septet_proof::{CIRCUIT_VERSION, ProvingKey, circuit::ConstraintSystem};
use std::sync::Arc;

/// The reason why a contribution or a transcript is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CeremonyError {
    /// Another contribution came first. An honest bank can cause only this error and the next.
    #[error("the contribution does not extend the newest one")]
    StaleParent,
    /// The signer's console key was replaced before the contribution was complete on the ledger.
    #[error("the contribution is signed by a replaced console key")]
    ReplacedKey,
    #[error("the contribution's signature is invalid")]
    InvalidSignature,
    #[error("the bank has already contributed to this phase, or the ceremony is complete")]
    NotEligible,
    #[error("the contribution is malformed: {0}")]
    Malformed(#[from] DecodeError),
    #[error("the contribution has the wrong number of points")]
    WrongPointCount,
    #[error("the contribution does not prove that it builds on the previous one")]
    InvalidUpdateProof,
    #[error("the contribution's points are not multiples of one set of secrets")]
    InconsistentPoints,
    #[error("the transcript has {0} contributions, expected {QUORUM} in each of two phases")]
    Incomplete(usize),
}

/// The ceremony's progress.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// Banks contribute to tau, alpha and beta.
    Powers,
    /// Banks contribute to delta.
    Circuit,
    /// The parameters are final.
    Complete,
}

/// One bank's signed update of the parameters.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Contribution {
    /// The contributor.
    pub bank: BankId,
    /// The hash of the previous contribution.
    pub parent_hash: Digest,
    /// The encoded proof and points, which [`Ceremony::append`] verifies.
    pub payload: Vec<u8>,
    pub(crate) signature: Signature,
}

fn hash_contribution(bank: BankId, parent_hash: &Digest, payload: &[u8]) -> Digest {
    hash_value("septet/ceremony-contribution/v1", &(bank, parent_hash, payload))
}

/// Decodes a proof and `points_size` bytes of points. A longer `payload` is refused before the costly subgroup checks.
fn decode_update<T: BorshDeserialize>(payload: &[u8], points_size: usize) -> Result<(UpdateProof, T), CeremonyError> {
    if payload.len() > UpdateProof::MAX_SIZE + points_size {
        return Err(CeremonyError::WrongPointCount);
    }
    Ok(decode(payload)?)
}

impl Contribution {
    /// Signs `payload` without checking it.
    pub fn sign(bank: BankId, parent_hash: Digest, payload: Vec<u8>, console_key: &SigningKey) -> Self {
        Self {
            bank,
            parent_hash,
            signature: console_key.sign(&hash_contribution(bank, &parent_hash, &payload)),
            payload,
        }
    }

    fn is_signed_in(&self, committee: &Committee, hash: &Digest) -> bool {
        committee.get_bank(self.bank).console_key.verify(hash, &self.signature)
    }
}

/// The output of a complete ceremony.
pub struct CeremonyResult {
    /// The encoded proving key.
    pub proving_key: Vec<u8>,
    /// The parameters that the ledger records.
    pub circuit: CircuitParameters,
    /// The hash of the last contribution, which commits to the whole transcript.
    pub transcript_hash: Digest,
    /// The resolution that adds `circuit`. Every bank derives the same one.
    pub resolution: Resolution,
}

#[derive(Clone)]
enum State {
    Powers(Box<Powers>),
    Circuit(Box<CircuitKey>),
}

/// The verified contributions so far, and the parameters that they give.
#[derive(Clone)]
pub struct Ceremony {
    /// The committee whose console keys sign the next contribution.
    committee: Committee,
    /// The committees that it has replaced during the ceremony.
    former_committees: Vec<Committee>,
    system: Arc<ConstraintSystem>,
    state: State,
    pub(crate) head_hash: Digest,
    transcript: Transcript,
}

impl Ceremony {
    /// Number of contributions in a complete ceremony.
    pub const CONTRIBUTION_COUNT: usize = 2 * QUORUM;

    /// Starts the ceremony that gives the ledger of `committee` its `circuit_version`, for the constraints of `system`.
    pub fn new(committee: Committee, circuit_version: u8, system: ConstraintSystem) -> Self {
        let circuit_hash = system.compute_hash();
        let head_hash = if circuit_version == CIRCUIT_VERSION {
            hash_value("septet/ceremony/v1", &(committee.get_ledger_id(), circuit_hash))
        } else {
            hash_value("septet/later-ceremony/v1", &(committee.get_ledger_id(), circuit_hash, circuit_version))
        };
        Self {
            head_hash,
            state: State::Powers(Box::new(Powers::new(system.get_domain_size()))),
            transcript: Transcript { circuit_version, circuit_hash, contributions: Vec::new() },
            system: Arc::new(system),
            committee,
            former_committees: Vec::new(),
        }
    }

    /// Applies a replacement that the ledger has committed since the last contribution.
    pub(crate) fn replace_member(&mut self, replacement: &MemberReplacement) {
        if let Some(successor) = self.committee.replace_member(replacement) {
            self.former_committees.push(std::mem::replace(&mut self.committee, successor));
        }
    }

    /// Returns the accepted contributions.
    pub fn get_transcript(&self) -> &Transcript {
        &self.transcript
    }

    /// Returns the phase of the next contribution.
    pub fn get_phase(&self) -> Phase {
        [Phase::Powers, Phase::Circuit, Phase::Complete][self.transcript.contributions.len() / QUORUM]
    }

    /// Returns whether `bank` may make the next contribution.
    pub fn is_eligible(&self, bank: BankId) -> bool {
        let (_, current_phase) = self.transcript.contributions.as_chunks::<QUORUM>();
        self.get_phase() != Phase::Complete && current_phase.iter().all(|contribution| contribution.bank != bank)
    }

    pub(crate) fn compute_proof_context(&self, bank: BankId) -> Digest {
        hash_value("septet/ceremony-proof/v1", &(self.head_hash, bank))
    }

    /// Computes a contribution with fresh secrets, which are zeroized before this function returns.
    ///
    /// `rng` must not keep a state from which its past output follows, as `rand::rng()` does.
    pub fn contribute(&self, bank: BankId, console_key: &SigningKey, rng: &mut impl CryptoRng) -> Contribution {
        let context = self.compute_proof_context(bank);
        let payload = match &self.state {
            State::Powers(powers) => encode(&powers.contribute(&context, rng)),
            State::Circuit(key) => encode(&key.delta_points.contribute(&context, rng)),
        };
        Contribution::sign(bank, self.head_hash, payload, console_key)
    }

    /// Verifies and appends `contribution`. An error leaves the ceremony unchanged.
    pub fn append(&mut self, contribution: Contribution, rng: &mut impl CryptoRng) -> Result<(), CeremonyError> {
        let Contribution { bank, parent_hash, payload, .. } = &contribution;
        let hash = hash_contribution(*bank, parent_hash, payload);
        if !contribution.is_signed_in(&self.committee, &hash) {
            let is_replaced = self.former_committees.iter().any(|former| contribution.is_signed_in(former, &hash));
            return Err(if is_replaced { CeremonyError::ReplacedKey } else { CeremonyError::InvalidSignature });
        }
        if *parent_hash != self.head_hash {
            return Err(CeremonyError::StaleParent);
        }
        if !self.is_eligible(*bank) {
            return Err(CeremonyError::NotEligible);
        }
        let context = self.compute_proof_context(*bank);
        match &mut self.state {
            State::Powers(powers) => {
                let update = decode_update(payload, powers.get_encoded_size())?;
                powers.verify_update(&context, &update, rng)?;
                **powers = update.1;
            }
            State::Circuit(key) => {
                let update = decode_update(payload, key.delta_points.get_encoded_size())?;
                key.delta_points.verify_update(&context, &update, rng)?;
                key.delta_points = update.1;
            }
        }
        self.head_hash = hash;
        self.transcript.contributions.push(contribution);
        if let (State::Powers(powers), Phase::Circuit) = (&self.state, self.get_phase()) {
            self.state = State::Circuit(Box::new(CircuitKey::new(powers, &self.system)));
        }
        Ok(())
    }

    /// Like [`Self::append`], for a transcript, which does not name epochs. The signer's committee is the oldest one of
    /// `committees` that has its key and does not precede that of the previous contribution.
    pub fn append_recorded(
        &mut self,
        contribution: Contribution,
        committees: &CommitteeChain,
        rng: &mut impl CryptoRng,
    ) -> Result<(), CeremonyError> {
        let hash = hash_contribution(contribution.bank, &contribution.parent_hash, &contribution.payload);
        let mut candidates = committees.get_committees().iter().skip(self.committee.get_epoch().0.into());
        if let Some(committee) = candidates.find(|committee| contribution.is_signed_in(committee, &hash)) {
            self.committee = committee.clone();
        }
        self.append(contribution, rng)
    }

    /// Returns the parameters of a complete ceremony.
    pub fn finish(&self) -> Result<CeremonyResult, CeremonyError> {
        let (State::Circuit(key), Phase::Complete) = (&self.state, self.get_phase()) else {
            return Err(CeremonyError::Incomplete(self.transcript.contributions.len()));
        };
        let (circuit, proving_key) =
            CircuitParameters::encode_proving_key(&ProvingKey::new(&self.system, key.to_parameters())?);
        let circuit = CircuitParameters { circuit_version: self.transcript.circuit_version, ..circuit };
        let action = ResolutionAction::AddCircuit { circuit: circuit.clone(), transcript_hash: self.head_hash };
        let resolution =
            Resolution { ledger_id: self.committee.get_ledger_id(), approval_deadline_ms: u64::MAX, action };
        Ok(CeremonyResult { proving_key, circuit, transcript_hash: self.head_hash, resolution })
    }
}
