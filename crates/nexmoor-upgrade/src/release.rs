//! The release file: a signed header, and one compressed executable for each target.
//!
//! The payload is cut into blocks, each of which starts with the hash of the next. The header has the hash of the first, so
//! a device verifies each block as it arrives, and can pass it on before it has the rest.

use std::fmt;
use std::fs;
use std::io::{self, Read, Write};
use std::path::PathBuf;

use ed25519_dalek::SigningKey;
use flate2::Compression;
use flate2::write::DeflateEncoder;
use serde::{Deserialize, Serialize};

use crate::Target;
use crate::launch::MAX_START_COUNT;
use crate::signed::{Hash, PublicKey, Signature, compute_digest, decode_value, encode_value};

/// The largest release file.
pub const MAX_RELEASE_BYTES: u64 = 64 << 20;
pub(crate) const BLOCK_BYTES: usize = 16 << 10;
pub(crate) const HASH_BYTES: usize = size_of::<Hash>();
const MAX_EXECUTABLE_COUNT: usize = 8;
const MAGIC: &[u8; 16] = b"nexmoor release\x01";

/// Why a release or its activation is refused.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum ReleaseError {
    #[error("{path} is not a readable ELF executable: {1}", path = .0.display())]
    InvalidExecutable(PathBuf, String),
    #[error("a release takes 1 to {MAX_EXECUTABLE_COUNT} executables, each for another architecture")]
    InvalidTargets,
    #[error("the release exceeds {MAX_RELEASE_BYTES} bytes; build the executables with `--profile device`")]
    TooLarge,
    #[error("the file is not a release; `nexmoor sign-release` makes one from an executable")]
    NotARelease,
    #[error("the release is not signed by this mesh's recovery key")]
    BadSignature,
    #[error("the release is truncated or damaged at block {0}; copy it again")]
    Damaged(u32),
    #[error("the release has no executable for {device_target}, only for {targets}")]
    WrongTarget { device_target: Target, targets: String },
    #[error("the agent cannot read its own executable as an ELF file, so it only relays releases")]
    UnknownTarget,
    #[error("the release's executable does not run on this device: {0}")]
    FailedCheck(String),
    #[error(
        "this device has release {held}, which supersedes {offered}; sign it again with a higher --number"
    )]
    Superseded { offered: ReleaseId, held: ReleaseId },
    #[error("this device has not staged the release that the activation names")]
    NotStaged,
    #[error(
        "the activation is not signed by the operator key that the release names; after a rotation, sign the release again"
    )]
    BadActivation,
    #[error(
        "the release names an operator key that has been rotated out; sign and stage its executables again, or install one of them"
    )]
    RevokedKey,
    #[error("the release's executable has exited at each of its first {MAX_START_COUNT} starts")]
    FailedStarts,
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Names a release. Of two releases, the one with the higher id supersedes the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ReleaseId {
    /// The operator's number.
    pub number: u32,
    pub(crate) digest_prefix: [u8; 6],
}

impl fmt::Display for ReleaseId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-", self.number)?;
        self.digest_prefix.iter().try_for_each(|byte| write!(formatter, "{byte:02x}"))
    }
}

/// An operator key, and the number of rotations before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct OperatorKey {
    pub public_key: PublicKey,
    pub generation: u32,
}

/// The payload holds the compressed executables in the order of these entries.
///
/// After a rotation, a last entry for [`Target::NONE`] has no bytes, and its `hash` starts with [`OperatorKey::generation`].
/// Earlier releases relay that like an entry for any other target.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ExecutableEntry {
    pub target: Target,
    pub compressed_byte_count: u64,
    pub hash: Hash,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Header {
    pub number: u32,
    /// The key that may sign an activation of this release.
    pub operator_key: PublicKey,
    pub executables: Vec<ExecutableEntry>,
    pub first_block_hash: Hash,
}

impl Header {
    pub fn compute_digest(&self) -> Hash {
        compute_digest("nexmoor release header 1", self)
    }

    pub fn compute_id(&self) -> ReleaseId {
        let digest = self.compute_digest();
        ReleaseId { number: self.number, digest_prefix: std::array::from_fn(|index| digest[index]) }
    }

    /// Returns whether `current` has replaced the key that may activate this release. Any other key follows a rotation that
    /// this device has missed.
    pub fn is_revoked(&self, current: OperatorKey) -> bool {
        let entry = self.executables.iter().find(|entry| entry.target == Target::NONE);
        let generation =
            entry.map_or(0, |entry| u32::from_le_bytes(std::array::from_fn(|index| entry.hash[index])));
        self.operator_key != current.public_key && current.generation >= generation.max(1)
    }

    fn get_payload_byte_count(&self) -> u64 {
        self.executables.iter().map(|entry| entry.compressed_byte_count).sum()
    }

    pub fn get_block_count(&self) -> u32 {
        self.get_payload_byte_count().div_ceil((BLOCK_BYTES - HASH_BYTES) as u64) as u32
    }

