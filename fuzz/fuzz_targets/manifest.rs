//! An edited manifest, as if the operator had signed it: decoding, validation and building the stages.
#![no_main]

use nexmoor_core::Mesh;
use nexmoor_core::crypto::{decode_value, encode_value};
use nexmoor_core::manifest::SignedManifest;
use nexmoor_fuzz::{PLAN, edit_bytes};

libfuzzer_sys::fuzz_target!(|edits: &[u8]| {
    let manifest = PLAN.mesh.get_manifest();
    assert!(SignedManifest::decode(edits.into(), &manifest.operator_key).is_err());
    let mut bytes = encode_value(manifest);
    edit_bytes(&mut bytes, edits);
    if let Some(Ok(mesh)) = decode_value(&bytes).map(Mesh::new) {
        let _ = nexmoor_processors::build_registry().build_stages(&mesh);
    }
});
