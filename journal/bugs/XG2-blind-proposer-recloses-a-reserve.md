# XG2: a proposer that had lost its meter had a reserve closed again

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** After 12 s with no meter in a steady sag, its next order closed a reserve that protection had tripped.
- **Cause.** After a gap a proposer must assume a new sag, or it might miss one. Nobody checked that word before a close.
- **Fix.** [The rule for reserves](../closes.md#a-reserve-once-in-a-sag).
- **Cost.** A gateway that has seen neither a calm nor a restore leaves the next sag's close to an operator, and pages.
- **Tests.** `TestReserveThatHasTrippedIsNotClosedAgainInItsSagWhateverAProposerSays`, `TestNoSagHasLoadPutBackOrAReserveClosedTwice`. The case `reserve-closes-again-when-a-proposer-returns` passes.
