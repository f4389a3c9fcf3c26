# The fault search excused too many lost inputs

**Found by** a model's review of the tests' history.

The search did not require a stored input of a device that had any disk loss, and any kill that ended after the submission. That included a disk loss that the mesh had long confirmed, and one that came only after the kill.

`find_stored_input` now excuses an input only if its disk is lost, or if a replaced disk restarts before an outcome has confirmed its boot. Seeds 0 to 629 lose no input under that rule.
One of them, 370, settled after 34.9 s instead of 30 s. The system needed no change.
