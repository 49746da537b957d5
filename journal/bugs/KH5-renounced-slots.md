# KH5: after a blackout a slot was neither saved nor failed

State: limit

Known issue (Reading history): The slots of a blackout of all voters read `catching up` for as long again as it lasted. Wait, or publish a manifest.

Known from [empty-slots.md](../empty-slots.md). Voters that might have lost an unsynced endorsement renounced the slot, and a lock that came to light later could be neither saved nor failed.

**Fix.** Every endorsement is synced before it leaves ([FH10](FH10-one-id-in-two-slots.md)), so this release renounces no slot of its own. `TestNoEndorsementLeavesBeforeItIsOnDisk` shows it.

**Second fix.** A machine's own clock outlives a process and never jumps, so a host counts the time for which it was only stopped. `TestSlotsThatPassedWhileTheMachinesRanAreSoonEmpty` shows that, and that a jump is still not counted.

**Third fix.** `archive` stopped at those slots, and so held back all later tallies. It now goes past slots that read `unused`, 256 runs of them at most each time, lists them as open and tries them again in each run.
It never writes them as empty. `TestArchiveGoesPastAnUnusedSlotAndComesBackForItsOutcome` shows it.

**What is left.** If the machines were off, the slots of the blackout itself read `catching up` for as long as it lasted, or until a newer manifest comes. A blackout and a jump of all
clocks are the same input to a host, so that is the true answer.

**Cost.** One more sync in each round.

**The two runs.** All machines were off for an hour, or they rebooted at once with clocks an hour ahead. In the first the slots are empty. In the second they are still to come, and to pledge them would bar an hour's rounds.

`TestSlotOfABlackoutIsSoonEmpty` is expected to fail, and `TestSlotsThatPassedWhileTheMachinesRanAreSoonEmpty` is its control.
