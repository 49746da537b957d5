# Sending votes ahead of their signature

**This is deleted,** since it let a relay [change votes with no proof](bugs/XQ9-changed-votes-leave-no-proof.md). The code is in commit e7738002. [A safe form](ahead.md) has since been built for calls and parcels.

**The problem.** A round is three round trips of up to 40 hops each way. At every hop a relay checked a frame's signature, built a block, signed it and logged it before the vote went on.
In a profile of the relay and its audits, frames' signatures were 28%, each frame's trees, receipts and log 34%, audits 24%, and the calls' own signatures 14%. The aim was a third of that, and all but the last part grow with the frames that are signed.

| Option | Result |
| --- | --- |
| Tune each part | Not tried again. No part is large enough |
| Wait, so that more votes share a block | [Tried before](flush-pacing.md). The wait is paid at each of 240 hops |
| Keep votes out of the log | Not built. All that a host sends and receives must be logged |
| **Send them unsigned, and cover them with the link's next signed frame** | Chosen |

That frame follows within 250 ms or 128 packets, and costs nothing more where messages flow. It has the same leaves as before, so logs and proofs keep their bytes.

**Nothing is taken on trust meanwhile.** A call has its origin's signature, and a neighbour's own packet came over TLS. A relayed one has a stamp from two hops back, so a forgery is dropped at the next hop.
It convicts once the relay signs for it. A packet with a spoilt stamp is held, and taken if its inclusion proof comes. A host cites only signatures that it has checked.

**What is new.** If the host before it dies unsigned, a relay logs those packets as unproved, and a forger can claim the same. It gains nothing: it could always spoil its frame's signature, which also drops the packet and leaves no proof.
A link that does not sign within 30 s is cut.

## Measured

48 real hosts with 8 authorities of 12, calm and with no messages, three runs each in turn on four shared cores. The builds differ only in whether a vote's frame is signed.

| | Mean host, cores | Busiest | Median round, ms |
| --- | --- | --- | --- |
| Signed | 0.0128 to 0.0137 | 0.044 to 0.047 | 74 to 75 |
| Ahead | 0.0115 to 0.0123 | 0.037 to 0.040 | 69 to 74 |

That is a tenth, since such a light load puts few votes under each later signature. On 800 slow hosts a calm round fell from 1,400 to 800 ms, and a host's CPU in a period from 285 to 200 ms. That build had other changes too.
On 800 servers under attack, the mean host now signs 82 blocks a period for about 800 frames.

## What went wrong

- **A stray frame was taken for the signature** over what had gone ahead, so a relay that also sent garbage lost its link. Frames are now counted.
- **Frames that were dropped unread kept their accounts open.** A neighbour that sent garbage over its allowance left one behind for each frame, without bound: 949 for 1,000 frames in the test.
  It was found by reading. The lab's `garbage` never met it, since its frames are out of turn.
- **A fuzz target panicked**, and looked like a frame that kills a host. It had accepted an unsigned frame as signed, which no relay does. It now passes on what went ahead as well, and another target gives whole relays any frame in its turn.
- **Hubs ignored the hold on messages**, since a full frame was read and sent on without a tick. While votes pass, a busy host now moves those only in ticks too.

## Left on a slow hub

Under attack on 800 slow hosts, a hub's loop was 48% of its CPU. Of those 48 points, 21 were reading, writing and polling its links, 3 checking signatures, and under 1 making them.
Hashing and copying a junction's own parcels took 2.4 in one piece, and now runs beside the loop. That was not timed by itself.
The rest is flat. Fewer frames would need votes to wait for each other, which was not tried again.
