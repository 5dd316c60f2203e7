//! Byzantine banks. Each behavior replaces one process of a bank, and the `septet` binary contains none of them.

mod bad_shares;
mod batches;
mod ceremony;
mod dropped_payments;
mod false_answers;
mod false_overload;
mod flood;
mod replaced_keys;
mod twins;
mod validator;

pub use bad_shares::set_bad_share_fraction;
pub use ceremony::{CeremonyFault, cheat_in_ceremony};
pub use flood::create_certificate_request;
pub use validator::{FaultyLeader, FaultySource, LeaderFault, WithheldFinalization};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use septet_crypto::QUORUM;
use septet_ledger::Role;
use septet_process::{ProcessOptions, Program, prepare_process};
use septet_validator::run_with_hooks;
use serde::{Deserialize, Serialize};
use std::{path::Path, sync::Arc};
use validator::FalseCheckpoints;

/// The metric in which a faulty validator or worker counts its deviations.
pub const FAULTY_ACTIONS_METRIC: &str = "septet_faulty_actions_total";

/// A way in which a bank deviates from the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Behavior {
    /// Signs chunks with wrong decryption shares after a `send_bad_shares` event
    BadShares,
    /// Runs two validators with one key, which propose and vote differently
    Twins,
    /// Votes, but never proposes
    SilentLeader,
    /// Proposes only empty blocks
    CensoringLeader,
    /// Lists every batch 80 ms late, which stays just within the deadline at 30 ms round trips
    DelayingLeader,
    /// Proposes blocks whose time is 10 s ahead
    FutureTime,
    /// Proposes blocks whose time is 10 s behind
    PastTime,
    /// Proposes a batch that is already ordered
    RepeatedBatches,
    /// Proposes batches with invalid certificates
    ForgedBatches,
    /// Sends no finalize votes
    WithheldFinalization,
    /// Signs and shows checkpoints that differ from the ledger's
    FalseCheckpoints,
    /// Alters the blocks and the state that it serves to other validators
    FalseState,
    /// Never answers requests for blocks or state
    WithheldState,
    /// Floods the other validators with messages and requests
    ValidatorFlood,
    /// Sends its batches to four banks only, and answers requests for any batch wrongly or never
    WithheldBatches,
    /// Sends its batches to one bank only
    SingleRecipient,
    /// Signs batches with invalid proofs, and acknowledges every batch
    InvalidProofs,
    /// Floods the other workers and validators with batches, requests and invalid certificates
    WorkerFlood,
    /// Gives wallets false rejections, corrupted answers and answers to other requests
    FalseAnswers,
    /// Looks healthy and acknowledges batches, but never starts or answers a payment
    DroppedPayments,
    /// Refuses every wallet request as `overloaded`
    FalseOverload,
    /// Ignores its replacement, and runs twins, a flooding worker or a custodian with the replaced keys
    #[serde(skip)]
    ReplacedKeys,
}

impl Behavior {
    /// Returns the role of the process that has this behavior.
    pub fn get_role(self) -> Role {
        match self {
            Self::BadShares => Role::Custodian,
            Self::WithheldBatches
            | Self::SingleRecipient
            | Self::InvalidProofs
            | Self::WorkerFlood
            | Self::DroppedPayments
            | Self::FalseOverload
            | Self::FalseAnswers => Role::Worker,
            _ => Role::Validator,
        }
    }

    /// Returns the command that runs this behavior with the `septet-bench` binary at `executable`.
    pub fn to_program(self, executable: &Path) -> Program {
        let name = self.to_possible_value().expect("no variant is skipped");
        Program { executable: executable.into(), arguments: vec!["faulty-bank".into(), name.get_name().into()] }
    }

    /// Runs the faulty process until it is stopped. `role` must be the behavior's role.
    pub fn run_process(self, role: &str, options: &ProcessOptions) -> Result<()> {
        if self == Self::ReplacedKeys {
            let role = role.parse().ok().with_context(|| format!("role is {role}, which is unknown"))?;
            return replaced_keys::run_process(role, options);
        }
        ensure!(role == self.get_role().to_string(), "role is {role}, expected {}", self.get_role());
        let directory = prepare_process(options, self.get_role())?;
        let run_leader = |fault| run_with_hooks(&directory, Arc::new(FaultyLeader::from(fault)));
        match self {
            Self::BadShares => bad_shares::run_custodian(&directory),
            Self::Twins | Self::ReplacedKeys => twins::run_twins(&directory),
            Self::SilentLeader => run_leader(LeaderFault::Silence),
            Self::CensoringLeader => run_leader(LeaderFault::Censorship),
            Self::DelayingLeader => run_leader(LeaderFault::DelayedBatches(80)),
            Self::FutureTime => run_leader(LeaderFault::FutureTime),
            Self::PastTime => run_leader(LeaderFault::PastTime),
            Self::RepeatedBatches => run_leader(LeaderFault::RepeatedBatch),
            Self::ForgedBatches => run_leader(LeaderFault::ForgedBatch),
            Self::WithheldFinalization => run_with_hooks(&directory, Arc::new(WithheldFinalization)),
            Self::FalseCheckpoints => run_with_hooks(&directory, Arc::new(FalseCheckpoints)),
            Self::FalseState => run_with_hooks(&directory, Arc::new(FaultySource { is_silent: false })),
            Self::WithheldState => run_with_hooks(&directory, Arc::new(FaultySource { is_silent: true })),
            Self::ValidatorFlood => flood::run_validator(&directory),
            Self::WithheldBatches => batches::run_withholding_worker(&directory, options.worker_index, QUORUM - 1),
            Self::SingleRecipient => batches::run_withholding_worker(&directory, options.worker_index, 1),
            Self::InvalidProofs => batches::run_forging_worker(&directory, options.worker_index),
            Self::WorkerFlood => flood::run_worker(&directory, options.worker_index),
            Self::FalseOverload => false_overload::run_worker(&directory, options.worker_index),
            Self::DroppedPayments => dropped_payments::run_worker(&directory, options.worker_index),
            Self::FalseAnswers => false_answers::run_worker(&directory, options.worker_index),
        }
    }
}

fn count_faulty_action() {
    metrics::counter!(FAULTY_ACTIONS_METRIC).increment(1);
}
