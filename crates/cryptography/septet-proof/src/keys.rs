//! Groth16 parameters and their encodings.

use crate::{
    PublicInputs,
    circuit::{Circuit, ConstraintSystem},
};
use blstrs::{Bls12, G1Affine, G2Affine, pairing};
use borsh::{BorshDeserialize, BorshSerialize};
use ff::Field;
use group::{CurveAffine, UncompressedEncoding};
use rayon::prelude::*;
use septet_crypto::{DecodeError, Digest, Hasher};
use septet_curve::{BackendKind, BatchVerifier, Density};
use std::{
    io,
    sync::{Arc, OnceLock},
};

/// The format of the keys of [`Circuit::FIRST`].
const FIRST_CIRCUIT_FORMAT: u8 = 1;
/// The format of all other keys, in which the circuit's hash follows this byte.
const NAMED_CIRCUIT_FORMAT: u8 = 2;

/// The largest number of input points: one for the constant 1, and one for each public input.
const MAX_INPUT_POINTS: usize = 64;
/// The size of the uncompressed points that precede the number of input points: three in G1 and three in G2.
const FIXED_POINTS_SIZE: usize = 3 * 96 + 3 * 192;

fn encode_header(circuit_hash: &Digest) -> Vec<u8> {
    if *circuit_hash == Circuit::FIRST.hash {
        vec![FIRST_CIRCUIT_FORMAT]
    } else {
        septet_crypto::encode(&(NAMED_CIRCUIT_FORMAT, circuit_hash))
    }
}

/// Returns the hash of the key's circuit.
fn read_header(reader: &mut impl io::Read) -> io::Result<Digest> {
    match u8::deserialize_reader(reader)? {
        FIRST_CIRCUIT_FORMAT => Ok(Circuit::FIRST.hash),
        NAMED_CIRCUIT_FORMAT => match Digest::deserialize_reader(reader)? {
            hash if hash == Circuit::FIRST.hash => {
                Err(DecodeError::new("key format version is 2, expected 1 for the first circuit").into())
            }
            hash => Ok(hash),
        },
        version => Err(DecodeError::new(format!("key format version is {version}, expected 1 or 2")).into()),
    }
}

/// The parameters that verify the proofs of one circuit. Every point is in its subgroup, and the key is not degenerate.
#[derive(Clone)]
pub struct VerifyingKey {
    circuit_hash: Digest,
    points: Arc<groth16::VerifyingKey<Bls12>>,
    batch_verifier: Arc<OnceLock<BatchVerifier>>,
}

impl PartialEq for VerifyingKey {
    fn eq(&self, other: &Self) -> bool {
        self.circuit_hash == other.circuit_hash && self.points == other.points
    }
}

impl Eq for VerifyingKey {}

septet_crypto::impl_hex_format!(VerifyingKey);

impl VerifyingKey {
    /// Returns the [hash](Circuit::hash) of the key's circuit.
    pub fn get_circuit_hash(&self) -> Digest {
        self.circuit_hash
    }

    /// Returns [`Self::get_circuit_hash`] of the key that `bytes` encodes, without decoding its points.
    pub fn read_circuit_hash(mut bytes: &[u8]) -> Result<Digest, DecodeError> {
        read_header(&mut bytes).map_err(DecodeError::new)
    }

    /// Returns [`Self::get_input_count`] of the key that `bytes` encodes, without decoding its points.
    pub fn read_input_count(mut bytes: &[u8]) -> Option<usize> {
        read_header(&mut bytes).ok()?;
        let point_count = u32::from_be_bytes(*bytes.get(FIXED_POINTS_SIZE..)?.first_chunk()?);
        (point_count as usize).checked_sub(1)
    }

    /// Returns the number of public inputs. No proof is valid for an instance with another number.
    pub fn get_input_count(&self) -> usize {
        self.points.ic.len() - 1
    }

