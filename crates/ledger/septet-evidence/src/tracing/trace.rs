//! What tracing finds on the ledger, and the chunks of shares that decrypt it.

use crate::VerifiedOrder;
use crate::chunk::{JudgedChunk, combine_quorum};
use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{
    AccountId, Amount, BankId, Digest, EscrowCiphertext, EscrowPoint, FieldElement, LedgerId, Month, OrderId, QUORUM,
    Subaccount, TracingKey, hash_value,
};
use septet_escrow::{
    CHUNK_SIZE, ChunkError, ChunkHeader, ChunkTargets, ResultSecretKey, SealedChunk, SignedShareChunk, VerifiedShares,
};
use septet_ledger::view::CertifiedMonthKeys;
use septet_ledger::{PaymentReference, derive_month_id};
use septet_messages::custodian::TraceChunkId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;

/// The tracing keys of one month, by account.
pub type MonthTracingKeys = BTreeMap<AccountId, Arc<TracingKey>>;
/// The secret of each target of each chunk.
pub(super) type Secrets = BTreeMap<TraceChunkId, Vec<EscrowPoint>>;

/// The first operation of an account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Opening {
    pub time_ms: u64,
    pub month: Month,
    pub tracing_point: EscrowPoint,
}

/// The accounts of one group and the months for which an order releases tracing keys.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TracingTargets {
    pub(super) group_index: u32,
    pub(super) months: Vec<Month>,
    /// The accounts that were opened before the order.
    pub(super) openings: BTreeMap<AccountId, Opening>,
}

/// The encrypted balance that an operation has left in a subaccount.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct TracedState {
    pub account: AccountId,
    pub subaccount: Subaccount,
    pub month: Month,
    pub ephemeral_key: EscrowPoint,
    pub balance_ciphertext: FieldElement,
}

/// What an operation takes from its subaccount.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum Debit {
    /// A sweep or an opening takes nothing.
    Nothing,
    /// The escrow has the `R` of the operation's state.
    Private {
        escrow_elements: [FieldElement; 3],
        withdrawal: Option<(BankId, Amount)>,
    },
    Burn(Amount),
}

/// The origin of a note.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum Credit {
    Payment(Box<EscrowCiphertext>),
    Deposit(BankId, Amount),
    Seizure(Amount),
}

/// An absorbed note that was created within the period.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct TracedNote {
    pub reference: PaymentReference,
    pub time_ms: u64,
    pub credit: Credit,
}

/// An operation within the period.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct TracedOperation {
    pub reference: PaymentReference,
    pub time_ms: u64,
    pub state: TracedState,
    pub debit: Debit,
    pub notes: Vec<TracedNote>,
    /// Whether it absorbs a note that is not in `notes`: an earlier one, or the change of the first circuit.
    pub has_undisclosed_notes: bool,
}

/// An applied row of a seizure within the period.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct TracedSeizure {
    pub reference: PaymentReference,
    pub time_ms: u64,
    pub account: AccountId,
    pub recipient: AccountId,
    pub amount: Amount,
}

/// The first operation of an account that the search for late notes has not read, because it had reached its limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct SearchEnd {
    /// The operation.
    pub reference: PaymentReference,
    /// Its time, in Unix milliseconds.
    pub time_ms: u64,
}

/// All ciphertexts that an order discloses of one group of accounts, each list in ledger order. It has no secret.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Trace {
    pub(super) targets: TracingTargets,
    /// The last state of each subaccount before the period. The period of a balance inquiry is empty, and at the order.
    pub(super) initial_states: Vec<TracedState>,
    pub(super) operations: Vec<TracedOperation>,
    /// The notes of the period that were absorbed after it, with their owners.
    pub(super) late_notes: Vec<(AccountId, TracedNote)>,
    pub(super) seizures: Vec<TracedSeizure>,
    /// The accounts of which `late_notes` can lack some.
    pub(super) search_ends: BTreeMap<AccountId, SearchEnd>,
}

/// Points that a custodian multiplies by its share of one key.
#[derive(Clone, Debug)]
pub struct TraceChunk {
    /// The purpose, which determines the key.
    pub id: TraceChunkId,
    /// The points.
    pub targets: ChunkTargets,
}

