//! The runtime's storage interface on a [`MemoryDisk`](septet_store::MemoryDisk).

use std::{io, ops::RangeInclusive, sync::Arc};

use commonware_runtime::{
    Blob, BlobVersion, Clock as _, Error, Handle, IoBufs, IoBufsMut, ReadOptions, Storage, Supervisor as _,
    WriteOptions,
};
use septet_store::{Disk as _, DiskFile};

use super::SimulatedContext;

impl Storage for SimulatedContext {
    type Blob = Arc<SimulatedBlob>;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(Self::Blob, u64, BlobVersion), Error> {
        let (disk, path) = (&self.resources.disk, format_path(partition, name));
        let file = match disk.open_file(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                let file = disk.create_file(&path)?;
                disk.sync_directory()?;
                file
            }
            result => result?,
        };
        let size = file.get_size()?;
        Ok((Arc::new(SimulatedBlob { context: self.child("blob"), file }), size, *versions.end()))
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        let names = match name {
            Some(name) => vec![name.to_vec()],
            None => self.scan(partition).await?,
        };
        for name in names {
            self.resources.disk.remove_file(&format_path(partition, &name))?;
        }
        Ok(self.resources.disk.sync_directory()?)
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        let (paths, prefix) = (self.resources.disk.list_files()?, format_path(partition, &[]));
        let names: Vec<_> = paths.iter().filter_map(|path| hex::decode(path.strip_prefix(&prefix)?).ok()).collect();
        if names.is_empty() { Err(Error::PartitionMissing(partition.into())) } else { Ok(names) }
    }
}

fn format_path(partition: &str, name: &[u8]) -> String {
    format!("{partition}/{}", hex::encode(name))
}

pub struct SimulatedBlob {
    context: SimulatedContext,
    file: Box<dyn DiskFile>,
}

impl Blob for SimulatedBlob {
    async fn read_at_buf(
        &self,
        offset: u64,
        length: usize,
        buffers: impl Into<IoBufsMut> + Send,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        Ok(septet_link::delegation::fill_buffers(buffers.into(), self.read_at(offset, length, options).await?))
    }

    async fn read_at(&self, offset: u64, length: usize, _: ReadOptions) -> Result<IoBufsMut, Error> {
        let mut bytes = vec![0; length];
        self.file.read_at(offset, &mut bytes).map_err(|_| Error::BlobInsufficientLength)?;
        Ok(bytes.into())
    }

    async fn write_at(
        &self,
        offset: u64,
        buffers: impl Into<IoBufs> + Send,
        options: WriteOptions,
    ) -> Result<(), Error> {
        self.file.write_at(offset, buffers.into().coalesce().as_ref())?;
        if options.contains(WriteOptions::SYNC) { self.sync().await } else { Ok(()) }
    }

    async fn resize(&self, length: u64) -> Result<(), Error> {
        Ok(self.file.set_size(length)?)
    }

    async fn sync(&self) -> Result<(), Error> {
        let duration = self.context.resources.conditions.lock().sync_duration;
        self.context.sleep(duration).await;
        if *self.context.resources.is_disk_blocked.lock() {
            return std::future::pending().await;
        }
        Ok(self.file.sync_data()?)
    }

    async fn start_sync(&self) -> Handle<()> {
        Handle::ready(self.sync().await)
    }
}
