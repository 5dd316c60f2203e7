//! `septet resolution`: changes that take five banks. Operators pass a public file around and each adds an approval.

use super::bank::DirectoryOption;
use super::directory::{DirectoryChanges, check_directory, describe_directory};
use super::replacement::{MemberChanges, check_replacement, describe_replacement, propose_successor, wait_for_change};
use crate::output::Output;
use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Subcommand, ValueEnum};
use jiff::Timestamp;
use septet_config::{BankDirectory, SecretName, SecretStore, files};
use septet_console::is_control_character;
use septet_crypto::{BankId, Digest, QUORUM, Signature, SigningKey, hash_value};
use septet_escrow::ResultPublicKey;
use septet_ledger::{
    Approvable, Approved, ApprovedResolution, BankSignatures, CourtKeys, Height, MAX_CASE_TEXT_BYTES, Operation,
    Resolution, ResolutionAction, Role, RuleVersion,
    view::{GetCourtKeys, GetRules, GetStatus, PublicParameters, TypedQuery},
};
use septet_messages::{validator::ValidatorError, worker::SubmitError};
use septet_process::{BankConnection, connect_validators, run_with_current_keys, wait_for_current_ledger};
use septet_proof::circuit::Circuit;
use serde::{Deserialize, Serialize};
use serde_json::json;
use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

const FORMAT_VERSION: u8 = 1;
const COMMIT_TIMEOUT: Duration = Duration::from_secs(60);
const TIME_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Subcommand)]
pub enum ResolutionCommand {
    /// Write a resolution without approvals
    #[command(subcommand)]
    Propose(Proposal),
    /// Print what a resolution changes and which banks have approved it
    Show(FileOptions),
    /// Add this bank's approval to the file. Run it on the console's machine
    Approve {
        #[command(flatten)]
        options: FileOptions,
        /// The resolution's id, from its author over a separate channel. A change of the committee requires it
        #[arg(long, value_name = "ID")]
        expected_id: Option<Digest>,
    },
    /// Commit a resolution. Run it on the console's machine; repeating it is harmless
    Submit {
        #[command(flatten)]
        options: FileOptions,
        /// Other copies of the same resolution, whose approvals are merged
        other_files: Vec<PathBuf>,
    },
    /// Print the ledger's rule version and its next change. Run it on the console's machine
    ShowRules(DirectoryOption),
    /// Print the registered court keys. Run it on the console's machine
    ShowCourtKeys(DirectoryOption),
}

#[derive(Args)]
pub struct FileOptions {
    #[command(flatten)]
    bank: DirectoryOption,
    /// The resolution file
    file: PathBuf,
}

/// The options of every command that proposes a resolution.
#[derive(Args)]
pub struct ProposalOptions {
    #[command(flatten)]
    pub bank: DirectoryOption,
    /// The resolution file to create
    #[arg(long)]
    output: PathBuf,
}

