//! Runs a statistic for each group of devices, in the phases that it takes for one.

use alloc::collections::BTreeMap;
use alloc::format;
use alloc::string::{String, ToString};
use alloc::vec;
use alloc::vec::Vec;

use nexmoor_core::manifest::Setting;
use nexmoor_core::stage::{Context, Estimate, Member, Outcome, Reducer, SettingError, Settings, StageError};
use nexmoor_core::{Mesh, NodeId, Reason};

use super::Ball;
use super::allocation::parse_devices;
use super::statistic::BuildResult;

const KEY: &str = "group_by";
/// The group of the devices that are in no other.
const REMAINDER_NAME: &str = "-";
/// The terms of this many scalar statistics fit one payload.
const MAX_GROUP_COUNT: usize = 256;
const EXPECTED_FORMAT: &str = "expected a column of nodes.csv, or a list of [group name, [device name, ...]]";

/// A partition of the devices.
pub(super) struct Grouping {
    names: Vec<String>,
    device_groups: Vec<usize>,
}

/// Returns the name of each device's group in a list of groups.
fn parse_groups<'a>(mesh: &Mesh, items: &'a [Setting]) -> Result<Vec<&'a str>, String> {
    let mut names = vec![""; mesh.get_node_count()];
    for item in items {
        let Setting::List(item) = item else { return Err(EXPECTED_FORMAT.into()) };
        let [Setting::Text(name), devices] = &item[..] else { return Err(EXPECTED_FORMAT.into()) };
        for device in parse_devices(mesh, devices)? {
            let other = core::mem::replace(&mut names[device], name);
            if !other.is_empty() {
                return Err(format!(
                    "device {} is in the groups {other} and {name}",
                    mesh.get_manifest().devices[device].name
                ));
            }
        }
    }
    Ok(names)
}

impl Grouping {
    /// Reads the setting `group_by`.
    pub fn from_settings(settings: &mut Settings<'_>) -> Result<Option<Self>, SettingError> {
        let mesh = settings.get_mesh();
        let names = match settings.get_setting(KEY) {
            None => return Ok(None),
            Some(Setting::Text(column)) if column == "farm" => {
                Ok(mesh.get_manifest().devices.iter().map(|device| device.group.as_str()).collect())
            }
            Some(Setting::List(items)) => parse_groups(mesh, items),
            Some(_) => Err(EXPECTED_FORMAT.into()),
        };
        let mut names = names.map_err(|cause| settings.build_error(KEY, cause))?;
        if names.iter().all(|name| name.is_empty()) {
            return Err(settings.build_error(KEY, "no device is in a group"));
        }
        names.iter_mut().filter(|name| name.is_empty()).for_each(|name| *name = REMAINDER_NAME);
        let mut distinct = names.clone();
        distinct.sort_unstable();
        distinct.dedup();
        if distinct.len() > MAX_GROUP_COUNT {
            return Err(settings.build_error(
                KEY,
                format!("found {} groups; the limit is {MAX_GROUP_COUNT}", distinct.len()),
            ));
        }
        let device_groups = names.iter().map(|name| distinct.partition_point(|other| other < name)).collect();
        Ok(Some(Self { names: distinct.iter().map(ToString::to_string).collect(), device_groups }))
    }

    pub fn get_count(&self) -> usize {
        self.names.len()
    }
}

/// Returns the stage that runs `reducer` on each group of `grouping`, or else on the whole mesh. Its output must not
/// depend on the device.
pub(super) fn build_grouped<R: Reducer<Output = Vec<Ball>>>(
    reducer: R,
    grouping: Option<Grouping>,
    settings: &Settings<'_>,
) -> BuildResult {
    settings.refuse_unknown_keys()?;
    Ok(match grouping {
        Some(grouping) => GroupedReducer { reducer, grouping }.into_algorithm(settings.get_spec()),
        None => reducer.into_algorithm(settings.get_spec()),
    })
}

/// The output of each group with a contributor, or the text of its error.
type Outputs = Vec<(usize, Vec<Ball>, Vec<u8>)>;

struct GroupedReducer<R> {
    reducer: R,
    grouping: Grouping,
}

impl<R: Reducer<Output = Vec<Ball>>> GroupedReducer<R> {
    /// Returns the query of `group`, unless that is done. The first phase lists no group.
    fn find_query<'a>(
        queries: &'a [(usize, R::Query)],
        first: &'a R::Query,
        group: usize,
    ) -> Option<&'a R::Query> {
        let mut queries = queries.iter().map(|(other, query)| (*other, query)).peekable();
        if queries.peek().is_none() {
            Some(first)
        } else {
            Some(queries.find(|(other, _)| *other == group)?.1)
        }
    }
}

