//! Prints the OpenAPI document: `cargo run -p septet-api --example openapi > docs/openapi.json`.

fn main() {
    println!("{:#}", septet_api::generate_openapi_document());
}
