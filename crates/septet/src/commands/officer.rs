//! `septet officer`.

use std::{
    fs::File,
    io::{BufReader, IsTerminal as _, Write as _},
    path::{Path, PathBuf},
};

use anyhow::{Context as _, Result, anyhow, bail, ensure};
use clap::{Args, Subcommand};
use septet_config::BankDirectory;
use septet_console::{
    ConsoleClient, Credentials, generate_totp_code,
    model::{
        AuditEntry, AuditHead, EXPORT_LOG_ACTION, IssuedToken, MISSING_ENTRIES_ACTION, NewOfficer, OfficerRole,
        PENDING_REVOCATION_WARNING, PasswordChange, Secret, SignInRequest, TokenRequest, format_scopes,
    },
    provision_officer,
    time::format_time,
};
use septet_crypto::{BankId, Digest};
use serde_json::json;

use super::console_access::{CredentialsOption, create_enum_parser, format_table, save_download};
use crate::output::Output;

const ENTRIES_PER_CHECK: usize = 10_000;

#[derive(Args)]
pub struct OfficerCommand {
    #[command(flatten)]
    credentials: CredentialsOption,
    #[command(subcommand)]
    action: Action,
}

#[derive(Subcommand)]
enum Action {
    /// Exchange a password and a TOTP code for an API token, and write the credentials file
    SignIn(SignInOptions),
    /// Revoke the API token of the credentials file
    SignOut,
    /// Change the officer's own password, and revoke the officer's other tokens and sessions
    ChangePassword,
    /// Create or recover an officer on the console's machine, and write random credentials to the credentials file
    Provision(ProvisionOptions),
    /// Print a provisioned officer's URL, username, password and current TOTP code
    ShowSignIn,
    /// Create an officer, and print the link on which the officer sets credentials (administrator)
    Invite(OfficerOptions),
    /// List the bank's officers (administrator, auditor)
    List,
    /// Activate an officer who has used an invitation (auditor, or an administrator other than the inviter)
    Confirm {
        /// The officer's username
        username: String,
        /// The code that the console showed after enrollment. Get it from the officer in person. For a service
        /// account, it is the fingerprint, from the program's owner
        #[arg(long)]
        enrollment_code: String,
    },
    /// Revoke an officer's credentials, and print a new invitation link (administrator)
    Reset {
        /// The officer's username
        username: String,
    },
    /// Revoke the credentials of an officer or a service account (administrator)
    Disable {
        /// The officer's username
        username: String,
    },
    /// Download the audit log (auditor)
    ExportLog {
        /// The file to write
        #[arg(long = "output", value_name = "FILE")]
        output_path: PathBuf,
    },
    /// Have the console verify its audit log, and compare it with its anchor on the ledger (auditor)
    CheckLog(GapOptions),
    /// Verify an exported audit log offline
    VerifyLog(VerifyLogOptions),
}

#[derive(Args)]
struct OfficerOptions {
    /// The officer's username
    username: String,
    /// The officer's role, which cannot change later
    #[arg(long, value_parser = create_enum_parser(OfficerRole::ALL))]
    role: OfficerRole,
}

#[derive(Args)]
pub(super) struct ConsoleOptions {
    /// The console's base URL
    #[arg(long)]
    pub url: String,
    /// A PEM file with the issuer of the console's TLS certificate, if the system does not trust it
    #[arg(long, value_name = "FILE", value_parser = |path: &str| std::path::absolute(path))]
    pub ca_certificate: Option<PathBuf>,
}

#[derive(Args)]
struct SignInOptions {
    /// The officer's username; the password and the code are prompted for, or read as two lines of standard input
    username: String,
    #[command(flatten)]
    console: ConsoleOptions,
    /// The token's lifetime, up to one year
    #[arg(long, default_value_t = 12)]
    lifetime_hours: u32,
}

#[derive(Args)]
struct ProvisionOptions {
    #[command(flatten)]
    officer: OfficerOptions,
    /// The bank's directory
    #[arg(long, env = "SEPTET_BANK_DIRECTORY")]
    directory: PathBuf,
    #[command(flatten)]
    console: ConsoleOptions,
}

#[derive(Args)]
struct GapOptions {
    /// The number of an entry that reports lost entries, if a known restore explains them; may be repeated
    #[arg(long = "accept-gap", value_name = "NUMBER")]
    accepted_gaps: Vec<u64>,
}

#[derive(Args)]
struct VerifyLogOptions {
    #[command(flatten)]
    gap_options: GapOptions,
    /// The exported log
    log: PathBuf,
    #[command(flatten)]
    genesis: super::audit::GenesisOption,
    /// The number of the bank whose log it is
    #[arg(long)]
    bank: BankId,
    /// The last hash of an earlier verification; with it, the check does not rely on the console to report removed final entries
    #[arg(long, value_name = "HASH")]
    expected_hash: Option<Digest>,
}

