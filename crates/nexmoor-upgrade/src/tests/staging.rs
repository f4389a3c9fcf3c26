//! What one device accepts from the operator, and how it recovers its files.

use super::*;

#[test]
fn a_refused_release_leaves_nothing_and_keeps_the_staged_one() {
    let mut mesh = TestMesh::new(3, WISUN);
    let id = mesh.stage_release(&sign_release(5).1).unwrap();
    let (executable, file) = ([build_executable(X86_64, b"")], sign_release(6).1);
    let mut flipped = file.clone();
    flipped[20_000] ^= 1;
    let cases = [
        (b"{\"operator_secret\"".to_vec(), "the file is not a release"),
        (sign_executables(&get_operator_key(), 6, &executable).1, "not signed by this mesh's recovery key"),
        (
            sign_executables(&get_recovery_key(), 6, &[build_executable(ARM, b"")]).1,
            "no executable for x86_64 (64-bit, little-endian), only for arm",
        ),
        (
            sign_executables(&get_recovery_key(), 6, &[build_executable(X86_64, FAULTY_MARK)]).1,
            "a later format",
        ),
        (file[..file.len() - 1].to_vec(), "damaged at block 4"),
        (flipped, "damaged at block 1"),
        (sign_release(4).1, "sign it again with a higher --number"),
    ];
    for (file, expected_text) in cases {
        let error = mesh.stage_release(&file).unwrap_err().to_string();
        assert!(error.contains(expected_text), "{error}");
        assert_eq!(mesh.get_status(0).staged.map(|release| (release.id, release.is_ready)), Some((id, true)));
        assert_eq!(fs::read_dir(mesh.devices[0].directory.path().join("releases")).unwrap().count(), 1);
    }
    assert_eq!(mesh.stage_release(&sign_release(5).1).unwrap(), id);
}

#[test]
fn an_activation_needs_the_operators_signature_and_the_members_own_votes() {
    let mut mesh = TestMesh::new(5, WISUN);
    mesh.stage_release(&sign_release(1).1).unwrap();
    let activation = mesh.build_activation();
    let mut voted = SignedActivation::sign_activation(activation.clone(), &get_operator_key());
    voted.add_vote(&build_key(1));
    let (mut copied_votes, mut lowered_quorum) = (voted.clone(), voted.clone());
    copied_votes.votes.extend([(1, voted.votes[&0]), (2, voted.votes[&0])]);
    lowered_quorum.activation.quorum = 1;
    for signed in [SignedActivation::sign_activation(activation, &build_key(1)), copied_votes, lowered_quorum]
    {
        assert!(matches!(
            mesh.get_channel(0).store.submit_activation(signed),
            Err(ReleaseError::BadActivation)
        ));
    }
    assert!(matches!(mesh.get_channel(1).store.submit_activation(voted), Err(ReleaseError::NotStaged)));
}

#[test]
fn a_start_repairs_a_damaged_executable_and_fetches_damaged_blocks_again() {
    let mut mesh = TestMesh::new(5, WISUN);
    mesh.upgrade_devices(1);
    let path = mesh.find_executable(1);
    let (executable, blocks) = (fs::read(&path).unwrap(), fs::read(path.with_file_name("blocks")).unwrap());
    fs::write(&path, b"damaged").unwrap();
    assert_eq!(fs::read(mesh.find_executable(1)).unwrap(), executable);
    fs::write(path.with_file_name("blocks"), &blocks[..20_000]).unwrap();
    mesh.start_device(1);
    mesh.run_for(PERIOD);
    assert_eq!(fs::read(path.with_file_name("blocks")).unwrap(), blocks);
}

#[test]
fn a_start_removes_the_temporary_files_of_an_interrupted_extraction_or_switch() {
    let mut mesh = TestMesh::new(3, WISUN);
    let id = mesh.stage_release(&sign_release(1).1).unwrap();
    let directory = mesh.devices[0].directory.path().join("releases");
    let paths = [directory.join(id.to_string()), directory]
        .map(|directory| tempfile::NamedTempFile::new_in(directory).unwrap().keep().unwrap().1);
    mesh.start_device(0);
    assert_eq!(paths.map(|path| path.exists()), [false; 2]);
    assert_eq!(mesh.get_status(0).staged.map(|release| release.id), Some(id));
}
