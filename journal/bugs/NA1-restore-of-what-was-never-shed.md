# NA1: a proposal restored a breaker that no order had opened

State: fixed

- **Found by** a model-run test of the clients.
- **How it showed.** A breaker of the 60 MW stage, opened by hand, was closed after an event of 30.
- **Cause.** Every row of a restore was written.
- **Fix.** See [FG4](FG4-second-restore.md).
- **Test.** `TestRestoreLeavesABreakerThatNoOrderHasShed`.
- **Cost.** None that is known.
