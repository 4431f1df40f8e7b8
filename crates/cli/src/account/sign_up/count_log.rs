//! The file that keeps each address's count of the current period across restarts.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::IpAddr;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};
use std::{env, io};

use meterchain_types::Name;
use serde::{Deserialize, Serialize};

/// One line of the file.
#[derive(Serialize, Deserialize)]
pub struct CountRecord {
    pub period_end: SystemTime,
    pub address: IpAddr,
    pub name: Name,
    /// False if the creation of `name` has failed.
    pub is_counted: bool,
    pub initial_used_count: Option<u64>,
}

impl CountRecord {
    /// Returns `None` once the record's period has ended.
    pub fn get_remaining_time(&self) -> Option<Duration> {
        self.period_end.duration_since(SystemTime::now()).ok()
    }
}

pub struct CountLog(File);

impl CountLog {
    /// Opens or creates the file, and returns its records without any that a crash has torn.
    pub fn open(directory: &Path, file_name: &str) -> io::Result<(Self, Vec<CountRecord>)> {
        fs::create_dir_all(directory)?;
        let mut file = (File::options().read(true).append(true).create(true))
            .mode(0o600)
            .open(directory.join(file_name))?;
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        let lines = bytes.split(|byte| *byte == b'\n');
        let records = lines.filter_map(|line| serde_json::from_slice(line).ok());
        Ok((Self(file), records.collect()))
    }

    pub fn append_record(&mut self, record: &CountRecord) -> io::Result<()> {
        // The leading line feed ends a torn record.
        let line = format!("\n{}", serde_json::to_string(record)?);
        self.0.write_all(line.as_bytes())
    }

    pub fn remove_records(&mut self) -> io::Result<()> {
        self.0.set_len(0)
    }
}

/// Returns the state directory of a systemd service, or else that of the user.
pub fn get_state_directory() -> PathBuf {
    let get_path = |name| env::split_paths(&env::var_os(name)?).find(|path| path.is_absolute());
    get_path("STATE_DIRECTORY").unwrap_or_else(|| {
        let home_path = || env::home_dir().unwrap_or_default().join(".local/state");
        (get_path("XDG_STATE_HOME").unwrap_or_else(home_path)).join("meterchain")
    })
}
