//! The registration and search of customers.

use axum::Json;

use super::{Body, Caller, Routes, routes::get};
use crate::{Result, http::Query, model::*};

pub(super) fn create_routes() -> Routes {
    Routes::new().route("/customers", get(find_customers).post(register_customer))
}

async fn find_customers(caller: Caller, Query(query): Query<PageQuery>) -> Result<Json<Page<CustomerAccount>>> {
    caller.console.customers.find_customers(&caller.officer, &query).map(Json)
}

async fn register_customer(
    caller: Caller,
    Query(options): Query<RegistrationOptions>,
    Body(request): Body<RegistrationRequest>,
) -> Result<Json<CustomerAccount>> {
    caller.console.customers.register_customer(&caller.officer, &request, options).await.map(Json)
}
