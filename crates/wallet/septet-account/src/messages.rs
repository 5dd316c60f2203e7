//! What the core and its driver exchange.

use crate::PaymentId;
use crate::{
    CommittedOperation, FirstCircuitHistory, HistoryEntry, ImportedNote, Instruction, Memo, OperationBody,
    PaymentRequest, ProofTask, RestartCutoff, SentPayment,
};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{
    Address, Amount, BANK_COUNT, FreezeWitness, HeldAmounts, Month, MonthKey, Note, NotePath, Nullifier,
};
use septet_escrow::ResultPublicKey;
use septet_ledger::{Anchor, BeneficiaryError, NoteTag, OutputNote, PaymentReference, Sequence};
use septet_proof::Proof;

/// A command of the user, or something that the driver has learned.
#[derive(Clone, Debug)]
pub enum Input {
    /// Starts the wallet, with the notes of the first circuit that it knows. Those of a new account are its registration
    /// note. The core restores any earlier operations, and opens the account if there are none.
    Open(Vec<ImportedNote>),
    /// Queues all unpaid instructions, or none. Each then ends in [`Event::Paid`] or [`Event::Failed`]. A command can be
    /// repeated at any time, and is how a driver learns a result that a crash has kept from it.
    Pay(Vec<Instruction>),
    /// Like [`Self::Pay`], but the next [`crate::Account::load`] forgets the rows that no bank or payee can have seen. A
    /// user who interrupts a payroll can thus correct its unpaid rows. It must follow a sync, since the last
    /// [`Self::UpdateHolds`] and the ledger's time decide whether all rows are covered and valid.
    PayBatch(Vec<Instruction>),
    /// Pays an instruction with a random id, which its caller cannot repeat after an interruption. Until the user has seen
    /// the result, an instruction with equal terms stands for the same payment, and pays nothing more.
    PayUnnamed(Instruction),
    /// The user has seen the unnamed payment with this [`SentPayment::id`], or its [`Event::Abandoned`].
    Acknowledge(PaymentId),
    /// Records on the ledger, in an operation that pays nothing, an id that no payment uses. Every copy of the wallet
    /// then has it after a scan, in [`crate::Account::has_marker`].
    RecordMarker(PaymentId),
    /// Stops a pending payment. It can still end as paid.
    Cancel(PaymentId),
    /// Looks for the operations of other copies of the wallet, and ends in [`Event::Synced`].
    Sync,
    /// Starts no scan and no read of an output until the first [`Self::Sync`] since the load. A restore passes its snapshot
    /// and its public notes in between, and so reads neither the opening nor a deposit, which name the account.
    PauseReads,
    /// The records may be an old copy, whose successor has submitted payments that can still commit.
    RecordCopy,
    /// Makes sure that no such payment commits any more. That is done once [`crate::Balance::is_revoking`] is false.
    RevokeAttempts,
    /// Adds what a wallet of the first circuit knows. It may precede [`Self::Open`].
    Import(Box<FirstCircuitHistory>),
    /// Stores a request of [`crate::Keys::create_request`], so that payers of earlier versions can pay it too.
    WatchRequest(PaymentRequest),
    /// Credits an output, unless its position is already credited or it belongs to another account.
    Receive(Box<Delivery>),
    /// The same for the output of a receipt file, which opens the note even if the payer's ciphertext does not.
    ReceiveNote(Box<Delivery>, Note),
    /// Records a payment at once, unless it is known or belongs to another account, and then looks for its position.
    ReceiveReceipt(Box<VerifiedReceipt>),
    /// Looks for a payment if no receipt follows. `expiry_ms` is the block time at which the notice's anchor expires,
    /// and the payment's output has at least the position `min_position`.
    ReceiveNotice { notice: Box<Notice>, expiry_ms: u64, min_position: u64 },
    /// Looks for the payments of all open notices after one random delay, even if their receipts are not overdue. Once
    /// [`crate::Account::has_due_reads`] is false, the wallet has those that had committed before this input.
    CheckNotices,
    /// Looks for what a snapshot of [`crate::Account::create_snapshot`] names.
    MergeSnapshot(Vec<u8>),
    /// The account is not frozen, and has these amounts in a freeze list from block time `time_ms` or later. The wallet
    /// burns what is seized.
    UpdateHolds { amounts: Option<HeldAmounts>, time_ms: u64 },
    /// The account is not frozen at block time `time_ms`. The wallet absorbs the notes that are two days old, or all
    /// notes if the account is held. A payment cancels the absorptions that have not been submitted.
    AbsorbNotes { time_ms: u64 },
    /// The account is frozen, and the ledger has the sweep circuit. The wallet absorbs all notes with that, because the
    /// freeze hides any hold.
    SweepNotes,
    /// Undoes the lost blocks of a restart, once. It must precede every input that comes from the restarted ledger.
    ApplyRestart(RestartCutoff),
    /// The driver has just done something that could identify the wallet, such as reading its mailbox.
    RecordAccess,
    /// From now on the driver passes each receipt as soon as its payer has written it. The search for its position
    /// therefore starts after a random delay, or else a relay would pair the two requests.
    StartListening,
    /// The driver has read the freeze list, or the paths of `positions`, at the banks. This is an access too, and an
    /// attempt that has begun before it starts its delay again and takes a new anchor. It must precede the
    /// [`Answer::Witness`].
    RecordWitnessRead { time_ms: u64, positions: Vec<u64> },
    /// The result of a request. A repeated or outdated answer is harmless.
    Answer(RequestId, Answer),
}

