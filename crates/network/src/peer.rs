//! An outbound connection: handshake, verified status, and requests.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use commonware_runtime::{SinkOf, StreamOf};
use meterchain_storage::SignedLineage;
use meterchain_transport::resolve_address;
use tokio::sync::oneshot;

use crate::address_book::Role;
use crate::connection::{Connection, FrameReader, FrameWriter};
use crate::error::PeerError;
use crate::message::{CertifiedHeader, Hello, Message, PeerStatus, Position};
use crate::relay::Route;
use crate::runtime::{Runtime, run_blocking, run_with_timeout};
use crate::shared::NetworkState;
use crate::verifier::{BranchConflict, FinalityVerifier, are_conflicting};
use crate::{LineageOffer, NetworkConfig};

/// The limit for each step of a handshake that delays the attempts at other peers.
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_millis(1500);
/// The limit for each step of any other handshake, and so for the round trip to a peer.
pub(crate) const MAX_ROUND_TRIP: Duration = RESPONSE_TIMEOUT;
/// A peer that ends the authentication later than this can have reached its own timeout.
const SLOW_AUTHENTICATION_TIME: Duration = Duration::from_secs(1);
pub(crate) const RESPONSE_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_STATUS_BYTES: usize = 256 << 10;
const MAX_BOUNDARIES_BYTES: usize = 4 << 20;
/// The node receives only one response of more than this size at a time, from all peers together.
pub(crate) const LARGE_RESPONSE_BYTES: u32 = 16 << 20;
const LARGE_RESPONSE_TIMEOUT: Duration = Duration::from_secs(60);

/// A connected peer. The node's certified height is at least the one in `status`.
pub(crate) struct Peer<E: Runtime> {
    pub address: String,
    pub name: String,
    pub status: Box<PeerStatus>,
    pub position: Position,
    /// The time that the peer took to answer `Hello`.
    pub round_trip: Duration,
    pub reader: FrameReader<E>,
    pub writer: FrameWriter<E>,
}

impl<E: Runtime> Peer<E> {
    /// Calls [`Self::connect_with_timeout`] with [`HANDSHAKE_TIMEOUT`].
    pub(crate) async fn connect(
        context: &E,
        shared: &Arc<NetworkState>,
        address: &str,
    ) -> Result<Self, PeerError> {
        Self::connect_with_timeout(context, shared, address, HANDSHAKE_TIMEOUT).await
    }

    /// Connects to `address`, and records the outcome and whatever the peer proves or reports.
    /// `timeout` limits each step of the handshake.
    pub(crate) async fn connect_with_timeout(
        context: &E,
        shared: &Arc<NetworkState>,
        address: &str,
        timeout: Duration,
    ) -> Result<Self, PeerError> {
        let connection = async {
            let mut peer = Self::perform_handshake(context, shared, address, timeout)
                .await
                .map_err(|error| match error {
                    PeerError::Timeout if timeout == MAX_ROUND_TRIP => {
                        PeerError::HandshakeTimeout(timeout)
                    }
                    error => error,
                })?;
            peer.verify_status(context, shared).await?;
            Ok(peer)
        };
        let result: Result<Self, PeerError> = connection.await;
        let peer = result.inspect_err(|error| shared.record_failure(address, error))?;
        shared.status.send_if_modified(|status| {
            status.parent_name.is_none()
                && !peer.status.path.is_empty()
                && !peer.position.is_isolated()
                && status.set_path_delay(peer.get_route().delay)
        });
        shared.record_handshake(&peer.status);
        let mut addresses = shared.addresses.lock();
        addresses.record_delay(address, peer.get_route().delay);
        addresses.record_round_trip(address, peer.round_trip);
        addresses.record_reported(&peer.status.producer_addresses, Role::Producer);
        addresses.record_reported(&peer.status.follower_addresses, Role::Follower);
        Ok(peer)
    }

    /// Returns the route that this node would have as the peer's child.
    pub(crate) fn get_route(&self) -> Route {
        Route::new(self.round_trip, &self.status.path, &self.position)
    }

    /// Returns whether the peer is a producer that reports a delay of its own, as one on a busy host does.
    pub(crate) fn is_impaired_producer(&self) -> bool {
        self.status.path.len() == 1 && self.position.path_delay_us > 0
    }

