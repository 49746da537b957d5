# AC8: a gateway with a new state closed a reserve again

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** It restarted in a sag with an empty folder, and closed the tripped reserve on the next order.
- **Cause.** As in [XG4](XG4-takeover-recloses-a-reserve.md).
- **Fix.** [The rule for reserves](../closes.md#a-reserve-once-in-a-sag). A gateway with a reserve reads all earlier orders when its state is new.
- **Cost.** A gateway that has seen neither a calm nor a restore leaves the next sag's close to an operator, and pages.
- **Tests.** `TestReserveThatHasTrippedIsNotClosedAgainInItsSagWhateverAProposerSays`. The case `lost-state-closes-a-reserve-again` passes.
