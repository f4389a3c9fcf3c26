//! The calls of a valve controller and of a recorder. Each advances the simulation until it has its reply.

use std::convert::Infallible;
use std::task::Poll;

use nexmoor_core::archive::PartStatus;
use nexmoor_core::delivery::{
    ClaimError, Delivery, DeliveryTime, Grant, MAX_COPY_WAIT, ReportError, ReportFetch, SignedReport,
};
use nexmoor_core::{Agent, Instant, NodeId};

use super::Simulation;

const POLL_INTERVAL_S: f64 = 0.01;
const WRITE_TIMEOUT_S: f64 = 30.0;

impl Simulation {
    /// Repeats `poll_request` at `device` until it is ready. Returns `None` if the agent stops or its write hangs.
    fn wait_for_reply<T, E>(
        &mut self,
        device: NodeId,
        poll_request: impl Fn(&mut Agent, Instant) -> Result<Poll<T>, E>,
    ) -> Option<Result<T, E>> {
        let deadline_s = self.get_time_s() + WRITE_TIMEOUT_S;
        while self.get_time_s() < deadline_s {
            match self.update_agent(device, &poll_request)? {
                Ok(Poll::Pending) => self.run_for(POLL_INTERVAL_S),
                Ok(Poll::Ready(reply)) => return Some(Ok(reply)),
                Err(error) => return Some(Err(error)),
            }
        }
        None
    }

    /// Claims the current cycle at `device`, and waits for the write. Returns `None` if the agent gives no reply.
    pub fn claim_cycle(&mut self, device: NodeId, claim_id: &str) -> Option<Result<Grant, ClaimError>> {
        self.wait_for_reply(device, |agent, now| agent.claim_cycle(now, claim_id, None))
    }

    /// Reports a delivery at `device`, and waits for the write. Returns `None` if the agent gives no reply.
    pub fn report_delivery(
        &mut self,
        device: NodeId,
        claim_id: &str,
        volume: f64,
        time: DeliveryTime,
    ) -> Option<Result<Delivery, ReportError>> {
        self.wait_for_reply(device, |agent, now| agent.report_delivery(now, claim_id, volume, time))
    }

    /// Waits as the HTTP API does between the write of the report of `claim_id` and its reply. Returns whether another device
    /// has stored the report then.
    pub fn wait_for_delivery_copy(&mut self, device: NodeId, claim_id: &str) -> bool {
        let deadline_s = self.get_time_s() + MAX_COPY_WAIT.as_secs_f64();
        while self.get_time_s() < deadline_s
            && self.update_agent(device, |agent, now| agent.poll_delivery_copy(now, claim_id)) == Some(true)
        {
            self.run_for(POLL_INTERVAL_S);
        }
        self.get_agent(device).is_some_and(|agent| agent.is_delivery_replicated(claim_id))
    }

    /// Reads every holder once through the agent of `device`, and returns the reports that are new to `fetch`.
    pub fn fetch_reports(
        &mut self,
        device: NodeId,
        fetch: &mut ReportFetch,
        timeout_s: f64,
    ) -> Vec<SignedReport> {
        let (start_s, mut reports) = (self.get_time_s(), Vec::new());
        while !fetch.is_caught_up(start_s) && self.get_time_s() < start_s + timeout_s {
            let time_s = self.get_time_s();
            let polled = self.update_agent(device, |agent, now| {
                let holders =
                    Vec::from_iter(agent.list_report_holders().iter().map(|node| node.0.to_string()));
                // With this interval, exactly the holders that were last asked before the start are due.
                let Ok(reports) = fetch.poll_reports(
                    time_s,
                    time_s - start_s + 1e-6,
                    &holders,
                    |_| false,
                    |holder, key| {
                        let status =
                            holder.parse().map(|node| agent.poll_archive_part(now, NodeId(node), key));
                        Ok::<_, Infallible>(status.unwrap_or(PartStatus::Unavailable))
                    },
                );
                fetch.finish_verification(&[]);
                reports
            });
            reports.extend(polled.into_iter().flatten());
            self.run_for(10.0 * POLL_INTERVAL_S);
        }
        reports
    }
}
