//! The operator API, as `docs/operator-api.md` describes it. It takes bearer tokens only, never cookies.

use std::sync::Arc;

use axum::{
    Json, Router,
    extract::{DefaultBodyLimit, FromRequest, FromRequestParts, Request, State},
    http::{HeaderMap, Method, StatusCode, header, request::Parts},
    routing::{get, post},
};
use septet_crypto::OrderId;
use septet_ledger::PaymentReference;

use crate::{
    ConsoleError, ErrorCode, Result,
    http::{ConsoleState, MAX_UPLOAD_BYTES, Path, Query, check_upload_size, get_header},
    model::*,
    service::{
        Console, Officer, Permission,
        results::ExportedFile,
        tokens::{TOKEN_BYTES, TokenKind},
    },
};

pub(crate) fn create_router() -> Router<Arc<Console>> {
    let upload_limit = DefaultBodyLimit::max(MAX_UPLOAD_BYTES);
    let routes = Router::new()
        .route("/tokens", post(create_token))
        .route("/tokens/revoke", post(revoke_token))
        .route("/password", post(change_password))
        .route("/profile", get(get_profile))
        .route("/health", get(get_health))
        .route("/officers", get(list_officers).post(invite_officer))
        .route("/officers/{username}/confirm", post(confirm_officer))
        .route("/officers/{username}/reset", post(reset_officer))
        .route("/officers/{username}/disable", post(disable_officer))
        .route("/audit-log", get(export_audit_log))
        .route("/audit-log/verify", post(verify_audit_log))
        .route("/customers", get(find_customers).post(register_customer))
        .route("/deposits", post(make_deposit))
        .route("/payouts", get(list_payouts).post(pay_out_withdrawal))
        .route("/returns", get(list_returns).post(request_return))
        .route("/open-payouts", get(list_open_payouts))
        .route("/open-payouts/{reference}/complete", post(complete_payout))
        .route("/transfer-requests", get(list_transfer_requests))
        .route("/transfer-requests/{request_number}/approve", post(approve_transfer))
        .route("/transfer-requests/{request_number}/reject", post(reject_transfer))
        .route("/order-previews", post(preview_order).layer(upload_limit))
        .route("/orders", get(list_orders).post(propose_order).layer(upload_limit))
        .route("/approvals", post(approve_orders))
        .route("/orders/{order_id}", get(get_order))
        .route("/orders/{order_id}/review", get(review_order))
        .route("/orders/{order_id}/reject", post(reject_order))
        .route("/orders/{order_id}/withdraw", post(withdraw_order))
        .route("/orders/{order_id}/rows", get(get_result_rows))
        .route("/orders/{order_id}/totals", get(get_result_totals))
        .route("/orders/{order_id}/files/{file}", get(export_order_file))
        .fallback(async || ErrorCode::NotFound.with_message("the operator API has no such path"))
        .method_not_allowed_fallback(async |method: Method| {
            let error =
                ErrorCode::InvalidInput.with_message(format_args!("this path does not take the method {method}"));
            (StatusCode::METHOD_NOT_ALLOWED, error)
        });
    Router::new().nest("/api/v1", routes)
}

#[derive(FromRequest)]
#[from_request(via(Json), rejection(ConsoleError))]
struct Body<T>(T);

pub(crate) fn get_bearer_token(headers: &HeaderMap) -> Secret {
    let token = get_header(headers, header::AUTHORIZATION).and_then(|value| value.strip_prefix("Bearer "));
    token.unwrap_or_default().to_owned().into()
}

/// An authenticated request.
struct Caller {
    console: Arc<Console>,
    officer: Officer,
}

impl FromRequestParts<Arc<Console>> for Caller {
    type Rejection = ConsoleError;

    async fn from_request_parts(parts: &mut Parts, console: &Arc<Console>) -> Result<Self> {
        let officer = console.authenticate_token(TokenKind::Api, &get_bearer_token(&parts.headers))?;
        Ok(Self { console: console.clone(), officer })
    }
}

impl Caller {
    /// Checks the permission and the declared size before it reads the body, which can be large.
    async fn read_order_request(&self, request: Request) -> Result<OrderRequest> {
        self.officer.check_permission(Permission::EnterOrders)?;
        check_upload_size(request.headers())?;
        Ok(Body::from_request(request, &()).await?.0)
    }
}

