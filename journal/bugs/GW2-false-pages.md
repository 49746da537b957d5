# GW2: three false pages of a gateway

State: fixed

Found by a model-made reading of the tests that the [redesign](../switching.md) deleted. Nothing is switched wrongly, and each page ends after an hour.

- A gateway that only trips a breaker says `mismatched` when others close it on an operator's restore, as in PF5. The core cannot tell that from a restore of other breakers, which must end no alarm.
- An amount that was missed still pages after a later event's smaller one has taken, as in NG8. To stop watching it would also forget that a standby's writer may have sent it.
- A deep stage's breaker that was closed by hand after its event pages `mismatched` in the next, smaller sag.

**Fix.** A breaker that no row closes may move after a restore. One that some row closes still pages after a restore of others. Gateways' shed stops paging once that of a later event has taken, and still counts as one that may stand.
A shed that people have undone after its event is marked so, on disk.

**Tests.** `TestBreakerThatOthersCloseOnAnOrderPagesNobody`, `TestBreakerThatWasClosedByHandAfterADeepSagPagesNoLaterSmallerOne` and `TestAmountThatWasMissedInAnEventThatIsOverPagesNoLaterOne`.
