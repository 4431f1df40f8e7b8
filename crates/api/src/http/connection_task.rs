//! Runs an HTTP/2 connection and all of its requests in one task.
//!
//! With a task for each request, each response wakes the connection, which then makes a system call
//! and a packet for it alone. Here the responses of one block leave in a few writes.

use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll};

use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use hyper::rt::{Executor, Read, ReadBufCursor, Write};
use parking_lot::Mutex;
use tokio::task::coop::unconstrained;

/// Collects the requests that a connection starts, for [`Self::run_connection`] to poll.
#[derive(Clone, Default)]
pub struct RequestExecutor(Arc<Mutex<Vec<BoxFuture<'static, ()>>>>);

impl<F: Future<Output = ()> + Send + 'static> Executor<F> for RequestExecutor {
    fn execute(&self, request: F) {
        self.0.lock().push(Box::pin(request));
    }
}

impl RequestExecutor {
    pub async fn run_connection(&self, connection: impl Future) {
        let mut connection = pin!(connection);
        let mut requests = FuturesUnordered::new();
        poll_fn(|context| {
            loop {
                // Tokio's budget would end each poll after 128 requests, before the socket's turn.
                while !requests.is_empty()
                    && pin!(unconstrained(requests.next()))
                        .poll(context)
                        .is_ready()
                {}
                if connection.as_mut().poll(context).is_ready() {
                    return Poll::Ready(());
                }
                let mut started = self.0.lock();
                if started.is_empty() {
                    return Poll::Pending;
                }
                requests.extend(started.drain(..));
            }
        })
        .await;
    }
}

/// Denies that the socket has vectored writes. The `h2` crate then copies frames of up to 1 KiB
/// into its write buffer; otherwise each one above 256 bytes, such as a receipt, is a write of its own.
pub struct CoalescingSocket<T>(pub T);

impl<T: Read + Unpin> Read for CoalescingSocket<T> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: ReadBufCursor<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_read(context, buffer)
    }
}

impl<T: Write + Unpin> Write for CoalescingSocket<T> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        false
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(context)
    }
}
