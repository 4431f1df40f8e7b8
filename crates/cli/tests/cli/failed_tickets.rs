//! A ticket whose settlement fails, through the commands and the API.

use crate::support::wait_until;
use crate::upgrade_checks::{deploy_source, start_contract_devnet};

/// Returns a game whose settlement has `parameter`, runs `statement` and writes an indexed row.
fn create_chest_source(parameter: &str, argument: &str, statement: &str) -> String {
    format!(
        r#"#[table] const ITEMS: IndexedTable<Name, u32> = IndexedTable::new("items", &[&INDEX]);
           #[table] const INDEX: Index<Name, u32, u32> = Index::new("by_power", |_, power| *power);
           #[action] pub fn buy() {{ open::call({argument}).defer_draw(1_000_000) }}
           #[action] pub fn open({parameter}) {{
               let power = redeem_ticket().next_below(100);
               {statement}
               ITEMS.set(&get_sender(), &power);
           }}"#
    )
}

#[test]
fn failed_ticket_is_listed_survives_upgrades_and_is_paid_after_a_repair() {
    let devnet = start_contract_devnet("");
    let overflow = "if get_sender() == Name::new(\"quest\") { None::<u8>.or_overflow(); }";
    deploy_source(&devnet, &create_chest_source("", "", overflow), "").expect_success();
    let format_purchase =
        |sender| format!("contract call quest buy --devnet net --sender {sender}");
    // The deployment has prepared the index of the empty table, so its first write is an ordinary one.
    let [first_fuel, second_fuel] = ["player0", "operator"].map(|sender| {
        let fuel = devnet.run_json(&format_purchase(sender))["settlements"][0]["fuel"].take();
        fuel.to_string().trim_matches('"').parse::<u64>().unwrap()
    });
    assert!(
        first_fuel < second_fuel + 10_000,
        "{first_fuel} and {second_fuel}"
    );

    (devnet.run_command(&format_purchase("quest"))).expect_failure("its ticket stays pending");
    let list_tickets = || devnet.get_json("p0", "/v1/contracts/quest/tickets");
    let page = list_tickets();
    let failure = &page["tickets"][0]["failure"];
    assert_eq!(failure["error_code"], "arithmetic_overflow", "{page}");
    let history = devnet
        .run_json("account history quest --devnet net")
        .to_string();
    assert!(
        history.contains("postpone_ticket") && history.contains("player0"),
        "{history}"
    );
    deploy_source(&devnet, &create_chest_source("_luck: u8", "1", ""), "")
        .expect_failure("--allow tickets:open");
    deploy_source(&devnet, &create_chest_source("", "", ""), "").expect_success();
    wait_until("the ticket is settled", || {
        list_tickets()["tickets"][0].is_null()
    });
    devnet.get_json("p0", "/v1/contracts/quest/tables/items/rows/quest")["value"]
        .as_u64()
        .unwrap();
    let attempt_id = failure["transaction_id"].as_str().unwrap();
    devnet.run_json(&format!("tx replay {attempt_id} --devnet net"));
    devnet.run_json("verify --devnet net");
}
