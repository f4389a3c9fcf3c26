# Open: MAC retries make a shared channel late

Recorded in the project's own notes: 9 of 24 seeds of 60 devices took over 60 s.

**Wait or airtime?** Not traced again. By the [earlier measurements](link-prediction.md#mac-retries), the cycle is airtime, since shorter timeouts saturate the leader. The slower failover is a wait that those longer timeouts cause.

No fix was attempted for this entry, and it has no test of its own.
