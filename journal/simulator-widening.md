# Taking the simulator to where the wrong answers were

**Problem.** 6679ffd passed 580,000 schedules, and checks from outside then found two outcomes for one slot in two ways, votes counted
for another motion, and lost messages. None needed luck. Each needed something that no schedule ever did: prune, steal an old key, run a
second authority, vote late by slot alone, send without a session, or fill a table.

**The test of a widening** is that it finds the old fault when the fix is taken out. `.ci/check-planted` does that for each.

## More kinds of random fault were not enough

The first attempt added the new things as random events in the storm, with two endings for what needs the mesh to recover in between
(replacing each disk in turn, and stealing keys after a handover). Eight of the 19 planted bugs that applied went unnoticed in 1,200 schedules.
Each needs four or five steps in order, and each step has a chance of perhaps one in five.

| Planted bug | Why it was missed | Change | First seed after it |
| --- | --- | --- | --: |
| a motion in each of two terms | an honest driver hands over before the cabal's random calls get there | the cabal makes the five calls in a row, 25 ms apart | 445 |
| showing a motion before the sync | the crash must follow at once, and the clock must go back into the slot | crashes also follow a motion, and a third come back with the clock set back | 65 |
| a twin alarm across authorities | a lease covers the last 10 s, and a storm lasts 10 s at most | an ending that goes back 15 s | 323 |
| voting in a pledged slot | voters now pledge only what their steady clock has passed | the same ending | 571 |
| joining pledges when full | the far slots are pledged only once a quorum has confirmed the wrong time | an ending with all clocks ahead | 22 |
| hearing a removed opener | nothing: three checks stand in its way, and two were taken out | the third too | 17 |
| delivering an overtaken message | a backup, an empty disk and a restore, in that order, on the sender | more of those when messages flow | 983 |
| losing a message without a gap | the sender seldom learned of the acknowledgement before it lost its disk | senders ask soon after sending, and an acknowledgement sometimes costs the sender its disk | 549 |

The seeds are those of 42a1b99, and of a later commit for the last. Scripts find only what their author thought of. These run on whatever the storm
has left behind, with the cabal still at work, and that is how the ending with new keys found the stop that far slots block.

## Small tables

The mailbox takes its limits as a value, and half of the schedules set them to two sessions. The other tables on which a promise rested
were changed so that they cannot fill: pledges are one span for each run of the steady clock. A build with smaller constants
was the other option. It would have been a second program, which nobody ships and whose seeds nobody can replay.

## Cost

With the widening a schedule took 78 ms of CPU, against 64 before. A profile put 16% in audits, before their frames, and audits touch no promise but Q1.
They now run in a third of the schedules, among them all in which any number collude. That gave 59 ms, and the endings brought it back to 71.
The figures are from 8 cores of a shared machine, 3,000 to 4,000 schedules each.

## Excuses

| Excuse | Fate |
| --- | --- |
| A restored sender may deliver out of order | removed |
| A host that has rotated its key is lost to its old term | removed |
| A host whose clock has been hours ahead cannot stop its term | narrowed to one that was asked to vote or pledge out there: see below |
| Proofs against keys that have been replaced need not spread | removed |
| A round may fail in a slot that another host has claimed | new, and kept: the design gives a slot to its first claimant. The checker sees the claims for itself, and only a better claim excuses |
| A revoked sender's message may be withheld | new, and kept: it must be. Its sender is still owed a final receipt |
| Two motions in a slot may raise a twin alarm, if the first left a host whose disk was full | added, and removed in 6b17b6d. A host with a full disk is honest, and the runbook answers a twin alarm with a revocation. It now opens nothing, which stops an authority that has no standby |

## What it found

| Found | Kind |
| --- | --- |
| Sender and receiver on one host: a restored backup delivers a message after later ones | order |
| A receiver restarts, takes a stored message for expired, and gets it again from a sender whose clock jumped, after later ones | order |
| An opener sends its motion before the sync, crashes, starts with its clock behind, and opens the slot again | false twin alarm |
| An opener whose clock is behind opens a round in an archived slot, which nobody may close | progress |
| An overdue host sends its notices through a relay that drops them, for ever: nothing blamed the path | progress |
| An opener restarts, the slot moves to the next term, and its own agents are shown a second motion | a vote for the wrong motion |
| A voter that has just left or joined stays overdue, since no closer takes an ousted opener's round from it | progress |
| A rolled-back receiver gives an unexpired message as part of a later one's gap | loss, reported |
| An overtaken message is taken before the agent presents its cursor | order |
| A voter misses the start of a term, and asks for it only through a relay that drops its questions (34ffb34, seed 223298) | progress |
| Voters endorse with their clocks 4 h ahead. Any later manifest then stops the authority | progress |

