//! The frozen encodings. A failure here means that devices which were off could no longer follow: undo the change.

use super::*;
use crate::message::{Holdings, Message, Object, Progress, Request};
use crate::release::SignedHeader;
use crate::signed::{decode_value, encode_value};
use crate::staged_set::StagedSet;
use crate::stored_release::Metadata;

const RELEASE_FILE: &str = include_str!("release.hex");
const ENCODINGS: &str = include_str!("encodings.hex");

#[test]
fn a_frozen_release_is_accepted_and_its_messages_keep_their_bytes() {
    let file = hex::decode(RELEASE_FILE.trim()).unwrap();
    let mut mesh = TestMesh::new(3, WISUN);
    let id = mesh.stage_release(&file).unwrap();
    let directory = mesh.devices[0].directory.path().join("releases").join(id.to_string());
    assert_eq!(fs::read(directory.join("executable")).unwrap(), build_executable(X86_64, b"frozen"));

    let mut activation = SignedActivation::sign_activation(mesh.build_activation(), &get_operator_key());
    activation.add_vote(&build_key(2));
    let mut set = StagedSet::new(id, 7, 12);
    set.insert_device(9);
    let progress = Some(Progress { id, block_count: 300 });
    let holdings = Holdings {
        decided: progress,
        is_running_decided: true,
        staged: progress,
        votes: Some(activation.summarize_votes()),
        staged_set: Some(set.summarize_set()),
    };
    let signed_header = SignedHeader::read_file(&mut &file[..]).unwrap();
    let metadata = Metadata { signed_header, activation: Some(activation) };
    let requests = [Object::Metadata(id), Object::Block(id, 300), Object::StagedSet]
        .map(|object| Message::Request(Request { sequence: 5, object, offset: 1191, max_length: 1191 }));
    let messages = [
        Message::Advertisement { holdings, expects_reply: true },
        Message::Data { sequence: 5, is_last: true, content: vec![1, 2] },
    ];
    let frames = requests.iter().chain(&messages).map(Message::to_frame);
    let encodings = Vec::from_iter(
        [encode_value(&metadata), encode_value(&set)].into_iter().chain(frames).map(hex::encode),
    );
    assert_eq!(encodings, Vec::from_iter(ENCODINGS.lines()));
    let frozen: Metadata = decode_value(&hex::decode(&encodings[0]).unwrap()).unwrap();
    frozen.check_signatures(&get_recovery_key().verifying_key().to_bytes()).unwrap();
}
