//! Runs a small mesh without links. One run is recorded, so that an input can replay one device only.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use nexmoor_agent::CachingVerifier;
use nexmoor_core::agent::harness::{Harness, Stimulus};
use nexmoor_core::command::{Assignment, OperatorCommand};
use nexmoor_core::crypto::{Digest, PublicKey, Signature, SoftwareVerifier, Verifier};
use nexmoor_core::founding::{CouncilDisks, SignedStart, StartPlan, plan_start};
use nexmoor_core::pubsub::TagValue;
use nexmoor_core::{AgentConfig, Answer, Event, Instant, NodeId};
use nexmoor_plan::{KeySource, Plan, build_plan};

use crate::{SEED, create_scenario};

const LINK_DELAY: Duration = Duration::from_millis(10);
/// Before the second scheduled round.
const END: Instant = Instant(9_000_000);
/// Over 50 times the stimuli of a run without faults.
const MAX_STIMULUS_COUNT: usize = 200_000;

static VERIFIER: LazyLock<Box<dyn Verifier>> =
    LazyLock::new(|| Box::new(CachingVerifier::new(SoftwareVerifier, 1 << 16)));

/// Accepts any signature under these keys, as if their corrupt owners had signed whatever the fuzzer has edited.
struct CorruptKeys(Vec<PublicKey>);

impl Verifier for CorruptKeys {
    fn verify_signature(&self, key: &PublicKey, digest: Digest, signature: &Signature) -> bool {
        self.0.contains(key) || VERIFIER.verify_signature(key, digest, signature)
    }
}

/// One device's part in a run.
#[derive(Default)]
pub struct Trace {
    /// What happened to it, without timeouts.
    pub stimuli: Vec<(Instant, Stimulus)>,
    /// Its settled answers.
    pub settled_answers: Vec<Answer>,
    /// Its last write.
    pub stored_state: Vec<u8>,
}

impl Trace {
    /// Panics unless the run settled on the value of `answer`, within the tolerance of both.
    pub fn assert_settled_value(&self, answer: &Answer) {
        let expected =
            self.settled_answers.iter().find(|other| other.stage_index == answer.stage_index).unwrap();
        let [values, expected_values] = [answer, expected].map(|answer| answer.value.as_deref().unwrap());
        let is_close =
            |(value, expected): (&f64, &f64)| (value - expected).abs() <= 2e-6 * expected.abs().max(1.0);
        assert!(
            values.len() == expected_values.len() && values.iter().zip(expected_values).all(is_close),
            "settled on {answer:?}; expected {expected:?}"
        );
    }
}

/// A run without faults.
pub struct Recording {
    /// The plan.
    pub plan: Plan,
    /// The start, which every device gets first.
    start: Arc<SignedStart>,
    /// The parameter that device 0 submits.
    pub quota: OperatorCommand,
    /// The trace of each device.
    pub traces: Vec<Trace>,
}

static RECORDINGS: LazyLock<[Recording; 2]> =
    LazyLock::new(|| ["jacobi", "direct"].map(Recording::record_run));

fn build_config(plan: &Plan, node: NodeId, corrupt_nodes: &[NodeId]) -> AgentConfig {
    let devices = &plan.mesh.get_manifest().devices;
    let keys = corrupt_nodes.iter().map(|node| devices[node.to_index()].signing_key);
    AgentConfig {
        mesh: plan.mesh.clone(),
        signed_manifest: plan.signed_manifest.clone(),
        stages: plan.stages.clone(),
        registry: nexmoor_processors::build_registry(),
        node,
        keys: plan.device_keys[node.to_index()].clone(),
        stored_state: None,
        seed: [node.0 as u8; 32],
        verifier: Arc::new(CorruptKeys(keys.collect())),
    }
}

/// Returns the start of `plan`. A device's nonce follows from its seed, so every run has the same.
fn sign_start(plan: &Plan) -> Arc<SignedStart> {
    let describe_disk =
        |node| (node, Harness::new(&build_config(plan, node, &[]), Duration::ZERO).unwrap().describe_disk());
    let disks = CouncilDisks { reports: plan.mesh.get_nodes().map(describe_disk).collect() };
    let Ok(StartPlan::Sign(list)) = plan_start(&plan.mesh, None, &disks) else {
        panic!("the disks are not empty")
    };
    Arc::new(SignedStart::sign(list, plan.mesh.get_manifest(), &plan.operator_key))
}

impl Recording {
    /// Returns the recording of one method of the last stage, and one of its devices.
    pub fn select_device(selector: u8) -> (&'static Self, NodeId) {
        let recording = &RECORDINGS[usize::from(selector) % RECORDINGS.len()];
        (recording, NodeId((usize::from(selector) / RECORDINGS.len() % recording.traces.len()) as u32))
    }

