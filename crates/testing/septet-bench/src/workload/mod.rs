//! The workload file: an open-loop run against banks 1 to 7.

mod archive;
mod event;
mod impairment;
mod schedule;
mod traffic;
mod wallets;

pub use archive::ArchivePolicy;
pub use event::{Action, Event, Processes};
pub use impairment::Impairment;
pub use schedule::{Companions, Ranking, ScheduledPayment};
pub use traffic::{Arrival, Phase, Traffic};
pub use wallets::{Absence, PopulationSize, WalletActivity};

use crate::faulty::Behavior;
use anyhow::{Context, Result, ensure};
use septet_crypto::{BANK_COUNT, BankId, MAX_FAULTY_BANKS};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, path::Path, str::FromStr, time::Duration};

/// Largest number of payments in one run, preloaded ones included.
pub const MAX_PAYMENT_COUNT: u64 = 100_000_000;
/// Longest run, and the limit of every other time in a workload: one week.
pub const MAX_DURATION_S: f64 = 604_800.0;
/// A connection with TLS takes two round trips, which must fit into the timeout of the shared connections.
const MAX_WALLET_ROUND_TRIP_MS: f64 = 500.0;

/// The machines of seven banks must fit one block of reserved ports.
const MAX_SHARD_MACHINE_COUNT: u8 = 14;

/// A validated workload. `docs/benchmark.md` describes each key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    pub seed: u64,
    pub wallet_count: u32,
    pub preloaded_nullifier_count: u64,
    pub preloaded_payment_count: u32,
    pub round_trip_ms: f64,
    #[serde(default)]
    pub round_trip_matrix_ms: Option<[[f64; BANK_COUNT]; BANK_COUNT]>,
    #[serde(default)]
    pub wallet_round_trip_ms: f64,
    pub retry_timeout_ms: f64,
    pub deadline_ms: f64,
    #[serde(default)]
    pub is_within_capacity: bool,
    #[serde(default)]
    pub uses_relays: bool,
    #[serde(default)]
    pub shard_machine_count: u8,
    #[serde(default)]
    pub proving_time_ms: Option<f64>,
    pub traffic: Traffic,
    pub wallets: Option<WalletActivity>,
    pub archive: Option<ArchivePolicy>,
    #[serde(rename = "phase")]
    pub phases: Vec<Phase>,
    #[serde(rename = "event", default)]
    pub events: Vec<Event>,
    #[serde(default)]
    pub byzantine: Vec<ByzantineBanks>,
    #[serde(rename = "impairment", default)]
    pub impairments: Vec<Impairment>,
}

/// Banks that deviate from the protocol from their start.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ByzantineBanks {
    pub banks: Vec<BankId>,
    pub behavior: Behavior,
}

/// Factors that resize a workload.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Scale {
    /// Multiply every rate of payments and syncs by this factor
    #[arg(long, default_value_t = 1.0, value_name = "FACTOR")]
    pub rate_scale: f64,
    /// Multiply every phase duration and event time by this factor
    #[arg(long, default_value_t = 1.0, value_name = "FACTOR")]
    pub duration_scale: f64,
    /// Multiply the numbers of wallets and preloaded nullifiers by this factor
    #[arg(long, default_value_t = 1.0, value_name = "FACTOR")]
    pub preload_scale: f64,
}

impl Workload {
    /// Reads and validates the workload at `path`.
    pub fn load(path: &Path) -> Result<Self> {
        let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        text.parse().with_context(|| format!("invalid workload {}", path.display()))
    }

    /// Resizes the workload and validates the result.
    pub fn apply_scale(mut self, scale: Scale) -> Result<Self> {
        check_range("rate_scale", scale.rate_scale, 1e-9, 1e9)?;
        check_range("duration_scale", scale.duration_scale, 1e-9, 1e9)?;
        check_range("preload_scale", scale.preload_scale, 1e-9, 1e9)?;
        self.wallet_count = (f64::from(self.wallet_count) * scale.preload_scale).ceil() as u32;
        self.preloaded_nullifier_count = (self.preloaded_nullifier_count as f64 * scale.preload_scale).ceil() as u64;
        for phase in &mut self.phases {
            phase.duration_s *= scale.duration_scale;
            phase.rate_per_s *= scale.rate_scale;
            phase.end_rate_per_s = phase.end_rate_per_s.map(|rate| rate * scale.rate_scale);
        }
        self.wallets.iter_mut().for_each(|wallets| wallets.apply_rate_scale(scale.rate_scale));
        for event in &mut self.events {
            event.at_s *= scale.duration_scale;
        }
        self.validate()?;
        Ok(self)
    }

    /// Returns the sum of the phases' durations.
    pub fn get_duration(&self) -> Duration {
        Duration::from_secs_f64(self.phases.iter().map(|phase| phase.duration_s).sum())
    }

    /// Returns the time after which a wallet resubmits to another bank.
    pub fn get_retry_timeout(&self) -> Duration {
        Duration::from_secs_f64(self.retry_timeout_ms / 1e3)
    }

