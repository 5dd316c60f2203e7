//! Refunds and withdrawals.

use std::sync::Arc;

use axum::{Extension, Json, extract::State};
use septet_crypto::Amount;
use septet_wallet::{Instruction, PaymentRequest};

use super::{
    ShopState,
    input::{Body, Id, Query, Wait, check_amount, create_input_error, to_timeout},
};
use crate::{
    error::{ApiError, ErrorCode, Result},
    model::{NewRefund, NewWithdrawal, Transfer, TransferStatus},
    records::transfers::{TransferKind, find_repeated_transfer, find_transfer, insert_transfer},
    state::Shop,
    token::TokenHash,
    topics::Topic,
};

async fn wait_for_transfer(shop: &Shop, kind: TransferKind, id: &str, wait: Wait) -> Result<Json<Transfer>> {
    let load_transfer = || {
        let id = id.to_owned();
        shop.database.run_operation(move |connection| {
            find_transfer(connection, kind, &id)?.ok_or_else(|| {
                ErrorCode::NotFound.with_message(format_args!("there is no {} with the id {id:?}", kind.get_name()))
            })
        })
    };
    let mut subscription = shop.topics.subscribe(Topic::Transfer(id.to_owned()), to_timeout(wait.wait_seconds)?);
    loop {
        let transfer = load_transfer().await?;
        if transfer.status != TransferStatus::Pending || subscription.has_expired() {
            return Ok(Json(transfer));
        }
        subscription.wait_for_change().await?;
    }
}

async fn start_transfer(shop: &Arc<Shop>, token_hash: TokenHash, transfer: Transfer) -> Result<Json<Transfer>> {
    check_amount(transfer.minor_units)?;
    let token_hashes = [token_hash.0, shop.main_token_hash.0].as_flattened().first_chunk().copied();
    let transfer = Transfer { token_hashes, ..transfer };
    let state = shop.clone();
    shop.database
        .run_operation(move |connection| {
            if transfer.get_kind() == TransferKind::Withdrawal && state.beneficiary.is_none() {
                let error =
                    ErrorCode::WithdrawalsDisabled.with_message("start `septet wallet serve` with --beneficiary");
                return find_repeated_transfer(connection, &transfer)?.ok_or(error);
            }
            // The caller may disconnect before the commit. The payer's query returns only after it.
            state.payer_signal.notify_one();
            insert_transfer(connection, transfer)
        })
        .await
        .map(Json)
}

/// Starts a refund, which is paid once however often the call is repeated. Only a failed refund can get new terms.
#[utoipa::path(
    put, path = "/v1/refunds/{id}", params(Id), request_body = NewRefund,
    responses((status = 200, description = "Success", body = Transfer), ApiError)
)]
pub async fn put_refund(
    State(shop): ShopState,
    Extension(token_hash): Extension<TokenHash>,
    Id { id }: Id,
    Body(terms): Body<NewRefund>,
) -> Result<Json<Transfer>> {
    let payee: PaymentRequest = terms.payee.parse().map_err(create_input_error)?;
    Instruction::for_request(&payee, Some(Amount(terms.minor_units))).map_err(create_input_error)?;
    let refund = Transfer::new(id, terms.minor_units, payee.to_string(), Some(terms.request_id));
    start_transfer(&shop, token_hash, Transfer { is_confirmed: terms.confirm_new, ..refund }).await
}

/// Returns a refund, and optionally waits until it is paid or has failed.
#[utoipa::path(
    get, path = "/v1/refunds/{id}", params(Id, Wait),
    responses((status = 200, description = "Success", body = Transfer), ApiError)
)]
pub async fn get_refund(State(shop): ShopState, Id { id }: Id, Query(wait): Query<Wait>) -> Result<Json<Transfer>> {
    wait_for_transfer(&shop, TransferKind::Refund, &id, wait).await
}

/// Starts a withdrawal through the home bank to the server's `--beneficiary`, which is paid once like a refund.
#[utoipa::path(
    put, path = "/v1/withdrawals/{id}", params(Id), request_body = NewWithdrawal,
    responses((status = 200, description = "Success", body = Transfer), ApiError)
)]
pub async fn put_withdrawal(
    State(shop): ShopState,
    Extension(token_hash): Extension<TokenHash>,
    Id { id }: Id,
    Body(terms): Body<NewWithdrawal>,
) -> Result<Json<Transfer>> {
    let beneficiary = shop.beneficiary.as_ref().map(ToString::to_string).unwrap_or_default();
    start_transfer(&shop, token_hash, Transfer::new(id, terms.minor_units, beneficiary, None)).await
}

/// Returns a withdrawal, and optionally waits until it is paid or has failed.
#[utoipa::path(
    get, path = "/v1/withdrawals/{id}", params(Id, Wait),
    responses((status = 200, description = "Success", body = Transfer), ApiError)
)]
pub async fn get_withdrawal(State(shop): ShopState, Id { id }: Id, Query(wait): Query<Wait>) -> Result<Json<Transfer>> {
    wait_for_transfer(&shop, TransferKind::Withdrawal, &id, wait).await
}
