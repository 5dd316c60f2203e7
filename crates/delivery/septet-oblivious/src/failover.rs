//! Which relay and which gateway each attempt of a request uses, and when the next attempt starts.
//!
//! A silent attempt does not show which of the two has failed. One schedule therefore covers both, and adds one attempt
//! at a time. An attempt that a relay refuses for its rate limit is repeated at that relay's pace.

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use axum::http::{Request, Response};
use bytes::Bytes;
use futures::{StreamExt as _, stream::FuturesUnordered};
use septet_api::{ClientError, MIN_PROGRESS_BYTES};
use tokio::time::{Instant, sleep_until};

use crate::{
    Destination, ObliviousClient, get_time_ms,
    relay::{AttemptError, Relay, RelayFailure},
};

/// A gateway counts as down once this many relays have failed to reach it. Each further one would see the client's address.
const MAX_RELAYS_PER_GATEWAY: usize = 3;
/// One relay can lie that a gateway refuses its connections. A request reaches each relay once for each gateway.
const MIN_AGREEING_RELAYS: usize = 2;
/// A relay that has just delivered a response is more likely to work than the gateway that is silent.
const RELAY_CONFIDENCE_TIME: Duration = Duration::from_secs(2);
/// The round trips of the TCP and TLS handshakes, and of the first request.
const CONNECTION_ROUND_TRIPS: u32 = 3;
/// This many refusals of one request for a rate limit count as one failure, because the relay may refuse every request.
const REFUSALS_PER_FAILURE: usize = 4;
/// Bytes are not authenticated until the last has arrived, so a relay can stream any without end. After this time they
/// no longer postpone the first hedge.
const MAX_TRANSFER_TIME: Duration = Duration::from_secs(3);
/// The evidence against a relay that is certainly at fault.
const FAULT_SCORE: usize = 8;

struct Attempt {
    relay: Arc<Relay>,
    destination_index: usize,
    start: Instant,
    was_connected: bool,
    failure: Option<RelayFailure>,
}

impl Attempt {
    /// Returns whether the attempt has failed or stalled before it could reach the gateway.
    fn is_relay_at_fault(&self) -> bool {
        let is_delayed = || !self.relay.is_connected() || self.relay.pacer.is_active();
        self.failure.as_ref().map_or_else(is_delayed, RelayFailure::is_caused_by_relay)
    }

    fn has_met_rate_limit(&self) -> bool {
        self.failure.as_ref().is_some_and(RelayFailure::is_rate_limit)
    }
}

/// The attempts of one request.
struct Schedule<'a> {
    client: &'a ObliviousClient,
    destinations: &'a [Destination],
    /// Whether each destination has sent a response.
    has_answered: Vec<bool>,
    attempts: Vec<Attempt>,
    /// After this time, a refusal for a rate limit is final.
    deadline: Instant,
}

