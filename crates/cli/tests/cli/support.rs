//! Runs the binary, and devnets that stop when the test ends.

use std::io::{Seek, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use meterchain_client::{ClientError, NodeClient};
use meterchain_node::NodeConfig;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tempfile::{NamedTempFile, TempDir};
use tokio::runtime::Runtime;

pub const WAIT_TIMEOUT: Duration = Duration::from_secs(180);

pub static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    tokio::runtime::Builder::new_multi_thread()
        .worker_threads(1)
        .enable_all()
        .build()
        .unwrap()
});

#[track_caller]
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while !condition() {
        assert!(
            Instant::now() < deadline,
            "timed out waiting until {description}"
        );
        std::thread::sleep(Duration::from_millis(25));
    }
}

pub fn get_json(url: &str, path: &str) -> Result<Value, ClientError> {
    RUNTIME.block_on(NodeClient::new(url)?.get_json(path))
}

pub fn is_ready(url: &str) -> bool {
    get_json(url, "/health/ready").is_ok()
}

/// Returns the kernel's state letter, or `None` once the process has exited.
pub fn get_process_state(pid: &Value) -> Option<char> {
    let stat = std::fs::read_to_string(format!("/proc/{}/stat", pid.as_u64().unwrap())).ok()?;
    stat.rsplit_once(") ")?
        .1
        .chars()
        .next()
        .filter(|state| *state != 'Z')
}

/// A finished command.
#[derive(Debug)]
pub struct Completion {
    pub exit_code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

impl Completion {
    #[track_caller]
    pub fn expect_success(self) -> Self {
        assert_eq!(self.exit_code, Some(0), "{}\n{}", self.stdout, self.stderr);
        self
    }

    #[track_caller]
    pub fn expect_failure(self, expected_cause: &str) -> Self {
        assert!(
            matches!(self.exit_code, Some(1..=3)) && self.stderr.contains(expected_cause),
            "expected a failure with {expected_cause:?}, got {self:?}"
        );
        self
    }

    #[track_caller]
    pub fn parse_json(&self) -> Value {
        serde_json::from_str(&self.stdout).unwrap()
    }

    pub fn parse_json_lines(&self) -> Vec<Value> {
        self.stdout
            .lines()
            .map(|line| serde_json::from_str(line).unwrap())
            .collect()
    }
}

/// A running command, which is killed when it is dropped.
pub struct Process {
    child: Child,
    stdout: NamedTempFile,
    stderr: NamedTempFile,
}

impl Process {
    pub fn send_signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.child), signal).unwrap();
    }

    pub fn read_stdout(&self) -> String {
        std::fs::read_to_string(&self.stdout).unwrap()
    }

    pub fn read_stderr(&self) -> String {
        std::fs::read_to_string(&self.stderr).unwrap()
    }

    pub fn has_exited(&self) -> bool {
        get_process_state(&self.child.id().into()).is_none()
    }

    pub fn wait_for_exit(mut self) -> Completion {
        let exit_code = self.child.wait().unwrap().code();
        Completion {
            exit_code,
            stdout: self.read_stdout(),
            stderr: self.read_stderr(),
        }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.child.kill().and_then(|()| self.child.wait()).unwrap();
        if std::thread::panicking() {
            eprintln!("{}", self.read_stderr());
        }
    }
}

/// A temporary working directory for commands, whose arguments are separated by whitespace.
pub struct Workspace(TempDir);

impl Workspace {
    pub fn new() -> Self {
        Self(TempDir::with_prefix("meterchain-test-").unwrap())
    }

    pub fn get_path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn write_file(&self, name: &str, content: impl AsRef<[u8]>) {
        std::fs::write(self.get_path(name), content).unwrap();
    }

    pub fn read_file(&self, name: &str) -> String {
        std::fs::read_to_string(self.get_path(name)).unwrap()
    }

