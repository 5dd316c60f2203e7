//! The rules that need days of ledger time, or outputs that the archives of the releases lack.

use crate::discovery::Discovery;
use crate::records::{ChangeRecord, Destination, Salt, Transfer, derive_change_tag, derive_escrow_randomness};
use crate::state::{Importer, Watch};
use crate::{ImportResult, WalletFile};
use septet_account::{
    HistoryEntry, ImportedNoteStatus, Keys, Memo, PaymentId, PaymentRequest, encrypt_note, seal_content,
};
use septet_crypto::{Amount, BankId, EscrowKeystream, EscrowPoint, Note, derive_account_tag, encode};
use septet_ledger::view::{BucketEntry, NullifierPrefix};
use septet_ledger::{Genesis, NoteCiphertext, NoteTag, OutputNote};

const DAY_MS: u64 = 86_400_000;

/// The outputs of one account.
struct Ledger {
    keys: Keys,
    genesis: Genesis,
    escrow_key: EscrowPoint,
    entries: Vec<BucketEntry>,
}

impl Ledger {
    fn new() -> Self {
        let keys = Keys::derive(&[1; 64], BankId::ALL[0]);
        let escrow_key = derive_escrow_randomness(&keys, &[2; 16]).derive_ephemeral_key();
        Self { keys, genesis: septet_fixtures::create_genesis(None), escrow_key, entries: Vec::new() }
    }

    /// Each output is an operation of its own, at position `index * 2`.
    fn add_output(&mut self, note: Note, tag: NoteTag, ciphertext: NoteCiphertext) -> (u64, Note) {
        let index = self.entries.len() as u64;
        let output = OutputNote { commitment: note.commit(), tag, ciphertext };
        let reference = format!("P{index}-00000000").parse().unwrap();
        self.entries.push(BucketEntry { position: 2 * index, reference, time_ms: 0, output });
        (2 * index, note)
    }

    fn add_registration(&mut self) -> (u64, Note) {
        let owner = self.keys.get_address().account_id;
        self.add_output(Note::for_registration(owner), NoteTag(derive_account_tag(&owner)), NoteCiphertext([0; _]))
    }

    fn create_request(&self, index: u32) -> PaymentRequest {
        let ledger_id = self.genesis.get_ledger_id();
        let request = self.keys.create_request(&ledger_id, Some(Amount(1)), Memo::default(), 900, [3; 32]);
        PaymentRequest { tag: self.keys.derive_request_tag(&ledger_id, index).0, ..request }
    }

    /// Adds a payment with `tag` and no fingerprint, as versions up to 0.2.0 made it.
    fn add_payment(&mut self, amount: u64, memo: &str, tag: NoteTag) -> (u64, Note) {
        let address = self.keys.get_address();
        let note = Note { owner: address.account_id, amount: Amount(amount), is_registered: false, blinding: 7.into() };
        let ciphertext =
            encrypt_note(&[4; 32].into(), Some(address.encryption_key), &note, &memo.parse().unwrap(), None);
        self.add_output(note, tag, ciphertext)
    }

    fn add_change(&mut self, (position, input): (u64, Note), record: &ChangeRecord) -> (u64, Note) {
        let blinding = self.keys.derive_element("change-blinding", &record.salt);
        let (note, mut ciphertext) = (Note { amount: record.change_amount, blinding, ..input }, [0; _]);
        seal_content(&self.keys.derive_key("change-key", &note.commit()), record, &mut ciphertext);
        let nullifier = self.keys.get_spending_key().derive_nullifier(&input.commit(), position);
        self.add_output(note, derive_change_tag(&self.keys, &nullifier), NoteCiphertext(ciphertext))
    }

    fn apply_entries(&self, importer: &mut Importer, indexes: &[usize]) {
        let mut discovery = Discovery::new(importer, &self.keys, self.genesis.get_ledger_id(), self.escrow_key);
        indexes.iter().for_each(|&index| _ = discovery.apply_entries(&[self.entries[index]]));
    }

    fn take_result(&self, importer: &mut Importer) -> ImportResult {
        importer.take_result(&self.keys, &self.genesis, self.escrow_key)
    }
}

