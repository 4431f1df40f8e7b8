use meterchain_abi::{Action, Table};
use serde_json::{Value, json};

fn create_fields(fields: &[(&str, Value)]) -> Value {
    let create_field =
        |(name, value_type): &(&str, Value)| json!({ "name": name, "type": value_type });
    fields.iter().map(create_field).collect()
}

fn create_action(args: &[(&str, Value)]) -> Action {
    serde_json::from_value(json!({ "name": "act", "args": create_fields(args) })).unwrap()
}

fn create_struct(name: &str, fields: &[(&str, Value)]) -> Value {
    json!({ "struct": { "name": name, "fields": create_fields(fields) } })
}

fn create_enum(variants: &[&str]) -> Value {
    json!({ "enum": { "name": "Move", "variants": variants } })
}

fn compare_rows(previous: &Value, next: &Value) -> Vec<String> {
    let [previous, next]: [Table; 2] = [previous, next].map(|value| {
        serde_json::from_value(json!({ "name": "heroes", "key": ["name"], "value": value }))
            .unwrap()
    });
    let changes = previous.list_incompatibilities(&next);
    changes.iter().map(ToString::to_string).collect()
}

#[test]
fn fingerprint_covers_the_canonical_signature() {
    let transfer = create_action(&[("to", json!("name")), ("amount", json!("u64"))]);
    assert_eq!(
        hex::encode(transfer.compute_fingerprint()),
        "1e4f3df54a2f872c"
    );
    let nested = create_action(&[
        (
            "a",
            json!({ "option": { "list": create_enum(&["heal", "flee"]) } }),
        ),
        (
            "b",
            create_struct(
                "Any",
                &[("c", json!({ "array": { "element": "i8", "length": 3 } }))],
            ),
        ),
    ]);
    assert_eq!(
        nested.format_signature(),
        "{a:option(list(enum(heal,flee))),b:{c:array(i8,3)}}"
    );
}

#[test]
fn changed_rows_are_reported_with_their_location() {
    let (gold, level) = (("gold", json!("u32")), ("level", json!("u32")));
    let hero = create_struct("Hero", &[gold.clone(), level.clone()]);
    assert_eq!(
        compare_rows(
            &hero,
            &create_struct("Hero", &[level.clone(), gold.clone()])
        ),
        ["table heroes: {gold:u32,level:u32} became {level:u32,gold:u32}"]
    );
    assert_eq!(
        compare_rows(
            &hero,
            &create_struct("Hero", &[("gold", json!("i32")), level.clone()])
        ),
        ["table heroes.gold: u32 became i32"]
    );
    let extended = create_struct(
        "Hero",
        &[gold.clone(), level.clone(), ("mana", json!("u8"))],
    );
    assert_eq!(compare_rows(&hero, &extended).len(), 1);
    assert!(compare_rows(&hero, &create_struct("Renamed", &[gold, level])).is_empty());

    let create_list = |variants| json!({ "list": { "option": create_enum(variants) } });
    let moves = create_list(&["heal", "flee"]);
    assert!(compare_rows(&moves, &create_list(&["heal", "flee", "hide"])).is_empty());
    assert_eq!(
        compare_rows(&moves, &create_list(&["hide", "heal", "flee"])).len(),
        1
    );
    assert_eq!(compare_rows(&moves, &create_list(&["heal"])).len(), 1);
}

#[test]
fn changed_key_is_reported() {
    let [previous, next]: [Table; 2] = ["u64", "i64"].map(|part| {
        serde_json::from_value(json!({ "name": "items", "key": ["name", part], "value": "u8" }))
            .unwrap()
    });
    assert_eq!(
        previous.list_incompatibilities(&next)[0].to_string(),
        "key of table items: (name,u64) became (name,i64)"
    );
}

#[test]
fn arguments_may_only_be_appended() {
    let (from, to) = (("from", json!("name")), ("to", json!("name")));
    let previous = create_action(&[from.clone(), to.clone()]);
    let count_changes = |args: &[_]| previous.list_incompatibilities(&create_action(args)).len();
    let memo = ("memo", json!("string"));
    assert_eq!(count_changes(&[from.clone(), to.clone(), memo.clone()]), 0);
    assert_eq!(count_changes(&[from.clone(), memo, to.clone()]), 1);
    assert_eq!(count_changes(&[to, from.clone()]), 1);
    assert_eq!(count_changes(&[from]), 1);
}
