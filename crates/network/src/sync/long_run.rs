//! Receives a run of blocks of any length that one certificate has made final.
//!
//! That certificate comes last, so each block must at least be signed by its leader and extend the
//! previous one before much more is read. Real blocks without their certificates pass that check, so
//! the run must also be one that honest leaders can have made.

use std::collections::BTreeSet;
use std::sync::Arc;

use borsh::BorshDeserialize;
use bytes::Bytes;
use meterchain_types::{Block, FinalBlock, MAX_BLOCK_BYTES, Name, Rules, SignedHeader};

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
/// An honest leader adds no transaction to three blocks of 64 MiB that are not final. This is twice
/// that, in case the peer has missed a certificate.
const MAX_OPEN_BYTES: usize = 128 << 20;
const MAX_OPEN_BLOCK_COUNT: usize = 6;

/// Notices a run from which certificates have been removed.
#[derive(Default)]
struct RunCheck {
    block_count: usize,
    /// The leaders that have added a transaction where an honest one adds none.
    excess_leaders: BTreeSet<Name>,
}

impl RunCheck {
    /// Takes the `block` at `offset` in the run. Fails once more than `fault_bound` leaders have exceeded it.
    fn add_block(
        &mut self,
        block: &Block,
        offset: usize,
        fault_bound: usize,
    ) -> Result<(), PeerError> {
        self.block_count = self.block_count.saturating_add(1);
        // The releases that ran earlier versions had no such limit.
        if offset > MAX_OPEN_BYTES
            && self.block_count > MAX_OPEN_BLOCK_COUNT
            && block.header.protocol_version >= Rules::V4.version
            && (block.entries.iter()).any(|entry| !entry.transaction.is_unsigned())
        {
            self.excess_leaders.insert(block.header.producer);
        }
        match self.excess_leaders.len() > fault_bound {
            true => Err(PeerError::Unexpected("a certificate within the run")),
            false => Ok(()),
        }
    }
}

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
    let (mut parent_id, mut check) = (None, RunCheck::default());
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
        let fault_bound = shared.verifier.get_fault_bound(header.epoch)?;
        let max_end = offset.saturating_add(MAX_FINAL_BLOCK_BYTES);
        if !extend_frame(context, peer, &mut frame, length, max_end).await? {
            break;
        }
        let verify_body = move || match decode_at::<FinalBlock>(&frame, offset)? {
            (block, end) if block.block.has_matching_body() => {
                check.add_block(&block.block, offset, fault_bound)?;
                Ok((frame, end, check))
            }
            _ => Err(PeerError::from(FinalityError::WrongBody(header.height))),
        };
        (frame, offset, check) = run_blocking(context, verify_body).await??;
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
