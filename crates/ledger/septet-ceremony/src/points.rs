//! Vectors of curve points: validated decoding, scaling, ratio checks and the Fourier transform.

use blstrs::{G1Projective, G2Projective, pairing};
use borsh::{BorshDeserialize, BorshSerialize};
use ff::{Field, PrimeField};
use group::{Curve, GroupEncoding};
use rand_core::CryptoRng;
use rayon::prelude::*;
use septet_crypto::{DecodeError, Scalar};
use std::io;
use zeroize::Zeroizing;

/// Below this length, separate multiplications are faster than Pippenger's algorithm.
const MIN_PIPPENGER_LENGTH: usize = 1024;

/// G1 or G2.
pub(crate) trait PairingGroup: Curve<Scalar = Scalar> + GroupEncoding<Repr: Send> {
    const MULTI_EXP: fn(&[Self], &[Scalar]) -> Self;

    fn get_compressed_size() -> usize {
        Self::Repr::default().as_ref().len()
    }
}

impl PairingGroup for G1Projective {
    const MULTI_EXP: fn(&[Self], &[Scalar]) -> Self = Self::multi_exp;
}

impl PairingGroup for G2Projective {
    const MULTI_EXP: fn(&[Self], &[Scalar]) -> Self = Self::multi_exp;
}

/// Compressed points. Decoding accepts only points of the prime-order subgroup other than the identity.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Points<G>(pub Vec<G>);

impl<G: PairingGroup> Points<G> {
    /// Returns the size of the length prefix and the compressed points, in bytes.
    pub fn get_encoded_size(&self) -> usize {
        size_of::<u32>() + self.0.len() * G::get_compressed_size()
    }

    /// Multiplies point `i` by the secret `factor * ratio^i`, in constant time.
    pub fn scale(&self, factor: &Scalar, ratio: &Scalar) -> Self {
        let scale_point = |(index, point): (usize, &G)| {
            // The time of `pow_vartime` depends on the public exponent only.
            *point * *Zeroizing::new(factor * ratio.pow_vartime([index as u64]))
        };
        Self(self.0.par_iter().enumerate().map(scale_point).collect())
    }

    /// Returns a pair that has ratio `x` only if, except with negligible probability, all consecutive points do.
    pub fn merge_consecutive_pairs(&self, rng: &mut impl CryptoRng) -> [G; 2] {
        merge_pairs(&self.0[..self.0.len() - 1], &self.0[1..], rng)
    }
}

impl<G: PairingGroup> BorshSerialize for Points<G> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let encodings: Vec<_> = self.0.par_iter().map(G::to_bytes).collect();
        encodings.iter().flat_map(AsRef::as_ref).copied().collect::<Vec<u8>>().serialize(writer)
    }
}

impl<G: PairingGroup> BorshDeserialize for Points<G> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let point_size = G::get_compressed_size();
        let decode_point = |bytes: &[u8]| {
            let mut encoding = G::Repr::default();
            encoding.as_mut().copy_from_slice(bytes.get(..point_size)?);
            G::from_bytes(&encoding).into_option().filter(|point| !bool::from(point.is_identity()))
        };
        let points: Option<_> = Vec::deserialize_reader(reader)?.par_chunks(point_size).map(decode_point).collect();
        Ok(Self(points.ok_or_else(|| DecodeError::new("a point is the identity or is not in its subgroup"))?))
    }
}

/// Sums `left` and `right` with the same random weights.
pub(crate) fn merge_pairs<G: PairingGroup>(left: &[G], right: &[G], rng: &mut impl CryptoRng) -> [G; 2] {
    let weights: Vec<_> = left.iter().map(|_| Scalar::random(rng)).collect();
    [left, right].map(|points| match points.len() {
        MIN_PIPPENGER_LENGTH.. => G::MULTI_EXP(points, &weights),
        _ => points.iter().zip(&weights).map(|(point, weight)| *point * weight).sum(),
    })
}

/// Returns whether one scalar maps the first point of each pair to the second.
pub(crate) fn has_same_ratio(g1_pair: [G1Projective; 2], g2_pair: [G2Projective; 2]) -> bool {
    pairing(&g1_pair[0].into(), &g2_pair[1].into()) == pairing(&g1_pair[1].into(), &g2_pair[0].into())
}

/// Multiplies by a public `coefficient`, which in a circuit is often 1 or -1.
pub(crate) fn multiply_by_coefficient<G: PairingGroup>(point: G, coefficient: Scalar) -> G {
    match coefficient {
        _ if coefficient == Scalar::ONE => point,
        _ if coefficient == -Scalar::ONE => -point,
        _ => point * coefficient,
    }
}

fn compute_fourier_transform<G: PairingGroup>(points: Vec<G>, root: Scalar) -> Vec<G> {
    if points.len() == 1 {
        return points;
    }
    let transform_half =
        |parity| compute_fourier_transform(points.iter().copied().skip(parity).step_by(2).collect(), root.square());
    let (mut low, mut high) = rayon::join(|| transform_half(0), || transform_half(1));
    low.par_iter_mut().zip(&mut high).enumerate().for_each(|(index, (even, odd))| {
        let product = multiply_by_coefficient(*odd, root.pow_vartime([index as u64]));
        (*even, *odd) = (*even + product, *even - product);
    });
    [low, high].concat()
}

/// Converts the multiples `tau^i * P` to `L_i(tau) * P`, where `L_i` is the Lagrange basis of the evaluation domain.
pub(crate) fn convert_to_lagrange_basis<G: PairingGroup>(powers: &[G]) -> Vec<G> {
    let size = powers.len() as u64;
    let inverse_root = Scalar::ROOT_OF_UNITY_INV.pow_vartime([(1 << Scalar::S) / size]);
    let inverse_size = Scalar::from(size).invert().expect("the domain is not empty");
    compute_fourier_transform(powers.par_iter().map(|point| *point * inverse_size).collect(), inverse_root)
}
