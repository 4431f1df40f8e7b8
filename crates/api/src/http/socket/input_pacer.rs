//! Makes a socket that always has input wait for turns, so that no number of them delays the others.
//!
//! It counts bytes, because empty frames and refused messages cost time without counting as requests.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use futures::FutureExt;
use tokio::io::{AsyncRead, ReadBuf};
use tokio::task::JoinHandle;

/// The bytes that are read without a pause before the next turn.
const MAX_BURST_BYTES: usize = 16 << 10;

#[derive(Default)]
pub struct InputPacer {
    burst_bytes: usize,
    /// It is a task of its own, because a session that stops reading must not keep a turn.
    turn: Option<JoinHandle<()>>,
}

impl InputPacer {
    pub fn poll_read<F: Future<Output = ()> + Send + 'static>(
        &mut self,
        stream: &mut (impl AsyncRead + Unpin),
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
        create_turn: impl FnOnce() -> F,
    ) -> Poll<io::Result<()>> {
        if self.burst_bytes >= MAX_BURST_BYTES {
            let turn = self.turn.get_or_insert_with(|| tokio::spawn(create_turn()));
            let outcome = ready!(turn.poll_unpin(context));
            *self = Self::default();
            outcome?;
        }
        let previous_length = buffer.filled().len();
        let outcome = Pin::new(stream).poll_read(context, buffer);
        self.burst_bytes = match outcome {
            Poll::Ready(_) => self.burst_bytes + buffer.filled().len() - previous_length,
            Poll::Pending => 0,
        };
        outcome
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use tokio::io::{AsyncWriteExt, duplex};

    use super::*;

    /// Reads until `stream` or a turn, which never ends, is pending. Returns the number of bytes.
    async fn read_available(
        pacer: &mut InputPacer,
        stream: &mut (impl AsyncRead + Unpin),
    ) -> usize {
        poll_fn(|context| {
            let (mut byte_count, mut bytes) = (0, [0; 1 << 10]);
            loop {
                let mut buffer = ReadBuf::new(&mut bytes);
                match pacer.poll_read(stream, context, &mut buffer, std::future::pending) {
                    Poll::Ready(_) => byte_count += buffer.filled().len(),
                    Poll::Pending => return Poll::Ready(byte_count),
                }
            }
        })
        .await
    }

    #[tokio::test]
    async fn only_uninterrupted_input_waits_for_a_turn() {
        let ((mut client, mut server), mut pacer) = (duplex(1 << 20), InputPacer::default());
        for _ in 0..3 {
            client.write_all(&[0; MAX_BURST_BYTES / 2]).await.unwrap();
            assert_eq!(
                read_available(&mut pacer, &mut server).await,
                MAX_BURST_BYTES / 2
            );
        }
        client.write_all(&[0; MAX_BURST_BYTES * 2]).await.unwrap();
        assert_eq!(
            read_available(&mut pacer, &mut server).await,
            MAX_BURST_BYTES
        );
    }
}
