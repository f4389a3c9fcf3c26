//! The signed form of a manifest: a header and a hash tree of chunks, in breadth-first order.
//!
//! The header's signature covers the digest of chunk 0, and each index chunk lists the digests of its children, so
//! every chunk verifies as soon as the chunks before it have. Boundaries depend on the content alone, so two
//! versions share the chunks that did not change. See `journal/decisions/fleet-changes.md`.

use alloc::vec;
use alloc::vec::Vec;
use core::ops::Range;

use serde::{Deserialize, Serialize};

use super::format_v1::ManifestV1;
use super::format_v3::FieldsV3;
use super::format_v4::FieldsV4;
use super::format_v5::FieldsV5;
use super::format_v6::FieldsV6;
use super::{Link, MANIFEST_FORMAT_VERSION, Manifest, ManifestError, OperatorCertificate};
use crate::NodeId;
use crate::crypto::{
    Digest, PublicKey, Signature, SigningKey, SoftwareVerifier, Verifier, decode_value, encode_value,
    sign_digest,
};

/// The size of the largest signed manifest.
pub const MAX_MANIFEST_BYTES: usize = 32 << 20;
/// The largest content of one chunk.
pub const MAX_CHUNK_BYTES: usize = 2048;
/// The first byte of a chunk that holds content.
const DATA_TAG: u8 = 0;
/// The first byte of a chunk that holds the digests of its children.
const INDEX_TAG: u8 = 1;
const DIGEST_BYTES: usize = size_of::<Digest>();
/// One digest in this many ends an index chunk.
const MEAN_CHILD_COUNT: u8 = 12;

/// The manifest without its links, the ends of each link, and each link's loss and delay. Retiring a device
/// renumbers the ends, and this layout keeps that from changing the chunks of the other two parts.
type Content<M = Manifest> = (M, Vec<[NodeId; 2]>, Vec<[f32; 2]>);

/// What the operator signs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ManifestHeader {
    /// The format of the content.
    pub format_version: u8,
    /// The manifest's version.
    pub version: u32,
    /// The number of chunks.
    pub chunk_count: u32,
    /// The digest of chunk 0.
    pub root: Digest,
    /// The operator's signature on the other fields.
    pub signature: Signature,
    /// The certificate in the content, repeated so that the header verifies by itself. Format version 1 has none.
    pub certificate: Option<OperatorCertificate>,
    /// The first version of the latest epoch, repeated so that it spreads as fast as the header. It is 0 without an
    /// epoch, and before format version 4.
    pub epoch_version: u32,
}

impl ManifestHeader {
    /// An upper bound on the size of an encoded header.
    pub const MAX_ENCODED_BYTES: usize = 256;

    /// Decodes the header at the start of a signed manifest, and [verifies](Self::verify) it.
    pub fn decode(bytes: &[u8], trusted_key: &PublicKey) -> Result<Self, ManifestError> {
        let header =
            match *bytes.first().ok_or(ManifestError::Malformed)? {
                1 => postcard::from_bytes(bytes).map(
                    |(format_version, version, chunk_count, root, signature)| Self {
                        format_version,
                        version,
                        chunk_count,
                        root,
                        signature,
                        certificate: None,
                        epoch_version: 0,
                    },
                ),
                2 | 3 => postcard::from_bytes(bytes).map(
                    |(format_version, version, chunk_count, root, signature, certificate)| Self {
                        format_version,
                        version,
                        chunk_count,
                        root,
                        signature,
                        certificate,
                        epoch_version: 0,
                    },
                ),
                4..=MANIFEST_FORMAT_VERSION => postcard::from_bytes(bytes),
                format_version => return Err(ManifestError::UnsupportedFormat(format_version)),
            };
        let header = header.map_err(|_| ManifestError::Malformed)?;
        header.verify(trusted_key, &SoftwareVerifier).then_some(header).ok_or(ManifestError::BadSignature)
    }

