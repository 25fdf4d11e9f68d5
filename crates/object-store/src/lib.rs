//! Archives in a directory or an S3-compatible store. Requests run on threads of their own, so they delay no client.
//!
//! Invariant: only the credentials of a [`Location`] are used, never those of the environment or of a metadata service.

use bytes::Bytes;
use coppicedb_backup::{Archive, BackupError, Location, ObjectInfo, Result, S3Access};
use futures_util::TryStreamExt;
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{Error, GetOptions, ObjectStore, ObjectStoreExt, RetryConfig};
use std::sync::{Arc, LazyLock, Mutex};
use std::{collections::VecDeque, ops::Range, time::Duration};
use tokio::runtime::{Builder, Runtime};

const THREAD_COUNT: usize = 2;
/// The callers retry too, and report a failure meanwhile.
const RETRY_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_CACHED_CLIENT_COUNT: usize = 4;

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
        let client =
            Self { location: location.clone(), store: store.map_err(|error| create_error(&error.to_string()))? };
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
        let result = RUNTIME.spawn(create_request(Arc::clone(&self.store), path)).await;
        result.expect("a panic ends the process").map_err(|error| match error {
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

    async fn list_objects(&self, directory: &str) -> Result<Vec<ObjectInfo>> {
        self.run_request(directory, async |store, path| {
            let objects = store.list(Some(&path));
            objects.map_ok(|meta| ObjectInfo { name: meta.location.into(), size_bytes: meta.size }).try_collect().await
        })
        .await
    }

    async fn delete_object(&self, name: &str) -> Result<()> {
        self.run_request(name, async |store, path| match store.delete(&path).await {
            Err(Error::NotFound { .. }) => Ok(()),
            result => result,
        })
        .await
    }
}
