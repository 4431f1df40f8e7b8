use crate::support::Workspace;

#[test]
fn demo_plays_traffic_verifies_it_and_leaves_no_files() {
    let workspace = Workspace::new();
    let report = workspace.run_json("demo --producers 4 --rate 100 --duration 2");
    assert_eq!(report["bench"]["executed_count"], 200, "{report}");
    assert_eq!(report["verify"]["transaction_count"], 200);
    assert_eq!(report["verify"]["state_roots_match"], true);
    assert_eq!(
        std::fs::read_dir(workspace.get_path("")).unwrap().count(),
        0
    );
}
