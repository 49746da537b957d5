# RA2: a follower on a host that is no voter missed failures in slots that had read empty

State: limit

Known issue (other): A follower gets `data_loss` for a round that fails in a slot which read `empty` over 64 failures ago. It has missed no tally.

**Found by** a model-run test of the core. An opener was cut off for 30 rounds, and the voters failed them all when it came back. The follower got 16, and its host went on reading the rest as `empty`.
A model-run check of clients' records had seen one such miss before (QJ1). Its record shows that the follower was told, by `data_loss`: its host had waited 10 s to look again, and the slot was pruned by then.

**Cause.** A host remembers the slots that a quorum has called empty. Voters listed only their last 16 failures in such slots, and forgot them at a restart.

**Fix.** A voter keeps all of them on disk, as up to 16 runs, each with the time of its last failure. Runs are joined and never dropped (`history/late.go`).
A reader forgets what over a third of the voters list since it last asked, and reads those slots again at its next turn.

**Tests.** `TestFollowerOnAHostThatIsNoVoterGetsEachFailureOfABacklogInSlotsThatReadEmpty`, `TestFailureInASlotThatReadEmptyReachesAFollowerBeforeItCanBePruned`.

**Cost.** A report's list has a new form. For 10 s after such a failure, a host with a follower reads the empty slots of that run again each second.

**Behind the cursor.** A cursor passes a slot that a quorum has called empty, once 32 later runs of outcomes have followed. If the opener came back only then, the follower never got that failure. Three attempts failed:

| Attempt | What broke |
| --- | --- |
| Give a failure that is news to the host, though the cursor is past its slot | Built. A follower that had got two such failures on one voter got both again on another, which had been cut off |
| Keep in the cursor how far it has passed empty slots, and end the follow with `data_loss` if the voters list a late failure below that | Built, for a host that is no voter. It named the true gap. It also ended the follow of one that had been given that failure, and had passed other slots since |
| Voters that have pledged a slot refuse to fail it | Not built. None knows whether a quorum has. A slot that half of them pledged would never be empty, and never fail |

A cursor of bounded size cannot say of each empty slot whether it was passed or given. But only failures can turn up there, and those are few. So the cursor now lists the last 64 that it was given (`follow/failures.go`).
A host asks the voters where rounds have failed late, and gives a follower each that its list lacks. For one that is older than the list, and failed after the list last dropped an entry, the follow ends with `data_loss`.

**Tests.** `TestFollowerGetsAFailureInAnEmptySlotThatItsCursorHasPassed`, and the others in `follow/late_test.go`.

**Cost.** Cursors have a fourth version: 5 bytes more for each authority, and 1 to 3 for each listed failure. A host with such a follower makes one survey after its start, and one after each late failure.

**Limits.** That error rests on wall clocks, to the second. A host asks about the last day, or the time since the cursor was last used.

**Wrong guess.** A host first dated a late failure by when it heard of it. Each host that the follower then came to raised the error again. Only the voters can date it.

**Two faults of that date.** Both are mended in `follow/dates.go`.

| Fault | Cause | Now | Test |
| --- | --- | --- | --- |
| A follower that had all 145 failures got `data_loss` | The voters date a run of slots by its last failure, so older ones in it looked new | A host takes the earlier of that and when it first had the failure | `TestFollowerThatWasGivenMoreFailuresThanItListsGetsNoErrorAtALateOne` |
| A follower missed a late failure with no error | It was given another before the voters had dated the first, which moved its own date on | That date stands still while its host is finding out | `TestLateFailureThatACursorCannotListIsNamedThoughAnotherIsGivenJustThen` |

A host that is no voter, and never gave those failures, still cannot tell, and says that they may have been missed.

**Why the rest stays.** A silent opener is dead, or is cut off with a round open. The voters see the same. Its slots must read `empty` in the first run, and that round must be marked failed in the second. Neither has a tally.
A cursor lists only so many failures. Since [FW1](FW1-starved-hosts-give-followers-a-gap.md) it has 128 more runs of them, so an error for one that was given needs 64 and 128 separate later ones, and a host that has not served it.

`TestFollowerThatMovesAfterManyFailuresGetsNoErrorAtALateOne` fails without those runs.
