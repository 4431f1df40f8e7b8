//! The thread that joins the ranges of the history, fetches the calls of digests, and fills the gaps on a
//! node that keeps every block.

use std::io;
use std::sync::{Arc, OnceLock};

use meterchain_api::Api;
use meterchain_network::{Network, Runtime};
use meterchain_node::PeerBackfill;
use meterchain_storage::{HistoryStore, TopicSource};
use meterchain_types::LocalFault;
use tokio::runtime::Handle;

use super::start_thread;

pub(crate) struct Backfiller<E> {
    pub context: E,
    /// The Tokio runtime of `context`.
    pub runtime: Handle,
    /// It is set once the node runs.
    pub network: Arc<OnceLock<Network>>,
    pub history: HistoryStore,
    pub api: Api,
}

impl<E: Runtime> Backfiller<E> {
    /// From now on a node that keeps every block is ready only with all that its peers have. Without
    /// `has_seeds`, it knows of no such peer until one answers.
    pub fn start_thread(self, has_seeds: bool) -> io::Result<()> {
        let Self {
            context,
            runtime,
            network,
            history,
            api,
        } = self;
        if has_seeds && history.keeps_all_blocks() {
            history.set_required_height(0);
        }
        let mut backfill = PeerBackfill::new(context, history.clone());
        let step = move || {
            let topics = api.get_topic_source();
            let (Some(network), Some(first_height)) = (network.get(), history.get_first_height()?)
            else {
                return Ok(false);
            };
            if backfill.is_call_search_due() {
                runtime.block_on(backfill.fetch_digest_calls(network, || api.is_stale()))?;
                copy_archived_calls(&history);
            }
            if topics.get_height() < first_height {
                return Ok(false);
            }
            // Each step is attempted even if another one fails.
            let joining = history.join_earlier_blocks(Some(&topics));
            runtime.block_on(backfill.prove_ranges(network))?;
            let mut has_added = false;
            if history.keeps_all_blocks() {
                let step = backfill.run_step(network, Some(&topics), || api.is_stale());
                // An archive prunes nothing, so the peers come first.
                let result = runtime.block_on(step);
                while history.copy_archived_blocks(Some(&topics))? {}
                has_added = result?;
            }
            Ok(has_added || joining.map(|()| false)?)
        };
        start_thread(None, "backfill", "cannot add earlier blocks", step)
    }
}

/// Copies the calls of the missing digests out of archived blocks, until the archive fails.
fn copy_archived_calls(history: &HistoryStore) {
    let archived = history.with_archive();
    for id in history.list_missing_digests() {
        let copy_calls = || {
            let calls = archived.read_digest_calls(id)?;
            calls
                .map(|calls| history.add_missing_calls(&calls))
                .transpose()
        };
        match copy_calls() {
            Ok(_) | Err(LocalFault::LostBlocks { .. }) => {}
            Err(fault) => return tracing::warn!(%id, %fault, "cannot copy archived owed calls"),
        }
    }
}