impl Schedule<'_> {
    fn list_attempts(&self, destination_index: usize) -> impl Iterator<Item = &Attempt> {
        self.attempts.iter().filter(move |attempt| attempt.destination_index == destination_index)
    }

    /// Returns the evidence against a destination, or `None` if it gets no further attempt.
    fn score_destination(&self, index: usize) -> Option<usize> {
        let count = self.list_attempts(index).filter(|attempt| !attempt.is_relay_at_fault()).count();
        let max_count = if self.client.request_options.relay_index.is_some() { 1 } else { MAX_RELAYS_PER_GATEWAY };
        let is_suspected = self.client.is_suspected(&self.destinations[index].get_gateway());
        (!self.has_answered[index] && count < max_count).then_some(2 * count + usize::from(is_suspected))
    }

    /// Returns the evidence against `relay`.
    fn score_relay(&self, relay: &Arc<Relay>) -> usize {
        let attempts = self.attempts.iter().filter(|attempt| Arc::ptr_eq(&attempt.relay, relay));
        let attempts = attempts.filter(|attempt| !self.has_answered[attempt.destination_index]);
        let (refused, others): (Vec<_>, Vec<_>) = attempts.partition(|attempt| attempt.has_met_rate_limit());
        let scores = others.into_iter().map(|attempt| if attempt.is_relay_at_fault() { FAULT_SCORE } else { 1 });
        let score = scores.sum::<usize>() + refused.len() / REFUSALS_PER_FAILURE * FAULT_SCORE;
        score.saturating_sub(relay.has_delivered_within(RELAY_CONFIDENCE_TIME).into())
    }

    /// Returns the untried pair of a relay and a destination against which there is the least evidence.
    fn select_route(&self) -> Option<(Arc<Relay>, usize)> {
        // An attempt can bring a directory with further relays.
        let mut relays = self.client.state.lock().relays.clone();
        let first_index = self.client.request_options.relay_index.unwrap_or(0).checked_rem(relays.len())?;
        relays.rotate_left(first_index);
        let scores = Vec::from_iter((0..self.destinations.len()).map(|index| self.score_destination(index)));
        let is_final = |attempt: &&Attempt| !attempt.has_met_rate_limit() || Instant::now() >= self.deadline;
        let routes = relays.iter().flat_map(|relay| {
            let relay_score = self.score_relay(relay);
            let is_untried = move |index| {
                self.list_attempts(index).filter(is_final).all(|attempt| !Arc::ptr_eq(&attempt.relay, relay))
            };
            let scores = scores.iter().enumerate().filter(move |&(index, _)| is_untried(index));
            scores.filter_map(move |(index, score)| Some((relay_score + (*score)?, relay, index)))
        });
        routes.min_by_key(|(score, ..)| *score).map(|(_, relay, index)| (relay.clone(), index))
    }

    /// Returns the index of the new attempt, if there is a route for one.
    fn add_attempt(&mut self) -> Option<usize> {
        let (relay, destination_index) = self.select_route()?;
        let (start, was_connected) = (Instant::now(), relay.is_connected());
        self.attempts.push(Attempt { relay, destination_index, start, was_connected, failure: None });
        Some(self.attempts.len() - 1)
    }

    /// Returns the time that the latest attempt gets before the next hedge. It doubles with each of `hedge_count`.
    fn compute_hedge_delay(&self, hedge_count: u32) -> Duration {
        let is_connected = self.attempts.last().is_none_or(|attempt| attempt.was_connected);
        let handshake_time = self.client.get_latency() * if is_connected { 0 } else { CONNECTION_ROUND_TRIPS - 1 };
        self.client.request_options.wait + handshake_time + self.client.get_hedge_delay() * (1 << hedge_count.min(3))
    }

    /// Demotes the relay of the only attempt if that has taken too long, and returns whether it has. If all other relays
    /// have been slow too, so is the client's own link, which a hedge would only divide.
    fn demote_overdue_relay(&self) -> bool {
        let [Attempt { relay, start, .. }] = &self.attempts[..] else { return false };
        let is_overdue = start.elapsed() > self.client.request_options.wait + MAX_TRANSFER_TIME && {
            let state = self.client.state.lock();
            let mut others = state.relays.iter().filter(|other| !Arc::ptr_eq(other, relay));
            others.any(|other| !state.health.is_relay_suspected(&other.entry.name, get_time_ms()))
        };
        if is_overdue {
            self.client.demote_relay(&relay.entry.name);
        }
        is_overdue
    }

    fn record_response(&mut self, index: usize, is_hedge: bool) {
        let Attempt { relay, destination_index, start, was_connected, .. } = &self.attempts[index];
        self.has_answered[*destination_index] = true;
        relay.record_delivery();
        let state = &mut *self.client.state.lock();
        let is_timely = start.elapsed() <= self.client.request_options.wait + MAX_TRANSFER_TIME;
        if (is_timely || index > 0) && state.shuffle_time.is_none_or(|time| time <= *start) {
            state.relays.sort_by_key(|other| !Arc::ptr_eq(other, relay));
        }
        for earlier in &self.attempts[..index] {
            if earlier.destination_index == *destination_index || !earlier.relay.is_connected() {
                state.health.record_relay_failure(&earlier.relay.entry.name, get_time_ms());
            }
        }
        if is_timely {
            state.health.record_relay_success(&relay.entry.name);
        }
        state.health.record_success(&self.destinations[*destination_index].get_gateway());
        if self.client.request_options.wait.is_zero() {
            state.health.record_latency(start.elapsed() / if *was_connected { 1 } else { CONNECTION_ROUND_TRIPS });
        }
        if is_hedge {
            state.hedge_budget.record_successful_hedge();
        }
    }

    fn suspect_destination(&self, attempt: &Attempt) {
        if !attempt.is_relay_at_fault() && !self.has_answered[attempt.destination_index] {
            self.client.record_failure(self.destinations[attempt.destination_index].get_gateway());
        }
    }

    /// Returns [`ClientError::Connection`] only if no request for the destination has left.
    fn describe_failure(&self, destination_index: usize) -> ClientError {
        let failures = || {
            let attempts = self.list_attempts(destination_index);
            attempts.filter_map(|attempt| Some((&attempt.relay.entry.name, attempt.failure.as_ref()?)))
        };
        let causes = BTreeSet::from_iter(failures().map(|(name, failure)| format!("relay {name}: {failure}")));
        let causes = Vec::from_iter(causes).join("; ");
        if failures().all(|(_, failure)| matches!(failure, RelayFailure::Exchange(ClientError::Connection(_)))) {
            ClientError::Connection(causes)
        } else if failures().filter(|(_, failure)| failure.is_gateway_unreachable()).count() >= MIN_AGREEING_RELAYS {
            ClientError::Unreachable(causes)
        } else {
            ClientError::Transport(causes)
        }
    }
}

