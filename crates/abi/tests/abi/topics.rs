use meterchain_abi::Abi;
use serde_json::{Value, json};

/// Returns a module with the event `matched` and the given topics section.
fn create_abi(topics: &str) -> Abi {
    let fields = [
        ("round", json!("u8")),
        ("players", json!({"list": "name"})),
        ("table", json!({"option": "u64"})),
        ("code", json!({"list": "u8"})),
        ("pair", json!({"tuple": ["u8", "u8"]})),
    ];
    create_abi_with_fields(&fields, topics)
}

fn create_abi_with_fields(fields: &[(&str, Value)], topics: &str) -> Abi {
    let fields =
        (fields.iter()).map(|(name, value_type)| json!({"name": name, "type": value_type}));
    let fields = Vec::from_iter(fields);
    let abi = json!({"version": 1, "events": [{"name": "matched", "fields": fields}]});
    let module = format!(
        r#"(module (@custom "meterchain.abi" {:?}) (@custom "meterchain.topics" {topics:?}))"#,
        abi.to_string()
    );
    Abi::from_wasm(&wat::parse_str(module).unwrap()).unwrap()
}

fn encode_event(code: &[u8]) -> Vec<u8> {
    let players = b"\x03\0\0\0\x03bob\x03ann\x03bob";
    let table = [&[1][..], &77_u64.to_le_bytes()].concat();
    let code_length = u32::try_from(code.len()).unwrap().to_le_bytes();
    [&[5][..], players, &table, &code_length, code, &[1, 2]].concat()
}

#[test]
fn topics_are_the_distinct_values_of_marked_fields() {
    let abi = create_abi(r#"{"matched":["players"]}{"matched":["table","code"]}"#);
    abi.check_sections().unwrap();
    let topics = abi.list_topics("matched", &encode_event(&[0xab, 1]));
    assert_eq!(topics, ["77", "ab01", "ann", "bob"]);
    let topics = abi.list_topics("matched", &encode_event(&[0; 65]));
    assert_eq!(topics, ["77", "ann", "bob"], "130 hex digits are too long");
}

#[test]
fn topics_are_found_without_the_json_of_other_fields() {
    let nested_type = (0..12).fold(json!("u8"), |inner, _| {
        json!({"struct": {"name": "S", "fields": [{"name": "n".repeat(64), "type": inner}]}})
    });
    let variants = json!(["idle", {"name": "walk", "type": {"option": "bool"}}]);
    let fields = [
        ("padding", json!({"list": nested_type})),
        ("move", json!({"enum": {"name": "M", "variants": variants}})),
        ("scores", json!({"array": {"element": "i16", "length": 2}})),
        ("has_won", json!("bool")),
        ("title", json!("string")),
    ];
    let abi = create_abi_with_fields(&fields, r#"{"matched":["scores","has_won","title"]}"#);
    let encode_data = |flag: u8| {
        let tail = b"\xff\xff\x07\0\x01\x03\0\0\0\"a\"";
        [&[100, 0, 0, 0][..], &[0; 100], &[1, 1, flag], tail].concat()
    };
    let error = abi.decode_event("matched", &encode_data(1)).unwrap_err();
    assert!(error.to_string().contains("JSON form exceeds"), "{error}");
    let topics = abi.list_topics("matched", &encode_data(1));
    assert_eq!(topics, ["\"a\"", "-1", "7", "true"]);
    assert!(abi.list_topics("matched", &encode_data(2)).is_empty());
}

#[test]
fn unknown_or_malformed_event_has_no_topics() {
    let (abi, data) = (create_abi(r#"{"matched":["round"]}"#), encode_event(&[]));
    assert_eq!(abi.list_topics("matched", &data), ["5"]);
    assert!(abi.list_topics("other", &data).is_empty());
    assert!(abi.list_topics("matched", &data[..9]).is_empty());
}

#[test]
fn invalid_topics_leave_the_abi_valid() {
    for topics in [
        "[",
        r#"{"other":["round"]}"#,
        r#"{"matched":["round","absent"]}"#,
        r#"{"matched":["pair"]}"#,
    ] {
        let abi = create_abi(topics);
        assert!(abi.check_sections().is_err(), "{topics}");
        assert!(abi.list_topics("matched", &encode_event(&[])).is_empty());
    }
}

#[test]
fn sdk_attribute_declares_a_topic() {
    let code = include_bytes!("../../../../contracts/arcade/arcade.wasm");
    let abi = Abi::from_wasm(code).unwrap();
    let topics = abi.list_topics("boss_defeated", b"\x07\0\0\0\x03ann");
    assert_eq!(topics, ["ann"]);
}