    /// Sends `request`, and returns the frame of the response.
    pub(crate) async fn send_request(
        &mut self,
        context: &E,
        shared: &NetworkState,
        request: &Message,
        max_bytes: usize,
        timeout: Duration,
    ) -> Result<Bytes, PeerError> {
        shared.check_reachable(&self.name)?;
        self.writer.write_frame(context, request.to_frame()).await?;
        let length = self.reader.read_length(context, max_bytes, timeout).await?;
        let body = self.reader.read_body(context, length, timeout);
        let frame = if length > LARGE_RESPONSE_BYTES {
            let _guard = shared.large_response_lock.lock().await;
            run_with_timeout(context, LARGE_RESPONSE_TIMEOUT, body).await??
        } else {
            body.await?
        };
        if frame == Message::Declined.to_frame() {
            return Err(PeerError::Declined);
        }
        Ok(frame)
    }

    async fn perform_handshake(
        context: &E,
        shared: &NetworkState,
        address: &str,
        timeout: Duration,
    ) -> Result<Self, PeerError> {
        let (mut reader, mut writer) =
            open_connection(context, &shared.config, address, timeout).await?;
        let start_time = context.current();
        let hello = exchange_hellos(
            context,
            &mut reader,
            &mut writer,
            shared.create_hello(),
            timeout,
        )
        .await?;
        let round_trip = (context.current().duration_since(start_time)).unwrap_or_default();
        let verdict = shared.check_hello(&hello);
        if let Err(PeerError::OtherIncarnation { actual, expected }) = &verdict
            && actual.number > expected.number
        {
            read_status(context, &mut reader, timeout).await?;
            let signed_lineage = read_lineage(context, &mut reader).await?;
            let (acceptance, accepted) = oneshot::channel();
            let offer = LineageOffer {
                address: address.to_owned(),
                signed_lineage,
                acceptance,
            };
            if shared.offer_sender.send(offer).await.is_ok() && accepted.await.is_ok() {
                std::future::pending::<()>().await;
            }
        }
        verdict?;
        let (status, position) = read_status(context, &mut reader, timeout).await?;
        shared
            .addresses
            .lock()
            .record_contact(address, hello.is_producer);
        Ok(Self {
            address: address.to_owned(),
            name: hello.node_name,
            status,
            position,
            round_trip,
            reader,
            writer,
        })
    }

    /// Verifies and records the peer's certified header if it is new. One that contradicts this node's
    /// chain is never recorded, because the node would fetch that branch and pass its certificate on.
    async fn verify_status(
        &mut self,
        context: &E,
        shared: &Arc<NetworkState>,
    ) -> Result<(), PeerError> {
        let Some(tip) = self.status.certified.clone() else {
            return Ok(());
        };
        let (header, applied) = (&tip.header, shared.local.borrow().header.clone());
        let highest = (shared.verifier.get_highest_header()).map(|own| own.header);
        if highest.as_ref().is_some_and(|own| own.id() == header.id()) {
            return Ok(());
        }
        let contradicts_applied = are_conflicting(header, &applied)
            || (header.height < applied.height
                && matches!(shared.history.read_header(header.height), Ok(Some(own)) if own.id() != header.id()));
        let is_ancestor = (highest.as_ref())
            .is_some_and(|own| header.height < own.height && !are_conflicting(header, own));
        if is_ancestor && !contradicts_applied {
            return Ok(());
        }
        // Retired keys can sign any header of their epoch, and must not stop the node.
        let is_retired = |epoch| {
            let highest = shared.verifier.get_highest_header();
            epoch < highest.map_or(applied.epoch, |own| own.header.epoch)
        };
        if is_retired(header.epoch) {
            return Err(PeerError::OtherBranch);
        }
        let branch = self.verify_branch(context, shared, &tip).await?;
        let conflict = match contradicts_applied {
            true => BranchConflict {
                known: None,
                received: tip,
            },
            false => match shared.verifier.merge_branch(&branch) {
                Ok(()) => {
                    shared.delivery_signal.notify_one();
                    return Ok(());
                }
                Err(conflict) => *conflict,
            },
        };
        // Another handshake can have recorded a later epoch meanwhile.
        if !is_retired(conflict.received.header.epoch) {
            shared.conflict.send_replace(Some(conflict));
        }
        Err(PeerError::OtherBranch)
    }

    /// Verifies `tip` with the known producer sets and the peer's later ones.
    async fn verify_branch(
        &mut self,
        context: &E,
        shared: &NetworkState,
        tip: &CertifiedHeader,
    ) -> Result<Arc<FinalityVerifier>, PeerError> {
        let branch = Arc::new(shared.verifier.create_branch());
        while branch.get_latest_epoch() < tip.header.epoch {
            self.fetch_boundaries(context, shared, &branch).await?;
        }
        branch.verify_header(&tip.header, Some(&tip.certificate))?;
        Ok(branch)
    }

