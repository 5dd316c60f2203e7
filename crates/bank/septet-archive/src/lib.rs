//! The storage of a validator's archive, through `object_store`: a directory, or a bucket of an S3-compatible service.

mod error_bodies;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::{FutureExt as _, StreamExt as _, TryStreamExt as _, executor::block_on, future::BoxFuture};
use object_store::{
    ClientOptions, GetOptions, GetResultPayload, ObjectStore, ObjectStoreExt, RetryConfig,
    aws::{AmazonS3Builder, Checksum},
    local::LocalFileSystem,
    path::Path as ObjectPath,
    prefix::PrefixStore,
};
use septet_config::{ArchiveConfig, S3Config, S3Credentials};
use septet_store::ObjectStorage;
use std::{
    io,
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};
use tokio::{
    runtime::{Builder, Runtime},
    sync::OnceCell,
};

/// A call, with its retries, may take this long plus the time of its bytes at [`MIN_BYTES_PER_SECOND`].
const BASE_TIMEOUT: Duration = Duration::from_secs(10);
const MIN_BYTES_PER_SECOND: u64 = 1 << 20;
const MAX_RETRY_COUNT: usize = 3;
const RUNTIME_THREAD_COUNT: usize = 2;
/// Bounds the concurrent calls to a directory. A bucket needs no such threads.
const MAX_BLOCKING_THREAD_COUNT: usize = 64;
/// A directory has at most one segment for each of a million heights, unless stores with other segment sizes added theirs.
const MAX_LISTED_COUNT: usize = 1 << 20;
/// Every name that a validator writes is shorter.
const MAX_NAME_SIZE: usize = 128;
/// A listing gets the time of this many bytes, which is two minutes.
const LISTING_BYTE_COUNT: u64 = 120 * MIN_BYTES_PER_SECOND;

enum Objects {
    Bucket(Arc<dyn ObjectStore>),
    /// Resolving the path blocks while its volume hangs, so the first call does it, within its timeout.
    Directory(PathBuf, OnceCell<Arc<dyn ObjectStore>>),
}

impl Objects {
    async fn get_store(&self) -> io::Result<&dyn ObjectStore> {
        let open_store = async |path: PathBuf| {
            let result = tokio::task::spawn_blocking(move || open_directory(&path)).await?;
            result.map_err(|error| io::Error::other(format!("{error:#}")))
        };
        Ok(match self {
            Self::Bucket(store) => &**store,
            Self::Directory(path, store) => &**store.get_or_try_init(|| open_store(path.clone())).await?,
        })
    }
}

/// An [`ObjectStorage`] with its own threads, so that its transfers never occupy those of consensus.
pub struct ArchiveStorage {
    objects: Arc<Objects>,
    /// It is `None` only during the drop.
    runtime: Option<Runtime>,
}

impl ArchiveStorage {
    /// Returns the storage of the bank in `bank_directory`. It makes no request, so the storage may be unreachable.
    ///
    /// Its threads inherit the priority of the calling thread.
    pub fn open(config: &ArchiveConfig, bank_directory: &Path) -> Result<Self> {
        let objects = Arc::new(match &config.s3 {
            Some(s3) => Objects::Bucket(open_bucket(s3, &s3.read_credentials(bank_directory)?)?),
            None => Objects::Directory(config.get_directory(bank_directory), OnceCell::new()),
        });
        let mut builder = Builder::new_multi_thread();
        builder.max_blocking_threads(MAX_BLOCKING_THREAD_COUNT);
        builder.worker_threads(RUNTIME_THREAD_COUNT).thread_name("archive-io").enable_all();
        Ok(Self { objects, runtime: Some(builder.build().context("cannot start the archive's threads")?) })
    }

    fn start_call<T: Send + 'static>(
        &self,
        byte_count: u64,
        call: impl Future<Output = io::Result<T>> + Send + 'static,
    ) -> BoxFuture<'static, io::Result<T>> {
        let timeout = BASE_TIMEOUT + Duration::from_secs(byte_count / MIN_BYTES_PER_SECOND);
        let call_with_timeout = async move {
            let to_error = |_| io::Error::new(io::ErrorKind::TimedOut, format!("no response within {timeout:?}"));
            tokio::time::timeout(timeout, call).await.map_err(to_error)?
        };
        // A `JoinHandle` would use up the cooperative budget of a caller that blocks inside another runtime.
        let (task, result) = call_with_timeout.remote_handle();
        self.runtime.as_ref().expect("the runtime exists until the drop").spawn(task);
        result.boxed()
    }
}

