//! Finds until when the ledger accepted the first circuit, which spends notes without a tracing tag.

use super::Tracer;
use crate::LedgerSource;
use anyhow::Result;
use septet_ledger::view::{GetCircuitHistory, GetStatus};
use septet_ledger::{CircuitKind, Sequence};
use septet_link::Environment;
use septet_proof::circuit::Circuit;

impl<E: Environment, L: LedgerSource> Tracer<'_, E, L> {
    /// Returns the entry from which no payment of the first circuit precedes the order. No later resolution changes it.
    pub(super) async fn find_first_circuit_end(&self) -> Result<Sequence> {
        // A version that is retired between the two queries is in both answers.
        let accepted = self.query(GetStatus).await?.parameters.circuits;
        let (history, order_sequence) = (self.query(GetCircuitHistory).await?, self.order.get_entry().sequence);
        let test_network = &self.order.get_committees().get_genesis().test_network;
        let could_spend_notes = |&version: &u8| {
            let ceremony = history.ceremonies.iter().find(|ceremony| ceremony.circuit_version == version);
            let mut circuits = test_network.iter().flat_map(|network| &network.circuits);
            match (circuits.find(|circuit| circuit.circuit_version == version), ceremony) {
                (Some(circuit), _) => circuit.get_kind() == CircuitKind::Payment,
                (None, Some(ceremony)) => {
                    ceremony.circuit_hash == Circuit::FIRST.hash && ceremony.first_sequence <= order_sequence
                }
                // Only the first circuit was added without a recorded ceremony.
                (None, None) => true,
            }
        };
        let versions = accepted.iter().map(|circuit| circuit.circuit_version);
        let versions = versions
            .chain(history.retirements.keys().copied())
            .chain(history.ceremonies.iter().map(|ceremony| ceremony.circuit_version));
        let get_end =
            |version| history.retirements.get(&version).map_or(order_sequence, |end| order_sequence.min(*end));
        Ok(versions.filter(could_spend_notes).map(get_end).max().unwrap_or(Sequence(0)))
    }
}
