//! A peer's proof of a higher incarnation, which the node verifies.

use meterchain_storage::SignedLineage;
use tokio::sync::oneshot;

/// Dropping it refuses the lineage.
pub struct LineageOffer {
    /// The peer's relay address.
    pub address: String,
    /// The unverified proof.
    pub signed_lineage: SignedLineage,
    /// The handshake waits for the verdict, so that a node which asks its seeds before it fetches
    /// blocks gets none of an abandoned branch.
    pub(crate) acceptance: oneshot::Sender<()>,
}

impl LineageOffer {
    /// Returns the lineage. The handshake then never ends, because the node restarts.
    pub fn accept(self) -> SignedLineage {
        let _ = self.acceptance.send(());
        self.signed_lineage
    }
}
