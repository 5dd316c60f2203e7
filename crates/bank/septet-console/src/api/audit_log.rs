//! The export and verification of the audit log.

use axum::Json;

use super::{
    Caller, Routes,
    routes::{get, post},
};
use crate::{Result, model::*, service::ExportedFile};

pub(super) fn create_routes() -> Routes {
    Routes::new().route("/audit-log", get(export_audit_log)).route("/audit-log/verify", post(verify_audit_log))
}

async fn export_audit_log(caller: Caller) -> Result<ExportedFile> {
    caller.console.audit_log.export_audit_log(&caller.officer).await
}

async fn verify_audit_log(caller: Caller) -> Result<Json<AuditVerification>> {
    caller.console.audit_log.verify_audit_log(&caller.officer).await.map(Json)
}
