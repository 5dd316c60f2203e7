//! The rules for payments, account operations and sweeps. Execution and the check of a worker's submissions share them.

use super::{IndexKey, KeyOrigin, LedgerState, Outcome, state::require};
use crate::{AccountKind, CircuitKind, ProofContext, ProvenBody, Rejection, RuleVersion, Sequence};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{AccountId, Amount, Digest};
use septet_proof::TransitionInputs;
use smallvec::SmallVec;
use std::io;

/// The index of the id nullifier among the keys of an account operation.
const ID_KEY_INDEX: usize = 3;

/// What an account operation does in public.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum PublicAction {
    Opening,
    Burn(AccountId, Amount),
}

impl ProvenBody<'_> {
    pub(super) fn get_public_action(self) -> Option<PublicAction> {
        let Self::Account(body) = self else { return None };
        match body.kind {
            AccountKind::Private { .. } => None,
            AccountKind::Opening { .. } => Some(PublicAction::Opening),
            AccountKind::Burn { account, amount } => Some(PublicAction::Burn(account, amount.into())),
        }
    }

    /// Returns the keys that must be absent, beginning with that of [`Self::get_first_nullifier`]. An opening has one
    /// further key, that of its account's registration, which must be present.
    pub(super) fn list_keys(self) -> SmallVec<[IndexKey; 2]> {
        match self {
            Self::Payment(body) => body.nullifiers.each_ref().map(IndexKey::from_nullifier).into(),
            Self::Account(body) => {
                let mut keys = list_transition_keys(&body.transition);
                keys.insert(ID_KEY_INDEX, IndexKey::from_nullifier(&body.id_nullifier));
                if let AccountKind::Opening { account, .. } = &body.kind {
                    keys.extend([IndexKey::from_opening(account), IndexKey::from_account(account)]);
                }
                keys
            }
            Self::Sweep(body) => list_transition_keys(&body.transition),
        }
    }
}

fn list_transition_keys<const NOTE_COUNT: usize, const ELEMENT_COUNT: usize>(
    transition: &TransitionInputs<NOTE_COUNT, ELEMENT_COUNT>,
) -> SmallVec<[IndexKey; 2]> {
    let mut keys = SmallVec::with_capacity(NOTE_COUNT + 3);
    keys.extend(
        [&transition.state_nullifier].into_iter().chain(&transition.note_nullifiers).map(IndexKey::from_nullifier),
    );
    keys.push(IndexKey::from_tracing_tag(&transition.tracing_tag));
    keys
}

/// The values of a payment, account operation or sweep that decide whether execution accepts it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PaymentProbe {
    /// The operation's hash.
    pub body_hash: Digest,
    /// The keys to look up. The first is that of [`ProvenBody::get_first_nullifier`].
    #[borsh(serialize_with = "write_keys", deserialize_with = "read_keys")]
    pub keys: SmallVec<[IndexKey; 2]>,
    context: ProofContext,
    public_action: Option<PublicAction>,
}

fn write_keys<W: io::Write>(keys: &[IndexKey], writer: &mut W) -> io::Result<()> {
    (keys.len() as u8).serialize(writer)?;
    keys.iter().try_for_each(|key| key.0.serialize(writer))
}

fn read_keys<R: io::Read>(reader: &mut R) -> io::Result<SmallVec<[IndexKey; 2]>> {
    (0..u8::deserialize_reader(reader)?).map(|_| u128::deserialize_reader(reader).map(IndexKey)).collect()
}

impl PaymentProbe {
    /// Returns the probe of `body`, whose hash is `body_hash`.
    pub fn new<'a>(body: impl Into<ProvenBody<'a>>, body_hash: Digest) -> Self {
        let body = body.into();
        Self { body_hash, keys: body.list_keys(), context: body.get_context(), public_action: body.get_public_action() }
    }

    /// Returns the only entry that can be this very operation, given the `origins` of its keys: one that has added them all.
    pub fn find_matching_entry(&self, origins: &[Option<KeyOrigin>]) -> Option<Sequence> {
        let (own_origins, _) = split_origins(self.public_action, origins);
        let (first, others) = own_origins.split_first()?;
        first.filter(|_| others.iter().all(|origin| origin == first))?.to_sequence()
    }
}

