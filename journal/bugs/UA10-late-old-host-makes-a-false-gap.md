# UA10: a receiver's old host came back, and made a gap of a message that was consumed

State: partly fixed

Known issue (Sending messages): A consumed message can later get a gap marked `may_repeat`, if its sender's disk is lost and its receiver's old host returns after most clocks have gone back.

**The fix that needs no clock.** At a move, the sender's host marks the pair's open sessions, and keeps those beyond their time (`mailbox/witness.go`). However late the old host names one, it can say that it was confirmed.
`TestNoClockMakesAGapOfAConsumedMessageWhileItsSendersHostHasItsDisk` failed before. It costs a small row for each, which version 7 passes over. A pair keeps 256, and none at the expense of a new session.

**What is left** takes an old host that is down at the move, 256 later sessions, most clocks going back, and the loss of that witness. It goes with the sender's disk, or for room, or was never marked because that host was stopped and given the manifest by hand.
A second reader found a fix left to try: the receiver's new host has seen the confirm, and could keep such witnesses too. The two runs below hold only once it has forgotten the session, which it need not.

**The fix before that.** The downtime was only in memory, and went by the host's own clock. At a start, each unfinished stream now gets the date at which others may forget it (`mailbox/downtime.go`). That is stored, and read by the clocks of the host and its neighbours.
`TestOldHostRemembersItsDowntimeOverAnotherRestart` and `TestOldHostWhoseClockAloneMissedItsDowntimeMakesNoGap` failed before. It costs a small row for each such stream, which version 5 passes over.
Only clocks that go back together are left, for the two runs below.

**In version 5.** Such a gap has `may_repeat`. See `TestGapFromAnOldHostWhoseClockMissedItsDowntimeSaysThatItsMessagesMayHaveCome`. The rest of this page tells of version 4.

**Found by** a model-run test of the fix of [TA2](TA2-receiver-moves-and-a-disk-is-lost.md), on real processes. That fix caused it.

**How it showed.** "open" was acknowledged at a host that then stopped. Its receiver was moved, and consumed it. After 300 more `qmesh send` and 160 s the old host was started, and the receiver got a gap.

**Cause.** The old host tells of a session for as long as others remember it, and counted that in its own running time. Each start also gave it another minute. The other two hosts had forgotten the session, which looks like a lost disk.

**Fix.** The mailbox notes the wall clock beside its age. For a receiver that has left, it takes the time that it was down, and that minute, off the session. No wall clock shortens a session of its own receivers.
On real processes no gap comes now.

**Test.** `TestOldHostThatIsBackLateMakesNoGapOfAConsumedMessage`.

**Cost.** One more field in a row, which earlier builds pass over. An old host that is back later than the manual allows gives no gap for a true loss either, nor does one whose clock is that far ahead.

**What is left.** The false gap, in a pair with over 256 sessions, if the old host cannot tell how long it was down. Its clock is behind, its disk is from an earlier build, or it restarts once more before it hears of the move.
Its expected failure became `TestGapFromAnOldHostWhoseClockMissedItsDowntimeSaysThatItsMessagesMayHaveCome`. Going by the neighbours' clocks was not tried.

**Two runs.** The old host names a session that nobody else knows. Either the sender's disk was lost a moment ago and the gap is owed, or the message was consumed and forgotten, and the clocks have since gone back. Neighbours' clocks would only narrow that to [KW6](KW6-clocks-at-a-restart.md), and a backup gives [TM1](TM1-simulated-crash-takes-back-old-writes.md) with any clock.

**Expected failure.** `TestKnownIssuesShowOnlyWithTheirFaults` has this story, and its control.

**A further fix was built, and undone** with three others, since they may have caused [ZA3](ZA3-late-fixes-of-messages-are-undone.md).