    pub fn create_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_meterchain"));
        command
            .args(arguments.split_whitespace())
            .current_dir(&self.0)
            .env("TMPDIR", self.0.path())
            .stdin(Stdio::null());
        for variable in ["METERCHAIN_DEVNET", "METERCHAIN_URL", "METERCHAIN_KEY_FILE"] {
            command.env_remove(variable);
        }
        command
    }

    pub fn spawn_command(&self, arguments: &str) -> Process {
        self.spawn_with_input(arguments, "")
    }

    fn spawn_with_input(&self, arguments: &str, input: &str) -> Process {
        Self::spawn_process(&mut self.create_command(arguments), input)
    }

    pub fn spawn_process(command: &mut Command, input: &str) -> Process {
        let mut stdin = tempfile::tempfile().unwrap();
        stdin
            .write_all(input.as_bytes())
            .and_then(|()| stdin.rewind())
            .unwrap();
        let (stdout, stderr) = (NamedTempFile::new().unwrap(), NamedTempFile::new().unwrap());
        let child = command
            .stdin(stdin)
            .stdout(stdout.reopen().unwrap())
            .stderr(stderr.reopen().unwrap())
            .spawn()
            .unwrap();
        Process {
            child,
            stdout,
            stderr,
        }
    }

    pub fn run_with_input(&self, arguments: &str, input: &str) -> Completion {
        self.spawn_with_input(arguments, input).wait_for_exit()
    }

    pub fn run_command(&self, arguments: &str) -> Completion {
        self.run_with_input(arguments, "")
    }

    /// Runs a command that must succeed, with `--json`.
    #[track_caller]
    pub fn run_json(&self, arguments: &str) -> Value {
        self.run_command(&format!("{arguments} --json"))
            .expect_success()
            .parse_json()
    }
}

/// A running devnet in the directory `net` of its workspace.
pub struct TestDevnet(Workspace);

impl std::ops::Deref for TestDevnet {
    type Target = Workspace;

    fn deref(&self) -> &Workspace {
        &self.0
    }
}

impl TestDevnet {
    /// Runs `devnet up --detach` with `options`.
    pub fn start(options: &str) -> Self {
        Self::start_in(Workspace::new(), options)
    }

    /// Takes over the stopped devnet in `workspace`.
    pub fn from_workspace(workspace: Workspace) -> Self {
        Self(workspace)
    }

    pub fn start_in(workspace: Workspace, options: &str) -> Self {
        let devnet = Self(workspace);
        devnet.run_verb(&format!("up --detach --worker-threads 2 {options}"));
        devnet
    }

    /// Runs a `devnet` verb, such as `kill p0`, and returns the nodes.
    #[track_caller]
    pub fn run_verb(&self, arguments: &str) -> Vec<Value> {
        self.run_json(&format!("devnet {arguments} --dir net"))["nodes"]
            .as_array()
            .unwrap()
            .clone()
    }

    pub fn list_nodes(&self) -> Vec<Value> {
        serde_json::from_str::<Value>(&self.read_file("net/devnet.json")).unwrap()["nodes"]
            .as_array()
            .unwrap()
            .clone()
    }

    pub fn get_url(&self, node_name: &str) -> String {
        self.list_nodes()
            .iter()
            .find(|node| node["name"] == node_name)
            .unwrap()["api_url"]
            .as_str()
            .unwrap()
            .to_owned()
    }

    #[track_caller]
    pub fn get_json(&self, node_name: &str, path: &str) -> Value {
        get_json(&self.get_url(node_name), path).unwrap()
    }

    pub fn post_json(
        &self,
        node_name: &str,
        path: &str,
        body: &Value,
    ) -> Result<Value, ClientError> {
        RUNTIME.block_on(
            NodeClient::new(&self.get_url(node_name))?
                .with_timeout(WAIT_TIMEOUT)
                .post_json(path, body.to_string().into()),
        )
    }

    #[track_caller]
    pub fn get_height(&self, node_name: &str) -> u64 {
        self.get_json(node_name, "/v1/status")["final_height"]
            .as_u64()
            .unwrap()
    }

    /// Waits until the node is ready and has finalized `height`.
    #[track_caller]
    pub fn wait_for_height(&self, node_name: &str, height: u64) {
        let url = self.get_url(node_name);
        wait_until(&format!("{node_name} is ready at height {height}"), || {
            get_json(&url, "/v1/status").is_ok_and(|status| {
                status["ready"] == true && status["final_height"].as_u64() >= Some(height)
            })
        });
    }

