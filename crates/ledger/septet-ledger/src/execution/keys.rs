//! The public state of key generation and resharing.

use crate::{Genesis, Height, Rejection, Sequence};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{BANK_COUNT, BankId, Digest, KeyEpoch, LedgerId, hash_value};
use septet_escrow::{DealingContext, EncryptionKey, EscrowKeySet, KeyGeneration};
use serde::Serialize;

/// A key epoch that has its five dealings.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CompletedEpoch {
    /// The escrow key and the banks' public shares.
    pub key_set: EscrowKeySet,
    /// What the dealings were made for.
    pub context: DealingContext,
    /// The five dealings in ledger order.
    pub dealing_sequences: Vec<Sequence>,
}

/// A key epoch that accepts dealings.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OpenEpoch {
    /// The context and the accepted dealers.
    pub generation: KeyGeneration,
    /// The accepted dealings in ledger order.
    pub dealing_sequences: Vec<Sequence>,
}

impl OpenEpoch {
    /// Returns a sharing without dealings, unless two encryption keys of `context` are equal.
    pub(super) fn new(context: DealingContext) -> Option<Self> {
        Some(Self { generation: KeyGeneration::new(context).ok()?, dealing_sequences: Vec::new() })
    }

    /// Returns whether execution would verify a dealing of `bank` for `epoch`.
    pub fn accepts_dealing(&self, keys: &KeyState, bank: BankId, epoch: KeyEpoch) -> bool {
        self.generation.get_context().epoch == epoch
            && self.generation.needs_dealing(bank)
            && !keys.is_bad_dealer(bank, epoch)
    }

    /// Verifies a dealing for which [`Self::accepts_dealing`] holds, and returns the result if it is the fifth.
    pub(super) fn add_dealing(
        &mut self,
        (bank, dealing): (BankId, &[u8]),
        height: Height,
        sequence: Sequence,
        bad_dealers: &mut Vec<BadDealer>,
    ) -> Result<Option<CompletedEpoch>, Rejection> {
        let context = self.generation.get_context().clone();
        let Ok(key_set) = self.generation.add_dealing(bank, dealing) else {
            bad_dealers.push(BadDealer { bank, epoch: context.epoch, height });
            return Err(Rejection::InvalidDealing);
        };
        self.dealing_sequences.push(sequence);
        Ok(key_set.map(|key_set| CompletedEpoch {
            key_set,
            context,
            dealing_sequences: self.dealing_sequences.clone(),
        }))
    }
}

/// A bank that signed an invalid dealing. It cannot deal any key again in that epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct BadDealer {
    /// The dealer.
    pub bank: BankId,
    /// The epoch of the dealing.
    pub epoch: KeyEpoch,
    /// The recorded block that holds the signed dealing as evidence.
    pub height: Height,
}

/// Every key epoch of a ledger.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeyState {
    /// The keys to which the dealings of the next resharing will encrypt shares.
    pub encryption_keys: [EncryptionKey; BANK_COUNT],
    /// The completed epochs, oldest first.
    pub completed: Vec<CompletedEpoch>,
    /// The key generation or resharing in progress.
    pub open: Option<OpenEpoch>,
    /// The bad dealers of all epochs.
    pub bad_dealers: Vec<BadDealer>,
}

impl KeyState {
    pub(super) fn new(genesis: &Genesis) -> Self {
        let encryption_keys = genesis.founding_banks.each_ref().map(|bank| bank.encryption_key);
        let mut state = Self { encryption_keys, completed: Vec::new(), open: None, bad_dealers: Vec::new() };
        state.open_epoch(genesis.get_ledger_id(), KeyEpoch(0));
        state
    }

    /// Returns the digest by which the public parameters commit to this state.
    pub fn compute_hash(&self) -> Digest {
        hash_value("septet/key-state/v1", self)
    }

    /// Returns the newest completed epoch.
    pub fn get_current(&self) -> Option<&CompletedEpoch> {
        self.completed.last()
    }

    /// Returns whether an epoch other than the first is open.
    pub fn is_resharing(&self) -> bool {
        self.open.is_some() && self.get_current().is_some()
    }

    /// Returns whether `bank` has signed an invalid dealing in `epoch`.
    pub fn is_bad_dealer(&self, bank: BankId, epoch: KeyEpoch) -> bool {
        self.bad_dealers.iter().any(|dealer| (dealer.bank, dealer.epoch) == (bank, epoch))
    }

    /// Returns the context of the open epoch, or else of the current one.
    pub(super) fn get_newest_context(&self) -> Option<&DealingContext> {
        let open_context = self.open.as_ref().map(|open| open.generation.get_context());
        open_context.or(self.get_current().map(|current| &current.context))
    }

    /// Returns the key set of `epoch` if that epoch was completed.
    pub fn get_key_set(&self, epoch: KeyEpoch) -> Option<&EscrowKeySet> {
        self.completed.iter().map(|completed| &completed.key_set).find(|key_set| key_set.epoch == epoch)
    }

    /// Returns whether the open resharing deals to a new encryption key of any bank except `excluded_bank`. Such a bank
    /// may have no share until that resharing completes.
    pub(super) fn has_new_receiver(&self, excluded_bank: BankId) -> bool {
        let (Some(open), Some(current)) = (&self.open, self.get_current()) else { return false };
        let (new_keys, old_keys) = (&open.generation.get_context().encryption_keys, &current.context.encryption_keys);
        (0..BANK_COUNT).any(|index| index != excluded_bank.to_index() && new_keys[index] != old_keys[index])
    }

    /// Each bank has one attempt per epoch. [`Rejection::InvalidDealing`] is the only rejection that changes state.
    pub(super) fn add_dealing(
        &mut self,
        (bank, epoch, dealing): (BankId, KeyEpoch, &[u8]),
        height: Height,
        sequence: Sequence,
    ) -> Result<(), Rejection> {
        let is_expected = self.open.as_ref().is_some_and(|open| open.accepts_dealing(self, bank, epoch));
        let open = self.open.as_mut().filter(|_| is_expected).ok_or(Rejection::UnexpectedDealing)?;
        if let Some(completed) = open.add_dealing((bank, dealing), height, sequence, &mut self.bad_dealers)? {
            self.completed.push(completed);
            self.open = None;
        }
        Ok(())
    }

    /// Opens the next epoch. It supersedes a resharing that is still open, whose number is never used again.
    pub(super) fn start_resharing(&mut self) -> Result<(), Rejection> {
        let newest = self.get_current().and(self.get_newest_context()).ok_or(Rejection::KeyNotReady)?;
        self.open_epoch(newest.ledger_id, KeyEpoch(newest.epoch.0 + 1));
        Ok(())
    }

    pub(super) fn replace_encryption_key(&mut self, bank: BankId, key: EncryptionKey) -> Result<(), Rejection> {
        let current = self.get_current().ok_or(Rejection::KeyNotReady)?;
        let mut context = DealingContext { encryption_keys: self.encryption_keys, ..current.context.clone() };
        context.encryption_keys[bank.to_index()] = key;
        context.check_encryption_keys().map_err(|_| Rejection::InvalidResolution)?;
        self.encryption_keys = context.encryption_keys;
        Ok(())
    }

    fn open_epoch(&mut self, ledger_id: LedgerId, epoch: KeyEpoch) {
        let previous_key_set = self.get_current().map(|current| current.key_set.clone());
        let context = DealingContext { ledger_id, epoch, encryption_keys: self.encryption_keys, previous_key_set };
        self.open = Some(OpenEpoch::new(context).expect("genesis and resolutions keep encryption keys distinct"));
    }
}