    /// Returns the length of block `index`. Only the last is shorter than [`BLOCK_BYTES`].
    pub fn get_block_length(&self, index: u32) -> usize {
        let byte_count =
            self.get_payload_byte_count() + u64::from(self.get_block_count()) * HASH_BYTES as u64;
        byte_count.saturating_sub(u64::from(index) * BLOCK_BYTES as u64).min(BLOCK_BYTES as u64) as usize
    }

    /// Returns the offset in the payload and the entry of the executable for `device_target`.
    pub fn find_executable(&self, device_target: Target) -> Result<(u64, &ExecutableEntry), ReleaseError> {
        let mut offset = 0;
        for entry in &self.executables {
            if entry.target == device_target {
                return Ok((offset, entry));
            }
            offset += entry.compressed_byte_count;
        }
        let targets =
            self.executables.iter().map(|entry| entry.target).filter(|target| *target != Target::NONE);
        let targets = Vec::from_iter(targets.map(|target| target.to_string()));
        Err(ReleaseError::WrongTarget { device_target, targets: targets.join(" and ") })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SignedHeader {
    pub header: Header,
    signature: Signature,
}

impl SignedHeader {
    pub fn check_signature(&self, recovery_key: &PublicKey) -> Result<(), ReleaseError> {
        let is_valid = self.signature.is_valid(recovery_key, &self.header.compute_digest());
        is_valid.then_some(()).ok_or(ReleaseError::BadSignature)
    }

    /// Reads a release file up to its first block.
    pub fn read_file(file: &mut impl Read) -> Result<Self, ReleaseError> {
        let (mut magic, mut length) = ([0; MAGIC.len()], [0; 2]);
        if file.read_exact(&mut magic).and_then(|()| file.read_exact(&mut length)).is_err() || magic != *MAGIC
        {
            return Err(ReleaseError::NotARelease);
        }
        let mut bytes = vec![0; u16::from_le_bytes(length).into()];
        file.read_exact(&mut bytes).ok().and_then(|()| decode_value(&bytes)).ok_or(ReleaseError::Damaged(0))
    }
}

/// Returns the id of the release `file`, without verifying it.
pub fn read_release_id(mut file: &[u8]) -> Result<ReleaseId, ReleaseError> {
    let is_too_large = file.len() as u64 > MAX_RELEASE_BYTES;
    let id = SignedHeader::read_file(&mut file)?.header.compute_id();
    (!is_too_large).then_some(id).ok_or(ReleaseError::TooLarge)
}

/// Returns the id and the file of release `number` with the executables at `paths`, which `operator_key` may activate.
pub fn build_release(
    recovery_key: &SigningKey,
    OperatorKey { public_key: operator_key, generation }: OperatorKey,
    number: u32,
    paths: &[PathBuf],
) -> Result<(ReleaseId, Vec<u8>), ReleaseError> {
    if !(1..=MAX_EXECUTABLE_COUNT).contains(&paths.len()) {
        return Err(ReleaseError::InvalidTargets);
    }
    let (mut executables, mut payload) = (Vec::<ExecutableEntry>::new(), Vec::new());
    for path in paths {
        let target = Target::read_executable(path)?;
        if executables.iter().any(|entry| entry.target == target) {
            return Err(ReleaseError::InvalidTargets);
        }
        let (content, offset) = (fs::read(path)?, payload.len());
        let mut encoder = DeflateEncoder::new(payload, Compression::default());
        encoder.write_all(&content)?;
        payload = encoder.finish()?;
        let compressed_byte_count = (payload.len() - offset) as u64;
        executables.push(ExecutableEntry {
            target,
            compressed_byte_count,
            hash: blake3::hash(&content).into(),
        });
    }
    if generation > 0 {
        let mut hash = Hash::default();
        hash[..size_of::<u32>()].copy_from_slice(&generation.to_le_bytes());
        executables.push(ExecutableEntry { target: Target::NONE, compressed_byte_count: 0, hash });
    }
    let (mut blocks, mut next_hash) = (Vec::new(), Hash::default());
    for chunk in payload.chunks(BLOCK_BYTES - HASH_BYTES).rev() {
        let block = [&next_hash, chunk].concat();
        next_hash = blake3::hash(&block).into();
        blocks.push(block);
    }
    let header = Header { number, operator_key, executables, first_block_hash: next_hash };
    let (id, signature) =
        (header.compute_id(), Signature::sign_digest(recovery_key, &header.compute_digest()));
    let header = encode_value(&SignedHeader { header, signature });
    let mut file = [&MAGIC[..], &(header.len() as u16).to_le_bytes(), &header].concat();
    blocks.iter().rev().for_each(|block| file.extend(block));
    (file.len() as u64 <= MAX_RELEASE_BYTES).then_some((id, file)).ok_or(ReleaseError::TooLarge)
}