    /// Returns the configuration of `node`, which accepts any signature of `corrupt_nodes`.
    pub fn build_config(&self, node: NodeId, corrupt_nodes: &[NodeId]) -> AgentConfig {
        build_config(&self.plan, node, corrupt_nodes)
    }

    fn list_first_stimuli(&self, node: NodeId) -> Vec<Stimulus> {
        let mut stimuli = vec![Stimulus::Start(self.start.clone())];
        stimuli.extend((0..self.plan.mesh.get_neighbors(node).len()).map(Stimulus::Connection));
        stimuli.extend([
            Stimulus::Input(vec![0.2 + 0.02 * f64::from(node.0), 1.0, 1.0, 4.0]),
            Stimulus::Publication("tag", TagValue { is_json: true, bytes: [b'1'].into() }),
            Stimulus::Subscription(NodeId(node.0 / 2), "tag"),
        ]);
        stimuli.extend((node.0 == 0).then(|| Stimulus::Command(self.quota.clone())));
        stimuli
    }

    /// Runs every device. `edit_message` takes a sender and its encoded message, and returns what is delivered instead.
    pub fn run_mesh(
        &self,
        corrupt_nodes: &[NodeId],
        mut edit_message: impl FnMut(NodeId, Vec<u8>) -> Vec<Vec<u8>>,
    ) -> Vec<Trace> {
        let (mesh, mut devices, mut traces) = (&self.plan.mesh, Vec::new(), Vec::new());
        let mut queue = BTreeMap::<Instant, Vec<_>>::new();
        for node in mesh.get_nodes() {
            devices.push(Harness::new(&self.build_config(node, corrupt_nodes), Duration::ZERO).unwrap());
            traces.push(Trace::default());
            let stimuli = self.list_first_stimuli(node).into_iter();
            queue.entry(Instant(0)).or_default().extend(stimuli.map(|stimulus| (node, stimulus)));
        }
        let mut stimulus_count = 0;
        loop {
            let (index, timeout) =
                devices.iter().map(Harness::poll_timeout).enumerate().min_by_key(|(_, time)| *time).unwrap();
            let (now, batch) = match queue.first_entry().filter(|entry| *entry.key() <= timeout.min(END)) {
                Some(entry) => entry.remove_entry(),
                None if timeout < END => (timeout, vec![(NodeId(index as u32), Stimulus::Timeout)]),
                None => break,
            };
            stimulus_count += batch.len();
            assert!(stimulus_count < MAX_STIMULUS_COUNT, "{stimulus_count} stimuli by {now:?}");
            for (node, stimulus) in batch {
                for (index, message) in devices[node.to_index()].apply_stimulus(now, stimulus.clone()) {
                    let neighbor = mesh.get_neighbors(node)[index].node;
                    let index = mesh.find_neighbor_index(neighbor, node).unwrap();
                    for bytes in edit_message(node, message.encode(mesh)) {
                        queue
                            .entry(now + LINK_DELAY)
                            .or_default()
                            .push((neighbor, Stimulus::Message(index, bytes)));
                    }
                }
                if !matches!(stimulus, Stimulus::Timeout) {
                    traces[node.to_index()].stimuli.push((now, stimulus));
                }
            }
        }
        for (device, trace) in devices.iter_mut().zip(&mut traces) {
            trace.settled_answers = take_settled_answers(device);
            trace.stored_state = device.stored_state.take().unwrap();
        }
        traces
    }

    fn record_run(method: &str) -> Self {
        let registry = nexmoor_processors::build_registry();
        let plan =
            build_plan(&create_scenario(method).deployment, &registry, KeySource::Seeded(SEED)).unwrap();
        let start = sign_start(&plan);
        let log_id = start.list.compute_log_id();
        let quota = OperatorCommand::sign(
            &plan.operator_key,
            log_id,
            0,
            Assignment::Parameter("quota_m3".into(), Some(12.0)),
        );
        let recording = Self { plan, start, quota, traces: Vec::new() };
        let traces = recording.run_mesh(&[], |_, bytes| vec![bytes]);
        let is_settled = |trace: &Trace| trace.settled_answers.iter().any(|answer| answer.stage_index == 2);
        assert!(traces.iter().all(is_settled), "the recording of {method} did not settle");
        Self { traces, ..recording }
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
            device.apply_stimulus(timeout, Stimulus::Timeout);
            assert!(device.poll_timeout() > timeout, "the timeout did not advance");
        }
        device.apply_stimulus(now, stimulus);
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
