# IH1: a queued manifest gave a proved cheat its vote back

State: fixed

Found by a model-run test of history, on real hosts. A handover rightly waited for a rotated cheat. The next manifest took the cheat out of the authority, and waited for new voters. The term between then began, and the cheat's vote won 10 of 10 tallies.

**Cause.** The check asked whether the host had a seat in the newest manifest, and whether its key in the ending term was convicted. So it also missed a cheat that one term left out and the next put back, and a key between two rotations.

**Fix.** `core/culprits.go` has both questions. A host is a culprit in a term if any key that it has had since is convicted. It has escaped into a term if an earlier key is, with no readmission.
No term ends while any queued one would give an escaped host a say that it lacks now.

**Not taken:** to shut the new key out. A thief of old keys could then silence honest hosts at will ([KS2](KS2-rotated-cheat-votes.md)).

**Cost.** Taking the cheat's seat away no longer ends the wait. Only a readmission or a revocation does.

**Tests.** `TestQueuedManifestGivesARotatedCheatNoVoteInTheTermBetween`, `TestRotatedCheatThatOneTermLeftOutGetsNoVoteUntilItIsReadmitted` and `TestProofAgainstAKeyBetweenTwoRotationsEndsAVote`. `TestProofAgainstAKeyOfAnEndedTermHoldsUpNoLaterHandover` is their control.
