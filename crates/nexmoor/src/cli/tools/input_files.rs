//! The options of every command that reads a deployment or a scenario.

use std::collections::BTreeMap;
use std::path::Path;

use nexmoor_core::Manifest;
use nexmoor_plan::files::{Encoding, TableReader, find_optional_file};
use nexmoor_plan::{Deployment, DerivedFile, PlanError};
use nexmoor_testbed::scenario::Scenario;

#[derive(clap::Args)]
pub(super) struct InputArguments {
    /// Override a workflow key, such as absence_timeout=20s, radio_profile=wisun_fsk_50 or groundwater.method=direct
    #[arg(long = "set", value_name = "KEY=VALUE", value_parser = nexmoor_plan::parse_override)]
    overrides: Vec<(String, String)>,
    /// Without a wells.csv: declare that the k-th device of nodes.csv pumps at row k, whatever the other files suggest
    #[arg(long)]
    rows_in_node_order: bool,
    /// The encoding of CSV files without a byte order mark, such as windows-1252
    #[arg(long, default_value = "utf-8")]
    encoding: Encoding,
}

fn print_notes(notes: &[String]) {
    notes.iter().for_each(|note| eprintln!("note: {note}"));
}

impl InputArguments {
    /// Returns the key and the value of each `--set`.
    pub fn get_set_options(&self) -> &[(String, String)] {
        &self.overrides
    }

    /// Returns the workflow keys that the options set.
    pub fn list_overrides(&self) -> Vec<(String, String)> {
        let row_order = self.rows_in_node_order.then(|| ("rows_in_node_order".into(), "true".into()));
        self.overrides.iter().cloned().chain(row_order).collect()
    }

    /// Returns the result of [`Deployment::read_successor`], and the notes on the files.
    pub fn read_deployment(
        &self,
        directory: &Path,
        previous: Option<&Manifest>,
    ) -> Result<(Deployment, Option<DerivedFile>, Vec<String>), PlanError> {
        let reader = TableReader::new(self.encoding);
        let (deployment, derived_file) =
            Deployment::read_successor(directory, &self.list_overrides(), &reader, previous)?;
        Ok((deployment, derived_file, reader.list_notes()))
    }

    /// Returns the keys of those of the earlier `--set` options in `omitted` that these options lack, and that would change
    /// nothing, as after a move to workflow.toml or the removal of their stage.
    pub fn list_redundant_overrides(
        &self,
        directory: &Path,
        previous: &Manifest,
        mut omitted: BTreeMap<String, String>,
    ) -> Vec<String> {
        let read_settings = |added: Option<(String, String)>| {
            let (overrides, reader) = (
                Vec::from_iter(added.into_iter().chain(self.list_overrides())),
                TableReader::new(self.encoding),
            );
            let (deployment, _) =
                Deployment::read_successor(directory, &overrides, &reader, Some(previous)).ok()?;
            let radio = deployment.radio_settings.build_planned_radio(Some(previous.radio));
            Some((deployment.workflow, deployment.layout, radio, deployment.aggregates_signatures))
        };
        omitted.retain(|key, _| self.overrides.iter().all(|(other, _)| other != key));
        let Some(own_settings) = (!omitted.is_empty()).then(|| read_settings(None)).flatten() else {
            return Vec::new();
        };
        let is_stage_removed = |name: &str| own_settings.0.stages.iter().all(|stage| stage.name != name);
        omitted.retain(|key, value| {
            key.split_once('.').is_some_and(|(name, _)| is_stage_removed(name))
                || read_settings(Some((key.clone(), value.clone()))).as_ref() == Some(&own_settings)
        });
        omitted.into_keys().collect()
    }

    /// Reads a scenario, and prints the notes on its files to standard error.
    pub fn read_scenario(&self, directory: &Path) -> Result<Scenario, PlanError> {
        let reader = TableReader::new(self.encoding);
        Scenario::read_with_reader(directory, &self.list_overrides(), &reader)
            .inspect(|_| print_notes(&reader.list_notes()))
    }

    /// Like [`Self::read_scenario`], but a directory without scenario.json is a scenario of no cycles.
    pub fn read_scenario_or_deployment(&self, directory: &Path) -> Result<Scenario, PlanError> {
        if find_optional_file(directory, "scenario.json")?.is_some() {
            return self.read_scenario(directory);
        }
        let (deployment, _, notes) = self.read_deployment(directory, None)?;
        print_notes(&notes);
        Ok(Scenario { cycle_count: 0, ..Scenario::new(deployment) })
    }
}