/// An output whose commit and position the driver has verified.
#[derive(Clone, Copy, Debug)]
pub struct Delivery {
    /// The payment or the deposit.
    pub reference: PaymentReference,
    /// The time of its block.
    pub time_ms: u64,
    /// The output's position in the note tree.
    pub position: u64,
    /// The output.
    pub output: OutputNote,
}

/// A receipt from a mailbox whose certificate the driver has verified.
#[derive(Clone, Debug)]
pub struct VerifiedReceipt {
    /// The payment or the deposit.
    pub reference: PaymentReference,
    /// The time of its block.
    pub time_ms: u64,
    /// Its last output.
    pub output: OutputNote,
    /// Its first nullifier, unless it is a deposit. Each attempt of a payment has sent a notice with it.
    pub nullifier: Option<Nullifier>,
    /// What the driver needs in order to find that output's position. The core stores it unread until then.
    pub receipt: Vec<u8>,
}

/// Pairs an answer with its request. It is unique until the account is loaded again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RequestId(pub u64);

/// Work for the driver, which must answer every request, with [`Answer::Failed`] after its own timeout.
pub enum Request {
    /// Asks for an [`Answer::Witness`] under the newest anchor, once that contains all `positions`.
    FetchWitness { positions: Vec<u64>, is_sweep: bool },
    /// Asks for an [`Answer::Proof`].
    Prove(ProofTask),
    /// Stores a notice at the payee's hosts, and asks for [`Answer::Stored`]. The submission follows any answer.
    StoreNotice(Box<Notice>),
    /// Asks for [`Answer::Committed`] or [`Answer::Rejected`].
    Submit(OperationBody, Proof),
    /// Stores a [`CommittedOperation::receipt`] at the hosts of `payee`, and asks for [`Answer::Stored`]. If `receipt` is
    /// empty, the driver fetches that of the operation at `sequence`.
    StoreReceipt { sequence: Sequence, payee: Address, receipt: Vec<u8> },
    /// Asks for the [`Answer::Operations`] that spent these nullifiers, which the wallet has submitted before.
    FindSubmitted(Vec<Nullifier>),
    /// The same for state nullifiers that no bank may have seen. The driver must use private reads.
    FindStates(Vec<Nullifier>),
    /// Asks for the [`Answer::Output`] at a position, which a snapshot or another copy's operation names.
    ReadOutput(u64),
    /// Asks for the [`Answer::Output`] of an operation. `receipt` is [`VerifiedReceipt::receipt`], or empty if a snapshot
    /// has named the operation. `excluded_positions` have the same commitment, and belong to other deposits.
    LocateOutput { sequence: Sequence, receipt: Vec<u8>, excluded_positions: Vec<u64> },
    /// Asks for the [`Answer::Spends`] of the nullifiers in notices, from `min_position` on. The driver must use private reads.
    FindNotices { nullifiers: Vec<Nullifier>, min_position: u64 },
    /// Asks for an [`Answer::Freeze`] about the changes of the freeze list after this [`Witness::freeze_version`].
    FindFreeze { since_version: u64 },
    /// Asks for the [`Answer::FirstCircuit`] history, as of a checkpoint that is later than this request.
    ImportFirstCircuit,
}

/// The result of a [`Request`]. The driver has verified all ledger data in it.
#[derive(Clone, Debug)]
pub enum Answer {
    /// The ledger's values for one proof.
    Witness(Box<Witness>),
    /// The proof of the task.
    Proof(Proof),
    /// The hosts have stored the message.
    Stored,
    /// The submitted operation, or the one that the ledger names as its duplicate.
    Committed(Box<CommittedOperation>),
    /// Three banks have refused the operation for a cause that no retry removes. Any other refusal is [`Self::Failed`].
    Rejected,
    /// An honest bank knows no further spend of the nullifiers up to block time `time_ms`, which follows the request.
    Operations { operations: Vec<CommittedOperation>, time_ms: u64 },
    /// The output at the position.
    Output(Box<Delivery>),
    /// All notes that the first circuit has created for the account or spent, and all its payments.
    FirstCircuit(Box<FirstCircuitHistory>),
    /// The last output of each operation that spent one of the nullifiers, as far as a prefix tells. `time_ms` is as in [`Self::Operations`].
    Spends { outputs: Vec<(Nullifier, Delivery)>, time_ms: u64 },
    /// Whether the changes of the freeze list have frozen the account, or are too many to tell.
    Freeze { was_frozen: bool },
    /// The ledger has no such output, because a restart has lost it or every candidate is excluded.
    Absent,
    /// The request has no result, and may or may not have taken effect.
    Failed,
}

