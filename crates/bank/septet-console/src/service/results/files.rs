//! The files that officers download from an order.

use std::{fs::File, io, sync::Arc};

use septet_crypto::{BankId, OrderId};
use septet_evidence::{Statement, check_sealed_bundle, open_bundle, person::PersonBundle};
use septet_ledger::{OrderKind, view::GetOrder};
use septet_table::{Cell, write_csv, write_xlsx};
use tokio::task::block_in_place;

use super::{Results, SHARES_EXTENSION, check_collected};
use crate::{
    ErrorCode, Result,
    error::require,
    model::{OrderFile, OrderRecord, ResultRow, has_rows},
    service::{ExportedFile, Officer, Permission, exported_file::WriteContent, order_store::load_order},
};

const DOCUMENT_EXTENSIONS: &[&str] = &["docx", "jpeg", "jpg", "pdf", "png", "tif", "tiff", "txt"];
const BINARY_TYPE: &str = "application/octet-stream";
const CSV_TYPE: &str = "text/csv; charset=utf-8";
const XLSX_TYPE: &str = "application/vnd.openxmlformats-officedocument.spreadsheetml.sheet";

/// Another bank chose `name`, so it must not make the officer's computer run the file.
fn restrict_extension(name: String) -> String {
    let extension = name.rsplit_once('.').unwrap_or_default().1.to_ascii_lowercase();
    if DOCUMENT_EXTENSIONS.contains(&extension.as_str()) { name } else { name + ".bin" }
}

fn wrap_bytes(bytes: Vec<u8>) -> WriteContent {
    Box::new(move |output| Ok(output.write_all(&bytes)?))
}

impl Results {
    pub async fn export_order_file(
        self: &Arc<Self>,
        officer: &Officer,
        order_id: OrderId,
        file: OrderFile,
    ) -> Result<ExportedFile> {
        let is_result = matches!(file, OrderFile::Csv | OrderFile::Xlsx | OrderFile::Evidence);
        officer.check_permission(if is_result { Permission::ViewResults } else { Permission::ViewOrders })?;
        let order = self.storage.records.read(|connection| load_order(connection, order_id))?;
        let has_rows = has_rows(order.kind);
        if is_result && !has_rows {
            self.check_result_access(officer, order_id)?;
        }
        let package_suffix;
        let (suffix, media_type, write_content) = match file {
            // Another bank chose these bytes, so the browser must not render them in the console's origin.
            OrderFile::Document => ("", BINARY_TYPE, wrap_bytes(self.order_store.load_document(order.document_hash)?)),
            OrderFile::Targets => ("targets.csv", CSV_TYPE, wrap_bytes(self.export_targets(&order)?)),
            OrderFile::Certificate => {
                ("certificate.bin", BINARY_TYPE, wrap_bytes(self.export_certificate(order_id).await?))
            }
            OrderFile::SignedList => {
                let (list, name) = self.holds.export_batch_list(&order)?;
                (name, BINARY_TYPE, wrap_bytes(list))
            }
            OrderFile::Csv if has_rows => {
                ("rows.csv", CSV_TYPE, wrap_bytes(self.holds.export_rows(officer, &order, false).await?))
            }
            OrderFile::Xlsx if has_rows => {
                ("rows.xlsx", XLSX_TYPE, wrap_bytes(self.holds.export_rows(officer, &order, true).await?))
            }
            OrderFile::Evidence if has_rows => {
                ("evidence.bin", BINARY_TYPE, wrap_bytes(self.holds.export_evidence(&order).await?))
            }
            OrderFile::Csv => ("result.csv", CSV_TYPE, wrap_bytes(self.export_rows(&order, file)?)),
            OrderFile::Xlsx => ("result.xlsx", XLSX_TYPE, wrap_bytes(self.export_rows(&order, file)?)),
            OrderFile::Evidence if order.kind == OrderKind::Statement => {
                self.confirm_balances(&order).await?;
                ("evidence.bin", BINARY_TYPE, wrap_bytes(self.load_statement_bundle(&order)?))
            }
            OrderFile::Evidence => ("evidence.bin", BINARY_TYPE, self.export_evidence(&order)?),
            OrderFile::CourtPackage => {
                let (write_content, silent_banks) = self.export_court_package(officer, &order).await?;
                let omissions: String = silent_banks.iter().map(|bank| format!("-without-bank-{bank}")).collect();
                package_suffix = format!("court-package{omissions}.bin");
                (package_suffix.as_str(), BINARY_TYPE, write_content)
            }
        };
        self.audit_log.log_export(officer, "export_file", order_id, file)?;
        let document_name = order.document_name.filter(|_| file == OrderFile::Document).map(restrict_extension);
        let name = document_name.unwrap_or_else(|| format!("order-{}-{suffix}", &order_id.to_string()[..8]));
        Ok(ExportedFile { name, media_type, write_content })
    }

