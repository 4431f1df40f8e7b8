//! The thread that joins the ranges of the history, and fills its gaps on a node that keeps every block.

use std::io;
use std::sync::{Arc, OnceLock};

use meterchain_api::Api;
use meterchain_network::{Network, Runtime};
use meterchain_node::PeerBackfill;
use meterchain_storage::{HistoryStore, TopicSource};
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
            if topics.get_height() < first_height {
                return Ok(false);
            }
            // Each step is attempted even if another one fails.
            let joining = history.join_earlier_blocks(Some(&topics));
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
