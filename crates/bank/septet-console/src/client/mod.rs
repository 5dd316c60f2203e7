//! A typed client of the operator API.

mod books;
mod holds;

use std::{io::Write, path::Path, time::Duration};

use reqwest::{Method, RequestBuilder, Response};
use septet_crypto::OrderId;
use septet_ledger::{PaymentReference, WithdrawalClaim};
use serde::{Serialize, de::DeserializeOwned};

use crate::{ConsoleError, Credentials, ErrorCode, Result, error::require, model::*};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
const READ_TIMEOUT: Duration = Duration::from_secs(330);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// One officer's connection to one console.
#[derive(Clone, Debug)]
pub struct ConsoleClient {
    http: reqwest::Client,
    console_url: String,
    api_token: Secret,
}

fn to_transport_error(error: reqwest::Error) -> ConsoleError {
    ErrorCode::Unavailable
        .with_message(format_args!("the request to the console failed: {:#}", anyhow::Error::from(error)))
}

async fn send_request(request: RequestBuilder) -> Result<Response> {
    let response = request.send().await.map_err(to_transport_error)?;
    match response.error_for_status_ref() {
        Ok(_) => Ok(response),
        Err(error) => Err(response.json().await.unwrap_or_else(|_| to_transport_error(error))),
    }
}

async fn fetch_json<T: DeserializeOwned>(request: RequestBuilder) -> Result<T> {
    send_request(request).await?.json().await.map_err(to_transport_error)
}

impl ConsoleClient {
    /// Creates a client. It connects on the first request.
    pub fn new(credentials: &Credentials) -> anyhow::Result<Self> {
        let mut builder =
            reqwest::Client::builder().no_proxy().connect_timeout(CONNECT_TIMEOUT).read_timeout(READ_TIMEOUT);
        if let Some(path) = &credentials.ca_certificate {
            builder =
                builder.tls_certs_only(reqwest::Certificate::from_pem_bundle(&septet_config::files::read_file(path)?)?);
        }
        let console_url = credentials.console_url.trim_end_matches('/').to_owned();
        Ok(Self { http: builder.build()?, console_url, api_token: credentials.api_token.clone() })
    }

    /// Creates a client for the officer with `role` in the directory of a test network's bank.
    pub fn for_test_officer(bank_directory: &Path, role: OfficerRole) -> anyhow::Result<Self> {
        Self::new(&Credentials::read(&Credentials::get_test_officer_path(bank_directory, role))?)
    }

    /// Returns the URL of the page on which the holder of `invitation` sets a password and a TOTP secret.
    pub fn format_invitation_url(&self, invitation: &IssuedToken) -> String {
        format!("{}/enroll/{}", self.console_url, invitation.token.expose())
    }

    fn build_request(&self, method: Method, path: &str) -> RequestBuilder {
        self.http.request(method, format!("{}/api/v1/{path}", self.console_url)).bearer_auth(self.api_token.expose())
    }

    async fn get_json<T: DeserializeOwned>(&self, path: &str, query: &impl Serialize) -> Result<T> {
        fetch_json(self.build_request(Method::GET, path).query(query)).await
    }

    async fn post_json<T: DeserializeOwned>(&self, path: &str, body: &impl Serialize) -> Result<T> {
        fetch_json(self.build_request(Method::POST, path).json(body)).await
    }

    async fn download_file(&self, path: &str, output: &mut (impl Write + Send)) -> Result<u64> {
        let mut response = send_request(self.build_request(Method::GET, path)).await?;
        let mut byte_count = 0;
        while let Some(chunk) = response.chunk().await.map_err(to_transport_error)? {
            output.write_all(&chunk).map_err(|error| {
                ErrorCode::Internal.with_message(format_args!("cannot write the download: {error}"))
            })?;
            byte_count += chunk.len() as u64;
        }
        Ok(byte_count)
    }

