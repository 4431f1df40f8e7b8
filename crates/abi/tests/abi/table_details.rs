use meterchain_abi::{Abi, AbiError};
use serde_json::{Value, json};

const FIELDS: [(&str, &str); 3] = [("gold", "u16"), ("luck", "i8"), ("title", "string")];

/// Returns a module with the table `heroes`, which has the first `field_count` fields.
fn create_module(field_count: usize, details: &Value) -> Vec<u8> {
    let fields = FIELDS[..field_count].iter();
    let fields =
        Vec::from_iter(fields.map(|(name, value_type)| json!({"name": name, "type": value_type})));
    let abi = json!({"version": 1, "tables": [
        {"name": "heroes", "key": ["u8"], "value": {"struct": {"name": "Hero", "fields": fields}}},
        {"name": "by_gold", "key": ["u16", "u8"], "value": "unit"},
    ]});
    let [abi, details] = [&abi, details].map(Value::to_string);
    let module = format!(
        r#"(module (@custom "meterchain.abi" {abi:?}) (@custom "meterchain.tables" {details:?}))"#
    );
    wat::parse_str(module).unwrap()
}

fn create_abi(field_count: usize, defaults: &[(&str, &str)]) -> Abi {
    let defaults = (defaults.iter()).map(
        |(field, value_hex)| json!({"table": "heroes", "field": field, "value_hex": value_hex}),
    );
    let details = json!({"defaults": Vec::from_iter(defaults)});
    Abi::from_wasm(&create_module(field_count, &details)).unwrap()
}

fn declare_index(name: &str, is_listed: bool) -> Value {
    json!({"name": name, "table": "heroes", "identity": "0123456789abcdef", "action": "build.1", "is_listed": is_listed})
}

#[test]
fn row_that_ends_between_fields_gets_their_defaults() {
    let abi = create_abi(3, &[("title", "0100000061"), ("luck", "fe")]);
    let served = Abi::from_json(serde_json::to_string(&abi).unwrap()).unwrap();
    assert_eq!(served, abi);
    let decode_value = |bytes: &[u8]| served.get_table("heroes").unwrap().decode_value(bytes).ok();
    let create_hero = |luck, title| Some(json!({"gold": 7, "luck": luck, "title": title}));
    assert_eq!(decode_value(b"\x07\0"), create_hero(-2, "a"));
    assert_eq!(decode_value(b"\x07\0\x05"), create_hero(5, "a"));
    assert_eq!(decode_value(b"\x07\0\x05\0\0\0\0"), create_hero(5, ""));
    for bytes in [&b""[..], b"\x07", b"\x07\0\x05\0", b"\x07\0\x05\0\0\0\0\0"] {
        assert_eq!(decode_value(bytes), None, "{bytes:?}");
    }
}

#[test]
fn appended_field_is_compatible_while_it_keeps_its_default() {
    let list_changes = |previous: &Abi, next: &Abi| {
        let [previous, next] = [previous, next].map(|abi| abi.get_table("heroes").unwrap());
        Vec::from_iter(
            previous
                .list_incompatibilities(next)
                .iter()
                .map(ToString::to_string),
        )
    };
    let (first, second) = (create_abi(1, &[]), create_abi(2, &[("luck", "01")]));
    let third = create_abi(3, &[("luck", "01"), ("title", "00000000")]);
    for (previous, next) in [
        (&first, &second),
        (&second, &third),
        (&first, &third),
        (&third, &third),
    ] {
        assert_eq!(list_changes(previous, next), [""; 0]);
    }
    let without_luck = create_abi(3, &[("title", "00000000")]);
    for (previous, next, expected) in [
        (
            &first,
            &without_luck,
            "table heroes: {gold:u16} became {gold:u16,luck:i8,title:string}",
        ),
        (
            &second,
            &first,
            "table heroes: {gold:u16,luck:i8} became {gold:u16}",
        ),
        (
            &second,
            &without_luck,
            "default of table heroes.luck: 1 became no default",
        ),
        (
            &second,
            &create_abi(2, &[("luck", "02")]),
            "default of table heroes.luck: 1 became 2",
        ),
    ] {
        assert_eq!(list_changes(previous, next), [expected]);
    }
}

