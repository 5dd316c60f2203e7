//! Extractors that validate their input and refuse it with the API's errors.

use std::{fmt::Display, ops::RangeInclusive, time::Duration};

use axum::{
    body::Bytes,
    extract::{FromRequest, FromRequestParts, Path, Request},
    http::request::Parts,
};
use serde::{Deserialize, de::DeserializeOwned};
use utoipa::IntoParams;

use crate::{
    error::{ApiError, ErrorCode, Result},
    model::MAX_MINOR_UNITS,
};

const MAX_ID_BYTES: u64 = 128;
pub const MAX_WAIT_SECONDS: u64 = 120;

pub fn create_input_error(cause: impl Display) -> ApiError {
    ErrorCode::InvalidInput.with_message(cause)
}

pub fn check_range(name: &str, value: u64, range: RangeInclusive<u64>) -> Result<()> {
    let create_error =
        || create_input_error(format_args!("{name} is {value}, expected {} to {}", range.start(), range.end()));
    range.contains(&value).then_some(()).ok_or_else(create_error)
}

pub fn check_id(id: &str) -> Result<()> {
    check_range("the length of the id", id.len() as u64, 1..=MAX_ID_BYTES)
}

pub fn check_amount(minor_units: u64) -> Result<()> {
    check_range("minor_units", minor_units, 1..=MAX_MINOR_UNITS)
}

pub fn to_timeout(wait_seconds: u64) -> Result<Duration> {
    check_range("wait_seconds", wait_seconds, 0..=MAX_WAIT_SECONDS).map(|()| Duration::from_secs(wait_seconds))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct Id {
    /// The caller's name for the object, of up to 128 bytes.
    pub id: String,
}

impl<S: Send + Sync> FromRequestParts<S> for Id {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self> {
        let Path(id) = Path::<String>::from_request_parts(parts, state).await.map_err(create_input_error)?;
        check_id(&id).map(|()| Self { id })
    }
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Wait {
    /// How long to wait while the status is `open`, `underpaid` or `pending`.
    #[serde(default)]
    #[param(maximum = 120)]
    pub wait_seconds: u64,
}

pub struct Query<T>(pub T);

impl<S: Send + Sync, T: DeserializeOwned> FromRequestParts<S> for Query<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self> {
        Ok(Self(axum::extract::Query::try_from_uri(&parts.uri).map_err(create_input_error)?.0))
    }
}

/// A JSON body, with any content type.
pub struct Body<T>(pub T);

impl<S: Send + Sync, T: DeserializeOwned> FromRequest<S> for Body<T> {
    type Rejection = ApiError;

    async fn from_request(request: Request, state: &S) -> Result<Self> {
        let bytes = Bytes::from_request(request, state).await.map_err(create_input_error)?;
        Ok(Self(axum::Json::from_bytes(&bytes).map_err(create_input_error)?.0))
    }
}
