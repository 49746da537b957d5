# JR2: a backlog outgrew its share, and other authorities stopped

State: fixed

Found by the wide outside check, on a machine with several times more work than cores. It was never released.
A squatter opened a round each second, and many missed. At the end over half of that authority's listed slots were overdue, and listings timed out. Three other authorities, whose openers vote in it, had opened 16 rounds in five minutes.

**Cause,** from the record and by reading. [A backlog's share](JS1-voting-never-resumes-after-a-split.md) went by the deadline alone: one slot in 1.6 s, where slots came each second, and a quarter of that after a slow round.
And a host that is short of processor time leaves its own slots out until the overdue ones have closed. It made room for closers that were not allowed to use it.
On overloaded hosts, closers also sat most of those few turns out, by a lot that was meant to space all turns.

**Fix.** The share follows the period too. On a host that is short of time, the backlogs of a few authorities have every turn. The lot counts the spacing that the share gives already.

**Tests.** Without the fix, `TestClosersKeepUpWithAnOpenerWhoseEveryRoundFails` leaves 50 of 115 slots open, and `TestHostsThatLeaveSlotsOutGiveABacklogEveryTurn` 25 of 40. `TestEachFailedRoundCostsOneClosersTurnHoweverBusyTheHostsAre` shows the lot.

**Not known.** How much of that run's failure the machine's load would have caused by itself.