async fn create_token(State(console): ConsoleState, Body(request): Body<TokenRequest>) -> Result<Json<IssuedToken>> {
    console.sign_in(&request.sign_in, TokenKind::Api, request.lifetime_hours).await.map(Json)
}

async fn revoke_token(caller: Caller, headers: HeaderMap) -> Result<Json<()>> {
    caller.console.revoke_token(&caller.officer, &get_bearer_token(&headers)).await.map(Json)
}

async fn change_password(caller: Caller, headers: HeaderMap, Body(change): Body<PasswordChange>) -> Result<Json<()>> {
    caller.console.change_password(&caller.officer, &get_bearer_token(&headers), change).await.map(Json)
}

async fn get_profile(Caller { console, officer }: Caller) -> Json<Profile> {
    Json(Profile {
        username: officer.username,
        role: officer.role,
        bank: console.bank,
        currency: console.genesis.currency.clone(),
        has_pending_revocation: console.has_pending_revocation(),
    })
}

async fn get_health(caller: Caller) -> Result<Json<ConsortiumHealth>> {
    caller.console.get_health().await.map(Json)
}

async fn list_officers(caller: Caller) -> Result<Json<Vec<OfficerRecord>>> {
    caller.console.list_officers(&caller.officer).map(Json)
}

async fn invite_officer(caller: Caller, Body(request): Body<NewOfficer>) -> Result<Json<IssuedToken>> {
    caller.console.invite_officer(&caller.officer, &request, Secret::generate(TOKEN_BYTES)).map(Json)
}

async fn confirm_officer(
    caller: Caller,
    Path(username): Path<String>,
    Body(request): Body<OfficerConfirmation>,
) -> Result<Json<()>> {
    caller.console.confirm_officer(&caller.officer, &username, &request.enrollment_code).map(Json)
}

async fn reset_officer(caller: Caller, Path(username): Path<String>) -> Result<Json<IssuedToken>> {
    caller.console.reset_officer(&caller.officer, &username, Secret::generate(TOKEN_BYTES)).await.map(Json)
}

async fn disable_officer(caller: Caller, Path(username): Path<String>) -> Result<Json<()>> {
    caller.console.disable_officer(&caller.officer, &username).await.map(Json)
}

async fn export_audit_log(caller: Caller) -> Result<ExportedFile> {
    caller.console.export_audit_log(&caller.officer).await
}

async fn verify_audit_log(caller: Caller) -> Result<Json<AuditVerification>> {
    caller.console.verify_audit_log(&caller.officer).await.map(Json)
}

async fn find_customers(caller: Caller, Query(query): Query<PageQuery>) -> Result<Json<Page<CustomerAccount>>> {
    caller.console.find_customers(&caller.officer, &query).map(Json)
}

async fn register_customer(
    caller: Caller,
    Query(options): Query<RegistrationOptions>,
    Body(request): Body<RegistrationRequest>,
) -> Result<Json<CustomerAccount>> {
    caller.console.register_customer(&caller.officer, &request, options).await.map(Json)
}

async fn make_deposit(
    caller: Caller,
    Query(options): Query<DepositOptions>,
    Body(request): Body<DepositRequest>,
) -> Result<Json<DepositRecord>> {
    caller.console.make_deposit(&caller.officer, &request, options).await.map(Json)
}

async fn list_payouts(caller: Caller, Query(query): Query<PageQuery>) -> Result<Json<Page<Payout>>> {
    caller.console.list_payouts(&caller.officer, &query).map(Json)
}

async fn pay_out_withdrawal(caller: Caller, Body(request): Body<PayoutRequest>) -> Result<Json<Payout>> {
    caller.console.pay_out_withdrawal(&caller.officer, &request.claim).await.map(Json)
}

async fn list_returns(caller: Caller, Query(query): Query<PageQuery>) -> Result<Json<Page<ReturnRecord>>> {
    caller.console.list_returns(&caller.officer, &query).map(Json)
}

async fn request_return(caller: Caller, Body(request): Body<ReturnRequest>) -> Result<Json<TransferRequest>> {
    caller.console.request_return(&caller.officer, &request).await.map(Json)
}

