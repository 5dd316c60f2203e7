//! The latest state of each subaccount, and the one attempt that is to consume it.

use crate::PaymentId;
use crate::records::WorkingValue;
use crate::step::Step;
use crate::{OperationBody, RequestId};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{AccountState, Amount, NoteCommitment, Subaccount};
use septet_ledger::Sequence;
use septet_proof::Proof;
use std::ops::{Index, IndexMut};

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Head {
    pub state: AccountState,
    pub position: u64,
    /// The operation that has created the state, and the time of its block.
    pub sequence: Sequence,
    pub time_ms: u64,
    /// When the wallet learned of the state, by its own clock.
    pub settlement_time_ms: u64,
    /// The same for the last state that no [`Action::Gather`] has created.
    pub gathering_start_ms: u64,
    /// Whether the state's record announces that the account is parallel.
    pub is_parallel: bool,
}

/// What the next proof of an attempt does besides absorbing its notes.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Action {
    Open,
    Absorb,
    /// Absorbs unexposed notes for a waiting payment. Like a sweep, a run of these shows only that someone has
    /// combined notes, so a delay precedes and follows the run, and none is within it.
    Gather,
    Pay,
    Move(Amount),
    RecordAlias(PaymentId),
    Burn(Amount),
    /// Absorbs even a single note with the sweep circuit, the only one that a frozen account can use.
    Sweep,
}

/// The answer that an attempt waits for.
#[derive(Clone)]
pub(crate) enum Phase {
    /// None. The attempt was loaded or has waited for a scan, and starts a random delay as soon as it can continue.
    Suspended,
    /// None. At this time, the attempt looks its nullifiers up if it was submitted, and otherwise fetches a witness.
    Waiting {
        due_time_ms: u64,
    },
    Checking(RequestId),
    Fetching {
        request: RequestId,
        source: Option<Head>,
    },
    Proving(Box<Proving>),
    Submitting(RequestId),
}

impl Default for Phase {
    fn default() -> Self {
        Self::Waiting { due_time_ms: 0 }
    }
}

/// The proof and the notice are requested together, and the submission follows both.
#[derive(Clone)]
pub(crate) struct Proving {
    pub body: OperationBody,
    pub anchor_expiry_ms: u64,
    pub freeze_version: Option<u64>,
    pub proof_request: RequestId,
    pub proof: Option<Proof>,
    pub notice_request: Option<RequestId>,
}

/// What banks may have received of an attempt. A notice counts too, because it shows the payee the state nullifier.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Submissions {
    /// None of them can commit after this block time.
    pub expiry_ms: u64,
    /// The new states of the latest ones. Any other operation suggests that another copy of the wallet is in use.
    pub state_commitments: Vec<NoteCommitment>,
    /// A freeze has interrupted them, so banks can attribute them to one of the newly frozen accounts.
    pub is_attributable: bool,
    /// The version of the freeze list in the first of them, until the wallet has read the changes since.
    pub freeze_version: Option<u64>,
}

/// The work that is to consume a state. From its first submission until that state is spent, it is saved, gains no note,
/// and changes its action only to [`Action::Absorb`]. Under a freeze, one without a payment can also become an
/// [`Action::Sweep`], and gains the note that this needs.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Attempt {
    pub action: Action,
    /// The payment that a submission may make, even after the action has changed.
    pub payment: Option<PaymentId>,
    pub positions: Vec<u64>,
    pub submissions: Option<Submissions>,
    #[borsh(skip)]
    pub phase: Phase,
    #[borsh(skip)]
    pub failure_count: u32,
    #[borsh(skip)]
    pub second_delay: SecondDelay,
}

/// The delay after an [`crate::Input::RecordWitnessRead`]. Only a read of the attempt's own paths repeats it, because
/// without hosts the other attempts and a run of freezes can cause reads without end.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum SecondDelay {
    #[default]
    Unneeded,
    Required,
    Started,
}

impl Attempt {
    pub fn is_sweep(&self) -> bool {
        self.positions.len() > 1 || self.action == Action::Sweep
    }

    pub fn is_waiting_for(&self, id: RequestId) -> bool {
        match &self.phase {
            Phase::Suspended | Phase::Waiting { .. } => false,
            Phase::Checking(request) | Phase::Fetching { request, .. } | Phase::Submitting(request) => *request == id,
            Phase::Proving(proving) => {
                (proving.proof_request == id && proving.proof.is_none()) || proving.notice_request == Some(id)
            }
        }
    }
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Chain {
    pub head: Option<Head>,
    pub attempt: Option<Attempt>,
    /// The states with a lower counter must pay nothing. Lost blocks had their nullifiers, or a lost copy may have used them.
    pub exposed_state_count: u64,
}

impl Chain {
    pub fn get_balance(&self) -> u128 {
        self.head.map_or(0, |head| head.state.balance.into())
    }

    pub fn is_exposed(&self) -> bool {
        self.get_counter() < self.exposed_state_count
    }

    pub fn get_counter(&self) -> u64 {
        self.head.map_or(0, |head| head.state.counter)
    }
}

pub(crate) struct Chains(Vec<Chain>);

pub(crate) fn list_subaccounts() -> impl Iterator<Item = Subaccount> {
    (0..Subaccount::COUNT).map(|number| number.try_into().expect("the number is below the count"))
}

impl Default for Chains {
    fn default() -> Self {
        Self(list_subaccounts().map(|_| Chain::default()).collect())
    }
}

impl Chains {
    pub fn get_total(&self) -> u128 {
        self.0.iter().map(Chain::get_balance).sum()
    }

    pub fn list_attempts(&self) -> impl Iterator<Item = (Subaccount, &Attempt)> {
        list_subaccounts().filter_map(|subaccount| Some((subaccount, self[subaccount].attempt.as_ref()?)))
    }

    /// Makes each attempt that waits for no answer start a new delay before it continues.
    pub fn suspend_attempts(&mut self) {
        let phases = self.0.iter_mut().filter_map(|chain| Some(&mut chain.attempt.as_mut()?.phase));
        phases.filter(|phase| matches!(phase, Phase::Waiting { .. })).for_each(|phase| *phase = Phase::Suspended);
    }

    pub fn find_attempt(&self, predicate: impl Fn(&Attempt) -> bool) -> Option<Subaccount> {
        self.list_attempts().find(|(_, attempt)| predicate(attempt)).map(|(subaccount, _)| subaccount)
    }

    /// Leaves out an attempt that was never submitted: the planner makes another after a restart.
    pub fn save_chain(&self, step: &mut Step, subaccount: Subaccount) {
        let chain = &self[subaccount];
        let attempt = chain.attempt.as_ref().filter(|attempt| attempt.submissions.is_some()).cloned();
        step.write_working(WorkingValue::Chain(subaccount, Box::new(Chain { attempt, ..*chain })));
    }
}

impl Index<Subaccount> for Chains {
    type Output = Chain;

    fn index(&self, subaccount: Subaccount) -> &Chain {
        &self.0[usize::from(subaccount.get())]
    }
}

impl IndexMut<Subaccount> for Chains {
    fn index_mut(&mut self, subaccount: Subaccount) -> &mut Chain {
        &mut self.0[usize::from(subaccount.get())]
    }
}
