# GW2: two false pages are back

State: open

Found by a model-made reading of the tests that the [redesign](../switching.md) deleted. Nothing is switched wrongly, and each page ends after an hour.

- A gateway that only trips a breaker says `mismatched` when others close it on an operator's restore, as in PF5. The core cannot tell that from a restore of other breakers, which must end no alarm.
- An amount that was missed still pages after a later event's smaller one has taken, as in NG8. To stop watching it would also forget that a standby's writer may have sent it.

**Tests.** `TestBreakerThatOthersCloseOnAnOrderPagesNobody` and `TestAmountThatWasMissedInAnEventThatIsOverPagesNoLaterOne`, both expected failures.
