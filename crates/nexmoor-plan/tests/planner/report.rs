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
fn a_gap_of_up_to_twice_the_range_gets_a_repeater_and_its_exposure_is_exact() {
    let build_report = |edges: Vec<(u32, u32)>| {
        let mut deployment = Deployment::from_edges(40, edges, Workflow::default());
        for (index, device) in deployment.devices.iter_mut().enumerate() {
            let angle = index as f32 * 0.154;
            device.position = [1000.0 * angle.cos(), 1000.0 * angle.sin()];
        }
        Report::build(&plan_deployment(&deployment), String::from)
    };
    let report = build_report(build_chain(40));
    let link = &report.suggested_links[0];
    assert!(link.needs_repeater && link.devices == ["0", "39"], "{report}");
    assert!(report.to_string().contains("0 to 39 (276 m, with a repeater midway): gives 38"), "{report}");
    let improved = build_report([build_chain(40), vec![(0, 39)]].concat());
    assert_eq!((link.avoided_exposure, report.exposure, improved.exposure), (380, 380, 0));
}

#[test]
fn committees_are_listed_with_what_they_tolerate() {
    let build_report = |node_count, edges: Vec<(u32, u32)>| {
        let mut deployment = Deployment::from_edges(node_count, edges, Workflow::default());
        (deployment.workflow.policy.region_size, deployment.workflow.policy.shard_size) = (100, 30);
        Report::build(&plan_deployment(&deployment), String::from)
    };
    let list_tolerances = |report: &Report| {
        Vec::from_iter(report.committees.iter().map(|entry| {
            (
                entry.kind,
                [
                    entry.committee_count,
                    entry.member_count,
                    entry.max_corrupt_count,
                    entry.max_unavailable_count,
                ],
            )
        }))
    };
    let build_clique = |node_count| {
        Vec::from_iter((0..node_count).flat_map(|node| (0..node).map(move |other| (other, node))))
    };
    let report = build_report(17, build_clique(17));
    assert_eq!(
        list_tolerances(&report),
        [("site", [3, 5, 2, 2]), ("root", [2, 8, 3, 2]), ("council", [1, 16, 5, 5])]
    );
    // Among three of five devices on a chain, no two may have a common neighbor.
    let report = build_report(200, build_chain(200));
    assert_eq!(
        list_tolerances(&report),
        [
            ("collecting site", [9, 5, 2, 1]),
            ("site", [3, 5, 2, 1]),
            ("root", [2, 8, 3, 2]),
            ("council", [1, 16, 5, 5])
        ]
    );
    assert!(report.root_witnesses.len() == 8 && report.region_witnesses.len() >= 2);
    assert!(report.region_witnesses.iter().all(|members| members.len() == 15));
    assert!(
        report.to_string().contains("site (3 for each region): of 5 members, 2 may be corrupt"),
        "{report}"
    );
    // Each of the four centers has 2.2e-5.
    assert_eq!(report.alternate_center_count, 3);
    assert!(report.to_string().contains("mesh-wide value with a probability of 9e-5"), "{report}");
    assert!(report.to_string().contains("council: of 16 members, 5 may be corrupt"), "{report}");
    // Three signers certify a region's value and four the root's, however many members there are.
    let report = build_report(16, build_clique(16));
    assert_eq!(
        list_tolerances(&report),
        [("site", [1, 16, 2, 5]), ("root", [1, 16, 3, 5]), ("council", [1, 16, 5, 5])]
    );
    assert_eq!(list_tolerances(&build_report(2, build_clique(2)))[2], ("council", [1, 2, 1, 0]));
    assert_eq!(list_tolerances(&build_report(3, build_clique(3)))[0], ("site", [1, 3, 0, 1]));
    assert_eq!(list_tolerances(&build_report(3, build_chain(3)))[0], ("site", [1, 3, 0, 0]));
}

#[test]
fn a_random_2_percent_exceed_the_tolerance_of_a_mesh_wide_committee_with_less_than_1e_4() {
    for node_count in [17, 200] {
        let mut probability = 0.0;
        let deployment = Deployment::from_edges(node_count, build_chain(node_count), Workflow::default());
        for committee in Report::build(&plan_deployment(&deployment), String::from).committees {
            // The probability of each number of corrupt members.
            let mut distribution = vec![1.0];
            for _ in 0..committee.member_count {
                let padded = [&[0.0], &distribution[..], &[0.0]].concat();
                distribution = padded.windows(2).map(|pair| pair[0] * 0.02 + pair[1] * 0.98).collect();
            }
            let tail: f64 = distribution[committee.max_corrupt_count + 1..].iter().sum();
            assert!((committee.collusion_probability / tail - 1.0).abs() < 1e-9, "{committee:?}");
            probability +=
                if committee.kind.ends_with("site") { 0.0 } else { tail * committee.committee_count as f64 };
        }
        assert!(probability < 1e-4, "{node_count} devices: {probability}");
    }
}

#[test]
fn the_device_budget_follows_the_period_and_the_size_of_a_region() {
    let predict_budget = |node_count, period_s| {
        let mut deployment = Deployment::from_edges(node_count, build_chain(node_count), Workflow::default());
        deployment.workflow.policy.period = std::time::Duration::from_secs(period_s);
        Report::build(&plan_deployment(&deployment), String::from).device_budget
    };
    let (small, large, frequent) =
        (predict_budget(20, 300), predict_budget(200, 300), predict_budget(20, 100));
    assert_eq!(frequent.ordinary.yearly_write_bytes / small.ordinary.yearly_write_bytes, 3);
    assert_eq!(large.ordinary.yearly_write_bytes, small.ordinary.yearly_write_bytes);
    assert!(large.busiest.yearly_write_bytes > small.busiest.yearly_write_bytes);
    assert!(large.ordinary.memory_bytes > small.ordinary.memory_bytes);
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