impl OfficerCommand {
    pub async fn run(self, output: Output) -> Result<()> {
        let create_client = || self.credentials.create_client();
        match self.action {
            Action::SignIn(options) => options.sign_in(self.credentials.get_path()?, output).await,
            Action::SignOut => {
                create_client()?.revoke_token().await?;
                output.print(&json!({ "is_revoked": true }), "The API token is revoked.")
            }
            Action::ChangePassword => change_password(self.credentials.get_path()?, output).await,
            Action::Provision(options) => options.provision_officer(self.credentials.get_path()?, output),
            Action::ShowSignIn => print_sign_in(Credentials::read(self.credentials.get_path()?)?, output),
            Action::Invite(OfficerOptions { username, role }) => {
                let client = create_client()?;
                print_invitation(&client, &client.invite_officer(&NewOfficer { username, role }).await?, output)
            }
            Action::List => list_officers(&create_client()?, output).await,
            Action::Confirm { username, enrollment_code } => {
                create_client()?.confirm_officer(&username, enrollment_code).await?;
                output.print(&json!({ "username": username }), format_args!("Officer {username} can sign in."))
            }
            Action::Reset { username } => {
                let client = create_client()?;
                print_invitation(&client, &client.reset_officer(&username).await?, output)?;
                warn_of_pending_revocation(&client).await
            }
            Action::Disable { username } => {
                create_client()?.disable_officer(&username).await?;
                output.print(&json!({ "username": username }), format_args!("Officer {username} is disabled."))
            }
            Action::ExportLog { output_path } => {
                let client = create_client()?;
                save_download(&output_path, output, async |file| client.download_audit_log(file).await).await
            }
            Action::CheckLog(gap_options) => {
                let verification = create_client()?.verify_audit_log().await?;
                let anchor = verification
                    .anchor
                    .map_or("no anchor on the ledger matches them yet".into(), |anchor| anchor.to_string());
                let text = format!("All {} stored entries are valid, and {anchor}.", verification.head.entry_count);
                output.print(&verification, text)?;
                gap_options.check_gaps(&verification.gaps)
            }
            Action::VerifyLog(options) => options.verify_log(output),
        }
    }
}

fn read_secret(prompt: &str) -> Result<Secret> {
    if std::io::stdin().is_terminal() {
        return Ok(crate::prompt::prompt_secret(&format!("{prompt}: "))?.to_string().into());
    }
    Ok(std::io::stdin().lines().next().with_context(|| format!("standard input has no line for {prompt:?}"))??.into())
}

async fn change_password(path: &Path, output: Output) -> Result<()> {
    let credentials = Credentials::read(path)?;
    let (password, new_password) = (read_secret("Current password")?, read_secret("New password")?);
    ensure!(read_secret("Repeat the password")?.expose() == new_password.expose(), "the two new passwords differ");
    let change = PasswordChange { password, new_password, code: read_secret("TOTP code")? };
    let client = ConsoleClient::new(&credentials)?;
    client.change_password(&change).await?;
    if credentials.password.is_some() {
        Credentials { password: Some(change.new_password), ..credentials }.write(path)?;
    }
    output.print(&json!({ "is_changed": true }), "The password is changed.")?;
    warn_of_pending_revocation(&client).await
}

async fn warn_of_pending_revocation(client: &ConsoleClient) -> Result<()> {
    if client.get_profile().await.is_ok_and(|profile| profile.has_pending_revocation) {
        writeln!(std::io::stderr(), "warning: {PENDING_REVOCATION_WARNING}")?;
    }
    Ok(())
}

impl SignInOptions {
    async fn sign_in(self, path: &Path, output: Output) -> Result<()> {
        let has_factors = path.exists() && Credentials::read(path)?.totp_secret.is_some();
        ensure!(!has_factors, "{} holds a password and a TOTP secret; select another file", path.display());
        let sign_in = SignInRequest {
            username: self.username.clone(),
            password: read_secret("Password")?,
            code: read_secret("TOTP code")?,
        };
        let mut credentials = Credentials {
            format_version: Credentials::FORMAT_VERSION,
            console_url: self.console.url,
            ca_certificate: self.console.ca_certificate,
            username: self.username,
            api_token: Secret::default(),
            password: None,
            totp_secret: None,
        };
        let request = TokenRequest { sign_in, lifetime_hours: self.lifetime_hours };
        let IssuedToken { token, expires_ms } = ConsoleClient::new(&credentials)?.create_token(&request).await?;
        credentials.api_token = token;
        credentials.write(path)?;
        let text = format!("Wrote {}, valid until {}.", path.display(), format_time(expires_ms));
        output.print(&json!({ "path": path, "expires_ms": expires_ms }), text)
    }
}

impl ProvisionOptions {
    fn provision_officer(self, path: &Path, output: Output) -> Result<()> {
        ensure!(!path.exists(), "{} already exists", path.display());
        let directory = BankDirectory::open(&self.directory)?;
        let mut credentials =
            provision_officer(&directory, &self.console.url, &self.officer.username, self.officer.role)?;
        credentials.ca_certificate = self.console.ca_certificate;
        credentials.write(path)?;
        print_sign_in(credentials, output)
    }
}

