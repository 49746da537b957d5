# RH2: `decisions` and `archive` exited with 0 without the rounds of overridden voters

State: limit

Known issue (Reading history): A `decisions` list that covers the time of overridden voters exits with 1 for good, even if nothing was saved then.

Found by a model-run test of moves, on real hosts. A forced handover revoked the old voters before any other host had their last rounds, or any of them.

**Cause.** Both commands took the new term's word for the time before it: its quorum said where the history begins, and its first motion named the last round that it knew.

**Fix.** A forced term vouches for no stranded slot before its start. The archive names those slots as stranded. If no round from before it is known, and a quorum of those voters has left, the list says that earlier ones may be missing.
While the overridden voters are only silent, a new archive does not begin with the forced term's first round unless `--from` says so.

**Test.** `TestNoListIsCalledWholeWithoutTheRoundsOfOverriddenVoters`.

**Cost.** A list that covers that time exits with 1 for good, even if nothing was saved then.

**Why it stays.** In one run the overridden voters save a round just before they are cut off, and in another they save none. All that the other hosts hold is the same, and only the second list is whole. So the list says that it does not know.

**A fault of the test.** It failed in 2 of 12 runs on a loaded machine. An only voter whose neighbours start late is ready once it has asked them in vain. The test stopped them before it had asked again, so an id with no date rightly waited.
Starting them late on purpose showed the same. The test now waits until that host has compared its history.

`TestEmptySlotOfOverriddenVotersIsKnown` is expected to fail, and `TestEmptySlotOfVotersThatHandedOverIsKnown` is its control.
