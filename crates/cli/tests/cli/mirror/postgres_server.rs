//! A real PostgreSQL server on loopback, which `scripts/test` installs.

use std::fs::{self, File, Permissions};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::unix::fs::{PermissionsExt, chown};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::atomic::{AtomicU16, Ordering};

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use rustix::process::{Pid, Signal, geteuid, kill_process};
use tempfile::TempDir;

use crate::support::wait_until;

pub const PASSWORD: &str = "s3cret-p@ss";
/// The user and the group `nobody`.
const UNPRIVILEGED_ID: u32 = 65_534;
const SETTINGS: &str = "
    unix_socket_directories = ''
    shared_buffers = 16MB
    dynamic_shared_memory_type = mmap
    fsync = off
    ssl = on
";

pub struct PostgresServer {
    directory: TempDir,
    prefix: PathBuf,
    pub address: SocketAddrV4,
    child: Option<Child>,
}

/// Returns another user for the server if this is root, as whom PostgreSQL refuses to run.
fn select_user_id() -> Option<u32> {
    geteuid().is_root().then_some(UNPRIVILEGED_ID)
}

/// Returns a loopback address of this process alone, which stays free while its server is down.
fn select_address() -> SocketAddrV4 {
    static NEXT_PORT: AtomicU16 = AtomicU16::new(15_432);
    let host = Ipv4Addr::from_bits(Ipv4Addr::new(127, 128, 0, 0).to_bits() + std::process::id());
    SocketAddrV4::new(host, NEXT_PORT.fetch_add(1, Ordering::Relaxed))
}

impl PostgresServer {
    /// Starts a server whose user `mirror` needs [`PASSWORD`], and which offers TLS.
    pub fn start() -> Self {
        Self::start_with_settings("")
    }

    pub fn start_with_settings(settings: &str) -> Self {
        let prefix = match select_user_id() {
            Some(_) => PathBuf::from("/opt/meterchain-test-postgresql"),
            None => Path::new(env!("CARGO_MANIFEST_DIR")).join("../../.tools/postgresql"),
        };
        assert!(
            prefix.exists(),
            "PostgreSQL is missing; `scripts/test rust` installs it"
        );
        let mut server = Self {
            directory: TempDir::with_prefix("meterchain-postgres-").unwrap(),
            prefix,
            address: select_address(),
            child: None,
        };
        chown(&server.directory, select_user_id(), None).unwrap();
        server.write_private_file("password", PASSWORD);
        let output = (server.create_command("initdb"))
            .args([
                "--username=mirror",
                "--pwfile=password",
                "--auth=scram-sha-256",
            ])
            .args(["--encoding=UTF8", "--locale=C", "--no-sync"])
            .output()
            .unwrap();
        assert!(output.status.success(), "{output:?}");
        let (host, port) = (server.address.ip().to_string(), server.address.port());
        // As from `openssl req -x509`, which PostgreSQL's manual uses: an authority without a host name.
        let (key, mut parameters) = (KeyPair::generate().unwrap(), CertificateParams::default());
        parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        let certificate = parameters.self_signed(&key).unwrap();
        server.write_private_file("data/server.crt", &certificate.pem());
        server.write_private_file("data/server.key", &key.serialize_pem());
        let settings = format!("{SETTINGS}{settings}\nlisten_addresses = '{host}'\nport = {port}");
        server.write_private_file("data/postgresql.conf", &settings);
        server.resume();
        server
    }

    fn write_private_file(&self, name: &str, content: &str) {
        let path = self.directory.path().join(name);
        fs::write(&path, content).unwrap();
        fs::set_permissions(&path, Permissions::from_mode(0o600)).unwrap();
        chown(&path, select_user_id(), None).unwrap();
    }

    fn create_command(&self, program: &str) -> Command {
        let mut command = Command::new(self.prefix.join("bin").join(program));
        // Root's home and the variables of the user's own server do not apply.
        (command.env_clear().current_dir(&self.directory)).args(["-D", "data"]);
        if let Some(id) = select_user_id() {
            command.uid(id).gid(id);
        }
        command
    }

    pub fn get_certificate_path(&self) -> PathBuf {
        self.directory.path().join("data/server.crt")
    }

    /// Restarts the server with a certificate from a new authority, which must also have issued each
    /// TLS client's. Returns the authority's certificate, and a client's certificate and key.
    pub fn require_issued_certificates(&mut self) -> [String; 3] {
        let mut parameters = CertificateParams::default();
        parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        (parameters.distinguished_name).push(DnType::CommonName, "authority");
        let authority =
            CertifiedIssuer::self_signed(parameters, KeyPair::generate().unwrap()).unwrap();
        let issue_certificate = |name: String| {
            let (key, parameters) = (
                KeyPair::generate().unwrap(),
                CertificateParams::new([name]).unwrap(),
            );
            (
                parameters.signed_by(&key, &authority).unwrap().pem(),
                key.serialize_pem(),
            )
        };
        let (certificate, key) = issue_certificate(self.address.ip().to_string());
        self.crash();
        self.write_private_file("data/server.crt", &certificate);
        self.write_private_file("data/server.key", &key);
        self.write_private_file("data/authority.crt", &authority.pem());
        self.write_private_file("data/postgresql.auto.conf", "ssl_ca_file = 'authority.crt'");
        let rule = "hostssl all all all scram-sha-256 clientcert=verify-ca";
        self.write_private_file("data/pg_hba.conf", rule);
        self.resume();
        let (certificate, key) = issue_certificate("mirror".into());
        [authority.pem(), certificate, key]
    }

    /// Starts the stopped server, and returns once it accepts queries.
    pub fn resume(&mut self) {
        let log_path = self.directory.path().join("log");
        let mut command = self.create_command("postgres");
        let child = command.stderr(File::create(&log_path).unwrap()).spawn();
        let child = self.child.insert(child.unwrap());
        wait_until("PostgreSQL accepts connections", || {
            let log = fs::read_to_string(&log_path).unwrap();
            assert!(child.try_wait().unwrap().is_none(), "{log}");
            log.contains("ready to accept connections")
        });
    }

    /// Ends all its processes without a checkpoint, so that the next start recovers from the log.
    pub fn crash(&mut self) {
        if let Some(mut child) = self.child.take()
            && child.try_wait().unwrap().is_none()
        {
            kill_process(Pid::from_child(&child), Signal::QUIT).unwrap();
            child.wait().unwrap();
        }
    }
}

impl Drop for PostgresServer {
    fn drop(&mut self) {
        self.crash();
    }
}
