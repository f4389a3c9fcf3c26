//! The guess under caps, and what a round predicts for the next one.

use alloc::vec;
use alloc::vec::Vec;

use nexmoor_core::impl_payload_value;
use nexmoor_core::stage::{Payload, PayloadReader, PayloadValue, StageError};

use crate::bits::{BitReader, BitWriter};
use crate::reducers::allocation::bracket::HIGHEST_PRICE;
use crate::reducers::allocation::groups::GroupTree;
use crate::reducers::allocation::speculation::{GuessBox, Interval};

/// The ends of the boxes are multiples of the smallest width divided by this.
const STEP_DIVISOR: f64 = 8.0;
/// No end takes more steps than this, so that 255 groups take under 1,000 bytes.
const MAX_STEP_COUNT: f64 = 4_000.0;
/// The error of the predicted total at another quota, per unit of the quota's change.
const QUOTA_CHANGE_ERROR: f64 = 0.15;

/// For each group but the root: the likely prices at which its total meets its cap, whatever its parent's price is.
#[derive(Clone, Default)]
pub(super) struct GroupPrices {
    step: f32,
    /// Groups, ascending, each with its lowest price and its width in steps. A width of 0 stands for a cap that equals the
    /// minimums, or with a lowest price of 1 for a cap of 0. Any other group's cap does not bind.
    entries: Vec<[i64; 3]>,
}

impl GroupPrices {
    /// `ends` has the lowest and the highest price of each group after the root. Both are infinite for a cap of 0.
    pub fn from_ends(ends: &[[f64; 2]]) -> Self {
        let finite = || ends.iter().filter(|[_, high]| *high < HIGHEST_PRICE);
        let widths = finite().map(|[low, high]| high - low).filter(|width| *width > 0.0);
        let highest = finite().map(|[_, high]| *high).fold(0.0, f64::max);
        let step = (widths.fold(highest, f64::min) / STEP_DIVISOR).max(highest / MAX_STEP_COUNT) as f32;
        let encode_ends = |([low, high], group): (&[f64; 2], i64)| {
            let [first, last] = [libm::floor(low / f64::from(step)), libm::ceil(high / f64::from(step))]
                .map(|count| count.min(2.0 * MAX_STEP_COUNT) as i64);
            if *high < HIGHEST_PRICE {
                [group, first, (last - first).max(1)]
            } else {
                [group, high.is_infinite().into(), 0]
            }
        };
        Self {
            step,
            entries: ends.iter().zip(1..).filter(|([_, high], _)| *high > 0.0).map(encode_ends).collect(),
        }
    }

    fn decode_ends(&self, [_, first, width]: [i64; 3]) -> [f64; 2] {
        let ends = [first, first.saturating_add(width)].map(|count| count as f64 * f64::from(self.step));
        if width == 0 { [HIGHEST_PRICE; 2] } else { ends }
    }

    fn get_ends(&self, group: usize) -> [f64; 2] {
        self.entries
            .iter()
            .find(|entry| entry[0] == group as i64)
            .map_or([0.0; 2], |entry| self.decode_ends(*entry))
    }

    /// Returns whether `group` or an ancestor is expected to have a cap of 0, so that the regions leave its devices out.
    pub fn is_closed(&self, tree: &GroupTree, group: usize) -> bool {
        tree.list_path(group).any(|group| self.entries.contains(&[group as i64, 1, 0]))
    }

    /// Returns whether every cap that may bind is 0.
    pub fn are_all_closed(&self) -> bool {
        self.entries.iter().all(|entry| entry[1..] == [1, 0])
    }

    pub fn retain_groups(&mut self, is_kept: impl Fn(usize) -> bool) {
        self.entries.retain(|entry| is_kept(entry[0] as usize));
    }

    /// Drops the groups whose caps do not bind at any price from `lowest_price` on.
    fn drop_below(mut self, lowest_price: f64) -> Self {
        self.entries =
            self.entries.iter().copied().filter(|entry| self.decode_ends(*entry)[1] > lowest_price).collect();
        self
    }
}

