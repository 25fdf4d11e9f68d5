//! Archives in a directory or an S3-compatible store. Requests run on threads of their own, so they delay no client.
//!
//! Invariant: only the credentials of a [`Location`] are used, never those of the environment or of a metadata service.

use bytes::Bytes;
use coppicedb_backup::{Archive, BackupError, Location, ObjectInfo, Result, S3Access};
use futures_util::{StreamExt, TryStreamExt, stream::BoxStream};
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{Error, GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt, RetryConfig};
use std::sync::{Arc, LazyLock, Mutex};
use std::{collections::VecDeque, ops::Range, time::Duration};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::Semaphore;

const THREAD_COUNT: usize = 2;
/// The callers retry too, and report a failure meanwhile.
const RETRY_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_CACHED_CLIENT_COUNT: usize = 4;
/// It is above the S3 client's own timeout. A listing has this time for each batch.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(45);
const LISTING_BATCH_COUNT: usize = 1_000;
/// A request that a volume blocks keeps its thread after its timeout. This limit leaves threads for other locations.
const MAX_REQUEST_COUNT: usize = 100;

static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let runtime = Builder::new_multi_thread().worker_threads(THREAD_COUNT).thread_name("archive").enable_all().build();
    runtime.expect("cannot create an event loop")
});
/// The latest clients, which keep their connections.
static CLIENTS: Mutex<VecDeque<ObjectArchive>> = Mutex::new(VecDeque::new());

/// The client of one [`Location`].
#[derive(Clone)]
pub struct ObjectArchive {
    location: Location,
    store: Arc<dyn ObjectStore>,
    request_permits: Arc<Semaphore>,
    request_timeout: Duration,
}

#[allow(deprecated, reason = "the provider is deprecated only because it has no post-quantum key exchange")]
fn open_bucket(bucket_and_prefix: &str, access: &S3Access) -> object_store::Result<Arc<dyn ObjectStore>> {
    tokio_rustls::rustls::crypto::ring::default_provider().install_default().ok();
    let (bucket, prefix) = bucket_and_prefix.split_once('/').unwrap_or((bucket_and_prefix, ""));
    let mut builder = AmazonS3Builder::new()
        .with_bucket_name(bucket)
        .with_region(&access.region)
        .with_access_key_id(&access.access_key_id)
        .with_secret_access_key(&access.secret_access_key)
        .with_retry(RetryConfig { retry_timeout: RETRY_TIMEOUT, ..RetryConfig::default() });
    if let Some(endpoint) = &access.endpoint {
        builder = builder.with_endpoint(endpoint).with_allow_http(endpoint.starts_with("http://"));
    }
    Ok(Arc::new(PrefixStore::new(builder.build()?, Path::parse(prefix)?)))
}

fn open_directory(path: &str) -> object_store::Result<Arc<dyn ObjectStore>> {
    Ok(Arc::new(PrefixStore::new(LocalFileSystem::new().with_fsync(true), Path::parse(path)?)))
}

/// The library builds a URL from these parts without checking them.
fn has_valid_address(bucket_and_prefix: &str, access: &S3Access) -> bool {
    let is_name = |text: &str| {
        !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._-".contains(&byte))
    };
    let is_endpoint = |text: &String| {
        text.bytes().all(|byte| byte.is_ascii_graphic())
            && reqwest::Url::parse(text).is_ok_and(|url| matches!(url.scheme(), "http" | "https"))
    };
    bucket_and_prefix.split('/').next().is_some_and(is_name)
        && is_name(&access.region)
        && access.access_key_id.bytes().all(|byte| byte.is_ascii_graphic())
        && access.endpoint.as_ref().is_none_or(is_endpoint)
}

impl ObjectArchive {
    /// Returns a client, without any request.
    pub fn open(location: &Location) -> Result<Self> {
        let mut clients = CLIENTS.lock().expect("a panic ends the process");
        if let Some(client) = clients.iter().find(|client| client.location == *location) {
            return Ok(client.clone());
        }
        let create_error = |problem: &str| BackupError::Permanent(format!("{}: {problem}", location.url));
        let store = match (location.url.split_once("://"), &location.s3_access) {
            (Some(("file", path)), _) if path.starts_with('/') => open_directory(path),
            (Some(("s3", path)), Some(access)) if has_valid_address(path, access) => open_bucket(path, access),
            (Some(("s3", _)), _) => return Err(create_error("the bucket, region, endpoint or access key is invalid")),
            _ => return Err(create_error("expected file:///ABSOLUTE/PATH or s3://BUCKET/PREFIX")),
        };
        let client = Self {
            location: location.clone(),
            store: store.map_err(|error| create_error(&error.to_string()))?,
            request_permits: Arc::new(Semaphore::new(MAX_REQUEST_COUNT)),
            request_timeout: REQUEST_TIMEOUT,
        };
        clients.push_front(client.clone());
        clients.truncate(MAX_CACHED_CLIENT_COUNT);
        Ok(client)
    }

