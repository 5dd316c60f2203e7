//! The genesis that every simulation uses.

use std::sync::{Arc, LazyLock, OnceLock};

use septet_bench::simulator::PROVING_KEY;
use septet_crypto::{Digest, encode};
use septet_ledger::{CircuitParameters, CommitteeChain, Genesis, RuleVersion, TestNetwork};

/// The rule version with which every ledger of this process starts. Set it before the first run, or it is the latest.
pub static FIRST_RULE_VERSION: OnceLock<RuleVersion> = OnceLock::new();

pub static GENESIS: LazyLock<Arc<Genesis>> = LazyLock::new(|| {
    let mut content = septet_fixtures::create_genesis_content();
    content.format_version = *FIRST_RULE_VERSION.get_or_init(|| RuleVersion::LATEST);
    let circuit = CircuitParameters {
        circuit_version: septet_proof::CIRCUIT_VERSION,
        verifying_key: encode(PROVING_KEY.verifying_key()),
        proving_key_hash: Digest::default(),
    };
    content.test_network = Some(TestNetwork { circuits: vec![circuit], base_state: None });
    Arc::new(content.try_into().expect("the simulation's genesis is valid"))
});

/// The only committee of the simulated ledger, before any restart.
pub static COMMITTEES: LazyLock<CommitteeChain> = LazyLock::new(|| CommitteeChain::new(Genesis::clone(&GENESIS)));
