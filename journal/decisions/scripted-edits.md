# A scripted fault must take place

About a hundred simulator tests drop or alter one kind of message. If the protocol stops sending that kind, the test passes without its fault. The round's messages are about to change, so an edit now fails its test if it ends without a match.

The check is in the edit's destructor, so no test can forget it. Returning a counter for the test to assert was the other option, and would have relied on every author.

The first run failed 44 of 304 tests, at 26 places. Twelve of those only read messages, and became `observe_items`. Most others drop a message that only a faulty protocol sends, or are helpers that some callers use without a fault; they now say so with `_if_sent`.
One test was vacuous: it dropped a device's records and then wiped its disk, and the restart removed the edit. It now installs the edit in the new boot.
