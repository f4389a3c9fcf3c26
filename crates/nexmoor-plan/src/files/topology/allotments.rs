//! The columns of caps.csv that limit a group's total over many cycles.

use std::path::PathBuf;

use nexmoor_core::manifest::{Manifest, ParameterField, Recurrence, Setting, StageSpec};

use super::caps::NO_CAP;
use crate::PlanError;
use crate::files::{Column, Row, Table, quote_text};
use crate::workflow::{BALANCE_OVERRIDE_PREFIX, BALANCE_STAGE};

/// How the words for a usage or for its remainder begin.
const USAGE_PREFIXES: [&str; 8] =
    ["usage", "consumed", "consumpt", "remain", "balance", "pumped", "withdraw", "spent"];

pub(super) fn list_allotment_columns() -> [Column; 3] {
    let [allotment, usage] = ["allotment_m3", "used_m3"].map(|name| Column::new_number(name).make_limit());
    [allotment, usage, Column::new_name("resets").make_optional()]
}

/// Refuses a table of allotments without `used_m3` if an unread column may state the usage, which would begin at 0.
pub(super) fn check_usage_column(table: &Table) -> Result<(), PlanError> {
    let heading = table.find_unread_volume(&USAGE_PREFIXES).filter(|_| !table.has_column("used_m3"));
    heading.map_or(Ok(()), |heading| {
        Err(table.build_error(format!(
            "the column {} may state the water that is used or remains, but only used_m3 is read; write the usage so \
             far in a column used_m3, or add that column empty if every usage begins at 0",
            quote_text(heading)
        )))
    })
}

/// Returns the parameter of the row's allotment, with the items that follow the devices in the stage's `groups`.
pub(super) fn read_allotment(
    row: &Row,
    cap_name: &str,
    label: String,
) -> Result<Option<(ParameterField, Vec<Setting>)>, PlanError> {
    let (text, resets) = (row.get_raw_text("allotment_m3"), row.get_optional_text("resets"));
    if text.eq_ignore_ascii_case(NO_CAP) || (text.is_empty() && resets.is_none()) {
        return Ok(None);
    }
    let amount = row.get_bounded_number("allotment_m3", 0.0, f64::MAX)?.ok_or_else(|| {
        row.build_error(format!("resets is set, but allotment_m3 is empty; write an amount, or {NO_CAP}"))
    })?;
    let resets = resets.ok_or_else(|| {
        row.build_error("allotment_m3 needs a column resets, such as daily, yearly 04-01 or never")
    })?;
    resets.parse::<Recurrence>().map_err(|cause| row.build_error(format!("resets: {cause}")))?;
    let usage = row.get_bounded_number("used_m3", 0.0, f64::MAX)?.unwrap_or(0.0);
    let mut prefixes = ["cap_", "allotment_"].into_iter();
    let name = format!(
        "allotment_{}",
        prefixes.find_map(|prefix| cap_name.strip_prefix(prefix)).unwrap_or(cap_name)
    );
    let parameter = ParameterField { name, minimum: 0.0, maximum: f64::INFINITY, default: Some(amount) };
    Ok(Some((parameter, vec![Setting::Text(resets.into()), Setting::Text(label), Setting::Number(usage)])))
}

/// Returns the stage that keeps the balances of `groups`. It takes over the settings `balance.KEY` of `allocation`, which is
/// one of `allocation_count` such stages. The name identifies the stored usage, so it stays as in the `previous` plan, or
/// as in an ancestor if `previous` has ended that stage. `other_stages` are those that this plan has built so far.
pub(super) fn build_balance_stage(
    allocation: &mut StageSpec,
    allocation_count: usize,
    groups: Vec<Setting>,
    previous: Option<&Manifest>,
    other_stages: &[(PathBuf, StageSpec)],
) -> StageSpec {
    let names = [BALANCE_STAGE.into(), format!("{}_{BALANCE_STAGE}", allocation.name)];
    let previous_name =
        previous.into_iter().flat_map(|manifest| &manifest.workflow.stages).find_map(|stage| {
            let is_same = stage.processor == "allotment"
                && stage.settings.get("allocation") == Some(&Setting::Text(allocation.name.clone()));
            is_same.then_some(&stage.name)
        });
    let ended_name = names.iter().rev().find(|name| {
        let key = (name.to_string(), "allotment".into());
        previous.is_some_and(|manifest| manifest.lineage.ancestry.ended_states.contains_key(&key))
            && other_stages.iter().all(|(_, stage)| stage.name != **name)
    });
    let name = previous_name.or(ended_name).unwrap_or(&names[usize::from(allocation_count > 1)]).clone();
    let prefix = format!("{BALANCE_STAGE}.");
    let moved = allocation.settings.extract_if(.., |key, _| key.starts_with(&prefix));
    let own = [
        ("allocation".into(), Setting::Text(allocation.name.clone())),
        ("groups".into(), Setting::List(groups)),
    ];
    let settings = moved.map(|(key, setting)| (key[prefix.len()..].into(), setting)).chain(own).collect();
    StageSpec { name, processor: "allotment".into(), upstream: Vec::new(), settings }
}

/// Moves each `--set` option for a stage of balances to that stage. Those stages begin at `first_balance_index`, and
/// [`BALANCE_STAGE`] also names the only one.
pub(super) fn apply_balance_overrides(
    stages: &mut [StageSpec],
    first_balance_index: usize,
) -> Result<(), PlanError> {
    let (others, balances) = stages.split_at_mut(first_balance_index);
    let overrides = others
        .iter_mut()
        .flat_map(|stage| stage.settings.extract_if(.., |key, _| key.starts_with(BALANCE_OVERRIDE_PREFIX)));
    for (option, setting) in overrides {
        let (name, key) = option[BALANCE_OVERRIDE_PREFIX.len()..].split_once('.').unwrap_or_default();
        let names = Vec::from_iter(balances.iter().map(|stage| stage.name.as_str()));
        let index = (names.iter().position(|other| *other == name))
            .or((name == BALANCE_STAGE && names.len() == 1).then_some(0))
            .ok_or_else(|| {
                let names = crate::format_list(names.iter());
                PlanError::new(format!(
                    "{option}: unknown stage {name:?}; the stages that keep balances are: {names}"
                ))
            })?;
        balances[index].settings.insert(key.into(), setting);
    }
    Ok(())
}
