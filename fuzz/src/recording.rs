//! Records once what each device of a small mesh receives in one round, so that an input replays one device only.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use nexmoor_core::agent::harness::{Harness, Stimulus};
use nexmoor_agent::CachingVerifier;
use nexmoor_core::crypto::{SoftwareVerifier, Verifier};
use nexmoor_core::input::SignedParameter;
use nexmoor_core::{AgentConfig, Answer, Event, Instant, NodeId};
use nexmoor_plan::{KeySource, Plan, build_plan};

use crate::{SEED, create_scenario};

const LINK_DELAY: Duration = Duration::from_millis(10);
/// Before the second scheduled round.
const END: Instant = Instant(9_000_000);

/// One device's part in the recorded run.
#[derive(Default)]
pub struct Trace {
    /// What happened to it, without timeouts.
    pub stimuli: Vec<(Instant, Stimulus)>,
    /// Its settled answers.
    pub settled_answers: Vec<Answer>,
    /// Its last write.
    pub stored_state: Vec<u8>,
}

/// A run without faults.
pub struct Recording {
    /// The plan.
    pub plan: Plan,
    /// Has verified every signature of the run.
    pub verifier: Arc<dyn Verifier>,
    /// The trace of each device.
    pub traces: Vec<Trace>,
}

/// A recording for each method of the last stage.
pub static RECORDINGS: LazyLock<[Recording; 2]> =
    LazyLock::new(|| ["jacobi", "direct"].map(Recording::record_run));

impl Recording {
    /// Returns the configuration that `node` had in the recorded run.
    pub fn build_config(&self, node: NodeId) -> AgentConfig {
        AgentConfig {
            mesh: self.plan.mesh.clone(),
            signed_manifest: self.plan.signed_manifest.clone(),
            stages: self.plan.stages.clone(),
            node,
            keys: self.plan.device_keys[node.to_index()].clone(),
            stored_state: None,
            seed: [node.0 as u8; 32],
            verifier: self.verifier.clone(),
        }
    }

    fn record_run(method: &str) -> Self {
        let registry = nexmoor_processors::build_registry();
        let plan =
            build_plan(&create_scenario(method).deployment, &registry, KeySource::Seeded(SEED)).unwrap();
        let mesh = plan.mesh.clone();
        let quota = SignedParameter::sign(&plan.operator_key, "quota_m3", 1, 12.0);
        let verifier = Arc::new(CachingVerifier::new(SoftwareVerifier, 1 << 16));
        let mut recording = Self { plan, verifier, traces: Vec::new() };
        let mut queue =
            BTreeMap::<Instant, Vec<_>>::from([(Instant(0), vec![(NodeId(0), Stimulus::Parameter(quota))])]);
        let mut devices = Vec::new();
        for node in (0..mesh.get_node_count() as u32).map(NodeId) {
            devices.push(Harness::new(&recording.build_config(node), Duration::ZERO).unwrap());
            recording.traces.push(Trace::default());
            let input = Stimulus::Input(vec![0.2 + 0.02 * f64::from(node.0), 1.0, 1.0, 4.0]);
            let stimuli = (0..mesh.get_neighbors(node).len()).map(Stimulus::Connection).chain([input]);
            queue.entry(Instant(0)).or_default().extend(stimuli.map(|stimulus| (node, stimulus)));
        }
        loop {
            let (index, timeout) =
                devices.iter().map(Harness::poll_timeout).enumerate().min_by_key(|(_, time)| *time).unwrap();
            let (now, batch) = match queue.first_entry().filter(|entry| *entry.key() <= timeout) {
                Some(entry) => entry.remove_entry(),
                None if timeout < END => (timeout, vec![(NodeId(index as u32), Stimulus::Timeout)]),
                None => break,
            };
            for (node, stimulus) in batch {
                for (neighbor, bytes) in devices[node.to_index()].apply_stimulus(now, &stimulus) {
                    let index =
                        mesh.get_neighbors(neighbor).iter().position(|other| other.node == node).unwrap();
                    queue
                        .entry(now + LINK_DELAY)
                        .or_default()
                        .push((neighbor, Stimulus::Message(index, bytes)));
                }
                if !matches!(stimulus, Stimulus::Timeout) {
                    recording.traces[node.to_index()].stimuli.push((now, stimulus));
                }
            }
        }
        for (device, trace) in devices.iter_mut().zip(&mut recording.traces) {
            trace.settled_answers = take_settled_answers(device);
            trace.stored_state = device.stored_state.take().unwrap();
            assert!(
                trace.settled_answers.iter().any(|answer| answer.stage_index == 2),
                "the recording did not settle"
            );
        }
        recording
    }
}

/// Applies `stimuli` and the timeouts between and after them, and returns the settled answers.
pub fn replay_stimuli(
    device: &mut Harness,
    stimuli: impl Iterator<Item = (Instant, Stimulus)>,
) -> Vec<Answer> {
    for (now, stimulus) in stimuli.chain([(END, Stimulus::Timeout)]) {
        while let timeout = device.poll_timeout()
            && timeout < now
        {
            device.apply_stimulus(timeout, &Stimulus::Timeout);
            assert!(device.poll_timeout() > timeout, "the timeout did not advance");
        }
        device.apply_stimulus(now, &stimulus);
    }
    take_settled_answers(device)
}

fn take_settled_answers(device: &mut Harness) -> Vec<Answer> {
    let answers = std::iter::from_fn(|| device.poll_event()).filter_map(|event| match event {
        Event::Answer(answer) if answer.reason.is_none() => Some(answer),
        _ => None,
    });
    answers.collect()
}
