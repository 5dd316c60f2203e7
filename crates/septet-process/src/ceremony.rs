//! One bank's part in the ceremony. All of its state derives from the ledger, so it can stop and start at any point.

use crate::BankConnection;
use anyhow::{Context, Result, ensure};
use septet_ceremony::{Board, BoardEvent, Ceremony, CeremonyResult, Message, Phase};
use septet_config::{BankDirectory, files};
use septet_crypto::{BankId, QUORUM, SigningKey};
use septet_ledger::{
    Approvable, Approved, BankAction, Operation, Rejection, Role, Sequence, SignedAction,
    view::{GetStatus, ListEntries, PublicParameters, TypedQuery},
};
use septet_messages::worker::SubmitError;
use septet_proof::circuit::ConstraintSystem;
use std::time::{Duration, Instant};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const QUERY_TIMEOUT: Duration = Duration::from_secs(10);
/// How long the bank may be unable to answer or commit before the command fails.
const OUTAGE_TIMEOUT: Duration = Duration::from_secs(120);

/// A bank's reader and writer of the ceremony's messages.
pub struct Participant<'a> {
    directory: &'a BankDirectory,
    connection: BankConnection,
    approval_key: SigningKey,
    board: Board,
    next_sequence: Sequence,
    turn_started_at: Instant,
    report_progress: &'a dyn Fn(&str),
}

impl<'a> Participant<'a> {
    /// Joins the ceremony for `system`. `report_progress` gets one line of text for each step.
    pub fn new(
        directory: &'a BankDirectory,
        connection: BankConnection,
        system: ConstraintSystem,
        report_progress: &'a dyn Fn(&str),
    ) -> Result<Self> {
        ensure!(directory.genesis.test_network.is_none(), "a test network has its parameters in genesis");
        files::create_private_directory(&directory.get_parameters_directory())?;
        Ok(Self {
            directory,
            connection,
            approval_key: directory.secrets.read_approval_key()?,
            board: Board::new(Ceremony::new(directory.genesis.clone(), system)),
            next_sequence: Sequence(0),
            turn_started_at: Instant::now(),
            report_progress,
        })
    }

    /// Returns the messages' effect so far.
    pub fn get_board(&self) -> &Board {
        &self.board
    }

    /// Contributes in this bank's turns, installs the parameters, and returns once the ledger has them.
    pub async fn complete_ceremony(&mut self, turn_timeout: Duration) -> Result<CeremonyResult> {
        (self.report_progress)(&format!("Reading the ceremony from the ledger.{}", self.describe_turn()));
        loop {
            self.poll_ledger().await?;
            if self.board.get_ceremony().get_phase() == Phase::Complete {
                break;
            }
            ensure!(!self.board.is_closed(), "the ledger has parameters, but its ceremony is incomplete");
            let turn_count = self.board.count_earlier_turns(self.directory.get_bank());
            if turn_count.is_some_and(|count| self.turn_started_at.elapsed() >= turn_timeout * count as u32) {
                self.post_contribution().await?;
            }
        }
        let ceremony = self.board.get_ceremony();
        let (result, transcript) = (ceremony.finish()?, ceremony.get_transcript().to_bytes());
        let key_path = self.directory.get_proving_key_path(&result.circuit.proving_key_hash);
        files::write_public_file(&key_path, &result.proving_key)?;
        files::write_public_file(&key_path.with_file_name("ceremony.transcript"), &transcript)?;
        self.commit_parameters(&result).await?;
        Ok(result)
    }

    async fn run_query<Q: TypedQuery + Clone>(&self, query: Q) -> Result<Q::Output> {
        let deadline = Instant::now() + OUTAGE_TIMEOUT;
        loop {
            match self.connection.validator.run_query(query.clone(), QUERY_TIMEOUT).await {
                Err(_) if Instant::now() < deadline => tokio::time::sleep(POLL_INTERVAL).await,
                result => return result.context("this bank's validator does not answer; see `septet bank status`"),
            }
        }
    }

    async fn fetch_parameters(&self) -> Result<PublicParameters> {
        let status = self.run_query(GetStatus).await?;
        status.verify(&self.directory.genesis)?;
        Ok(status.parameters)
    }

    fn describe_turn(&self) -> String {
        let next_bank = BankId::ALL.into_iter().find(|bank| self.board.count_earlier_turns(*bank) == Some(0));
        next_bank.map(|bank| format!(" Bank {bank} has the next turn.")).unwrap_or_default()
    }

