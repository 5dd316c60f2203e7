//! What tracing finds on the ledger, and the chunks of shares that decrypt it.

use crate::VerifiedOrder;
use crate::chunk::{JudgedChunk, combine_quorum};
use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{
    AccountId, Amount, BankId, Digest, EscrowCiphertext, EscrowKeystream, EscrowPlaintext, EscrowPoint, FieldElement,
    LedgerId, Month, OrderId, QUORUM, Subaccount, TracingKey, hash_value,
};
use septet_escrow::{
    CHUNK_SIZE, ChunkError, ChunkHeader, ChunkTargets, ResultSecretKey, SealedChunk, SignedShareChunk, VerifiedShares,
};
use septet_ledger::view::CertifiedMonthKeys;
use septet_ledger::{PaymentReference, StatementScope, derive_month_id};
use septet_messages::custodian::TraceChunkId;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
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

/// A note, with the entry that created it.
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

/// What a trace has beyond the accounts' operations and the notes that those absorb.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Supplement {
    /// The notes of the period that no traced operation absorbs, and the earlier ones that are certainly unspent at its
    /// end. They are deposits and seizures' proceeds, and in a balance inquiry also a held account's payments to itself.
    pub unabsorbed_notes: Vec<(AccountId, TracedNote)>,
    /// What was seized in the traced months before the period, and not burned before it.
    pub unburned_amounts: BTreeMap<AccountId, Amount>,
    /// The accounts with a still earlier seizure, whose burn the trace cannot find.
    pub earlier_seized_accounts: BTreeSet<AccountId>,
    /// The accounts that could pay with the first circuit within the period.
    pub first_circuit_accounts: BTreeSet<AccountId>,
}

/// The fields of a [`Trace`] of release 0.4.0.
pub(super) type TraceV1 = (
    TracingTargets,
    Vec<TracedState>,
    Vec<TracedOperation>,
    Vec<(AccountId, TracedNote)>,
    Vec<TracedSeizure>,
    BTreeMap<AccountId, SearchEnd>,
);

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
    /// Only a trace of release 0.4.0 has none.
    pub(super) supplement: Option<Supplement>,
}

/// The states whose balances one chunk decrypts.
#[derive(Clone, Debug)]
pub struct BalanceChunk {
    /// The chunk.
    pub id: TraceChunkId,
    states: Vec<TracedState>,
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

    /// Returns whether the months have every operation of `account` before the period of `scope`.
    pub(super) fn has_all_operations(&self, account: &AccountId, scope: &StatementScope) -> bool {
        self.openings.get(account).is_none_or(|opening| {
            opening.time_ms >= scope.start_ms || self.months.first().is_some_and(|month| *month <= opening.month)
        })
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
        Self { targets, initial_states, operations, late_notes, seizures, search_ends, supplement: None }
    }

    pub(super) fn from_version_1(fields: TraceV1) -> Self {
        let (targets, initial_states, operations, late_notes, seizures, search_ends) = fields;
        Self { targets, initial_states, operations, late_notes, seizures, search_ends, supplement: None }
    }

    pub(super) fn get_unabsorbed_notes(&self) -> &[(AccountId, TracedNote)] {
        self.supplement.as_ref().map_or(&[], |supplement| &supplement.unabsorbed_notes)
    }

    /// Returns where the search for late notes has ended, for each account whose operations it has not all read.
    pub fn get_search_ends(&self) -> &BTreeMap<AccountId, SearchEnd> {
        &self.search_ends
    }

    /// Returns the digest by which a custodian attests that its own ledger gives this trace for `order_id`.
    pub fn compute_attestation_digest(&self, order_id: OrderId) -> Digest {
        let Self { targets, initial_states, operations, late_notes, seizures, search_ends, supplement } = self;
        if supplement.is_some() {
            return hash_value("septet/trace-attestation/v2", &(order_id, self));
        }
        let fields = (targets, initial_states, operations, late_notes, seizures, search_ends);
        hash_value("septet/trace-attestation/v1", &(order_id, fields))
    }

    /// Lists the states whose balances are decrypted.
    fn list_states(&self) -> impl Iterator<Item = &TracedState> {
        self.initial_states.iter().chain(self.operations.iter().map(|operation| &operation.state))
    }

