//! What each role may do.

use crate::{Result, error::require, model::OfficerRole};

/// An authenticated officer.
#[derive(Clone, Debug)]
pub(crate) struct Officer {
    pub username: String,
    pub role: OfficerRole,
    /// The hash of the token with which the officer authenticated.
    pub(in crate::service) token_hash: [u8; 32],
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Permission {
    ViewOrders,
    EnterOrders,
    DecideOrders,
    ViewResults,
    ViewCustomers,
    ServeCustomers,
    ApproveTransfers,
    RejectTransfers,
    CompletePayouts,
    ViewAuditLog,
    ConfirmOfficers,
    ManageOfficers,
}

impl Permission {
    /// Returns the roles that have the permission, and the permitted action for error messages.
    fn get_rule(self) -> (&'static [OfficerRole], &'static str) {
        use OfficerRole::{Administrator, Auditor, Checker, Maker};
        match self {
            Self::ViewOrders => (&[Maker, Checker, Auditor], "view orders"),
            Self::EnterOrders => (&[Maker], "enter orders"),
            Self::DecideOrders => (&[Maker, Checker], "approve, reject or withdraw orders"),
            Self::ViewResults => (&[Maker, Checker], "view results"),
            Self::ViewCustomers => (&[Maker, Checker], "view customers"),
            Self::ServeCustomers => (&[Maker], "register customers, make deposits or pay out withdrawals"),
            Self::ApproveTransfers => (&[Checker], "approve deposits or payouts"),
            Self::RejectTransfers => (&[Maker, Checker], "reject deposits or payouts"),
            Self::CompletePayouts => (&[Maker, Checker], "complete payouts"),
            Self::ViewAuditLog => (&[Auditor], "view the audit log"),
            Self::ConfirmOfficers => (&[Auditor, Administrator], "view or confirm officers"),
            Self::ManageOfficers => (&[Administrator], "manage officers"),
        }
    }
}

impl Officer {
    pub fn has_permission(&self, permission: Permission) -> bool {
        permission.get_rule().0.contains(&self.role)
    }

    pub fn check_permission(&self, permission: Permission) -> Result<()> {
        require!(
            self.has_permission(permission),
            Forbidden,
            "the {} role may not {}",
            self.role,
            permission.get_rule().1
        );
        Ok(())
    }
}
