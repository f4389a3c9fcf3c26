# MQTT omits a late report about a cycle of a moved ledger

Found by a model tester. **Open.** A valve is cut off for over 90 minutes, and the ledger is moved meanwhile. Its report is billed in the former file once `record` has run on that, but the publisher follows the new file, so its last `delivery` message keeps `delivered` 0.

**Why the new file cannot supply it.** A `delivery` message replaces all four volumes of a device and a cycle. The new file has neither that round nor the device's earlier reports, so its message would replace true volumes with lower ones. An earlier fix removed just those messages.
A fix has to follow both files, which the publisher has no way to find.

**Test.** `known_issue_a_late_report_about_a_cycle_of_a_moved_ledger_is_not_published`.
