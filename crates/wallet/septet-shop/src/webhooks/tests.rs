use std::path::Path;

use axum::{
    Router,
    http::{HeaderMap, StatusCode, header::LOCATION},
    routing::post,
};
use septet_config::files::write_private_file;
use tokio::{
    net::TcpListener,
    sync::{mpsc, oneshot},
};

use super::*;
use crate::{
    model::{PaymentEvent, Transfer},
    records::events::{count_pending_events, enable_events, report_payment, report_transfer},
};

/// A request that the receiver has, and the sender of its response's status.
struct Attempt {
    id: String,
    body: String,
    response: oneshot::Sender<StatusCode>,
}

/// Returns the URL of a receiver, and its requests.
async fn start_receiver() -> (String, mpsc::UnboundedReceiver<Attempt>) {
    let (sender, receiver) = mpsc::unbounded_channel();
    let handle_request = async move |headers: HeaderMap, body: String| {
        assert_eq!(headers["user-agent"], "septet-shop");
        let (response, status) = oneshot::channel();
        sender.send(Attempt { id: headers["webhook-id"].to_str().unwrap().to_owned(), body, response }).ok();
        (status.await.unwrap_or(StatusCode::INTERNAL_SERVER_ERROR), [(LOCATION, "/other")])
    };
    let router = Router::new().route("/", post(handle_request)).fallback(async || ());
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, router).into_future());
    (url, receiver)
}

async fn open_database(directory: &Path) -> Database {
    let database = Database::open(&directory.join("shop.sqlite"), &[1; 32]).unwrap();
    database.run_operation(enable_events).await.unwrap();
    database
}

async fn queue_event(database: &Database, state: &WebhookState, index: usize) {
    let payment =
        PaymentEvent { reference: format!("P{index}"), time_ms: 1, minor_units: 1, memo: "".into(), request_id: None };
    database.run_operation(move |connection| report_payment(connection, payment, false, 0)).await.unwrap();
    state.signal.notify_one();
}

async fn wait_for_empty_queue(database: &Database) {
    while database.run_operation(count_pending_events).await.unwrap() > 0 {
        sleep(Duration::from_millis(10)).await;
    }
}