#[derive(Subcommand)]
pub enum Proposal {
    /// Refresh every share of the escrow key. The key itself stays the same
    Reshare(ProposalOptions),
    /// Set a bank's issuance limit
    IssuanceLimit {
        #[command(flatten)]
        options: ProposalOptions,
        /// The bank whose limit changes
        #[arg(long)]
        bank: BankId,
        /// The new limit in currency units
        #[arg(long)]
        limit: String,
    },
    /// Generate a new approval key for this bank. It is installed when this bank runs `submit`
    ApprovalKey(ProposalOptions),
    /// Replace some of this bank's keys, its name or its addresses
    Member {
        #[command(flatten)]
        options: ProposalOptions,
        #[command(flatten)]
        changes: MemberChanges,
    },
    /// Replace a bank and all its keys. The new operator runs it after `septet bank join --successor`
    Successor(ProposalOptions),
    /// Register a court's key, so that the court's orders can name it as a recipient
    CourtKey {
        #[command(flatten)]
        options: ProposalOptions,
        /// The court's name, exactly as its orders will state it
        #[arg(long)]
        court: String,
        /// The public key that `septet audit court-key` printed at the court
        #[arg(long)]
        court_key: ResultPublicKey,
    },
    /// Remove a court's key for all later orders. It cannot be registered again
    CourtKeyRemoval {
        #[command(flatten)]
        options: ProposalOptions,
        /// The public key
        #[arg(long)]
        court_key: ResultPublicKey,
    },
    /// Open a ceremony for this software's newest circuit. It supersedes a ceremony that is still open
    Ceremony {
        #[command(flatten)]
        options: ProposalOptions,
        /// The next version, which `septet ceremony status` prints
        #[arg(long)]
        circuit_version: u8,
        /// The circuit that gets parameters. The account and sweep circuits need rule version 4
        #[arg(long, default_value = "account")]
        circuit: CircuitName,
    },
    /// Reject all later payments that use a circuit version. It cannot be added again
    CircuitRetirement {
        #[command(flatten)]
        options: ProposalOptions,
        /// The version to retire
        #[arg(long)]
        circuit_version: u8,
    },
    /// Add, replace or remove relays, mailbox hosts or banks' gateway keys
    Directory {
        #[command(flatten)]
        options: ProposalOptions,
        #[command(flatten)]
        changes: DirectoryChanges,
    },
    /// Activate the next rule version. A bank whose software lacks it stops at its height
    Rules {
        #[command(flatten)]
        options: ProposalOptions,
        /// The version to activate
        #[arg(long)]
        rule_version: u8,
        /// The first block under the new rules [default: the block after the resolution's]
        #[arg(long)]
        height: Option<u64>,
    },
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ResolutionFile {
    format_version: u8,
    resolution: ApprovedResolution,
    /// In the replacement of an approval key, its owner's request, signed with that bank's console key.
    #[serde(skip_serializing_if = "Option::is_none")]
    request_signature: Option<Signature>,
}

fn compute_request_digest(resolution: &Resolution) -> Digest {
    hash_value("septet/resolution-request/v1", resolution)
}

/// Returns the later of this clock and the own validator's certified block time, by which the ledger ends deadlines.
///
/// Fast clocks can have left block time far ahead. Without an answer from the validator, the clock alone counts.
fn fetch_ledger_time_ms(directory: &BankDirectory) -> Result<u64> {
    let fetch_status = async |connection: BankConnection| Ok(connection.validator.get_status(TIME_TIMEOUT).await.ok());
    let role = Role::ALL.into_iter().find(|&role| directory.read_signing_key(role).is_ok());
    let status = role.map(|role| BankConnection::run(directory, role, fetch_status)).transpose()?.flatten();
    Ok(u64::try_from(Timestamp::now().as_millisecond())?.max(status.map_or(0, |status| status.certified_time_ms)))
}

impl ResolutionFile {
    /// Refuses the faulty proposals that an operator cannot recognize by reading them.
    fn check_approvable(&self, directory: &BankDirectory) -> Result<()> {
        let committees = &directory.committees;
        let (content, genesis, committee) =
            (&self.resolution.content, committees.get_genesis(), committees.get_newest());
        ensure!(
            !matches!(content.action, ResolutionAction::AddCircuit { .. }),
            "the resolution adds proof parameters, with which its author could forge payments; \
             only `septet ceremony run` approves parameters, after verifying them"
        );
        // The ledger orders a bank's issuance limits and key replacements by their deadlines.
        let is_within_period = |now_ms| {
            content.approval_deadline_ms <= now_ms + Resolution::APPROVAL_PERIOD_MS + genesis.max_clock_skew_ms
        };
        ensure!(
            is_within_period(u64::try_from(Timestamp::now().as_millisecond())?)
                || is_within_period(fetch_ledger_time_ms(directory)?),
            "approval_deadline_ms is {}, more than seven days from now; check this clock and the proposer's",
            content.approval_deadline_ms
        );
        let (bank, is_requested) = match content.action {
            ResolutionAction::SetIssuanceLimit { .. }
            | ResolutionAction::Reshare
            | ResolutionAction::AddCircuit { .. }
            | ResolutionAction::RetireCircuit { .. }
            | ResolutionAction::RemoveCourtKey { .. } => return Ok(()),
            ResolutionAction::ReplaceMember(ref replacement) => {
                let is_signed = replacement.verify_possession(&content.ledger_id, content.approval_deadline_ms);
                ensure!(is_signed, septet_ledger::Rejection::InvalidPossession);
                return check_replacement(replacement);
            }
            ResolutionAction::OpenCeremony { circuit_hash, .. } => {
                return Ok(Circuit::find_supported(&circuit_hash).map(drop)?);
            }
            ResolutionAction::SetDirectory(ref services) => return check_directory(services, directory),
            ResolutionAction::RegisterCourtKey { ref court, .. } => return check_court_name(court),
            ResolutionAction::ActivateRules { rule_version, .. } => return check_rule_version(rule_version),
            ResolutionAction::ReplaceEncryptionKey { bank, .. } => (bank, content.verify_owner_signature(committee)),
            ResolutionAction::ReplaceApprovalKey { bank, .. } => {
                let (key, digest) = (committee.get_bank(bank).console_key, compute_request_digest(content));
                (bank, self.request_signature.is_some_and(|signature| key.verify(&digest, &signature)))
            }
        };
        ensure!(is_requested, "the resolution replaces a key of bank {bank}, but that bank did not sign this request");
        Ok(())
    }
}

/// No key of the old committee signs a replacement, so only its id shows an operator who wrote it.
fn check_resolution_id(resolution: &Resolution, expected_id: Option<Digest>) -> Result<()> {
    if let Some(expected) = expected_id {
        ensure!(resolution.compute_approval_digest() == expected, "the resolution's id is not {expected}");
    } else if let Some(replacement) = resolution.get_replacement() {
        bail!("--expected-id is required; get the id from the intended operator of bank {}", replacement.bank);
    }
    Ok(())
}

fn check_rule_version(rule_version: RuleVersion) -> Result<()> {
    let latest = RuleVersion::LATEST;
    ensure!(
        rule_version.is_supported(),
        "rule_version is {rule_version}, but this software has versions 1 to {latest}"
    );
    Ok(())
}

/// Refuses any resolution but an activation while the ledger's rule version is below [`RuleVersion::MIN_OPERATIONAL`].
fn check_active_rules(directory: &BankDirectory, action: &ResolutionAction, output: Output) -> Result<()> {
    if directory.genesis.format_version >= RuleVersion::MIN_OPERATIONAL
        || matches!(action, ResolutionAction::ActivateRules { .. })
    {
        return Ok(());
    }
    let rules = run_with_current_keys(directory, async |context, directory| {
        let connection = BankConnection::connect(context, directory, Role::Console)?;
        retry_validator_query(output, async || query_validator(&connection, GetRules).await).await
    })?;
    Ok(rules.require_version(RuleVersion::MIN_OPERATIONAL)?)
}

fn check_court_name(court: &str) -> Result<()> {
    let has_other_character = court
        .contains(|character: char| is_control_character(character) || (character.is_whitespace() && character != ' '));
    ensure!(
        CourtKeys::is_valid_name(court) && !has_other_character,
        "court is {court:?}, expected 1 to {MAX_CASE_TEXT_BYTES} bytes with single spaces and no control character"
    );
    Ok(())
}

fn read_resolution(directory: &BankDirectory, path: &Path) -> Result<ResolutionFile> {
    let file: ResolutionFile = files::read_json(path)?;
    let (path, format_version) = (path.display(), file.format_version);
    let (actual, expected) = (file.resolution.content.ledger_id, directory.genesis.get_ledger_id());
    ensure!(format_version == FORMAT_VERSION, "{path} has format_version {format_version}, expected {FORMAT_VERSION}");
    ensure!(actual == expected, "{path} is for ledger {actual}, expected {expected}");
    Ok(file)
}

fn print_resolution(directory: &BankDirectory, resolution: &ApprovedResolution, output: Output) -> Result<()> {
    let content = &resolution.content;
    let change = match &content.action {
        ResolutionAction::SetIssuanceLimit { bank, limit } => {
            format!("Set the issuance limit of bank {bank} to {}", directory.genesis.currency.format_amount(*limit))
        }
        ResolutionAction::ReplaceApprovalKey { bank, approval_key } => {
            format!("Replace the approval key of bank {bank} with {approval_key}")
        }
        ResolutionAction::ReplaceEncryptionKey { bank, .. } => format!("Replace the decryption key of bank {bank}"),
        ResolutionAction::RegisterCourtKey { court, court_key } => format!(
            "Register {court_key} as a key of the court {court:?}.\nIts holder can read the results of that court's \
             orders, so approve only a key that this bank has received from the court itself"
        ),
        ResolutionAction::RemoveCourtKey { court_key } => format!("Remove the court key {court_key}"),
        ResolutionAction::ReplaceMember(replacement) => describe_replacement(replacement),
        ResolutionAction::SetDirectory(services) => format!(
            "Set {}\nNo bank may run a relay or a host, and no operator both. Compare each new fingerprint with its \
             operator's",
            describe_directory(services)
        ),
        ResolutionAction::Reshare => "Refresh the shares of the escrow key".into(),
        ResolutionAction::AddCircuit { transcript_hash, .. } => format!("Add the parameters of {transcript_hash}"),
        ResolutionAction::OpenCeremony { circuit_version, circuit_hash } => {
            format!("Open the ceremony of circuit version {circuit_version}, for the circuit with hash {circuit_hash}")
        }
        ResolutionAction::RetireCircuit { circuit_version } => format!(
            "Retire circuit version {circuit_version}.\nA wallet whose software has none of the remaining circuits \
             cannot pay until it is upgraded"
        ),
        ResolutionAction::ActivateRules { rule_version, height: Height::ZERO } => {
            format!("Activate rule version {rule_version} with the next block")
        }
        ResolutionAction::ActivateRules { rule_version, height } => {
            format!("Activate rule version {rule_version} at height {height}")
        }
    };
    let (id, banks) = (content.compute_approval_digest(), resolution.approvals.list_banks());
    let deadline = septet_evidence::format_time(content.approval_deadline_ms);
    let numbers = Vec::from_iter(banks.iter().map(|bank| bank.get()));
    output.print(
        &json!({ "id": id, "content": content, "approving_banks": banks }),
        format_args!("{change}.\nResolution   {id}\nExpires      {deadline}\nApproved by  {numbers:?} (unverified)"),
    )
}

impl ProposalOptions {
    pub fn check_output_path(&self) -> Result<()> {
        ensure!(!self.output.exists(), "{} exists; select another --output", self.output.display());
        Ok(())
    }

