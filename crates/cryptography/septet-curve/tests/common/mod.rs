//! A verifying key with a known trapdoor, which yields valid proofs without a circuit.

use blstrs::{Bls12, G1Affine, G1Projective, G2Affine, G2Projective, Scalar};
use ff::Field;
use group::Group;
use rand::rngs::StdRng;
use septet_curve::{BatchItem, PROOF_SIZE};

/// The payment circuit's number of public inputs.
pub const INPUT_COUNT: usize = 15;

/// An encoded proof and its inputs.
#[derive(Clone, Debug)]
pub struct OwnedItem {
    pub proof: [u8; PROOF_SIZE],
    pub inputs: Vec<Scalar>,
}

pub fn borrow_items(items: &[OwnedItem]) -> Vec<BatchItem<'_>> {
    items.iter().map(|item| BatchItem { proof: &item.proof, inputs: &item.inputs }).collect()
}

fn multiply_g1(scalar: Scalar) -> G1Affine {
    (G1Projective::generator() * scalar).into()
}

fn multiply_g2(scalar: Scalar) -> G2Affine {
    (G2Projective::generator() * scalar).into()
}

pub struct Simulator {
    pub key: groth16::VerifyingKey<Bls12>,
    alpha_beta: Scalar,
    gamma: Scalar,
    delta_inverse: Scalar,
    input_logarithms: Vec<Scalar>,
}

impl Simulator {
    pub fn generate(rng: &mut StdRng) -> Self {
        let [alpha, beta, gamma, delta] = [(); 4].map(|()| Scalar::random(&mut *rng));
        let input_logarithms: Vec<_> = (0..=INPUT_COUNT).map(|_| Scalar::random(&mut *rng)).collect();
        let key = groth16::VerifyingKey {
            alpha_g1: multiply_g1(alpha),
            beta_g1: multiply_g1(beta),
            beta_g2: multiply_g2(beta),
            gamma_g2: multiply_g2(gamma),
            delta_g1: multiply_g1(delta),
            delta_g2: multiply_g2(delta),
            ic: input_logarithms.iter().copied().map(multiply_g1).collect(),
        };
        Self { key, alpha_beta: alpha * beta, gamma, delta_inverse: delta.invert().unwrap(), input_logarithms }
    }

    /// Returns the logarithm of the key pairs' side of the equation, without `C`.
    pub fn compute_target(&self, inputs: &[Scalar]) -> Scalar {
        let products = inputs.iter().zip(&self.input_logarithms[1..]).map(|(input, logarithm)| input * logarithm);
        self.alpha_beta + self.gamma * (self.input_logarithms[0] + products.sum::<Scalar>())
    }

    /// Returns the proof that satisfies the pairing equation and whose `A` and `B` have the given logarithms.
    pub fn simulate_with(&self, a: Scalar, b: Scalar, inputs: Vec<Scalar>) -> OwnedItem {
        let c = (a * b - self.compute_target(&inputs)) * self.delta_inverse;
        let mut proof = [0; PROOF_SIZE];
        let points = groth16::Proof::<Bls12> { a: multiply_g1(a), b: multiply_g2(b), c: multiply_g1(c) };
        points.write(&mut proof[..]).unwrap();
        OwnedItem { proof, inputs }
    }

    pub fn simulate_items(&self, item_count: usize, rng: &mut StdRng) -> Vec<OwnedItem> {
        let mut generate = || Scalar::random(&mut *rng);
        let simulate = |_| self.simulate_with(generate(), generate(), (0..INPUT_COUNT).map(|_| generate()).collect());
        (0..item_count).map(simulate).collect()
    }
}
