//! Records the notes that have no tag, so that a restore finds them.

use super::Wallet;
use crate::state::PAGE_SIZE;
use crate::{Destination, Instruction, Result};
use septet_crypto::Amount;
use std::collections::BTreeSet;

impl Wallet {
    /// Makes the seed alone restore the payments to the bare address that the wallet has found.
    ///
    /// The wallet pays itself, and lists the pages of those notes in the encrypted change record. It does nothing if
    /// [`Account::get_unrecorded_amount`](crate::Account::get_unrecorded_amount) is zero.
    pub async fn record_untagged_notes(&mut self) -> Result<()> {
        while !self.state.unrecorded_positions.is_empty() {
            self.complete_pending_payments().await?;
            self.locate_change().await?;
            let pages: BTreeSet<_> =
                self.state.unrecorded_positions.iter().map(|position| position / PAGE_SIZE).collect();
            if !pages.is_empty() {
                let pages = pages.into_iter().take(Destination::MAX_PAGE_COUNT).collect();
                let instruction = Instruction::for_self(Destination::PageList { pages }, Amount::ZERO);
                self.prove_payments(vec![(instruction, (self.find_flagged_note()?, None))]).await?;
            }
        }
        Ok(())
    }
}
