use meterchain_abi::Abi;
use meterchain_types::{Name, encode};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use serde_json::json;

use crate::create_abi;

fn create_sample_abi() -> Abi {
    let fields = [
        ("flag", json!("bool")),
        ("small", json!("i16")),
        ("large", json!("u128")),
        ("signed", json!("i64")),
        ("text", json!("string")),
        ("owner", json!("name")),
        ("bytes", json!({ "list": "u8" })),
        ("numbers", json!({ "list": { "option": "u32" } })),
        ("pair", json!({ "array": { "element": "i8", "length": 2 } })),
        (
            "color",
            json!({ "enum": { "name": "Color", "variants": ["red", "blue"] } }),
        ),
    ];
    let fields = fields.map(|(name, field_type)| json!({ "name": name, "type": field_type }));
    create_abi(json!({ "struct": { "name": "Sample", "fields": fields } })).unwrap()
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn encoding_matches_the_borsh_library_and_round_trips(
        (flag, small, large, signed, text) in any::<(bool, i16, u128, i64, String)>(),
        (bytes, numbers, pair) in any::<(Vec<u8>, Vec<Option<u32>>, [i8; 2])>(),
        owner in "[a-z0-9][a-z0-9_.-]{0,31}",
        corruption in any::<(prop::sample::Index, u8)>(),
    ) {
        let args = json!({ "value": {
            "flag": flag, "small": small, "large": large.to_string(), "signed": signed.to_string(),
            "text": text, "owner": owner, "bytes": hex::encode(&bytes), "numbers": numbers,
            "pair": pair, "color": "blue",
        }});
        let abi = create_sample_abi();
        let owner: Name = owner.parse().unwrap();
        let mut encoded =
            encode(&(flag, small, large, signed, text, owner, bytes, numbers, pair, 1_u8));
        prop_assert_eq!(&abi.encode_args("run", &args).unwrap(), &encoded);
        prop_assert_eq!(abi.decode_args("run", &encoded).unwrap(), args);

        // Corrupt bytes give valid JSON, or an error and no output.
        *corruption.0.get_mut(&mut encoded) = corruption.1;
        let mut output = Vec::new();
        match abi.write_args("run", &encoded, &mut output) {
            Ok(()) => prop_assert!(serde_json::from_slice::<serde_json::Value>(&output).is_ok()),
            Err(_) => prop_assert!(output.is_empty()),
        }
    }
}

#[test]
fn integers_are_accepted_as_numbers_or_strings_up_to_their_limits() {
    let abi = create_abi(json!("u64")).unwrap();
    for value in [json!(u64::MAX), json!(u64::MAX.to_string())] {
        assert_eq!(
            abi.encode_args("run", &json!({ "value": value })).unwrap(),
            [0xff; 8]
        );
    }
    for value in [
        json!("18446744073709551616"),
        json!(-1),
        json!(1.5),
        json!(1e19),
        json!(""),
    ] {
        assert!(
            abi.encode_args("run", &json!({ "value": value })).is_err(),
            "{value}"
        );
    }
}

#[test]
fn errors_name_the_path_and_the_value() {
    let abi = create_abi(json!({ "list": "i8" })).unwrap();
    for (args, expected) in [
        (
            json!({ "value": [-128, 128] }),
            "args.value[1]: expected an integer from -128 to 127, got 128",
        ),
        (json!({}), "args.value: expected an array, got null"),
        (
            json!({ "valeu": [] }),
            "args: expected an object with the fields {value}, got the field \"valeu\"",
        ),
    ] {
        assert_eq!(
            abi.encode_args("run", &args).unwrap_err().to_string(),
            expected
        );
    }
    let error = abi.encode_args("walk", &json!({})).unwrap_err();
    assert_eq!(
        error.to_string(),
        "unknown action `walk`; the ABI declares: run"
    );
}

#[test]
fn wrong_lengths_are_refused() {
    let abi = create_abi(json!({ "list": "u16" })).unwrap();
    let get_message = |bytes: &[u8]| abi.decode_args("run", bytes).unwrap_err().to_string();
    assert!(get_message(&[0xff; 5]).ends_with("expected 2 more bytes, got 1"));
    assert!(get_message(&[0; 5]).ends_with("1 trailing bytes"));
}

#[test]
fn output_size_is_bounded_by_input_size() {
    let wrap = |inner, _| json!({ "struct": { "name": "S", "fields": [{ "name": "f".repeat(64), "type": inner }] } });
    let abi = create_abi(json!({ "list": (0..10).fold(json!("bool"), wrap) })).unwrap();
    assert!(abi.decode_args("run", &encode(&vec![true; 2])).is_ok());
    let error = abi
        .decode_args("run", &encode(&vec![true; 1_000]))
        .unwrap_err();
    assert!(
        error.to_string().ends_with("128 bytes per input byte"),
        "{error}"
    );
}
