//! The consortium's health.

use axum::Json;

use super::{Caller, Routes, routes::get};
use crate::{Result, model::*};

pub(super) fn create_routes() -> Routes {
    Routes::new().route("/health", get(get_health))
}

async fn get_health(caller: Caller) -> Result<Json<ConsortiumHealth>> {
    caller.console.health.get_health().await.map(Json)
}
