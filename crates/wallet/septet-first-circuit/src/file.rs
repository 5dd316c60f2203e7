//! Decodes the plaintext of wallet files 2 to 5. Version 0.1.0 wrote format 2, 0.2.0 format 3, and 0.3.0 format 4.

use crate::records::{Entry, EntryKey, PendingPayment, SentAttempt, Transfer};
use crate::requests::REQUEST_GAP_LIMIT;
use crate::state::{FileState, Findings, Importer, Watch};
use borsh::BorshDeserialize;
use septet_account::{PaymentId, PaymentRequest, RequestFingerprint};
use septet_crypto::{BankId, DecodeError, FreezeRoot, GapWitness, LedgerId, Note, PartialNoteTree, ShardSlots};
use septet_ledger::view::{NullifierPrefix, PublicParameters};
use septet_ledger::{BlockPosition, Height, PaymentReference, Sequence};
use std::collections::{BTreeMap, BTreeSet};
use std::{io, ops::RangeInclusive};
use zeroize::Zeroizing;

/// The formats that [`WalletFile::decode`] accepts. The first byte of a wallet file is its format.
pub const FILE_VERSIONS: RangeInclusive<u8> = 2..=5;

/// Format 2 has a committee epoch above these bits of the height, and format 3 can have inherited it.
const HEIGHT_MASK: u64 = (1 << 48) - 1;

// The values that only the earlier wallet needed.
type Paths = (PartialNoteTree, u64);
type Cohort = (u8, u64);
type Version2Cohort = ([u32; 14], u64, Option<u64>, BTreeMap<u64, u8>, Option<u64>, Option<u64>, PartialNoteTree);
type Version3Delay = (u64, bool, Option<u64>);
type Delay = (bool, [u64; 4], u64);
type Version4Position = (Option<(Height, u64, u64)>, PartialNoteTree, u64, u64);
/// The root, the account's gap unless it is frozen, the version and the shard.
type FreezeView = (FreezeRoot, Option<GapWitness>, u64, ShardSlots);

#[derive(BorshDeserialize)]
struct LeadingFields {
    height: Height,
    synced_note_count: u64,
    synced_time_ms: Option<u64>,
    is_restoring: bool,
    notes: BTreeMap<u64, Note>,
}

/// The fields from the freeze view on that all formats have.
#[derive(BorshDeserialize)]
struct CommonFields {
    freeze_view: Option<FreezeView>,
    pending: Vec<PendingPayment>,
    expired: Vec<Transfer>,
    entries: BTreeMap<EntryKey, Entry>,
    attempts: BTreeMap<PaymentId, SentAttempt>,
    unacknowledged: Vec<Transfer>,
    issued_request_count: u32,
    recorded_request_count: u32,
    request_deadlines_ms: BTreeMap<u32, u64>,
    watches: BTreeMap<Watch, u64>,
    scanned_note_count: u64,
    unknown_spent_positions: BTreeSet<u64>,
    expected_positions: BTreeSet<u64>,
    expected_pages: BTreeSet<u64>,
    _unrecorded_positions: BTreeSet<u64>,
    _restored_note_count: u64,
}

#[derive(Default, BorshDeserialize)]
struct Version4Fields {
    _due_receipts: BTreeSet<PaymentId>,
    issued_requests: BTreeMap<u32, PaymentRequest>,
    fingerprints: BTreeMap<Sequence, RequestFingerprint>,
    aliases: BTreeMap<PaymentId, bool>,
    unreported_keys: BTreeSet<EntryKey>,
    exposed_positions: BTreeSet<u64>,
}

#[derive(Default, PartialEq, BorshDeserialize)]
enum RecoveryPhase {
    #[default]
    Idle,
    /// The file has data of lost blocks.
    Required,
    /// That data is discarded, and the restore has yet to finish.
    Running,
}

#[derive(Default, BorshDeserialize)]
struct Recovery {
    phase: RecoveryPhase,
    _previous_entries: BTreeMap<EntryKey, Entry>,
    lost_entries: Vec<Entry>,
    _lost_references: Vec<PaymentReference>,
    _end_time_ms: Option<u64>,
}

#[derive(Default, BorshDeserialize)]
struct Version5Fields {
    _restart_time_ms: u64,
    discarded_expiry_ms: Option<u64>,
    has_frozen_attempt: bool,
    withdrawal_time_ms: u64,
    _first_seen_entries: BTreeSet<Sequence>,
}

/// The content of a wallet file of an earlier version.
pub struct WalletFile {
    /// The words from which anyone can restore and spend the account.
    pub seed_phrase: Zeroizing<String>,
    /// The BIP-39 seed of `seed_phrase`.
    pub seed: Zeroizing<[u8; 64]>,
    /// The wallet's ledger.
    pub ledger_id: LedgerId,
    /// The bank that registers the account.
    pub home_bank: BankId,
    /// Whether the account was frozen at the last sync or payment.
    pub is_frozen: bool,
    /// The ledger time of the last sync.
    pub synced_time_ms: Option<u64>,
    /// The references of the history entries that the user has seen, each with whether it is incoming.
    pub reported_entries: Vec<(PaymentReference, bool)>,
    /// Has all else, and continues where the last sync has ended.
    pub importer: Importer,
}

fn read_value<T: BorshDeserialize>(reader: &mut impl io::Read) -> io::Result<T> {
    T::deserialize_reader(reader)
}