fn print_sign_in(credentials: Credentials, output: Output) -> Result<()> {
    let Credentials { console_url, username, password, totp_secret, .. } = credentials;
    let (password, totp_secret) = password.zip(totp_secret).context("the credentials file has an API token only")?;
    let code = generate_totp_code(&totp_secret)?;
    let [password, totp_secret, code] = [&password, &totp_secret, &code].map(Secret::expose);
    output.print(
        &json!({ "console_url": console_url, "username": username, "password": password,
                 "totp_secret": totp_secret, "code": code }),
        format_args!(
            "URL          {console_url}\nUsername     {username}\nPassword     {password}\n\
             Code         {code} (valid once, for 30 seconds)\nTOTP secret  {totp_secret} (for an authenticator app)"
        ),
    )
}

fn print_invitation(client: &ConsoleClient, invitation: &IssuedToken, output: Output) -> Result<()> {
    let url = client.format_invitation_url(invitation);
    let text =
        format!("Give the officer this link. It works once, until {}.\n{url}", format_time(invitation.expires_ms));
    output.print(&json!({ "url": url, "expires_ms": invitation.expires_ms }), text)
}

async fn list_officers(client: &ConsoleClient, output: Output) -> Result<()> {
    let officers = client.list_officers().await?;
    let rows = officers.iter().map(|officer| {
        let last_sign_in = officer.last_sign_in_ms.map_or_else(|| "never".into(), format_time);
        let access = officer
            .expires_ms
            .map(|time_ms| format!("{} until {}", format_scopes(&officer.scopes), format_time(time_ms)));
        [
            officer.username.clone(),
            officer.role.to_string(),
            officer.status.to_string(),
            last_sign_in,
            access.unwrap_or_default(),
        ]
    });
    output.print(&officers, format_table(["USERNAME", "ROLE", "STATUS", "LAST SIGN-IN", "SCOPES"], rows))
}

impl GapOptions {
    /// Fails if one of `gaps` is not accepted.
    fn check_gaps(&self, gaps: &[AuditEntry]) -> Result<()> {
        match gaps.iter().find(|gap| !self.accepted_gaps.contains(&gap.number)) {
            Some(AuditEntry { number, detail, .. }) => bail!(
                "entries before entry {number} were removed: {detail}; if a restore explains it, add `--accept-gap {number}`"
            ),
            None => Ok(()),
        }
    }
}

impl VerifyLogOptions {
    fn verify_log(self, output: Output) -> Result<()> {
        let committees = self.genesis.read_committees()?;
        let genesis = committees.get_genesis();
        let mut console_keys = AuditHead::list_console_keys(&committees, self.bank);
        let describe_failure = || format!("cannot read the audit log {}", self.log.display());
        let reader = BufReader::new(File::open(&self.log).with_context(describe_failure)?);
        let mut entries = serde_json::Deserializer::from_reader(reader).into_iter::<AuditEntry>().peekable();
        let (mut head, mut has_expected_hash) = (AuditHead::new(genesis, self.bank), self.expected_hash.is_none());
        let mut export_time_ms = None;
        while entries.peek().is_some() {
            let chunk: Vec<_> =
                entries.by_ref().take(ENTRIES_PER_CHECK).collect::<Result<_, _>>().with_context(describe_failure)?;
            let result = head.verify_entries(&mut console_keys, &chunk);
            result
                .map_err(|error| anyhow!("{error}; a console key that is newer than the genesis needs --committees"))?;
            let gaps: Vec<_> = chunk.iter().filter(|entry| entry.action == MISSING_ENTRIES_ACTION).cloned().collect();
            self.gap_options.check_gaps(&gaps)?;
            has_expected_hash |= chunk.iter().any(|entry| Some(entry.hash) == self.expected_hash);
            export_time_ms = chunk.last().filter(|entry| entry.action == EXPORT_LOG_ACTION).map(|entry| entry.time_ms);
        }
        ensure!(head.entry_count > 0, "the log is empty");
        ensure!(
            console_keys.len() == 1 || self.expected_hash == Some(head.hash),
            "a replaced console key signed the last entry; export the log again, or give its hash as --expected-hash"
        );
        ensure!(has_expected_hash, "no entry has the expected hash: the log was truncated or replaced");
        ensure!(
            export_time_ms.is_some() || self.expected_hash == Some(head.hash),
            "the log is truncated: its last entry is not that of an export; export the log again, or give the last \
             entry's hash as --expected-hash"
        );
        let scope = export_time_ms.map(|time_ms| format!(" up to the export of {}", format_time(time_ms)));
        output.print(
            &head,
            format_args!(
                "All {} entries are valid{}. Keep the last hash for the next check:\n{}",
                head.entry_count,
                scope.unwrap_or_default(),
                head.hash
            ),
        )
    }
}
