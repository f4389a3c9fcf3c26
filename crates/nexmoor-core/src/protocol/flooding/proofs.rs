//! Takes over a neighbor's proof of the configuration, if this device's own is too long or does not lead to it.
//!
//! Devices may have dropped different decisions. So the neighbor's proof is fetched from the manifest on, one decision
//! for each hello, and is verified by itself.

use alloc::sync::Arc;

use super::send_challenge;
use crate::Round;
use crate::agreement::{Chain, MAX_PROOF_LENGTH};
use crate::runtime::Runtime;
use crate::wire::{Ballot, Certificate, Hello, HelloCause};

fn request_hello(runtime: &mut Runtime, index: usize) {
    runtime.transport.forwarder.detector.neighbors.request_challenge(index, runtime.environment.now);
    runtime.environment.request_pass();
}

/// Fetches the proof of the neighbor at `index` from the manifest on, at most once in a round timeout. Each fetch draws
/// further decisions, so a neighbor that adds a forged one to each could otherwise keep it going.
pub(super) fn restart_fetch(runtime: &mut Runtime, index: usize) {
    let (now, interval) = (runtime.environment.now, runtime.environment.timing.get_round_timeout());
    if runtime.proof_fetch_times.get(&index).is_none_or(|time| now >= *time + interval) {
        runtime.proof_fetch_times.insert(index, now);
        runtime.fetched_proofs.insert(index, Chain::default());
    }
}

/// Returns the round after which this device asks the neighbor at `index` for a configuration.
pub(super) fn get_requested_round(runtime: &Runtime, index: usize) -> Round {
    let chain = runtime.fetched_proofs.get(&index).unwrap_or(runtime.get_chain());
    chain.get_latest_proposal(&runtime.environment.mesh).configuration_round
}

pub(super) fn describe_proof(runtime: &Runtime) -> HelloCause {
    let length = runtime.get_chain().get_proof_length(&runtime.environment.mesh);
    HelloCause::Proof(super::hash_flooded_state(runtime), length as u32)
}

/// If the `hello` of the neighbor at `index` states the length of a proof, fetches a shorter one or offers this device's.
pub(super) fn compare_proofs(runtime: &mut Runtime, index: usize, hello: &Hello) {
    let HelloCause::Proof(_, stated_length) = hello.cause else { return };
    let (length, stated_length) =
        (runtime.get_chain().get_proof_length(&runtime.environment.mesh), stated_length as usize);
    if stated_length > length.max(MAX_PROOF_LENGTH) {
        send_challenge(runtime, index, describe_proof(runtime));
    } else if length > stated_length.max(MAX_PROOF_LENGTH)
        && hello.configuration_round >= runtime.get_latest_proposal().configuration_round
        && !runtime.fetched_proofs.contains_key(&index)
    {
        runtime.fetched_proofs.insert(index, Chain::default());
        request_hello(runtime, index);
    }
}

/// Stores `chain`, which has a shorter or a later proof, and tells the neighbors.
pub(in crate::protocol) fn adopt_chain(runtime: &mut Runtime, chain: Chain) {
    runtime.store.modify_state().member.chain = chain;
    runtime.fetched_proofs.clear();
    for index in 0..runtime.environment.mesh.get_peers(runtime.environment.node).len() {
        send_challenge(runtime, index, describe_proof(runtime));
    }
}

/// Adds a decision of the neighbor at `index` to the proof that is being fetched from it, if it follows. Returns `None` otherwise.
pub(super) fn extend_proof(
    runtime: &mut Runtime,
    index: usize,
    certificate: &Arc<Certificate<Ballot>>,
) -> Option<()> {
    let (mesh, proposal) = (runtime.environment.mesh.clone(), &certificate.content.proposal);
    let proof = runtime.fetched_proofs.get_mut(&index)?;
    (proposal.configuration.is_some() && proposal.round > proof.get_latest_proposal(&mesh).round)
        .then_some(())?;
    let (decision, council) = proof.verify_decision(&runtime.environment, certificate)?;
    proof.insert_decision(&mesh, &decision, council);
    if proposal.round < runtime.get_latest_proposal().configuration_round {
        request_hello(runtime, index);
    } else if let Some(chain) =
        runtime.fetched_proofs.remove(&index).and_then(|proof| runtime.get_chain().merge_links(&mesh, proof))
    {
        adopt_chain(runtime, chain);
    }
    Some(())
}
