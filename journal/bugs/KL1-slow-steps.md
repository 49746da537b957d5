# KL1: where a step takes over 0.3 s, owed rounds are late

State: partly fixed

Known issue (Voting): Rounds are late, failed or inconclusive on slow or full links. Choose a longer deadline.

Found by drawn scenarios. `attacks-on-thin-links` and `deciding-votes-behind-a-dead-relay`, which passed at f74d572, each missed a round at a7930d5.

**How they missed.** In both a link broke and lost some ballots, and the floods that should have made up for that were too slow.
In the second, the list of the missing took 30 ms a hop on links of 1 ms. In the first, flooded ballots took 350 ms for 17 hops, and the last two steps 420 ms each.

**Cause.** A link learned that it was slow only from a full frame, and the first is 16 KiB. Bursts of junk and audits of 5 to 10 KiB never filled one, so each left as one frame, which holds a 2 Mbit/s link for 20 to 40 ms.
A vote that follows such a frame waits for it at every hop. Flooded replies even shared their frames with it.

**Fix.**

| Rule | Test |
| --- | --- |
| Any frame of over 4 KiB can show a slow link. Flooded replies then take no riders there, and a frame ends after 1 KiB of audits or of a sender's excess | `TestRepliesWaitForNoBurstThatNeverFillsAFrame` |
| A host that gets the motion late gives its agents half of what is left. The opener now waits that long too, if a list has brought a reply and the last steps still fit | `TestHostThatGotTheMotionByAListIsWaitedForAsLongAsItWaitsForItsAgents` |

The second rule came from `ballots-behind-a-late-quorum`, where a trial build closed the vote just before the deciding ballots came. Both scenarios are back in `.ci/check-drawn`, with their seeds and limits unchanged.

| Runs that broke a promise, of seeds 1 to 32 | f74d572 | a7930d5 | With the fix |
| --- | --: | --: | --: |
| `attacks-on-thin-links` | 2 | 3 | 1 |
| `deciding-votes-behind-a-dead-relay` | 2 | 2 | 2 |

Those counts are too small to show a gain. The share of saved rounds that took over 1.7 s fell from 8.4% at f74d572 to 6.1% in the first, and from 0.9% to 0.6% in the second.
So both still lie near the edge, and a change that draws the runs anew can tip either.

**Cost.** Audits and excess take more frames on a slow link. A close vote that has needed a list can close later, by up to the time that its last steps can spare.
A real socket takes about 8 KiB without a stall, so real links learn only from bursts that fill it. The gain was measured on simulated links alone.

A busy opener also put each list off by its overload, even when a wait for ballots had left no time for that. It no longer does: `TestOverloadPutsOffNoListOnceAWaitForBallotsHasUsedUpTheTime`.

**Still open.** Where links are full of messages, or a step takes over 0.3 s with no queue at all, rounds are still late. Faster links or a longer deadline cure them.
With the fix, `rounds-behind-messages`, `messages-expire-in-play` and the small drawings 9322 and 6948623 still miss a round or two. Those misses were not traced. `late-with-a-bare-quorum` passed with seed 2, and `round-late-behind-messages` missed only messages.

**Tried.** Shrinking all frames after such a stall broke 1 of 64 runs of the two scenarios, against 5. But small frames waste a link on inclusion proofs: in `messages-on-thin-rings` about 10,000 messages expired, and not 1,200.

These were each played with 32 seeds of the first scenario and of two unsolved ones.

| Rule | Rounds saved | Owed and missed | Its own seed |
| --- | --: | --: | --- |
| None | 1,242 | 11 | fails |
| A step gets its usual time, up to 2/3 of what is left | 1,239 | 9 | fails |
| The same, up to 7/8 | 1,240 | 7 | fails |
| Any last step with no time for a timeout floods at once | 1,224 | 9 | passes |

The last saves fewer rounds, since its floods fill the links. [KL7](KL7-plan-accepts-too-little.md) keeps it for close votes that have waited in vain.

**A lead, not traced.** In two trial builds, the readmitted host of `tally-comes-while-asking` took 5 and 11 s to vote again, where it usually takes 3 to 4, and the checker called it ignored.
In the slower run it first blamed paths of up to 19 hops of 10 ms after 400 ms of silence, and then sent searches.

`late-replies` missed 4 to 7 of 51 owed rounds. [That is mended](../held-replies.md) for hosts with time to spare: `TestHeldRepliesCostARoundOneTimeoutThoughItsCallersTimersRingLate`.
Hosts that are over half busy cannot tell it from overload. On 4 cores of a busy machine the scenario still missed 13 owed rounds, and 6 slots were left out.
With [sparing cuts](../sparing-cuts.md) it mostly misses none.

**Two more rules** for close votes are in [late openings](../late-openings.md#two-rules-for-close-votes). Their tests are `TestCloseVoteThatOpenedLateEndsWithinADeadlineOfItsProposal` and `TestDecidingVoteThatTheTreeLosesIsAskedForWhileTheLaterStepsFit`.
`late-with-a-bare-quorum` still fails with them.

**Traced again, and not mended.** Eight seeds of `late-with-a-bare-quorum`, without messages, missed 10 of 156 owed rounds on links that were a tenth full. With the mean jitter as a fixed delay they missed 2 of 136, and at 100 Mbit/s 3 of 139.
So neither queues nor rates are the cause. By reading, a bare quorum waits for its unluckiest voter in each of four steps, and the checker allows for the mean.

Seed 68103 of `slow-mixed` had two late rounds of one authority. Droppers left its tree a bare quorum in a close vote. The opener waited for three ballots until 1.65 s, which left the 0.3 s that its last two rounds had needed, and the steps took 0.57.
`usualSteps` should perhaps not count rounds from before a list. That was not tried. A standby then took over, and its first round needed a wide list.

**Messages on a line that is declared truly.** A model-run test of real hosts had one pair of senders make every round late at 128 kbit/s. A segment held that line for half a second, at each of a round's six crossings.
A segment, and a frame's least budget, now hold a declared line for 0.1 s, or are 1 KiB. That alone still saved 0 of 30 in time. By reading, small frames cost more than the brake's sixteenth, so bulk filled the modem's buffer.
With 250 bytes a frame in all, 27 of 30 were in time. With the sixteenth and 200 more, all 30 were, in both runs. Lines over 655 kbit/s are as before.

| Played, with messages of 2 kB; seeds 1 to 4 | In time before, of 12 | Now |
| --- | --- | --- |
| 96 kbit/s | 1, 1, 1, 2 | 11, 9, 10, 11 |
| 128 kbit/s | 12, 12, 11, 11 | 12, 12, 12, 11 |

The share of messages delivered fell by up to 4 points. `TestMessagesOnAThinLineLeaveMostRoundsTimeToSpare` shows the gain, and `TestMessagesOnAThinLineMakeNoRoundLate` is an expected failure for the rest, which was not traced.