    /// Returns the lines that `tx sign` writes for `requests`.
    pub fn sign_requests(&self, requests: &[Value]) -> Vec<Value> {
        let input: String = requests
            .iter()
            .map(|request| format!("{request}\n"))
            .collect();
        self.run_with_input("tx sign --devnet net", &input)
            .expect_success()
            .parse_json_lines()
    }

    /// Posts lines of `tx sign` to `/v1/transactions` with `query`, and returns the results.
    pub fn submit_signed(&self, node_name: &str, signed: &[Value], query: &str) -> Vec<Value> {
        let transactions: Vec<_> = signed.iter().map(|line| &line["transaction"]).collect();
        self.post_json(
            node_name,
            &format!("/v1/transactions{query}"),
            &json!({ "transactions": transactions }),
        )
        .unwrap()["results"]
            .as_array()
            .unwrap()
            .clone()
    }

    /// Submits `count` packs from ten players, waits until all have executed, and returns them.
    pub fn open_packs(&self, node_name: &str, count: usize) -> Vec<Value> {
        let create_pack = |index| {
            create_request(
                &format!("player{}", index % 10),
                "open_pack",
                json!({ "count": 2 }),
            )
        };
        let signed = self.sign_requests(&Vec::from_iter((0..count).map(create_pack)));
        for result in self.submit_signed(node_name, &signed, "?wait=final") {
            assert_eq!(result["receipt"]["outcome"], "executed", "{result}");
        }
        signed
    }

    pub fn load_config(&self, node_name: &str) -> NodeConfig {
        meterchain_server::load_config(&self.get_path(format!("net/nodes/{node_name}/config.toml")))
            .unwrap()
    }

    pub fn edit_config(&self, node_name: &str, edit: impl FnOnce(&mut NodeConfig)) {
        let mut config = self.load_config(node_name);
        edit(&mut config);
        self.write_file(
            &format!("net/nodes/{node_name}/config.toml"),
            toml::to_string(&config).unwrap(),
        );
    }

    /// Kills the node and deletes its data directory.
    pub fn wipe_node(&self, node_name: &str) {
        self.run_verb(&format!("kill {node_name}"));
        std::fs::remove_dir_all(self.load_config(node_name).data_directory).unwrap();
    }

    /// Runs `action` while `bench` offers load, then checks that no transaction was lost or
    /// refused and that every running node matches a replay. Returns the report of `bench`.
    pub fn run_under_load(&self, action: impl FnOnce()) -> Value {
        let bench = self.spawn_command("bench --devnet net --rate 100 --duration 3000 --json");
        wait_until("the load starts", || {
            self.run_json("account show player0 --devnet net")["cpu"]["used_us"] != "0"
        });
        action();
        bench.send_signal(Signal::INT);
        let report = bench.wait_for_exit().expect_success().parse_json();
        assert_eq!(
            report["executed_count"], report["offered_count"],
            "{report}"
        );
        let verification = self.run_json("verify --devnet net --timeout 180");
        assert!(verification["transaction_count"].as_u64() >= report["offered_count"].as_u64());
        assert!(
            verification["nodes"]
                .as_array()
                .unwrap()
                .iter()
                .all(|node| node["verdict"] != "behind"),
            "{verification}"
        );
        report
    }
}

impl Drop for TestDevnet {
    fn drop(&mut self) {
        self.run_command("devnet down --dir net");
        for entry in std::fs::read_dir(self.get_path("net/nodes"))
            .into_iter()
            .flatten()
            .flatten()
            .filter(|_| std::thread::panicking())
        {
            let log = std::fs::read_to_string(entry.path().join("node.log")).unwrap_or_default();
            let lines: Vec<_> = log.lines().collect();
            eprintln!(
                "--- {:?}\n{}",
                entry.file_name(),
                lines[lines.len().saturating_sub(25)..].join("\n")
            );
        }
    }
}

/// Returns a line for `tx sign`.
pub fn create_request(sender: &str, action: &str, args: Value) -> Value {
    json!({ "sender": sender, "contract": "arcade", "action": action, "args": args, "max_cpu_us": 5_000 })
}
