//! No parameter is silently ignored.

use serde_json::json;

use crate::server::{get_error, run_test, send_request};

#[test]
fn every_route_refuses_an_unknown_query_parameter() {
    run_test(async |server| {
        let document = server.get_json("/openapi.json").await;
        let paths = document["paths"].as_object().unwrap();
        assert!(paths.len() > 20);
        for (template, item) in paths {
            assert_eq!(item.as_object().unwrap().len(), 1, "{template}");
            let segments =
                (template.split('/')).map(|part| if part.starts_with('{') { "1" } else { part });
            let path = Vec::from_iter(segments).join("/") + "?colour=red";
            let request = match item.get("post") {
                Some(_) => server.build_post(&path, json!({ "transactions": [] })),
                None => server.build_get(&path),
            };
            let (status, body) = send_request(request).await;
            assert_eq!(status, 400, "{path}");
            assert!(
                body["error"]["message"].to_string().contains("colour"),
                "{path}: {body}"
            );
        }
    });
}

#[test]
fn unusable_parameters_are_refused() {
    run_test(async |server| {
        let id = server.chain.sign_roll("player0").id();
        let page = server
            .get_json("/v1/contracts/arcade/tables/balances/rows?limit=1")
            .await;
        let cursor = page["next_cursor"].as_str().unwrap();
        for path in [
            &format!("/v1/transactions/{id}?timeout_ms=10"),
            &format!("/v1/transactions/{id}?wait=final&timeout_ms=330001"),
            &format!("/v1/contracts/arcade/tables/items/rows?cursor={cursor}"),
            "/v1/stream?from_height=2&to_height=1",
            "/v1/stream?to_height=0",
            "/v1/accounts/player0?height=0&height=0",
            "/v1/contracts/arcade/abi?height=0",
        ] {
            assert_eq!(
                get_error(server.build_get(path)).await,
                "400 malformed",
                "{path}"
            );
        }
        let body = json!({ "sender": "player0", "contract": "arcade", "action": "roll" });
        let request = server.build_post("/v1/simulate?height=0", body);
        assert_eq!(get_error(request).await, "400 malformed");
    });
}
