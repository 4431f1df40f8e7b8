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
use reqwest::header::{DATE, ETAG, IF_NONE_MATCH, RANGE};
use reqwest::{StatusCode, Url, redirect};
use rusty_s3::actions::{CreateMultipartUpload, ListObjectsV2};
use rusty_s3::{Bucket, UrlStyle};

use super::retry::{TRANSIENT_ERROR_KIND, retry_request};
use super::s3_signer::RequestSigner;
use super::{ObjectStore, READ_TIMEOUT, WriteMode, compute_upload_time};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// A larger object is uploaded in parts, because a pack can exceed the 5 GiB that S3 takes at once.
const MAX_UPLOAD_BYTES: u64 = 64 << 20;
const PART_BYTES: u64 = 16 << 20;
const MAX_KEYS_PER_PAGE: usize = 1_000;
const MAX_ERROR_BYTES: u64 = 512;

pub struct S3Store {
    bucket: Bucket,
    signer: RequestSigner,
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
        Ok(Self {
            bucket,
            signer: RequestSigner::new(credentials_file)?,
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

impl S3Store {
    /// Returns the response if its status is a success or `accepted_status`.
    fn send_request(
        &self,
        request: RequestBuilder,
        accepted_status: StatusCode,
    ) -> io::Result<Response> {
        let response = request.send().map_err(|error| {
            // A server that is down must not hold a reader for several timeouts.
            let kind = match error.is_connect() || error.is_timeout() {
                true => ErrorKind::Other,
                false => TRANSIENT_ERROR_KIND,
            };
            // The URL has the signature, so it stays out of the logs.
            io::Error::new(kind, describe_causes(&error.without_url()))
        })?;
        let status = response.status();
        if status.is_success() || status == accepted_status {
            return Ok(response);
        }
        let server_time = (response.headers().get(DATE))
            .and_then(|date| httpdate::parse_http_date(date.to_str().ok()?).ok());
        let mut body = Vec::new();
        response.take(MAX_ERROR_BYTES).read_to_end(&mut body).ok();
        let body = String::from_utf8_lossy(&body);
        let code = (body.split_once("<Code>")).and_then(|(_, rest)| Some(rest.split_once('<')?.0));
        let kind = match code {
            Some("NoSuchKey") => ErrorKind::NotFound,
            Some("RequestTimeout") => TRANSIENT_ERROR_KIND,
            _ if matches!(status.as_u16(), 408 | 409 | 429 | 500 | 502..=504) => {
                TRANSIENT_ERROR_KIND
            }
            // An expired session token gives 400.
            _ if matches!(status.as_u16(), 400 | 403)
                && self.signer.refresh_inputs(server_time) =>
            {
                TRANSIENT_ERROR_KIND
            }
            _ => ErrorKind::Other,
        };
        let code = code.unwrap_or("without an error code");
        Err(io::Error::new(
            kind,
            format!("the server answered {status}, {code}"),
        ))
    }

    /// Sends the request that makes an object of `length` bytes visible.
    fn commit_object(
        &self,
        request: RequestBuilder,
        length: u64,
        mode: WriteMode,
    ) -> io::Result<Response> {
        let mut request = request.timeout(READ_TIMEOUT + compute_upload_time(length));
        if mode == WriteMode::Create {
            request = request.header(IF_NONE_MATCH, "*");
        }
        self.send_request(request, StatusCode::PRECONDITION_FAILED)
    }

    fn write_in_parts(
        &self,
        key: &str,
        mut content: impl Read,
        length: u64,
        mode: WriteMode,
    ) -> io::Result<()> {
        let (client, credentials) = (self.get_client()?, Some(&self.signer.get_credentials()));
        let action = self.bucket.create_multipart_upload(credentials, key);
        let request = client.post(self.signer.sign_action(&action)?).body("");
        let text = read_text(self.send_request(request, StatusCode::OK)?)?;
        let upload = CreateMultipartUpload::parse_response(&text).map_err(io::Error::other)?;
        let mut upload_parts = || {
            let mut etags = Vec::new();
            for (number, offset) in (1..).zip((0..length).step_by(PART_BYTES as usize)) {
                let mut part = vec![0; PART_BYTES.min(length - offset) as usize];
                content.read_exact(&mut part)?;
                let part = bytes::Bytes::from(part);
                let action =
                    (self.bucket).upload_part(credentials, key, number, upload.upload_id());
                let response = retry_request(|| {
                    let request = (client.put(self.signer.sign_action(&action)?))
                        .timeout(READ_TIMEOUT + compute_upload_time(PART_BYTES));
                    self.send_request(request.body(part.clone()), StatusCode::OK)
                })?;
                let etag = (response.headers().get(ETAG)).and_then(|etag| etag.to_str().ok());
                let etag = etag.ok_or_else(|| io::Error::other("the response has no ETag"))?;
                etags.push(etag.to_owned());
            }
            let etags = etags.iter().map(String::as_str);
            let action = (self.bucket).complete_multipart_upload(
                credentials,
                key,
                upload.upload_id(),
                etags,
            );
            let request = client.post(self.signer.sign_action(&action)?);
            let request = request.body(action.body().map_err(io::Error::other)?);
            let response = self.commit_object(request, length, mode)?;
            // The server sends the status before it knows the outcome.
            let is_stored = response.status().is_success();
            match is_stored && read_text(response)?.contains("<Error>") {
                true => Err(io::Error::other("the server failed to join the parts")),
                false => Ok(is_stored),
            }
        };
        let result = upload_parts();
        if !matches!(result, Ok(true)) {
            let action = (self.bucket).abort_multipart_upload(credentials, key, upload.upload_id());
            client.delete(self.signer.sign_action(&action)?).send().ok();
        }
        result.map(drop)
    }
}

fn read_text(response: Response) -> io::Result<String> {
    (response.text()).map_err(|error| io::Error::other(error.without_url()))
}

impl ObjectStore for S3Store {
    fn read_range(&self, key: &str, range: Range<u64>) -> io::Result<Vec<u8>> {
        let credentials = self.signer.get_credentials();
        let url = (self.signer).sign_action(&self.bucket.get_object(Some(&credentials), key))?;
        let header = format!("bytes={}-{}", range.start, range.end - 1);
        let request = self.get_client()?.get(url).header(RANGE, header);
        let response = self.send_request(request, StatusCode::RANGE_NOT_SATISFIABLE)?;
        let mut bytes = Vec::new();
        match response.status() {
            StatusCode::RANGE_NOT_SATISFIABLE => {}
            status if status == StatusCode::PARTIAL_CONTENT || range.start == 0 => {
                (response
                    .take(range.end - range.start)
                    .read_to_end(&mut bytes))
                // An interrupted response must not look like a truncated object.
                .map_err(|error| {
                    let cause = (error.get_ref()).and_then(|cause| cause.downcast_ref());
                    let kind = match cause.is_some_and(reqwest::Error::is_timeout) {
                        true => ErrorKind::TimedOut,
                        false => TRANSIENT_ERROR_KIND,
                    };
                    io::Error::new(kind, format!("incomplete response: {}", error.kind()))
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
        if length > MAX_UPLOAD_BYTES {
            return self.write_in_parts(key, content, length, mode);
        }
        let credentials = self.signer.get_credentials();
        let url = (self.signer).sign_action(&self.bucket.put_object(Some(&credentials), key))?;
        let request = self
            .get_client()?
            .put(url)
            .body(Body::sized(content, length));
        self.commit_object(request, length, mode).map(drop)
    }

    fn list_names(&self, prefix: &str, limit: usize) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        let credentials = self.signer.get_credentials();
        let mut action = self.bucket.list_objects_v2(Some(&credentials));
        action.with_prefix(prefix);
        action.with_delimiter("/");
        action.with_max_keys(limit.min(MAX_KEYS_PER_PAGE));
        loop {
            let request = self.get_client()?.get(self.signer.sign_action(&action)?);
            let text = read_text(self.send_request(request, StatusCode::OK)?)?;
            let page = ListObjectsV2::parse_response(&text).map_err(io::Error::other)?;
            let keys = (page.contents.iter().map(|object| &object.key))
                .chain(page.common_prefixes.iter().map(|common| &common.prefix));
            // Servers may percent-encode the slashes of a key. Names need no encoding.
            names.extend(keys.filter_map(|key| {
                let key = key.replace("%2F", "/");
                Some(key.strip_prefix(prefix)?.trim_end_matches('/').to_owned())
            }));
            match page.next_continuation_token {
                Some(token) if names.len() < limit => action.with_continuation_token(token),
                _ => break,
            }
        }
        names.sort();
        names.truncate(limit);
        Ok(names)
    }
}
