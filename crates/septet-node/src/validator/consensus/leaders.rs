//! Leader election.

use commonware_consensus::{
    simplex::{
        elector::{self, Elector, Scheduled, Terms},
        scheme::ed25519::Scheme,
    },
    types::{Participant, Round},
};
use commonware_cryptography::ed25519::PublicKey;
use commonware_utils::ordered::{Quorum as _, Set};
use septet_crypto::{BANK_COUNT, BankId};
use septet_messages::validator::View;

/// Returns the bank that proposes in `view`.
pub fn get_leader(view: View) -> BankId {
    BankId::ALL[(view.0 % BANK_COUNT as u64) as usize]
}

/// Elects the leaders of [`get_leader`]. The elements identify the banks, in bank order.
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
        Terms::rotating()
    }

    fn elect(&self, round: Round, (): ()) -> Participant {
        self.0[get_leader(View(round.view().get())).to_index()]
    }
}
