# Calls and parcels go ahead of their frame's signature

**The problem.** Each hop checked a frame's signature, built a block and signed it before a call or a parcel went on. Version 5 [skipped that for all votes](sign-later.md), and so let a forger [go unproved](bugs/XQ9-changed-votes-leave-no-proof.md):
a relay had to be allowed to say "unproved" of what a dead neighbour had given it. A packet with its origin's signature never needs that plea.

## Rules

| Rule | Without it, [the model](../model/ahead.pml) |
| --- | --- |
| Each hop checks the origin's signature before it passes the packet on | `PASS_UNCHECKED` convicts an honest host |
| The link's next signed frame lists all that went ahead. Any false packet in that list convicts, though the list be short | `KEEP_ONE_FORGERY` and `SHORT_COVER_EXCUSES` leave no proof |
| The packet is judged again by the manifest of that frame | `JUDGE_BY_THE_EARLIER_MANIFEST` reports a false proof |
| If the connection ends first, the receiver logs only what it has checked, and not repeats or what it dropped unread | `LOG_UNCHECKED` convicts an honest host |
| A short list ends the connection. What is never covered costs credit, which outlasts connections and refills slowly | `SHORT_COVER_IS_FREE` and `CREDIT_BY_CONNECTION` let a host relay for ever with no log |
| Credit is granted for one connection and one window, and never withdrawn within it | `CREDIT_OUTLASTS_CONNECTION` and `SEND_PAST_WINDOW` lose true packets |

The first model asserted "proved" on the line after setting it, so it could not fail. This one keeps the receiver's memory of forgeries apart from the truth. It has 4.9 million states.
The bound on unsigned packets is for one life of the receiver. A liar cannot restart its neighbour, so we did not store credit.

## Formats

| Option | Verdict |
| --- | --- |
| A seal inside the parcel, and a new kind of proof | The proof holds the whole parcel and a citation, which is over 16 KiB. Version 6 could not read it after a way back |
| Each parcel is a flood | No new format, but a junction signs once for each way |
| **A flood's envelope over the Merkle root of up to 16 parcels** | Chosen. Leaves, records and `forged-relay` keep their bytes. A log names the shipment, and not the parcel |
| Both ends remember what a cover stands for, as version 5 did | It saves 37 bytes a packet, but a frame cannot be decoded alone, which caused two bugs then |
| Unsigned packets get the old "unsigned" leaf | That is hearsay, and fails audits. They are logged as floods that the host gave itself, which it does answer for |

## Measured

48 real hosts of `cut48`, five times slow, in slow time, with 10 authorities of 36. The attack is two central half-droppers. The builds of a row ran at the same time on four shared cores.
The machine's speed changed twofold between rows, so compare only within one. A hop is its time beyond the wire, in ms.

| | Call's hop: signed, ahead, unchecked chains | Median round, ms | Core a host |
| --- | --- | --- | --- |
| Calm | 2.3, 1.8, 1.7 | 213, 204, 205 | 0.0264, 0.0255, 0.0254 |
| Calm, a busy machine | 9.2, 6.5, 4.9 | 402, 441, 342 | 0.0562, 0.0554, 0.0513 |
| Attacked | 1.7, 1.4, 1.3 | 226, 224, 217 | 0.0320, 0.0348, 0.0328 |
| Attacked, a busy machine | 3.8, 3.2, 3.3 | 367, 335, 339 | 0.0642, 0.0623, 0.0568 |

"Signed" has a block for each frame, and checks a seal only at the parcel's end. In the second row two of the three fell into floods. In the attacked rows the builds flooded different amounts.
**So going ahead takes a fifth off a hop, and little off the CPU:** a seal's check takes the place of the frame's. Plays of `floor-field` price it at 4 to 5% less CPU, and `floor-calm` at 6%.
A flooded reply's hop is 0.9 ms in the relay, and 4.6 to 5.4 in the wait for junctions' batches.

**Unsigned frames overtake messages.** A signed frame can be read only after those before it, so each vote pulled the link's waiting messages into the loop. An unsigned one need not. With 5,000 messages a second a host, attacked, in three pairs:

