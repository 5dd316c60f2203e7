//! The evidence bundle of a hold, lift or seizure order.

use anyhow::{Context as _, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_ledger::{
    CommitteeChain, WithChanges,
    view::{CommittedOrder, CommittedOutcomes},
};

use super::{OrderRow, RowCase, list_order_rows};

/// Exceeds the largest order with the longest case numbers and the longest committee chain.
pub const MAX_BUNDLE_BYTES: usize = (20 << 20) + CommitteeChain::MAX_BYTES;

/// A committed order with the outcome and the case of each row.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct HoldBundle {
    /// The order.
    pub order: CommittedOrder,
    /// What the ledger has done with each row.
    pub outcomes: CommittedOutcomes,
    /// The case of each row.
    pub cases: Vec<RowCase>,
}

impl HoldBundle {
    /// The first bytes of the file.
    pub const SIGNATURE: &[u8] = b"septet/hold-evidence/v1\n";

    /// Returns the content of the file, with the links of `committees` that both certificates need.
    pub fn to_bytes(&self, committees: &CommitteeChain) -> Vec<u8> {
        let links = [&self.order.certificate, &self.outcomes.certificate]
            .map(|certificate| committees.get_links_before(certificate.get_checkpoint()));
        let changes = links.into_iter().max_by_key(|links| links.len()).unwrap_or_default().to_vec();
        [Self::SIGNATURE, &WithChanges { value: self, changes }.to_bytes()].concat()
    }

    /// Verifies the output of [`Self::to_bytes`], and returns the bundle with the rows that it proves.
    pub fn verify_file(bytes: &[u8], committees: &CommitteeChain) -> Result<(Self, Vec<OrderRow>)> {
        let bytes =
            bytes.strip_prefix(Self::SIGNATURE).context("the file is not the evidence of a hold, lift or seizure")?;
        let WithChanges::<Self> { value: bundle, changes } = WithChanges::from_bytes(bytes)?;
        let (committees, order) = (committees.to_extended(&changes)?, &bundle.order.order.content);
        bundle.order.verify(&committees).context("the order's certificate is invalid")?;
        bundle.outcomes.verify(&committees).context("the outcomes' certificate is invalid")?;
        ensure!(bundle.outcomes.order_id == order.compute_id(), "the outcomes are those of another order");
        let order_rows = list_order_rows(order);
        let (actual, expected) = (bundle.cases.len(), order_rows.len());
        ensure!(actual == expected, "the bundle has {actual} cases, expected {expected}");
        let mut rows = Vec::new();
        for ((row, case_hash), case) in order_rows.into_iter().zip(&bundle.cases) {
            ensure!(case.compute_hash() == case_hash, "the row with index {} has another case", rows.len());
            rows.push(OrderRow { case_number: Some(case.case_number.clone()), ..row });
        }
        OrderRow::apply_outcomes(&mut rows, &bundle.outcomes.outcomes);
        Ok((bundle, rows))
    }
}
