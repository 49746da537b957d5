# Only the receiver's host decides a message's fate, and no clock orders lives

**Problem.** Version 4 listed 17 bugs against order and against loss without a sign. Gaps were decided in many places, as soon as a run arrived or a wait ended.
The time of a host's start said which of its disks was the later, with three corrections for wrong clocks. A lost row took its place in the queue along.

## What was built

| Rule | Ends | What it replaced |
| --- | --- | --- |
| A life is a random tag. One that a running host hears named is earlier than its own. Neighbours keep the list | RM2, QM1 | raising, leaps and inheriting of lives |
| Order is judged once, as a run is handed over, against the cursor's last life | most of PS3 | three checks, at arrival, at a confirm and at a refill |
| A repeat counts as taken in the running life too | the gaps that the first rule would add | |
| Each entry is on disk twice, once without its payloads | TA3, TA11, UA2, UA3 | taking the count back for 10 s; emptying a damaged inbox |
| A status names the ranges that are synced | VA2 | one number, which passed over gaps |
| `after_start`, `may_repeat` on a gap, and `may_be_late` | the silence of KW8, WA2, FM3, TA2, TA9, TM1, UA10 and KW6 | |

The channel was a challenge already: its keys bind both incarnations. Only one that replaces another must now echo a packet first, since a relay could hold back an ended one's.

**Cost.** A second row for each run that is written. A later message waits up to 10 s behind one from a backup, where the gap came at once.
A message that is queued on a new disk, by a host that meets no neighbour before it restarts, is a gap unless it is repeated or continues the pair's only session.
The mailbox has about as many lines as before, and the stored form and the list of lives add 540 in packages of their own.

## Where this differs from the first design

| First design | Built | Why |
| --- | --- | --- |
| A repeat gets a second entry, at the end | It adds a life to the first | With two unrelated disks, a later message's first entry overtook an earlier one's second. If the repeat would strand a sound message behind it, the repeated one is the gap |
| With nothing behind it, a missing message is a gap only at its expiry | So it is while its sender's host lists it. If that host knows nothing of it, or it is out of order, the wait is 10 s | Both ends would otherwise hear up to 24 h later than in version 4, and three checkers would have had to demand less |
| Each life's predecessors are stored once | Each run stores the few that can matter, and none once its life is the cursor's | No table to sweep. A run that lacks one is asked for again |
| Whatever is synced is acknowledged | Not a run that may be too late | It would become a gap with no further fault |
| Neighbours keep 32 lives | 256, and only those that took a message | 1 kB at most |

## The cursor's life

Programs keep the highest `life`, so a turn stands above the tag. `format/mark/life_test.go` takes every series of 7 steps from five cursors, with restarts, moves and a host that forgets.

- **The turn runs out** after 65,536 lives. It carries into the era, and an era that the sender has not reached is ignored. Tags then decide alone, which errs towards a gap.
- **A turn could be given twice,** and **a host that lacked a manifest** took a former host's running life for the latest. [YM1](bugs/YM1-turn-given-twice.md) has both, with the cures that were weighed.

## What the simulator found on the way

Three schedules in four now end with `mishaps`: one pair under restores, damage, moves, new keys and wrong clocks.

- A run noted no earlier lives if the one before it had the same life. That one then expired.
- A former host was told to forget a session by a false mark. When the sender came back, that mark ended its messages with no gap. Version 4 has this too.
- A skip at a sender's new host gave a restored, acknowledged copy the next message's deadline. So has this.
- A run that its sender left behind was a gap even if the sender came back and repeated it.
- A crash just after damage left an entry in the list alone, and more damage took it unseen.
- A run came before its host had been told of the head's life, and the next run of that life came after.
- The waits for three lives that came too late added up to 30 s.
- A former host's list lacks the sessions that have gone on, so a message that fills one of its places is marked.
- The numbers that a moved sender skipped were taken for messages that it had left behind, and waited for.
- A moved sender's repeats were not sent, since the receiver's host held copies. So that never learnt of their new life.
- A backup's copy filled a place that another disk had made, ahead of an earlier message of its own life. That broke the order, once in 20,000 schedules.
- After damage at both hosts, a late repeat took its session's later messages to the end of the queue, which broke the order too.
- With a stream's row, a sender's host lost a gap that it owed, within one life. All its waiting runs are now marked.

| Batch of `mishaps` alone, each on the build of its time | Broke a promise |
| --- | --- |
| 1,000, then 2,000, then 2,500, from seed 1 | 4, 5 and 1. In the last, an urgent message rightly ended a wait, so those plots now send none |
| 3,000 from 10001; 4,000 from 20000; 7,000 from 30000; 2,500 from 40000 | 0, 1, 2 and 0 |
| 3,000 from 50000; 20,000 from 60000; 8,000 from 100000 | 2, 1 and 2 |
| 10,000 from 200000; 2,500 from 300000; 4,000 from 400000 | 0, 1 and 0 |
| 12,000 from 500000 | 5. A lost row of a stream made a confirmed message `undeliverable`, which is fixed. Four are gaps for a faithful writer: see below |
| 30,000 from 600000, on the same build | 5. Four more such gaps, and one broken order |

Of the others, all but one were traced: to the causes above, or to the first fix of the order. The last batches are too small to show that none is left.
A busy message now stores 227 bytes in the simulator, against about 190.

## Gaps for a faithful sender

Eight of 42,000 `mishaps` gave a gap to a sender that had repeated everything in order. Our guess was that `strands` was too strict. It was right, but had wrong facts and no way out.

| Cause | Fix | Test |
| --- | --- | --- |
| The receiver's host said that it held a message, from another life. So the new life's copy came only when asked for, after later ones, and passed for sent after them | A status counts only what this channel has brought | `TestMovedSendersRepeatIsNotTakenForLaterThanWhatFollowedIt` |
| A former host's list had only the later message, which so got the first place | What the running life sent first goes first | `TestRepeatsComeInTheirOrderThoughAFormerHostPlacedTheLaterFirst` |
| The broken order: damage took a message's place. A backup's copy went to the end of the queue, and took its session's next message behind a later one | It goes last only behind what its own channel has brought. Otherwise it keeps the old place, and gives way as above | `TestBackupFillsALostPlaceAndMovesNoMessageBehindALaterOne`, `TestMessageThatHasLostItsPlaceGetsNoneAheadOfAnEarlierOne` |
| Such a message first came without its payload, or in doubt of its expiry, and got no place until it came again, behind later ones. The next 400 schedules found that | Any word of it gives it its place | `TestMessageThatHasLostItsPlaceGetsNoneBehindALaterOne` |
| A backup's message was let go together with all that were not known to follow the cursor, though one of them followed a sound message ahead of it. A general schedule found that | Each is judged against the head as it will be | `TestMessageThatFollowsAWaitingOneIsNotGivenUpWithABackups` |

Our first form of giving way compared arrivals across channels, and itself broke the order after such damage.
It also let a message pass a gap, in 2 of 40,000 general schedules: `TestRepeatThatGivesWayLeavesNoGapBehindALaterMessage`. One in a guessed place still can, and is marked: `TestMessageInAGuessedPlaceIsMarked`.
