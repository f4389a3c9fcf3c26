# Open: 1,000 processes are slower than the simulator

Found by the project's own benchmark: 32.2 s.

**Measured** by that benchmark on 1e0f550, with 8 cores. No cycle misses 30 s. Nine of ten take 11 to 17 s, against 12 to 13 s for the simulator's slower cycle of each seed. The second cycle of seed 105 takes 23.1 s.

**Wait or airtime?** Unknown, since the simulator does not show it. A model traced that scenario and seed on b722bf3. The round is proposed after 3.3 s, its phases end after 5.6 and 7.4 s, and the last device settles after 11.8 s.
So the modelled airtime does not explain the difference. The processes were not traced.

No fix was attempted for this entry, and it has no test of its own.
