//! What each role may do.

use crate::{
    Result,
    error::require,
    model::{OfficerRole, Scope},
};

/// An authenticated officer.
#[derive(Clone, Debug)]
pub(crate) struct Officer {
    pub username: String,
    pub role: OfficerRole,
    /// Empty unless the role is `service`.
    pub scopes: Vec<Scope>,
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
    RegisterCustomers,
    MakeDeposits,
    ViewWithdrawals,
    MakePayouts,
    RequestReturns,
    ApproveTransfers,
    RejectTransfers,
    CompletePayouts,
    ExportPayouts,
    ViewPositions,
    ExportStatements,
    ReadEvents,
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
            Self::RegisterCustomers => (&[Maker], "register customers"),
            Self::MakeDeposits => (&[Maker], "make deposits"),
            Self::ViewWithdrawals => (&[Maker, Checker], "view withdrawals"),
            Self::MakePayouts => (&[Maker], "pay out withdrawals"),
            Self::RequestReturns => (&[Maker], "return withdrawals"),
            Self::ApproveTransfers => (&[Checker], "approve deposits or payouts"),
            Self::RejectTransfers => (&[Maker, Checker], "reject deposits or payouts"),
            Self::CompletePayouts => (&[Maker, Checker], "complete payouts"),
            Self::ExportPayouts => (&[Maker, Checker], "export payouts"),
            Self::ViewPositions => (&[Maker, Checker, Auditor], "view positions"),
            Self::ExportStatements => (&[Maker, Checker], "export daily statements"),
            Self::ReadEvents => (&[Maker, Checker], "read events"),
            Self::ViewAuditLog => (&[Auditor], "view the audit log"),
            Self::ConfirmOfficers => (&[Auditor, Administrator], "view or confirm officers"),
            Self::ManageOfficers => (&[Administrator], "manage officers"),
        }
    }

    /// Returns the scope that gives a service account the permission. Most permissions need a person.
    fn get_scope(self) -> Option<Scope> {
        Some(match self {
            Self::ViewPositions | Self::ExportStatements => Scope::ReadBooks,
            Self::ReadEvents => Scope::ReadEvents,
            Self::ViewOrders => Scope::ReadOrders,
            Self::RegisterCustomers => Scope::RegisterCustomers,
            Self::MakeDeposits => Scope::MakeDeposits,
            Self::ViewWithdrawals | Self::MakePayouts | Self::CompletePayouts => Scope::MakePayouts,
            Self::ExportPayouts => Scope::ExportPayouts,
            _ => return None,
        })
    }
}

impl Officer {
    pub fn has_permission(&self, permission: Permission) -> bool {
        permission.get_rule().0.contains(&self.role)
            || permission.get_scope().is_some_and(|scope| self.scopes.contains(&scope))
    }

    pub fn check_permission(&self, permission: Permission) -> Result<()> {
        if let (OfficerRole::Service, Some(scope)) = (self.role, permission.get_scope()) {
            let action = permission.get_rule().1;
            require!(self.scopes.contains(&scope), Forbidden, "a service account needs the scope {scope} to {action}");
        }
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
