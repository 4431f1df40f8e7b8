use meterchain_abi::Abi;
use serde_json::json;

/// Returns a module with the event `matched` and the given topics section.
fn create_abi(topics: &str) -> Abi {
    let fields = [
        ("round", json!("u8")),
        ("players", json!({"list": "name"})),
        ("table", json!({"option": "u64"})),
        ("code", json!({"list": "u8"})),
        ("pair", json!({"tuple": ["u8", "u8"]})),
    ];
    let fields = fields.map(|(name, value_type)| json!({"name": name, "type": value_type}));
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
    abi.check_topics().unwrap();
    let topics = abi.list_topics("matched", &encode_event(&[0xab, 1]));
    assert_eq!(topics, ["77", "ab01", "ann", "bob"]);
    let topics = abi.list_topics("matched", &encode_event(&[0; 65]));
    assert_eq!(topics, ["77", "ann", "bob"], "130 hex digits are too long");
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
        assert!(abi.check_topics().is_err(), "{topics}");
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
