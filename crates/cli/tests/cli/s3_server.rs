//! A real S3 server on loopback: SeaweedFS, which `scripts/test` installs.

use std::fs::File;
use std::io::Write;
use std::net::{TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use meterchain_archive::ArchiveConfig;
use meterchain_types::Hash;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use crate::support::wait_until;

pub const CREDENTIALS: &str = "test-key-id test-secret\n";

pub struct S3Server {
    directory: PathBuf,
    /// The HTTP and gRPC ports of the S3 gateway, the master, the volume server and the filer.
    ports: [u16; 8],
    child: Child,
}

fn create_command() -> Command {
    let installed = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../.tools/seaweedfs/bin/weed");
    match installed.exists() {
        true => Command::new(installed),
        false => Command::new("weed"),
    }
}

impl S3Server {
    /// Starts a server, and returns once it accepts writes.
    pub fn start(directory: PathBuf) -> Self {
        let listeners = [(); 8].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let ports = listeners.map(|listener| listener.local_addr().unwrap().port());
        std::fs::create_dir(&directory).unwrap();
        std::fs::write(directory.join("credentials"), CREDENTIALS).unwrap();
        let (key_id, secret) = CREDENTIALS.trim().split_once(' ').unwrap();
        let identities = json!({ "identities": [{
            "name": "node",
            "credentials": [{ "accessKey": key_id, "secretKey": secret }],
            "actions": ["Read", "Write", "List"],
        }] });
        std::fs::write(directory.join("s3.json"), identities.to_string()).unwrap();
        let port_options = ["s3", "master", "volume", "filer"]
            .into_iter()
            .flat_map(|service| [format!("-{service}.port"), format!("-{service}.port.grpc")])
            .zip(ports)
            .map(|(option, port)| format!("{option}={port}"));
        let child = create_command()
            .current_dir(&directory)
            .args(["server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1"])
            .args(["-master.telemetry=false", "-master.volumeSizeLimitMB=64"])
            .args([
                "-volume.max=32",
                "-volume.minFreeSpace=0",
                "-filer.localSocket=filer.sock",
            ])
            .args([
                "-s3",
                "-s3.config=s3.json",
                "-s3.port.iceberg=0",
                "-s3.localSocket=s3.sock",
            ])
            .args(port_options)
            .stdout(Stdio::null())
            .stderr(File::create(directory.join("log")).unwrap())
            .spawn();
        let child = child.expect("`weed` is missing; `scripts/test rust` installs it");
        let server = Self {
            directory,
            ports,
            child,
        };
        wait_until("the S3 server listens", || {
            TcpStream::connect(("127.0.0.1", ports[0])).is_ok()
        });
        server.create_bucket("probe");
        let archive = server
            .create_config("probe")
            .open_archive(Hash::ZERO)
            .unwrap();
        wait_until("the S3 server accepts writes", || {
            archive
                .write_snapshot_object(1, None, vec![0; 1 << 20].into())
                .is_ok()
        });
        server
    }

    pub fn create_config(&self, bucket: &str) -> ArchiveConfig {
        ArchiveConfig {
            endpoint: Some(format!("http://127.0.0.1:{}", self.ports[0])),
            bucket: Some(bucket.to_owned()),
            credentials_file: Some(self.directory.join("credentials")),
            ..ArchiveConfig::default()
        }
    }

    pub fn create_bucket(&self, bucket: &str) {
        let mut shell = create_command()
            .current_dir(&self.directory)
            .arg("shell")
            .arg(format!(
                "-master=127.0.0.1:{}.{}",
                self.ports[2], self.ports[3]
            ))
            .arg(format!(
                "-filer=127.0.0.1:{}.{}",
                self.ports[6], self.ports[7]
            ))
            .stdin(Stdio::piped())
            .spawn()
            .unwrap();
        writeln!(
            shell.stdin.take().unwrap(),
            "s3.bucket.create -name {bucket}"
        )
        .unwrap();
        assert!(shell.wait().unwrap().success());
    }

    pub fn send_signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.child), signal).unwrap();
    }
}

impl Drop for S3Server {
    fn drop(&mut self) {
        self.child.kill().ok();
        self.child.wait().ok();
    }
}
