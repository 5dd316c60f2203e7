//! The append-only file in which a collector keeps an order's ciphertexts and sealed responses.
//!
//! The order, its targets and the shares are encrypted to the recipient. Every record can be fetched again, so a
//! damaged tail is dropped.

use crate::SealedStatement;
use crate::frame::{LENGTH_SIZE, SEALED_SIGNATURE, check_signature, encode_frame, has_signature, read_frame};
use crate::person::SealedPersonBundle;
use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use septet_crypto::{BankId, Digest, Hasher, KeyEpoch, decode, encode};
use septet_escrow::{ResultPublicKey, ResultSecretKey};
use septet_ledger::{ChainLink, view::ProvenEntries};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{BufReader, ErrorKind};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

/// Identifies a record. A later record replaces an earlier one with the same key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
#[doc(hidden)]
pub enum RecordKey {
    /// A `SealedRecord` with the `ProvenEntries` of the order.
    OrderProof,
    /// A `CertifiedKeyState` with the epoch of every response.
    KeyState,
    /// A `SealedRecord` with the `ProvenEntries` of a chunk's targets.
    Entries { chunk_index: u32 },
    /// A `SealedChunk`.
    Response { chunk_index: u32, epoch: KeyEpoch, bank: BankId },
    /// The `OrderId`, by which a collector without the recipient's key recognizes the bundle.
    OrderId,
    /// A `Vec<ChainLink>`, unless the ledger is in its first epoch.
    CommitteeChanges,
}

/// One sync of a whole large bundle would stall the ledger's syncs on the same disk.
const SYNC_INTERVAL_BYTES: u64 = 8 << 20;

/// Each frame's payload is a key, a value, and a checksum of both.
#[doc(hidden)]
pub struct SealedBundle {
    file: File,
    index: Mutex<Index>,
}

struct Index {
    /// The offset and the length of each record's key and value.
    locations: BTreeMap<RecordKey, (u64, usize)>,
    end_offset: u64,
}

impl Index {
    fn add_record(&mut self, key: RecordKey, payload_length: usize) {
        let offset = self.end_offset + LENGTH_SIZE as u64;
        self.locations.insert(key, (offset, payload_length - size_of::<Digest>()));
        self.end_offset = offset + payload_length as u64;
    }
}

fn compute_checksum(record: &[u8]) -> [u8; 32] {
    Hasher::new("septet/sealed-record/v1").update(record).finalize().0
}

fn decode_checked_key(payload: &[u8]) -> Option<RecordKey> {
    let (mut record, _) =
        payload.split_last_chunk().filter(|(record, checksum)| compute_checksum(record) == **checksum)?;
    RecordKey::deserialize(&mut record).ok()
}

/// Checks that the sealed bundle at `path` is whole, and returns the banks whose response to any chunk it lacks.
pub fn check_sealed_bundle(path: &Path) -> Result<Vec<BankId>> {
    if has_signature(path, &[SealedStatement::SIGNATURE])? {
        return Ok(SealedStatement::from_bytes(&std::fs::read(path)?)?.list_silent_banks());
    }
    if has_signature(path, &[SealedPersonBundle::SIGNATURE])? {
        return Ok(SealedPersonBundle::from_bytes(&std::fs::read(path)?)?.list_silent_banks());
    }
    let SealedBundle { file, index } = SealedBundle::open(path)?;
    let Index { locations, end_offset } = index.into_inner();
    ensure!(end_offset == file.metadata()?.len(), "{} is damaged at offset {end_offset}", path.display());
    let (mut chunk_indexes, mut responses) = (Vec::new(), BTreeSet::new());
    for key in locations.into_keys() {
        match key {
            RecordKey::Entries { chunk_index } => chunk_indexes.push(chunk_index),
            RecordKey::Response { chunk_index, bank, .. } => _ = responses.insert((chunk_index, bank)),
            RecordKey::OrderProof | RecordKey::KeyState | RecordKey::OrderId | RecordKey::CommitteeChanges => {}
        }
    }
    let is_silent = |bank: &BankId| chunk_indexes.iter().any(|&index| !responses.contains(&(index, *bank)));
    Ok(BankId::ALL.into_iter().filter(is_silent).collect())
}

impl SealedBundle {
    /// Opens the bundle at `path` for reading.
    pub fn open(path: &Path) -> Result<Self> {
        File::open(path)
            .map_err(Into::into)
            .and_then(Self::scan)
            .with_context(|| format!("cannot read {}", path.display()))
    }

