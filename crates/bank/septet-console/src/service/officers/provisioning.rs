//! Creates officers directly in a bank's directory: the first administrator, and the officers of a test network.

use anyhow::{Context as _, Result};
use septet_config::{BankDirectory, files};
use septet_ledger::Role;

use super::{
    administration::{insert_officer, replace_credentials},
    sign_in::{MAX_TOKEN_LIFETIME_HOURS, StoredFactors},
    tokens::{TOKEN_BYTES, TokenKind, insert_token},
    totp,
};
use crate::{
    Credentials,
    error::require,
    model::{AuditHead, OfficerRole, OfficerStatus, Secret, normalize_username},
    service::{
        audit::{AuditWriter, check_last_signer},
        recovery::check_database_file,
    },
    storage::{RowExt as _, Storage},
    time::HOUR_MS,
};

const PASSWORD_BYTES: usize = 12;

fn generate_credentials(console_url: &str, username: &str) -> Result<Credentials> {
    Ok(Credentials {
        format_version: Credentials::FORMAT_VERSION,
        console_url: console_url.to_owned(),
        ca_certificate: None,
        username: normalize_username(username)?,
        api_token: Secret::generate(TOKEN_BYTES),
        password: Some(Secret::generate(PASSWORD_BYTES)),
        totp_secret: Some(totp::generate_secret()),
    })
}

fn store_officers(directory: &BankDirectory, officers: &[(OfficerRole, Credentials)]) -> Result<()> {
    let storage = Storage::open(directory)?;
    let console_key = directory.read_signing_key(Role::Console)?;
    let log = AuditWriter { key: &console_key, empty_head: AuditHead::new(&directory.genesis, directory.get_bank()) };
    let console_keys = AuditHead::list_console_keys(&directory.committees, directory.get_bank());
    storage.records.read(|connection| check_last_signer(connection, &console_keys))?;
    check_database_file(directory, &storage, &log)?;
    Ok(storage.records.write(|connection| {
        for (role, Credentials { username, api_token, password, totp_secret, .. }) in officers {
            let (password, totp_secret) =
                password.as_ref().zip(totp_secret.as_ref()).context("password or totp_secret is missing")?;
            insert_officer(connection, username, *role)?;
            let stored_role: OfficerRole =
                connection.query_one("SELECT role FROM officers WHERE username = ?", [username], |row| {
                    row.parse_column("role")
                })?;
            require!(
                stored_role == *role,
                Conflict,
                "officer {username:?} has the role {stored_role}, which cannot change"
            );
            let factors = StoredFactors::new(password, totp_secret)?;
            replace_credentials(connection, username, OfficerStatus::Active, Some(&factors))?;
            let sql = "UPDATE officers SET is_newly_provisioned = is_restored OR file_identity IS NULL
                       FROM console_state WHERE username = ?";
            connection.execute(sql, [username])?;
            insert_token(
                connection,
                TokenKind::Api,
                username,
                api_token.clone(),
                u64::from(MAX_TOKEN_LIFETIME_HOURS) * HOUR_MS,
            )?;
            log.append_entry(connection, ["(operator)", "provision_officer", username, &role.to_string()])?;
        }
        Ok(())
    })?)
}

/// Creates an officer with random credentials, or replaces the credentials of an existing one.
///
/// The console may be running. The API token is valid for one year.
pub fn provision_officer(
    directory: &BankDirectory,
    console_url: &str,
    username: &str,
    role: OfficerRole,
) -> Result<Credentials> {
    let credentials = generate_credentials(console_url, username)?;
    store_officers(directory, &[(role, credentials.clone())])?;
    Ok(credentials)
}

/// Creates one officer per role, and saves their random credentials at [`Credentials::get_test_officer_path`].
///
/// Existing files are reused, so that the same credentials work again after the bank's data has been deleted.
pub fn provision_test_officers(directory: &BankDirectory, console_url: &str) -> Result<()> {
    let mut officers = Vec::new();
    for &role in OfficerRole::ALL {
        let path = Credentials::get_test_officer_path(&directory.path, role);
        if !path.exists() {
            files::create_private_directory(path.parent().context("the credentials path has no parent")?)?;
            generate_credentials(console_url, &format!("{role}-1"))?.write(&path)?;
        }
        officers.push((role, Credentials::read(&path)?));
    }
    store_officers(directory, &officers)
}

/// Returns the current code of the Base32 `totp_secret`, as an authenticator app would.
pub fn generate_totp_code(totp_secret: &Secret) -> Result<Secret> {
    Ok(totp::generate_code(totp_secret)?)
}
