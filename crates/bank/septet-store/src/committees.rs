//! The chain of committee changes. It is apart from the blocks, so that a snapshot or an archive leaves it whole.

use crate::{
    disk::Directory,
    error::{ImportError, Result, StoreError},
    frame::{encode_frame, read_frame_file},
};
use parking_lot::{Mutex, RwLock};
use septet_ledger::{ChainLink, CommitteeChain, CurrentCommittee, Genesis, view::AnswerError};

const FILE_NAME: &str = "committees";

pub(crate) struct Committees {
    directory: Directory,
    /// Holds only durable changes.
    chain: RwLock<CommitteeChain>,
    write_lock: Mutex<()>,
}

impl Committees {
    pub fn open(directory: &Directory, genesis: &Genesis) -> Result<Self> {
        let mut chain = CommitteeChain::new(genesis.clone());
        if let Some(file) = directory.open_file_if_exists(FILE_NAME)? {
            let changes: Vec<ChainLink> = read_frame_file(&file)?;
            let to_error = |cause: String| StoreError::Incompatible { file: file.get_path().to_owned(), cause };
            chain.extend(changes).map_err(|error| to_error(error.to_string()))?;
        }
        Ok(Self { directory: directory.clone(), chain: RwLock::new(chain), write_lock: Mutex::default() })
    }

    pub fn get_current(&self) -> CurrentCommittee {
        CurrentCommittee(self.get_chain())
    }

    pub fn get_chain(&self) -> CommitteeChain {
        self.chain.read().clone()
    }

    /// Verifies `changes`, makes the new ones durable, and returns whether there were any. An error changes nothing.
    pub fn add_changes(&self, changes: Vec<ChainLink>) -> Result<bool, ImportError> {
        let _guard = self.write_lock.lock();
        let mut chain = self.get_chain();
        let has_grown = chain.extend(changes).map_err(AnswerError::from)?;
        if has_grown {
            self.directory.replace_file(FILE_NAME, &encode_frame(&chain.get_links()))?;
            *self.chain.write() = chain;
        }
        Ok(has_grown)
    }
}
