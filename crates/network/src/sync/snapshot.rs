//! Downloads a snapshot in parts. The host owns its format, verification and installation.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};

use crate::address_book::Role;
use crate::error::PeerError;
use crate::message::Message;
use crate::peer::{MAX_ROUND_TRIP, Peer, RESPONSE_TIMEOUT};
use crate::runtime::{Runtime, run_with_timeout};
use crate::shared::NetworkState;
use crate::{Host, SnapshotInfo, SnapshotProgress, SyncStatus};

/// The number of peers that are asked for a manifest at once.
const MAX_SOURCE_COUNT: usize = 4;
/// A peer writes its snapshot on the first request.
const MANIFEST_TIMEOUT: Duration = Duration::from_secs(30);
/// The time for which further manifests are awaited after the first.
const EXTRA_MANIFEST_TIMEOUT: Duration = Duration::from_secs(1);
/// The limit on the whole transfer of a manifest or a part.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_PART_BYTES: usize = 16 << 20;
/// How far requests may be ahead of the import.
const MAX_PENDING_PARTS: u32 = 8;
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// A peer that has pinned a snapshot.
struct Offer<E: Runtime> {
    peer: Peer<E>,
    height: u64,
    manifest: Bytes,
}

/// The reason for which an import ended, with the peer that caused it if that is known.
type ImportFailure = (Option<String>, PeerError);

/// Installs a snapshot above the node's height, or returns after a failed attempt. It first asks
/// some of `known_addresses`, because random peers can be as empty as the node.
pub(super) async fn download_snapshot<E: Runtime>(
    context: &E,
    shared: &Arc<NetworkState>,
    host: &impl Host,
    mut known_addresses: BTreeSet<String>,
) {
    // When the host rejects parts from several peers as a whole, the faulty one is unknown. With
    // a single source it is known.
    for source_count in [MAX_SOURCE_COUNT, 1] {
        let offers = collect_offers(context, shared, source_count, &known_addresses).await;
        known_addresses.clear();
        let result = import_snapshot(context, shared, host, offers).await;
        shared
            .status
            .send_if_modified(|status| status.snapshot.take().is_some());
        let (address, error) = match result {
            Ok(height) => {
                tracing::info!(height, "installed a snapshot");
                return shared.update_sync(|sync| sync.record_delivered(height));
            }
            Err(failure) => failure,
        };
        tracing::warn!(address, %error, "snapshot download failed");
        if let Some(address) = &address {
            shared.record_failure(address, &error);
        }
        if address.is_some() || !error.is_protocol_violation() {
            break;
        }
    }
    context.sleep(shared.add_jitter(RETRY_DELAY)).await;
}

/// Asks up to `source_count` peers at the same time, so that most pin the same height, and returns
/// the offers of the most frequent height among the recent ones.
async fn collect_offers<E: Runtime>(
    context: &E,
    shared: &Arc<NetworkState>,
    source_count: usize,
    known_addresses: &BTreeSet<String>,
) -> Vec<Offer<E>> {
    let mut addresses = BTreeSet::new();
    for index in 0..source_count {
        // Writing a snapshot costs CPU time, which followers can spare more easily.
        let role = if shared.draw_one_in(8) {
            Role::Producer
        } else {
            Role::Follower
        };
        let mut book = shared.addresses.lock();
        let needs_known = index < known_addresses.len().min(source_count / 2);
        let address = book.choose_address(role, |address| {
            addresses.contains(address) || (needs_known && !known_addresses.contains(address))
        });
        let is_first = addresses.is_empty();
        addresses.extend(address.filter(|address| is_first || !book.is_suspended(address)));
    }
    let mut requests: FuturesUnordered<_> = addresses
        .iter()
        .map(|address| request_offer(context, shared, address))
        .collect();
    let mut offers = Vec::new();
    while offers.is_empty()
        && let Some(offer) = requests.next().await
    {
        offers.extend(offer);
    }
    let remaining = async {
        while let Some(offer) = requests.next().await {
            offers.extend(offer);
        }
    };
    let _ = run_with_timeout(context, EXTRA_MANIFEST_TIMEOUT, remaining).await;
    let max_height = offers.iter().map(|offer| offer.height).max().unwrap_or(0);
    let is_proven = max_height <= shared.verifier.get_certified_height();
    // A peer that is itself catching up offers an old state.
    offers.retain(|offer| {
        !is_proven || SyncStatus::from_heights(offer.height, max_height) < SyncStatus::FarBehind
    });
    let heights = offers.iter().map(|offer| offer.height);
    let best_height = heights.clone().max_by_key(|height| {
        (
            heights.clone().filter(|other| other == height).count(),
            *height,
        )
    });
    offers.retain(|offer| Some(offer.height) == best_height);
    offers
}

async fn request_offer<E: Runtime>(
    context: &E,
    shared: &Arc<NetworkState>,
    address: &str,
) -> Option<Offer<E>> {
    let mut peer = Peer::connect_with_timeout(context, shared, address, MAX_ROUND_TRIP)
        .await
        .ok()?;
    let next_height = shared.get_next_height();
    if peer.status.stored_height < next_height {
        return None;
    }
    let max_bytes = shared.config.limits.max_frame_bytes;
    let request = Message::GetSnapshotManifest;
    let error = match fetch_message(
        context,
        shared,
        &mut peer,
        request,
        max_bytes,
        MANIFEST_TIMEOUT,
    )
    .await
    {
        Ok(Message::SnapshotManifest { height, manifest }) => {
            return (height >= next_height).then_some(Offer {
                peer,
                height,
                manifest,
            });
        }
        Ok(_) => PeerError::Unexpected("SnapshotManifest"),
        Err(error) => error,
    };
    shared.record_failure(address, &error);
    None
}

