//! `septet genesis`: create and verify a consortium's genesis from public files.

use super::{circuits::describe_circuit, directory::read_entries};
use crate::output::Output;
use anyhow::{Context, Result, anyhow, ensure};
use clap::{Args, Subcommand};
use septet_config::{DescriptorFile, files};
use septet_crypto::{BANK_COUNT, LedgerId};
use septet_ledger::{
    Currency, DirectoryProof, Genesis, GenesisContent, NetworkFile, PlannedCeremony, ServiceDirectory,
};
use serde::Serialize;
use std::{fmt, path::PathBuf};

#[derive(Subcommand)]
pub enum GenesisCommand {
    /// Write genesis.json and the wallets' network.json. The same inputs give every bank the same fingerprint
    Create(CreateOptions),
    /// Check a genesis against the seven descriptors, and print its settings and fingerprint
    Verify(ConsortiumFiles),
}

#[derive(Args)]
pub struct CreateOptions {
    /// The name that wallets and consoles show
    #[arg(long)]
    network_name: String,
    /// ISO 4217 currency code
    #[arg(long)]
    currency: String,
    /// Digits after the decimal separator, for a currency to which ISO 4217 assigns no minor unit
    #[arg(long)]
    decimals: Option<u8>,
    /// Each bank's initial issuance limit, in currency units
    #[arg(long, value_name = "AMOUNT")]
    issuance_limit: String,
    /// Seconds until an unsettled payment expires
    #[arg(long, default_value_t = 3600)]
    anchor_lifetime_s: u32,
    /// An entry file of a bank, a relay or a mailbox host for the service directory. Repeat it for each
    #[arg(long = "directory-entry", value_name = "FILE")]
    directory_entries: Vec<PathBuf>,
    /// Where to write both files
    #[arg(long, default_value = ".")]
    output_directory: PathBuf,
    /// The seven banks' descriptor files, in any order
    #[arg(required = true)]
    descriptors: Vec<PathBuf>,
}

#[derive(Args)]
pub struct ConsortiumFiles {
    /// The genesis file
    #[arg(long, default_value = "genesis.json")]
    genesis: PathBuf,
    /// The seven banks' descriptor files, in any order
    #[arg(required = true)]
    descriptors: Vec<PathBuf>,
}

/// What operators compare to agree that they have the same genesis.
#[derive(Serialize)]
pub struct GenesisSummary<'a> {
    network_name: &'a str,
    ledger_id: LedgerId,
    is_test_network: bool,
}

impl<'a> GenesisSummary<'a> {
    pub fn new(genesis: &'a Genesis) -> Self {
        let is_test_network = genesis.test_network.is_some();
        Self { network_name: &genesis.network_name, ledger_id: genesis.get_ledger_id(), is_test_network }
    }
}

impl fmt::Display for GenesisSummary<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "Network      {}\nFingerprint  {}", self.network_name, self.ledger_id)?;
        if self.is_test_network {
            writeln!(formatter, "TEST NETWORK: one process generated its proof parameters, and could forge payments.")?;
        }
        Ok(())
    }
}

fn read_descriptors(paths: &[PathBuf]) -> Result<[DescriptorFile; BANK_COUNT]> {
    let mut members = paths.iter().map(|path| DescriptorFile::read(path)).collect::<Result<Vec<_>>>()?;
    members.sort_by_key(|member| member.descriptor.bank);
    members.try_into().map_err(|_| anyhow!("got {} descriptor files, expected {BANK_COUNT}", paths.len()))
}

impl ConsortiumFiles {
    /// Reads the `network.json` beside the genesis file, if `genesis` has the hash of a service directory.
    pub fn read_network_with_directory(&self, genesis: &Genesis) -> Result<Option<NetworkFile>> {
        if genesis.directory_hash.is_none() {
            return Ok(None);
        }
        let path = self.genesis.with_file_name("network.json");
        let network: NetworkFile = files::read_json(&path)?;
        let is_complete = network.genesis == *genesis && network.directory.is_some();
        ensure!(is_complete, "{} lacks the service directory of this genesis", path.display());
        Ok(Some(network))
    }

    /// Returns the genesis and the descriptors.
    pub fn read_files(&self) -> Result<(Genesis, [DescriptorFile; BANK_COUNT])> {
        Ok((files::read_json(&self.genesis)?, read_descriptors(&self.descriptors)?))
    }

    /// Returns the genesis and the descriptors, after checking that they name the same keys.
    pub fn read_and_verify(&self) -> Result<(Genesis, [DescriptorFile; BANK_COUNT])> {
        let (genesis, members) = self.read_files()?;
        for (listed, member) in genesis.founding_banks.iter().zip(&members) {
            let (path, bank) = (self.genesis.display(), listed.bank);
            ensure!(*listed == member.descriptor, "bank {bank} in {path} does not match its descriptor file");
        }
        Ok((genesis, members))
    }
}

