//! Spreads the cluster's format version; see `docs/internals/formats.md`.
//!
//! Invariant: the node handles a message of its cluster only once its own directory has the version of the sender's.
//! Whatever was written under a version therefore reaches only directories that earlier releases refuse.

use crate::node::Node;

impl Node {
    /// Returns the version that the node may write.
    pub fn get_active_format_version(&self) -> u32 {
        self.host.get_storage().get_format_versions().active
    }

    /// Raises the directory's version to `version`, if that is later.
    pub(crate) fn raise_format_version(&mut self, version: u32) {
        if self.host.get_storage_mut().raise_format_version(version) {
            tracing::info!(format_version = version, "the upgrade is finalized");
            self.publish_format_versions();
        }
    }

    pub(crate) fn publish_format_versions(&mut self) {
        let versions = self.host.get_storage().get_format_versions();
        self.peers.network.set_format_versions(versions.active, versions.latest);
        self.agent.set_format_versions(versions.active, versions.durable, versions.latest);
    }
}
