//! The consensus journal's storage, on a file system that a power loss can tear.

use std::ops::RangeInclusive;
use std::sync::Arc;

use commonware_runtime::{
    Blob, BlobVersion, BufMut, Clock, Error, Handle, IoBufs, IoBufsMut, ReadOptions, Storage,
    WriteOptions,
};
use meterchain_storage::FileSystem;
use meterchain_storage::file_system::File;

use super::ProcessContext;
use crate::machine::Machine;

pub(crate) struct SimulatedBlob {
    file: Arc<dyn File>,
    machine: Arc<Machine>,
}

fn get_file_name(partition: &str, name: &[u8]) -> String {
    format!("{partition}/{}", hex::encode(name))
}

impl Storage for ProcessContext {
    type Blob = SimulatedBlob;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(SimulatedBlob, u64, BlobVersion), Error> {
        let (directory, file_name) = (
            self.machine.get_disk().consensus,
            get_file_name(partition, name),
        );
        let file = directory
            .open_file(&file_name)
            .or_else(|_| directory.create_file(&file_name))?;
        // `Storage` promises that whatever is readable after an open is durable.
        file.sync()?;
        directory.sync_directory()?;
        let length = file.get_length()?;
        Ok((
            SimulatedBlob {
                file,
                machine: self.machine.clone(),
            },
            length,
            *versions.end(),
        ))
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        let names = match name {
            Some(name) => vec![name.to_vec()],
            None => self.scan(partition).await?,
        };
        let directory = self.machine.get_disk().consensus;
        names
            .iter()
            .try_for_each(|name| directory.remove_file(&get_file_name(partition, name)))?;
        Ok(directory.sync_directory()?)
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        let prefix = get_file_name(partition, &[]);
        let file_names = self.machine.get_disk().consensus.list_files()?;
        let names: Vec<_> = file_names
            .iter()
            .filter_map(|name| hex::decode(name.strip_prefix(&prefix)?).ok())
            .collect();
        if names.is_empty() {
            Err(Error::PartitionMissing(partition.to_owned()))
        } else {
            Ok(names)
        }
    }
}

impl Blob for SimulatedBlob {
    async fn read_at(
        &self,
        offset: u64,
        length: usize,
        _: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        let mut bytes = vec![0; length];
        self.file
            .read_at(offset, &mut bytes)
            .map_err(|_| Error::BlobInsufficientLength)?;
        Ok(bytes.into())
    }

    async fn read_at_buf(
        &self,
        offset: u64,
        length: usize,
        buffers: impl Into<IoBufsMut> + Send,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        let mut buffers = buffers.into();
        let bytes = self.read_at(offset, length, options).await?;
        // Only a single buffer can be refilled without unsafe code.
        let Some(buffer) = buffers.as_single_mut() else {
            return Ok(bytes);
        };
        buffer.clear();
        buffer.put(bytes);
        Ok(buffers)
    }

    async fn write_at(
        &self,
        offset: u64,
        bytes: impl Into<IoBufs> + Send,
        options: WriteOptions,
    ) -> Result<(), Error> {
        self.file
            .write_at(offset, bytes.into().coalesce().as_ref())?;
        if options.contains(WriteOptions::SYNC) {
            self.sync().await
        } else {
            Ok(())
        }
    }

    async fn resize(&self, length: u64) -> Result<(), Error> {
        if length > self.file.get_length()? {
            self.file.write_at(length - 1, &[0])?;
        }
        Ok(self.file.truncate(length)?)
    }

    async fn sync(&self) -> Result<(), Error> {
        self.machine
            .clock
            .sleep(self.machine.draw_sync_latency())
            .await;
        Ok(self.file.sync()?)
    }

    async fn start_sync(&self) -> Handle<()> {
        Handle::ready(self.sync().await)
    }
}
