//! The API's errors.

use std::collections::BTreeMap;

use axum::{
    Json,
    http::{StatusCode, header},
    response::{IntoResponse, Response},
};
use septet_wallet::WalletError;
use serde::Serialize;
use utoipa::{
    ToSchema,
    openapi::{self, RefOr},
};

pub type Result<T, E = ApiError> = std::result::Result<T, E>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    InvalidInput,
    Unauthenticated,
    Forbidden,
    NotFound,
    IdConflict,
    AlreadyPaid,
    ExcessRefund,
    PossibleDuplicate,
    WithdrawalsDisabled,
    Unavailable,
    StorageFailure,
}

/// A refusal or failure. Nothing was changed.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct ApiError {
    pub code: ErrorCode,
    /// The cause, for people.
    pub message: String,
}

impl ErrorCode {
    pub fn with_message(self, message: impl ToString) -> ApiError {
        ApiError { code: self, message: message.to_string() }
    }
}

impl From<rusqlite::Error> for ApiError {
    fn from(error: rusqlite::Error) -> Self {
        ErrorCode::StorageFailure.with_message(format_args!("cannot use the shop's database: {error}"))
    }
}

impl From<WalletError> for ApiError {
    fn from(error: WalletError) -> Self {
        ErrorCode::StorageFailure.with_message(error)
    }
}

impl From<ApiError> for WalletError {
    fn from(error: ApiError) -> Self {
        Self::Storage(error.message)
    }
}

impl From<ApiError> for anyhow::Error {
    fn from(error: ApiError) -> Self {
        Self::msg(error.message)
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let (status, header) = match self.code {
            ErrorCode::InvalidInput => (StatusCode::BAD_REQUEST, None),
            ErrorCode::Unauthenticated => (StatusCode::UNAUTHORIZED, Some([(header::WWW_AUTHENTICATE, "Bearer")])),
            ErrorCode::Forbidden | ErrorCode::WithdrawalsDisabled => (StatusCode::FORBIDDEN, None),
            ErrorCode::NotFound => (StatusCode::NOT_FOUND, None),
            ErrorCode::IdConflict | ErrorCode::AlreadyPaid | ErrorCode::ExcessRefund | ErrorCode::PossibleDuplicate => {
                (StatusCode::CONFLICT, None)
            }
            ErrorCode::StorageFailure => (StatusCode::INTERNAL_SERVER_ERROR, None),
            ErrorCode::Unavailable => (StatusCode::SERVICE_UNAVAILABLE, Some([(header::RETRY_AFTER, "1")])),
        };
        (status, header, Json(self)).into_response()
    }
}

impl utoipa::IntoResponses for ApiError {
    fn responses() -> BTreeMap<String, RefOr<openapi::Response>> {
        let content = openapi::Content::new(Some(openapi::Ref::from_schema_name(Self::name())));
        let response = openapi::ResponseBuilder::new().description("Failure").content("application/json", content);
        [("default".to_owned(), response.into())].into()
    }
}
