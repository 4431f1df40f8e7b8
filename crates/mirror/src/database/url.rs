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
/// Keepalives probe only an idle connection. This ends one whose data is not acknowledged.
const USER_TIMEOUT: Duration = Duration::from_secs(30);
/// Options of libpq that have no equivalent. A message may name these, because they are no part of a password.
const UNSUPPORTED_OPTIONS: &str = "client_encoding gssencmode krbsrvname passfile replication require_auth requirepeer service sslcrl sslcrldir sslpassword sslsni target_session_attrs";
const EXPECTED_FORM: &str = "--database: expected sqlite:FILE, or postgresql://USER@HOST:PORT/DATABASE?OPTIONS with known options and with special characters percent-encoded";

/// Where a mirror's tables are. It is displayed without credentials.
pub struct DatabaseUrl(pub(super) Location);

pub(super) enum Location {
    Postgres(Box<PostgresConfig>),
    Sqlite(PathBuf),
}

pub struct PostgresConfig {
    /// One or more, in order. Each has one host, and their other options are equal.
    pub hosts: Vec<Config>,
    /// `sslcert` and `sslkey`.
    pub client_identity_paths: Option<(PathBuf, PathBuf)>,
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
    let (mut certificate_path, mut key_path) = (None, None);
    let decode_path = |path| {
        anyhow::Ok(Some(PathBuf::from(
            &*percent_decode_str(path).decode_utf8()?,
        )))
    };
    for option in query.split_terminator('&') {
        match option.split_once('=') {
            Some(("sslmode", "disable")) => ssl_mode = Some(SslMode::Disable),
            Some(("sslmode", "require" | "verify-ca" | "verify-full")) => {
                ssl_mode = Some(SslMode::Require)
            }
            Some(("sslmode", "prefer" | "allow")) | Some(("sslrootcert", "system")) => {}
            Some(("sslrootcert", path)) => root_certificate_path = decode_path(path)?,
            Some(("sslcert", path)) => certificate_path = decode_path(path)?,
            Some(("sslkey", path)) => key_path = decode_path(path)?,
            Some(("gssencmode", "disable" | "prefer")) => {}
            Some(("client_encoding", "UTF8" | "utf8" | "UTF-8" | "utf-8" | "auto")) => {}
            Some(("keepalives_count", count)) => {
                options.push(format!("keepalives_retries={count}"))
            }
            Some(("target_session_attrs", "any")) => {}
            Some(("target_session_attrs", "primary" | "read-write")) => {
                options.push("target_session_attrs=read-write".into())
            }
            Some((name, _)) if UNSUPPORTED_OPTIONS.split(' ').any(|other| other == name) => {
                bail!("--database: the mirror does not support this value of the option {name}")
            }
            _ => options.push(option.to_owned()),
        }
    }
    let mut hosts = split_hosts(base, &options)?;
    let is_local = hosts.iter().all(|config| {
        config.get_hosts().iter().all(is_local_host)
            && config.get_hostaddrs().iter().all(IpAddr::is_loopback)
    });
    ensure!(
        certificate_path.is_some() == key_path.is_some(),
        "--database: expected both sslcert and sslkey"
    );
    let needs_tls = !is_local || root_certificate_path.is_some() || key_path.is_some();
    let default_mode = if needs_tls {
        SslMode::Require
    } else {
        SslMode::Disable
    };
    for config in &mut hosts {
        config.ssl_mode(ssl_mode.unwrap_or(default_mode));
        set_default_options(config, default_password, &options);
    }
    Ok(PostgresConfig {
        hosts,
        client_identity_paths: certificate_path.zip(key_path),
        root_certificate_path,
    })
}

fn set_default_options(config: &mut Config, default_password: Option<&str>, options: &[String]) {
    if let Some(password) = default_password.filter(|_| config.get_password().is_none()) {
        config.password(password);
    }
    if config.get_application_name().is_none() {
        config.application_name("meterchain");
    }
    if config.get_connect_timeout().is_none() {
        config.connect_timeout(CONNECT_TIMEOUT);
    }
    if find_option(options, "keepalives_idle").is_none() {
        config.keepalives_idle(KEEPALIVE_IDLE);
    }
    if config.get_keepalives_interval().is_none() {
        config.keepalives_interval(KEEPALIVE_INTERVAL);
    }
    if config.get_keepalives_retries().is_none() {
        config.keepalives_retries(KEEPALIVE_RETRY_COUNT);
    }
    if config.get_tcp_user_timeout().is_none() {
        config.tcp_user_timeout(USER_TIMEOUT);
    }
}

/// Returns the value of the last option `name`, which replaces earlier ones.
fn find_option<'a>(options: &'a [String], name: &str) -> Option<&'a str> {
    (options.iter().rev()).find_map(|option| option.strip_prefix(name)?.strip_prefix('='))
}

