use meterchain_abi::{Abi, AbiError};
use serde_json::json;

use crate::create_abi;

const ARCADE: &[u8] = include_bytes!("../../../../contracts/arcade/arcade.wasm");

#[test]
fn sdk_fragments_merge_into_one_document() {
    let abi = Abi::from_wasm(ARCADE).unwrap();
    let actions: Vec<_> = abi.actions().iter().map(|action| &action.name).collect();
    assert_eq!(
        actions,
        [
            "battle",
            "buy_chest",
            "claim_coins",
            "open_chest",
            "open_pack",
            "raid",
            "ranked_raid",
            "roll",
            "transfer"
        ]
    );
    assert_eq!(abi.get_error_name(1), Some("insufficient_balance"));
    assert_eq!(abi.get_error_name(4_000_000_000), Some("invalid_arguments"));
    assert_eq!(
        abi.decode_event("jackpot", b"\x03bob"),
        Ok(json!({ "player": "bob" }))
    );
    let parsed: Abi = serde_json::from_value(json!(abi)).unwrap();
    assert_eq!(json!(parsed), json!(abi));
}

#[test]
fn module_without_the_section_is_reported() {
    assert_eq!(
        Abi::from_wasm(b"\0asm\x01\0\0\0"),
        Err(AbiError::MissingSection)
    );
    assert!(matches!(
        Abi::from_wasm(b"text"),
        Err(AbiError::InvalidAbi(_))
    ));
}

#[test]
fn ambiguous_and_unbounded_types_are_refused() {
    let field = |name| json!({ "name": name, "type": "u8" });
    let deep_type = (0..20).fold(json!("u8"), |inner, _| json!({ "list": inner }));
    for (value_type, expected) in [
        (json!({ "list": "unit" }), "`unit` is not valid"),
        (
            json!({ "option": { "option": "u8" } }),
            "cannot directly contain",
        ),
        (
            json!({ "array": { "element": "u8", "length": 0 } }),
            "length 0",
        ),
        (
            json!({ "struct": { "name": "S", "fields": [] } }),
            "has no fields",
        ),
        (
            json!({ "struct": { "name": "S", "fields": [field("a"), field("a")] } }),
            "declared twice",
        ),
        (
            json!({ "struct": { "name": "S", "fields": [field("a\"")] } }),
            "not an ASCII identifier",
        ),
        (
            json!({ "enum": { "name": "E", "variants": ["<b>"] } }),
            "not an ASCII identifier",
        ),
        (json!("f64"), "unknown variant"),
        (deep_type, "more than 16 levels"),
    ] {
        let message = create_abi(value_type).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn unknown_version_is_refused() {
    let error = Abi::from_json(r#"{"version": 2}"#).unwrap_err();
    assert_eq!(error.to_string(), "invalid ABI: expected version 1, got 2");
}
