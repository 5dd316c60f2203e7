//! The directories of seven banks whose keys are all on one machine.

use crate::{TestParameters, services::create_services};
use anyhow::{Result, anyhow};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use rayon::prelude::*;
use septet_config::{
    BankAddresses, BankDirectory, BankLayout, DescriptorFile, PeerAddress, create_bank, create_bank_with_tls, files,
    join_consortium,
};
use septet_crypto::{Amount, BANK_COUNT, BankId};
use septet_ledger::{
    CircuitKind, Currency, DirectoryProof, Genesis, GenesisContent, NetworkFile, PlannedCeremony, RuleVersion,
    ServiceDirectory, TestNetwork,
};
use septet_oblivious::get_time_ms;
use std::{
    net::SocketAddr,
    path::{Path, PathBuf},
};

const NETWORK_FILE: &str = "network.json";
const ISSUANCE_LIMIT: Amount = Amount(100_000_000_000_000);

/// How to create a [`Devnet`].
pub struct DevnetOptions<'a> {
    /// The seven banks' settings and addresses.
    pub layouts: Vec<BankLayout>,
    /// The test network's proof parameters. `None` gives a production genesis, which needs the ceremony.
    pub parameters: Option<&'a TestParameters>,
    /// Derives every key from this public number, so that the machines of a benchmark create the same network.
    pub seed: Option<u64>,
    /// Whether the workers serve wallets with TLS, as those of a production network do.
    pub has_wallet_tls: bool,
    /// The first loopback port of the relays and the mailbox hosts. `None` gives a network without a service directory.
    pub service_base_port: Option<u16>,
    /// Changes the default genesis. A `format_version` before 4 removes the account circuit and the sweep circuit.
    pub edit_genesis: Box<dyn FnOnce(&mut GenesisContent) + 'a>,
    /// Maps (calling bank, another bank, that bank's address) to the address to dial, such as a proxy's.
    pub map_address: Box<dyn FnMut(BankId, BankId, SocketAddr) -> SocketAddr + 'a>,
}

impl<'a> DevnetOptions<'a> {
    /// Returns the options of a test network with random keys and direct connections.
    pub fn new(layouts: Vec<BankLayout>, parameters: &'a TestParameters) -> Self {
        Self {
            layouts,
            parameters: Some(parameters),
            seed: None,
            has_wallet_tls: false,
            service_base_port: None,
            edit_genesis: Box::new(|_| {}),
            map_address: Box::new(|_, _, address| address),
        }
    }
}

/// Seven bank directories, `genesis.json` and `network.json` under one directory.
#[derive(Clone, Debug)]
pub struct Devnet {
    /// The directory.
    pub path: PathBuf,
    /// Banks 1 to 7.
    pub banks: Vec<BankDirectory>,
    /// The content of `network.json`.
    pub network: NetworkFile,
}

pub(crate) fn get_bank_path(path: &Path, bank: BankId) -> PathBuf {
    path.join(format!("bank-{bank}"))
}

fn map_addresses(addresses: &BankAddresses, mut map_address: impl FnMut(SocketAddr) -> SocketAddr) -> BankAddresses {
    let mut map_address = |address| match address {
        PeerAddress::Socket(socket) => map_address(socket).into(),
        PeerAddress::Name(..) => address,
    };
    BankAddresses {
        bank: addresses.bank,
        validator: map_address(addresses.validator),
        workers: addresses.workers.iter().copied().map(&mut map_address).collect(),
        custodian: map_address(addresses.custodian),
        console: map_address(addresses.console),
        committee_epoch: addresses.committee_epoch,
    }
}

