//! What a console reads for its books.

use rand::RngExt as _;
use rand_chacha::ChaCha8Rng;
use septet_books::Day;
use septet_crypto::{BankId, Digest, decode, encode};
use septet_fixtures::derive_result_key;
use septet_ledger::{PaymentReference, Sequence, Withdrawal, WithdrawalClaim};

use crate::{Decoder, text::check_text};

const BANK: BankId = BankId::ALL[0];

pub const DECODERS: &[Decoder] = &[
    Decoder {
        name: "day",
        check_input: check_text::<Day>,
        generate_input: |rng| Day::from_time_ms(rng.random_range(0..1 << 48)).to_string().into(),
    },
    Decoder { name: "sealed_claim", check_input: check_sealed_claim, generate_input: generate_sealed_claim },
];

/// The input is a commitment and a plaintext. Any wallet can encrypt any bytes, so the check encrypts them itself.
fn check_sealed_claim(input: &[u8]) -> bool {
    let Ok((beneficiary_commitment, plaintext)) = decode::<(Digest, [u8; 128])>(input) else { return false };
    let key = derive_result_key(BANK);
    let sealed_claim =
        decode(&key.get_public_key().seal_claim(&plaintext, &mut rand::rng())).expect("it has 176 bytes");
    let terms = Withdrawal { amount: std::num::NonZeroU64::MIN, paying_bank: BANK, beneficiary_commitment };
    let claim =
        WithdrawalClaim::open(PaymentReference::new(Sequence(1), &Digest([0; 32])), &terms, &sealed_claim, &key);
    claim.inspect(|claim| assert_eq!(claim.compute_commitment(), beneficiary_commitment)).is_some()
}

fn generate_sealed_claim(rng: &mut ChaCha8Rng) -> Vec<u8> {
    let (beneficiary, blinding) = ("x".repeat(rng.random_range(0..=64)), rng.random());
    let mut input = encode(&(WithdrawalClaim::commit_beneficiary(&beneficiary, &blinding), 1u8, blinding, beneficiary));
    input.resize(32 + 128, 0);
    input
}
