//! Subscriptions that have expired at their subscriber, whose leases last longer.

use nexmoor_core::NodeId;
use nexmoor_core::pubsub::MAX_TAG_COUNT;

use super::{PubsubRun, create_mesh};

#[test]
fn expired_subscriptions_do_not_block_a_new_one() {
    let mut run = PubsubRun::new(&create_mesh(6, 0.0), 1);
    run.run_for(10.0);
    run.add_subscription((1, 0, "kept"));
    for index in 1..MAX_TAG_COUNT {
        run.simulation.update_agent(NodeId(1), |agent, now| {
            agent.subscribe_to_tag(now, NodeId(0), &format!("level{index}")).unwrap()
        });
    }
    run.run_for(35.0);
    run.add_subscription((1, 0, "alarm"));
    run.run_for(2.0);
    for tag in ["kept", "alarm"] {
        run.publish_value(0, tag);
    }
    run.wait_for_newest_values(5.0);
}