/// Skips the note paths and the state of the private reads, and returns the parameters among them.
fn read_parameters(version: u8, reader: &mut impl io::Read) -> io::Result<Option<PublicParameters>> {
    if version == 2 {
        return read_value::<(PartialNoteTree, Version2Cohort)>(reader).map(|_| None);
    }
    let (_, _, parameters) = read_value::<(Paths, Cohort, _)>(reader)?;
    if version == 3 {
        read_value::<Version3Delay>(reader)?;
    } else {
        read_value::<Delay>(reader)?;
    }
    read_value::<BTreeSet<(u32, NullifierPrefix)>>(reader).map(|_| parameters)
}

fn read_trailing_fields(
    version: u8,
    reader: &mut impl io::Read,
) -> io::Result<(Version4Fields, Recovery, Version5Fields)> {
    Ok(match version {
        4 => {
            let (fields, _, recovery) = read_value::<(_, Version4Position, _)>(reader)?;
            (fields, recovery, Version5Fields::default())
        }
        5 => {
            let (fields, _, recovery, added_fields) = read_value::<(_, BlockPosition, _, _)>(reader)?;
            (fields, recovery, added_fields)
        }
        _ => Default::default(),
    })
}

impl WalletFile {
    /// Decodes the `plaintext` of a file whose first byte is `version`.
    pub fn decode(version: u8, plaintext: &[u8]) -> Result<Self, DecodeError> {
        let mut remainder = plaintext;
        let file = Self::read_fields(version, &mut remainder).map_err(DecodeError::new)?;
        if !remainder.is_empty() {
            return Err(DecodeError::new(format!("{} bytes follow the wallet's last field", remainder.len())));
        }
        Ok(file)
    }

    fn read_fields(version: u8, reader: &mut impl io::Read) -> io::Result<Self> {
        if !FILE_VERSIONS.contains(&version) {
            return Err(DecodeError::new(format!("the wallet file has format {version}, expected 2 to 5")).into());
        }
        let (seed_phrase, seed) = (Zeroizing::new(read_value(reader)?), Zeroizing::new(read_value(reader)?));
        let (ledger_id, home_bank, leading): (_, _, LeadingFields) = read_value(reader)?;
        let parameters = read_parameters(version, reader)?;
        let common: CommonFields = read_value(reader)?;
        let (added, recovery, last) = read_trailing_fields(version, reader)?;
        let (issued_count, recorded_count) = (common.issued_request_count, common.recorded_request_count);
        let has_lost_blocks = recovery.phase == RecoveryPhase::Required;

        let mut importer = Importer {
            is_restoring: leading.is_restoring || has_lost_blocks,
            has_other_copy: leading.is_restoring,
            height: Height(leading.height.0 & HEIGHT_MASK),
            synced_note_count: leading.synced_note_count,
            synced_time_ms: leading.synced_time_ms.unwrap_or_default(),
            scanned_note_count: common.scanned_note_count,
            findings: Findings {
                notes: leading.notes,
                spent_notes: BTreeMap::new(),
                entries: common.entries,
                attempts: common.attempts,
                fingerprints: added.fingerprints,
            },
            watches: common.watches,
            recorded_request_count: recorded_count,
            watched_request_count: issued_count.saturating_add(REQUEST_GAP_LIMIT),
            request_deadlines_ms: common.request_deadlines_ms,
            issued_requests: added.issued_requests,
            aliases: added.aliases.into_keys().collect(),
            unknown_spent_positions: common.unknown_spent_positions,
            expected_positions: common.expected_positions,
            expected_pages: common.expected_pages,
            exposed_positions: added.exposed_positions,
            ..Importer::default()
        };
        // Another copy of the wallet may have issued the unrecorded indexes, with any lifetime.
        importer.request_deadlines_ms.split_off(&recorded_count);
        common.pending.iter().for_each(|pending| importer.add_pending_payment(pending));
        let reported = importer.findings.entries.iter().filter(|(key, _)| !added.unreported_keys.contains(key));
        let reported_entries = reported.map(|(&(_, is_incoming), entry)| (entry.reference, is_incoming)).collect();

        importer.file_state = Some(FileState {
            escrow_key: parameters.and_then(|parameters| parameters.escrow_key),
            has_lost_blocks,
            pending: common.pending,
            expired: common.expired,
            lost_entries: recovery.lost_entries,
            unacknowledged: common.unacknowledged,
            discarded_expiry_ms: last.discarded_expiry_ms,
            has_frozen_attempt: last.has_frozen_attempt,
            withdrawal_time_ms: last.withdrawal_time_ms,
        });
        Ok(Self {
            seed_phrase,
            seed,
            ledger_id,
            home_bank,
            is_frozen: common.freeze_view.is_some_and(|(_, gap, ..)| gap.is_none()),
            synced_time_ms: leading.synced_time_ms,
            reported_entries,
            importer,
        })
    }
}

/// Reads the format's number and the plaintext, for `septet-fuzz`.
impl BorshDeserialize for WalletFile {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Self::read_fields(read_value(reader)?, reader)
    }
}

impl Importer {
    /// A payment with a certificate counts as pending too, until the importer has located its change.
    fn add_pending_payment(&mut self, pending: &PendingPayment) {
        self.exposed_positions.extend([pending.inputs.0].into_iter().chain(pending.inputs.1));
        if !pending.is_committed {
            self.stored_payments.push(pending.payment.clone());
        } else if let Some(attempt) = self.findings.attempts.remove(&pending.transfer.id) {
            self.findings.entries.remove(&(attempt.sequence, false));
        }
    }
}
