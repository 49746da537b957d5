# Messages on full thin lines

**Problem.** `radio-bursts` refuses messages, and lets some expire, that the lab finds room for. [Declared rates](declared-lines.md#pacing) had not helped. We logged each relay's waits, frames and brake.

| Seen | Cause | Rule |
| --- | --- | --- |
| Full links of 4 Mbit/s were braked to half of that | The brake took [the tick's pace](bugs/KL2-messages-refused-with-room.md#a-fast-link-that-was-taken-for-a-slow-one) for their rate | A frame must have waited for two thirds of its time at a rate |
| Their frames had 4 KiB, where 12 are allowed | A frame of 25 ms counted as a long stall, and halved the next | A stall that the manifest foretells shrinks nothing |
| A message of 300 bytes took 574 of a full link | Turns split its group | [A group's packets leave together](bugs/JA1-a-few-flows-starve-on-the-path-that-is-left.md): 423 |
| A host that had once fallen 3 s behind got nothing more through | Its turns were spent on the stale packets that were dropped | A dropped message costs no turn |

Each figure is one played run on `grid118`, with two authorities for 21 s, on seeds 14, 2 and 3. Each row adds to the one above, unless it says otherwise. Builds that differ in nothing that matters vary by about 400 on a seed.

| Build | Owed and missed | All that did not arrive |
| --- | --- | --- |
| Before | 670 on seed 14 | 3,188 |
| A frame must wait for a third of its time | 529; 18; 1,020 | 2,478; 1,921; 3,760 |
| For two thirds, and frames keep their size | 302; 0; 703 | 2,037; 816; 2,511 |
| Groups leave together | 169; 12; 400 | 1,738; 521; 2,196 |
| *Not kept:* at most two trials under way | 569; 11; 1,222 | 2,434; 597; 2,738 |
| *Not kept:* one trial, and a flow gathers messages for half a round trip | 459; 13; 671 | 2,231; 1,393; 2,037 |
| *Not kept:* no refusal while more is on its way than has lately been acknowledged | 549; 8; 590 | 1,110; 333; 1,230 |
| **That only until a rate is first measured, and one trial for a flow with no backlog** | 401; 9; 491 | 2,346; 632; 2,455 |

The row before the last delivers most, but two tests then see messages expire that a full path should have refused.
On a later base, with free drops too, the three seeds missed 55, 201 and 373. That base alone missed 344 on seed 14.

## At full size

`radio-bursts` itself, with 1% loss on links of 1 Mbit/s or less, missed 2,901, 723 and 1,406 owed messages on seeds 52001 to 52003. Other seeds used to miss 4,000 to 7,000, with no loss.
On the first, the worst flows crossed a bridge that was full only on their way back. Their receipts waited behind their receivers' own messages for other hosts, and were dropped with those.

| Within an origin's turn | Seed 52001 | Seeds of [JA1](bugs/JA1-a-few-flows-starve-on-the-path-that-is-left.md)'s test with an expiry |
| --- | --: | --- |
| Packets keep their order | 3,022 | 0 of 20 |
| [Destinations take turns](patches/turns-by-destination.patch) | 1,574, on a first version | all 66 |
| **Small packets pass those for other hosts** | 2,153 | 1 of 20 |

With turns, a packet's wait follows its size. Small ones then taught the senders a round trip that larger ones could not keep, and ways timed out.
Ways also timed out in a queue that the channel's other ways had just shown. They now wait for that: in 20 seeds of that test, 7 messages take over 4 s, from 87, and none expires.
Capping a flow's gathering at a quarter of its patience, to leave time for a repeat, filled the link: 323 expired.

With all that is kept, the three seeds miss 1,768, 150 and 675, and no owed round. `slow-links` missed no owed message on seeds 41002 to 41004, before the rules of this section.

**The price for votes.** Beside a flooder on 2 Mbit/s, `deciding-votes-behind-a-dead-relay` missed a round in 4 of 6 timings, and in none without the first table's rules. Taking out any one of them left 2 to 4.
Only a dropped message is free, so that a flooder of rounds still pays for its stale packets.

## What is left

Flows to one busy host must spread over paths of up to 17 hops within a burst of one second. Each learns of a path's room a round trip after it has sent there, and all move at once.
The manifest cannot tell them what others leave, so windows, trials and detours stay.