impl TracingTargets {
    fn build_chunk(&self, id: TraceChunkId, points: &[EscrowPoint]) -> Option<TraceChunk> {
        let label_digest = hash_value("septet/trace-labels/v1", &(self.group_index, id));
        Some(TraceChunk { id, targets: ChunkTargets::new(label_digest, points.to_vec()).ok()? })
    }

    fn list_openings(&self, month: Month) -> impl Iterator<Item = (&AccountId, &Opening)> {
        self.openings.iter().filter(move |(_, opening)| opening.month <= month)
    }

    /// Returns the tracing points of the accounts that were open in `month`, if the order covers any in that month.
    pub fn find_chunk(&self, month: Month) -> Option<TraceChunk> {
        let points = Vec::from_iter(self.list_openings(month).map(|(_, opening)| opening.tracing_point));
        self.build_chunk(TraceChunkId::Tracing(month), &points).filter(|_| self.months.contains(&month))
    }

    /// Returns whether the targets were found for exactly `months`.
    pub fn has_months(&self, months: &[Month]) -> bool {
        self.months == months
    }

    /// Lists the months that have a chunk.
    pub fn list_months(&self) -> impl Iterator<Item = Month> {
        self.months.iter().copied().filter(|month| self.list_openings(*month).next().is_some())
    }

    pub(super) fn list_chunks(&self) -> Vec<TraceChunk> {
        self.list_months().filter_map(|month| self.find_chunk(month)).collect()
    }

    /// Derives the keys of `month` from the secrets of its chunk.
    pub fn derive_keys(&self, month: Month, secrets: &[EscrowPoint]) -> MonthTracingKeys {
        let derive_key = |((&account, _), secret)| (account, Arc::new(TracingKey::derive(secret, account, month)));
        self.list_openings(month).zip(secrets).map(derive_key).collect()
    }

    pub(super) fn derive_all_keys(&self, secrets: &Secrets) -> BTreeMap<Month, MonthTracingKeys> {
        self.list_months()
            .map(|month| (month, self.derive_keys(month, &secrets[&TraceChunkId::Tracing(month)])))
            .collect()
    }
}

impl Trace {
    /// Returns the trace of accounts that have no operation from the period's start on.
    pub(super) fn new(targets: TracingTargets, initial_states: Vec<TracedState>) -> Self {
        let (operations, late_notes, seizures, search_ends) = Default::default();
        Self { targets, initial_states, operations, late_notes, seizures, search_ends }
    }

    /// Returns where the search for late notes has ended, for each account whose operations it has not all read.
    pub fn get_search_ends(&self) -> &BTreeMap<AccountId, SearchEnd> {
        &self.search_ends
    }

    /// Returns the digest by which a custodian attests that its own ledger gives this trace for `order_id`.
    pub fn compute_attestation_digest(&self, order_id: OrderId) -> Digest {
        hash_value("septet/trace-attestation/v1", &(order_id, self))
    }

    /// Lists the states whose balances are decrypted.
    fn list_states(&self) -> impl Iterator<Item = &TracedState> {
        self.initial_states.iter().chain(self.operations.iter().map(|operation| &operation.state))
    }

    /// Lists the escrows that are decrypted: for each operation those of its notes and then its own, and then those of
    /// the late notes.
    pub(super) fn list_escrows(&self) -> Vec<EscrowCiphertext> {
        let get_escrow =
            |note: &TracedNote| if let Credit::Payment(escrow) = &note.credit { Some(**escrow) } else { None };
        let mut escrows = Vec::new();
        for TracedOperation { state, debit, notes, .. } in &self.operations {
            escrows.extend(notes.iter().filter_map(get_escrow));
            if let Debit::Private { escrow_elements, .. } = debit {
                escrows.push(EscrowCiphertext { ephemeral_key: state.ephemeral_key, elements: *escrow_elements });
            }
        }
        escrows.extend(self.late_notes.iter().filter_map(|(_, note)| get_escrow(note)));
        escrows
    }

