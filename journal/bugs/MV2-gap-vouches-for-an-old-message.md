# MV2: "open" followed "close" after a receiver had moved away and back

State: fixed

Found by `mishaps` schedules with more moves and restores than usual, while the fix of [TA2](TA2-receiver-moves-and-a-disk-is-lost.md) was tested. It is older than that fix, and was not tried on real hosts.

- **How it showed.** "open" waited beside a message that had expired. The sender's disk was replaced, and the receiver got "close" on another host. The sender's backup was restored, the receiver came back, and got "open".
- **Cause.** A move made a host forget that it had heard a message's life running, but not a gap's. The gap then passed for later than the cursor, and vouched for its whole life.
- **Fix.** A move forgets that of every run: `forgetPresent`. "open" is now a gap.
- **Wrong guess.** The new merging of deposits was blamed first.

**Test.** `TestGapFromBeforeTheReceiverWasAwayVouchesForNoOldMessage`.