fn create_record(salt: Salt, change: u64, second_input: Option<u64>, amount: u64, to: Destination) -> ChangeRecord {
    let transfer = Transfer { id: PaymentId(salt), amount: Amount(amount), destination: to };
    ChangeRecord { salt, change_amount: Amount(change), second_input, request_count: 0, transfer }
}

fn list_unspent_notes(result: &ImportResult) -> Vec<(u64, Note)> {
    let unspent = result.history.notes.iter().filter(|note| note.status != ImportedNoteStatus::Spent);
    unspent.map(|note| (note.position, note.note)).collect()
}

#[test]
fn finds_the_same_notes_in_any_order_and_with_repetitions() {
    let mut ledger = Ledger::new();
    let registration = ledger.add_registration();
    let (payment_position, _) = ledger.add_payment(10, "", NoteTag([5; 16]));
    let to_other = Destination::Account { recipient: septet_crypto::AccountId(9.into()), memo: Memo::default() };
    let change = ledger.add_change(registration, &create_record([1; 16], 7, Some(payment_position), 3, to_other));
    let last_change = ledger.add_change(change, &create_record([2; 16], 5, None, 2, Destination::Split));
    let shared_point = derive_escrow_randomness(&ledger.keys, &[2; 16]).derive_shared_point(&ledger.escrow_key);
    let blinding = EscrowKeystream::derive(&shared_point.to_affine()).get_output_blinding();
    let expected = [last_change, (last_change.0 + 1, Note { amount: Amount(2), blinding, ..last_change.1 })];
    for indexes in [&[0, 1, 2, 3][..], &[0, 2, 3, 1], &[1, 0, 2, 1, 0, 2, 3, 3]] {
        let mut importer = Importer::for_used_seed();
        ledger.apply_entries(&mut importer, indexes);
        let result = ledger.take_result(&mut Importer::from_bytes(&importer.to_bytes()).unwrap());
        assert_eq!(list_unspent_notes(&result), expected, "{indexes:?}");
        assert_eq!((result.history.notes.len(), result.history.entries.len()), (5, 3), "{indexes:?}");
        assert!(result.history.notes.iter().all(|note| note.status != ImportedNoteStatus::Unseen), "{indexes:?}");
        assert!(result.is_registered && importer.expected_positions.is_empty(), "{indexes:?}");
    }
}

#[test]
fn follows_paid_requests_beyond_the_gap_limit() {
    let mut ledger = Ledger::new();
    let tag = ledger.create_request(63).get_lookup_tag().derive_payment_tag(NullifierPrefix([1; 5]));
    ledger.add_payment(1, "", tag);
    let mut importer = Importer::for_used_seed();
    assert_eq!(importer.watches.get(&Watch::Request(64)), None);
    ledger.apply_entries(&mut importer, &[0]);
    assert_eq!([127, 128].map(|index| importer.watches.get(&Watch::Request(index))), [Some(&0), None]);
}

#[test]
fn watches_an_index_as_long_as_any_copy_can_have_issued_it() {
    let mut importer = Importer::for_used_seed();
    importer.record_request_count(1, 10 * DAY_MS);
    let mut list_watched = |day: u64| {
        importer.remove_expired_watches(day * DAY_MS);
        [0, 1].map(|index| importer.watches.contains_key(&Watch::Request(index)))
    };
    // Index 1 has no record, so it can have been issued up to the first sync.
    assert_eq!(
        [50, 102, 103, 142, 143].map(&mut list_watched),
        [[true; 2], [true; 2], [false, true], [false, true], [false; 2]]
    );
}

#[test]
fn attributes_no_payment_without_a_fingerprint_that_has_other_terms() {
    for (amount, memo, expected) in [(1, "", true), (2, "", false), (1, "Order 1", false)] {
        let (mut ledger, mut importer) = (Ledger::new(), Importer::for_used_seed());
        let request = ledger.create_request(0);
        importer.issued_requests.insert(0, request.clone());
        ledger.add_payment(amount, memo, request.get_lookup_tag().derive_payment_tag(NullifierPrefix([1; 5])));
        ledger.apply_entries(&mut importer, &[0]);
        let [HistoryEntry::Received(payment)] = &ledger.take_result(&mut importer).history.entries[..] else {
            panic!()
        };
        assert_eq!(payment.tag == request.tag, expected, "{amount} {memo}");
    }
}