/// Imports the manifest of the first of `offers`, with parts from all of them. Returns its height.
async fn import_snapshot<E: Runtime>(
    context: &E,
    shared: &Arc<NetworkState>,
    host: &impl Host,
    offers: Vec<Offer<E>>,
) -> Result<u64, ImportFailure> {
    let first = offers.first().ok_or((None, PeerError::Declined))?;
    let manifest_address = Some(first.peer.address.clone());
    let info = match host.begin_snapshot(first.manifest.clone()).await {
        Ok(info) if info.height == first.height => info,
        Ok(_) => {
            return Err((
                manifest_address,
                PeerError::Unexpected("a manifest of the offered height"),
            ));
        }
        Err(rejection) => return Err((manifest_address, rejection.into())),
    };
    let source_count = offers.len();
    tracing::info!(
        info.height,
        info.part_count,
        source_count,
        "downloading a snapshot"
    );
    let peers = offers.into_iter().map(|offer| offer.peer).collect();
    import_parts(context, shared, host, info, peers).await?;
    let only_address = manifest_address.filter(|_| source_count == 1);
    host.finish_snapshot()
        .await
        .map_err(|rejection| (only_address, rejection.into()))?;
    Ok(info.height)
}

/// Keeps one request in flight per peer, and imports the parts in index order. A peer that fails
/// is dropped, and its part is requested from another. So is a part that holds up all others.
async fn import_parts<E: Runtime>(
    context: &E,
    shared: &Arc<NetworkState>,
    host: &impl Host,
    SnapshotInfo { height, part_count }: SnapshotInfo,
    mut idle_peers: Vec<Peer<E>>,
) -> Result<(), ImportFailure> {
    let mut unrequested = 0..part_count;
    let mut failed_indexes = BTreeSet::new();
    let mut requests = FuturesUnordered::new();
    let mut repeated_index = None;
    let mut downloaded = BTreeMap::new();
    let mut imported_part_count: u32 = 0;
    while imported_part_count < part_count {
        let mut select_index = || {
            let has_room =
                unrequested.start < imported_part_count.saturating_add(MAX_PENDING_PARTS);
            let index =
                (failed_indexes.pop_first()).or_else(|| has_room.then(|| unrequested.next())?);
            index.or_else(|| {
                let index = imported_part_count;
                (!downloaded.contains_key(&index) && repeated_index.replace(index) != Some(index))
                    .then_some(index)
            })
        };
        while !idle_peers.is_empty()
            && let Some(index) = select_index()
            && let Some(peer) = idle_peers.pop()
        {
            let shared = shared.clone();
            let request = async move |context| {
                (
                    index,
                    fetch_part(context, shared, peer, height, index).await,
                )
            };
            requests.push(context.child("snapshot_part").spawn(request));
        }
        if let Some((address, part)) = downloaded.remove(&imported_part_count) {
            let import = host.import_snapshot_part(imported_part_count, part);
            import
                .await
                .map_err(|rejection| (Some(address), rejection.into()))?;
            imported_part_count = imported_part_count.saturating_add(1);
            let progress = SnapshotProgress {
                height,
                imported_part_count,
                part_count,
            };
            shared
                .status
                .send_modify(|status| status.snapshot = Some(progress));
            continue;
        }
        let mut responses = vec![requests.next().await.ok_or((None, PeerError::Declined))?];
        responses.extend(std::iter::from_fn(|| requests.next().now_or_never()?));
        for (index, response) in responses.into_iter().flatten() {
            let is_needed = index >= imported_part_count && !downloaded.contains_key(&index);
            if let Some((peer, part)) = response {
                downloaded.extend(is_needed.then(|| (index, (peer.address.clone(), part))));
                failed_indexes.remove(&index);
                idle_peers.push(peer);
            } else if is_needed {
                failed_indexes.insert(index);
            }
        }
    }
    requests.iter().for_each(|request| request.abort());
    Ok(())
}

async fn fetch_part<E: Runtime>(
    context: E,
    shared: Arc<NetworkState>,
    mut peer: Peer<E>,
    height: u64,
    index: u32,
) -> Option<(Peer<E>, Bytes)> {
    let request = Message::GetSnapshotPart { height, index };
    let error = match fetch_message(
        &context,
        &shared,
        &mut peer,
        request,
        MAX_PART_BYTES,
        RESPONSE_TIMEOUT,
    )
    .await
    {
        Ok(Message::SnapshotPart(part)) => return Some((peer, part)),
        Ok(_) => PeerError::Unexpected("SnapshotPart"),
        Err(error) => error,
    };
    shared.record_failure(&peer.address, &error);
    None
}

async fn fetch_message<E: Runtime>(
    context: &E,
    shared: &NetworkState,
    peer: &mut Peer<E>,
    request: Message,
    max_bytes: usize,
    timeout: Duration,
) -> Result<Message, PeerError> {
    let response = peer.send_request(context, shared, &request, max_bytes, timeout);
    Ok(Message::from_frame(
        &run_with_timeout(context, TRANSFER_TIMEOUT, response).await??,
    )?)
}
