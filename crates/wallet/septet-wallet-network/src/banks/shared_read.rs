//! Sends the three shares of a private read to three banks, and never two shares to one.

use super::collection::create_timeout_error;
use super::schedule::RequestKind;
use super::{AGREEMENT_COUNT, Banks};
use crate::Result;
use futures::{StreamExt as _, future::try_join_all, stream::FuturesUnordered};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use septet_api::reads::{ReadRequest, ReadResponse, SHARE_COUNT};
use septet_api::{ApiClient, ClientError};
use septet_crypto::BankId;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout};

/// Time after which a read starts again with new shares, if the banks that could replace a silent one hold other shares.
const RESTART_DELAY: Duration = Duration::from_secs(2);
/// Two lying banks cause fewer failures than this, so further ones are followed by [`RETRY_DELAY`].
const IMMEDIATE_RETRY_COUNT: u32 = 8;
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// Parallel retries may take this long, and four times the failed attempt, which may have needed no handshake.
const PARALLEL_RETRY_ALLOWANCE: Duration = Duration::from_millis(100);

type Group = [BankId; SHARE_COUNT];
/// A response, with the index of its share and its bank.
type ShareResponse = (usize, BankId, ReadResponse);

/// The root of a table does not depend on the share, so banks with the same state return the same roots.
fn has_same_roots(first: &ReadResponse, second: &ReadResponse) -> bool {
    first.tables.iter().map(|table| table.root).eq(second.tables.iter().map(|table| table.root))
}

/// The progress of one set of shares.
#[derive(Default)]
struct Assignment {
    share_indexes: BTreeMap<BankId, usize>,
    /// The banks whose latest attempt failed.
    failed_banks: BTreeSet<BankId>,
    /// The banks of which any attempt has failed. An honest bank that lacks the table fails each time.
    unreliable_banks: BTreeSet<BankId>,
    /// The banks that have answered, even if another one with their share was faster.
    answering_banks: BTreeSet<BankId>,
    /// The responses in order of arrival.
    responses: Vec<ShareResponse>,
    /// Whether only responses with the same roots count together, so that a lagging bank displaces no slower one.
    requires_same_roots: bool,
    /// Whether the shares went first to banks that had answered. A slow response then shows a slow link, and is awaited.
    has_restarted: bool,
    /// When a bank last got its first share.
    last_assignment_time: Option<Instant>,
}

impl Assignment {
    /// Returns the responses that count together with `reference`.
    fn list_compatible_responses(&self, reference: &ShareResponse) -> impl Iterator<Item = &ShareResponse> {
        self.responses.iter().filter(|response| !self.requires_same_roots || has_same_roots(&response.2, &reference.2))
    }

    /// Returns the banks of the largest set of compatible responses to distinct shares, by share index.
    fn select_banks(&self) -> BTreeMap<usize, BankId> {
        let select_for = |reference| {
            let mut banks = BTreeMap::new();
            for &(share_index, bank, _) in self.list_compatible_responses(reference) {
                banks.entry(share_index).or_insert(bank);
            }
            banks
        };
        self.responses.iter().map(select_for).max_by_key(BTreeMap::len).unwrap_or_default()
    }

    /// Returns the responses of [`Self::select_banks`] in order of arrival, if they cover all shares.
    fn take_complete_responses(&mut self) -> Option<Vec<ShareResponse>> {
        let banks = self.select_banks();
        (banks.len() == SHARE_COUNT)
            .then(|| self.responses.extract_if(.., |(index, bank, _)| banks[index] == *bank).collect())
    }

    /// Returns three banks that have the same roots after others have disagreed, whatever their shares.
    fn find_agreeing_group(&self) -> Option<Group> {
        let list_banks = |reference| self.list_compatible_responses(reference).map(|response| response.1);
        let find_group = |reference| Vec::from_iter(list_banks(reference)).first_chunk().copied();
        let has_disagreement =
            self.responses.iter().any(|response| list_banks(response).count() < self.responses.len());
        self.responses.iter().find_map(find_group).filter(|_| has_disagreement)
    }

    fn list_missing_shares(&self) -> impl Iterator<Item = usize> + use<> {
        let banks = self.select_banks();
        (0..SHARE_COUNT).filter(move |index| !banks.contains_key(index))
    }

