# The example controller stopped its outage water, closed valves at an upgrade, and ended on a NaN

Model testers found three bugs in `python/examples/valve_controller.py`.

| how it showed | cause | fix |
| --- | --- | --- |
| `outage_water_stops_after_one_cycle`: 2 of 8 cycles got water, both billed a cycle late. | The report was dated when the valve closed, at the cycle's end. The agent then refused the next cycle, which the controller took for a binding round. | The report has the time at which the valve opened. |
| `upgrade_closes_valves`: a valve delivered 0.88 of 2.04 m³. | One failed poll of the agent ended the delivery. | The agent may be silent for 10 s. |
| By reading: a meter's NaN ended the controller at every start. | It was queued, and the client raised `ValueError`. | It is logged and not reported, so the grant stays unconfirmed. |

## Test

In `python/tests/test_valve_controller.py`, each failed before: `test_outage_water_that_flows_until_the_end_of_its_cycle_is_billed_there_and_goes_on`, `test_a_restart_of_the_agent_ends_no_delivery` and `test_a_meter_without_a_number_is_not_reported_and_ends_no_later_run`.
Both scripts pass with and without their triggers.

## Cost

After a real failure of the agent, the valve stays open 10 s longer, within its grant.
