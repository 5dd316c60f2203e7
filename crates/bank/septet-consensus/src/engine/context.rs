//! The runtime context of the consensus engine, with [`EngineClock`] for time and memory for storage.
//!
//! The engine waits for its journal to sync after every vote and certificate. Here that journal is in memory, and the
//! validator's own log provides the durability: it withholds each message until the preceding records are synced.

use std::{
    collections::BTreeMap,
    ops::RangeInclusive,
    sync::Arc,
    time::{Duration, SystemTime},
};

use commonware_runtime::{
    Blob, BlobVersion, Clock, Error, Handle, IoBufs, IoBufsMut, ReadOptions, Storage, WriteOptions,
};
use parking_lot::Mutex;
use septet_link::Environment;

use super::clock::EngineClock;

pub struct EngineContext<E> {
    inner: E,
    resources: Arc<Resources<E>>,
}

struct Resources<E> {
    clock: Arc<EngineClock<E>>,
    /// The blobs of the engine's only partition.
    blobs: Mutex<BTreeMap<Vec<u8>, MemoryBlob>>,
}

impl<E> EngineContext<E> {
    pub fn new(inner: E, clock: Arc<EngineClock<E>>) -> Self {
        Self { inner, resources: Arc::new(Resources { clock, blobs: Mutex::default() }) }
    }
}

septet_link::delegate_context_traits!([E: Environment] EngineContext<E>);

impl<E: Environment> Clock for EngineContext<E> {
    fn current(&self) -> SystemTime {
        self.resources.clock.get_time()
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<E> {
        self.sleep_until(self.current() + duration)
    }

    fn sleep_until(&self, deadline: SystemTime) -> impl Future<Output = ()> + Send + 'static + use<E> {
        EngineClock::sleep_until(self.resources.clock.clone(), deadline)
    }
}

impl<E: Environment> Storage for EngineContext<E> {
    type Blob = MemoryBlob;

    async fn open_versioned(
        &self,
        _partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(MemoryBlob, u64, BlobVersion), Error> {
        let blob = self.resources.blobs.lock().entry(name.to_vec()).or_default().clone();
        let size = blob.0.lock().len() as u64;
        Ok((blob, size, *versions.end()))
    }

    async fn remove(&self, _partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        self.resources.blobs.lock().retain(|blob_name, _| name.is_some_and(|name| name != blob_name));
        Ok(())
    }

    async fn scan(&self, _partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        Ok(self.resources.blobs.lock().keys().cloned().collect())
    }
}

/// A [`Blob`] in memory. Clones share the content, and syncing does nothing.
#[derive(Clone, Default)]
pub struct MemoryBlob(Arc<Mutex<Vec<u8>>>);

impl Blob for MemoryBlob {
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
        let range = offset as usize..offset as usize + length;
        self.0.lock().get(range).map(|bytes| bytes.to_vec().into()).ok_or(Error::BlobInsufficientLength)
    }

    async fn write_at(&self, offset: u64, buffers: impl Into<IoBufs> + Send, _: WriteOptions) -> Result<(), Error> {
        let bytes = buffers.into().coalesce();
        let end = offset as usize + bytes.len();
        let mut content = self.0.lock();
        if content.len() < end {
            content.resize(end, 0);
        }
        content[offset as usize..end].copy_from_slice(bytes.as_ref());
        Ok(())
    }

    async fn resize(&self, length: u64) -> Result<(), Error> {
        self.0.lock().resize(length as usize, 0);
        Ok(())
    }

    async fn sync(&self) -> Result<(), Error> {
        Ok(())
    }

    async fn start_sync(&self) -> Handle<()> {
        Handle::ready(Ok(()))
    }
}
