//! Accepts connections and answers their requests.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use commonware_runtime::{Listener, ListenerOf, SinkOf, StreamOf};

use crate::connection::{FrameReader, FrameWriter};
use crate::error::PeerError;
use crate::fair_pool::{FairPool, Lease};
use crate::message::{Hello, Message, NodeId};
use crate::peer::{HANDSHAKE_TIMEOUT, MAX_ROUND_TRIP, Peer};
use crate::relay::serve_child;
use crate::runtime::{Runtime, run_blocking, run_with_timeout};
use crate::shared::NetworkState;
use crate::sync::{MAX_EARLIER_RANGES, ServingQueue, read_range};
use crate::{Host, SyncStatus};

const MAX_REQUEST_BYTES: usize = 1 << 10;
/// Exceeds the dialler's limit, so that the dialler reports a timeout and not a refusal.
const INBOUND_HANDSHAKE_TIMEOUT: Duration = MAX_ROUND_TRIP.saturating_mul(2);
const IDLE_TIMEOUT: Duration = Duration::from_secs(40);
/// The pause after a failed `accept`, which usually means that file descriptors have run out.
const ACCEPT_BACKOFF: Duration = Duration::from_millis(100);
/// How long a request waits for this node's own download of a range. The peer waits longer.
const SHARED_RANGE_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_BOUNDARIES_PER_RESPONSE: usize = 64;

struct Server<H> {
    shared: Arc<NetworkState>,
    host: H,
    /// The requests of peers that are not far behind, which do not wait behind bulk transfers.
    recent_queue: ServingQueue,
    bulk_queue: ServingQueue,
}

/// Serves each connection in its own task. Hosts share the connection limit equally.
pub(crate) async fn accept_connections<E: Runtime>(
    context: E,
    shared: Arc<NetworkState>,
    host: impl Host,
    mut listener: ListenerOf<E>,
) {
    let limits = shared.config.limits;
    let connections = FairPool::new(limits.max_inbound_connections);
    let server = Arc::new(Server {
        recent_queue: ServingQueue::new(&limits),
        bulk_queue: ServingQueue::new(&limits).with_pacing(shared.local.clone()),
        shared,
        host,
    });
    loop {
        let Ok((source, sink, stream)) = listener.accept().await else {
            context.sleep(ACCEPT_BACKOFF).await;
            continue;
        };
        let Some(lease) = connections.try_acquire(source.ip(), context.current()) else {
            continue;
        };
        let server = server.clone();
        context
            .child("connection")
            .spawn(move |context| async move {
                let serving = server.serve_connection(&context, source, &lease, sink, stream);
                if let Err(error) = lease.run_until_revoked(serving).await.flatten() {
                    tracing::trace!(%source, %error, "inbound connection closed");
                }
            });
    }
}

impl<H: Host> Server<H> {
    async fn serve_connection<E: Runtime>(
        &self,
        context: &E,
        source: SocketAddr,
        lease: &Lease,
        sink: SinkOf<E>,
        stream: StreamOf<E>,
    ) -> Result<(), PeerError> {
        let shared = &*self.shared;
        // A slower handshake continues only while no other peer needs its lease.
        if let Some(deadline) = context.current().checked_add(HANDSHAKE_TIMEOUT) {
            lease.set_stall_deadline(deadline);
        }
        let keys = &shared.config.network_keys;
        let securing = keys.secure_inbound(context.child("handshake"), (sink, stream));
        let (sink, stream) = run_with_timeout(context, INBOUND_HANDSHAKE_TIMEOUT, securing)
            .await?
            .ok_or(PeerError::Unauthenticated)?;
        let (mut reader, mut writer) = (FrameReader(stream), FrameWriter(sink));
        let hello = self
            .accept_handshake(context, source, &mut reader, &mut writer)
            .await?;
        if let Err(PeerError::OtherIncarnation { actual, expected }) = shared.check_hello(&hello)
            && actual.number > expected.number
        {
            // Only an accepting node sends its proof, so this one dials the peer in turn.
            Peer::connect_with_timeout(context, &self.shared, &hello.address, MAX_ROUND_TRIP)
                .await?;
        }
        loop {
            lease.record_progress(context.current());
            let request = reader
                .read_message(context, MAX_REQUEST_BYTES, IDLE_TIMEOUT)
                .await?;
            shared.check_hello(&hello)?;
            let child = match request {
                Message::Subscribe { height } => {
                    (shared.tree.lock()).add_child(hello.node_id, hello.address.clone(), height)
                }
                Message::OpenShortcut => shared.tree.lock().add_inbound_shortcut(),
                Message::GetBlocks { .. }
                | Message::GetEarlierRanges
                | Message::GetDigestCalls(_)
                | Message::GetSnapshotManifest
                | Message::GetSnapshotPart { .. }
                    if !shared.serves_history() =>
                {
                    None
                }
                request => {
                    self.answer_request(context, source.ip(), hello.node_id, request, &mut writer)
                        .await?;
                    continue;
                }
            };
            if let Some(child) = child {
                // The tree bounds the number of such connections.
                lease.pin();
                let (name, connection) = (&hello.node_name, (reader, writer));
                serve_child(context, shared, &self.host, name, child, connection).await;
                return Ok(());
            }
            writer
                .write_frame(context, Message::Declined.to_frame())
                .await?;
        }
    }

