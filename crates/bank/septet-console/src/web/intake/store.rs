//! Keeps a maker's input and uploaded files between the form and the preview.

use std::{collections::VecDeque, sync::Arc};

use axum::body::Bytes;
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use septet_ledger::OrderKind;

use super::ticket::TicketKey;
use crate::{
    ConsoleError, ErrorCode, Result,
    model::parse_text,
    service::{Console, Officer, intake::PreparedOrder},
    time::get_time_ms,
    web::form::{Fields, to_field_error},
};

/// The value of the field `kind` in the form for a signed batch, whose file states the kind of its order.
pub const BATCH_KIND: &str = "batch";
const LIFETIME_MS: u64 = 2 * 3_600_000;
const MAX_INTAKE_COUNT: usize = 256;
/// The oldest intakes are dropped when all input together exceeds this size.
const MAX_INPUT_BYTES: usize = 512 << 20;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct UploadedFile {
    pub name: String,
    pub bytes: Bytes,
}

/// One submission of the form. It never changes, so a draft is exactly what its preview showed.
///
/// Its encoding is stored, so a change needs a migration that empties the table `saved_inputs`.
#[derive(Default, BorshSerialize, BorshDeserialize)]
#[borsh(init = report_restart)]
pub struct Intake {
    pub intake_id: String,
    /// Shared by all submissions of one form, so that the browser's Back button leads to the latest.
    pub form_id: String,
    pub fields: Fields,
    pub document: Option<UploadedFile>,
    pub targets_file: Option<UploadedFile>,
    #[borsh(skip)]
    pub prepared: Option<PreparedOrder>,
    /// Why the submission has no preview.
    #[borsh(skip)]
    pub error: Option<ConsoleError>,
}

impl Intake {
    fn report_restart(&mut self) {
        let message = "the console has restarted; check the order and choose Preview again";
        self.error = Some(ErrorCode::Conflict.with_message(message));
    }

    pub fn is_batch(&self) -> bool {
        self.fields.has_value("kind", BATCH_KIND)
    }

    pub fn get_kind(&self) -> Result<OrderKind> {
        parse_text(self.fields.get_text("kind")).map_err(|error| to_field_error("kind", error))
    }

    pub fn get_prepared(&self) -> Result<&PreparedOrder> {
        self.prepared.as_ref().ok_or_else(|| ErrorCode::NotFound.with_message("the order has no preview yet"))
    }

    fn count_input_bytes(&self) -> usize {
        let file_sizes = self.document.iter().chain(&self.targets_file).map(|file| file.bytes.len());
        file_sizes.chain(self.fields.0.iter().map(|(_, value)| value.len())).sum()
    }
}

struct Entry {
    username: String,
    expiry_ms: u64,
    intake: Arc<Intake>,
}

pub struct IntakeStore {
    console: Arc<Console>,
    entries: Mutex<VecDeque<Entry>>,
    /// Orders the writes to the database, without blocking the readers of `entries`.
    write_lock: Mutex<()>,
    pub ticket_key: TicketKey,
}

pub fn generate_id() -> String {
    hex::encode(rand::random::<[u8; 16]>())
}

impl IntakeStore {
    /// Loads the submissions from before the console's restart.
    pub fn open(console: Arc<Console>) -> Self {
        let entries = console
            .intake
            .load_inputs()
            .inspect_err(|error| tracing::warn!(%error, "cannot load the saved order forms"));
        let to_entry = |(username, expiry_ms, intake)| Entry { username, expiry_ms, intake: Arc::new(intake) };
        Self {
            entries: Mutex::new(entries.unwrap_or_default().into_iter().map(to_entry).collect()),
            console,
            write_lock: Mutex::default(),
            ticket_key: TicketKey::default(),
        }
    }

    /// Stores `intake` under a new id, for the officer with `username` alone.
    pub fn insert_intake(&self, username: &str, intake: Intake) -> Result<Arc<Intake>> {
        let (intake, now_ms) = (Arc::new(Intake { intake_id: generate_id(), ..intake }), get_time_ms());
        let entry = Entry { username: username.to_owned(), expiry_ms: now_ms + LIFETIME_MS, intake: intake.clone() };
        let _guard = tokio::task::block_in_place(|| self.write_lock.lock());
        self.console.intake.save_input(&intake.intake_id, &(username, entry.expiry_ms, &*intake))?;
        let mut entries = self.entries.lock();
        let mut byte_count = 0;
        entries.push_front(entry);
        entries.truncate(MAX_INTAKE_COUNT);
        entries.retain(|entry| {
            byte_count += entry.intake.count_input_bytes();
            byte_count <= MAX_INPUT_BYTES && now_ms < entry.expiry_ms
        });
        let intake_ids = Vec::from_iter(entries.iter().map(|entry| entry.intake.intake_id.clone()));
        drop(entries);
        self.console.intake.retain_inputs(&intake_ids).map(|()| intake)
    }

    /// Returns the officer's latest intake for which `is_match` holds.
    pub fn find_intake(&self, username: &str, is_match: impl Fn(&Intake) -> bool) -> Option<Arc<Intake>> {
        let is_available = |entry: &&Entry| entry.username == username && get_time_ms() < entry.expiry_ms;
        let entries = self.entries.lock();
        entries.iter().filter(is_available).find(|entry| is_match(&entry.intake)).map(|entry| entry.intake.clone())
    }

    pub fn get_intake(&self, officer: &Officer, intake_id: &str) -> Result<Arc<Intake>> {
        let intake = self.find_intake(&officer.username, |intake| intake.intake_id == intake_id);
        intake.ok_or_else(|| ErrorCode::NotFound.with_message("the preview has expired; enter the order again"))
    }
}
