//! The object store as streams see it, and the request of `coppice admin set-stream-archive`.

use super::backend::NodeBackend;
use super::backup::BackupHost;
use bytes::Bytes;
use coppicedb_api::Backend;
use coppicedb_backup::{Archive, BackupError, Host};
use coppicedb_controller::{AdminError, Confirmation};
use coppicedb_feed::{ObjectClient, format_marker, format_marker_name};
use coppicedb_object_store::ObjectArchive;
use coppicedb_protocol::{
    CatalogRequest, CatalogResponse, ClientRequest, ClientResponse, Location, StreamArchiveChange, encode,
};
use serde::{Deserialize, Serialize};
use std::ops::Range;

async fn call_archive<T>(
    location: &Location,
    call: impl AsyncFnOnce(ObjectArchive) -> Result<T, BackupError>,
) -> Result<T, String> {
    async { call(ObjectArchive::open(location)?).await }.await.map_err(|error| error.to_string())
}

impl ObjectClient for NodeBackend {
    /// It covers what a backup compares to recognize a copy.
    fn get_instance_id(&self) -> u64 {
        let host = BackupHost(self);
        xxhash_rust::xxh3::xxh3_64(&encode(&(host.get_peer_address(), host.get_directory_id(), host.get_machine_id())))
    }

    fn get_key_fingerprint(&self) -> u64 {
        self.get_shared_state().key_fingerprint
    }

    async fn put_object(&self, location: &Location, name: &str, content: Bytes) -> Result<(), String> {
        call_archive(location, async |archive| archive.put_object(name, content).await).await
    }

    async fn get_object(&self, location: &Location, name: &str, range: Option<Range<u64>>) -> Result<Bytes, String> {
        call_archive(location, async |archive| archive.get_object(name, range).await).await
    }

    async fn list_objects(&self, location: &Location, directory: &str) -> Result<Vec<String>, String> {
        let objects =
            call_archive(location, async |archive| archive.list_objects_after(directory, "", |_| true).await).await?;
        Ok(objects.into_iter().map(|object| object.name).collect())
    }

    async fn delete_object(&self, location: &Location, name: &str) -> Result<(), String> {
        call_archive(location, async |archive| archive.delete_object(name).await).await
    }
}

/// A field, because `deny_unknown_fields` would refuse the tag of a struct.
#[derive(Default, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StreamArchiveOperation {
    #[default]
    SetStreamArchive,
}

/// Sets or removes the stream archive.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StreamArchiveRequest {
    pub operation: StreamArchiveOperation,
    /// It is required. Only an explicit `null` removes the archive.
    #[serde(deserialize_with = "Option::deserialize")]
    pub destination: Option<Location>,
    pub local_retention_seconds: Option<u64>,
    /// Makes this cluster the one that deletes expired objects, even if it can be a copy.
    #[serde(default)]
    pub take_over: bool,
    /// Lets a removal leave the objects of deleted streams.
    #[serde(default)]
    pub keep_objects: bool,
}

async fn change_archive(backend: &NodeBackend, change: StreamArchiveChange) -> Result<(), AdminError> {
    match backend.execute(ClientRequest::Catalog(CatalogRequest::ChangeStreamArchive(change))).await {
        Ok(ClientResponse::Catalog(CatalogResponse::Invalid(reason))) => Err(AdminError::Refused(reason)),
        Ok(_) => Ok(()),
        Err(error) => Err(AdminError::Unavailable(error.to_string())),
    }
}

pub async fn set_stream_archive(
    backend: &NodeBackend,
    request: StreamArchiveRequest,
) -> Result<Confirmation, AdminError> {
    let map = backend.get_cluster_map();
    let (change, message) = match request.destination {
        None if request.local_retention_seconds.is_some() || request.take_over => {
            return Err(AdminError::Refused("local_retention_seconds and take_over require a destination".into()));
        }
        None => {
            // While the cluster has a stream, the removal is refused, and must have no effect.
            let archive = map.feeds.archive.iter().filter(|_| request.keep_objects && !map.feeds.has_streams());
            for &feed_id in archive.flat_map(|archive| archive.deleted_generations.keys()) {
                change_archive(backend, StreamArchiveChange::FinishDeletion(feed_id)).await?;
            }
            (StreamArchiveChange::Remove, "the cluster has no stream archive".into())
        }
        Some(location) => {
            let location = location.inherit_encryption(map.feeds.archive.as_ref().map(|archive| &archive.location));
            let marker_name = format_marker_name(map.cluster_id);
            // A new key must reach the objects of the old one. A marker in an empty directory would hide that it does not.
            let is_in_use = map.feeds.has_streams() && map.feeds.archive.is_some();
            let read_marker = async { ObjectArchive::open(&location)?.get_object(&marker_name, None).await };
            let marker = match read_marker.await {
                Err(error) if is_in_use => {
                    let message = format!("the stream archive cannot move while the cluster has a stream: {error}");
                    return Err(AdminError::Refused(message));
                }
                Err(BackupError::Transient(message)) => return Err(AdminError::Refused(message)),
                // Only `take_over` changes the ownership, because a copy of the cluster has the same destination.
                Ok(marker) if !request.take_over => marker,
                _ => format_marker(backend),
            };
            backend.put_object(&location, &marker_name, marker).await.map_err(AdminError::Refused)?;
            let archive = map.feeds.archive.as_ref().filter(|archive| archive.location.has_same_url(&location));
            let existing_owner =
                archive.filter(|_| !request.take_over).and_then(|archive| archive.owners.last().copied());
            let owner = existing_owner.unwrap_or_else(|| backend.get_instance_id());
            let message = format!("the older records of streams move to {}", location.url);
            (
                StreamArchiveChange::Set { location, local_retention_seconds: request.local_retention_seconds, owner },
                message,
            )
        }
    };
    change_archive(backend, change).await?;
    Ok(Confirmation { message })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_only_an_explicit_null_destination_removes_the_archive() {
        for (parameters, is_accepted) in [
            (r#""local_retention_seconds":300"#, false),
            (r#""Destination":{"url":"file:///a"}"#, false),
            (r#""destination":{"url":"file:///a"},"local_retention":300"#, false),
            (r#""destination":{"url":"file:///a"}"#, true),
            // The command of release 0.2.0 sends this for `--remove`.
            (r#""destination":null,"local_retention_seconds":null"#, true),
        ] {
            let text = format!(r#"{{"operation":"set_stream_archive",{parameters}}}"#);
            assert_eq!(serde_json::from_str::<StreamArchiveRequest>(&text).is_ok(), is_accepted, "text={text}");
        }
    }
}
