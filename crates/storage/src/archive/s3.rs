//! [`ObjectStore`] on an S3-compatible server.
//!
//! Requests go only to the configured endpoint, with the configured key: the signing library does
//! no I/O, and the HTTP client follows no redirect and uses no proxy.

use std::io::{self, ErrorKind, Read};
use std::ops::Range;
use std::path::Path;
use std::sync::OnceLock;
use std::time::Duration;

use reqwest::blocking::{Body, Client, RequestBuilder, Response};
use reqwest::header::{IF_NONE_MATCH, RANGE};
use reqwest::{StatusCode, Url, redirect};
use rusty_s3::actions::ListObjectsV2;
use rusty_s3::{Bucket, Credentials, S3Action, UrlStyle};

use super::credentials::parse_credentials;
use super::{ObjectStore, WriteMode};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// The longest wait for a response's headers, and for each further part of its body.
const READ_TIMEOUT: Duration = Duration::from_secs(10);
/// An upload gets the time that it takes at this rate, on top of `READ_TIMEOUT`.
const MIN_UPLOAD_BYTES_PER_SECOND: u64 = 128 << 10;
const SIGNATURE_LIFETIME: Duration = Duration::from_secs(900);
const MAX_KEYS_PER_PAGE: usize = 1_000;
const MAX_ERROR_BYTES: u64 = 512;

pub struct S3Store {
    bucket: Bucket,
    credentials: Credentials,
    /// Created by the first request, because that cannot happen on a thread of an async runtime.
    client: OnceLock<Client>,
}

impl S3Store {
    pub fn new(
        endpoint: &str,
        bucket: &str,
        region: &str,
        credentials_file: &Path,
    ) -> io::Result<Self> {
        // The endpoint can hold a password, so no error repeats it.
        let describe_endpoint = |cause: &dyn std::fmt::Display| {
            io::Error::other(format!(
                "invalid archive.endpoint, expected a URL such as http://store:9000: {cause}"
            ))
        };
        let url = Url::parse(endpoint).map_err(|error| describe_endpoint(&error))?;
        if !url.username().is_empty() || url.password().is_some() {
            return Err(describe_endpoint(
                &"it has a user name or a password; the key belongs in archive.credentials_file",
            ));
        }
        let bucket = parse_bucket_name(bucket)?.to_owned();
        let bucket = Bucket::new(url, UrlStyle::Path, bucket, region.to_owned())
            .map_err(|error| describe_endpoint(&error))?;
        let describe_file = |cause: &dyn std::fmt::Display| {
            let path = credentials_file.display();
            io::Error::other(format!(
                "cannot use archive.credentials_file {path}: {cause}"
            ))
        };
        let text =
            std::fs::read_to_string(credentials_file).map_err(|error| describe_file(&error))?;
        Ok(Self {
            bucket,
            credentials: parse_credentials(&text).map_err(|cause| describe_file(&cause))?,
            client: OnceLock::new(),
        })
    }

    /// A failure is not kept, because it can be temporary, as a lack of file descriptors is.
    fn get_client(&self) -> io::Result<&Client> {
        if let Some(client) = self.client.get() {
            return Ok(client);
        }
        let builder = Client::builder()
            .no_proxy()
            .redirect(redirect::Policy::none())
            .connect_timeout(CONNECT_TIMEOUT)
            .timeout(READ_TIMEOUT);
        // Loading certificates fails on a machine that has none.
        let client = match self.bucket.base_url().scheme() {
            "https" => builder.build(),
            _ => builder.tls_certs_only([]).build(),
        };
        let client = client.map_err(|error| io::Error::other(describe_causes(&error)))?;
        Ok(self.client.get_or_init(|| client))
    }
}

/// Accepts `name` and `s3://name/`.
fn parse_bucket_name(text: &str) -> io::Result<&str> {
    let name = (text.strip_prefix("s3://").unwrap_or(text)).trim_end_matches('/');
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b".-_".contains(&byte);
    if !name.starts_with(char::is_alphanumeric) || !name.bytes().all(is_allowed) {
        return Err(io::Error::other(
            "invalid archive.bucket, expected a name of letters, digits, dots and hyphens, without a host or a path",
        ));
    }
    Ok(name)
}

