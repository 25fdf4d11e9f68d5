//! Reads a listing in pages. The library's own listing fails as a whole on one foreign name that it cannot represent,
//! such as one with a control character, and does not repeat a page whose body is truncated.

use crate::{LISTING_BATCH_COUNT, RETRY_TIMEOUT};
use coppicedb_backup::ObjectInfo;
use object_store::aws::AmazonS3;
use object_store::list::{PaginatedListOptions, PaginatedListResult, PaginatedListStore};
use object_store::path::{Error as PathError, Path};
use object_store::{Error, Result};
use std::fs::{self, ReadDir};
use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::time::{Duration, Instant};

const MAX_PAGE_TRY_COUNT: u32 = 4;
const PAGE_RETRY_DELAY: Duration = Duration::from_millis(100);

/// What the names of an archive are relative to.
#[derive(Clone)]
pub(crate) enum ListingRoot {
    Bucket { bucket: AmazonS3, prefix: Path },
    Directory(PathBuf),
}

/// The position of an unfinished listing.
pub(crate) enum Listing {
    Bucket(BucketListing),
    Directory(DirectoryListing),
}

/// Some objects, and the position after them unless they are the last.
type Page = (Vec<ObjectInfo>, Option<Listing>);

fn format_prefix(directory: &str) -> String {
    if directory.is_empty() { String::new() } else { format!("{directory}/") }
}

impl Listing {
    /// The parameters are those of [`coppicedb_backup::Archive::list_objects_after`].
    pub fn new(root: ListingRoot, directory: &str, after: &str, is_needed_directory: fn(&str) -> bool) -> Self {
        let name_prefix = format_prefix(directory);
        match root {
            ListingRoot::Bucket { bucket, prefix } => {
                let root_prefix = format_prefix(prefix.as_ref());
                let offset = (!after.is_empty()).then(|| format!("{root_prefix}{after}"));
                let options = PaginatedListOptions { offset, ..PaginatedListOptions::default() };
                Self::Bucket(BucketListing { bucket, root_prefix, name_prefix, options })
            }
            ListingRoot::Directory(root_path) => Self::Directory(DirectoryListing {
                root_path,
                after: after.into(),
                is_needed_directory,
                pending_prefixes: vec![name_prefix],
                open_directory: None,
            }),
        }
    }

    /// Also returns the names in that page that are no readable objects.
    pub async fn read_page(self) -> Result<(Page, Vec<String>)> {
        match self {
            Self::Bucket(listing) => listing.read_page().await,
            Self::Directory(listing) => {
                tokio::task::spawn_blocking(|| listing.read_page()).await.expect("a panic ends the process")
            }
        }
    }
}

pub(crate) struct BucketListing {
    bucket: AmazonS3,
    root_prefix: String,
    name_prefix: String,
    options: PaginatedListOptions,
}

impl BucketListing {
    async fn request_page(&self) -> Result<PaginatedListResult> {
        let prefix = Some(format!("{}{}", self.root_prefix, self.name_prefix)).filter(|prefix| !prefix.is_empty());
        let mut first_failure_at = None;
        let mut try_number = 1;
        loop {
            match self.bucket.list_paginated(prefix.as_deref(), self.options.clone()).await {
                Err(Error::Generic { .. })
                    if try_number < MAX_PAGE_TRY_COUNT
                        && first_failure_at.get_or_insert_with(Instant::now).elapsed() < RETRY_TIMEOUT => {}
                result => return result,
            }
            tokio::time::sleep(PAGE_RETRY_DELAY * try_number).await;
            try_number += 1;
        }
    }

    /// An invalid key fails its page, so the pages shrink until one has only that key. The next starts after it.
    async fn read_page(mut self) -> Result<(Page, Vec<String>)> {
        let page = match self.request_page().await {
            Err(Error::InvalidPath {
                source: PathError::EmptySegment { path: key } | PathError::BadSegment { path: key, .. },
            }) if Some(&key) > self.options.offset.as_ref() => {
                let mut skipped_names = Vec::new();
                match self.options.max_keys.unwrap_or(LISTING_BATCH_COUNT) {
                    1 => {
                        skipped_names.extend(key.strip_prefix(&self.root_prefix).map(String::from));
                        self.options = PaginatedListOptions { offset: Some(key), ..PaginatedListOptions::default() };
                    }
                    key_count => self.options.max_keys = Some(key_count / 2),
                }
                return Ok(((Vec::new(), Some(Listing::Bucket(self))), skipped_names));
            }
            result => result?,
        };
        let objects = page.result.objects.iter().filter_map(|object| {
            let name = object.location.as_ref().strip_prefix(&self.root_prefix)?.into();
            Some(ObjectInfo { name, size_bytes: object.size })
        });
        let objects = objects.collect();
        self.options.page_token = page.page_token.filter(|token| !token.is_empty());
        Ok(((objects, self.options.page_token.is_some().then_some(Listing::Bucket(self))), Vec::new()))
    }
}

pub(crate) struct DirectoryListing {
    root_path: PathBuf,
    after: String,
    is_needed_directory: fn(&str) -> bool,
    /// The name prefixes of the directories that are not yet opened.
    pending_prefixes: Vec<String>,
    open_directory: Option<(String, ReadDir)>,
}

/// Returns `None` if the file `name` does not exist, as after a concurrent deletion.
pub(crate) fn check_file_result<T>(name: &str, result: io::Result<T>) -> Result<Option<T>> {
    match result {
        Ok(value) => Ok(Some(value)),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(error) => Err(Error::Generic { store: "directory", source: format!("name={name:?}: {error}").into() }),
    }
}

impl DirectoryListing {
    fn read_page(mut self) -> Result<(Page, Vec<String>)> {
        let (mut objects, mut skipped_names) = (Vec::new(), Vec::new());
        for _ in 0..LISTING_BATCH_COUNT {
            let entry = self.open_directory.as_mut().and_then(|(prefix, entries)| Some((prefix, entries.next()?)));
            let Some((prefix, entry)) = entry else {
                let Some(prefix) = self.pending_prefixes.pop() else { return Ok(((objects, None), skipped_names)) };
                let entries = check_file_result(&prefix, fs::read_dir(self.root_path.join(&prefix)))?;
                self.open_directory = entries.map(|entries| (prefix, entries));
                continue;
            };
            let Some(entry) = check_file_result(prefix, entry)? else { continue };
            let Ok(file_name) = entry.file_name().into_string() else {
                skipped_names.push(format!("{prefix}{}", entry.file_name().display()));
                continue;
            };
            let name = format!("{prefix}{file_name}");
            // On a network volume, the metadata of a file takes a request.
            if name <= self.after && entry.file_type().is_ok_and(|file_type| file_type.is_file()) {
                continue;
            }
            match check_file_result(&name, fs::metadata(entry.path()))? {
                Some(metadata) if metadata.is_file() => objects.push(ObjectInfo { name, size_bytes: metadata.len() }),
                Some(metadata) if metadata.is_dir() => {
                    self.pending_prefixes.extend((self.is_needed_directory)(&file_name).then(|| format_prefix(&name)));
                }
                _ => skipped_names.push(name),
            }
        }
        Ok(((objects, Some(Listing::Directory(self))), skipped_names))
    }
}
