# The flood between junctions

**Problem.** Every host checked, logged and passed on every flooded reply, at 16 µs each against 0.5 for a routed packet. But of `grid800`'s hosts only 149 have
a choice of ways. The rest lie on chains or in dead ends.

**Choice** (59c7d5e). Only junctions check bundles and drop repeats. Between them, bundles travel in ordinary routed packets, which chains relay unread. Such a packet carries
the citation of its sender's signed block, so a junction that passes on a forgery is convicted by the next. A junction signs nothing more for that.

The proof rests on two signatures and nobody's word. It reads the packet from its first bundle on, or a voter could hide a false bundle inside its own and frame every junction.
A junction with an old disk has forgotten what it has seen, and passes each replay on once.

## The gaps

`half-droppers` for 14 s on 320 cores, with the attack from 4 s. Each row is one run, with about 205 owed rounds.

| Between a voter's bundles | A junction's batches; urgent frames | Missed | Core a host, worst period | Bundles a period |
| --- | --- | --: | --: | --: |
| 703455c | | 39 | 0.244 | |
| 62 ms | 4 ms; 0.5 ms | 49 | 0.244 | 18,000 |
| 125 ms | 4; 0.5 | 18 | 0.231 | 11,000 |
| 200 ms | 4; 0.5 | 15 | 0.227 | 7,700 |
| 125 ms | 8; 2 | 4 | 0.225 | 11,000 |
| the same, with a third of the bytes for closers' replies, and cheaper messages | | 1, and 5 | 0.214, 0.218 | 11,000 |

We took 120 ms at 800 hosts, and batches of 8 ms. The prototype's 60 ms suits it because its rounds end sooner. Ours fill most of the period, so a shorter gap means
more bundles, which make the rounds slower still. Starving closers broke the promise to close a slot within 5 s, four times in one run, so they keep their share.
The 2 ms between urgent frames cost rounds elsewhere, and went again: see [two-ways.md](two-ways.md).

## Where the cost is

In an attacked period the mesh sends about 550,000 frames, against 230,000 when calm. Junctions check 1.4 million signatures, at 22 to 30 µs. A hop takes about 7 ms, of which the wire has 2:
1 for the frame's bytes, 2 waiting for a core and 2 in queues. A few bundles cost nearly as many frames as all do, since each junction then still sends a batch every 8 ms.

We did not build the step in which every host of the core is a junction.

## Ruled out by a prototype

These were measured on a bare prototype at full size, and not on the product. Its base had a p99 of 922 ms in the first attacked period, and junctions at 0.162 core.

| Option | p99 ms | Core of a junction | |
| --- | --: | --: | --- |
| Every host checks | 1,157 | 0.179 | The mean host has 0.129, against 0.096 |
| Chains drop repeats unchecked | 939 | 0.152 | Unsafe, and no better |
| Junctions sign each packet | 1,018 | 0.198 | Too dear |
| Junctions check one bundle in 16 | 844 | 0.122 | A forger could force full checks, and not be convicted |
| Batches of 1 ms | 871 | 0.187 | 60% more frames |
| Always flood, with no tree | 912 with no attack | | 0.114 core on the mean host |
| RSA with exponent 3 | | | 14 µs a check against 12, and four times the bytes |
