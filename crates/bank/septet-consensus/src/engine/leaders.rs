//! Leader election.

use commonware_consensus::{
    simplex::{
        elector::{self, Elector, Scheduled, Terms},
        scheme::ed25519::Scheme,
    },
    types::{Participant, Round, TermLength, ViewDelta},
};
use commonware_cryptography::ed25519::PublicKey;
use commonware_utils::{
    NZU32,
    ordered::{Quorum as _, Set},
};
use septet_crypto::BANK_COUNT;
use septet_messages::validator::View;

use super::backoff::MIN_VIEW_TIMEOUT;
use crate::terms::{OPTIMISTIC_VIEW_COUNT, TERM_LENGTH, Term};

/// Elects the leaders of [`Term::get_leader`]. The elements identify the banks, in bank order.
#[derive(Clone)]
pub struct BankRotation<T>(pub [T; BANK_COUNT]);

impl elector::Config<Scheme> for BankRotation<PublicKey> {
    type Elector = BankRotation<Participant>;

    fn build(self, participants: &Set<PublicKey>) -> Self::Elector {
        BankRotation(self.0.map(|key| participants.index(&key).expect("every bank is a participant")))
    }
}

impl Elector<Scheme> for BankRotation<Participant> {
    type Mode = Scheduled;

    fn terms(&self) -> Terms {
        Terms::stable(
            TermLength::new(NZU32!(TERM_LENGTH as u32)),
            MIN_VIEW_TIMEOUT,
            ViewDelta::new(OPTIMISTIC_VIEW_COUNT),
        )
    }

    fn elect(&self, round: Round, (): ()) -> Participant {
        self.0[Term::from_view(View(round.view().get())).get_leader().to_index()]
    }
}
