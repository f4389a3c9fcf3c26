use nexmoor_core::manifest::Workflow;
use nexmoor_plan::{Deployment, Report};

use crate::{Random, build_chain, list_component_sizes, plan_deployment, plan_edges};

#[test]
fn cut_vertices_match_removing_each_device() {
    for seed in 0..60 {
        let node_count = 1 + seed as u32;
        let plan = plan_edges(node_count, &Random(seed).build_graph(node_count, seed as u32 % 20));
        let report = Report::build(&plan, |name| name.parse::<u32>().unwrap());
        for removed in plan.mesh.get_nodes() {
            let sizes = list_component_sizes(&plan, |node| node != removed);
            let expected = sizes.iter().sum::<usize>() - sizes.iter().max().unwrap_or(&0);
            let actual = report.cut_vertices.iter().find(|cut| cut.device == removed.0);
            assert_eq!(actual.map_or(0, |cut| cut.disconnected_count), expected, "seed {seed}, {removed:?}");
        }
        assert!(report.suggested_links.is_empty(), "devices without positions have no known range");
    }
}

#[test]
fn the_suggested_link_closes_an_open_ring() {
    let mut deployment = Deployment::from_edges(40, build_chain(40), Workflow::default());
    for (index, device) in deployment.devices.iter_mut().enumerate() {
        let angle = index as f32 * 0.158;
        device.position = [1000.0 * angle.cos(), 1000.0 * angle.sin()];
    }
    let report = Report::build(&plan_deployment(&deployment), String::from);
    let [link] = &report.suggested_links[..] else { panic!("{report}") };
    assert_eq!((&link.devices, link.protected_count), (&["0".into(), "39".into()], 38));
    assert_eq!(
        (report.weak_devices.len(), report.low_degree_devices.len(), report.cut_vertices.len()),
        (40, 40, 38)
    );
    assert!(report.to_string().contains("0 to 39 (121 m): gives 38 devices a second path"), "{report}");
}

#[test]
fn committees_are_listed_with_what_they_tolerate() {
    let build_report = |node_count, region_size| {
        let mut deployment = Deployment::from_edges(node_count, build_chain(node_count), Workflow::default());
        deployment.workflow.policy.region_size = region_size;
        Report::build(&plan_deployment(&deployment), String::from)
    };
    let list_tolerances = |report: &Report| -> Vec<_> {
        let committees = report.committees.iter();
        committees
            .map(|entry| {
                (entry.kind, entry.member_count, entry.max_corrupt_count, entry.max_unavailable_count)
            })
            .collect()
    };
    let report = build_report(200, 100);
    assert_eq!(list_tolerances(&report), [("replicas", 9, 2, 3), ("root", 7, 2, 2), ("council", 16, 5, 5)]);
    assert!(report.root_witnesses.len() == 7 && report.region_witnesses.len() >= 2);
    assert!(report.to_string().contains("council: of 16 members, 5 may be corrupt"), "{report}");
    assert_eq!(list_tolerances(&build_report(3, 100))[0], ("replicas", 3, 0, 1));
}

#[test]
fn warns_if_the_duty_cycle_cannot_carry_the_workflow() {
    let build_report = |duty_cycle_ppm| {
        let mut deployment = Deployment::from_edges(40, build_chain(40), Workflow::default());
        deployment.radio.duty_cycle_ppm = duty_cycle_ppm;
        Report::build(&plan_deployment(&deployment), String::from)
    };
    let required_ppm = (build_report(None).prediction.busiest_duty_cycle * 1e6) as u32;
    let has_warning = |duty_cycle_ppm| {
        build_report(duty_cycle_ppm).warnings.iter().any(|warning| warning.contains("duty_cycle allows"))
    };
    assert_eq!([None, Some(2 * required_ppm), Some(required_ppm)].map(has_warning), [false, false, true]);
}
