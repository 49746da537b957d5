# NH2: a new authority of one voter saved nothing while a standby or an archiver was absent

State: fixed

Found by a model-run test of the changes to history. The fix of [FH13](FH13-only-voter-denies-archivers.md) brought it in.

**Cause.** A first start looked like a lost disk, so the voter waited for all who could hold its history.

**Fix.** An only voter leaves the slot of its last tally on its neighbours' disks (`history/lone.go`). If some neighbour answers and none has such a trace, it begins after 2 s, as a larger electorate does.
It still calls itself whole only once the standbys and archivers have answered.

**Test.** `TestOnlyVoterBeginsWithoutItsHelperButWaitsForItWithASecondDisk`.

**Cost.** An only voter sends each neighbour a request for each tally, four a second at most. One with no neighbour up still waits.
If it loses its disk while the standbys, the archivers and every neighbour with a trace are down, and a neighbour without one is up, it can save an id again.
