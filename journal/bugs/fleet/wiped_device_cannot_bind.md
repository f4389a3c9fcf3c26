# After a change of its address, a device that lost its stored manifest never started again

Found by a model tester on running agents (`wiped_device_cannot_bind`). A plan changed a device's address, and the host gave up the former one. The data directory was then emptied, or its manifest.bin damaged, and every start exited with "cannot bind the UDP socket".
A damaged installed manifest also ended an agent whose data directory had a valid one.

**Cause.** The agent fell back to the manifest of its installation, and had to bind that address before it could fetch a newer one.

**Fix.** An agent without a stored manifest whose host lacks the address listens on all addresses, and on any port if its own is taken. It binds its proper address at the switch. If no neighbor offers a newer manifest within 60 s, it binds the installed address again, or exits with the former error.
A damaged installed manifest is reported as `storage_damaged`, and the stored one runs.

My first version kept the port, and failed the script, whose agents share one host and one port number.

**Tests.** `a_wiped_device_whose_host_lacks_its_installed_address_fetches_the_manifest` and `a_device_with_a_damaged_installed_manifest_runs_the_stored_one`.

**Cost.** A wrong address at the first installation is logged at once, but ends the agent only after 60 s.
