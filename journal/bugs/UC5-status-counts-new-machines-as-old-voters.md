# UC5: `status` counted new machines as the old voters, and exited with 0 for an authority that had stopped

State: fixed

Found by a model-run test of the fix of [TC1](TC1-dead-old-electorate-votes-on.md), on real hosts. Two of four voters died with their disks, and came back as new machines, with no forced handover. No round could be saved, yet a host outside the electorate showed a spare of 1.
It did the same while the old quorum was dead and a forced handover was not yet due.

**Cause.** The old voters were counted by name, and not by the keys of their term. They were not counted at all once a manifest forced the handover, or once its start was certified, which can be hours ahead.

**Fix.** An old voter counts only while the machine that had its key is in the mesh. The old voters are counted until their successors' first slot.

**Tests.** `TestStatusCountsNoNewMachineAsAnOldVoter` and `TestStatusCountsTheOldVotersUntilAForcedHandoverIsDue`.

**Cost.** TC1's doubt also arises after a third or more of the voters have been readmitted in turn. It ends in the same way.

**Failed attempt.** Asking only whether the forced slot had come changed nothing: the new voters certify their start at once, so no handover seemed to wait.
