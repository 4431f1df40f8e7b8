//! S3 servers that fail or refuse requests, and a directory that blocks.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};

use meterchain_archive::{Archive, ArchiveConfig};
use meterchain_types::Hash;
use rustix::fs::{CWD, Mode, mkfifoat};
use tempfile::NamedTempFile;

/// Returns the request line and the body.
fn read_request(stream: &TcpStream) -> (String, Vec<u8>) {
    let mut reader = BufReader::new(stream);
    let lines = (&mut reader).lines().map(Result::unwrap);
    let mut lines = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
    let length =
        (lines.iter()).find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    let mut body = vec![0; length.unwrap_or(0)];
    reader.read_exact(&mut body).unwrap();
    (lines.remove(0), body)
}

fn format_response(status: &str, headers: &str, body: &str) -> String {
    let length = body.len();
    format!(
        "HTTP/1.1 {status}\r\nconnection: close\r\ncontent-length: {length}\r\n{headers}\r\n{body}"
    )
}

/// Opens an archive whose server answers with `respond`, and returns it with its credentials file.
fn open_mock_archive(
    mut respond: impl FnMut(String, Vec<u8>) -> String + Send + 'static,
) -> (Archive, NamedTempFile) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut credentials = NamedTempFile::new().unwrap();
    credentials.write_all(b"key-id secret").unwrap();
    let config = ArchiveConfig {
        endpoint: Some(format!("http://{}", listener.local_addr().unwrap())),
        bucket: Some("history".to_owned()),
        credentials_file: Some(credentials.path().to_owned()),
        ..ArchiveConfig::default()
    };
    std::thread::spawn(move || {
        for mut stream in listener.incoming().map(Result::unwrap) {
            let (line, body) = read_request(&stream);
            stream.write_all(respond(line, body).as_bytes()).unwrap();
        }
    });
    (config.open_archive(Hash::ZERO).unwrap(), credentials)
}

/// Opens an archive whose server sends `failure` for every second request.
fn open_unreliable_archive(failure: &'static str) -> Archive {
    let (mut objects, mut is_failing) = (BTreeMap::new(), false);
    let respond = move |line: String, body: Vec<u8>| {
        is_failing = !is_failing;
        if is_failing {
            return failure.to_owned();
        }
        let path = line.split([' ', '?']).nth(1).unwrap().to_owned();
        format_response(
            "200 OK",
            "",
            &String::from_utf8_lossy(objects.entry(path).or_insert(body)),
        )
    };
    open_mock_archive(respond).0
}

/// Opens an archive whose server refuses each request without `expected` in its URL.
fn open_strict_archive(expected: &'static str, headers: &'static str) -> (Archive, NamedTempFile) {
    open_mock_archive(move |line, _| match line.contains(expected) {
        true => format_response("200 OK", "", "manifest"),
        false => format_response("403 Forbidden", headers, ""),
    })
}

#[test]
fn s3_requests_are_signed_with_the_time_of_a_server_that_refuses_them() {
    let date = "date: Sat, 01 Jan 2000 00:00:00 GMT\r\n";
    let (archive, _) = open_strict_archive("X-Amz-Date=20000101", date);
    assert_eq!(archive.read_snapshot_object(7, None), Ok("manifest".into()));
}

#[test]
fn a_replaced_s3_key_is_used_without_a_restart() {
    let (archive, credentials) = open_strict_archive("new-key-id", "");
    archive.read_snapshot_object(7, None).unwrap_err();
    std::fs::write(&credentials, "new-key-id secret").unwrap();
    assert_eq!(archive.read_snapshot_object(7, None), Ok("manifest".into()));
}

#[test]
fn the_size_of_an_s3_request_does_not_grow_with_the_object() {
    let mut content = String::new();
    let (archive, _) = open_mock_archive(move |line, body| match &line[..3] {
        _ if body.len() > 64 << 20 => format_response("400 Bad Request", "", ""),
        "PUT" => {
            content += std::str::from_utf8(&body).unwrap();
            format_response("200 OK", "etag: 1\r\n", "")
        }
        "GET" => format_response("200 OK", "", &content),
        _ => format_response(
            "200 OK",
            "",
            "<InitiateMultipartUploadResult xmlns=\"http://s3.amazonaws.com/doc/2006-03-01/\"><UploadId>1</UploadId></InitiateMultipartUploadResult>",
        ),
    });
    let object = b"1234567".repeat(10 << 20);
    assert_eq!(
        archive.write_snapshot_object(7, Some(0), object.into()),
        Ok(())
    );
}

#[test]
fn transient_s3_errors_are_retried() {
    for failure in [
        "HTTP/1.1 503 Slow Down\r\nconnection: close\r\n\r\n<Code>SlowDown</Code>",
        "HTTP/1.1 500 Internal Server Error\r\nconnection: close\r\n\r\n",
        "",
    ] {
        let archive = open_unreliable_archive(failure);
        (archive.write_snapshot_object(7, Some(0), "part".into())).unwrap();
        assert_eq!(archive.read_snapshot_object(7, Some(0)), Ok("part".into()));
        assert_eq!(archive.get_error_count(), 0);
    }
}

#[test]
fn a_refused_s3_request_is_not_retried() {
    let archive = open_unreliable_archive("HTTP/1.1 403 Forbidden\r\nconnection: close\r\n\r\n");
    let error = archive.read_snapshot_object(7, None).unwrap_err();
    assert!(error.to_string().contains("403"), "{error}");
}

#[test]
fn a_blocked_read_of_a_directory_fails_and_is_counted() {
    let root = tempfile::tempdir().unwrap();
    let directory = root.path().join(format!("{}/snapshots", Hash::ZERO));
    std::fs::create_dir_all(&directory).unwrap();
    mkfifoat(CWD, directory.join("000000000007"), Mode::RWXU).unwrap();
    let config = ArchiveConfig {
        directory: Some(root.path().to_owned()),
        ..ArchiveConfig::default()
    };
    let archive = config.open_archive(Hash::ZERO).unwrap();
    let error = archive.read_snapshot_object(7, None).unwrap_err();
    assert!(error.to_string().contains("no answer within"), "{error}");
    assert_eq!(archive.get_error_count(), 1);
}