impl PayloadValue for GroupPrices {
    fn write_to(&self, payload: &mut Payload) {
        let mut writer = BitWriter::default();
        let gaps = self
            .entries
            .iter()
            .scan(0, |previous, [group, ..]| Some(group - core::mem::replace(previous, *group)));
        writer.write_integers(&Vec::from_iter(gaps));
        (1..3).for_each(|index| {
            writer.write_integers(&Vec::from_iter(self.entries.iter().map(|entry| entry[index])))
        });
        (self.step, self.entries.len() as u8, writer.into_payload().bytes).write_to(payload);
    }

    fn read_from(reader: &mut PayloadReader<'_>) -> Result<Self, StageError> {
        let (step, count, bytes): (f32, u8, Vec<u8>) = reader.read_value()?;
        let payload = Payload { reals: Vec::new(), bytes };
        let mut reader = BitReader::new(&payload);
        let is_valid =
            |column: &Vec<i64>| column.iter().all(|value| (0..=2 * MAX_STEP_COUNT as i64).contains(value));
        let [Some(gaps), Some(firsts), Some(widths)] =
            [(); 3].map(|()| reader.read_integers(count.into()).filter(is_valid))
        else {
            return Err("the groups' prices are malformed".into());
        };
        let entries =
            (0..gaps.len()).map(|index| [gaps[..=index].iter().sum(), firsts[index], widths[index]]);
        Ok(Self { step, entries: entries.collect() })
    }
}

pub(super) struct CappedGuess {
    /// The reference, and the price of the quota.
    pub uncapped: GuessBox,
    pub groups: GroupPrices,
    /// The number of retries in this round, this one included.
    pub retry_count: u8,
}

impl_payload_value!(CappedGuess { uncapped, groups, retry_count });

impl CappedGuess {
    pub fn new(uncapped: GuessBox, groups: GroupPrices, retry_count: u8) -> Self {
        Self { uncapped, groups: groups.drop_below(uncapped.get_price_ends()[0]), retry_count }
    }

    /// Returns the box of each group's own devices, which pay the highest price on the path to the root.
    pub fn list_boxes(&self, tree: &GroupTree) -> Option<Vec<GuessBox>> {
        let mut boxes = vec![self.uncapped];
        for (index, group) in tree.groups.iter().enumerate().skip(1) {
            let (own, inherited) = (self.groups.get_ends(index), boxes[group.parent?].get_price_ends());
            let [low, high] = [0, 1].map(|end| own[end].max(inherited[end]));
            let price = if low == inherited[0] && high == inherited[1] {
                boxes[group.parent?].price
            } else {
                Interval::from_ends([low, high])
            };
            boxes.push(GuessBox { price, ..self.uncapped });
        }
        boxes.iter().all(GuessBox::is_valid).then_some(boxes)
    }
}

/// What a round expects of the next one, whose inputs and quota are unknown. A round without a guess knows only the reference.
#[derive(Default)]
pub(super) struct Prediction {
    pub reference: f32,
    pub groups: GroupPrices,
    /// Prices of the quota, ascending, each with the total share at that price.
    pub totals: Vec<(f32, f32)>,
    /// The round's total share, and the likely error of a predicted total near it.
    pub total: f32,
    pub total_error: f32,
}

impl_payload_value!(Prediction { reference, groups, totals, total, total_error });

impl Prediction {
    /// Returns the lowest price whose total is at most `quota`, or the last price.
    fn interpolate_price(&self, quota: f32) -> f64 {
        let index = self.totals.iter().position(|(_, total)| *total <= quota);
        match index
            .map(|index| (index.checked_sub(1).map(|previous| self.totals[previous]), self.totals[index]))
        {
            Some((Some((low, above)), (high, below))) => {
                (low + (high - low) * (above - quota) / (above - below)).into()
            }
            Some((None, _)) => 0.0,
            None => self.totals.last().map_or(0.0, |(price, _)| (*price).into()),
        }
    }

    pub fn into_guess(self, reference: Interval, quota: f64) -> CappedGuess {
        let error = f64::from(self.total_error) + QUOTA_CHANGE_ERROR * (quota - f64::from(self.total)).abs();
        let [low, high] = [quota + error, quota - error].map(|total| self.interpolate_price(total as f32));
        CappedGuess::new(GuessBox { reference, price: Interval::cover_ends([low, high]) }, self.groups, 0)
    }
}
