//! HTTP servers between one wallet and the banks and mailbox hosts, which record its requests and can make any of them
//! misbehave. They see direct requests to banks, and all requests through the wallet's [relay](crate::relay).

use axum::Router;
use axum::body::{Body, Bytes};
use axum::extract::{ConnectInfo, connect_info::Connected};
use axum::http::{HeaderMap, Method, StatusCode, Uri, header::HOST};
use axum::serve::IncomingStream;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use septet_api::endpoint::{PAYMENTS, READS};
use septet_api::reads::{ReadRequest, ReadResponse, Table};
use septet_api::{ApiError, ErrorCode, decode_response, encode_response};
use septet_crypto::BankId;
use septet_ledger::{AccountBody, NetworkFile, Operation, ProvenOperation};
use std::{convert::Infallible, net::SocketAddr, sync::Arc, time::Duration};
use tokio::{net::TcpListener, sync::oneshot};

#[derive(Clone)]
pub struct Connection {
    pub peer: SocketAddr,
}

impl Connected<IncomingStream<'_, TcpListener>> for Connection {
    fn connect_info(stream: IncomingStream<'_, TcpListener>) -> Self {
        Self { peer: *stream.remote_addr() }
    }
}

#[derive(Clone, Debug)]
pub struct Exchange {
    pub bank: BankId,
    pub peer: SocketAddr,
    pub path: String,
    pub headers: HeaderMap,
    pub body: Bytes,
    pub response_size: usize,
}

impl Exchange {
    pub fn is_submission(&self) -> bool {
        self.path.starts_with(PAYMENTS.path)
    }

    /// Returns the operation, if the request submits one.
    pub fn to_operation(&self) -> Option<ProvenOperation> {
        self.is_submission().then(|| ProvenOperation::from_bytes(&self.body).unwrap())
    }

    /// Returns the request, if it is for private reads.
    pub fn to_reads(&self) -> Option<ReadRequest> {
        (self.path == READS.path).then(|| ReadRequest::from_bytes(&self.body).unwrap())
    }

    pub fn is_context(&self) -> bool {
        self.to_reads().is_some_and(|request| request.context.is_some())
    }

    pub fn list_tables(&self) -> Vec<Table> {
        self.to_reads().unwrap_or_default().tables.into_iter().map(|read| read.table).collect()
    }
}

pub fn get_account_body(operation: &ProvenOperation) -> AccountBody {
    let Operation::Account(body) = operation.get_operation() else { panic!("expected an account operation") };
    (**body).clone()
}

/// A decrypted request to a mailbox host.
#[derive(Clone, Debug)]
pub struct HostRequest {
    pub host_name: String,
    pub path: String,
    pub body: Bytes,
    pub response_size: usize,
    pub has_succeeded: bool,
}

pub enum HostBehavior {
    Forward,
    /// Forwards once the sender has sent or is dropped.
    ForwardAfter(oneshot::Receiver<()>),
    /// Answers that the host is unavailable.
    Fail,
    /// Reports an empty success without forwarding, as a host does that loses a message.
    Discard,
    /// Answers with this body, without forwarding.
    Respond(Vec<u8>),
    /// Neither forwards nor answers.
    DropRequest,
}

pub enum Behavior {
    Forward,
    /// Forwards to the first bank, and repeats the request until it succeeds.
    ForwardToFirstBank,
    /// Forwards once the sender has sent or is dropped.
    ForwardAfter(oneshot::Receiver<()>),
    /// Answers without forwarding.
    Reject(ErrorCode),
    /// Answers without forwarding.
    Respond(Vec<u8>),
    /// Answers with an endless body of one byte a second.
    RespondSlowly,
    /// Forwards, and changes one bit in the last element of the response.
    CorruptResponse,
    /// Forwards private reads, and changes the response.
    EditReads(Box<dyn FnOnce(&mut ReadResponse) + Send>),
    /// Forwards, and never answers.
    DropResponse,
    /// Neither forwards nor answers.
    DropRequest,
}

