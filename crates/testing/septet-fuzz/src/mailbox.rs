//! What mailbox hosts and their clients decode.

use std::hint::black_box;

use rand::RngExt as _;
use rand_chacha::ChaCha8Rng;
use septet_crypto::{FreezeExcerpt, FreezeUpdate, NoteCommitment, encode};
use septet_ledger::{CommitteeChain, CurrentCommittee};
use septet_mailbox::{
    ContextResponse, Cursor, FreezeView, GetFreezeShards, GetPublicNoteFilter, GetTile, Message, NOTICE_SIZE,
    NoteLocation, OwnerRequest, OwnerResponse, Page, Refusal, RefusalCode, SealedMessage, WriteMessage,
};

use crate::{
    Decoder,
    binary::{decode_canonical, describe_type},
    generator::generate_value,
};

pub const DECODERS: &[Decoder] = &[
    describe_type::<WriteMessage>("mailbox_write"),
    describe_type::<septet_ledger::view::ProvingParameters>("proving_parameters"),
    describe_type::<OwnerRequest>("mailbox_request"),
    Decoder { generate_input: generate_page, ..describe_type::<OwnerResponse>("mailbox_response") },
    Decoder { name: "mailbox_message", check_input: check_message, generate_input: generate_message },
    Decoder { check_input: check_context, ..describe_type::<ContextResponse>("mailbox_context") },
    Decoder { name: "mailbox_tile", check_input: check_tile, generate_input: generate_tile },
    Decoder { check_input: check_filter_request, ..describe_type::<GetPublicNoteFilter>("mailbox_filter_request") },
    describe_type::<septet_mailbox::PublicNoteFilter>("mailbox_filter"),
    describe_type::<septet_ledger::view::PositionedOperation>("positioned_operation"),
    Decoder { name: "mailbox_freeze_data", check_input: check_freeze_data, generate_input: generate_freeze_data },
    Decoder {
        name: "mailbox_refusal",
        check_input: |input| Refusal::from_bytes(input).inspect(|refusal| assert!(refusal.message.is_ascii())).is_ok(),
        generate_input: |rng| Refusal::new(RefusalCode::MailboxFull, rng.random::<char>()).to_bytes(),
    },
];

fn generate_page(rng: &mut ChaCha8Rng) -> Vec<u8> {
    let message = SealedMessage::try_from(vec![rng.random(); NOTICE_SIZE]).expect("the size is that of a notice");
    encode(&OwnerResponse::Page(Page {
        start: Cursor::default(),
        messages: vec![message],
        has_more: false,
        snapshot_version: 1,
    }))
}

/// Anyone can encrypt any plaintext to a mailbox, and no such receipt verifies.
fn check_message(input: &[u8]) -> bool {
    let Ok(message) = Message::from_plaintext(input) else { return false };
    if let Message::Receipt(receipt) = message {
        assert!(receipt.verify(&CommitteeChain::new(septet_fixtures::create_genesis(None))).is_err());
        black_box(NoteLocation::compute_min_position(&receipt.committed.certificate));
        black_box(receipt.location.map(|location| location.to_nodes(NoteCommitment(1.into()))));
    }
    true
}

fn generate_message(rng: &mut ChaCha8Rng) -> Vec<u8> {
    let mut plaintexts = std::iter::repeat_with(|| {
        if rng.random() { Message::Notice(generate_value(rng)) } else { Message::Receipt(generate_value(rng)) }
            .to_plaintext()
    });
    plaintexts.find_map(Result::ok).expect("the iterator is infinite").to_vec()
}

fn check_context(input: &[u8]) -> bool {
    let committee = CurrentCommittee(CommitteeChain::new(septet_fixtures::create_genesis(None)));
    decode_canonical::<ContextResponse>(input)
        .inspect(|response| assert!(response.verify(&committee).is_err()))
        .is_some()
}

/// Every answer fits a padded response of 4 KiB.
fn check_tile(input: &[u8]) -> bool {
    let Some(tile) = decode_canonical::<GetTile>(input) else { return false };
    assert!(tile.list_nodes().is_none_or(|nodes| nodes.len() <= 118));
    true
}

fn check_filter_request(input: &[u8]) -> bool {
    let Some(request) = decode_canonical::<GetPublicNoteFilter>(input) else { return false };
    assert!(request.list_prefixes().is_none_or(|prefixes| prefixes.end <= 1 << septet_mailbox::MAX_COHORT_BITS));
    true
}

fn generate_tile(rng: &mut ChaCha8Rng) -> Vec<u8> {
    encode(&GetTile {
        level: rng.random_range(0..6),
        index: rng.random_range(0..4),
        note_count: rng.random_range(0..1 << 42),
    })
}

/// No generated shard has the root of its summary.
fn check_freeze_data(input: &[u8]) -> bool {
    let Some((update, excerpt)) = decode_canonical::<(FreezeUpdate, FreezeExcerpt)>(input) else { return false };
    let (root, account) = (update.summary.compute_root(), septet_crypto::AccountId(1.into()));
    assert!(FreezeView::from_update(root, &account, None, &update).is_none());
    let request = GetFreezeShards::for_account(root, &account, update.summary.account_count);
    assert!(FreezeView::from_excerpt(&request, &account, &excerpt).is_err());
    true
}

/// The shard's one account has any slot.
fn generate_freeze_data(rng: &mut ChaCha8Rng) -> Vec<u8> {
    let (account, slot) = (septet_crypto::AccountId(2.into()), rng.random::<u32>() >> rng.random_range(1..32));
    let shards = vec![vec![septet_crypto::ShardEntry { account, slot, held: generate_value(rng) }]];
    encode(&(generate_value::<FreezeUpdate>(rng), FreezeExcerpt { summary: generate_value(rng), shards }))
}
