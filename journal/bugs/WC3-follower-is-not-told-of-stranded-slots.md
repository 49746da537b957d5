# WC3: a follower was never told of stranded slots, which may hold tallies

State: fixed

Found by a model-run test of the core of voting, on real hosts.

**How it showed.** A tally was saved while the follower's host was down. Its holders were lost, and a forced handover revoked them. The follower got the tallies before and after, and no error, on a voter, a standby, an archiver and a host with no part.

**Cause.** Nothing in `follow` asked whether a slot was stranded. The gap stayed in the cursor unsaid, and a later survey or mark would have closed it as empty. [RH2](RH2-lists-pass-over-overridden-voters.md) had mended this for lists only.

**Fix.** A stranded slot is *forsaken* if its term was overridden, or the next voters could not rule out a loss there, or it was a left branch's or lost with an only voter's disk (`history/forsaken.go`). A cursor never closes such a gap by itself.
The follower first gets every outcome that is left, and then one `data_loss` for the rest (`follow/forsaken.go`). A voter goes by the end of its comparison. Any other host goes by a read that the new quorum and all remaining old voters have answered. While one of those is only down, it waits.
A host with no part learns of a possible loss from one more number in the voters' reports, which they send only then. A new follower begins after such slots, or an actuator would get the error at each try.

**Tests.** `follow/forsaken_test.go`. It has no case of an only voter.

**Cost.** Each follower of that time gets the error, even if nothing was lost: as in RH2, no host can tell. Its span also covers outcomes that were given, back to the cursor's oldest gap. An actuator logs a warning, follows again after half a second, and reads the slots in between.
A stranded round that closes after all is not delivered, since the error has named it.

**Options that were dropped.** To name every stranded slot would give errors after each ordinary move whose old hosts are retired. One error for each gap would give a steady follower over thirty.
