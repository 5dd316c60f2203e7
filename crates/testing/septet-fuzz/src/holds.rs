//! Courts' lists and signed batches, and the evidence of their orders.

use rand::RngExt as _;
use rand_chacha::ChaCha8Rng;
use septet_crypto::{AccountId, BankId};
use septet_evidence::holds::{BatchContent, HoldBundle, HoldList, HoldTerms, ListContext, ListEntry, SignedBatch};
use septet_fixtures::{create_genesis, derive_result_key};
use septet_ledger::{CommitteeChain, Genesis, HoldId, OrderKind};
use std::sync::LazyLock;

use crate::{Decoder, generator::generate_value};

pub const DECODERS: &[Decoder] = &[
    Decoder { name: "hold_list", check_input: check_list, generate_input: generate_list },
    Decoder { name: "signed_batch", check_input: check_batch, generate_input: generate_batch },
    Decoder { name: "hold_bundle", check_input: check_bundle, generate_input: generate_bundle },
];

static GENESIS: LazyLock<Genesis> = LazyLock::new(|| create_genesis(None));

/// The valid rows of every list make an action.
fn check_list(input: &[u8]) -> bool {
    let context = ListContext {
        kind: OrderKind::LiftHold,
        currency: &GENESIS.currency,
        case_number: "1",
        version: Default::default(),
    };
    let Ok(list) = HoldList::read(input, &context) else { return false };
    let rows = list.rows.iter().map(|row| (row, Default::default(), 0));
    assert!(HoldTerms::LiftHold.build_action(rows, Default::default()).is_some());
    list.invalid_rows.is_empty()
}

fn generate_list(rng: &mut ChaCha8Rng) -> Vec<u8> {
    let (account, hold_id): (AccountId, HoldId) = generate_value(rng);
    let amount = GENESIS.currency.format_number(rng.random_range(1..u64::MAX));
    if rng.random() {
        return format!("account,amount,hold\n{account},{amount},{hold_id}\n").into();
    }
    ListEntry { amount, hold: hold_id.to_string(), ..ListEntry::default() }.to_list(&[account.to_string()])
}

/// A batch has one encoding.
fn check_batch(input: &[u8]) -> bool {
    let Ok(batch) = SignedBatch::from_bytes(input) else { return false };
    assert!(batch.to_bytes() == input);
    batch.verify(&GENESIS).is_ok()
}

fn generate_batch(rng: &mut ChaCha8Rng) -> Vec<u8> {
    let (ledger_id, terms, list) = (GENESIS.get_ledger_id(), HoldTerms::LiftHold, generate_list(rng));
    let content = BatchContent { ledger_id, terms, list, ..generate_value(rng) };
    SignedBatch::sign(content, &derive_result_key(BankId::ALL[0])).to_bytes()
}

/// No bundle without the banks' signatures verifies.
fn check_bundle(input: &[u8]) -> bool {
    assert!(HoldBundle::verify_file(input, &CommitteeChain::new(GENESIS.clone())).is_err());
    let content = input.strip_prefix(HoldBundle::SIGNATURE).unwrap_or_default();
    septet_ledger::WithChanges::<HoldBundle>::from_bytes(content).is_ok()
}

fn generate_bundle(rng: &mut ChaCha8Rng) -> Vec<u8> {
    generate_value::<HoldBundle>(rng).to_bytes(&CommitteeChain::new(GENESIS.clone()))
}