fn describe_causes(error: &dyn std::error::Error) -> String {
    let causes = std::iter::successors(Some(error), |error| error.source());
    Vec::from_iter(causes.map(ToString::to_string)).join(": ")
}

/// Returns the response if its status is a success or `accepted_status`.
fn send_request(request: RequestBuilder, accepted_status: StatusCode) -> io::Result<Response> {
    // The URL has the signature, so it stays out of the logs.
    let response = (request.send())
        .map_err(|error| io::Error::other(describe_causes(&error.without_url())))?;
    let status = response.status();
    if status.is_success() || status == accepted_status {
        return Ok(response);
    }
    let mut body = Vec::new();
    response.take(MAX_ERROR_BYTES).read_to_end(&mut body).ok();
    let body = String::from_utf8_lossy(&body);
    let code = (body.split_once("<Code>")).and_then(|(_, rest)| Some(rest.split_once('<')?.0));
    let kind = match code {
        Some("NoSuchKey") => ErrorKind::NotFound,
        _ => ErrorKind::Other,
    };
    let code = code.unwrap_or("without an error code");
    Err(io::Error::new(
        kind,
        format!("the server answered {status}, {code}"),
    ))
}

impl ObjectStore for S3Store {
    fn read_range(&self, key: &str, range: Range<u64>) -> io::Result<Vec<u8>> {
        let url = (self.bucket.get_object(Some(&self.credentials), key)).sign(SIGNATURE_LIFETIME);
        let header = format!("bytes={}-{}", range.start, range.end - 1);
        let request = self.get_client()?.get(url).header(RANGE, header);
        let response = send_request(request, StatusCode::RANGE_NOT_SATISFIABLE)?;
        let mut bytes = Vec::new();
        match response.status() {
            StatusCode::RANGE_NOT_SATISFIABLE => {}
            status if status == StatusCode::PARTIAL_CONTENT || range.start == 0 => {
                (response
                    .take(range.end - range.start)
                    .read_to_end(&mut bytes))
                // An interrupted response must not look like a truncated object.
                .map_err(|error| {
                    io::Error::other(format!("incomplete response: {}", error.kind()))
                })?;
            }
            _ => return Err(io::Error::other("the server ignores the Range header")),
        }
        Ok(bytes)
    }

    fn write_object(
        &self,
        key: &str,
        content: Box<dyn Read + Send>,
        length: u64,
        mode: WriteMode,
    ) -> io::Result<()> {
        let url = (self.bucket.put_object(Some(&self.credentials), key)).sign(SIGNATURE_LIFETIME);
        let mut request = (self.get_client()?.put(url))
            .timeout(READ_TIMEOUT + Duration::from_secs(length / MIN_UPLOAD_BYTES_PER_SECOND))
            .body(Body::sized(content, length));
        if mode == WriteMode::Create {
            request = request.header(IF_NONE_MATCH, "*");
        }
        send_request(request, StatusCode::PRECONDITION_FAILED).map(drop)
    }

    fn list_names(&self, prefix: &str, limit: usize) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        let mut action = self.bucket.list_objects_v2(Some(&self.credentials));
        action.with_prefix(prefix);
        action.with_max_keys(limit.min(MAX_KEYS_PER_PAGE));
        loop {
            let request = self.get_client()?.get(action.sign(SIGNATURE_LIFETIME));
            let text = (send_request(request, StatusCode::OK)?.text())
                .map_err(|error| io::Error::other(error.without_url()))?;
            let page = ListObjectsV2::parse_response(&text).map_err(io::Error::other)?;
            // Servers may percent-encode the slashes of a key. Names need no encoding.
            names.extend(page.contents.iter().filter_map(|object| {
                Some(
                    object
                        .key
                        .replace("%2F", "/")
                        .strip_prefix(prefix)?
                        .to_owned(),
                )
            }));
            match page.next_continuation_token {
                Some(token) if names.len() < limit => action.with_continuation_token(token),
                _ => break,
            }
        }
        names.truncate(limit);
        Ok(names)
    }
}