    /// Exchanges a password and a TOTP code for an API token. The client's own token is not used.
    pub async fn create_token(&self, request: &TokenRequest) -> Result<IssuedToken> {
        self.post_json("tokens", request).await
    }

    /// Revokes the client's token.
    pub async fn revoke_token(&self) -> Result<()> {
        self.post_json("tokens/revoke", &()).await
    }

    /// Changes the officer's password, and revokes the officer's other tokens and sessions.
    pub async fn change_password(&self, change: &PasswordChange) -> Result<()> {
        self.post_json("password", change).await
    }

    /// Returns the authenticated officer and the bank.
    pub async fn get_profile(&self) -> Result<Profile> {
        self.get_json("profile", &()).await
    }

    /// Returns the state of the seven banks.
    pub async fn get_health(&self) -> Result<ConsortiumHealth> {
        self.get_json("health", &()).await
    }

    /// Lists the bank's officers.
    pub async fn list_officers(&self) -> Result<Vec<OfficerRecord>> {
        self.get_json("officers", &()).await
    }

    /// Creates an officer and returns the invitation.
    pub async fn invite_officer(&self, officer: &NewOfficer) -> Result<IssuedToken> {
        self.post_json("officers", officer).await
    }

    /// Activates an officer who has used another administrator's invitation.
    pub async fn confirm_officer(&self, username: &str, enrollment_code: String) -> Result<()> {
        let request = OfficerConfirmation { enrollment_code };
        self.post_json(&format!("officers/{}/confirm", normalize_username(username)?), &request).await
    }

    /// Revokes an officer's credentials and returns a new invitation.
    pub async fn reset_officer(&self, username: &str) -> Result<IssuedToken> {
        self.post_json(&format!("officers/{}/reset", normalize_username(username)?), &()).await
    }

    /// Revokes an officer's credentials.
    pub async fn disable_officer(&self, username: &str) -> Result<()> {
        self.post_json(&format!("officers/{}/disable", normalize_username(username)?), &()).await
    }

    /// Writes the audit log to `output`, one JSON entry per line, and returns its size.
    pub async fn download_audit_log(&self, output: &mut (impl Write + Send)) -> Result<u64> {
        self.download_file("audit-log", output).await
    }

    /// Checks the console's audit log, and compares it with its newest anchor on the ledger.
    pub async fn verify_audit_log(&self) -> Result<AuditVerification> {
        self.post_json("audit-log/verify", &()).await
    }

    /// Registers an account and waits until the ledger has committed it.
    pub async fn register_customer(&self, request: &RegistrationRequest) -> Result<CustomerAccount> {
        self.register_with_options(request, RegistrationOptions::default()).await
    }

    /// Like [`ConsoleClient::register_customer`], and overrules the refusals that `options` name.
    pub async fn register_with_options(
        &self,
        request: &RegistrationRequest,
        options: RegistrationOptions,
    ) -> Result<CustomerAccount> {
        fetch_json(self.build_request(Method::POST, "customers").query(&options).json(request)).await
    }

    /// Finds accounts by name, date of birth, identity number or account id.
    pub async fn find_customers(&self, query: &PageQuery) -> Result<Page<CustomerAccount>> {
        self.get_json("customers", query).await
    }

    /// Makes a deposit and waits until the ledger has committed it.
    ///
    /// Past the maker's daily limit, this and a payout fail with [`ErrorCode::CheckerApprovalRequired`].
    pub async fn make_deposit(&self, request: &DepositRequest) -> Result<DepositRecord> {
        self.deposit_with_options(request, DepositOptions::default()).await
    }

    /// Like [`ConsoleClient::make_deposit`], and overrules the refusal that `options` name.
    pub async fn deposit_with_options(
        &self,
        request: &DepositRequest,
        options: DepositOptions,
    ) -> Result<DepositRecord> {
        fetch_json(self.build_request(Method::POST, "deposits").query(&options).json(request)).await
    }

