//! Asks the seeds for a block before the network layer starts, so that a node can tell which
//! branch they follow.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use meterchain_types::{SignedHeader, Version};

use crate::error::PeerError;
use crate::message::{Hello, Message};
use crate::peer::{RESPONSE_TIMEOUT, exchange_hellos, open_connection, read_status};
use crate::runtime::run_with_timeout;
use crate::{NetworkConfig, Runtime};

const QUERY_TIMEOUT: Duration = Duration::from_secs(15);

/// Returns, for each seed that answers, its final header at `height`, or its last one if that is
/// lower. The headers are not verified.
pub async fn fetch_seed_headers<E: Runtime>(
    context: &E,
    config: &NetworkConfig,
    height: u64,
) -> Vec<Arc<SignedHeader>> {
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
) -> Result<Arc<SignedHeader>, PeerError> {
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
        return Ok(last_header);
    }
    let request = Message::GetBlocks {
        first_height: height,
        last_height: height,
    };
    writer.write_frame(context, request.to_frame()).await?;
    match (reader.read_message(context, config.limits.max_frame_bytes, RESPONSE_TIMEOUT)).await? {
        Message::Blocks(blocks) => (blocks.into_iter().map(|block| block.block.header))
            .find(|header| header.height == height)
            .ok_or(PeerError::Unexpected("the requested block")),
        _ => Err(PeerError::Declined),
    }
}
