//! Archives in a directory or an S3-compatible store. Requests run on threads of their own, so they delay no client.

mod bucket;
mod clock_correction;
mod listing;
mod redaction;
mod server_clock;

use bucket::{has_valid_address, open_bucket};
use bytes::Bytes;
use coppicedb_backup::{Archive, ArchiveEntries, BackupError, Location, ObjectVersion, Result, S3Access};
use futures_util::{Stream, TryStreamExt, stream};
use listing::{Listing, ListingRoot, check_file_result};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{Error, GetOptions, GetResultPayload, ObjectStore, ObjectStoreExt};
use redaction::redact_error;
use server_clock::ServerClock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, LazyLock, Mutex};
use std::time::{Duration, Instant};
use std::{
    collections::VecDeque,
    ops::{Range, RangeInclusive},
};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::Semaphore;

const THREAD_COUNT: usize = 2;
/// The callers retry too, and report a failure meanwhile.
const RETRY_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_CACHED_CLIENT_COUNT: usize = 4;
/// A listing and a download have this time for each batch. An upload has more, by its size.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(45);
const LISTING_BATCH_COUNT: usize = 1_000;
const DOWNLOAD_BATCH_BYTES: usize = 128 << 10;
/// The most memory that a download takes before its bytes arrive.
const MAX_RESERVED_BYTES: u64 = 64 << 20;
/// The bounds of the bytes per second that an upload must reach. It shows no progress, and shares its link with those
/// of all other groups.
const MIN_UPLOAD_RATE: u64 = 8 << 10;
const MAX_UPLOAD_RATE: u64 = 256 << 10;
/// After a timeout, the required rate falls by this factor. It rises to this fraction of a rate that was reached.
const UPLOAD_RATE_DIVISOR: u64 = 4;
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
    listing_root: ListingRoot,
    request_permits: Arc<Semaphore>,
    request_timeout: Duration,
    /// The bytes per second below which an upload times out.
    upload_rate: Arc<AtomicU64>,
    server_clock: Arc<ServerClock>,
}

fn open_prefix(
    bucket: &str,
    prefix: &str,
    access: &S3Access,
    server_clock: Arc<ServerClock>,
) -> object_store::Result<(Arc<dyn ObjectStore>, ListingRoot)> {
    let (bucket, prefix) =
        (open_bucket(bucket, access, server_clock, |name| std::env::var(name).ok())?, Path::parse(prefix)?);
    Ok((Arc::new(PrefixStore::new(bucket.clone(), prefix.clone())), ListingRoot::Bucket { bucket, prefix }))
}

fn open_directory(path: &str) -> object_store::Result<(Arc<dyn ObjectStore>, ListingRoot)> {
    let store = PrefixStore::new(LocalFileSystem::new().with_fsync(true), Path::parse(path)?);
    Ok((Arc::new(store), ListingRoot::Directory(path.into())))
}

