//! The season example: its own tests, and scheduled calls on a running chain.

use crate::contract::{get_contract_path, run_offline};
use crate::support::Workspace;

#[test]
fn season_passes_its_tests() {
    let workspace = Workspace::new();
    run_offline(&workspace, get_contract_path("token"), "contract build").expect_success();
    let completion = run_offline(&workspace, get_contract_path("season"), "contract test");
    let stdout = completion.expect_success().stdout;
    assert!(stdout.contains("season_pays_10000_players_once ... ok"));
}
