//! A producer whose key files and genesis are mounted as Kubernetes mounts a secret.

use std::fs::{self, Permissions};
use std::os::unix::fs::{PermissionsExt, symlink};

use crate::support::{TestDevnet, Workspace};

/// Puts `source` into the directory `secrets` with `mode`, behind two symbolic links.
fn mount_file(workspace: &Workspace, source: &str, mode: u32) -> std::path::PathBuf {
    let (name, directory) = (
        source.rsplit('/').next().unwrap(),
        workspace.get_path("secrets"),
    );
    let target = directory.join("..2027_01_01").join(name);
    fs::create_dir_all(target.parent().unwrap()).unwrap();
    fs::copy(workspace.get_path(source), &target).unwrap();
    fs::set_permissions(&target, Permissions::from_mode(mode)).unwrap();
    symlink(format!("..data/{name}"), directory.join(name)).unwrap();
    // No mode stops root from creating a file, but a link into a missing directory does.
    for path in [directory.join(name), target] {
        for extension in ["chains", "recovery"] {
            symlink("/missing/file", path.with_added_extension(extension)).unwrap();
        }
    }
    directory.join(name)
}

#[test]
fn producer_with_mounted_secrets_creates_its_chain_once_and_resumes_it() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    devnet.wipe_node("p0");
    devnet.edit_config("p0", |config| {
        config.genesis_file = mount_file(&devnet, "net/genesis.json", 0o444);
        config.relay.network_key_file = mount_file(&devnet, "net/network.key", 0o440);
        let producer = config.producer.as_mut().unwrap();
        producer.key_file = mount_file(&devnet, "net/nodes/p0/producer.key", 0o440);
    });
    symlink("..2027_01_01", devnet.get_path("secrets/..data")).unwrap();
    devnet.run_json("key show secrets/producer.key");
    let run_chain_command =
        |verb: &str| devnet.run_command(&format!("chain {verb} --config net/nodes/p0/config.toml"));
    let set_record_directory = |path: &str| {
        devnet.edit_config("p0", |config| {
            config.record_directory = Some(devnet.get_path(path))
        })
    };
    run_chain_command("create").expect_failure("set record_directory");
    set_record_directory("net/nodes/p0/data");
    run_chain_command("create").expect_failure("would be lost together with data_directory");
    set_record_directory("records");
    run_chain_command("create").expect_failure("cannot open record_directory");
    fs::create_dir(devnet.get_path("records")).unwrap();
    run_chain_command("create").expect_success();
    let unit = devnet.run_command("config systemd net/nodes/p0/config.toml");
    let is_writable = |line: &str| line.starts_with("ReadWritePaths=") && line.contains("/records");
    assert!(unit.stdout.lines().any(is_writable), "{unit:?}");
    devnet.run_verb("start p0");
    devnet.wait_for_height("p0", 2);

    devnet.wipe_node("p0");
    run_chain_command("create").expect_failure("records/chains shows that this key has already");
    for expected_number in [1, 2] {
        let completion = run_chain_command("resume --height 0").expect_success();
        let expected_text = format!("in incarnation {expected_number}");
        assert!(completion.stdout.contains(&expected_text), "{completion:?}");
        devnet.run_verb("start p0");
        devnet.wait_for_height("p0", 1);
        devnet.wipe_node("p0");
        fs::remove_file(devnet.get_path("records/recovery")).unwrap();
    }
}

#[test]
fn recovery_that_cannot_be_recorded_is_refused_and_the_unit_can_record_it() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    devnet.wipe_node("p0");
    let unit = devnet.run_command("config systemd net/nodes/p0/config.toml");
    let list_paths = |name: &str| {
        let lines = unit
            .stdout
            .lines()
            .filter_map(|line| line.strip_prefix(name));
        lines.collect::<String>()
    };
    assert!(
        list_paths("ReadWritePaths=").contains("/net/nodes/p0\""),
        "{unit:?}"
    );
    assert!(
        list_paths("ReadOnlyPaths=").contains("/producer.key\""),
        "{unit:?}"
    );

    let original = devnet.load_config("p0");
    let genesis_file = mount_file(&devnet, "net/genesis.json", 0o444);
    let key_file = mount_file(&devnet, "net/nodes/p0/producer.key", 0o440);
    symlink("..2027_01_01", devnet.get_path("secrets/..data")).unwrap();
    let use_read_only_files = || {
        devnet.edit_config("p0", |config| {
            config.genesis_file = genesis_file.clone();
            config.producer.as_mut().unwrap().key_file = key_file.clone();
        })
    };
    let resume_chain = |name: &str| {
        let options = format!("--config net/nodes/p0/config.toml --height 0 --recovery {name}");
        devnet.run_command(&format!("chain resume {options}"))
    };
    use_read_only_files();
    resume_chain("first.recovery").expect_failure("set record_directory");
    devnet.edit_config("p0", |config| *config = original.clone());
    resume_chain("first.recovery").expect_success();
    use_read_only_files();
    (devnet.run_command("node --config net/nodes/p0/config.toml"))
        .expect_failure("cannot record incarnation 1");

    // The command's own record is enough for the next number.
    devnet.edit_config("p0", |config| *config = original);
    devnet.wipe_node("p0");
    let completion = resume_chain("second.recovery").expect_success();
    assert!(
        completion.stdout.contains("in incarnation 2"),
        "{completion:?}"
    );
}

#[test]
fn only_the_owner_may_write_a_key_and_only_the_group_may_also_read_it() {
    let workspace = Workspace::new();
    workspace.run_json("key generate a.key");
    for (mode, is_accepted) in [(0o400, true), (0o640, true), (0o660, false), (0o444, false)] {
        fs::set_permissions(workspace.get_path("a.key"), Permissions::from_mode(mode)).unwrap();
        let completion = workspace.run_command("key show a.key");
        match is_accepted {
            true => completion.expect_success(),
            false => completion.expect_failure("mount a secret with mode 0440"),
        };
    }
}
