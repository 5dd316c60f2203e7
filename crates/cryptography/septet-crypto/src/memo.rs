//! A small table of the recent results of a pure function whose arguments are public.

/// A direct-mapped cache. It compares whole keys, so a hit returns exactly what the function would.
pub(crate) struct MemoTable<K, V, const SLOT_COUNT: usize>(Vec<Option<(K, V)>>);

impl<K: PartialEq, V: Copy, const SLOT_COUNT: usize> MemoTable<K, V, SLOT_COUNT> {
    /// The table allocates its slots when it is first used.
    pub const fn new() -> Self {
        Self(Vec::new())
    }

    /// Returns the value of `key`. Equal keys must have equal `key_hash`, and a collision only evicts a value.
    pub fn get_or_compute(&mut self, key_hash: u64, key: K, compute_value: impl FnOnce() -> V) -> V {
        self.0.resize_with(SLOT_COUNT, || None);
        match &mut self.0[key_hash as usize % SLOT_COUNT] {
            Some((stored_key, value)) if *stored_key == key => *value,
            slot => slot.insert((key, compute_value())).1,
        }
    }
}

/// Returns the first eight of `bytes`, which are pseudorandom, as a hash.
pub(crate) fn truncate_to_hash(bytes: &[u8]) -> u64 {
    u64::from_le_bytes(bytes.as_chunks().0[0])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn returns_no_value_of_a_colliding_key() {
        let mut table = MemoTable::<_, _, 4>::new();
        let values = [(1, "a", 1), (1, "a", 2), (5, "b", 3), (1, "a", 4), (2, "c", 5), (1, "a", 6)]
            .map(|(key_hash, key, value)| table.get_or_compute(key_hash, key, || value));
        assert_eq!(values, [1, 1, 3, 4, 5, 4]);
    }
}