    /// Records the payout of a withdrawal. Every later call fails with [`ErrorCode::AlreadyPaidOut`].
    pub async fn pay_out_withdrawal(&self, claim: &WithdrawalClaim) -> Result<Payout> {
        self.post_json("payouts", &PayoutRequest { claim: claim.clone() }).await
    }

    /// Lists recorded payouts, newest first.
    pub async fn list_payouts(&self, query: &PageQuery) -> Result<Page<Payout>> {
        self.get_json("payouts", query).await
    }

    /// Asks a checker to return a withdrawal to the account that made it.
    pub async fn request_return(&self, request: &ReturnRequest) -> Result<TransferRequest> {
        self.post_json("returns", request).await
    }

    /// Lists the approved returns, newest first.
    pub async fn list_returns(&self, query: &PageQuery) -> Result<Page<ReturnRecord>> {
        self.get_json("returns", query).await
    }

    /// Lists the payouts that were interrupted, oldest first.
    pub async fn list_open_payouts(&self, query: &PageQuery) -> Result<Page<OpenPayout>> {
        self.get_json("open-payouts", query).await
    }

    /// Completes an open payout. It succeeds once, and the caller then pays unless its finding says that it was sent.
    pub async fn complete_payout(
        &self,
        reference: PaymentReference,
        completion: impl Into<PayoutCompletion>,
    ) -> Result<Payout> {
        self.post_json(&format!("open-payouts/{reference}/complete"), &completion.into()).await
    }

    /// Lists the transfers that wait for a checker, oldest first.
    pub async fn list_transfer_requests(&self, query: &PageQuery) -> Result<Page<TransferRequest>> {
        self.get_json("transfer-requests", query).await
    }

    /// Makes a requested deposit or return, or records a requested payout. For a payout it succeeds once.
    pub async fn approve_transfer(&self, request_number: u64) -> Result<TransferApproval> {
        self.post_json(&format!("transfer-requests/{request_number}/approve"), &()).await
    }

    /// Rejects a request. Any later transfer of its kind and reference needs a checker.
    pub async fn reject_transfer(&self, request_number: u64) -> Result<()> {
        self.post_json(&format!("transfer-requests/{request_number}/reject"), &()).await
    }

    /// Checks an order and its targets without storing anything.
    pub async fn preview_order(&self, request: &OrderRequest) -> Result<OrderPreview> {
        self.post_json("order-previews", request).await
    }

    /// Stores a draft, which counts as the maker's review. A checker's approval sends it to the other banks.
    pub async fn propose_order(&self, request: &OrderRequest) -> Result<OrderRecord> {
        self.post_json("orders", request).await
    }

    /// Lists orders: those in progress by deadline, then the others, latest deadline first.
    pub async fn list_orders(&self, filter: &OrderFilter, query: &PageQuery) -> Result<Page<OrderRecord>> {
        fetch_json(self.build_request(Method::GET, "orders").query(filter).query(query)).await
    }

    /// Returns an order's overlap with other orders, and the ledger's state of its accounts.
    pub async fn get_order_review(&self, order_id: OrderId) -> Result<OrderReview> {
        self.get_json(&format!("orders/{order_id}/review"), &()).await
    }

    /// Returns an order with each bank's decision.
    pub async fn get_order(&self, order_id: OrderId) -> Result<OrderDetail> {
        self.get_json(&format!("orders/{order_id}"), &()).await
    }

