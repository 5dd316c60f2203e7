//! A bank that cheats in the proof ceremony.

use anyhow::Result;
use clap::ValueEnum;
use septet_ceremony::{Ceremony, Contribution, Message, Phase};
use septet_config::BankDirectory;
use septet_crypto::{BANK_COUNT, BankId, Digest, SigningKey};
use septet_ledger::{Approvable, ResolutionAction, Role};
use septet_process::{BankConnection, Participant};
use septet_proof::circuit::Circuit;

const G1_SIZE: usize = blstrs::G1Affine::compressed_size();
const G2_SIZE: usize = blstrs::G2Affine::compressed_size();
/// The bit of a compressed point's first byte that selects between the point and its negation.
const SIGN_FLAG: u8 = 0x20;

/// What a cheating bank posts in its turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum CeremonyFault {
    /// A valid contribution
    None,
    /// A proof of knowledge that is bound to another bank
    WrongProof,
    /// A valid proof, and one negated point among valid ones
    InconsistentPoint,
    /// Other bytes than it signed
    AlteredBytes,
    /// A valid contribution without its last part
    WithheldPart,
}

impl CeremonyFault {
    fn create_parts(self, ceremony: &Ceremony, bank: BankId, console_key: &SigningKey) -> Vec<Vec<u8>> {
        let prover = if self == Self::WrongProof { BankId::ALL[(bank.to_index() + 1) % BANK_COUNT] } else { bank };
        let Contribution { parent_hash, mut payload, .. } = ceremony.contribute(prover, console_key, &mut rand::rng());
        if self == Self::InconsistentPoint {
            // In phase 1 the last power of tau precedes a list of one point. Phase 2 ends with the `L` query.
            let offset = if ceremony.get_phase() == Phase::Powers { 2 * G2_SIZE + size_of::<u32>() } else { G1_SIZE };
            let index = payload.len() - offset;
            payload[index] ^= SIGN_FLAG;
        }
        let mut contribution = Contribution::sign(bank, parent_hash, payload, console_key);
        contribution.payload[0] ^= u8::from(self == Self::AlteredBytes);
        let mut parts = Message::Contribution(contribution).encode_parts(ceremony.get_transcript().circuit_version);
        parts.pop_if(|_| self == Self::WithheldPart);
        parts
    }
}

/// Posts one of `faults` in each phase of the newest ceremony, whose circuit is among `circuits`, then approves other
/// parameters than its result.
pub fn cheat_in_ceremony(directory: &BankDirectory, circuits: &[Circuit], faults: [CeremonyFault; 2]) -> Result<()> {
    let (bank, console_key) = (directory.get_bank(), directory.read_signing_key(Role::Console)?);
    BankConnection::run(directory, Role::Console, async |connection| {
        let mut participant =
            Participant::join_ceremony(directory, &connection, None, circuits, &|line| eprintln!("{line}")).await?;
        let mut pending_faults = faults.map(Some);
        loop {
            participant.poll_ledger().await?;
            let board = participant.get_board();
            let Some(pending_fault) = pending_faults.get_mut(board.get_ceremony().get_phase() as usize) else { break };
            // A bank that the others ignore has no turn, and posts at once.
            if let Some(fault) = pending_fault.take_if(|_| board.count_earlier_turns(bank).unwrap_or(0) == 0) {
                eprintln!("Posting a contribution with the fault {fault:?}");
                participant.post_parts(fault.create_parts(board.get_ceremony(), bank, &console_key)).await?;
            }
        }
        let mut result = participant.get_board().get_ceremony().finish()?;
        result.circuit.proving_key_hash = Digest::default();
        result.resolution.action =
            ResolutionAction::AddCircuit { circuit: result.circuit, transcript_hash: result.transcript_hash };
        let approval = result.resolution.sign_approval(&directory.secrets.read_approval_key()?);
        participant
            .post_parts(Message::Approval(approval).encode_parts(participant.get_board().get_circuit_version()))
            .await
    })
}
