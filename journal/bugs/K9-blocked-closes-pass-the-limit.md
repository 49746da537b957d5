# K9: a thief whose dropped feeders stay open passes the limit

State: fixed

Found by a model's reading of the manual and the journal.

- **How it shows.** Each step drops the last feeders and opens others. The dropped ones stay open and page, and the total grows.
  In version 5 the intruder had to block the closes. After the fix of [XD2](XD2-short-cut-of-the-leader-closes-all-that-it-shed.md) it needed only the host: it marked its steps `withdraws`, or let the order lapse and claimed to know of none.
- **Cause.** Voters count what steps name. None hears of another substation's breakers.
- **The two runs.** A step withdraws a feeder's trip, and the next opens another. The breaker was stuck, and an honest desk makes up for it. Or it is open, and a thief adds to it. All voters but one see the same. The first run wants their votes, and the second not.
- **Fix.** The one gateway that can part the runs says which it is. A tripped feeder counts until a step carries [that gateway's signed word](../../spec/dispatch.md#the-count). Voters keep the count on disk.
- **Cost.** One signature at the gateway's host for each report. About 160 bytes in a step, and two checks at each voter, for each gateway whose feeders have closed. One more step follows a restore.
  A feeder whose gateway dies before it gives its word takes room until that is mended, or the feeder leaves the table.
  After a failed round, its opener's step with other feeders can be held for 30 s, if both together pass the limit.
  In the desk's tests, with slots of 1 s, a stuck breaker that fills the limit is made up for in 2 s, sag or none. The third attempt took 4 s, and waited while the voters disagreed on the sag.
- **What is left.** The bound needs most voters to be of version 7, and to have their disks or the last hour's steps. A contact that is slower than its `confirm_within` can show a trip after the word. See [KN26](KN26-thief-passes-the-limit-of-voters-without-a-count.md) and [BO6](BO6-restore-overtakes-the-contacts.md).
- **Wrong guesses, on paper.** A word that names only a slot is too weak: a thief saves a step of the replaced order first, and takes the word for that.
  And a count of saved steps alone lets an opener keep one tally back until it has the votes for a second.
- **Tests.** `TestThiefWhoBlocksClosesStaysWithinTheLimit`, `TestThiefInASagStaysWithinTheLimit`, `TestThiefWhoseClosesAreBlockedOpensNoMoreThanItsLimit`, and the `count_test.go` of `step` and of `desk`.

| Other ways to carry the word, on paper | Why not |
| --- | --- |
| The gateway's ballot | Not every gateway votes, and a tally need not have every ballot |
| A message to each voter | Each close costs a message for every voter, and one that was down has missed it |
| None: bound the distinct feeders of 12 hours | A long honest rotation would need a second person |

## Three earlier attempts

In [this patch](../patches/voters-count-withdrawn-trips.patch), a voter that sees no sag counts a withdrawn trip until a step that may close has released it.
A desk that lacks the room keeps the feeder once more and releases it. If that is held, it takes a sag for granted and opens the next.
It was run in the desk's tests, with slots of 1 s, and not on real hosts.

| Case | Without | With |
| --- | --- | --- |
| A thief withdraws a trip each minute, under a limit of 10 MW | Passes the limit | Stays within it |
| It waits 65 minutes, by when voters have forgotten the step | Passes the limit | Passes the limit |
| The tests of XD2 and XD23, and 150 seeds | Pass | Pass |
| A stuck breaker fills the limit. None, all or two of five voters see a sag | Made up for in 2 s | In 4 s |
| The same with one voter down, and two of the other four see a sag | Made up for in 2 s | 10 of 20 MW are off after 50 s |
| `TestThiefWhoKeepsAnExemptFeederUsesUpNoLimit` | Passes | Voters refuse an honest step |

It was rejected for the split vote. Two voters hold the release and the other two hold the trip, so an honest shed stops after ordinary faults, with no intruder.
By its design it also leaves the thief free in a sag.

In [a second patch](../patches/withdrawals-only-in-a-sag.patch), a voter that sees no sag holds any step that only withdraws, and the desk withdraws only once a release has been held.
It stops the thief outside a sag, however long that waits. It fails on the same split vote, on one of 50 drawn shifts, and on three tests in which a restore overtakes a trip.

Version 6 had the first patch with a longer memory, and twice the limit in a sag. Blocked closes passed it, and a restart forgot it. To reject it for the split vote was a wrong guess: version 5 waits there too.

| Option, on paper | Why not |
| --- | --- |
| Gateways tell the voters what is still open | The runs then differ only in one substation's word. A liar that tells the voters and not the desk stops a shed, and one that is cut off says nothing. The fix turns this round: they tell what is closed, and through the desk |
| Voters count a dropped feeder until its gateway votes again | Its vote says nothing of its breakers. If it held instead, lockouts at half of the substations would stop every shed |
| The plain limit in a sag too | No release passes in a sag, so an order at its limit could not make up for a stuck breaker when that matters most |
| A gateway closes a withdrawn feeder once the steps add up to over the limit | It cannot tell others' stuck breakers from open ones, so it would close under an honest order, outside its plan and stages |