/// Returns the currency `code` with its minor unit in ISO 4217, in which shops and other programs send their amounts.
fn create_currency(code: &str, requested_decimals: Option<u8>) -> Result<Currency> {
    let code = code.to_uppercase();
    let iso_decimals = iso_currency::Currency::from_code(&code).and_then(|currency| currency.exponent());
    let decimals = (iso_decimals.map(u8::try_from).transpose()?.or(requested_decimals))
        .with_context(|| format!("ISO 4217 has no minor unit for --currency {code}; correct it, or give --decimals"))?;
    if let Some(requested_decimals) = requested_decimals {
        ensure!(
            requested_decimals == decimals,
            "--decimals is {requested_decimals}, but {code} has {decimals} decimals in ISO 4217; omit --decimals"
        );
    }
    Ok(Currency { code, decimals })
}

impl CreateOptions {
    fn write_files(self) -> Result<Genesis> {
        let members = read_descriptors(&self.descriptors)?;
        let currency = create_currency(&self.currency, self.decimals)?;
        let issuance_limit = currency.parse_amount(&self.issuance_limit).context("--issuance-limit is invalid")?;
        let descriptors = members.each_ref().map(|member| member.descriptor.clone());
        let entries = read_entries(&self.directory_entries)?;
        let directory = (!entries.is_empty()).then(|| ServiceDirectory::from_entries(0, entries)).transpose()?;
        let genesis = Genesis::try_from(GenesisContent {
            directory_hash: directory.as_ref().map(ServiceDirectory::compute_hash),
            ceremonies: PlannedCeremony::list_initial(),
            anchor_lifetime_ms: u64::from(self.anchor_lifetime_s) * 1000,
            ..GenesisContent::new(self.network_name, currency, issuance_limit, descriptors)
        })?;
        let path = self.output_directory.join("genesis.json");
        let is_replaceable = !path.exists() || files::read_json::<Genesis>(&path)? == genesis;
        ensure!(is_replaceable, "{} holds another genesis; select another --output-directory", path.display());
        std::fs::create_dir_all(&self.output_directory)?;
        files::write_json(&path, &genesis)?;
        let network = NetworkFile {
            committee_changes: Vec::new(),
            directory: directory.map(DirectoryProof::Genesis),
            tls_certificates: members.each_ref().map(|member| member.tls_certificate.clone()),
            wallet_urls: members.map(|member| member.wallet_urls),
            genesis,
        };
        files::write_json(&self.output_directory.join("network.json"), &network)?;
        Ok(network.genesis)
    }
}

impl GenesisCommand {
    pub fn run(self, output: Output) -> Result<()> {
        let genesis = match self {
            Self::Create(options) => options.write_files()?,
            Self::Verify(consortium) => consortium.read_and_verify()?.0,
        };
        let summary = GenesisSummary::new(&genesis);
        let mut text = format!("{summary}Expiry       {} s\n", genesis.anchor_lifetime_ms / 1000);
        text += &format!(
            "Rule version {}\nFreezes      {} ms apart\nClock skew   {} ms\n",
            genesis.format_version, genesis.freeze_interval_ms, genesis.max_clock_skew_ms
        );
        text.extend(genesis.directory_hash.map(|hash| format!("Directory    {hash}\n")));
        for PlannedCeremony { circuit_version, circuit_hash } in &genesis.ceremonies {
            text += &format!("Ceremony {circuit_version:<4}{}\n", describe_circuit(Some(*circuit_hash)));
        }
        for (descriptor, limit) in genesis.founding_banks.iter().zip(genesis.issuance_limits) {
            let limit = genesis.currency.format_amount(limit);
            text += &format!("Bank {}       {}, issuance limit {limit}\n", descriptor.bank, descriptor.name);
        }
        let mut value = serde_json::to_value(&summary)?;
        value["genesis"] = serde_json::to_value(&genesis)?;
        output.print(&value, text)
    }
}

#[cfg(test)]
mod tests {
    use super::create_currency;

    #[test]
    fn takes_the_decimals_from_iso_4217() {
        for (code, expected) in [("jpy", 0), ("EUR", 2), ("KWD", 3), ("CLF", 4)] {
            assert_eq!(create_currency(code, None).unwrap().decimals, expected, "{code}");
            assert_eq!(create_currency(code, Some(expected)).unwrap().decimals, expected, "{code}");
            assert!(create_currency(code, Some(1)).unwrap_err().to_string().contains("omit --decimals"));
        }
        for code in ["XAU", "EUO"] {
            assert!(create_currency(code, None).unwrap_err().to_string().contains("give --decimals"));
            assert_eq!(create_currency(code, Some(1)).unwrap().decimals, 1);
        }
    }
}
