//! The keys under which payments are verified.

use std::collections::BTreeMap;

use rand_core::CryptoRng;
use septet_crypto::{Digest, EscrowPoint, FieldElement};
use septet_ledger::{
    Operation, ProvenBody,
    batch::BATCH_LIFETIME_MS,
    view::{MonthSchedule, PublicParameters},
};
use septet_proof::{AccountInputs, Instance, Proof, ProofHints, PublicInputs, SweepInputs, VerifyingKey};

/// The public inputs of any operation. A proof is invalid under a key for another kind, whose number of inputs differs.
#[derive(Clone)]
#[expect(clippy::large_enum_variant, reason = "nearly every operation is a payment")]
enum Statement {
    Payment(PublicInputs),
    Account(Box<AccountInputs>),
    Sweep(Box<SweepInputs>),
}

impl Instance for Statement {
    /// That of the largest kind.
    const COUNT: usize = SweepInputs::COUNT;

    fn list_elements(&self) -> Vec<FieldElement> {
        match self {
            Self::Payment(inputs) => inputs.list_elements(),
            Self::Account(inputs) => inputs.list_elements(),
            Self::Sweep(inputs) => inputs.list_elements(),
        }
    }
}

/// A proof with the statement that it must prove.
pub struct ProofItem {
    circuit_version: u8,
    body_hash: Digest,
    statement: (Statement, Proof),
    /// Zeros unless the proof's origin has supplied them.
    pub hints: ProofHints,
}

impl ProofItem {
    pub fn get_body_hash(&self) -> Digest {
        self.body_hash
    }
}

/// The decoded keys of a ledger. The escrow key, and the key of a month or of a circuit version, never change.
pub struct ProofKeys {
    escrow_key: Option<EscrowPoint>,
    months: MonthSchedule,
    verifying_keys: BTreeMap<u8, VerifyingKey>,
    /// The block time after which the key of each retired circuit is dropped.
    expiry_times_ms: BTreeMap<u8, u64>,
}

impl ProofKeys {
    /// A circuit whose key does not decode is treated as unknown.
    pub fn new(parameters: &PublicParameters, months: MonthSchedule) -> Self {
        let keys = parameters
            .circuits
            .iter()
            .filter_map(|circuit| Some((circuit.circuit_version, septet_crypto::decode(&circuit.verifying_key).ok()?)));
        Self {
            escrow_key: parameters.escrow_key,
            months,
            verifying_keys: keys.collect(),
            expiry_times_ms: BTreeMap::new(),
        }
    }

    /// Adds the verifying keys of `previous`, which keeps their tables.
    ///
    /// A batch that is in flight at a retirement is thus still verified and acknowledged, so that its other payments
    /// commit. Execution rejects those of the retired circuit. A restarted worker lacks that key, so the others keep it
    /// only for a batch's lifetime from `time_ms`: a leader must not list batches that its voters cannot acknowledge.
    pub fn inherit_keys(mut self, previous: Option<&Self>, time_ms: u64) -> Self {
        let Some(previous) = previous else { return self };
        for (&version, key) in &previous.verifying_keys {
            if !self.verifying_keys.contains_key(&version) {
                let expiry_ms = previous.expiry_times_ms.get(&version).copied().unwrap_or(time_ms + BATCH_LIFETIME_MS);
                if time_ms > expiry_ms {
                    continue;
                }
                self.expiry_times_ms.insert(version, expiry_ms);
            }
            self.verifying_keys.insert(version, key.clone());
        }
        self
    }

    /// Returns whether [`Self::inherit_keys`] would drop one of these keys at `time_ms`.
    pub fn has_expired_key(&self, time_ms: u64) -> bool {
        self.expiry_times_ms.values().any(|&expiry_ms| time_ms > expiry_ms)
    }

    /// Returns `None` if a key for `body` is missing.
    pub fn create_item(&self, body: ProvenBody, body_hash: Digest, proof: Proof) -> Option<ProofItem> {
        let circuit_version = body.get_context().circuit_version;
        let escrow_key = self.escrow_key.filter(|_| self.verifying_keys.contains_key(&circuit_version))?;
        let statement = match body {
            ProvenBody::Payment(body) => Statement::Payment(body.to_public_inputs(body_hash, escrow_key)),
            ProvenBody::Account(body) => {
                let month_key = self.months.get_key(body.header.month)?;
                Statement::Account(body.to_public_inputs(body_hash, escrow_key, month_key).into())
            }
            ProvenBody::Sweep(body) => {
                let month_key = self.months.get_key(body.header.month)?;
                Statement::Sweep(body.to_public_inputs(body_hash, escrow_key, month_key).into())
            }
        };
        Some(ProofItem {
            circuit_version,
            body_hash,
            statement: (statement, proof),
            hints: ProofHints([0; Proof::SIZE]),
        })
    }

    /// Pairs the decoded `operations` of a batch with its `proofs`. Returns `None` if a key is missing.
    pub fn create_items(&self, operations: &[Operation], proofs: &[Proof]) -> Option<Vec<ProofItem>> {
        let mut items = Vec::with_capacity(proofs.len());
        for operation in operations {
            if let Some(body) = operation.to_proven_body() {
                items.push(self.create_item(body, operation.compute_hash(), *proofs.get(items.len())?)?);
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
    statements: Vec<(Statement, Proof)>,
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

#[cfg(test)]
mod tests {
    use rand::SeedableRng as _;
    use septet_proof::{Trapdoor, generate_test_parameters};

    use super::*;

    #[test]
    fn keeps_a_retired_key_only_for_the_lifetime_of_a_batch() {
        let create_keys = || ProofKeys {
            escrow_key: None,
            months: MonthSchedule::default(),
            verifying_keys: [].into(),
            expiry_times_ms: [].into(),
        };
        let proving_key = generate_test_parameters(&Trapdoor::generate(&mut rand_chacha::ChaCha8Rng::seed_from_u64(0)));
        let mut keys = ProofKeys { verifying_keys: [(1, proving_key.verifying_key().clone())].into(), ..create_keys() };
        for (time_ms, is_expired) in [(5, false), (5 + BATCH_LIFETIME_MS, false), (6 + BATCH_LIFETIME_MS, true)] {
            assert_eq!(keys.has_expired_key(time_ms), is_expired);
            keys = create_keys().inherit_keys(Some(&keys), time_ms);
            assert_eq!(keys.verifying_keys.is_empty(), is_expired);
        }
    }
}
