# K26: fast openers see no overload

State: limit

Known issue (Voting): Openers that are much faster than the relays do not slow down for them.

Found by a model-run review of version 5's manual, journal and tests.

- **The limit.** In one run the relays are full, and an idle opener's replies come late. In the other a few faulty relays hold the same replies for as long, and say that they are full. The opener should leave slots out in the first. In the second that would let any relay cut every authority's share. So [the budget](../budget.md) goes by the host's own processors.
- **Tests.** `TestOpenersThatAreMostlyIdleLeaveSlotsOutForFullRelays` is an expected failure, and `TestOpenersThatFullerHostsHoldUpLeaveSlotsOutToo` its control. `TestRoundsThatAreLateOnIdleProcessorsCutNothing` is the second run.
