//! The limit on what a bank posts in a ceremony.

use crate::memory_bank::MemoryBank;
use septet_crypto::QUORUM;
use septet_fixtures::*;
use septet_ledger::{BankAction, Operation, Rejection, ResolutionAction, RuleVersion};
use septet_proof::circuit::Circuit;

/// Returns a part of `size` bytes that differs from those with another `index`.
fn create_part(bank: &MemoryBank, index: usize, size: usize) -> Operation {
    bank.sign_action(BankAction::PostCeremonyPart(vec![index as u8; size]))
}

#[test]
fn accepts_the_parts_of_a_bank_that_loses_every_race_of_the_largest_ceremony() {
    const G1_SIZE: usize = 48;
    /// Exceeds a contribution's signature and proofs, and the headers of its parts.
    const OVERHEAD_SIZE: usize = 16 << 10;
    let compute_sizes = |circuit: &Circuit| {
        let system = (circuit.synthesize_system)();
        let domain_size = system.rows.len().next_power_of_two();
        // Phase 1 has four points in G1 and one in G2 for each row. Phase 2 has the H and L queries.
        [6 * domain_size, domain_size + system.variable_count].map(|count| count * G1_SIZE + OVERHEAD_SIZE)
    };
    let sizes = Circuit::SUPPORTED.iter().map(compute_sizes).max().unwrap();

    let mut bank = MemoryBank::at_genesis(RuleVersion::V4);
    let opening = ResolutionAction::OpenCeremony { circuit_version: 2, circuit_hash: Circuit::SWEEP.hash };
    bank.assert_accepted(&bank.create_resolution(opening));
    let mut remaining_size = 256 << 20;
    for (index, size) in sizes.into_iter().flat_map(|size| [size; QUORUM]).enumerate() {
        bank.assert_accepted(&create_part(&bank, index, size));
        remaining_size -= size;
    }
    bank.assert_rejected(&create_part(&bank, 0, remaining_size + 1), Rejection::CeremonyClosed);
    bank.assert_accepted(&create_part(&bank, 0, remaining_size));
}
