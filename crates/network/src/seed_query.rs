//! Asks the seeds outside the network layer, so that a node can learn their incarnation before it
//! starts, and can repair its history.

use std::ops::RangeInclusive;
use std::time::Duration;

use futures::future::join_all;
use meterchain_storage::{HistoryStore, SignedLineage, TrustAnchor};
use meterchain_types::{FinalBlock, Incarnation};

use crate::connection::{FrameReader, FrameWriter};
use crate::error::PeerError;
use crate::message::{Hello, Message, PeerStatus};
use crate::peer::{
    MAX_ROUND_TRIP, RESPONSE_TIMEOUT, exchange_hellos, open_connection, read_lineage, read_status,
};
use crate::runtime::run_with_timeout;
use crate::shared::get_highest_incarnation;
use crate::{NetworkConfig, Runtime};

/// A query takes four round trips.
const QUERY_TIMEOUT: Duration = MAX_ROUND_TRIP.saturating_mul(4);

/// What a seed reports in its handshake.
#[derive(Clone, Debug)]
pub struct SeedAnswer {
    /// The unverified height of its highest final block.
    pub final_height: u64,
    /// The unverified height from which it can serve every block.
    pub first_height: u64,
    /// Its verified lineage, unless that is empty.
    pub signed_lineage: Option<SignedLineage>,
}

impl SeedAnswer {
    /// Returns the seed's incarnation.
    pub fn get_incarnation(&self) -> Incarnation {
        let signed = self.signed_lineage.as_ref();
        signed.map_or_else(Incarnation::default, |signed| {
            signed.lineage().get_current()
        })
    }
}

/// Returns the answer of each seed that gives a valid one.
pub async fn query_seeds<E: Runtime>(
    context: &E,
    config: &NetworkConfig,
    anchor: &TrustAnchor,
) -> Vec<SeedAnswer> {
    let queries = config.seed_addresses.iter().map(async |address| {
        let query = query_seed(context, config, anchor, address);
        (run_with_timeout(context, QUERY_TIMEOUT, query)
            .await
            .flatten())
        .inspect_err(|error| tracing::debug!(address, %error, "a seed gave no answer"))
    });
    Vec::from_iter(join_all(queries).await.into_iter().flatten())
}

impl NetworkConfig {
    /// Returns unverified blocks of the seed at `address`, from the start of `heights`. They can end
    /// before or after `heights`. The seed must be in the incarnation of `history`.
    pub async fn fetch_seed_blocks<E: Runtime>(
        &self,
        context: &E,
        address: &str,
        history: &HistoryStore,
        heights: RangeInclusive<u64>,
    ) -> Result<Vec<FinalBlock>, String> {
        let query = async {
            let connecting =
                connect_to_seed(context, self, address, get_highest_incarnation(history));
            let (connection, ..) = run_with_timeout(context, QUERY_TIMEOUT, connecting).await??;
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
    incarnation: Incarnation,
) -> Result<(Connection<E>, Hello, PeerStatus), PeerError> {
    let (mut reader, mut writer) =
        open_connection(context, config, address, MAX_ROUND_TRIP).await?;
    let hello = Hello {
        incarnation,
        chain_id: config.chain_id,
        node_id: 0,
        node_name: config.node_name.clone(),
        address: config.get_advertised_address(),
        is_producer: false,
    };
    let hello = exchange_hellos(context, &mut reader, &mut writer, hello, MAX_ROUND_TRIP).await?;
    if hello.chain_id != config.chain_id {
        return Err(PeerError::Unexpected("a node of this chain"));
    }
    let (status, _) = read_status(context, &mut reader, MAX_ROUND_TRIP).await?;
    Ok(((reader, writer), hello, *status))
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

async fn query_seed<E: Runtime>(
    context: &E,
    config: &NetworkConfig,
    anchor: &TrustAnchor,
    address: &str,
) -> Result<SeedAnswer, PeerError> {
    // A seed proves any incarnation but this one.
    let connecting = connect_to_seed(context, config, address, Incarnation::default());
    let ((mut reader, _writer), hello, status) = connecting.await?;
    let mut signed_lineage = None;
    if hello.incarnation.number > 0 {
        let signed = read_lineage(context, &mut reader).await?;
        (signed.verify(anchor)).map_err(|_| PeerError::Unexpected("a valid lineage"))?;
        signed_lineage = Some(signed);
    }
    Ok(SeedAnswer {
        final_height: status.certified.map_or(0, |tip| tip.header.height),
        first_height: status.first_height,
        signed_lineage,
    })
}
