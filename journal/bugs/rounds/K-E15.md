# Open: a round waits for the airtime budget

Recorded in the project's own notes.

**Wait or airtime?** A wait, so a bug. [waiting_client_gets_202](../clients/waiting_client_gets_202.md) has the measurement and the test that is expected to fail.
