//! Manifests that earlier releases signed.

use nexmoor_agent::DeviceDirectory;
use nexmoor_core::Mesh;

#[test]
fn earlier_formats_verify_and_keep_the_digest_to_which_stored_states_are_bound() {
    for (release, format_version) in [
        ("0.1.0", 1),
        ("7fad743", 2),
        ("4e73ac9", 3),
        ("8b27465", 4),
        ("8b27465/changed", 4),
        ("8b27465/rotated", 4),
        ("f040e541/stateful", 5),
    ] {
        let path = format!("{}/tests/fixtures/{release}", env!("CARGO_MANIFEST_DIR"));
        let directory = DeviceDirectory::new(format!("{path}/plan/devices/V-1"));
        let signed =
            directory.read_signed_manifest(&directory.read_identity().unwrap().recovery_key).unwrap();
        assert_eq!(signed.get_header().format_version, format_version);
        let mesh = Mesh::new(signed.to_manifest().unwrap()).unwrap();
        assert_eq!((mesh.get_node_count(), &mesh.get_policy().segments[..]), (8, &[][..]));
        // The slot files beside format 5 are compressed; `agent::upgrade` starts agents on them.
        if (2..5).contains(&format_version) {
            let state = std::fs::read(format!("{path}/data/V-1/state.0")).unwrap();
            assert!(
                state.windows(size_of_val(&mesh.get_digest().0)).any(|bytes| bytes == mesh.get_digest().0)
            );
        }
    }
}
