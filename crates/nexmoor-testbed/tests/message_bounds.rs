//! The memory and the work of a message are bounded by its bytes. It is its own binary, as it counts allocations.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use nexmoor_core::agent::harness::{Harness, Stimulus};
use nexmoor_core::crypto::{Digest, SoftwareVerifier, encode_value};
use nexmoor_core::wire::{Certificate, Dependency, Derivation, Envelope, Item, LogMigrationReply, Message};
use nexmoor_core::{AgentConfig, Instant, NodeId, OutboundFilter};
use nexmoor_plan::{KeySource, Plan, build_plan};
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::firmware::mutate_value;
use nexmoor_testbed::generate::{GenerateOptions, Kind, Topology, generate_scenario};
use nexmoor_testbed::random::create_generator;
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::Simulation;

const DEVICE_COUNT: u32 = 25;
const RECEIVER: NodeId = NodeId(12);
/// The sum of all allocations, which also bounds the work: for any message, and for each of its bytes.
const MAX_ALLOCATED_BYTES: [u64; 2] = [200_000, 500];
/// The flags of a hop in a route.
const IS_TARGET: u8 = 0x10;
const HAS_CHILD: u8 = 0x20;
const HAS_SIBLING: u8 = 0x40;

fn create_scenario() -> Scenario {
    let options = GenerateOptions::new(Kind::Ideal, DEVICE_COUNT as _, 1);
    generate_scenario(&GenerateOptions { topology: Some(Topology::Grid), ..options }).unwrap()
}

fn create_plan() -> Plan {
    build_plan(&create_scenario().deployment, &nexmoor_processors::build_registry(), KeySource::Seeded(1))
        .unwrap()
}

fn build_message(route: Vec<u8>, item: Item) -> Message {
    Message::Routed(Envelope {
        route,
        trail: Vec::new(),
        failed_links: Vec::new(),
        is_repetition: false,
        class: Default::default(),
        queueing_delay_s: 0,
        item,
    })
}

/// Delivers `bytes` to a new device, asserts the bound, and returns the number of envelopes that it relays.
#[track_caller]
fn deliver_bytes(plan: &Plan, bytes: Vec<u8>) -> usize {
    let config = AgentConfig {
        mesh: plan.mesh.clone(),
        signed_manifest: plan.signed_manifest.clone(),
        stages: plan.stages.clone(),
        registry: nexmoor_processors::build_registry(),
        node: RECEIVER,
        keys: plan.device_keys[RECEIVER.to_index()].clone(),
        stored_state: None,
        uptime: None,
        seed: [1; 32],
        verifier: Arc::new(SoftwareVerifier),
    };
    let mut harness = Harness::new(&config, Duration::ZERO).unwrap();
    for index in 0..plan.mesh.get_neighbors(RECEIVER).len() {
        harness.apply_stimulus(Instant(0), Stimulus::Connection(index));
    }
    let (stimulus, mut messages) = (Stimulus::Message(0, bytes.clone()), Vec::new());
    let allocations = allocation_counter::measure(|| {
        messages = harness.apply_stimulus(Instant(0), stimulus);
        messages.iter().for_each(|(_, message)| drop(message.encode(&plan.mesh)));
    });
    assert!(
        allocations.bytes_total <= MAX_ALLOCATED_BYTES[0] + MAX_ALLOCATED_BYTES[1] * bytes.len() as u64,
        "{} bytes allocate {}: {:?}",
        bytes.len(),
        allocations.bytes_total,
        &bytes[..bytes.len().min(100)]
    );
    let is_relayed =
        |message: &Message| matches!(message, Message::Routed(envelope) if !envelope.trail.is_empty());
    messages.iter().filter(|(_, message)| is_relayed(message)).count()
}

#[test]
fn a_route_that_repeats_a_device_is_not_relayed() {
    let plan = create_plan();
    let count_copies = |child_count: usize| {
        let route = [&[HAS_CHILD][..], &vec![1 | IS_TARGET | HAS_SIBLING; child_count - 1], &[1 | IS_TARGET]];
        let item = Item::Fetch(vec![Dependency::Summary([0; 4]); 1000]);
        deliver_bytes(&plan, build_message(route.concat(), item).encode(&plan.mesh))
    };
    assert_eq!([1, 2, 4000].map(count_copies), [1, 0, 0]);
}

