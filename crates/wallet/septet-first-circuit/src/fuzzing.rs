//! The private file format, for `septet-fuzz`.

use crate::state::{Identity, State};
use borsh::{BorshDeserialize, BorshSerialize};

/// The plaintext of a wallet file.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct WalletContent(Identity, State);
