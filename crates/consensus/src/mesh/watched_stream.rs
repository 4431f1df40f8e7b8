//! Reports the bytes of a connection as they arrive, since one message can take seconds on a thin link.

use std::sync::{Arc, OnceLock};

use commonware_cryptography::ed25519::PublicKey;
use commonware_runtime::{Error, IoBufs, Stream};

use crate::ConsensusStatus;

/// A read waits for at most the first size, which one packet holds. It takes what has arrived
/// already up to the second.
const MIN_READ_BYTES: usize = 1 << 10;
const MAX_READ_BYTES: usize = 16 << 10;

/// The peer of one connection, once its handshake has succeeded. Its address identifies the connection.
pub(crate) type Connection = Arc<OnceLock<PublicKey>>;

pub(super) struct WatchedStream<I> {
    pub inner: I,
    pub connection: Connection,
    pub status: ConsensusStatus,
}

impl<I: Stream> Stream for WatchedStream<I> {
    async fn recv(&mut self, length: usize) -> Result<IoBufs, Error> {
        let (mut bytes, mut remaining_count) = (IoBufs::default(), length);
        while remaining_count > 0 {
            let buffered_count = self.inner.peek(MAX_READ_BYTES).len();
            let byte_count = remaining_count.min(buffered_count.max(MIN_READ_BYTES));
            bytes.append(self.inner.recv(byte_count).await?.coalesce());
            remaining_count -= byte_count;
            self.status.record_connection_bytes(&self.connection);
        }
        Ok(bytes)
    }

    fn peek(&self, max_length: usize) -> &[u8] {
        self.inner.peek(max_length)
    }
}

impl<I> Drop for WatchedStream<I> {
    fn drop(&mut self) {
        self.status.record_closed_connection(&self.connection);
    }
}
