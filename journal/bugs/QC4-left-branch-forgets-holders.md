# QC4: a left branch took queued messages and pruned rounds along

State: fixed

Found by a model-run test of the operator's tools, on real hosts.

**How it showed.** The left branch had moved a sender. A message that it queued there vanished, with no gap. New archivers of that branch would likewise hold the only copies of what the old ones had deleted.

**Cause.** Hosts look for messages and pruned rounds where their manifests say that those have been. The kept branch never named those hosts.

**Fix.** `--leave-branch` refuses, on a host with data, until the kept branch has made the same moves and named the same archivers. A later manifest can undo them, under the usual checks.

**Test.** `TestNoBranchIsLeftThatAloneKnowsWhereRoundsOrMessagesAre`.

**Cost.** Leaving such a branch takes up to two more manifests.
