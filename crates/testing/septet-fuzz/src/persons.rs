//! The bundles of searches for a person.

use rand::RngExt as _;
use rand_chacha::ChaCha8Rng;
use septet_crypto::BankId;
use septet_evidence::person::{PersonBundle, SealedPersonBundle};
use septet_fixtures::{create_genesis, derive_result_key};
use septet_ledger::CommitteeChain;
use std::sync::LazyLock;

use crate::{Decoder, generator::generate_value};

pub const DECODERS: &[Decoder] =
    &[Decoder { name: "person_bundle", check_input: check_bundle, generate_input: generate_bundle }];

static COMMITTEES: LazyLock<CommitteeChain> = LazyLock::new(|| CommitteeChain::new(create_genesis(None)));

/// No bundle without the banks' signatures opens or verifies.
fn check_bundle(input: &[u8]) -> bool {
    if let Ok(sealed) = SealedPersonBundle::from_bytes(input) {
        assert!(sealed.open(&COMMITTEES, &derive_result_key(BankId::ALL[0])).is_err());
        return true;
    }
    let Ok(bundle) = PersonBundle::from_bytes(input) else { return false };
    assert!(bundle.verify(&COMMITTEES).is_err());
    assert!(bundle.list_cells().len() >= BankId::ALL.len());
    true
}

fn generate_bundle(rng: &mut ChaCha8Rng) -> Vec<u8> {
    let bundle: PersonBundle = generate_value(rng);
    if rng.random() {
        return bundle.to_bytes();
    }
    let bundle = derive_result_key(BankId::ALL[0]).get_public_key().seal_record(&bundle, rng);
    SealedPersonBundle { bundle, answers: generate_value(rng) }.to_bytes()
}
