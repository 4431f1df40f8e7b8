//! Passwords, TLS, and databases that a mirror must not write to.

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use super::postgres_server::{PASSWORD, PostgresServer};
use super::test_database::TestDatabase;
use crate::support::{TestDevnet, wait_until};

#[test]
fn mirror_checks_the_server_the_password_and_the_database() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    let server = PostgresServer::start();
    let [postgres, sqlite] = TestDatabase::list_both(&server, &devnet);
    let run_mirror = |url: &str| {
        let mirror = TestDatabase(url.to_owned()).spawn_mirror(&devnet, "--until-height 0");
        let completion = mirror.wait_for_exit();
        assert!(
            !completion.stderr.contains(PASSWORD) && !completion.stderr.contains("wrong-secret")
        );
        completion
    };
    run_mirror(&postgres.0.replace("mirror@", "mirror:wrong-secret@"))
        .expect_failure("password authentication failed");
    let other = rcgen::generate_simple_self_signed([server.address.ip().to_string()]).unwrap();
    devnet.write_file("other.pem", other.cert.pem());
    run_mirror(&format!("{}?sslrootcert=other.pem", postgres.0))
        .expect_failure("trusted certificate");
    postgres.query("CREATE DATABASE latin ENCODING LATIN1 TEMPLATE template0");
    run_mirror(&postgres.0.replace("/postgres", "/latin")).expect_failure("expected UTF8");
    for database in [&postgres, &sqlite] {
        database.query("CREATE TABLE events (id text)");
        run_mirror(&database.0).expect_failure("empty database");
    }

    // A schema of its own separates it from that table.
    postgres.query("CREATE SCHEMA game");
    let in_schema = TestDatabase(format!("{}?options=-csearch_path%3Dgame", postgres.0));
    let certificate = server.get_certificate_path();
    let url = format!(
        "{}&sslmode=verify-full&sslrootcert={}",
        in_schema.0,
        certificate.display()
    );
    let mirror = TestDatabase(url).spawn_mirror(&devnet, "");
    in_schema.wait_for_height(0);
    let query = "SELECT ssl FROM pg_stat_ssl JOIN pg_stat_activity USING (pid) WHERE application_name = 'meterchain' AND ssl";
    wait_until("the mirror uses TLS", || !postgres.query(query).is_empty());
    drop(mirror);
    assert_eq!(
        postgres.query("SELECT max(key) FROM game.arcade_balances"),
        [["player0"]]
    );

    let other_chain = TestDevnet::start("--producers 1 --accounts 2");
    (in_schema.spawn_mirror(&other_chain, "").wait_for_exit())
        .expect_failure("but the nodes run chain");
}

#[test]
fn mirror_leaves_a_host_that_accepts_a_connection_and_does_not_answer() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    let server = PostgresServer::start();
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let hosts = format!("{},{}", listener.local_addr().unwrap(), server.address);
    let options = "target_session_attrs=read-write&connect_timeout=5";
    let url = format!("postgresql://mirror@{hosts}/postgres?{options}");
    let _mirror = TestDatabase(url).spawn_mirror(&devnet, "");
    TestDatabase::list_both(&server, &devnet)[0].wait_for_height(0);
}

#[test]
fn mirror_verifies_an_issued_certificate_and_presents_its_own() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    let mut server = PostgresServer::start();
    let names = ["authority.pem", "client.pem", "client.key"];
    for (name, content) in names.into_iter().zip(server.require_issued_certificates()) {
        devnet.write_file(name, content);
    }
    let run_mirror = |host: &str, options: &str| {
        let (address, port) = (server.address.ip(), server.address.port());
        let url = format!(
            "postgresql://mirror@{host}:{port}/postgres?hostaddr={address}&sslrootcert=authority.pem{options}"
        );
        (TestDatabase(url).spawn_mirror(&devnet, "--until-height 0")).wait_for_exit()
    };
    let (host, identity) = (
        server.address.ip().to_string(),
        "&sslcert=client.pem&sslkey=client.key",
    );
    run_mirror(&host, "").expect_failure("requires a valid client certificate");
    run_mirror("other.example", identity).expect_failure("trusted certificate");
    run_mirror(&host, identity).expect_success();
}

