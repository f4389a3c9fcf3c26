//! The processor `allotment`: what each group of devices may still get from an allocation until its next reset.
//!
//! A region's state is the sum of each group's shares since that reset. Input collection adds those up, so the
//! balances take no phase, and the allocation reads them as further caps.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::format;
use alloc::string::String;
use alloc::sync::Arc;
use alloc::vec;
use alloc::vec::Vec;
use core::cmp::Ordering;

use nexmoor_core::crypto::Digest;
use nexmoor_core::manifest::{Recurrence, Setting, StageSpec};
use nexmoor_core::stage::{
    Algorithm, Bounded, Context, Estimate, FinishedDevice, Member, Payload, PayloadValue, Query, Reduction,
    SettingError, Settings, StageError, StateElement, Stateful, Step, Survey,
};
use nexmoor_core::wire::StateStatus;
use nexmoor_core::{Mesh, NodeId, Reason, ZoneId};

use super::groups::parse_group;

pub(super) const PROCESSOR: &str = "allotment";
pub(super) const ALLOCATION_KEY: &str = "allocation";
const USAGE_DOMAIN: &str = "allotment";
const BALANCE_DOMAIN: &str = "previous balance";
const GROUPS_KEY: &str = "groups";
const EXPECTED_FORMAT: &str = "expected a list of [parameter name, [device name, ...], resets], each optionally followed \
    by the group's name and by the amount that it has used before the first cycle";
/// A balance is rounded down to a multiple of the reciprocal of this, which takes about 5 bytes.
const STEPS_PER_UNIT: f64 = 1e6;
/// Keeps the rounding of the sums from costing a whole step.
const ROUNDING_STEPS: f64 = 1e-3;

pub(super) struct Allotment {
    /// The index of the parameter that holds the amount.
    pub parameter_index: usize,
    /// The indexes of the group's devices, ascending.
    pub devices: Vec<usize>,
    resets: Recurrence,
    name: String,
    initial_usage: f64,
}

impl Allotment {
    /// Returns the key of the group's element of the kind `domain`.
    fn compute_key(&self, mesh: &Mesh, domain: &'static str) -> u64 {
        Digest::compute(domain, &mesh.get_manifest().workflow.parameters[self.parameter_index].name)
            .to_short()
    }
}

fn parse_allotment(mesh: &Mesh, setting: &Setting) -> Result<Allotment, String> {
    let Setting::List(items) = setting else { return Err(EXPECTED_FORMAT.into()) };
    let [Setting::Text(parameter), devices, Setting::Text(resets), rest @ ..] = &items[..] else {
        return Err(EXPECTED_FORMAT.into());
    };
    let (name, initial_usage) = match rest {
        [] => (parameter, 0.0),
        [Setting::Text(name)] => (name, 0.0),
        [Setting::Text(name), Setting::Number(usage)] if usage.is_finite() && *usage >= 0.0 => (name, *usage),
        _ => return Err(EXPECTED_FORMAT.into()),
    };
    let (parameter_index, devices) = parse_group(mesh, parameter, devices)?;
    let resets = resets.parse().map_err(|cause| format!("the resets of {parameter}: {cause}"))?;
    Ok(Allotment { parameter_index, devices, resets, name: name.clone(), initial_usage })
}

/// Returns the groups of the `allotment` stage of `settings`.
pub(super) fn read_allotments(settings: &mut Settings<'_>) -> Result<Vec<Allotment>, SettingError> {
    let allotments: Result<Vec<_>, _> = match settings.get_setting(GROUPS_KEY) {
        Some(Setting::List(items)) => {
            items.iter().map(|item| parse_allotment(settings.get_mesh(), item)).collect()
        }
        _ => Err(EXPECTED_FORMAT.into()),
    };
    let allotments = allotments.map_err(|cause| settings.build_error(GROUPS_KEY, cause))?;
    let mut names = BTreeMap::new();
    for Allotment { parameter_index, name, .. } in &allotments {
        if let Some(other) = names.insert(parameter_index, name) {
            let message = format!(
                "the groups {other} and {name} have the same parameter, which also names a group's usage"
            );
            return Err(settings.build_error(GROUPS_KEY, message));
        }
    }
    Ok(allotments)
}

/// Returns the balance of each group, from the finished pre-aggregation.
pub(super) fn decode_balances(payload: &Payload) -> Result<Vec<f64>, StageError> {
    Ok(Vec::<u64>::from_payload(payload)?.into_iter().map(|count| count as f64 / STEPS_PER_UNIT).collect())
}