    /// Returns the time after which a payment without a certificate counts as infinite latency.
    pub fn get_deadline(&self) -> Duration {
        Duration::from_secs_f64(self.deadline_ms / 1e3)
    }

    /// Returns the round-trip time of a connection that `source` opens to `destination`.
    pub fn get_round_trip(&self, source: BankId, destination: BankId) -> Duration {
        let entry_ms = self.round_trip_matrix_ms.map(|matrix| matrix[source.to_index()][destination.to_index()]);
        Duration::from_secs_f64(entry_ms.unwrap_or(self.round_trip_ms) / 1e3)
    }

    /// Returns the round-trip time between a relay or a host and any worker or host.
    pub fn get_service_round_trip(&self) -> Duration {
        Duration::from_secs_f64(self.round_trip_ms / 1e3)
    }

    /// Returns the round-trip time between a simulated wallet and any server.
    pub fn get_wallet_round_trip(&self) -> Duration {
        Duration::from_secs_f64(self.wallet_round_trip_ms / 1e3)
    }

    /// Returns whether the scheduled payments reach the banks only through relays.
    pub fn needs_relays(&self) -> bool {
        self.uses_relays || self.wallets.is_some()
    }

    /// Lists each faulty process as its bank and behavior.
    pub fn list_faulty_behaviors(&self) -> impl Iterator<Item = (BankId, Behavior)> {
        let corrupting = self.events.iter().filter_map(|event| match &event.action {
            Action::SendBadShares { banks, .. } => Some((banks, Behavior::BadShares)),
            _ => None,
        });
        let groups = self.byzantine.iter().map(|group| (&group.banks, group.behavior)).chain(corrupting);
        groups.flat_map(|(banks, behavior)| banks.iter().map(move |bank| (*bank, behavior)))
    }

    /// Lists the banks with a faulty validator or worker.
    pub fn list_byzantine_banks(&self) -> BTreeSet<BankId> {
        let behaviors = self.list_faulty_behaviors();
        behaviors.filter_map(|(bank, behavior)| (behavior != Behavior::BadShares).then_some(bank)).collect()
    }

    /// Lists the banks that run only the `septet` binary.
    pub fn list_honest_banks(&self) -> Vec<BankId> {
        BankId::ALL.into_iter().filter(|bank| self.list_faulty_behaviors().all(|(other, _)| other != *bank)).collect()
    }

    fn validate(&self) -> Result<()> {
        ensure!(self.wallet_count >= 2, "wallet_count is {}, expected at least 2", self.wallet_count);
        check_range("round_trip_ms", self.round_trip_ms, 0.0, MAX_DURATION_S * 1e3)?;
        for round_trip_ms in self.round_trip_matrix_ms.iter().flatten().flatten() {
            check_range("an entry of round_trip_matrix_ms", *round_trip_ms, 0.0, MAX_DURATION_S * 1e3)?;
        }
        self.validate_impairments().context("[[impairment]]")?;
        check_range("wallet_round_trip_ms", self.wallet_round_trip_ms, 0.0, MAX_WALLET_ROUND_TRIP_MS)?;
        check_range("proving_time_ms", self.proving_time_ms.unwrap_or(0.0), 0.0, 60_000.0)?;
        check_range("retry_timeout_ms", self.retry_timeout_ms, 1.0, MAX_DURATION_S * 1e3)?;
        check_range("deadline_ms", self.deadline_ms, 1.0, MAX_DURATION_S * 1e3)?;
        ensure!(
            !self.needs_relays() || self.get_first_rule_version() >= septet_ledger::RuleVersion::V4,
            "uses_relays and [wallets] need a ledger that starts under rule version 4 or later"
        );
        ensure!(
            self.shard_machine_count != 1 && self.shard_machine_count <= MAX_SHARD_MACHINE_COUNT,
            "shard_machine_count is {}, expected 0, or 2 to {MAX_SHARD_MACHINE_COUNT}",
            self.shard_machine_count
        );
        self.traffic.validate().context("[traffic]")?;
        self.archive.iter().try_for_each(ArchivePolicy::validate).context("[archive]")?;
        let faulty_count = BANK_COUNT - self.list_honest_banks().len();
        check_range("the number of faulty banks", faulty_count as f64, 0.0, MAX_FAULTY_BANKS as f64)?;
        ensure!(!self.phases.is_empty(), "the workload has no [[phase]]");
        for (index, phase) in self.phases.iter().enumerate() {
            phase.validate(&self.traffic).with_context(|| format!("phase {}", index + 1))?;
        }
        let payment_count =
            self.phases.iter().map(Phase::get_expected_count).sum::<f64>() + f64::from(self.preloaded_payment_count);
        check_range("the number of payments", payment_count, 0.0, MAX_PAYMENT_COUNT as f64)?;
        self.wallets.iter().try_for_each(|wallets| wallets.validate(self)).context("[wallets]")?;
        for (index, event) in self.events.iter().enumerate() {
            event.validate(self).with_context(|| format!("event {}", index + 1))?;
        }
        Ok(())
    }
}

