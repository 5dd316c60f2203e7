//! The accounts in the base state of a test ledger, which have no registration entry.

use super::Wallet;
use crate::Result;
use septet_account::{ImportedNote, Input};

impl Wallet {
    /// Starts an account that the ledger's base state has registered with `notes`. [`Self::sync`] then opens it.
    #[doc(hidden)]
    pub async fn start_preloaded_account(&self, notes: Vec<ImportedNote>) -> Result<()> {
        self.load_core().await?;
        // A registration's path would come with its search, so that the opening needs no read at the banks.
        let positions = Vec::from_iter(notes.iter().map(|note| note.position));
        self.engine.network.complete_paths(&positions, &positions).await?;
        self.apply_input(Input::Open(notes)).await
    }
}