/// Creates the consensus log of a new bank, on a thread that is not inside the caller's runtime.
pub fn initialize_validator(directory: &BankDirectory) -> Result<()> {
    let result = std::thread::scope(|scope| scope.spawn(|| septet_validator::initialize(directory)).join());
    result.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

fn format_console_url(BankDirectory { config, .. }: &BankDirectory) -> String {
    let host = config.get_addresses(config.bank).console.get_host();
    format!("http://{}", PeerAddress::new(host, config.console.web_listen.port()))
}

impl Devnet {
    /// Generates the banks' keys, the genesis and the banks' initial disks in `path`.
    pub fn create(path: &Path, options: DevnetOptions) -> Result<Self> {
        let DevnetOptions {
            layouts,
            parameters,
            seed,
            has_wallet_tls,
            service_base_port,
            edit_genesis,
            mut map_address,
        } = options;
        let mut rng = seed.map_or_else(|| ChaCha20Rng::from_rng(&mut rand::rng()), ChaCha20Rng::seed_from_u64);
        let create_member = |mut layout: BankLayout| {
            layout.config.console.maker_daily_limit.get_or_insert(ISSUANCE_LIMIT);
            let bank = layout.config.bank;
            let create_bank = if has_wallet_tls { create_bank_with_tls } else { create_bank };
            create_bank(&get_bank_path(path, bank), &format!("Bank {bank}"), layout, &mut rng)
        };
        let members: Vec<_> = layouts.into_iter().map(create_member).collect::<Result<_>>()?;
        let members = <[DescriptorFile; BANK_COUNT]>::try_from(members)
            .map_err(|members| anyhow!("layouts has {} banks, expected {BANK_COUNT}", members.len()))?;

        let descriptors = members.each_ref().map(|member| member.descriptor.clone());
        let currency = Currency { code: "EUR".into(), decimals: 2 };
        let mut content = GenesisContent::new("Septet devnet".into(), currency, ISSUANCE_LIMIT, descriptors);
        content.test_network =
            parameters.map(|parameters| TestNetwork { circuits: parameters.list_circuits(), base_state: None });
        // The machines of a benchmark must derive the same keys, whatever their clocks show.
        let time_ms = if seed.is_some() { 0 } else { get_time_ms() };
        let directory = service_base_port.map(|port| create_services(path, port, 0, time_ms, &mut rng)).transpose()?;
        content.directory_hash = directory.as_ref().map(ServiceDirectory::compute_hash);
        edit_genesis(&mut content);
        if content.test_network.is_none() && content.ceremonies.is_empty() && content.format_version >= RuleVersion::V4
        {
            content.ceremonies = PlannedCeremony::list_initial();
        }
        if let Some(network) = content.test_network.as_mut().filter(|_| content.format_version < RuleVersion::V4) {
            network.circuits.retain(|circuit| circuit.get_kind() == CircuitKind::Payment);
        }
        let genesis = Genesis::try_from(content)?;

        let mut banks = Vec::new();
        for bank in BankId::ALL {
            let addresses = members.iter().map(|DescriptorFile { addresses, .. }| match addresses.bank {
                other if other == bank => addresses.clone(),
                other => map_addresses(addresses, |address| map_address(bank, other, address)),
            });
            banks.push(join_consortium(&get_bank_path(path, bank), &genesis, addresses.collect())?);
        }
        banks.par_iter().try_for_each(|directory| {
            initialize_validator(directory)?;
            septet_console::provision_test_officers(directory, &format_console_url(directory))
        })?;
        if let (Some(parameters), Some(network)) = (parameters, &genesis.test_network) {
            network.circuits.iter().try_for_each(|circuit| parameters.install_key(circuit, &banks))?;
        }
        files::write_json(&path.join("genesis.json"), &genesis)?;
        let network = NetworkFile {
            committee_changes: Vec::new(),
            directory: directory.map(DirectoryProof::Genesis),
            tls_certificates: members.each_ref().map(|member| member.tls_certificate.clone()),
            wallet_urls: members.map(|member| member.wallet_urls),
            genesis,
        };
        for bank in BankId::ALL {
            files::write_json(&get_bank_path(path, bank).join(NETWORK_FILE), &network)?;
        }
        // Written last: its presence marks a complete devnet.
        files::write_json(&path.join(NETWORK_FILE), &network)?;
        Self::open(path)
    }

    /// Returns whether [`Self::create`] has completed in `path`.
    pub fn exists(path: &Path) -> bool {
        path.join(NETWORK_FILE).exists()
    }

    /// Opens the devnet in `path`.
    pub fn open(path: &Path) -> Result<Self> {
        let network = files::read_json(&path.join(NETWORK_FILE))?;
        let banks = BankId::ALL.into_iter().map(|bank| BankDirectory::open(&get_bank_path(path, bank)));
        Ok(Self { path: path.to_owned(), banks: banks.collect::<Result<_>>()?, network })
    }

    /// Returns the path of `network.json`.
    pub fn get_network_path(&self) -> PathBuf {
        self.path.join(NETWORK_FILE)
    }

    /// Returns the directory of `bank`.
    pub fn get_bank(&self, bank: BankId) -> &BankDirectory {
        &self.banks[bank.to_index()]
    }

    /// Returns the base URL of the console of `bank`.
    pub fn get_console_url(&self, bank: BankId) -> String {
        format_console_url(self.get_bank(bank))
    }
}
