//! The hash that a resumed run must share with the run in its work directory.

use nexmoor_core::crypto::Digest;
use nexmoor_core::manifest::{Link, Manifest, Policy, Workflow};
use serde::Serialize;

use super::ClusterOptions;
use crate::fault::format_faults;
use crate::scenario::Scenario;

/// Returns the hash of the scenario and of the options that define the run.
pub(super) fn compute_identity(scenario: &Scenario, options: &ClusterOptions) -> String {
    hash_workflow(scenario, options, &scenario.deployment.workflow)
}

/// Returns the hash of a run that resumes under `stored`. A default `region_size` takes the stored value, since the
/// default differs between releases.
pub(super) fn compute_resumed_identity(
    scenario: &Scenario,
    options: &ClusterOptions,
    stored: &Manifest,
) -> String {
    let mut workflow = scenario.deployment.workflow.clone();
    if workflow.policy.region_size == Policy::default().region_size {
        workflow.policy.region_size = stored.workflow.policy.region_size;
    }
    hash_workflow(scenario, options, &workflow)
}

fn hash_workflow(scenario: &Scenario, options: &ClusterOptions, workflow: &Workflow) -> String {
    let reading_times_s: Vec<_> = scenario.readings.iter().map(|row| row.at_s).collect();
    let fields = (scenario.deployment.radio, workflow, reading_times_s);
    let links = [&scenario.deployment.links[..], &scenario.deployment.standby_links].concat();
    hash_run(scenario, options, &links, &fields)
}

/// Returns the hash as in format version 1 of `cluster.json`, which covers the fields of manifest format version 1.
/// A setting that is at its default takes the value in `stored`, since defaults differ between releases.
/// So do the links, unless one was added, since that release ignored some columns and kept links with loss 1.
pub(super) fn compute_identity_v1(
    scenario: &Scenario,
    options: &ClusterOptions,
    stored: &Manifest,
) -> String {
    let (stored_policy, links) = (&stored.workflow.policy, &scenario.deployment.links);
    let is_stored = |link: &Link| stored.links.iter().any(|other| other.nodes == link.nodes);
    let links = if links.iter().all(is_stored) { &stored.links } else { links };
    let Workflow { inputs, parameters, stages, policy, .. } = &scenario.deployment.workflow;
    let (radio, default_policy) = (scenario.deployment.radio, Policy::default());
    macro_rules! select_fields {
        ($($field:ident),*) => {
            ($(if policy.$field == default_policy.$field { stored_policy.$field } else { policy.$field }),*)
        };
    }
    let policy_fields = (
        select_fields!(period, schedule_offset, input_window, min_round_interval, rounds_per_device),
        select_fields!(absence_timeout, quorum, weak_nodes, witness_count, region_size),
        select_fields!(assume_no_corrupt_devices, tolerance, deadline),
    );
    let radio_fields = (radio.bits_per_second, radio.max_frame_bytes, radio.frame_overhead_bytes);
    hash_run(scenario, options, links, &(radio_fields, inputs, parameters, stages, policy_fields))
}

fn hash_run(
    scenario: &Scenario,
    options: &ClusterOptions,
    links: &[Link],
    versioned_fields: &impl Serialize,
) -> String {
    let deployment = &scenario.deployment;
    let names: Vec<_> = deployment.devices.iter().map(|device| &device.name).collect();
    let readings: Vec<_> = scenario.readings.iter().map(|row| (row.cycle, row.node, &row.values)).collect();
    let mesh = (names, links, versioned_fields);
    let workload =
        (readings, &scenario.parameters, format_faults(&scenario.faults, &scenario.get_device_names()));
    let settings =
        (options.seed, &options.hosts, options.base_port, options.start_time_s, options.aligns_schedule);
    Digest::compute("cluster run", &(mesh, workload, settings)).to_string()
}
