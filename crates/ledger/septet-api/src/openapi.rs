//! The OpenAPI document.

use std::collections::BTreeMap;

use septet_ledger::{Payment, ProvenOperation};
use serde_json::{Value, json};

use crate::{
    ErrorCode,
    endpoint::{self, BINARY_MEDIA_TYPE, Endpoint, JSON_MEDIA_TYPE},
    reads::MAX_REQUEST_BYTES,
    submission::{HEALTHY_BANKS_HEADER, HOLD_PARAMETER, MAX_HOLD_MS},
};

/// Returns the OpenAPI 3.1 description of every endpoint and error code.
pub fn generate_openapi_document() -> Value {
    let paths: BTreeMap<_, _> = endpoint::ALL.iter().map(|endpoint| (endpoint.path, describe_path(endpoint))).collect();
    json!({
        "openapi": "3.1.0",
        "info": {
            "title": "Septet wallet API",
            "version": "1",
            "description": "Binary bodies are the version byte 1, followed by the Borsh encoding of the named type. \
                The API has no login and no cookies. Verify every answer against the genesis file.",
            "license": { "name": "Apache-2.0", "identifier": "Apache-2.0" },
        },
        "paths": paths,
        "components": { "responses": { "Error": describe_error_response() } },
    })
}

fn describe_path(endpoint: &Endpoint) -> Value {
    let error_response = json!({ "$ref": "#/components/responses/Error" });
    let mut operation = json!({
        "operationId": endpoint.name,
        "parameters": endpoint.list_parameters().map(describe_parameter).collect::<Vec<_>>(),
        "responses": {
            "200": { "description": endpoint.description, "content": { endpoint.media_type: {} } },
            "default": error_response,
        },
    });
    if [endpoint::STATUS, endpoint::READS].contains(endpoint) {
        let description = "The numbers of the banks that should settle a payment promptly, between commas.";
        operation["responses"]["200"]["headers"] =
            json!({ HEALTHY_BANKS_HEADER: { "description": description, "schema": { "type": "string" } } });
    }
    if *endpoint == endpoint::READS {
        operation["requestBody"] = describe_request_body(format!("`ReadRequest`: at most {MAX_REQUEST_BYTES} bytes."));
        return json!({ "post": operation });
    }
    if *endpoint != endpoint::PAYMENTS {
        return json!({ "get": operation });
    }
    operation["parameters"] = json!([{
        "name": HOLD_PARAMETER,
        "in": "query",
        "description": "Marks a backup: the bank starts the payment only if no other bank has within this time.",
        "schema": { "type": "integer", "minimum": 0, "maximum": MAX_HOLD_MS, "default": 0 },
    }]);
    operation["responses"]["202"] = error_response;
    operation["requestBody"] = describe_request_body(format!(
        "A `Payment` of exactly {} bytes, or an account operation or a sweep of at most {}.",
        Payment::WIRE_SIZE,
        ProvenOperation::MAX_WIRE_SIZE
    ));
    json!({ "post": operation })
}

fn describe_request_body(description: String) -> Value {
    json!({ "description": description, "required": true, "content": { BINARY_MEDIA_TYPE: {} } })
}

fn describe_parameter(name: &str) -> Value {
    let schema = match name {
        "nullifier" | "hash" => json!({ "type": "string", "pattern": "^[0-9a-fA-F]{64}$" }),
        "tag" => json!({ "type": "string", "pattern": "^[0-9a-fA-F]{32}$" }),
        _ => json!({ "type": "integer", "minimum": 0 }),
    };
    json!({ "name": name, "in": "path", "required": true, "schema": schema })
}

fn describe_error_response() -> Value {
    let describe_code = |code: &ErrorCode| {
        let description = format!("Status {}: {}.", code.get_status(), code.get_description());
        json!({ "const": code, "description": description })
    };
    let schema = json!({
        "type": "object",
        "required": ["code", "message"],
        "properties": {
            "code": { "type": "string", "oneOf": ErrorCode::ALL.iter().map(describe_code).collect::<Vec<_>>() },
            "message": { "type": "string" },
            "sequence": { "type": "integer", "description": "With `repeated_id`, the entry that has the id." },
        },
    });
    json!({
        "description": "An error with a stable code.",
        "headers": {
            "Retry-After": { "description": "Seconds, with status 202, 429 and 503.", "schema": { "type": "integer" } },
        },
        "content": { JSON_MEDIA_TYPE: { "schema": schema } },
    })
}