/// Groups, each with its usage. The number of groups plus a group stands for that group's entry of [`Codes`].
type Usages = Vec<(usize, f64)>;

/// The groups whose stored usage has had another offset of its resets, each with [`Recurrence::to_code`] of those. The
/// stage's result has these pairs after the balances.
type Codes = BTreeMap<usize, f64>;

struct Balances {
    stage_index: usize,
    allocation_index: usize,
    allotments: Vec<Allotment>,
    /// The groups of each device, the smallest first.
    device_groups: Vec<Vec<usize>>,
    /// Whether a stage reads the previous balances. They then follow each device's usages in its elements.
    stores_balances: bool,
    /// The keys of the groups' usages, and those of their previous balances.
    usage_keys: BTreeSet<u64>,
    balance_keys: BTreeSet<u64>,
}

pub(in crate::reducers) fn build_allotment(
    mesh: &Mesh,
    spec: &StageSpec,
) -> Result<Arc<dyn Algorithm>, SettingError> {
    let (mut settings, workflow) = (Settings::new(mesh, spec), &mesh.get_manifest().workflow);
    let name = settings.require(ALLOCATION_KEY, Settings::get_text)?;
    let allocation_index = (workflow.find_stage_index(name))
        .filter(|index| workflow.stages[*index].processor == "allocation")
        .ok_or_else(|| {
            settings.build_error(ALLOCATION_KEY, format!("no stage {name} has the processor allocation"))
        })?;
    if !spec.upstream.is_empty() {
        return Err(settings.build_error("upstream", "the balances precede every other stage; remove it"));
    }
    let (allotments, mut device_groups) =
        (read_allotments(&mut settings)?, vec![Vec::new(); mesh.get_node_count()]);
    settings.refuse_unknown_keys()?;
    for (group, allotment) in allotments.iter().enumerate() {
        allotment.devices.iter().for_each(|device| device_groups[*device].push(group));
    }
    device_groups.iter_mut().for_each(|groups| groups.sort_by_key(|group| allotments[*group].devices.len()));
    let stage_index = workflow.find_stage_index(&spec.name).unwrap_or_default();
    let stores_balances =
        workflow.policy.has_timed_state() && workflow.list_previous_readers(stage_index).next().is_some();
    let [usage_keys, balance_keys] = [USAGE_DOMAIN, BALANCE_DOMAIN]
        .map(|domain| allotments.iter().map(|allotment| allotment.compute_key(mesh, domain)).collect());
    Ok(Arc::new(Balances {
        stage_index,
        allocation_index,
        allotments,
        device_groups,
        stores_balances,
        usage_keys,
        balance_keys,
    }))
}

/// Returns the number of the period of `resets` in which `cycle` starts.
fn locate_period(mesh: &Mesh, resets: Recurrence, cycle: u64) -> i64 {
    resets.locate_period(mesh.get_policy().get_cycle_start(cycle).as_secs())
}

impl Balances {
    /// Returns how the period of `group` in this round compares with that of its stored usage, which has had the recurrence
    /// with `former_code`, if that is another. An initial usage dates from its plan.
    fn compare_periods(&self, context: &Context<'_>, group: usize, former_code: Option<f64>) -> Ordering {
        let (policy, resets) = (context.mesh.get_policy(), self.allotments[group].resets);
        let former = former_code.and_then(|code| resets.align_former(code)).unwrap_or(resets);
        let initial_cycle =
            context.find_initial_time(self.stage_index).map(|time| policy.locate_cycle(time).0);
        let cycles = context.cycle.zip(context.get_state_cycle(self.stage_index).or(initial_cycle));
        cycles.map_or(Ordering::Equal, |(cycle, stored_cycle)| {
            locate_period(context.mesh, resets, cycle).cmp(&locate_period(context.mesh, former, stored_cycle))
        })
    }

    /// Returns `usage`, or 0 if `group` has had a reset since the stored cycle. `former_codes` has the edited recurrences.
    fn apply_reset(&self, context: &Context<'_>, (group, usage): (usize, f64), former_codes: &Codes) -> f64 {
        if self.compare_periods(context, group, former_codes.get(&group).copied()).is_gt() {
            0.0
        } else {
            usage
        }
    }

    /// Returns the groups whose recurrence `node` stores, which is their first device. Those are its last elements.
    fn list_recurrence_groups(&self, mesh: &Mesh, node: NodeId) -> impl DoubleEndedIterator<Item = usize> {
        let is_stored = mesh.get_policy().has_timed_state();
        let groups = self.device_groups[node.to_index()].iter().copied();
        groups.filter(move |group| is_stored && self.allotments[*group].devices[0] == node.to_index())
    }

