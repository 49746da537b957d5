# TO1: a rotation that one host had got by hand freed a proved cheat

State: limit

Known issue (Dealing with an intruder): A rotation that one host got by hand can free a proved cheat. Revoke it.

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

Since the third fix of KS2, such a rotation gives the culprit no vote among voters that held the proof first, unless the handover is forced.
`TestCheatThatWasRotatedByHandHasNoVoteAfterAForcedHandover` is an expected failure, and `TestCheatThatWasRotatedByHandHasNoVoteAfterAPlainManifest` its control.
