# TO1: a rotation that one host had got by hand freed a proved cheat

State: fixed

Found by a model's reading of the check of manifests, and shown on hosts in one process. A host that was down when the cheat was proved got its rotation by `manifest install`. Its neighbours held the proof, and took the manifest.

**Cause.** A neighbour ran only those checks of `publish` that ask whether anything is lost.

**Fix.** One function, `CheckManifest`, serves both, and it looks at the host's proofs first.

**Test.** `TestRotationThatWasInstalledByHandFreesNoCulprit`.

**Cost.** The host that holds such a manifest stays unlinked, as with any that is refused.

**What that left.** The rotation still spreads from a neighbour that lacks the proof, or together with a forced handover. `QmeshCulpritUnsettled` then pages, as in [KS2](KS2-rotated-cheat-votes.md).

**Wrong guess.** `publish` also refuses an override that would undo a tally, and a neighbour does not. That must stay: the new voters may have begun, and old ones that refused would give each slot two tallies ([RC7](RC7-old-voters-refuse-an-override.md)).

**Second fix.** `install` leaves another host's rotation out, and a host with a new key brings no unpublished manifest past a neighbour that reaches most hosts, or that holds the proof. See [one-door](../one-door.md).
A host that was the culprit's neighbour is still given the rotation by hand, since it needs that key. So is any host if a forced handover follows. Hosts page, as in KS2.

**A model-made second reading** tried having each host refuse a rotation of a key that it has convicted. A thief of an old key could then split the mesh at will, by showing his evidence to some hosts before the manifest.
So the limit holds as far as [KS2](KS2-rotated-cheat-votes.md)'s does.

**Third fix.** KS2's third fix holds up a plain handover, but an override asks no old voter. So a voter of a forced term that holds the proof signs no start until the host is readmitted or revoked (`term/override.go`).
One that has signed a start goes on, since it has left the old term for good. A proof that comes after the start is KS2's limit.

**Its cost.** The old voters stop at the override's slot, so the authority saves no round while the new ones wait. A thief of an old key can thus delay an override by one manifest. `publish` does not warn of that wait.

**Its tests.** `TestCheatThatWasRotatedByHandHasNoVoteAfterAForcedHandover`, and `TestVoterThatHasSignedAForcedStartGoesOnAfterAProof`.
The first was an expected failure that wanted a tally without the cheat. It now wants none until the readmission or revocation, and one after it.