#[test]
fn copy_that_is_interrupted_before_its_height_fails() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    let database = TestDatabase(format!("sqlite:{}", devnet.get_path("rows.db").display()));
    let mirror = database.spawn_mirror(&devnet, "--until-height 1000000");
    database.wait_for_height(0);
    mirror.send_signal(Signal::TERM);
    mirror.wait_for_exit().expect_failure("interrupted before");
}

#[test]
fn options_replace_the_host_and_the_port_of_the_url() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    let [named, selected] = [PostgresServer::start(), PostgresServer::start()];
    let (host, port) = (selected.address.ip(), selected.address.port());
    for options in [format!("port={port}"), format!("host={host}&port={port}")] {
        let url = format!("postgresql://mirror@{}/postgres?{options}", named.address);
        (TestDatabase(url).spawn_mirror(&devnet, "--until-height 0"))
            .wait_for_exit()
            .expect_success();
    }
    for (server, expected_count) in [(&named, "0"), (&selected, "1")] {
        let query = "SELECT count(*) FROM pg_tables WHERE tablename = 'meterchain_cursor'";
        let [postgres, _] = TestDatabase::list_both(server, &devnet);
        assert_eq!(postgres.query(query), [[expected_count]]);
    }
}

/// Stops a process until it is dropped.
struct StoppedProcess(Pid);

impl StoppedProcess {
    fn new(id: &Value) -> Self {
        let id = Pid::from_raw(id.as_str().unwrap().parse().unwrap()).unwrap();
        kill_process(id, Signal::STOP).unwrap();
        Self(id)
    }
}

impl Drop for StoppedProcess {
    fn drop(&mut self) {
        kill_process(self.0, Signal::CONT).unwrap();
    }
}

#[test]
fn mirror_outlasts_a_long_statement_and_leaves_a_server_that_freezes_within_it() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    let servers = [PostgresServer::start(), PostgresServer::start()];
    let [[first, _], [second, _]] =
        (servers.each_ref()).map(|server| TestDatabase::list_both(server, &devnet));
    let hosts = format!("{},{}", servers[0].address, servers[1].address);
    let url =
        format!("postgresql://mirror@{hosts}/postgres?tcp_user_timeout=1000&connect_timeout=5");
    let _mirror = TestDatabase(url).spawn_mirror(&devnet, "");
    first.wait_for_height(0);
    first.query(
        "CREATE FUNCTION sleep_long() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(600); END'",
    );
    first.query(
        "CREATE TRIGGER delay BEFORE INSERT ON meterchain_cursor EXECUTE FUNCTION sleep_long()",
    );
    let query = "SELECT pid FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND query_start < now() - interval '3 s'";
    wait_until("a statement outlasts the timeout", || {
        !first.query(query).is_empty()
    });
    let query = "SELECT pid FROM pg_stat_activity WHERE wait_event IN ('PgSleep', 'transactionid')";
    let backends = first.query(query);
    assert_eq!(backends.len(), 1, "the mirror has started again");
    let query = "SELECT split_part(pg_read_file('postmaster.pid'), E'\\n', 1)";
    let _processes = [&first.query(query)[0][0], &backends[0][0]].map(StoppedProcess::new);
    second.wait_for_height(0);
}

#[test]
fn mirror_leaves_a_backend_that_freezes_between_two_transactions() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    let server = PostgresServer::start();
    let [postgres, _] = TestDatabase::list_both(&server, &devnet);
    let _mirror =
        TestDatabase(format!("{}?tcp_user_timeout=1000", postgres.0)).spawn_mirror(&devnet, "");
    postgres.wait_for_height(0);
    let query = "SELECT pid FROM pg_stat_activity WHERE application_name = 'meterchain' AND state = 'idle' AND query = 'COMMIT'";
    let mut backend = None;
    wait_until("the backend is stopped without a lock", || {
        let rows = postgres.query(query);
        backend = (rows.first().map(|row| StoppedProcess::new(&row[0])))
            .filter(|_| postgres.query(query) == rows);
        backend.is_some()
    });
    postgres.wait_for_height(devnet.get_height("p0") + 2);
}