type Policy = Box<dyn FnMut(&Exchange) -> Behavior + Send>;
type HostPolicy = Box<dyn FnMut(&HostRequest) -> HostBehavior + Send>;

pub struct Gateways {
    client: reqwest::Client,
    first_bank_url: String,
    policy: Mutex<Policy>,
    host_policy: Mutex<HostPolicy>,
    exchanges: Mutex<Vec<Exchange>>,
    host_requests: Mutex<Vec<HostRequest>>,
}

impl Gateways {
    /// Starts one gateway per bank, and points `network` at them.
    pub async fn start(network: &mut NetworkFile) -> Arc<Self> {
        let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
        let gateways = Arc::new(Self {
            client,
            first_bank_url: network.wallet_urls[0][0].clone(),
            policy: Mutex::new(Box::new(|_| Behavior::Forward)),
            host_policy: Mutex::new(Box::new(|_| HostBehavior::Forward)),
            exchanges: Mutex::default(),
            host_requests: Mutex::default(),
        });
        for (urls, bank) in network.wallet_urls.iter_mut().zip(BankId::ALL) {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let bank_url =
                std::mem::replace(&mut urls[0], format!("http://localhost:{}", listener.local_addr().unwrap().port()));
            let service =
                gateways.create_bank_router(bank, bank_url).into_make_service_with_connect_info::<Connection>();
            tokio::spawn(axum::serve(listener, service).into_future());
        }
        gateways
    }

    pub fn create_bank_router(self: &Arc<Self>, bank: BankId, bank_url: String) -> Router {
        let gateways = self.clone();
        Router::new().fallback(
            async move |ConnectInfo(Connection { peer }), method, uri: Uri, mut headers: HeaderMap, body| {
                // HTTP/2 carries the host in the URI.
                headers.extend(uri.authority().map(|host| (HOST, host.as_str().parse().unwrap())));
                let path = uri.path_and_query().unwrap().to_string();
                let exchange = Exchange { bank, peer, path, headers, body, response_size: 0 };
                gateways.handle_request(&bank_url, method, exchange).await
            },
        )
    }

    pub fn create_host_router(self: &Arc<Self>, host_name: String, host_url: String) -> Router {
        let gateways = self.clone();
        Router::new().fallback(async move |uri: Uri, headers: HeaderMap, body: Bytes| {
            let request =
                HostRequest { host_name, path: uri.path().to_owned(), body, response_size: 0, has_succeeded: false };
            let behavior = gateways.host_policy.lock()(&request);
            let forward = async {
                let request = gateways.client.post(format!("{host_url}{}", request.path)).body(request.body.clone());
                let response = request.headers(headers).send().await.ok()?;
                Some((response.status(), response.bytes().await.ok()?))
            };
            let (status, body) = match behavior {
                HostBehavior::Forward => forward.await.unwrap_or((StatusCode::BAD_GATEWAY, Bytes::new())),
                HostBehavior::ForwardAfter(receiver) => {
                    receiver.await.ok();
                    forward.await.unwrap_or((StatusCode::BAD_GATEWAY, Bytes::new()))
                }
                HostBehavior::Fail => (StatusCode::SERVICE_UNAVAILABLE, Bytes::new()),
                HostBehavior::Discard => (StatusCode::OK, encode_response(&()).into()),
                HostBehavior::Respond(body) => (StatusCode::OK, body.into()),
                HostBehavior::DropRequest => std::future::pending().await,
            };
            let (response_size, has_succeeded) = (body.len(), status.is_success());
            gateways.host_requests.lock().push(HostRequest { response_size, has_succeeded, ..request.clone() });
            (status, body)
        })
    }

    pub fn set_host_policy(&self, policy: impl FnMut(&HostRequest) -> HostBehavior + Send + 'static) {
        *self.host_policy.lock() = Box::new(policy);
    }

    /// Makes every host unavailable, so that the wallet reads the ledger at the banks.
    pub fn fail_hosts(&self) {
        self.set_host_policy(|_| HostBehavior::Fail);
    }

