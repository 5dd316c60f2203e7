//! The public state machine that turns dealings, in ledger order, into a key set.

use crate::curve::GroupElement;
use crate::polynomial::{Commitment, compute_lagrange_coefficients};
use crate::{Dealing, DealingContext, DealingError, EscrowKeySet};
use borsh::{BorshDeserialize, BorshSerialize};
use jubjub::{AffinePoint, ExtendedPoint};
use septet_crypto::{BankId, QUORUM};
use std::collections::BTreeMap;

/// A key generation or resharing in progress. The first five valid dealings from distinct banks complete it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeyGeneration {
    context: DealingContext,
    commitments: BTreeMap<BankId, Commitment>,
}

impl KeyGeneration {
    /// Starts to collect dealings. Fails if two encryption keys of `context` are equal.
    pub fn new(context: DealingContext) -> Result<Self, DealingError> {
        context.check_encryption_keys()?;
        Ok(Self { context, commitments: BTreeMap::new() })
    }

    /// Returns what dealings must be made for.
    pub fn get_context(&self) -> &DealingContext {
        &self.context
    }

    /// Returns the banks whose dealings have been accepted, in ascending order.
    pub fn get_dealers(&self) -> Vec<BankId> {
        self.commitments.keys().copied().collect()
    }

    /// Returns whether a valid dealing from `dealer` would be accepted.
    pub fn needs_dealing(&self, dealer: BankId) -> bool {
        self.commitments.len() < QUORUM && !self.commitments.contains_key(&dealer)
    }

    /// Verifies and accepts the encoded `dealing`, and returns the key set if it is the fifth.
    ///
    /// The result is deterministic, and an error leaves the state unchanged. Every error except
    /// [`DealingError::NotNeeded`] shows that `dealer` is faulty, if the caller has checked the dealer's signature.
    pub fn add_dealing(&mut self, dealer: BankId, dealing: &[u8]) -> Result<Option<EscrowKeySet>, DealingError> {
        if !self.needs_dealing(dealer) {
            return Err(DealingError::NotNeeded);
        }
        let mut next = self.clone();
        next.commitments.insert(dealer, Dealing::from_bytes(dealing)?.verify(&self.context, dealer)?);
        let key_set =
            next.get_dealers().try_into().ok().map(|dealers| next.combine_commitments(&dealers)).transpose()?;
        *self = next;
        Ok(key_set)
    }

    /// Interpolates the five polynomials at zero. A resharing needs these weights to keep the secret, and the first
    /// sharing can use any that are not zero.
    fn combine_commitments(&self, dealers: &[BankId; QUORUM]) -> Result<EscrowKeySet, DealingError> {
        let weights = compute_lagrange_coefficients(dealers);
        let evaluate = |argument| -> AffinePoint {
            let terms = self.commitments.values().zip(&weights);
            let products = terms.map(|(commitment, weight)| commitment.evaluate(argument) * weight);
            products.sum::<ExtendedPoint>().into()
        };
        Ok(EscrowKeySet {
            epoch: self.context.epoch,
            // The key is the identity only if the last dealer knew the other four secrets.
            public_key: evaluate(0).try_into().map_err(|_| DealingError::InvalidPoint)?,
            public_shares: BankId::ALL.map(|bank| GroupElement(evaluate(bank.get()))),
        })
    }
}