    /// Counts the banks that have yet to answer the share with `share_index`, and are not among `excluded_banks`.
    fn count_holders(&self, share_index: usize, excluded_banks: &BTreeSet<BankId>) -> usize {
        let is_candidate = |bank| !excluded_banks.contains(bank) && !self.answering_banks.contains(bank);
        self.share_indexes.iter().filter(|&(bank, &index)| index == share_index && is_candidate(bank)).count()
    }

    fn record_failure(&mut self, bank: BankId) {
        self.failed_banks.insert(bank);
        self.unreliable_banks.insert(bank);
    }

    /// Returns the share of `bank`, unless it is answered. A new bank gets the missing one with the fewest active holders.
    fn assign_share(&mut self, bank: BankId) -> Option<usize> {
        self.failed_banks.remove(&bank);
        let scarcest = self.list_missing_shares().min_by_key(|&index| self.count_holders(index, &self.failed_banks))?;
        let share_index = *self.share_indexes.entry(bank).or_insert_with(|| {
            self.last_assignment_time = Some(Instant::now());
            scarcest
        });
        self.list_missing_shares().find(|&index| index == share_index && !self.answering_banks.contains(&bank))
    }

    /// Returns whether only faulty and failing banks may hold a missing share.
    fn may_be_stuck(&self) -> bool {
        // Only the answers of the remaining banks can show which three agree.
        if self.requires_same_roots && self.last_assignment_time.is_some_and(|time| time.elapsed() < RESTART_DELAY) {
            return false;
        }
        self.list_missing_shares().any(|index| self.count_holders(index, &self.unreliable_banks) < AGREEMENT_COUNT)
    }
}

/// Returns the first group of `banks` that avoids the most pairs of banks which could have caused all `failed_groups`.
fn select_group(banks: &[BankId], failed_groups: &mut VecDeque<Group>) -> Option<Group> {
    let list_from = |start: usize| banks.iter().copied().enumerate().skip(start);
    let pairs: Vec<_> =
        list_from(0).flat_map(|(index, first)| list_from(index + 1).map(move |second| (first, second))).collect();
    let has_member = |group: &Group, (first, (_, second)): (BankId, (usize, BankId))| {
        group.contains(&first) || group.contains(&second)
    };
    loop {
        let suspects: Vec<_> =
            pairs.iter().filter(|&&pair| failed_groups.iter().all(|group| has_member(group, pair))).collect();
        // Honest banks can disagree too, for example during a change of the freeze list.
        if suspects.is_empty() && failed_groups.pop_front().is_some() {
            continue;
        }
        let groups = pairs
            .iter()
            .flat_map(|&(first, (index, second))| list_from(index + 1).map(move |(_, third)| [first, second, third]));
        return groups.min_by_key(|group| suspects.iter().filter(|&&&pair| has_member(group, pair)).count());
    }
}

/// Returns the groups that omit `failed_group` and one more of `banks`.
fn list_other_groups(banks: &[BankId], failed_group: Group) -> Vec<Group> {
    let others = banks.iter().copied().filter(|bank| !failed_group.contains(bank));
    let omit_bank = |omitted| Vec::from_iter(others.clone().filter(|&bank| bank != omitted)).try_into().ok();
    others.clone().filter_map(omit_bank).collect()
}