    /// Returns the first bytes of the signed manifest.
    fn encode_prefix(&self) -> Vec<u8> {
        let fields = (self.format_version, self.version, self.chunk_count, self.root, self.signature);
        match self.format_version {
            1 => encode_value(&fields),
            2 | 3 => encode_value(&(fields, self.certificate)),
            _ => encode_value(self),
        }
    }

    fn compute_digest(&self) -> Digest {
        let fields = (self.format_version, self.version, self.chunk_count, self.root);
        match self.certificate {
            _ if self.epoch_version > 0 => {
                Digest::compute("manifest of an epoch", &(fields, self.certificate, self.epoch_version))
            }
            None => Digest::compute("manifest", &fields),
            Some(certificate) => Digest::compute("certified manifest", &(fields, certificate)),
        }
    }

    /// Returns whether `trusted_key` signed this header, or certified its signer for its version.
    pub fn verify(&self, trusted_key: &PublicKey, verifier: &dyn Verifier) -> bool {
        let is_authorized = self.certificate.is_none_or(|certificate| {
            [certificate.recovery_key, certificate.operator_key].contains(trusted_key)
                && certificate.covers_version(self.version)
                && certificate.verify_signature(verifier)
        });
        let signer = self.certificate.map_or(*trusted_key, |certificate| certificate.operator_key);
        is_authorized && verifier.verify_signature(&signer, self.compute_digest(), &self.signature)
    }

    fn matches_content(&self, manifest: &Manifest) -> bool {
        (self.version, self.certificate) == (manifest.version, manifest.delegation.certificate)
            && self.certificate.is_none_or(|certificate| certificate.operator_key == manifest.operator_key)
    }
}

pub(crate) fn compute_chunk_digest(chunk: &[u8]) -> Digest {
    Digest::compute("manifest chunk", chunk)
}

/// Returns the digests that `chunk` lists, which are none for a data chunk.
pub(crate) fn list_children(chunk: &[u8]) -> impl Iterator<Item = Digest> {
    chunk.strip_prefix(&[INDEX_TAG]).unwrap_or_default().as_chunks().0.iter().map(|bytes| Digest(*bytes))
}

fn build_index_chunks(children: &[Vec<u8>]) -> Vec<Vec<u8>> {
    let mut chunks = vec![vec![INDEX_TAG]];
    let mut is_complete = false;
    for digest in children.iter().map(|child| compute_chunk_digest(child)) {
        chunks.extend(is_complete.then(|| vec![INDEX_TAG]));
        let Some(chunk) = chunks.last_mut() else { break };
        chunk.extend(digest.0);
        is_complete = chunk.len() + DIGEST_BYTES > MAX_CHUNK_BYTES
            || (chunk.len() > 2 * DIGEST_BYTES && digest.0[0].is_multiple_of(MEAN_CHILD_COUNT));
    }
    chunks
}

/// Verifies the chunks of a signed manifest while its bytes arrive.
pub struct ChunkVerifier {
    /// The length of the header and the verified chunks.
    verified_length: usize,
    expected_digests: Vec<Digest>,
    chunk_ranges: Vec<Range<u32>>,
}

impl ChunkVerifier {
    /// Starts after `header`, whose signature the caller has verified.
    pub fn new(header: &ManifestHeader) -> Self {
        let verified_length = header.encode_prefix().len();
        Self { verified_length, expected_digests: vec![header.root], chunk_ranges: Vec::new() }
    }

    /// Verifies the further complete chunks in `bytes`, the manifest so far. Less than one chunk stays unverified.
    pub fn verify_chunks(&mut self, bytes: &[u8]) -> Result<(), ManifestError> {
        /// A chunk with its length and its tag.
        const MAX_ENCODED_BYTES: usize = MAX_CHUNK_BYTES + 3;
        loop {
            let rest = bytes.get(self.verified_length..).unwrap_or_default();
            let Ok(chunk) = postcard::from_bytes::<&[u8]>(rest) else {
                return if rest.len() < MAX_ENCODED_BYTES { Ok(()) } else { Err(ManifestError::Malformed) };
            };
            let encoded = encode_value(chunk);
            if !rest.starts_with(&encoded)
                || self.expected_digests.get(self.chunk_ranges.len()) != Some(&compute_chunk_digest(chunk))
            {
                return Err(ManifestError::Malformed);
            }
            self.expected_digests.extend(list_children(chunk));
            self.verified_length += encoded.len();
            self.chunk_ranges.push((self.verified_length - chunk.len()) as u32..self.verified_length as u32);
        }
    }
}