    /// Adds at least one epoch to `branch`, or fails.
    async fn fetch_boundaries(
        &mut self,
        context: &E,
        shared: &NetworkState,
        branch: &Arc<FinalityVerifier>,
    ) -> Result<(), PeerError> {
        let first_epoch = branch.get_latest_epoch();
        let request = Message::GetBoundaries { first_epoch };
        let frame = self
            .send_request(
                context,
                shared,
                &request,
                MAX_BOUNDARIES_BYTES,
                RESPONSE_TIMEOUT,
            )
            .await?;
        let Message::Boundaries(boundaries) = Message::from_frame(&frame)? else {
            return Err(PeerError::Unexpected("Boundaries"));
        };
        let verifying = branch.clone();
        run_blocking(context, move || {
            boundaries.iter().try_for_each(|boundary| {
                verifying.verify_header(&boundary.header, Some(&boundary.certificate))
            })
        })
        .await??;
        if branch.get_latest_epoch() == first_epoch {
            return Err(PeerError::Unexpected(
                "the last header of the requested epoch",
            ));
        }
        Ok(())
    }
}

/// Sends `hello`, and returns the peer's.
pub(crate) async fn exchange_hellos<E: Runtime>(
    context: &E,
    reader: &mut FrameReader<E>,
    writer: &mut FrameWriter<E>,
    hello: Hello,
    timeout: Duration,
) -> Result<Hello, PeerError> {
    (writer.write_frame(context, Message::Hello(hello).to_frame())).await?;
    match (reader.read_message(context, MAX_STATUS_BYTES, timeout)).await? {
        Message::Hello(hello) => Ok(hello),
        _ => Err(PeerError::Unexpected("Hello")),
    }
}

/// Reads the messages that follow the peer's `Hello`.
pub(crate) async fn read_status<E: Runtime>(
    context: &E,
    reader: &mut FrameReader<E>,
    timeout: Duration,
) -> Result<(Box<PeerStatus>, Position), PeerError> {
    let status = reader.read_message(context, MAX_STATUS_BYTES, timeout);
    let Message::Status(status) = status.await? else {
        return Err(PeerError::Unexpected("Status"));
    };
    let pong = reader.read_message(context, MAX_STATUS_BYTES, timeout);
    let Message::Pong { position, .. } = pong.await? else {
        return Err(PeerError::Unexpected("Pong"));
    };
    Ok((status, position))
}

/// Reads the unverified message that follows the status of a peer with a higher incarnation.
pub(crate) async fn read_lineage<E: Runtime>(
    context: &E,
    reader: &mut FrameReader<E>,
) -> Result<SignedLineage, PeerError> {
    let message = reader.read_message(context, LARGE_RESPONSE_BYTES as usize, RESPONSE_TIMEOUT);
    match message.await? {
        Message::Lineage(signed) => Ok(Arc::unwrap_or_clone(signed)),
        _ => Err(PeerError::Unexpected("Lineage")),
    }
}

/// Dials `address` with each network key in turn, until the peer accepts one.
pub(crate) async fn open_connection<E: Runtime>(
    context: &E,
    config: &NetworkConfig,
    address: &str,
    timeout: Duration,
) -> Result<Connection<E>, PeerError> {
    let mut max_elapsed = Duration::ZERO;
    for key in config.network_keys.list_keys() {
        let socket = dial_address(context, address, timeout).await?;
        let start_time = context.current();
        let securing = key.secure_outbound(context.child("handshake"), socket);
        if let Some((sink, stream)) = run_with_timeout(context, timeout, securing).await? {
            return Ok((FrameReader(stream), FrameWriter(sink)));
        }
        let elapsed = context.current().duration_since(start_time);
        max_elapsed = max_elapsed.max(elapsed.unwrap_or_default());
    }
    Err(match max_elapsed > SLOW_AUTHENTICATION_TIME {
        true => PeerError::SlowAuthentication(max_elapsed),
        false => PeerError::Unauthenticated,
    })
}

/// Dials an IP address with a port, or each address of a host name in turn.
async fn dial_address<E: Runtime>(
    context: &E,
    address: &str,
    timeout: Duration,
) -> Result<(SinkOf<E>, StreamOf<E>), PeerError> {
    let mut error = PeerError::InvalidAddress(address.to_owned());
    for socket in resolve_address(context, address).await? {
        match run_with_timeout(context, timeout, context.dial(socket)).await {
            Ok(Ok(halves)) => return Ok(halves),
            Ok(Err(failure)) => error = failure.into(),
            Err(timeout) => error = timeout,
        }
    }
    Err(error)
}