| | Before | After |
| --- | --- | --- |
| Call's hop | 1.6, 2.3, 2.5 | 1.5, 2.0, 2.1 |
| Flooded reply's hop, without its hold | 1.3, 1.6, 1.8 | 1.0, 1.3, 1.9 |
| Median round, ms | 233, 285, 281 | 238, 285, 276 |
| Core a host | 0.0554, 0.0683, 0.0697 | 0.0548, 0.0675, 0.0694 |
| Messages, p50 and p99 in ms | 189, 230, 269; 576, 922, 1,075 | 202, 237, 294; 666, 1,382, 1,050 |

All messages arrived. One owed round of the second run after the change was missed. Plays of both builds miss such a round in 2 of 16 seeds. In the one that we read, an opener behind a dropper kept a slot from its standby.

**Signed frames of votes overtake too, and messages are written last.** At full size, hubs still gave messages their time in the middle of floods. Each reply on the tree pulled its link's unread frames in, and each flush of votes ended with up to 32 KiB of messages.
Now such a frame gives up its packets at once, and joins the chain in its turn. A host that holds messages writes them only in a call of `Later`. These hosts are nine times slow, so that they have no time for all:

| Two runs of three builds | Neither | Frames overtake | And messages wait for `Later` |
| --- | --- | --- | --- |
| Median round, ms | 563, 760 | 523, 679 | 487, 572 |
| Hop of a reply on the tree | 7.8, 9.8 | 6.2, 9.3 | 5.7, 6.2 |
| Core a host | 0.0747, 0.0838 | 0.0727, 0.0822 | 0.0760, 0.0800 |
| Messages delivered in 10 s | 97, 95% | 96, 93% | 92, 88% |

Two earlier pairs, of the first build and a draft of the last, gave 524 and 509 ms against 484 and 480, and 96 and 97% against 90 and 92. No run missed a round. **Messages pay for what rounds gain,** where a host cannot carry both.
The last column was measured before links took turns at being first. Without that, one link's backlog took every turn, as `TestOneLinksBacklogHoldsUpNoOtherOnAHubThatVotesFill` showed.

## Not taken

| Idea | Result |
| --- | --- |
| A chain's host passes first, checks in a batch before it covers, and *waives* what it finds false | [Chains that check nothing](patches/unchecked-chains.patch) (for the commit that added it) bound its gain: the third figures above, and 1.6% of a played calm round. On 170 profiled hosts of 800 under attack, all checks of chains' relays were 2.7% of the CPU, and a batch saves a third of a part of that. We had guessed 100 to 300 ms a round |
| A parcel's last host checks the seal only to blame | About 3% of the CPU. But a relay that changes a docket which has been seen would go unproved |
| Wider tables in variable time for frequent keys: 8 bits for the base, and 4 or 6 for the key | 22.6 and 18.5 µs against 20.9, and cold 28.7 and 24.1 against 28.8. They take 0.7 MiB, and 2 or 5 times as much for a key. **Without assembly they gain: 48 and 40 against 74.** Try them on a real ARM host |
| Fewer frames, by waiting in the relay | An attacked link has a frame about every 13 ms, so a short wait merges few. [flush-pacing.md](flush-pacing.md) has its price |

In that profile a frame's fixed costs were 36% of the CPU: writing 8.6, reading 4.4, the scheduler 8, signatures 9, and the emulation 6. Allocation was 5.5%, and no one place had over 0.6. Junctions used 71% of all.
Only fewer packets will lower that.

## Mistakes

- **We compared a build with itself,** one run after the other, and found it 25% slower. That is this machine's noise, so all later runs were side by side.
- **Floods that had been slowed to the tick also went ahead** at first. Their covers were frames of their own, which an origin over its allowance could cause.
- **An unsigned frame was charged for the groups of the last frame decoded,** which might be a liar's. It was found by reading.

One older test was changed. A forged call convicted within 10 ms, and `TestAForgedVoteIsDroppedAndConvictsWithItsSignedFrame` now waits 250 ms more for that case alone.
