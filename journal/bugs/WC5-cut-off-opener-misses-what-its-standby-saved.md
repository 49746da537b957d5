# WC5: an opener that was cut off acted as if it had missed no round

State: partly fixed

Known issue (wrong): After a cut of many minutes and then a restart, a host can call an id with no date `aborted` that a standby has saved. Date your ids.

Found by a model-run test of voting, on real hosts.

- **How it showed.** An opener with no vote was cut off, and one of its waiting ids was saved through the standby. Even 40 s after the heal it called that id `aborted`, and it saved an earlier "restore" after that "shed".
- **Cause.** It took its own history for whole if its disk was. Nobody repeats rounds for a host that has no vote.
- **Fix.** Where an answer rests on an id's not being saved, and the authority has another opener, the host first reads the slots that could have it from a quorum. That is before each refusal, and before it opens an id ahead of a later one whose first try no longer waits there.
- **Tests.** `TestIDThatAStandbyHasSavedUnheardIsNotCalledPassed` and `TestRetryDoesNotFollowALaterIDThatAStandbyHasSavedUnheard`.
- **Cost.** Those answers take one read of the mesh, for each 512 slots of the id's age, and wait while no quorum is in reach. The agent's later proposals of that urgency wait behind. A first try that nothing follows reads nothing.

## Ids with no date

The first fix read only 256 slots back for those. And a reading that began for an opening was not widened if it showed that the id had been passed.

- **Fix.** Before a refusal the host reads all slots since its own start, or a day of them. It reads the newest first, four pages at once, and stops when it finds the id. It reads no settled slot twice.
- **Tests.** `TestUndatedIDThatAStandbySavedEarlyInALongCutIsNotCalledPassed` and `TestRetryIsNotCalledPassedByALaterIDThatAStandbySavedAfterIt`.
- **Cost.** The first such refusal asks each voter for up to 85 pages, at a period of 2 s. In the simulator that took 3.5 s, and the next 0.1 s. At a period of 100 ms the first took 74 s. No other proposal waits for that. One that gives up meanwhile is told so, and its retry goes on from there. It was not timed on a large electorate.
- **What is left.** A start compares only from the host's last round on, so a round of its own between the heal and a restart hides the gap. `TestUndatedIDThatAStandbySavedInALongCutIsNotCalledPassedAfterARestart` is the expected failure. To store how far the host has read would close it. That was not built.

| Tried | Why not |
| --- | --- |
| To read that whole day anew each time, a page at a time | 85 pages took 11 s for each refusal, in the simulator |
| To read from the last round that the host holds | The same in an idle authority. And its own first round after the heal hides the gap |
| To hold up the whole queue, for a deadline at most | Other agents waited for nothing, and after that deadline the agent's last proposal passed all the others |
| To wait for all pledges on each old page | One dead voter of four made each refusal take 132 s. It now takes 6 s: `TestDeadVoterDoesNotHoldUpEachPageOfALongRun` |
| To read the whole day, whenever the host had started | It left no gap. But with short periods each start made a refusal outlast its caller, and the test of an upgrade from version 7 failed |

**A model-run second reading, at the end of version 8.** Nothing here is impossible, or beyond a promise: a cut and a restart are ordinary faults. A switch of releases is such a restart, and so is a large step of the clock. The stored mark is a fix that is left to try.

**Leads, by a model's reading.** A page whose slots end as unused, and not as empty, is read again at each retry. After a long run at a short period that could act like ZQ2. And a patient proposal's long reading may have other callers refused at their first busy answer.
