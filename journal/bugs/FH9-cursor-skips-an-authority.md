# FH9: a cursor silently skipped an authority that was new, or that its host did not know

State: fixed

Found by model-run tests of rounds and of clients' records. A follower that was away while a manifest added an authority never got its first round. One whose host
was restored with an old manifest lost three orders.

**Cause.** A host handed back only the places that this follow used, and began any missing place at the present.

**Fix.** A cursor keeps every place, and stores the newest manifest that it has met. An authority added since begins at slot 0, and one that the agent has joined at that
manifest's date. An agent that has left is still given the outcomes of its own terms. A cursor of the old layout begins a missing place at the time of its newest slot.

The same rule covers three more losses. Rounds that were pruned while a follower was away now end the follow with `data_loss`: the slot before a mark held a round,
and each run in the cursor remembers the slot that its first motion named. The error carries a cursor that goes on. A cursor of another network is refused. And a follow that named fewer authorities no longer drops the others.

**Tests.** `internal/protocol/vote/follow/position_test.go`.

**Cost.** About 20 bytes for a cursor, and 8 for each place. A program that follows results must handle `data_loss`. Earlier releases cannot read the new cursors.

**Later.** A pruned round that no later motion names left no trace. Marks now list those ([NR2](NR2-follower-misses-an-open-slot.md)), as `TestFollowerIsToldOfAPrunedRoundThatNoLaterMotionNames` shows.
A first idea was to send the gap as a result with the state `archived`. Programs that look only for `saved` would never have noticed it.
