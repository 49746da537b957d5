# PH1: the archive of a retired authority ended before its last rounds, and exited with 0

State: fixed

Found by `TestArchiveHoldsTheLastRoundsOfARetiredAuthority`, which failed in 2 of 20 runs on a busy machine.

**Cause.** For a retired authority that has lost voters, an archive ends at the date of the retirement, or after the last round that its host holds. A voter that had pruned the rounds since that date held none.

**Fix.** It reaches to the mark as well.

**Test.** `TestArchiveHoldsTheRoundsThatWerePrunedAfterTheDateOfARetirement`.

**Cost.** None.
