# FQ10: of two processes with one key the newer halted, if it had no `data/`

State: limit

Known issue (Recovering and upgrading): Of two processes with one key, the newer halts if its neighbours had not heard of the older.

**Found** by a model-run test of containment, which started a replacement machine while the old one still ran.

**Cause.** The newcomer's announcement could not name the running incarnation. The old process took it for a life that its own disk had forgotten, and restarted above it, which made the newcomer the older one.

**Fix.** A process keeps 24 bits of its nonce when it moves past another. A newcomer remembers the start that its neighbours showed it and that its disk did not know. If the incarnation that passes it has those bits, it passes that once more, and the old process halts.
Keeping the whole nonce was a wrong first try: cursors and calls take it to be new at each start.
Halting the old process at once was rejected: a replayed announcement from a life with a fast clock would then stop an honest host.

**Limit.** Two processes meet, and neither's start names the other. In one run the lower number began first, and the newcomer's neighbours had not heard of it.
In the other the lower began last, with its clock behind, and its neighbours had not heard of the higher. Both processes see the same statements and the same clocks in both, and each run wants the other one to halt.
The higher halts, with an alarm, and neither is quarantined. A clock that is behind does no harm by itself: `TestOlderProcessHaltsThoughTheNewersClockIsBehindItsStart`.
`TestOlderProcessHaltsThoughTheNewersNeighboursNeverHeardOfIt` is an expected failure.

Each could say how long it has run. But the older has usually been frozen meanwhile, and a frozen machine's clocks need not count that time.

**Test.** `TestOfTwoProcessesWithOneKeyTheOlderHaltsAndAllAreTold`. It used to expect the wrong one to halt.

**Cost.** A nonce that follows another has 24 random bits fewer.
