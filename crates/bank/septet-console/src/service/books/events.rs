//! The event feed. It is a view of the books, so a restored or a second console serves the same events at each cursor.

use rusqlite::Connection;
use septet_books::{Movement, MovementKind, PostingEffect};

use super::{
    Books,
    journal::{StoredPosting, find_page},
};
use crate::{
    Result,
    error::require,
    model::{Event, EventContent, EventCursor, EventPage, EventQuery, MAX_EVENT_COUNT},
    service::{Officer, Permission},
    storage::RowExt as _,
};

/// A response ends with the page that brings the examined postings, most of which are other banks', to this number.
const MAX_EXAMINED_POSTINGS: usize = 200_000;

impl Books {
    fn create_cursor(&self, next_sequence: u64) -> EventCursor {
        EventCursor { next_sequence, restart_time_ms: self.directory.committees.get_restart_time_ms() }
    }

    /// Fails if a restart of the ledger may have lost an entry before `cursor`.
    fn check_cursor(&self, cursor: EventCursor) -> Result<()> {
        let committees = &self.directory.committees;
        let restarts = committees.list_restarts_after(cursor.restart_time_ms);
        let first_sequence = match committees.has_replaced_restart(cursor.restart_time_ms) {
            true => 0,
            false => restarts.map(|restart| restart.first_uncertain_sequence.0).min().unwrap_or(u64::MAX),
        };
        require!(
            cursor.next_sequence <= first_sequence,
            Conflict,
            "a restart of the ledger may have lost the events from sequence {first_sequence} on; reverse them, and \
             continue with the cursor {}",
            self.create_cursor(first_sequence)
        );
        Ok(())
    }

    fn describe_posting(
        &self,
        connection: &Connection,
        officer: &Officer,
        StoredPosting { posting, deposit_reference }: StoredPosting,
    ) -> Result<Option<EventContent>> {
        Ok(match posting.effect {
            PostingEffect::Movement(Movement { bank, amount, kind }) if bank == self.bank => Some(match kind {
                MovementKind::Deposit { account_id } => {
                    EventContent::Deposit { reference: deposit_reference, account_id, amount }
                }
                MovementKind::Withdrawal { reference } => {
                    let mut statement =
                        connection.prepare_cached("SELECT claim FROM withdrawals WHERE sequence = ?")?;
                    let claim = statement.query_one([posting.sequence.0], |row| row.parse_optional("claim"))?;
                    EventContent::Withdrawal { reference, amount, claim }
                }
                MovementKind::Payout { reference } => EventContent::Payout { reference, amount },
                MovementKind::Return { reference, account_id, .. } => {
                    EventContent::Return { reference, account_id, amount }
                }
            }),
            PostingEffect::Order { order_id, kind } if officer.has_permission(Permission::ViewOrders) => {
                Some(EventContent::Order { order_id, order_kind: kind })
            }
            _ => None,
        })
    }

    fn read_events(&self, connection: &Connection, officer: &Officer, start: u64, limit: usize) -> Result<EventPage> {
        let sql = "SELECT coalesce(max(first_sequence), 0) FROM book_pages WHERE first_sequence <= ?";
        let mut page_number = connection.prepare_cached(sql)?.query_one([start], |row| row.get(0))?;
        let mut page = EventPage { events: Vec::new(), cursor: self.create_cursor(start), has_more: true };
        let mut examined_count = 0;
        while examined_count < MAX_EXAMINED_POSTINGS {
            let Some((number, postings)) = find_page(connection, page_number)? else {
                return Ok(EventPage { has_more: false, ..page });
            };
            (page_number, examined_count) = (number + 1, examined_count + postings.len());
            for stored in postings.into_iter().filter(|stored| stored.posting.sequence.0 >= start) {
                if page.events.len() == limit {
                    return Ok(page);
                }
                let (sequence, time_ms) = (stored.posting.sequence.0, stored.posting.time_ms);
                page.cursor = self.create_cursor(sequence + 1);
                let content = self.describe_posting(connection, officer, stored)?;
                page.events.extend(content.map(|content| Event { cursor: page.cursor, sequence, time_ms, content }));
            }
        }
        Ok(page)
    }

    pub async fn list_events(&self, officer: &Officer, query: EventQuery) -> Result<EventPage> {
        officer.check_permission(Permission::ReadEvents)?;
        let (cursor, limit) = (query.cursor.unwrap_or_default(), query.limit.unwrap_or(MAX_EVENT_COUNT));
        require!(
            (1..=MAX_EVENT_COUNT).contains(&limit),
            InvalidInput,
            "limit is {limit}, expected 1 to {MAX_EVENT_COUNT}"
        );
        self.check_cursor(cursor)?;
        self.update_books().await?;
        self.audit_log.log_view(officer, "list_events", "", "")?;
        self.storage.records.read(|connection| self.read_events(connection, officer, cursor.next_sequence, limit))
    }
}
