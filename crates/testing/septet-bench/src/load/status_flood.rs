//! A flood of queries for the status of payments.

use super::Generator;
use crate::random::{derive_rng, sample_field_element};
use rand::seq::IndexedRandom;
use septet_crypto::{BankId, Nullifier};
use septet_ledger::view::FindPayment;
use std::{collections::BTreeMap, sync::Arc};
use tokio::{task::JoinSet, time::sleep_until};

impl Generator {
    /// Asks at the assigned rate for random nullifiers, which no cache can answer. Returns the count of each outcome.
    pub async fn flood_status_queries(self: Arc<Self>, start_us: u64) -> BTreeMap<String, u64> {
        let assignment = &self.assignment;
        let rate = u64::from(assignment.status_query_rate);
        let query_count = (assignment.workload.get_duration().as_secs_f64() * rate as f64) as u64;
        let mut rng = derive_rng(assignment.workload.seed, "status queries", assignment.generator_index as u64);
        let (mut queries, mut counts) = (JoinSet::new(), BTreeMap::new());
        let mut count_outcome = |outcome| *counts.entry(outcome).or_default() += 1;
        for index in (assignment.generator_index as u64..query_count).step_by(assignment.generator_count) {
            let time_us = start_us + index * 1_000_000 / rate;
            if time_us > self.client.clock.read_us() {
                sleep_until(self.client.clock.to_instant(time_us)).await;
            }
            let (client, bank) = (self.client.clone(), *BankId::ALL.choose(&mut rng).expect("there are seven banks"));
            let query = FindPayment(Nullifier(sample_field_element(&mut rng)));
            queries.spawn(async move {
                match client.send_query(bank, &query).await {
                    Ok(_) => "answered".to_owned(),
                    Err(error) => error.get_code().map_or("failed".to_owned(), |code| code.to_string()),
                }
            });
            std::iter::from_fn(|| queries.try_join_next()).flatten().for_each(&mut count_outcome);
        }
        queries.join_all().await.into_iter().for_each(count_outcome);
        counts
    }
}