    /// Opens or creates the bundle at `path` as its only writer.
    pub fn open_for_append(path: &Path) -> Result<Self> {
        let open_and_truncate = || -> Result<Self> {
            let file = File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)?;
            file.try_lock().context("another collector is writing the file")?;
            if file.metadata()?.len() <= SEALED_SIGNATURE.len() as u64 {
                file.write_all_at(SEALED_SIGNATURE, 0)?;
                file.sync_all()?;
            }
            let bundle = Self::scan(file)?;
            bundle.file.set_len(bundle.index.lock().end_offset)?;
            Ok(bundle)
        };
        open_and_truncate().with_context(|| format!("cannot open {}", path.display()))
    }

    /// Indexes the records that precede the first damaged one.
    fn scan(file: File) -> Result<Self> {
        let mut reader = BufReader::new(&file);
        check_signature(&mut reader, &[SEALED_SIGNATURE])?;
        let mut index = Index { locations: BTreeMap::new(), end_offset: SEALED_SIGNATURE.len() as u64 };
        loop {
            let payload = match read_frame(&mut reader) {
                Err(error) if matches!(error.kind(), ErrorKind::UnexpectedEof | ErrorKind::InvalidData) => break,
                result => result?,
            };
            let Some(key) = decode_checked_key(&payload) else { break };
            index.add_record(key, payload.len());
        }
        Ok(Self { file, index: Mutex::new(index) })
    }

    pub fn append_record(&self, key: RecordKey, value: &impl BorshSerialize) -> Result<()> {
        let mut payload = encode(&(key, value));
        payload.extend(compute_checksum(&payload));
        let frame = encode_frame(&payload)?;
        let mut index = self.index.lock();
        let start_offset = index.end_offset;
        self.file.write_all_at(&frame, start_offset).context("cannot write the sealed bundle")?;
        index.add_record(key, payload.len());
        let is_sync_due = index.end_offset / SYNC_INTERVAL_BYTES > start_offset / SYNC_INTERVAL_BYTES;
        drop(index);
        if is_sync_due { self.sync() } else { Ok(()) }
    }

    pub fn find_record<T: BorshDeserialize>(&self, key: RecordKey) -> Result<Option<T>> {
        let Some((offset, length)) = self.index.lock().locations.get(&key).copied() else { return Ok(None) };
        let mut record = vec![0; length];
        self.file.read_exact_at(&mut record, offset).context("cannot read the sealed bundle")?;
        Ok(Some(decode::<(RecordKey, T)>(&record).with_context(|| format!("record {key:?} is malformed"))?.1))
    }

    pub fn read_record<T: BorshDeserialize>(&self, key: RecordKey) -> Result<T> {
        self.find_record(key)?.with_context(|| format!("the sealed bundle is incomplete or damaged: it lacks {key:?}"))
    }

    /// Appends `entries`, encrypted to `recipient_key`.
    pub fn append_entries(
        &self,
        key: RecordKey,
        entries: &ProvenEntries,
        recipient_key: &ResultPublicKey,
    ) -> Result<()> {
        self.append_record(key, &recipient_key.seal_record(entries, &mut rand::rng()))
    }

    /// Decrypts a record of [`SealedBundle::append_entries`].
    pub fn read_entries(&self, key: RecordKey, result_key: &ResultSecretKey) -> Result<ProvenEntries> {
        result_key.open_record(&self.read_record(key)?).ok().with_context(|| {
            format!(
                "key {} is not a recipient of this sealed bundle, or the file is damaged",
                result_key.get_public_key()
            )
        })
    }

    pub fn read_committee_changes(&self) -> Result<Vec<ChainLink>> {
        Ok(self.find_record(RecordKey::CommitteeChanges)?.unwrap_or_default())
    }

    pub fn has_record(&self, key: RecordKey) -> bool {
        self.index.lock().locations.contains_key(&key)
    }

    /// Returns the key epochs in which any bank has answered chunk `chunk_index`.
    pub fn list_epochs(&self, chunk_index: u32) -> BTreeSet<KeyEpoch> {
        let get_first_key = |chunk_index| RecordKey::Response { chunk_index, epoch: KeyEpoch(0), bank: BankId::ALL[0] };
        let index = self.index.lock();
        let responses = index.locations.range(get_first_key(chunk_index)..get_first_key(chunk_index + 1));
        responses
            .filter_map(|(key, _)| if let RecordKey::Response { epoch, .. } = key { Some(*epoch) } else { None })
            .collect()
    }

    pub fn sync(&self) -> Result<()> {
        self.file.sync_all().context("cannot sync the sealed bundle")
    }
}
