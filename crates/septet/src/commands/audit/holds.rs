//! `septet audit sign-batch`, and `verify` for a hold, a lift or a seizure: the court's offline steps.

use std::{
    io::Write as _,
    path::{Path, PathBuf},
};

use anyhow::{Context as _, Result, ensure};
use clap::Args;
use septet_console::{model::RowSummary, time::parse_time};
use septet_evidence::{
    format_time,
    holds::{
        BatchContent, HoldBundle, HoldTerms, MAX_BUNDLE_BYTES, MAX_LIST_BYTES, OrderRow, RowStatus, RowTotals,
        SignedBatch,
    },
};
use septet_ledger::{CaseReference, CommitteeChain, CourtKeys, Genesis, OrderKind};
use septet_table::{read_bounded_file, write_csv};

use super::{
    bundle::{create_evidence_error, create_result_file, read_result_key},
    describe_network, format_banks,
};
use crate::{
    commands::{
        console_access::create_enum_parser,
        order::holds::{TermOptions, format_totals},
    },
    output::Output,
};

const MAX_REPORTED_ROWS: usize = 20;

#[derive(Args)]
pub struct SignOptions {
    /// What every row does
    #[arg(value_parser = create_enum_parser(&[OrderKind::Hold, OrderKind::LiftHold, OrderKind::Seize]))]
    kind: OrderKind,
    /// The rows, as CSV, XLSX or JSON
    list: PathBuf,
    #[command(flatten)]
    terms: TermOptions,
    /// The court's name, exactly as the banks have registered it
    #[arg(long)]
    court: String,
    /// The court's number for the batch, which is also the case of each row that names none
    #[arg(long)]
    case_number: String,
    /// The provision under which the court acts
    #[arg(long)]
    legal_basis: String,
    /// When the court expects the batch to be executed
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    deadline: u64,
    /// The secret key file from `septet audit court-key`
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The ledger's genesis.json
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// The signed batch to create
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

impl SignOptions {
    pub fn run(self, output: Output) -> Result<()> {
        let genesis: Genesis = septet_config::files::read_json(&self.genesis)?;
        let [court, case_number, legal_basis] =
            [("--court", self.court), ("--case-number", self.case_number), ("--legal-basis", self.legal_basis)].map(
                |(option, text)| {
                    let text = Vec::from_iter(text.split_whitespace()).join(" ");
                    ensure!(CourtKeys::is_valid_name(&text), "{option} is empty, too long or has a control character");
                    Ok(text)
                },
            );
        let terms = self.terms.to_terms(self.kind)?;
        let content = BatchContent {
            ledger_id: genesis.get_ledger_id(),
            case: CaseReference { court: court?, case_number: case_number? },
            legal_basis: legal_basis?,
            deadline_ms: self.deadline,
            terms,
            list: read_bounded_file(&self.list, MAX_LIST_BYTES)?,
        };
        let batch = SignedBatch::sign(content, &read_result_key(&self.key)?);
        let (bytes, list) = (batch.to_bytes(), batch.verify(&genesis).context("nothing was signed")?.list);
        let causes = String::from_iter(list.invalid_rows.iter().take(MAX_REPORTED_ROWS).map(|row| format!("\n{row}")));
        ensure!(
            causes.is_empty(),
            "nothing was signed, because {} of the rows are invalid:{causes}",
            list.invalid_rows.len()
        );
        ensure!(!list.rows.is_empty(), "nothing was signed, because the list has no row");
        create_result_file(&self.output, |file| Ok(file.write_all(&bytes)?))?;
        let ordered_amount = list.rows.iter().filter_map(|row| row.amount).map(u128::from).sum();
        let summary =
            RowSummary { terms, totals: RowTotals { ordered_amount, ..RowTotals::default() }, first_rows: Vec::new() };
        output.print(
            &serde_json::json!({ "row_count": list.rows.len(), "terms": terms, "ordered_amount": ordered_amount }),
            format!(
                "Signed {} rows into {}.\n{}",
                list.rows.len(),
                self.output.display(),
                format_totals(&summary, &genesis.currency).trim_end()
            ),
        )
    }
}

/// Verifies the bundle at `path`. With the court's signed batch, the rows include those that the order lacks.
pub(super) fn verify_bundle(
    path: &Path,
    committees: &CommitteeChain,
    (rows_path, batch_path): (Option<&Path>, Option<&Path>),
    output: Output,
) -> Result<()> {
    let (genesis, bytes) = (committees.get_genesis(), read_bounded_file(path, MAX_BUNDLE_BYTES)?);
    let (bundle, mut rows) = HoldBundle::verify_file(&bytes, committees).context(create_evidence_error(path))?;
    let (order, entry) = (&bundle.order.order.content, bundle.order.certificate.entry);
    if let Some(batch_path) = batch_path {
        let batch = SignedBatch::from_bytes(&read_bounded_file(batch_path, MAX_BUNDLE_BYTES)?)?.verify(genesis)?;
        rows = batch.match_order(order).context(create_evidence_error(path))?.0;
        OrderRow::apply_outcomes(&mut rows, &bundle.outcomes.outcomes);
    }
    if let Some(rows_path) = rows_path {
        let table = write_csv(OrderRow::COLUMN_NAMES, rows.iter().map(|row| row.to_cells(&genesis.currency)))?;
        create_result_file(rows_path, |file| Ok(file.write_all(&table)?))?;
    }
    let terms = HoldTerms::from_action(&order.action).context(create_evidence_error(path))?;
    let summary = RowSummary { terms, totals: RowTotals::from_rows(&rows), first_rows: Vec::new() };
    let excluded_count = batch_path.map(|_| rows.iter().filter(|row| row.status == RowStatus::Excluded).count());
    let (order_id, approving_banks) = (order.compute_id(), bundle.order.order.approvals.list_banks());
    let text = format!(
        "The evidence is valid: the ledger has the order and the outcomes of its {} rows.{}\n\
         Ledger: {}\nOrder: {order_id} ({})\nCase: {:?} at {:?}\nDocument SHA-256: {}\nCommitted: {} (sequence {})\n\
         Approved by banks: {}\n{}Rows that the order leaves out: {}",
        order.count_targets(),
        describe_network(genesis),
        order.ledger_id,
        order.get_kind(),
        order.case.case_number,
        order.case.court,
        order.document_hash,
        format_time(entry.time_ms),
        entry.sequence,
        format_banks(&approving_banks),
        format_totals(&summary, &genesis.currency),
        excluded_count
            .map_or("compare the rows with the court's list, or add --batch".into(), |count| count.to_string()),
    );
    let value = serde_json::json!({
        "ledger_id": order.ledger_id, "order_id": order_id, "kind": order.get_kind(), "case": order.case,
        "document_hash": order.document_hash, "sequence": entry.sequence, "time_ms": entry.time_ms,
        "is_test_network": genesis.test_network.is_some(), "row_count": order.count_targets(),
        "approving_banks": approving_banks, "terms": terms, "totals": summary.totals, "excluded_count": excluded_count,
    });
    output.print(&value, text)
}
