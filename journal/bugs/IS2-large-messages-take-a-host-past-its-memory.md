# IS2: large messages took an ordinary host to 450 MiB

State: fixed

Found by a model-run stress test. Fifteen agents on each of two hosts sent messages of 1 MiB. The manual gives such a host 256 MiB.

**Cause.** Full queues and calls keep 100 to 140 MiB alive, and Go lets as much garbage gather. The store's map counted for about 35 MiB more.

**Fix.** The host sets the collector's limit to 144 MiB, or a quarter above what is alive. The store unmaps what a checkpoint has read, and a request's buffer is made in one piece.

| Build | Most resident memory, MiB |
| --- | --- |
| Version 7 | 421, 454 |
| A fixed limit of 200, 170 or 150 MiB alone | 285, 282, 263 |
| A limit of 168 MiB, with the map and the buffer | 247, 250, 251 |
| That, and large JSON converted in turns | 263, 242 |
| **A limit of 144 MiB, with the map and the buffer** | 239, 236, 232 |

**Cost.** A host with over 72 MiB alive collects more often, and up to four times as often. That was not timed. `GOMEMLIMIT` or `GOGC` turns it off.

**Test.** `TestGarbageTakesNoOrdinaryHostPastItsMemoryAndALargerOneKeepsRoomForSome` checks only the limit. The figures above are from real hosts, and no test of the project repeats them.
