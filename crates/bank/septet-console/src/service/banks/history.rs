//! Who operated a bank when an order was committed. A successor has its predecessor's number, but not its past.

use septet_crypto::{BankId, PublicKey};
use septet_evidence::has_successor_since;

use super::Banks;
use crate::model::OrderRecord;

impl Banks {
    /// Returns the name that `bank` had at `time_ms`, or its current name if that is `None`.
    pub fn get_bank_name_at(&self, bank: BankId, time_ms: Option<u64>) -> &str {
        &self.directory.committees.get_committee_at(time_ms.unwrap_or(u64::MAX)).get_bank(bank).name
    }

    /// Returns the name that `bank` had at the ledger entry `sequence`.
    pub fn get_bank_name_at_entry(&self, bank: BankId, sequence: u64) -> &str {
        let committees = &self.directory.committees;
        let epoch = committees.get_changes().partition_point(|change| change.certificate.entry.sequence.0 < sequence);
        &committees.get_committees()[epoch].get_bank(bank).name
    }

    /// Lists the console keys that the current operator of `bank` has had.
    pub fn list_operator_console_keys(&self, bank: BankId) -> Vec<PublicKey> {
        let (committees, takeover_sequence) = (&self.directory.committees, self.get_takeover_sequence_of(bank));
        let epoch =
            committees.get_changes().partition_point(|change| change.get_checkpoint().entry_count <= takeover_sequence);
        let mut keys = Vec::from_iter(
            committees.get_committees()[epoch..].iter().map(|committee| committee.get_bank(bank).console_key),
        );
        keys.dedup();
        keys
    }

    /// Returns whether this bank's current operator may read the result of `order`.
    pub fn is_recipient(&self, order: &OrderRecord) -> bool {
        let is_predecessors = |time_ms| has_successor_since(&self.directory.committees, self.bank, time_ms);
        order.has_recipient(self.bank) && !order.committed_ms.is_some_and(is_predecessors)
    }

    pub fn get_bank_name(&self, bank: BankId) -> &str {
        &self.directory.get_committee().get_bank(bank).name
    }

    pub fn format_bank_names(&self, banks: &[BankId]) -> String {
        Vec::from_iter(banks.iter().map(|&bank| self.get_bank_name(bank))).join(", ")
    }
}
