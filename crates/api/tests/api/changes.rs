//! What a mirror reads: each block's changes, undecoded rows and the list of contracts.

use serde_json::json;

use crate::row_client::encode_key;
use crate::server::{get_error, run_test};

#[test]
fn changes_have_the_last_write_of_each_row() {
    run_test(async |mut server| {
        server.prepare_scores();
        server.finalize_scores([((0, 1), Some(1)), ((0, 2), Some(2))]);
        server.write_scores([((0, 3), Some(3)), ((0, 2), Some(4))]);
        let height = server.finalize_scores([((0, 3), Some(5)), ((0, 1), None)]);
        let encode_hex = |number| hex::encode(encode_key("scores", (0, number)));
        let rows = [(1, None), (2, Some("04000000")), (3, Some("05000000"))].map(|(number, value)| {
            json!({ "contract": "probe", "key_hex": encode_hex(number), "value_hex": value })
        });
        assert_eq!(
            (server.get_json(&format!("/v1/blocks/{height}/changes"))).await,
            json!({ "height": height, "contracts": [], "rows": rows })
        );
        let error = get_error(server.build_get("/v1/blocks/0/changes")).await;
        assert!(error.contains("state_unavailable"), "{error}");
        let page = (server.get_json("/v1/contracts/probe/tables/scores/rows?raw=true")).await;
        assert_eq!(
            page["rows"][0],
            json!({ "key": null, "key_hex": encode_hex(2), "value": null, "value_hex": "04000000" })
        );
    });
}

#[test]
fn pages_of_contracts_form_the_whole_list() {
    run_test(async |mut server| {
        server.prepare_scores();
        let all = server.get_json("/v1/contracts").await;
        let (mut paged, mut query) = (Vec::new(), Some(String::new()));
        while let Some(cursor) = query {
            let page = (server.get_json(&format!("/v1/contracts?limit=1{cursor}"))).await;
            paged.extend_from_slice(page["contracts"].as_array().unwrap());
            query = (page["next_cursor"].as_str()).map(|name| format!("&cursor={name}"));
        }
        assert!(paged.len() > 1 && all["contracts"] == json!(paged), "{all}");
        let probe = server.get_json("/v1/contracts/probe").await;
        assert!(paged.contains(&json!({ "name": "probe", "versions": probe["versions"] })));
    });
}