    /// Returns the key's points.
    pub fn points(&self) -> &groth16::VerifyingKey<Bls12> {
        &self.points
    }

    /// Returns the key's tables. The first call builds them, which takes as long as verifying a few hundred proofs, and
    /// clones of the key share them.
    pub fn get_batch_verifier(&self) -> &BatchVerifier {
        self.batch_verifier.get_or_init(|| BatchVerifier::new(BackendKind::detect(), &self.points))
    }

    /// Rejects the keys that a skipped or misapplied contribution leaves, under which anyone can forge a proof.
    pub fn new(circuit_hash: Digest, key: groth16::VerifyingKey<Bls12>) -> Result<Self, DecodeError> {
        let point_count = key.ic.len();
        if circuit_hash == Circuit::FIRST.hash && point_count != PublicInputs::COUNT + 1 {
            let expected_count = PublicInputs::COUNT + 1;
            return Err(DecodeError::new(format!(
                "verifying key has {point_count} input points, expected {expected_count}"
            )));
        }
        if !(1..=MAX_INPUT_POINTS).contains(&point_count) {
            return Err(DecodeError::new(format!(
                "verifying key has {point_count} input points, expected 1 to {MAX_INPUT_POINTS}"
            )));
        }
        // The ceremony fixes gamma at 1, so only gamma may be a generator.
        let g1_points = [&[G1Affine::generator(), key.alpha_g1, key.beta_g1, key.delta_g1], &key.ic[..]].concat();
        if has_trivial_relation(&g1_points) || has_trivial_relation(&[key.beta_g2, key.gamma_g2, key.delta_g2]) {
            return Err(DecodeError::new(
                "verifying key is degenerate: a point is the identity, the generator, or equal to another up to sign",
            ));
        }
        let has_same_exponent = |g1, g2| pairing(g1, &G2Affine::generator()) == pairing(&G1Affine::generator(), g2);
        if !has_same_exponent(&key.beta_g1, &key.beta_g2) || !has_same_exponent(&key.delta_g1, &key.delta_g2) {
            return Err(DecodeError::new("verifying key is inconsistent: beta or delta differs between G1 and G2"));
        }
        Ok(Self { circuit_hash, points: Arc::new(key), batch_verifier: Arc::default() })
    }
}

fn has_trivial_relation<P: CurveAffine>(points: &[P]) -> bool {
    points.iter().enumerate().any(|(index, &point)| {
        bool::from(point.is_identity()) || points[..index].iter().any(|&other| other == point || other == -point)
    })
}

impl BorshSerialize for VerifyingKey {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&encode_header(&self.circuit_hash))?;
        self.points.write(writer)
    }
}

impl BorshDeserialize for VerifyingKey {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        /// Uncompressed points and one length. The limit bounds the work that a false length can cause.
        const MAX_SIZE: usize = FIXED_POINTS_SIZE + 4 + MAX_INPUT_POINTS * 96;
        let circuit_hash = read_header(reader)?;
        Ok(Self::new(circuit_hash, groth16::VerifyingKey::read(io::Read::take(reader, MAX_SIZE as u64))?)?)
    }
}

/// The parameters that create the proofs of one circuit.
#[derive(Clone)]
pub struct ProvingKey {
    parameters: groth16::Parameters<Bls12>,
    /// Part of the encoding, so that a wallet need not build the constraint system.
    density: Density,
    verifying_key: VerifyingKey,
}

impl ProvingKey {
    /// The largest encoding that a wallet or a bank downloads.
    pub const MAX_ENCODED_SIZE: usize = 256 << 20;

    /// Returns the key of `system` with `parameters`, unless they are degenerate.
    pub fn new(system: &ConstraintSystem, parameters: groth16::Parameters<Bls12>) -> Result<Self, DecodeError> {
        Self::from_parts(system.compute_hash(), parameters, compute_density(system))
    }

