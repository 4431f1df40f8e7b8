use meterchain_abi::{Table, Type};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use serde_json::json;

fn create_table() -> Table {
    let key = [Type::Name, Type::I32, Type::Bool];
    serde_json::from_value(json!({ "name": "items", "key": key, "value": "u8" })).unwrap()
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn byte_order_equals_value_order(
        left in ("[ab]{1,2}", any::<i32>(), any::<bool>()),
        right in ("[ab]{1,2}", any::<i32>(), any::<bool>()),
    ) {
        let table = create_table();
        let left_bytes = table.encode_key(&json!(left)).unwrap();
        let right_bytes = table.encode_key(&json!(right)).unwrap();
        prop_assert_eq!(left_bytes.cmp(&right_bytes), left.cmp(&right));
        prop_assert_eq!(table.decode_key(&left_bytes).unwrap(), json!(left));
    }

    #[test]
    fn string_parts_keep_their_order_and_are_prefix_free(
        left in ("[\\x00-\\x02,é]{0,3}", any::<u8>()),
        right in ("[\\x00-\\x02,é]{0,3}", any::<u8>()),
    ) {
        let mut table = create_table();
        table.key = vec![Type::String, Type::U8];
        let left_bytes = table.encode_key(&table.parse_key_parts(&json!(left).to_string()).into()).unwrap();
        let right_bytes = table.encode_key(&json!(right)).unwrap();
        prop_assert_eq!(left_bytes.cmp(&right_bytes), left.cmp(&right));
        prop_assert_eq!(table.decode_key(&left_bytes).unwrap(), json!(left));
        let prefix = table.encode_key_prefix(&[json!(left.0)]).unwrap();
        prop_assert_eq!(right_bytes.starts_with(&prefix), left.0 == right.0);
    }
}

#[test]
fn key_bytes_are_stable() {
    let key = create_table()
        .encode_key(&json!(["bob", -2, true]))
        .unwrap();
    assert_eq!(key, b"items\0bob\0\x7f\xff\xff\xfe\x01");
}

#[test]
fn name_prefix_does_not_match_a_longer_name() {
    let table = create_table();
    let prefix = table.encode_key_prefix(&[json!("player1")]).unwrap();
    assert!(
        table
            .encode_key(&json!(["player1", 0, true]))
            .unwrap()
            .starts_with(&prefix)
    );
    assert!(
        !table
            .encode_key(&json!(["player10", 0, true]))
            .unwrap()
            .starts_with(&prefix)
    );
}

#[test]
fn incomplete_key_is_refused() {
    let error = create_table().encode_key(&json!("bob")).unwrap_err();
    assert_eq!(error.to_string(), "key: expected 3 part(s), got 1");
}
