//! What the freeze tree records of one account.

use crate::{AccountId, Amount};
use borsh::{BorshDeserialize, BorshSerialize};
use std::io;

/// The bit of an encoded slot which tells that [`HeldAmounts`] follow. A frozen account's entry is thus 36 bytes.
const HELD_FLAG: u32 = 1 << 31;

/// The public amounts of a held account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HeldAmounts {
    /// The sum of the active holds and `seized`.
    pub floor: Amount,
    /// What courts have seized, and the owner has not burned yet.
    pub seized: Amount,
}

/// What an account may pay.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Restriction {
    /// Any amount.
    None,
    /// What exceeds the floor.
    Held(HeldAmounts),
    /// Nothing.
    Frozen,
}

/// A frozen or held account in its shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ShardEntry {
    /// The account, which is in no gap.
    pub account: AccountId,
    /// The slot of the gap that follows the account.
    pub slot: u32,
    /// `None` if the account is frozen.
    pub held: Option<HeldAmounts>,
}

impl ShardEntry {
    /// Returns the entry of a frozen account.
    pub fn for_freeze(account: AccountId, slot: u32) -> Self {
        Self { account, slot, held: None }
    }
}

impl BorshSerialize for ShardEntry {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self.held {
            None => (self.account, self.slot).serialize(writer),
            Some(held) => (self.account, self.slot | HELD_FLAG, held).serialize(writer),
        }
    }
}

impl BorshDeserialize for ShardEntry {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (account, slot): (_, u32) = BorshDeserialize::deserialize_reader(reader)?;
        let held = (slot & HELD_FLAG != 0).then(|| HeldAmounts::deserialize_reader(reader)).transpose()?;
        Ok(Self { account, slot: slot & !HELD_FLAG, held })
    }
}
