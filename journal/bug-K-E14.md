# Open: a corrupt leader makes a cycle late

Found by the [protocol review](protocol-review.md): up to 30 s, if the first proposer is also the collecting leader.

**Wait or airtime?** A wait, so a bug: the others take over only after a timeout. This is by reading, and was not traced.

No fix was attempted for this entry, and it has no test of its own.
