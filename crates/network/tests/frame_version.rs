//! Builds whose messages differ refuse each other's frames.

use coppicedb_network::{BatchingConfig, FIRST_HEADER_VERSION, HEADER_BYTES, Header, Network, Received, Sender};
use coppicedb_protocol::{ClusterMap, NodeId};

/// The last version of a release whose frames have another header.
const VERSION_WITH_EARLIER_HEADER: u8 = 8;

#[test]
fn test_only_frames_of_the_supported_versions_are_read() {
    let first_version = VERSION_WITH_EARLIER_HEADER + 1;
    assert_eq!(FIRST_HEADER_VERSION, first_version);
    // `crates/node/tests/cluster/upgrades.rs` checks the versions that a node of this build sets.
    for configured_version in [None, Some(first_version), Some(first_version + 1)] {
        let mut network = Network::new(NodeId(1), 1, BatchingConfig::default());
        if let Some(version) = configured_version {
            network.set_format_versions(first_version.into(), version.into());
        }
        let latest_version = configured_version.unwrap_or(first_version);
        for format_version in 0..=u8::MAX {
            let mut frame = [0; HEADER_BYTES];
            Header { format_version, ..Header::default() }.write_to(&mut frame);
            let mut inputs: Vec<Received<()>> = Vec::new();
            network.decode_frame::<(), _>(&"peer".into(), &frame, &mut inputs);
            let is_supported = (first_version..=latest_version).contains(&format_version);
            assert_eq!(!inputs.is_empty(), is_supported, "format_version={format_version}, latest={latest_version}");
        }
    }
}

#[test]
fn test_sender_whose_release_lacks_the_active_version_is_no_member() {
    let (receiver, sender, cluster_id) = (NodeId(1), NodeId(2), 7);
    let (old_version, new_version) = (FIRST_HEADER_VERSION, FIRST_HEADER_VERSION + 1);
    for (active_version, latest_format_version, expected_sender) in [
        (old_version, old_version, Sender::Member(sender)),
        (new_version, new_version, Sender::Member(sender)),
        (new_version, old_version, Sender::Foreign),
    ] {
        let mut network = Network::new(receiver, 1, BatchingConfig::default());
        network.apply_map(ClusterMap { cluster_id, ..ClusterMap::default() }.into());
        network.set_format_versions(active_version.into(), new_version.into());
        let mut frame = [0; HEADER_BYTES];
        Header {
            format_version: old_version,
            latest_format_version,
            cluster_id,
            sender,
            receiver,
            ..Header::default()
        }
        .write_to(&mut frame);
        let mut inputs: Vec<Received<()>> = Vec::new();
        network.decode_frame::<(), _>(&"peer".into(), &frame, &mut inputs);
        let Some(Received::Header(header)) = inputs.pop() else { panic!("the frame was dropped") };
        assert_eq!(
            network.handle_header(header),
            expected_sender,
            "active_version={active_version}, latest_format_version={latest_format_version}"
        );
    }
}