impl Banks {
    /// Sends the requests of `split_request` to three banks, until `combine` accepts their responses.
    ///
    /// `combine` must fail or succeed whatever rows are selected. `allowance` is the time that a bank may need to load
    /// and send its response.
    pub async fn request_shared<T>(
        &self,
        allowance: Duration,
        split_request: impl Fn() -> [ReadRequest; SHARE_COUNT],
        combine: impl Fn([ReadResponse; SHARE_COUNT]) -> Result<T, ClientError>,
    ) -> Result<T> {
        let wait_start = Instant::now();
        let (mut deadline, mut last_failure) = (wait_start + self.get_timeout(), "too few banks answer".to_owned());
        let (mut requires_same_roots, mut has_restarted, mut answering_banks) = (false, false, BTreeSet::new());
        for failure_count in 1.. {
            let (start, assignment) =
                (Instant::now(), Mutex::new(Assignment { requires_same_roots, has_restarted, ..Default::default() }));
            if let Some(mut responses) =
                self.collect_responses(wait_start, allowance, split_request(), &assignment).await?
            {
                requires_same_roots |= !responses.iter().all(|response| has_same_roots(&response.2, &responses[0].2));
                let group: Group = std::array::from_fn(|index| responses[index].1);
                responses.sort_by_key(|response| response.0);
                let mut responses = responses.into_iter().map(|response| response.2);
                match combine(std::array::from_fn(|_| responses.next().expect("each share has a response"))) {
                    Ok(result) => {
                        self.promote_banks(group);
                        return Ok(result);
                    }
                    Err(error) => last_failure = format!("banks {}, {} and {}: {error}", group[0], group[1], group[2]),
                }
                self.avoid_group(group);
                // One large response can take longer than the timeout, and a false one must not end the read.
                if !allowance.is_zero() && failure_count < IMMEDIATE_RETRY_COUNT {
                    deadline += start.elapsed();
                }
                // Parallel retries take four times the work, so they are only for reads that cost the banks little.
                if failure_count == 1 && allowance.is_zero() {
                    let time_limit = (PARALLEL_RETRY_ALLOWANCE + 4 * start.elapsed()).min(RESTART_DELAY);
                    let retries = self.retry_in_parallel(group, &split_request, &combine);
                    if let Ok(Some(result)) = timeout(time_limit, retries).await {
                        return Ok(result);
                    }
                }
            } else {
                // On a slow link, each start can take longer than the timeout. A new bank's answer is progress.
                let previous_count = answering_banks.len();
                answering_banks.append(&mut assignment.lock().answering_banks);
                let has_progress =
                    !std::mem::replace(&mut has_restarted, true) || answering_banks.len() > previous_count;
                if has_progress {
                    deadline += start.elapsed();
                }
            }
            if Instant::now() >= deadline {
                break;
            }
            if failure_count >= IMMEDIATE_RETRY_COUNT {
                sleep(RETRY_DELAY).await;
            }
        }
        Err(create_timeout_error(wait_start, &last_failure))
    }