/// The ledger's values for one proof.
#[derive(Clone, Debug)]
pub struct Witness {
    /// The accepted version of the requested circuit.
    pub circuit_version: u8,
    /// The newest anchor.
    pub anchor: Anchor,
    /// The block time after which execution refuses the anchor.
    pub anchor_expiry_ms: u64,
    /// The anchor's month.
    pub month: Month,
    /// The key of that month.
    pub month_key: MonthKey,
    /// The path of each requested position, in the same order.
    pub paths: Vec<NotePath>,
    /// The account's leaf in the freeze tree, or `None` if it is frozen. A sweep and an opening ignore it.
    pub freeze_witness: Option<FreezeWitness>,
    /// The version of the freeze list that has this leaf, unless the witness is for a sweep.
    pub freeze_version: Option<u64>,
    /// The seized part of the floor in that leaf.
    pub seized: Amount,
    /// The banks' current result keys. A withdrawal encrypts its claim to that of its paying bank.
    pub result_keys: [ResultPublicKey; BANK_COUNT],
}

/// Lets a payee find a payment whose payer stops between the commit and the receipt.
#[derive(Clone, Debug)]
pub struct Notice {
    /// The owner of the mailbox.
    pub payee: Address,
    /// The payee's note.
    pub note: Note,
    /// The operation's state nullifier.
    pub nullifier: Nullifier,
    /// The time of the operation's anchor.
    pub anchor_time_ms: u64,
    /// The name of the paid request.
    pub request_name: Option<NoteTag>,
    /// The payer's text.
    pub memo: Memo,
}

/// Why a payment has ended unpaid. No attempt of this or a lost copy can still commit, and its id can be used again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Failure {
    #[error("the balance above any hold does not cover the payments")]
    InsufficientFunds,
    #[error("a court order has frozen the account")]
    Frozen,
    #[error("the payment request has expired")]
    Expired,
    #[error("the payment did not commit in time, or the wallet was interrupted before it submitted the payment")]
    AnchorExpired,
    #[error("a freeze interrupted an earlier payment, so banks could attribute a withdrawal to this account")]
    LinkableWithdrawal { remaining_ms: u64 },
    #[error("an equal instruction paid {0} over a day ago, and its result was never acknowledged")]
    PossibleDuplicate(PaymentReference),
    #[error("the payment was cancelled")]
    Cancelled,
    #[error("the banks have rejected the payment")]
    Rejected,
    #[error("a restart of the ledger has lost the payment")]
    Lost,
    #[error("the id was paid with another amount, recipient or memo")]
    IdConflict,
    #[error("the payments of the group would exceed its limit")]
    GroupLimit,
    #[error("an earlier version started the payment, and this one does not accept its recipient")]
    Unsupported,
}

/// Why an [`Input::Pay`] has queued nothing.
#[derive(Debug, thiserror::Error)]
pub enum Refusal {
    #[error("the amount is 0")]
    ZeroAmount,
    #[error(transparent)]
    InvalidBeneficiary(BeneficiaryError),
    #[error("the payment request is for another ledger")]
    WrongLedger,
    #[error("too many repetitions of this payment are waiting for its result")]
    TooManyCalls,
    #[error("the id or the request occurs twice in the command")]
    RepeatedId,
    #[error("the id is paid or pending with another amount, recipient or memo")]
    IdConflict,
    #[error("more than {} payments would be pending", crate::MAX_PENDING_PAYMENTS)]
    TooManyPayments,
    #[error("the payment request has expired")]
    Expired,
}

/// Something to tell the user.
#[derive(Debug)]
pub enum Event {
    /// An instruction is paid, by this or another copy of the wallet. The payment shares a key with the given id, or
    /// is an earlier unnamed one.
    Paid(PaymentId, SentPayment),
    /// An instruction has ended unpaid.
    Failed(PaymentId, Failure),
    /// Precedes the [`Self::Failed`] of an instruction that has expired, was lost, or has outlived its command's process.
    Abandoned(Box<Instruction>, Failure),
    /// An [`Input::Pay`] is invalid because of the instruction with this id.
    Refused(PaymentId, Refusal),
    /// The history has a new entry.
    Recorded(HistoryEntry),
    /// A restart has removed an entry from the history. A payment that this copy made is pending again.
    Lost(HistoryEntry),
    /// The wallet has every operation that had committed when it began to look.
    Synced,
    /// The wallet has dropped a notice or a snapshot, so only a scan of the outputs from `min_position` on finds every
    /// payment. The driver must save that with this step.
    FoundGap { min_position: u64 },
    /// Another copy has opened the account, and so may have replaced messages by a snapshot.
    FoundOpening,
}

/// What the driver does after it has saved a step.
#[derive(Default)]
pub struct Output {
    /// The requests, which are independent of each other.
    pub requests: Vec<(RequestId, Request)>,
    /// The events, in order.
    pub events: Vec<Event>,
    /// When the driver must start another step, even without an input.
    pub wake_time_ms: Option<u64>,
}