impl FromStr for Workload {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let workload: Self = toml::from_str(text)?;
        workload.validate()?;
        Ok(workload)
    }
}

fn check_range(name: &str, value: f64, minimum: f64, maximum: f64) -> Result<()> {
    ensure!((minimum..=maximum).contains(&value), "{name} is {value}, expected {minimum} to {maximum}");
    Ok(())
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    pub const SMOKE: &str = include_str!("../../../../../workloads/smoke.toml");

    fn get_error(text: &str) -> String {
        format!("{:#}", text.parse::<Workload>().unwrap_err())
    }

    #[test]
    fn parses_every_committed_workload() {
        let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../workloads");
        for entry in std::fs::read_dir(directory).unwrap() {
            assert!(!Workload::load(&entry.unwrap().path()).unwrap().get_duration().is_zero());
        }
    }

    #[test]
    fn accepts_the_keys_of_wallets_without_mailboxes() {
        let keys = "payee_lead_ms = 500\nnotes_per_sync = 9\nunpaid_requests_per_sync = 1\npaid_requests_per_sync = 1";
        let workload: Workload = format!("{SMOKE}\n[wallets]\nsync_rate_per_s = 10\n{keys}").parse().unwrap();
        assert_eq!(workload.wallets.as_ref().unwrap().compute_size(&workload, 2).persons, 0..1_100);
    }

    #[test]
    fn accepts_byte_order_mark_and_crlf() {
        let text = format!("\u{feff}{}", SMOKE.replace('\n', "\r\n"));
        assert_eq!(text.parse::<Workload>().unwrap(), SMOKE.parse().unwrap());
    }

    #[test]
    fn names_the_invalid_key() {
        for (valid, invalid, expected) in [
            ("seed = 1", "seed = 1\nsede = 2", "unknown field `sede`"),
            (
                "[traffic]",
                "[[impairment]]\nbanks = [2]\nsync_delay_ms = 1\n[[impairment]]\nbanks = [2]\n[traffic]",
                "bank 2 twice",
            ),
            ("seed = 1", "", "missing field `seed`"),
            ("duration_s = 20", "duration_s = nan", "phase 1: duration_s is NaN"),
            ("duration_s = 20", "duration_s = 20\nduplicate_fraction = 2", "phase 1: duplicate_fraction is 2"),
            ("duration_s = 20", "duration_s = 20\nrate = 2", "unknown field `rate`"),
            ("rate_per_s = 100", "rate_per_s = 9e6", "the number of payments is 180000000"),
            ("\"poisson\"", "\"burst\"", "burst_size"),
            ("[30, 20, 15, 15, 10, 5, 5]", "[0, 0, 0, 0, 0, 0, 0]", "entry_bank_weights"),
            ("[30, 20, 15, 15, 10, 5, 5]", "[1, 1, 1, 1, 1, 1, 1, 1]", "entry_bank_weights has 8"),
        ] {
            let error = get_error(&SMOKE.replace(valid, invalid));
            assert!(error.contains(expected), "{error}");
        }
    }

    #[test]
    fn names_the_invalid_event() {
        for (event, expected) in [
            ("at_s = 1\naction = 'kill'\nbanks = [8]", "bank number is 8"),
            ("at_s = 1\naction = 'kill'\nbanks = [1, 1]", "bank 1 twice"),
            ("at_s = 1\naction = 'pause'\nhosts = [3]", "hosts is [3]"),
            ("at_s = 1\naction = 'kill'", "banks, relays, hosts and shard_machines are all empty"),
            ("at_s = 1\naction = 'kill'\nrelay = [1]", "unknown field `relay`"),
            ("at_s = 1\naction = 'heal'\nbanks = [1]", "unknown field `banks`"),
            ("at_s = 21\naction = 'heal'", "at_s is 21, expected 0 to 20"),
            ("at_s = 1\naction = 'wipe'\nbanks = [3]", "bank 3 is running"),
            ("at_s = 1\naction = 'partition'\ngroups = [[1, 2], [2]]", "bank 2 twice"),
            ("at_s = 1\naction = 'unfreeze'\nlabel = 'a'\napproving_banks = [1]", "no earlier freeze"),
        ] {
            let error = get_error(&format!("{SMOKE}\n[[event]]\n{event}"));
            assert!(error.contains(expected), "{error}");
        }
    }

    #[test]
    fn scales_rates_times_and_preload() {
        let workload: Workload = include_str!("../../../../../workloads/peak.toml").parse().unwrap();
        let scaled = workload.apply_scale(Scale { rate_scale: 0.5, duration_scale: 0.1, preload_scale: 0.25 }).unwrap();
        assert_eq!((scaled.phases[0].rate_per_s, scaled.phases[0].duration_s), (4_000.0, 18.0));
        assert_eq!((scaled.events[0].at_s, scaled.wallet_count), (4.0, 6_250_000));
    }
}
