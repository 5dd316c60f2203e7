//! The private formats, for `septet-fuzz`.

use crate::{FeedCursor, FeedEvent, profile::Seed, state::DriverState};
use borsh::{BorshDeserialize, BorshSerialize};

pub use septet_wallet_network::SnapshotContent;

/// The content of the seed file, and the values of the driver's own records.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct StoredValue(Seed, DriverState, FeedCursor, FeedEvent);
