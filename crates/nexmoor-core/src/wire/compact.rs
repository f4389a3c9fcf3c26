//! Short encodings of a record's parts. Every record crosses about 30 links, so they dominate a cycle's bytes.

use alloc::sync::Arc;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::{Input, Nonce, OriginalReading, Presence, Reading, Record};
use crate::{NodeId, Round, Version};

const DECIMALS_BIT_COUNT: u32 = 3;
/// The tag of a real that is not a short decimal.
const ESCAPE: i64 = (1 << DECIMALS_BIT_COUNT) - 1;

fn decode_decimal(code: i64) -> f64 {
    (code >> DECIMALS_BIT_COUNT) as f64 / 10i64.pow((code & ESCAPE) as u32) as f64
}

/// Returns the mantissa of `real` followed by its number of decimals, if that preserves every bit.
fn encode_decimal(real: f64) -> Option<i64> {
    let encode = |decimals: i64| {
        i64::from(libm::round(real * 10i64.pow(decimals as u32) as f64) as i32) << DECIMALS_BIT_COUNT
            | decimals
    };
    (0..ESCAPE).map(encode).find(|code| decode_decimal(*code).to_bits() == real.to_bits())
}

/// Sensors report few decimals, so most values take one to three bytes.
#[derive(Serialize, Deserialize)]
enum CompactValues {
    Deleted,
    Decimals(Vec<i64>),
    /// Each [`ESCAPE`] stands for the next of the reals.
    Mixed(Vec<i64>, Vec<f64>),
}

#[derive(Serialize, Deserialize)]
enum CompactPresence {
    Unconfirmed,
    Plain(Round),
    Full(Round, [Option<Nonce>; 2], u16, bool),
}

#[derive(Serialize, Deserialize)]
pub(super) struct CompactRecord {
    node: NodeId,
    version: Version,
    /// The incarnation is relative to the record's.
    input: Option<(Version, CompactValues, u64, [u8; 4])>,
    presence: CompactPresence,
    /// `known_answer` and `original`, which most records lack.
    rare_fields: Option<(Option<f32>, Option<Arc<OriginalReading>>)>,
}

impl From<Record> for CompactRecord {
    fn from(Record { node, version, known_answer, input, presence, original }: Record) -> Self {
        let encode_input = |Input { version: Version { incarnation, sequence }, reading }| {
            let values = reading.values.map_or(CompactValues::Deleted, |mut reals: Vec<f64>| {
                let codes =
                    reals.iter().map(|real| encode_decimal(*real).unwrap_or(ESCAPE)).collect::<Vec<_>>();
                let mut remaining = codes.iter();
                reals.retain(|_| remaining.next() == Some(&ESCAPE));
                if reals.is_empty() {
                    CompactValues::Decimals(codes)
                } else {
                    CompactValues::Mixed(codes, reals)
                }
            });
            (
                Version { incarnation: incarnation ^ version.incarnation, sequence },
                values,
                reading.submitted_s,
                reading.checksum,
            )
        };
        let presence = match presence {
            None => CompactPresence::Unconfirmed,
            Some(presence @ Presence { round, .. })
                if presence == (Presence { round, ..Presence::default() }) =>
            {
                CompactPresence::Plain(round)
            }
            Some(Presence { round, roll_call, requested_nonce, accused, is_abstaining }) => {
                CompactPresence::Full(round, [roll_call, requested_nonce], accused, is_abstaining)
            }
        };
        let rare_fields = (known_answer.is_some() || original.is_some()).then_some((known_answer, original));
        Self { node, version, input: input.map(encode_input), presence, rare_fields }
    }
}

impl From<CompactRecord> for Record {
    fn from(CompactRecord { node, version, input, presence, rare_fields }: CompactRecord) -> Self {
        let (known_answer, original) = rare_fields.unwrap_or_default();
        let decode_input = |(Version { incarnation, sequence }, values, submitted_s, checksum)| {
            let values = match values {
                CompactValues::Deleted => None,
                CompactValues::Decimals(codes) => Some(codes.into_iter().map(decode_decimal).collect()),
                CompactValues::Mixed(codes, reals) => {
                    let mut reals = reals.into_iter();
                    let decode = |code| {
                        if code == ESCAPE { reals.next().unwrap_or_default() } else { decode_decimal(code) }
                    };
                    Some(codes.into_iter().map(decode).collect())
                }
            };
            Input {
                version: Version { incarnation: incarnation ^ version.incarnation, sequence },
                reading: Reading { values, submitted_s, checksum },
            }
        };
        let presence = match presence {
            CompactPresence::Unconfirmed => None,
            CompactPresence::Plain(round) => Some(Presence { round, ..Presence::default() }),
            CompactPresence::Full(round, [roll_call, requested_nonce], accused, is_abstaining) => {
                Some(Presence { round, roll_call, requested_nonce, accused, is_abstaining })
            }
        };
        Self { node, version, known_answer, input: input.map(decode_input), presence, original }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::crypto::{decode_value, encode_value};

    /// Asserts that `values` survive bit for bit, and returns the length of their record.
    fn measure_round_trip(values: &[f64]) -> usize {
        let (version, reading) =
            (Version::create_successor(0, u32::MAX), Reading::new(Some(values.into()), 1_800_000_000));
        let presence = Some(Presence { round: Round(90), ..Presence::default() });
        let bytes = encode_value(&Record {
            node: NodeId(3000),
            version,
            known_answer: None,
            input: Some(Input { version, reading }),
            presence,
            original: None,
        });
        let input = decode_value::<Record>(&bytes).unwrap().input.unwrap();
        assert_eq!(input.version, version);
        assert!(
            input
                .reading
                .values
                .unwrap()
                .iter()
                .map(|real| real.to_bits())
                .eq(values.iter().map(|real| real.to_bits())),
            "{values:?}"
        );
        bytes.len()
    }

    #[test]
    fn preserves_every_bit_and_shortens_decimals() {
        measure_round_trip(&[
            0.0,
            -0.0,
            0.1 + 0.2,
            f64::MAX,
            5e-324,
            -1e15,
            f64::NAN,
            -2.5,
            f64::from(0.1f32),
        ]);
        (-3000..3000)
            .for_each(|index| _ = measure_round_trip(&[f64::from(index) * 0.00137, f64::from(index) / 1e3]));
        assert!(measure_round_trip(&[0.27134, 1.0, 0.312, 3.125]) <= 36);
    }
}
