//! The settings of an allocation, and each contributor's claim under them.

use alloc::format;
use alloc::vec::Vec;

use nexmoor_core::Reason;
use nexmoor_core::stage::{Bounded, Context, Member, Operand, SettingError, Settings, StageError};

use super::allotments::decode_balances;
use super::curtailment::Curtailment;
use super::groups::GroupTree;
use crate::reducers::Ball;

/// What one contributor asks of an allocation.
#[derive(Clone, Copy, Debug)]
pub struct Claim {
    /// The priority, above 0.
    pub weight: Ball,
    /// The smallest share.
    pub minimum: Ball,
    /// The largest share.
    pub maximum: Ball,
    /// The share that the device requests. It may lie outside the limits.
    pub demand: Ball,
}

/// A device's weight, minimum, maximum, its level or else its demand, and its curtailment, if all are exact.
///
/// The limits are curtailed, and the last element is 0, unless the demand follows a level between the uncurtailed limits.
/// The last element is then the fraction by which the curtailment reduces them.
pub(super) type Operands = [f64; 5];

/// Demand that rises from the minimum to the maximum as `level` falls below `reference`.
pub(super) struct LevelRule {
    pub level: Operand,
    pub reference: Operand,
    pub ramp_width: f64,
}

impl LevelRule {
    fn compute_demand(&self, [minimum, maximum]: [Ball; 2], reference: Ball, level: Ball) -> Ball {
        let fraction = Ball::from(0.5) + (reference - level) / Ball::from(self.ramp_width);
        minimum + (maximum.max(minimum) - minimum) * fraction.clamp(Ball::ZERO, Ball::ONE)
    }
}

pub(super) enum Demand {
    Direct(Operand),
    FromLevel(LevelRule),
}

pub(super) struct Problem {
    pub tree: GroupTree,
    pub demand: Demand,
    weight: Operand,
    minimum: Operand,
    maximum: Operand,
    curtailment: Option<Curtailment>,
    /// Whether a demand that follows a level lies between the uncurtailed limits, as from `numerics_version` 3 on.
    keeps_demand: bool,
}

/// Returns `limits` less the fraction `reduction`.
fn reduce_limits(limits: [Bounded; 2], reduction: f64) -> [Bounded; 2] {
    limits.map(|limit| Bounded { value: (1.0 - reduction) * limit.value, ..limit })
}

fn read_level_rule(settings: &mut Settings<'_>, level: Operand) -> Result<LevelRule, SettingError> {
    let reference = match settings.get_scalar_operand("reference")? {
        None if settings.get_spec().upstream.len() == 1 => Operand::from_upstream(0),
        _ => settings.require("reference", Settings::get_scalar_operand)?,
    };
    Ok(LevelRule {
        level,
        reference,
        ramp_width: settings.require("ramp_width", Settings::get_positive_number)?,
    })
}

impl Problem {
    pub(super) fn from_settings(mut settings: Settings<'_>) -> Result<Self, SettingError> {
        let tree = GroupTree::from_settings(&mut settings)?;
        let weight = settings.get_scalar_operand("weight")?.unwrap_or(1.0.into());
        if let Some(&[(minimum, _)]) = weight.get_limits().as_deref()
            && minimum <= 0.0
        {
            return Err(settings.build_error("weight", format!("its minimum is {minimum}; expected above 0")));
        }
        let minimum = settings.get_scalar_operand("minimum")?.unwrap_or(0.0.into());
        let demand = settings.get_scalar_operand("demand")?;
        let maximum = match (settings.get_scalar_operand("maximum")?, &demand) {
            (None, Some(demand)) => demand.clone(),
            _ => settings.require("maximum", Settings::get_scalar_operand)?,
        };
        let demand = match (demand, settings.get_scalar_operand("level")?) {
            (Some(_), Some(_)) => return Err(settings.build_error("level", "set demand or level, not both")),
            (None, Some(level)) => Demand::FromLevel(read_level_rule(&mut settings, level)?),
            (demand, None) => Demand::Direct(demand.unwrap_or_else(|| maximum.clone())),
        };
        let curtailment = Curtailment::from_settings(&mut settings)?;
        settings.refuse_unknown_keys()?;
        let keeps_demand =
            matches!(demand, Demand::FromLevel(_)) && settings.get_mesh().get_policy().numerics_version >= 3;
        Ok(Self { tree, demand, weight, minimum, maximum, curtailment, keeps_demand })
    }

