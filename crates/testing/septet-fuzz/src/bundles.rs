//! Sealed bundles and evidence bundles, as a court receives them from a bank.

use std::{error::Error, sync::LazyLock};

use rand::SeedableRng as _;
use rand_chacha::ChaCha8Rng;
use septet_crypto::{BankId, KeyEpoch, OrderId};
use septet_escrow::KeyShare;
use septet_evidence::{RecordKey, Row, SealedBundle, StatementBundle, open_bundle, verify_bundle};
use septet_fixtures::{derive_decryption_key, derive_link_key, derive_result_key};
use septet_ledger::{
    BankAction, CommitteeChain, DisclosureTarget, Operation, Role, SignedAction,
    view::{GetEntries, GetKeyState, GetMonthKeys},
};
use tempfile::NamedTempFile;

use crate::{
    Decoder,
    generator::generate_value,
    ledger::{BANK, GENESIS, LEDGER},
};

pub const EVIDENCE_DECODER: Decoder =
    Decoder { name: "evidence_bundle", check_input: check_evidence, generate_input: |_| EVIDENCE_BUNDLE.clone() };
pub const SEALED_DECODER: Decoder =
    Decoder { name: "sealed_bundle", check_input: check_sealed, generate_input: |_| SEALED_BUNDLE.clone() };
pub const STATEMENT_DECODER: Decoder =
    Decoder { name: "statement_bundle", check_input: check_statement, generate_input: generate_statement };

static SEALED_BUNDLE: LazyLock<Vec<u8>> = LazyLock::new(|| create_sealed_bundle().expect("the ledger has an order"));
static EVIDENCE_BUNDLE: LazyLock<Vec<u8>> = LazyLock::new(|| open_sealed(&SEALED_BUNDLE).expect("the bundle is valid"));
static ROWS: LazyLock<Option<Vec<Row>>> = LazyLock::new(|| verify_rows(&EVIDENCE_BUNDLE));

fn verify_rows(mut bundle: &[u8]) -> Option<Vec<Row>> {
    let mut rows = Vec::new();
    let report =
        verify_bundle(&CommitteeChain::new(GENESIS.clone()), &mut bundle, |chunk_rows| rows.extend(chunk_rows)).ok()?;
    assert!(report.bad_share_evidence.is_empty(), "the bundle accuses an honest bank");
    Some(rows)
}

/// A bundle that verifies has the true rows.
fn check_evidence(input: &[u8]) -> bool {
    verify_rows(input).inspect(|rows| assert_eq!(Some(rows), ROWS.as_ref())).is_some()
}

/// A sealed bundle that opens gives valid evidence.
fn check_sealed(input: &[u8]) -> bool {
    open_sealed(input).inspect(|evidence| assert!(check_evidence(evidence))).is_some()
}

/// No bundle without attestations verifies, and every trace has chunks.
fn check_statement(input: &[u8]) -> bool {
    let Ok(bundle) = StatementBundle::from_bytes(input) else { return false };
    assert!(bundle.to_bytes() == input || input.starts_with(b"septet-statement-v1\n"));
    assert!(bundle.verify(&CommitteeChain::new(GENESIS.clone())).is_err());
    std::hint::black_box(bundle.trace.list_chunks());
    true
}

fn generate_statement(rng: &mut ChaCha8Rng) -> Vec<u8> {
    let sequences = Vec::from_iter(LEDGER.entries.last().map(|(entry, _)| entry.sequence));
    let bundle = StatementBundle {
        changes: Vec::new(),
        order_proof: LEDGER
            .reader
            .run_query(GetEntries { sequences, certified_checkpoint: None })
            .expect("the entry exists"),
        keys: LEDGER.reader.run_query(GetMonthKeys).expect("the ledger is certified"),
        trace: generate_value(rng),
        attestations: Default::default(),
        shares: generate_value(rng),
        balances: generate_value(rng),
    };
    bundle.to_bytes()
}

fn open_sealed(bundle: &[u8]) -> Option<Vec<u8>> {
    let file = NamedTempFile::new().and_then(|file| std::fs::write(&file, bundle).map(|()| file));
    let (file, mut evidence) = (file.expect("cannot write a temporary file"), Vec::new());
    open_bundle(&CommitteeChain::new(GENESIS.clone()), &derive_result_key(BANK), file.path(), &mut evidence)
        .ok()
        .map(|_| evidence)
}

fn create_sealed_bundle() -> Result<Vec<u8>, Box<dyn Error>> {
    let [.., (target_entry, registration), (order_entry, order)] = &LEDGER.entries[..] else {
        return Err("the ledger has fewer than two entries".into());
    };
    let prove_entry =
        |sequence| LEDGER.reader.run_query(GetEntries { sequences: vec![sequence], certified_checkpoint: None });
    let (file, key_state) = (NamedTempFile::new()?, LEDGER.reader.run_query(GetKeyState)?);
    let bundle = SealedBundle::open_for_append(file.path())?;
    let recipient_key = derive_result_key(BANK).get_public_key();
    bundle.append_entries(RecordKey::OrderProof, &prove_entry(order_entry.sequence)?, &recipient_key)?;
    bundle.append_record(RecordKey::KeyState, &key_state)?;
    bundle.append_entries(
        RecordKey::Entries { chunk_index: 0 },
        &prove_entry(target_entry.sequence)?,
        &recipient_key,
    )?;

    let dealings = Vec::from_iter(LEDGER.entries.iter().filter_map(|(_, operation)| match operation {
        Operation::Bank(SignedAction { bank, action: BankAction::Deal { dealing, .. }, .. }) => {
            Some((*bank, dealing.clone()))
        }
        _ => None,
    }));
    let targets =
        DisclosureTarget::build_chunk(DisclosureTarget::from_operation(target_entry, registration).as_slice())?;
    let (context, rng) = (&key_state.key_state.completed[0].context, &mut ChaCha8Rng::seed_from_u64(0));
    for bank in BankId::ALL {
        let share = KeyShare::recover(context, &dealings, bank, &derive_decryption_key(bank))?;
        let chunk = share.compute_chunk(context.ledger_id, OrderId(order.compute_id(&context.ledger_id)), 0, &targets);
        let signed = chunk.sign(&derive_link_key(bank, Role::Custodian));
        let sealed = recipient_key.seal_chunk(&signed, rng);
        bundle.append_record(RecordKey::Response { chunk_index: 0, epoch: KeyEpoch(0), bank }, &sealed)?;
    }
    Ok(std::fs::read(file)?)
}
