//! The Groth16 prover, for the parameters of the `groth16` crate. With equal randomness, both create the same proof.

mod fft;

use blstrs::{Bls12, Scalar};
use ff::Field;
use group::CurveAffine;
use septet_simd::{Backend, BackendKind, MAX_LANE_COUNT, dispatch};
use zeroize::Zeroizing;

use crate::{BatchArithmetic, get_g1_arithmetic, get_g2_arithmetic};

/// For each variable, whether it occurs in a left and in a right factor. The parameters omit the other variables.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Density {
    /// The variables of the parameters' query `a`.
    pub a: Vec<bool>,
    /// The variables of the queries `b_g1` and `b_g2`.
    pub b: Vec<bool>,
}

/// The values of a satisfied constraint system.
#[derive(Clone, Copy)]
pub struct Assignment<'a> {
    /// The constant 1, the public inputs and the private variables.
    pub variables: &'a [Scalar],
    /// The left factor, the right factor and the product of each constraint.
    pub rows: [&'a [Scalar]; 3],
}

/// Creates a proof with the secret, uniformly random `[r, s]`, on the current `rayon` pool.
///
/// Returns `None` if the sizes of `parameters`, `density` and `assignment` disagree or the domain has fewer than eight
/// elements.
///
/// # Timing
///
/// The transforms and all field arithmetic run in constant time. The multi-scalar multiplications do not, as in
/// `bellman`: the witness's digits select their branches and memory addresses, and their buckets are not zeroized. A
/// process that shares a CPU cache with the prover may learn about the witness.
pub fn create_proof(
    backend: BackendKind,
    parameters: &groth16::Parameters<Bls12>,
    density: &Density,
    assignment: Assignment,
    [r, s]: &[Scalar; 2],
) -> Option<groth16::Proof<Bls12>> {
    let (key, domain_size) = (&parameters.vk, parameters.h.len() + 1);
    let a_values = select_values(assignment.variables, &density.a, parameters.a.len())?;
    let b_values = select_values(assignment.variables, &density.b, parameters.b_g2.len())?;
    let private_values = assignment.variables.get(key.ic.len()..)?;
    if domain_size < MAX_LANE_COUNT
        || assignment.rows.iter().any(|values| values.len().next_power_of_two() != domain_size)
        || private_values.len() != parameters.l.len()
        || b_values.len() != parameters.b_g1.len()
    {
        return None;
    }

    let (g1, g2) = (get_g1_arithmetic(backend), get_g2_arithmetic(backend));
    let compute_a = || sum_parts(g1, [&parameters.a, &[key.alpha_g1, key.delta_g1]], [&a_values, &[Scalar::ONE, *r]]);
    let compute_b = || sum_parts(g2, [&parameters.b_g2, &[key.beta_g2, key.delta_g2]], [&b_values, &[Scalar::ONE, *s]]);
    // C = H + L + s * A + r * (B - s * delta), with B in G1. One large sum costs less than three smaller ones.
    let compute_c = || {
        let quotient =
            dispatch!(backend, B => fft::compute_quotient::<<B as Backend>::Fr>(assignment.rows, domain_size));
        let scaled_values = Zeroizing::new(b_values.iter().map(|value| value * r).collect::<Vec<_>>());
        sum_parts(
            g1,
            [&parameters.h, &parameters.l, &parameters.b_g1, &[key.beta_g1]],
            [&quotient, private_values, &scaled_values, &[*r]],
        )
    };
    let (c, (b, a)) = rayon::join(compute_c, || rayon::join(compute_b, compute_a));
    Some(groth16::Proof { a: a.into(), b: b.into(), c: (c + a * s).into() })
}

fn select_values(values: &[Scalar], is_selected: &[bool], expected_count: usize) -> Option<Zeroizing<Vec<Scalar>>> {
    let mut selected = Zeroizing::new(Vec::with_capacity(values.len()));
    selected.extend(values.iter().zip(is_selected).filter_map(|(value, is_selected)| is_selected.then_some(*value)));
    (values.len() == is_selected.len() && selected.len() == expected_count).then_some(selected)
}

fn sum_parts<P: CurveAffine<Scalar = Scalar>, const N: usize>(
    arithmetic: &dyn BatchArithmetic<P>,
    points: [&[P]; N],
    scalars: [&[Scalar]; N],
) -> P::Curve {
    arithmetic.sum_products(&points.concat(), &Zeroizing::new(scalars.concat()))
}