    /// Writes and prints a resolution. `create_action` receives its approval deadline in Unix milliseconds.
    pub fn write_proposal(
        &self,
        directory: &BankDirectory,
        create_action: impl FnOnce(u64) -> ResolutionAction,
        output: Output,
    ) -> Result<()> {
        self.check_output_path()?;
        let approval_deadline_ms = fetch_ledger_time_ms(directory)? + Resolution::APPROVAL_PERIOD_MS;
        let action = create_action(approval_deadline_ms);
        let content = Resolution { ledger_id: directory.genesis.get_ledger_id(), approval_deadline_ms, action };
        let request_signature = match content.action {
            ResolutionAction::ReplaceApprovalKey { .. } => {
                Some(directory.read_signing_key(Role::Console)?.sign(&compute_request_digest(&content)))
            }
            _ => None,
        };
        let resolution = Approved { content, approvals: Default::default() };
        let file = ResolutionFile { format_version: FORMAT_VERSION, resolution, request_signature };
        files::write_json(&self.output, &file)?;
        print_resolution(directory, &file.resolution, output)
    }
}

impl Proposal {
    fn run(&self, output: Output) -> Result<()> {
        let (Self::Reshare(options)
        | Self::Member { options, .. }
        | Self::Successor(options)
        | Self::IssuanceLimit { options, .. }
        | Self::ApprovalKey(options)
        | Self::CourtKey { options, .. }
        | Self::CourtKeyRemoval { options, .. }
        | Self::Ceremony { options, .. }
        | Self::CircuitRetirement { options, .. }
        | Self::Directory { options, .. }
        | Self::Rules { options, .. }) = self;
        let directory = options.bank.open()?;
        let action = match self {
            Self::Member { changes, .. } => return changes.write_proposal(&directory, options, output),
            Self::Successor(_) => return propose_successor(&directory, options, output),
            Self::Directory { changes, .. } => ResolutionAction::SetDirectory(changes.create_directory(&directory)?),
            Self::Reshare(_) => ResolutionAction::Reshare,
            Self::IssuanceLimit { bank, limit, .. } => ResolutionAction::SetIssuanceLimit {
                bank: *bank,
                limit: directory.genesis.currency.parse_amount(limit)?,
            },
            &Self::Rules { rule_version, height, .. } => {
                let rule_version = RuleVersion(rule_version);
                check_rule_version(rule_version)?;
                ResolutionAction::ActivateRules { rule_version, height: Height(height.unwrap_or_default()) }
            }
            Self::CourtKey { court, court_key, .. } => {
                check_court_name(court)?;
                ResolutionAction::RegisterCourtKey { court: court.clone(), court_key: *court_key }
            }
            &Self::CourtKeyRemoval { court_key, .. } => ResolutionAction::RemoveCourtKey { court_key },
            &Self::Ceremony { circuit_version, circuit, .. } => {
                ResolutionAction::OpenCeremony { circuit_version, circuit_hash: circuit.to_circuit().hash }
            }
            &Self::CircuitRetirement { circuit_version, .. } => ResolutionAction::RetireCircuit { circuit_version },
            Self::ApprovalKey(_) => {
                let seed = SecretStore::generate_owned_seed(
                    SecretName::Approval,
                    Some(directory.get_bank()),
                    &mut rand::rng(),
                );
                let approval_key = SigningKey::from_seed(&seed).get_public_key();
                directory.secrets.stage_seed(SecretName::Approval, &seed)?;
                ResolutionAction::ReplaceApprovalKey { bank: directory.get_bank(), approval_key }
            }
        };
        options.write_proposal(&directory, |_| action, output)
    }
}

#[derive(Clone, Copy, ValueEnum)]
pub enum CircuitName {
    Payment,
    Account,
    Sweep,
}

impl CircuitName {
    /// Returns the newest circuit of this kind.
    fn to_circuit(self) -> Circuit {
        match self {
            Self::Payment => Circuit::FIRST,
            Self::Account => Circuit::ACCOUNT,
            Self::Sweep => Circuit::SWEEP,
        }
    }
}

async fn query_validator<Q: TypedQuery>(connection: &BankConnection, query: Q) -> Result<Q::Output> {
    let result = connection.validator.run_query(query, COMMIT_TIMEOUT).await;
    result.context("this bank's validator does not answer; see `septet bank status`")
}

/// Repeats `query` for up to [`COMMIT_TIMEOUT`] while the validator fails, as it does at each change of the committee.
async fn retry_validator_query<T>(output: Output, query: impl AsyncFn() -> Result<T>) -> Result<T> {
    let (deadline, mut is_first_failure) = (Instant::now() + COMMIT_TIMEOUT, true);
    loop {
        match query().await {
            Err(error) if error.is::<ValidatorError>() && Instant::now() < deadline => {
                if std::mem::take(&mut is_first_failure) {
                    output.print_notice(format_args!("Retrying for up to {COMMIT_TIMEOUT:?}: {error:#}"));
                }
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
            result => return result,
        }
    }
}

pub(super) async fn fetch_parameters(
    directory: &BankDirectory,
    connection: &BankConnection,
) -> Result<PublicParameters> {
    let status = query_validator(connection, GetStatus).await?;
    let mut committees = directory.committees.clone();
    septet_evidence::update_committees(&connection.validator, &mut committees).await?;
    status.verify(&committees)?;
    Ok(status.parameters)
}

/// Installs the approval key that the ledger lists, as the console does too, and returns whether this machine has it.
async fn install_approval_key(directory: &BankDirectory, connection: &BankConnection) -> Result<bool> {
    let parameters = fetch_parameters(directory, connection).await?;
    let expected = parameters.approval_keys[directory.get_bank().to_index()];
    directory.secrets.install_approval_key(&expected)?;
    Ok(directory.secrets.read_approval_key().is_ok_and(|key| key.get_public_key() == expected))
}

/// Returns the key with which to approve `resolution`. If the ledger may already list a staged one, it asks the ledger.
fn select_approval_key(directory: &BankDirectory, resolution: &Resolution) -> Result<SigningKey> {
    let proposed_key = match &resolution.action {
        ResolutionAction::ReplaceApprovalKey { approval_key, .. } => Some(*approval_key),
        _ => resolution.get_replacement().and_then(|replacement| replacement.keys.approval_key),
    };
    // The prefix covers the installed key, and the staged ones of every release.
    let mut keys = SecretStore::read_seed_files(&directory.secrets.get_role_directory(Role::Console), "approval")?;
    keys.retain(|seed| Some(SigningKey::from_seed(seed).get_public_key()) != proposed_key);
    if keys.len() > 1 {
        let is_installed = run_with_current_keys(directory, async |context, directory| {
            let connection = BankConnection::connect(context, directory, Role::Console)?;
            let validators = connect_validators(context, directory, &directory.read_signing_key(Role::Console)?);
            let fetch_checkpoint =
                || async { anyhow::Ok(query_validator(&connection, GetStatus).await?.certified_checkpoint.checkpoint) };
            wait_for_current_ledger(&validators, fetch_checkpoint).await??;
            install_approval_key(directory, &connection).await
        });
        let context = "this bank has proposed a new approval key, and only the ledger tells which key counts";
        ensure!(
            is_installed.context(context)?,
            "this machine lacks the approval key that the ledger lists; restore it with `septet key restore`"
        );
    }
    directory.secrets.read_approval_key()
}

fn submit_resolution(options: &FileOptions, other_files: &[PathBuf], output: Output) -> Result<()> {
    let directory = options.bank.open()?;
    let Approved { content, approvals } = read_resolution(&directory, &options.file)?.resolution;
    let mut candidates = Vec::from_iter(approvals.0);
    for path in other_files {
        let copy = read_resolution(&directory, path)?.resolution;
        ensure!(copy.content == content, "{} holds another resolution", path.display());
        candidates.extend(copy.approvals.0);
    }
    let count = BTreeSet::from_iter(candidates.iter().map(|(bank, _)| bank)).len();
    // Another bank may have committed this bank's new key and withheld the approvals. A duplicate needs none.
    let replaces_own_key =
        matches!(content.action, ResolutionAction::ReplaceApprovalKey { bank, .. } if bank == directory.get_bank());
    ensure!(count >= QUORUM || replaces_own_key, "the resolution has {count} approvals, expected at least {QUORUM}");
    check_active_rules(&directory, &content.action, output)?;
    // The change for which the validator restarts may have replaced this bank's own keys or addresses.
    let (keys, directory) = run_with_current_keys(&directory, async |context, directory| {
        let connection = BankConnection::connect(context, directory, Role::Console)?;
        let parameters = retry_validator_query(output, async || fetch_parameters(directory, &connection).await).await?;
        Ok((parameters.approval_keys, BankDirectory::open(&directory.path)?))
    })?;
    let digest = content.compute_approval_digest();
    let is_valid = |(bank, signature): &(BankId, Signature)| keys[bank.to_index()].verify(&digest, signature);
    let mut approvals: BankSignatures = candidates.iter().copied().filter(is_valid).collect();
    let mut failure_context = "the resolution is not committed".to_owned();
    if !approvals.has_quorum() {
        // The resolution may have been committed before an approval key changed, so the ledger still decides.
        candidates.retain(|(bank, _)| !approvals.0.contains_key(bank));
        let numbers = Vec::from_iter(BTreeSet::from_iter(candidates.iter().map(|(bank, _)| bank.get())));
        if !numbers.is_empty() {
            failure_context += &format!(", and the approvals of banks {numbers:?} are invalid");
        }
        approvals.0.extend(candidates);
    }
    let operation = Operation::Resolution(Approved { content: content.clone(), approvals });
    // Another resolution can replace this bank's keys meanwhile. Submitting this one again is harmless.
    let sequence = run_with_current_keys(&directory, async |context, directory| {
        let submit = async {
            let connection = BankConnection::connect(context, directory, Role::Console)?;
            let result = connection.workers.submit_operation(operation.clone(), COMMIT_TIMEOUT).await;
            let failure_context = match result {
                Err(SubmitError::Timeout(_)) => {
                    "the resolution may still commit; repeat this command to learn its result"
                }
                _ => &failure_context,
            };
            Ok(result.context(failure_context.to_owned())?.entry.sequence)
        };
        // After a change of the committee, the processes start again and install their own keys.
        tokio::select! {
            biased;
            result = wait_for_change(directory, &content), if content.get_replacement().is_some() => result,
            result = submit => result,
        }
    })?;
    let is_key_installed = replaces_own_key && {
        let directory = BankDirectory::open(&directory.path)?;
        BankConnection::run(&directory, Role::Console, async |connection| {
            retry_validator_query(output, async || install_approval_key(&directory, &connection).await).await
        })?
    };
    let note = if is_key_installed { " The new approval key is installed; run `septet key backup`." } else { "" };
    output.print(
        &json!({ "sequence": sequence, "is_approval_key_installed": is_key_installed }),
        format_args!("Committed at sequence number {sequence}.{note}"),
    )
}

fn print_rules(directory: &BankDirectory, output: Output) -> Result<()> {
    let rules =
        BankConnection::run(directory, Role::Console, async |connection| query_validator(&connection, GetRules).await)?;
    let pending =
        rules.pending.map_or("none".into(), |next| format!("{} at height {}", next.rule_version, next.height));
    output.print(
        &json!({ "current": rules.current, "pending": rules.pending, "latest_supported": RuleVersion::LATEST }),
        format_args!(
            "In force       {}\nScheduled      {pending}\nThis software  1 to {}",
            rules.current,
            RuleVersion::LATEST
        ),
    )
}

fn print_court_keys(directory: &BankDirectory, output: Output) -> Result<()> {
    let query_keys = async |connection| query_validator(&connection, GetCourtKeys).await;
    let court_keys = BankConnection::run(directory, Role::Console, query_keys)?;
    let courts = court_keys.get_courts();
    let lines: String = courts.iter().map(|(court_key, court)| format!("{court_key}  {court:?}\n")).collect();
    output.print(&json!({ "courts_by_key": courts }), format_args!("{lines}Registered keys: {}", courts.len()))
}

impl ResolutionCommand {
    pub fn run(self, output: Output) -> Result<()> {
        let options = match &self {
            Self::Propose(proposal) => return proposal.run(output),
            Self::Submit { options, other_files } => return submit_resolution(options, other_files, output),
            Self::ShowRules(bank) => return print_rules(&bank.open()?, output),
            Self::ShowCourtKeys(bank) => return print_court_keys(&bank.open()?, output),
            Self::Show(options) | Self::Approve { options, .. } => options,
        };
        let directory = options.bank.open()?;
        let mut file = read_resolution(&directory, &options.file)?;
        file.check_approvable(&directory)?;
        if let Self::Approve { expected_id, .. } = self {
            check_resolution_id(&file.resolution.content, expected_id)?;
            let content = &file.resolution.content;
            check_active_rules(&directory, &content.action, output)?;
            let approval = content.sign_approval(&select_approval_key(&directory, content)?);
            file.resolution.approvals.0.insert(directory.get_bank(), approval);
            files::write_json(&options.file, &file)?;
        }
        print_resolution(&directory, &file.resolution, output)
    }
}
