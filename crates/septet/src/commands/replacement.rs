//! Builds, checks and describes the resolutions that replace a member of the committee.

use super::resolution::ProposalOptions;
use crate::output::Output;
use anyhow::{Context, Result, ensure};
use clap::{Args, ValueEnum};
use septet_api::{ApiClient, ClientOptions};
use septet_config::{BankAddresses, BankDirectory, DescriptorFile, SecretName, SecretStore};
use septet_crypto::SigningKey;
use septet_escrow::ResultSecretKey;
use septet_ledger::{Endpoints, MemberReplacement, NewKeys, Resolution, ResolutionAction, Role, Sequence};
use std::{collections::BTreeSet, path::PathBuf, time::Duration};

const POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
enum KeyKind {
    Consensus,
    Worker,
    Custodian,
    Console,
    Approval,
    Result,
}

#[derive(Args)]
#[group(required = true)]
pub struct MemberChanges {
    /// The keys to generate. `septet key propose` replaces the decryption key
    #[arg(long, value_delimiter = ',')]
    keys: Vec<KeyKind>,
    /// The bank's new name
    #[arg(long)]
    name: Option<String>,
    /// A descriptor.json whose addresses, wallet URLs and TLS certificate are published. Its keys are ignored
    #[arg(long, value_name = "FILE")]
    addresses: Option<PathBuf>,
}

impl MemberChanges {
    /// Stages the new keys in `directory`, and writes the resolution that lists them.
    pub fn write_proposal(&self, directory: &BankDirectory, options: &ProposalOptions, output: Output) -> Result<()> {
        let mut replacement = MemberReplacement { name: self.name.clone(), ..start_replacement(directory) };
        if let Some(path) = &self.addresses {
            let file = DescriptorFile::read(path)?;
            let (actual, expected) = (file.descriptor.bank, replacement.bank);
            ensure!(actual == expected, "{} is of bank {actual}, expected {expected}", path.display());
            replacement.endpoints = Some(convert_to_endpoints(file));
        }
        let (mut seeds, mut signers) = (Vec::new(), Vec::new());
        let generate_seed = |name| SecretStore::generate_owned_seed(name, Some(directory.get_bank()), &mut rand::rng());
        for kind in BTreeSet::from_iter(&self.keys) {
            let keys = &mut replacement.keys;
            let (name, public_key) = match kind {
                KeyKind::Consensus => (SecretName::Link(Role::Validator), &mut keys.consensus_key),
                KeyKind::Worker => (SecretName::Link(Role::Worker), &mut keys.worker_key),
                KeyKind::Custodian => (SecretName::Link(Role::Custodian), &mut keys.custodian_key),
                KeyKind::Console => (SecretName::Link(Role::Console), &mut keys.console_key),
                KeyKind::Approval => (SecretName::Approval, &mut keys.approval_key),
                KeyKind::Result => {
                    let seed = generate_seed(SecretName::Result);
                    keys.result_key = Some(ResultSecretKey::from_seed(&seed).get_public_key());
                    seeds.push((SecretName::Result, seed));
                    continue;
                }
            };
            let seed = generate_seed(name);
            let signer = SigningKey::from_seed(&seed);
            *public_key = Some(signer.get_public_key());
            signers.push(signer);
            seeds.push((name, seed));
        }
        check_replacement(&replacement)?;
        options.check_output_path()?;
        for (name, seed) in &seeds {
            let context = "cannot stage a key; run this where the secrets of the key's role are";
            let path = directory.secrets.stage_seed(*name, seed).context(context)?;
            eprintln!("Staged {}. Copy it to every machine of its role before the resolution commits.", path.display());
        }
        write_replacement(directory, replacement, &signers, options, output)
    }
}

