# XG3: a shed by hand let gateways close a reserve again

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** The control room shed in mid-sag. Protection tripped the reserve, and the gateways' next order closed it.
- **Cause.** An order by hand began a new event, in which this gateway had sent no close.
- **Fix.** [The rule for reserves](../closes.md#a-reserve-once-in-a-sag): every earlier order that may have closed it counts.
- **Cost.** A gateway that has seen neither a calm nor a restore leaves the next sag's close to an operator, and pages.
- **Tests.** `TestReserveThatHasTrippedIsNotClosedAgainInItsSagWhateverAProposerSays`. The case `reserve-closes-again-after-a-shed-by-hand` passes.