fn open_directory(path: &Path) -> Result<Arc<dyn ObjectStore>> {
    // An object's path has no `..`, and the directory need not exist yet.
    let resolve_path = || -> Result<ObjectPath> {
        let path = std::path::absolute(path)?;
        let existing = path.ancestors().find(|ancestor| ancestor.exists()).context("no parent exists")?;
        Ok(ObjectPath::from_absolute_path(existing.canonicalize()?.join(path.strip_prefix(existing)?))?)
    };
    let prefix = resolve_path().with_context(|| format!("cannot use {} as the archive's directory", path.display()))?;
    // By default, `object_store` syncs neither a file nor its directory.
    Ok(Arc::new(PrefixStore::new(LocalFileSystem::new().with_fsync(true), prefix)))
}

/// With a key, the client never asks an instance metadata service or the environment for credentials.
fn open_bucket(config: &S3Config, credentials: &S3Credentials) -> Result<Arc<dyn ObjectStore>> {
    let builder = AmazonS3Builder::new()
        .with_client_options(ClientOptions::new().with_allow_http(true).with_timeout_disabled())
        .with_http_connector(error_bodies::TruncatingConnector)
        .with_retry(RetryConfig { max_retries: MAX_RETRY_COUNT, ..RetryConfig::default() })
        .with_checksum_algorithm(Checksum::SHA256)
        .with_endpoint(&config.endpoint)
        .with_region(&config.region)
        .with_bucket_name(&config.bucket)
        .with_access_key_id(&credentials.access_key_id)
        .with_secret_access_key(&credentials.secret_access_key);
    Ok(Arc::new(builder.build().context("the [archive.s3] table is invalid")?))
}

/// Unlike `ObjectStoreExt::get_range`, it stops reading a response that exceeds `range`.
async fn read_bounded_range(objects: &dyn ObjectStore, path: &ObjectPath, range: Range<u64>) -> io::Result<Bytes> {
    let result = match objects.get_opts(path, GetOptions::new().with_range(Some(range))).await {
        Err(error @ object_store::Error::PermissionDenied { .. }) => {
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, error));
        }
        // An empty object has no valid range, which must not look like an outage.
        Err(object_store::Error::Generic { .. }) if objects.head(path).await.is_ok_and(|object| object.size == 0) => {
            return Ok(Bytes::new());
        }
        result => result?,
    };
    let GetResultPayload::Stream(mut chunks) = result.payload else { return Ok(result.bytes().await?) };
    // `object_store` has checked that this is the requested range, up to the object's end.
    let expected_size = (result.range.end - result.range.start) as usize;
    let mut bytes = Vec::with_capacity(expected_size);
    while bytes.len() <= expected_size
        && let Some(chunk) = chunks.try_next().await?
    {
        bytes.extend_from_slice(&chunk);
    }
    if bytes.len() != expected_size {
        return Err(io::Error::other(format!("received {} bytes, expected {expected_size}", bytes.len())));
    }
    Ok(bytes.into())
}

impl ObjectStorage for ArchiveStorage {
    fn write_object(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        let objects = self.objects.clone();
        let path = ObjectPath::from(name);
        let byte_count = bytes.len() as u64;
        let put_object = async move { Ok(objects.get_store().await?.put(&path, bytes.into()).await?) };
        block_on(self.start_call(byte_count, put_object)).map(drop)
    }

    fn list_objects(&self, directory: &str) -> io::Result<Vec<String>> {
        let objects = self.objects.clone();
        let prefix = ObjectPath::from(directory);
        block_on(self.start_call(LISTING_BYTE_COUNT, async move {
            let names = objects.get_store().await?.list(Some(&prefix)).map_ok(|object| object.location.to_string());
            let is_short = |name: &String| std::future::ready(name.len() <= MAX_NAME_SIZE);
            Ok(names.take(MAX_LISTED_COUNT).try_filter(is_short).try_collect().await?)
        }))
    }

    fn start_read(&self, name: &str, range: Range<u64>) -> BoxFuture<'static, io::Result<Bytes>> {
        let objects = self.objects.clone();
        let path = ObjectPath::from(name);
        self.start_call(range.end - range.start, async move {
            read_bounded_range(objects.get_store().await?, &path, range).await
        })
    }
}

impl Drop for ArchiveStorage {
    /// Dropping a runtime waits for its calls, which panics inside another runtime.
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}
