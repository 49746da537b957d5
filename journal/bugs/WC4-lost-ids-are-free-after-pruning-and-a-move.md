# WC4: ids of lost history were saved again after pruning and an ordinary move

State: fixed

Found by a model-run test of the core of voting, on real hosts.

**How it showed.** After a forced handover, an id that was lost with the old voters was rightly refused. The network kept rounds for under a day. Once the lost slots were pruned, the authority moved to other hosts, and they saved the id again.

**Cause.** A comparison looked for a loss only in the slots whose rounds it copies. It took the ids of pruned rounds from the voters' lists, and dropped their word that some were lost.

**Fix.** Each page of those ids is judged for a loss as the rounds are, if a host that gave it knows of one (`lostBelow` in `history/prunedids.go`). A new disk goes the same way.

**Test.** `TestIDOfLostHistoryStaysRefusedAfterPruningAndAMove`. Without archivers it passed before the fix, since a new voter then compares all slots of the last day.

**Cost.** None that was seen. An id that is dated after the loss stays free.