impl<R: Reducer<Output = Vec<Ball>>> Reducer for GroupedReducer<R> {
    /// The groups that need another phase, and the outputs of the others.
    type Query = (Vec<(usize, R::Query)>, Outputs);
    /// Groups, ascending, each with its number of contributors.
    type Term = Vec<(usize, u32, R::Term)>;
    type Output = Outputs;

    fn allows_pre_aggregation(&self) -> bool {
        self.reducer.allows_pre_aggregation()
    }

    fn map(
        &self,
        context: &Context<'_>,
        (queries, _): &Self::Query,
        member: &Member<'_>,
    ) -> Result<Self::Term, StageError> {
        let (group, first) = (self.grouping.device_groups[member.node.to_index()], R::Query::default());
        let query = Self::find_query(queries, &first, group);
        query.into_iter().map(|query| Ok((group, 1, self.reducer.map(context, query, member)?))).collect()
    }

    fn merge(
        &self,
        (queries, _): &Self::Query,
        left: Self::Term,
        right: Self::Term,
    ) -> Result<Self::Term, StageError> {
        let (mut terms, first) = (BTreeMap::new(), R::Query::default());
        for (group, mut count, mut term) in left.into_iter().chain(right) {
            if let Some((held_count, held)) = terms.remove(&group) {
                let query = Self::find_query(queries, &first, group).ok_or("a finished group has a term")?;
                (count, term) = (count.saturating_add(held_count), self.reducer.merge(query, held, term)?);
            }
            terms.insert(group, (count, term));
        }
        Ok(terms.into_iter().map(|(group, (count, term))| (group, count, term)).collect())
    }

    fn finish(
        &self,
        context: &Context<'_>,
        (queries, mut outputs): Self::Query,
        total: Self::Term,
    ) -> Result<Outcome<Self::Query, Outputs>, StageError> {
        let (mut queries, mut next_queries) = (BTreeMap::from_iter(queries), Vec::new());
        for (group, contributor_count, term) in total {
            let query = queries.remove(&group).unwrap_or_default();
            match self.reducer.finish(&Context { contributor_count, ..*context }, query, term) {
                Ok(Outcome::Sweep(query)) => next_queries.push((group, query)),
                Ok(Outcome::Done(output)) => outputs.push((group, output, Vec::new())),
                Err(error) => outputs.push((group, Vec::new(), error.message.into())),
            }
        }
        Ok(if next_queries.is_empty() {
            Outcome::Done(outputs)
        } else {
            Outcome::Sweep((next_queries, outputs))
        })
    }

    fn evaluate(
        &self,
        context: &Context<'_>,
        outputs: Outputs,
        member: &Member<'_>,
    ) -> Result<Estimate, StageError> {
        let group = self.grouping.device_groups[member.node.to_index()];
        let build_error =
            |reason, cause| StageError::new(reason, format!("group {}: {cause}", self.grouping.names[group]));
        match outputs.into_iter().find(|(other, ..)| *other == group) {
            Some((_, output, error)) if error.is_empty() => self.reducer.evaluate(context, output, member),
            Some((_, _, error)) => {
                Err(build_error(Reason::Infeasible, String::from_utf8_lossy(&error).as_ref()))
            }
            None if context.mesh.get_policy().numerics_version < 3 => {
                Err(build_error(Reason::NoContributors, "no device has an input"))
            }
            // This device has no input either, so the later stages need no value of it.
            None => Ok(Estimate::from_elements(&[], "certified")),
        }
    }

    fn list_group_values(&self, context: &Context<'_>, mut outputs: Outputs) -> Vec<(String, Vec<f64>)> {
        outputs.sort_by_key(|(group, ..)| *group);
        let evaluate_group = |(group, output, error): (usize, Vec<Ball>, Vec<u8>)| {
            let estimate = self.reducer.evaluate(context, output, &Member::new(NodeId(0), None)).ok()?;
            (error.is_empty() && estimate.relative_error <= context.mesh.get_policy().tolerance)
                .then_some(())?;
            Some((self.grouping.names.get(group)?.clone(), estimate.values))
        };
        outputs.into_iter().filter_map(evaluate_group).collect()
    }
}
