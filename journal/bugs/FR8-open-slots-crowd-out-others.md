# FR8: past 64 stranded slots, or 128 running rounds, rounds stayed overdue

State: fixed

Found by model-run tests of rounds and of pruning. One bound counted all of an authority's open slots. Slots that a lost electorate could never close filled it, so voters ignored
every later overdue round. And running rounds were dropped from memory with their timers.

**Fix.** The bound is by term, and counts only slots whose time is up (`round/backlog.go`). Running rounds need none: there is one a period at most.

**Tests.** `TestStrandedSlotsKeepNoSlotOfTheNextTermOverdue` and `TestRunningRoundIsKeptHoweverManyFollowIt`.

**Cost.** None that is known.
