//! The initial contents of a contract's memory.

use crate::to_usize;

/// The bytes from the first to the last data segment. All other bytes are zero.
pub(crate) struct MemoryImage {
    offset: usize,
    bytes: Vec<u8>,
}

impl MemoryImage {
    /// Applies validated `(offset, bytes)` segments in order, as instantiation does.
    pub fn new(segments: &[(u32, &[u8])]) -> Self {
        let offset = segments
            .iter()
            .map(|(offset, _)| to_usize(*offset))
            .min()
            .unwrap_or(0);
        let mut bytes = Vec::new();
        for (segment_offset, segment) in segments {
            let start = to_usize(*segment_offset).saturating_sub(offset);
            let end = start.saturating_add(segment.len());
            bytes.resize(bytes.len().max(end), 0);
            bytes[start..end].copy_from_slice(segment);
        }
        Self { offset, bytes }
    }

    pub fn get_size_bytes(&self) -> usize {
        self.bytes.len()
    }

    /// Overwrites every byte of `memory`, which has the module's initial size.
    pub fn restore_memory(&self, memory: &mut [u8]) {
        let (prefix, rest) = memory.split_at_mut(self.offset);
        let (data, suffix) = rest.split_at_mut(self.bytes.len());
        // Compilers put the stack just below the data, so this order leaves both in the L1 cache.
        suffix.fill(0);
        prefix.fill(0);
        data.copy_from_slice(&self.bytes);
    }
}
