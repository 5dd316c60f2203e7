//! What the store keeps of each note besides its entry, so that a search for tags reads no bodies.

use crate::record_array::Record;
use borsh::{BorshDeserialize, BorshSerialize};
use septet_ledger::{
    Operation, OutputNote, ProvenBody, Sequence,
    execution::{BlockResult, OperationSource},
    view::{BucketKey, NullifierPrefix, PaymentKey, TagPrefix},
};

#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct NoteRecord {
    pub tag_prefix: u32,
    pub sequence: Sequence,
    /// The two records of a payment each have half of the bytes that its [`PaymentKey`] needs besides `tag_prefix`.
    key_bytes: [u8; 3],
}

impl Record for NoteRecord {
    const SIZE: usize = 15;
}

impl NoteRecord {
    pub fn list_for_block(result: &BlockResult) -> Vec<Self> {
        let to_record = |(BucketKey(tag_prefix), sequence)| Self { tag_prefix, sequence, key_bytes: [0; 3] };
        let mut records: Vec<_> = BucketKey::list_for_block(result).map(to_record).collect();
        let first_position = result.checkpoint.note_count - records.len() as u64;
        for entry in &result.entries {
            if let OperationSource::Block(index) = entry.source
                && let Some(body) = result.recorded_block.operations[index].to_proven_body()
            {
                let offset = (entry.first_note_position - first_position) as usize;
                records[offset..offset + 2].clone_from_slice(&Self::list_for_payment(entry.entry.sequence, body));
            }
        }
        records
    }

    /// Returns what [`Self::list_for_block`] does for one entry, whose `operation` has created `outputs`.
    pub fn list_for_entry(sequence: Sequence, operation: &Operation, outputs: &[OutputNote]) -> Vec<Self> {
        if let Some(body) = operation.to_proven_body() {
            return Self::list_for_payment(sequence, body).into();
        }
        let keys = outputs.iter().map(|output| BucketKey::for_account(&output.tag));
        keys.map(|BucketKey(tag_prefix)| Self { tag_prefix, sequence, key_bytes: [0; 3] }).collect()
    }

    fn list_for_payment(sequence: Sequence, body: ProvenBody) -> [Self; 2] {
        let tags = body.list_outputs().map(|output| output.tag);
        let NullifierPrefix([leading @ .., fourth, fifth]) = (&body.get_first_nullifier()).into();
        let key_bytes = [leading, [fourth, fifth, TagPrefix::from(&tags[1]).1]];
        std::array::from_fn(|index| Self {
            tag_prefix: BucketKey::for_payment(&tags[index]).0,
            sequence,
            key_bytes: key_bytes[index],
        })
    }

    /// Returns the key of the payment whose output 0 has this record, if `next` is that of its output 1.
    pub fn to_payment_key(&self, next: &Self) -> Option<PaymentKey> {
        let ([first, second, third], [fourth, fifth, tag_byte]) = (self.key_bytes, next.key_bytes);
        (self.sequence == next.sequence).then_some(PaymentKey {
            nullifier_prefix: NullifierPrefix([first, second, third, fourth, fifth]),
            tag_prefix: TagPrefix(BucketKey(next.tag_prefix), tag_byte),
        })
    }
}
