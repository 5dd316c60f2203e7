//! One bank's part in the ceremony. All of its state derives from the ledger, so it can stop and start at any point.

use crate::BankConnection;
use anyhow::{Context, Result, bail, ensure};
use septet_ceremony::{Board, BoardEvent, Ceremony, CeremonyResult, Message, Phase};
use septet_config::{BankDirectory, files};
use septet_crypto::{BankId, QUORUM, SigningKey};
use septet_ledger::{
    Approvable, Approved, BankAction, CommitteeChain, CommitteeChange, Operation, PlannedCeremony, Rejection, Role,
    Sequence, SignedAction,
    view::{
        CeremonyOpening, CircuitHistory, GetCircuitHistory, GetCommitteeChanges, GetStatus, LedgerStatus,
        ListCeremonyEntries, TypedQuery,
    },
};
use septet_messages::{proving_key::upload_proving_key, worker::SubmitError};
use septet_proof::{
    CIRCUIT_VERSION,
    circuit::{Circuit, UnsupportedCircuit},
};
use std::{
    path::PathBuf,
    time::{Duration, Instant},
};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const QUERY_TIMEOUT: Duration = Duration::from_secs(10);
/// How long the bank may be unable to answer or commit before the command fails.
const OUTAGE_TIMEOUT: Duration = Duration::from_secs(120);
/// The default turn timeout for a domain of up to 2^15 elements.
const MIN_TURN_TIMEOUT: Duration = Duration::from_secs(60);

async fn run_query<Q: TypedQuery + Clone>(connection: &BankConnection, query: Q) -> Result<Q::Output> {
    let deadline = Instant::now() + OUTAGE_TIMEOUT;
    loop {
        match connection.validator.run_query(query.clone(), QUERY_TIMEOUT).await {
            Err(_) if Instant::now() < deadline => tokio::time::sleep(POLL_INTERVAL).await,
            result => return result.context("this bank's validator does not answer; see `septet bank status`"),
        }
    }
}

/// Returns the verified status, after adding to `committees` the changes that the bank has certified by then.
async fn fetch_status(connection: &BankConnection, committees: &mut CommitteeChain) -> Result<LedgerStatus> {
    let status = run_query(connection, GetStatus).await?;
    loop {
        let first_epoch = committees.get_newest().get_epoch();
        if !committees.extend(run_query(connection, GetCommitteeChanges { first_epoch }).await?)? {
            status.verify(committees)?;
            return Ok(status);
        }
    }
}

async fn find_ceremony(
    directory: &BankDirectory,
    connection: &BankConnection,
    circuit_version: Option<u8>,
) -> Result<CeremonyOpening> {
    let history = run_query(connection, GetCircuitHistory).await?;
    let circuit_version = circuit_version.unwrap_or(history.get_newest_ceremony().circuit_version);
    if circuit_version == CIRCUIT_VERSION && directory.genesis.ceremonies.is_empty() {
        ensure!(
            directory.genesis.test_network.is_none(),
            "a test network has its circuits in the genesis; open a ceremony with `septet resolution propose ceremony`"
        );
        return Ok(CeremonyOpening::FIRST);
    }
    let opening = history.ceremonies.into_iter().find(|opening| opening.circuit_version == circuit_version);
    opening.with_context(|| format!("the ledger has no ceremony for circuit version {circuit_version}"))
}

/// Creates the parameters directory, and returns the approval key. It precedes any query, which can wait for minutes.
fn prepare_participation(directory: &BankDirectory) -> Result<SigningKey> {
    files::create_private_directory(&directory.get_parameters_directory())?;
    directory.secrets.read_approval_key()
}

/// Returns the path at which a participant stores the transcript of `circuit_version`.
fn get_transcript_path(directory: &BankDirectory, circuit_version: u8) -> PathBuf {
    let suffix = if circuit_version == CIRCUIT_VERSION { String::new() } else { format!("-{circuit_version}") };
    directory.get_parameters_directory().join(format!("ceremony{suffix}.transcript"))
}

/// Lists the versions of the ceremonies that a bank has to run, in order.
///
/// That is the newest ceremony, unless the genesis has planned it. Then it is the whole plan, without the earlier
/// ceremonies that this bank has verified or that a resolution has superseded.
pub async fn list_due_ceremonies(directory: &BankDirectory, connection: &BankConnection) -> Result<Vec<u8>> {
    prepare_participation(directory)?;
    let history = run_query(connection, GetCircuitHistory).await?;
    // This query follows that of the history, so it has the circuit of each earlier ceremony that was completed.
    let parameters = run_query(connection, GetStatus).await?.parameters;
    let is_unverified =
        |version| parameters.get_circuit(version).is_some() && !get_transcript_path(directory, version).exists();
    Ok(select_due_versions(&directory.genesis.ceremonies, &history, is_unverified))
}

