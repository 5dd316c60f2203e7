//! The accounts, their states and the spent nullifiers that exist at height 0.
//!
//! Their values depend on their indexes and not on the seed, so that workloads of one size share one cached base.

use crate::{progress::start_progress, random::truncate_to_field, workload::Workload};
use anyhow::Result;
use rand::{Rng, SeedableRng, rngs::Xoshiro256PlusPlus};
use rayon::prelude::*;
use septet_account::{ImportedNote, ImportedNoteStatus, Keys};
use septet_config::files;
use septet_crypto::{
    AccountId, AccountState, Amount, BankId, Digest, FieldElement, Note, NoteCommitment, Nullifier, SpendingKey,
    Subaccount, TracingSecret,
};
use septet_store::BaseSource;
use std::{
    fs,
    path::{Path, PathBuf},
    sync::LazyLock,
};

/// The leaves below this position are states with known secrets, so that real proofs can consume them.
pub const SPENDABLE_STATE_COUNT: u64 = 1 << 20;
/// The bank that registered the owners of the spendable states.
pub const HOME_BANK: BankId = BankId::ALL[0];
/// The wallets below this index have spending keys, and own the spendable states.
const KEYED_WALLET_COUNT: u64 = 256;
/// The money in each spendable state, and that of each wallet with a seed.
pub const WALLET_BALANCE: Amount = Amount(1 << 40);

static KEYED_ACCOUNTS: LazyLock<Vec<AccountId>> = LazyLock::new(|| {
    let derive_account = |index| AccountId::derive(&get_spending_key(index).derive_account_key(), HOME_BANK);
    (0..KEYED_WALLET_COUNT).map(derive_account).collect()
});

#[derive(Clone, Copy)]
enum Purpose {
    Account,
    SpendingKey,
    Note,
    Nullifier,
    TracingSecret,
    Seed,
}

/// Takes a few nanoseconds, because a base has over a billion values.
fn generate_element(purpose: Purpose, index: u64) -> FieldElement {
    let mut bytes = [0; 32];
    Xoshiro256PlusPlus::seed_from_u64((purpose as u64) << 56 | index).fill_bytes(&mut bytes);
    // The bulk loader partitions nullifiers by this byte.
    bytes[0] = index as u8;
    truncate_to_field(bytes)
}

/// Returns the account of the wallet at `index`.
pub fn get_account(index: u32) -> AccountId {
    let keyed_account = KEYED_ACCOUNTS.get(index as usize).copied();
    keyed_account.unwrap_or_else(|| AccountId(generate_element(Purpose::Account, index.into())))
}

/// Returns the preloaded nullifier at `index`.
pub fn get_nullifier(index: u64) -> Nullifier {
    Nullifier(generate_element(Purpose::Nullifier, index))
}

/// Returns the key that owns the spendable state at `position`.
pub fn get_spending_key(position: u64) -> SpendingKey {
    SpendingKey::new(generate_element(Purpose::SpendingKey, position % KEYED_WALLET_COUNT))
}

/// Returns the spendable state at `position` and its tracing secret.
///
/// One account owns many states. Distinct counters give them distinct nullifiers, and distinct secrets distinct tags.
pub fn get_spendable_state(position: u64) -> (AccountState, TracingSecret) {
    let account = KEYED_ACCOUNTS[(position % KEYED_WALLET_COUNT) as usize];
    let state = AccountState {
        balance: WALLET_BALANCE,
        counter: 1 + position / KEYED_WALLET_COUNT,
        blinding: generate_element(Purpose::Note, position),
        ..AccountState::create_initial(account, Subaccount::MAIN)
    };
    let mut bytes = [0; 64];
    bytes[..32].copy_from_slice(generate_element(Purpose::TracingSecret, position).as_bytes());
    (state, TracingSecret::from_uniform_bytes(&bytes))
}

/// Returns the seed and the home bank of the wallet with `index` among those of a `[wallets]` table.
pub fn get_wallet_seed(index: usize) -> ([u8; 64], BankId) {
    let mut seed = [0; 64];
    seed[..32].copy_from_slice(generate_element(Purpose::Seed, index as u64).as_bytes());
    (seed, BankId::ALL[index % BankId::ALL.len()])
}

