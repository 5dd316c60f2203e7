//! `septet service-account`.

use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use septet_console::{
    Credentials,
    model::{NewServiceAccount, Scope, Secret, normalize_username},
};
use septet_crypto::Digest;
use serde_json::json;

use super::{
    console_access::{CredentialsOption, create_enum_parser},
    officer::ConsoleOptions,
};
use crate::output::Output;

const TOKEN_BYTES: usize = 32;

#[derive(Args)]
pub struct ServiceAccountCommand {
    #[command(flatten)]
    credentials: CredentialsOption,
    #[command(subcommand)]
    action: Action,
}

#[derive(Subcommand)]
enum Action {
    /// On the program's machine: write a new token to the credentials file, and print its fingerprint
    CreateToken {
        /// The name of the service account
        username: String,
        #[command(flatten)]
        console: ConsoleOptions,
    },
    /// Create the account of a token, which `septet officer confirm` then activates (administrator)
    Add {
        /// The name of the service account
        username: String,
        /// What it may do, separated by commas; this cannot change later
        #[arg(long, required = true, value_delimiter = ',', value_parser = create_enum_parser(Scope::ALL))]
        scopes: Vec<Scope>,
        /// The fingerprint that `create-token` has printed
        #[arg(long)]
        fingerprint: Digest,
    },
}

impl ServiceAccountCommand {
    pub async fn run(self, output: Output) -> Result<()> {
        match self.action {
            Action::CreateToken { username, console } => {
                let path = self.credentials.get_path()?;
                ensure!(!path.exists(), "{} already exists; select another credentials file", path.display());
                let credentials = Credentials {
                    format_version: Credentials::FORMAT_VERSION,
                    console_url: console.url,
                    ca_certificate: console.ca_certificate,
                    username: normalize_username(&username)?,
                    api_token: Secret::generate(TOKEN_BYTES),
                    password: None,
                    totp_secret: None,
                };
                credentials.write(path)?;
                let fingerprint = credentials.api_token.compute_fingerprint();
                let text = format!(
                    "Wrote {}. Give this fingerprint to an administrator, and separately to the auditor who confirms the \
                     account:\n{fingerprint}",
                    path.display()
                );
                output.print(&json!({ "path": path, "fingerprint": fingerprint }), text)
            }
            Action::Add { username, scopes, fingerprint } => {
                let account = NewServiceAccount { username, scopes, fingerprint };
                self.credentials.create_client()?.add_service_account(&account).await?;
                let text = format!(
                    "Added {0}. It works once an auditor or another administrator has run\n\
                     septet officer confirm {0} --enrollment-code FINGERPRINT",
                    account.username
                );
                output.print(&account, text)
            }
        }
    }
}