    fn list_usages(&self, member: &Member<'_>) -> impl Iterator<Item = (usize, f64)> {
        let usages = member.stored.get_elements(self.stage_index).iter().copied();
        self.device_groups[member.node.to_index()].iter().copied().zip(usages)
    }

    /// Returns the balances of the groups of `node` in `result`.
    fn select_balances(&self, result: &Payload, node: NodeId) -> Result<Vec<f64>, StageError> {
        let balances = decode_balances(result)?;
        Ok(self.device_groups[node.to_index()]
            .iter()
            .filter_map(|group| balances.get(*group).copied())
            .collect())
    }
}

impl Survey for Balances {
    fn maps_all_devices(&self) -> bool {
        true
    }

    fn map(&self, context: &Context<'_>, member: &Member<'_>) -> Result<Payload, StageError> {
        let elements = member.stored.get_elements(self.stage_index).iter().copied();
        let codes = self.list_recurrence_groups(context.mesh, member.node).rev().zip(elements.rev());
        let former_codes =
            codes.filter(|(group, code)| self.allotments[*group].resets.align_former(*code).is_some());
        let former_codes = former_codes.map(|(group, code)| (self.allotments.len() + group, code));
        Ok(Usages::from_iter(self.list_usages(member).chain(former_codes)).to_payload())
    }

    fn merge(&self, _: &Context<'_>, terms: &[&Payload]) -> Result<Payload, StageError> {
        let mut totals = BTreeMap::<usize, f64>::new();
        for term in terms {
            Usages::from_payload(term)?
                .into_iter()
                .for_each(|(group, usage)| *totals.entry(group).or_default() += usage);
        }
        Ok(Usages::from_iter(totals).to_payload())
    }

    fn finish(&self, context: &Context<'_>, total: Payload) -> Result<Payload, StageError> {
        let name = &context.mesh.get_manifest().workflow.stages[self.stage_index].name;
        match context.state.statuses.get(self.stage_index) {
            Some(StateStatus::Lost) => {
                Err(StageError::new(Reason::StateLost, format!("the state of stage {name} is lost")))
            }
            Some(StateStatus::Pending) => Err(StageError::new(
                Reason::StatePending,
                format!("stage {name} lacks the last binding round"),
            )),
            _ => Ok(()),
        }?;
        let usages = BTreeMap::from_iter(Usages::from_payload(&total)?);
        let count = self.allotments.len();
        let former_codes =
            Codes::from_iter(usages.range(count..).map(|(index, code)| (index - count, *code)));
        let compute_balance =
            |(group, allotment): (usize, &Allotment)| {
                let usage = *usages.get(&group).ok_or("a group has no usage")?;
                let usage = self.apply_reset(context, (group, usage), &former_codes);
                Ok(((context.get_parameter(allotment.parameter_index)? - usage) * STEPS_PER_UNIT
                    + ROUNDING_STEPS) as u64)
            };
        let balances: Result<Vec<u64>, StageError> =
            self.allotments.iter().enumerate().map(compute_balance).collect();
        let pairs = former_codes.iter().flat_map(|(group, code)| [*group as u64, *code as u64]);
        Ok(Vec::from_iter(balances?.into_iter().chain(pairs)).to_payload())
    }
}

impl Stateful for Balances {
    fn list_elements(&self, mesh: &Mesh, node: NodeId) -> Vec<StateElement> {
        let create_element = |group: &usize| {
            let allotment = &self.allotments[*group];
            let initial = if allotment.devices[0] == node.to_index() { allotment.initial_usage } else { 0.0 };
            StateElement { key: allotment.compute_key(mesh, USAGE_DOMAIN), initial }
        };
        let create_balance = |group: &usize| {
            let allotment = &self.allotments[*group];
            let parameter = &mesh.get_manifest().workflow.parameters[allotment.parameter_index];
            let initial = (parameter.default.unwrap_or(0.0) - allotment.initial_usage).max(0.0);
            StateElement { key: allotment.compute_key(mesh, BALANCE_DOMAIN), initial }
        };
        let groups = self.device_groups[node.to_index()].iter();
        let balances = groups.clone().filter(|_| self.stores_balances).map(create_balance);
        // Only one device holds the key of a recurrence, so its sum is that value.
        let recurrences = self.list_recurrence_groups(mesh, node).map(|group| {
            let allotment = &self.allotments[group];
            StateElement { key: allotment.compute_key(mesh, "resets"), initial: allotment.resets.to_code() }
        });
        groups.map(create_element).chain(balances).chain(recurrences).collect()
    }

