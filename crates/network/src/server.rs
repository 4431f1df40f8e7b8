//! Accepts connections and answers their requests.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use commonware_runtime::{Listener, ListenerOf};
use tokio::sync::Semaphore;

use crate::Host;
use crate::connection::{FrameReader, FrameWriter};
use crate::error::PeerError;
use crate::message::{Hello, Message};
use crate::peer::HANDSHAKE_TIMEOUT;
use crate::relay::serve_child;
use crate::runtime::{Runtime, run_blocking};
use crate::shared::Shared;
use crate::sync::{ServingQueue, read_range};

const MAX_REQUEST_BYTES: usize = 1 << 10;
const IDLE_TIMEOUT: Duration = Duration::from_secs(40);
/// The pause after a failed `accept`, which usually means that file descriptors have run out.
const ACCEPT_BACKOFF: Duration = Duration::from_millis(100);
const MAX_BOUNDARIES_PER_RESPONSE: usize = 64;
/// Requests that start within this many blocks of the tip do not wait behind bulk transfers.
const RECENT_BLOCK_COUNT: u64 = 16;

struct Server<H> {
    shared: Arc<Shared>,
    host: H,
    recent_queue: ServingQueue,
    bulk_queue: ServingQueue,
}

/// Serves each connection in its own task. Connections above the limit are closed at once.
pub(crate) async fn accept_connections<E: Runtime>(
    context: E,
    shared: Arc<Shared>,
    host: impl Host,
    mut listener: ListenerOf<E>,
) {
    let limits = shared.config.limits;
    let permits = Arc::new(Semaphore::new(limits.max_inbound_connections));
    let server = Arc::new(Server {
        shared,
        host,
        recent_queue: ServingQueue::new(limits.serving_bytes_per_second),
        bulk_queue: ServingQueue::new(limits.serving_bytes_per_second),
    });
    loop {
        let Ok((source, sink, stream)) = listener.accept().await else {
            context.sleep(ACCEPT_BACKOFF).await;
            continue;
        };
        let Ok(permit) = permits.clone().try_acquire_owned() else {
            continue;
        };
        let server = server.clone();
        context
            .child("connection")
            .spawn(move |context| async move {
                let (reader, writer) = (FrameReader(stream), FrameWriter(sink));
                if let Err(error) = server
                    .serve_connection(&context, source, reader, writer)
                    .await
                {
                    tracing::trace!(%source, %error, "inbound connection closed");
                }
                drop(permit);
            });
    }
}

impl<H: Host> Server<H> {
    async fn serve_connection<E: Runtime>(
        &self,
        context: &E,
        source: SocketAddr,
        mut reader: FrameReader<E>,
        mut writer: FrameWriter<E>,
    ) -> Result<(), PeerError> {
        let shared = &*self.shared;
        let hello = self
            .accept_handshake(context, source, &mut reader, &mut writer)
            .await?;
        loop {
            let request = reader
                .read_message(context, MAX_REQUEST_BYTES, IDLE_TIMEOUT)
                .await?;
            shared.check_hello(&hello)?;
            let Message::Subscribe { height } = request else {
                self.answer_request(context, request, &mut writer).await?;
                continue;
            };
            match serve_child(
                context,
                shared,
                &self.host,
                &hello,
                height,
                &mut reader,
                writer,
            )
            .await
            {
                Some(unused) => writer = unused,
                None => return Ok(()),
            }
            writer
                .write_frame(context, Message::Declined.to_frame())
                .await?;
        }
    }

    /// Also answers a peer of another chain, so that the peer can report the mismatch.
    async fn accept_handshake<E: Runtime>(
        &self,
        context: &E,
        source: SocketAddr,
        reader: &mut FrameReader<E>,
        writer: &mut FrameWriter<E>,
    ) -> Result<Hello, PeerError> {
        let shared = &*self.shared;
        let Message::Hello(mut hello) = reader
            .read_message(context, MAX_REQUEST_BYTES, HANDSHAKE_TIMEOUT)
            .await?
        else {
            return Err(PeerError::Unexpected("Hello"));
        };
        shared.check_reachable(&hello.node_name)?;
        if let Ok(socket) = hello.address.parse::<SocketAddr>()
            && socket.ip().is_unspecified()
        {
            hello.address = SocketAddr::new(source.ip().to_canonical(), socket.port()).to_string();
        }
        let frames = [
            Message::Hello(shared.create_hello()).to_frame(),
            Message::Status(Box::new(shared.create_peer_status())).to_frame(),
        ];
        if shared.check_hello(&hello).is_ok() {
            shared
                .addresses
                .lock()
                .record_contact(&hello.address, hello.is_producer);
        }
        writer.write_frame(context, frames.concat().into()).await?;
        Ok(hello)
    }

    async fn answer_request<E: Runtime>(
        &self,
        context: &E,
        request: Message,
        writer: &mut FrameWriter<E>,
    ) -> Result<(), PeerError> {
        match request {
            Message::GetBoundaries { first_epoch } => {
                let boundaries = self
                    .shared
                    .verifier
                    .get_boundaries(first_epoch, MAX_BOUNDARIES_PER_RESPONSE);
                writer
                    .write_frame(context, Message::Boundaries(boundaries).to_frame())
                    .await
            }
            Message::GetBlocks {
                first_height,
                last_height,
            } => {
                let distance = self.shared.get_next_height().saturating_sub(first_height);
                let queue = if distance <= RECENT_BLOCK_COUNT {
                    &self.recent_queue
                } else {
                    &self.bulk_queue
                };
                let history = self.shared.history.clone();
                let reading = async {
                    run_blocking(context, move || {
                        read_range(&history, first_height, last_height)
                    })
                    .await
                    .ok()?
                    .inspect_err(
                        |fault| tracing::warn!(first_height, %fault, "cannot serve blocks"),
                    )
                    .ok()?
                };
                queue.send_response(context, writer, reading).await
            }
            Message::GetSnapshotManifest => {
                // The host may take seconds to write the snapshot, so this is outside the queue.
                let snapshot = self.host.get_snapshot_manifest().await;
                let encoding = async {
                    let (height, manifest) = snapshot?;
                    Some(Message::SnapshotManifest { height, manifest }.to_frame())
                };
                self.bulk_queue
                    .send_response(context, writer, encoding)
                    .await
            }
            Message::GetSnapshotPart { height, index } => {
                let reading = async {
                    let part = self.host.read_snapshot_part(height, index).await?;
                    Some(Message::SnapshotPart(part).to_frame())
                };
                self.bulk_queue
                    .send_response(context, writer, reading)
                    .await
            }
            _ => Err(PeerError::Unexpected("a request")),
        }
    }
}
