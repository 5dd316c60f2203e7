//! The figures on which all banks, and an audit, agree for one moment of block time.

use crate::{Day, Positions, Settlement, Totals};
use septet_ledger::Checkpoint;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The positions at one moment, and the settlement of its day up to that moment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BookReport {
    /// The last millisecond of block time that counts. Block times differ, so a checkpoint's time selects its entries.
    pub time_ms: u64,
    /// The UTC day of `time_ms`.
    pub day: Day,
    /// Whether `time_ms` ends `day`. Only then are the transfers due.
    pub is_final: bool,
    /// The figures since genesis.
    pub positions: Positions,
    /// The figures since the start of `day`.
    pub settlement: Settlement,
}

/// A day that the ledger has not reached.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the day is {requested}, but the ledger has only reached {newest} in UTC")]
pub struct FutureDayError {
    requested: Day,
    newest: Day,
}

impl Day {
    /// Returns the day's last millisecond, or the time of `newest_checkpoint` if the day has not ended by then.
    pub fn select_last_time_ms(self, newest_checkpoint: &Checkpoint) -> Result<u64, FutureDayError> {
        let newest = Self::from_time_ms(newest_checkpoint.time_ms);
        if self > newest {
            return Err(FutureDayError { requested: self, newest });
        }
        Ok(newest_checkpoint.time_ms.min(self.get_end_ms() - 1))
    }
}

impl BookReport {
    /// `opening` has the entries before the day of `time_ms`, and `closing` those up to and including `time_ms`.
    pub fn new(time_ms: u64, opening: &Totals, closing: &Totals) -> Self {
        let (day, positions) = (Day::from_time_ms(time_ms), closing.into());
        let settlement = Settlement::compute(&opening.into(), &positions);
        Self { time_ms, day, is_final: time_ms + 1 == day.get_end_ms(), positions, settlement }
    }
}