/// Writes the resolution that gives a bank the name, the addresses and all seven keys of `directory`.
pub fn propose_successor(directory: &BankDirectory, options: &ProposalOptions, output: Output) -> Result<()> {
    let file = DescriptorFile::read(&directory.path.join(DescriptorFile::FILE_NAME))?;
    let (bank, key) = (directory.get_bank(), file.descriptor.consensus_key);
    ensure!(
        directory.committees.get_committees().iter().all(|committee| committee.identify_key(&key).is_none()),
        "a committee has listed the keys in {}; a successor of bank {bank} starts with `septet bank init`",
        directory.path.display()
    );
    let link_keys = Role::ALL.map(|role| directory.secrets.read_signing_key(role));
    let signers: Vec<_> =
        link_keys.into_iter().chain([directory.secrets.read_approval_key()]).collect::<Result<_>>()?;
    let replacement = MemberReplacement {
        name: Some(file.descriptor.name.clone()),
        keys: NewKeys::from(&file.descriptor),
        endpoints: Some(convert_to_endpoints(file)),
        ..start_replacement(directory)
    };
    check_replacement(&replacement)?;
    write_replacement(directory, replacement, &signers, options, output)
}

fn start_replacement(directory: &BankDirectory) -> MemberReplacement {
    let member = directory.get_committee().get_bank(directory.get_bank());
    MemberReplacement::new(member.bank, member.first_epoch, NewKeys::default())
}

fn write_replacement(
    directory: &BankDirectory,
    replacement: MemberReplacement,
    signers: &[SigningKey],
    options: &ProposalOptions,
    output: Output,
) -> Result<()> {
    let ledger_id = directory.genesis.get_ledger_id();
    let create_action =
        |deadline_ms| ResolutionAction::ReplaceMember(replacement.sign(&ledger_id, deadline_ms, signers).into());
    options.write_proposal(directory, create_action, output)
}

fn convert_to_endpoints(DescriptorFile { addresses, wallet_urls, tls_certificate, .. }: DescriptorFile) -> Endpoints {
    Endpoints {
        validator: addresses.validator.to_string(),
        workers: addresses.workers.iter().map(ToString::to_string).collect(),
        custodian: addresses.custodian.to_string(),
        console: addresses.console.to_string(),
        wallet_urls,
        tls_certificate,
    }
}

/// Returns the sequence number of `resolution` once the bank's processes have recorded it as a change.
///
/// A change of the submitter's own keys ends its connections, so the answer to the submission may never arrive.
pub async fn wait_for_change(directory: &BankDirectory, resolution: &Resolution) -> Result<Sequence> {
    loop {
        let committees = BankDirectory::open(&directory.path)?.committees;
        if let Some(change) = committees.get_changes().iter().find(|change| change.resolution.content == *resolution) {
            return Ok(change.certificate.entry.sequence);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Checks the ledger's limits, and that banks and wallets can use the addresses, which the ledger does not parse.
pub fn check_replacement(replacement: &MemberReplacement) -> Result<()> {
    ensure!(replacement.is_valid(), septet_ledger::Rejection::InvalidMember);
    let Some(endpoints) = &replacement.endpoints else { return Ok(()) };
    BankAddresses::from_endpoints(replacement.bank, endpoints, replacement.replaced_epoch)
        .context("the resolution publishes an invalid address")?;
    let options = ClientOptions {
        allow_direct_connection: true,
        root_certificates: endpoints.tls_certificate.clone().map(String::into_bytes),
        ..ClientOptions::default()
    };
    Ok(endpoints.wallet_urls.iter().try_for_each(|url| ApiClient::new(url, &options).map(drop))?)
}

/// Returns the sentences that an operator reads before approving, without the last period.
pub fn describe_replacement(replacement: &MemberReplacement) -> String {
    let MemberReplacement { bank, name, keys, endpoints, .. } = replacement;
    let mut lines = vec![format!("Change the committee's entry of bank {bank}.")];
    lines.extend(name.iter().map(|name| format!("New name     {name:?}")));
    lines.extend(keys.list_ids().map(|(key_name, _)| format!("New key      {key_name}")));
    if let Some(endpoints) = endpoints {
        lines.extend(endpoints.list_peer_addresses().map(|address| format!("Address      {address}")));
        lines.extend(endpoints.wallet_urls.iter().map(|url| format!("Wallet URL   {url}")));
        let root =
            if endpoints.tls_certificate.is_some() { "the certificate in this file" } else { "public authorities" };
        lines.push(format!("TLS root     {root}"));
    }
    lines.extend(keys.needs_resharing().then(|| "It also refreshes the shares of the escrow key.".into()));
    lines.push(format!(
        "Anyone can write such a resolution. Approve it only with the id that the intended operator of bank {bank} \
         has given you over a separate channel"
    ));
    lines.join("\n")
}
