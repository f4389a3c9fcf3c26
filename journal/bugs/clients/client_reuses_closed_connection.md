# The Rust client's first call after a restart of the agent fails

**Fixed.** It was a model tester's lead.

**Symptom.** A program whose runtime runs only during its calls got `NoReply` from a running agent that had just restarted.

**Cause.** The pool kept the connection for 5 s, and nothing had polled it since the agent closed it.

**Fix.** The client keeps no idle connection. A retry was rejected, since a submission that may have arrived must not be repeated.

**Test.** `the_first_call_after_a_restart_of_the_agent_succeeds`, on a real agent.

**Cost.** One TCP handshake for each request.
