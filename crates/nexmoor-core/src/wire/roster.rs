//! A cell's sealed inputs in a compact, lossless encoding.
//!
//! Beneath a region, a census carries rosters in place of surveys. The region's witnesses can then reduce the
//! whole region by themselves, so later sweeps need not travel out to the cells. See `journal/regions.md`.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::column::{decode_integers, decode_reals, encode_integers, encode_reals};
use crate::crypto::Digest;
use crate::{Mesh, ZoneId};

/// How one device enters a census.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Standing {
    Missing,
    Excluded,
    Counted,
    /// Counted, with a record that supersedes another of the same round.
    Replaced,
}

/// One device's standing and, if it contributes, its input.
pub(crate) type Entry = (Standing, Option<Vec<f64>>);

/// The standing and input of each member of one cell.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Roster {
    /// The cell.
    pub cell: ZoneId,
    bytes: Vec<u8>,
}

const STANDINGS: [Standing; 4] =
    [Standing::Missing, Standing::Excluded, Standing::Counted, Standing::Replaced];

impl Roster {
    /// Encodes one entry for each member of `cell`: a column of states, then one for each input field.
    pub(crate) fn encode<'a>(
        cell: ZoneId,
        entries: impl Iterator<Item = (Standing, Option<&'a [f64]>)>,
    ) -> Self {
        let (states, inputs): (Vec<u64>, Vec<_>) = entries
            .map(|(standing, input)| ((standing as u64) << 1 | u64::from(input.is_some()), input))
            .unzip();
        let (inputs, mut bytes): (Vec<&[f64]>, _) = (inputs.into_iter().flatten().collect(), Vec::new());
        encode_integers(&states, &mut bytes);
        for field_index in 0..inputs.first().map_or(0, |input| input.len()) {
            let column: Vec<f64> =
                inputs.iter().filter_map(|input| input.get(field_index).copied()).collect();
            encode_reals(&column, &mut bytes);
        }
        Self { cell, bytes }
    }

    /// Returns one entry for each member, or `None` if the roster does not fit `mesh`.
    pub(crate) fn decode(&self, mesh: &Mesh) -> Option<Vec<Entry>> {
        let members = &mesh.get_manifest().zones.get(self.cell.to_index())?.members;
        let mut bytes = &self.bytes[..];
        let decode_state = |state: u64| {
            Some((*STANDINGS.get(usize::try_from(state >> 1).ok()?)?, (state & 1 == 1).then(Vec::new)))
        };
        let mut entries: Vec<Entry> = decode_integers(members.len(), &mut bytes)?
            .into_iter()
            .map(decode_state)
            .collect::<Option<_>>()?;
        let mut inputs: Vec<&mut Vec<f64>> =
            entries.iter_mut().filter_map(|(_, input)| input.as_mut()).collect();
        let field_count = if inputs.is_empty() { 0 } else { mesh.get_manifest().workflow.inputs.len() };
        for _ in 0..field_count {
            let column = decode_reals(inputs.len(), &mut bytes)?;
            inputs.iter_mut().zip(column).for_each(|(input, real)| input.push(real));
        }
        Some(entries)
    }

    /// Returns the hash of the entries. It is zero if all are missing, as for a cell that never reports.
    pub(crate) fn get_digest(&self) -> Digest {
        if self.bytes.iter().all(|byte| *byte == 0) {
            Digest::default()
        } else {
            Digest::compute("roster", self)
        }
    }
}
