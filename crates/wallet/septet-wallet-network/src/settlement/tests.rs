use super::*;
use parking_lot::Mutex;
use tokio::time::timeout;

const TIMEOUT: Duration = Duration::from_secs(20);
const COMMIT_TIME: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
enum Behavior {
    Commits,
    Silent,
    RefusesConnection,
    Answers(ErrorCode, Duration),
    /// The ledger has no quorum until this time.
    Stalls(Duration),
}

struct Trace {
    result: Option<Result<BankId, ErrorCode>>,
    duration: Duration,
    request_times: Vec<Duration>,
}

/// Runs the policy against mock banks, in virtual time. The first banks have `behaviors`, and the others the last one.
async fn run_policy(behaviors: &[Behavior]) -> Trace {
    let start = Instant::now();
    let request_times = Mutex::new(Vec::new());
    let submit = async |bank: BankId, hold: Duration| {
        request_times.lock().push(start.elapsed());
        match behaviors[bank.to_index().min(behaviors.len() - 1)] {
            Behavior::Commits => sleep(hold + COMMIT_TIME).await,
            Behavior::Silent => std::future::pending().await,
            Behavior::RefusesConnection => return Err(ClientError::Connection("refused".into())),
            Behavior::Answers(code, latency) => {
                sleep(latency).await;
                return Err(ClientError::Api(code.into()));
            }
            Behavior::Stalls(duration) => {
                let response_timeout = Duration::from_millis(if hold.is_zero() { 250 } else { 3_000 });
                let commit = timeout(response_timeout, sleep_until(start + duration));
                commit.await.map_err(|_| ClientError::Api(ErrorCode::Pending.into()))?;
            }
        }
        Ok(bank)
    };
    let result = timeout(TIMEOUT, settle_payment(BankId::ALL, RETRY_TIMEOUT, &submit)).await.ok();
    let result = result.map(|result| result.map_err(|error| error.code));
    Trace { result, duration: start.elapsed(), request_times: request_times.into_inner() }
}

#[tokio::test(start_paused = true)]
async fn loses_at_most_two_hold_steps_to_any_two_faulty_banks() {
    let answers = ErrorCode::ALL.iter().map(|&code| Behavior::Answers(code, Duration::ZERO));
    let faults = Vec::from_iter(answers.chain([Behavior::Silent, Behavior::RefusesConnection]));
    for &first in &faults {
        for &second in &faults {
            let trace = run_policy(&[first, second, Behavior::Commits]).await;
            assert!(matches!(trace.result, Some(Ok(_))) && trace.duration <= COMMIT_TIME + 2 * HOLD_STEP);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn replaces_an_unreachable_bank_without_delay() {
    let trace = run_policy(&[Behavior::Commits]).await;
    assert_eq!((trace.result, trace.duration, trace.request_times.len()), (Some(Ok(BankId::ALL[0])), COMMIT_TIME, 3));
    let trace = run_policy(&[Behavior::RefusesConnection, Behavior::Commits]).await;
    assert_eq!((trace.result, trace.duration), (Some(Ok(BankId::ALL[3])), COMMIT_TIME));
}

#[tokio::test(start_paused = true)]
async fn asks_a_fourth_bank_after_the_retry_timeout() {
    let trace = run_policy(&[Behavior::Silent, Behavior::Silent, Behavior::Silent, Behavior::Commits]).await;
    assert_eq!(trace.duration, RETRY_TIMEOUT + COMMIT_TIME);
}

#[tokio::test(start_paused = true)]
async fn returns_a_rejection_once_three_banks_agree() {
    let reject = |code| Behavior::Answers(code, Duration::ZERO);
    let trace = run_policy(&[reject(ErrorCode::StaleFreezeRoot)]).await;
    assert_eq!((trace.result, trace.duration), (Some(Err(ErrorCode::StaleFreezeRoot)), Duration::ZERO));
    let trace =
        run_policy(&[Behavior::Silent, reject(ErrorCode::InvalidProof), reject(ErrorCode::SpentNullifier)]).await;
    assert_eq!((trace.result, trace.duration), (Some(Err(ErrorCode::SpentNullifier)), Duration::ZERO));
}

#[tokio::test(start_paused = true)]
async fn backs_off_while_all_banks_are_busy() {
    for (code, latency_ms) in [(ErrorCode::Overloaded, 0), (ErrorCode::Unavailable, 0), (ErrorCode::Pending, 3_000)] {
        let times = run_policy(&[Behavior::Answers(code, Duration::from_millis(latency_ms))]).await.request_times;
        // The shortest delays are 0.5 s, 1 s and then 2 s.
        assert!((6..=16).contains(&times.len()) && times[5] >= Duration::from_millis(500), "{code}: {times:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn has_the_certificate_as_soon_as_a_stall_ends() {
    for duration in [2, 5, 10, 17].map(Duration::from_secs) {
        assert_eq!(run_policy(&[Behavior::Stalls(duration)]).await.duration, duration);
    }
}

#[tokio::test(start_paused = true)]
async fn polls_another_bank_during_a_stall_if_the_first_ones_are_silent() {
    let duration = Duration::from_secs(10);
    for silent_mask in 1..8 {
        let get_behavior =
            |index| if silent_mask >> index & 1 == 1 { Behavior::Silent } else { Behavior::Stalls(duration) };
        assert_eq!(run_policy(&[0, 1, 2, 3].map(get_behavior)).await.duration, duration, "{silent_mask:03b}");
    }
}

#[test]
fn ranks_banks_last_that_most_reports_omit() {
    let mut banks = BankId::ALL;
    rank_banks(&mut banks, &["2,3,4,5,6,7", "2,4,5,6,7", "1,4"].map(|report| report.parse().unwrap()));
    assert_eq!(banks.map(BankId::get), [2, 4, 5, 6, 7, 1, 3]);
}
