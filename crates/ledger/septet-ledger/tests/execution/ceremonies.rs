//! The circuits of a genesis, and the limit on what a bank posts in a ceremony.

use crate::memory_bank::MemoryBank;
use septet_crypto::QUORUM;
use septet_fixtures::*;
use septet_ledger::{
    BankAction, CircuitParameters, Genesis, GenesisContent, Operation, PlannedCeremony, Rejection, ResolutionAction,
    RuleVersion,
};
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

#[test]
fn refuses_a_genesis_with_inconsistent_circuits() {
    let create_planned_content = |versions: &[u8]| {
        let plan_ceremony = |&circuit_version| PlannedCeremony { circuit_version, circuit_hash: Circuit::ACCOUNT.hash };
        GenesisContent { ceremonies: versions.iter().map(plan_ceremony).collect(), ..create_genesis_content() }
    };
    let create_test_content = |versions: &[u8]| {
        let mut content = (*create_genesis(None)).clone();
        let circuits = &mut content.test_network.as_mut().unwrap().circuits;
        let circuit = circuits.remove(0);
        circuits
            .extend(versions.iter().map(|&circuit_version| CircuitParameters { circuit_version, ..circuit.clone() }));
        content
    };
    let valid_contents = [
        create_planned_content(&[]),
        create_planned_content(&[2]),
        create_planned_content(&[2, 3]),
        create_test_content(&[2]),
        create_test_content(&[2, 3]),
    ];
    let ledger_ids = valid_contents.map(|content| Genesis::try_from(content).unwrap().get_ledger_id());
    assert_eq!(std::collections::BTreeSet::from(ledger_ids).len(), ledger_ids.len());
    for (content, expected) in [
        (create_planned_content(&[1, 2]), "of which 1 is the first circuit"),
        (create_planned_content(&[2, 4]), "consecutive versions"),
        (GenesisContent { format_version: RuleVersion::V3, ..create_planned_content(&[2]) }, "before format_version 4"),
        (
            GenesisContent { ceremonies: PlannedCeremony::list_initial(), ..create_test_content(&[2]) },
            "on a test network",
        ),
        (create_test_content(&[]), "ascending numbers"),
        (create_test_content(&[0]), "ascending numbers"),
        (create_test_content(&[2, 2]), "ascending numbers"),
        (
            GenesisContent { format_version: RuleVersion::V3, ..create_test_content(&[1, 2]) },
            "one before format_version 4",
        ),
    ] {
        let message = Genesis::try_from(content).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}
