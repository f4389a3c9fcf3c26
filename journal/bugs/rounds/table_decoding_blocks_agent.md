# 22 bytes decoded to 58,000 entries at every relay

Found by a model tester who reviewed the decoders. One frame a second kept the corrupt device's neighbor at 97% of a core.

**Cause.** `SuccessionReply::Table` held a `Table`, whose deserializer expands and hashes all entries. Every relay decodes every message, before any check.

**Fix.** The message holds an `EncodedCarriedTable`. Only a site member that lacks a table for a derivation decodes it, and it has one entry for each key, of 8 bytes, in the message.

**Test.** `a_relay_does_not_expand_a_table` in `tests/message_bounds.rs`: 36 bytes allocated 105 MB before. `a_site_member_cannot_serve_another_table` builds the same forgery in the new type.
I corrected a copy of the tester's script for the new prologue, echo and encoding.

**Cost.** The message's encoding changed, under the link prologue's version 4.
