//! Enums with data and tuples.

use meterchain_abi::Abi;
use serde_json::{Value, json};

use crate::create_abi;

fn create_enum(variants: Value) -> Value {
    json!({ "enum": { "name": "Move", "variants": variants } })
}

fn create_move_type() -> Value {
    create_enum(json!(["flee", { "name": "walk", "type": { "tuple": ["i8", "u16"] } }]))
}

#[test]
fn values_and_documents_round_trip() {
    let abi = create_abi(create_move_type()).unwrap();
    for (value, bytes) in [
        (json!("flee"), "00"),
        (json!({ "walk": [-1, 2] }), "01ff0200"),
    ] {
        let args = json!({ "value": value });
        let encoded = abi.encode_args("run", &args).unwrap();
        assert_eq!(hex::encode(&encoded), bytes);
        assert_eq!(abi.decode_args("run", &encoded).unwrap(), args);
        assert!(
            abi.decode_args("run", &encoded[..encoded.len() - 1])
                .is_err()
        );
    }
    assert_eq!(serde_json::from_value::<Abi>(json!(abi)).unwrap(), abi);
    assert_eq!(
        abi.actions()[0].format_signature(),
        "{value:enum(flee,walk:tuple(i8,u16))}"
    );
}

#[test]
fn mismatched_values_name_their_path() {
    let abi = create_abi(create_move_type()).unwrap();
    let variant_error = "args.value: expected one of flee, {walk: ...}";
    for (value, expected) in [
        (json!("walk"), variant_error),
        (json!({ "flee": null }), variant_error),
        (json!({ "walk": [1, 2], "flee": null }), variant_error),
        (
            json!({ "walk": [1] }),
            "args.value.walk: expected an array of 2",
        ),
        (
            json!({ "walk": [1, -2] }),
            "args.value.walk[1]: expected an integer",
        ),
    ] {
        let error = abi
            .encode_args("run", &json!({ "value": value }))
            .unwrap_err();
        assert!(error.to_string().starts_with(expected), "{error}");
    }
}

#[test]
fn empty_and_deep_types_are_refused() {
    let wrap_variant = |inner| create_enum(json!([{ "name": "a", "type": inner }]));
    let nest = |depth| (0..depth).fold(json!("u8"), |inner, _| wrap_variant(inner));
    assert!(create_abi(nest(15)).is_ok());
    for (value_type, expected) in [
        (json!({ "tuple": [] }), "no elements"),
        (json!({ "tuple": ["unit"] }), "`unit` is not valid"),
        (wrap_variant(json!("unit")), "`unit` is not valid"),
        (
            create_enum(json!(["a", { "name": "a", "type": "u8" }])),
            "declared twice",
        ),
        (nest(16), "more than 16 levels"),
        (nest(40), "recursion limit"),
    ] {
        let message = create_abi(value_type).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn only_appended_variants_are_compatible() {
    let first = |data_type: Value| json!({ "name": "v1", "type": data_type });
    let create_pair = |variants| json!({ "tuple": ["u8", create_enum(variants)] });
    let previous = json!([first(create_pair(json!(["a"]))), "empty"]);
    let list_changes = |next: Value| {
        let [previous, next] =
            [previous.clone(), next].map(|variants| create_abi(create_enum(variants)).unwrap());
        let changes = previous.actions()[0].list_incompatibilities(&next.actions()[0]);
        Vec::from_iter(changes.into_iter().map(|change| change.path))
    };
    let extended = first(create_pair(json!(["a", { "name": "b", "type": "u8" }])));
    assert!(list_changes(json!([extended, "empty", { "name": "v2", "type": "u64" }])).is_empty());
    for (next, path) in [
        (json!([first(create_pair(json!(["b"]))), "empty"]), ".v1.1"),
        (json!([first(json!({ "tuple": ["u8"] })), "empty"]), ".v1"),
        (json!(["v1", "empty"]), ""),
        (json!([extended, { "name": "empty", "type": "u8" }]), ""),
        (json!([extended]), ""),
    ] {
        assert_eq!(list_changes(next), [format!("action run.value{path}")]);
    }
}
