# A forged decision restarted the fetch of a neighbor's proof without end

Found when [longer entry tags](K38_short_entry_tag.md) moved the timing of `corrupt_firmware::tolerates_huge_rounds`, whose busiest honest device then sent 401.7 kB against a limit of 400. The bug was older: that test had passed on its seed by chance.

**Evidence.** The largest share of a failing cycle was `Message::Configuration`, with 259 to 652 messages among 40 devices, although a configuration is flooded once.

**Cause.** A device that cannot verify a neighbor's decision fetches that neighbor's proof from the manifest on, one decision for each hello. The firmware adds a copy with a huge round to every message. So each fetched decision came with an unverifiable one, which restarted the fetch, and the next hello left at once.

**Fix.** A neighbor's decisions restart that fetch at most once in a round timeout. Never restarting a running fetch would leave it stuck if an honest neighbor shortens its proof meanwhile.

**Cost.** That honest case can take a round timeout longer.

**Test.** `tolerates_huge_rounds` fails without the fix. Of its seeds 1 to 12, the seeds 1, 3, 4 and 7 exceeded the limit before, and only seed 3 does now. That one is not traced.
With the later limits on an iteration's phase results, all 16 runs under `jacobi` keep the limit too, so that known issue is now the test `huge_rounds_keep_the_traffic_limit_of_jacobi_in_every_run`.