    pub(crate) fn from_parts(
        circuit_hash: Digest,
        parameters: groth16::Parameters<Bls12>,
        density: Density,
    ) -> Result<Self, DecodeError> {
        Ok(Self { verifying_key: VerifyingKey::new(circuit_hash, parameters.vk.clone())?, parameters, density })
    }

    /// Returns the key's points.
    pub fn parameters(&self) -> &groth16::Parameters<Bls12> {
        &self.parameters
    }

    /// Returns the variables that the key's queries cover.
    pub fn density(&self) -> &Density {
        &self.density
    }

    /// Returns the key that verifies this key's proofs.
    pub fn verifying_key(&self) -> &VerifyingKey {
        &self.verifying_key
    }

    /// Returns the versioned encoding, with uncompressed points.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = encode_header(&self.verifying_key.circuit_hash);
        (&self.density.a, &self.density.b).serialize(&mut bytes).expect("lengths fit 32 bits");
        self.parameters.write(&mut bytes).expect("writing to a vector succeeds");
        bytes
    }

    /// Returns the hash by which the ledger names the key encoded in `bytes`.
    pub fn hash_bytes(bytes: &[u8]) -> Digest {
        Hasher::new("septet/proving-key/v1").update(bytes).finalize()
    }

    /// Decodes the key whose certified hash is `expected_hash`. The hash stands in for subgroup checks, which take
    /// several times as long as a proof.
    pub fn from_bytes(mut bytes: &[u8], expected_hash: &Digest) -> Result<Self, DecodeError> {
        let hash = Self::hash_bytes(bytes);
        if hash != *expected_hash {
            return Err(DecodeError::new(format!("proving key has hash {hash}, expected {expected_hash}")));
        }
        let circuit_hash = read_header(&mut bytes).map_err(DecodeError::new)?;
        let (a, b) = <_>::deserialize(&mut bytes).map_err(DecodeError::new)?;
        Self::from_parts(circuit_hash, read_parameters(&mut bytes).map_err(DecodeError::new)?, Density { a, b })
    }
}

/// Reads the format of `groth16::Parameters::write` on all cores. On one, it takes as long as a proof on eight.
fn read_parameters(bytes: &mut &[u8]) -> io::Result<groth16::Parameters<Bls12>> {
    Ok(groth16::Parameters {
        vk: groth16::VerifyingKey::read(&mut *bytes)?,
        h: read_query(bytes)?,
        l: read_query(bytes)?,
        a: read_query(bytes)?,
        b_g1: read_query(bytes)?,
        b_g2: read_query(bytes)?,
    })
}

fn read_query<P: UncompressedEncoding + Send>(bytes: &mut &[u8]) -> io::Result<Arc<Vec<P>>> {
    let point_count = u32::from_be_bytes(<_>::deserialize(bytes)?) as usize;
    let point_size = P::Uncompressed::default().as_ref().len();
    let encodings = bytes
        .split_off(..point_count.saturating_mul(point_size))
        .ok_or_else(|| DecodeError::new(format!("proving key ends within a query of {point_count} points")))?;
    let decode_point = |chunk: &[u8]| {
        let mut encoding = P::Uncompressed::default();
        encoding.as_mut().copy_from_slice(chunk);
        P::from_uncompressed_unchecked(&encoding).into_option()
    };
    let points: Option<Vec<P>> = encodings.par_chunks(point_size).map(decode_point).collect();
    Ok(Arc::new(points.ok_or_else(|| DecodeError::new("proving key has a point that is not on its curve"))?))
}

pub(crate) fn compute_density(system: &ConstraintSystem) -> Density {
    let [a, b] = [0, 1].map(|side| {
        let mut is_used = vec![false; system.variable_count];
        for (index, coefficient) in system.rows.iter().flat_map(|row| &row[side].0) {
            is_used[*index] |= !coefficient.is_zero_vartime();
        }
        is_used
    });
    Density { a, b }
}
