//! Compares the prover of each backend with `bellman`.

use ff::Field;
use septet_crypto::Scalar;
use septet_curve::{Assignment, BackendKind, create_proof};
use septet_proof::circuit::{BellmanCircuit, ConstraintSystem, synthesize_assignment};
use septet_proof::{Trapdoor, generate_sample_payment, generate_test_parameters};
use std::sync::Arc;

#[test]
fn creates_the_same_proof_as_bellman_and_rejects_truncated_queries() {
    let rng = &mut rand::rng();
    let key = generate_test_parameters(&Trapdoor::generate(rng));
    let (inputs, witness) = generate_sample_payment(rng);
    let values = synthesize_assignment(&inputs, &witness).unwrap();
    let [r, s] = [Scalar::random(rng), Scalar::random(rng)];

    let circuit = BellmanCircuit { system: &ConstraintSystem::synthesize(), variables: &values.variables };
    let expected = groth16::create_proof(circuit, key.parameters(), r, s).unwrap();
    let assignment = Assignment { variables: &values.variables, rows: [&values.a, &values.b, &values.c] };
    for &backend in BackendKind::list_supported() {
        assert_eq!(create_proof(backend, key.parameters(), key.density(), assignment, &[r, s]).unwrap(), expected);
    }

    for query_index in 0..4 {
        let mut truncated = key.parameters().clone();
        let queries = [&mut truncated.h, &mut truncated.l, &mut truncated.a, &mut truncated.b_g1];
        Arc::make_mut(queries[query_index]).pop();
        assert_eq!(create_proof(BackendKind::detect(), &truncated, key.density(), assignment, &[r, s]), None);
    }
}
