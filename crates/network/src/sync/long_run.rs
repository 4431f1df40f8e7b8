//! Receives a run of blocks of any length that one certificate has made final.
//!
//! That certificate comes last, so each block must at least be signed by its leader and extend the
//! previous one before much more is read.

use std::sync::Arc;

use borsh::BorshDeserialize;
use bytes::Bytes;
use meterchain_types::{FinalBlock, MAX_BLOCK_BYTES, SignedHeader};

use crate::error::PeerError;
use crate::message::{LENGTH_BYTES, Message};
use crate::peer::{LARGE_RESPONSE_BYTES, Peer, RESPONSE_TIMEOUT};
use crate::runtime::{Runtime, run_blocking, run_with_timeout};
use crate::shared::NetworkState;
use crate::verifier::FinalityError;

/// Each step must arrive within [`RESPONSE_TIMEOUT`]. It is larger than a header or a certificate.
const STEP_BYTES: usize = 1 << 20;
const MAX_FINAL_BLOCK_BYTES: usize = MAX_BLOCK_BYTES as usize + STEP_BYTES;
const NOT_A_RUN: PeerError = PeerError::Unexpected("consecutive blocks from first_height");

/// Returns the frame with the blocks from `first_height` to the next certificate, which is unverified.
pub(super) async fn request_long_run<E: Runtime>(
    context: &E,
    shared: &NetworkState,
    peer: &mut Peer<E>,
    first_height: u64,
) -> Result<Bytes, PeerError> {
    shared.check_reachable(&peer.name)?;
    let request = Message::GetBlocks {
        first_height,
        last_height: first_height,
    };
    peer.writer.write_frame(context, request.to_frame()).await?;
    let length = (peer
        .reader
        .read_length(context, usize::MAX, RESPONSE_TIMEOUT))
    .await?;
    if length <= LARGE_RESPONSE_BYTES {
        let frame = peer
            .reader
            .read_body(context, length, RESPONSE_TIMEOUT)
            .await?;
        return (frame != Message::Declined.to_frame())
            .then_some(frame)
            .ok_or(PeerError::Declined);
    }
    let _guard = shared.large_response_lock.lock().await;
    let mut frame = length.to_le_bytes().to_vec();
    let mut offset = Message::Blocks(Vec::new()).to_frame().len();
    let mut parent_id = None;
    while extend_frame(
        context,
        peer,
        &mut frame,
        length,
        offset.saturating_add(STEP_BYTES),
    )
    .await?
    {
        let header = Arc::new(decode_at::<SignedHeader>(&frame, offset)?.0);
        if !(parent_id.replace(header.id()))
            .map_or(header.height == first_height, |id| id == header.parent_id)
        {
            return Err(NOT_A_RUN);
        }
        shared.verifier.verify_header(&header, None)?;
        let max_end = offset.saturating_add(MAX_FINAL_BLOCK_BYTES);
        if !extend_frame(context, peer, &mut frame, length, max_end).await? {
            break;
        }
        let verify_body = move || match decode_at::<FinalBlock>(&frame, offset)? {
            (block, end) if block.block.has_matching_body() => Ok((frame, end)),
            _ => Err(PeerError::from(FinalityError::WrongBody(header.height))),
        };
        (frame, offset) = run_blocking(context, verify_body).await??;
    }
    Ok(frame.into())
}

/// Reads until `frame`, whose prefix is `length`, has `byte_count` bytes. Returns whether more follow.
async fn extend_frame<E: Runtime>(
    context: &E,
    peer: &mut Peer<E>,
    frame: &mut Vec<u8>,
    length: u32,
    byte_count: usize,
) -> Result<bool, PeerError> {
    let frame_bytes = LENGTH_BYTES.saturating_add(length as usize);
    while frame.len() < byte_count.min(frame_bytes) {
        let step_bytes = frame_bytes.saturating_sub(frame.len()).min(STEP_BYTES);
        let step = (peer.reader).read_body(context, step_bytes as u32, RESPONSE_TIMEOUT);
        let step = run_with_timeout(context, RESPONSE_TIMEOUT, step).await??;
        frame.extend_from_slice(&step.slice(LENGTH_BYTES..));
    }
    Ok(frame.len() < frame_bytes)
}

/// Returns the value at `offset`, and the offset after it.
fn decode_at<T: BorshDeserialize>(frame: &[u8], offset: usize) -> Result<(T, usize), PeerError> {
    let mut rest = frame.get(offset..).unwrap_or_default();
    let value = T::deserialize(&mut rest).map_err(|_| NOT_A_RUN)?;
    Ok((value, frame.len().saturating_sub(rest.len())))
}