/// Returns the account of that wallet.
pub fn derive_wallet_account(index: usize) -> AccountId {
    let (seed, home_bank) = get_wallet_seed(index);
    Keys::derive(&seed, home_bank).get_address().account_id
}

fn create_wallet_note(owner: AccountId) -> Note {
    Note { amount: WALLET_BALANCE, ..Note::for_registration(owner) }
}

/// Returns the note with that wallet's money. Those notes follow the leaves of the `wallet_count` other accounts.
pub fn get_wallet_note(workload: &Workload, index: usize) -> ImportedNote {
    let position = u64::from(workload.wallet_count) + index as u64;
    ImportedNote {
        note: create_wallet_note(derive_wallet_account(index)),
        position,
        status: ImportedNoteStatus::Unseen,
    }
}

struct BaseSize {
    wallet_count: u64,
    /// The accounts of the wallets with a seed.
    seeded_accounts: Vec<AccountId>,
    nullifier_count: u64,
}

impl BaseSize {
    fn new(wallet_count: u64, seeded_count: usize, nullifier_count: u64) -> Self {
        let seeded_accounts = (0..seeded_count).into_par_iter().map(derive_wallet_account).collect();
        Self { wallet_count, seeded_accounts, nullifier_count }
    }

    fn find_seeded_account(&self, index: u64) -> Option<AccountId> {
        self.seeded_accounts.get(index.checked_sub(self.wallet_count)? as usize).copied()
    }
}

impl BaseSource for BaseSize {
    fn account_count(&self) -> u64 {
        self.wallet_count + self.seeded_accounts.len() as u64
    }

    fn get_account(&self, index: u64) -> AccountId {
        self.find_seeded_account(index).unwrap_or_else(|| get_account(index as u32))
    }

    fn note_count(&self) -> u64 {
        self.account_count()
    }

    fn get_note(&self, position: u64) -> NoteCommitment {
        if let Some(account) = self.find_seeded_account(position) {
            return create_wallet_note(account).commit();
        }
        match position {
            0..SPENDABLE_STATE_COUNT => {
                let (state, tracing_secret) = get_spendable_state(position);
                state.commit(&tracing_secret)
            }
            _ => NoteCommitment(generate_element(Purpose::Note, position)),
        }
    }

    fn nullifier_count(&self) -> u64 {
        self.nullifier_count
    }

    fn get_nullifier(&self, index: u64) -> Nullifier {
        get_nullifier(index)
    }
}

/// A base state in the store's format.
pub struct BaseState {
    /// The digest that genesis names.
    pub digest: Digest,
    /// `None` on a machine that runs no validator.
    pub directory: Option<PathBuf>,
}

impl BaseState {
    /// Returns the base state of `workload` from `cache_directory`, after building it if necessary.
    pub fn load_or_build(workload: &Workload, cache_directory: &Path) -> Result<Self> {
        fs::create_dir_all(cache_directory)?;
        // The digest of a tiny base changes with the store's format and with the generated values.
        let seeded_count = workload.count_preloaded_wallets();
        let sample_size = BaseSize::new(2 * KEYED_WALLET_COUNT, seeded_count.min(1), 1_024);
        let format_digest =
            septet_store::build_base(tempfile::tempdir_in(cache_directory)?.path(), &sample_size, drop)?;
        let (wallet_count, nullifier_count) = (workload.wallet_count.into(), workload.preloaded_nullifier_count);
        let entry =
            cache_directory.join(format!("base-{wallet_count}-{seeded_count}-{nullifier_count}-{format_digest:.8}"));
        let (directory, digest_path) = (entry.join("files"), entry.join("digest.json"));

        fs::create_dir_all(&directory)?;
        let lock = fs::File::open(&entry)?;
        lock.lock()?;
        if !digest_path.exists() {
            fs::remove_dir_all(&directory)?;
            let progress = start_progress("Building the base state", Some(2 * wallet_count + nullifier_count));
            let size = BaseSize::new(wallet_count, seeded_count, nullifier_count);
            files::write_json(
                &digest_path,
                &septet_store::build_base(&directory, &size, |count| progress.inc(count))?,
            )?;
        }
        Ok(Self { digest: files::read_json(&digest_path)?, directory: Some(directory) })
    }
}
