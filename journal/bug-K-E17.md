# Open: the root cannot move away from dead links

Recorded in the project's own notes.

**Wait or airtime?** Airtime: an [earlier trace](recovery.md#what-is-left) found sites over 60 hops from the root behind a dead bridge. It was not traced again.

No fix was attempted for this entry, and it has no test of its own.