/// A complete manifest whose every chunk has been verified.
#[derive(Debug)]
pub struct SignedManifest {
    header: ManifestHeader,
    /// The format version, the header, and each chunk after its length.
    bytes: Vec<u8>,
    chunk_ranges: Vec<Range<u32>>,
    /// Each chunk's digest and index, ascending.
    digests: Vec<(Digest, u32)>,
}

impl SignedManifest {
    /// Signs `manifest`. `find_boundary` returns the length of the first chunk of the bytes that it is given.
    pub fn sign(
        manifest: &Manifest,
        operator_key: &SigningKey,
        find_boundary: impl Fn(&[u8]) -> usize,
    ) -> Result<Self, ManifestError> {
        let (ends, qualities) =
            manifest.links.iter().map(|link| (link.nodes, [link.loss, link.delay_ms])).unzip();
        let content: Content = (Manifest { links: Vec::new(), ..manifest.clone() }, ends, qualities);
        let content = encode_value(&(
            content,
            FieldsV3::from_manifest(manifest),
            FieldsV4::from_manifest(manifest),
            FieldsV5::from_manifest(manifest),
            FieldsV6::from_manifest(manifest),
        ));
        let (mut rest, mut level) = (&content[..], Vec::new());
        while !rest.is_empty() {
            let length = find_boundary(rest).clamp(1, MAX_CHUNK_BYTES.min(rest.len()));
            level.push([&[DATA_TAG], &rest[..length]].concat());
            rest = &rest[length..];
        }
        let mut chunks = Vec::new();
        while level.len() > 1 {
            let parents = build_index_chunks(&level);
            chunks.splice(..0, core::mem::replace(&mut level, parents));
        }
        chunks.splice(..0, level);
        let mut header = ManifestHeader {
            format_version: MANIFEST_FORMAT_VERSION,
            version: manifest.version,
            chunk_count: chunks.len() as u32,
            root: compute_chunk_digest(&chunks[0]),
            signature: Signature::from_bytes(&[0; 64]),
            certificate: manifest.delegation.certificate,
            epoch_version: manifest.get_epoch_version(),
        };
        header.signature = sign_digest(operator_key, header.compute_digest());
        Self::from_chunks(header, chunks.iter().map(Vec::as_slice))
    }

    /// Verifies the output of [`Self::get_bytes`]. The content is not parsed.
    pub fn decode(bytes: Vec<u8>, trusted_key: &PublicKey) -> Result<Self, ManifestError> {
        Self::from_bytes(ManifestHeader::decode(&bytes, trusted_key)?, bytes)
    }

