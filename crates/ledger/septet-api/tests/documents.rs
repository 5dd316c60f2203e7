//! The committed documents match the API.

use septet_api::{ErrorCode, endpoint, generate_openapi_document};

#[test]
fn keeps_openapi_document_current() {
    let committed: serde_json::Value = serde_json::from_str(include_str!("../../../../docs/openapi.json")).unwrap();
    let is_current = committed == generate_openapi_document();
    assert!(is_current, "run `cargo run -p septet-api --example openapi > docs/openapi.json`");
}

#[test]
fn documents_every_endpoint_and_error_code() {
    let manual = include_str!("../../../../docs/api.md");
    let format_row = |code: &ErrorCode| format!("| `{code}` | {} | {} |", code.get_status(), code.get_description());
    let paths = endpoint::ALL.iter().map(|endpoint| format!(" {}`", endpoint.path));
    for expected in ErrorCode::ALL.iter().map(format_row).chain(paths) {
        assert!(manual.contains(&expected), "docs/api.md lacks {expected}");
    }
}
