# A stalled transfer split the mesh when it resumed

**Found by.** The project itself: [Fleet changes](../../decisions/fleet-changes.md) or the manual listed it as a limit.

**Symptom.** The only holder of a manifest failed after its header had spread. When the operator handed it over again, each device switched as soon as its own download ended.

**Cause.** The activation delay counted from the header, and was long over.

**Fix.** A download that resumes after a stall of at least the shortest activation delay restarts that delay. The first new chunk crosses the mesh about as fast as a header. The stall itself has no remedy but another `update-manifest`, since nobody holds the content. The old manifest goes on meanwhile, unless the new one starts an epoch.

**Test.** `a_transfer_that_resumes_after_the_loss_of_its_only_holder_does_not_split_the_mesh`.

**Cost.** A device whose download alone has stalled still switches once two neighbors have. A shorter stall uses up part of the delay.