impl ObjectArchive {
    /// Returns a client, without any request.
    pub fn open(location: &Location) -> Result<Self> {
        let mut clients = CLIENTS.lock().expect("a panic ends the process");
        if let Some(client) = clients.iter().find(|client| client.location == *location) {
            return Ok(client.clone());
        }
        let create_error = |problem: &str| BackupError::Permanent(format!("{}: {problem}", location.url));
        let server_clock = Arc::<ServerClock>::default();
        let store = match (location.url.split_once("://"), &location.s3_access) {
            (Some(("file", path)), _) if path.starts_with('/') => open_directory(path),
            (Some(("s3", path)), Some(access))
                if let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""))
                    && has_valid_address(bucket, access) =>
            {
                open_prefix(bucket, prefix, access, server_clock.clone())
            }
            (Some(("s3", _)), _) => return Err(create_error("the bucket, region, endpoint or access key is invalid")),
            _ => return Err(create_error("expected file:///ABSOLUTE/PATH or s3://BUCKET/PREFIX")),
        };
        let (store, listing_root) = store.map_err(|error| create_error(&redact_error(&error, location)))?;
        let client = Self {
            location: location.clone(),
            store,
            listing_root,
            request_permits: Arc::new(Semaphore::new(MAX_REQUEST_COUNT)),
            request_timeout: REQUEST_TIMEOUT,
            upload_rate: Arc::new(AtomicU64::new(MAX_UPLOAD_RATE)),
            server_clock,
        };
        clients.push_front(client.clone());
        clients.truncate(MAX_CACHED_CLIENT_COUNT);
        Ok(client)
    }

    async fn run_request<T: Send + 'static, F: Future<Output = object_store::Result<T>> + Send + 'static>(
        &self,
        name: &str,
        timeout: Duration,
        create_request: impl FnOnce(Arc<dyn ObjectStore>, Path) -> F,
    ) -> Result<T> {
        let url = format!("{}/{name}", self.location.url.trim_end_matches('/'));
        let path = Path::parse(name).map_err(|error| BackupError::Permanent(format!("{url}: {error}")))?;
        let request = create_request(Arc::clone(&self.store), path);
        let permits = Arc::clone(&self.request_permits);
        // A request to a volume cannot be canceled, so it keeps its permit.
        let is_cancelable = self.location.url.starts_with("s3:");
        let run_with_permit = async move {
            let permit = permits.acquire_owned().await;
            let request = async move { (request.await, permit).0 };
            if is_cancelable { request.await } else { RUNTIME.spawn(request).await.expect("a panic ends the process") }
        };
        let result = RUNTIME.spawn(async move { tokio::time::timeout(timeout, run_with_permit).await }).await;
        let Ok(result) = result.expect("a panic ends the process") else {
            return Err(BackupError::Transient(format!("{url}: no answer within timeout={timeout:?}")));
        };
        let describe_error = |error: &Error| format!("{url}: {}", redact_error(error, &self.location));
        result.map_err(|error| match error {
            Error::NotFound { .. } => BackupError::Permanent(format!("the object {url}, or its bucket, is missing")),
            Error::PermissionDenied { .. } | Error::Unauthenticated { .. } => {
                BackupError::Permanent(describe_error(&error))
            }
            _ if is_access_denied(&error) => BackupError::Permanent(describe_error(&error)),
            _ => BackupError::Transient(describe_error(&error)),
        })
    }
}

/// The library reports the refusal of a file as a generic error.
fn is_access_denied(error: &Error) -> bool {
    let is_local = matches!(error, Error::Generic { store: "LocalFileSystem", .. });
    let mut causes = std::iter::successors(std::error::Error::source(error), |cause| cause.source());
    is_local
        && causes
            .any(|cause| cause.downcast_ref().map(std::io::Error::kind) == Some(std::io::ErrorKind::PermissionDenied))
}

impl Archive for ObjectArchive {
    async fn put_object(&self, name: &str, content: Bytes) -> Result<()> {
        let (size_bytes, rate) = (content.len() as f64, self.upload_rate.load(Ordering::Relaxed));
        let timeout = self.request_timeout + Duration::from_secs_f64(size_bytes / rate as f64);
        let started_at = Instant::now();
        let result =
            self.run_request(name, timeout, async move |store, path| store.put(&path, content.into()).await).await;
        let elapsed = started_at.elapsed();
        if result.is_ok() {
            let reached_rate = (size_bytes / elapsed.as_secs_f64()) as u64;
            self.upload_rate.fetch_max(MAX_UPLOAD_RATE.min(reached_rate / UPLOAD_RATE_DIVISOR), Ordering::Relaxed);
        } else if elapsed >= timeout {
            self.upload_rate.fetch_min(MIN_UPLOAD_RATE.max(rate / UPLOAD_RATE_DIVISOR), Ordering::Relaxed);
        }
        result.map(drop)
    }

