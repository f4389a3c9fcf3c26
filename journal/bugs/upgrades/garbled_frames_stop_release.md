# Garbled frames stopped the transfer of a release

A model reviewer ran the channel with 5% `bit_flips` and frames of 200 bytes: 0 of 7 blocks arrived in 180 s. A flipped bit could also mark a device as staged.

**Cause.** Only whole blocks were verified. One of 86 frames is garbled with a probability of 99%, and the block was then fetched anew.

**Fix.** A request and its reply end with a checksum of 8 bytes, which also covers the object and the offset. Earlier releases ignore bytes after a message, so the formats stay compatible. A source adds one only if the request has one, since an earlier requester needs full frames.

**Cost.** 8 bytes of each frame. An agent of f040e541 still fetches without a checksum. Advertisements have none, since the largest fills the smallest frame.

**Tests.** `a_twentieth_of_garbled_frames_costs_only_their_repetition`, `a_release_spreads_between_devices_that_send_no_trailer_and_answer_no_survey`.
