//! The `--database` URL. No message quotes it, because it can have a password.

use std::fmt;
use std::net::IpAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use percent_encoding::percent_decode_str;
use tokio_postgres::Config;
use tokio_postgres::config::{Host, SslMode};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// A connection to a machine that has vanished fails after about this long.
const KEEPALIVE_IDLE: Duration = Duration::from_secs(15);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);
const KEEPALIVE_RETRY_COUNT: u32 = 3;
const EXPECTED_FORM: &str = "--database: expected sqlite:FILE, or postgresql://USER@HOST:PORT/DATABASE?OPTIONS with known options and with special characters percent-encoded";

/// Where a mirror's tables are. It is displayed without credentials.
pub struct DatabaseUrl(pub(super) Location);

pub(super) enum Location {
    Postgres(Box<PostgresConfig>),
    Sqlite(PathBuf),
}

pub struct PostgresConfig {
    pub connection: Config,
    /// The default is the system's certificates.
    pub root_certificate_path: Option<PathBuf>,
}

impl DatabaseUrl {
    /// Parses `url`. `default_password` applies if it has none.
    pub fn parse(url: &str, default_password: Option<&str>) -> anyhow::Result<Self> {
        match url.split_once(':') {
            Some(("sqlite", path)) => {
                let path = path.strip_prefix("//").unwrap_or(path);
                ensure!(!path.is_empty(), EXPECTED_FORM);
                Ok(Self(Location::Sqlite(std::path::absolute(path)?)))
            }
            Some(("postgresql" | "postgres", rest)) if rest.starts_with("//") => {
                let config = parse_postgres_url(url, default_password)?;
                Ok(Self(Location::Postgres(config.into())))
            }
            _ => bail!(EXPECTED_FORM),
        }
    }
}

fn parse_postgres_url(url: &str, default_password: Option<&str>) -> anyhow::Result<PostgresConfig> {
    // After an unencoded `@`, the rest of a password would become the host, which messages name.
    let (base, query) = url.split_once('?').unwrap_or((url, ""));
    ensure!(
        base.matches('@').count() <= 1 && !query.contains('@'),
        EXPECTED_FORM
    );
    // The library knows neither `sslrootcert` nor the modes that verify.
    let (mut ssl_mode, mut root_certificate_path, mut options) = (None, None, Vec::new());
    for option in query.split_terminator('&') {
        match option.split_once('=') {
            Some(("sslmode", "disable")) => ssl_mode = Some(SslMode::Disable),
            Some(("sslmode", "require" | "verify-ca" | "verify-full")) => {
                ssl_mode = Some(SslMode::Require)
            }
            Some(("sslmode", "prefer" | "allow")) | Some(("sslrootcert", "system")) => {}
            Some(("sslrootcert", path)) => {
                root_certificate_path = Some((*percent_decode_str(path).decode_utf8()?).into());
            }
            _ => options.push(option),
        }
    }
    let connection = format!("{base}?{}", options.join("&")).parse::<Config>();
    let mut connection = connection.ok().context(EXPECTED_FORM)?;
    ensure!(!connection.get_hosts().is_empty(), EXPECTED_FORM);
    let is_local = connection.get_hosts().iter().all(is_local_host)
        && connection.get_hostaddrs().iter().all(IpAddr::is_loopback);
    connection.ssl_mode(
        ssl_mode.unwrap_or(match is_local && root_certificate_path.is_none() {
            true => SslMode::Disable,
            false => SslMode::Require,
        }),
    );
    if let Some(password) = default_password.filter(|_| connection.get_password().is_none()) {
        connection.password(password);
    }
    if connection.get_application_name().is_none() {
        connection.application_name("meterchain");
    }
    if connection.get_connect_timeout().is_none() {
        connection.connect_timeout(CONNECT_TIMEOUT);
    }
    (connection.keepalives_idle(KEEPALIVE_IDLE))
        .keepalives_interval(KEEPALIVE_INTERVAL)
        .keepalives_retries(KEEPALIVE_RETRY_COUNT);
    Ok(PostgresConfig {
        connection,
        root_certificate_path,
    })
}

fn is_local_host(host: &Host) -> bool {
    match host {
        Host::Unix(_) => true,
        Host::Tcp(name) => {
            name == "localhost"
                || name
                    .parse()
                    .is_ok_and(|address: IpAddr| address.is_loopback())
        }
    }
}

impl fmt::Display for DatabaseUrl {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let config = match &self.0 {
            Location::Sqlite(path) => return path.display().fmt(formatter),
            Location::Postgres(config) => &config.connection,
        };
        let hosts = config.get_hosts().iter().map(|host| match host {
            Host::Tcp(name) => name.clone(),
            Host::Unix(path) => path.display().to_string(),
        });
        let name = config
            .get_dbname()
            .or(config.get_user())
            .unwrap_or("of this user");
        write!(
            formatter,
            "database {name} at {}",
            Vec::from_iter(hosts).join(",")
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_local_server_or_an_explicit_mode_goes_without_tls() {
        for (rest, expected) in [
            ("db.example/game", SslMode::Require),
            ("db.example/game?sslmode=prefer", SslMode::Require),
            ("localhost,db.example/game", SslMode::Require),
            ("localhost/game?hostaddr=192.0.2.1", SslMode::Require),
            ("localhost/game?sslmode=verify-full", SslMode::Require),
            ("localhost/game?sslrootcert=ca.pem", SslMode::Require),
            ("db.example/game?sslmode=disable", SslMode::Disable),
            ("[::1]:5433/game", SslMode::Disable),
            ("/game?host=/run/postgresql", SslMode::Disable),
        ] {
            let config = parse_postgres_url(&format!("postgresql://ann@{rest}"), None).unwrap();
            assert_eq!(config.connection.get_ssl_mode(), expected, "{rest}");
        }
    }

    #[test]
    fn no_message_has_the_password() {
        for url in [
            "postgresql://ann:secret@localhost/game",
            "postgresql://ann:a?secret@localhost/game",
            "postgresql://ann:a@secret@localhost/game",
            "postgresql://ann@localhost/game?password=a&secret=b",
            "postgresql://localhost/game?password=a@secret",
            "mysql://ann:secret@localhost/game",
        ] {
            let text = match DatabaseUrl::parse(url, None) {
                Ok(url) => url.to_string(),
                Err(error) => format!("{error:#}"),
            };
            assert!(!text.contains("secret"), "{text}");
        }
    }
}
