//! Completes the OpenAPI document that the routes' attributes and the models describe.

use meterchain_models::{
    ClientMessage, ErrorResponse, Freshness, ReceiptDetail, ServerMessage, schema,
};
use serde_json::{Value, json};
use utoipa::openapi::header::HeaderBuilder;
use utoipa::openapi::{Content, Ref, RefOr, ResponseBuilder};
use utoipa::{OpenApi, PartialSchema, ToSchema};

use super::transactions::WaitCondition;
use crate::payload::JSON;

#[derive(OpenApi)]
#[openapi(
    info(
        title = "meterchain node API",
        version = "1",
        description = "Every answer comes from final blocks. Quantities that can exceed 2^53 are decimal strings. Any request may carry `Meterchain-Chain-Id`, to fail with `wrong_chain` on another chain, and `Meterchain-Min-Height`, to fail with `not_ready` unless the node reaches that height within 1 s."
    ),
    components(schemas(
        ClientMessage,
        ServerMessage,
        ErrorResponse,
        Freshness,
        ReceiptDetail,
        WaitCondition,
        schema::Hex
    ))
)]
pub struct BaseDocument;

#[derive(ToSchema)]
#[schema(value_type = String, format = Binary)]
pub struct Binary(#[expect(dead_code, reason = "only the schema is used")] Vec<u8>);

/// Returns the text of `document` with what its attributes cannot express.
pub fn render_document(mut document: utoipa::openapi::OpenApi) -> String {
    add_common_parts(&mut document);
    let mut document = json!(document);
    // A full receipt is a valid brief one too, which `oneOf` would forbid.
    let receipt = &mut document["components"]["schemas"]["SelectedReceipt"];
    if let Some(variants) = receipt
        .as_object_mut()
        .and_then(|schema| schema.remove("oneOf"))
    {
        receipt["anyOf"] = variants;
    }
    for name in ["ClientMessage", "ServerMessage"] {
        flatten_variants(&mut document["components"]["schemas"], name);
    }
    widen_integers(&mut document);
    format!("{document:#}\n")
}

/// Merges each variant of the union `name` that is `allOf` a struct and its tag into one object,
/// because common generators cannot read that form.
fn flatten_variants(schemas: &mut Value, name: &str) {
    let mut variants = schemas[name]["oneOf"].take();
    for variant in variants.as_array_mut().into_iter().flatten() {
        let reference = variant.pointer("/allOf/0/$ref").and_then(Value::as_str);
        let Some((_, struct_name)) = reference.and_then(|text| text.rsplit_once('/')) else {
            continue;
        };
        let mut merged = schemas[struct_name].clone();
        merged["properties"]["type"] = variant["allOf"][1]["properties"]["type"].take();
        if let Some(required) = merged["required"].as_array_mut() {
            required.push("type".into());
        }
        merged["title"] = variant["title"].take();
        merged["description"] = variant["description"].take();
        *variant = merged;
    }
    schemas[name]["oneOf"] = variants;
}

/// utoipa gives `u64` the format of `i64`, which has half of the range.
fn widen_integers(value: &mut Value) {
    match value {
        Value::Object(schema) if schema.get("format").is_some_and(|format| format == "int64") => {
            schema.insert("format".to_owned(), "uint64".into());
            schema.insert("maximum".to_owned(), u64::MAX.into());
        }
        Value::Object(fields) => fields.values_mut().for_each(widen_integers),
        Value::Array(items) => items.iter_mut().for_each(widen_integers),
        _ => {}
    }
}

/// Adds the headers and the errors that all operations have.
fn add_common_parts(document: &mut utoipa::openapi::OpenApi) {
    let chain_id: RefOr<_> = Ref::from_schema_name("Hash").into();
    let headers = [
        ("Meterchain-Chain-Id", chain_id, "The node's chain."),
        (
            "Meterchain-Height",
            u64::schema(),
            "The final height that the answer was read at.",
        ),
        (
            "Meterchain-Slot",
            u64::schema(),
            "The slot of the block at that height.",
        ),
        (
            "Meterchain-Epoch",
            u64::schema(),
            "The epoch of the next block.",
        ),
        (
            "Meterchain-Protocol-Version",
            u32::schema(),
            "The version of the rules for the next block.",
        ),
        (
            "Meterchain-Incarnation",
            u32::schema(),
            "The number of the latest recovery on the node's branch, or 0.",
        ),
        (
            "Meterchain-Stale",
            bool::schema(),
            "Whether that height may be far behind the chain's.",
        ),
        (
            "Meterchain-Age-Ms",
            u64::schema(),
            "The age of the block at that height.",
        ),
    ];
    let error = ResponseBuilder::new()
        .description("`docs/reference/api.md` lists the error codes.")
        .content(
            JSON,
            Content::new(Some(Ref::from_schema_name("ErrorResponse"))),
        )
        .build();
    let items = document.paths.paths.values_mut();
    for operation in items
        .flat_map(|item| [&mut item.get, &mut item.post])
        .flatten()
    {
        let responses = &mut operation.responses.responses;
        if let Some(RefOr::T(success)) = responses.get_mut("200") {
            success.description = "Success.".to_owned();
            for (name, schema, description) in &headers {
                let header = HeaderBuilder::new()
                    .schema(Some(schema.clone()))
                    .description(Some(*description));
                success
                    .headers
                    .insert((*name).to_owned(), header.build().into());
            }
        }
        responses.insert("default".to_owned(), error.clone().into());
    }
}