    /// Polls until the order has reached this bank and `condition` holds. Tolerates a restart of the console.
    pub async fn wait_for_order(
        &self,
        order_id: OrderId,
        timeout: Duration,
        mut condition: impl FnMut(&OrderDetail) -> bool,
    ) -> Result<OrderDetail> {
        let start = std::time::Instant::now();
        loop {
            let request_timeout = timeout.saturating_sub(start.elapsed()).max(CONNECT_TIMEOUT);
            let state = match tokio::time::timeout(request_timeout, self.get_order(order_id)).await {
                Ok(Ok(detail)) if condition(&detail) => return Ok(detail),
                Ok(Ok(detail)) => format!("its status is {}", detail.order.status),
                Ok(Err(error)) if matches!(error.code, ErrorCode::NotFound | ErrorCode::Unavailable) => error.message,
                Ok(Err(error)) => return Err(error),
                Err(_) => "the console does not respond".to_owned(),
            };
            require!(start.elapsed() < timeout, Unavailable, "timeout after {timeout:?} for order {order_id}: {state}");
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Records a maker's review or a checker's approval of each order.
    pub async fn approve_orders(&self, order_ids: &[OrderId]) -> Result<Vec<ApprovalOutcome>> {
        self.post_json("approvals", &ApprovalRequest { order_ids: order_ids.to_vec() }).await
    }

    /// Like [`ConsoleClient::approve_orders`], for one order.
    pub async fn approve_order(&self, order_id: OrderId) -> Result<()> {
        self.approve_orders(&[order_id]).await?.into_iter().find_map(|outcome| outcome.error).map_or(Ok(()), Err)
    }

    /// Rejects another bank's order.
    pub async fn reject_order(&self, order_id: OrderId, reason: &str) -> Result<()> {
        self.post_json(&format!("orders/{order_id}/reject"), &ReasonRequest { reason: reason.into() }).await
    }

    /// Withdraws an order of this bank that has fewer than five approvals.
    pub async fn withdraw_order(&self, order_id: OrderId, reason: &str) -> Result<()> {
        self.post_json(&format!("orders/{order_id}/withdraw"), &ReasonRequest { reason: reason.into() }).await
    }

    /// Returns a page of the result of an order whose status is [`OrderStatus::Committed`].
    pub async fn get_result_rows(&self, order_id: OrderId, query: &PageQuery) -> Result<Page<ResultRow>> {
        self.get_json(&format!("orders/{order_id}/rows"), query).await
    }

    /// Returns a page of the result of a statement order whose status is [`OrderStatus::Committed`].
    pub async fn get_statement(&self, order_id: OrderId, query: &PageQuery) -> Result<StatementPage> {
        self.get_json(&format!("orders/{order_id}/statement"), query).await
    }

    /// Returns the result of a search for a person whose status is [`OrderStatus::Committed`].
    pub async fn get_person_accounts(&self, order_id: OrderId) -> Result<PersonResult> {
        fetch_json(self.build_request(Method::GET, &format!("orders/{order_id}/accounts"))).await
    }

    /// Like [`Self::get_person_accounts`], after asking the banks that have not answered again.
    pub async fn request_missing_answers(&self, order_id: OrderId) -> Result<PersonResult> {
        fetch_json(self.build_request(Method::POST, &format!("orders/{order_id}/ask-again"))).await
    }

    /// Returns every row of a result, sorted by target.
    pub async fn get_all_result_rows(&self, order_id: OrderId) -> Result<Vec<ResultRow>> {
        let mut rows = Vec::new();
        loop {
            let query = PageQuery { search: String::new(), offset: rows.len() as u32, limit: MAX_PAGE_SIZE };
            let page = self.get_result_rows(order_id, &query).await?;
            let is_last_page = page.items.len() < MAX_PAGE_SIZE;
            rows.extend(page.items);
            if is_last_page {
                return Ok(rows);
            }
        }
    }

    /// Returns a page of a reveal's totals by account, largest turnover first.
    pub async fn get_result_totals(&self, order_id: OrderId, query: &PageQuery) -> Result<Page<CounterpartyTotal>> {
        self.get_json(&format!("orders/{order_id}/totals"), query).await
    }

    /// Writes a file of an order to `output` and returns its size.
    pub async fn download_order_file(
        &self,
        order_id: OrderId,
        file: OrderFile,
        output: &mut (impl Write + Send),
    ) -> Result<u64> {
        self.download_file(&format!("orders/{order_id}/files/{file}"), output).await
    }
}