    /// Lists the chunks that decrypt the balances and the escrows, in the order of their ids.
    pub fn list_chunks(&self) -> Vec<TraceChunk> {
        let mut points_by_month = BTreeMap::<_, Vec<_>>::new();
        self.list_states().for_each(|state| points_by_month.entry(state.month).or_default().push(state.ephemeral_key));
        let escrow_points = Vec::from_iter(self.list_escrows().iter().map(|escrow| escrow.ephemeral_key));
        let balance_chunks = points_by_month.iter().flat_map(|(&month, points)| {
            (0..).map(move |index| TraceChunkId::Balances(month, index)).zip(points.chunks(CHUNK_SIZE))
        });
        let escrow_chunks = (0..).map(TraceChunkId::Escrows).zip(escrow_points.chunks(CHUNK_SIZE));
        balance_chunks.chain(escrow_chunks).filter_map(|(id, points)| self.targets.build_chunk(id, points)).collect()
    }

    /// Returns the balances of the initial states, and then those after each operation.
    pub(super) fn decrypt_balances(&self, secrets: &Secrets) -> Result<Vec<Amount>> {
        let (keys, mut used_counts) = (self.targets.derive_all_keys(secrets), BTreeMap::<Month, usize>::new());
        let decrypt_balance = |TracedState { account, month, balance_ciphertext, .. }: &TracedState| {
            let key = keys.get(month).and_then(|keys| keys.get(account)).context("a state has no tracing key")?;
            let index = used_counts.entry(*month).or_default();
            let secret = &secrets[&TraceChunkId::Balances(*month, (*index / CHUNK_SIZE) as u32)][*index % CHUNK_SIZE];
            *index += 1;
            key.decrypt_balance(secret, *balance_ciphertext).with_context(|| format!("a state of {account} is invalid"))
        };
        self.list_states().map(decrypt_balance).collect()
    }
}

impl TraceChunk {
    /// Returns the value by which the chunk's header names its key on the ledger `ledger_id`.
    pub fn derive_key_id(&self, ledger_id: LedgerId) -> LedgerId {
        self.id.get_month().map_or(ledger_id, |month| derive_month_id(ledger_id, month))
    }

    /// Verifies that `signed` holds the correct shares of `bank` in the current epoch of `keys`.
    pub(super) fn verify_shares(
        &self,
        (order, keys): (&VerifiedOrder, &CertifiedMonthKeys),
        bank: BankId,
        signed: &SignedShareChunk,
    ) -> Result<VerifiedShares, ChunkError> {
        let key_set = match self.id.get_month() {
            Some(month) => {
                let sharing = keys.month_keys.get_sharings().iter().find(|sharing| sharing.month == month);
                sharing.map(|sharing| &sharing.key_set)
            }
            None => keys.epochs.key_state.get_current().map(|current| &current.key_set),
        };
        let key_set = key_set.ok_or(ChunkError::WrongHeader)?;
        let expected_header = ChunkHeader {
            ledger_id: self.derive_key_id(order.get_order().content.ledger_id),
            order_id: order.get_id(),
            epoch: key_set.epoch,
            bank,
            chunk_index: self.id.get_index(),
            chunk_digest: self.targets.compute_digest(),
        };
        order.verify_signed_chunk(&expected_header, &self.targets, key_set, signed)
    }

    /// Opens and verifies the response of `bank`. It gives `None` unless the bank has provably signed it for this chunk.
    pub(super) fn judge_response(
        &self,
        verifier: (&VerifiedOrder, &CertifiedMonthKeys),
        bank: BankId,
        sealed: &SealedChunk,
        result_key: &ResultSecretKey,
    ) -> Option<JudgedChunk> {
        JudgedChunk::open(sealed, result_key, |signed| self.verify_shares(verifier, bank, signed))
    }

    /// Verifies five banks' `shares`, and returns the secret of each target.
    pub fn recover_secrets(
        &self,
        order: &VerifiedOrder,
        keys: &CertifiedMonthKeys,
        shares: &[SignedShareChunk; QUORUM],
    ) -> Result<Vec<EscrowPoint>> {
        let verify_shares =
            |signed: &SignedShareChunk| self.verify_shares((order, keys), signed.chunk.header.bank, signed);
        combine_quorum(&shares.iter().map(verify_shares).collect::<Result<Vec<_>, _>>()?)
    }
}
