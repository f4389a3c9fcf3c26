# A killed launcher's test timed out in CI

`two_machines_share_a_scenario` failed in CI with "timed out waiting until a round settles". It had several causes, which [the entry on `auto` at a short period](../solvers/auto_jacobi_short_period.md) records with their fixes, tests and costs.
