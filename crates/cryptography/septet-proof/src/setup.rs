//! Parameter generation by one process, for test networks only: whoever knows the trapdoor can forge proofs.

use crate::circuit::{Circuit, ConstraintSystem};
use crate::{ProvingKey, keys::compute_density};
use ff::{BatchInvert, Field, PrimeField};
use group::CurveAffine;
use rand_core::CryptoRng;
use rayon::prelude::*;
use septet_crypto::Scalar;
use septet_curve::{BackendKind, BatchArithmetic, FixedBaseMultiplier, get_g1_arithmetic, get_g2_arithmetic};
use std::sync::Arc;
use zeroize::ZeroizeOnDrop;

/// The secret scalars of a Groth16 setup.
#[derive(Clone, ZeroizeOnDrop)]
pub struct Trapdoor {
    /// The point at which the circuit's polynomials are evaluated.
    pub tau: Scalar,
    /// The offset of a proof's `A`.
    pub alpha: Scalar,
    /// The offset of a proof's `B`.
    pub beta: Scalar,
    /// The divisor of the public inputs' terms.
    pub gamma: Scalar,
    /// The divisor of the private terms.
    pub delta: Scalar,
}

impl Trapdoor {
    /// Generates a random trapdoor.
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        let [tau, alpha, beta, gamma, delta] = std::array::from_fn(|_| Scalar::random(rng));
        Self { tau, alpha, beta, gamma, delta }
    }
}

/// Calls [`generate_circuit_test_parameters`] for [`Circuit::FIRST`].
pub fn generate_test_parameters(trapdoor: &Trapdoor) -> ProvingKey {
    generate_circuit_test_parameters(&(Circuit::FIRST.synthesize_system)(), trapdoor)
}

/// Computes the parameters of `system` and `trapdoor` over the standard generators, in variable time.
///
/// # Panics
///
/// If the trapdoor is degenerate, which a random one is not.
pub fn generate_circuit_test_parameters(system: &ConstraintSystem, trapdoor: &Trapdoor) -> ProvingKey {
    let (parameters, (circuit_hash, density)) =
        rayon::join(|| compute_parameters(system, trapdoor), || (system.compute_hash(), compute_density(system)));
    ProvingKey::from_parts(circuit_hash, parameters, density).expect("trapdoor is not degenerate")
}

fn compute_parameters(system: &ConstraintSystem, trapdoor: &Trapdoor) -> groth16::Parameters<blstrs::Bls12> {
    let (domain_size, input_count) = (system.get_domain_size(), system.input_variable_count);
    let Trapdoor { tau, alpha, beta, gamma, delta } = *trapdoor;
    let [inverse_gamma, inverse_delta] = [gamma, delta].map(|scalar| scalar.invert().expect("trapdoor has no zero"));
    let backend = BackendKind::detect();
    let ([a, b, c], (g1, g2)) = rayon::join(
        || evaluate_polynomials(system, tau),
        || (Generator::new(get_g1_arithmetic(backend)), Generator::new(get_g2_arithmetic(backend))),
    );
    let combine_terms = |index: usize| beta * a[index] + alpha * b[index] + c[index];
    let list_nonzero = |values: &[Scalar]| values.iter().copied().filter(|value| *value != Scalar::ZERO).collect();
    let vk = groth16::VerifyingKey {
        alpha_g1: g1.multiply(alpha),
        beta_g1: g1.multiply(beta),
        beta_g2: g2.multiply(beta),
        gamma_g2: g2.multiply(gamma),
        delta_g1: g1.multiply(delta),
        delta_g2: g2.multiply(delta),
        ic: (0..input_count).map(|index| g1.multiply(combine_terms(index) * inverse_gamma)).collect(),
    };
    groth16::Parameters {
        vk,
        h: g1.multiply_all(
            list_powers(evaluate_vanishing(tau, domain_size) * inverse_delta, tau).take(domain_size - 1).collect(),
        ),
        l: g1.multiply_all((input_count..a.len()).map(|index| combine_terms(index) * inverse_delta).collect()),
        a: g1.multiply_all(list_nonzero(&a)),
        b_g1: g1.multiply_all(list_nonzero(&b)),
        b_g2: g2.multiply_all(list_nonzero(&b)),
    }
}

/// Returns, for each of the three matrices, every variable's polynomial at `tau`.
pub fn evaluate_polynomials(system: &ConstraintSystem, tau: Scalar) -> [Vec<Scalar>; 3] {
    let basis = Vec::from_iter(evaluate_lagrange_basis(tau, system.get_domain_size()));
    let mut evaluations: [_; 3] = std::array::from_fn(|_| vec![Scalar::ZERO; system.variable_count]);
    evaluations.par_iter_mut().enumerate().for_each(|(matrix_index, values)| {
        for (row, basis_value) in system.rows.iter().zip(&basis) {
            for &(index, coefficient) in &row[matrix_index].0 {
                values[index] += coefficient * basis_value;
            }
        }
    });
    evaluations
}

/// Returns `L_i(tau) = (tau^n - 1) * w^i / (n * (tau - w^i))` for each element `w^i` of the domain.
fn evaluate_lagrange_basis(tau: Scalar, domain_size: usize) -> impl Iterator<Item = Scalar> {
    let root = Scalar::ROOT_OF_UNITY.pow_vartime([(1 << Scalar::S) / domain_size as u64]);
    let size = Scalar::from(domain_size as u64);
    let mut denominators: Vec<_> =
        list_powers(Scalar::ONE, root).take(domain_size).map(|power| size * (tau - power)).collect();
    denominators.iter_mut().batch_invert();
    list_powers(evaluate_vanishing(tau, domain_size), root)
        .zip(denominators)
        .map(|(numerator, inverse)| numerator * inverse)
}

fn evaluate_vanishing(tau: Scalar, domain_size: usize) -> Scalar {
    tau.pow_vartime([domain_size as u64]) - Scalar::ONE
}

fn list_powers(first: Scalar, ratio: Scalar) -> impl Iterator<Item = Scalar> {
    std::iter::successors(Some(first), move |power| Some(power * ratio))
}

/// Multiplies the generator of one group.
struct Generator<P>(Box<dyn FixedBaseMultiplier<P>>);

impl<P: CurveAffine<Scalar = Scalar>> Generator<P> {
    const SCALARS_PER_TASK: usize = 1024;

    fn new(arithmetic: &dyn BatchArithmetic<P>) -> Self {
        Self(arithmetic.prepare_base(P::generator()))
    }

    fn multiply(&self, scalar: Scalar) -> P {
        self.0.multiply_all(&[scalar])[0]
    }

    fn multiply_all(&self, scalars: Vec<Scalar>) -> Arc<Vec<P>> {
        Arc::new(scalars.par_chunks(Self::SCALARS_PER_TASK).flat_map_iter(|chunk| self.0.multiply_all(chunk)).collect())
    }
}