    /// Returns the answered requests to hosts since the last call.
    pub fn take_host_requests(&self) -> Vec<HostRequest> {
        std::mem::take(&mut self.host_requests.lock())
    }

    /// Returns the operations that the wallet has submitted since the last call of [`Self::take_exchanges`].
    pub fn take_bodies(&self) -> Vec<AccountBody> {
        self.take_exchanges().iter().filter_map(Exchange::to_operation).map(|found| get_account_body(&found)).collect()
    }

    /// Makes every host lose the notices and receipts that this wallet writes.
    pub fn discard_messages(&self) {
        self.set_host_policy(|request| {
            if request.path == "/v1/messages" { HostBehavior::Discard } else { HostBehavior::Forward }
        });
    }

    pub fn set_policy(&self, policy: impl FnMut(&Exchange) -> Behavior + Send + 'static) {
        *self.policy.lock() = Box::new(policy);
    }

    /// Answers all private reads from one state and without errors, so that a loaded machine makes none start again.
    /// A slow response still causes requests to other banks, which repeat its share.
    pub fn prevent_read_retries(&self) {
        self.set_policy(
            |exchange| if exchange.path == READS.path { Behavior::ForwardToFirstBank } else { Behavior::Forward },
        );
    }

    /// Returns the exchanges since the last call.
    pub fn take_exchanges(&self) -> Vec<Exchange> {
        std::mem::take(&mut self.exchanges.lock())
    }

    async fn handle_request(&self, bank_url: &str, method: Method, exchange: Exchange) -> (StatusCode, Body) {
        let mut behavior = {
            let mut policy = self.policy.lock();
            let behavior = policy(&exchange);
            // A test that the policy has woken finds a dropped request once it has set its next policy.
            if matches!(behavior, Behavior::DropRequest) {
                self.exchanges.lock().push(Exchange { response_size: 0, ..exchange.clone() });
            }
            behavior
        };
        if let Behavior::ForwardAfter(receiver) = &mut behavior {
            receiver.await.ok();
        }
        let forward = async |bank_url: &str| {
            let request = self.client.request(method.clone(), format!("{bank_url}{}", exchange.path));
            let response = request.headers(exchange.headers.clone()).body(exchange.body.clone()).send().await.ok()?;
            Some((response.status(), response.bytes().await.ok()?.to_vec()))
        };
        let (status, mut body) = match &behavior {
            Behavior::Reject(code) => {
                (code.get_status().try_into().unwrap(), serde_json::to_vec(&ApiError::from(*code)).unwrap())
            }
            Behavior::Respond(body) => (StatusCode::OK, body.clone()),
            Behavior::DropRequest => std::future::pending().await,
            Behavior::RespondSlowly => Default::default(),
            Behavior::ForwardToFirstBank => loop {
                match forward(&self.first_bank_url).await {
                    Some(response) if response.0 == StatusCode::OK => break response,
                    _ => tokio::time::sleep(Duration::from_millis(20)).await,
                }
            },
            _ => forward(bank_url).await.unwrap_or((StatusCode::BAD_GATEWAY, Vec::new())),
        };
        self.exchanges.lock().push(Exchange { response_size: body.len(), ..exchange.clone() });
        match behavior {
            Behavior::DropResponse => std::future::pending().await,
            Behavior::CorruptResponse => body.iter_mut().rev().skip(19).take(1).for_each(|byte| *byte ^= 1),
            Behavior::EditReads(edit) if status.is_success() => {
                let mut response = decode_response(200, &body).unwrap();
                edit(&mut response);
                body = encode_response(&response);
            }
            Behavior::RespondSlowly => {
                let delays = stream::repeat(Duration::from_secs(1)).then(tokio::time::sleep);
                return (status, Body::from_stream(delays.map(|()| Ok::<_, Infallible>(vec![0]))));
            }
            _ => {}
        }
        (status, body.into())
    }
}
