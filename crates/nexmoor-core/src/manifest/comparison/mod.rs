//! The one comparison of two manifests: what a mesh that runs the earlier one loses when it switches to the later one.
//!
//! The planner applies it to a plan's predecessor, and an agent to the manifest that it runs. It reads only the two
//! manifests, so its result does not depend on the plans between them.

mod groups;
mod inputs;
mod rows;
mod suspensions;

use alloc::collections::BTreeSet;
use alloc::format;
use alloc::string::String;
use alloc::vec::Vec;
use core::fmt;

pub use self::groups::{GroupLimit, list_allotments};
use super::{Manifest, Setting, StageSpec};

/// The most causes that an error message lists.
const MAX_LISTED_COUNT: usize = 12;

/// Something stored that a manifest ends, resets, renames or renumbers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Loss {
    /// The name by which the operator accepts it. All refused inputs share [`Self::INPUTS`].
    pub name: String,
    /// What is lost, and how to keep it.
    pub cause: String,
}

impl Loss {
    /// The name of the loss of inputs that a manifest refuses.
    pub const INPUTS: &str = "inputs";
    /// The name of the loss of the exact state, for which a log migration has stored an [estimate](crate::wire::StateEstimate).
    pub const EXACT_STATE: &str = "exact_state";

    fn format_option(&self) -> String {
        match self.name.as_str() {
            Self::INPUTS => "--drop-inputs".into(),
            name if name.contains(char::is_whitespace) => format!("--accept-loss '{name}'"),
            name => format!("--accept-loss {name}"),
        }
    }
}

/// The losses that the operator has not accepted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UnacceptedLosses {
    /// The version of the earlier manifest.
    pub earlier_version: u32,
    /// At least one loss.
    pub losses: Vec<Loss>,
}

impl fmt::Display for UnacceptedLosses {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "the plan would lose what version {} has stored:", self.earlier_version)?;
        for loss in self.losses.iter().take(MAX_LISTED_COUNT) {
            writeln!(formatter, "  {}", loss.cause)?;
        }
        if self.losses.len() > MAX_LISTED_COUNT {
            writeln!(formatter, "  and {} more", self.losses.len() - MAX_LISTED_COUNT)?;
        }
        let options = Vec::from_iter(BTreeSet::from_iter(self.losses.iter().map(Loss::format_option)));
        write!(
            formatter,
            "To accept that, repeat `nexmoor plan` or `nexmoor rotate-key` with {}",
            options.join(" ")
        )
    }
}

impl core::error::Error for UnacceptedLosses {}

/// Lists what becomes of the state of `stage` of `earlier`.
fn list_state_losses(earlier: &Manifest, stage: &StageSpec, later: &Manifest) -> Vec<Loss> {
    let Some(history) = stage.find_state_history() else { return Vec::new() };
    let name = &stage.name;
    let lose_state = |cause: &str| {
        Vec::from([Loss { name: name.clone(), cause: format!("the state of stage {name} {cause}") }])
    };
    let successor = later.workflow.stages.iter().find(|other| other.name == *name);
    let Some((successor, later_history)) = successor
        .filter(|other| other.get_state_kind() == stage.get_state_kind())
        .and_then(|other| Some((other, other.find_state_history()?)))
    else {
        return lose_state(
            "ends, since the plan has no stage of that name with the same processor and kind of state",
        );
    };
    if !successor.continues_series(history.first_manifest) {
        // Raising `state_version` is the consent to that.
        return match successor.get_state_version() > history.state_version {
            true => Vec::new(),
            false => lose_state("does not continue, since the plan has another history for it"),
        };
    }
    // An epoch moves each element by its key. Any other switch trusts `layout_manifest`.
    if later.get_epoch_version() <= earlier.version
        && later_history.layout_manifest <= earlier.version
        && later_history.layout_hash != history.layout_hash
    {
        return lose_state(
            "would go to other devices, since the plan is from an older copy of the plan directory",
        );
    }
    let mut losses = groups::list_ended_allotments((earlier, stage), (later, successor));
    losses.extend(rows::find_renumbering((earlier, stage), (later, successor)));
    losses
}

/// Lists the parameters that `later` lacks, where a stage reads a new one in their place.
fn list_renamed_parameters(earlier: &Manifest, later: &Manifest) -> Vec<Loss> {
    let [earlier_names, names] = [earlier, later]
        .map(|manifest| BTreeSet::from_iter(manifest.workflow.parameters.iter().map(|field| &field.name)));
    let find_loss = |(stage, key, setting): (&StageSpec, &String, &Setting)| {
        let successor = &later.workflow.stages[later.workflow.find_stage_index(&stage.name)?];
        let (Setting::Text(name), Setting::Text(new_name)) = (setting, successor.settings.get(key)?) else {
            return None;
        };
        let is_renamed = earlier_names.contains(name)
            && !names.contains(name)
            && names.contains(new_name)
            && !earlier_names.contains(new_name);
        let cause = format!("{new_name} replaces {name}, and drops a value that was set");
        is_renamed.then(|| Loss { name: name.clone(), cause })
    };
    let stages = earlier.workflow.stages.iter();
    let settings =
        stages.flat_map(|stage| stage.settings.iter().map(move |(key, setting)| (stage, key, setting)));
    settings.filter_map(find_loss).collect()
}

impl Manifest {
    /// Lists what the switch from `earlier` to this manifest loses. Only an agent knows the `suspension_items`.
    pub fn list_losses(&self, earlier: &Self, suspension_items: &[String]) -> Vec<Loss> {
        let stages = earlier.workflow.stages.iter();
        let mut losses = Vec::from_iter(stages.flat_map(|stage| list_state_losses(earlier, stage, self)));
        losses.extend(groups::list_reassigned_caps(earlier, self));
        losses.extend(list_renamed_parameters(earlier, self));
        losses.extend(suspensions::list_ended_suspensions(earlier, self, suspension_items));
        losses.extend(inputs::list_narrowings(earlier, self));
        losses
    }

    /// Lists the `--set` options of `earlier` that this manifest lacks. Only an agent refuses those, since a plan that never
    /// ran has nothing to revert. A stage continues its state without the `state_version` that has reset it.
    pub fn list_omitted_overrides(&self, earlier: &Self) -> Vec<Loss> {
        let overrides = earlier.lineage.ancestry.overrides.iter().filter(|(key, _)| {
            !self.lineage.ancestry.overrides.contains_key(*key)
                && !key.ends_with(StageSpec::STATE_VERSION_KEY)
        });
        let describe_loss = |(key, value): (&String, &String)| Loss {
            name: key.clone(),
            cause: format!(
                "--set {key}={value} ends, unless you repeat it or put it in [overrides] of workflow.toml"
            ),
        };
        overrides.map(describe_loss).collect()
    }

    /// Refuses the [losses](Self::list_losses) that no plan after `earlier` has accepted.
    pub fn check_losses(&self, earlier: &Self, suspension_items: &[String]) -> Result<(), UnacceptedLosses> {
        self.check_consent(earlier, self.list_losses(earlier, suspension_items))
    }

    /// Refuses those of `losses` that no plan after `earlier` has accepted.
    pub fn check_consent(&self, earlier: &Self, mut losses: Vec<Loss>) -> Result<(), UnacceptedLosses> {
        losses.retain(|loss| !self.lineage.ancestry.has_accepted_since(&loss.name, earlier.version));
        losses.is_empty().then_some(()).ok_or(UnacceptedLosses { earlier_version: earlier.version, losses })
    }
}