/// A closed importer has forgotten which notes are spent, so only the core can tell whether a payment is new.
#[test]
fn reports_only_deliveries_once_it_is_closed() {
    let (mut ledger, mut importer) = (Ledger::new(), Importer::for_used_seed());
    ledger.add_registration();
    ledger.add_payment(1, "", ledger.create_request(0).tag);
    ledger.apply_entries(&mut importer, &[0, 1]);
    importer.close();
    ledger.apply_entries(&mut importer, &[0, 1]);
    let result = ledger.take_result(&mut importer);
    assert_eq!(Vec::from_iter(result.deliveries.iter().map(|delivery| delivery.position)), [2]);
    assert!(result.history.notes.is_empty() && result.history.entries.is_empty());
    assert!(ledger.take_result(&mut importer).deliveries.is_empty());
}

/// Returns a file of format 5 with the notes and the entries of `importer`, whose height has a committee epoch.
fn encode_file(ledger: &Ledger, importer: &Importer) -> Vec<u8> {
    let identity = ("phrase", [1u8; 64], ledger.genesis.get_ledger_id(), BankId::ALL[0]);
    let leading_fields = (0x0101u64 << 48 | 9, 8u64, Some(5u64), false, &importer.findings.notes);
    let paths = encode(&(septet_crypto::PartialNoteTree::default(), 0u64));
    // The cohort, the parameters, the delay, the read payments, the freeze view, the pending and the expired payments.
    let before_history = [0u8; 9 + 1 + 41 + 4 + 1 + 4 + 4];
    // The rest of the common fields, those of format 4, the position, the recovery, and the fields of format 5.
    let after_history = [0u8; 56 + 24 + 24 + 14 + 22];
    let history = encode(&importer.findings.entries);
    [&encode(&(identity, leading_fields))[..], &paths, &before_history, &history, &after_history].concat()
}

#[test]
fn reports_the_entries_of_a_file_that_the_ledger_has_lost() {
    let (mut ledger, mut importer) = (Ledger::new(), Importer::for_used_seed());
    let kept = ledger.add_payment(1, "kept", NoteTag([5; 16]));
    ledger.add_payment(2, "lost", NoteTag([6; 16]));
    ledger.apply_entries(&mut importer, &[0, 1]);
    let bytes = encode_file(&ledger, &importer);
    let WalletFile { mut importer, reported_entries, .. } = WalletFile::decode(5, &bytes).unwrap();
    assert_eq!((importer.height.0, importer.synced_note_count, reported_entries.len()), (9, 8, 2));
    assert_eq!(list_unspent_notes(&importer.preview_result(&ledger.keys, &ledger.genesis)).len(), 2);

    importer.discard_ledger_state();
    assert_eq!(importer.expected_positions, [0, 2].into());
    ledger.apply_entries(&mut importer, &[0]);
    let result = ledger.take_result(&mut importer);
    assert_eq!(list_unspent_notes(&result), [kept]);
    let [HistoryEntry::Received(lost)] = &result.lost_entries[..] else { panic!("{:?}", result.lost_entries) };
    assert_eq!(lost.memo.as_str(), "lost");
    assert!(ledger.take_result(&mut importer).lost_entries.is_empty());
}

#[test]
fn names_the_cause_of_an_invalid_file() {
    let bytes = encode_file(&Ledger::new(), &Importer::default());
    let decode = |version, bytes: &[u8]| WalletFile::decode(version, bytes).err().unwrap().to_string();
    assert!(decode(1, &bytes).contains("format 1"));
    assert!(decode(5, &[&bytes[..], &[0]].concat()).contains("1 bytes follow"));
    assert!(WalletFile::decode(5, &bytes[..bytes.len() - 1]).is_err());
}
