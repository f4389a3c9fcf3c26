# Open: a client beyond its ration waits for the scheduled round

Recorded in the project's own notes, with the fact that a parameter with a 202 can take effect later.

**Wait or airtime?** A wait, so a bug: beyond `rounds_per_device`, a record loses its urgency. This is by reading; see [waiting_client_gets_202](../clients/waiting_client_gets_202.md). The parameter's later effect is what a 202 is documented to mean.
