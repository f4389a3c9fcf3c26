# Open: a corrupt proposer keeps the latest answers partial

Found by the [review of the protocol](protocol-review.md#open), by reading. One corrupt root member can start rounds that it does not finish, keep changing a summarizer's query, and split the root's votes on an iteration. No answer is wrong.

**Fix to try.** Root members would ask the regions themselves, and sites would keep a draft for each proposer. That has not been attempted, and no test is expected to fail on it yet.
