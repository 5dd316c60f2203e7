//! A router that describes each of its handlers, so that no route can be missing from the OpenAPI document.
//!
//! The description comes from the types of the handler's arguments and result, which derive [`utoipa::ToSchema`].

use std::{any::type_name, sync::Arc};

use axum::{
    Json, Router,
    extract::{DefaultBodyLimit, State},
    handler::Handler,
    http::HeaderMap,
    routing::MethodRouter,
};
use utoipa::ToSchema;

use super::{Body, Caller, OrderBody, openapi::Operation};
use crate::{
    Result,
    http::{Path, Query},
    service::{Console, ExportedFile},
};

/// Paths with their handlers and descriptions.
#[derive(Default)]
pub(super) struct Routes {
    pub router: Router<Arc<Console>>,
    pub operations: Vec<(&'static str, Operation)>,
}

impl Routes {
    pub fn new() -> Self {
        Self::default()
    }

    pub fn route(mut self, path: &'static str, methods: Methods) -> Self {
        self.operations.extend(methods.operations.into_iter().map(|operation| (path, operation)));
        Self { router: self.router.route(path, methods.router), ..self }
    }

    pub fn merge(mut self, other: Self) -> Self {
        self.operations.extend(other.operations);
        Self { router: self.router.merge(other.router), ..self }
    }
}

/// The handlers of one path.
pub(super) struct Methods {
    router: MethodRouter<Arc<Console>>,
    operations: Vec<Operation>,
}

pub(super) fn get<H: Handler<T, Arc<Console>> + DescribeHandler<A>, T: 'static, A>(handler: H) -> Methods {
    Methods { router: axum::routing::get(handler), operations: vec![H::describe_handler("get")] }
}

pub(super) fn post<H: Handler<T, Arc<Console>> + DescribeHandler<A>, T: 'static, A>(handler: H) -> Methods {
    Methods { router: MethodRouter::new(), operations: Vec::new() }.post(handler)
}

impl Methods {
    pub fn post<H: Handler<T, Arc<Console>> + DescribeHandler<A>, T: 'static, A>(mut self, handler: H) -> Self {
        self.operations.push(H::describe_handler("post"));
        Self { router: self.router.post(handler), ..self }
    }

    pub fn layer(self, limit: DefaultBodyLimit) -> Self {
        Self { router: self.router.layer(limit), ..self }
    }
}

/// A named function with the arguments `A`. Its name becomes the operation's id.
pub(super) trait DescribeHandler<A> {
    fn describe_handler(method: &'static str) -> Operation;
}

macro_rules! describe_handlers {
    ($(($($argument:ident),*)),*) => {$(
        impl<F: FnOnce($($argument),*) -> R, R: Future<Output: Describe>, $($argument: Describe),*>
            DescribeHandler<($($argument,)*)> for F
        {
            fn describe_handler(method: &'static str) -> Operation {
                let mut operation = Operation::new(method, type_name::<F>().rsplit("::").next().unwrap_or_default());
                $($argument::describe_part(&mut operation);)*
                R::Output::describe_part(&mut operation);
                operation
            }
        }
    )*};
}
describe_handlers!((A), (A, B), (A, B, C), (A, B, C, D));

/// An argument or a result of a handler.
#[diagnostic::on_unimplemented(note = "derive `utoipa::ToSchema` for each type of the request and the response")]
pub(super) trait Describe {
    fn describe_part(_: &mut Operation) {}
}

impl Describe for HeaderMap {}

impl Describe for State<Arc<Console>> {}

impl Describe for Caller {
    fn describe_part(operation: &mut Operation) {
        operation.needs_token = true;
    }
}

impl<T: ToSchema> Describe for Query<T> {
    fn describe_part(operation: &mut Operation) {
        operation.add_query::<T>();
    }
}

impl<T: ToSchema> Describe for Body<T> {
    fn describe_part(operation: &mut Operation) {
        operation.request = Some(operation.add_schema::<T>());
    }
}

impl<T: ToSchema> Describe for OrderBody<T> {
    fn describe_part(operation: &mut Operation) {
        Body::<T>::describe_part(operation);
    }
}

/// A blanket implementation for single values would overlap with that for pairs.
macro_rules! describe_path_values {
    ($($value:ty),*) => {$(
        impl Describe for Path<$value> {
            fn describe_part(operation: &mut Operation) {
                operation.path_values = vec![operation.add_schema::<$value>()];
            }
        }
    )*};
}
describe_path_values!(String, u64, septet_crypto::AccountId, septet_crypto::OrderId, septet_ledger::PaymentReference);

impl<A: ToSchema, B: ToSchema> Describe for Path<(A, B)> {
    fn describe_part(operation: &mut Operation) {
        operation.path_values = vec![operation.add_schema::<A>(), operation.add_schema::<B>()];
    }
}

impl<T: ToSchema> Describe for Json<T> {
    fn describe_part(operation: &mut Operation) {
        operation.response = Some(operation.add_schema::<T>());
    }
}

impl Describe for ExportedFile {}

impl<T: Describe> Describe for Result<T> {
    fn describe_part(operation: &mut Operation) {
        T::describe_part(operation);
    }
}
