//! Builds whose messages differ refuse each other's frames.

use coppicedb_network::{BatchingConfig, FIRST_HEADER_VERSION, HEADER_BYTES, Header, Network, Received};
use coppicedb_protocol::NodeId;

/// The last version of a release whose frames have another header.
const VERSION_WITH_EARLIER_HEADER: u8 = 8;

#[test]
fn test_only_frames_of_the_supported_versions_are_read() {
    let first_version = VERSION_WITH_EARLIER_HEADER + 1;
    assert_eq!(FIRST_HEADER_VERSION, first_version);
    for latest_version in [first_version, first_version + 1] {
        let mut network = Network::new(NodeId(1), 1, BatchingConfig::default());
        network.set_format_versions(first_version.into(), latest_version.into());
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
