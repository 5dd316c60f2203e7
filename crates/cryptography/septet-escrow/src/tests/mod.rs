//! Fixtures, and tests that span several modules.

mod disclosure;
mod keys;

use crate::curve::{GENERATOR, normalize_points};
use crate::*;
use ff::Field;
use jubjub::{ExtendedPoint, Fr};
use septet_crypto::{BANK_COUNT, BankId, Digest, EscrowPoint, KeyEpoch, LedgerId, OrderId, SigningKey};
use std::sync::LazyLock;

pub const LEDGER_ID: LedgerId = LedgerId(Digest([1; 32]));
pub const ORDER_ID: OrderId = OrderId(Digest([2; 32]));

/// A first sharing in which banks 1 and 4 were absent.
pub static SHARING: LazyLock<Sharing> = LazyLock::new(|| Sharing::generate(None, [7, 2, 5, 3, 6]));

pub fn get_bank(number: u8) -> BankId {
    number.try_into().unwrap()
}

pub fn get_decryption_key(bank: BankId, epoch: KeyEpoch) -> DecryptionKey {
    DecryptionKey::from_seed(&[bank.get() + 10 * epoch.0 as u8; 32])
}

fn get_signing_key(bank: BankId) -> SigningKey {
    SigningKey::from_seed(&[bank.get(); 32])
}

pub fn build_context(previous: Option<&Sharing>) -> DealingContext {
    let epoch = KeyEpoch(previous.map_or(0, |sharing| sharing.key_set.epoch.0 + 1));
    DealingContext {
        ledger_id: LEDGER_ID,
        epoch,
        encryption_keys: BankId::ALL.map(|bank| get_decryption_key(bank, epoch).get_encryption_key()),
        previous_key_set: previous.map(|sharing| sharing.key_set.clone()),
    }
}

pub struct Sharing {
    pub key_set: EscrowKeySet,
    pub shares: [KeyShare; BANK_COUNT],
    pub dealings: Vec<(BankId, Vec<u8>)>,
}

impl Sharing {
    pub fn generate(previous: Option<&Self>, dealers: [u8; 5]) -> Self {
        let context = build_context(previous);
        let dealings = dealers.map(get_bank).map(|dealer| {
            let share = previous.map(|sharing| &sharing.shares[dealer.to_index()]);
            (dealer, Dealing::generate(&context, dealer, share, &mut rand::rng()).unwrap().to_bytes())
        });
        Self::from_dealings(&context, dealings.into())
    }

    pub fn from_dealings(context: &DealingContext, dealings: Vec<(BankId, Vec<u8>)>) -> Self {
        let shares = BankId::ALL
            .map(|bank| KeyShare::recover(context, &dealings, bank, &get_decryption_key(bank, context.epoch)).unwrap());
        Self { key_set: shares[0].get_key_set().clone(), shares, dealings }
    }

    fn compute_chunk(&self, bank: BankId, targets: &ChunkTargets) -> SignedShareChunk {
        self.shares[bank.to_index()].compute_chunk(LEDGER_ID, ORDER_ID, 0, targets).sign(&get_signing_key(bank))
    }

    fn compute_verified_shares(&self, targets: &ChunkTargets) -> [VerifiedShares; BANK_COUNT] {
        BankId::ALL.map(|bank| {
            let signed = self.compute_chunk(bank, targets);
            signed
                .verify(&signed.chunk.header, targets, &self.key_set, &get_signing_key(bank).get_public_key())
                .unwrap()
        })
    }
}

/// Returns `count` ephemeral keys and their shared secrets, computed from the public key as a payer computes them.
fn generate_targets(count: usize) -> (ChunkTargets, Vec<EscrowPoint>) {
    let randomness = Fr::random(&mut rand::rng());
    let [points, secrets] = [*GENERATOR, SHARING.key_set.public_key.to_affine().into()].map(|base: ExtendedPoint| {
        let multiples = std::iter::successors(Some(base * randomness), |point| Some(point.double() + base));
        let multiples = normalize_points(&multiples.take(count).collect::<Vec<_>>());
        multiples.into_iter().map(|point| point.try_into().unwrap()).collect()
    });
    (ChunkTargets::new(Digest([3; 32]), points).unwrap(), secrets)
}

/// Returns a point of order 8.
pub fn generate_torsion_point() -> ExtendedPoint {
    let points = std::iter::repeat_with(|| <ExtendedPoint as group::Group>::random(&mut rand::rng()));
    let mut components = points.map(|point| point * -Fr::ONE + point);
    components.find(|point| point.double().double() != ExtendedPoint::identity()).unwrap()
}

fn list_subsets<const N: usize>() -> Vec<[BankId; N]> {
    let select_banks = |mask: u8| BankId::ALL.into_iter().filter(move |bank| (mask >> bank.to_index()) & 1 == 1);
    (0..128).filter_map(|mask| select_banks(mask).collect::<Vec<_>>().try_into().ok()).collect()
}