    fn distinguishes_cycles(&self, context: &Context<'_>, [first, second]: [u64; 2]) -> bool {
        // After a reset that follows both cycles, the usage is 0 by either.
        (self.allotments.iter()).any(|Allotment { resets, .. }| {
            let [first, second, present] = [first, second, context.cycle.unwrap_or(second)]
                .map(|cycle| locate_period(context.mesh, *resets, cycle));
            first != second && present <= second
        })
    }

    fn select_previous(&self, node: NodeId, elements: &[f64]) -> Vec<f64> {
        let group_count = self.device_groups[node.to_index()].len();
        elements
            .iter()
            .skip(if self.stores_balances { group_count } else { 0 })
            .take(group_count)
            .copied()
            .collect()
    }

    fn is_additive(&self) -> bool {
        true
    }

    fn is_summed(&self, key: u64) -> bool {
        !self.balance_keys.contains(&key)
    }

    fn is_optional(&self, key: u64) -> bool {
        !self.usage_keys.contains(&key)
    }

    fn list_evaluated_stages(&self) -> Vec<usize> {
        vec![self.allocation_index]
    }

    fn compute_elements(
        &self,
        context: &Context<'_>,
        device: &FinishedDevice<'_>,
    ) -> Result<Vec<f64>, StageError> {
        let share = match (device.evaluate_stage)(self.allocation_index) {
            Ok(estimate) => estimate.values.iter().sum(),
            Err(error) if error.reason == Reason::InProgress => return Err(error),
            // No valve has got a share.
            Err(_) => 0.0,
        };
        let integers = Vec::<u64>::from_payload(device.result)?;
        let pairs = integers.get(self.allotments.len()..).unwrap_or_default().as_chunks().0.iter();
        let former_codes = Codes::from_iter(pairs.map(|[group, code]| (*group as usize, *code as f64)));
        let usages = self
            .list_usages(device.member)
            .map(|usage| self.apply_reset(context, usage, &former_codes) + share);
        // A reset that has happened at its former time stays recorded until its present time has come.
        let codes = self.list_recurrence_groups(context.mesh, device.member.node).map(|group| {
            let code = former_codes.get(&group).copied();
            let code = code.filter(|_| self.compare_periods(context, group, code).is_lt());
            code.unwrap_or_else(|| self.allotments[group].resets.to_code())
        });
        let balances = self.stores_balances.then(|| self.select_balances(device.result, device.member.node));
        Ok(usages.chain(balances.transpose()?.into_iter().flatten()).chain(codes).collect())
    }
}

impl Algorithm for Balances {
    fn get_survey(&self) -> Option<&dyn Survey> {
        Some(self)
    }

    fn get_state(&self) -> Option<&dyn Stateful> {
        Some(self)
    }

    fn begin(&self, _: &Context<'_>, survey: Option<&Payload>) -> Result<Step, StageError> {
        Ok(Step::Done(survey.ok_or("the usages are missing")?.clone()))
    }

    fn reduce_cell(
        &self,
        _: &Context<'_>,
        _: &Query,
        _: ZoneId,
        _: &[Member<'_>],
        _: &[Option<&Payload>],
    ) -> Result<Reduction, StageError> {
        Err("the stage has no phase".into())
    }

    fn reduce_zone(
        &self,
        _: &Context<'_>,
        _: &Query,
        _: ZoneId,
        _: &[Option<&Payload>],
    ) -> Result<Reduction, StageError> {
        Err("the stage has no phase".into())
    }

    fn finish(&self, _: &Context<'_>, _: &Query, _: Payload) -> Result<Step, StageError> {
        Err("the stage has no phase".into())
    }

    fn evaluate(
        &self,
        _: &Context<'_>,
        result: &Payload,
        _: &Payload,
        member: &Member<'_>,
    ) -> Result<Estimate, StageError> {
        let balances = self.select_balances(result, member.node)?.into_iter().map(Bounded::from);
        Ok(Estimate::from_elements(&Vec::from_iter(balances), "certified"))
    }

    fn list_group_values(&self, _: &Context<'_>, result: &Payload) -> Vec<(String, Vec<f64>)> {
        let balances = decode_balances(result).unwrap_or_default();
        self.allotments
            .iter()
            .zip(balances)
            .map(|(allotment, balance)| (allotment.name.clone(), vec![balance]))
            .collect()
    }
}