    /// Returns the range of the values of the stage at `stage_index` that a claim depends on, if only the curtailment reads those.
    pub(super) fn find_previous_range(&self, stage_index: usize) -> Option<[f64; 2]> {
        let has_reference = matches!(&self.demand, Demand::FromLevel(rule) if rule.reference.has_previous());
        (!has_reference && !self.list_operands().into_iter().any(Operand::has_previous)).then_some(())?;
        self.curtailment.as_ref()?.find_range(stage_index)
    }

    /// Returns the limits between which a demand of `member` follows its level, and the fraction by which the curtailment
    /// reduces those.
    fn read_range(&self, member: &Member<'_>) -> Result<([Bounded; 2], f64), StageError> {
        let factor = self.curtailment.as_ref().map_or(1.0, |curtailment| curtailment.compute_factor(member));
        let limits = [self.minimum.read_scalar(member)?, self.maximum.read_scalar(member)?];
        Ok(match self.keeps_demand {
            true => (limits, 1.0 - factor),
            false => (limits.map(|limit| Bounded { value: factor * limit.value, ..limit }), 0.0),
        })
    }

    /// Returns this round's cap of `group`, apart from any allotment. That of the root group is the quota.
    pub(super) fn get_cap(&self, context: &Context<'_>, group: usize) -> Result<f64, StageError> {
        context.get_parameter(self.tree.groups[group].parameter_index)
    }

    /// Returns the smallest balance of each group in this round, which is infinite for one without an allotment.
    pub(super) fn list_balances(&self, context: &Context<'_>) -> Result<Vec<f64>, StageError> {
        let survey =
            self.tree.allotment_stage.map(|index| context.state.surveys.get(index).cloned().flatten());
        let balances =
            survey.map(|survey| decode_balances(&survey.ok_or("the balances are missing")??)).transpose()?;
        let get_balance = |position: &usize| {
            balances.as_ref().and_then(|balances| balances.get(*position)).copied().unwrap_or(0.0)
        };
        Ok(self
            .tree
            .groups
            .iter()
            .map(|group| group.allotments.iter().map(get_balance).fold(f64::INFINITY, f64::min))
            .collect())
    }

    /// Returns whether a cap of 0 leaves every share of its group at 0.
    pub(super) fn closes_groups(&self) -> bool {
        self.tree.scales_minimums && self.list_operand_limits()[1].0 >= 0.0
    }

    /// Returns whether the weight or a limit comes from an upstream stage.
    pub(super) fn has_upstream_limits(&self) -> bool {
        [&self.weight, &self.minimum, &self.maximum].into_iter().any(Operand::has_upstream)
    }

    /// Returns whether any part of a claim comes from an upstream stage.
    pub(super) fn has_upstream(&self) -> bool {
        self.has_upstream_limits()
            || match &self.demand {
                Demand::Direct(demand) => demand.has_upstream(),
                Demand::FromLevel(rule) => rule.level.has_upstream() || rule.reference.has_upstream(),
            }
    }

