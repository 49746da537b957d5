# KW1: a state folder that was restored without its stamp repeated an order

State: fixed

- **Found by** the project's own notes on its limits.
- **How it showed.** A tripped breaker was closed again.
- **Cause.** The missing stamp looked like an upgrade.
- **Fix.** A close from before the start is held back whatever the folder says: see [KW2](KW2-snapshot-repeats.md). The file also says that it had a stamp.
- **Test.** `TestCloseFromBeforeTheStartIsHeldBack`, `TestPermitEndsWithAnySignOfAnotherHand`, `TestShedInForceIsTrippedAfterAnyLossOfStateUnlessTheBreakerReadsOpen`, `TestProposalLowersNoAmountThatALostOrOlderStateLacks`.
- **Cost.** That of KW2.
