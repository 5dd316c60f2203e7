//! The officers' accounts, permissions, sign-ins and tokens.

mod administration;
mod permissions;
pub(crate) mod provisioning;
mod service_accounts;
mod sign_in;
mod sign_in_limiter;
mod tokens;
pub(crate) mod totp;

use std::sync::Arc;

use self::sign_in_limiter::SignInLimiter;
pub(crate) use self::{
    administration::replace_credentials,
    permissions::{Officer, Permission},
    tokens::{TOKEN_BYTES, TokenKind},
};
use crate::{
    service::{Environment, audit::AuditLog, ledger::Ledger},
    storage::Storage,
};

pub(crate) struct Officers {
    storage: Arc<Storage>,
    ledger: Arc<Ledger>,
    audit_log: Arc<AuditLog>,
    sign_in_limiter: SignInLimiter,
}

impl Officers {
    pub fn new(environment: &Environment, ledger: &Arc<Ledger>, audit_log: &Arc<AuditLog>) -> Arc<Self> {
        Arc::new(Self {
            storage: environment.storage.clone(),
            ledger: ledger.clone(),
            audit_log: audit_log.clone(),
            sign_in_limiter: Default::default(),
        })
    }
}
