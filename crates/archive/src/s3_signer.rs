//! The key and the time with which S3 requests are signed. Both are refreshed after a refusal.

use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use reqwest::Url;
use rusty_s3::{Credentials, S3Action};

use super::credentials::parse_credentials;

const SIGNATURE_LIFETIME: Duration = Duration::from_secs(900);
/// A smaller difference from the server's clock is not the cause of a refusal.
const MAX_CLOCK_SKEW: Duration = Duration::from_secs(60);

pub struct RequestSigner {
    credentials_file: PathBuf,
    credentials: Mutex<Credentials>,
    /// A reading of the server's clock, which replaces this machine's.
    server_time: Mutex<Option<(SystemTime, Instant)>>,
}

fn read_credentials(path: &Path) -> io::Result<Credentials> {
    let describe_file = |cause: &dyn std::fmt::Display| {
        let path = path.display();
        io::Error::other(format!(
            "cannot use archive.credentials_file {path}: {cause}"
        ))
    };
    let text = std::fs::read_to_string(path).map_err(|error| describe_file(&error))?;
    parse_credentials(&text).map_err(|cause| describe_file(&cause))
}

impl RequestSigner {
    pub fn new(credentials_file: &Path) -> io::Result<Self> {
        Ok(Self {
            credentials_file: credentials_file.to_owned(),
            credentials: Mutex::new(read_credentials(credentials_file)?),
            server_time: Mutex::default(),
        })
    }

    pub fn get_credentials(&self) -> Credentials {
        self.credentials.lock().clone()
    }

    pub fn sign_action<'a>(&self, action: &impl S3Action<'a>) -> io::Result<Url> {
        let time = self.get_time().try_into().map_err(io::Error::other)?;
        Ok(action.sign_with_time(SIGNATURE_LIFETIME, &time))
    }

    fn get_time(&self) -> SystemTime {
        (self.server_time.lock())
            .map_or_else(SystemTime::now, |(time, read_at)| time + read_at.elapsed())
    }

    /// Reads the key again, and adopts the `server_time` of a refusal if that differs from the signing
    /// time. Returns whether either has changed. An invalid file leaves the previous key in force.
    pub fn refresh_inputs(&self, server_time: Option<SystemTime>) -> bool {
        let now = self.get_time();
        let is_skewed = |time: &SystemTime| {
            (time.duration_since(now)).unwrap_or_else(|error| error.duration()) > MAX_CLOCK_SKEW
        };
        let server_time = server_time.filter(is_skewed);
        if let Some(time) = server_time {
            *self.server_time.lock() = Some((time, Instant::now()));
        }
        let has_new_key = read_credentials(&self.credentials_file).is_ok_and(|credentials| {
            std::mem::replace(&mut *self.credentials.lock(), credentials.clone()) != credentials
        });
        has_new_key || server_time.is_some()
    }
}
