//! Fetches the calls that the state holds only as a digest, and whose blocks the node has never had.

use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use meterchain_storage::TransactionCalls;
use meterchain_types::{LocalFault, TransactionId};

use crate::error::PeerError;
use crate::message::Message;
use crate::peer::{MAX_ROUND_TRIP, Peer, RESPONSE_TIMEOUT};
use crate::runtime::Runtime;
use crate::shared::NetworkState;

/// That many fit in the largest request.
const IDS_PER_REQUEST: usize = 16;
/// The calls of one transaction take up to 84 KB.
const MAX_RESPONSE_BYTES: usize = IDS_PER_REQUEST * (128 << 10);

/// Asks each known peer in turn, until the history lacks the calls of no digest. Returns false if a peer
/// that may have some was busy or has failed midway.
pub(crate) async fn fetch_digest_calls<E: Runtime>(
    context: &E,
    shared: &Arc<NetworkState>,
) -> Result<bool, LocalFault> {
    let addresses = shared.addresses.lock().list_addresses();
    let connect = |address| Peer::connect_with_timeout(context, shared, address, MAX_ROUND_TRIP);
    let mut peers = FuturesUnordered::from_iter(addresses.iter().map(String::as_str).map(connect));
    let mut is_conclusive = true;
    loop {
        let missing_ids = shared.history.list_missing_digests();
        if missing_ids.is_empty() {
            return Ok(true);
        }
        let mut peer = match peers.next().await {
            Some(Ok(peer)) => peer,
            Some(Err(_)) => continue,
            None => return Ok(is_conclusive),
        };
        for (index, ids) in missing_ids.chunks(IDS_PER_REQUEST).enumerate() {
            match request_calls(context, shared, &mut peer, ids).await {
                Ok(call_lists) => {
                    for calls in &call_lists {
                        shared.history.add_missing_calls(calls)?;
                    }
                }
                // Release 0.5.0 closes the connection at the first request.
                Err(error) if index == 0 && !matches!(error, PeerError::Declined) => {
                    is_conclusive &= fetch_from_blocks(context, shared, &peer.address).await?;
                    break;
                }
                Err(_) => {
                    is_conclusive = false;
                    break;
                }
            }
        }
    }
}

/// Takes the missing calls out of the blocks of the peer at `address`. Returns false if the peer is
/// reachable, and has not supplied a block that it reports.
async fn fetch_from_blocks<E: Runtime>(
    context: &E,
    shared: &Arc<NetworkState>,
    address: &str,
) -> Result<bool, LocalFault> {
    let Ok(mut peer) = Peer::connect_with_timeout(context, shared, address, MAX_ROUND_TRIP).await
    else {
        return Ok(true);
    };
    let stored_heights = peer.status.first_height..=peer.status.stored_height;
    let heights = shared.history.list_missing_digest_heights().into_iter();
    for height in heights.filter(|height| stored_heights.contains(height)) {
        let request = Message::GetBlocks {
            first_height: height,
            last_height: height,
        };
        let max_bytes = shared.config.limits.max_frame_bytes;
        let response = peer.send_request(context, shared, &request, max_bytes, RESPONSE_TIMEOUT);
        let Ok(Ok(Message::Blocks(blocks))) =
            response.await.map(|frame| Message::from_frame(&frame))
        else {
            return Ok(false);
        };
        // The digests verify the calls, so the blocks need no other check.
        let entries = blocks.iter().flat_map(|stored| stored.block.entries.iter());
        for entry in entries.filter(|entry| !entry.receipt.calls.is_empty()) {
            let (id, receipts) = (entry.transaction.id(), entry.receipt.calls.clone());
            (shared.history).add_missing_calls(&TransactionCalls { id, receipts })?;
        }
    }
    Ok(true)
}

async fn request_calls<E: Runtime>(
    context: &E,
    shared: &NetworkState,
    peer: &mut Peer<E>,
    ids: &[TransactionId],
) -> Result<Vec<TransactionCalls>, PeerError> {
    let request = Message::GetDigestCalls(ids.to_vec());
    let response = peer.send_request(
        context,
        shared,
        &request,
        MAX_RESPONSE_BYTES,
        RESPONSE_TIMEOUT,
    );
    match Message::from_frame(&response.await?)? {
        Message::DigestCalls(call_lists) => Ok(call_lists),
        _ => Err(PeerError::Unexpected("DigestCalls")),
    }
}
