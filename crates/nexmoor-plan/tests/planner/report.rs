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
fn witnesses_are_listed_once_for_each_region() {
    let build_report = |region_size| {
        let mut deployment = Deployment::from_edges(200, build_chain(200), Workflow::default());
        deployment.workflow.policy.region_size = region_size;
        Report::build(&plan_deployment(&deployment), String::from)
    };
    let (without_regions, single_region) = (build_report(0), build_report(200));
    assert_eq!((without_regions.root_witnesses.len(), without_regions.region_witnesses.len()), (5, 0));
    assert_eq!(single_region.region_witnesses, [single_region.root_witnesses]);
    assert!(build_report(100).region_witnesses.len() >= 2);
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