| Seeds | Commit | Failures |
| --- | --- | --: |
| 10,001 to 30,000 | 9c4f7c7 | 11 |
| 30,001 to 55,000 | 13736bb | 7 |
| 100,001 to 128,000 | 962afda | 4 |
| 200,001 to 228,000 | 34ffb34 | 4 |
| 300,001 to 328,000 | c8ce500 | 4 |
| 400,001 to 428,000 | 6e41130 | 2 |
| 500,001 to 520,000 | ffeb53a | 0 |
| 520,001 to 535,000 | 6b17b6d, before its rebase | 1 |
| 540,001 to 570,000 | 92992b8, before its rebase | 3 |
| 570,001 to 600,000 | e02a7db | 0 |
| 602,501 to 619,616 | fe27152, with part of e7af957 | 5 |
| 602,501 to 636,764 | e7af957 | 0 |

A clean batch says little: ffeb53a had every one of the first four faults below. 200,000 schedules have not passed on one commit.

## The last causes

| Seeds | Cause | Cure |
| --- | --- | --- |
| 6e41130: 414884 | Recovery did without a revoked voter that held the only honest lock | See [Where a term ends](term-boundaries.md#recovery-after-a-voter-is-replaced) |
| c8ce500: 311537, 325894. 34ffb34: 913316 | All authorities shared one lease. A ballot given 4 h ahead in one kept the restarted host from stopping another's term. The first guess was the dropping relays, but 913316 has none | A lease for each authority |
| 34ffb34: 223298 | Nothing blamed the path of a question about terms. Blaming it once a round showed the voter to be behind was built first, and costs that round | Every question is answered, and silence blames the path |
| c8ce500: 313874. 92992b8: 556540, with no liar | Two starts were certified for a term that was replaced before the voters compared them. They then gave a slot between the two to different terms, for good | The old term's stop cedes every slot up to the later start |
| 6b17b6d: 531228. 92992b8: 557601 | A voter that had just restarted gave a driver no answer, and the driver waited two deadlines | A refusal halves the wait. A voter that is catching up answers afterwards |
| fe27152: 611861, 613370, 615035, 615908 | A driver went back to the stop whose start had just been refused | It remembers the refusal |
| 92992b8: 563631 | A sender's key changed, and the receiver restarted. An expired message's gap then covered the two before it | The gap is no longer stored as final |

For the two starts, three other cures were weighed. Voters that refuse boundaries which take an open slot from its term went into 6b17b6d, and 556540 got past them: that helps only if a quorum has heard of the round.
Moving the slot back makes every voter recover, and cannot carry a motion of the later term. Believing the lower certificate would let stolen keys move a start. The stop was already at hand, since every signer of a start is shown it.

## A term cannot stop below a slot that it has used

Without the excuse for far slots, 1 schedule in 3,000 failed. All clocks are 4 h ahead, a quorum endorses in slot F, the clocks are put right, and a
manifest then replaces the term. Three rules meet here: a saved tally never changes; a new term may not undo it; and an ended term has no say in any
slot after its end, since its keys will be stolen. If the term ends before F, either F goes to the new term, which can decide it again, or
F stays with the old one, whose stolen keys can then forge there. So with one boundary for each term it cannot end before F. The same holds for a pledge that F is empty.

A way round would be for the new term to adopt each far outcome by its hash. The old term must first close those slots, ahead of their time, and
each boundary grows by a list. It was not built.

What was wrong is that voting stopped meanwhile. A host that starts after its term was replaced presumes that it has stopped, in case its disk is old. One whose disk shows
an endorsement in F cannot have, and now votes on. So when all clocks were wrong together, the old term keeps saving rounds, and hands over at F or when the operator forces it.

If between a third and two thirds of the voters were stuck, the rest used to stop, and neither side was a quorum. Drivers now [ask first](term-boundaries.md#asking-before-stopping).

## Two slots that never closed

| Seed at cefae09 | Cause | Cure |
| --- | --- | --- |
| 452555885 | Every honest closer took a turn while its clock was 4 h ahead, and then took no earlier one in that slot | A turn that is not near the clock does not count |
| 452566178 | A host that had left the electorate sent its notices through two relays that dropped them. The copies that rode on its searches arrived, and were ignored for being floods | They are answered, within the same allowance |

## The batch at d2200cd

60,000 schedules from seed 7200001, on d2200cd, had two failures.

| Seed | What the checker saw |
| --- | --- |
| 7257173 | A voter committed to a tally, and later reported no lock in that slot. It was [a real fault](pruning.md#locks-of-slots-that-are-still-open) |
| 7252569, and 6141916 of an earlier batch | A message had no final receipt 20 s after the faults had stopped |
