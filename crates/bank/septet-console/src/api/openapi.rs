//! The OpenAPI 3.1 document of the operator API.

use std::{any::type_name, collections::BTreeMap};

use serde_json::{Value, json};
use utoipa::ToSchema;

use crate::ConsoleError;

/// What the types of one handler say about it. Each schema is in its JSON form.
#[derive(Default)]
pub(super) struct Operation {
    method: &'static str,
    id: &'static str,
    pub needs_token: bool,
    pub path_values: Vec<Value>,
    query_parameters: Vec<Value>,
    pub request: Option<Value>,
    /// Absent if the response is a file.
    pub response: Option<Value>,
    /// The named schemas to which the others refer.
    components: Vec<(String, Value)>,
}

impl Operation {
    pub fn new(method: &'static str, id: &'static str) -> Self {
        Self { method, id, ..Self::default() }
    }

    fn add_dependencies<T: ToSchema>(&mut self) {
        let mut schemas = Vec::new();
        T::schemas(&mut schemas);
        self.components.extend(schemas.into_iter().map(|(name, schema)| (name, json!(schema))));
    }

    /// Returns a reference to the schema of `T`, or the schema itself if the type's name does not identify it.
    pub fn add_schema<T: ToSchema>(&mut self) -> Value {
        self.add_dependencies::<T>();
        let name = type_name::<T>();
        if !name.starts_with("septet") || name.contains('<') {
            return if name == "()" { json!({ "type": "null" }) } else { json!(T::schema()) };
        }
        self.components.push((T::name().into(), json!(T::schema())));
        json!({ "$ref": format!("#/components/schemas/{}", T::name()) })
    }

    /// Adds each field of the struct `T` as a query parameter.
    pub fn add_query<T: ToSchema>(&mut self) {
        self.add_dependencies::<T>();
        let object = json!(T::schema());
        for (name, schema) in object["properties"].as_object().into_iter().flatten() {
            let is_required = object["required"].as_array().is_some_and(|names| names.contains(&json!(name)));
            self.query_parameters
                .push(json!({ "name": name, "in": "query", "required": is_required, "schema": schema }));
        }
    }

    fn to_json(&self, path: &str, error_schema: &Value) -> Value {
        let to_content = |schema| json!({ "application/json": { "schema": schema } });
        let names = path.split('/').filter_map(|segment| segment.strip_prefix('{')?.strip_suffix('}'));
        let path_parameters = names
            .zip(&self.path_values)
            .map(|(name, schema)| json!({ "name": name, "in": "path", "required": true, "schema": schema }));
        let mut operation = json!({
            "operationId": self.id,
            "security": Vec::from_iter(self.needs_token.then(|| json!({ "token": [] }))),
            "parameters": Vec::from_iter(path_parameters.chain(self.query_parameters.clone())),
            "responses": {
                "200": { "description": "Success", "content": self.response.as_ref().map_or(json!({ "*/*": {} }), to_content) },
                "default": { "description": "An error with a stable code", "content": to_content(error_schema) },
            },
        });
        if let Some(schema) = &self.request {
            operation["requestBody"] = json!({ "required": true, "content": to_content(schema) });
        }
        operation
    }
}

pub(super) fn generate_document(prefix: &str, operations: &[(&str, Operation)]) -> Value {
    let mut error = Operation::default();
    let error_schema = error.add_schema::<ConsoleError>();
    let mut schemas = BTreeMap::from_iter(error.components);
    let mut paths: BTreeMap<_, BTreeMap<_, _>> = BTreeMap::new();
    for (path, operation) in operations {
        schemas.extend(operation.components.clone());
        paths
            .entry(format!("{prefix}{path}"))
            .or_default()
            .insert(operation.method, operation.to_json(path, &error_schema));
    }
    json!({
        "openapi": "3.1.0",
        "info": {
            "title": "Septet operator API",
            "version": "1",
            "description": "The API of a bank's console. Times are Unix milliseconds, and amounts are minor units.",
        },
        "paths": paths,
        "components": { "schemas": schemas, "securitySchemes": { "token": { "type": "http", "scheme": "bearer" } } },
    })
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::api::create_routes;

    #[test]
    fn describes_every_route_without_an_ambiguous_or_missing_name() {
        let operations = create_routes().operations;
        let (document, mut ids) = (generate_document("", &operations), BTreeSet::new());
        let schemas = &document["components"]["schemas"];
        for (path, operation) in &operations {
            assert!(
                ids.insert(operation.id) && !operation.id.contains('{'),
                "{path} needs a handler with its own name"
            );
            assert_eq!(path.matches('{').count(), operation.path_values.len(), "{path}");
            for (name, schema) in &operation.components {
                assert_eq!(
                    &schemas[name], schema,
                    "two types have the name {name}; rename one with #[schema(as = ...)]"
                );
            }
        }
        for reference in document.to_string().split("#/components/schemas/").skip(1) {
            let name = reference.split('"').next().unwrap();
            assert!(schemas.get(name).is_some(), "the schema {name} is missing");
        }
        let file = &document["paths"]["/payout-file"]["get"];
        assert_eq!((&file["parameters"][0]["required"], &file["security"][0]), (&json!(true), &json!({ "token": [] })));
        assert_eq!(document["paths"]["/tokens"]["post"]["security"], json!([]));
    }
}
