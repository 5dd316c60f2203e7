//! The secret keys of a [`KeySchedule`]. They form a hash chain, so a gateway can erase those of past days.

use ohttp::KeyConfig;
use rand::CryptoRng;
use septet_crypto::{DecodeError, Digest, decode, encode, hash_value};
use septet_ledger::{KEY_PERIOD_MS, KeySchedule, KeyTree, ScheduledKey};
use zeroize::Zeroizing;

use crate::encapsulation::derive_key_config;

const FILE_HEADER: &[u8] = b"septet-gateway-keys-v1\n";
const CHECKSUM_DOMAIN: &str = "septet/gateway-keys-checksum/v1";

type Seed = Zeroizing<[u8; 32]>;

fn derive_next_seed(seed: &Seed) -> Seed {
    Seed::new(hash_value("septet/gateway-chain/v1", &**seed).0)
}

fn derive_key(index: u32, seed: &Seed) -> KeyConfig {
    derive_key_config(index, &Seed::new(hash_value("septet/gateway-key-seed/v1", &**seed).0))
}

/// All public keys of a gateway, and its secret keys from one index on.
#[derive(Clone)]
pub struct GatewaySecret {
    tree: KeyTree,
    /// The index of the oldest key that is not erased.
    first_index: u32,
    /// The element of the chain for `first_index`.
    seed: Seed,
}

impl GatewaySecret {
    /// The number of keys of a new schedule, which lasts for eleven years.
    pub const DEFAULT_KEY_COUNT: u32 = 4_096;

    /// Generates `key_count` daily keys, from the day of the Unix time `time_ms`.
    ///
    /// # Panics
    /// If `key_count` is 0.
    pub fn generate(time_ms: u64, key_count: u32, rng: &mut impl CryptoRng) -> Self {
        assert!(key_count > 0, "key_count is 0");
        let mut seed = Seed::default();
        rng.fill_bytes(&mut *seed);
        let seeds = std::iter::successors(Some(seed.clone()), |seed| Some(derive_next_seed(seed)));
        let public_keys = (0..key_count).zip(seeds).map(|(index, seed)| {
            let public_key = derive_key(index, &seed).encoded_public_key().ok().and_then(|key| key.try_into().ok());
            public_key.expect("an X25519 public key has 32 bytes")
        });
        Self { tree: KeyTree::new((time_ms / KEY_PERIOD_MS) as u32, public_keys.collect()), first_index: 0, seed }
    }

    /// Returns the commitment for the directory.
    pub fn get_schedule(&self) -> KeySchedule {
        self.tree.get_schedule()
    }

    /// Erases the keys that the gateway no longer accepts at `time_ms`, and returns whether there were any.
    pub fn erase_expired_keys(&mut self, time_ms: u64) -> bool {
        let erased_indexes = self.first_index..self.get_schedule().get_key_index(time_ms.saturating_sub(KEY_PERIOD_MS));
        for index in erased_indexes.clone() {
            (self.first_index, self.seed) = (index + 1, derive_next_seed(&self.seed));
        }
        !erased_indexes.is_empty()
    }

    /// Returns the keys of the day of `time_ms`, the day before and the day after, except for erased ones.
    pub(crate) fn derive_accepted_keys(&self, time_ms: u64) -> Vec<(ScheduledKey, KeyConfig)> {
        let [first_index, last_index] = [time_ms.saturating_sub(KEY_PERIOD_MS), time_ms.saturating_add(KEY_PERIOD_MS)]
            .map(|time_ms| self.get_schedule().get_key_index(time_ms));
        let seeds = std::iter::successors(Some(self.seed.clone()), |seed| Some(derive_next_seed(seed)));
        let seeds = (self.first_index..=last_index).zip(seeds).filter(|(index, _)| *index >= first_index);
        seeds.filter_map(|(index, seed)| Some((self.tree.prove_key(index)?, derive_key(index, &seed)))).collect()
    }

    /// Returns the content of a key file.
    pub fn to_bytes(&self) -> Zeroizing<Vec<u8>> {
        let public_part = encode(&(self.get_schedule().first_day, self.first_index, self.tree.get_public_keys()));
        let checksum = hash_value(CHECKSUM_DOMAIN, &(&public_part, &*self.seed));
        Zeroizing::new([FILE_HEADER, &checksum.0, &*self.seed, &public_part].concat())
    }

    /// Decodes the output of [`Self::to_bytes`].
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        let split_file = || {
            let (checksum, rest) = bytes.strip_prefix(FILE_HEADER)?.split_first_chunk()?;
            let (seed, public_part) = rest.split_first_chunk::<32>()?;
            (hash_value(CHECKSUM_DOMAIN, &(public_part, seed)) == Digest(*checksum)).then_some((seed, public_part))
        };
        let (seed, public_part) =
            split_file().ok_or_else(|| DecodeError::new("it is damaged, or is no file of gateway keys"))?;
        let (first_day, first_index, public_keys) = decode(public_part)?;
        Ok(Self { tree: KeyTree::new(first_day, public_keys), first_index, seed: Seed::new(*seed) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_indexes(secret: &GatewaySecret, day: u64) -> Vec<u32> {
        let keys = secret.derive_accepted_keys(day * KEY_PERIOD_MS);
        for (key, config) in &keys {
            assert!(secret.get_schedule().verify_key(key));
            assert_eq!(config.encoded_public_key().unwrap(), key.public_key);
        }
        keys.iter().map(|(key, _)| key.index).collect()
    }

    #[test]
    fn accepts_three_days_and_keeps_the_last_key() {
        let mut secret = GatewaySecret::generate(100 * KEY_PERIOD_MS, 8, &mut rand::rng());
        let indexes = [0, 100, 103, 107, 9_999].map(|day| list_indexes(&secret, day));
        assert_eq!(indexes, [&[0][..], &[0, 1], &[2, 3, 4], &[6, 7], &[7]]);
        assert!(secret.erase_expired_keys(u64::MAX));
        assert_eq!(list_indexes(&secret, 9_999), [7]);
    }

    #[test]
    fn stores_no_erased_key() {
        let mut secret = GatewaySecret::generate(100 * KEY_PERIOD_MS, 8, &mut rand::rng());
        assert!(!secret.erase_expired_keys(101 * KEY_PERIOD_MS) && secret.erase_expired_keys(104 * KEY_PERIOD_MS));
        let mut bytes = secret.to_bytes();
        let restored = GatewaySecret::from_bytes(&bytes).unwrap();
        assert_eq!(restored.get_schedule(), secret.get_schedule());
        assert_eq!([100, 102, 104].map(|day| list_indexes(&restored, day)), [&[][..], &[3], &[3, 4, 5]]);
        bytes[60] ^= 1;
        assert!(GatewaySecret::from_bytes(&bytes).is_err());
    }
}