#[test]
fn invalid_section_is_reported_and_leaves_the_abi_valid() {
    let mut abis = Vec::from(
        [
            &[("luck", "01")][..],
            &[("title", "00")],
            &[("title", "00000000"); 2],
            &[("rank", "00")],
        ]
        .map(|defaults| create_abi(3, defaults)),
    );
    let unlisted = declare_index("by_luck", false);
    abis.extend(
        [
            json!({"indexes": [unlisted, unlisted]}),
            json!({"indexes": [declare_index("by_gold", false)]}),
            json!({"indexes": [declare_index("by_luck", true)]}),
            json!({"listed_indexes": ["by_gold"]}),
            json!("text"),
        ]
        .map(|details| Abi::from_wasm(&create_module(3, &details)).unwrap()),
    );
    let expected = serde_json::to_value(create_abi(3, &[])).unwrap();
    for abi in abis {
        assert!(abi.check_sections().is_err(), "{abi:?}");
        assert_eq!(serde_json::to_value(abi).unwrap(), expected);
    }
}

/// Whether that section is valid decides whether a transaction's fingerprint matches.
#[test]
fn abi_section_refuses_the_members_of_the_other_section() {
    for members in [
        r#""defaults":[]"#,
        r#""indexes":[]"#,
        r#""tables":[{"name":"a","key":[],"value":"u8","defaults":[]}]"#,
    ] {
        let abi = format!(r#"{{"version":1,{members}}}"#);
        let code =
            wat::parse_str(format!(r#"(module (@custom "meterchain.abi" {abi:?}))"#)).unwrap();
        assert!(
            matches!(Abi::from_wasm(&code), Err(AbiError::InvalidAbi(_))),
            "{abi}"
        );
    }
}

#[test]
fn index_is_complete_by_its_own_progress_or_without_rows() {
    let details =
        json!({"indexes": [declare_index("by_gold", true)], "listed_indexes": ["by_gold"]});
    let abi = Abi::from_wasm(&create_module(1, &details)).unwrap();
    for (progress, stored_prefix, expected) in [
        (Some("0123456789abcdef\0"), "heroes\0", true),
        (Some("0123456789abcdef\x02heroes\0\x01"), "heroes\0", false),
        (Some("f123456789abcdef\0"), "heroes\0", false),
        (None, "by_gold\0", false),
        (None, "", true),
    ] {
        let has_rows = |prefix: &[u8]| Ok::<_, ()>(prefix == stored_prefix.as_bytes());
        let index = abi.find_index("by_gold").unwrap();
        assert_eq!(
            index.is_complete(progress.map(str::as_bytes), has_rows),
            Ok(expected),
            "{progress:?}"
        );
    }
}

#[test]
fn hashed_table_hides_the_digest_before_each_string() {
    let create_abi = |key: Value| {
        let abi = json!({"version": 1, "tables": [{"name": "names", "key": key, "value": "u8"}]})
            .to_string();
        let details = r#"{"hashed_tables":["names"]}"#;
        let module = format!(
            r#"(module (@custom "meterchain.abi" {abi:?}) (@custom "meterchain.tables" {details:?}))"#
        );
        Abi::from_wasm(&wat::parse_str(module).unwrap()).unwrap()
    };
    assert!(
        create_abi(json!(["u64", "string"]))
            .check_sections()
            .is_err()
    );
    let abi = create_abi(json!([{"array": {"element": "u8", "length": 8}}, "string"]));
    assert_eq!(
        Abi::from_json(serde_json::to_string(&abi).unwrap()).unwrap(),
        abi
    );
    let table = abi.get_table("names").unwrap();
    let mut key = [
        b"names\0",
        &hex::decode("df9f20230a212b10").unwrap()[..],
        b"ann\0",
    ]
    .concat();
    assert_eq!(table.encode_key(&json!("ann")).unwrap(), key);
    assert_eq!(table.decode_key(&key).unwrap(), "ann");
    key[6] ^= 1;
    assert!(table.decode_key(&key).is_err());
}
