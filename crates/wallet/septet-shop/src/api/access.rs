//! Decides which token may make which call, and manages the scoped tokens.

use std::time::Duration;

use axum::{
    Json,
    extract::{MatchedPath, Request, State},
    http::header::AUTHORIZATION,
    middleware::Next,
    response::Response,
};
use tokio::time::{Instant, timeout_at};

use super::{
    ShopState,
    input::{Body, Id, check_id, create_input_error},
};
use crate::{
    error::{ApiError, ErrorCode, Result},
    model::{CreatedToken, Scope, Token, TokenList},
    records::tokens,
    token::{TOKEN_FILE_NAME, TokenHash, generate_token},
};

/// How long a call waits for the ledger to record a revocation.
const REVOCATION_TIMEOUT: Duration = Duration::from_secs(20);

/// Returns the scopes of which each allows a call of `route`. Any other route needs the main token.
fn list_sufficient_scopes(route: &str, is_read: bool) -> &'static [Scope] {
    match (route, is_read) {
        ("/v1/status" | "/v1/payments", true) => &[Scope::Read],
        ("/v1/requests" | "/v1/requests/{id}", true) => &[Scope::Sell, Scope::Read],
        ("/v1/requests/{id}" | "/v1/requests/{id}/cancel", false) => &[Scope::Sell],
        ("/v1/refunds/{id}", true) => &[Scope::Refund, Scope::Read],
        ("/v1/refunds/{id}", false) => &[Scope::Refund],
        ("/v1/withdrawals/{id}", true) => &[Scope::Withdraw, Scope::Read],
        ("/v1/withdrawals/{id}", false) => &[Scope::Withdraw],
        _ => &[],
    }
}

fn check_scopes(token: &Token, route: &str, is_read: bool) -> Result<()> {
    let scopes = list_sufficient_scopes(route, is_read);
    if scopes.iter().any(|scope| token.scopes.contains(scope)) {
        return Ok(());
    }
    let requirement = match scopes.first() {
        Some(scope) => format!("the scope {}", serde_json::json!(scope)),
        None => format!("the token in the file {TOKEN_FILE_NAME}"),
    };
    let message = format!("this call needs {requirement}, and cannot be made with token {:?}", token.id);
    Err(ErrorCode::Forbidden.with_message(message))
}

pub async fn check_access(State(shop): ShopState, mut request: Request, next: Next) -> Result<Response> {
    let create_error = || {
        ErrorCode::Unauthenticated.with_message(format_args!(
            "send a scoped token, or the content of the file {TOKEN_FILE_NAME}, as `Authorization: Bearer TOKEN`"
        ))
    };
    let hash = request.headers().get(AUTHORIZATION).and_then(|value| TokenHash::from_header(value.as_bytes()));
    let hash = hash.ok_or_else(create_error)?;
    if shop.main_token_revocation.initialized() {
        return Err(ErrorCode::Unauthenticated.with_message(format_args!(
            "the main token was replaced earlier; delete the file {TOKEN_FILE_NAME} and restart the server"
        )));
    }
    if !hash.is_equal(&shop.main_token_hash) {
        let token = shop.database.run_operation(move |connection| tokens::find_token(connection, hash)).await?;
        let route = request.extensions().get::<MatchedPath>().map_or("", MatchedPath::as_str);
        check_scopes(&token.ok_or_else(create_error)?, route, request.method().is_safe())?;
    }
    request.extensions_mut().insert(hash);
    Ok(next.run(request).await)
}

/// Creates a scoped token. Only this response has its secret. The call needs the main token.
#[utoipa::path(
    post, path = "/v1/tokens", request_body = Token,
    responses((status = 200, description = "Success", body = CreatedToken), ApiError)
)]
pub async fn create_token(State(shop): ShopState, Body(token): Body<Token>) -> Result<Json<CreatedToken>> {
    check_id(&token.id)?;
    if matches!(token.id.as_str(), "." | "..") {
        return Err(create_input_error(format_args!(
            "the id is {:?}, which no URL can name to revoke the token",
            token.id
        )));
    }
    if token.scopes.is_empty() {
        return Err(create_input_error("scopes is empty, expected some of sell, read, refund and withdraw"));
    }
    let secret = generate_token();
    let (hash, issuer_hash) = (TokenHash::from_token(secret.as_bytes()), shop.main_token_hash);
    let insert_token =
        move |connection: &_| tokens::insert_token(connection, &token, hash, issuer_hash).map(|()| token);
    let Token { id, scopes } = shop.database.run_operation(insert_token).await?;
    Ok(Json(CreatedToken { id, scopes, secret }))
}

/// Returns the scoped tokens without their secrets. The call needs the main token.
#[utoipa::path(get, path = "/v1/tokens", responses((status = 200, description = "Success", body = TokenList), ApiError))]
pub async fn list_tokens(State(shop): ShopState) -> Result<Json<TokenList>> {
    Ok(Json(TokenList { tokens: shop.database.run_operation(tokens::list_tokens).await? }))
}

/// Revokes a scoped token at once, and succeeds when the ledger has that for every copy. The call needs the main token.
#[utoipa::path(
    delete, path = "/v1/tokens/{id}", params(Id),
    responses((status = 200, description = "Success", body = Token), ApiError)
)]
pub async fn revoke_token(State(shop): ShopState, Id { id }: Id) -> Result<Json<Token>> {
    let state = shop.clone();
    let revoke = move |connection: &_| {
        state.revocation_signal.notify_one();
        tokens::revoke_token(connection, &id)
    };
    let mut commits = shop.revocation_commits.subscribe();
    let token = shop.database.run_operation(revoke).await?;
    let deadline = Instant::now() + REVOCATION_TIMEOUT;
    loop {
        let id = token.id.clone();
        let find_revocation = move |connection: &_| tokens::find_unrecorded_revocation(connection, &id);
        if shop.database.run_operation(find_revocation).await?.is_none() {
            return Ok(Json(token));
        }
        if timeout_at(deadline, commits.changed()).await.is_err() {
            return Err(ErrorCode::Unavailable.with_message(format_args!(
                "this server refuses token {:?}, but a restored copy would accept it until the ledger has the \
                 revocation ({}); repeat the call until it succeeds or answers not_found",
                token.id,
                shop.read_status().await?.describe_delay()
            )));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn allows_each_scope_only_its_operations() {
        let document = serde_json::to_value(crate::api::generate_openapi_document()).unwrap();
        let list_operations = |scope| {
            let token = Token { id: "till".into(), scopes: [scope].into() };
            let mut operations = Vec::new();
            for (route, methods) in document["paths"].as_object().unwrap() {
                for (method, operation) in methods.as_object().unwrap() {
                    if check_scopes(&token, route, method == "get").is_ok() {
                        operations.push(operation["operationId"].as_str().unwrap());
                    }
                }
            }
            operations.sort_unstable();
            operations.join(" ")
        };
        assert_eq!(list_operations(Scope::Sell), "cancel_request get_request list_requests put_request");
        let expected = "get_refund get_request get_status get_withdrawal list_payments list_requests";
        assert_eq!(list_operations(Scope::Read), expected);
        assert_eq!(list_operations(Scope::Refund), "get_refund put_refund");
        assert_eq!(list_operations(Scope::Withdraw), "get_withdrawal put_withdrawal");
    }
}
