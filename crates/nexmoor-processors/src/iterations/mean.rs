//! The mean by gossip: push-sum with running sums, or push-flow.
//!
//! The check adds up input minus candidate over the signed inputs, so it does not rest on conserved mass. If the inputs
//! cancel so far that its rounding exceeds half of `target_error`, one more check adds them up exactly.

use alloc::sync::Arc;
use alloc::vec;
use alloc::vec::Vec;
use core::marker::PhantomData;

use nexmoor_core::Mesh;
use nexmoor_core::manifest::StageSpec;
use nexmoor_core::stage::{
    Algorithm, Bounded, Candidate, Context, Device, Inbox, Member, Operand, Processor, Progress, Residual,
    Scope, SettingError, Settings, StageError,
};

use super::get_rounding_factor;
use super::mixing::{Channel, Flow, Mixer, RunningSums};

/// The candidate whose check has further sums: the number of terms, and their digits.
const EXACT_CANDIDATE: [f64; 2] = [0.0; 2];
/// An `f64` holds the exact sum of 2^21 digits of this width.
const DIGIT_BITS: i32 = 32;
/// The exponent of the smallest positive `f64`.
const MIN_EXPONENT: i32 = f64::MIN_EXP - f64::MANTISSA_DIGITS as i32;

/// Returns the weight of each digit of a fixed-point number that covers every `f64`, descending.
fn list_digit_weights() -> impl Iterator<Item = f64> {
    (MIN_EXPONENT..f64::MAX_EXP).step_by(DIGIT_BITS as usize).rev().map(|exponent| libm::ldexp(1.0, exponent))
}

/// Returns the digits of `value`, each with its sign.
fn split_digits(mut value: f64) -> impl Iterator<Item = f64> {
    list_digit_weights().map(move |weight| {
        let digit = libm::trunc(value / weight);
        value -= digit * weight;
        digit
    })
}

/// Returns the mean of `term_count` terms from the sums of their digits.
fn compute_exact_mean(term_count: f64, digit_sums: &[f64]) -> Bounded {
    // An addition rounds only once the remaining digits are too small to cancel the sum.
    let sum =
        digit_sums.iter().zip(list_digit_weights()).fold(0.0, |sum, (digit, weight)| sum + digit * weight);
    let value = sum / term_count;
    let rounding_error = digit_sums.len() as f64 * f64::EPSILON * value.abs().max(f64::MIN_POSITIVE);
    Bounded { value, absolute_error: if sum == 0.0 { 0.0 } else { rounding_error } }
}

/// Builds a `mean` stage whose `method` is `push_sum` or `push_flow`.
pub fn build_mean(mesh: &Mesh, spec: &StageSpec) -> Result<Arc<dyn Algorithm>, SettingError> {
    let mut settings = Settings::new(mesh, spec);
    let field = settings.require("field", Settings::get_scalar_operand)?;
    let methods = [("push_sum", true), ("push_flow", false)];
    if settings.require("method", |settings, key| settings.get_choice(key, &methods))? {
        GossipMean::<RunningSums> { field, method: "push_sum", channel: PhantomData }.into_algorithm(settings)
    } else {
        GossipMean::<Flow> { field, method: "push_flow", channel: PhantomData }.into_algorithm(settings)
    }
}

struct GossipMean<C> {
    field: Operand,
    method: &'static str,
    channel: PhantomData<fn() -> C>,
}

impl<C> GossipMean<C> {
    fn read_field(&self, member: &Member<'_>) -> Result<Option<Bounded>, StageError> {
        member.input.map(|_| self.field.read_scalar(member)).transpose()
    }
}

impl<C: Channel> Processor for GossipMean<C> {
    type State = Mixer<C>;
    const SCOPE: Scope = Scope::Common;

    fn get_method(&self) -> &'static str {
        self.method
    }

    fn get_message_length(&self) -> usize {
        Mixer::<C>::get_message_length(1)
    }

    fn start(&self, _context: &Context<'_>, device: &Device<'_>) -> Result<Mixer<C>, StageError> {
        let (value, weight) = self.read_field(device.member)?.map_or((0.0, 0.0), |field| (field.value, 1.0));
        Ok(Mixer::new(device, &[value], weight))
    }

    fn update(&self, mixer: &mut Mixer<C>, inbox: &Inbox<'_>) -> Result<Progress, StageError> {
        for message in inbox.messages.iter().filter(|message| message.is_new) {
            mixer.receive(message.publisher, message.values);
        }
        let messages = Some(mixer.send_shares());
        Ok(Progress { value: mixer.get_estimate().to_vec(), distance: mixer.get_disagreement(), messages })
    }

    fn check(&self, _context: &Context<'_>, candidate: &Candidate<'_>) -> Result<Residual, StageError> {
        let Some(field) = self.read_field(candidate.member)? else { return Ok(Residual::default()) };
        let difference = field.value - candidate.value[0];
        let mut sums = vec![difference, difference.abs(), field.absolute_error];
        if candidate.value == EXACT_CANDIDATE {
            sums.extend(core::iter::once(1.0).chain(split_digits(field.value)));
        }
        Ok(Residual { sums, maximums: vec![] })
    }

    fn get_error_bound(&self, context: &Context<'_>, total: &Residual) -> f64 {
        let contributor_count = f64::from(context.contributor_count);
        let rounding_factor = get_rounding_factor(context.mesh);
        match total.sums[..] {
            [difference, magnitude, upstream_error] => {
                let rounding_error = rounding_factor * (magnitude + upstream_error);
                (difference.abs() + rounding_error + upstream_error) / contributor_count
            }
            // A site that runs an earlier build adds no digits.
            [_, _, 0.0, term_count, ref digit_sums @ ..] if term_count == contributor_count => {
                compute_exact_mean(term_count, digit_sums).absolute_error
            }
            _ => f64::INFINITY,
        }
    }

    fn find_next_candidate(
        &self,
        context: &Context<'_>,
        candidate: &[f64],
        total: &Residual,
        target_error: f64,
    ) -> Option<Vec<f64>> {
        let (&[value], &[difference, magnitude, 0.0]) = (candidate, &total.sums[..]) else { return None };
        let sum = value * f64::from(context.contributor_count) + difference;
        // The check of the mean itself has at least this rounding term, and its sum of differences may be off by as much.
        let rounding_error = get_rounding_factor(context.mesh) * (magnitude - difference.abs());
        (2.0 * rounding_error > target_error * sum.abs()).then(|| EXACT_CANDIDATE.into())
    }

    fn get_total_answer(&self, total: &Residual) -> Option<Vec<f64>> {
        let [_, _, _, term_count, ref digit_sums @ ..] = total.sums[..] else { return None };
        Some(vec![compute_exact_mean(term_count, digit_sums).value])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn digit_sums_keep_a_term_of_any_magnitude_beside_terms_that_cancel() {
        for remainder in [0.0, 5e-324, -1e-300, 0.1, -3.0, 1e300] {
            let mut digit_sums = Vec::from_iter(split_digits(remainder));
            for term in [f64::MAX, 0.3, -0.15, -0.15, 1.0 - f64::EPSILON, f64::EPSILON, -1.0, f64::MIN] {
                digit_sums.iter_mut().zip(split_digits(term)).for_each(|(sum, digit)| *sum += digit);
            }
            let mean = compute_exact_mean(1.0, &digit_sums);
            assert_eq!((mean.value, mean.absolute_error == 0.0), (remainder, remainder == 0.0));
        }
    }
}