    fn export_targets(&self, order: &OrderRecord) -> Result<Vec<u8>> {
        let targets = self
            .order_store
            .load_targets(order.order_id)?
            .into_iter()
            .map(Cell::from_text)
            .chain(order.lifts.map(Cell::from_text));
        Ok(block_in_place(|| write_csv(&["target"], targets.map(|cell| vec![cell])))?)
    }

    async fn export_certificate(&self, order_id: OrderId) -> Result<Vec<u8>> {
        let committed = self.ledger.query_ledger(GetOrder(order_id)).await?;
        let committed = committed.ok_or_else(|| ErrorCode::Conflict.with_message("the order is not committed"))?;
        let checkpoint = *committed.certificate.get_checkpoint();
        Ok(self.directory.committees.attach_changes(committed, &checkpoint).to_bytes())
    }

    fn export_rows(self: &Arc<Self>, order: &OrderRecord, file: OrderFile) -> Result<Vec<u8>> {
        let write_table = |header, rows: &mut dyn Iterator<Item = Vec<Cell>>| {
            Ok(block_in_place(|| {
                if file == OrderFile::Xlsx { write_xlsx(header, rows) } else { write_csv(header, rows) }
            })?)
        };
        let currency = &self.genesis.currency;
        if order.kind == OrderKind::Statement {
            return write_table(
                Statement::COLUMN_NAMES,
                &mut self.load_statement(order)?.statement.list_cells(currency),
            );
        }
        if order.kind == OrderKind::FindPerson {
            return write_table(
                PersonBundle::COLUMN_NAMES,
                &mut self.load_person_bundle(order)?.list_cells().into_iter(),
            );
        }
        let result = self.load_result(order)?;
        let header = result.rows.first().map(ResultRow::list_column_names).unwrap_or_default();
        write_table(header, &mut result.rows.iter().map(|row| row.to_cells(currency)))
    }

    fn export_evidence(self: &Arc<Self>, order: &OrderRecord) -> Result<WriteContent> {
        if order.kind == OrderKind::FindPerson {
            return Ok(wrap_bytes(self.load_person_bundle(order)?.to_bytes()));
        }
        check_collected(order)?;
        let (committees, result_key) = (self.directory.committees.clone(), self.directory.secrets.read_result_key()?);
        let path = self.storage.get_result_path(order.order_id, SHARES_EXTENSION);
        block_in_place(|| check_sealed_bundle(&path))
            .or_else(|error| self.collect_damaged_result(order.order_id, &error))?;
        Ok(Box::new(move |mut output| open_bundle(&committees, &result_key, &path, &mut output).map(drop)))
    }

    /// Any bank can collect the shares for the court, so no two banks can withhold them.
    ///
    /// Each download collects anew, because only the court can tell whether it needs the shares of further banks.
    /// It also returns the banks that have not answered every chunk.
    async fn export_court_package(
        self: &Arc<Self>,
        officer: &Officer,
        order: &OrderRecord,
    ) -> Result<(WriteContent, Vec<BankId>)> {
        officer.check_permission(Permission::ViewResults)?;
        require!(order.get_court_key().is_some(), NotFound, "the order names no court key");
        require!(order.sequence.is_some(), Conflict, "the order is not committed");
        if order.kind == OrderKind::Statement {
            let (package, silent_banks) = self.collect_court_statement(order.order_id).await?;
            return Ok((wrap_bytes(package), silent_banks));
        }
        if let (OrderKind::FindPerson, Some(court_key)) = (order.kind, order.get_court_key()) {
            let (package, silent_banks) = self.collect_court_person(order.order_id, &court_key).await?;
            return Ok((wrap_bytes(package), silent_banks));
        }
        let directory = self.storage.create_temporary_directory()?;
        let path = directory.path().join(SHARES_EXTENSION);
        self.collect_court_shares(order, &path).await?;
        let silent_banks = block_in_place(|| check_sealed_bundle(&path))?;
        let mut package = File::open(path)?;
        Ok((Box::new(move |output| Ok(io::copy(&mut package, output).map(drop)?)), silent_banks))
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn appends_extension_to_executable_names() {
        let names = ["order.PDF", "order.pdf.exe", "pdf"].map(|name| super::restrict_extension(name.into()));
        assert_eq!(names, ["order.PDF", "order.pdf.exe.bin", "pdf.bin"]);
    }
}