    async fn get_object(&self, name: &str, range: Option<Range<u64>>) -> Result<Bytes> {
        let is_number = |text: &str| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit());
        let suffix = name.rsplit('/').next().and_then(|file_name| file_name.split_once('#'));
        if matches!(self.listing_root, ListingRoot::Directory(_)) && suffix.is_some_and(|(_, text)| is_number(text)) {
            let message =
                format!("cannot read {name:?}, because `#` and a number mark an unfinished upload; rename it");
            return Err(BackupError::Permanent(message));
        }
        let offset = range.as_ref().map(|range| range.start);
        let options = GetOptions { range: range.map(Into::into), ..GetOptions::default() };
        let start_download = async move |store: Arc<dyn ObjectStore>, path| match store.get_opts(&path, options).await {
            Ok(response) if matches!(response.payload, GetResultPayload::Stream(_)) => {
                let content =
                    Vec::with_capacity(MAX_RESERVED_BYTES.min(response.range.end - response.range.start) as usize);
                Ok((content, Some(response.into_stream())))
            }
            Ok(response) => Ok((response.bytes().await?.into(), None)),
            Err(_) if Some(store.head(&path).await?.size) <= offset => Ok((Vec::new(), None)),
            Err(error) => Err(error),
        };
        let (mut content, mut body) = self.run_request(name, self.request_timeout, start_download).await?;
        while let Some(mut chunks) = body {
            let read_batch = async move |_, _| {
                let end_offset = content.len() + DOWNLOAD_BATCH_BYTES;
                while content.len() < end_offset {
                    let Some(chunk) = chunks.try_next().await? else { return Ok((content, None)) };
                    content.extend_from_slice(&chunk);
                }
                Ok((content, Some(chunks)))
            };
            (content, body) = self.run_request(name, self.request_timeout, read_batch).await?;
        }
        Ok(content.into())
    }

    fn list_pages_after(
        &self,
        directory: &str,
        after: &str,
        is_needed_directory: fn(&str) -> bool,
    ) -> impl Stream<Item = Result<ArchiveEntries>> {
        let listing = Listing::new(self.listing_root.clone(), directory, after, is_needed_directory);
        stream::try_unfold(Some(listing), move |remainder: Option<Listing>| async move {
            let Some(listing) = remainder else { return Ok(None) };
            let ((mut objects, remainder), skipped_names) =
                self.run_request(directory, self.request_timeout, |_, _| listing.read_page()).await?;
            // Some S3-compatible servers ignore the offset, or do not sort.
            objects.retain(|object| object.name.as_str() > after);
            let is_sorted = matches!(self.listing_root, ListingRoot::Bucket { .. })
                && objects.is_sorted_by(|left, right| left.name < right.name);
            Ok(Some((ArchiveEntries { objects, skipped_names, is_sorted }, remainder)))
        })
    }

    async fn describe_object(&self, name: &str) -> Result<ObjectVersion> {
        // The library opens a file, which blocks if it is a FIFO.
        if let ListingRoot::Directory(root_path) = &self.listing_root {
            let (file_path, file_name) = (root_path.join(name), name.to_owned());
            let read_metadata = move || check_file_result(&file_name, std::fs::metadata(file_path));
            let request =
                async |_, _| tokio::task::spawn_blocking(read_metadata).await.expect("a panic ends the process");
            let metadata = self.run_request(name, self.request_timeout, request).await?;
            let create_error = || BackupError::Permanent(format!("{} has no file {name}", self.location.url));
            let metadata = metadata.filter(|metadata| metadata.is_file()).ok_or_else(create_error)?;
            return Ok(ObjectVersion {
                size_bytes: metadata.len(),
                revision: format!("{:?}", metadata.modified().ok()),
            });
        }
        let metadata =
            self.run_request(name, self.request_timeout, async |store, path| store.head(&path).await).await?;
        let revision = metadata.e_tag.unwrap_or_else(|| metadata.last_modified.to_string());
        Ok(ObjectVersion { size_bytes: metadata.size, revision })
    }

    async fn fetch_upload_time(&self, name: &str) -> Result<Option<u64>> {
        // A file's time is that of a node, or whatever a copy has given it.
        if let ListingRoot::Directory(_) = self.listing_root {
            return Ok(None);
        }
        let metadata =
            self.run_request(name, self.request_timeout, async |store, path| store.head(&path).await).await?;
        // The library gives the epoch for a response without `Last-Modified`.
        Ok(u64::try_from(metadata.last_modified.timestamp()).ok().filter(|&unix_seconds| unix_seconds > 0))
    }

    fn estimate_server_time(&self) -> Option<RangeInclusive<Duration>> {
        self.server_clock.estimate_time()
    }

    async fn delete_object(&self, name: &str) -> Result<()> {
        // The library refuses the names of the files that its interrupted uploads leave.
        if let ListingRoot::Directory(root_path) = &self.listing_root {
            let (file_path, file_name) = (root_path.join(name), name.to_owned());
            let remove_file = move || check_file_result(&file_name, std::fs::remove_file(file_path)).map(drop);
            let request =
                async |_, _| tokio::task::spawn_blocking(remove_file).await.expect("a panic ends the process");
            return self.run_request(name, self.request_timeout, request).await;
        }
        self.run_request(name, self.request_timeout, async |store, path| match store.delete(&path).await {
            Err(Error::NotFound { .. }) => Ok(()),
            result => result,
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::{BufRead, BufReader, Read, Write};
    use std::net::{TcpListener, TcpStream};
    use std::{ffi::OsStr, fs, os::unix::ffi::OsStrExt, process::Command, thread};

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
    fn test_file_of_an_interrupted_upload_is_deleted() {
        let (directory, archive) = open_temporary_archive();
        let path = directory.path().join("object#1");
        fs::write(&path, "").unwrap();
        (0..2).for_each(|_| RUNTIME.block_on(archive.delete_object("object#1")).unwrap());
        assert!(!path.exists());
    }

    #[test]
    fn test_file_that_no_retry_can_read_fails_permanently() {
        let (directory, archive) = open_temporary_archive();
        fs::write(directory.path().join("players#2"), "id").unwrap();
        let error = RUNTIME.block_on(archive.get_object("players#2", None)).unwrap_err();
        assert!(matches!(error, BackupError::Permanent(_)), "error={error:?}");
        // Root can read any file, so the library's error is built here.
        for (kind, is_permanent) in
            [(std::io::ErrorKind::PermissionDenied, true), (std::io::ErrorKind::TimedOut, false)]
        {
            let error = Error::Generic { store: "LocalFileSystem", source: Box::new(std::io::Error::from(kind)) };
            let request = archive.run_request::<(), _>("players.csv", Duration::from_secs(60), async |_, _| Err(error));
            assert_eq!(
                matches!(RUNTIME.block_on(request), Err(BackupError::Permanent(_))),
                is_permanent,
                "kind={kind:?}"
            );
        }
    }

    const HEADERS: &str = "HTTP/1.1 200 OK\r\nETag: \"1\"\r\nLast-Modified: Fri, 08 Jan 2027 12:00:00 GMT\r\n";

    /// Returns a bucket whose server calls `respond` with the request line after the headers of each connection.
    fn open_mock_bucket(
        request_timeout: Duration,
        mut respond: impl FnMut(&str, BufReader<TcpStream>) + Send + 'static,
    ) -> ObjectArchive {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let endpoint = Some(format!("http://{}", listener.local_addr().unwrap()));
        thread::spawn(move || {
            for stream in listener.incoming() {
                let mut stream = BufReader::new(stream.unwrap());
                let mut lines = stream.by_ref().lines().map_while(|line| line.ok());
                let request_line = lines.next().unwrap_or_default();
                lines.find(String::is_empty);
                respond(&request_line, stream);
            }
        });
        let [region, access_key_id, secret_access_key] = ["us-east-1", "dummy", "dummy"].map(String::from);
        let s3_access =
            Some(S3Access { endpoint, region, access_key_id, secret_access_key, ..S3Access::default() }.into());
        let archive = ObjectArchive::open(&Location { url: "s3://bucket/root".into(), s3_access }).unwrap();
        ObjectArchive { request_timeout, ..archive }
    }

    #[test]
    fn test_download_that_makes_progress_outlasts_the_timeout() {
        const BATCH_COUNT: usize = 60;
        let archive = open_mock_bucket(Duration::from_secs(5), |_, mut stream| {
            write!(stream.get_mut(), "{HEADERS}Content-Length: {}\r\n\r\n", BATCH_COUNT * DOWNLOAD_BATCH_BYTES)
                .unwrap();
            for _ in 0..BATCH_COUNT {
                thread::sleep(Duration::from_millis(100));
                stream.get_mut().write_all(&vec![7; DOWNLOAD_BATCH_BYTES]).unwrap();
            }
        });
        let content = RUNTIME.block_on(archive.get_object("object", None)).unwrap();
        assert!(content == vec![7; BATCH_COUNT * DOWNLOAD_BATCH_BYTES], "size_bytes={}", content.len());
    }

    #[test]
    fn test_upload_that_times_out_gives_the_next_one_more_time() {
        let archive =
            open_mock_bucket(Duration::from_millis(50), |_, mut stream| _ = stream.read_to_end(&mut Vec::new()));
        let error = RUNTIME.block_on(archive.put_object("object", vec![7; 1_000].into())).unwrap_err();
        assert!(error.to_string().contains("no answer within"), "error={error:?}");
        assert_eq!(archive.upload_rate.load(Ordering::Relaxed), MAX_UPLOAD_RATE / UPLOAD_RATE_DIVISOR);
    }

    #[test]
    fn test_listing_has_each_later_name_once() {
        let (directory, archive) = open_temporary_archive();
        fs::create_dir_all(directory.path().join("a/b")).unwrap();
        let names: Vec<_> = (0..2 * LISTING_BATCH_COUNT + 10).map(|index| format!("a/b/{index:05}-x")).collect();
        names.iter().for_each(|name| fs::write(directory.path().join(name), "").unwrap());
        for (after, first_index) in [("", 0), ("a/b/00010", 10)] {
            let objects = RUNTIME.block_on(archive.list_objects_after("a", after, |_| true)).unwrap();
            let mut listed_names: Vec<_> = objects.into_iter().map(|object| object.name).collect();
            listed_names.sort();
            assert_eq!(listed_names, names[first_index..], "after={after}");
        }
    }

    fn list_names(archive: &ObjectArchive, after: &str) -> Result<Vec<String>> {
        let objects = RUNTIME.block_on(archive.list_objects_after("a", after, |file_name| file_name == "b"))?;
        Ok(objects.into_iter().map(|object| object.name).filter(|name| name.ends_with("-x")).collect())
    }

    /// Returns the body of the page of `keys`, which ascend, that `request_line` requests.
    fn format_listing_page(request_line: &str, keys: &[String]) -> String {
        let url = reqwest::Url::parse(&format!("http://localhost{}", request_line.split(' ').nth(1).unwrap())).unwrap();
        let find_parameter = |name| url.query_pairs().find(|pair| pair.0 == name).map(|pair| pair.1.into_owned());
        let after = find_parameter("continuation-token").or(find_parameter("start-after")).unwrap_or_default();
        let max_count = find_parameter("max-keys").map_or(LISTING_BATCH_COUNT, |count| count.parse().unwrap());
        let keys = &keys[keys.partition_point(|key| *key <= after)..];
        let mut body = String::from("<?xml version=\"1.0\"?><ListBucketResult>");
        for key in keys.iter().take(max_count).map(|key| key.replace('\r', "&#13;")) {
            body += &format!("<Contents><Key>{key}</Key><Size>0</Size>");
            body += "<LastModified>2027-01-08T12:00:00Z</LastModified></Contents>";
        }
        if keys.len() > max_count {
            body += &format!("<NextContinuationToken>{}</NextContinuationToken>", keys[max_count - 1]);
        }
        body + "</ListBucketResult>"
    }

    #[test]
    fn test_truncated_listing_is_repeated_and_never_taken_for_complete() {
        for (has_content_length, truncated_count) in [(true, 1), (false, 1), (true, usize::MAX), (false, usize::MAX)] {
            let mut response_count = 0;
            let archive = open_mock_bucket(REQUEST_TIMEOUT, move |request_line, mut stream| {
                let mut body = format_listing_page(request_line, &["root/a/1-x".into(), "root/a/2-x".into()]);
                let header = if has_content_length { format!("Content-Length: {}\r\n", body.len()) } else { "".into() };
                response_count += 1;
                if response_count <= truncated_count {
                    body.truncate(body.rfind("<Contents>").unwrap());
                }
                write!(stream.get_mut(), "{HEADERS}Connection: close\r\n{header}\r\n{body}").unwrap();
            });
            match list_names(&archive, "") {
                Err(BackupError::Transient(_)) if truncated_count > 1 => {}
                result => assert_eq!(result.unwrap(), ["a/1-x", "a/2-x"], "has_content_length={has_content_length}"),
            }
        }
    }

    #[test]
    fn test_bucket_listing_skips_only_invalid_keys() {
        let names: Vec<_> = (0..LISTING_BATCH_COUNT + 500).map(|index| format!("a/b/{index:05}-x")).collect();
        let foreign_names = ["a/", "a//copy", "a/b/00700\r", "a/b/00700\r\r", "a/b/Icon\r"].map(String::from);
        let mut keys: Vec<_> = names.iter().chain(&foreign_names).map(|name| format!("root/{name}")).collect();
        keys.sort();
        let archive = open_mock_bucket(REQUEST_TIMEOUT, move |request_line, mut stream| {
            let body = format_listing_page(request_line, &keys);
            write!(stream.get_mut(), "{HEADERS}Connection: close\r\n\r\n{body}").unwrap();
        });
        for (after, first_index) in [("", 0), ("a/b/00010", 10)] {
            assert_eq!(list_names(&archive, after).unwrap(), names[first_index..], "after={after}");
        }
        let entries = RUNTIME.block_on(archive.list_entries_after("a", "", |_| true)).unwrap();
        assert_eq!(entries.skipped_names, foreign_names[1..]);
    }

    #[test]
    fn test_only_ascending_pages_of_a_bucket_count_as_sorted() {
        let read_flags = |archive: ObjectArchive| {
            let pages = archive.list_pages_after("a", "", |_| true).map_ok(|page| page.is_sorted);
            RUNTIME.block_on(pages.try_collect::<Vec<_>>()).unwrap()
        };
        for (keys, is_sorted) in [(["root/a/1-x", "root/a/2-x"], true), (["root/a/2-x", "root/a/1-x"], false)] {
            let archive = open_mock_bucket(REQUEST_TIMEOUT, move |request_line, mut stream| {
                let body = format_listing_page(request_line, &keys.map(String::from));
                write!(stream.get_mut(), "{HEADERS}Connection: close\r\n\r\n{body}").unwrap();
            });
            assert_eq!(read_flags(archive), [is_sorted], "keys={keys:?}");
        }
        let (_directory, archive) = open_temporary_archive();
        assert_eq!(read_flags(archive), [false]);
    }

    #[test]
    fn test_object_is_described_without_a_listing() {
        let bucket = open_mock_bucket(REQUEST_TIMEOUT, |request_line, mut stream| {
            let is_found = request_line.starts_with("HEAD /bucket/root/a.csv ");
            let headers = if is_found { HEADERS } else { "HTTP/1.1 404 Not Found\r\n" };
            write!(stream.get_mut(), "{headers}Content-Length: 2\r\nConnection: close\r\n\r\n").unwrap();
        });
        let (directory, archive) = open_temporary_archive();
        fs::write(directory.path().join("a.csv"), "id").unwrap();
        fs::create_dir(directory.path().join("directory.csv")).unwrap();
        for archive in [bucket, archive] {
            assert_eq!(RUNTIME.block_on(archive.describe_object("a.csv")).unwrap().size_bytes, 2);
            for name in ["missing.csv", "directory.csv"] {
                let error = RUNTIME.block_on(archive.describe_object(name)).unwrap_err();
                assert!(matches!(&error, BackupError::Permanent(text) if text.contains(name)), "error={error:?}");
            }
        }
    }

    #[test]
    fn test_version_of_a_file_changes_with_its_modification_time() {
        let (directory, archive) = open_temporary_archive();
        let file = fs::File::create(directory.path().join("a.csv")).unwrap();
        let describe_file = || RUNTIME.block_on(archive.describe_object("a.csv")).unwrap();
        let version = describe_file();
        assert_eq!(describe_file(), version);
        file.set_modified(std::time::UNIX_EPOCH).unwrap();
        assert_ne!(describe_file(), version);
    }

    #[test]
    fn test_directory_listing_skips_invalid_names_and_unneeded_directories() {
        let (directory, archive) = open_temporary_archive();
        for name in [&b"a/b/1-x"[..], b"a/b/Icon\r", b"a/b/\xff", b"a/.snapshot/1-x"] {
            let path = directory.path().join(OsStr::from_bytes(name));
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, "").unwrap();
        }
        assert_eq!(list_names(&archive, "").unwrap(), ["a/b/1-x"]);
    }
}
