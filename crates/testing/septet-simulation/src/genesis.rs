//! The genesis that every simulation uses.

use std::sync::{Arc, LazyLock, OnceLock};

use septet_bench::simulator::generate_proving_key;
use septet_crypto::{Digest, encode};
use septet_ledger::{CircuitParameters, CommitteeChain, Genesis, RuleVersion, TestNetwork};
use septet_proof::{ACCOUNT_CIRCUIT_VERSION, CIRCUIT_VERSION, SWEEP_CIRCUIT_VERSION, circuit::Circuit};

/// The rule version with which every ledger of this process starts. Set it before the first run, or it is the latest.
pub static FIRST_RULE_VERSION: OnceLock<RuleVersion> = OnceLock::new();

pub static GENESIS: LazyLock<Arc<Genesis>> = LazyLock::new(|| {
    let mut content = septet_fixtures::create_genesis_content();
    content.format_version = *FIRST_RULE_VERSION.get_or_init(|| RuleVersion::LATEST);
    let circuits = if content.format_version >= RuleVersion::V4 {
        &[(ACCOUNT_CIRCUIT_VERSION, Circuit::ACCOUNT), (SWEEP_CIRCUIT_VERSION, Circuit::SWEEP)][..]
    } else {
        &[(CIRCUIT_VERSION, Circuit::FIRST)]
    };
    let create_parameters = |&(circuit_version, circuit): &(u8, Circuit)| CircuitParameters {
        circuit_version,
        verifying_key: encode(generate_proving_key(circuit, circuit_version).verifying_key()),
        proving_key_hash: Digest::default(),
    };
    content.test_network =
        Some(TestNetwork { circuits: circuits.iter().map(create_parameters).collect(), base_state: None });
    Arc::new(content.try_into().expect("the simulation's genesis is valid"))
});

/// The only committee of the simulated ledger, before any restart.
pub static COMMITTEES: LazyLock<CommitteeChain> = LazyLock::new(|| CommitteeChain::new(Genesis::clone(&GENESIS)));