    /// Also answers a peer of another chain or incarnation, so that the peer can report the mismatch.
    async fn accept_handshake<E: Runtime>(
        &self,
        context: &E,
        source: SocketAddr,
        reader: &mut FrameReader<E>,
        writer: &mut FrameWriter<E>,
    ) -> Result<Hello, PeerError> {
        let shared = &*self.shared;
        let Message::Hello(mut hello) = reader
            .read_message(context, MAX_REQUEST_BYTES, INBOUND_HANDSHAKE_TIMEOUT)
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
        let status = Message::Status(Box::new(shared.create_peer_status()));
        let pong = shared.tree.lock().create_pong(0);
        let lineage = (shared.history.get_highest_lineage())
            .filter(|_| hello.incarnation.number < shared.incarnation.number);
        let messages = [Message::Hello(shared.create_hello()), status, pong].into_iter();
        let messages = messages.chain(lineage.map(Message::Lineage));
        let frames = Vec::from_iter(messages.map(|message| message.to_frame()));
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
        source: IpAddr,
        peer_id: NodeId,
        request: Message,
        writer: &mut FrameWriter<E>,
    ) -> Result<(), PeerError> {
        match request {
            Message::GetBoundaries { first_epoch } => {
                let encoding = async {
                    let boundaries = (self.shared.verifier)
                        .get_boundaries(first_epoch, MAX_BOUNDARIES_PER_RESPONSE);
                    Some(Message::Boundaries(boundaries).to_frame())
                };
                self.recent_queue
                    .send_response(context, source, writer, encoding)
                    .await
            }
            Message::GetBlocks { first_height, .. }
                if (self.shared.history.get_final_height())
                    .is_ok_and(|height| height < Some(first_height)) =>
            {
                let has_higher_id = peer_id > self.shared.node_id;
                let arrival =
                    (self.shared.shared_ranges).wait_for_frame(first_height, has_higher_id);
                let frame = run_with_timeout(context, SHARED_RANGE_TIMEOUT, arrival).await;
                let response = async { frame.ok()? };
                (self
                    .recent_queue
                    .send_response(context, source, writer, response))
                .await
            }
            Message::GetBlocks {
                first_height,
                last_height,
            } => {
                let status = SyncStatus::from_heights(first_height, self.shared.get_next_height());
                // A node that is far behind has no live traffic to protect.
                let queue = if status < SyncStatus::FarBehind
                    || self.shared.get_sync_status() == SyncStatus::FarBehind
                {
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
                queue.send_response(context, source, writer, reading).await
            }
            Message::GetEarlierRanges => {
                let history = self.shared.history.clone();
                let reading = async {
                    let listing = move || history.list_certified_earlier_heights();
                    let mut ranges = run_blocking(context, listing).await.ok()?.ok()?;
                    ranges.truncate(MAX_EARLIER_RANGES);
                    Some(Message::EarlierRanges(ranges).to_frame())
                };
                (self
                    .recent_queue
                    .send_response(context, source, writer, reading))
                .await
            }
            Message::GetDigestCalls(ids) => {
                let history = self.shared.history.without_archive();
                let read_calls = move |id| history.read_digest_calls(id).ok().flatten();
                let reading = async {
                    let read = move || Vec::from_iter(ids.into_iter().filter_map(read_calls));
                    Some(Message::DigestCalls(run_blocking(context, read).await.ok()?).to_frame())
                };
                (self
                    .bulk_queue
                    .send_response(context, source, writer, reading))
                .await
            }
            Message::GetSnapshotManifest => {
                // The host may take seconds to write the snapshot, so this is outside the queue.
                let snapshot = self.host.get_snapshot_manifest().await;
                let encoding = async {
                    let (height, manifest) = snapshot?;
                    Some(Message::SnapshotManifest { height, manifest }.to_frame())
                };
                self.bulk_queue
                    .send_response(context, source, writer, encoding)
                    .await
            }
            Message::GetSnapshotPart { height, index } => {
                let reading = async {
                    let part = self.host.read_snapshot_part(height, index).await?;
                    Some(Message::SnapshotPart(part).to_frame())
                };
                self.bulk_queue
                    .send_response(context, source, writer, reading)
                    .await
            }
            _ => Err(PeerError::Unexpected("a request")),
        }
    }
}