fn select_due_versions(
    plan: &[PlannedCeremony],
    history: &CircuitHistory,
    is_unverified: impl Fn(u8) -> bool,
) -> Vec<u8> {
    let newest_version = history.get_newest_ceremony().circuit_version;
    let is_planned = |&CeremonyOpening { circuit_version, circuit_hash, .. }: &CeremonyOpening| {
        plan.contains(&PlannedCeremony { circuit_version, circuit_hash })
    };
    if !history.ceremonies.last().is_some_and(is_planned) {
        return vec![newest_version];
    }
    let is_due = |&version: &u8| version >= newest_version || is_unverified(version);
    plan.iter().map(|ceremony| ceremony.circuit_version).filter(is_due).collect()
}

/// A bank's reader and writer of the ceremony's messages.
pub struct Participant<'a> {
    directory: &'a BankDirectory,
    connection: &'a BankConnection,
    approval_key: SigningKey,
    committees: CommitteeChain,
    board: Board,
    domain_size: usize,
    next_sequence: Sequence,
    turn_started_at: Instant,
    report_progress: &'a dyn Fn(&str),
}

impl<'a> Participant<'a> {
    /// Joins the ceremony of `circuit_version`, or the newest one, whose circuit must be among `circuits`.
    ///
    /// `report_progress` gets one line of text for each step.
    pub async fn join_ceremony(
        directory: &'a BankDirectory,
        connection: &'a BankConnection,
        circuit_version: Option<u8>,
        circuits: &[Circuit],
        report_progress: &'a dyn Fn(&str),
    ) -> Result<Self> {
        let approval_key = prepare_participation(directory)?;
        let opening = find_ceremony(directory, connection, circuit_version).await?;
        let circuit = circuits.iter().find(|circuit| circuit.hash == opening.circuit_hash);
        let system = (circuit.ok_or(UnsupportedCircuit(opening.circuit_hash))?.synthesize_system)();
        let mut committees = directory.committees.clone();
        fetch_status(connection, &mut committees).await?;
        // The board applies the later changes in ledger order.
        let is_earlier = |change: &CommitteeChange| change.certificate.entry.sequence < opening.first_sequence;
        let committee = committees.get_committees()[committees.get_changes().partition_point(is_earlier)].clone();
        Ok(Self {
            directory,
            connection,
            approval_key,
            committees,
            domain_size: system.get_domain_size(),
            board: Board::new(Ceremony::new(committee, opening.circuit_version, system)),
            next_sequence: opening.first_sequence,
            turn_started_at: Instant::now(),
            report_progress,
        })
    }

    /// Returns the messages' effect so far.
    pub fn get_board(&self) -> &Board {
        &self.board
    }

    /// Returns how long to wait for each earlier bank by default. A contribution's time grows with the domain's size.
    pub fn get_default_turn_timeout(&self) -> Duration {
        MIN_TURN_TIMEOUT * (self.domain_size >> 15).max(1) as u32
    }

    /// Contributes in this bank's turns, installs the parameters, and returns once the ledger has them.
    pub async fn complete_ceremony(&mut self, turn_timeout: Duration) -> Result<CeremonyResult> {
        let circuit_version = self.board.get_circuit_version();
        let turn = self.describe_turn();
        (self.report_progress)(&format!("Reading the ceremony of circuit version {circuit_version}.{turn}"));
        loop {
            self.poll_ledger().await?;
            if self.board.get_ceremony().get_phase() == Phase::Complete {
                break;
            }
            ensure!(
                !self.board.is_closed(),
                "the ledger has closed this ceremony before it was complete; see `septet ceremony status`"
            );
            let turn_count = self.board.count_earlier_turns(self.directory.get_bank());
            if turn_count.is_some_and(|count| self.turn_started_at.elapsed() >= turn_timeout * count as u32) {
                self.post_contribution().await?;
            }
        }
        let ceremony = self.board.get_ceremony();
        let (result, transcript) = (ceremony.finish()?, ceremony.get_transcript().to_bytes());
        let key_path = self.directory.get_proving_key_path(&result.circuit.proving_key_hash);
        files::write_public_file(&key_path, &result.proving_key)?;
        files::write_public_file(&get_transcript_path(self.directory, circuit_version), &transcript)?;
        self.upload_proving_key(&result.proving_key).await?;
        self.commit_parameters(&result).await?;
        Ok(result)
    }

    fn describe_turn(&self) -> String {
        let next_bank = BankId::ALL.into_iter().find(|bank| self.board.count_earlier_turns(*bank) == Some(0));
        next_bank.map(|bank| format!(" Bank {bank} has the next turn.")).unwrap_or_default()
    }

