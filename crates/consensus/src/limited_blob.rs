//! Journal files that obey the sync limit of [`meterchain_platform::injected_faults`].

use commonware_runtime::{Blob, Error, Handle, IoBufs, IoBufsMut, ReadOptions, WriteOptions};
use meterchain_platform::injected_faults::SYNC_LIMIT;
use meterchain_transport::wait_for_limit;

pub struct LimitedBlob<B>(pub(crate) B);

impl<B: Blob> Blob for LimitedBlob<B> {
    async fn read_at_buf(
        &self,
        offset: u64,
        length: usize,
        buffers: impl Into<IoBufsMut> + Send,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        self.0.read_at_buf(offset, length, buffers, options).await
    }

    async fn read_at(
        &self,
        offset: u64,
        length: usize,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        self.0.read_at(offset, length, options).await
    }

    async fn write_at(
        &self,
        offset: u64,
        bytes: impl Into<IoBufs> + Send,
        options: WriteOptions,
    ) -> Result<(), Error> {
        if options.contains(WriteOptions::SYNC) {
            wait_for_limit(SYNC_LIMIT.reserve(1)).await;
        }
        self.0.write_at(offset, bytes, options).await
    }

    async fn resize(&self, length: u64) -> Result<(), Error> {
        self.0.resize(length).await
    }

    async fn sync(&self) -> Result<(), Error> {
        wait_for_limit(SYNC_LIMIT.reserve(1)).await;
        self.0.sync().await
    }

    async fn start_sync(&self) -> Handle<()> {
        wait_for_limit(SYNC_LIMIT.reserve(1)).await;
        self.0.start_sync().await
    }
}
