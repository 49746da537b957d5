# K9: a thief whose dropped feeders stay open passes the limit

State: partly fixed

Known issue (Dispatching): An intruder with a dispatcher's host can have twice its limit off in a sag. One who also blocks closes adds twice the limit in each shortest rotation.

Found by a model's reading of the manual and the journal.

- **How it shows.** Each step drops the last feeders and opens others. The dropped ones stay open and page, and the total grows.
  In version 5 the intruder had to block the closes. After the fix of [XD2](XD2-short-cut-of-the-leader-closes-all-that-it-shed.md) it needed only the host: it marked its steps `withdraws`, or let the order lapse and claimed to know of none.
- **Cause.** Voters count what steps name. None hears of another substation's breakers.
- **The two runs.** A step withdraws a feeder's trip, and the next opens another. The breaker was stuck, and an honest desk makes up for it. Or it is open, and a thief adds to it. All voters but one see the same. The first run wants their votes, and the second not.
- **Fix.** A voter counts a dropped feeder against the limit until a step that is free to close it has released it, however old the drop. No release passes in a sag, so there the bound is twice the limit.
  A desk that needs the room keeps the feeder once more, and releases it. Gateways report what they count, so a desk on a new disk can do that too.
- **Cost.** A stuck breaker that fills the limit is made up for two steps later, and in a sag after one held step, which adds 5 s.
  So is a later order at its limit, once. On real hosts with slots of 2 s its last trip came 6 s after its first, and 10 s in a sag.
  While neither the voters that see a sag nor the others can pass a step alone, the order stays short and says so, as in version 5.
- **What is left.** Blocked closes, as in version 5. Twice the limit in a sag, where the two runs above cannot be parted by a release.
  A voter that restarts reads only the last hour's steps, so if most restart, older drops count no more.
- **Tests.** `TestThiefWhoCallsItsTripsFailedStaysWithinTheLimit`, `desk/unreleased_test.go` and `TestGatewayCountsAndReportsAWithdrawnFeederUntilItIsReleased`.
  `TestThiefWhoBlocksClosesStaysWithinTheLimit` and `TestThiefInASagStaysWithinTheLimit` are expected to fail.

## Two earlier attempts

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

The fix is the first patch with a longer memory and a bound in a sag. To reject it for the split vote was a wrong guess: version 5 waits there too.

| Option, on paper | Why not |
| --- | --- |
| Gateways tell the voters what is still open | The runs then differ only in one substation's word. A liar that tells the voters and not the desk stops a shed, and one that is cut off says nothing |
| Voters count a dropped feeder until its gateway votes again | Its vote says nothing of its breakers. If it held instead, lockouts at half of the substations would stop every shed |
| The plain limit in a sag too | No release passes in a sag, so an order at its limit could not make up for a stuck breaker when that matters most |
| A gateway closes a withdrawn feeder once the steps add up to over the limit | It cannot tell others' stuck breakers from open ones, so it would close under an honest order, outside its plan and stages |