    fn report_event(&self, posting_bank: BankId, event: &BoardEvent) {
        let contributions = &self.board.get_ceremony().get_transcript().contributions;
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
        // Under load the ledger grows faster than an empty page could be reached.
        let end = run_query(self.connection, GetStatus).await?.certified_checkpoint.checkpoint.entry_count;
        while !self.board.is_closed() && self.next_sequence.0 < end {
            let page = run_query(self.connection, ListCeremonyEntries { first_sequence: self.next_sequence }).await?;
            self.next_sequence = page.next_sequence;
            for (_, operation) in page.entries {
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
        let parts = Message::Contribution(contribution).encode_parts(self.board.get_circuit_version());
        if is_stale { Ok(()) } else { self.post_parts(parts).await }
    }

    /// Posts `parts`, and returns once the board has applied them or is closed.
    pub async fn post_parts(&mut self, parts: Vec<Vec<u8>>) -> Result<()> {
        let (ledger_id, bank) = (self.directory.genesis.get_ledger_id(), self.directory.get_bank());
        for part in parts {
            if self.board.is_closed() {
                break;
            }
            let action = SignedAction::sign(&ledger_id, bank, BankAction::PostCeremonyPart(part), &self.approval_key);
            let result = self.connection.workers.submit_operation(Operation::Bank(action), OUTAGE_TIMEOUT).await;
            let is_closed = matches!(result, Err(SubmitError::Rejected(Rejection::CeremonyClosed)));
            if is_closed {
                self.read_new_parts().await?;
                if self.board.is_closed() {
                    break;
                }
            }
            result.context("cannot post to the ledger")?;
        }
        self.read_new_parts().await.map(drop)
    }

    /// Precedes the approval, so that wallets can download the key from three honest banks once the ledger has it.
    async fn upload_proving_key(&self, key: &[u8]) -> Result<()> {
        let deadline = Instant::now() + OUTAGE_TIMEOUT;
        while Instant::now() < deadline {
            let mut is_stored = false;
            for worker in self.connection.workers.get_clients() {
                is_stored |= upload_proving_key(worker, key).await;
            }
            if is_stored {
                return Ok(());
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        bail!("no worker of this bank has stored the proving key; see `septet bank status`")
    }

    async fn commit_parameters(&mut self, result: &CeremonyResult) -> Result<()> {
        (self.report_progress)("The parameters are installed. Waiting until five banks have approved them.");
        let approval = Message::Approval(result.resolution.sign_approval(&self.approval_key));
        self.post_parts(approval.encode_parts(self.board.get_circuit_version())).await?;
        loop {
            match self.board.get_closing_resolution() {
                Some(resolution) if resolution.action == result.resolution.action => return Ok(()),
                Some(_) => {
                    bail!("the ledger has closed this ceremony without its parameters; see `septet ceremony status`")
                }
                None => {}
            }
            let approval_keys = fetch_status(self.connection, &mut self.committees).await?.parameters.approval_keys;
            let approvals = self.board.collect_approvals(&result.resolution, &approval_keys);
            if approvals.has_quorum() {
                let operation = Operation::Resolution(Approved { content: result.resolution.clone(), approvals });
                self.connection.workers.submit_operation(operation, OUTAGE_TIMEOUT).await?;
            }
            self.poll_ledger().await?;
        }
    }
}

#[cfg(test)]
mod tests {
    use septet_crypto::Digest;

    use super::*;

    #[test]
    fn lists_the_plan_only_while_the_newest_ceremony_belongs_to_it() {
        let plan =
            [2, 3, 4].map(|version| PlannedCeremony { circuit_version: version, circuit_hash: Digest([version; 32]) });
        // Each ceremony has a version and the byte of its circuit hash.
        let select = |ceremonies: &[(u8, u8)], unverified_versions: &[u8]| {
            let to_opening = |&(circuit_version, byte): &(u8, u8)| CeremonyOpening {
                circuit_version,
                circuit_hash: Digest([byte; 32]),
                first_sequence: Sequence(0),
            };
            let history =
                CircuitHistory { ceremonies: ceremonies.iter().map(to_opening).collect(), ..Default::default() };
            select_due_versions(&plan, &history, |version| unverified_versions.contains(&version))
        };
        assert_eq!(select(&[(2, 2), (3, 3)], &[2]), [2, 3, 4]);
        assert_eq!(select(&[(2, 2), (3, 3)], &[]), [3, 4]);
        assert_eq!(select(&[(2, 2), (3, 9)], &[2]), [3]);
        assert_eq!(select(&[(2, 2), (3, 9), (4, 4)], &[]), [4]);
    }
}
