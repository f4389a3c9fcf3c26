use nexmoor::NodeId;
use nexmoor::stage::{
    Candidate, Context, Device, Inbox, Member, Operand, Processor, Progress, Residual, Scope, StageError,
};

const BAND_COUNT: usize = 3;
/// How strongly a link pulls its two ends together.
const PENALTY: f64 = 0.5;

type Bands = [f64; BAND_COUNT];

pub struct Spectrum {
    pub bands: Operand,
}

impl Spectrum {
    /// Returns the device's weight, its bands, and the largest error of a band.
    fn read_bands(&self, member: &Member) -> Result<(f64, Bands, f64), StageError> {
        if member.input.is_none() {
            return Ok((0.0, Bands::default(), 0.0));
        }
        let bands: [_; BAND_COUNT] =
            self.bands.read_vector(member)?.try_into().map_err(|_| "bands must have 3 elements")?;
        let error = bands.iter().map(|band| band.absolute_error).fold(0.0, f64::max);
        Ok((1.0, bands.map(|band| band.value), error))
    }
}

impl Processor for Spectrum {
    /// The device's weight and bands, and an auxiliary vector for each link.
    type State = (f64, Bands, Vec<(NodeId, Bands)>);
    const SCOPE: Scope = Scope::Common;

    fn get_dimension(&self) -> usize {
        BAND_COUNT
    }

    fn start(&self, _: &Context, device: &Device) -> Result<Self::State, StageError> {
        let (weight, bands, _) = self.read_bands(device.member)?;
        Ok((weight, bands, device.neighbors.iter().map(|node| (*node, bands)).collect()))
    }

    fn update(&self, state: &mut Self::State, inbox: &Inbox) -> Result<Progress, StageError> {
        let ((weight, bands, links), mut distance) = (state, 0.0_f64);
        for (node, auxiliary) in links.iter_mut() {
            let message = inbox.messages.iter().find(|message| message.publisher == *node);
            for (element, received) in
                auxiliary.iter_mut().zip(message.map_or(&[][..], |message| message.values))
            {
                distance = distance.max((received - *element).abs());
                *element += 0.9 * (received - *element);
            }
        }
        let total_weight = (*weight + PENALTY * links.len() as f64).max(PENALTY);
        let value: Bands = std::array::from_fn(|band| {
            let auxiliary_sum: f64 = links.iter().map(|(_, auxiliary)| auxiliary[band]).sum();
            (bands[band] + PENALTY * auxiliary_sum) / total_weight
        });
        let messages = links.iter().map(|(node, auxiliary)| {
            (*node, (0..BAND_COUNT).map(|band| 2.0 * value[band] - auxiliary[band]).collect())
        });
        Ok(Progress { value: value.into(), distance, messages: Some(messages.collect()) })
    }

    fn check(&self, context: &Context, candidate: &Candidate) -> Result<Residual, StageError> {
        let (weight, bands, error) = self.read_bands(candidate.member)?;
        let sums: Vec<f64> =
            (0..BAND_COUNT).map(|band| bands[band] - weight * candidate.value[band]).collect();
        let magnitude: f64 = sums.iter().map(|difference| difference.abs()).sum();
        let rounding_error = f64::EPSILON * f64::from(context.contributor_count) * magnitude;
        Ok(Residual { sums, maximums: vec![error + rounding_error] })
    }

    /// The mean difference between the readings and the candidate is the candidate's error.
    fn get_error_bound(&self, context: &Context, total: &Residual) -> f64 {
        let largest_sum = total.sums.iter().fold(0.0, |largest, sum| sum.abs().max(largest));
        largest_sum / f64::from(context.contributor_count) + total.maximums[0]
    }
}
