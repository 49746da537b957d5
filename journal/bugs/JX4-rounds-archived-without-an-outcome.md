# JX4: rounds read archived with no outcome

State: fixed

Seen once, in a model-run soak with short times to keep: the machine stalled while ten rounds opened, and they were pruned with no outcome.

**Cause.** A motion waits for the opener's sync unless a lease covers its slot. If the deadline came first, `withdraw` told the proposer that the round had failed, and forgot it. No closer ever heard of it, though the next motion could name it.
Sixty simulated stalls had missed this, since the round just before each had left a lease. With none, 6 of 6 stalls showed it. That the soak's rounds went this way is inferred.

**Fix.** Once the disk answers, the opener hands the round to the closers, as one that it has given up. `forgetIfEmpty` also leaves a slot alone while closers are at work, since [a backlog now lasts longer](JS1-voting-never-resumes-after-a-split.md). That guard has no test of its own.

At first the opener counted as restarted in that slot, since it had dropped it. Beside a voter with a full disk the slot then never closed, which `.ci/check-field` showed. The opener has signed nothing there, so it now votes as usual.

**Not the cause.** Archivers settle a slot that a quorum has pledged, though a motion names it. That is right: nothing can be saved there.

**Tests.** `TestRoundThatWasWithdrawnForASlowDiskClosesBesideADeadVoter` and `TestRoundThatOpensAsTheMachineStallsIsNotPrunedWithoutAnOutcome`.
