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
