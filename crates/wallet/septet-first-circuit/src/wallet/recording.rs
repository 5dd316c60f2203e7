//! The payments to the wallet itself that follow a sync.

use super::Wallet;
use crate::state::PAGE_SIZE;
use crate::{Destination, Instruction, Result};
use septet_crypto::Amount;
use std::collections::BTreeSet;

impl Wallet {
    /// Makes the seed alone restore the payments to the bare address that the wallet has found.
    ///
    /// The wallet pays itself, and lists the pages of those notes in the encrypted change record. It likewise records
    /// each id that was given to a request after its payment. It does nothing if all of these are recorded.
    pub async fn record_untagged_notes(&mut self) -> Result<()> {
        while self.create_record_instruction().is_some() {
            self.finish_pending_payments().await?;
            if let Some(instruction) = self.create_record_instruction() {
                self.prove_payments(vec![(instruction, (self.find_flagged_note()?, None))]).await?;
            }
        }
        Ok(())
    }

    /// Merges the notes of attempts that ended without committing, unless the account is frozen.
    ///
    /// Banks may know the account of those nullifiers. The next payment would otherwise start with this merge, and a
    /// withdrawal at that time hides only among other withdrawals.
    pub async fn merge_exposed_notes(&mut self) -> Result<()> {
        for _ in 0..self.state.exposed_positions.len() {
            self.finish_pending_payments().await?;
            let Some(inputs) = self.select_exposed_inputs().filter(|_| !self.is_frozen()) else { break };
            self.prove_payments(vec![(Instruction::for_self(Destination::Merge, Amount::ZERO), inputs)]).await?;
            self.finish_pending_payments().await?;
        }
        Ok(())
    }

    fn create_record_instruction(&self) -> Option<Instruction> {
        let pages: BTreeSet<_> = self.state.unrecorded_positions.iter().map(|position| position / PAGE_SIZE).collect();
        let pages = pages.into_iter().take(Destination::MAX_PAGE_COUNT).collect();
        let instruction = Instruction::for_self(Destination::PageList { pages }, Amount::ZERO);
        if !self.state.unrecorded_positions.is_empty() {
            return Some(instruction);
        }
        let (&alias, _) = self.state.id_aliases.iter().find(|(_, is_recorded)| !**is_recorded)?;
        Some(instruction.with_id(alias))
    }
}
