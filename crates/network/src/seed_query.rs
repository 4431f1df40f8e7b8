//! Asks the seeds for blocks outside the network layer, so that a node can tell which branch they
//! follow before it starts, and can repair its history.

use std::ops::RangeInclusive;
use std::time::Duration;

use futures::future::join_all;
use meterchain_types::{FinalBlock, Hash, Version};

use crate::connection::{FrameReader, FrameWriter};
use crate::error::PeerError;
use crate::message::{Hello, Message, PeerStatus};
use crate::peer::{
    MAX_ROUND_TRIP, RESPONSE_TIMEOUT, exchange_hellos, open_connection, read_status,
};
use crate::runtime::run_with_timeout;
use crate::{NetworkConfig, Runtime};

/// A query takes four round trips.
const QUERY_TIMEOUT: Duration = MAX_ROUND_TRIP.saturating_mul(4);

/// What a seed says about one height. It is not verified.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SeedAnswer {
    /// The height and the id of its final block there, or of its last one if that is lower.
    Block(u64, Hash),
    /// Its chain is longer, but it does not store that block.
    NotStored,
}

/// Returns the answer about `height` of each seed that gives one.
pub async fn fetch_seed_headers<E: Runtime>(
    context: &E,
    config: &NetworkConfig,
    height: u64,
) -> Vec<SeedAnswer> {
    let queries = config.seed_addresses.iter().map(async |address| {
        let query = fetch_header(context, config, address, height);
        (run_with_timeout(context, QUERY_TIMEOUT, query)
            .await
            .flatten())
        .inspect_err(|error| tracing::debug!(address, %error, "a seed gave no header"))
    });
    Vec::from_iter(join_all(queries).await.into_iter().flatten())
}

impl NetworkConfig {
    /// Returns unverified blocks of the seed at `address`, from the start of `heights`. They can end
    /// before or after `heights`.
    pub async fn fetch_seed_blocks<E: Runtime>(
        &self,
        context: &E,
        address: &str,
        heights: RangeInclusive<u64>,
    ) -> Result<Vec<FinalBlock>, String> {
        let query = async {
            let connecting = connect_to_seed(context, self, address);
            let (connection, _) = run_with_timeout(context, QUERY_TIMEOUT, connecting).await??;
            request_blocks(context, self, connection, heights).await
        };
        query.await.map_err(|error| error.to_string())
    }
}

type Connection<E> = (FrameReader<E>, FrameWriter<E>);

async fn connect_to_seed<E: Runtime>(
    context: &E,
    config: &NetworkConfig,
    address: &str,
) -> Result<(Connection<E>, PeerStatus), PeerError> {
    let (mut reader, mut writer) =
        open_connection(context, config, address, MAX_ROUND_TRIP).await?;
    let hello = Hello {
        version: Version,
        chain_id: config.chain_id,
        node_id: 0,
        node_name: config.node_name.clone(),
        address: config.get_advertised_address(),
        is_producer: false,
    };
    if (exchange_hellos(context, &mut reader, &mut writer, hello, MAX_ROUND_TRIP).await?).chain_id
        != config.chain_id
    {
        return Err(PeerError::Unexpected("a node of this chain"));
    }
    let (status, _) = read_status(context, &mut reader, MAX_ROUND_TRIP).await?;
    Ok(((reader, writer), *status))
}

async fn request_blocks<E: Runtime>(
    context: &E,
    config: &NetworkConfig,
    (mut reader, mut writer): Connection<E>,
    heights: RangeInclusive<u64>,
) -> Result<Vec<FinalBlock>, PeerError> {
    let (first_height, last_height) = heights.into_inner();
    let request = Message::GetBlocks {
        first_height,
        last_height,
    };
    writer.write_frame(context, request.to_frame()).await?;
    match (reader.read_message(context, config.limits.max_frame_bytes, RESPONSE_TIMEOUT)).await? {
        Message::Blocks(blocks) => Ok(blocks),
        _ => Err(PeerError::Declined),
    }
}

async fn fetch_header<E: Runtime>(
    context: &E,
    config: &NetworkConfig,
    address: &str,
    height: u64,
) -> Result<SeedAnswer, PeerError> {
    let (connection, status) = connect_to_seed(context, config, address).await?;
    let last_header = status.certified.ok_or(PeerError::Declined)?.header;
    if last_header.height <= height {
        return Ok(SeedAnswer::Block(last_header.height, last_header.id()));
    }
    // The oldest stored block also names its parent.
    let stored_height = height.max(status.first_height);
    if stored_height > height.saturating_add(1).min(status.stored_height) {
        return Ok(SeedAnswer::NotStored);
    }
    let blocks = request_blocks(context, config, connection, stored_height..=stored_height).await?;
    (blocks.into_iter().map(|block| block.block.header))
        .find(|header| header.height == stored_height)
        .map(|header| match stored_height == height {
            true => SeedAnswer::Block(height, header.id()),
            false => SeedAnswer::Block(height, header.parent_id),
        })
        .ok_or(PeerError::Unexpected("the requested block"))
}