    /// Lists the escrows that are decrypted: for each operation those of its notes and then its own, and then those of
    /// the late and the unabsorbed notes.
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
        let other_notes = self.late_notes.iter().chain(self.get_unabsorbed_notes());
        escrows.extend(other_notes.filter_map(|(_, note)| get_escrow(note)));
        escrows
    }

    /// Lists the states of each chunk of balances, in the order of their ids.
    pub fn list_balance_chunks(&self) -> Vec<BalanceChunk> {
        let mut states_by_month = BTreeMap::<_, Vec<_>>::new();
        self.list_states().for_each(|state| states_by_month.entry(state.month).or_default().push(state.clone()));
        let chunks = states_by_month.iter().flat_map(|(&month, states)| {
            (0..).map(move |index| TraceChunkId::Balances(month, index)).zip(states.chunks(CHUNK_SIZE))
        });
        chunks.map(|(id, states)| BalanceChunk { id, states: states.to_vec() }).collect()
    }

    /// Lists the chunks that decrypt the balances and the escrows, in the order of their ids.
    pub fn list_chunks(&self) -> Vec<TraceChunk> {
        let balance_chunks = self.list_balance_chunks().into_iter().filter_map(|BalanceChunk { id, states }| {
            self.targets.build_chunk(id, &Vec::from_iter(states.iter().map(|state| state.ephemeral_key)))
        });
        let escrow_points = Vec::from_iter(self.list_escrows().iter().map(|escrow| escrow.ephemeral_key));
        let escrow_chunks = (0..).map(TraceChunkId::Escrows).zip(escrow_points.chunks(CHUNK_SIZE));
        balance_chunks.chain(escrow_chunks.filter_map(|(id, points)| self.targets.build_chunk(id, points))).collect()
    }

    /// Returns the balances of each of [`Self::list_balance_chunks`].
    pub(super) fn decrypt_balances(&self, secrets: &Secrets) -> Result<Vec<Vec<Amount>>> {
        let keys = self.targets.derive_all_keys(secrets);
        self.list_balance_chunks().iter().map(|chunk| chunk.decrypt_balances(&keys, &secrets[&chunk.id])).collect()
    }

    /// Returns those of `balances` that belong to the initial states, and then those after each operation.
    pub(super) fn order_balances(&self, balances: &[Vec<Amount>]) -> Result<Vec<Amount>> {
        let (chunks, mut balances_by_month) = (self.list_balance_chunks(), BTreeMap::<_, VecDeque<_>>::new());
        let expected_counts = chunks.iter().map(|chunk| chunk.states.len());
        ensure!(balances.iter().map(Vec::len).eq(expected_counts), "the states and the balances differ in number");
        for (chunk, balances) in chunks.iter().zip(balances) {
            balances_by_month.entry(chunk.states[0].month).or_default().extend(balances.iter().copied());
        }
        Ok(self.list_states().filter_map(|state| balances_by_month.get_mut(&state.month)?.pop_front()).collect())
    }

    /// Returns the plaintexts of [`Self::list_escrows`].
    pub(super) fn decrypt_escrows(&self, secrets: &Secrets) -> Result<Vec<EscrowPlaintext>> {
        let secrets = secrets.range(TraceChunkId::Escrows(0)..).flat_map(|(_, secrets)| secrets);
        let keystreams = EscrowKeystream::derive_many(&Vec::from_iter(secrets.map(|secret| secret.to_affine())));
        let escrows = self.list_escrows();
        let plaintexts = escrows.iter().zip(keystreams).map(|(escrow, keystream)| keystream.decrypt(escrow));
        plaintexts.collect::<Result<_, _>>().context("a payment was committed with a forged proof")
    }
}

impl BalanceChunk {
    /// Decrypts each state with its element of `secrets`, which needs no proof: finding another point that gives a value
    /// of 64 bits takes about 2^190 hashes, or 2^95 for an owner who searches before it creates the state.
    pub fn decrypt_balances(
        &self,
        keys: &BTreeMap<Month, MonthTracingKeys>,
        secrets: &[EscrowPoint],
    ) -> Result<Vec<Amount>> {
        ensure!(secrets.len() == self.states.len(), "{} secrets, expected {}", secrets.len(), self.states.len());
        let decrypt_balance = |(TracedState { account, month, balance_ciphertext, .. }, secret): (&TracedState, _)| {
            let key = keys.get(month).and_then(|keys| keys.get(account)).context("a state has no tracing key")?;
            key.decrypt_balance(secret, *balance_ciphertext).with_context(|| format!("a state of {account} is invalid"))
        };
        self.states.iter().zip(secrets).map(decrypt_balance).collect()
    }

    /// Returns the digest by which a custodian attests that the states of this chunk of the trace have `balances`.
    pub fn compute_attestation_digest(&self, trace_digest: Digest, balances: &[Amount]) -> Digest {
        hash_value("septet/balance-attestation/v1", &(trace_digest, self.id, balances))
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
