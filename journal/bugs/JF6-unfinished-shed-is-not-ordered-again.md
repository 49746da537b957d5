# JF6: an unfinished shed was not ordered again

State: fixed

- **How it showed.** At a round trip of 600 ms, 69 or 85 of 100 Modbus breakers were open after 4 minutes.
- **Fix.** The gateway asks the proposers again, and goes on where the last order ended. See [large sites](../large-sites.md).
- **Tests.** `TestEachBreakerOfALargeSiteOnASlowLineIsTrippedOnceInALastingSag`, `TestShedThatNoProposerHasMissedIsOrderedAgainUntilItsSagEnds`.

The pleas have since gone: [a shed is now always in force while its sag lasts](../five-rules.md#3-while-a-sag-lasts-keep-ordering-and-keep-paging).
