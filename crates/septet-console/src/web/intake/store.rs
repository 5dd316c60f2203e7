//! Keeps a maker's input and uploaded files in memory between the form and the preview.

use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};

use axum::body::Bytes;
use parking_lot::Mutex;
use septet_ledger::OrderKind;

use super::ticket::TicketKey;
use crate::{
    ConsoleError, ErrorCode, Result,
    model::parse_text,
    service::{Officer, orders::PreparedOrder},
    web::form::{Fields, to_field_error},
};

const LIFETIME: Duration = Duration::from_secs(2 * 60 * 60);
const MAX_INTAKE_COUNT: usize = 256;
/// The oldest intakes are dropped when all input together exceeds this size.
const MAX_INPUT_BYTES: usize = 512 << 20;

#[derive(Clone)]
pub struct UploadedFile {
    pub name: String,
    pub bytes: Bytes,
}

/// One submission of the form. It never changes, so a draft is exactly what its preview showed.
#[derive(Default)]
pub struct Intake {
    pub intake_id: String,
    /// Shared by all submissions of one form, so that the browser's Back button leads to the latest.
    pub form_id: String,
    pub fields: Fields,
    pub document: Option<UploadedFile>,
    pub targets_file: Option<UploadedFile>,
    pub prepared: Option<PreparedOrder>,
    /// Why the submission has no preview.
    pub error: Option<ConsoleError>,
}

impl Intake {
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
    created: Instant,
    intake: Arc<Intake>,
}

#[derive(Default)]
pub struct IntakeStore {
    entries: Mutex<VecDeque<Entry>>,
    pub ticket_key: TicketKey,
}

pub fn generate_id() -> String {
    hex::encode(rand::random::<[u8; 16]>())
}

impl IntakeStore {
    /// Stores `intake` under a new id, for the officer with `username` alone.
    pub fn insert_intake(&self, username: &str, intake: Intake) -> Arc<Intake> {
        let intake = Arc::new(Intake { intake_id: generate_id(), ..intake });
        let mut entries = self.entries.lock();
        let mut byte_count = 0;
        entries.push_front(Entry { username: username.to_owned(), created: Instant::now(), intake: intake.clone() });
        entries.truncate(MAX_INTAKE_COUNT);
        entries.retain(|entry| {
            byte_count += entry.intake.count_input_bytes();
            byte_count <= MAX_INPUT_BYTES && entry.created.elapsed() < LIFETIME
        });
        intake
    }

    /// Returns the officer's latest intake for which `is_match` holds.
    pub fn find_intake(&self, username: &str, is_match: impl Fn(&Intake) -> bool) -> Option<Arc<Intake>> {
        let is_available = |entry: &&Entry| entry.username == username && entry.created.elapsed() < LIFETIME;
        let entries = self.entries.lock();
        entries.iter().filter(is_available).find(|entry| is_match(&entry.intake)).map(|entry| entry.intake.clone())
    }

    pub fn get_intake(&self, officer: &Officer, intake_id: &str) -> Result<Arc<Intake>> {
        let intake = self.find_intake(&officer.username, |intake| intake.intake_id == intake_id);
        intake.ok_or_else(|| ErrorCode::NotFound.with_message("the preview has expired; enter the order again"))
    }
}