    /// Verifies `chunks` against `header`, whose signature the caller has verified.
    pub(crate) fn from_chunks<'a>(
        header: ManifestHeader,
        chunks: impl Iterator<Item = &'a [u8]>,
    ) -> Result<Self, ManifestError> {
        let mut bytes = header.encode_prefix();
        chunks.for_each(|chunk| bytes.extend(encode_value(chunk)));
        Self::from_bytes(header, bytes)
    }

    /// Verifies that `bytes` is the canonical encoding of `header` and its chunks, and keeps it without a copy.
    fn from_bytes(header: ManifestHeader, mut bytes: Vec<u8>) -> Result<Self, ManifestError> {
        if bytes.len() > MAX_MANIFEST_BYTES {
            return Err(ManifestError::TooLarge);
        }
        let mut verifier = ChunkVerifier::new(&header);
        verifier.verify_chunks(&bytes)?;
        let ChunkVerifier { verified_length, expected_digests, chunk_ranges } = verifier;
        if !bytes.starts_with(&header.encode_prefix())
            || verified_length != bytes.len()
            || [expected_digests.len(), chunk_ranges.len()] != [header.chunk_count as usize; 2]
        {
            return Err(ManifestError::Malformed);
        }
        bytes.shrink_to_fit();
        let mut digests: Vec<_> = expected_digests.into_iter().zip(0..).collect();
        digests.sort_unstable();
        Ok(Self { header, bytes, chunk_ranges, digests })
    }

    /// Parses the content.
    pub fn to_manifest(&self) -> Result<Manifest, ManifestError> {
        let chunks = (0..self.header.chunk_count).filter_map(|index| self.get_chunk(index));
        let parts: Vec<_> = chunks.filter_map(|chunk| chunk.strip_prefix(&[DATA_TAG])).collect();
        let content = match self.header.format_version {
            1 => decode_value::<Content<ManifestV1>>(&parts.concat())
                .map(|(manifest, ends, qualities)| (manifest.into(), ends, qualities)),
            2 => decode_value::<Content>(&parts.concat()),
            3 => decode_value::<(Content, FieldsV3)>(&parts.concat()).map(
                |((manifest, ends, qualities), fields)| (fields.apply_fields(manifest), ends, qualities),
            ),
            4 => decode_value::<(Content, FieldsV3, FieldsV4)>(&parts.concat()).map(
                |((manifest, ends, qualities), fields_v3, fields_v4)| {
                    (fields_v4.apply_fields(fields_v3.apply_fields(manifest)), ends, qualities)
                },
            ),
            5 => decode_value::<(Content, FieldsV3, FieldsV4, FieldsV5)>(&parts.concat()).map(
                |((manifest, ends, qualities), fields_v3, fields_v4, fields_v5)| {
                    let manifest = fields_v4.apply_fields(fields_v3.apply_fields(manifest));
                    (fields_v5.apply_fields(manifest), ends, qualities)
                },
            ),
            MANIFEST_FORMAT_VERSION => decode_value::<(Content, FieldsV3, FieldsV4, FieldsV5, FieldsV6)>(
                &parts.concat(),
            )
            .map(|((manifest, ends, qualities), fields_v3, fields_v4, fields_v5, fields_v6)| {
                let manifest = fields_v4.apply_fields(fields_v3.apply_fields(manifest));
                (fields_v6.apply_fields(fields_v5.apply_fields(manifest)), ends, qualities)
            }),
            format_version => return Err(ManifestError::UnsupportedFormat(format_version)),
        };
        let (mut manifest, ends, qualities) = content
            .filter(|(manifest, ..)| self.header.matches_content(manifest))
            .ok_or(ManifestError::Malformed)?;
        manifest.lineage.predates_tables = self.header.format_version <= 2;
        let links =
            ends.into_iter().zip(qualities).map(|(nodes, [loss, delay_ms])| Link { nodes, loss, delay_ms });
        Ok(Manifest { links: links.collect(), ..manifest })
    }

    /// Returns the signed header.
    pub fn get_header(&self) -> &ManifestHeader {
        &self.header
    }

    /// Returns the content of a `manifest.bin` file.
    pub fn get_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Returns the number and the total size of the chunks that a device which holds `base` must download.
    pub fn measure_difference(&self, base: &Self) -> (u32, u32) {
        let changed = self.digests.iter().filter(|(digest, _)| base.find_chunk(*digest).is_none());
        changed.fold((0, 0), |(chunk_count, byte_count), (_, index)| {
            (chunk_count + 1, byte_count + self.chunk_ranges[*index as usize].len() as u32)
        })
    }

    pub(crate) fn get_chunk(&self, index: u32) -> Option<&[u8]> {
        self.chunk_ranges
            .get(index as usize)
            .map(|range| &self.bytes[range.start as usize..range.end as usize])
    }

    pub(crate) fn find_chunk(&self, digest: Digest) -> Option<&[u8]> {
        let position = self.digests.binary_search_by_key(&digest, |(digest, _)| *digest).ok()?;
        self.get_chunk(self.digests[position].1)
    }
}
