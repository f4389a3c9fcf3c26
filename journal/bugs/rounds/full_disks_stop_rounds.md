# Three full disks among 36 devices stopped all rounds

Found by a model tester on the release binary of 4e73ac9. No input was acknowledged, and the status blamed the council.

The cause, the fix, the tests and the cost are in [its sibling](full_disks_in_site.md). The script passes on running agents.
