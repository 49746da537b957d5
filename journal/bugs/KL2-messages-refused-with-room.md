# KL2: messages are refused, or expire, although a path has room

State: partly fixed

Known issue (Sending messages): Messages are refused or expire in bursts on thin links, though a path has room, and expire on the way to a host that lacks CPU. The sender is told.

Found by the lab: in `unsolved/messages-under-an-exhauster`, in about 2,400 messages a run of `radio-bursts`, and once in three runs of `silent-relays`. Each sender is told.
The outside check sees it on hosts that are short of CPU: with messages taking 5 to 15 s, a path carried under 1 kB a second and was called full.

**One cause.** A path that had timed out was taken back only by an answer within a quarter of the messages' expiry, or by that to a try. On a full ring, answers kept coming just later than that, while the flow sent nothing but tries.

**Fix.** A flow with no other path takes a slow one back at its first answer. `TestOnlyPathIsTakenBackAtItsFirstLateAnswer` shows it.

| `messages-under-an-exhauster`, owed messages missed | Seed 5014 | 1 | 2 |
| --- | --: | --: | --: |
| Before | 197 | 238 | 54 |
| With this fix | 87 | 66 | 16 |
| With [KL3](KL3-slow-past-droppers.md)'s bound on the average too, as kept | 132 | 82 | 45 |

These are single runs, and any change of timing draws them anew.

**Cost.** A flow stops searching once a slow path answers, and looks for a better one only by trials.

**What is left.** In the flow that we traced, both ways round the ring drop packets or hold them for 2 s, and each repeat takes a round trip of over 1.5 s. The lab does not count the exhausters' load, and calls that room.
[mail-credit.md](../mail-credit.md) and [mail-queues.md](../mail-queues.md) have the rules that were tried before, and what each gained. `TestMessagesWithRoomArriveBehindAFlooderOnThinChains` still fails.