/// The expected value is from the specification's Python library, `standardwebhooks` 1.4.2.
#[test]
fn signs_like_the_official_library() {
    let directory = tempfile::tempdir().unwrap();
    let secret = b"whsec_AAECAwQFBgcICQoLDA0ODxAREhMUFRYXGBkaGxwdHh8=\n";
    write_private_file(&directory.path().join(WEBHOOK_SECRET_FILE_NAME), secret).unwrap();
    let endpoint = Endpoint::open(directory.path(), "http://127.0.0.1").unwrap();
    let signature = endpoint.sign_message("msg_1", 1_800_000_000, r#"{"memo":"é"}"#);
    assert_eq!(signature, "v1,blvX9I6fZ4Pj2rV6G697X6RlAn0BehRCp1DG/CKAdxk=");
}

#[test]
fn refuses_an_unencrypted_url_and_a_short_secret() {
    let directory = tempfile::tempdir().unwrap();
    let get_error = |url| Endpoint::open(directory.path(), url).err().map(|error| error.to_string());
    for url in ["http://shop.invalid", "http://127.0.0.1.invalid", "ftp://127.0.0.1", "/hook"] {
        assert!(get_error(url).unwrap().contains("the webhook URL"), "{url}");
    }
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
    assert_eq!(["http://localhost", "http://[::1]:80"].map(get_error), [None, None]);
    write_private_file(&directory.path().join(WEBHOOK_SECRET_FILE_NAME), b"whsec_AAEC").unwrap();
    assert!(get_error("http://localhost").unwrap().contains("24 to 64 bytes"));
}

#[test]
fn doubles_the_retry_delay_up_to_its_limit() {
    for (failure_count, min_seconds, expected_seconds) in
        [(0, 0, 1), (3, 0, 8), (3, 30, 30), (u32::MAX, 0, 600), (0, u64::MAX, 600)]
    {
        let delay = compute_retry_delay(failure_count, Duration::from_secs(min_seconds));
        assert!((1.0..=1.25).contains(&(delay.as_secs_f64() / f64::from(expected_seconds))), "{delay:?}");
    }
}

#[tokio::test]
async fn repeats_an_event_through_failures_and_a_restart_until_it_is_acknowledged() {
    let (directory, state) = (tempfile::tempdir().unwrap(), Arc::<WebhookState>::default());
    let ((url, mut attempts), database) = tokio::join!(start_receiver(), open_database(directory.path()));
    let start_task = || {
        tokio::spawn(deliver_events(database.clone(), Endpoint::open(directory.path(), &url).unwrap(), state.clone()))
    };
    let task = start_task();
    queue_event(&database, &state, 1).await;
    let Attempt { id, body, response } = attempts.recv().await.unwrap();
    response.send(StatusCode::FOUND).unwrap();
    let unanswered_attempt = attempts.recv().await.unwrap();
    assert!(state.error.lock().is_some());

    task.abort();
    task.await.unwrap_err();
    let event_id = id.clone();
    let postpone = move |connection: &_| postpone_event(connection, &event_id, u32::MAX.into());
    database.run_operation(postpone).await.unwrap();
    database.run_operation(enable_events).await.unwrap();
    let _task = start_task();
    let mut attempt = attempts.recv().await.unwrap();
    assert_eq!([(&unanswered_attempt.id, &unanswered_attempt.body), (&attempt.id, &attempt.body)], [(&id, &body); 2]);
    tokio::spawn(async move {
        loop {
            attempt.response.send(StatusCode::NO_CONTENT).ok();
            let Some(next_attempt) = attempts.recv().await else { return };
            attempt = next_attempt;
        }
    });
    wait_for_empty_queue(&database).await;
    assert_eq!(*state.error.lock(), None);
}

#[tokio::test]
async fn queues_events_while_the_receiver_stalls() {
    let (directory, state) = (tempfile::tempdir().unwrap(), Arc::<WebhookState>::default());
    let ((url, mut attempts), database) = tokio::join!(start_receiver(), open_database(directory.path()));
    tokio::spawn(deliver_events(database.clone(), Endpoint::open(directory.path(), &url).unwrap(), state.clone()));
    let event_count = 2 * MAX_CONCURRENT_ATTEMPTS + 1;
    for index in 0..event_count {
        queue_event(&database, &state, index).await;
    }
    assert_eq!(database.run_operation(count_pending_events).await.unwrap(), event_count);
    // Only a timeout lets a further attempt start.
    assert!(attempts.len() <= MAX_CONCURRENT_ATTEMPTS || state.error.lock().is_some());
    let (id_sender, mut id_receiver) = mpsc::unbounded_channel();
    tokio::spawn(async move {
        while let Some(attempt) = attempts.recv().await {
            id_sender.send(attempt.id).ok();
            attempt.response.send(StatusCode::OK).ok();
        }
    });
    wait_for_empty_queue(&database).await;
    assert_eq!(HashSet::<_>::from_iter(std::iter::from_fn(|| id_receiver.try_recv().ok())).len(), event_count);
}

#[test]
fn reads_both_forms_of_retry_after() {
    let now = "1994-11-06T08:49:07Z".parse().unwrap();
    let texts = ["120", "Sun, 06 Nov 1994 08:49:37 GMT", "Sun, 06 Nov 1994 08:49:00 GMT", "soon"];
    let delays = texts.map(|text| endpoint::parse_retry_after(text, now).map(|delay| delay.as_secs()));
    assert_eq!(delays, [Some(120), Some(30), None, None]);
}

/// Each payment's event is queued last, so any earlier event that may be sent has started before it.
#[tokio::test]
async fn sends_no_failure_of_a_transfer_beside_a_later_event_or_while_failures_are_held() {
    let (directory, state) = (tempfile::tempdir().unwrap(), Arc::<WebhookState>::default());
    let ((url, mut attempts), database) = tokio::join!(start_receiver(), open_database(directory.path()));
    let queue_transfer = async |reference: Option<&str>| {
        let transfer =
            Transfer { reference: reference.map(Into::into), ..Transfer::new("1".into(), 1, "".into(), None) };
        database.run_operation(move |connection| report_transfer(connection, transfer, 1)).await.unwrap();
    };
    let mut receive_event = async |expected: &str| {
        let attempt = attempts.recv().await.unwrap();
        assert!(attempt.body.contains(expected), "{}", attempt.body);
        attempt.response
    };
    state.hold_failures();
    tokio::spawn(deliver_events(database.clone(), Endpoint::open(directory.path(), &url).unwrap(), state.clone()));
    queue_transfer(None).await;
    queue_event(&database, &state, 0).await;
    receive_event("payment.received").await.send(StatusCode::OK).unwrap();
    state.release_failures();
    let failure_response = receive_event("withdrawal.failed").await;
    queue_transfer(Some("P9")).await;
    for index in 1..4 {
        queue_event(&database, &state, index).await;
        receive_event("payment.received").await.send(StatusCode::OK).unwrap();
    }
    failure_response.send(StatusCode::OK).unwrap();
    receive_event("withdrawal.paid").await;
}
