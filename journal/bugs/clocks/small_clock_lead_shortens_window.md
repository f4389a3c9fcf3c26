# Three clocks that were seconds ahead shortened everybody's input window

**Fixed, down to an error of about a second.** A model tester found it on running agents.

**Symptom.** The first proposer and two neighbors were 3.5 s ahead. The binding round fixed its inputs at 17 s of a window of 20 s, and 21 devices got shares for a superseded reading.

**Cause.** Only a difference of three timeouts between neighbors started a poll of the clocks. That is 6 s or more in a large region, and the roll call ends by its leader's time.

**Fix.** A difference of a second starts a poll, unless the device holds the result of one. Polled times differ by the polls' own errors, so the wide limit stays for them; otherwise they would poll for ever. A poll by every leader in every cycle was rejected, since it costs traffic where all clocks agree.

**Test.** `clocks_that_are_seconds_ahead_around_the_leaders_do_not_shorten_the_window`. Without the fix it fails on a leader's mesh time. Its last assertion, on the readings, passed without the fix at offsets of 2.5 to 6.5 s, so only the tester's script showed the lost readings.

**Cost.** A fleet whose clocks differ by seconds polls about once an hour for each device. A poll cannot see an error below its round trip.