    async fn run_request<T: Send + 'static, F: Future<Output = object_store::Result<T>> + Send + 'static>(
        &self,
        name: &str,
        create_request: impl FnOnce(Arc<dyn ObjectStore>, Path) -> F,
    ) -> Result<T> {
        let url = format!("{}/{name}", self.location.url.trim_end_matches('/'));
        let path = Path::parse(name).map_err(|error| BackupError::Permanent(format!("{url}: {error}")))?;
        let request = create_request(Arc::clone(&self.store), path);
        let (permits, timeout) = (Arc::clone(&self.request_permits), self.request_timeout);
        let run_with_permit = async move {
            let permit = permits.acquire_owned().await;
            RUNTIME.spawn(async move { (request.await, permit).0 }).await.expect("a panic ends the process")
        };
        let result = RUNTIME.spawn(async move { tokio::time::timeout(timeout, run_with_permit).await }).await;
        let Ok(result) = result.expect("a panic ends the process") else {
            return Err(BackupError::Transient(format!("{url}: no answer within timeout={timeout:?}")));
        };
        result.map_err(|error| match error {
            Error::NotFound { .. } => BackupError::Permanent(format!("the object {url}, or its bucket, is missing")),
            Error::PermissionDenied { .. } | Error::Unauthenticated { .. } => {
                BackupError::Permanent(format!("{url}: {error}"))
            }
            _ => BackupError::Transient(format!("{url}: {error}")),
        })
    }
}

impl Archive for ObjectArchive {
    async fn put_object(&self, name: &str, content: Bytes) -> Result<()> {
        self.run_request(name, async move |store, path| store.put(&path, content.into()).await.map(drop)).await
    }

    async fn get_object(&self, name: &str, range: Option<Range<u64>>) -> Result<Bytes> {
        let offset = range.as_ref().map(|range| range.start);
        let options = GetOptions { range: range.map(Into::into), ..GetOptions::default() };
        self.run_request(name, async move |store, path| match store.get_opts(&path, options).await {
            Ok(response) => response.bytes().await,
            Err(_) if Some(store.head(&path).await?.size) <= offset => Ok(Bytes::new()),
            Err(error) => Err(error),
        })
        .await
    }

    async fn list_objects_after(&self, directory: &str, after: &str) -> Result<Vec<ObjectInfo>> {
        let mut objects: Vec<ObjectInfo> = Vec::new();
        let mut listing: Option<BoxStream<'static, object_store::Result<ObjectMeta>>> = None;
        loop {
            let offset = Some(Path::from(after)).filter(|_| !after.is_empty());
            let read_batch = async move |store: Arc<dyn ObjectStore>, path| {
                let mut listing = listing.unwrap_or_else(|| match &offset {
                    Some(offset) => store.list_with_offset(Some(&path), offset),
                    None => store.list(Some(&path)),
                });
                let batch: Vec<_> = listing.by_ref().take(LISTING_BATCH_COUNT).try_collect().await?;
                Ok((batch, listing))
            };
            let (batch, remainder) = self.run_request(directory, read_batch).await?;
            let is_last = batch.len() < LISTING_BATCH_COUNT;
            objects
                .extend(batch.into_iter().map(|meta| ObjectInfo { name: meta.location.into(), size_bytes: meta.size }));
            if is_last {
                // Some S3-compatible servers ignore the offset.
                objects.retain(|object| object.name.as_str() > after);
                return Ok(objects);
            }
            listing = Some(remainder);
        }
    }

    async fn delete_object(&self, name: &str) -> Result<()> {
        self.run_request(name, async |store, path| match store.delete(&path).await {
            Err(Error::NotFound { .. }) => Ok(()),
            result => result,
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::{fs, process::Command};

    fn open_temporary_archive() -> (tempfile::TempDir, ObjectArchive) {
        let directory = tempfile::TempDir::new().unwrap();
        let location = Location { url: format!("file://{}", directory.path().display()), s3_access: None };
        (directory, ObjectArchive::open(&location).unwrap())
    }

    #[test]
    fn test_blocked_request_has_a_timeout() {
        let (directory, archive) = open_temporary_archive();
        // Like a volume whose server is down, a FIFO without a writer blocks `open`.
        assert!(Command::new("mkfifo").arg(directory.path().join("blocked")).status().unwrap().success());
        let archive = ObjectArchive { request_timeout: Duration::from_millis(50), ..archive };
        let error = RUNTIME.block_on(archive.get_object("blocked", None)).unwrap_err();
        assert!(matches!(&error, BackupError::Transient(text) if text.contains("timeout=50ms")), "error={error:?}");
    }

    #[test]
    fn test_listing_has_each_later_name_once() {
        let (directory, archive) = open_temporary_archive();
        fs::create_dir_all(directory.path().join("a/b")).unwrap();
        let names: Vec<_> = (0..2 * LISTING_BATCH_COUNT + 10).map(|index| format!("a/b/{index:05}-x")).collect();
        names.iter().for_each(|name| fs::write(directory.path().join(name), "").unwrap());
        for (after, first_index) in [("", 0), ("a/b/00010", 10)] {
            let objects = RUNTIME.block_on(archive.list_objects_after("a", after)).unwrap();
            let mut listed_names: Vec<_> = objects.into_iter().map(|object| object.name).collect();
            listed_names.sort();
            assert_eq!(listed_names, names[first_index..], "after={after}");
        }
    }
}