impl LedgerState {
    /// Returns the outcome that the operation of `probe` would have as the next entry, given the `origins` of its keys.
    pub fn predict_outcome(&self, probe: &PaymentProbe, origins: &[Option<KeyOrigin>]) -> Outcome {
        self.check_proven_body(&probe.context, probe.public_action, &probe.keys, origins)
            .unwrap_or_else(Outcome::Rejected)
    }

    pub(super) fn apply_proven_body(
        &mut self,
        body: ProvenBody,
        keys: &[IndexKey],
        origins: &[Option<KeyOrigin>],
    ) -> Result<Outcome, Rejection> {
        let outcome = self.check_proven_body(&body.get_context(), body.get_public_action(), keys, origins)?;
        if let (Outcome::Accepted { .. }, Some(withdrawal)) = (outcome, body.get_withdrawal()) {
            self.issuance[withdrawal.paying_bank.to_index()].withdrawn += u128::from(withdrawal.amount.get());
        }
        if let (Outcome::Accepted { .. }, Some(PublicAction::Burn(account, amount))) =
            (outcome, body.get_public_action())
        {
            self.apply_burn(account, amount);
        }
        Ok(outcome)
    }

    /// Checks the keys first, so that a wallet learns of a committed payment even after its anchor has expired.
    fn check_proven_body(
        &self,
        context: &ProofContext,
        public_action: Option<PublicAction>,
        keys: &[IndexKey],
        origins: &[Option<KeyOrigin>],
    ) -> Result<Outcome, Rejection> {
        let is_active = context.circuit_kind == CircuitKind::Payment || self.get_rule_version() >= RuleVersion::V4;
        require(is_active, Rejection::InactiveRule)?;
        if let Some(sequence) = find_id_entry(context, origins) {
            return Ok(Outcome::Duplicate { sequence });
        }
        let (own_origins, registration) = split_origins(public_action, origins);
        require(own_origins.iter().all(Option::is_none), Rejection::SpentNullifier)?;

        require(context.ledger_id == self.checkpoint.ledger_id, Rejection::WrongLedger)?;
        require(self.parameters.escrow_key.is_some(), Rejection::KeyNotReady)?;
        require(self.get_circuit_kind(context.circuit_version)? == context.circuit_kind, Rejection::WrongCircuitKind)?;
        let has_repeated_key = (1..keys.len()).any(|index| keys[..index].contains(&keys[index]));
        require(!has_repeated_key, Rejection::DuplicateNullifier)?;
        self.anchors.check_anchor(context.anchor_time_ms, context.anchor, self.checkpoint.time_ms)?;
        if let Some(month) = context.month {
            let (expected_month, _) = self.find_month_key(context.anchor_time_ms).ok_or(Rejection::NoMonthKey)?;
            require(month == expected_month, Rejection::WrongMonth)?;
        }
        require(context.freeze_root.is_none_or(|root| self.freezes.accepts_root(&root)), Rejection::StaleFreezeRoot)?;
        require(registration.iter().all(Option::is_some), Rejection::UnknownAccount)?;
        if let Some(PublicAction::Burn(account, amount)) = public_action {
            self.check_burn(&account, amount)?;
        }
        Ok(self.accept_operation())
    }
}

/// Returns the origins of the keys that the operation adds, and that of an opening's registration.
fn split_origins(
    public_action: Option<PublicAction>,
    origins: &[Option<KeyOrigin>],
) -> (&[Option<KeyOrigin>], &[Option<KeyOrigin>]) {
    let is_opening = public_action == Some(PublicAction::Opening);
    origins.split_at(origins.len().saturating_sub(is_opening.into()))
}

/// Returns the entry that has spent the id nullifier of an account operation.
fn find_id_entry(context: &ProofContext, origins: &[Option<KeyOrigin>]) -> Option<Sequence> {
    origins.get(ID_KEY_INDEX).filter(|_| context.circuit_kind == CircuitKind::Account)?.as_ref()?.to_sequence()
}
