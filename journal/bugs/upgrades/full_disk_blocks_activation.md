# A full disk kept an activation from the devices behind it

A model tester filled the disk of a cut vertex after the staging. It and two healthy devices behind it never learned of the activation, and no status showed that.

**Cause.** An activation was kept only if it could be written, and the error was only logged.

**Fix.** It is kept in memory and served. Every failed write of a release, the switch included, refuses that release with its cause, until a later check has written it. The API still replies 2xx only for a durable activation. A new release's parent directories are now synced before that reply.

**Test.** `a_device_that_cannot_write_an_activation_passes_it_on_and_reports_that`. No test shows the added syncs.