impl ObliviousClient {
    async fn send_paced_attempt(
        &self,
        relay: &Relay,
        destination: &Destination,
        request: &Request<Bytes>,
    ) -> Result<Response<Bytes>, AttemptError> {
        let send_time = relay.pacer.wait_for_turn().await;
        let _upload = self.start_upload(request.body().len());
        let result = relay.send_request(self, destination, request).await;
        match &result {
            Ok(_) => relay.pacer.record_response(),
            Err(AttemptError::Relay(failure)) if failure.is_rate_limit() => relay.pacer.record_refusal(send_time),
            Err(_) => {}
        }
        result
    }

    /// Sends `request` to one of `destinations` after another, until `accept_response` accepts a response.
    ///
    /// No relay can forge a response. The request must be idempotent, because it can arrive through several relays. On
    /// failure, the result has one error of `accept_response` for each destination.
    pub async fn send_to_any<T, E>(
        &self,
        destinations: &[Destination],
        request: &Request<Bytes>,
        accept_response: impl Fn(&Destination, Result<Response<Bytes>, ClientError>) -> Result<T, E>,
    ) -> Result<T, Vec<E>> {
        let has_answered = vec![false; destinations.len()];
        let deadline = Instant::now() + self.options.timeout;
        let mut schedule = Schedule { client: self, destinations, has_answered, attempts: Vec::new(), deadline };
        let (mut calls, mut errors, mut hedge_count) = (FuturesUnordered::new(), Vec::new(), 0);
        let count_received_bytes =
            || self.request_options.received_size.as_ref().map_or(0, |size| size.load(Ordering::Relaxed));
        let (mut is_attempt_due, mut is_hedge, mut request_error) = (true, false, None);
        self.state.lock().hedge_budget.record_request();
        loop {
            if let Some(index) = is_attempt_due.then(|| schedule.add_attempt()).flatten() {
                let Attempt { relay, destination_index, .. } = &schedule.attempts[index];
                let (relay, destination) = (relay.clone(), &destinations[*destination_index]);
                calls.push(
                    async move { (index, is_hedge, self.send_paced_attempt(&relay, destination, request).await) },
                );
            }
            let (hedge_time, received_size) =
                (Instant::now() + schedule.compute_hedge_delay(hedge_count), count_received_bytes());
            let call = tokio::select! {
                biased;
                call = calls.next() => call,
                () = sleep_until(hedge_time), if self.request_options.relay_index.is_none() => {
                    // Other requests must not postpone the first hedge for ever.
                    if self.may_be_uploading() && Instant::now() + self.options.timeout / 2 < deadline {
                        is_attempt_due = false;
                        continue;
                    }
                    let is_silent = count_received_bytes() < received_size + MIN_PROGRESS_BYTES;
                    schedule.attempts.iter().filter(|_| is_silent).for_each(|attempt| schedule.suspect_destination(attempt));
                    is_attempt_due = (is_silent || schedule.demote_overdue_relay())
                        && schedule.select_route().is_some() && self.state.lock().hedge_budget.acquire_hedge();
                    (is_hedge, hedge_count) = (true, hedge_count + u32::from(is_attempt_due));
                    continue;
                }
            };
            let Some((index, was_hedge, result)) = call else { break };
            let destination_index = schedule.attempts[index].destination_index;
            (is_attempt_due, is_hedge) = (true, false);
            match result {
                Ok(_) if schedule.has_answered[destination_index] => is_attempt_due = false,
                Ok(response) => {
                    schedule.record_response(index, was_hedge);
                    match accept_response(&destinations[destination_index], Ok(response)) {
                        Ok(result) => return Ok(result),
                        Err(error) => errors.push(error),
                    }
                    self.record_failure(destinations[destination_index].get_gateway());
                    if errors.len() == destinations.len() {
                        break;
                    }
                }
                Err(AttemptError::Relay(failure)) => {
                    if failure.is_caused_by_relay() && !failure.is_rate_limit() {
                        self.demote_relay(&schedule.attempts[index].relay.entry.name);
                    }
                    schedule.attempts[index].failure = Some(failure);
                    schedule.suspect_destination(&schedule.attempts[index]);
                }
                Err(AttemptError::Request(error)) => {
                    request_error = Some(ClientError::Configuration(error.to_string()));
                    break;
                }
            }
        }
        for (index, destination) in destinations.iter().enumerate().filter(|(index, _)| !schedule.has_answered[*index])
        {
            let error = request_error.clone().unwrap_or_else(|| schedule.describe_failure(index));
            errors.extend(accept_response(destination, Err(error)).err());
        }
        Err(errors)
    }
}
