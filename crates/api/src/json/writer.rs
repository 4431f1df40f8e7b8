//! Appends JSON objects to a buffer.
//!
//! Receipts embed text that the ABI decoder writes in place, which Serde has no interface for, and
//! most of their bytes are keys, names and hex that need no escaping. Serde writes everything else.

use axum::http::{HeaderValue, header};
use axum::response::{IntoResponse, Response};
use serde::Serialize;

/// A response body that is already JSON.
pub struct JsonText(pub Vec<u8>);

impl IntoResponse for JsonText {
    fn into_response(self) -> Response {
        (
            [(
                header::CONTENT_TYPE,
                HeaderValue::from_static("application/json"),
            )],
            self.0,
        )
            .into_response()
    }
}

/// An open JSON object, which is closed when it is dropped. Keys must need no escaping.
pub struct JsonObject<'a> {
    output: &'a mut Vec<u8>,
    is_empty: bool,
}

impl<'a> JsonObject<'a> {
    #[inline]
    pub fn open(output: &'a mut Vec<u8>) -> Self {
        output.push(b'{');
        Self {
            output,
            is_empty: true,
        }
    }

    /// Writes `key` and returns the buffer, to which the caller must append one value.
    #[inline]
    pub fn write_key(&mut self, key: &'static str) -> &mut Vec<u8> {
        if !std::mem::take(&mut self.is_empty) {
            self.output.push(b',');
        }
        self.output.push(b'"');
        self.output.extend_from_slice(key.as_bytes());
        self.output.extend_from_slice(b"\":");
        self.output
    }

    #[inline]
    pub fn open_object(&mut self, key: &'static str) -> JsonObject<'_> {
        JsonObject::open(self.write_key(key))
    }

    #[inline]
    pub fn write_value(&mut self, key: &'static str, value: &impl Serialize) -> &mut Self {
        serde_json::to_writer(self.write_key(key), value)
            .expect("the API's values have only string keys");
        self
    }

    /// Writes a string whose `text` needs no escaping, such as a name.
    #[inline]
    pub fn write_unescaped(&mut self, key: &'static str, text: impl AsRef<[u8]>) -> &mut Self {
        let output = self.write_key(key);
        output.push(b'"');
        output.extend_from_slice(text.as_ref());
        output.push(b'"');
        self
    }

    #[inline]
    pub fn write_hex(&mut self, key: &'static str, bytes: &[u8]) -> &mut Self {
        let output = self.write_key(key);
        let start = output.len() + 1;
        let end = start + 2 * bytes.len();
        output.resize(end + 1, b'"');
        const_hex::encode_to_slice(bytes, &mut output[start..end])
            .expect("the range has two digits per byte");
        self
    }

    /// Writes an array with one object for each of `items`.
    #[inline]
    pub fn write_objects<T>(
        &mut self,
        key: &'static str,
        items: impl IntoIterator<Item = T>,
        mut write_item: impl FnMut(&mut JsonObject<'_>, T),
    ) {
        let output = self.write_key(key);
        output.push(b'[');
        for (index, item) in items.into_iter().enumerate() {
            if index > 0 {
                output.push(b',');
            }
            write_item(&mut JsonObject::open(output), item);
        }
        output.push(b']');
    }
}

impl Drop for JsonObject<'_> {
    #[inline]
    fn drop(&mut self) {
        self.output.push(b'}');
    }
}
