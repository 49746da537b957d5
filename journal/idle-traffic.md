# What an idle host sends

**Aim.** 1 kB a second, with no fault noticed later. The median real host sends 3. **It is not met, and nothing was changed.**

`grid118` in the simulator, with heartbeats and no rounds or messages. The mean host, in a second:

| | Bytes | |
| --- | --: | --- |
| Answers to neighbours' spot checks | 3,209 | 5.2 blocks of about 610 bytes |
| The frames' own signatures and proofs | 1,340 | 3.2 frames |
| Heads that a host's neighbours show each other | 498 | 3.4 hops |
| Checkpoints, challenges, heartbeats | 93 | |
| All | 5,140 | |

A host makes 2.0 blocks a second, and each neighbour checks nearly all of them.

| Option, by arithmetic | Left | What is noticed later |
| --- | --: | --- |
| Each neighbour checks 2 blocks in 4 s, and not 8 | 2,900 | A host that falsifies a fifth of its blocks, beside one honest neighbour, lasts 8 s two times in five. Now it is under one in thirty |
| No spot checks while only heartbeats move a chain | about 1,500 | Any falsified log, until traffic comes |
| And heads every 16 s | about 600 | A fork too |

So frames and heads alone exceed the aim. Only shorter receipts and frames would save bytes with no such price.

Heartbeats outside the log would leave an idle chain still, and so need no audits. But neighbours must compare a log every 4 s, and those comparisons move it again.

## What it writes

**Aim.** 2 kB a second by the kernel's count. **The median host just meets it, and hubs do not.** These are single runs of `idle`, over two minutes after the start.

| Bytes a second | Median host | Mean host | Of that, the log's own bytes |
| --- | --: | --: | --: |
| The steady clock stored, and the log synced, every 10 s | 3,170 | 3,640 | 1,890 |
| Every 60 s while no outcome comes, and every 30 s | 2,560 | 3,130 | 2,660 |

So all but the log fell from 1,750 to 470. The second build also had the frames that send votes ahead. Why its log was larger was not traced: sending large audits at once was blamed, and changes nothing in the simulator.
After a power cut of an idle mesh, slots turn empty up to 50 s later.

At 8ef5bcef, one run each, on a busy machine:

| Bytes a second | Written: median; most | Sent: median; most |
| --- | --- | --- |
| `idle` as it stands | 1,989; 9,187 | 3,247; 22,445 |
| From 70 s after the start, for 4 minutes | 1,758; 7,748 | 3,066; 21,783 |
