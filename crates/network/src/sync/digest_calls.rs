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
                Err(error) => {
                    // Release 0.5.0 closes the connection at the first request.
                    is_conclusive &= index == 0 && !matches!(error, PeerError::Declined);
                    break;
                }
            }
        }
    }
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
