//! The framing of links, the consensus log and the batch log.

use rand::RngExt as _;
use rand_chacha::ChaCha8Rng;
use septet_consensus::fuzzing::{self as consensus_log, LogStatus, Record, VoteState};
use septet_crypto::{decode, encode};
use septet_ledger::batch::{Batch, BatchHeader};
use septet_link::fuzzing::{MAX_FRAGMENT_SIZE, reassemble_records};
use septet_worker::fuzzing as batch_log;

use crate::{
    Decoder,
    binary::decode_canonical,
    generator::{generate_encoding, generate_value},
};

pub const DECODERS: &[Decoder] = &[
    Decoder { name: "link_records", check_input: check_link_records, generate_input: generate_link_records },
    Decoder { name: "batch_segment", check_input: check_batch_segment, generate_input: generate_batch_segment },
    Decoder {
        name: "consensus_segment",
        check_input: check_consensus_segment,
        generate_input: generate_consensus_segment,
    },
    Decoder {
        name: "consensus_records",
        check_input: check_consensus_records,
        generate_input: generate_encoding::<Vec<Record>>,
    },
];

const MAX_MESSAGE_SIZE: usize = 3 * MAX_FRAGMENT_SIZE;

/// The first bytes of each record and the number of zeros after them, so that a short input has whole fragments.
type LinkRecords = Vec<(Vec<u8>, u16)>;

/// No message exceeds the limit, and the messages hold no more bytes than were sent.
fn check_link_records(input: &[u8]) -> bool {
    let Ok(records) = decode::<LinkRecords>(input) else { return false };
    let mut sent_size = 0;
    let records = records.into_iter().map(|(mut record, zero_count)| {
        record.resize(record.len() + usize::from(zero_count), 0);
        sent_size += record.len();
        record.into()
    });
    let Some(sizes) = reassemble_records(records, MAX_MESSAGE_SIZE) else { return false };
    assert!(sizes.iter().all(|&size| size <= MAX_MESSAGE_SIZE) && sizes.iter().sum::<usize>() <= sent_size);
    !sizes.is_empty()
}

fn generate_link_records(rng: &mut ChaCha8Rng) -> Vec<u8> {
    let mut records: LinkRecords = vec![(Vec::new(), 0)];
    for call_id in 0..3_u64 {
        let size = rng.random_range(1..=MAX_MESSAGE_SIZE);
        // Only the kinds 0 and 4 have a payload.
        let (kind, priority) = (4 * rng.random_range(0..2_u8), rng.random_range(0..3_u8));
        let header = encode(&(kind + 16 * priority, call_id, size as u32));
        let offsets = (0..size).step_by(MAX_FRAGMENT_SIZE);
        records.extend(offsets.map(|offset| (header.clone(), MAX_FRAGMENT_SIZE.min(size - offset) as u16)));
    }
    encode(&records)
}

/// Every record is readable, and the truncation after a restart removes none of them.
fn check_batch_segment(input: &[u8]) -> bool {
    let Ok((records, valid_size)) = batch_log::decode_segment(input) else { return false };
    let truncated = &input[..valid_size];
    assert_eq!(batch_log::decode_segment(truncated).expect("the prefix is valid").0.len(), records.len());
    for record in records {
        assert_eq!(decode::<(BatchHeader, Vec<u8>)>(&truncated[record.range]).map(|batch| batch.0), Ok(record.header));
    }
    valid_size == input.len()
}

fn generate_batch_segment(rng: &mut ChaCha8Rng) -> Vec<u8> {
    let generate_frame = |_| batch_log::encode_frame(&generate_value::<[Batch; 2]>(rng).each_ref(), 0).0;
    (0..3).flat_map(generate_frame).collect()
}

/// Every frame is byte for byte what the writer would have put at its offset.
fn check_consensus_segment(input: &[u8]) -> bool {
    let frames = consensus_log::decode_frames(input);
    for frame in &frames {
        let expected = consensus_log::encode_frame(frame.offset, frame.sequence, frame.payload);
        assert!(input[frame.offset..].starts_with(&expected));
    }
    !frames.is_empty()
}

fn generate_consensus_segment(rng: &mut ChaCha8Rng) -> Vec<u8> {
    let mut segment = Vec::new();
    for sequence in 0..3 {
        segment.extend(consensus_log::encode_frame(segment.len(), sequence, &generate_encoding::<Vec<Record>>(rng)));
    }
    [segment, vec![0; 64]].concat()
}

/// Only a record that replaces the state can lower the finalized view, and the replayed state can be logged again.
fn check_consensus_records(input: &[u8]) -> bool {
    let Ok(records) = decode::<Vec<Record>>(input) else { return false };
    // A restart consent of version 0.3.0 has only its epoch, and is written back in the current format.
    let may_have_old_consent = records.iter().any(|record| {
        let (Record::State(state) | Record::StateV1(state)) = record else { return false };
        matches!(&state.status, LogStatus::Sealed(consent) if consent.time_ms == 0 && consent.signed_restart.is_none())
    });
    let canonical_input = if may_have_old_consent { &encode(&records) } else { input };
    assert!(decode_canonical::<Vec<Record>>(canonical_input).is_some());
    let mut state = VoteState::default();
    for record in records {
        let replaces_state = matches!(record, Record::State(_) | Record::StateV1(_));
        let min_view = if replaces_state { Default::default() } else { state.get_finalized_view() };
        record.apply_to(&mut state);
        assert!(state.get_finalized_view() >= min_view);
    }
    assert!(decode_canonical::<VoteState>(&encode(&state)).is_some());
    true
}
