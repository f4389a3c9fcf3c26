# A release did not cross a link that loses long frames

Found by a model tester. The link layer shortens its frames on such a link, so the rounds worked, and only the upgrade never arrived.

**Cause.** Every request of the release channel asked for the manifest's largest frame.

**Fix.** From the fifth attempt at one frame on, a request asks for half as much, down to an eighth. Each complete object undoes one halving. The request's length field is in every release of the channel, so an agent of commit f040e541 serves such requests. As a requester, it still has the bug.

**My first version failed** `a_slow_source_delays_a_release_by_one_transfer`. A source that answers only each seventh attempt got eight times as many frames, and so eight times as long. A transfer now ends when its timeouts reach those of a block of full frames.

**Cost.** On such a link, each block pays five failed attempts to probe the longer frames, which is 80 s on Wi-SUN.

**Test.** `a_release_crosses_a_link_that_loses_long_frames`, which was an expected failure.
