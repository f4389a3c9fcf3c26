//! Links that links.csv lists as standby.

use crate::harness::{TestMesh, assert_settled, has_problem};

/// Device 4 has a planned link to device 3, and a standby link to device 0.
const LINKS: &str =
    "node_a,node_b,loss,delay_ms,standby\n0,1,0,1,\n0,2,0,1,\n1,2,0,1,\n2,3,0,1,\n3,4,0,1,\n0,4,0,1,true\n";

#[tokio::test]
async fn a_standby_link_is_no_problem_while_it_is_down_and_then_replaces_a_dead_relay() {
    let mesh = TestMesh::with_links(5, LINKS, &[]);
    let mut agents = mesh.start_agents();
    agents[0].submit_moisture(0.2).await;
    agents[4].kill_process();
    // A full poll makes device 0 try its link to device 4.
    agents[0].wait_for_fresh_answer().await;
    let status = agents[0].wait_for_status(|status| !status.neighbors[2].is_responsive).await;
    assert!(status.neighbors[2].is_standby && !has_problem(&status, "neighbor_unresponsive"), "{status:#?}");

    agents[3].kill_process();
    agents[4] = mesh.start_agent(4);
    agents[4].submit_moisture(0.4).await;
    assert_settled(&agents[4].wait_for_fresh_answer().await, 0.3, 2);
}
