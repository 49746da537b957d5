# WA2: an `acknowledged` message is lost with no gap if both hosts lose their disks

State: partly fixed

Known issue (Sending messages): An acknowledged message is lost if both hosts lose their disks. It leaves no gap if they were not in touch for seconds between the losses, or beyond 512 sessions of a pair.

**Three more ways to lose the gap** were found by reading, after a check of version 7 had lost 15 messages with the losses 4 s apart, under overload. We did not trace that run.

| Cause | Fix |
| --- | --- |
| A save of over 64 sessions of a pair brought counterfoils for only the last 64. The others were acknowledged with none, and left no gap however far apart the losses were | Further records follow, and nothing is acknowledged before the last |
| Counterfoils went back at 16 a second, and only while no other answer waited | 96 a second |
| If the receiver's disk went first, the messages could wait long for room or for a thin line | A second after the channel begins, the sender's host gives notice of those that are still not stored. The receiver's host keeps that in memory, and hands it back on the next channel |

`TestEverySessionLeavesAGapThoughTwoDisksAreLostInQuickSuccession` had 65 gaps of 100 and 16 of 60, and `TestAcknowledgedMessagesThatWaitForRoomLeaveAGap` none. A notice costs a signature and about 100 bytes for each session.

**What is left** needs two lost disks, where `acknowledged` promises to outlast one. The next message has `after_start`. A second reader found two rests, and each has a fix left to try.

- **Both go at once.** We first wrote that every disk is then as if nothing was sent. That is false: neighbours store each life that took a message. They do not know for whom, how many, or whether it was consumed, so that could give a warning but no gap with numbers. A gap needs the counterfoil on a third host before the acknowledgement. Not tried.
- **Over 512 waiting sessions of a pair, or 4,096 of a host** (WX5), however far apart the losses are. On real hosts 600 left 512 gaps. With 400 all came, but the next message waited 41 s, since 256 are checked at once and questions come every 10 s. A higher limit alone would lengthen that wait, and each run of the pair scans the list. It needs an index and paced questions. Not tried. `TestKnownIssuesShowOnlyWithTheirFaults` has both stories.

A fourth way to lose the gap was [WX2](WX2-new-session-has-no-counterfoil.md).

**The first fix.** A second after a channel has begun, the receiver's host hands back the [counterfoil](../mail-counterfoils.md) of each waiting stream that the sender's host has not sent again (`mailbox/orphans.go`).
That stores it until the receiver confirms. It tells of it as a former host of the receiver would: ahead of the pair's next message, or at the expiry. So a later second loss leaves a marked gap, and until then the agent's repeat is delivered as before.
`TestMessageThatTwoDisksLoseInTurnLeavesAGap` and `TestOrphanWithNothingBehindItIsAGapOnlyAtItsExpiry` failed before. `TestOrphanThatIsConsumedLeavesNoGap` guards the other side.

**Cost.** After a lost disk, one record and one row for each such stream, 16 a second. A host keeps 4,096, and 512 of a pair. After both losses the pair's next message waits up to 11 s for a repeat.

A model-run test of that fix, on real hosts, found four holes. An orphan outlived a confirm that was given while its host was down, and could become a false gap. The host now asks on each new channel. Each restart put its gap off: `TestRestartsPutOffNoGapOfAnOrphan`.
A host that the sender had left told of its orphans only at the expiry. It now does so when it is asked what it has: `TestHostThatTheSenderHasLeftTellsOfItsOrphansAheadOfLaterMessages`.
And a message whose sender's disk was lost under version 5 has no counterfoil, so a second loss still leaves no gap.

**Not built.** Handing the payloads back too: see [TA2](TA2-receiver-moves-and-a-disk-is-lost.md).

**In version 5.** The sender's next message has `after_start`, so the loss is not silent. See `TestLossThatLeavesNoGapMarksTheNextMessage`.

**Seed 9102** of the outside check `post` shows it. In a traced run, three messages were acknowledged 0.3 s after a backup of the sender's host, and their program ended. That backup was restored 0.9 s later, and an older disk at the receiver's host 2.9 s after that, before its slow agent had taken them. The next message had `after_start`.

The rest of this page tells of version 4.

Found by model-run checks of clients' records, on real hosts, in runs that wiped or restored both ends within seconds. The checker accepts such runs, so the losses were found by reading its traces.

**Cause.** Such a message is on two disks. Both were lost before either host could refill the other, and the agent never sent it again.

**Why no fix is possible** with two copies. Nothing that is left differs from a mesh in which it was never sent. A note on a third host was built for [KW8](KW8-queued-on-a-lost-disk.md), and failed.

**Test.** Its expected failure became `TestLossThatLeavesNoGapMarksTheNextMessage`.

**Expected failure.** `TestKnownIssuesShowOnlyWithTheirFaults` has this story, and its control.

Of five further seeds of `post` on disks that fail, 5715 shows it too: both hosts were wiped within 0.2 s.

**A further fix was built, and undone** with three others, since they may have caused [ZA3](ZA3-late-fixes-of-messages-are-undone.md).
