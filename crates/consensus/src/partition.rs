//! What the journals and the voting record share in their use of the runtime's storage.

use std::num::NonZeroUsize;

use commonware_runtime::buffer::paged::CacheRef;
use commonware_runtime::{Error as RuntimeError, Storage};
use commonware_utils::{NZU16, NZUsize};

/// The size of the journal's read buffer, and of the write buffer of each view.
pub(crate) const BUFFER_BYTES: NonZeroUsize = NZUsize!(16 << 10);

pub(crate) fn create_page_cache() -> CacheRef {
    // With its 12-byte checksum record, a page fills one 4 KiB disk block.
    CacheRef::new(NZU16!(4_084), NZUsize!(16))
}

pub(crate) async fn remove_partition(
    context: &impl Storage,
    partition: &str,
) -> Result<(), RuntimeError> {
    match context.remove(partition, None).await {
        Err(RuntimeError::PartitionMissing(_)) => Ok(()),
        result => result,
    }
}

pub(crate) fn is_corruption(error: &RuntimeError) -> bool {
    matches!(
        error,
        RuntimeError::BlobCorrupt(..)
            | RuntimeError::InvalidChecksum
            | RuntimeError::BlobInsufficientLength
    )
}
