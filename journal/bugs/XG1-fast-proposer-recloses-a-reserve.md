# XG1: one fast clock closed a reserve onto a fault 11 times

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** A proposer's clock was 40 s fast. It had an order saved in every slot, and each closed the reserve again.
- **Cause.** By its own clock every order had expired unwatched, so it dated a new event. The reserve's gateway took that on its word.
- **Fix.** [The rule for reserves](../closes.md#a-reserve-once-in-a-sag). A proposer also goes by its host's clock, which dates its motions, so it asks once.
- **Cost.** A gateway that has seen neither a calm nor a restore leaves the next sag's close to an operator, and pages.
- **Tests.** `TestReserveThatHasTrippedIsNotClosedAgainInItsSagWhateverAProposerSays`, `TestProposerWhoseOwnClockIsWrongAsksOnceWhileAShedIsInForce`. The case `fast-proposer-closes-a-reserve-every-2-s` passes.
