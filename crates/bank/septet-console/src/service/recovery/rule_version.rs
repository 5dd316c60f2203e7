//! Keeps the console out of service while the ledger runs a rule version that lacks rules on which it relies.
//!
//! The version only rises, so the console checks it once, at its start. All other code assumes
//! [`RuleVersion::MIN_OPERATIONAL`].

use std::sync::Arc;

use septet_ledger::{RuleVersion, view::GetRules};

use super::Reconciler;
use crate::{ConsoleError, ErrorCode, Result};

impl Reconciler {
    /// Fails while the ledger's rule version is below [`RuleVersion::MIN_OPERATIONAL`].
    pub(super) async fn check_rule_version(self: &Arc<Self>) -> Result<()> {
        let result = self.ledger.query_ledger(GetRules).await?.require_version(RuleVersion::MIN_OPERATIONAL);
        let previous_error = std::mem::replace(&mut *self.outdated_rules.lock(), result.err());
        if result.is_err() && previous_error.is_none() {
            // No console submits an order before the activation, so these revocations precede any late submission.
            self.orders.resume_revocations()?;
        }
        self.get_outdated_rules_error().map_or(Ok(()), Err)
    }

    /// Returns why the console does not serve, if the cause is the ledger's rule version.
    pub fn get_outdated_rules_error(&self) -> Option<ConsoleError> {
        self.outdated_rules.lock().map(|error| ErrorCode::Unavailable.with_message(error))
    }
}
