# ND1: comparisons of history crowded out messages, and kept returning voters out

State: fixed

Found by `.ci/check-drawn`, in `messages-on-thin-rings`, before any release had it.

**How it showed.** After two changes of term on 2 Mbit/s rings, owed messages expired with 5 of 9 seeds, where f74d572 lost none. Two hosts that had been cut off had no say for 20 s after they were back.

**Cause.** At a new term every voter asked every other, 32 at once and then 20 a second: about 10,000 requests in 12 s among 42 hosts.
And a host that was behind let each peer that had shown it something take its turn at a full page, though the first had given it all.

**Fix.** A host that has lost nothing and votes already asks 2.5 hosts a second. Once one peer has given all that it holds, the others are asked briefly, without a queue.

**Tests.** `TestNewTermOfALargeElectorateComparesAtLeisureWhileItVotes`, `TestVoterWithANewDiskDoesNotWaitForEachPeerInTurn`.

**Cost.** In an electorate of over 25 hosts, `qmesh status` says "copying" up to eight times as long after such a change, or after the first start, and pruning waits for that.