/// Returns a configuration for each host of the URL `base` with `options`.
fn split_hosts(base: &str, options: &[String]) -> anyhow::Result<Vec<Config>> {
    let parse_url = |url: &str| url.parse::<Config>().ok().context(EXPECTED_FORM);
    // In libpq these options replace the lists of `base`, to which the library would append them.
    let parse_list = |name| match find_option(options, name) {
        Some(list) => {
            let items = Vec::from_iter(list.split(',').map(|item| format!("{name}={item}")));
            parse_url(&format!("postgresql://?{}", items.join("&")))
        }
        None => parse_url(base),
    };
    let hosts = parse_list("host")?.get_hosts().to_vec();
    let ports = parse_list("port")?.get_ports().to_vec();
    let addresses = parse_list("hostaddr")?.get_hostaddrs().to_vec();
    ensure!(!hosts.is_empty(), EXPECTED_FORM);
    ensure!(
        [0, 1, hosts.len()].contains(&ports.len()) && [0, hosts.len()].contains(&addresses.len()),
        "--database: expected one port or one for each host, and no hostaddr or one for each host"
    );
    let (_, rest) = base.split_once("//").context(EXPECTED_FORM)?;
    let (credentials, location) = rest.split_at(rest.find('@').map_or(0, |index| index + 1));
    let path = location.find('/').map_or("", |index| &location[index..]);
    let is_shared = |option: &&str| {
        !matches!(
            option.split_once('='),
            Some(("host" | "hostaddr" | "port", _))
        )
    };
    let query = Vec::from_iter(options.iter().map(String::as_str).filter(is_shared)).join("&");
    let shared = parse_url(&format!("postgresql://{credentials}{path}?{query}"))?;
    let configs = hosts.iter().enumerate().map(|(index, host)| {
        let mut config = shared.clone();
        match host {
            Host::Tcp(name) => config.host(name),
            Host::Unix(path) => config.host_path(path),
        };
        if let Some(port) = ports.get(index).or(ports.first()) {
            config.port(*port);
        }
        if let Some(address) = addresses.get(index) {
            config.hostaddr(*address);
        }
        config
    });
    Ok(configs.collect())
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
        let configs = match &self.0 {
            Location::Sqlite(path) => return path.display().fmt(formatter),
            Location::Postgres(config) => &config.hosts,
        };
        let config = &configs[0];
        let hosts = configs
            .iter()
            .flat_map(Config::get_hosts)
            .map(|host| match host {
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
            assert_eq!(config.hosts[0].get_ssl_mode(), expected, "{rest}");
        }
    }

    #[test]
    fn each_host_has_the_options_of_libpq_and_a_timeout_for_unacknowledged_data() {
        let options = "target_session_attrs=primary&keepalives_count=7&gssencmode=disable&client_encoding=UTF8";
        for (option, expected_seconds) in [("", 30), ("&tcp_user_timeout=5000", 5)] {
            let url = format!("postgresql://ann:a%2Fb@db1:1,[::1]/game?{options}{option}");
            let hosts = parse_postgres_url(&url, None).unwrap().hosts;
            assert_eq!(
                Vec::from_iter(hosts.iter().map(Config::get_ports)),
                [[1], [5432]]
            );
            for (config, name) in hosts.iter().zip(["db1", "::1"]) {
                assert_eq!(config.get_hosts(), [Host::Tcp(name.into())]);
                assert_eq!(
                    (config.get_password(), config.get_dbname()),
                    (Some(&b"a/b"[..]), Some("game"))
                );
                assert_eq!(config.get_keepalives_retries(), Some(7));
                assert_eq!(
                    config.get_tcp_user_timeout(),
                    Some(&Duration::from_secs(expected_seconds))
                );
            }
        }
        let error = DatabaseUrl::parse("postgresql://db/game?passfile=x", None).err();
        assert!(error.unwrap().to_string().contains("passfile"));
    }

    #[test]
    fn last_host_and_port_options_replace_earlier_ones_as_in_libpq() {
        for (rest, expected) in [
            ("db1:1/game?port=2", &[("db1", 2)][..]),
            ("db1/game?port=2&port=3", &[("db1", 3)]),
            ("db1:1/game?host=db2", &[("db2", 1)]),
            ("db1:1,db2:2/game?port=3", &[("db1", 3), ("db2", 3)]),
            ("/game?host=db1,db2&port=1,2", &[("db1", 1), ("db2", 2)]),
        ] {
            let config = parse_postgres_url(&format!("postgresql://ann@{rest}"), None).unwrap();
            assert_eq!(config.hosts.len(), expected.len(), "{rest}");
            for (host, (name, port)) in config.hosts.iter().zip(expected) {
                assert_eq!(host.get_hosts(), [Host::Tcp((*name).into())], "{rest}");
                assert_eq!(host.get_ports(), [*port], "{rest}");
            }
        }
        for option in ["port=1,2", "hostaddr=192.0.2.1"] {
            let url = format!("postgresql://db1,db2,db3/game?{option}");
            assert!(parse_postgres_url(&url, None).is_err(), "{option}");
        }
    }

    #[test]
    fn keepalive_option_replaces_only_its_own_default() {
        for (option, expected) in [
            ("keepalives=1", (true, 15, 5, 3)),
            ("keepalives=0", (false, 15, 5, 3)),
            ("keepalives_idle=60", (true, 60, 5, 3)),
            ("keepalives_interval=9", (true, 15, 9, 3)),
            ("keepalives_count=7", (true, 15, 5, 7)),
        ] {
            let config = parse_postgres_url(&format!("postgresql://db/game?{option}"), None);
            let host = &config.unwrap().hosts[0];
            let actual = (
                host.get_keepalives(),
                host.get_keepalives_idle().as_secs(),
                host.get_keepalives_interval().unwrap_or_default().as_secs(),
                host.get_keepalives_retries().unwrap_or_default(),
            );
            assert_eq!(actual, expected, "{option}");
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
