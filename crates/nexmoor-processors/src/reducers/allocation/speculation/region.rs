//! One region's total share on the boxes of its groups: the sums of the affine shares, and the operands of the other devices.

use alloc::vec;
use alloc::vec::Vec;

use nexmoor_core::stage::{Bounded, Expansion, Payload};

use super::guess::GuessBox;
use super::listing::{Listing, MAX_LISTED_COUNT};
use super::record_devices;
use crate::bits::{BitReader, BitWriter};
use crate::reducers::Ball;
use crate::reducers::allocation::breakpoints::BreakpointSearch;
use crate::reducers::allocation::problem::Operands;

/// The significand's bits of each field of a [`Line`]. The first three decide the price's error.
const LINE_BITS: [u32; 5] = [48, 42, 42, 2, 14];
/// The bits of [`RegionTotal::halving_count`], and the significand's bits of [`RegionTotal::maximum`].
const HALVING_BITS: u32 = 3;
const MAXIMUM_BITS: u32 = 8;

/// The affine shares of one group.
#[derive(Clone, Copy, Default)]
pub(in crate::reducers::allocation) struct Line {
    /// Their total at the center, and its slopes in the reference and the price.
    pub value: Ball,
    pub reference_slope: Ball,
    pub price_slope: Ball,
    /// The largest slope of one of them in the price, and the sum of their minimums.
    pub steepest_slope: Ball,
    pub minimum: Ball,
}

pub(in crate::reducers::allocation) struct RegionTotal {
    /// How often the region has halved the boxes.
    pub halving_count: u8,
    /// A bound on the total share at every price, and at every reference in the box.
    pub maximum: Ball,
    /// One for each group of the region.
    pub lines: Vec<Line>,
    pub listing: Listing,
}

impl RegionTotal {
    /// Reduces the `devices` of a region. A contributor has its operands, and the index of its group in `boxes`.
    ///
    /// An element of the expansion has a slope for the reference, and then one for the price of each group.
    pub fn from_devices(
        search: &BreakpointSearch,
        boxes: &[GuessBox],
        halving_count: u8,
        devices: &[Option<(Operands, usize)>],
    ) -> Option<(Self, Expansion)> {
        record_devices(devices.len());
        let (mut lines, mut listing) = (vec![Line::default(); boxes.len()], Listing::default());
        let (mut maximum, mut expansion) = (Ball::ZERO, vec![Vec::new(); devices.len()]);
        for (position, (operands, index)) in
            devices.iter().enumerate().filter_map(|(position, device)| Some((position, (*device)?)))
        {
            let (guess, line, coefficients) =
                (boxes[index].shrink_by(halving_count), &mut lines[index], &mut expansion[position]);
            let ramp = search.build_ramp(&operands, guess.reference.to_ball())?;
            let share = search.compute_center_share(&operands, &guess)?;
            maximum = maximum + ramp.upper;
            coefficients.push(share.to_bounded());
            let Some([reference_slope, price_slope]) = search.find_slopes(&operands, &ramp, &guess) else {
                listing.0.push((position, operands));
                continue;
            };
            *line = Line {
                value: line.value + share,
                reference_slope: line.reference_slope + reference_slope,
                price_slope: line.price_slope + price_slope,
                steepest_slope: line.steepest_slope.max(price_slope.get_max_magnitude().into()),
                minimum: line.minimum + ramp.lower,
            };
            coefficients.push((reference_slope * guess.reference.radius.into()).to_bounded());
            coefficients.resize(2 + index, Bounded::default());
            coefficients.push((price_slope * guess.price.radius.into()).to_bounded());
        }
        Some((Self { halving_count, maximum: maximum.get_upper_bound().into(), lines, listing }, expansion))
    }

    /// Returns `None` if too many devices are listed, or a sum has lost too many digits to cancellation.
    pub fn encode_payload(&self) -> Option<Payload> {
        let mut writer = BitWriter::default();
        writer.write_bits(self.halving_count.into(), HALVING_BITS);
        writer.write_ball(self.maximum, MAXIMUM_BITS)?;
        for Line { value, reference_slope, price_slope, steepest_slope, minimum } in &self.lines {
            let mut fields =
                [value, reference_slope, price_slope, steepest_slope, minimum].into_iter().zip(LINE_BITS);
            fields.try_for_each(|(ball, bit_count)| writer.write_ball(*ball, bit_count))?;
        }
        self.listing.write_to(&mut writer);
        (self.listing.0.len() <= MAX_LISTED_COUNT).then(|| writer.into_payload())
    }

    pub fn decode_payload(payload: &Payload, group_count: usize) -> Option<Self> {
        let mut reader = BitReader::new(payload);
        let (halving_count, maximum) =
            (reader.read_bits(HALVING_BITS)? as u8, reader.read_ball(MAXIMUM_BITS)?);
        let read_line = |_| {
            let [value, reference_slope, price_slope, steepest_slope, minimum] =
                LINE_BITS.map(|bit_count| reader.read_ball(bit_count));
            Some(Line {
                value: value?,
                reference_slope: reference_slope?,
                price_slope: price_slope?,
                steepest_slope: steepest_slope?,
                minimum: minimum?,
            })
        };
        let lines = (0..group_count).map(read_line).collect::<Option<_>>()?;
        Some(Self { halving_count, maximum, lines, listing: Listing::read_from(&mut reader)? })
    }
}
