//! What each bank contributed to an order.

use crate::VerifiedOrder;
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{BANK_COUNT, BankId};
use serde::{Deserialize, Serialize};

/// One bank's responses. The four counts add up to the order's number of chunks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct BankSummary {
    /// The bank.
    pub bank: BankId,
    /// Chunks with a valid proof.
    pub valid_chunk_count: u32,
    /// Chunks that the bank signed although their shares are bad.
    pub bad_chunk_count: u32,
    /// Chunks that are sealed to the court, which only the court can check.
    pub sealed_chunk_count: u32,
    /// Chunks without a signed response. Silence is not evidence of cheating.
    pub missing_chunk_count: u32,
}

/// What the recipient knows of one response.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    Valid,
    Bad,
    Sealed,
}

/// The progress of an order's collection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Summary {
    /// Number of payments or accounts in the order.
    pub target_count: u32,
    /// Number of targets for which five usable responses have arrived.
    pub completed_target_count: u32,
    /// Each bank's responses, in bank order.
    pub banks: [BankSummary; BANK_COUNT],
}

impl Summary {
    pub(crate) fn new(order: &VerifiedOrder) -> Self {
        Self::with_counts(order.get_disclosure().target_count, order.count_chunks())
    }

    pub(crate) fn with_counts(target_count: u32, missing_chunk_count: u32) -> Self {
        let banks = BankId::ALL.map(|bank| BankSummary {
            bank,
            valid_chunk_count: 0,
            bad_chunk_count: 0,
            sealed_chunk_count: 0,
            missing_chunk_count,
        });
        Self { target_count, completed_target_count: 0, banks }
    }

    /// Returns the banks that signed at least one bad share.
    pub fn list_cheating_banks(&self) -> Vec<BankId> {
        self.banks.iter().filter(|summary| summary.bad_chunk_count > 0).map(|summary| summary.bank).collect()
    }

    /// Records a response of `bank` for the chunk whose earlier verdicts are `verdicts`.
    ///
    /// A bank answers a chunk again after a resharing. It is counted once, and as bad if any response was.
    pub(crate) fn record_verdict(
        &mut self,
        verdicts: &mut [Option<Verdict>; BANK_COUNT],
        bank: BankId,
        verdict: Verdict,
    ) {
        let (summary, recorded) = (&mut self.banks[bank.to_index()], &mut verdicts[bank.to_index()]);
        if *recorded != Some(Verdict::Bad) {
            *summary.get_count_mut(recorded.replace(verdict)) -= 1;
            *summary.get_count_mut(*recorded) += 1;
        }
    }
}

impl BankSummary {
    fn get_count_mut(&mut self, verdict: Option<Verdict>) -> &mut u32 {
        match verdict {
            Some(Verdict::Valid) => &mut self.valid_chunk_count,
            Some(Verdict::Bad) => &mut self.bad_chunk_count,
            Some(Verdict::Sealed) => &mut self.sealed_chunk_count,
            None => &mut self.missing_chunk_count,
        }
    }
}
