//! One request for a range of blocks, and the verification of its response.

use std::ops::RangeInclusive;
use std::sync::Arc;

use super::long_run::request_long_run;
use super::schedule::FetchedRange;
use crate::error::PeerError;
use crate::message::Message;
use crate::peer::{Peer, RESPONSE_TIMEOUT};
use crate::runtime::{Runtime, run_computation};
use crate::shared::NetworkState;
use crate::verifier::FinalityVerifier;

/// Verifying a certificate takes about as long as decoding and hashing this many bytes.
pub(super) const CERTIFICATE_COST_BYTES: usize = 16 << 10;

pub(super) struct RangeRequest {
    pub heights: RangeInclusive<u64>,
    /// Whether the response may have any size.
    pub is_long_run: bool,
    pub verifier: Arc<FinalityVerifier>,
}

impl RangeRequest {
    /// Returns verified blocks from the first of `heights`. They can end before or after the last.
    pub(super) async fn fetch_range<E: Runtime>(
        self,
        context: &E,
        shared: &NetworkState,
        peer: &mut Peer<E>,
    ) -> Result<FetchedRange, PeerError> {
        let (first_height, last_height) = self.heights.into_inner();
        let request = Message::GetBlocks {
            first_height,
            last_height,
        };
        let (max_bytes, verifier) = (shared.config.limits.max_frame_bytes, self.verifier);
        let fetching = async {
            let frame = match self.is_long_run {
                true => request_long_run(context, shared, peer, first_height).await?,
                false => {
                    (peer.send_request(context, shared, &request, max_bytes, RESPONSE_TIMEOUT))
                        .await?
                }
            };
            let cost_bytes = (last_height.saturating_sub(first_height) as usize)
                .saturating_mul(CERTIFICATE_COST_BYTES)
                .saturating_add(frame.len());
            let response = frame.clone();
            let range = run_computation(context, cost_bytes, move || {
                let Message::Blocks(blocks) = Message::from_frame(&frame)? else {
                    return Err(PeerError::Unexpected("Blocks"));
                };
                if (blocks.first()).is_none_or(|first| first.block.header.height != first_height) {
                    return Err(PeerError::Unexpected("the block at first_height"));
                }
                verifier.verify_blocks(&blocks)?;
                Ok(FetchedRange::new(blocks, frame.len()))
            })
            .await?;
            if !self.is_long_run {
                (shared.shared_ranges).record_response(first_height, response);
            }
            Ok(range)
        };
        (fetching.await).inspect_err(|error| shared.record_failure(&peer.address, error))
    }
}
