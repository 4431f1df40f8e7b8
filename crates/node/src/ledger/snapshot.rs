//! Moves the ledger to an imported snapshot.

use meterchain_storage::snapshot::StagedSnapshot;
use tokio::sync::oneshot;

use super::Ledger;
use super::tree::BlockTree;
use crate::committer::Commit;

impl Ledger {
    /// Installs `snapshot` unless replay has reached its height meanwhile.
    pub(super) async fn install_snapshot(&mut self, snapshot: StagedSnapshot) {
        if snapshot.block().block.header.height <= self.tree.final_state().header.height {
            return;
        }
        let (reply, installed) = oneshot::channel();
        // A committer that has stopped reports its own fault, which ends this task.
        let _ = self
            .services
            .committer
            .send(Commit::Snapshot { snapshot, reply })
            .await;
        if let Ok(state) = installed.await {
            let final_headers = vec![state.header.clone()];
            self.tree = BlockTree::new(state, final_headers);
        }
    }
}
