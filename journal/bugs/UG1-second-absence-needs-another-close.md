# UG1: after pruning, each long absence of a gateway cost one more close by an operator

State: fixed

Found by reading, in a model-run review of the gateway, and confirmed in a test on a made-up clock. A model-run test on real hosts found it too (UB5).

**How it showed.** Slots of one absence were pruned unread. After each later absence that outlasted the longest validity, `PrunedBefore` moved on, though the actuator had read all that was pruned since.
A close row with no read-back was then held back, and paged, until an operator had closed once more.

**Cause.** The backlog was one range. It stops for good at a pruned slot, so a later absence stretched it over all the slots in between.

**Fix.** The backlog lists the stretches within it that were read, and each reading passes over them. `Current` still fails for a time before the pruned slots.

**Test.** `TestNoOldOrderPassesForANewOne`, the case of the slots that were read between two absences.

**Cost.** The state file has an optional list of up to 64 stretches. An earlier release ignores it.

**Found with it.** Under a cap on validity of 45 s, a gateway that never stopped met the same. The backlog's place moves every 30 s, and slots that had been read left the window before it got there.
It now passes them first. The same test has that case.

**Limits.** Under a cap of less than 30 s, empty slots can leave the window unlisted, and a `--keep` that short can prune them before the backlog is read.
The slots of an absence that lie behind an overdue one count as unread until that has its outcome. If they are pruned before then, `PrunedBefore` moves past them at the next start.
