# FG4: a proposer that had been cut off restored again

State: fixed

- **Found by** a model-run test of the gateway.
- **How it showed.** Its waiting proposal won after the link healed, and closed a breaker that had been opened by hand.
- **Cause.** Only the proposer checked that something was shed, by its own stale ledger.
- **Fix.** Each writer checks, output by output, that an order has shed it since it was last restored. [The account](FG1-late-order-dropped.md) has the rule.
- **Test.** `TestRestoreLeavesABreakerThatNoOrderHasShed`.
- **Cost.** A gateway that knows of no shed holds a proposal's restore back. One that a lockout has barred is not tried again by a second proposal.
