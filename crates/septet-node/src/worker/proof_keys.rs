//! The keys under which payments are verified.

use std::collections::BTreeMap;

use rand_core::CryptoRng;
use septet_crypto::{Digest, EscrowPoint, FreezeRoot};
use septet_ledger::{Operation, PaymentBody, view::PublicParameters};
use septet_proof::{Proof, ProofHints, PublicInputs, VerifyingKey};

/// A proof with the statement that it must prove.
pub struct ProofItem {
    circuit_version: u8,
    statement: (PublicInputs, Proof),
    /// Zeros unless the proof's origin has supplied them.
    pub hints: ProofHints,
}

impl ProofItem {
    pub fn get_body_hash(&self) -> Digest {
        self.statement.0.binding
    }

    pub fn get_freeze_root(&self) -> FreezeRoot {
        self.statement.0.freeze_root
    }
}

/// The decoded keys of a ledger. Neither the escrow key nor the key of a circuit version ever changes.
pub struct ProofKeys {
    escrow_key: Option<EscrowPoint>,
    verifying_keys: BTreeMap<u8, VerifyingKey>,
}

impl ProofKeys {
    /// A circuit whose key does not decode is treated as unknown.
    pub fn new(parameters: &PublicParameters) -> Self {
        let keys = parameters
            .circuits
            .iter()
            .filter_map(|circuit| Some((circuit.circuit_version, septet_crypto::decode(&circuit.verifying_key).ok()?)));
        Self { escrow_key: parameters.escrow_key, verifying_keys: keys.collect() }
    }

    /// Adds the verifying keys of `previous`, which keeps their tables.
    ///
    /// A batch that is in flight at a retirement is thus still verified and acknowledged, so that its other payments
    /// commit. Execution rejects those of the retired circuit.
    pub fn inherit_keys(mut self, previous: Option<&Self>) -> Self {
        self.verifying_keys.extend(previous.into_iter().flat_map(|previous| previous.verifying_keys.clone()));
        self
    }

    /// Returns `None` if a key for `body` is missing.
    pub fn create_item(&self, body: &PaymentBody, body_hash: Digest, proof: Proof) -> Option<ProofItem> {
        let escrow_key = self.escrow_key.filter(|_| self.verifying_keys.contains_key(&body.circuit_version))?;
        let statement = (body.to_public_inputs(body_hash, escrow_key), proof);
        Some(ProofItem { circuit_version: body.circuit_version, statement, hints: ProofHints([0; Proof::SIZE]) })
    }

    /// Pairs the decoded `operations` of a batch with its `proofs`. Returns `None` if a key is missing.
    pub fn create_items(&self, operations: &[Operation], proofs: &[Proof]) -> Option<Vec<ProofItem>> {
        let mut items = Vec::with_capacity(proofs.len());
        for operation in operations {
            if let Operation::Payment(body) = operation {
                items.push(self.create_item(body, body.compute_hash(), *proofs.get(items.len())?)?);
            }
        }
        Some(items)
    }

    /// Returns whether every proof is valid by the rule for other banks' batches, which ignores components outside G1.
    pub fn verify_relayed_items(&self, items: &[ProofItem], rng: &mut impl CryptoRng) -> bool {
        group_by_circuit(items).into_iter().all(|(version, CircuitGroup { indexes, statements })| {
            let hints: Vec<_> = indexes.iter().map(|&index| &items[index].hints).collect();
            let key = self.verifying_keys.get(&version);
            key.is_some_and(|key| septet_proof::verify_relayed_batch(key, &statements, &hints, rng))
        })
    }

    /// Returns the hints of each valid proof, and `None` for each other.
    pub fn verify_each_item(&self, items: &[ProofItem], rng: &mut impl CryptoRng) -> Vec<Option<ProofHints>> {
        let mut results = vec![None; items.len()];
        for (version, CircuitGroup { indexes, statements }) in group_by_circuit(items) {
            let Some(key) = self.verifying_keys.get(&version) else { continue };
            for (index, hints) in indexes.into_iter().zip(septet_proof::verify_each_proof(key, &statements, rng)) {
                results[index] = hints;
            }
        }
        results
    }
}

#[derive(Default)]
struct CircuitGroup {
    indexes: Vec<usize>,
    statements: Vec<(PublicInputs, Proof)>,
}

fn group_by_circuit<'a>(items: impl IntoIterator<Item = &'a ProofItem>) -> BTreeMap<u8, CircuitGroup> {
    let mut groups = BTreeMap::<u8, CircuitGroup>::new();
    for (index, item) in items.into_iter().enumerate() {
        let group = groups.entry(item.circuit_version).or_default();
        group.indexes.push(index);
        group.statements.push(item.statement.clone());
    }
    groups
}