/// The bytes are those of a log migration's table of 58,000 blank entries, as release 0.3.0 encoded it.
#[test]
fn a_relay_does_not_expand_a_table() {
    let plan = create_plan();
    let reply = LogMigrationReply::Derivation(Arc::new(Certificate {
        content: Derivation { plan: Digest::default(), table: Digest::default() },
        signatures: Default::default(),
    }));
    let message = build_message(vec![HAS_CHILD, 1 | IS_TARGET], Item::LogMigration(reply.clone()));
    let mut prefix = message.encode(&plan.mesh);
    prefix.truncate(prefix.len() - encode_value(&reply).len());
    let (variant, no_fields, columns) = (1u8, 0u8, vec![0u8; 19]);
    deliver_bytes(
        &plan,
        [&prefix[..], &encode_value(&(variant, no_fields, 0u8, 58_000u16, &columns))].concat(),
    );
    // The same in today's encoding, which has one entry for each key, and with 250 values in each entry.
    let columns = [encode_value(&250u16), vec![0; 2 * 509]].concat();
    let bytes = [prefix, encode_value(&(variant, no_fields, vec![[0u8; 8]; 1000], columns))].concat();
    assert_eq!(deliver_bytes(&plan, bytes), 1);
}

#[derive(Clone, Default)]
struct MessageRecorder(Arc<Mutex<Vec<Message>>>);

impl OutboundFilter for MessageRecorder {
    fn filter_message(&mut self, _: Instant, _: NodeId, message: Message) -> Vec<Message> {
        self.0.lock().unwrap().push(message.clone());
        vec![message]
    }
}

/// Returns a few messages of each kind from two rounds, a restart and a fleet change.
fn record_messages(scenario: &Scenario) -> Vec<Message> {
    let scenario = scenario.clone().add_fault(FaultKind::WipeDisk, [RECEIVER.0], 60.0, 61.0);
    let (mut simulation, recorder) = (Simulation::new(&scenario, 1).unwrap(), MessageRecorder::default());
    for second in 0..300 {
        for device in (0..DEVICE_COUNT).map(NodeId) {
            simulation.update_agent(device, |agent, _| agent.set_outbound_filter(Box::new(recorder.clone())));
        }
        if second == 120 {
            simulation.plan_update(&scenario.deployment, &[]).unwrap();
            simulation.submit_manifest(NodeId(0), 2).unwrap().unwrap();
        }
        simulation.run_for(1.0);
    }
    let mut counts = std::collections::BTreeMap::new();
    let mut messages = std::mem::take(&mut *recorder.0.lock().unwrap());
    messages.retain(|message| {
        let text = match message {
            Message::Routed(Envelope { item: Item::Request(signed), .. }) => {
                format!("{:?}", signed.content.body)
            }
            Message::Routed(Envelope { item: Item::LogMigration(reply), .. }) => format!("{reply:?}"),
            Message::Routed(envelope) => format!("{:?}", envelope.item),
            message => format!("{message:?}"),
        };
        let count =
            counts.entry(String::from_iter(text.chars().take_while(char::is_ascii_alphabetic))).or_insert(0);
        *count += 1;
        *count <= 3
    });
    assert!(counts.len() >= 25, "{counts:?}");
    messages
}

#[test]
fn mutants_of_real_messages_stay_within_the_bound() {
    let scenario = create_scenario();
    let (plan, mut generator) = (create_plan(), create_generator(1, "message bounds", 0));
    for message in record_messages(&scenario) {
        for route in [vec![IS_TARGET], vec![HAS_CHILD, 1 | IS_TARGET | HAS_SIBLING, 2 | IS_TARGET]] {
            let message = match &message {
                Message::Routed(envelope) => build_message(route, envelope.item.clone()),
                message => message.clone(),
            };
            for _ in 0..20 {
                let mutant = mutate_value(&message, DEVICE_COUNT.into(), &mut generator);
                deliver_bytes(&plan, mutant.as_ref().unwrap_or(&message).encode(&plan.mesh));
            }
        }
    }
}
