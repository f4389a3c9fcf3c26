//! A switch in the middle of a round that has had two views. Two of the seven members then fail, so all others must agree.

use nexmoor_core::wire::{Ballot, Endorsement, Item, Justification, Proposal, RequestBody};

use super::*;
use crate::schedules::acknowledge_input;
use crate::schedules::injector::{Injector, certify_statement};

/// Has one member lock a proposal in the first view. The second view has another proposal, which every other member
/// prepares. If `is_second_locked`, that member prepares it too, and another one locks it.
fn check_switch(is_second_locked: bool) {
    check_views(create_small_scenario(7), is_second_locked, false);
}

/// As [`check_switch`]. If `keeps_first_lock`, the first of those members misses the second view, and the switch
/// replaces a failed member that has signed the second lock.
fn check_views(scenario: Scenario, is_second_locked: bool, keeps_first_lock: bool) {
    let mut simulation = start_simulation(&scenario, 1);
    let members = simulation.get_mesh().get_first_configuration().list_proposers();
    let injector = Injector::install_filter(&mut simulation, members[0]);
    let (sender, decided) = std::sync::mpsc::channel();
    crate::schedules::observe_items(&mut simulation, move |item| {
        if let Item::Decision(decision) = item {
            _ = sender.send(decision.content.proposal.clone());
        }
    });
    acknowledge_input(&mut simulation, members[0], members[0].0.into());
    simulation.run_for(1.5);
    injector.restore_filter(&mut simulation);

    let previous = decided.try_iter().last().unwrap();
    let [first, second] = [0, 1].map(|index| {
        let mut proposal = Proposal { round: previous.round.get_next(), ..Proposal::clone(&previous) };
        proposal.operator_values.parameters = vec![nexmoor_core::wire::ParameterState::Inherited(index, 2.0)];
        Arc::new(proposal)
    });
    let create_lock = |view, proposal: &Arc<Proposal>| {
        certify_statement(
            &simulation,
            Ballot { is_commit: false, view, proposal: proposal.clone() },
            &if keeps_first_lock && view > 0 {
                [&members[..2], &members[3..6]].concat()
            } else {
                members[2..].to_vec()
            },
        )
    };
    let endorse_proposal = |proposal: &Arc<Proposal>| {
        Justification::Endorsed(certify_statement(
            &simulation,
            Endorsement { proposal: proposal.clone() },
            &members,
        ))
    };
    let justification = if is_second_locked {
        Justification::Locked(create_lock(7, &second))
    } else {
        endorse_proposal(&second)
    };
    let requests = [
        (&members[1..], RequestBody::Prepare { view: 0, justification: endorse_proposal(&first) }),
        (&members[2..3], RequestBody::Commit(create_lock(0, &first))),
        (&members[if keeps_first_lock { 3 } else { 1 }..], RequestBody::Prepare { view: 7, justification }),
        (&members[3..3 + usize::from(is_second_locked)], RequestBody::Commit(create_lock(7, &second))),
    ];
    for (targets, body) in requests {
        injector.send_request(&mut simulation, targets, body); // The links repair a loss before the next step.
        simulation.run_for(1.0);
    }
    members[..2].iter().for_each(|member| add_fault(&mut simulation, FaultKind::Crash, member.0, 1e6));
    let replaced = Vec::from_iter(keeps_first_lock.then(|| members[0].0.to_string()));
    simulation.plan_update(&scenario.deployment, &replaced).unwrap();
    restart_under_manifest(&mut simulation, 2, members[2..].iter().map(|member| member.0));
    let expected_value = if keeps_first_lock { f64::from(21 - members[0].0) / 6.0 } else { 3.0 };
    wait_for_value(&mut simulation, 2, expected_value, 45.0);
}

#[test]
fn members_vouch_for_a_locked_proposal_after_they_have_prepared_another() {
    check_switch(false);
}

#[test]
fn a_member_reports_no_lock_that_a_later_one_has_superseded() {
    check_switch(true);
}

#[test]
fn a_member_that_has_missed_a_later_lock_gives_up_its_own_once_it_is_shown_that_lock() {
    check_views(create_small_scenario(7), true, true);
}

#[test]
fn a_member_verifies_an_aggregated_lock_whose_signer_has_been_replaced() {
    let mut scenario = create_small_scenario(7);
    scenario.deployment.aggregates_signatures = Some(true);
    check_views(scenario, true, true);
}
