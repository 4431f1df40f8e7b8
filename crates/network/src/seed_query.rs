//! Asks the seeds for a block before the network layer starts, so that a node can tell which
//! branch they follow.

use std::time::Duration;

use futures::future::join_all;
use meterchain_types::{Hash, Version};

use crate::error::PeerError;
use crate::message::{Hello, Message};
use crate::peer::{RESPONSE_TIMEOUT, exchange_hellos, open_connection, read_status};
use crate::runtime::run_with_timeout;
use crate::{NetworkConfig, Runtime};

const QUERY_TIMEOUT: Duration = Duration::from_secs(15);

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

async fn fetch_header<E: Runtime>(
    context: &E,
    config: &NetworkConfig,
    address: &str,
    height: u64,
) -> Result<SeedAnswer, PeerError> {
    let (mut reader, mut writer) = open_connection(context, config, address).await?;
    let hello = Hello {
        version: Version,
        chain_id: config.chain_id,
        node_id: 0,
        node_name: config.node_name.clone(),
        address: config.get_advertised_address(),
        is_producer: false,
    };
    if (exchange_hellos(context, &mut reader, &mut writer, hello).await?).chain_id
        != config.chain_id
    {
        return Err(PeerError::Unexpected("a node of this chain"));
    }
    let (status, _) = read_status(context, &mut reader).await?;
    let last_header = status.certified.ok_or(PeerError::Declined)?.header;
    if last_header.height <= height {
        return Ok(SeedAnswer::Block(last_header.height, last_header.id()));
    }
    // The oldest stored block also names its parent.
    let stored_height = height.max(status.first_height);
    if stored_height > height.saturating_add(1).min(status.stored_height) {
        return Ok(SeedAnswer::NotStored);
    }
    let request = Message::GetBlocks {
        first_height: stored_height,
        last_height: stored_height,
    };
    writer.write_frame(context, request.to_frame()).await?;
    match (reader.read_message(context, config.limits.max_frame_bytes, RESPONSE_TIMEOUT)).await? {
        Message::Blocks(blocks) => (blocks.into_iter().map(|block| block.block.header))
            .find(|header| header.height == stored_height)
            .map(|header| match stored_height == height {
                true => SeedAnswer::Block(height, header.id()),
                false => SeedAnswer::Block(height, header.parent_id),
            })
            .ok_or(PeerError::Unexpected("the requested block")),
        _ => Err(PeerError::Declined),
    }
}
