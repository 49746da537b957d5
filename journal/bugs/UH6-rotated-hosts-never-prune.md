# UH6: a retired authority is never pruned once its hosts have rotated their keys

State: partly fixed

Found by a model-run test of the operator's tools, on real hosts. `prune` deleted nothing, and `publish` refused to retire those hosts until it had. Version 3 does not prune either.

**Cause.** A mark is signed with the keys of the newest term, and a rotation gives a retired authority no new term.

**Fix.** `publish` lets the hosts go once over a third of those voters have been shown an archive of all its rounds, which is what a mark would rest on.

**Test.** `TestRetiredAuthoritysRotatedHostsMayGoOnceTheyHaveBeenShownAnArchive`.

**What is left.** Its rounds stay on their disks, and grow no more. `TestRetiredAuthorityIsPrunedAfterItsHostsHaveRotatedTheirKeys` is the expected failure.
Old keys are deleted after a day, and a mark under new keys needs a new form of certificate. That was not built, since nothing is lost.

**Cost.** Once such hosts have gone, those slots read `catching up`, and not `archived`.
