# SE2: an old voter with a new disk read saved tallies as overdue

State: fixed

Found by a model-run test, which left only that sentence. It was reproduced in the simulator, and not on real hosts.

**How it showed.** A voter lost its disk while a handover to mostly other hosts waited. It read each later tally as `overdue` until the handover ended, though it was joined to a quorum.

**Cause.** It heard the motion, and so held the slot open. It could not tell the record from a thief's ([FR3](FR3-rounds-of-a-wait-unreadable.md)), and dropped it without a trace.

**Fix.** A host notes the slots whose records it cannot judge yet. Reads and listings that ask the mesh call those `catching up`.

**Test.** `TestHostThatCannotJudgeATallyYetDoesNotReadItAsOverdue`.

**Cost.** `qmesh archive` on such a host waits at that slot until the handover has ended.

**Followers, `status` and listings of what the host holds** went on saying `overdue` at first. They now say `catching up` too, if the record came before the deadline, and otherwise from when it came.
The watch keeps no mark for such a round, so summaries need no fourth state, and it does not count the time as quiet. `TestFollowerIsToldOfNoOverdueRoundWhoseTallyItsHostCannotJudgeYet`.
