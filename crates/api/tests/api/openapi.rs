use crate::server::run_test;

const DOCUMENT_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/openapi.json");

#[test]
fn committed_document_is_the_served_one() {
    run_test(async |server| {
        let response = server.build_get("/openapi.json").send().await.unwrap();
        let served = response.text().await.unwrap();
        if std::env::var_os("UPDATE_OPENAPI").is_some() {
            std::fs::write(DOCUMENT_PATH, &served).unwrap();
        }
        assert!(
            served == std::fs::read_to_string(DOCUMENT_PATH).unwrap(),
            "openapi.json is out of date; run scripts/generate-api"
        );
    });
}