    fn report_event(&self, posting_bank: BankId, event: &BoardEvent) {
        let contributions = &self.board.get_ceremony().get_transcript().0;
        let (number, count) = (contributions.len(), Ceremony::CONTRIBUTION_COUNT);
        let description = match event {
            BoardEvent::Extended => {
                format!("Contribution {number} of {count}, from bank {}, is valid.", contributions[number - 1].bank)
            }
            BoardEvent::Rejected(error) => format!("Bank {posting_bank} cheated and is ignored from now on: {error}."),
        };
        (self.report_progress)(&(description + &self.describe_turn()));
        if *event == BoardEvent::Extended && number + 1 == QUORUM {
            (self.report_progress)("The next contribution ends phase 1. Deriving phase 2 from it can take minutes.");
        }
    }

    /// Waits for one poll interval, then applies the ledger's new parts.
    pub async fn poll_ledger(&mut self) -> Result<()> {
        tokio::time::sleep(POLL_INTERVAL).await;
        self.read_new_parts().await.map(drop)
    }

    /// Applies the ledger's new parts, and returns whether they extend the transcript.
    async fn read_new_parts(&mut self) -> Result<bool> {
        let mut is_extended = false;
        while !self.board.is_closed() {
            let entries = self.run_query(ListEntries { first_sequence: self.next_sequence, max_count: 1024 }).await?;
            if entries.is_empty() {
                break;
            }
            self.next_sequence.0 += entries.len() as u64;
            for (_, operation) in entries {
                let Some(event) = self.board.apply_operation(&operation, &mut rand::rng()) else { continue };
                if let Operation::Bank(SignedAction { bank, .. }) = operation {
                    self.report_event(bank, &event);
                }
                if event == BoardEvent::Extended {
                    (is_extended, self.turn_started_at) = (true, Instant::now());
                }
            }
        }
        Ok(is_extended)
    }

    async fn post_contribution(&mut self) -> Result<()> {
        (self.report_progress)("Computing this bank's contribution.");
        let key = self.directory.read_signing_key(Role::Console)?;
        let mut rng = rand::rand_core::UnwrapErr(rand::rngs::SysRng);
        let contribution = self.board.get_ceremony().contribute(self.directory.get_bank(), &key, &mut rng);
        let is_stale = self.read_new_parts().await?;
        if is_stale { Ok(()) } else { self.post_parts(Message::Contribution(contribution).encode_parts()).await }
    }

    /// Posts `parts`, and returns once the board has applied them or the ledger has its parameters.
    pub async fn post_parts(&mut self, parts: Vec<Vec<u8>>) -> Result<()> {
        let (ledger_id, bank) = (self.directory.genesis.get_ledger_id(), self.directory.get_bank());
        for part in parts {
            let action = SignedAction::sign(&ledger_id, bank, BankAction::PostCeremonyPart(part), &self.approval_key);
            let result = self.connection.workers.submit_operation(Operation::Bank(action), OUTAGE_TIMEOUT).await;
            let is_closed = matches!(result, Err(SubmitError::Rejected(Rejection::CeremonyClosed)));
            if is_closed && !self.fetch_parameters().await?.circuits.is_empty() {
                return Ok(());
            }
            result.context("cannot post to the ledger")?;
        }
        self.read_new_parts().await.map(drop)
    }

    async fn commit_parameters(&mut self, result: &CeremonyResult) -> Result<()> {
        (self.report_progress)("The parameters are installed. Waiting until five banks have approved them.");
        self.post_parts(Message::Approval(result.resolution.sign_approval(&self.approval_key)).encode_parts()).await?;
        loop {
            let parameters = self.fetch_parameters().await?;
            if let Some(circuit) = parameters.circuits.first() {
                ensure!(*circuit == result.circuit, "the ledger's parameters are not those of its ceremony");
                return Ok(());
            }
            self.poll_ledger().await?;
            let approvals = self.board.collect_approvals(&result.resolution, &parameters.approval_keys);
            if approvals.has_quorum() {
                let operation = Operation::Resolution(Approved { content: result.resolution.clone(), approvals });
                self.connection.workers.submit_operation(operation, OUTAGE_TIMEOUT).await?;
            }
        }
    }
}
