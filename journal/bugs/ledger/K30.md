# The volume of a wrapped counter was billed (K30)

A review of the manual found this. The agent took any volume up to 1e15, and a report is final. So a meter that wrapped billed 4,294,967 m³ for a grant of 2 m³.

## Fix

The agent refuses a volume above the device's capacity for ten cycles, or for outage water in all cycles since its previous claim. It stores nothing, so the right volume can follow.

| source of the capacity | flaw |
| --- | --- |
| the grant | A stuck valve delivers its full flow under a grant of 0. |
| the plan's limit of the `maximum` field | It is 10,000 m³ without `capacity_m3`, and a custom workflow may have none. |
| the latest reading's `maximum` | Some clients state their demand there, which may be 0. |
| ten times the highest such reading on this disk, within the plan's limit | Chosen. |

The margins are wide, since a refusal of true water costs more than it saves. With `max_m3 = 4` and no `capacity_m3`, the limit is 400 m³. So a wrap of 16 bits in liters, 65 m³, is refused only with a planned capacity below 6.5 m³.

## Test

`a_volume_that_no_valve_can_deliver_is_refused_and_can_be_corrected`, which was the known issue's test.
