//! Sign-in and the management of officers.

use axum::{Json, extract::State, http::HeaderMap};

use super::{
    Body, Caller, Routes, get_bearer_token,
    routes::{get, post},
};
use crate::{
    Result,
    http::{ConsoleState, Path},
    model::*,
    service::officers::{TOKEN_BYTES, TokenKind},
};

pub(super) fn create_routes() -> Routes {
    Routes::new()
        .route("/tokens", post(create_token))
        .route("/tokens/revoke", post(revoke_token))
        .route("/password", post(change_password))
        .route("/profile", get(get_profile))
        .route("/officers", get(list_officers).post(invite_officer))
        .route("/service-accounts", post(add_service_account))
        .route("/officers/{username}/confirm", post(confirm_officer))
        .route("/officers/{username}/reset", post(reset_officer))
        .route("/officers/{username}/disable", post(disable_officer))
}

async fn create_token(State(console): ConsoleState, Body(request): Body<TokenRequest>) -> Result<Json<IssuedToken>> {
    console.officers.sign_in(&request.sign_in, TokenKind::Api, request.lifetime_hours).await.map(Json)
}

async fn revoke_token(caller: Caller, headers: HeaderMap) -> Result<Json<()>> {
    caller.console.officers.revoke_token(&caller.officer, &get_bearer_token(&headers)).await.map(Json)
}

async fn change_password(caller: Caller, headers: HeaderMap, Body(change): Body<PasswordChange>) -> Result<Json<()>> {
    caller.console.officers.change_password(&caller.officer, &get_bearer_token(&headers), change).await.map(Json)
}

async fn get_profile(Caller { console, officer }: Caller) -> Json<Profile> {
    Json(Profile {
        username: officer.username,
        role: officer.role,
        bank: console.bank,
        currency: console.genesis.currency.clone(),
        has_pending_revocation: console.audit_log.has_pending_revocation(),
    })
}

async fn list_officers(caller: Caller) -> Result<Json<Vec<OfficerRecord>>> {
    caller.console.officers.list_officers(&caller.officer).map(Json)
}

async fn invite_officer(caller: Caller, Body(request): Body<NewOfficer>) -> Result<Json<IssuedToken>> {
    caller.console.officers.invite_officer(&caller.officer, &request, Secret::generate(TOKEN_BYTES)).map(Json)
}

async fn add_service_account(caller: Caller, Body(account): Body<NewServiceAccount>) -> Result<Json<()>> {
    caller.console.officers.add_service_account(&caller.officer, &account).map(Json)
}

async fn confirm_officer(
    caller: Caller,
    Path(username): Path<String>,
    Body(request): Body<OfficerConfirmation>,
) -> Result<Json<()>> {
    caller.console.officers.confirm_officer(&caller.officer, &username, &request.enrollment_code).map(Json)
}

async fn reset_officer(caller: Caller, Path(username): Path<String>) -> Result<Json<IssuedToken>> {
    caller.console.officers.reset_officer(&caller.officer, &username, Secret::generate(TOKEN_BYTES)).await.map(Json)
}

async fn disable_officer(caller: Caller, Path(username): Path<String>) -> Result<Json<()>> {
    caller.console.officers.disable_officer(&caller.officer, &username).await.map(Json)
}
