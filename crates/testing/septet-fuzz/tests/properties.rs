//! Every decoder accepts its valid inputs, and handles their mutations without a panic or a large allocation.

use proptest::{collection::vec, prelude::*, sample::Index};
use rand::SeedableRng as _;
use rand_chacha::ChaCha8Rng;
use septet_fuzz::{Decoder, LEDGER_DECODERS, list_decoders};

const VALID_INPUT_COUNT: usize = 48;
/// Borsh allocates up to 1 MiB for a byte string before it reads it.
const BASE_ALLOCATION_LIMIT: usize = 2 << 20;
/// Covers a copy of the store, or the largest frame of a bundle.
const LEDGER_ALLOCATION_LIMIT: usize = 32 << 20;
const ALLOCATION_LIMIT_PER_BYTE: usize = 64;

#[derive(Clone, Debug)]
enum Mutation {
    Truncate,
    Overwrite(Vec<u8>),
    Insert(Vec<u8>),
}

impl Mutation {
    fn apply_at(&self, index: Index, input: &mut Vec<u8>) {
        let offset = index.index(input.len() + 1);
        match self {
            Self::Truncate => input.truncate(offset),
            Self::Overwrite(bytes) => input[offset..].iter_mut().zip(bytes).for_each(|(target, byte)| *target = *byte),
            Self::Insert(bytes) => drop(input.splice(offset..offset, bytes.iter().copied())),
        }
    }
}

fn generate_mutation() -> impl Strategy<Value = Mutation> {
    prop_oneof![
        1 => Just(Mutation::Truncate),
        4 => vec(any::<u8>(), 1..3).prop_map(Mutation::Overwrite),
        2 => vec(0..8u8, 1).prop_map(Mutation::Overwrite),
        // Maximum lengths, non-canonical field elements and zero points.
        2 => vec(Just(0xff), 4..65).prop_map(Mutation::Overwrite),
        2 => vec(Just(0), 4..65).prop_map(Mutation::Overwrite),
        1 => any::<char>().prop_map(|character| Mutation::Insert(character.to_string().into())),
    ]
}

fn check_with_bounded_memory(decoder: &Decoder, input: &[u8], base_limit: usize) {
    let peak_size = allocation_counter::measure(|| _ = (decoder.check_input)(input)).bytes_max as usize;
    let limit = base_limit + ALLOCATION_LIMIT_PER_BYTE * input.len();
    assert!(peak_size <= limit, "{} allocated {peak_size} bytes for {} bytes", decoder.name, input.len());
}

#[test]
fn handles_mutated_inputs_with_bounded_memory() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for decoder in list_decoders() {
        println!("checking {}", decoder.name);
        let valid_inputs = [(); VALID_INPUT_COUNT].map(|()| (decoder.generate_input)(&mut rng));
        assert!(
            valid_inputs.iter().all(|input| (decoder.check_input)(input)),
            "{} rejects a valid input",
            decoder.name
        );
        let uses_ledger = LEDGER_DECODERS.iter().any(|other| other.name == decoder.name);
        let (cases, base_limit) =
            if uses_ledger { (200, LEDGER_ALLOCATION_LIMIT) } else { (2_000, BASE_ALLOCATION_LIMIT) };
        let config = ProptestConfig { cases, failure_persistence: None, ..ProptestConfig::default() };
        proptest!(config, |(index in 0..VALID_INPUT_COUNT, mutations in vec((generate_mutation(), any::<Index>()), 1..4))| {
            let mut input = valid_inputs[index].clone();
            mutations.iter().for_each(|(mutation, index)| mutation.apply_at(*index, &mut input));
            check_with_bounded_memory(&decoder, &input, base_limit);
        });
    }
}
