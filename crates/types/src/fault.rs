//! Failures of this node that say nothing about a block or a transaction.

/// A local failure. The node stops or retries; it never turns one into a verdict.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LocalFault {
    /// A read, write or sync failed.
    #[error("storage failure: {0}")]
    Storage(String),
    /// Stored data fails its checksum or does not decode.
    #[error("corrupt data: {0}")]
    Corruption(String),
    /// The archive is unreachable, or lacks intact blocks of this node's chain.
    #[error("archive: {0}")]
    Archive(String),
    /// The answer needs blocks that the archive records as lost.
    #[error("the blocks directly before height {next_height} are lost")]
    LostBlocks {
        /// The first height after them.
        next_height: u64,
    },
    /// A gateway has no proof for a read.
    #[error("gateway: {0}")]
    Upstream(String),
    /// The contract engine could not compile code or allocate memory.
    #[error("contract engine failure: {0}")]
    Engine(String),
    /// The chain uses rules that this build does not implement.
    #[error(
        "upgrade required: protocol version {required} activates at height {height}, and this build supports version {supported}"
    )]
    UpgradeRequired {
        /// The first height under the new rules.
        height: u64,
        /// The chain's version.
        required: u32,
        /// This build's newest version.
        supported: u32,
    },
}
