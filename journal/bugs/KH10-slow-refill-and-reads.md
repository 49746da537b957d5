# KH10: an archiver refilled slowly, and reads took over 5 s after a machine failed

State: partly fixed

Known issue (late): Reads can take over 5 s on overloaded hosts, and when many list pruned rounds at once. Try again.

Found by the outside check, with `qmesh-blackbox drawn --seed 206`. An archiver with an empty disk took over a minute to refill, and fell behind in its own rounds. Listings took over 20 s with archivers.

**Causes,** found by reading and shown in the simulator. The outside run itself was not traced.

| Cause | Fix | Simulated time, before and after |
| --- | --- | --- |
| An archiver took note of a mark only at its next turn, up to a minute after its start, and then copied anew | It does so when the mark comes | up to 46 s for one round, and under 3 s |
| A refill left a dead path only after eight lost requests | After two if the keeper has answered before, and else after five | 41 s, and under 15 s |
| A read of a pruned slot without an outcome waited 6 s for a dead archiver | It waits 4 s once another has answered | 6 s, and under 5 s |

**Tests.** `history/refill_test.go`, `TestDeadArchiverHoldsUpNoReadForFiveSeconds`.

**Cost.** If one archiver has lost a round and the other takes 4 to 6 s to answer, the slot reads `archived` where it read `saved`.

**Two more causes** showed in the wide runs with seeds 1 and 2.

| Cause | Fix | Test |
| --- | --- | --- |
| An overloaded host asked one peer in 0.55 s for its history. With six authorities of 32 simulated voters it caught up in 54 s | Overload at most halves the pace, and it takes 9 s | `TestOverloadedVoterOfSeveralAuthoritiesCatchesUpInSeconds` |
| An agent's listings and reads shared two turns, so an actuator's start held up its agent's reads | Each kind has two | `TestListingsThatWaitForTheMeshHoldUpNoReadOfOneSlot` |

They cost this: after a blackout an overloaded host makes up to 10 requests a second, and not 2. One credential can have four of a host's 64 lookups, and not two.
With the first, seed 2 replaced all eight disks, each within 40 s. It failed 27 of 5,241 reads, most of them on hosts with an actuator. No wide run has had the second yet.

**Copying held up all other checks.** In two more wide runs, most reads that failed were on hosts that had lost a disk in the last minute. One such host learned new tallies in batches, 6 to 9 s apart.
One worker checks all records in the order in which they come, and every peer's pages for every authority stood in that line. Now they enter it one at a time, so a new round or a read waits for one page at most.
`TestVoterThatCopiesItsHistoryLearnsNewTalliesAndAnswersReadsMeanwhile` shows it. It costs a copying host the time that the others take.
In one run of seed 1 each, on a busy machine, 6 of 6,983 reads failed before and none of 8,449 after. Tallies that reached a voter late fell from 74 to 5, but winnable rounds that were lost or late rose from 40 of 670 to 130 of 704.
Other changes lie between those runs too, so neither figure is proof.

**Copying was capped at 250 rounds a second, and a dead voter held up each page of pruned ids.** [Catching up](../catching-up.md) has the cure and the figures. The pace of an overloaded host is now as that file says.
It lets a read take longer while most answers are slow, where it said `catching up` after 6 s and was asked again.

**Left.** With archivers, the outside check's last step has 48 hosts list all pruned rounds from two archivers at once. Some listings take over its 20 s, which breaks `kept` and `all-rounds-end`, though no answer is wrong.
Seed 206 was run before these fixes on an overloaded machine, where 15 of 1,920 reads broke `readable` and most rounds failed too. That shows nothing, and it has not been run on a quiet one.
The wide run with seed 2 in the list of open bugs (since replaced by `ExpectFailure`) has archivers, and judges `readable`.

**On real hosts,** with a dead voter, a new disk with 1,200 pruned ids could vote on a dated id after 2.1 s. One copied 4,907 rounds in 14.6, 14.6 and 9.2 s, with its start, on cores that other work filled. So 500 a second is shown only in the simulator.

**A read with no quorum** took 6 s. On a host that is not overloaded it now ends after 4.75 s, which still allows each request three tries, and a slow answer begins that wait anew. `TestReadWithNoQuorumEndsInFiveSeconds` shows it.
On an idle simulated ring, a failed machine alone holds up no read for that long (`TestTallyIsReadInFiveSecondsJustAfterAnyMachineFails`). On an overloaded host a read with no quorum still takes 6 s, and `TestReadWithNoQuorumEndsInFiveSecondsOnAnOverloadedHost` is expected to fail. The other slow reads have no cheap test: they have shown only on dozens of real hosts that were short of processor time, and there in few reads of a thousand.