**In version 5** one more cause is gone: the backlog of an outage, and a window that stayed shut after it ([mail-credit.md](../mail-credit.md#after-an-outage-and-in-a-messages-last-seconds)). `TestBacklogOfAnOutageIsNoReasonToRefuse` shows it. The case behind a flooder still fails.

Two more rules were tried on the build that [sends ahead of the sync](../mail-ahead.md). Each figure is the owed messages missed in one played run, and a comma parts seeds.

| | `messages-expire-in-play`: 2038, 1, 2 | `messages-under-an-exhauster`: 5014, 1, 2 | `round-late-behind-messages`: 5029 |
| --- | --- | --- | --- |
| As it is | 26, 0, 333 | 0, 0, 0 | 1 |
| No refusal until the lane's first message has waited for a fifth of the expiry | 26, 0, 333 | 0, 0, 0 | 0 |
| Each repeat of a segment is sent twice | 79, 45, 442 | 0, 0, 55 | 8 |

Neither was kept. We traced the worst flow of the 333. The flooder was on its path of 4 hops, and the only other has 25, where a round trip took 2.3 to 4.2 s behind the flood.
Its tries got no answer for 9 s, and its messages live for 10. Only the relays could shorten those queues.

**On slow hosts** it shows in `field-hardware`, about 14 s into the attack, where votes leave the hubs too little time. `long-chains` has shown it too. [mail-slices.md](../mail-slices.md) has three causes that are gone, and what is left.

## An overload that passed for a new burst

**How it showed.** A link carried a third of what was offered. For 6 of 20 sizes of message, up to 8 that had been taken expired in the queue. We found it when ten more bytes in a record made `TestFullPathRefusesWhatWouldExpireAndStaysFull` fail.

**Cause.** Refusals could empty the lane for a moment. Its next backlog then counted as a burst, which is trusted with twice the rate for half of the expiry.

**Fix.** No new burst begins within 30% of the expiry after a refusal. The slowest message of those runs now takes 3.9 s of its 6, and about as many arrive. This mends none of the other causes above.

**Test.** `TestLastingOverloadIsNeverTakenForANewBurst`.

## A false outage that made a path seem quick

**How it showed.** A burst on a link of 20 kB/s was refused, and then taken again for 0.2 s. Up to two of those messages expired. A change of timers elsewhere brought it out.

**Cause.** The burst's first packet outlasted the timeout. That time counted as an outage, but its bytes counted towards the rate, which leapt from 28 to 49 kB/s.

**Fix.** Bytes that are acknowledged as an outage ends do not count either. `TestBurstGainsNoCreditByAFalseOutage` shows it.

**A receiver's host that lacks CPU** (EZ2). A model-run check gave it a tenth of the time, and 13 to 26% of the messages that were taken for it expired, in 4 runs of 4. Version 5 did the same. That is not traced, and has no test.

**Declared rates** did not cure it: [declared-lines.md](../declared-lines.md#pacing) has the trials. A burst is now trusted with an eighth of its path's declared rate, which `TestBurstThatFitsTheDeclaredRateIsNotRefusedInABriefSqueeze` shows. `radio-bursts` then missed 4,000 to 7,000 owed messages, and [mending the relays](../mail-thin-lines.md) leaves 150 to 1,800.

## A fast link that was taken for a slow one

**How it showed.** `messages-on-a-long-path` passed in version 6, and later builds refused 0, 45 or 100 owed messages. Its links have 20 Mbit/s, and none was a fifth full.

**Cause.** A relay's brake learns a link's rate from the bytes between two stalls, if three such samples agree. Frames that leave by the tick agree too, and a full one stalls for the 2 ms that were asked.
So links were held for 2 s to what had lately been offered, about 1.6 Mbit/s. Each rise in the load then queued at a dozen hops in turn, and a round trip grew from 1.6 to 3.9 s.

**Fix.** A rate is believed only if the frame waited for two thirds of the time that it would need at that rate. `TestFramesThatComeByTheTickAreNotTakenForALinksRate` shows it.
The scenario misses no owed message, and is an ordinary case again. Of all its messages 10 expire, from 526, and the p99 is 3.0 s, from 4.4.

**Wrong guess:** that the sender's credit was too mean for a long path. Leaving out of the backlog what an empty path holds cut the 45 to 27. Doubling the credit while windows still grow left 29, and let messages expire in two tests ([the patch](../patches/credit-for-long-paths.patch)).

## "It carries 0 bytes a second"

**How it showed.** In wide runs of the outside check, light flows were refused behind a few large messages, at measured rates of 0 to 11 kB a second.

**Cause.** A lane's waiting counted from when it fell behind, and its bytes only once they were acknowledged. For the first round trip the rate was that of the light flow.

**Fix.** No rate is believed until the bytes that it rests on come to as many as are on their way. `TestPathIsNotCalledFullBeforeItHasAnsweredTheBacklog` shows it.
In 36 simulated runs with bursts of two or three large messages, on a path with room, 24 messages are refused, from 108. The wide runs were not repeated.

## An ordinary day on 800 slow hosts

**How it showed.** In model-run tests at full size, with no intruder, 0.5 to 5% of the messages that had room were given up.

**Causes.** A hub gave its agent one update a tick. Senders took a hub's pauses for a queue of their own. Flows left a dead hub late, and opened their detour's window slowly.

**Fixes and their costs** are in [mail-ordinary-day.md](../mail-ordinary-day.md). The first may also be the cause of EZ2, which was not run again.

**Tests.** `TestHubWithLongTicksGivesItsAgentAllThatComes`, `TestIdleSenderKeepsItsRateThroughAHubThatPutsRoundsFirst` and `TestFlowSoonTakesALongWayRoundAHubThatDies`.

**What is left.** Hubs that votes fill under attack, paths whose links have no declared rate, and the first seconds of a link that is far slower than declared.
