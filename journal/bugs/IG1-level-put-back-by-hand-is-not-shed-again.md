# IG1: a level that was put back by hand was not shed when its sag returned

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** In a lull the control room put the amount to the vote, and 0 won. The sag was back within `clear_for`. Nothing was proposed, and nothing paged.
- **Cause.** An amount of nothing was an order only where a row switches, so a proposer with no such row took the old shed for whole.
- **Fix.** [Rule 3](../five-rules.md#3-while-a-sag-lasts-keep-ordering-and-keep-paging). Such a tally counts as a close at every gateway, so the shed is proposed at once.
- **Test.** `TestSagThatReturnsAfterAnAmountOfNothingIsProposedAtOnce`
