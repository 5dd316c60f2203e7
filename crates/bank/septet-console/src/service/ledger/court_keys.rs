//! Compares an order's court key with the keys that the ledger has registered.

use septet_escrow::ResultPublicKey;
use septet_ledger::view::GetCourtKeys;

use super::Ledger;
use crate::{ErrorCode, Result};

impl Ledger {
    /// Fails with [`ErrorCode::InvalidInput`] if the ledger would refuse an order of `court` that names the key.
    pub async fn check_court_key(&self, court: &str, court_key: ResultPublicKey) -> Result<()> {
        if !self.query_ledger(GetCourtKeys).await?.get_courts().contains_key(&court_key) {
            self.confirm_current_ledger().await?;
        }
        let message = match self.query_ledger(GetCourtKeys).await?.get_courts().get(&court_key) {
            Some(registered_court) if registered_court == court => return Ok(()),
            Some(registered_court) => {
                format!("the court key is registered for the court {registered_court:?}, but the order names {court:?}")
            }
            None => format!(
                "the court key {court_key} is not registered; five banks' operators register a court's key with \
                 `septet resolution propose court-key`"
            ),
        };
        Err(ErrorCode::InvalidInput.with_message(message))
    }
}