    /// Returns the claim of `member` as if it demanded the most that its level can.
    pub(super) fn read_limits(
        &self,
        context: &Context<'_>,
        member: &Member<'_>,
    ) -> Result<Claim, StageError> {
        let weight = Ball::from(self.weight.read_scalar(member)?);
        let (range, reduction) = self.read_range(member)?;
        let [minimum, maximum] = reduce_limits(range, reduction).map(Ball::from);
        if !weight.is_positive() {
            let message = format!("weight is {}; expected above 0", weight.get_value());
            return Err(StageError::new(Reason::ProcessorError, message));
        }
        // Without the setting `maximum`, a demand below the minimum is no contradiction.
        let is_implied = matches!(&self.demand, Demand::Direct(demand) if *demand == self.maximum);
        if !is_implied && (maximum - minimum).is_negative() {
            let name = &context.mesh.get_manifest().devices[member.node.to_index()].name;
            let [minimum, maximum] = [minimum, maximum].map(Ball::get_value);
            let message = format!("the minimum {minimum} of device {name} exceeds its maximum {maximum}");
            return Err(StageError::new(Reason::Infeasible, message));
        }
        let demand = Ball::from(range[1]).max(range[0].into());
        Ok(Claim { weight, minimum, maximum: maximum.max(minimum), demand })
    }

    pub(super) fn read_claim(&self, context: &Context<'_>, member: &Member<'_>) -> Result<Claim, StageError> {
        let claim = self.read_limits(context, member)?;
        let demand = match &self.demand {
            Demand::Direct(demand) => demand.read_scalar(member)?.into(),
            Demand::FromLevel(rule) => rule.compute_demand(
                self.read_range(member)?.0.map(Ball::from),
                rule.reference.read_scalar(member)?.into(),
                rule.level.read_scalar(member)?.into(),
            ),
        };
        Ok(Claim { demand, ..claim })
    }

    fn list_operands(&self) -> [&Operand; 4] {
        let (Demand::Direct(last) | Demand::FromLevel(LevelRule { level: last, .. })) = &self.demand;
        [&self.weight, &self.minimum, &self.maximum, last]
    }

    /// Returns the operands of `member`, none of which may come from an upstream stage.
    pub(super) fn read_operands(
        &self,
        context: &Context<'_>,
        member: &Member<'_>,
    ) -> Result<Operands, StageError> {
        self.read_limits(context, member)?;
        let ([weight, .., last], ([minimum, maximum], reduction)) =
            (self.list_operands(), self.read_range(member)?);
        Ok([weight.read_scalar(member)?, minimum, maximum, last.read_scalar(member)?, reduction.into()]
            .map(|element| element.value))
    }

    /// Returns what [`Self::read_claim`] returns for a device with `operands` and `reference`.
    pub(super) fn build_claim(&self, operands: &Operands, reference: Ball) -> Claim {
        let [weight, low, high, last, _] = operands.map(Ball::from);
        let [minimum, maximum] =
            reduce_limits([operands[1].into(), operands[2].into()], operands[4]).map(Ball::from);
        let claim = Claim { weight, minimum, maximum: maximum.max(minimum), demand: last };
        match &self.demand {
            Demand::Direct(_) => claim,
            Demand::FromLevel(rule) => {
                Claim { demand: rule.compute_demand([low, high], reference, last), ..claim }
            }
        }
    }

    /// Returns the smallest and the largest valid value of each operand.
    fn list_operand_limits(&self) -> [(f64, f64); 4] {
        let mut limits = self
            .list_operands()
            .map(|operand| operand.get_limits().map_or((f64::MIN, f64::MAX), |limits| limits[0]));
        for (low, high) in limits[1..=2].iter_mut().filter(|_| self.curtailment.is_some()) {
            (*low, *high) = (low.min(0.0), high.max(0.0));
        }
        limits
    }

    /// Returns whether a valid input can have `operands`.
    pub(super) fn admits_operands(&self, operands: &Operands) -> bool {
        let limits = self.list_operand_limits();
        operands[0] > 0.0
            && (0.0..=1.0).contains(&operands[4])
            && operands.iter().zip(limits).all(|(value, (low, high))| (low..=high).contains(value))
    }

    /// Returns whether the shares of at most `device_count` valid inputs can add up to `total`.
    pub(super) fn admits_total(&self, total: Ball, device_count: usize) -> bool {
        let ([_, minimum, maximum, _], count) = (self.list_operand_limits(), device_count as f64);
        total.get_upper_bound() >= count * minimum.0.min(0.0)
            && total.get_lower_bound() <= count * maximum.1.max(minimum.1).max(0.0)
    }
}
