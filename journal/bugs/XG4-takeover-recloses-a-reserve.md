# XG4: a second gateway closed a reserve again after a takeover

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** The closer restarted in a sag, and its standby closed the tripped reserve on the next order.
- **Cause.** A gateway counted only closes that it had sent itself.
- **Fix.** [The rule for reserves](../closes.md#a-reserve-once-in-a-sag): an order from before the start or takeover counts as sent.
- **Cost.** A gateway that has seen neither a calm nor a restore leaves the next sag's close to an operator, and pages.
- **Tests.** `TestReserveThatHasTrippedIsNotClosedAgainInItsSagWhateverAProposerSays`. The case `reserve-closes-again-after-a-takeover` passes.
