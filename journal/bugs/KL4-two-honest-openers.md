# KL4: two honest hosts open one slot when a partition heals just as it begins

State: open

Known issue (Voting): A slot fails if a partition heals just as two hosts open it.

Known from [claims.md](../claims.md), which has the earlier attempts. `TestSlotIsSavedThoughItsClaimWasMadeBehindAPartitionThatLeftNoQuorum` showed a slot that was lost so. The round failed openly.

**Cause.** A standby claims a slot behind a partition. The acting host cannot hear that, and opens as the links come back. Its side follows it, and the standby's side holds the claim against it.
A voter shows its agents one motion a slot, so the round can be saved only if the standby gives way.

**Tried.** A standby that hears a motion from a host which never answered its claim withdraws the claim, at most once until it saves a round. Voters then take the refused motion up again.
That test passed, and `TestRogueMotionUnderTheSameIDDoesNotKeepAHostFromItsSlot` and `TestHostThatHasSeenARivalsRoundAsksBeforeItOpensTheNextSlot` failed. It was not kept.

To the standby, a host that could not hear its claim looks just like a rogue that ignores it. So any rule that gives way to the first hands the rogue a slot that the standby had won, with no partition at all.

**Fix.** The voters tell them apart. One that follows a round, and then hears a better claim, says so to the claimant. If those voters leave the claimant no quorum, it withdraws, and its side takes the refused motion up again.
A rogue gains nothing: the claimant's round would have failed anyway. A voter sends each claimant one such notice a minute at most.

**Left.** If the links come back only after both hosts have opened, the slot fails openly. No quorum was joined at its opening, so it was not owed. A second such partition within a minute can still cost a slot.

**Tried, for the owed slot that an opener leaves unopened after a hidden claim.** An opener that had lost a round to a rival went on opening any free slot, and not only those that it owns.
In `TestHiddenClaimsCannotSpoilEveryRetry` it then saved nothing in 6 slots, since each retry fell in a slot that the rogue had claimed unseen. It was not kept.

**Kept instead.** Small drawing 12 missed such a slot: a flooder's claim reached 20 voters, and the opener heard none of it or its withdrawal too. A proposal that names its slot gains nothing by waiting, so it now opens,
if its round would be over when the host's own slot begins, and the host claims that one meanwhile. Without that bound, a deadline of three periods saved nothing in two turns (`named_slot_test.go`). Other proposals still wait.

Once both have opened, each side has shown its agents one motion, and a second would let an agent vote twice in a slot.

`TestKnownIssuesOfRoundsAndTerms` has an expected failure and a control under this id.

**A fix, by [a second reading](../limits.md).** An opener can wait for a quorum of voters to grant it the slot, which [claims.md](../claims.md) prices at one more round trip. It is not built.