async fn list_open_payouts(caller: Caller, Query(query): Query<PageQuery>) -> Result<Json<Page<OpenPayout>>> {
    caller.console.list_open_payouts(&caller.officer, &query).map(Json)
}

async fn complete_payout(
    caller: Caller,
    Path(reference): Path<PaymentReference>,
    Body(request): Body<PayoutCompletion>,
) -> Result<Json<Payout>> {
    caller.console.complete_payout(&caller.officer, reference, request).await.map(Json)
}

async fn list_transfer_requests(caller: Caller, Query(query): Query<PageQuery>) -> Result<Json<Page<TransferRequest>>> {
    caller.console.list_transfer_requests(&caller.officer, &query).map(Json)
}

async fn approve_transfer(caller: Caller, Path(request_number): Path<u64>) -> Result<Json<TransferApproval>> {
    caller.console.approve_transfer(&caller.officer, request_number).await.map(Json)
}

async fn reject_transfer(caller: Caller, Path(request_number): Path<u64>) -> Result<Json<()>> {
    caller.console.reject_transfer(&caller.officer, request_number).await.map(Json)
}

async fn preview_order(caller: Caller, request: Request) -> Result<Json<OrderPreview>> {
    let request = caller.read_order_request(request).await?;
    Ok(Json(caller.console.preview_order(&caller.officer, &request).await?.preview))
}

async fn propose_order(caller: Caller, request: Request) -> Result<Json<OrderRecord>> {
    let request = caller.read_order_request(request).await?;
    let prepared = caller.console.prepare_order(&caller.officer, &request).await?;
    let OrderRequest { exclude_invalid_rows, accept_ambiguities, .. } = request;
    let confirmations = crate::service::orders::ListConfirmations { exclude_invalid_rows, accept_ambiguities };
    caller.console.store_draft(&caller.officer, &prepared, confirmations).map(Json)
}

async fn list_orders(
    caller: Caller,
    Query(filter): Query<OrderFilter>,
    Query(query): Query<PageQuery>,
) -> Result<Json<Page<OrderRecord>>> {
    caller.console.search_orders(&caller.officer, &filter, &query).await.map(Json)
}

async fn get_order(caller: Caller, Path(order_id): Path<OrderId>) -> Result<Json<OrderDetail>> {
    caller.console.get_order(&caller.officer, order_id).map(Json)
}

async fn review_order(caller: Caller, Path(order_id): Path<OrderId>) -> Result<Json<OrderReview>> {
    caller.console.review_order(&caller.officer, order_id).await.map(Json)
}

async fn approve_orders(caller: Caller, Body(request): Body<ApprovalRequest>) -> Result<Json<Vec<ApprovalOutcome>>> {
    caller.console.approve_orders(&caller.officer, &request.order_ids).await.map(Json)
}

async fn reject_order(
    caller: Caller,
    Path(order_id): Path<OrderId>,
    Body(request): Body<ReasonRequest>,
) -> Result<Json<()>> {
    caller.console.reject_order(&caller.officer, order_id, &request.reason).await.map(Json)
}

async fn withdraw_order(
    caller: Caller,
    Path(order_id): Path<OrderId>,
    Body(request): Body<ReasonRequest>,
) -> Result<Json<()>> {
    caller.console.withdraw_order(&caller.officer, order_id, &request.reason).await.map(Json)
}

async fn get_result_rows(
    caller: Caller,
    Path(order_id): Path<OrderId>,
    Query(query): Query<PageQuery>,
) -> Result<Json<Page<ResultRow>>> {
    let result = caller.console.view_result(&caller.officer, order_id, "view_result", &query)?;
    result.search_rows(&query, &caller.console.genesis.currency).map(Json)
}

async fn get_result_totals(
    caller: Caller,
    Path(order_id): Path<OrderId>,
    Query(query): Query<PageQuery>,
) -> Result<Json<Page<CounterpartyTotal>>> {
    let result = caller.console.view_result(&caller.officer, order_id, "view_totals", &query)?;
    result.search_totals(&query, &caller.console.genesis.currency).map(Json)
}

async fn export_order_file(caller: Caller, Path((order_id, file)): Path<(OrderId, OrderFile)>) -> Result<ExportedFile> {
    caller.console.export_order_file(&caller.officer, order_id, file).await
}
