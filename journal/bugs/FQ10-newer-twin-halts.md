# FQ10: of two processes with one key the newer halted, if it had no `data/`

State: partly fixed

Known issue (Recovering and upgrading): Of two processes with one key, the newer halts if its clock is behind the older's start.

**Found** by a model-run test of containment, which started a replacement machine while the old one still ran.

**Cause.** The newcomer's announcement could not name the running incarnation. The old process took it for a life that its own disk had forgotten, and restarted above it, which made the newcomer the older one.

**Fix.** A process keeps 24 bits of its nonce when it moves past another. A newcomer remembers the start that its neighbours showed it and that its disk did not know. If the incarnation that passes it has those bits, it passes that once more, and the old process halts.
Keeping the whole nonce was a wrong first try: cursors and calls take it to be new at each start.
Halting the old process at once was rejected: a replayed announcement from a life with a fast clock would then stop an honest host.

**Limit.** A newcomer whose clock is behind the old process's start, or whose neighbours have not heard of that process, still counts as the older. One of the two halts, with an alarm.

**Test.** `TestOfTwoProcessesWithOneKeyTheOlderHaltsAndAllAreTold`. It used to expect the wrong one to halt.

**Cost.** A nonce that follows another has 24 random bits fewer.
