//! The committee changes that a bank knows, and the keys and addresses that follow from them.

use crate::{BankAddresses, BankConfig, BankDirectory, DescriptorFile, SecretName, Seed, files};
use anyhow::{Context, Result, bail};
use septet_crypto::SigningKey;
use septet_ledger::{Committee, CommitteeChain, CommitteeEpoch, Genesis, Role};
use std::{fs::File, path::Path};

const COMMITTEES_FILE: &str = "committees.bin";

/// Whether the newest known committee lists a key that this machine has for one role.
pub enum Membership {
    /// It lists the key of this seed.
    Current(Seed),
    /// The directory is a new operator's, which no known committee lists yet.
    Awaited,
    /// The key was replaced at the end of this epoch.
    Replaced(CommitteeEpoch),
}

/// Reads and verifies the changes in `bank_directory`. A ledger without changes has no file.
pub(crate) fn read_committees(bank_directory: &Path, genesis: &Genesis) -> Result<CommitteeChain> {
    let path = bank_directory.join(COMMITTEES_FILE);
    if !path.try_exists().with_context(|| format!("cannot read {}", path.display()))? {
        return Ok(CommitteeChain::new(genesis.clone()));
    }
    CommitteeChain::from_bytes(genesis.clone(), &files::read_file(&path)?)
        .with_context(|| format!("{} is invalid; replace it with any other bank's copy", path.display()))
}

/// Replaces the other banks' addresses in `config` with those that `committees` has published later.
pub(crate) fn apply_published_addresses(config: &mut BankConfig, committees: &CommitteeChain) {
    let replacements = committees.get_changes().iter().filter_map(|change| change.get_replacement());
    for (replacement, committee) in replacements.zip(&committees.get_committees()[1..]) {
        let addresses = &mut config.members[replacement.bank.to_index()];
        // An address that cannot be parsed cuts off only its own bank, which is all that a wrong one does too.
        if replacement.bank != config.bank
            && addresses.committee_epoch < Some(committee.get_epoch())
            && let Some(endpoints) = &replacement.endpoints
            && let Ok(published) = BankAddresses::from_endpoints(replacement.bank, endpoints, committee.get_epoch())
        {
            *addresses = published;
        }
    }
}

impl BankDirectory {
    /// Returns the newest committee that the directory knew when it was opened.
    pub fn get_committee(&self) -> &Committee {
        self.committees.get_newest()
    }

    /// Keeps the bank's other processes from changing its public files until the result is dropped.
    pub(crate) fn lock_public_files(&self) -> Result<File> {
        let lock = File::open(self.path.join(crate::directory::GENESIS_FILE))?;
        lock.lock().with_context(|| format!("cannot lock the genesis in {}", self.path.display()))?;
        Ok(lock)
    }

    /// Writes the changes that the directory had when it was opened, if their file is lost.
    pub fn restore_committees(&self) -> Result<()> {
        let is_lost = !self.committees.get_links().is_empty() && !self.path.join(COMMITTEES_FILE).exists();
        if is_lost { self.save_committees(&self.committees) } else { Ok(()) }
    }

    /// Durably records the links of `committees` that no other process has recorded.
    pub fn save_committees(&self, committees: &CommitteeChain) -> Result<()> {
        let _lock = self.lock_public_files()?;
        let mut recorded = read_committees(&self.path, &self.genesis)?;
        if recorded.extend(committees.get_links().iter().cloned())? {
            files::write_public_file(&self.path.join(COMMITTEES_FILE), &recorded.to_bytes())?;
        }
        Ok(())
    }

    /// Compares the installed and the staged keys of `role` with the committees. It fails for another bank's key.
    pub fn find_membership(&self, role: Role) -> Result<Membership> {
        let bank = self.get_bank();
        let seeds = self.secrets.list_seeds(SecretName::Link(role))?;
        let find_seed = |key| seeds.iter().find(|seed| SigningKey::from_seed(seed).get_public_key() == key);
        for committee in self.committees.get_committees().iter().rev() {
            match find_seed(*committee.get_bank(bank).get_link_key(role)) {
                Some(seed) if committee == self.get_committee() => return Ok(Membership::Current(seed.clone())),
                Some(_) => return Ok(Membership::Replaced(committee.get_epoch())),
                None => {}
            }
        }
        match DescriptorFile::read(&self.path.join(DescriptorFile::FILE_NAME)) {
            Ok(file) if find_seed(*file.descriptor.get_link_key(role)).is_some() => Ok(Membership::Awaited),
            _ => bail!(
                "the {role} key in {} is not that of bank {bank} in genesis or in {COMMITTEES_FILE}; if it is a newer \
                 key, copy that file from any bank",
                self.path.display()
            ),
        }
    }

    /// Reads the signing key of `role` that the newest known committee lists for this bank.
    pub fn read_signing_key(&self, role: Role) -> Result<SigningKey> {
        match self.find_membership(role)? {
            Membership::Current(seed) => Ok(SigningKey::from_seed(&seed)),
            Membership::Awaited => bail!("no committed resolution lists the {role} key in {} yet", self.path.display()),
            Membership::Replaced(epoch) => {
                bail!("the {role} key in {} was replaced at the end of committee epoch {epoch}", self.path.display())
            }
        }
    }
}