    /// Sends `request`, and learns from the checkpoint of its response. A false one fails with the group's responses.
    async fn send_share(&self, client: ApiClient, request: &ReadRequest) -> Result<ReadResponse, ClientError> {
        let response = client.send_reads(request).await?;
        if let Some(context) = &response.context {
            match self.learn_committees(&client, &context.certified_checkpoint).await {
                Ok(_) | Err(ClientError::InvalidResponse(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(response)
    }

    /// Sends fresh shares to each group of the four banks outside `failed_group`, and returns the first valid result.
    /// If `failed_group` has a lying bank, at most one of the four is faulty, so one of the groups is honest.
    async fn retry_in_parallel<T>(
        &self,
        failed_group: Group,
        split_request: &impl Fn() -> [ReadRequest; SHARE_COUNT],
        combine: &impl Fn([ReadResponse; SHARE_COUNT]) -> Result<T, ClientError>,
    ) -> Option<T> {
        let send_share = |(bank, request): (BankId, ReadRequest)| async move {
            let request = &request;
            self.call_bank(bank.into(), &|_, client| self.send_share(client, request)).await.1
        };
        let ask_group = |group: Group| {
            let responses = try_join_all(group.into_iter().zip(split_request()).map(send_share));
            async move { (group, responses.await) }
        };
        let groups = list_other_groups(&self.preference.lock(), failed_group);
        let mut attempts: FuturesUnordered<_> = groups.into_iter().map(ask_group).collect();
        while let Some((group, responses)) = attempts.next().await {
            if let Ok(result) = responses.and_then(|list| combine(list.try_into().expect("each share has a response")))
            {
                self.promote_banks(group);
                return Some(result);
            }
        }
        None
    }

    /// Returns a response to each of `requests`, or `None` if the read must start again.
    async fn collect_responses(
        &self,
        wait_start: Instant,
        allowance: Duration,
        requests: [ReadRequest; SHARE_COUNT],
        assignment: &Mutex<Assignment>,
    ) -> Result<Option<Vec<ShareResponse>>> {
        let requests = &requests;
        let failure = &Notify::new();
        let restart_time = Instant::now() + RESTART_DELAY + 2 * allowance;
        let request = |bank, client: ApiClient| async move {
            let share_index = assignment.lock().assign_share(bank);
            if let Some(index) = share_index {
                let response = self.send_share(client, &requests[index]).await.inspect_err(|_| {
                    assignment.lock().record_failure(bank);
                    failure.notify_one();
                });
                return Ok(Some((index, response?)));
            }
            sleep_until(restart_time).await;
            let has_restarted = assignment.lock().has_restarted;
            while !assignment.lock().may_be_stuck()
                || has_restarted && BankId::ALL.iter().any(|&bank| self.is_sending(bank))
            {
                sleep(RETRY_DELAY).await;
            }
            Ok(None)
        };
        let decide = |bank, answer: Option<(usize, ReadResponse)>| {
            let mut assignment = assignment.lock();
            let Some((share_index, response)) = answer else {
                self.preference.lock().sort_by_key(|bank| !assignment.answering_banks.contains(bank));
                return Some(None);
            };
            assignment.answering_banks.insert(bank);
            assignment.responses.push((share_index, bank, response));
            if let Some(responses) = assignment.take_complete_responses() {
                return Some(Some(responses));
            }
            self.promote_banks(assignment.find_agreeing_group()?);
            Some(None)
        };
        let read = Box::pin(self.collect_answers(wait_start, RequestKind::AgreedQuery(allowance), request, decide));
        self.run_with_spare_connections(failure, read).await
    }

    fn promote_banks(&self, group: Group) {
        let get_rank = |bank: &BankId| group.iter().position(|other| other == bank).unwrap_or(SHARE_COUNT);
        self.preference.lock().sort_by_key(get_rank);
    }

    fn avoid_group(&self, group: Group) {
        let mut failed_groups = self.failed_groups.lock();
        if failed_groups.contains(&group) {
            // A lying bank has replaced a slow one of the selected group. With the same order it would do so again.
            self.preference.lock().shuffle(&mut rand::rng());
        } else {
            failed_groups.push_back(group);
        }
        let banks = self.preference.lock().clone();
        select_group(&banks, &mut failed_groups).into_iter().for_each(|group| self.promote_banks(group));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_three_honest_banks_in_few_attempts() {
        for liars in BankId::ALL.iter().flat_map(|first| BankId::ALL.map(|second| [*first, second])) {
            let mut failed_groups = VecDeque::new();
            while let group = select_group(&BankId::ALL, &mut failed_groups).unwrap()
                && group.iter().any(|bank| liars.contains(bank))
            {
                failed_groups.push_back(group);
                assert!(failed_groups.len() < IMMEDIATE_RETRY_COUNT as usize, "{liars:?}");
            }
        }
    }

    #[test]
    fn includes_an_honest_group_in_the_parallel_retries() {
        let [first, second, third, ..] = BankId::ALL;
        let groups = list_other_groups(&BankId::ALL, [first, second, third]);
        for liars in [first, second, third].iter().flat_map(|liar| BankId::ALL.map(|other| [*liar, other])) {
            assert!(groups.iter().any(|group| !group.iter().any(|bank| liars.contains(bank))), "{liars:?}");
        }
    }

    #[test]
    fn reassigns_the_share_of_a_failed_bank_first() {
        let mut assignment = Assignment::default();
        let [first, second, third, fourth, ..] = BankId::ALL;
        assert_eq!([first, second, third].map(|bank| assignment.assign_share(bank)), [0, 1, 2].map(Some));
        assignment.failed_banks.insert(third);
        assert_eq!(assignment.assign_share(fourth), Some(2));
    }

    #[test]
    fn restarts_when_a_holder_lacks_the_table() {
        let mut assignment = Assignment::default();
        for (share_index, &bank) in BankId::ALL[..2].iter().enumerate() {
            assignment.assign_share(bank);
            assignment.responses.push((share_index, bank, ReadResponse { context: None, tables: Vec::new() }));
        }
        assert!(BankId::ALL[2..5].iter().all(|&bank| assignment.assign_share(bank) == Some(2)));
        assert!(!assignment.may_be_stuck());
        assignment.record_failure(BankId::ALL[2]);
        assignment.assign_share(BankId::ALL[2]);
        assert!(assignment.may_be_stuck(), "the other two holders may be faulty");
    }

    #[test]
    fn never_gives_one_bank_two_shares() {
        let mut assignment = Assignment::default();
        let [first, second, third, fourth, fifth, ..] = BankId::ALL;
        assert_eq!([first, second, third].map(|bank| assignment.assign_share(bank)), [0, 1, 2].map(Some));
        assignment.responses.push((0, first, ReadResponse { context: None, tables: Vec::new() }));
        assert_eq!([fourth, fifth, second].map(|bank| assignment.assign_share(bank)), [1, 2, 1].map(Some));
        assert_eq!(assignment.assign_share(first), None);
    }
}
