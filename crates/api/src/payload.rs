//! Response bodies whose memory counts against a connection.

use std::sync::Arc;

use axum::body::Body;
use axum::http::{HeaderValue, header};
use axum::response::Response;
use bytes::Bytes;
use serde::Serialize;

use crate::limits::{Connection, Resource};

pub const JSON: &str = "application/json";
pub const OCTET_STREAM: &str = "application/octet-stream";
/// The memory of a response's headers and of its HTTP/2 stream.
const RESPONSE_OVERHEAD_BYTES: usize = 1 << 10;

/// A complete response body.
pub struct Payload {
    content_type: &'static str,
    bytes: Bytes,
    /// The size of the allocation, which can exceed the length.
    memory_bytes: usize,
}

impl Payload {
    pub fn new(content_type: &'static str, bytes: Bytes) -> Self {
        Self {
            content_type,
            memory_bytes: bytes.len(),
            bytes,
        }
    }

    pub fn from_json(value: &impl Serialize) -> Self {
        let mut text = Vec::with_capacity(768);
        append_json(&mut text, value);
        Self {
            content_type: JSON,
            memory_bytes: text.capacity(),
            bytes: text.into(),
        }
    }

    /// Returns a response that counts against `connection` until it has been sent.
    pub fn into_response(self, connection: &Arc<Connection>) -> Response {
        let byte_count = RESPONSE_OVERHEAD_BYTES + self.memory_bytes;
        let lease = connection.acquire_lease(Resource::Bytes, byte_count);
        let mut response = Response::new(Body::from(lease.attach_to(self.bytes)));
        let headers = response.headers_mut();
        headers.reserve(9);
        headers.insert(
            header::CONTENT_TYPE,
            HeaderValue::from_static(self.content_type),
        );
        response
    }
}

pub fn append_json(output: &mut Vec<u8>, value: &impl Serialize) {
    serde_json::to_writer(output, value).expect("the API's models have only string keys");
}
